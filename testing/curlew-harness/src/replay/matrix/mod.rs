//! Runs scenarios, each in a process of its own, and prints their figures beside their targets.

mod attacks;
mod catalog;
mod figures;
mod scenario;
mod table;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use curlew_testnet::Testnet;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use self::catalog::Catalog;
use self::scenario::{PROMISED_P99_MS, Scenario};
use self::table::{HEADER, Row, RunResult};
use super::actions::parse_faults;
use super::clients::ClientMode;
use super::playback::TraceOptions;
use super::supervisor::build_child_command;
use super::{ReplaySettings, affinity, replay_workload};
use crate::workload::{BULK_OPERATOR, GenerateOptions, Load, WorkloadSpec, generate_workload};

const JOB_PORT_COUNT: usize = 1000;
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct MatrixOptions {
    /// Names of scenarios or groups. The default is every group but `long`.
    scenarios: Vec<String>,
    /// Print the runs with their groups and the lengths of their traces, and run nothing.
    #[arg(long)]
    list: bool,
    /// Gets the report and logs of each run, and the table as matrix.md.
    #[arg(long, default_value = "reports")]
    output_directory: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "1")]
    seeds: Vec<u64>,
    #[arg(long, value_delimiter = ',', default_value = "per-operator")]
    clients: Vec<ClientMode>,
    /// Runs side by side, each on its share of the cores and on its own 1,000 ports.
    #[arg(long, default_value = "1")]
    jobs: NonZeroUsize,
    /// Run only the I-th of N parts of the matrix, counted from 1.
    #[arg(long, value_name = "I/N", default_value = "1/1", value_parser = parse_shard)]
    shard: (usize, usize),
    /// A run ends as an error if it takes this much longer than its trace.
    #[arg(long, default_value_t = 240)]
    timeout_s: u32,
    /// The actions of the scenario `custom`, in the format of faults.json.
    #[arg(long, value_name = "JSON")]
    actions: Option<String>,
    #[command(flatten)]
    workload: WorkloadSpec,
    #[command(flatten)]
    settings: ReplaySettings,
    /// Makes this process the child that executes one `Assignment`.
    #[arg(long, hide = true)]
    assignment: Option<String>,
}

fn parse_shard(text: &str) -> Result<(usize, usize)> {
    let (index, count) = text.split_once('/').context("expected I/N")?;
    let (index, count) = (index.parse()?, count.parse()?);
    ensure!((1..=count).contains(&index), "expected I from 1 to {count}");
    Ok((index, count))
}

/// One row of the matrix.
#[derive(Clone, Serialize, Deserialize)]
struct RunId {
    scenario: String,
    seed: u64,
    clients: ClientMode,
}

/// What a child process needs in addition to its parent's command line.
#[derive(Serialize, Deserialize)]
struct Assignment {
    run: RunId,
    baseline: Option<f64>,
    base_port: Option<u16>,
    workload_directory: PathBuf,
    testnet_directory: PathBuf,
}

impl MatrixOptions {
    fn get_workload(&self) -> WorkloadSpec {
        WorkloadSpec {
            load: self.workload.load.or(Some(Load::Peak)),
            ..self.workload.clone()
        }
    }

