//! Restarts, the fence and cold start (`docs/protocol.md` section 7).

use std::iter;

use super::acceptor::Acceptor;
use super::config::{Config, Rule};
use super::lattice::{BootRecord, Header};
use super::state::{Node, State, Step, insert_sorted};

/// Nonces are below this, which leaves a free one between any two for up to five starts.
const NONCE_LIMIT: u8 = 32;

/// The disk that a restart finds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    Kept,
    Empty,
    /// An undetectably old copy with this `decided` view and no record of any vote. A copy that
    /// retains some votes enables a subset of the same steps.
    Old(Header),
}

/// The volatile state of one start. The default is a node that votes and never restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fence {
    pub can_restart: bool,
    /// Neither the last pass nor a cold start has happened.
    pub is_blocking: bool,
    pub remaining_pass_count: u8,
    /// The newest boot record of this start.
    pub record: Option<BootRecord>,
    /// `record` belongs to the current pass.
    pub is_submitted: bool,
}

impl Fence {
    pub fn new(config: &Config) -> Fence {
        Fence {
            can_restart: true,
            is_blocking: config.has_rule(Rule::Fence),
            remaining_pass_count: 1 + u8::from(config.has_rule(Rule::SecondPass)),
            ..Fence::default()
        }
    }
}

pub fn list_steps(config: &Config, state: &State, index: usize, steps: &mut Vec<Step>) {
    let node = &state.nodes[index];
    if !node.fence.can_restart {
        return;
    }
    let decided = node.memory.decided;
    let views = iter::once(Header::default()).chain(state.certified.iter().copied());
    if state.remaining_restart_count > 0 {
        let old_disks = views
            .clone()
            .filter(|view| view.height <= decided.height)
            .map(DiskFault::Old);
        steps.extend(
            [DiskFault::Kept, DiskFault::Empty]
                .into_iter()
                .chain(old_disks)
                .map(Step::Restart),
        );
    }
    let is_superseded = Some(decided.table.boot_records[index]) > node.fence.record;
    if node.fence.remaining_pass_count > 0 && (!node.fence.is_submitted || is_superseded) {
        // The newest certificate that the node has seen can be stale, and need not be adopted.
        let minimum_height = decided
            .height
            .max(node.fence.record.map_or(0, |record| record.height + 1));
        for view in views.filter(|view| view.height >= minimum_height) {
            let nonces = list_nonces(config, node, view.height).into_iter();
            steps.extend(nonces.map(|nonce| {
                Step::Submit(BootRecord {
                    height: view.height,
                    nonce,
                })
            }));
        }
    }
    if can_cold_start(config, state, node) {
        steps.push(Step::ColdStart);
    }
}

/// Lists one nonce for each rank that a new record can take among the node's records of `height`.
fn list_nonces(config: &Config, node: &Node, height: u8) -> Vec<u8> {
    let used = node
        .boot_records
        .iter()
        .filter(|record| record.height == height)
        .map(|record| record.nonce);
    let bounds: Vec<u8> = iter::once(0)
        .chain(used.clone())
        .chain([NONCE_LIMIT])
        .collect();
    let repeated = used.filter(|_| !config.has_rule(Rule::FreshNonce));
    bounds
        .windows(2)
        .map(|gap| gap[0].midpoint(gap[1]))
        .chain(repeated)
        .collect()
}

/// The timeout, the peers' answers and the signer check only delay or prevent a cold start, and
/// the adversary controls their inputs, so the model omits them.
fn can_cold_start(config: &Config, state: &State, node: &Node) -> bool {
    let faulty_count =
        config.get_byzantine_count() + state.nodes.iter().filter(|node| node.is_faulty).count();
    let is_within_fault_limit =
        !node.has_old_disk || node.is_faulty || faulty_count < config.get_max_faulty_count();
    node.fence.is_blocking
        && node.fence.record.is_some()
        && config.check_rule(Rule::LostDiskWaits, !node.memory.is_lost)
        && config.check_rule(Rule::OldDiskIsFaulty, is_within_fault_limit)
}

pub fn apply_restart(config: &Config, state: &mut State, index: usize, fault: DiskFault) {
    state.remaining_restart_count -= 1;
    let node = &mut state.nodes[index];
    node.fence = Fence::new(config);
    match fault {
        DiskFault::Kept => node.memory = node.disk,
        DiskFault::Empty => {
            node.memory = Acceptor {
                is_lost: true,
                ..Acceptor::default()
            };
            node.has_old_disk = false;
        }
        DiskFault::Old(decided) => {
            node.memory = Acceptor {
                decided,
                ..Acceptor::default()
            };
            node.has_old_disk = true;
        }
    }
    node.sync_disk();
    node.disk.is_lost &= config.has_rule(Rule::DurableLostMarker);
}

pub fn apply_submission(node: &mut Node, record: BootRecord) {
    insert_sorted(&mut node.boot_records, record);
    node.fence.record = Some(record);
    node.fence.is_submitted = true;
}

pub fn apply_cold_start(node: &mut Node) {
    node.fence.is_blocking = false;
    node.is_faulty |= node.has_old_disk;
}

/// Ends the current pass if the view that node `index` just adopted holds its boot record.
pub fn advance_fence(config: &Config, node: &mut Node, index: usize) {
    if !node.fence.is_submitted {
        return;
    }
    let decided_record = Some(node.memory.decided.table.boot_records[index]);
    if decided_record < node.fence.record
        || !config.check_rule(Rule::ExactBootRecord, decided_record == node.fence.record)
    {
        return;
    }
    node.fence.is_submitted = false;
    node.fence.remaining_pass_count -= 1;
    if node.fence.remaining_pass_count == 0 {
        node.fence.is_blocking = false;
        node.has_old_disk = false;
        node.memory.is_lost = false;
        node.disk.is_lost = false;
    }
}
