//! The model check passes with all rules, and fails without any one of them.

use std::num::NonZeroUsize;

use clap::ValueEnum;
use curlew_model::{
    COMPARABILITY, Config, EPOCH_ORDER, EPOCH_PROGRESS, FORCED_RECOVERY, Report, Rule,
    SEAL_COMPLETENESS, check_model,
};

/// Four nodes, one of them Byzantine. With a `restart_count` above 0, one honest node restarts.
fn build_config(max_height: u8, restart_count: u8) -> Config {
    Config {
        node_count: 4,
        byzantine_count: None,
        max_height,
        restarting_node_count: usize::from(restart_count > 0),
        restart_count,
        has_seal: false,
        has_epoch_change: false,
        has_recovery: false,
        is_unreduced: false,
        removed_rule: None,
    }
}

fn build_sealed_config(max_height: u8, restart_count: u8) -> Config {
    Config {
        has_seal: true,
        ..build_config(max_height, restart_count)
    }
}

fn build_epoch_config(max_height: u8, restart_count: u8) -> Config {
    Config {
        has_epoch_change: true,
        ..build_config(max_height, restart_count)
    }
}

fn build_recovery_config(max_height: u8, restart_count: u8) -> Config {
    Config {
        has_recovery: true,
        ..build_epoch_config(max_height, restart_count)
    }
}

fn run_check(config: &Config) -> Report {
    check_model(config, NonZeroUsize::new(4).unwrap()).unwrap()
}

fn assert_safe(config: &Config) -> Report {
    let report = run_check(config);
    assert_eq!(report.counterexample, None, "{config:?}");
    report
}

fn assert_safe_and_covered(config: &Config) {
    let unreached_goals = assert_safe(config).unreached_goals;
    assert!(
        unreached_goals.is_empty(),
        "{config:?} does not reach {unreached_goals:?}"
    );
}

/// Bounds within which removing `rule` gives a counterexample.
fn get_bounds(rule: Rule) -> Config {
    match rule {
        Rule::Quorum
        | Rule::Inclusion
        | Rule::AboveSignedHeight
        | Rule::AdoptAboveDecided
        | Rule::ResetCondition => build_config(3, 0),
        Rule::SyncBeforeVote | Rule::Fence | Rule::LostDiskWaits | Rule::OldDiskIsFaulty => {
            build_config(1, 1)
        }
        Rule::SyncAdoptionFirst | Rule::SecondPass => build_config(2, 1),
        Rule::AboveDecidedHeight | Rule::ExactBootRecord | Rule::FreshNonce => build_config(3, 1),
        Rule::DurableLostMarker => build_config(1, 2),
        Rule::SealStopsVotes | Rule::ReplyQuorum | Rule::JoinPending => build_sealed_config(1, 0),
        Rule::DurableSeal | Rule::SealAfterFence => build_sealed_config(1, 1),
        Rule::DiscardOldReply => build_sealed_config(3, 1),
        Rule::StoreBeforeSigning
        | Rule::HolderHasNoPending
        | Rule::KeepStoredTables
        | Rule::NameNewMembers
        | Rule::OneFile
        | Rule::FetchStartingTable
        | Rule::ExpireRequests
        | Rule::DiscardOldTable => build_epoch_config(1, 0),
        Rule::VoteNeedsStartingTable | Rule::NamedProcess | Rule::NamedDisk => {
            build_epoch_config(1, 1)
        }
        Rule::OwnStartingTable
        | Rule::KeepPreviousTable
        | Rule::KeepPreviousVotes
        | Rule::VotesOfSameEpoch => build_recovery_config(1, 0),
        Rule::JoinFencedVotes => build_recovery_config(1, 1),
    }
}

#[test]
fn check_second_seal_and_forced_recovery() {
    assert_safe_and_covered(&build_recovery_config(1, 1));
}

#[test]
fn check_epoch_change_and_tombstone_collection() {
    assert_safe_and_covered(&build_epoch_config(1, 1));
    assert_safe_and_covered(&build_epoch_config(2, 0));
}

#[test]
fn check_acceptor_and_seal_at_each_cluster_size() {
    for node_count in 4..=7 {
        assert_safe_and_covered(&Config {
            node_count,
            ..build_sealed_config(4, 0)
        });
    }
}

#[test]
fn check_fence_cold_start_and_seal() {
    assert_safe_and_covered(&build_sealed_config(3, 1));
}

#[test]
fn check_repeated_and_concurrent_starts() {
    assert_safe(&build_sealed_config(1, 2));
    assert_safe(&Config {
        restarting_node_count: 2,
        ..build_config(1, 1)
    });
}

#[test]
fn check_cold_start_from_old_disk_within_fault_limit() {
    assert_safe(&Config {
        byzantine_count: Some(0),
        ..build_config(2, 1)
    });
}

#[test]
fn check_without_reduction() {
    assert_safe_and_covered(&Config {
        is_unreduced: true,
        ..build_sealed_config(3, 0)
    });
    let report = assert_safe(&Config {
        is_unreduced: true,
        ..build_sealed_config(1, 1)
    });
    assert_eq!(
        report.unreached_goals,
        ["a restarted node passes the fence and votes"]
    );
}

#[test]
fn find_counterexample_without_each_rule() {
    for &rule in Rule::value_variants() {
        let config = Config {
            removed_rule: Some(rule),
            ..get_bounds(rule)
        };
        let expected = match rule {
            Rule::StoreBeforeSigning
            | Rule::HolderHasNoPending
            | Rule::KeepStoredTables
            | Rule::NameNewMembers
            | Rule::FetchStartingTable
            | Rule::DiscardOldTable => vec![EPOCH_PROGRESS],
            // Two files violate both properties, and the search ends at the first.
            Rule::OneFile => vec![EPOCH_ORDER, EPOCH_PROGRESS],
            Rule::OwnStartingTable => vec![SEAL_COMPLETENESS],
            _ if config.has_recovery => vec![FORCED_RECOVERY],
            _ if config.has_epoch_change => vec![EPOCH_ORDER],
            _ if config.has_seal => vec![SEAL_COMPLETENESS],
            _ => vec![COMPARABILITY],
        };
        let property = run_check(&config)
            .counterexample
            .map(|counterexample| counterexample.property);
        assert!(
            property.is_some_and(|name| expected.contains(&name)),
            "without {rule:?}, the violated property is {property:?}, expected one of {expected:?}"
        );
    }
}

#[test]
fn report_bounds_too_small_for_the_fence() {
    assert_eq!(
        run_check(&build_config(1, 1)).unreached_goals,
        ["a restarted node passes the fence and votes"]
    );
}

#[test]
fn refuse_bounds_out_of_range() {
    let config = Config {
        byzantine_count: Some(2),
        ..build_config(1, 0)
    };
    let error = check_model(&config, NonZeroUsize::MIN).unwrap_err();
    assert_eq!(error.to_string(), "--byzantine-nodes is 2, expected 0 to 1");
}
