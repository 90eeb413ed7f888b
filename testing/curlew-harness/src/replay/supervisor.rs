//! Runs the nodes and the proxy in a process of their own. A proxied connection takes two
//! descriptors there, and one in the process of the clients.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use curlew_testnet::{Fault, NodeLaunch, StartOptions, Testnet};

const READY_LINE: &str = "the nodes are listening";
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The programs under test.
pub struct Programs {
    pub curlew: PathBuf,
    harness: PathBuf,
}

impl Programs {
    /// The default `directory` is that of this program.
    pub fn new(directory: Option<&Path>) -> Result<Self> {
        let harness = match directory {
            Some(directory) => std::path::absolute(directory.join("curlew-harness"))?,
            None => std::env::current_exe()?,
        };
        Ok(Self {
            curlew: harness.with_file_name("curlew"),
            harness,
        })
    }

    /// With `can_attack`, every node runs in the harness: a selector can pick any node, and a restart
    /// into another program would end a proposer's term.
    pub fn build_launch(&self, can_attack: bool) -> Result<NodeLaunch> {
        let launch = match can_attack {
            true => NodeLaunch {
                arguments: vec!["faulty-node".to_owned()],
                ..NodeLaunch::new(&self.harness)
            },
            false => NodeLaunch::new(&self.curlew),
        };
        ensure!(
            launch.program.is_file(),
            "the program {} does not exist",
            launch.program.display()
        );
        Ok(launch)
    }
}

/// Returns a command for this program. The kernel kills its process when the calling thread ends.
pub fn build_child_command() -> Result<Command> {
    let mut command = Command::new("setpriv");
    command
        .args(["--pdeathsig", "KILL", "--"])
        .arg(std::env::current_exe()?)
        .stdin(Stdio::null());
    Ok(command)
}

/// Dropping it kills the nodes.
pub struct SupervisorProcess {
    testnet: Testnet,
    child: Child,
}

impl SupervisorProcess {
    /// Returns once all nodes listen.
    pub fn start(testnet: &Testnet, launch: &NodeLaunch) -> Result<Self> {
        let mut child = build_child_command()?
            .arg("supervisor")
            .arg(testnet.get_directory())
            .arg(serde_json::to_string(launch)?)
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start the supervisor through setpriv (util-linux)")?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let process = Self {
            testnet: testnet.clone(),
            child,
        };
        let line = output.lines().next().transpose()?;
        ensure!(
            line.as_deref() == Some(READY_LINE),
            "the supervisor could not start the nodes"
        );
        Ok(process)
    }
}

impl Drop for SupervisorProcess {
    fn drop(&mut self) {
        // The request returns once the ports are free. If it fails, the nodes end with their parent.
        let nodes = self.testnet.get_addresses().iter_nodes().collect();
        self.testnet.apply_fault(&Fault::Kill { nodes }).ok();
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

/// Runs the nodes of `host`, or all nodes and the proxy, until the testnet is shut down.
pub fn run_supervisor(directory: &Path, launch: NodeLaunch, host: Option<usize>) -> Result<()> {
    let options = StartOptions {
        launch,
        overrides: Default::default(),
        host,
    };
    let supervisor = Testnet::open(directory)?.start(&options)?;
    println!("{READY_LINE}");
    while !supervisor.is_stopped() {
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
