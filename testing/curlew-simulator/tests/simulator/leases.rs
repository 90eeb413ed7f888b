//! The lease clock (`docs/origins.md`): a renewed lease survives every fault, and an abandoned one ends.

use anyhow::ensure;
use curlew_simulator::byzantine::Behavior;
use curlew_simulator::{EpochChange, Operators};
use curlew_types::{ControlUpdate, DEFAULT_LEASE_S, OriginStates, Request, sign_tick_request};

use super::*;

const LEASE: Duration = Duration::from_secs(DEFAULT_LEASE_S as u64);
const STEP: Duration = Duration::from_millis(100);
/// The writer tries another node after this time, as a client does.
const FAILOVER_DELAY: Duration = Duration::from_millis(500);

/// A cluster in which operator 0 keeps renewing origin 1, and has renewed origin 2 once.
struct Sites {
    simulator: Simulator,
    renewal: Option<(Request, Duration)>,
    renewed_at: Duration,
    submission_count: usize,
    /// The lease clock of the newest view so far, and whether origin 2 was stale in it.
    clock_ms: u64,
    has_expired: bool,
}

impl Sites {
    fn start(node_count: usize, seed: u64, max_updates_per_second: u32) -> Result<Self> {
        let operators = Operators {
            origin_count: 2,
            max_updates_per_second,
            ..Operators::default()
        };
        let config = Config {
            operators,
            ..Config::new(node_count, seed)
        };
        let mut sites = Self {
            simulator: start_cluster(config)?.0,
            renewal: None,
            renewed_at: Duration::ZERO,
            submission_count: 0,
            clock_ms: 0,
            has_expired: false,
        };
        for origin_id in [1, 2] {
            let request = sites.sign_renewal(origin_id)?;
            sites.simulator.commit_request(0, &request, TIMEOUT)?;
        }
        Ok(sites)
    }

    /// Returns the states in the newest view of an honest node that runs.
    fn read_states(&self) -> Option<OriginStates> {
        let nodes = self.simulator.get_honest_nodes().iter();
        let views = nodes.filter_map(|node| self.simulator.get_published_view(node));
        let view = views.max_by_key(|view| view.get_height())?;
        let cluster =
            (self.simulator.get_keys().cluster).select_epoch_number(view.get_height().epoch);
        Some(OriginStates::new(
            cluster,
            &view.get_table().list_controls(),
        ))
    }

    fn sign_renewal(&mut self, origin_id: u16) -> Result<Request> {
        let clock_ms = self.read_states().context("no view")?.lease_clock_ms;
        let update = ControlUpdate::Renewal {
            origin_id,
            clock_ms,
        };
        let request = self.simulator.get_keys().sign_control_request(0, update)?;
        self.simulator.authorize_request(request)
    }

    fn poll_writer(&mut self) {
        let now = self.simulator.get_time();
        if now >= self.renewed_at + LEASE / 4
            && let Ok(request) = self.sign_renewal(1)
        {
            (self.renewal, self.renewed_at) = (Some((request, now)), now);
        }
        if let Some((request, submit_at)) = &mut self.renewal
            && now >= *submit_at
            && !matches!(self.simulator.get_reply(request), Some(Ok(_)))
        {
            (*submit_at, self.submission_count) = (now + FAILOVER_DELAY, self.submission_count + 1);
            let node_count = self.simulator.get_keys().cluster.get_node_count();
            (self.simulator)
                .submit_request((self.submission_count % node_count) as NodeIndex, request);
        }
    }

    /// Fails if origin 1 expires, origin 2 revives, or the clock goes backward.
    fn run_for(&mut self, duration: Duration) -> Result<()> {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.poll_writer();
            self.simulator.run_for(STEP)?;
            let Some(states) = self.read_states() else {
                continue;
            };
            let [renewed, abandoned] = [0, 1].map(|index| states.origins[index].availability);
            ensure!(renewed.is_live(), "origin 1 has expired: {states:?}");
            ensure!(
                abandoned.is_stale || !self.has_expired,
                "origin 2 has revived"
            );
            ensure!(
                states.lease_clock_ms >= self.clock_ms,
                "the clock has fallen: {states:?}"
            );
            (self.clock_ms, self.has_expired) = (states.lease_clock_ms, abandoned.is_stale);
        }
        Ok(())
    }

    /// Returns by how many ms the lease clock advances in `duration`.
    fn measure_advance(&mut self, duration: Duration) -> Result<u64> {
        let start_ms = self.read_states().context("no view")?.lease_clock_ms;
        self.run_for(duration)?;
        Ok(self.clock_ms - start_ms)
    }
}

#[test]
fn expire_abandoned_lease_in_real_time() -> Result<()> {
    for node_count in [4, 16] {
        let mut sites = Sites::start(node_count, 1, 1000)?;
        sites.run_for(LEASE - 2 * SECOND)?;
        assert!(!sites.has_expired);
        sites.run_for(3 * SECOND)?;
        assert!(sites.has_expired);
        let advance_ms = sites.measure_advance(30 * SECOND)?;
        assert!((28_000..=30_500).contains(&advance_ms), "{advance_ms}");
    }
    Ok(())
}

