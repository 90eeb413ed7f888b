//! The control protocol between commands and the supervisor: one JSON request and one JSON
//! response per connection, on a Unix socket that only the directory's owner can reach.

use std::fs::{DirBuilder, File, Permissions, TryLockError};
use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::time::{Duration, Instant};

use curlew_types::NodeIndex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::Context;
use crate::{Error, Fault, NodeLaunch, NodeState, NodeStatus, ProxyCounters, Result, Testnet};

const PROTOCOL_VERSION: u32 = 1;
const CONTROL_DIRECTORY: &str = "control";
/// The largest request or response.
const MAX_MESSAGE_BYTES: u64 = 4 << 20;
/// How long the supervisor waits for a request, or for its response to be read.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a command waits for a response, or for nodes to load their disks and bind their ports.
const OPERATION_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    GetStatus,
    ApplyFault(Fault),
    /// Restarts a node with a command that its later restarts use too. `tests/audit` sends it.
    RelaunchNode(NodeIndex, NodeLaunch),
    ShutDown,
}

#[derive(Serialize, Deserialize)]
enum Response {
    Status(TestnetStatus),
    InvalidInput(String),
    Failure(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TestnetStatus {
    pub supervisor_pid: u32,
    /// By node index.
    pub nodes: Vec<NodeStatus>,
    /// Region indexes `(from, to)` of the links whose traffic is dropped.
    pub cut_links: Vec<(usize, usize)>,
    pub proxy: ProxyCounters,
}

/// A socket path is limited to 107 bytes. This one is short wherever the directory is.
fn get_socket_path(control_directory: &File) -> String {
    format!("/proc/self/fd/{}/socket", control_directory.as_raw_fd())
}

fn write_message(mut stream: &UnixStream, message: &impl Serialize) -> io::Result<()> {
    stream.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all(&serde_json::to_vec(&(PROTOCOL_VERSION, message))?)?;
    stream.shutdown(Shutdown::Write)
}

fn read_message<T: DeserializeOwned>(stream: &UnixStream, timeout: Duration) -> io::Result<T> {
    stream.set_read_timeout(Some(timeout))?;
    let (version, message): (u32, serde_json::Value) =
        serde_json::from_reader(BufReader::new(stream.take(MAX_MESSAGE_BYTES)))?;
    if version != PROTOCOL_VERSION {
        return Err(io::Error::other(format!(
            "control protocol version is {version}, expected {PROTOCOL_VERSION}"
        )));
    }
    Ok(serde_json::from_value(message)?)
}

/// The supervisor's end. It locks the directory against a second supervisor.
pub(crate) struct ControlServer {
    listener: UnixListener,
    locked_directory: File,
}

impl ControlServer {
    pub fn bind(directory: &Path) -> Result<Self> {
        let path = directory.join(CONTROL_DIRECTORY);
        let bind_server = || -> io::Result<Option<Self>> {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&path)?;
            let locked_directory = File::open(&path)?;
            // A request can name a program to run, and a copied directory may have lost its mode.
            locked_directory.set_permissions(Permissions::from_mode(0o700))?;
            match locked_directory.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                result => result?,
            }
            let socket_path = get_socket_path(&locked_directory);
            if std::fs::exists(&socket_path)? {
                std::fs::remove_file(&socket_path)?;
            }
            Ok(Some(Self {
                listener: UnixListener::bind(socket_path)?,
                locked_directory,
            }))
        };
        bind_server()
            .with_operation(|| format!("create the control socket in {}", path.display()))?
            .ok_or_else(|| Error::AlreadyRunning(directory.to_owned()))
    }

    /// Waits for the next well-formed request.
    pub fn receive_request(&self) -> (Request, UnixStream) {
        loop {
            // `accept` fails while proxied connections hold every descriptor.
            let Ok((stream, _)) = self.listener.accept() else {
                std::thread::sleep(POLL_INTERVAL);
                continue;
            };
            match read_message(&stream, REQUEST_TIMEOUT) {
                Ok(request) => return (request, stream),
                Err(error) => send_response(&stream, Err(error.into())),
            }
        }
    }
}

