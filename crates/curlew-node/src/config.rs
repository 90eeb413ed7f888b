//! The node's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use curlew_client::configuration_history::ConfigurationHistory;
use curlew_storage::files::parse_file;
use curlew_types::{Cluster, parse_toml};
use serde::{Deserialize, Serialize};

use crate::Error;

/// Default of [`NodeConfig::http_listen`]. It is on loopback because HTTP is unauthenticated.
const DEFAULT_HTTP_LISTEN: (Ipv4Addr, u16) = (Ipv4Addr::LOCALHOST, 7402);

/// Local settings of one node. Everything that nodes must agree on is in the cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The signed cluster file.
    pub cluster_file: PathBuf,
    /// This node's secret keys.
    pub key_file: PathBuf,
    /// Holds the write-ahead log and the snapshot. An empty directory is a lost disk.
    pub data_directory: PathBuf,
    /// UDP address for QUIC between nodes.
    pub peer_listen: SocketAddr,
    /// TCP address for the gRPC API.
    pub api_listen: SocketAddr,
    /// TCP address for the status page, metrics and readiness checks.
    #[serde(default = "get_default_http_listen")]
    pub http_listen: SocketAddr,
}

fn get_default_http_listen() -> SocketAddr {
    DEFAULT_HTTP_LISTEN.into()
}

impl NodeConfig {
    /// Reads the TOML file at `path`. Relative paths in it are resolved against its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let mut config: Self = parse_file("config", path, |text| parse_toml("TOML", text))?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        for field in [
            &mut config.cluster_file,
            &mut config.key_file,
            &mut config.data_directory,
        ] {
            *field = base_directory.join(&*field);
        }
        Ok(config)
    }

    /// Reads `cluster_file`, and the other epochs' files in `data_directory`.
    pub fn load_history(&self) -> Result<ConfigurationHistory, Error> {
        let trusted = parse_file("cluster_file", &self.cluster_file, |text| {
            let cluster = Cluster::from_toml(text)?;
            cluster.verify_keys().map(|()| cluster)
        })?;
        Ok(ConfigurationHistory::load(trusted, &self.data_directory))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINIMAL_CONFIG: &str = r#"
        cluster_file = "cluster.toml"
        key_file = "node.key"
        data_directory = "/var/lib/curlew"
        peer_listen = "0.0.0.0:7400"
        api_listen = "0.0.0.0:7401"
    "#;

    fn load_text(directory: &Path, text: &str) -> Result<NodeConfig, Error> {
        let path = directory.join("node.toml");
        std::fs::write(&path, text).unwrap();
        NodeConfig::load(path)
    }

    #[test]
    fn resolve_paths_and_default_http_to_loopback() {
        let directory = tempfile::tempdir().unwrap();
        let config = load_text(directory.path(), MINIMAL_CONFIG).unwrap();
        assert_eq!(config.key_file, directory.path().join("node.key"));
        assert_eq!(config.data_directory, Path::new("/var/lib/curlew"));
        assert!(config.http_listen.ip().is_loopback());
    }

    #[test]
    fn accept_byte_order_mark_and_crlf() {
        let directory = tempfile::tempdir().unwrap();
        let expected = load_text(directory.path(), MINIMAL_CONFIG).unwrap();
        let text = format!("\u{feff}{}", MINIMAL_CONFIG.replace('\n', "\r\n"));
        assert_eq!(load_text(directory.path(), &text).unwrap(), expected);
    }

    #[test]
    fn reject_unknown_field_by_name() {
        let directory = tempfile::tempdir().unwrap();
        let text = format!("{MINIMAL_CONFIG}\nhttp_lisen = \"127.0.0.1:1\"");
        let error = load_text(directory.path(), &text).unwrap_err().to_string();
        assert!(error.contains("http_lisen"), "{error}");
    }
}
