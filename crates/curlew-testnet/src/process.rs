//! One node process.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_types::NodeIndex;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::error::Context;
use crate::{Proxy, Result, Testnet};

/// Nodes yield the CPU to the proxy, whose timing every measurement depends on.
const NODE_NICENESS: &str = "10";
/// A node prints a line with this prefix once it holds all its ports.
const CONFIRMATION_PREFIX: &[u8] = b"listening ";
/// The longest part of a log line that is held in memory.
const MAX_LOG_LINE_BYTES: u64 = 2048;

/// How a node is started: `program arguments... --config FILE`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLaunch {
    pub program: PathBuf,
    pub arguments: Vec<String>,
    /// CPU affinity. `None` inherits the supervisor's.
    pub cpus: Option<Vec<usize>>,
}

impl NodeLaunch {
    /// Runs the `node` subcommand of `program`.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        Self {
            program: program.into(),
            arguments: vec!["node".into()],
            cpus: None,
        }
    }

    /// Each wrapper replaces itself with the next, so the node keeps the child's process id. A
    /// `pre_exec` hook would force a `fork` of the process that runs the proxy.
    fn build_command(&self) -> Command {
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL", "--"]);
        if let Some(cpus) = &self.cpus {
            let cpus: Vec<_> = cpus.iter().map(usize::to_string).collect();
            command.args(["taskset", "--cpu-list", &cpus.join(",")]);
        }
        command
            .args(["nice", "-n", &std::env::var("X_NICE").unwrap_or(NODE_NICENESS.into()), "--"])
            .arg(&self.program)
            .args(&self.arguments);
        command
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// Has not confirmed its ports yet.
    Starting,
    Running,
    Paused,
    /// Ended by `Fault::Kill` or `Fault::Terminate`.
    Killed,
    /// Ended without a request from the supervisor.
    Exited,
    /// Belongs to the supervisor of another host.
    Remote,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub state: NodeState,
    pub pid: Option<u32>,
    /// In state `Exited`: the exit status and the last log line.
    pub exit_message: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum PortPhase {
    Unconfirmed,
    Confirmed,
    Released,
}

/// Tells the proxy whether one process holds the ports of `node`.
struct PortOwnership {
    proxy: std::sync::Weak<Proxy>,
    node: NodeIndex,
    phase: Mutex<PortPhase>,
}

impl PortOwnership {
    /// Phases only advance, so late output of a killed process cannot affect its successor.
    fn advance_phase(&self, next_phase: PortPhase) {
        let mut phase = self.phase.lock();
        if *phase < next_phase {
            *phase = next_phase;
            if let Some(proxy) = self.proxy.upgrade() {
                proxy.set_node_confirmed(self.node, next_phase == PortPhase::Confirmed);
            }
        }
    }

    fn copy_output(&self, mut output: impl BufRead, mut log: File) {
        let mut line = Vec::new();
        while let Ok(1..) = output
            .by_ref()
            .take(MAX_LOG_LINE_BYTES)
            .read_until(b'\n', &mut line)
        {
            if line.starts_with(CONFIRMATION_PREFIX) {
                self.advance_phase(PortPhase::Confirmed);
            }
            // A full disk must not block the node's standard output.
            let _ = log.write_all(&line);
            line.clear();
        }
        self.advance_phase(PortPhase::Released);
    }
}

/// Dropping it kills and reaps the process. So does the end of the thread that spawned it.
pub(crate) struct NodeProcess {
    child: Child,
    ports: Arc<PortOwnership>,
    log_path: PathBuf,
    is_paused: bool,
    is_exit_requested: bool,
}

impl NodeProcess {
    pub fn spawn(
        testnet: &Testnet,
        node: NodeIndex,
        launch: &NodeLaunch,
        proxy: Option<&Arc<Proxy>>,
    ) -> Result<Self> {
        let log_path = testnet.get_log_path(node);
        let log = File::options()
            .create(true)
            .append(true)
            .open(&log_path)
            .with_operation(|| format!("open {}", log_path.display()))?;
        let mut child = launch
            .build_command()
            .arg("--config")
            .arg(testnet.get_node_config_path(node))
            // Ctrl-C reaches only the supervisor, which then stops the nodes.
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(log.try_clone()?)
            .spawn()
            .with_operation(|| format!("start node {node} through setpriv (util-linux)"))?;
        let output = BufReader::new(child.stdout.take().expect("standard output is piped"));
        let ports = Arc::new(PortOwnership {
            proxy: proxy.map(Arc::downgrade).unwrap_or_default(),
            node,
            phase: Mutex::new(PortPhase::Unconfirmed),
        });
        let process = Self {
            child,
            ports: ports.clone(),
            log_path,
            is_paused: false,
            is_exit_requested: false,
        };
        std::thread::Builder::new()
            .name(format!("node-output-{node}"))
            .spawn(move || ports.copy_output(output, log))?;
        Ok(process)
    }

    pub fn get_status(&mut self) -> NodeStatus {
        if let Ok(Some(exit_status)) = self.child.try_wait() {
            if self.is_exit_requested && exit_status.success() {
                return NodeStatus {
                    state: NodeState::Killed,
                    pid: None,
                    exit_message: None,
                };
            }
            let last_line = read_last_line(&self.log_path).unwrap_or_default();
            let exit_message = Some(format!(
                "{last_line} ({exit_status}, log: {})",
                self.log_path.display()
            ));
            return NodeStatus {
                state: NodeState::Exited,
                pid: None,
                exit_message,
            };
        }
        let state = match *self.ports.phase.lock() {
            _ if self.is_paused => NodeState::Paused,
            PortPhase::Confirmed => NodeState::Running,
            _ => NodeState::Starting,
        };
        NodeStatus {
            state,
            pid: Some(self.child.id()),
            exit_message: None,
        }
    }

    /// Returns `None` once the child is reaped, since its process id may then be reused.
    fn get_live_pid(&mut self) -> Option<Pid> {
        matches!(self.child.try_wait(), Ok(None)).then(|| Pid::from_raw(self.child.id() as i32))
    }

    /// Stops all threads of the process or continues them. Returns the previous setting.
    pub fn set_paused(&mut self, is_paused: bool) -> io::Result<bool> {
        if let Some(pid) = self.get_live_pid() {
            kill(
                pid,
                if is_paused {
                    Signal::SIGSTOP
                } else {
                    Signal::SIGCONT
                },
            )?;
            if is_paused {
                waitid(
                    Id::Pid(pid),
                    WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT,
                )?;
            }
        }
        Ok(std::mem::replace(&mut self.is_paused, is_paused))
    }

    pub fn request_exit(&mut self) {
        self.is_exit_requested = true;
        if let Some(pid) = self.get_live_pid() {
            // If a signal fails, the process is killed when it is dropped.
            let _ = kill(pid, Signal::SIGTERM).and(kill(pid, Signal::SIGCONT));
        }
    }

    pub fn wait_for_exit(&mut self, deadline: Instant) {
        while self.get_live_pid().is_some() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Sends SIGKILL without waiting, so that several nodes can die at the same moment.
    pub fn send_kill(&mut self) {
        self.ports.advance_phase(PortPhase::Released);
        // Signalling an own child cannot fail.
        let _ = self.child.kill();
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.send_kill();
        let _ = self.child.wait();
    }
}

fn read_last_line(path: &Path) -> io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(MAX_LOG_LINE_BYTES),
    ))?;
    let mut tail = Vec::new();
    file.take(MAX_LOG_LINE_BYTES).read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(tail.trim_ascii())
        .lines()
        .last()
        .unwrap_or_default()
        .to_owned())
}
