//! The delivery reports of edge relays.

use curlew_client::fleet::FleetCollector;
use curlew_client::{Client, Error, Result};
use curlew_types::{Height, Labels};

/// The fields of a `curlew.RelayReport`.
type ReportFields = (String, Option<[u64; 3]>, u64, bool, Labels, Option<String>);

/// Fails without a quorum, since the list could then lack a relay.
pub async fn list_relays(client: Client) -> Result<Vec<ReportFields>> {
    // The read learns the nodes of a later epoch.
    client.read_certificate().await?;
    let fleet = (FleetCollector::start(client.get_connector())?.list_relays()).await?;
    if !fleet.has_quorum {
        let nodes = fleet.unreachable_nodes;
        let reason = format!("no quorum lists its relays; errors by node: {nodes:?}");
        return Err(Error::Unavailable(reason));
    }
    let reports = fleet.reports.into_iter().map(|report| {
        let (lag_ms, is_silent) = (report.get_lag_ms(), report.is_silent());
        let height = report.installed_height.map(Into::into);
        (
            report.name,
            height,
            lag_ms,
            is_silent,
            report.labels,
            report.error,
        )
    });
    Ok(reports.collect())
}

/// Asks the new nodes after each epoch change that the client learns of.
pub async fn wait_for_relays(client: Client, height: Height, percent: f64) -> Result<()> {
    if client.get_cluster().get_epoch() < height.epoch {
        client.read_fresh_certificate().await?;
    }
    loop {
        let connector = client.get_connector();
        let collector = FleetCollector::start(connector)?;
        tokio::select! {
            () = collector.wait_for_height(height, percent) => return Ok(()),
            () = connector.wait_until_outdated() => {}
        }
    }
}
