use std::time::Duration;

use curlew_table::Lease;
use curlew_types::{Availability, OriginInfo, OriginState};
use tokio::time::Instant;

use crate::lease::{ImportPhase, LeaseKeeper};

const LEASE_S: u64 = 4;

/// A keeper, and a lease that its renewals reach at once. A step takes one second.
struct Model {
    keeper: LeaseKeeper,
    started_at: Instant,
    now_s: u64,
    renewed_s: Option<u64>,
}

impl Model {
    fn new() -> Self {
        Self {
            keeper: LeaseKeeper::default(),
            started_at: Instant::now(),
            now_s: 0,
            renewed_s: None,
        }
    }

    fn build_state(&self) -> OriginState {
        let remaining_s =
            (self.renewed_s).and_then(|time| (time + LEASE_S).checked_sub(self.now_s));
        OriginState {
            origin: OriginInfo {
                id: 1,
                name: "east".into(),
                distance: 10,
                lease_s: LEASE_S as u32,
                operators: vec![1],
                region: None,
                relay_selector: Default::default(),
            },
            availability: Availability {
                is_stale: remaining_s.is_none(),
                ..Availability::default()
            },
            lease: self.renewed_s.map(|time| Lease {
                epoch: 0,
                clock_ms: time * 1000,
                operator_id: 1,
            }),
            remaining_lease_ms: remaining_s.map(|time| time * 1000),
            drain: None,
        }
    }

    /// Returns the number of steps before the first renewal, if one of `step_count` steps has one.
    fn run_until_renewal(&mut self, phase: ImportPhase, step_count: usize) -> Option<usize> {
        (0..step_count).position(|_| {
            self.now_s += 1;
            let now = self.started_at + Duration::from_secs(self.now_s);
            let (state, interval) = (self.build_state(), Duration::from_secs(1));
            let renews =
                (self.keeper).poll_renewal(&state, self.now_s * 1000, phase, interval, now);
            self.renewed_s = self.renewed_s.max(renews.then_some(self.now_s));
            renews
        })
    }

    /// Returns the hold-down in seconds.
    fn flap_session(&mut self) -> Option<usize> {
        assert_eq!(self.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
        assert_eq!(self.run_until_renewal(ImportPhase::Incomplete, 10), None);
        self.run_until_renewal(ImportPhase::Reconciled, 1000)
    }
}

#[test]
fn revive_lease_only_when_reconciled_and_keep_it_while_reconciling() {
    let mut model = Model::new();
    assert_eq!(model.run_until_renewal(ImportPhase::Incomplete, 10), None);
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciling, 10), None);
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    assert_eq!(model.run_until_renewal(ImportPhase::Incomplete, 2), None);
    assert_eq!(
        model.run_until_renewal(ImportPhase::Reconciling, 1),
        Some(0)
    );
}

#[test]
fn double_hold_down_with_each_flap_until_stable() {
    let mut model = Model::new();
    let hold_downs = [(); 6].map(|()| model.flap_session().unwrap());
    assert_eq!(hold_downs, [4, 8, 16, 32, 64, 64]);
    for _ in 0..256 {
        assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    }
    assert_eq!(model.flap_session(), Some(4));
}

#[test]
fn continue_lease_that_delayed_renewal_has_revived_and_count_its_expiry() {
    let mut model = Model::new();
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    // A cut holds the next renewal until the lease has expired.
    let certified_s = model.renewed_s;
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    let delayed_s = std::mem::replace(&mut model.renewed_s, certified_s);
    model.now_s = certified_s.unwrap() + LEASE_S;
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), None);
    (model.renewed_s, model.now_s) = (delayed_s, model.now_s - 1);
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    assert_eq!(model.flap_session(), Some(2 * LEASE_S as usize));
}

#[test]
fn renew_at_once_if_last_renewal_cited_old_view() {
    let mut model = Model::new();
    assert_eq!(model.run_until_renewal(ImportPhase::Reconciled, 1), Some(0));
    let (state, interval) = (model.build_state(), Duration::from_secs(1));
    let now = model.started_at + Duration::from_secs(4);
    let renewals = [1000, 2000, 4000, 4000].map(|clock_ms| {
        (model.keeper).poll_renewal(&state, clock_ms, ImportPhase::Reconciled, interval, now)
    });
    assert_eq!(renewals, [true, false, true, false]);
}

#[test]
fn detect_renewal_of_other_writer() {
    let mut model = Model::new();
    model.run_until_renewal(ImportPhase::Reconciled, 1);
    assert!(!model.keeper.has_other_renewer(&model.build_state()));
    (model.now_s, model.renewed_s) = (3, Some(3));
    assert!(model.keeper.has_other_renewer(&model.build_state()));
    model.now_s = 8;
    assert!(!model.keeper.has_other_renewer(&model.build_state()));
}
