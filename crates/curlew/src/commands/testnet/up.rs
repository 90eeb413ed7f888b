//! `curlew testnet up`.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use clap::{Args, value_parser};
use curlew_table::Prefix;
use curlew_testnet::{Error, StartOptions, Testnet, TestnetSpec, Topology};
use curlew_types::CLUSTER_FORMAT_VERSION;
use serde_json::json;

use super::print_result;
use crate::commands::block_on;

const DEFAULT_NODE_COUNT: usize = 16;
const DEFAULT_BASE_PORT: u16 = 19000;

#[derive(Args)]
pub(super) struct UpArguments {
    /// Number of nodes [default: 16]
    #[arg(long, value_name = "COUNT")]
    nodes: Option<usize>,
    /// First of the 1,000 loopback ports that the testnet may use [default: 19000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// JSON file with `regions` and `round_trip_ms` [default: 8 regions, 60 to 180 ms apart]
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
    /// Return once the testnet is ready, and leave it running until `testnet down`
    #[arg(long)]
    detach: bool,
    /// Number of operator keys [default: 1000]
    #[arg(long, value_name = "COUNT")]
    operators: Option<usize>,
    /// Prefixes that the operators may update [default: all]
    #[arg(long, value_delimiter = ',', value_name = "PREFIX")]
    operator_scope: Option<Vec<Prefix>>,
    /// Rate limit of each operator [default: 1000000]
    #[arg(long, value_name = "RATE")]
    max_updates_per_second: Option<u32>,
    /// Table size at which new prefixes are refused
    #[arg(long, value_name = "COUNT")]
    max_entry_count: Option<u64>,
    /// Format of the cluster file; clients and relays of 0.4.0 need 2 [default: 3]
    #[arg(long, value_name = "VERSION", value_parser = value_parser!(u32).range(1..=i64::from(CLUSTER_FORMAT_VERSION)))]
    format_version: Option<u32>,
    /// Create the origins origin-1 to origin-N, with ascending distances and leases of 3 s, and canary
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=100))]
    origins: Option<u16>,
    /// In a testnet on several machines, the index of this one
    #[arg(long, value_name = "INDEX")]
    host: Option<usize>,
    /// How long to wait for certificates
    #[arg(long, default_value_t = 120, value_name = "SECONDS")]
    ready_timeout_s: u32,
    /// Leave the terminal's session. `--detach` passes this to the supervisor process.
    #[arg(long, hide = true)]
    new_session: bool,
}

impl UpArguments {
    /// Replaces the fields of `spec` that the command line sets.
    fn override_spec(&self, spec: TestnetSpec) -> Result<TestnetSpec> {
        Ok(TestnetSpec {
            node_count: self.nodes.unwrap_or(spec.node_count),
            standby_count: spec.standby_count,
            base_port: self.base_port.unwrap_or(spec.base_port),
            topology: self
                .topology
                .as_deref()
                .map_or(Ok(spec.topology), Topology::load)?,
            operator_count: self.operators.unwrap_or(spec.operator_count),
            operator_scopes: self.operator_scope.clone().or(spec.operator_scopes),
            max_updates_per_second: self
                .max_updates_per_second
                .unwrap_or(spec.max_updates_per_second),
            max_entry_count: self.max_entry_count.or(spec.max_entry_count),
            hosts: spec.hosts,
            format_version: self.format_version.unwrap_or(spec.format_version),
            origin_count: self.origins.unwrap_or(spec.origin_count),
        })
    }
}

pub(super) fn run_up(directory: &Path, arguments: &UpArguments, json: bool) -> Result<()> {
    if arguments.new_session {
        nix::unistd::setsid().context("cannot start a new session")?;
    }
    let testnet = open_or_create_testnet(directory, arguments)?;
    if arguments.detach {
        spawn_supervisor_process(&testnet, arguments)?;
        return print_ready(&testnet, json);
    }
    block_on(run_supervisor(testnet, arguments, json))
}

