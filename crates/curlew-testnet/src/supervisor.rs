//! The supervisor: one thread that owns the node processes and the proxy, and applies faults.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use std::{fs, io};

use curlew_types::NodeIndex;

use crate::control::{ControlServer, Request, send_response};
use crate::error::{Context, ensure_input};
use crate::process::NodeProcess;
use crate::{
    DiskState, Error, Fault, NodeLaunch, NodeState, NodeStatus, Proxy, Result, Testnet,
    TestnetStatus,
};

/// Time from SIGTERM to SIGKILL at shutdown.
const EXIT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct StartOptions {
    pub launch: NodeLaunch,
    /// Replaces `launch` for some nodes.
    pub overrides: BTreeMap<NodeIndex, NodeLaunch>,
    /// This machine's index in `TestnetSpec::hosts`. Only its nodes are started.
    pub host: Option<usize>,
}

impl StartOptions {
    /// `program` is the `curlew` binary.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            launch: NodeLaunch::new(program),
            overrides: BTreeMap::new(),
            host: None,
        }
    }
}

/// A running testnet. Dropping it stops the nodes, and so does the death of this process.
#[must_use]
pub struct Supervisor {
    testnet: Testnet,
    thread: Option<JoinHandle<()>>,
}

impl Testnet {
    /// Starts the proxy in this process and the nodes as its children. Returns once all nodes
    /// listen: `wait_until_ready` waits for certificates.
    pub fn start(&self, options: &StartOptions) -> Result<Supervisor> {
        self.check_nodes(options.overrides.keys())?;
        let server = ControlServer::bind(self.get_directory())?;
        let nodes = self.get_spec().list_host_nodes(options.host)?;
        let start_proxy = || Proxy::start(self.get_topology(), self.get_addresses()).map(Arc::new);
        let state = SupervisorState {
            testnet: self.clone(),
            options: options.clone(),
            processes: BTreeMap::new(),
            host_nodes: nodes.clone(),
            proxy: (!self.get_spec().is_distributed())
                .then(start_proxy)
                .transpose()?,
        };
        // Every node is spawned by this thread: the parent-death signal follows the spawning thread.
        let thread = std::thread::Builder::new()
            .name("supervisor".into())
            .spawn(move || state.serve_requests(server))?;
        let supervisor = Supervisor {
            testnet: self.clone(),
            thread: Some(thread),
        };
        self.apply_fault(&Fault::Restart {
            nodes,
            disk: DiskState::Kept,
        })?;
        Ok(supervisor)
    }

    fn check_nodes<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeIndex>) -> Result<()> {
        let node_count = self.get_addresses().iter_nodes().len();
        for node in nodes {
            ensure_input!(
                usize::from(*node) < node_count,
                "node is {node}, expected an index below {node_count}"
            );
        }
        Ok(())
    }

    fn get_saved_directory(&self, node: NodeIndex) -> PathBuf {
        self.get_data_directory(node).with_extension("saved")
    }
}

impl Supervisor {
    /// Whether the testnet has been shut down through its control socket.
    pub fn is_stopped(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }

    /// Stops the nodes and the proxy, and keeps the disks.
    pub fn stop(self) {
        drop(self);
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        // If the request fails, a shutdown is in progress or the nodes end with this process.
        if !self.is_stopped()
            && self.testnet.shut_down().is_ok()
            && let Some(thread) = self.thread.take()
        {
            let _ = thread.join();
        }
    }
}

struct SupervisorState {
    testnet: Testnet,
    options: StartOptions,
    /// A killed node has no entry.
    processes: BTreeMap<NodeIndex, NodeProcess>,
    host_nodes: Vec<NodeIndex>,
    proxy: Option<Arc<Proxy>>,
}

impl SupervisorState {
    fn serve_requests(mut self, server: ControlServer) {
        let stream = loop {
            let (request, stream) = server.receive_request();
            let result = match request {
                Request::GetStatus => Ok(()),
                Request::ApplyFault(fault) => self.apply_fault(&fault),
                Request::RelaunchNode(node, launch) => {
                    self.testnet.check_nodes([&node]).and_then(|()| {
                        self.options.overrides.insert(node, launch);
                        self.restart_nodes(&[node], DiskState::Kept)
                    })
                }
                Request::ShutDown => break stream,
            };
            send_response(&stream, result.map(|()| self.get_status()));
        };
        self.processes
            .values_mut()
            .for_each(NodeProcess::request_exit);
        let deadline = Instant::now() + EXIT_TIMEOUT;
        for mut process in std::mem::take(&mut self.processes).into_values() {
            process.wait_for_exit(deadline);
        }
        let status = self.get_status();
        // The response promises that the ports and the lock are free.
        drop((self, server));
        send_response(&stream, Ok(status));
    }

