//! Suspends `net.ipv4.nexthop_compat_mode` while the relay replaces nexthop objects.
//!
//! In that mode, which is the default, Linux walks the IPv4 tables once for each group of a replaced
//! object, to notify every route. The mode also adds gateways to route dumps, which other programs
//! need, so the relay restores it.
//!
//! A marker object records that the mode was enabled. It has the scope and the lifetime of the mode
//! itself, so after a crash any relay of the network namespace finds it, whatever its data directory.

use std::io::Write;
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};
use std::{fs, io};

use super::lock_name;
use crate::relay::netlink::Netlink;

/// Just below the ids of all relays.
pub(super) const MARKER_ID: u32 = (1 << 31) - 1;
const LOCK_NAME: &str = "curlew-nexthop-compat-mode";
const PATH: &str = "/proc/sys/net/ipv4/nexthop_compat_mode";
/// Longest wait for another relay of the host, which must not restore the mode in between.
const LOCK_TIMEOUT: Duration = Duration::from_millis(500);
const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

pub(super) struct SuspendedCompatibilityMode {
    netlink: Arc<Netlink>,
    was_enabled: bool,
    _lock: UnixDatagram,
}

impl SuspendedCompatibilityMode {
    /// Returns `None` if the mode stays enabled, as in a container with a read-only `/proc/sys`.
    pub fn acquire(netlink: &Arc<Netlink>) -> Option<Self> {
        static WARNING: Once = Once::new();
        let log_error = |error: &io::Error| {
            WARNING.call_once(|| {
                tracing::warn!(%error, "cannot write 0 to {PATH}; a failback rewrites each route");
            });
        };
        Self::try_acquire(Arc::clone(netlink))
            .inspect_err(log_error)
            .ok()
    }

    /// Call it if the marker exists. Without a holder of the lock, its relay has crashed.
    pub fn restore_abandoned(netlink: &Arc<Netlink>) {
        if let Ok(_lock) = lock_name(LOCK_NAME) {
            drop(Self {
                netlink: Arc::clone(netlink),
                was_enabled: true,
                _lock,
            });
        }
    }

    fn try_acquire(netlink: Arc<Netlink>) -> io::Result<Self> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let _lock = loop {
            match lock_name(LOCK_NAME) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(LOCK_RETRY_DELAY),
                result => break result?,
            }
        };
        let was_enabled = fs::read_to_string(PATH)?.trim() != "0";
        if was_enabled {
            let mut file = fs::File::options().write(true).open(PATH)?;
            netlink.create_blackhole(MARKER_ID)?;
            file.write_all(b"0")?;
        }
        Ok(Self {
            netlink,
            was_enabled,
            _lock,
        })
    }
}

impl Drop for SuspendedCompatibilityMode {
    fn drop(&mut self) {
        if self.was_enabled
            && let Err(error) =
                fs::write(PATH, "1").and_then(|()| self.netlink.delete_nexthop(MARKER_ID))
        {
            tracing::error!(%error, "cannot write 1 to {PATH}");
        }
    }
}
