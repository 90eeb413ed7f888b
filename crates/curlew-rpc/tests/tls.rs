//! Handshakes between the configurations of `curlew_rpc::tls`, over in-memory streams.

use std::sync::Arc;
use std::time::Duration;

use curlew_rpc::tls::{self, ClientAuthority, Credential, PeerVerifier, ServerIdentity};
use curlew_types::Cluster;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::{TlsAcceptor, TlsConnector};

fn generate_with_authority() -> (Generated, ClientAuthority) {
    let authority =
        ClientAuthority::from_pem(&ClientAuthority::generate().unwrap().to_pem()).unwrap();
    let spec = Spec {
        client_ca_certificates: vec![authority.get_certificate_der()],
        ..Spec::new(4)
    };
    (
        generate_cluster(&spec, &mut rand::rng()).unwrap(),
        authority,
    )
}

/// Returns whether the client and the server each accept the other.
async fn run_handshake(
    cluster: &Cluster,
    client: &Credential,
    server: &Credential,
    expected_server: ServerIdentity,
) -> (bool, bool) {
    let client_config = tls::build_client_config(cluster, client, expected_server).unwrap();
    let server_config = tls::build_server_config(cluster, server).unwrap();
    connect_configs(client_config, server_config).await
}

async fn connect_configs(
    client_config: rustls::ClientConfig,
    server_config: rustls::ServerConfig,
) -> (bool, bool) {
    let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
    let (client_result, server_result) = tokio::join!(
        TlsConnector::from(Arc::new(client_config))
            .connect(tls::SERVER_NAME.try_into().unwrap(), client_stream),
        TlsAcceptor::from(Arc::new(server_config)).accept(server_stream),
    );
    (client_result.is_ok(), server_result.is_ok())
}

#[tokio::test]
async fn accept_only_expected_server() {
    let (generated, authority) = generate_with_authority();
    let cluster = &generated.cluster;
    let client = authority.issue_credential("client").unwrap();
    let relay = authority.issue_credential("relay").unwrap();
    let [node, other_node] =
        [0, 1].map(|index| Credential::from_node_keys(&generated.node_keys[index]).unwrap());
    let identity = ServerIdentity::Node(cluster.get_node(0).identity_key);

    assert_eq!(
        run_handshake(cluster, &client, &node, identity).await,
        (true, true)
    );
    assert_eq!(
        run_handshake(cluster, &client, &relay, ServerIdentity::Relay).await,
        (true, true)
    );
    assert!(
        !run_handshake(cluster, &client, &other_node, identity)
            .await
            .0
    );
    assert!(!run_handshake(cluster, &client, &relay, identity).await.0);
    assert!(
        !run_handshake(cluster, &client, &node, ServerIdentity::Relay)
            .await
            .0
    );
}

#[tokio::test]
async fn refuse_foreign_and_revoked_credentials() {
    let (mut generated, authority) = generate_with_authority();
    let revoked = authority.issue_credential("revoked").unwrap();
    let valid = authority.issue_credential("valid").unwrap();
    let foreign = ClientAuthority::generate()
        .unwrap()
        .issue_credential("foreign")
        .unwrap();
    generated
        .edit_cluster(|file| file.revoked_credentials.push(revoked.get_fingerprint()))
        .unwrap();
    let cluster = &generated.cluster;
    for invalid in [revoked, foreign] {
        assert!(
            !run_handshake(cluster, &invalid, &valid, ServerIdentity::Relay)
                .await
                .1
        );
        assert!(
            !run_handshake(cluster, &valid, &invalid, ServerIdentity::Relay)
                .await
                .0
        );
    }
}

/// Presents the certificate of `subject`, and signs the handshake with the key of `signer`.
fn build_resolver(subject: &Credential, signer: &Credential) -> Arc<SingleCertAndKey> {
    let key = PrivateKeyDer::from_pem_slice(signer.to_pem().as_bytes()).unwrap();
    let key = tls::get_crypto_provider()
        .key_provider
        .load_private_key(key);
    let certificates = vec![subject.get_certificate().clone()];
    Arc::new(CertifiedKey::new(certificates, key.unwrap()).into())
}

#[tokio::test]
async fn refuse_certificate_without_its_private_key() {
    let (generated, authority) = generate_with_authority();
    let cluster = &generated.cluster;
    let clients = ["first", "second"].map(|name| authority.issue_credential(name).unwrap());
    let nodes =
        [0, 1].map(|index| Credential::from_node_keys(&generated.node_keys[index]).unwrap());
    let identity = ServerIdentity::Node(cluster.get_node(0).identity_key);
    for (client_index, node_index, expected) in [
        (0, 0, (true, true)),
        (1, 0, (true, false)),
        (0, 1, (false, false)),
    ] {
        let mut client = tls::build_client_config(cluster, &clients[0], identity).unwrap();
        let mut server = tls::build_server_config(cluster, &nodes[0]).unwrap();
        client.client_auth_cert_resolver = build_resolver(&clients[0], &clients[client_index]);
        server.cert_resolver = build_resolver(&nodes[0], &nodes[node_index]);
        assert_eq!(connect_configs(client, server).await, expected);
    }
}

#[test]
fn accept_credential_with_unset_and_future_clock() {
    let (generated, authority) = generate_with_authority();
    let verifier = PeerVerifier::for_credentials(&generated.cluster).unwrap();
    let credential = authority.issue_credential("relay").unwrap();
    for unix_time_s in [0, 1 << 35] {
        let now = UnixTime::since_unix_epoch(Duration::from_secs(unix_time_s));
        (verifier.verify_client_cert(credential.get_certificate(), &[], now)).unwrap();
    }
}

#[test]
fn refuse_authority_and_credential_in_swapped_roles() {
    let (generated, authority) = generate_with_authority();
    let credential = authority.issue_credential("client").unwrap();
    let result = ClientAuthority::from_pem(&credential.to_pem());
    assert!(matches!(result, Err(tls::Error::NotAuthority)));
    let verifier = PeerVerifier::for_credentials(&generated.cluster).unwrap();
    let credential = Credential::from_pem(&authority.to_pem()).unwrap();
    assert!(
        verifier
            .verify_certificate(credential.get_certificate())
            .is_err()
    );
}