    /// Returns the named scenarios and their baselines. Each list starts with the baseline of its other members.
    fn select_scenarios(&self, seed: u64, baseline: Option<f64>) -> Result<Vec<Vec<Scenario>>> {
        let catalog = Catalog {
            base: Scenario::new(self.get_workload(), self.settings.clone(), seed),
            core_count: affinity::list_allowed_cpus()?.len(),
            baseline,
        };
        let mut scenarios = catalog.list_scenarios();
        if let Some(text) = &self.actions {
            let mut custom = catalog
                .base
                .build_variant("custom", self.workload.get_duration_s());
            custom.actions = parse_faults(text).context("invalid actions")?;
            scenarios.push(
                custom.with_figure("window_p99_ms", PROMISED_P99_MS, |report| {
                    report.find_worst_window_p99_ms(0.0, |_| true)
                }),
            );
        }
        let has_name =
            |scenario: &Scenario, name: &String| scenario.name == *name || scenario.group == name;
        for name in &self.scenarios {
            ensure!(
                scenarios.iter().any(|scenario| has_name(scenario, name)),
                "scenario is {name:?}, expected one that --list prints, the group long, or custom with --actions"
            );
        }
        let is_named = |scenario: &Scenario| match self.scenarios.as_slice() {
            [] => scenario.group != "long",
            names => names.iter().any(|name| has_name(scenario, name)),
        };
        let sequences = scenarios
            .chunk_by(|_, next| next.needs_baseline)
            .filter(|sequence| sequence.iter().any(is_named));
        let select_members = |sequence: &[Scenario]| {
            let dependents = sequence[1..].iter().filter(|scenario| is_named(scenario));
            sequence[..1].iter().chain(dependents).cloned().collect()
        };
        Ok(sequences.map(select_members).collect())
    }

    fn build_scenario(&self, run: &RunId, baseline: Option<f64>) -> Result<Scenario> {
        let mut scenarios = self
            .select_scenarios(run.seed, baseline)?
            .into_iter()
            .flatten();
        scenarios
            .find(|scenario| scenario.name == run.scenario)
            .with_context(|| format!("unknown scenario {:?}", run.scenario))
    }

    /// Returns the runs of this shard. One job executes each inner list in order.
    fn list_sequences(&self) -> Result<Vec<Vec<RunId>>> {
        let mut sequences = Vec::new();
        for &seed in &self.seeds {
            for &clients in &self.clients {
                for scenarios in self.select_scenarios(seed, None)? {
                    sequences.push(
                        scenarios
                            .into_iter()
                            .map(|scenario| RunId {
                                scenario: scenario.name,
                                seed,
                                clients,
                            })
                            .collect(),
                    );
                }
            }
        }
        let (index, count) = self.shard;
        Ok(sequences
            .into_iter()
            .skip(index - 1)
            .step_by(count)
            .collect())
    }

    fn format_run_name(&self, run: &RunId) -> String {
        let suffix = match run.clients {
            ClientMode::PerOperator => "",
            ClientMode::PerRegion => "-per-region",
        };
        format!(
            "{}-{}-{}{suffix}",
            run.scenario, self.settings.cluster.nodes, run.seed
        )
    }

    fn get_output_path(&self, run: &RunId, suffix: &str) -> PathBuf {
        self.output_directory
            .join(self.format_run_name(run) + suffix)
    }
}

