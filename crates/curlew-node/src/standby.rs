//! A node that the cluster file does not list. It waits to join, or has been removed.

use std::sync::Arc;

use curlew_protocol::{Decided, LogRecord, LoggedChange};
use curlew_table::Delta;
use curlew_types::View;

use crate::storage::{self, Storage};

pub(crate) struct Standby {
    pub storage: Storage,
    pub decided: Decided,
}

impl Standby {
    /// Stores `view`, which is the decided table joined with `delta`.
    pub fn adopt_view(&mut self, view: View, delta: Delta) -> storage::Result<()> {
        let record = LogRecord::Adoption {
            certificate: view.get_certificate().to_wire(),
            change: LoggedChange::Delta(Arc::new(delta)),
        };
        self.storage.commit_records(&[record])?;
        self.decided = Decided::Certified(view);
        Ok(())
    }
}