    fn get_status(&mut self) -> TestnetStatus {
        let get_node_status = |node| match self.processes.get_mut(&node) {
            Some(process) => process.get_status(),
            None => NodeStatus {
                state: if self.host_nodes.contains(&node) {
                    NodeState::Killed
                } else {
                    NodeState::Remote
                },
                pid: None,
                exit_message: None,
            },
        };
        TestnetStatus {
            supervisor_pid: std::process::id(),
            nodes: self
                .testnet
                .get_addresses()
                .iter_nodes()
                .map(get_node_status)
                .collect(),
            cut_links: self
                .proxy
                .iter()
                .flat_map(|proxy| proxy.get_links().list_cut_links())
                .collect(),
            proxy: self
                .proxy
                .as_deref()
                .map(Proxy::get_counters)
                .unwrap_or_default(),
        }
    }

    fn apply_fault(&mut self, fault: &Fault) -> Result<()> {
        match fault {
            Fault::Kill { nodes } => self.kill_nodes(nodes),
            Fault::Terminate { nodes } => {
                self.testnet.check_nodes(nodes)?;
                (self.processes.iter_mut())
                    .filter(|(node, _)| nodes.contains(node))
                    .for_each(|(_, process)| process.request_exit());
                Ok(())
            }
            Fault::Pause { nodes } => self.set_paused(nodes, true),
            Fault::Resume { nodes } => self.set_paused(nodes, false),
            Fault::SaveDisk { nodes } => self.save_disks(nodes),
            Fault::Restart { nodes, disk } => self.restart_nodes(nodes, *disk),
            Fault::Partition { .. }
            | Fault::CutLink { .. }
            | Fault::Heal
            | Fault::SetLink { .. } => match &self.proxy {
                Some(proxy) => proxy.apply_fault(fault),
                None => Err(Error::InvalidInput(format!(
                    "fault is {fault:?}, but a testnet on several hosts has no proxy"
                ))),
            },
        }
    }

    fn kill_nodes(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        self.testnet.check_nodes(nodes)?;
        let mut processes: Vec<_> = nodes
            .iter()
            .filter_map(|node| self.processes.remove(node))
            .collect();
        processes.iter_mut().for_each(NodeProcess::send_kill);
        Ok(())
    }

    fn set_paused(&mut self, nodes: &[NodeIndex], is_paused: bool) -> Result<()> {
        self.testnet.check_nodes(nodes)?;
        for (node, process) in self
            .processes
            .iter_mut()
            .filter(|(node, _)| nodes.contains(node))
        {
            process
                .set_paused(is_paused)
                .with_operation(|| format!("signal node {node}"))?;
        }
        Ok(())
    }

    /// Pauses each node while its files are copied, so that the copy is one moment of its disk.
    fn save_disks(&mut self, nodes: &[NodeIndex]) -> Result<()> {
        self.testnet.check_nodes(nodes)?;
        for &node in nodes {
            let was_paused = self
                .processes
                .get_mut(&node)
                .map(|process| process.set_paused(true))
                .transpose()?;
            let result = replace_directory(
                &self.testnet.get_saved_directory(node),
                Some(&self.testnet.get_data_directory(node)),
            );
            self.set_paused(&[node], was_paused == Some(true))?;
            result.with_operation(|| format!("save the disk of node {node}"))?;
        }
        Ok(())
    }

    fn restart_nodes(&mut self, nodes: &[NodeIndex], disk: DiskState) -> Result<()> {
        self.testnet.check_nodes(nodes)?;
        for &node in nodes {
            ensure_input!(
                self.host_nodes.contains(&node),
                "node is {node}, expected one of this host's nodes {:?}",
                self.host_nodes
            );
            ensure_input!(
                disk != DiskState::Old || self.testnet.get_saved_directory(node).exists(),
                "disk is old, but the disk of node {node} has not been saved"
            );
        }
        self.kill_nodes(nodes)?;
        for node in self
            .testnet
            .get_addresses()
            .iter_nodes()
            .filter(|node| nodes.contains(node))
        {
            let data_directory = self.testnet.get_data_directory(node);
            match disk {
                DiskState::Kept => Ok(()),
                DiskState::Empty => replace_directory(&data_directory, None),
                DiskState::Old => replace_directory(
                    &data_directory,
                    Some(&self.testnet.get_saved_directory(node)),
                ),
            }
            .with_operation(|| format!("replace {}", data_directory.display()))?;
            let launch = self
                .options
                .overrides
                .get(&node)
                .unwrap_or(&self.options.launch);
            self.processes.insert(
                node,
                NodeProcess::spawn(&self.testnet, node, launch, self.proxy.as_ref())?,
            );
        }
        Ok(())
    }
}

/// Makes `destination` a copy of `source`, or empty without one.
fn replace_directory(destination: &Path, source: Option<&Path>) -> io::Result<()> {
    let entries = source.map(fs::read_dir).transpose()?;
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    fs::create_dir(destination)?;
    for entry in entries.into_iter().flatten() {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            replace_directory(&target, Some(&entry.path()))?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
