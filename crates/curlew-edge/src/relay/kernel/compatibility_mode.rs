//! Suspends `net.ipv4.nexthop_compat_mode` while the relay replaces nexthop objects.
//!
//! In that mode, which is the default, Linux walks the IPv4 tables once for each group of a replaced
//! object, to notify every route. The mode also adds gateways to route dumps, which other programs
//! need, so the relay restores it.

use std::os::unix::net::UnixDatagram;
use std::sync::Once;
use std::time::{Duration, Instant};
use std::{fs, io};

use super::lock_name;

const PATH: &str = "/proc/sys/net/ipv4/nexthop_compat_mode";
/// Longest wait for another relay of the host, which must not restore the mode in between.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

pub(super) struct SuspendedCompatibilityMode {
    was_enabled: bool,
    _lock: UnixDatagram,
}

impl SuspendedCompatibilityMode {
    /// Returns `None` if the mode stays enabled, as in a container with a read-only `/proc/sys`.
    pub fn acquire() -> Option<Self> {
        static WARNING: Once = Once::new();
        let log_error = |error: &io::Error| {
            WARNING.call_once(|| {
                tracing::warn!(%error, "cannot write 0 to {PATH}; a failback rewrites each route");
            });
        };
        Self::try_acquire().inspect_err(log_error).ok()
    }

    fn try_acquire() -> io::Result<Self> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let _lock = loop {
            match lock_name("curlew-nexthop-compat-mode") {
                Err(_) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_DELAY),
                result => break result?,
            }
        };
        let was_enabled = fs::read_to_string(PATH)?.trim() != "0";
        if was_enabled {
            fs::write(PATH, "0")?;
        }
        Ok(Self { was_enabled, _lock })
    }
}

impl Drop for SuspendedCompatibilityMode {
    fn drop(&mut self) {
        if self.was_enabled
            && let Err(error) = fs::write(PATH, "1")
        {
            tracing::error!(%error, "cannot write 1 to {PATH}");
        }
    }
}
