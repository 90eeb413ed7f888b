//! A directory that stands for all hosts, and the commands of the manual.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, Output};

use curlew_testnet::{PortBlock, reserve_port_block};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use crate::common::{PROGRAM, fetch_http, wait_until};

/// The exit codes `unavailable`, `overloaded` and `behind`, after which a user tries again.
const TRANSIENT_EXIT_CODES: [i32; 3] = [4, 5, 9];

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Host `i` has the files `node-i.*`, and three ports.
pub struct Deployment {
    /// The soft and hard limit on open files of new processes, as `SOFT:HARD`.
    pub descriptor_limits: Option<&'static str>,
    /// The binary of new processes.
    pub program: String,
    processes: BTreeMap<u16, Process>,
    directory: TempDir,
    ports: PortBlock,
}

impl Deployment {
    /// Generates all keys, and assembles the unsigned `cluster.toml` of hosts 0 to 3.
    pub fn assemble() -> Self {
        Self::assemble_with(PROGRAM, "")
    }

    pub fn assemble_with(program: &str, options: &str) -> Self {
        let deployment = Self {
            program: program.into(),
            descriptor_limits: None,
            processes: BTreeMap::new(),
            directory: tempfile::tempdir().unwrap(),
            ports: reserve_port_block().unwrap(),
        };
        (0..4).for_each(|host| deployment.configure_node(host));
        for name in ["alice", "bob", "carol"] {
            deployment.run_json(&format!("admin generate-key administrator {name}.key"));
        }
        deployment.run_json("admin generate-key authority authority.key");
        deployment.configure_client("noc", 1);
        deployment.configure_client("lab", 2);
        deployment.write_specification(&[0, 1, 2, 3], &["noc", "lab"]);
        deployment.run_json(&format!(
            "admin assemble specification.toml --output cluster.toml {options}"
        ));
        deployment
    }

    pub fn start() -> Self {
        Self::start_assembled(Self::assemble())
    }

    pub fn start_assembled(mut deployment: Self) -> Self {
        deployment.run_json("admin sign cluster.toml --key alice.key");
        deployment.run_json("admin sign cluster.toml --key bob.key");
        for host in 0..4 {
            deployment.run_json(&format!("admin init-node --config node-{host}.toml"));
            deployment.start_node(host);
        }
        (0..4).for_each(|host| deployment.wait_until_voting(host, 1));
        deployment
    }

    /// The peer, API and HTTP addresses of `host`.
    pub fn get_addresses(&self, host: u16) -> [String; 3] {
        [0, 1, 2].map(|offset| {
            format!(
                "127.0.0.1:{}",
                self.ports.get_base_port() + 3 * host + offset
            )
        })
    }

    pub fn configure_node(&self, host: u16) {
        self.run_json(&format!("admin generate-key node node-{host}.key"));
        let [peer, api, http] = self.get_addresses(host);
        let config = format!(
            "cluster_file = 'cluster.toml'\nkey_file = 'node-{host}.key'\ndata_directory = 'data-{host}'\n\
             peer_listen = '{peer}'\napi_listen = '{api}'\nhttp_listen = '{http}'\n"
        );
        self.write_file(&format!("node-{host}.toml"), &config);
    }

    /// Writes `NAME.toml` and its keys. Returns the credential's fingerprint.
    pub fn configure_client(&self, name: &str, operator_id: u32) -> Value {
        self.run_json(&format!(
            "admin generate-key operator {name}.key --id {operator_id}"
        ));
        let config = format!(
            "cluster_file = 'cluster.toml'\ncredential_file = '{name}.pem'\n\
             operator_key_file = '{name}.key'\nstate_directory = '{name}-state'\nregion = 'region-0'\n"
        );
        self.write_file(&format!("{name}.toml"), &config);
        self.run_json(&format!(
            "admin issue-credential {name}.pem --authority authority.key --name {name}"
        ))["fingerprint"]
            .clone()
    }

