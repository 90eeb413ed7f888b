//! The leases and drains of one view.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;

use curlew_table::{Drain, DrainState, DrainTarget, Lease, Record};
use serde_json::{Value, json};

use crate::{Cluster, OriginInfo};

/// Why readers avoid a candidate. `Ord` is the order of rule 3, and the default is live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Availability {
    /// All next hops of the candidate are drained. Never set for an origin.
    pub lacks_next_hop: bool,
    pub is_stale: bool,
    pub is_drained: bool,
}

impl Availability {
    pub fn is_live(self) -> bool {
        self == Self::default()
    }

    /// `drained`, `stale` or `live`.
    pub fn get_name(self) -> &'static str {
        match (self.is_drained || self.lacks_next_hop, self.is_stale) {
            (true, _) => "drained",
            (false, true) => "stale",
            (false, false) => "live",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OriginState {
    pub origin: OriginInfo,
    pub availability: Availability,
    /// The last renewal.
    pub lease: Option<Lease>,
    /// `None` unless the origin has a live lease.
    pub remaining_lease_ms: Option<u64>,
    /// `None` unless the origin is drained.
    pub drain: Option<Drain>,
}

impl OriginState {
    /// The form in `curlew origin list` and in a node's status.
    pub fn to_json(&self) -> Value {
        let origin = &self.origin;
        json!({
            "id": origin.id,
            "name": origin.name,
            "distance": origin.distance,
            "lease_s": origin.lease_s,
            "operators": origin.operators,
            "region": origin.region,
            "relay_selector": origin.relay_selector,
            "state": self.availability.get_name(),
            "is_stale": self.availability.is_stale,
            "is_drained": self.availability.is_drained,
            "remaining_lease_ms": self.remaining_lease_ms,
            "renewed_by": self.lease.map(|lease| lease.operator_id),
            "drained_by": self.drain.map(|drain| drain.operator_id),
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OriginStates {
    pub lease_clock_ms: u64,
    /// In the order of the cluster file, without `default`.
    pub origins: Vec<OriginState>,
    /// The drained next hops, by canonical address.
    pub next_hop_drains: BTreeMap<IpAddr, Drain>,
}

impl OriginStates {
    /// The form in `curlew next-hop list` and in a node's status.
    pub fn describe_next_hop_drains(&self) -> Value {
        let describe_drain = |(next_hop, drain): (_, &Drain)| {
            json!({
                "next_hop": next_hop,
                "to": drain.state.get_replacement(),
                "operator_id": drain.operator_id,
                "version": drain.version,
            })
        };
        self.next_hop_drains.iter().map(describe_drain).collect()
    }

    /// `controls` are the leases, ticks and drains of a view of the epoch `cluster`.
    pub fn new(cluster: &Cluster, controls: &[Record]) -> Self {
        let lease_clock_ms = cluster.compute_lease_clock_ms(controls);
        let (mut leases, mut drains) = (HashMap::new(), HashMap::new());
        let mut next_hop_drains = BTreeMap::new();
        for record in controls {
            match *record {
                Record::Lease(origin_id, lease) => _ = leases.insert(origin_id, lease),
                Record::Drain(_, drain) if drain.state == DrainState::Undrained => {}
                Record::Drain(DrainTarget::Origin(id), drain) => _ = drains.insert(id, drain),
                Record::Drain(DrainTarget::NextHop(address), drain) => {
                    next_hop_drains.insert(address.get_address(), drain);
                }
                _ => {}
            }
        }
        let build_state = |origin: &OriginInfo| {
            let (lease, drain) = (leases.remove(&origin.id), drains.remove(&origin.id));
            // A lease that cites the future is not live, or one write would renew it for ever.
            let remaining_lease_ms = lease.filter(|_| origin.lease_s > 0).and_then(|lease| {
                let age_ms = lease_clock_ms.checked_sub(lease.clock_ms)?;
                (u64::from(origin.lease_s) * 1000).checked_sub(age_ms)
            });
            OriginState {
                origin: origin.clone(),
                availability: Availability {
                    lacks_next_hop: false,
                    is_stale: origin.lease_s > 0 && remaining_lease_ms.is_none(),
                    is_drained: drain.is_some(),
                },
                lease,
                remaining_lease_ms,
                drain,
            }
        };
        Self {
            lease_clock_ms,
            origins: cluster.get_file().origins.iter().map(build_state).collect(),
            next_hop_drains,
        }
    }
}
