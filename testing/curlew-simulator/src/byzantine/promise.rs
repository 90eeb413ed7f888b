//! Which latency must hold under an attack. No update may fail under any.

use std::time::Duration;

use super::Behavior;

/// The requests whose p99 must be within 2 s, in every region and every 10 s.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PromisedPeriod {
    Always,
    /// Those that start this long after the last term change.
    AfterLastTermChange(Duration),
    /// Those that start this long after the attack.
    AfterAttackStart(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ProposerKind {
    Honest,
    Paused,
    Faulty,
}

impl PromisedPeriod {
    /// `proposers` has one entry for each term since the attack started. `behavior` is `None` for a mix of the basic ones.
    pub fn select(behavior: Option<Behavior>, proposers: &[ProposerKind]) -> Self {
        use Behavior::*;
        let count_proposers = |kind| proposers.iter().filter(|other| **other == kind).count();
        let has_lost_term =
            (proposers.iter().rev().skip(1)).any(|kind| *kind == ProposerKind::Faulty);
        let is_extended = match behavior {
            Some(Collude) => return Self::AfterAttackStart(Duration::from_secs(10)),
            Some(Selective | PrivateProposals | PrivateAnnouncements) => true,
            Some(Slow) => count_proposers(ProposerKind::Faulty) > 1,
            _ => proposers.len() - count_proposers(ProposerKind::Honest) > 1,
        };
        if has_lost_term && is_extended {
            Self::AfterLastTermChange(Duration::from_secs(5))
        } else {
            Self::Always
        }
    }

    pub fn get_start(self, attack_start: Duration, last_term_change: Duration) -> Duration {
        match self {
            Self::Always => Duration::ZERO,
            Self::AfterLastTermChange(delay) => last_term_change + delay,
            Self::AfterAttackStart(delay) => attack_start + delay,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::ProposerKind::*;
    use super::*;

    #[test]
    fn exempt_requests_only_after_faulty_proposer_has_lost_its_term() {
        for (behavior, proposers, expected_start_s) in [
            (Behavior::Silent, &[Faulty, Honest][..], 0),
            (Behavior::Silent, &[Faulty, Honest, Honest], 0),
            (Behavior::Silent, &[Faulty, Faulty, Honest], 7),
            (Behavior::Silent, &[Paused, Faulty, Honest], 7),
            (Behavior::Slow, &[Paused, Faulty, Honest], 0),
            (Behavior::Selective, &[Paused, Faulty], 0),
            (Behavior::Selective, &[Faulty, Honest], 7),
            (Behavior::Collude, &[Honest], 11),
        ] {
            let period = PromisedPeriod::select(Some(behavior), proposers);
            let start = period.get_start(Duration::from_secs(1), Duration::from_secs(2));
            assert_eq!(
                start.as_secs(),
                expected_start_s,
                "{behavior:?} {proposers:?}"
            );
        }
    }
}
