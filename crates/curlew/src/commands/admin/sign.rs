//! `curlew admin sign`.

use std::io;
use std::path::{Path, PathBuf};

use clap::Args;
use curlew_admin::{
    Administrator, SignerInput, check_and_sign_file, encode_reservation, read_proof,
    read_signer_input,
};
use curlew_storage::files;
use curlew_types::ClusterFile;
use serde_json::json;

use super::check::describe_cluster;
use super::{Report, build_input_error};

#[derive(Args)]
pub struct SignArguments {
    /// The cluster file, which is signed in place; `-` signs standard input to standard output
    file: PathBuf,
    /// The secret file from `generate-key administrator`
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// Sign only this reviewed plan of an epoch change, or a cluster file derived from it; required with `-`
    #[arg(long, value_name = "FILE", required_if_eq("file", "-"))]
    plan: Option<PathBuf>,
    /// Disaster recovery: sign without a proof of starting_root, so the coordinator alone chooses the table
    #[arg(long)]
    force: bool,
}

pub(super) fn sign_file(arguments: &SignArguments) -> anyhow::Result<Report> {
    let administrator = Administrator::load(&arguments.key)?;
    let is_piped = arguments.file == Path::new("-");
    let input = if is_piped {
        read_signer_input(io::stdin()).map_err(build_input_error)?
    } else {
        SignerInput {
            file: files::parse_file("cluster file", &arguments.file, ClusterFile::from_toml)?,
            proof: read_proof(&arguments.file)?,
            run_number: None,
        }
    };
    let file = check_and_sign_file(
        &administrator,
        input,
        arguments.plan.as_deref(),
        arguments.force,
    )
    .inspect_err(|error| _ = encode_reservation(error).map(crate::output::print_line))?;
    if is_piped {
        return Ok(Report {
            text: file.to_toml(),
            fields: json!({ "cluster_file": file.to_toml() }),
        });
    }
    files::write_atomically(&arguments.file, file.to_toml())?;
    Ok(describe_cluster("signed", &file))
}
