//! A routine change as one step: edit the specification, assemble its plan, and change the epoch.
//!
//! The specification is written last, so it always describes an epoch that has begun. Until then
//! the only state is the plan, which a rerun resumes if it describes the same change.

mod edit;

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use curlew_client::Client;
use curlew_storage::files;
use curlew_types::{Cluster, ClusterFile, FileChange};
use toml_edit::DocumentMut;

use self::edit::{EditScope, Editor};
pub use self::edit::{NodeSection, OperatorSection, OriginSection, SpecificationEdit};
use crate::assemble::{PlanOptions, assemble_text};
use crate::sign::get_proof_path;
use crate::{EpochChange, EpochChangeOptions, build_input_error, check_credential};

/// Beside the specification.
const PLAN_FILE_NAME: &str = "pending-plan.toml";

/// What one epoch change does.
#[derive(Clone, Debug, Default)]
pub struct ChangeRequest {
    pub edit: Option<SpecificationEdit>,
    pub options: PlanOptions,
}

/// A checked change that has written nothing yet. It locks the specification.
pub struct PlannedChange {
    specification_file: PathBuf,
    edited_text: String,
    /// `None` if the cluster has the change already.
    plan: Option<ClusterFile>,
    is_resumed: bool,
    differences: Vec<FileChange>,
    _lock: File,
}

/// Asks the nodes for all cluster files that `client` lacks.
pub async fn fetch_newest_cluster(client: &Client) -> std::sync::Arc<Cluster> {
    // Without an answer, the epoch change reports the cause, or finds that the plan is outdated.
    client.read_certificate().await.ok();
    client.get_connector().complete_history().await;
    client.get_connector().get_history().get_newest()
}

pub fn get_plan_path(specification_file: &Path) -> PathBuf {
    specification_file.with_file_name(PLAN_FILE_NAME)
}

/// Returns the plan or cluster file of an earlier run, unless another change has taken its epoch.
pub fn read_pending_plan(
    specification_file: &Path,
    newest: &Cluster,
) -> anyhow::Result<Option<ClusterFile>> {
    let path = get_plan_path(specification_file);
    if !path.try_exists()? {
        return Ok(None);
    }
    let file = files::parse_file("plan", &path, ClusterFile::from_toml)?;
    let is_current =
        file.previous_hash == Some(newest.get_hash()) || file.compute_hash() == newest.get_hash();
    Ok(is_current.then_some(file))
}

impl PlannedChange {
    /// Fails if the specification differs from `newest` in anything but `request`.
    pub fn new(
        specification_file: &Path,
        request: &ChangeRequest,
        newest: &Cluster,
    ) -> anyhow::Result<Self> {
        let path = specification_file;
        let lock = File::open(path)
            .map_err(|error| build_input_error(files::add_path(error, "open", path)))?;
        lock.try_lock()
            .with_context(|| format!("another process is using {}", path.display()))?;
        let mut document = files::parse_file("--specification", path, str::parse::<DocumentMut>)?;
        let directory = files::get_parent_directory(path);
        let mut editor = Editor {
            document: &mut document,
            directory,
            cluster: newest,
        };
        let scope = (request.edit.iter().map(|edit| editor.apply_edit(edit)))
            .next()
            .unwrap_or(Ok(EditScope::default()))
            .map_err(build_input_error)?;
        let edited_text = document.to_string();
        let assemble = |base| assemble_text(&edited_text, directory, Some(base), &request.options);

        let mut resumed = None;
        if let Some(pending) = read_pending_plan(path, newest)? {
            let base = newest.select_epoch_number(pending.epoch - 1);
            if assemble(base).is_ok_and(|plan| plan.list_changes(&pending.to_plan()).is_empty()) {
                resumed = Some((pending, base));
            } else if !pending.is_plan() && pending.epoch > newest.get_epoch() {
                return Err(build_input_error(format!(
                    "{} holds another change, which has sealed the nodes: run its command again, or `curlew admin change-epoch` on that file",
                    get_plan_path(path).display()
                )));
            }
        }
        let is_resumed = resumed.is_some();
        let (plan, base) = resumed.map_or_else(|| anyhow::Ok((assemble(newest)?, newest)), Ok)?;
        let differences = plan.list_changes(base.get_file());
        let is_expected = |change: &&FileChange| {
            scope.contains_change(change)
                || request.options.contains_change(change)
                // A release may raise the default.
                || (change.field == "max_entry_count"
                    && !document.contains_key("max_entry_count")
                    && plan.max_entry_count > base.get_file().max_entry_count)
        };
        if let Some(change) = differences.iter().find(|change| !is_expected(change)) {
            return Err(build_input_error(format!(
                "{} also differs from epoch {} in this: {change}; correct it, or apply it with `curlew admin assemble --next-epoch` and `change-epoch`",
                path.display(),
                base.get_epoch()
            )));
        }
        let is_requested =
            |change| scope.contains_change(change) || request.options.contains_change(change);
        let is_needed =
            is_resumed || request.edit.is_none() || differences.iter().any(is_requested);
        Ok(Self {
            specification_file: path.to_owned(),
            edited_text,
            plan: is_needed.then_some(plan),
            is_resumed,
            differences: if is_needed { differences } else { Vec::new() },
            _lock: lock,
        })
    }

    /// Returns `None` if the cluster has the change already.
    pub fn get_plan(&self) -> Option<&ClusterFile> {
        self.plan.as_ref()
    }

    pub fn get_differences(&self) -> &[FileChange] {
        &self.differences
    }

    /// Fails if the change would lock out `client`, which has to complete it.
    pub fn check_client(&self, client: &Client) -> anyhow::Result<()> {
        let credential = client.get_connector().get_credential();
        (self.plan.iter()).try_for_each(|plan| check_credential(credential, plan))
    }

    /// Writes the plan for the review of other administrators. A later run resumes it.
    pub fn write_plan(&self) -> anyhow::Result<()> {
        if let Some(plan) = self.plan.as_ref().filter(|_| !self.is_resumed) {
            let path = get_plan_path(&self.specification_file);
            remove_proof(&path)?;
            files::write_atomically(&path, plan.to_toml())?;
        }
        Ok(())
    }

    /// Changes the epoch if needed, and writes the specification. Returns the new cluster file,
    /// which is also stored beside the specification. `options.plan_file` must be [`get_plan_path`].
    pub async fn apply(
        self,
        client: &Client,
        options: EpochChangeOptions,
    ) -> anyhow::Result<Option<ClusterFile>> {
        self.write_plan()?;
        let plan_path = options.plan_file.clone();
        let file = match self.plan {
            Some(_) => Some(EpochChange::open(options)?.run(client).await?.0),
            None => None,
        };
        files::write_atomically(&self.specification_file.canonicalize()?, &self.edited_text)?;
        if let Some(file) = &file {
            let signed_path = plan_path.with_file_name(format!("epoch-{}.toml", file.epoch));
            files::write_atomically(&signed_path, file.to_toml())?;
            std::fs::remove_file(&plan_path)
                .map_err(|error| files::add_path(error, "remove", &plan_path))?;
            remove_proof(&plan_path)?;
        }
        Ok(file)
    }
}

fn remove_proof(plan_path: &Path) -> std::io::Result<()> {
    let path = get_proof_path(plan_path);
    match std::fs::remove_file(&path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(|error| files::add_path(error, "remove", &path)),
    }
}
