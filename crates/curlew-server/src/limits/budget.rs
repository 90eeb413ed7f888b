//! A max-min fair limit on one resource.
//!
//! Any client may use all that is free. Once nothing is, the budget descends from the credential that
//! holds the most, through its heaviest network and address, to one connection, and closes it. If that
//! is the connection that asks, its charge is refused instead.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tonic::Status;

use super::Peer;
use crate::ServerMetrics;

/// Decides between groups that hold equal amounts.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Overflow {
    RefuseNewest,
    EvictLeastRecentlyActive,
}

pub(crate) struct Budget {
    name: &'static str,
    capacity: usize,
    /// Only whole multiples of this count for each account, so most charges take no shared lock.
    granularity: usize,
    overflow: Overflow,
    metrics: ServerMetrics,
    usage: Gauge,
    groups: Mutex<Groups>,
}

/// The groups of one level of [`Peer::path`]. It is empty below the last level.
#[derive(Default)]
struct Groups {
    amount: usize,
    /// Each with the connection in it that was charged last.
    children: HashMap<u128, (Groups, Arc<Peer>)>,
}

impl Groups {
    fn add_amount(&mut self, path: &[u128], peer: &Arc<Peer>, amount: usize) {
        self.amount += amount;
        if let [key, rest @ ..] = path {
            let (child, last_peer) =
                (self.children.entry(*key)).or_insert_with(|| (Self::default(), Arc::clone(peer)));
            last_peer.clone_from(peer);
            child.add_amount(rest, peer, amount);
        }
    }

    /// Returns the amount removed, which is at most what the connection at `path` holds.
    fn remove_amount(&mut self, path: &[u128], mut amount: usize) -> usize {
        if let [key, rest @ ..] = path {
            let Some((child, _)) = self.children.get_mut(key) else {
                return 0;
            };
            amount = child.remove_amount(rest, amount);
            if child.amount == 0 {
                self.children.remove(key);
            }
        }
        amount = amount.min(self.amount);
        self.amount -= amount;
        amount
    }

    /// `requester` must be the connection that was charged last.
    fn find_heaviest(&self, requester: &Arc<Peer>, overflow: Overflow) -> Option<Arc<Peer>> {
        let (child, peer) = self.children.values().max_by_key(|(child, peer)| {
            let loses_tie = Arc::ptr_eq(peer, requester) == (overflow == Overflow::RefuseNewest);
            (child.amount, loses_tie, Reverse(peer.get_activity_time()))
        })?;
        (child.find_heaviest(requester, overflow)).or_else(|| Some(Arc::clone(peer)))
    }
}

impl Budget {
    /// `name` identifies the limit in refusals.
    pub fn new(name: &'static str, capacity: usize, metrics: &ServerMetrics) -> Self {
        Self {
            name,
            capacity,
            granularity: 1,
            overflow: Overflow::RefuseNewest,
            metrics: metrics.clone(),
            usage: Gauge::default(),
            groups: Mutex::default(),
        }
    }

    pub fn with_granularity(self, granularity: usize) -> Self {
        Self {
            granularity,
            ..self
        }
    }

    pub fn with_overflow(self, overflow: Overflow) -> Self {
        Self { overflow, ..self }
    }

    /// Adds the amount in use to `gauge`.
    pub fn with_gauge(self, gauge: &Gauge) -> Self {
        let usage = gauge.clone();
        Self { usage, ..self }
    }

    pub fn open_account(self: &Arc<Self>, peer: &Arc<Peer>) -> Arc<Account> {
        Arc::new(Account {
            budget: Arc::clone(self),
            peer: Arc::clone(peer),
            amount: Mutex::new(0),
        })
    }

    /// Charges one unit to `peer`, in an account of its own.
    pub fn charge_unit(self: &Arc<Self>, peer: &Arc<Peer>) -> Result<Charge, Status> {
        self.open_account(peer).charge_amount(1)
    }

    fn acquire_amount(&self, peer: &Arc<Peer>, amount: usize) -> Result<(), Status> {
        let mut groups = self.groups.lock();
        if peer.closure.is_cancelled() {
            return Err(Status::unavailable("the connection is closing"));
        }
        groups.add_amount(&peer.path, peer, amount);
        while groups.amount > self.capacity {
            let heaviest = groups.find_heaviest(peer, self.overflow);
            let Some(victim) = heaviest.filter(|heaviest| !Arc::ptr_eq(heaviest, peer)) else {
                groups.remove_amount(&peer.path, amount);
                self.metrics.refusals.inc();
                let message = format!("the server has reached {} {}", self.name, self.capacity);
                return Err(Status::resource_exhausted(message));
            };
            victim.closure.cancel();
            let freed_amount = groups.remove_amount(&victim.path, usize::MAX);
            self.usage.dec_by(freed_amount as i64);
            self.metrics.evictions.inc();
        }
        self.usage.inc_by(amount as i64);
        Ok(())
    }
}

