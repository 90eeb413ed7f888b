//! Handshakes between the configurations of `curlew_client::tls`, over in-memory streams.

use std::sync::Arc;

use curlew_client::tls::{self, ClientAuthority, Credential, ServerIdentity};
use curlew_types::Cluster;
use curlew_types::genesis::{Generated, Spec, generate_cluster};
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
    let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
    let client_config = tls::build_client_config(cluster, client, expected_server).unwrap();
    let server_config = tls::build_server_config(cluster, server).unwrap();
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
