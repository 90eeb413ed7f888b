//! The cluster-wide safety check: all headers that could be certified form one chain.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_types::{Hash, Header, Height, NodeIndex, NodeSet};

use super::model::ModelTable;

struct Tally {
    voters: NodeSet,
    first_vote_at: Duration,
    /// The height of the highest receipt at the time of the first vote.
    receipt_height: Height,
}

pub struct Ledger {
    pub faulty_nodes: NodeSet,
    pub max_faulty_count: usize,
    pub receipt_height: Height,
    pub quorum: usize,
    /// The simulated time.
    pub now: Duration,
    /// The table of every root that an honest node has voted for.
    tables: HashMap<Hash, ModelTable>,
    tallies: BTreeMap<Header, Tally>,
    /// Headers whose sent votes, with a vote from every faulty node, reach the quorum.
    certifiable: BTreeMap<Height, Header>,
}

/// Returns `f` and `q` from their definitions, not from the code under test: `q` is the smallest
/// size at which any two sets share more than `f` nodes.
pub fn derive_thresholds(node_count: usize) -> (usize, usize) {
    let max_faulty_count = (1..).take_while(|count| 3 * count < node_count).count();
    (
        max_faulty_count,
        (0..)
            .take_while(|size| 2 * size <= node_count + max_faulty_count)
            .count(),
    )
}

impl Ledger {
    pub fn new(node_count: usize) -> Self {
        let (max_faulty_count, quorum) = derive_thresholds(node_count);
        Self {
            faulty_nodes: NodeSet::default(),
            max_faulty_count,
            receipt_height: Height::default(),
            quorum,
            now: Duration::ZERO,
            tables: HashMap::new(),
            tallies: BTreeMap::new(),
            certifiable: BTreeMap::new(),
        }
    }

    pub fn mark_faulty(&mut self, node: NodeIndex) -> Result<()> {
        if !self.faulty_nodes.insert(node) {
            return Ok(());
        }
        ensure!(
            self.faulty_nodes.len() <= self.max_faulty_count,
            "faulty nodes are {:?}, expected at most {}",
            self.faulty_nodes,
            self.max_faulty_count
        );
        let headers: Vec<Header> = self.tallies.keys().copied().collect();
        headers
            .iter()
            .try_for_each(|header| self.check_tally(header))
    }

    /// Records a vote that has left `node`. `accepted` is that node's accepted table after the vote.
    pub fn add_vote(
        &mut self,
        node: NodeIndex,
        header: &Header,
        accepted: &ModelTable,
    ) -> Result<()> {
        let is_equal = self.tables.get(&header.root).map_or_else(
            || accepted.compute_root() == header.root,
            |table| table == accepted,
        );
        ensure!(
            is_equal,
            "inclusion: the table voted for at height {} is not the node's decided table joined with its pending requests",
            header.height
        );
        self.tables
            .entry(header.root)
            .or_insert_with(|| accepted.clone());
        let tally = Tally {
            voters: NodeSet::default(),
            first_vote_at: self.now,
            receipt_height: self.receipt_height,
        };
        self.tallies
            .entry(*header)
            .or_insert(tally)
            .voters
            .insert(node);
        self.check_tally(header)
    }

    pub fn get_first_vote_time(&self, header: &Header) -> Duration {
        (self.tallies.get(header)).map_or(Duration::ZERO, |tally| tally.first_vote_at)
    }

    pub fn has_vote(&self, node: NodeIndex, header: &Header) -> bool {
        self.tallies
            .get(header)
            .is_some_and(|tally| tally.voters.contains(node))
    }

    fn check_tally(&mut self, header: &Header) -> Result<()> {
        let (
            Tally {
                voters,
                receipt_height,
                ..
            },
            height,
        ) = (&self.tallies[header], header.height);
        if (*voters | self.faulty_nodes).len() < self.quorum {
            return Ok(());
        }
        if let Some(previous) = self.certifiable.insert(height, *header) {
            ensure!(
                previous == *header,
                "comparability: two headers are certifiable at height {height}"
            );
            return Ok(());
        }
        ensure!(
            height > *receipt_height,
            "durability: height {height} is certifiable, but its first vote followed a receipt at height {receipt_height}"
        );
        let lower = self
            .certifiable
            .range(..height)
            .next_back()
            .map(|(_, lower)| (lower, header));
        let higher = self
            .certifiable
            .range(height..)
            .nth(1)
            .map(|(_, higher)| (header, higher));
        for (lower, higher) in lower.into_iter().chain(higher) {
            ensure!(
                self.tables[&higher.root].dominates(&self.tables[&lower.root]),
                "comparability: the certifiable table at height {} does not dominate the one at height {}",
                higher.height,
                lower.height
            );
        }
        Ok(())
    }

    /// Returns the table of a header that an honest node treats as decided.
    pub fn get_decided_table(&self, header: &Header) -> Result<&ModelTable> {
        let table = self
            .tables
            .get(&header.root)
            .filter(|_| self.certifiable.get(&header.height) == Some(header));
        table.with_context(|| {
            format!(
                "quorum: the view at height {} is decided with fewer than {} possible votes",
                header.height, self.quorum
            )
        })
    }

    pub fn get_certifiable_table(&self) -> Result<&ModelTable> {
        self.get_decided_table(
            self.certifiable
                .values()
                .next_back()
                .context("no header is certifiable")?,
        )
    }

    pub fn get_certifiable_height(&self) -> Option<Height> {
        self.certifiable.keys().next_back().copied()
    }
}
