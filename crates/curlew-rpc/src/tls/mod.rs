//! Mutually authenticated TLS 1.3, with the cluster file as the only trust anchor.
//!
//! A node presents a self-signed certificate of its identity key, which the cluster file pins.
//! Clients and edge relays present a credential from an authority in the cluster file.

mod credential;
mod signing_request;
mod verifier;

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

pub use credential::{ClientAuthority, Credential};
use curlew_types::{Cluster, Hash, NodeKey, NodeKeys};
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::server::{NoServerSessionStorage, VerifierBuilderError};
use rustls::version::TLS13;
pub use signing_request::SigningRequest;
pub use verifier::{PeerVerifier, Revocations, compute_fingerprint, find_token, get_identity_key};

/// The DNS name in every certificate. Keys identify peers, so it carries no information.
pub const SERVER_NAME: &str = "curlew";

const HTTP2_PROTOCOL: &[u8] = b"h2";
/// An ALPN name that is never selected. A client that offers it lets other handshakes go first.
pub const LOW_PRIORITY_PROTOCOL: &[u8] = b"curlew-low-priority";
/// Starts the ALPN name by which a client shows that it has the cluster file. Servers prefer HTTP/2's.
pub const CLUSTER_PROTOCOL_PREFIX: &str = "curlew-cluster-";
/// Starts the ALPN name that holds the fingerprint of a client's credential. It is never selected.
pub const CREDENTIAL_PROTOCOL_PREFIX: &str = "curlew-credential-";

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("PEM text has no valid {0} section")]
    MissingSection(&'static str),
    #[error("the certificate lacks key usage keyCertSign, expected an authority's certificate")]
    NotAuthority,
    #[error("cluster file field client_ca_certificates is invalid: {0}")]
    InvalidAuthorities(#[from] VerifierBuilderError),
    #[error(transparent)]
    Certificate(#[from] rcgen::Error),
    #[error(transparent)]
    Rustls(#[from] rustls::Error),
}

/// Who must be at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerIdentity {
    /// The node with this identity key.
    Node(NodeKey),
    /// Any holder of a valid credential.
    Relay,
    /// Anyone. Only for data that authenticates itself.
    Unverified,
}

/// A node key of an earlier epoch. It may only fetch the cluster files up to the one that removed it.
#[derive(Clone, Copy, Debug)]
pub struct RetiredKey {
    pub removal_epoch: u64,
}

pub fn list_retired_keys(cluster: &Cluster) -> HashMap<NodeKey, RetiredKey> {
    let mut keys = HashMap::new();
    for epoch in cluster.iter_epochs() {
        let removal_epoch = epoch.get_epoch() + 1;
        for node in &epoch.get_file().nodes {
            keys.entry(node.identity_key)
                .or_insert(RetiredKey { removal_epoch });
        }
    }
    keys.retain(|_, key| key.removal_epoch <= cluster.get_epoch());
    keys
}

/// Builds the gRPC server side, which presents `credential` and requires one from each client.
pub fn build_server_config(
    cluster: &Cluster,
    credential: &Credential,
) -> Result<rustls::ServerConfig, Error> {
    let mut config = build_server_config_with(
        PeerVerifier::for_credentials(cluster)?,
        credential,
        HTTP2_PROTOCOL,
    )?;
    config.alpn_protocols.push(build_cluster_protocol(cluster));
    Ok(config)
}

/// Like [`build_server_config`], for a node. Its peers may connect too, to fetch cluster files.
/// So may the keys of [`list_retired_keys`] and those of [`find_token`], which the server must restrict.
pub fn build_node_server_config(
    cluster: &Cluster,
    keys: &NodeKeys,
) -> Result<rustls::ServerConfig, Error> {
    // A removed node confirms the file of its removal to those who sent it.
    let is_standby = cluster.find_node(&keys.get_identity_key()).is_none();
    let token_cluster = (cluster.iter_epochs().nth(is_standby.into())).unwrap_or(cluster);
    let node_keys = cluster
        .get_file()
        .nodes
        .iter()
        .map(|node| node.identity_key)
        .chain(list_retired_keys(cluster).into_keys());
    let mut config = build_server_config_with(
        PeerVerifier::for_credentials_and_nodes(cluster.get_file(), node_keys.collect())?
            .with_tokens(token_cluster),
        &Credential::from_node_keys(keys)?,
        HTTP2_PROTOCOL,
    )?;
    config.alpn_protocols.push(build_cluster_protocol(cluster));
    Ok(config)
}

/// Builds the gRPC client side, which presents `credential` and accepts only `server`.
pub fn build_client_config(
    cluster: &Cluster,
    credential: &Credential,
    server: ServerIdentity,
) -> Result<rustls::ClientConfig, Error> {
    let verifier = match server {
        ServerIdentity::Node(identity_key) => PeerVerifier::for_nodes([identity_key]),
        ServerIdentity::Unverified => PeerVerifier::for_any_peer(),
        ServerIdentity::Relay => PeerVerifier::for_credentials(cluster)?,
    };
    let mut config = build_client_config_with(verifier, credential, HTTP2_PROTOCOL)?;
    config.alpn_protocols.push(build_cluster_protocol(cluster));
    let name = format!(
        "{CREDENTIAL_PROTOCOL_PREFIX}{}",
        credential.get_fingerprint()
    );
    config.alpn_protocols.push(name.into_bytes());
    Ok(config)
}

/// It grants no access, and only separates the client's handshake from those of strangers.
fn build_cluster_protocol(cluster: &Cluster) -> Vec<u8> {
    let hash = Hash::compute(&cluster.get_file().cluster_id.0);
    format!("{CLUSTER_PROTOCOL_PREFIX}{hash}").into_bytes()
}

/// Builds a server side for the ALPN `protocol`. Sessions are never resumed, since a resumed
/// session skips the revocation check.
pub fn build_server_config_with(
    verifier: Arc<PeerVerifier>,
    credential: &Credential,
    protocol: &[u8],
) -> Result<rustls::ServerConfig, Error> {
    let mut config = rustls::ServerConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(credential.to_resolver());
    config.alpn_protocols = vec![protocol.to_vec()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Ok(config)
}

/// Builds a client side for the ALPN `protocol`.
pub fn build_client_config_with(
    verifier: Arc<PeerVerifier>,
    credential: &Credential,
    protocol: &[u8],
) -> Result<rustls::ClientConfig, Error> {
    let mut config = rustls::ClientConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(credential.to_resolver());
    config.alpn_protocols = vec![protocol.to_vec()];
    config.resumption = Resumption::disabled();
    Ok(config)
}

#[allow(
    deprecated,
    reason = "ring lacks post-quantum key exchange; Curlew uses X25519"
)]
pub fn get_crypto_provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        use ring::kx_group::{SECP256R1, X25519};
        Arc::new(CryptoProvider {
            // The library selects P-384 wherever both sides offer it, and it is by far the slowest.
            kx_groups: vec![X25519, SECP256R1],
            ..ring::default_provider()
        })
    });
    Arc::clone(&PROVIDER)
}
