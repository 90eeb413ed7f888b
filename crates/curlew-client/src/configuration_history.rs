//! The history of signed cluster files (`docs/protocol.md` section 10): stored, fetched and served.
//!
//! Stored data can be of any epoch, and `cluster_file` can be replaced with any later one. So a
//! process stores every file that it knows, and fetches those that it lacks in both directions.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::proto::cluster_files_server::ClusterFiles;
use curlew_rpc::proto::{
    AddClusterFileRequest, AddClusterFileResponse, GetClusterFileRequest, GetClusterFileResponse,
};
use curlew_rpc::tls::RetiredKey;
use curlew_rpc::transport::Channel;
use curlew_storage::{Disk, FileDisk};
use curlew_types::{Cluster, ClusterFile, Domain, Hash, encode_borsh};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tonic::{Request, Response, Status};

use crate::computation::run_computation;
use crate::storage_warning::StorageWarning;
use crate::{Error, Result};

/// Pause before the next attempt to store files in a cache.
const STORE_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// A fetch of an announced epoch waits this long for another, whose server may be slow or faulty.
const FETCH_HEDGE_DELAY: Duration = Duration::from_millis(200);

/// What follows a failure to store a file, instead of an error.
enum FailurePolicy {
    Retry {
        warning: StorageWarning,
        is_retrying: AtomicBool,
    },
    Exit(fn(&std::io::Error) -> !),
}

/// The newest epoch that a process has verified. Clones share it.
#[derive(Clone)]
pub struct ConfigurationHistory {
    newest: watch::Sender<Arc<Cluster>>,
    /// Locked while a file is added.
    directory: Arc<Mutex<Option<Arc<dyn Disk>>>>,
    failure_policy: Arc<OnceLock<FailurePolicy>>,
    /// Held by the first of concurrent calls of [`Self::fetch_epoch`].
    fetch_turn: Arc<tokio::sync::Mutex<()>>,
    created_at: Instant,
    /// The directory held all files at `created_at`.
    was_stored: bool,
    /// When each epoch was added that is later than those of `created_at`.
    learned_at: Arc<Mutex<BTreeMap<u64, Instant>>>,
}

impl fmt::Debug for ConfigurationHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_newest().fmt(formatter)
    }
}