/// Returns an error if a run misses a requirement, violates P1 to P4 or does not finish. A missed aim is only reported.
pub fn run_matrix(options: &MatrixOptions) -> Result<()> {
    if let Some(assignment) = &options.assignment {
        return execute_assignment(options, serde_json::from_str(assignment)?);
    }
    let sequences = options.list_sequences()?;
    if options.list {
        for run in sequences.iter().flatten() {
            let scenario = options.build_scenario(run, None)?;
            println!(
                "{:32} {:12} {:4} s  {}",
                scenario.name,
                scenario.group,
                scenario.workload.get_duration_s(),
                options.format_run_name(run)
            );
        }
        return Ok(());
    }
    let (cpus, job_count) = (affinity::list_allowed_cpus()?, options.jobs.get());
    ensure!(
        job_count <= cpus.len(),
        "jobs is {job_count}, expected at most the {} cores",
        cpus.len()
    );
    fs::create_dir_all(&options.output_directory)
        .with_context(|| format!("cannot create {}", options.output_directory.display()))?;

    let (start, queue, rows) = (
        Instant::now(),
        Mutex::new(sequences.iter().enumerate()),
        Mutex::new(Vec::new()),
    );
    let workloads = options
        .seeds
        .iter()
        .map(|seed| (*seed, Mutex::default()))
        .collect();
    let run_job = |index, cpus| {
        affinity::move_thread(0, cpus).expect("the process may use these CPUs");
        let job = Job {
            options,
            index,
            workloads: &workloads,
        };
        for (sequence_index, runs) in std::iter::from_fn(|| queue.lock().next()) {
            let mut baseline = None;
            for (run_index, run) in runs.iter().enumerate() {
                let row = (job.execute_run(run, baseline))
                    .unwrap_or_else(|error| Row::from_error(options.format_run_name(run), &error));
                eprintln!("{:4} s {row}", start.elapsed().as_secs());
                if run_index == 0 {
                    baseline = row.figures.first().and_then(|figure| figure.value);
                }
                rows.lock().push((sequence_index, row));
            }
        }
    };
    std::thread::scope(|scope| {
        for (index, cpus) in cpus
            .chunks(cpus.len() / job_count)
            .take(job_count)
            .enumerate()
        {
            scope.spawn(move || run_job(index, cpus));
        }
    });

    let mut rows = rows.into_inner();
    rows.sort_by_key(|(sequence_index, _)| *sequence_index);
    let (mut table, mut counts) = (format!("{HEADER}\n"), BTreeMap::<_, usize>::new());
    for (_, row) in &rows {
        table += &format!("{row}\n");
        *counts.entry(row.result).or_default() += 1;
    }
    println!("{table}");
    for (_, row) in &rows {
        println!("{}", row.format_summary());
    }
    println!("Runs by result: {counts:?}");
    fs::write(options.output_directory.join("matrix.md"), table)?;
    ensure!(
        counts.keys().all(|result| *result <= RunResult::Missed),
        "a run has missed a requirement, violated a promise or ended in an error"
    );
    Ok(())
}

fn execute_assignment(options: &MatrixOptions, assignment: Assignment) -> Result<()> {
    let run = &assignment.run;
    let scenario = options.build_scenario(run, assignment.baseline)?;
    let (mut settings, workload) = (scenario.settings.clone(), &scenario.workload);
    settings.base_port = assignment.base_port;
    settings.playback.end_time = Some(Duration::from_secs(workload.get_duration_s().into()));
    settings
        .report
        .report_operators
        .extend(workload.quiet_operator);
    if workload.load == Some(Load::Bulk) {
        settings.playback.separate_operators.push(BULK_OPERATOR);
        settings.report.report_operators.push(BULK_OPERATOR);
    }
    let trace = TraceOptions {
        workload_directory: assignment.workload_directory,
        clients: run.clients,
    };
    let report = replay_workload(
        &trace,
        &settings,
        scenario.actions.clone(),
        &assignment.testnet_directory,
    )?;
    report.write_json(&options.get_output_path(run, ".json"))?;
    std::fs::write(
        options.get_output_path(run, ".phases.md"),
        report.format_phase_tables(),
    )?;
    eprintln!("{}", report.format_summary_line());
    let row = Row::new(
        options.format_run_name(run),
        &report,
        scenario.compute_figures(&report),
        scenario.allows_failures,
    );
    Ok(serde_json::to_writer(std::io::stdout(), &row)?)
}

struct Job<'a> {
    options: &'a MatrixOptions,
    index: usize,
    /// By seed: the workload of all scenarios that change nothing but its duration.
    workloads: &'a BTreeMap<u64, Mutex<Option<TempDir>>>,
}

