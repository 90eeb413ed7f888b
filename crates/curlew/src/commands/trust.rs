//! The cluster file that an offline command trusts.

use std::path::PathBuf;

use clap::Args;
use curlew_client::ClientConfig;
use curlew_storage::files;
use curlew_types::Cluster;

use crate::GlobalOptions;

#[derive(Args)]
pub struct TrustArguments {
    /// The cluster file to trust, instead of the one that --config names
    #[arg(long, value_name = "FILE")]
    cluster_file: Option<PathBuf>,
}

impl TrustArguments {
    pub fn has_cluster(&self, options: &GlobalOptions) -> bool {
        self.cluster_file.is_some() || options.config.is_some()
    }

    pub fn load_cluster(&self, options: &GlobalOptions) -> anyhow::Result<Cluster> {
        Ok(match &self.cluster_file {
            Some(path) => files::parse_file("--cluster-file", path, Cluster::from_toml)?,
            None => ClientConfig::load(options.get_config_path()?)?.load_cluster()?,
        })
    }
}
