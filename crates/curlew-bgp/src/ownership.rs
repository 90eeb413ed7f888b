//! When the gateway may change a prefix.
//!
//! It replaces another writer's live route only by one with a lower metric, and withdraws only its
//! own. The rule reads the present state, not the order of events, so all gateways converge.

use curlew_client::VersionTag;
use curlew_table::{Entry, Route};

use crate::claims::Claim;
use crate::rib::Announcement;

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Keep,
    /// Another writer's route takes precedence over the peer's.
    Yield,
    /// The table already holds the peer's route, from a gateway with this one's claim or operator.
    Adopt(Route),
    /// `None` withdraws the prefix.
    Submit(Option<Route>),
    /// Neither the peer nor the table has a route, and no request can still add one.
    Release,
}

pub fn yields_to(route: &Route, foreign_route: Option<&Route>) -> bool {
    foreign_route.is_some_and(|other| other.get_metric() <= route.get_metric())
}

/// Decides about a prefix that has no request in flight, and the `current` entry in the table.
pub fn select_action(
    announcement: Option<Announcement>,
    claim: &Claim,
    current: Option<&Entry>,
    operator_id: u32,
) -> Action {
    let current_route = current.and_then(|entry| entry.route.as_ref());
    let is_announced =
        matches!(&announcement, Some(Announcement::Current(route)) if Some(route) == current_route);
    let is_owned = current.is_some_and(|entry| {
        claim.owns_entry(entry, operator_id)
            && (is_announced || !claim.is_repeated_by_command(entry, operator_id))
    });
    let has_own_operator = current.is_some_and(|entry| entry.operator_id == operator_id);
    // Commands recognize an imported route by this tag, so a route without it is written again.
    let is_tagged = current.and_then(VersionTag::from_entry) == Some(VersionTag::Imported);
    let foreign_route = current_route.filter(|_| !is_owned);
    // A request without a receipt can still be decided, until a later one outranks it.
    let is_undecided = !claim.submitted.is_empty();
    match announcement {
        Some(Announcement::Stale { .. }) => Action::Keep,
        Some(Announcement::Current(route)) => {
            if current_route == Some(&route) && (is_owned || has_own_operator) {
                if is_tagged && !is_undecided {
                    Action::Adopt(route)
                } else {
                    Action::Submit(Some(route))
                }
            } else if yields_to(&route, foreign_route) {
                Action::Yield
            } else {
                Action::Submit(Some(route))
            }
        }
        None if foreign_route.is_some() => Action::Keep,
        None if is_undecided || is_owned => Action::Submit(None),
        None => Action::Release,
    }
}
