//! The term changes during a load.

use std::time::Duration;

use curlew_types::NodeIndex;

use crate::Simulator;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TermChange {
    pub time: Duration,
    /// Whether the new proposer is faulty.
    pub is_faulty: bool,
    /// A typical complaint about the previous proposer.
    pub complaint: Option<&'static str>,
}

pub struct TermObserver {
    term_and_proposer: Option<(u64, NodeIndex)>,
    complaint: Option<&'static str>,
    pub changes: Vec<TermChange>,
    pub takeover_count: usize,
}

impl TermObserver {
    pub fn new(simulator: &Simulator) -> Self {
        Self {
            term_and_proposer: simulator.get_term_and_proposer(),
            complaint: None,
            changes: Vec::new(),
            takeover_count: 0,
        }
    }

    pub fn poll(&mut self, simulator: &Simulator, time: Duration) {
        let honest_nodes = simulator.get_honest_nodes();
        let (previous, newest) = (self.term_and_proposer, simulator.get_term_and_proposer());
        let [previous_term, term] = [previous, newest].map(|pair| pair.map(|(term, _)| term));
        if term >= previous_term {
            self.term_and_proposer = newest;
            self.takeover_count += usize::from(term == previous_term && newest != previous);
        }
        if let Some((_, proposer)) = newest.filter(|_| term > previous_term) {
            self.changes.push(TermChange {
                time,
                is_faulty: !honest_nodes.contains(proposer),
                complaint: self.complaint.take(),
            });
        } else {
            let mut complaints: Vec<_> = (honest_nodes.iter())
                .filter_map(|node| simulator.get_status(node)?.complaint)
                .collect();
            complaints.sort_unstable();
            self.complaint = complaints
                .get(complaints.len() / 2)
                .copied()
                .or(self.complaint);
        }
    }
}
