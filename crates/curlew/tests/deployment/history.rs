//! The runbook for a leaked operator key.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use curlew_archive::Time;
use curlew_client::{Client, ClientConfig, Error, get_unix_time_us};
use curlew_table::{Entry, Prefix, Record, Route, Update};
use curlew_types::sign_request;
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::common::wait_until;
use crate::fixture::Deployment;
use crate::load::Load;

const ARCHIVE_HOSTS: [u16; 2] = [22, 23];
const LEAKED_UPDATE_COUNT: u32 = 100_000;
const BATCH_SIZE: u32 = 5_000;
const SMALL_BATCH_SIZE: usize = 250;
/// No archiver runs during the later ones.
const ARCHIVED_UPDATE_COUNT: u32 = 50_000;
/// Fewest archived updates that `revert` must not list as uncertain, however slow the machine is.
const MIN_UNDISTURBED_UPDATE_COUNT: usize = 1_000;
/// A longer interval between two archived views is a gap.
const MAX_VIEW_INTERVAL: Duration = Duration::from_secs(3);
const REVERT: &str = "route revert --since 1h --operator 2 --archive archive --config noc.toml";

fn build_prefix(index: u32) -> Prefix {
    Prefix::new(Ipv4Addr::from_bits(100 << 24 | index).into(), 32).unwrap()
}

fn start_archiver(deployment: &mut Deployment, host: u16) {
    let mut command =
        deployment.build_command("archive --data-directory archive --config noc.toml");
    command.env("CURLEW_LOG", "info,curlew_client::follower=debug");
    deployment.start_command(host, &mut command);
    deployment.wait_for_log(host, "archiving");
}

/// Every tenth update has the maximum version, and the first 100 are withdrawals.
fn write_with_leaked_key(
    deployment: &Deployment,
    runtime: &Runtime,
    indexes: impl Iterator<Item = u32>,
) {
    let config = ClientConfig::load(&deployment.get_path("lab.toml")).unwrap();
    let (client, key) = (
        Client::from_config(&config, None).unwrap(),
        config.load_operator_key().unwrap(),
    );
    let route = Route::new(&[[203, 0, 113, 66].into()], 0).unwrap();
    let version = get_unix_time_us() + 60_000_000;
    let updates = Vec::from_iter(indexes.map(|index| Update {
        prefix: build_prefix(index),
        version: if index % 10 == 0 { u64::MAX } else { version },
        route: (index >= 100).then(|| route.clone()),
    }));
    let request = sign_request(client.get_cluster(), &key, &updates).unwrap();
    wait_until(
        || match runtime.block_on(client.submit_request(request.clone())) {
            Err(Error::Unavailable(_) | Error::Overloaded(_)) => false,
            result => result.map(|_| true).unwrap(),
        },
    );
}

fn read_entries(deployment: &Deployment, runtime: &Runtime) -> BTreeMap<Prefix, Entry> {
    let config = ClientConfig::load(&deployment.get_path("noc.toml")).unwrap();
    let (client, mut view) = (Client::from_config(&config, None).unwrap(), None);
    wait_until(|| runtime.block_on(client.read_fresh_certificate()).is_ok());
    wait_until(|| {
        view = runtime.block_on(client.read_view()).ok();
        view.is_some()
    });
    let get_entry = |record| match record {
        Record::Route(prefix, entry) => Some((prefix, entry)),
        _ => None,
    };
    view.unwrap()
        .get_table()
        .iter()
        .filter_map(get_entry)
        .collect()
}

/// Returns the author and the next hops of each archived change.
fn read_history(deployment: &Deployment, index: u32) -> Value {
    let history = deployment.run_json(&format!(
        "route history {} --archive archive --cluster-file cluster.toml",
        build_prefix(index)
    ));
    (history["changes"].as_array().unwrap().iter())
        .map(|change| json!([change["operator_name"], change["next_hops"]]))
        .collect()
}

/// Writes batches with the leaked key while the first archiver runs.
struct ArchivedWriter<'a> {
    deployment: &'a Deployment,
    runtime: &'a Runtime,
    /// The time and the archiver's subscription count before the previous batch.
    previous_start: Option<(Instant, usize)>,
}

impl<'a> ArchivedWriter<'a> {
    fn new(deployment: &'a Deployment, runtime: &'a Runtime) -> Self {
        Self {
            deployment,
            runtime,
            previous_start: None,
        }
    }