impl ConfigurationHistory {
    /// Starts a history that is kept in memory only.
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            newest: watch::Sender::new(cluster),
            directory: Arc::default(),
            failure_policy: Arc::default(),
            fetch_turn: Arc::default(),
            created_at: Instant::now(),
            was_stored: false,
            learned_at: Arc::default(),
        }
    }

    /// Extends `trusted` with the earlier and later files in `directory`. The history ends at a file
    /// that is missing or invalid, which a later fetch replaces.
    pub fn load(trusted: Cluster, directory: &Path) -> Self {
        Self::load_disk(trusted, &FileDisk::share(directory))
    }

    /// Like [`Self::load`].
    pub fn load_disk(trusted: Cluster, disk: &Arc<dyn Disk>) -> Self {
        let directory = &**disk;
        let read_previous = |file: &ClusterFile| {
            read_file(directory, file.cluster_id, file.epoch - 1)
                .filter(|previous| is_predecessor(previous, file))
        };
        let earlier =
            std::iter::successors(read_previous(get_oldest_file(&trusted)), read_previous);
        let mut newest =
            Arc::new(link_predecessors(&trusted, earlier.collect()).unwrap_or(trusted));
        while let Some(file) = read_file(
            directory,
            newest.get_file().cluster_id,
            newest.get_epoch() + 1,
        ) && let Ok(next) = newest.build_successor(file)
        {
            newest = Arc::new(next);
        }
        let history = Self::new(newest);
        *history.directory.lock() = Some(disk.clone());
        history
    }

    /// Like [`Self::load`]. If `directory` has a copy of `trusted_path`, that is not parsed again.
    pub(crate) fn load_with_path(trusted: Cluster, trusted_path: &Path, directory: &Path) -> Self {
        let [name, _] = get_file_names(trusted.get_file().cluster_id, trusted.get_epoch());
        let [copy, original] =
            [&directory.join(name), trusted_path].map(|path| std::fs::read(path).ok());
        Self {
            was_stored: copy.is_some() && copy == original,
            ..Self::load(trusted, directory)
        }
    }

    /// Stores the known files, and lets the history advance while they cannot be stored. A thread then
    /// repeats the attempt.
    pub fn use_directory_as_cache(&self) {
        self.failure_policy.get_or_init(|| FailurePolicy::Retry {
            warning: StorageWarning::default(),
            is_retrying: false.into(),
        });
        // These files are also in `cluster_file` or were read from the directory, so no warning is due.
        if !self.was_stored && self.store_known_files().is_err() {
            self.retry_storing();
        }
    }

    /// Calls `exit` if a verified file cannot be stored, since the process would stay in an ended epoch.
    pub fn exit_on_storage_failure(&self, exit: fn(&std::io::Error) -> !) {
        self.failure_policy
            .get_or_init(|| FailurePolicy::Exit(exit));
    }

    /// Writes each file of the history that its directory lacks.
    pub fn store_known_files(&self) -> std::io::Result<()> {
        (self.directory.lock().as_deref()).map_or(Ok(()), |directory| {
            save_files(&self.get_newest(), directory)
        })
    }

    fn retry_storing(&self) {
        let set_retrying = |history: &Self, value| match history.failure_policy.get() {
            Some(FailurePolicy::Retry { is_retrying, .. }) => {
                is_retrying.swap(value, Ordering::SeqCst)
            }
            _ => true,
        };
        if set_retrying(self, true) {
            return;
        }
        let history = self.clone();
        std::thread::spawn(move || {
            std::thread::sleep(STORE_RETRY_INTERVAL);
            set_retrying(&history, false);
            let is_in_use = Arc::strong_count(&history.directory) > 1;
            if is_in_use && history.store_known_files().is_err() {
                history.retry_storing();
            }
        });
    }

    /// Whether the history holds the files of all earlier epochs.
    pub fn is_complete(&self) -> bool {
        get_oldest_file(&self.get_newest()).previous_hash.is_none()
    }

    pub fn get_newest(&self) -> Arc<Cluster> {
        self.newest.borrow().clone()
    }

    /// Returns when this process learned each epoch that it did not know at its start.
    pub(crate) fn get_learned_epochs(&self) -> BTreeMap<u64, Instant> {
        self.learned_at.lock().clone()
    }

    pub async fn wait_for_epoch_after(&self, epoch: u64) {
        let mut clusters = self.newest.subscribe();
        // `self` holds a sender, so the channel stays open.
        clusters
            .wait_for(|cluster| cluster.get_epoch() > epoch)
            .await
            .ok();
    }

    /// Verifies `file` as the next epoch's or the one before the oldest, and stores it durably.
    /// A file in the history is accepted again.
    pub async fn add_file(&self, file: ClusterFile) -> Result<()> {
        self.update_history(move |current| {
            if is_predecessor(&file, get_oldest_file(current)) {
                return Ok(link_predecessors(current, vec![file]));
            }
            let hash = file.compute_hash();
            if current.select_epoch(hash).get_hash() == hash {
                return Ok(None);
            }
            // Any credential can send a file, and decoding its keys would keep the true one waiting.
            current.verify_administrator_signatures(
                Domain::ClusterFile,
                &hash.0,
                &file.signatures,
            )?;
            current.build_successor(file).map(Some)
        })
        .await
    }

    /// Stores and adopts the history that `extend` builds from the current one.
    async fn update_history(
        &self,
        extend: impl FnOnce(&Arc<Cluster>) -> curlew_types::Result<Option<Cluster>> + Send + 'static,
    ) -> Result<()> {
        let history = self.clone();
        run_computation(move || {
            let directory = history.directory.lock();
            let (current, received_at) = (history.get_newest(), Instant::now());
            let next = extend(&current);
            let Some(next) = next.map_err(|error| Error::VerificationFailed(error.to_string()))?
            else {
                return Ok(());
            };
            if let Some(directory) = directory.as_deref()
                && let Err(error) = save_added_files(&current, &next, directory)
            {
                match history.failure_policy.get() {
                    None => return Err(error.into()),
                    Some(FailurePolicy::Exit(exit)) => exit(&error),
                    Some(FailurePolicy::Retry { warning, .. }) => {
                        warning.report_error(
                            &error,
                            "this cluster file is stored or fetched again later",
                        );
                        history.retry_storing();
                    }
                }
            }
            if next.get_epoch() > current.get_epoch() {
                (history.learned_at.lock()).insert(next.get_epoch(), received_at);
            }
            history.newest.send_replace(Arc::new(next));
            Ok(())
        })
        .await
    }

    /// Adds the later and the earlier files that the server at `channel` holds.
    pub async fn fetch_files(&self, channel: Channel) -> Result<(), Status> {
        self.fetch_later_files(channel.clone()).await?;
        let mut client = ClusterFilesClient::new(channel);
        while !self.is_complete() {
            let newest = self.get_newest();
            let oldest = get_oldest_file(&newest);
            let request = GetClusterFileRequest {
                epoch: oldest.epoch - 1,
                omits_file: false,
            };
            let bytes = client
                .get_cluster_file(request)
                .await?
                .into_inner()
                .cluster_file;
            if !bytes.is_empty() {
                self.add_bytes(&bytes).await?;
            }
            if get_oldest_file(&self.get_newest()).epoch == oldest.epoch {
                break;
            }
        }
        Ok(())
    }

    /// Like [`Self::fetch_files`], for a caller that must not wait for earlier epochs.
    pub(crate) async fn fetch_later_files(&self, channel: Channel) -> Result<(), Status> {
        let mut client = ClusterFilesClient::new(channel);
        loop {
            let epoch = self.get_newest().get_epoch() + 1;
            let response = client
                .get_cluster_file(GetClusterFileRequest {
                    epoch,
                    omits_file: false,
                })
                .await?;
            let response = response.into_inner();
            if !response.cluster_file.is_empty() {
                self.add_bytes(&response.cluster_file).await?;
            }
            if self.get_newest().get_epoch() < epoch {
                return Ok(());
            }
        }
    }

    /// Like [`Self::fetch_later_files`], from a server that has announced `epoch`. Every connection
    /// brings that news at about the same time, so concurrent callers share one download.
    pub(crate) async fn fetch_epoch(&self, epoch: u64, channel: Channel) -> Result<(), Status> {
        let _turn = tokio::select! {
            biased;
            () = self.wait_for_epoch_after(epoch.saturating_sub(1)) => return Ok(()),
            turn = tokio::time::timeout(FETCH_HEDGE_DELAY, self.fetch_turn.lock()) => turn,
        };
        self.fetch_later_files(channel).await
    }

    async fn add_bytes(&self, bytes: &[u8]) -> Result<(), Status> {
        let file = borsh::from_slice(bytes).map_err(|error| {
            Status::invalid_argument(format!("cluster_file is malformed: {error}"))
        })?;
        (self.add_file(file).await).map_err(|error| Status::failed_precondition(error.to_string()))
    }
}

