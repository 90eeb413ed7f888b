use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::thread::sleep;
use std::time::{Duration, Instant};

use curlew_client::{Client, ClientConfig};
use curlew_testnet::{PortBlock, reserve_port_block};
use serde_json::Value;
use tempfile::TempDir;

/// Limit on each wait. It is generous because test machines are often loaded.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// A detached testnet in `net/` of a temporary directory, in which all commands run.
pub struct TestCluster {
    directory: TempDir,
    ports: PortBlock,
}

impl TestCluster {
    pub fn start(options: &str) -> Self {
        let cluster = Self {
            directory: tempfile::tempdir().unwrap(),
            ports: reserve_port_block().unwrap(),
        };
        cluster.run_testnet(&format!(
            "up --detach --base-port {} {options}",
            cluster.ports.get_base_port()
        ));
        cluster
    }

    pub fn get_http_address(&self, node: u16) -> String {
        format!("127.0.0.1:{}", self.ports.get_base_port() + 600 + node)
    }

    /// Returns a reserved address that the testnet does not use. `index` is below 100.
    pub fn get_free_address(&self, index: u16) -> String {
        format!("127.0.0.1:{}", self.ports.get_base_port() + 900 + index)
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn list_files(&self, directory: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.directory.path().join(directory)).unwrap();
        let paths = files.map(|file| file.unwrap().path());
        paths
            .filter(|path| path.extension() == Some(extension.as_ref()))
            .collect()
    }

    /// Writes `NAME.toml`, for a client in region 0 with its own `state_directory`, `NAME`.
    pub fn create_client(&self, name: &str) -> ClientConfig {
        let config = ClientConfig {
            state_directory: self.get_path(name),
            ..self.load_config()
        };
        self.write_file(&format!("{name}.toml"), toml::to_string(&config).unwrap());
        config
    }

    pub fn load_config(&self) -> ClientConfig {
        ClientConfig::load(&self.get_path("net/client.toml")).unwrap()
    }

    pub fn open_client(&self) -> Client {
        Client::from_config(&self.load_config(), None).unwrap()
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_curlew"));
        command
            .args(arguments.split_whitespace())
            .current_dir(&self.directory)
            .env("CURLEW_CONFIG", self.get_path("net/client.toml"));
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.build_command(arguments).output().unwrap()
    }

    /// Asserts the exit code and returns standard output.
    #[track_caller]
    pub fn run_text(&self, arguments: &str, expected_code: i32) -> String {
        let output = self.run_command(arguments);
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "curlew {arguments}: {output:?}"
        );
        String::from_utf8(output.stdout).unwrap()
    }

    /// Asserts the exit code and that `--json` prints exactly one object.
    #[track_caller]
    pub fn run_json(&self, arguments: &str, expected_code: i32) -> Value {
        serde_json::from_str(&self.run_text(&format!("{arguments} --json"), expected_code)).unwrap()
    }

    /// Repeats a command while it exits with `unavailable` or `behind`, until it succeeds.
    #[track_caller]
    pub fn retry_json(&self, arguments: &str) -> Value {
        wait_until(arguments, || {
            let output = self.run_command(&format!("{arguments} --json"));
            assert!(
                matches!(output.status.code(), Some(0 | 4 | 9)),
                "curlew {arguments}: {output:?}"
            );
            output
                .status
                .success()
                .then(|| serde_json::from_slice(&output.stdout).unwrap())
        })
    }

    #[track_caller]
    pub fn run_testnet(&self, arguments: &str) {
        self.run_text(&format!("testnet {arguments} --directory net"), 0);
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        self.run_command("testnet down --directory net");
    }
}

/// Kills its process when dropped.
pub struct ChildGuard(pub Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
pub fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timeout after {TIMEOUT:?}: {description}"
        );
        sleep(Duration::from_millis(100));
    }
}

pub fn get_height(result: &Value) -> [u64; 3] {
    serde_json::from_value(result["height"].clone()).unwrap()
}
