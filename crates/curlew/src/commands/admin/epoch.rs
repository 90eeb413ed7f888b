//! `curlew admin change-epoch`.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use curlew_admin::{EpochChange, EpochChangeOptions};
use serde_json::json;

use super::Report;
use super::check::describe_cluster;
use crate::commands::block_on;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct ChangeEpochArguments {
    /// The plan from `assemble --next-epoch`; it is replaced with the signed cluster file
    plan: PathBuf,
    /// An administrator key on this host; at least one must be of the current epoch
    #[arg(long = "key", value_name = "FILE", required = true)]
    keys: Vec<PathBuf>,
    #[command(flatten)]
    signers: SignerArguments,
    /// Disaster recovery: continue without a quorum of the current epoch. This can lose saved updates
    #[arg(long)]
    force: bool,
    /// With --force, start from this backup of the current epoch, because no node serves a view
    #[arg(long, value_name = "FILE", requires = "force")]
    backup: Option<PathBuf>,
}

/// What every command that changes the epoch takes beside its local keys.
#[derive(Args)]
pub struct SignerArguments {
    /// A command that signs elsewhere, such as "ssh HOST curlew admin sign - --key FILE --plan FILE"
    #[arg(long = "signer", value_name = "COMMAND")]
    signers: Vec<String>,
    /// How long each step waits for its nodes
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_s: u64,
}

impl SignerArguments {
    pub(super) fn build_options(&self, plan_file: PathBuf, keys: &[PathBuf]) -> EpochChangeOptions {
        EpochChangeOptions {
            plan_file,
            key_files: keys.to_vec(),
            signer_commands: self.signers.clone(),
            timeout: Duration::from_secs(self.timeout_s),
            is_forced: false,
            backup_file: None,
            report_progress: output::print_notice,
        }
    }
}

pub(super) fn change_epoch(
    arguments: &ChangeEpochArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    let change = EpochChange::open(EpochChangeOptions {
        is_forced: arguments.force,
        backup_file: arguments.backup.clone(),
        ..(arguments.signers).build_options(arguments.plan.clone(), &arguments.keys)
    })?;
    let (client, _) = options.open_client()?;
    let (file, height) = block_on(change.run(&client))?;
    let mut report = describe_cluster("started", &file);
    output::merge_fields(&mut report.fields, json!({ "height": height }));
    Ok(report)
}
