use std::io;

use curlew_protocol::RecoveryError;
use curlew_storage::LoadError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Every error must stop the node: a retried fsync can succeed after its data was lost.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error(
        "data_directory belongs to another cluster file: {0}; if it is of this cluster, start another node or copy each missing epoch-N.toml into it"
    )]
    OtherCluster(Box<RecoveryError>),
    #[error("data_directory already contains {file_name}, expected no node data")]
    NotEmpty { file_name: &'static str },
    #[error("the disk is stalled: {record_count} log records are queued")]
    QueueFull { record_count: usize },
}
