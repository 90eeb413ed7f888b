//! `curlew admin assemble`.

use std::path::PathBuf;

use clap::Args;
use curlew_admin::{Collection, PlanOptions};
use curlew_client::ClientConfig;
use curlew_storage::files;

use super::check::describe_cluster;
use super::{Report, check_absent};
use crate::GlobalOptions;

#[derive(Args)]
pub struct AssembleArguments {
    /// Lists the nodes, operators, administrators and authorities; its paths are relative to it
    specification: PathBuf,
    /// The cluster file to create
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Plan the next epoch of the cluster that --config names, instead of creating a cluster
    #[arg(long)]
    next_epoch: bool,
    /// For a forced recovery: drop all tombstones, and expire the requests in flight
    #[arg(long, requires = "next_epoch")]
    collect_tombstones: bool,
    /// 2 adds discard routes, weights and operator policy, and 3 origins; upgrade every node, relay and client first
    /// [default: 3, or the current epoch's with --next-epoch]
    #[arg(long, value_name = "N")]
    format_version: Option<u32>,
}

pub(super) fn assemble_cluster(
    arguments: &AssembleArguments,
    options: &GlobalOptions,
) -> anyhow::Result<Report> {
    check_absent(&arguments.output)?;
    let current = if arguments.next_epoch {
        Some(ClientConfig::load(options.get_config_path()?)?.load_cluster()?)
    } else {
        None
    };
    let file = curlew_admin::assemble_cluster(
        &arguments.specification,
        current.as_ref(),
        &PlanOptions {
            collection: arguments.collect_tombstones.then_some(Collection::Complete),
            format_version: arguments.format_version,
        },
    )?;
    files::write_new(&arguments.output, file.to_toml())?;
    Ok(describe_cluster(
        &format!("wrote {}", arguments.output.display()),
        &file,
    ))
}