#[tonic::async_trait]
impl ClusterFiles for ConfigurationHistory {
    async fn get_cluster_file(
        &self,
        request: Request<GetClusterFileRequest>,
    ) -> Result<Response<GetClusterFileResponse>, Status> {
        let newest = self.get_newest();
        let cluster = newest
            .iter_epochs()
            .find(|cluster| cluster.get_epoch() == request.get_ref().epoch)
            .filter(|cluster| {
                let retired_key = request.extensions().get::<RetiredKey>();
                retired_key.is_none_or(|key| cluster.get_epoch() <= key.removal_epoch)
            });
        let bytes = (cluster.filter(|_| !request.get_ref().omits_file))
            .map(|cluster| encode_borsh(cluster.get_file()));
        let learned_at = cluster.map(|cluster| {
            *(self.learned_at.lock().get(&cluster.get_epoch())).unwrap_or(&self.created_at)
        });
        Ok(Response::new(GetClusterFileResponse {
            age_us: learned_at.map(|time| time.elapsed().as_micros() as u64),
            cluster_file: bytes.unwrap_or_default().into(),
        }))
    }

    async fn add_cluster_file(
        &self,
        request: Request<AddClusterFileRequest>,
    ) -> Result<Response<AddClusterFileResponse>, Status> {
        self.add_bytes(&request.get_ref().cluster_file).await?;
        Ok(Response::new(AddClusterFileResponse {}))
    }
}

/// Writes the files of `cluster`'s epochs that `directory` lacks or holds damaged.
pub fn save_files(cluster: &Cluster, directory: &dyn Disk) -> std::io::Result<()> {
    save_epochs(cluster.iter_epochs(), directory)
}

