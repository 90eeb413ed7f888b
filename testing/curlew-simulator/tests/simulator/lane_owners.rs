//! Writes lanes in the name of faulty nodes.

use std::collections::BTreeMap;

use anyhow::Result;
use curlew_protocol::message::{BatchBody, LaneHeader, LaneRange, Message};
use curlew_simulator::Simulator;
use curlew_types::{NodeIndex, NodeSet, WireRequest};

/// Above the positions of a replica, which start at its wall clock in microseconds.
const FIRST_BASE: u64 = 1 << 62;

/// Signs `body` for the position `index + 1` above a base that never rises.
pub fn sign_lane_header(
    simulator: &Simulator,
    owner: NodeIndex,
    index: u64,
    body: &BatchBody,
) -> LaneHeader {
    let (keys, position) = (simulator.get_keys(), FIRST_BASE + index + 1);
    LaneHeader::sign(
        &keys.cluster,
        owner,
        position,
        FIRST_BASE,
        body.get_id(),
        &*keys.get_signer(owner),
    )
}

/// Holds the number of batches in each lane.
#[derive(Default)]
pub struct LaneOwners(BTreeMap<NodeIndex, u64>);

impl LaneOwners {
    /// Appends a batch to the lane of `owner`. `is_for_region` has each of `to` pass it on.
    pub fn send_batch(
        &mut self,
        simulator: &mut Simulator,
        owner: NodeIndex,
        to: NodeSet,
        requests: &[WireRequest],
        is_for_region: bool,
    ) -> Result<()> {
        let (body, count) = (
            BatchBody::encode(requests),
            self.0.entry(owner).or_default(),
        );
        let header = sign_lane_header(simulator, owner, *count, &body);
        *count += 1;
        simulator.inject_message(
            owner,
            to,
            &Message::LaneBatch {
                header,
                body,
                is_for_region,
            },
        )
    }

    /// Has each owner report all batches of all owners.
    pub fn send_reports(&self, simulator: &mut Simulator, to: NodeSet) -> Result<()> {
        let positions = self
            .0
            .iter()
            .map(|(owner, count)| (*owner, LaneRange::new(FIRST_BASE, FIRST_BASE + count)));
        let report = Message::LaneReport(positions.collect());
        (self.0.keys()).try_for_each(|owner| simulator.inject_message(*owner, to, &report))
    }
}
