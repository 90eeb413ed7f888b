//! `distributed attack`: applies the actions of a faults file that concern one host's nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use curlew_client::Client;
use curlew_testnet::{Fault, Testnet};
use curlew_types::NodeIndex;
use futures::future::join_all;
use tokio::time::{sleep_until, timeout};

use crate::replay::actions::{ScheduledAction, check_faults, read_faults};
use crate::replay::faults::build_external_timeline;
use crate::replay::terms::Term;

/// Every host asks for the proposer this long before the trace starts.
const STATUS_TIMEOUT: Duration = Duration::from_millis(1500);

pub async fn apply_actions(testnet: &Testnet, faults: &Path, start: Instant) -> Result<()> {
    let actions = read_faults(faults)?;
    check_faults(&actions, testnet)?;
    let mut first_term = Term::default();
    if actions.iter().any(ScheduledAction::depends_on_proposer) {
        sleep_until((start - STATUS_TIMEOUT).into()).await;
        first_term = fetch_term(testnet).await?;
        println!("term {}, proposer {}", first_term.0, first_term.1);
    }
    let (_, applied) = build_external_timeline(actions, first_term, testnet)?;
    let wait_until = |at_s| sleep_until((start + Duration::from_secs_f64(at_s)).into());
    let start_attacks = async {
        for attack in applied.attacks {
            wait_until(attack.at_s).await;
            println!("at_s {}: {:?}", attack.at_s, attack.behaviors);
            attack.write_configs(testnet)?;
        }
        anyhow::Ok(())
    };
    let pause_nodes = async {
        for (at_s, mut fault) in applied.testnet_faults {
            if let Fault::Pause { nodes } | Fault::Resume { nodes } = &mut fault {
                wait_until(at_s).await;
                let statuses = testnet.get_status()?.nodes;
                nodes.retain(|node| statuses[usize::from(*node)].pid.is_some());
                testnet.apply_fault(&fault)?;
                println!("at_s {at_s}: {fault:?}");
            }
        }
        Ok(())
    };
    tokio::try_join!(start_attacks, pause_nodes).map(drop)
}

/// Returns the highest term that one node of each region reports.
async fn fetch_term(testnet: &Testnet) -> Result<Term> {
    let client = Client::from_config(&testnet.get_direct_client_config(0), None)?;
    let cluster = testnet.get_cluster();
    let fetch_region_term = async |region| {
        let node = cluster.get_region_nodes(region).iter().next()?;
        let status = timeout(STATUS_TIMEOUT, client.get_status(node))
            .await
            .ok()?
            .ok()?;
        Some((status.term, status.proposer? as NodeIndex))
    };
    let terms = join_all((0..cluster.get_region_count()).map(fetch_region_term)).await;
    (terms.into_iter().flatten().max())
        .with_context(|| format!("no node named a proposer within {STATUS_TIMEOUT:?}"))
}
