//! What an administrator checks before signing a cluster file.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use curlew_storage::files;
use curlew_types::{ClusterFile, Hash, verify_starting_root};

use crate::administrator::{Reservation, RunNumber};
use crate::{Administrator, build_input_error};

/// On standard input, separates the cluster file from the proof of its `starting_root`.
const PROOF_SEPARATOR: u8 = 0;
/// Starts the first line of standard input. It is a comment, so signers of earlier releases ignore it.
const RUN_NUMBER_PREFIX: &str = "# run_number = ";

/// What a key is asked to sign.
pub struct SignerInput {
    pub file: ClusterFile,
    /// With a plan, the hash of the cluster file that the coordinator resumes, or empty.
    pub proof: Vec<u8>,
    pub run_number: Option<RunNumber>,
}

pub(crate) fn encode_signer_input(
    file: &ClusterFile,
    proof: &[u8],
    run_number: RunNumber,
) -> Vec<u8> {
    let text = format!("{RUN_NUMBER_PREFIX}{run_number}\n{}", file.to_toml());
    [text.as_bytes(), &[PROOF_SEPARATOR], proof].concat()
}

/// Returns the line with which a signer tells the coordinator which run has caused `error`.
pub fn encode_reservation(error: &anyhow::Error) -> Option<String> {
    let Reservation(run_number) = error.downcast_ref()?;
    Some(format!("{RUN_NUMBER_PREFIX}{run_number}"))
}

pub(crate) fn decode_reservation(output: &[u8]) -> Option<RunNumber> {
    let line = str::from_utf8(output).ok()?.lines().next()?;
    line.strip_prefix(RUN_NUMBER_PREFIX)?.parse().ok()
}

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
pub fn read_signer_input(mut reader: impl Read) -> anyhow::Result<SignerInput> {
    let mut input = Vec::new();
    reader.read_to_end(&mut input)?;
    let mut parts = input.splitn(2, |&byte| byte == PROOF_SEPARATOR);
    let [text, proof] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let text = str::from_utf8(text)?;
    let run_number = (text.lines().next()).and_then(|line| line.strip_prefix(RUN_NUMBER_PREFIX));
    Ok(SignerInput {
        file: ClusterFile::from_toml(text)?,
        proof: proof.to_vec(),
        run_number: run_number.map(str::parse).transpose()?,
    })
}

/// Signs `file` if it is valid, derives from the plan in `plan_file`, and has a `starting_root`
/// that `proof` justifies. `is_forced` skips the last check.
pub fn check_and_sign_file(
    administrator: &Administrator,
    SignerInput {
        mut file,
        proof,
        run_number,
    }: SignerInput,
    plan_file: Option<&Path>,
    is_forced: bool,
) -> anyhow::Result<ClusterFile> {
    let public_key = administrator.key.get_public_key();
    file.check_contents().map_err(build_input_error)?;
    if let Some(path) = plan_file {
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
    // A key that will refuse the cluster file does so before any node is sealed.
    if is_seal && plan_file.is_some() {
        let _lock = administrator.lock_for_change()?;
        administrator.reserve_key(&file, proof[..].try_into().ok().map(Hash), run_number)?;
    }
    if !is_seal && !is_forced {
        verify_starting_root(&file, &proof).map_err(|error| {
            build_input_error(format!(
                "starting_root has no valid proof, which only --force allows: {error}"
            ))
        })?;
    }
    administrator.sign_file(&mut file, run_number)?;
    Ok(file)
}
