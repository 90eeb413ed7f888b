//! Announces the certified table to the peer. A slow peer skips views, so no backlog builds up.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anyhow::Result;
use curlew_table::{Prefix, Table};
use netgauze_bgp_pkt::BgpMessage;
use tokio::sync::{Notify, mpsc};
use tokio::task::spawn_blocking;

use crate::claims::Claims;
use crate::gateway::SharedState;
use crate::handshake::Parameters;
use crate::update::{
    MAX_UPDATE_PREFIX_COUNT, Path, encode_end_of_rib, encode_update, get_family, select_path,
};

/// The Adj-RIB-Out of one session.
pub struct Exporter {
    parameters: Parameters,
    /// The table from which `sent_paths` was computed.
    table: Table,
    sent_paths: BTreeMap<Prefix, Path>,
}

impl Exporter {
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            table: Table::default(),
            sent_paths: BTreeMap::new(),
        }
    }

    /// Returns the messages that bring the peer to `table`, announcements before withdrawals.
    /// With `is_refresh` they repeat the unchanged routes.
    pub fn build_updates(
        &mut self,
        table: Table,
        claims: &mut Claims,
        is_refresh: bool,
    ) -> Vec<BgpMessage> {
        let mut prefixes = table.list_changed_prefixes(&self.table);
        prefixes.extend(std::mem::take(
            claims.changed_prefixes.get_or_insert_default(),
        ));
        if is_refresh {
            prefixes.extend(self.sent_paths.keys());
        }
        prefixes.retain(|prefix| self.parameters.families.contains(&get_family(prefix)));
        prefixes.sort();
        prefixes.dedup();

        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let mut skipped_prefixes = Vec::new();
        for prefix in prefixes {
            let route = (table.get_entry(&prefix).and_then(|entry| entry.route))
                .filter(|route| !claims.get_claim(&prefix).contains(route));
            let path =
                (route.as_ref()).and_then(|route| select_path(&prefix, route, &self.parameters));
            if route.is_some() && path.is_none() {
                skipped_prefixes.push(prefix);
            }
            let previous = match path {
                Some(path) => self.sent_paths.insert(prefix, path),
                None => self.sent_paths.remove(&prefix),
            };
            if previous != path || is_refresh && path.is_some() {
                let key = (path.is_none(), prefix.get_address().is_ipv6(), path);
                groups.entry(key).or_default().push(prefix);
            }
        }
        self.table = table;
        if let Some(first_prefix) = skipped_prefixes.first() {
            tracing::warn!(
                route_count = skipped_prefixes.len(),
                %first_prefix,
                "not exporting routes whose next hop is the peer, link-local or of another family"
            );
        }
        let mut messages = Vec::new();
        for ((_, _, path), prefixes) in groups {
            for chunk in prefixes.chunks(MAX_UPDATE_PREFIX_COUNT) {
                messages.extend(encode_update(chunk.iter().copied(), path, &self.parameters));
            }
        }
        messages
    }
}

/// Sends the table, the End-of-RIB markers, then each change. Without `export` the table is empty.
pub async fn export_routes(
    sender: &mpsc::Sender<BgpMessage>,
    parameters: &Parameters,
    state: &SharedState,
    refresh_request: &Notify,
) -> Result<Infallible> {
    let mut markers = parameters.families.iter().copied().map(encode_end_of_rib);
    let (mut exporter, mut views) = (Exporter::new(parameters.clone()), state.views.clone());
    let mut is_refresh = false;
    loop {
        let mut messages = Vec::new();
        if parameters.config.export {
            let state = state.clone();
            let build_updates = move || {
                // A view that is older than the claims could hold a route whose claim has ended.
                let claims = &mut *state.claims.lock();
                let table = state.views.borrow().get_table().clone();
                (exporter.build_updates(table, claims, is_refresh), exporter)
            };
            (messages, exporter) = spawn_blocking(build_updates).await?;
        }
        messages.extend(&mut markers);
        for message in messages {
            sender.send(message).await?;
        }
        is_refresh = tokio::select! {
            result = views.changed() => result.map(|()| false)?,
            () = refresh_request.notified() => true,
        };
    }
}
