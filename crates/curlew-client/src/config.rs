//! The client configuration file.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_types::{Cluster, OperatorKey, RegionIndex, parse_toml};
use serde::{Deserialize, Serialize};

use crate::configuration_history::ConfigurationHistory;
use crate::{Error, Result};

/// The contents of `client.toml`. In the file, paths are relative to its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    pub cluster_file: PathBuf,
    /// PEM file with the certificate and private key that the administrator issued.
    pub credential_file: PathBuf,
    /// Needed for writes only.
    pub operator_key_file: Option<PathBuf>,
    /// Holds the highest height that this client has seen, and later cluster files. Processes may share it.
    pub state_directory: PathBuf,
    /// Name of the cluster file's region whose nodes this client tries first.
    pub region: String,
    /// Replaces every node's `api_address`, by node index.
    pub node_addresses: Option<Vec<SocketAddr>>,
}

impl ClientConfig {
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = files::parse_file("config", path, |text| parse_toml("TOML", text))?;
        let paths = [
            &mut config.cluster_file,
            &mut config.credential_file,
            &mut config.state_directory,
        ];
        for field in paths.into_iter().chain(&mut config.operator_key_file) {
            *field = files::get_parent_directory(path).join(&field);
        }
        Ok(config)
    }

    /// Returns the newest epoch that this client has stored.
    pub fn load_cluster(&self) -> Result<Cluster> {
        let history =
            ConfigurationHistory::load(self.load_trusted_cluster()?, &self.state_directory);
        Ok(Cluster::clone(&history.get_newest()))
    }

    pub(crate) fn load_trusted_cluster(&self) -> Result<Cluster> {
        Ok(files::parse_file(
            "cluster_file",
            &self.cluster_file,
            Cluster::from_toml,
        )?)
    }

    pub fn load_operator_key(&self) -> Result<OperatorKey> {
        let path = self.operator_key_file.as_ref().ok_or_else(|| {
            Error::Unauthorized("operator_key_file is not set, so this client can only read".into())
        })?;
        Ok(files::parse_file(
            "operator_key_file",
            path,
            OperatorKey::from_toml,
        )?)
    }

    /// Like [`Self::find_region`], but returns 0 if an epoch change may have removed `region`.
    pub(crate) fn select_region(&self, cluster: &Cluster) -> Result<RegionIndex> {
        match self.find_region(cluster) {
            Err(error) if cluster.get_epoch() > 1 => {
                tracing::warn!(%error, "using the cluster file's first region");
                Ok(0)
            }
            result => result,
        }
    }

    /// Returns the index of `region` in `cluster`.
    pub fn find_region(&self, cluster: &Cluster) -> Result<RegionIndex> {
        let regions = &cluster.get_file().regions;
        regions
            .iter()
            .position(|name| *name == self.region)
            .ok_or_else(|| Error::InvalidConfig {
                parameter: "region",
                reason: format!("{:?}, expected one of {regions:?}", self.region),
            })
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;

    #[test]
    fn accept_region_that_an_epoch_change_may_have_removed() {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let mut cluster = std::sync::Arc::new(generated.cluster);
        for name in ["removed", "current"] {
            let mut file = cluster.get_file().clone();
            (file.epoch, file.previous_hash) = (file.epoch + 1, Some(cluster.get_hash()));
            file.regions[1] = name.into();
            file.add_signature(&generated.administrator_keys[0]);
            cluster = cluster.build_successor(file).unwrap().into();
        }
        let find_region = |region: &str, cluster: &Cluster| {
            let config = ClientConfig {
                cluster_file: PathBuf::new(),
                credential_file: PathBuf::new(),
                operator_key_file: None,
                state_directory: PathBuf::new(),
                region: region.into(),
                node_addresses: None,
            };
            config.select_region(cluster).ok()
        };
        let indexes = ["current", "removed", "misspelled"].map(|name| find_region(name, &cluster));
        assert_eq!(indexes, [Some(1), Some(0), Some(0)]);
        assert_eq!(
            find_region("misspelled", cluster.iter_epochs().last().unwrap()),
            None
        );
        let newest_only = Cluster::from_toml(&cluster.to_toml()).unwrap();
        assert_eq!(find_region("removed", &newest_only), Some(0));
    }
}