fn open_or_create_testnet(directory: &Path, arguments: &UpArguments) -> Result<Testnet> {
    if !Testnet::exists(directory) {
        let spec =
            arguments.override_spec(TestnetSpec::new(DEFAULT_NODE_COUNT, DEFAULT_BASE_PORT))?;
        return Ok(Testnet::create(directory, &spec)?);
    }
    let testnet = Testnet::open(directory)?;
    let mut requested = arguments.override_spec(testnet.get_spec().clone())?;
    requested
        .topology
        .remove_unused_regions(testnet.get_spec().node_count);
    let (existing, requested) = (json!(testnet.get_spec()), json!(requested));
    for (name, value) in existing.as_object().into_iter().flatten() {
        if requested[name] != *value {
            bail!(Error::InvalidInput(format!(
                "{name} is {}, but the testnet in {} was created with {value}: omit the option or choose another directory",
                requested[name],
                directory.display()
            )));
        }
    }
    Ok(testnet)
}

/// Runs until SIGINT, SIGTERM or `testnet down`.
async fn run_supervisor(testnet: Testnet, arguments: &UpArguments, json: bool) -> Result<()> {
    let ready_timeout = Duration::from_secs(arguments.ready_timeout_s.into());
    let supervisor = testnet.start(&StartOptions {
        host: arguments.host,
        ..StartOptions::new(std::env::current_exe()?)
    })?;
    let shutdown = curlew_server::listen_for_shutdown()?;
    let supervision = async {
        tokio::task::spawn_blocking(move || {
            testnet.wait_until_ready(ready_timeout)?;
            print_ready(&testnet, json)
        })
        .await??;
        while !supervisor.is_stopped() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        Ok(())
    };
    tokio::select! {
        result = supervision => result,
        () = shutdown => Ok(()),
    }
}

/// Runs `testnet up` as a daemon, and waits for its one line of JSON: readiness or an error.
fn spawn_supervisor_process(testnet: &Testnet, arguments: &UpArguments) -> Result<()> {
    let log_path = testnet.get_directory().join("supervisor.log");
    let log = std::fs::File::options()
        .create(true)
        .append(true)
        .open(&log_path)
        .with_context(|| format!("cannot open {}", log_path.display()))?;
    let mut child = Command::new(std::env::current_exe()?)
        .args([
            "testnet",
            "up",
            "--json",
            "--new-session",
            "--ready-timeout-s",
            &arguments.ready_timeout_s.to_string(),
            "--directory",
        ])
        .arg(testnet.get_directory())
        .args(arguments.host.map(|host| format!("--host={host}")))
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        .spawn()
        .context("cannot start the supervisor process")?;
    let mut line = String::new();
    BufReader::new(child.stdout.take().expect("standard output is piped")).read_line(&mut line)?;
    let result: serde_json::Value = serde_json::from_str(&line).unwrap_or_default();
    if result["ready"] == true {
        return Ok(());
    }
    let exit_status = child.wait()?;
    match result["message"].as_str() {
        Some(message) => bail!("{message}"),
        None => bail!(
            "the supervisor ended with {exit_status}: see {}",
            log_path.display()
        ),
    }
}

fn print_ready(testnet: &Testnet, json: bool) -> Result<()> {
    let cluster = testnet.get_cluster();
    let directory = testnet.get_directory().display().to_string();
    let config_path = testnet.get_client_config_path().display().to_string();
    let status_page = format!("http://{}/", testnet.get_addresses().get_http_address(0));
    let text = format!(
        "Testnet ready: {} nodes in {} regions, quorum {}.\n  \
         Use it:       export CURLEW_CONFIG={}\n  \
         Status page:  {status_page}\n  \
         Stop it:      curlew testnet down --directory {}",
        cluster.get_node_count(),
        cluster.get_region_count(),
        cluster.get_quorum(),
        shlex::try_quote(&config_path)?,
        shlex::try_quote(&directory)?,
    );
    let value = json!({
        "ready": true,
        "directory": directory,
        "config": config_path,
        "node_count": cluster.get_node_count(),
        "quorum": cluster.get_quorum(),
        "regions": testnet.get_topology().regions,
        "base_port": testnet.get_spec().base_port,
        "status_page": status_page,
    });
    print_result(text, &value, json)
}