    pub fn write_specification(&self, hosts: &[u16], operators: &[&str]) {
        let mut text = String::from(
            "administrators = ['alice.key.pub', 'bob.key.pub', 'carol.key.pub']\n\
             authorities = ['authority.key.pub']\nrevoked_credentials = []\n",
        );
        for (index, &host) in hosts.iter().enumerate() {
            let [peer, api, _] = self.get_addresses(host);
            text += &format!(
                "[[nodes]]\nname = 'node-{host}'\nregion = 'region-{index}'\npeer_address = '{peer}'\n\
                 api_address = '{api}'\npublic_key_file = 'node-{host}.key.pub'\n"
            );
        }
        for name in operators {
            text += &format!(
                "[[operators]]\nname = '{name}'\npublic_key_file = '{name}.key.pub'\nscopes = ['0.0.0.0/0']\n"
            );
        }
        self.write_file("specification.toml", &text);
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn write_file(&self, name: &str, text: &str) {
        fs::write(self.get_path(name), text).unwrap();
    }

    pub fn edit_file(&self, name: &str, from: &str, to: &str) {
        let text = self.read_file(name);
        assert!(text.contains(from), "{name} does not contain {from}");
        self.write_file(name, &text.replace(from, to));
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.program);
        if let Some(limits) = self.descriptor_limits {
            command = Command::new("prlimit");
            command.args([&format!("--nofile={limits}"), &self.program]);
        }
        command
            .args(shlex::split(arguments).unwrap())
            .current_dir(self.directory.path());
        command
    }

    pub fn start_process(&mut self, host: u16, arguments: &str) {
        self.start_command(host, &mut self.build_command(arguments));
    }

    pub fn start_command(&mut self, host: u16, command: &mut Command) {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_path(&format!("{host}.log")))
            .unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        self.processes.insert(host, Process(child.unwrap()));
    }

    pub fn start_node(&mut self, host: u16) {
        self.start_process(host, &format!("node --config node-{host}.toml"));
    }

    pub fn kill_process(&mut self, host: u16) {
        self.processes.remove(&host).unwrap();
    }

    pub fn send_signal(&self, host: u16, signal: Signal) {
        kill(Pid::from_raw(self.processes[&host].0.id() as i32), signal).unwrap();
    }

    pub fn read_resident_memory(&self, host: u16) -> String {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.processes[&host].0.id())).unwrap();
        status
            .lines()
            .find(|line| line.starts_with("VmRSS"))
            .unwrap()
            .to_owned()
    }

    pub fn run_once(&self, arguments: &str) -> Output {
        self.build_command(arguments)
            .arg("--json")
            .output()
            .unwrap()
    }

    /// Repeats the command while its error is transient, and returns its JSON output.
    #[track_caller]
    pub fn expect_exit_code(&self, expected: i32, arguments: &str) -> Value {
        let mut output = None;
        wait_until(|| {
            let code = output
                .insert(self.run_once(arguments))
                .status
                .code()
                .unwrap();
            code == expected || !TRANSIENT_EXIT_CODES.contains(&code)
        });
        let Output {
            status,
            stdout,
            stderr,
        } = output.unwrap();
        assert_eq!(
            status.code(),
            Some(expected),
            "{arguments}: {}",
            String::from_utf8_lossy(&stderr)
        );
        serde_json::from_slice(&stdout).unwrap()
    }

    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        self.expect_exit_code(0, arguments)
    }

    #[track_caller]
    pub fn expect_error(&self, exit_code: i32, arguments: &str, expected: &str) {
        let output = self.expect_exit_code(exit_code, arguments);
        assert!(
            output["message"].as_str().unwrap().contains(expected),
            "{output} does not contain {expected}"
        );
    }

    /// Returns `Value::Null` unless `host` answers with JSON.
    pub fn fetch_json(&self, host: u16, path: &str) -> Value {
        fetch_http(&self.get_addresses(host)[2], path)
            .and_then(|(_, body)| serde_json::from_str(&body).ok())
            .unwrap_or_default()
    }

    #[track_caller]
    pub fn wait_until_voting(&self, host: u16, epoch: u64) {
        wait_until(|| {
            let status = self.fetch_json(host, "/v1/status");
            status["state"] == "voting" && status["height"][0] == epoch
        });
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for host in self.processes.keys() {
                eprintln!(
                    "log of host {host}:\n{}",
                    self.read_file(&format!("{host}.log"))
                );
            }
        }
    }
}
