//! Links an epoch's first view to the last one of the previous epoch, which spares each subscriber
//! a table transfer and each archive a gap.

use std::sync::Arc;

use curlew_table::{Delta, Table};
use curlew_types::{Adoption, Change, Cluster, Height, View};

use crate::handover::EnteredEpoch;

/// The way from a published view to the starting table of an epoch that has collected tombstones.
pub(crate) struct EpochLink {
    base: Height,
    /// Holds the tombstones that the seal has both decided and collected. A reader joins a change
    /// before it collects, so they remove its routes.
    delta: Delta,
    starting_table: Table,
}

impl EpochLink {
    pub fn new(published: Option<View>, entered: &EnteredEpoch, cluster: &Cluster) -> Option<Self> {
        cluster.get_file().get_raised_minimum_request_epoch()?;
        let (published, sealed_table) = (published?, entered.sealed_table.as_ref()?);
        sealed_table.dominates(published.get_table()).then(|| Self {
            base: published.get_height(),
            delta: sealed_table.diff(published.get_table()),
            starting_table: entered.state.decided.get_table().clone(),
        })
    }
}

/// Returns `adoption` with the `published` view as its base, if that is of an earlier epoch.
pub(crate) fn link_epochs(
    adoption: Adoption,
    published: Option<View>,
    link: &mut Option<EpochLink>,
    cluster: &Cluster,
) -> Adoption {
    let (table, epoch) = (adoption.view.get_table(), adoption.view.get_height().epoch);
    if let Change::Requests(r) = &adoption.change { eprintln!("XV {} {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros(), r.len()); }
    let link = link.take_if(|_| epoch == cluster.get_epoch());
    let Some(published) = published.filter(|view| view.get_height().epoch < epoch) else {
        return adoption;
    };
eprintln!("XT first_view {}", std::time::UNIX_EPOCH.elapsed().unwrap().as_micros());
    let base = published.get_height();
    let delta = match link {
        _ if base.epoch >= cluster.get_file().get_minimum_table_epoch() => {
            table.diff(published.get_table())
        }
        Some(link) if link.base == base => link.delta.merge(&table.diff(&link.starting_table)),
        _ => return adoption,
    };
    Adoption {
        base,
        change: Change::Delta(Arc::new(delta)),
        ..adoption
    }
}
