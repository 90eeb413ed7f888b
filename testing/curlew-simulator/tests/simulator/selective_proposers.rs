//! One proposer that delays only half of the nodes, so that their own complaints cannot replace it.

use std::time::Duration;

use anyhow::Result;
use curlew_protocol::message::Message;
use curlew_simulator::{Config, Fault, Simulator, build_update};
use curlew_types::{NodeSet, Request};

use crate::{COMMIT_TIMEOUT, SECOND, TIMEOUT, select_others, start_cluster};

fn submit_update(simulator: &mut Simulator, nodes: NodeSet, prefix_index: u32) -> Result<Request> {
    let request = simulator.sign_updates(&[build_update(prefix_index, 1, None)])?;
    (nodes.iter()).for_each(|node| simulator.submit_request(node, &request));
    Ok(request)
}

/// Returns the latency of a request that its client sends to half of the nodes, which the proposer
/// ignores. With `has_outage`, an earlier request has just committed, after waiting for a cold start.
fn measure_latency_under_selective_proposer(has_outage: bool) -> Result<Duration> {
    let (mut simulator, _) = start_cluster(Config::new(16, 1))?;
    if has_outage {
        simulator.apply_fault(simulator.get_all_processes(), Fault::PowerLoss)?;
        let nodes = NodeSet::from_iter(0..15);
        simulator.apply_fault(nodes, Fault::Start)?;
        simulator.run_for(SECOND / 2)?;
        let request = submit_update(&mut simulator, nodes, 0)?;
        simulator.commit_request(0, &request, TIMEOUT)?;
        simulator.run_for(SECOND / 4)?;
    }
    let (_, proposer) = (simulator.get_term_and_proposer()).expect("there is a proposer");
    let ingress_nodes = NodeSet::from_iter(select_others::<8>(&simulator, proposer));
    simulator.mark_faulty(proposer)?;
    simulator.set_message_filter(move |from, to, message| {
        let is_ignored = match message {
            Message::Forward(_) => ingress_nodes.contains(from),
            Message::LaneReport(_) => true,
            _ => false,
        };
        (to != proposer || !is_ignored).then_some(Duration::ZERO)
    });
    let request = submit_update(&mut simulator, ingress_nodes, 1)?;
    let ([ingress], submitted_at) = (select_others(&simulator, proposer), simulator.get_time());
    simulator.commit_request(ingress, &request, TIMEOUT)?;
    Ok(simulator.get_time() - submitted_at)
}

#[test]
fn keep_latency_promise_under_selective_proposer() -> Result<()> {
    assert!(measure_latency_under_selective_proposer(false)? <= COMMIT_TIMEOUT);
    Ok(())
}

#[test]
fn keep_latency_promise_under_selective_proposer_after_outage() {
    let latency = measure_latency_under_selective_proposer(true).unwrap();
    assert!(latency <= COMMIT_TIMEOUT, "P5 is violated: {latency:?}");
}
