//! Logs the changes of protocol state that matter to an operator.

use curlew_protocol::Status;
use tracing::{info, warn};

use crate::shared::Shared;
use crate::voters::Voters;

pub(crate) fn log_status_changes(shared: &Shared, previous: &Status, current: &Status) {
    let height = current.height;
    if current.role != previous.role {
        info!(role = ?current.role, %height, "role changed");
    }
    let [previous_count, voter_count] =
        [previous, current].map(|status| Voters::from_status(shared, status).get_voter_count());
    let (reachable_count, quorum) = (current.reachable.len(), shared.cluster.get_quorum());
    match (previous_count >= quorum, voter_count >= quorum) {
        (false, true) => info!(voter_count, reachable_count, quorum, "quorum reachable"),
        (true, false) => warn!(voter_count, reachable_count, quorum, "quorum lost"),
        _ => {}
    }
    match (&previous.catch_up, &current.catch_up) {
        (None, Some(_)) => info!(%height, "catch-up started"),
        (Some(_), None) => info!(%height, "catch-up finished"),
        _ => {}
    }
}
