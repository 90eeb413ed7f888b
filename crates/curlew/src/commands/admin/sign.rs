//! `curlew admin sign`.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use clap::Args;
use curlew_client::files;
use curlew_types::{ClusterFile, verify_starting_root};
use serde_json::json;

use super::administrator::Administrator;
use super::check::describe_cluster;
use super::{Report, build_input_error};

/// On standard input, separates the cluster file from the proof of its `starting_root`.
pub(super) const PROOF_SEPARATOR: u8 = 0;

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

pub(super) fn get_proof_path(cluster_file: &Path) -> PathBuf {
    cluster_file.with_added_extension("proof")
}

/// Returns the proof that `change-epoch` has stored beside `cluster_file`, or no bytes.
pub(super) fn read_proof(cluster_file: &Path) -> io::Result<Vec<u8>> {
    let path = get_proof_path(cluster_file);
    match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map_err(|error| files::add_path(error, "read", &path)),
    }
}

fn read_piped_input() -> anyhow::Result<(ClusterFile, Vec<u8>)> {
    let mut input = Vec::new();
    io::stdin().read_to_end(&mut input)?;
    let mut parts = input.splitn(2, |&byte| byte == PROOF_SEPARATOR);
    let [text, proof] = [(); 2].map(|()| parts.next().unwrap_or_default());
    Ok((
        ClusterFile::from_toml(str::from_utf8(text)?)?,
        proof.to_vec(),
    ))
}

pub(super) fn sign_file(arguments: &SignArguments) -> anyhow::Result<Report> {
    let administrator = Administrator::load(&arguments.key)?;
    let public_key = administrator.key.get_public_key();
    let is_piped = arguments.file == Path::new("-");
    let (mut file, proof) = if is_piped {
        read_piped_input().map_err(build_input_error)?
    } else {
        let file = files::parse_file("cluster file", &arguments.file, ClusterFile::from_toml)?;
        (file, read_proof(&arguments.file)?)
    };
    file.check_contents().map_err(build_input_error)?;
    if let Some(path) = &arguments.plan {
        let plan = files::parse_file("--plan", path, ClusterFile::from_toml)?;
        let [actual, expected] = [&file, &plan].map(|file| file.to_plan().compute_hash());
        if actual != expected {
            return Err(build_input_error(format!(
                "the file's plan hash is {actual}, expected {expected} from --plan"
            )));
        }
    }
    // In a later epoch the previous file's administrators sign too.
    if file.epoch == 1 && !file.administrator_keys.contains(&public_key) {
        return Err(build_input_error(format!(
            "--key has public key {public_key}, expected one of administrator_keys"
        )));
    }
    let is_seal = file.is_plan() && file.epoch > 1;
    if !is_seal && !arguments.force {
        verify_starting_root(&file, &proof).map_err(|error| {
            build_input_error(format!(
                "starting_root has no valid proof, which only --force allows: {error}"
            ))
        })?;
    }
    administrator.sign_file(&mut file)?;
    if is_piped {
        return Ok(Report {
            text: file.to_toml(),
            fields: json!({ "cluster_file": file.to_toml() }),
        });
    }
    files::write_atomically(&arguments.file, file.to_toml())?;
    Ok(describe_cluster("signed", &file))
}
