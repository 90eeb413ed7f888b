//! A client whose requests every node must refuse, so that the check of P3 has an input.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use curlew_client::Error;
use curlew_types::OperatorKey;

use super::Run;
use super::recorder::HistoryEvent;

const SUBMIT_INTERVAL: Duration = Duration::from_secs(2);

/// Submits withdrawals that name operator 0 but are signed by another key, until the task is
/// aborted. The history never lists them as signed, so one in the final table violates P3.
pub async fn run_unauthorized_writer(run: Arc<Run>) -> Result<()> {
    let client = run
        .writers
        .build_client(run.regions[0], "unauthorized-writer")?;
    let key = OperatorKey::generate(0, &mut rand::rng());
    let changes = [("192.0.2.255/32".parse()?, None)];
    loop {
        let result = client
            .submit_request(client.sign_changes(&key, &changes)?)
            .await;
        if matches!(result, Err(Error::Unauthorized(_))) {
            run.recorder
                .record_event(|| HistoryEvent::UnauthorizedRefusal);
        }
        tokio::time::sleep(SUBMIT_INTERVAL).await;
    }
}