/// Like [`save_files`], but reads no stored file of `current`. Writes pause meanwhile, and a history
/// can have thousands.
fn save_added_files(
    current: &Cluster,
    next: &Cluster,
    directory: &dyn Disk,
) -> std::io::Result<()> {
    let known_epochs = get_oldest_file(current).epoch..=current.get_epoch();
    let is_stored = |cluster: &Cluster| {
        let names = get_file_names(cluster.get_file().cluster_id, cluster.get_epoch());
        known_epochs.contains(&cluster.get_epoch())
            && names
                .iter()
                .any(|name| directory.has_file(name).unwrap_or(false))
    };
    save_epochs(
        next.iter_epochs().filter(|cluster| !is_stored(cluster)),
        directory,
    )
}

/// `epochs` are in descending order.
fn save_epochs<'a>(
    epochs: impl Iterator<Item = &'a Cluster>,
    directory: &dyn Disk,
) -> std::io::Result<()> {
    directory.create_directory()?;
    let is_missing = |cluster: &&Cluster| {
        let file = cluster.get_file();
        read_file(directory, file.cluster_id, file.epoch).as_ref() != Some(file)
    };
    for cluster in Vec::from_iter(epochs.filter(is_missing)).into_iter().rev() {
        let (cluster_id, epoch) = (cluster.get_file().cluster_id, cluster.get_epoch());
        let [name, _] = get_file_names(cluster_id, epoch);
        if let Some(other) = read_toml(directory, &name)
            && other.cluster_id != cluster_id
        {
            let [_, other_name] = get_file_names(other.cluster_id, epoch);
            directory.replace_shared_file(&other_name, other.to_toml().as_bytes())?;
        }
        directory.replace_shared_file(&name, cluster.to_toml().as_bytes())?;
    }
    Ok(())
}

/// A file moves to the second name when another cluster's file takes the first.
fn get_file_names(cluster_id: Hash, epoch: u64) -> [String; 2] {
    [
        format!("epoch-{epoch}.toml"),
        format!("{cluster_id}.epoch-{epoch}.toml"),
    ]
}

fn read_toml(directory: &dyn Disk, name: &str) -> Option<ClusterFile> {
    let text = String::from_utf8(directory.read_file(name).ok()?).ok()?;
    ClusterFile::from_toml(text.trim_start_matches('\u{feff}')).ok()
}

/// The Python client of release 0.4.0 and earlier stored the canonical bytes.
fn read_file(directory: &dyn Disk, cluster_id: Hash, epoch: u64) -> Option<ClusterFile> {
    let names = get_file_names(cluster_id, epoch);
    let read_borsh = |name: &String| {
        borsh::from_slice(&directory.read_file(&name.replace(".toml", ".borsh")).ok()?).ok()
    };
    (names.iter().filter_map(|name| read_toml(directory, name)))
        .chain(names.iter().filter_map(read_borsh))
        .find(|file| file.cluster_id == cluster_id)
}

pub(crate) fn get_oldest_file(cluster: &Cluster) -> &ClusterFile {
    cluster.iter_epochs().last().unwrap_or(cluster).get_file()
}

/// `previous_hash` authenticates the files of earlier epochs.
fn is_predecessor(previous: &ClusterFile, file: &ClusterFile) -> bool {
    file.previous_hash == Some(previous.compute_hash())
}

/// Returns `cluster` with the `earlier` files, newest first, unless they do not extend its history.
fn link_predecessors(cluster: &Cluster, mut earlier: Vec<ClusterFile>) -> Option<Cluster> {
    let oldest = Cluster::new(earlier.pop()?).ok()?;
    let known = cluster.iter_epochs().map(|epoch| epoch.get_file().clone());
    (Vec::from_iter(known.chain(earlier)).into_iter().rev()).try_fold(oldest, |previous, file| {
        Arc::new(previous).build_successor(file).ok()
    })
}

#[cfg(test)]
mod tests {
    use curlew_types::genesis::{Spec, generate_cluster};

    use super::*;

    #[tokio::test]
    async fn refuse_unsigned_file_before_decoding_its_keys() {
        let cluster = generate_cluster(&Spec::new(4), &mut rand::rng())
            .unwrap()
            .cluster;
        let mut file = cluster.get_file().clone();
        (file.epoch, file.previous_hash) = (2, Some(cluster.get_hash()));
        file.nodes[3].vote_key.0.fill(0xff);
        let error = ConfigurationHistory::new(cluster.into())
            .add_file(file)
            .await
            .unwrap_err();
        assert!(error.to_string().contains("signatures"), "{error}");
    }

