//! What the peer announces: the newest route of each prefix, however far the cluster lags.

use std::collections::{BTreeMap, BTreeSet};

use curlew_client::RouteChange;
use curlew_table::{Prefix, Route};
use netgauze_iana::address_family::AddressType;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::attributes::{FAMILIES, get_family};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Announcement {
    Current(Route),
    /// Made in an earlier session, and not repeated yet.
    Stale {
        expires_at: Instant,
    },
}

#[derive(Default)]
struct State {
    announcements: BTreeMap<Prefix, Announcement>,
    changed_prefixes: BTreeSet<Prefix>,
    session_count: u64,
    /// The families whose initial routes may still arrive. `None` without a session.
    incomplete_families: Option<Vec<AddressType>>,
}

/// The Adj-RIB-In. Sessions write it, and the importer reads it.
#[derive(Default)]
pub struct Rib {
    state: Mutex<State>,
    change_signal: Notify,
}

impl Rib {
    /// Starts with the `prefixes` of an earlier process as stale announcements.
    pub fn new(prefixes: impl Iterator<Item = Prefix>, expires_at: Instant) -> Self {
        let rib = Self::default();
        let announcements = prefixes.map(|prefix| (prefix, Announcement::Stale { expires_at }));
        rib.state.lock().announcements = announcements.collect();
        rib
    }

    pub fn start_session(&self) {
        let state = &mut *self.state.lock();
        state.session_count += 1;
        state.incomplete_families = Some(FAMILIES.to_vec());
    }

    /// Returns the session's number if it has delivered all initial routes, and whether there is one.
    pub fn get_complete_session(&self) -> (Option<u64>, bool) {
        let state = self.state.lock();
        let families = state.incomplete_families.as_ref();
        let is_complete = families.is_some_and(Vec::is_empty);
        (
            is_complete.then_some(state.session_count),
            families.is_some(),
        )
    }

    pub fn apply_changes(&self, changes: Vec<RouteChange>) {
        let state = &mut *self.state.lock();
        for (prefix, route) in changes {
            let is_change = match route {
                Some(route) => {
                    let announcement = Announcement::Current(route);
                    state.announcements.insert(prefix, announcement.clone()) != Some(announcement)
                }
                None => state.announcements.remove(&prefix).is_some(),
            };
            if is_change {
                state.changed_prefixes.insert(prefix);
            }
        }
        self.change_signal.notify_one();
    }

    /// Ends the session. Stale announcements keep their expiry, so a flapping session extends none.
    pub fn mark_stale(&self, expires_at: Instant) {
        let state = &mut *self.state.lock();
        state.incomplete_families = None;
        for announcement in state.announcements.values_mut() {
            if let Announcement::Current(_) = announcement {
                *announcement = Announcement::Stale { expires_at };
            }
        }
    }

    pub fn remove_all_routes(&self) {
        self.mark_stale(Instant::now());
        self.remove_stale_if(|_, _| true);
    }

    /// Ends the session's initial routes of `family`.
    pub fn remove_stale_routes(&self, family: AddressType) {
        self.remove_stale_if(|prefix, _| get_family(prefix) == family);
        if let Some(families) = &mut self.state.lock().incomplete_families {
            families.retain(|other| *other != family);
        }
    }

    /// Returns the next expiry.
    pub fn remove_expired_routes(&self, now: Instant) -> Option<Instant> {
        self.remove_stale_if(|_, expires_at| expires_at <= now)
    }

    fn remove_stale_if(&self, is_removed: impl Fn(&Prefix, Instant) -> bool) -> Option<Instant> {
        let state = &mut *self.state.lock();
        let (mut next_expiry, mut route_count) = (None::<Instant>, 0);
        state.announcements.retain(|prefix, announcement| {
            if let Announcement::Stale { expires_at } = *announcement {
                if is_removed(prefix, expires_at) {
                    state.changed_prefixes.insert(*prefix);
                    route_count += 1;
                    return false;
                }
                next_expiry = Some(expires_at.min(next_expiry.unwrap_or(expires_at)));
            }
            true
        });
        if route_count > 0 {
            tracing::warn!(
                route_count,
                "withdrawing routes of a session that has ended"
            );
            self.change_signal.notify_one();
        }
        next_expiry
    }

    pub fn get_announcement(&self, prefix: &Prefix) -> Option<Announcement> {
        self.state.lock().announcements.get(prefix).cloned()
    }

    /// Returns the numbers of announcements and of changed prefixes.
    pub fn get_counts(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.announcements.len(), state.changed_prefixes.len())
    }

    pub fn take_changed_prefixes(&self) -> BTreeSet<Prefix> {
        std::mem::take(&mut self.state.lock().changed_prefixes)
    }

    pub async fn wait_for_change(&self) {
        self.change_signal.notified().await;
    }
}
