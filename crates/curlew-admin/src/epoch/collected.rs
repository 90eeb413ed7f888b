//! What the runs of a forced change have collected. The reachable nodes may be gone at the next run.

use std::io;
use std::path::{Path, PathBuf};

use anyhow::Context;
use curlew_storage::files;
use curlew_types::frame::FileFormat;
use curlew_types::{Cluster, StartingTable};

const FORMAT: FileFormat = FileFormat {
    name: "collected table",
    magic: *b"CURLEWCT",
    version: 1,
};

fn get_collected_path(plan_file: &Path) -> PathBuf {
    plan_file.with_added_extension("collected")
}

pub fn store_collected(
    plan_file: &Path,
    cluster: &Cluster,
    collected: &StartingTable,
) -> io::Result<()> {
    let body = [&cluster.get_hash().0[..], &collected.encode()].concat();
    let path = get_collected_path(plan_file);
    let new_path = path.with_added_extension("new");
    std::fs::remove_file(&new_path).ok();
    files::write_secret(&new_path, [FORMAT.encode_header(), body].concat())?;
    std::fs::rename(&new_path, &path).map_err(|error| files::add_path(error, "replace", &path))?;
    files::sync_directory(files::get_parent_directory(&path))
}

/// Returns the verified table and pending requests, if a run has stored some in `cluster`'s epoch.
pub fn load_collected(
    plan_file: &Path,
    cluster: &Cluster,
) -> anyhow::Result<Option<StartingTable>> {
    let path = get_collected_path(plan_file);
    let load = || {
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let (cluster_hash, body) =
            (FORMAT.strip_header(&bytes)?.split_first_chunk()).context("it is truncated")?;
        if *cluster_hash != cluster.get_hash().0 {
            return Ok(None);
        }
        anyhow::Ok(Some(StartingTable::decode(body, cluster)?))
    };
    load().with_context(|| {
        format!(
            "cannot use {}: remove it to recover without the earlier run's data",
            path.display()
        )
    })
}

#[cfg(test)]
mod tests {
    use std::mem::MaybeUninit;

    use curlew_table::Table;
    use curlew_types::Decided;
    use curlew_types::genesis::{Spec, generate_cluster};
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    use super::*;

    /// inotify reports no `fsync`, but only `sync_directory` opens the directory.
    #[test]
    fn sync_directory_after_rename_of_collected_table() -> anyhow::Result<()> {
        let cluster = generate_cluster(&Spec::new(4), &mut rand::rng())?.cluster;
        let view = Decided::new_starting(&cluster, Table::default());
        let collected = StartingTable::new(view, std::iter::empty());
        let (directory, watcher) = (tempfile::tempdir()?, inotify::init(CreateFlags::NONBLOCK)?);
        inotify::add_watch(
            &watcher,
            directory.path(),
            WatchFlags::MOVED_TO | WatchFlags::OPEN,
        )?;
        store_collected(&directory.path().join("plan"), &cluster, &collected)?;

        let (mut buffer, mut events) = ([MaybeUninit::uninit(); 4096], Vec::new());
        let mut reader = inotify::Reader::new(watcher, &mut buffer);
        while let Ok(event) = reader.next() {
            events.push((event.events(), event.file_name().map(ToOwned::to_owned)));
        }
        let expected = [
            (ReadFlags::MOVED_TO, Some(c"plan.collected".to_owned())),
            (ReadFlags::OPEN | ReadFlags::ISDIR, None),
        ];
        assert!(events.ends_with(&expected), "events {events:?}");
        Ok(())
    }
}
