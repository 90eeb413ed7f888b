//! The chain of signed cluster files (`docs/protocol.md` section 10): stored, fetched and served.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::proto::cluster_files_server::ClusterFiles;
use curlew_rpc::proto::{
    AddClusterFileRequest, AddClusterFileResponse, GetClusterFileRequest, GetClusterFileResponse,
};
use curlew_rpc::transport::Channel;
use curlew_storage::files;
use curlew_types::{Cluster, ClusterFile, encode_borsh};
use parking_lot::Mutex;
use tokio::sync::watch;
use tonic::{Request, Response, Status};

use crate::client::certificates::run_computation;
use crate::storage_warning::StorageWarning;
use crate::{Error, Result};

/// The newest epoch that a process has verified. Clones share it.
#[derive(Clone, Debug)]
pub struct ClusterChain {
    newest: watch::Sender<Arc<Cluster>>,
    /// Locked while a file is added.
    directory: Arc<Mutex<Option<PathBuf>>>,
    /// Set if a failure to store a file is only a warning.
    cache_warning: Arc<OnceLock<StorageWarning>>,
}

impl ClusterChain {
    /// Starts a chain that is kept in memory only.
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            newest: watch::Sender::new(cluster),
            directory: Arc::default(),
            cache_warning: Arc::default(),
        }
    }

    /// Extends `trusted` with the earlier and later files in `directory`. The chain ends at a file
    /// that is missing or invalid, which a later fetch replaces.
    pub fn load(trusted: Cluster, directory: &Path) -> Self {
        let mut newest = link_predecessors(trusted, directory);
        while let Some(file) = read_file(directory, newest.get_epoch() + 1)
            && let Ok(next) = newest.build_successor(file)
        {
            newest = Arc::new(next);
        }
        let chain = Self::new(newest);
        *chain.directory.lock() = Some(directory.to_owned());
        chain
    }

    /// Lets the chain advance while its files cannot be stored. For a process that can fetch them
    /// again, since it needs the nodes after a restart anyway.
    pub fn use_directory_as_cache(&self) {
        self.cache_warning.get_or_init(StorageWarning::default);
    }

    pub fn get_newest(&self) -> Arc<Cluster> {
        self.newest.borrow().clone()
    }

    pub async fn wait_for_epoch_after(&self, epoch: u64) {
        let mut clusters = self.newest.subscribe();
        // `self` holds a sender, so the channel stays open.
        clusters
            .wait_for(|cluster| cluster.get_epoch() > epoch)
            .await
            .ok();
    }

    /// Verifies `file` as the next epoch's and stores it durably. A file in the chain is accepted again.
    pub async fn add_file(&self, file: ClusterFile) -> Result<()> {
        let chain = self.clone();
        run_computation(move || {
            let directory = chain.directory.lock();
            let (current, hash) = (chain.get_newest(), file.compute_hash());
            if current.select_epoch(hash).get_hash() == hash {
                return Ok(());
            }
            let next = (current.build_successor(file))
                .map_err(|error| Error::VerificationFailed(error.to_string()))?;
            if let Some(directory) = &*directory
                && let Err(error) = save_files(&next, directory)
            {
                let Some(warning) = chain.cache_warning.get() else {
                    return Err(error.into());
                };
                warning.report_error(&error, "the next start fetches this cluster file again");
            }
            chain.newest.send_replace(Arc::new(next));
            Ok(())
        })
        .await
    }

    /// Adds the later files that the server at `channel` holds.
    pub async fn fetch_files(&self, channel: Channel) -> Result<(), Status> {
        let mut client = ClusterFilesClient::new(channel);
        loop {
            let epoch = self.get_newest().get_epoch() + 1;
            let response = client
                .get_cluster_file(GetClusterFileRequest { epoch })
                .await?;
            let bytes = response.into_inner().cluster_file;
            if !bytes.is_empty() {
                self.add_bytes(&bytes).await?;
            }
            if self.get_newest().get_epoch() < epoch {
                return Ok(());
            }
        }
    }

    async fn add_bytes(&self, bytes: &[u8]) -> Result<(), Status> {
        let file = borsh::from_slice(bytes).map_err(|error| {
            Status::invalid_argument(format!("cluster_file is malformed: {error}"))
        })?;
        (self.add_file(file).await).map_err(|error| Status::failed_precondition(error.to_string()))
    }
}

#[tonic::async_trait]
impl ClusterFiles for ClusterChain {
    async fn get_cluster_file(
        &self,
        request: Request<GetClusterFileRequest>,
    ) -> Result<Response<GetClusterFileResponse>, Status> {
        let newest = self.get_newest();
        let cluster = newest
            .iter_epochs()
            .find(|cluster| cluster.get_epoch() == request.get_ref().epoch);
        let bytes = cluster.map(|cluster| encode_borsh(cluster.get_file()));
        Ok(Response::new(GetClusterFileResponse {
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

/// Writes the files of `cluster`'s epochs that `directory` lacks, up to the first that it has.
pub fn save_files(cluster: &Cluster, directory: &Path) -> std::io::Result<()> {
    files::create_directory(directory)?;
    let is_missing = |cluster: &&Cluster| {
        read_file(directory, cluster.get_epoch()).as_ref() != Some(cluster.get_file())
    };
    let missing: Vec<_> = cluster.iter_epochs().take_while(is_missing).collect();
    for cluster in missing.into_iter().rev() {
        files::write_atomically(
            &get_file_path(directory, cluster.get_epoch()),
            cluster.to_toml(),
        )?;
    }
    Ok(())
}

fn get_file_path(directory: &Path, epoch: u64) -> PathBuf {
    directory.join(format!("epoch-{epoch}.toml"))
}

fn read_file(directory: &Path, epoch: u64) -> Option<ClusterFile> {
    ClusterFile::from_toml(&files::read_text(&get_file_path(directory, epoch)).ok()?).ok()
}

/// Earlier epochs verify old receipts and stored views. `previous_hash` authenticates their files.
fn link_predecessors(trusted: Cluster, directory: &Path) -> Arc<Cluster> {
    let read_previous = |file: &ClusterFile| {
        let previous_hash = file.previous_hash?;
        read_file(directory, file.epoch - 1)
            .filter(|previous| previous.compute_hash() == previous_hash)
    };
    let mut earlier: Vec<_> =
        std::iter::successors(read_previous(trusted.get_file()), read_previous).collect();
    let linked = earlier.pop().and_then(|oldest| {
        let mut later = earlier
            .into_iter()
            .rev()
            .chain([trusted.get_file().clone()]);
        later.try_fold(Cluster::new(oldest).ok()?, |previous, file| {
            Arc::new(previous).build_successor(file).ok()
        })
    });
    Arc::new(linked.unwrap_or(trusted))
}