impl Job<'_> {
    /// Returns the shared workload if `spec` is the start of it, or else generates one in `directory`.
    fn prepare_workload(&self, spec: WorkloadSpec, seed: u64, directory: &Path) -> Result<PathBuf> {
        let generate_in = |directory: &Path, spec| {
            let options = GenerateOptions {
                output_directory: directory.to_owned(),
                seed,
                spec,
            };
            generate_workload(&options).map(|()| options.output_directory)
        };
        let build_shared_spec = |duration_s| WorkloadSpec {
            duration_s,
            ..self.options.get_workload()
        };
        let is_shared = |spec: &WorkloadSpec| {
            spec.rate.len() <= 1 && *spec == build_shared_spec(spec.duration_s)
        };
        if !is_shared(&spec) {
            return generate_in(directory, spec);
        }
        let mut shared_directory = self.workloads[&seed].lock();
        if let Some(directory) = &*shared_directory {
            return Ok(directory.path().to_owned());
        }
        let specs = self
            .options
            .select_scenarios(seed, None)?
            .into_iter()
            .flatten()
            .map(|scenario| scenario.workload);
        let duration_s = specs
            .filter(is_shared)
            .filter_map(|spec| spec.duration_s)
            .max();
        let directory = tempfile::tempdir()?;
        let path = generate_in(directory.path(), build_shared_spec(duration_s))?;
        *shared_directory = Some(directory);
        Ok(path)
    }

    fn execute_run(&self, run: &RunId, baseline: Option<f64>) -> Result<Row> {
        let (options, directory) = (self.options, tempfile::tempdir()?);
        let workload = options.build_scenario(run, baseline)?.workload;
        let timeout = Duration::from_secs(
            u64::from(workload.get_duration_s()) + u64::from(options.timeout_s),
        );
        let offset_port = |port| {
            u16::try_from(usize::from(port) + self.index * JOB_PORT_COUNT)
                .context("base_port is too high for jobs")
        };
        let assignment = Assignment {
            run: run.clone(),
            baseline,
            base_port: options.settings.base_port.map(offset_port).transpose()?,
            workload_directory: self.prepare_workload(workload, run.seed, directory.path())?,
            testnet_directory: directory.path().join("testnet"),
        };
        let result = self.run_child(&assignment, directory.path(), timeout);
        if let Ok(testnet) = Testnet::open(&assignment.testnet_directory) {
            let log_directory = options.get_output_path(run, "-node-logs");
            fs::create_dir_all(&log_directory)?;
            for node in testnet
                .get_addresses()
                .iter_nodes()
                .filter(|node| testnet.get_log_path(*node).exists())
            {
                fs::copy(
                    testnet.get_log_path(node),
                    log_directory.join(format!("{node}.log")),
                )?;
            }
        }
        result
    }

    fn run_child(
        &self,
        assignment: &Assignment,
        directory: &Path,
        timeout: Duration,
    ) -> Result<Row> {
        let log_path = self.options.get_output_path(&assignment.run, ".log");
        let mut child = build_child_command()?
            .args([
                "matrix",
                "--assignment",
                &serde_json::to_string(assignment)?,
            ])
            .args(std::env::args_os().skip(2))
            // A child that is killed cannot remove its own temporary files.
            .env("TMPDIR", directory)
            .stdout(Stdio::piped())
            .stderr(File::create(&log_path)?)
            .spawn()
            .context("cannot start the run through setpriv (util-linux)")?;
        let deadline = Instant::now() + timeout;
        // The row is smaller than a pipe's buffer, so the child never waits for a reader.
        while child.try_wait()?.is_none() {
            if Instant::now() > deadline {
                child.kill().and_then(|()| child.wait())?;
                bail!("the run has not ended after {timeout:?}");
            }
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        let output = child.wait_with_output()?;
        if !output.status.success() {
            let log = fs::read_to_string(&log_path)?;
            let lines = log.lines().skip_while(|line| !line.starts_with("Error: "));
            let cause: Vec<_> = lines
                .take_while(|line| !line.starts_with("Stack backtrace"))
                .flat_map(str::split_whitespace)
                .collect();
            bail!(
                "{} ({}, log: {})",
                cause.join(" "),
                output.status,
                log_path.display()
            );
        }
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}
