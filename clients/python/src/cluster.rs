//! The cluster file and the client configuration file.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use curlew_client::ClientConfig;
use curlew_client::configuration_history::ConfigurationHistory;
use curlew_storage::files;
use curlew_types::Error;
use pyo3::prelude::*;
use pyo3::types::PyDict;

use crate::errors::{build_value_error, build_verification_error, convert_client_error};

/// A verified cluster file, with those of the known earlier epochs.
#[pyclass(frozen, module = "curlew")]
pub struct Cluster(pub Arc<curlew_types::Cluster>);

#[pymethods]
impl Cluster {
    /// Reads a cluster file, and verifies its administrators' signatures.
    #[staticmethod]
    fn load(path: PathBuf) -> PyResult<Self> {
        Ok(Self(Arc::new(load_cluster(&path)?)))
    }

    #[getter]
    fn epoch(&self) -> u64 {
        self.0.get_epoch()
    }

    #[getter]
    fn cluster_id(&self) -> [u8; 32] {
        self.0.get_file().cluster_id.0
    }

    #[getter]
    fn cluster_hash(&self) -> [u8; 32] {
        self.0.get_hash().0
    }

    #[getter]
    fn node_count(&self) -> usize {
        self.0.get_node_count()
    }

    #[getter]
    fn quorum(&self) -> usize {
        self.0.get_quorum()
    }

    fn __repr__(&self) -> String {
        let (epoch, hash) = (self.0.get_epoch(), self.0.get_hash());
        format!("Cluster(epoch={epoch}, cluster_hash={hash})")
    }
}

fn load_cluster(path: &Path) -> PyResult<curlew_types::Cluster> {
    curlew_types::Cluster::from_toml(&files::read_text(path)?).map_err(|error| {
        let message = format!("{}: {error}", path.display());
        match error {
            Error::Malformed { .. } => build_value_error(message),
            _ => build_verification_error(message),
        }
    })
}

/// Returns the fields of a `curlew.ClientConfig`.
#[pyfunction]
pub fn load_config(py: Python<'_>, path: PathBuf) -> PyResult<Bound<'_, PyDict>> {
    // An unreadable file raises `OSError`, which `ClientConfig::load` would turn into text.
    files::read_text(&path)?;
    let config = ClientConfig::load(&path).map_err(|error| convert_client_error(&error))?;
    if let Some(key_path) = &config.operator_key_file {
        files::read_text(key_path)?;
        (config.load_operator_key()).map_err(|error| convert_client_error(&error))?;
    }
    let history =
        ConfigurationHistory::load(load_cluster(&config.cluster_file)?, &config.state_directory);
    let addresses = (config.node_addresses)
        .map(|addresses| Vec::from_iter(addresses.iter().map(ToString::to_string)));
    let fields = PyDict::new(py);
    fields.set_item("cluster", Cluster(history.get_newest()))?;
    fields.set_item("cluster_file", config.cluster_file)?;
    fields.set_item("credential_file", config.credential_file)?;
    fields.set_item("operator_key_file", config.operator_key_file)?;
    fields.set_item("state_directory", config.state_directory)?;
    fields.set_item("region", config.region)?;
    fields.set_item("node_addresses", addresses)?;
    Ok(fields)
}

/// Converts a `curlew.ClientConfig`.
pub fn extract_config(config: &Bound<'_, PyAny>) -> PyResult<ClientConfig> {
    let parse_address = |text: String| {
        text.parse().map_err(|_| {
            build_value_error(format!("node_addresses has {text:?}, expected IP:PORT"))
        })
    };
    let addresses: Option<Vec<String>> = config.getattr("node_addresses")?.extract()?;
    let addresses = addresses.map(|texts| texts.into_iter().map(parse_address).collect());
    Ok(ClientConfig {
        cluster_file: config.getattr("cluster_file")?.extract()?,
        credential_file: config.getattr("credential_file")?.extract()?,
        operator_key_file: config.getattr("operator_key_file")?.extract()?,
        state_directory: config.getattr("state_directory")?.extract()?,
        region: config.getattr("region")?.extract()?,
        node_addresses: addresses.transpose()?,
    })
}
