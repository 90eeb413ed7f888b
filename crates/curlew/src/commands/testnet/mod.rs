//! `curlew testnet`: a local cluster behind a simulated wide-area network.

mod up;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Args, Subcommand, ValueEnum};
use curlew_testnet::{DiskState, Error, Fault, LinkSelector, RegionRef, Testnet, Topology};
use serde_json::json;

use crate::GlobalOptions;
use crate::exit::Failure;
use crate::output::print_result;

#[derive(Args)]
pub struct TestnetArguments {
    /// Directory that holds the testnet's keys, configurations, disks and logs [required]
    #[arg(long, global = true, env = "CURLEW_TESTNET", value_name = "DIRECTORY")]
    directory: Option<PathBuf>,
    #[command(subcommand)]
    command: TestnetCommand,
}

#[derive(Subcommand)]
enum TestnetCommand {
    /// Create a testnet or restart it from its disks, and wait until certificates form
    Up(up::UpArguments),
    /// Stop the nodes and the proxy, and keep the disks
    Down,
    /// Show the node processes, the cut links and the proxy's counters
    Status,
    #[command(flatten)]
    Fault(FaultCommand),
}

#[derive(Subcommand)]
enum FaultCommand {
    /// Cut regions off from all other regions
    Partition {
        /// Region names or indexes
        #[arg(required = true, value_delimiter = ',', value_name = "REGION")]
        regions: Vec<RegionRef>,
        /// Drop only what these regions send
        #[arg(long)]
        one_way: bool,
    },
    /// Cut the link between two regions
    CutLink {
        region: RegionRef,
        other_region: RegionRef,
    },
    /// End every partition and cut link
    Heal,
    /// Replace the loss, extra delay and bandwidth limit of one link, or of all wide-area links
    SetLink {
        /// Two regions, or "all"
        #[arg(required = true, value_delimiter = ',', value_name = "REGION")]
        regions: Vec<RegionRef>,
        /// Percentage of datagrams lost in each direction
        #[arg(long, value_name = "PERCENT")]
        loss_percent: Option<f64>,
        /// Added to the delay of each direction
        #[arg(long, value_name = "MS")]
        extra_delay_ms: Option<f64>,
        /// Bandwidth of each direction, shared by all nodes of the two regions
        #[arg(long, value_name = "RATE")]
        mbit_s: Option<f64>,
    },
    /// End nodes with SIGKILL
    Kill(NodeList),
    /// Stop nodes with SIGSTOP
    Pause(NodeList),
    /// Continue paused nodes
    Resume(NodeList),
    /// Copy the disks of nodes for a later `restart --disk old`
    SaveDisk(NodeList),
    /// Start nodes again, after killing those that are running
    Restart {
        #[command(flatten)]
        list: NodeList,
        /// The disk that the nodes find
        #[arg(long, value_enum, default_value = "kept")]
        disk: DiskOption,
    },
}

#[derive(Args)]
struct NodeList {
    /// Node indexes
    #[arg(required = true, value_delimiter = ',', value_name = "NODE")]
    nodes: Vec<u16>,
}

#[derive(Clone, Copy, ValueEnum)]
enum DiskOption {
    /// The node's own disk
    Kept,
    /// An empty directory: the node's data is deleted
    Empty,
    /// The copy from `save-disk`
    Old,
}

pub fn run_testnet(arguments: TestnetArguments, options: &GlobalOptions) -> Result<()> {
    run_subcommand(arguments, options.json).map_err(|error| match error.downcast_ref() {
        Some(Error::InvalidInput(message)) => Failure::InvalidInput.with_message(message),
        _ => error,
    })
}

fn run_subcommand(arguments: TestnetArguments, json: bool) -> Result<()> {
    let directory = arguments.directory.ok_or_else(|| {
        Failure::InvalidInput
            .with_message("no testnet directory: pass --directory DIRECTORY or set CURLEW_TESTNET")
    })?;
    match arguments.command {
        TestnetCommand::Up(arguments) => up::run_up(&directory, &arguments, json),
        TestnetCommand::Down => {
            let was_running = match Testnet::open(&directory)?.shut_down() {
                Err(Error::NotRunning(_)) => false,
                result => result.map(|()| true)?,
            };
            let text = if was_running {
                "Testnet stopped. Its disks are kept."
            } else {
                "Testnet was not running."
            };
            print_result(text, &json!({ "was_running": was_running }), json)
        }
        TestnetCommand::Status => print_status(&Testnet::open(&directory)?, json, true),
        TestnetCommand::Fault(command) => {
            let testnet = Testnet::open(&directory)?;
            testnet.apply_fault(&build_fault(command, testnet.get_topology())?)?;
            print_status(&testnet, json, false)
        }
    }
}

