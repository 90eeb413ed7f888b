use std::io;
use std::net::{IpAddr, SocketAddr};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {address} for {protocol}: {cause}")]
    Listen {
        protocol: &'static str,
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("cannot change kernel routing table {table_id}, which needs CAP_NET_ADMIN: {cause}")]
    Kernel { table_id: u32, cause: io::Error },
    #[error("{parameter} is {value}, expected {expected}")]
    InvalidValue {
        parameter: &'static str,
        value: String,
        expected: String,
    },
    #[error(
        "traffic to the source {address} may pass through {tunnel}, and a certified route that covers \
         a tunnel's endpoint would cut the relay off: name each endpoint with --control-prefix, or \
         pass --control-prefix {} if no tunnel leads to a source",
        curlew_table::Prefix::from(*address)
    )]
    UnprotectedTunnel { address: IpAddr, tunnel: String },
    /// The relay's name or labels are invalid.
    #[error(transparent)]
    InvalidIdentity(#[from] curlew_fleet::InvalidReport),
    #[error(transparent)]
    Tls(#[from] curlew_rpc::tls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    pub(crate) fn from_invalid_value(
        parameter: &'static str,
        value: impl ToString,
        expected: impl ToString,
    ) -> Self {
        Self::InvalidValue {
            parameter,
            value: value.to_string(),
            expected: expected.to_string(),
        }
    }
}
