//! What an administrator checks before signing a cluster file.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_types::{ClusterFile, Hash, verify_starting_root};

use crate::{Administrator, build_input_error};

/// On standard input, separates the cluster file from the proof of its `starting_root`.
pub const PROOF_SEPARATOR: u8 = 0;

pub fn get_proof_path(cluster_file: &Path) -> PathBuf {
    cluster_file.with_added_extension("proof")
}

/// Returns the proof that `change-epoch` has stored beside `cluster_file`, or no bytes.
pub fn read_proof(cluster_file: &Path) -> io::Result<Vec<u8>> {
    let path = get_proof_path(cluster_file);
    match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result.map_err(|error| files::add_path(error, "read", &path)),
    }
}

/// Reads the cluster file and proof that the coordinator sends to a signer command.
pub fn read_signer_input(mut reader: impl Read) -> anyhow::Result<(ClusterFile, Vec<u8>)> {
    let mut input = Vec::new();
    reader.read_to_end(&mut input)?;
    let mut parts = input.splitn(2, |&byte| byte == PROOF_SEPARATOR);
    let [text, proof] = [(); 2].map(|()| parts.next().unwrap_or_default());
    Ok((
        ClusterFile::from_toml(str::from_utf8(text)?)?,
        proof.to_vec(),
    ))
}

/// Signs `file` if it is valid, derives from the plan in `plan_file`, and has a `starting_root`
/// that `proof` justifies. `is_forced` skips the last check. With a plan, `proof` is the hash of
/// the cluster file that the coordinator resumes, or empty.
pub fn check_and_sign_file(
    administrator: &Administrator,
    file: &mut ClusterFile,
    proof: &[u8],
    plan_file: Option<&Path>,
    is_forced: bool,
) -> anyhow::Result<()> {
    let public_key = administrator.key.get_public_key();
    file.check_contents().map_err(build_input_error)?;
    if let Some(path) = plan_file {
        let plan = files::parse_file("--plan", path, ClusterFile::from_toml)?;
        let [actual, expected] = [&*file, &plan].map(|file| file.to_plan().compute_hash());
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
    // A key that will refuse the cluster file does so before any node is sealed.
    if is_seal && plan_file.is_some() {
        let _lock = administrator.lock_for_change()?;
        administrator.check_record(file, proof.try_into().ok().map(Hash))?;
    }
    if !is_seal && !is_forced {
        verify_starting_root(file, proof).map_err(|error| {
            build_input_error(format!(
                "starting_root has no valid proof, which only --force allows: {error}"
            ))
        })?;
    }
    administrator.sign_file(file)
}
