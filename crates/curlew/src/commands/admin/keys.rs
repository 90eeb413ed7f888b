//! `curlew admin generate-key` and `issue-credential`.

use std::path::{Path, PathBuf};

use clap::{Args, Subcommand};
use curlew_admin::KeyFiles;
use curlew_rpc::tls::{ClientAuthority, SigningRequest};
use curlew_storage::files;
use curlew_types::OperatorId;
use serde_json::json;

use super::{Report, check_absent};

#[derive(Subcommand)]
pub enum KeyKind {
    /// The identity and vote keys of a voting node
    Node(KeyFile),
    /// A key that signs route updates
    Operator {
        #[command(flatten)]
        key_file: KeyFile,
        /// A number that no other operator has
        #[arg(long)]
        id: OperatorId,
    },
    /// A key that signs cluster files
    Administrator(KeyFile),
    /// A certificate authority that issues client credentials
    Authority(KeyFile),
    /// The private key of a credential, and FILE.csr for `issue-credential --request`
    Credential(KeyFile),
}

#[derive(Args)]
pub struct KeyFile {
    /// The secret key file to create
    file: PathBuf,
}

#[derive(Args)]
pub struct CredentialArguments {
    /// The credential file to create; without --request it holds a private key
    file: PathBuf,
    /// Certify the key of this PKCS #10 signing request; its holder appends FILE to the key's file
    #[arg(long, visible_alias = "csr", value_name = "FILE")]
    request: Option<PathBuf>,
    /// The secret file from `generate-key authority`
    #[arg(long, value_name = "FILE")]
    authority: PathBuf,
    /// The holder, as the certificate's common name
    #[arg(long)]
    name: String,
    /// Check the inputs, and write nothing
    #[arg(long)]
    dry_run: bool,
}

pub(super) fn generate_key(kind: KeyKind) -> anyhow::Result<Report> {
    let (KeyFile { file }, KeyFiles { secret, public }) = match kind {
        KeyKind::Credential(key_file) => return generate_signing_request(&key_file.file),
        KeyKind::Node(key_file) => (key_file, KeyFiles::generate_node()),
        KeyKind::Operator { key_file, id } => (key_file, KeyFiles::generate_operator(id)),
        KeyKind::Administrator(key_file) => (key_file, KeyFiles::generate_administrator()),
        KeyKind::Authority(key_file) => (key_file, KeyFiles::generate_authority()?),
    };
    write_key_files(&file, &secret, "pub", &public)
}

fn generate_signing_request(file: &Path) -> anyhow::Result<Report> {
    let (secret, request) = SigningRequest::generate_pem()?;
    let fingerprint = SigningRequest::from_pem(&request)?.get_fingerprint();
    let mut report = write_key_files(file, &secret, "csr", &request)?;
    report.text += &format!("\nfingerprint {fingerprint}");
    report.fields["fingerprint"] = json!(fingerprint);
    Ok(report)
}

fn write_key_files(
    file: &Path,
    secret: &str,
    public_extension: &str,
    public: &str,
) -> anyhow::Result<Report> {
    let public_file = file.with_added_extension(public_extension);
    check_absent(file)?;
    check_absent(&public_file)?;
    files::write_secret(file, secret)?;
    files::write_atomically(&public_file, public)?;
    let (file, public_file) = (
        file.display().to_string(),
        public_file.display().to_string(),
    );
    Ok(Report {
        text: format!("wrote secret key {file} and public key {public_file}"),
        fields: json!({ "secret_key_file": file, "public_key_file": public_file }),
    })
}

pub(super) fn issue_credential(arguments: &CredentialArguments) -> anyhow::Result<Report> {
    check_absent(&arguments.file)?;
    let authority = files::parse_file(
        "--authority",
        &arguments.authority,
        ClientAuthority::from_pem,
    )?;
    let parse_request =
        |path: &PathBuf| files::parse_file("--request", path, SigningRequest::from_pem);
    let request = arguments.request.as_ref().map(parse_request).transpose()?;
    let file = arguments.file.display().to_string();
    if arguments.dry_run {
        return Ok(Report {
            text: format!("would write {file}"),
            fields: json!({ "credential_file": file, "dry_run": true }),
        });
    }
    let fingerprint = if let Some(request) = request {
        files::write_new(
            &arguments.file,
            authority.issue_certificate(&request, &arguments.name)?,
        )?;
        request.get_fingerprint()
    } else {
        let credential = authority.issue_credential(&arguments.name)?;
        files::write_secret(&arguments.file, credential.to_pem())?;
        credential.get_fingerprint()
    };
    Ok(Report {
        text: format!("wrote {file}; keep the fingerprint to revoke it: {fingerprint}"),
        fields: json!({ "credential_file": file, "fingerprint": fingerprint }),
    })
}