#[test]
fn stop_clock_for_an_hour_without_quorum() -> Result<()> {
    let mut sites = Sites::start(4, 2, 1000)?;
    let half = NodeSet::from_iter([0, 1]);
    sites.simulator.apply_fault(half, Fault::Isolate)?;
    assert!(sites.measure_advance(3600 * SECOND)? <= 1000);
    sites
        .simulator
        .clear_faults(sites.simulator.get_all_processes())?;
    sites.run_for(5 * SECOND)?;
    assert!(!sites.has_expired);
    sites.run_for(30 * SECOND)?;
    assert!(sites.has_expired);
    Ok(())
}

#[test]
fn keep_leases_through_restarts_and_epoch_changes() -> Result<()> {
    let mut sites = Sites::start(7, 3, 1000)?;
    let nodes = sites.simulator.get_all_processes();
    for round in 0..4 {
        if round % 2 == 0 {
            sites.simulator.apply_fault(nodes, Fault::Kill)?;
            sites.run_for(60 * SECOND)?;
        } else {
            nodes
                .iter()
                .for_each(|node| sites.simulator.send_seal(node));
            sites.run_for(SECOND)?;
            sites.simulator.change_epoch(EpochChange {
                collects_tombstones: round == 3,
                ..EpochChange::default()
            })?;
            // The collection expires it. A real ingress would refuse it, but the simulated one trusts it.
            sites.renewal.take_if(|_| round == 3);
        }
        let stopped_ms = sites.clock_ms;
        sites.simulator.apply_fault(nodes, Fault::Start)?;
        sites.run_for(40 * SECOND)?;
        assert!(
            sites.has_expired && sites.clock_ms > stopped_ms + 10_000,
            "round {round}"
        );
    }
    Ok(())
}

#[test]
fn ignore_wall_clocks() -> Result<()> {
    let mut sites = Sites::start(4, 4, 1000)?;
    for offset_s in [3600, 7200] {
        let offset_us = offset_s * 1_000_000;
        let nodes = sites.simulator.get_all_processes();
        (sites.simulator).apply_fault(nodes, Fault::SetClockOffset { offset_us })?;
        assert!((15_000..=20_500).contains(&sites.measure_advance(20 * SECOND)?));
    }
    Ok(())
}

#[test]
fn renew_while_operator_is_above_its_rate_limit() -> Result<()> {
    let mut sites = Sites::start(4, 5, 100)?;
    let updates = Vec::from_iter((0..10_000).map(|index| build_update(index, 1, Some(1))));
    let import = sites.simulator.sign_updates_as(0, &updates)?;
    sites.simulator.commit_request(0, &import, TIMEOUT)?;
    assert!(sites.measure_advance(3 * LEASE)? > 2 * LEASE.as_millis() as u64);
    let update = sites
        .simulator
        .sign_updates_as(0, &[build_update(0, 2, None)])?;
    assert!(sites.simulator.commit_request(0, &update, SECOND).is_err());
    Ok(())
}

#[test]
fn neither_advance_nor_stop_clock_with_faulty_nodes() -> Result<()> {
    let behaviors = [
        Behavior::Silent,
        Behavior::Withhold,
        Behavior::Slow,
        Behavior::Collude,
    ];
    for (behavior, seed) in behaviors.into_iter().zip(6..) {
        let mut sites = Sites::start(10, seed, 1000)?;
        let simulator = &mut sites.simulator;
        let (_, proposer) = simulator.get_term_and_proposer().context("no proposer")?;
        let faulty = NodeSet::from_iter(select_others::<2>(simulator, proposer))
            | NodeSet::from_node(proposer);
        simulator.start_attack(faulty, behavior)?;
        let (keys, held_back) = (simulator.get_keys().clone(), sites.sign_renewal(2)?);
        let start_ms = sites
            .clock_ms
            .max(sites.read_states().context("no view")?.lease_clock_ms);
        for _ in 0..12 {
            for node in faulty.iter() {
                let tick =
                    sign_tick_request(&keys.cluster, node, &*keys.get_signer(node), u64::MAX);
                let (honest, message) = (
                    sites.simulator.get_honest_nodes(),
                    Message::BootRequests(vec![tick.to_wire()]),
                );
                sites.simulator.inject_message(node, honest, &message)?;
            }
            sites.run_for(5 * SECOND)?;
        }
        let advance_ms = sites.clock_ms - start_ms;
        assert!(
            (20_000..=61_000).contains(&advance_ms),
            "{behavior:?}: {advance_ms}"
        );
        let [ingress] = select_others(&sites.simulator, proposer);
        sites
            .simulator
            .commit_request(ingress, &held_back, TIMEOUT)?;
        sites.run_for(SECOND)?;
        assert!(sites.has_expired);
    }
    Ok(())
}

#[test]
fn replace_proposer_that_omits_ticks() -> Result<()> {
    let mut sites = Sites::start(7, 10, 1000)?;
    let (term, proposer) = sites
        .simulator
        .get_term_and_proposer()
        .context("no proposer")?;
    sites.simulator.set_message_filter(move |_, to, message| {
        (to != proposer || !matches!(message, Message::BootRequests(_))).then_some(Duration::ZERO)
    });
    sites.run_for(3 * LEASE)?;
    assert!(get_term(&sites.simulator) > term && sites.has_expired);
    Ok(())
}
