//! `curlew admin backup` and `restore`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use curlew_admin::read_backup;
use curlew_node::NodeConfig;
use curlew_storage::files;
use curlew_types::View;
use curlew_types::backup::encode_backup;
use serde_json::json;

use super::{Report, check_absent};
use crate::commands::block_on;
use crate::commands::route::read_fresh;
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
    let view = block_on(async {
        Ok(match options.node {
            None => read_fresh(&client, client.read_view()).await.context(
                "cannot confirm that the backup holds every saved update; \
                 --node INDEX saves that node's last view without a quorum",
            )?,
            Some(_) => client.read_view().await?,
        })
    })?;
    files::write_secret(&arguments.file, encode_backup(&view))?;
    Ok(describe_view("saved", &view))
}

pub(super) fn restore_backup(
    arguments: &BackupArguments,
    config_path: &Path,
) -> anyhow::Result<Report> {
    let config = NodeConfig::load(config_path)?;
    let cluster = config.load_history()?.get_newest();
    let view = read_backup(&arguments.file, &cluster)?;
    curlew_node::restore_directory(&config.data_directory, &cluster, view.clone())?;
    Ok(describe_view("restored", &view))
}
