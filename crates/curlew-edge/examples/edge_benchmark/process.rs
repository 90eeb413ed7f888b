//! The child process that holds a server's readers, and the CPU time of threads.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use curlew_client::Connector;
use curlew_rpc::tls::Credential;
use curlew_storage::files;
use curlew_types::Cluster;
use tempfile::TempDir;
use tokio::process::{Child, Command};

/// Writes what [`load_connector`] reads.
pub fn save_connector(connector: &Connector) -> Result<TempDir> {
    let directory = tempfile::tempdir()?;
    let cluster_file = connector.get_cluster().get_file().to_toml();
    fs::write(directory.path().join("cluster"), cluster_file)?;
    let credential = connector.get_credential().to_pem();
    files::write_secret(&directory.path().join("credential"), credential)?;
    Ok(directory)
}

pub fn load_connector(directory: &Path) -> Result<Connector> {
    let cluster = Cluster::from_toml(&fs::read_to_string(directory.join("cluster"))?)?;
    let credential = Credential::load(&directory.join("credential"))?;
    Ok(Connector::new(Arc::new(cluster), credential, None)?)
}

/// Runs the hidden `subcommand` of this program.
pub fn spawn_child(subcommand: &str, directory: &Path, count: usize) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .arg(subcommand)
        .arg(directory)
        .arg(count.to_string());
    Ok(command.kill_on_drop(true).spawn()?)
}

/// Returns the CPU time of this process's running threads, by name.
pub fn read_thread_cpu_s() -> Result<BTreeMap<String, f64>> {
    let mut totals_s = BTreeMap::new();
    for entry in fs::read_dir("/proc/self/task")? {
        let path = entry?.path();
        let [name, statistics] =
            ["comm", "schedstat"].map(|name| fs::read_to_string(path.join(name)));
        if let (Ok(name), Ok(statistics)) = (name, statistics) {
            let time_ns = statistics.split(' ').next().context("schedstat is empty")?;
            *totals_s.entry(name.trim().to_owned()).or_default() += time_ns.parse::<f64>()? / 1e9;
        }
    }
    Ok(totals_s)
}

/// Sums the reader threads and the runtime that polls the sockets, but not the publishing thread.
pub fn read_server_cpu_s() -> Result<f64> {
    let mut threads = read_thread_cpu_s()?;
    threads.retain(|name, _| name.starts_with("readers") || name.starts_with("tokio"));
    Ok(threads.values().sum())
}

/// Returns the CPU time of this process, including threads that have ended.
pub fn read_process_cpu_s() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
