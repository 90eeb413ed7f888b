//! Logs the changes of protocol state that matter to an operator.

use curlew_protocol::Status;
use tracing::{info, warn};

use crate::shared::Shared;

pub(crate) fn log_status_changes(shared: &Shared, previous: &Status, current: &Status) {
    let height = current.height;
    if current.role != previous.role {
        info!(role = ?current.role, %height, "role changed");
    }
    let has_quorum = |status| shared.get_quorum_margin(status) >= 0;
    let (reachable_count, quorum) = (current.reachable.len(), shared.cluster.get_quorum());
    match (has_quorum(previous), has_quorum(current)) {
        (false, true) => info!(reachable_count, quorum, "quorum reachable"),
        (true, false) => warn!(reachable_count, quorum, "quorum lost"),
        _ => {}
    }
    match (&previous.catch_up, &current.catch_up) {
        (None, Some(_)) => info!(%height, "catch-up started"),
        (Some(_), None) => info!(%height, "catch-up finished"),
        _ => {}
    }
}