    fn count_subscriptions(&self) -> usize {
        let log = (self.deployment).read_file(&format!("{}.log", ARCHIVE_HOSTS[0]));
        log.matches("subscribed upstream=").count()
    }

    /// Waits until the batch is archived. Returns false if a gap may hold it, since it is the first,
    /// the machine has stalled or the archiver has changed its source.
    fn write_batch(&mut self, indexes: &[u32]) -> bool {
        let start = (Instant::now(), self.count_subscriptions());
        assert!(start.1 > 0);
        write_with_leaked_key(self.deployment, self.runtime, indexes.iter().copied());
        wait_until(|| (read_history(self.deployment, indexes[0]).to_string()).contains("lab"));
        // The archive has a view from after the previous batch's start.
        (self.previous_start.replace(start)).is_some_and(|(time, count)| {
            time.elapsed() < MAX_VIEW_INTERVAL && count == self.count_subscriptions()
        })
    }
}

/// Writes the updates that the first archiver records. Returns the prefixes that a gap may hold
/// nevertheless. Batches are small until [`MIN_UNDISTURBED_UPDATE_COUNT`] updates are not among them.
fn write_archived_batches(deployment: &Deployment, runtime: &Runtime) -> BTreeSet<Prefix> {
    let mut writer = ArchivedWriter::new(deployment, runtime);
    let (mut disturbed_prefixes, mut undisturbed_count) = (BTreeSet::new(), 0);
    let mut remaining_indexes = 0..ARCHIVED_UPDATE_COUNT;
    while !remaining_indexes.is_empty() {
        let size = match undisturbed_count {
            ..MIN_UNDISTURBED_UPDATE_COUNT => SMALL_BATCH_SIZE,
            _ => BATCH_SIZE as usize,
        };
        let indexes = Vec::from_iter(remaining_indexes.by_ref().take(size));
        if writer.write_batch(&indexes) {
            undisturbed_count += indexes.len();
        } else {
            disturbed_prefixes.extend(indexes.into_iter().map(build_prefix));
        }
    }
    println!("undisturbed_count is {undisturbed_count}");
    assert!(undisturbed_count >= MIN_UNDISTURBED_UPDATE_COUNT);
    disturbed_prefixes
}

/// Imports routes, starts the first archiver, and returns the entries.
fn prepare_archive(deployment: &mut Deployment, runtime: &Runtime) -> BTreeMap<Prefix, Entry> {
    let indexes = (0..1_000).chain(LEAKED_UPDATE_COUNT..LEAKED_UPDATE_COUNT + 1_000);
    let rows = indexes.map(|index| format!("{},198.51.100.1,{index}\n", build_prefix(index)));
    deployment.write_file(
        "routes.csv",
        &format!("prefix,next_hop,metric\n{}", String::from_iter(rows)),
    );
    deployment.run_json("route import routes.csv --config noc.toml");
    let entries = read_entries(deployment, runtime);
    start_archiver(deployment, ARCHIVE_HOSTS[0]);
    wait_until(|| read_history(deployment, 0) != json!([]));
    entries
}

fn revoke_leaked_key(deployment: &Deployment) {
    deployment
        .run_json("admin revoke-operator lab --config noc.toml --key alice.key --key bob.key");
}

#[test]
fn exit_with_success_after_undo_of_leaked_key_without_gap() {
    let (mut deployment, runtime) = (Deployment::start(), Runtime::new().unwrap());
    let original = prepare_archive(&mut deployment, &runtime);
    let load = Load::start(&deployment, 1);
    let mut writer = ArchivedWriter::new(&deployment, &runtime);
    let (since, indexes) = (0..90)
        .find_map(|attempt| {
            // One withdrawal, ten replaced routes and ten new ones.
            let ranges = [100, 1_000].map(|base| base + attempt * 10..base + attempt * 10 + 10);
            let indexes = Vec::from_iter(ranges.into_iter().flatten().chain([attempt]));
            let since = Time(get_unix_time_us());
            writer.write_batch(&indexes).then_some((since, indexes))
        })
        .expect("a gap may hold every batch");
    revoke_leaked_key(&deployment);

    let before = read_entries(&deployment, &runtime);
    let revert = REVERT.replace("1h", &since.to_string());
    let dry_run = deployment.run_json(&format!("{revert} --dry-run"));
    let counts = ["added", "changed", "withdrawn"].map(|name| &dry_run[format!("{name}_count")]);
    assert_eq!(counts, [1, 10, 10]);
    let result = deployment.expect_exit_code(0, &revert);
    assert_eq!(result["uncertain_prefixes"], json!([]));
    assert_eq!(
        deployment.expect_exit_code(0, &revert)["certified_count"],
        0
    );
    load.stop_and_verify(2);

    let after = read_entries(&deployment, &runtime);
    let prefixes = BTreeSet::from_iter(indexes.into_iter().map(build_prefix));
    for (prefix, entry) in &before {
        let expected = if prefixes.contains(prefix) {
            original.get(prefix).and_then(|entry| entry.route.as_ref())
        } else {
            entry.route.as_ref()
        };
        assert_eq!(after[prefix].route.as_ref(), expected, "{prefix}");
    }
}

