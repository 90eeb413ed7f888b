//! `curlew verify`: checks a receipt, an evidence file or an archive without a network.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use clap::Args;
use curlew_storage::files;
use curlew_types::{Cluster, Evidence, Outcome, Receipt};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::control_updates::describe_control;
use super::route::{describe_origin, describe_route, format_origin_suffix, format_route};
use super::trust::TrustArguments;
use crate::exit::Failure;
use crate::{GlobalOptions, output};

/// Largest file that is read. It fits the receipt of any request.
const MAX_FILE_BYTES: u64 = 160 << 20;

#[derive(Args)]
pub struct VerifyArguments {
    /// A receipt from `route add --receipt`, evidence from `status --evidence-directory`, or an archive directory
    file: PathBuf,
    #[command(flatten)]
    trust: TrustArguments,
}

/// The field that tells the two kinds of file apart.
#[derive(Deserialize)]
struct FileKind {
    evidence: Option<IgnoredAny>,
}

pub fn run_verify(arguments: VerifyArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let cluster = arguments.trust.load_cluster(options)?;
    if arguments.file.is_dir() {
        return super::archive::verify_archive(&arguments.file, cluster, options.json);
    }
    let bytes = read_limited(&arguments.file).map_err(|error| {
        Failure::InvalidInput.with_message(files::add_path(error, "read", &arguments.file))
    })?;
    let text = str::from_utf8(&bytes)
        .map_err(build_failure)?
        .trim_start_matches('\u{feff}');
    if serde_json::from_str(text).is_ok_and(|kind: FileKind| kind.evidence.is_some()) {
        verify_evidence(text, &cluster, options.json)
    } else {
        verify_receipt(text, &cluster, options.json)
    }
}

fn read_limited(path: &Path) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(MAX_FILE_BYTES + 1)
        .read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_FILE_BYTES {
        return Err(std::io::Error::other(format!(
            "size exceeds {MAX_FILE_BYTES} bytes"
        )));
    }
    Ok(bytes)
}

fn build_failure(error: impl std::fmt::Display) -> anyhow::Error {
    Failure::VerificationFailed.with_message(format!("verification failed: {error}"))
}

fn check_epoch(epoch: u64, cluster: &Cluster) -> anyhow::Result<()> {
    let oldest_epoch = cluster.iter_epochs().last().unwrap_or(cluster).get_epoch();
    let known_epochs = oldest_epoch..=cluster.get_epoch();
    if !known_epochs.contains(&epoch) {
        return Err(build_failure(format!(
            "epoch is {epoch}, expected one of the known {known_epochs:?}: run `curlew status` to fetch \
             the other cluster files, or pass that epoch's as --cluster-file"
        )));
    }
    Ok(())
}

fn verify_receipt(text: &str, cluster: &Cluster, json: bool) -> anyhow::Result<()> {
    let receipt = Receipt::from_json(text).map_err(build_failure)?;
    check_epoch(receipt.certificate.header.height.epoch, cluster)?;
    let verified = receipt.verify(cluster).map_err(build_failure)?;
    let author = receipt.request.get_author();
    let mut lines = vec![format!("valid receipt for a request of {author}")];
    let (mut updates, origin_id) = (Vec::new(), receipt.request.get_origin_id());
    for (update, outcome) in receipt.request.iter_updates().zip(&verified.outcomes) {
        lines.push(format!(
            "{outcome}: {}{}",
            format_route(update.prefix, update.route.as_ref()),
            format_origin_suffix(cluster, origin_id)
        ));
        let mut fields = describe_route(Some(update.prefix), update.route.as_ref());
        fields["outcome"] = json!(outcome);
        updates.push(fields);
    }
    let outcome = if verified.outcomes.contains(&Outcome::Superseded) {
        Outcome::Superseded
    } else {
        Outcome::Applied
    };
    let mut fields =
        json!({ "valid": true, "kind": "receipt", "outcome": outcome, "updates": updates });
    fields["operator_id"] = json!(receipt.request.get_operator_id());
    if let Some(update) = receipt.request.get_control_update() {
        let (text, control) = describe_control(update, cluster);
        lines.push(format!("{outcome}: {text}"));
        fields["control"] = control;
    } else {
        output::merge_fields(&mut fields, describe_origin(cluster, origin_id));
    }
    Ok(output::print_certified(
        lines.join("\n"),
        fields,
        &verified.certificate,
        json,
    )?)
}

fn verify_evidence(text: &str, cluster: &Cluster, json: bool) -> anyhow::Result<()> {
    let evidence = Evidence::from_json(text).map_err(build_failure)?;
    let height = evidence.get_height();
    check_epoch(height.epoch, cluster)?;
    let node =
        (evidence.verify(cluster.select_epoch_number(height.epoch))).map_err(build_failure)?;
    let fields = json!({ "valid": true, "kind": "evidence", "node": node, "height": height });
    output::print_result(
        format!("valid {}", format_evidence(&evidence)),
        &fields,
        json,
    )
}

pub fn format_evidence(evidence: &Evidence) -> String {
    let kind = match evidence {
        Evidence::Votes(..) => "votes",
        Evidence::Proposals(..) => "proposals",
    };
    format!(
        "evidence: node {} signed two conflicting {kind} for height {}",
        evidence.get_node(),
        evidence.get_height()
    )
}
