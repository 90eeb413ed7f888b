//! Why a candidate wins.

use curlew_table::{Candidate, Entry, OriginId};

use super::{Availability, OrderedCandidate, Selector};

/// The reason for each position of [`Selector::get_sort_key`].
const SORT_REASONS: [&str; 5] = [
    "lower distance",
    "matching relay_selector",
    "lower metric",
    "same region",
    "lower origin id",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CandidateState {
    Ranked(Availability),
    /// A discard that follows a forwarding candidate.
    Ignored,
    /// The reader lacks a label of the origin's `relay_selector`, or the origin was removed.
    Excluded,
}

impl CandidateState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Ranked(availability) => availability.get_name(),
            Self::Ignored => "ignored",
            Self::Excluded => "excluded",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Explanation {
    /// The candidates that have a route, unchanged, from the best to the excluded ones.
    pub candidates: Vec<(OriginId, Entry, CandidateState)>,
    /// What puts the first before the second. `None` if no candidate is selected.
    pub reason: Option<&'static str>,
}

impl Selector {
    pub fn explain_selection(&self, candidates: &[Candidate]) -> Explanation {
        let ordered = self.order_candidates(candidates);
        let ranked = self.rank_routes(ordered.iter().map(OrderedCandidate::get_route));
        let reason = match &ranked[..] {
            [] => None,
            [_] => Some("only candidate"),
            [first, ..] if first.index > 0 => Some("preferred candidates are stale or drained"),
            [first, second, ..] if first.availability < second.availability => {
                Some("other candidates are stale or drained")
            }
            [first, second, ..] => {
                let [first, second] = [first, second].map(|item| ordered[item.index].sort_key);
                let index = (0..first.len()).find(|index| first[*index] != second[*index]);
                index.map(|index| SORT_REASONS[index])
            }
        };
        let mut listed = Vec::from_iter(ranked.iter().map(|ranked| {
            let candidate = &ordered[ranked.index];
            let state = CandidateState::Ranked(ranked.availability);
            (candidate.origin_id, candidate.entry.clone(), state)
        }));
        for (origin_id, entry) in candidates {
            if entry.route.is_some() && listed.iter().all(|(other, ..)| other != origin_id) {
                let state = match self.preferences.contains_key(origin_id) {
                    true => CandidateState::Ignored,
                    false => CandidateState::Excluded,
                };
                listed.push((*origin_id, entry.clone(), state));
            }
        }
        Explanation {
            candidates: listed,
            reason,
        }
    }
}
