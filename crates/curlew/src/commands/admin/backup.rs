//! `curlew admin backup` and `restore`. A backup is one certified view, so it verifies itself.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use curlew_client::files;
use curlew_node::NodeConfig;
use curlew_table::{Delta, Table};
use curlew_types::frame::{FileFormat, Framing};
use curlew_types::{Cluster, View, WireCertificate, encode_borsh, verify_certificate};
use serde_json::json;

use super::{Report, build_input_error, check_absent};
use crate::commands::block_on;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

const FORMAT: FileFormat = FileFormat {
    name: "backup",
    magic: *b"CURLEWBK",
    version: 1,
};
/// Bounds the memory that a backup can take before its root is checked.
const MAX_RECORD_COUNT: usize = 100_000_000;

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
    let records = view.get_table().diff(&Table::default()).encode();
    let frame = Framing::PACKED.encode(&encode_borsh(&(view.get_certificate(), records)));
    files::write_atomically(&arguments.file, [FORMAT.encode_header(), frame].concat())?;
    Ok(describe_view("saved", &view))
}

/// Reads and verifies a backup of `cluster`'s epoch.
pub(super) fn read_backup(path: &Path, cluster: &Cluster) -> anyhow::Result<View> {
    let bytes = std::fs::read(path)
        .map_err(|error| build_input_error(files::add_path(error, "read", path)))?;
    let decode = || {
        let scan = Framing::PACKED.scan(FORMAT.strip_header(&bytes)?);
        let payload = scan
            .payloads
            .first()
            .context("it is truncated or has an invalid checksum")?;
        let (wire, records): (WireCertificate, Vec<u8>) = borsh::from_slice(payload)?;
        let certificate = verify_certificate(wire, cluster)
            .with_context(|| format!("expected a view of epoch {}", cluster.get_epoch()))?;
        let table = Table::default().join_delta(&Delta::decode(&records, MAX_RECORD_COUNT)?);
        anyhow::Ok(View::new(certificate, table)?)
    };
    decode().map_err(|error| {
        Failure::VerificationFailed
            .with_message(error.context(format!("backup {}", path.display())))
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