impl Drop for ControlServer {
    fn drop(&mut self) {
        // The next supervisor removes a remaining socket, and closing the directory also unlocks it.
        let _ = std::fs::remove_file(get_socket_path(&self.locked_directory));
        let _ = self.locked_directory.unlock();
    }
}

pub(crate) fn send_response(stream: &UnixStream, result: Result<TestnetStatus>) {
    let response = match result {
        Ok(status) => Response::Status(status),
        Err(Error::InvalidInput(message)) => Response::InvalidInput(message),
        Err(error) => Response::Failure(error.to_string()),
    };
    // The command may have been interrupted, which must not stop the supervisor.
    let _ = write_message(stream, &response);
}

/// Commands to a running testnet, from any process.
impl Testnet {
    pub fn get_status(&self) -> Result<TestnetStatus> {
        self.send_request(&Request::GetStatus)
    }

    /// Returns once `fault` is in effect. Restarted nodes then listen, but may not vote yet.
    pub fn apply_fault(&self, fault: &Fault) -> Result<()> {
        self.send_request(&Request::ApplyFault(fault.clone()))?;
        match fault {
            Fault::Restart { nodes, .. } => self.wait_until_listening(nodes),
            Fault::Terminate { nodes } => self.wait_for_nodes(
                nodes,
                |status| status.pid.is_some(),
                "it has not exited after SIGTERM",
            ),
            _ => Ok(()),
        }
    }

    /// Stops the nodes and the proxy, and keeps the disks. Returns once the ports are free.
    pub fn shut_down(&self) -> Result<()> {
        self.send_request(&Request::ShutDown).map(drop)
    }

    /// Waits while any of `nodes` is starting, and fails if one has exited.
    pub(crate) fn wait_until_listening(&self, nodes: &[NodeIndex]) -> Result<()> {
        let is_starting = |status: &NodeStatus| status.state == NodeState::Starting;
        self.wait_for_nodes(nodes, is_starting, "it has not confirmed its ports")
    }

    fn wait_for_nodes(
        &self,
        nodes: &[NodeIndex],
        is_pending: fn(&NodeStatus) -> bool,
        reason: &str,
    ) -> Result<()> {
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        loop {
            let mut pending_node = None;
            for (node, status) in (0..)
                .zip(self.get_status()?.nodes)
                .filter(|(node, _)| nodes.contains(node))
            {
                if let Some(message) = status.exit_message {
                    return Err(Error::NodeExited { node, message });
                }
                if is_pending(&status) {
                    pending_node = Some(node);
                }
            }
            match pending_node {
                None => return Ok(()),
                Some(node) if Instant::now() > deadline => {
                    return Err(Error::NotReady {
                        node,
                        timeout: OPERATION_TIMEOUT,
                        reason: reason.into(),
                    });
                }
                Some(_) => std::thread::sleep(POLL_INTERVAL),
            }
        }
    }

    fn send_request(&self, request: &Request) -> Result<TestnetStatus> {
        let directory = self.get_directory();
        let exchange_messages = || {
            let control_directory = File::open(directory.join(CONTROL_DIRECTORY))?;
            let stream = UnixStream::connect(get_socket_path(&control_directory))?;
            write_message(&stream, request)?;
            read_message(&stream, OPERATION_TIMEOUT)
        };
        let response = match exchange_messages() {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused
                ) =>
            {
                return Err(Error::NotRunning(directory.to_owned()));
            }
            result => result
                .with_operation(|| format!("reach the supervisor of {}", directory.display()))?,
        };
        match response {
            Response::Status(status) => Ok(status),
            Response::InvalidInput(message) => Err(Error::InvalidInput(message)),
            Response::Failure(message) => Err(io::Error::other(message).into()),
        }
    }
}
