//! Errors that stop a node or prevent its start.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// An error that stops a node or prevents its start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The configuration file, the cluster file or the key file is unreadable or invalid.
    #[error(transparent)]
    InvalidFile(#[from] curlew_client::Error),
    #[error("cannot bind {parameter} {address}: port {}: {cause}", address.port())]
    Bind {
        parameter: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error(
        "{kind}_listen is {listen}, but nodes[{node}].{kind}_address {address} has another address family, expected [::]:{}",
        listen.port()
    )]
    AddressFamily {
        /// `peer` or `api`.
        kind: &'static str,
        listen: SocketAddr,
        node: usize,
        address: SocketAddr,
    },
    #[error("data_directory {}: {cause}", directory.display())]
    Storage {
        directory: PathBuf,
        cause: crate::storage::Error,
    },
    #[error("the peer_listen socket failed: {0}")]
    PeerSocket(io::Error),
    #[error("cannot start the api_listen server: {0}")]
    ApiServer(io::Error),
    #[error("cannot start the http_listen server: {0}")]
    HttpServer(io::Error),
    #[error("cannot start thread {name}: {cause}")]
    Thread {
        name: &'static str,
        cause: io::Error,
    },
    #[error("cannot install a signal handler: {0}")]
    Signal(io::Error),
    #[error(transparent)]
    Tls(#[from] curlew_rpc::tls::Error),
    #[error(transparent)]
    CipherSuite(#[from] quinn_proto::crypto::rustls::NoInitialCipherSuite),
}

impl From<curlew_storage::files::InvalidFile> for Error {
    fn from(error: curlew_storage::files::InvalidFile) -> Self {
        curlew_client::Error::from(error).into()
    }
}

pub(crate) fn build_storage_error(
    directory: &std::path::Path,
    cause: crate::storage::Error,
) -> Error {
    Error::Storage {
        directory: directory.to_owned(),
        cause,
    }
}
