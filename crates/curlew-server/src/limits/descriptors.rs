//! Divides the file descriptors of the process between its listeners.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Descriptors that clients' connections leave to storage, runtimes and outgoing connections.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
/// Leaves eight descriptors to each of the smaller limits.
const MIN_DESCRIPTOR_COUNT: usize = RESERVED_DESCRIPTOR_COUNT + 64;
const MAX_HTTP_CONNECTION_COUNT: usize = 1024;
const MAX_HANDSHAKE_COUNT: usize = 4096;
pub(crate) const MAX_GRPC_CONNECTION_COUNT: usize = 8192;

/// How many connections of each kind the limit on open files allows.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    pub(crate) http_count: usize,
    /// Applies to connections without a `ClientHello`, and again to those in their handshake.
    pub(crate) handshake_count: usize,
    pub(crate) grpc_count: usize,
}

impl ConnectionLimits {
    /// Raises the limit on open files, and fails if it is still too low to serve clients.
    pub fn from_descriptor_limit() -> io::Result<Self> {
        let descriptor_count = usize::try_from(raise_descriptor_limit()?).unwrap_or(usize::MAX);
        if descriptor_count < MIN_DESCRIPTOR_COUNT {
            return Err(io::Error::other(format!(
                "the hard limit on open files is {descriptor_count}, expected at least \
                 {MIN_DESCRIPTOR_COUNT}: raise `ulimit -n` or LimitNOFILE"
            )));
        }
        let available_count = descriptor_count - RESERVED_DESCRIPTOR_COUNT;
        let http_count = MAX_HTTP_CONNECTION_COUNT.min(available_count / 8);
        let spare_count = available_count.saturating_sub(http_count + MAX_GRPC_CONNECTION_COUNT);
        let handshake_count = MAX_HANDSHAKE_COUNT.min((available_count / 8).max(spare_count / 2));
        Ok(Self {
            http_count,
            handshake_count,
            grpc_count: available_count - http_count - 2 * handshake_count,
        })
    }
}

/// Raises the soft limit on open files to the hard limit, and returns it.
pub fn raise_descriptor_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}