/// What one connection holds of one budget.
pub(crate) struct Account {
    budget: Arc<Budget>,
    peer: Arc<Peer>,
    amount: Mutex<usize>,
}

impl Account {
    pub fn create_charge(self: &Arc<Self>) -> Charge {
        let account = Arc::clone(self);
        Charge { account, amount: 0 }
    }

    pub fn charge_amount(self: &Arc<Self>, amount: usize) -> Result<Charge, Status> {
        let mut charge = self.create_charge();
        charge.add_amount(amount).map(|()| charge)
    }

    /// Returns how much more counts toward the budget at `base + amount` than at `base`.
    fn get_counted_amount(&self, base: usize, amount: usize) -> usize {
        let granularity = self.budget.granularity;
        (base % granularity + amount) / granularity * granularity
    }
}

/// An amount that is held until this value is dropped, or its connection is evicted.
pub struct Charge {
    account: Arc<Account>,
    amount: usize,
}

impl Charge {
    pub fn add_amount(&mut self, amount: usize) -> Result<(), Status> {
        let (account, mut total) = (&self.account, self.account.amount.lock());
        match account.get_counted_amount(*total, amount) {
            0 => {}
            counted => account.budget.acquire_amount(&account.peer, counted)?,
        }
        *total += amount;
        self.amount += amount;
        Ok(())
    }

    /// Moves `amount`, which this charge must hold, to a new charge.
    pub fn split_amount(&mut self, amount: usize) -> Self {
        self.amount -= amount;
        let account = Arc::clone(&self.account);
        Self { account, amount }
    }

    pub fn release_all(&mut self) {
        let (account, mut total) = (&self.account, self.account.amount.lock());
        *total -= self.amount;
        let counted = account.get_counted_amount(*total, std::mem::take(&mut self.amount));
        if counted > 0 {
            let mut groups = account.budget.groups.lock();
            let freed_amount = groups.remove_amount(&account.peer.path, counted);
            account.budget.usage.dec_by(freed_amount as i64);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.release_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_budget(capacity: usize) -> Budget {
        Budget::new("max_count", capacity, &ServerMetrics::default())
    }

    /// Charges one unit to each of 100 new connections, and returns those that got it.
    fn fill_budget(budget: &Arc<Budget>, build_peer: impl Fn(u8) -> Arc<Peer>) -> Vec<Charge> {
        Vec::from_iter((0..100).flat_map(|index| budget.charge_unit(&build_peer(index))))
    }

    fn count_open(charges: &[Charge]) -> usize {
        let is_open = |charge: &&Charge| !charge.account.peer.closure.is_cancelled();
        charges.iter().filter(is_open).count()
    }

    #[test]
    fn share_equally_between_credentials_then_networks_then_addresses() {
        let budget = Arc::new(build_budget(64));
        let first = fill_budget(&budget, |index| {
            Peer::from_text(1, &format!("10.0.{index}.1"))
        });
        assert_eq!(count_open(&first), 64);
        let groups = [
            first,
            fill_budget(&budget, |index| {
                Peer::from_text(2, &format!("2001:db8:0:{index}::1"))
            }),
            fill_budget(&budget, |_| Peer::from_text(2, "192.0.2.1")),
            fill_budget(&budget, |_| Peer::from_text(2, "::ffff:192.0.2.2")),
        ];
        let counts = groups.each_ref().map(|charges| count_open(charges));
        assert_eq!((counts, budget.usage.get()), ([32, 16, 8, 8], 64));
        drop(groups);
        assert_eq!(budget.usage.get(), 0);
        assert!(budget.groups.lock().children.is_empty());
    }

    #[test]
    fn evict_least_recently_active_connection_of_own_group() {
        let budget = Arc::new(build_budget(2).with_overflow(Overflow::EvictLeastRecentlyActive));
        let peers = [0; 3].map(|_| Peer::from_text(1, "192.0.2.1"));
        std::thread::sleep(std::time::Duration::from_millis(1));
        peers[0].record_activity();
        let _charges = (peers.each_ref()).map(|peer| budget.charge_unit(peer).unwrap());
        let closures = peers.map(|peer| peer.closure.is_cancelled());
        assert_eq!(closures, [false, true, false]);
    }

    #[test]
    fn refuse_heaviest_connection_and_evict_it_for_a_lighter_one() {
        let budget = Arc::new(build_budget(100).with_granularity(10));
        let [heavy, light] = [0; 2].map(|_| budget.open_account(&Peer::from_text(1, "::1")));
        let charges = Vec::from_iter((0..200).flat_map(|_| heavy.charge_amount(1)));
        assert_eq!(count_open(&charges), 109);
        let mut charge = light.charge_amount(9).unwrap();
        assert!(charge.add_amount(101).is_err());
        assert_eq!(count_open(&charges), 109);
        charge.add_amount(16).unwrap();
        assert_eq!(count_open(&charges), 0);
        drop(charges);
        assert_eq!(budget.usage.get(), 20);
    }
}