    #[tokio::test]
    async fn keep_configured_addresses_and_pinned_node_after_key_rotation() {
        let authority = curlew_rpc::tls::ClientAuthority::generate().unwrap();
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let mut file = generated.cluster.get_file().clone();
        (file.epoch, file.previous_hash) = (2, Some(generated.cluster.get_hash()));
        let other = generate_cluster(&Spec::new(4), &mut rand::rng())
            .unwrap()
            .cluster;
        file.nodes[1].identity_key = other.get_node(1).identity_key;
        file.add_signature(&generated.administrator_keys[0]);
        let addresses = Vec::from_iter((1..5).map(|port| ([127, 0, 0, 9], port).into()));
        let credential = authority.issue_credential("client").unwrap();
        let connector = crate::Connector::new(
            generated.cluster.into(),
            credential,
            Some(addresses.clone()),
        );
        let connector = connector.unwrap().with_pinned_node(1).unwrap();
        connector.get_history().add_file(file).await.unwrap();
        let newest = connector.to_newest_epoch();
        assert_eq!(newest.get_node_addresses(), addresses);
        assert_eq!(newest.get_nodes(), connector.get_nodes());
    }

    #[tokio::test]
    async fn keep_configured_address_that_one_epoch_lacks() {
        let authority = curlew_rpc::tls::ClientAuthority::generate().unwrap();
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let api_address = generated.cluster.get_node(1).api_address;
        let addresses = Vec::from_iter((1..5).map(|port| ([127, 0, 0, 9], port).into()));
        let credential = authority.issue_credential("client").unwrap();
        let cluster = generated.cluster.into();
        let mut connector =
            crate::Connector::new(cluster, credential, Some(addresses.clone())).unwrap();
        for api_address in [([127, 0, 0, 8], 1).into(), api_address] {
            let cluster = connector.get_cluster();
            let mut file = cluster.get_file().clone();
            (file.epoch, file.previous_hash) = (file.epoch + 1, Some(cluster.get_hash()));
            file.nodes[1].api_address = api_address;
            file.add_signature(&generated.administrator_keys[0]);
            connector.get_history().add_file(file).await.unwrap();
            connector = connector.to_newest_epoch();
        }
        assert_eq!(connector.get_node_addresses(), addresses);
    }

    #[test]
    fn keep_files_of_two_clusters_in_one_directory() {
        let directory = tempfile::tempdir().unwrap();
        let chains = [(); 2].map(|()| build_two_epochs());
        for _ in 0..2 {
            for (_, second) in &chains {
                save_files(second, &*FileDisk::share(directory.path())).unwrap();
            }
            for (first, second) in &chains {
                let newest =
                    ConfigurationHistory::load(first.clone(), directory.path()).get_newest();
                assert_eq!(newest.get_hash(), second.get_hash());
            }
        }
    }

    fn build_two_epochs() -> (Cluster, Cluster) {
        let generated = generate_cluster(&Spec::new(4), &mut rand::rng()).unwrap();
        let first = generated.cluster;
        let mut file = first.get_file().clone();
        (file.epoch, file.previous_hash) = (2, Some(first.get_hash()));
        file.add_signature(&generated.administrator_keys[0]);
        (
            first.clone(),
            Arc::new(first).build_successor(file).unwrap(),
        )
    }

    #[test]
    fn keep_saved_files_after_each_disk_failure() {
        let (first, second) = build_two_epochs();
        curlew_test_disk::inject_each_failure(4, |disk, start_countdown| {
            start_countdown();
            let result = save_files(&second, &**disk);
            disk.set_failure_countdown(None);
            disk.lose_power();
            for name in disk.list_files().unwrap() {
                let is_intact = read_toml(&**disk, &name).is_some();
                assert!(is_intact || name.ends_with(".tmp"), "{name} is torn");
            }
            if result.is_err() {
                save_files(&second, &**disk).unwrap();
            }
            let history = ConfigurationHistory::load_disk(first.clone(), &(disk.clone() as _));
            assert_eq!(history.get_newest().get_hash(), second.get_hash());
        });
    }
}
