//! `curlew admin`: keys, cluster files, credentials and epoch changes.

mod backup;
mod changes;
mod check;
mod cluster_file;
mod epoch;
mod keys;
mod sign;

use std::path::Path;

use clap::Subcommand;
use curlew_admin::build_input_error;
use serde_json::Value;

use crate::{GlobalOptions, output};

#[derive(Subcommand)]
pub enum AdminCommand {
    /// Generate a secret key file and its public FILE.pub, on the host that will use the key
    #[command(subcommand)]
    GenerateKey(keys::KeyKind),
    /// Issue the credential with which a client or an edge relay connects
    IssueCredential(keys::CredentialArguments),
    /// Build an unsigned cluster file from a specification and public keys
    Assemble(cluster_file::AssembleArguments),
    /// Add one administrator's signature to a cluster file
    Sign(sign::SignArguments),
    /// Create the data directory of a new cluster's node; --config names the node's configuration
    InitNode,
    /// Check a cluster file or a configuration, or print a plan's hash and changes
    Check(check::CheckArguments),
    /// Move the cluster that --config names to a planned epoch; run it again after an interruption
    ChangeEpoch(epoch::ChangeEpochArguments),
    #[command(flatten)]
    Change(changes::ChangeCommand),
    /// Save a certified view of the cluster that --config names
    Backup(backup::BackupArguments),
    /// Fill a node's empty data directory from a backup; --config names the node's configuration
    Restore(backup::BackupArguments),
}

/// The result of a subcommand, as text and as JSON.
struct Report {
    text: String,
    fields: Value,
}

pub fn run_admin(command: AdminCommand, options: &GlobalOptions) -> anyhow::Result<()> {
    let report = match command {
        AdminCommand::GenerateKey(kind) => keys::generate_key(kind),
        AdminCommand::IssueCredential(arguments) => keys::issue_credential(&arguments),
        AdminCommand::Assemble(arguments) => cluster_file::assemble_cluster(&arguments, options),
        AdminCommand::Sign(arguments) => sign::sign_file(&arguments),
        AdminCommand::InitNode => check::initialize_node(options.get_config_path()?),
        AdminCommand::ChangeEpoch(arguments) => epoch::change_epoch(&arguments, options),
        AdminCommand::Change(command) => changes::run_change(command, options),
        AdminCommand::Backup(arguments) => backup::write_backup(&arguments, options),
        AdminCommand::Restore(arguments) => {
            backup::restore_backup(&arguments, options.get_config_path()?)
        }
        AdminCommand::Check(arguments) => check::check_file(&arguments, options),
    };
    let report = report.map_err(|error| match error.downcast() {
        Ok(error) => super::node::convert_error(error),
        Err(error) => error,
    })?;
    output::print_result(report.text, &report.fields, options.json)
}

/// A key or a signed cluster file cannot be recreated, so no subcommand overwrites one.
fn check_absent(path: &Path) -> anyhow::Result<()> {
    match path.symlink_metadata() {
        Ok(_) => Err(build_input_error(format!(
            "{} exists already, expected a new file",
            path.display()
        ))),
        Err(_) => Ok(()),
    }
}
