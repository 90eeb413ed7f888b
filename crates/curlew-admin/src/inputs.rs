//! Checks of the backups and credentials that an administrator supplies.

use std::path::Path;

use curlew_rpc::tls::{Credential, PeerVerifier, compute_fingerprint};
use curlew_storage::files;
use curlew_types::backup::decode_backup;
use curlew_types::{Cluster, ClusterFile, Hash, View};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::{Error, build_input_error};

/// Reads and verifies a backup of `cluster`'s epoch.
pub fn read_backup(path: &Path, cluster: &Cluster) -> anyhow::Result<View> {
    let bytes = std::fs::read(path)
        .map_err(|error| build_input_error(files::add_path(error, "read", path)))?;
    decode_backup(&bytes, cluster).map_err(|error| {
        Error::VerificationFailed(format!(
            "{} is not a valid backup of epoch {}: {error}",
            path.display(),
            cluster.get_epoch()
        ))
        .into()
    })
}

/// Checks that the nodes of `file`'s epoch accept `credential`.
pub fn check_credential(credential: &Credential, file: &ClusterFile) -> anyhow::Result<()> {
    PeerVerifier::for_credentials_and_nodes(file, Vec::new())?
        .verify_certificate(credential.get_certificate())
        .map_err(|error| {
            build_input_error(format!(
                "credential_file has fingerprint {}, which epoch {} does not accept: {error}",
                credential.get_fingerprint(),
                file.epoch
            ))
        })
}

/// `text` is a fingerprint, or the path of a file with a credential's certificate.
pub fn read_fingerprint(text: &str) -> anyhow::Result<Hash> {
    let read_certificate = |_| {
        let certificate = CertificateDer::from_pem_file(text).map_err(|error| {
            build_input_error(format!(
                "credential is {text:?}, expected a fingerprint of 64 hexadecimal digits or a certificate's file: {error}"
            ))
        })?;
        compute_fingerprint(&certificate).map_err(build_input_error)
    };
    text.parse().or_else(read_certificate)
}
