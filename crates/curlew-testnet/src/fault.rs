//! The fault actions of a testnet, in the JSON form of `faults.json`.

use serde::{Deserialize, Serialize};

use crate::RegionRef;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault {
    /// Cuts the links between regions of different `sides`, in addition to earlier cuts.
    /// With `one_way`, drops only what a side sends to the sides after it.
    Partition {
        sides: Vec<Vec<RegionRef>>,
        #[serde(default)]
        one_way: bool,
    },
    /// Cuts both directions between two regions.
    CutLink { regions: [RegionRef; 2] },
    /// Ends every `Partition` and `CutLink`, but not `SetLink`.
    Heal,
    /// Replaces the settings of both directions. An absent field removes that impairment.
    SetLink {
        regions: LinkSelector,
        loss_percent: Option<f64>,
        extra_delay_ms: Option<f64>,
        mbit_s: Option<f64>,
    },
    /// Sends SIGKILL.
    Kill { nodes: Vec<u16> },
    /// Sends SIGSTOP.
    Pause { nodes: Vec<u16> },
    /// Sends SIGCONT.
    Resume { nodes: Vec<u16> },
    /// Copies the data directories for a later restart with `DiskState::Old`.
    SaveDisk { nodes: Vec<u16> },
    /// Kills the nodes that are running, then starts all of `nodes`.
    Restart {
        nodes: Vec<u16>,
        #[serde(default)]
        disk: DiskState,
    },
}

/// The data directory that a restarted node finds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskState {
    #[default]
    Kept,
    Empty,
    /// The copy made by the last `Fault::SaveDisk`.
    Old,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(
    rename_all = "snake_case",
    expecting = "expected regions to be a pair of regions or \"all\""
)]
pub enum LinkSelector {
    /// Every link between two different regions.
    All,
    /// One link. The same region twice selects the traffic inside that region.
    #[serde(untagged)]
    Pair([RegionRef; 2]),
}
