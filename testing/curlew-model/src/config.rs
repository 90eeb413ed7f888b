//! The bounds of one model check, and the rules that a check can remove.

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

/// Most nodes that can restart in one check: a table has a boot record for each.
pub const MAX_RESTARTING_NODE_COUNT: usize = 2;

/// A safety rule of `docs/protocol.md`. Removing any one must give a counterexample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rule {
    /// Section 1: a certificate needs q votes, not q - 1.
    Quorum,
    /// Section 4.1: the proposed table dominates `accepted`.
    Inclusion,
    /// Section 4.1: the proposed height is above `signed_height`.
    AboveSignedHeight,
    /// Section 4.1: the proposed height is above the height of `decided`.
    AboveDecidedHeight,
    /// Section 4.1: a vote is sent after its fsync.
    SyncBeforeVote,
    /// Section 4.3: an adopted certificate is above the height of `decided`.
    AdoptAboveDecided,
    /// Section 4.4: only an adoption at or above `signed_height` empties `pending`.
    ResetCondition,
    /// Section 4: on disk, nothing leaves `pending` before the adoption is durable.
    SyncAdoptionFirst,
    /// Section 7: a restarted node does not vote before the fence.
    Fence,
    /// Section 7: the fence has two passes.
    SecondPass,
    /// Section 7: a pass needs exactly the submitted boot record, not a higher one.
    ExactBootRecord,
    /// Section 7: no boot record repeats an earlier one.
    FreshNonce,
    /// Section 7: a node with a lost disk does not cold start.
    LostDiskWaits,
    /// Section 7: a node records durably that its disk is lost.
    DurableLostMarker,
    /// Section 7: a cold start from an old disk counts toward the f faulty nodes.
    OldDiskIsFaulty,
    /// Section 10.1: a sealed node does not vote.
    SealStopsVotes,
    /// Section 10.1: the seal is durable before the reply.
    DurableSeal,
    /// Sections 7 and 10.1: a node does not answer a seal before the fence.
    SealAfterFence,
    /// Section 10.1: a reply is discarded if its sender has a boot record above the reply's newest height.
    DiscardOldReply,
    /// Section 10.2: the starting table needs q replies, not q - 1.
    ReplyQuorum,
    /// Section 10.2: the starting table includes the replies' pending requests.
    JoinPending,
    /// Section 10.3: a quorum holds the starting table before the cluster file is signed.
    StoreBeforeSigning,
    /// Section 10.3: a seal reply shows that its sender holds that table only if it has no pending request.
    HolderHasNoPending,
    /// Section 10.3: a later run of a coordinator does not replace what a node has stored.
    KeepStoredTables,
    /// Section 10.3: the cluster file names the boot nonce of every new member.
    NameNewMembers,
    /// Section 10.3: the administrators sign one cluster file for an epoch.
    OneFile,
    /// Section 10.3: only the process that the cluster file names skips the fence.
    NamedProcess,
    /// Section 10.3: a lost disk becomes intact only if the cluster file names its boot nonce.
    NamedDisk,
    /// Section 10.3: a member votes only with the starting table or a view of the new epoch.
    VoteNeedsStartingTable,
    /// Section 10.3: a member without the starting table fetches it from another.
    FetchStartingTable,
    /// Section 10.5: requests of the collected epochs are invalid.
    ExpireRequests,
    /// Section 10.5: a member without the starting table discards a table of a collected epoch.
    DiscardOldTable,
    /// Section 10.1: an epoch without a certified view ends with its own starting table.
    OwnStartingTable,
    /// Forced recovery: the pending requests of a node behind the fence are joined too.
    JoinFencedVotes,
    /// Forced recovery: a member without the starting table keeps its previous table.
    KeepPreviousTable,
    /// Forced recovery: such a member also keeps its previous pending requests.
    KeepPreviousVotes,
    /// Forced recovery: pending requests are joined only into a table of their own epoch.
    VotesOfSameEpoch,
}

/// The bounds of one model check.
#[derive(Args, Clone, Debug)]
pub struct Config {
    /// Cluster size n, 4 to 7.
    #[arg(long = "nodes", default_value_t = 4)]
    pub node_count: usize,
    /// Nodes that sign every header and answer a seal with nothing [default: f].
    #[arg(long = "byzantine-nodes")]
    pub byzantine_count: Option<usize>,
    /// Highest height that can be proposed, 1 to 8.
    #[arg(long, default_value_t = 3)]
    pub max_height: u8,
    /// Honest nodes that start behind the fence and can restart, 0 to 2.
    #[arg(long = "restarting-nodes", default_value_t = 1)]
    pub restarting_node_count: usize,
    /// Restarts in one execution, over all nodes, 0 to 4.
    #[arg(long = "restarts", default_value_t = 1)]
    pub restart_count: u8,
    /// Let the administrator seal the epoch at any time.
    #[arg(long = "seal")]
    pub has_seal: bool,
    /// Check a whole epoch change that replaces one of 4 nodes. Heights are those of the new epoch.
    #[arg(long = "epoch-change", conflicts_with_all = ["node_count", "byzantine_count", "restarting_node_count", "has_seal"])]
    pub has_epoch_change: bool,
    /// Also check a seal and a forced recovery of the new epoch. Every restart keeps its disk.
    #[arg(long = "recovery", requires = "has_epoch_change")]
    pub has_recovery: bool,
    /// Also explore steps that no shortest counterexample contains.
    // Gains a check that does not rely on the argument in `reduction.rs`. Off because it
    // multiplies the state count; turn it on after changing a rule (journal/070-model-check.md).
    #[arg(long = "unreduced")]
    pub is_unreduced: bool,
    /// Remove one rule, to see its counterexample.
    #[arg(long = "without", value_name = "RULE")]
    pub removed_rule: Option<Rule>,
}

impl Config {
    /// Refuses bounds that the state encoding cannot hold.
    pub(super) fn validate(&self) -> Result<()> {
        for (name, value, range) in [
            ("--nodes", self.node_count, 4..=7),
            (
                "--byzantine-nodes",
                self.byzantine_count.unwrap_or(0),
                0..=self.get_max_faulty_count(),
            ),
            ("--max-height", self.max_height.into(), 1..=8),
            (
                "--restarting-nodes",
                self.restarting_node_count,
                0..=MAX_RESTARTING_NODE_COUNT,
            ),
            ("--restarts", self.restart_count.into(), 0..=4),
        ] {
            ensure!(
                range.contains(&value),
                "{name} is {value}, expected {} to {}",
                range.start(),
                range.end()
            );
        }
        Ok(())
    }

    pub(super) fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Evaluates a guard: `condition` counts only while `rule` is present.
    pub(super) fn check_rule(&self, rule: Rule, condition: bool) -> bool {
        condition || !self.has_rule(rule)
    }

    pub(super) fn get_max_faulty_count(&self) -> usize {
        self.node_count.saturating_sub(1) / 3
    }

    pub(super) fn get_byzantine_count(&self) -> usize {
        self.byzantine_count.unwrap_or(self.get_max_faulty_count())
    }

    /// Honest nodes needed beside all Byzantine ones for a quorum; one fewer without `rule`.
    pub(super) fn get_honest_quorum(&self, rule: Rule) -> usize {
        let quorum = (self.node_count + self.get_max_faulty_count()) / 2 + 1;
        quorum - self.get_byzantine_count() - usize::from(!self.has_rule(rule))
    }
}
