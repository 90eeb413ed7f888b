//! Lists the host's routes again after a change that has no notification. That takes seconds beside
//! millions of routes, so it runs on its own thread while the notifications go on.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::Host;
use super::host_routes::{HostRoutes, RouteChange};
use crate::relay::netlink::route::KernelRoute;
use crate::relay::spawn_thread;

/// Pause after a dump that has failed, or that needs a confirmation.
const REPEAT_DELAY: Duration = Duration::from_millis(100);

pub struct RouteAudit {
    own_protocol: u8,
    due_at: Option<Instant>,
    dump: Option<oneshot::Receiver<io::Result<HostRoutes>>>,
    /// Whether the next dump, and whether the running one, follows a silent change.
    is_next_requested: bool,
    is_requested: bool,
    /// The notifications since `dump` started.
    changes: Vec<(RouteChange, KernelRoute)>,
}

impl RouteAudit {
    /// The first audit starts at once, and finds the routes that the initial dump has skipped.
    pub fn new(own_protocol: u8) -> Self {
        Self {
            own_protocol,
            due_at: Some(Instant::now()),
            dump: None,
            is_next_requested: false,
            is_requested: false,
            changes: Vec::new(),
        }
    }

    /// A running dump may be outdated, so another follows it.
    pub fn request_dump(&mut self) {
        (self.due_at, self.is_next_requested) = (Some(Instant::now()), true);
    }

    pub fn record_change(&mut self, change: RouteChange, route: KernelRoute) {
        if self.dump.is_some() {
            self.changes.push((change, route));
        }
    }

    /// Waits for the next audit, and returns the replacement for the routes of `host`. Cancel-safe.
    pub async fn wait_for_routes(&mut self, host: &Host) -> HostRoutes {
        loop {
            let result = self.wait_for_dump(host).await;
            self.dump = None;
            let changes = std::mem::take(&mut self.changes);
            let repeat_at = self.due_at.or(Some(Instant::now() + REPEAT_DELAY));
            match result {
                Ok(mut routes) => {
                    for (change, route) in changes {
                        routes.apply_change(change, &route);
                    }
                    if routes.restore_omitted_routes(&host.routes, self.is_requested) {
                        self.due_at = repeat_at;
                    }
                    return routes;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot list the host's routes");
                    self.due_at = repeat_at;
                }
            }
        }
    }

    async fn wait_for_dump(&mut self, host: &Host) -> io::Result<HostRoutes> {
        let dump = match &mut self.dump {
            Some(dump) => dump,
            absent => {
                match self.due_at {
                    Some(due_at) => sleep_until(due_at).await,
                    None => std::future::pending().await,
                }
                self.due_at = None;
                self.is_requested = std::mem::take(&mut self.is_next_requested);
                let (table_ids, own_protocol) =
                    (host.iter_table_ids().collect(), self.own_protocol);
                absent.insert(spawn_thread("host-audit", async move || {
                    HostRoutes::dump_tables(table_ids, own_protocol)
                })?)
            }
        };
        dump.await.map_err(io::Error::other)?
    }
}
