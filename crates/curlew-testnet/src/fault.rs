//! The fault actions of a testnet, in the JSON form of `faults.json`.

use serde::{Deserialize, Serialize};

use crate::RegionRef;

/// The type parameters let a caller name nodes and regions by selectors, which it resolves later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Fault<Nodes = Vec<u16>, Region = RegionRef> {
    /// Cuts the links between regions of different `sides`, in addition to earlier cuts.
    /// With `one_way`, drops only what a side sends to the sides after it.
    Partition {
        sides: Vec<Vec<Region>>,
        #[serde(default)]
        one_way: bool,
    },
    /// Cuts both directions between two regions.
    CutLink { regions: [Region; 2] },
    /// Ends every `Partition` and `CutLink`, but not `SetLink`.
    Heal,
    /// Replaces the settings of both directions. An absent field removes that impairment.
    SetLink {
        regions: LinkSelector<Region>,
        loss_percent: Option<f64>,
        extra_delay_ms: Option<f64>,
        mbit_s: Option<f64>,
    },
    /// Sends SIGKILL.
    Kill { nodes: Nodes },
    /// Sends SIGTERM. The proxy forwards the traffic of each node until it exits.
    Terminate { nodes: Nodes },
    /// Sends SIGSTOP.
    Pause { nodes: Nodes },
    /// Sends SIGCONT.
    Resume { nodes: Nodes },
    /// Copies the data directories for a later restart with `DiskState::Old`.
    SaveDisk { nodes: Nodes },
    /// Kills the nodes that are running, then starts all of `nodes`.
    Restart {
        nodes: Nodes,
        #[serde(default)]
        disk: DiskState,
    },
}

impl<Nodes, Region> Fault<Nodes, Region> {
    /// Returns `None` for a link fault.
    pub fn get_nodes(&self) -> Option<&Nodes> {
        match self {
            Self::Kill { nodes }
            | Self::Terminate { nodes }
            | Self::Pause { nodes }
            | Self::Resume { nodes }
            | Self::SaveDisk { nodes }
            | Self::Restart { nodes, .. } => Some(nodes),
            Self::Partition { .. } | Self::CutLink { .. } | Self::Heal | Self::SetLink { .. } => {
                None
            }
        }
    }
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
pub enum LinkSelector<Region = RegionRef> {
    /// Every link between two different regions.
    All,
    /// One link. The same region twice selects the traffic inside that region.
    #[serde(untagged)]
    Pair([Region; 2]),
}
