//! The requests of operators that hold one lease or drain instead of routes.

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Drain, DrainState, DrainTarget, Lease, OriginId, Record};

use crate::{Error, OperatorId, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ControlUpdate {
    /// `clock_ms` is the lease clock of a view that the writer has read.
    Renewal { origin_id: OriginId, clock_ms: u64 },
    Drain {
        target: DrainTarget,
        version: u64,
        state: DrainState,
    },
}

impl ControlUpdate {
    pub(crate) fn check_format(self) -> Result<()> {
        match self {
            Self::Drain {
                target,
                state: DrainState::Replaced(address),
                ..
            } if !matches!(target, DrainTarget::NextHop(drained) if drained != address) => {
                let reason = format!("replacement is {address:?}, expected none for {target:?}");
                Err(Error::new_malformed("request", reason))
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn to_record(self, epoch: u64, operator_id: OperatorId) -> Record {
        match self {
            Self::Renewal {
                origin_id,
                clock_ms,
            } => {
                let lease = Lease {
                    epoch,
                    clock_ms,
                    operator_id,
                };
                Record::Lease(origin_id, lease)
            }
            Self::Drain {
                target,
                version,
                state,
            } => {
                let drain = Drain {
                    epoch,
                    version,
                    operator_id,
                    state,
                };
                Record::Drain(target, drain)
            }
        }
    }
}