fn build_fault(command: FaultCommand, topology: &Topology) -> Result<Fault, Error> {
    Ok(match command {
        FaultCommand::Partition { regions, one_way } => {
            let indexes = regions
                .iter()
                .map(|region| topology.resolve_region(region))
                .collect::<Result<Vec<_>, _>>()?;
            let others: Vec<_> = (0..topology.get_region_count())
                .filter(|region| !indexes.contains(region))
                .map(RegionRef::Index)
                .collect();
            if others.is_empty() {
                return Err(Error::InvalidInput(
                    "REGION lists every region, so none is left on the other side".into(),
                ));
            }
            Fault::Partition {
                sides: vec![regions, others],
                one_way,
            }
        }
        FaultCommand::CutLink {
            region,
            other_region,
        } => Fault::CutLink {
            regions: [region, other_region],
        },
        FaultCommand::Heal => Fault::Heal,
        FaultCommand::SetLink {
            regions,
            loss_percent,
            extra_delay_ms,
            mbit_s,
        } => {
            let regions = match &regions[..] {
                [RegionRef::Name(name)] if name == "all" => LinkSelector::All,
                [first, second] => LinkSelector::Pair([first.clone(), second.clone()]),
                _ => {
                    return Err(Error::InvalidInput(format!(
                        "REGION has {} values, expected two regions or \"all\"",
                        regions.len()
                    )));
                }
            };
            Fault::SetLink {
                regions,
                loss_percent,
                extra_delay_ms,
                mbit_s,
            }
        }
        FaultCommand::Kill(NodeList { nodes }) => Fault::Kill { nodes },
        FaultCommand::Pause(NodeList { nodes }) => Fault::Pause { nodes },
        FaultCommand::Resume(NodeList { nodes }) => Fault::Resume { nodes },
        FaultCommand::SaveDisk(NodeList { nodes }) => Fault::SaveDisk { nodes },
        FaultCommand::Restart { list, disk } => {
            let disk = match disk {
                DiskOption::Kept => DiskState::Kept,
                DiskOption::Empty => DiskState::Empty,
                DiskOption::Old => DiskState::Old,
            };
            Fault::Restart {
                nodes: list.nodes,
                disk,
            }
        }
    })
}

/// Prints the faults in effect, and with `is_detailed` also every node and the proxy's counters.
fn print_status(testnet: &Testnet, json: bool, is_detailed: bool) -> Result<()> {
    let status = testnet.get_status()?;
    let value = json!(status);
    let topology = testnet.get_topology();
    let is_running =
        |node: &curlew_testnet::NodeStatus| node.state == curlew_testnet::NodeState::Running;
    let running_count = status.nodes.iter().filter(|node| is_running(node)).count();
    let mut lines = vec![format!(
        "{running_count} of {} nodes are running.",
        status.nodes.len()
    )];
    for (index, node) in (0..)
        .zip(&status.nodes)
        .filter(|(_, node)| is_detailed || !is_running(node))
    {
        let region = &topology.regions[topology.get_node_region(index)];
        let state = format!("{:?}", node.state).to_lowercase();
        let detail = node
            .pid
            .map(|pid| format!("pid {pid}"))
            .or(node.exit_message.clone())
            .unwrap_or_default();
        lines.push(format!(
            "  node {index:<3} {region:<14} {state:<8} {detail}"
        ));
    }
    lines.push(
        if status.cut_links.is_empty() {
            "No link is cut."
        } else {
            "Cut links:"
        }
        .into(),
    );
    for &(from, to) in &status.cut_links {
        let is_symmetric = status.cut_links.contains(&(to, from));
        if from < to || !is_symmetric {
            let arrow = if is_symmetric { "<->" } else { "->" };
            lines.push(format!(
                "  {} {arrow} {}",
                topology.regions[from], topology.regions[to]
            ));
        }
    }
    if is_detailed {
        lines.push(format!("Proxy (pid {}):", status.supervisor_pid));
        lines.extend(
            value["proxy"]
                .as_object()
                .into_iter()
                .flatten()
                .map(|(name, count)| format!("  {name:<26} {count}")),
        );
    }
    print_result(lines.join("\n"), &value, json)
}
