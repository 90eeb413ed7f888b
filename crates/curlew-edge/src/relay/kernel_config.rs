//! The values that mark the kernel routes of one relay.

use std::ops::RangeInclusive;

use crate::{Error, Result};

/// Lower protocol numbers mark the routes of the kernel and of administrators.
const MIN_PROTOCOL: u8 = 5;

/// The relay owns exactly the kernel routes that have its table, protocol and priority.
#[derive(Clone, Copy, Debug)]
pub struct KernelConfig {
    /// 254 is the main table.
    pub table_id: u32,
    pub protocol: u8,
    /// The metric of `ip route`. Another program's route with a lower one takes precedence.
    pub priority: u32,
    /// Uses no nexthop objects, whose backups a routing daemon would take for active paths. Off
    /// by default, since a failover then rewrites each route (`journal/396-weights-and-backups-in-the-kernel.md`).
    pub hide_backups: bool,
}

impl KernelConfig {
    /// Not assigned in `rt_protos`.
    pub const DEFAULT_PROTOCOL: u8 = 203;
    /// Above the defaults of DHCP clients and router advertisements.
    pub const DEFAULT_PRIORITY: u32 = 2030;

    pub fn new(table_id: u32) -> Self {
        Self {
            table_id,
            protocol: Self::DEFAULT_PROTOCOL,
            priority: Self::DEFAULT_PRIORITY,
            hide_backups: false,
        }
    }

    /// An object has no table or metric, so they select a block of ids. Ids from 2^31 are far above
    /// those that the kernel assigns.
    pub(super) fn get_nexthop_id_range(&self) -> RangeInclusive<u32> {
        let block = self.priority.wrapping_mul(257).wrapping_add(self.table_id);
        let first_id = 1 << 31 | block << 16;
        first_id..=first_id | 0xffff
    }

    /// The kernel reads 0 as a default or a wildcard.
    pub(super) fn check_values(&self) -> Result<()> {
        for (parameter, value, minimum) in [
            ("kernel table", self.table_id, 1),
            ("kernel protocol", self.protocol.into(), MIN_PROTOCOL.into()),
            ("kernel metric", self.priority, 1),
        ] {
            if value < minimum {
                return Err(Error::from_invalid_value(
                    parameter,
                    value,
                    format!("at least {minimum}"),
                ));
            }
        }
        Ok(())
    }
}
