//! `curlew admin sign`.

use std::io;
use std::path::{Path, PathBuf};

use clap::Args;
use curlew_client::files;
use curlew_types::ClusterFile;
use serde_json::json;

use super::administrator::Administrator;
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
}

pub(super) fn sign_file(arguments: &SignArguments) -> anyhow::Result<Report> {
    let administrator = Administrator::load(&arguments.key)?;
    let public_key = administrator.key.get_public_key();
    let is_piped = arguments.file == Path::new("-");
    let mut file = if is_piped {
        ClusterFile::from_toml(&io::read_to_string(io::stdin())?).map_err(build_input_error)?
    } else {
        files::parse_file("cluster file", &arguments.file, ClusterFile::from_toml)?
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
