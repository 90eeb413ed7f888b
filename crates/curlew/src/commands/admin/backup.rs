//! `curlew admin backup` and `restore`.

use std::path::{Path, PathBuf};

use clap::Args;
use curlew_client::files;
use curlew_node::NodeConfig;
use curlew_types::backup::{decode_backup, encode_backup};
use curlew_types::{Cluster, View};
use serde_json::json;

use super::{Report, build_input_error, check_absent};
use crate::commands::block_on;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

#[derive(Args)]
pub struct BackupArguments {
    /// The backup file
    file: PathBuf,
}

fn describe_view(action: &str, view: &View) -> Report {
    let (route_count, certificate) = (view.get_table().get_route_count(), view.get_certificate());
    Report {
        text: format!(
            "{action} {route_count} routes from {}",
            output::format_certificate(certificate)
        ),
        fields: output::add_certificate(json!({ "route_count": route_count }), certificate),
    }
}

pub(super) fn write_backup(
    arguments: &BackupArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    check_absent(&arguments.file)?;
    let (client, _) = options.open_client()?;
    let view = block_on(async { Ok(client.read_view().await?) })?;
    files::write_secret(&arguments.file, encode_backup(&view))?;
    Ok(describe_view("saved", &view))
}

/// Reads and verifies a backup of `cluster`'s epoch.
pub(super) fn read_backup(path: &Path, cluster: &Cluster) -> anyhow::Result<View> {
    let bytes = std::fs::read(path)
        .map_err(|error| build_input_error(files::add_path(error, "read", path)))?;
    decode_backup(&bytes, cluster).map_err(|error| {
        Failure::VerificationFailed.with_message(format!(
            "{} is not a valid backup of epoch {}: {error}",
            path.display(),
            cluster.get_epoch()
        ))
    })
}

pub(super) fn restore_backup(
    arguments: &BackupArguments,
    config_path: &Path,
) -> anyhow::Result<Report> {
    let config = NodeConfig::load(config_path)?;
    let cluster = config.load_chain()?.get_newest();
    let view = read_backup(&arguments.file, &cluster)?;
    curlew_node::restore_directory(&config.data_directory, &cluster, view.clone())?;
    Ok(describe_view("restored", &view))
}