#[test]
fn revoke_leaked_key_and_undo_only_its_changes_under_load() {
    let (mut deployment, runtime) = (Deployment::start(), Runtime::new().unwrap());
    let original = prepare_archive(&mut deployment, &runtime);
    let load = Load::start(&deployment, 1);
    let disturbed_prefixes = write_archived_batches(&deployment, &runtime);
    deployment.kill_process(ARCHIVE_HOSTS[0]);
    for index in (ARCHIVED_UPDATE_COUNT..LEAKED_UPDATE_COUNT).step_by(BATCH_SIZE as usize) {
        write_with_leaked_key(&deployment, &runtime, index..index + BATCH_SIZE);
    }
    start_archiver(&mut deployment, ARCHIVE_HOSTS[1]);
    let repaired_prefix = build_prefix(501);
    deployment.run_json(&format!(
        "route add {repaired_prefix} --next-hop 198.51.100.2 --config noc.toml"
    ));
    let dry_run = deployment.run_json(&format!("{REVERT} --dry-run"));
    let counts = [
        "added",
        "changed",
        "withdrawn",
        "overwritten",
        "max_version",
    ]
    .map(|name| dry_run[format!("{name}_count")].as_u64().unwrap());
    assert_eq!(counts, [90, 809, 89_100, 1, 10_000]);
    let before = read_entries(&deployment, &runtime);
    assert_eq!(
        deployment.expect_exit_code(8, REVERT)["remaining_count"],
        10_000
    );

    revoke_leaked_key(&deployment);
    let result = deployment.expect_exit_code(8, REVERT);
    assert_eq!(result["outcome"], "superseded");
    let last_result = deployment.expect_exit_code(8, REVERT);
    assert_eq!(last_result["certified_count"], 0);
    for output in [&dry_run, &result, &last_result] {
        let mut prefixes: Vec<Prefix> =
            serde_json::from_value(output["uncertain_prefixes"].clone()).unwrap();
        prefixes.retain(|prefix| !disturbed_prefixes.contains(prefix));
        let indexes = ARCHIVED_UPDATE_COUNT..LEAKED_UPDATE_COUNT;
        assert!(prefixes.into_iter().eq(indexes.map(build_prefix)));
    }
    assert_eq!(
        json!([result["remaining_count"], result["tied_prefixes"]]),
        json!([0, []])
    );
    load.stop_and_verify(2);

    let after = read_entries(&deployment, &runtime);
    let mut reverted_count = 0;
    for (prefix, entry) in &after {
        match before.get(prefix) {
            Some(leaked) if leaked.operator_id == 2 => {
                let expected = original.get(prefix).and_then(|entry| entry.route.clone());
                assert_eq!(entry.route, expected, "{prefix}");
                reverted_count += 1;
            }
            Some(expected) => assert_eq!(entry.route, expected.route, "{prefix}"),
            None => assert!(entry.route.is_some(), "{prefix} of the load is withdrawn"),
        }
    }
    assert_eq!(reverted_count, LEAKED_UPDATE_COUNT - 1);
    let expected = json!([
        ["noc", ["198.51.100.1"]],
        ["lab", ["203.0.113.66"]],
        ["noc", ["198.51.100.1"]]
    ]);
    wait_until(|| read_history(&deployment, 500) == expected);

    for host in [0, 1, 2, 3, ARCHIVE_HOSTS[1]] {
        deployment.kill_process(host);
    }
    let report = deployment.run_json("verify archive --cluster-file cluster.toml");
    assert!(report["gaps"][0]["start"].is_string(), "{report}");
    deployment.expect_error(
        2,
        "route history 10.0.0.0/8 --archive missing --config noc.toml",
        "no segment",
    );
}
