//! Keeps the `signed_height` that fresh reads ask for in step with the state machine.

use curlew_protocol::{LogRecord, Role, Status};
use curlew_server::ViewPublisher;

/// Call it before `record` is written: a vote or a seal reply is sent only once it is synced.
pub(crate) fn publish_record(publisher: &ViewPublisher, record: &LogRecord) {
    match record {
        LogRecord::Vote { height, .. } => publisher.set_signed_height(Some(*height)),
        // A sealed node cannot vouch for the receipts of the next epoch.
        LogRecord::Seal | LogRecord::Lost(true) => publisher.set_signed_height(None),
        _ => {}
    }
}

/// Covers a node that may vote and has not yet. The view with which it passed the fence is at or
/// above every certificate that holds a vote that its disk has forgotten.
pub(crate) fn publish_status(publisher: &ViewPublisher, status: &Status) {
    let may_vote = status.role == Role::Voting && !status.is_sealed;
    publisher.set_signed_height(may_vote.then(|| status.signed_height.max(status.height)));
}
