//! What the token of a single administrator key allows.

use curlew_client::tls::Credential;
use curlew_client::{ClientConfig, Connector};
use curlew_rpc::proto::cluster_files_client::ClusterFilesClient;
use curlew_rpc::proto::epochs_client::EpochsClient;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{self, COORDINATOR_TOKEN_KEY};
use curlew_table::{Route, Update};
use curlew_types::{
    AdministratorKey, CoordinatorToken, Hash, NodeKeys, encode_borsh, sign_request,
};
use tonic::Code;
use tonic::metadata::BinaryMetadataValue;

use crate::fixture::Deployment;

fn load_key(deployment: &Deployment, name: &str) -> AdministratorKey {
    AdministratorKey::from_toml(&deployment.read_file(name)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn keep_starting_table_beside_those_of_other_administrator() {
    let deployment = Deployment::start();
    deployment.add_route("192.0.2.1", "--config noc.toml");
    deployment.assemble_plan_with("--collect-tombstones");
    let change = deployment.install_interrupting_signer();
    deployment.expect_error(1, &change, "--signer");

    let config = ClientConfig::load(&deployment.get_path("noc.toml")).unwrap();
    let connector = Connector::from_config(&config, None).unwrap();
    let (cluster, key) = (connector.get_cluster(), load_key(&deployment, "carol.key"));
    for node in 0..4 {
        let token = CoordinatorToken::sign(&key, cluster, &cluster.get_node(node).identity_key);
        let token = BinaryMetadataValue::from_bytes(&encode_borsh(&token));
        let mut client = EpochsClient::new(connector.connect_node(node).unwrap());
        for version in 1..=32 {
            let update = Update {
                prefix: "10.0.0.0/8".parse().unwrap(),
                version,
                route: Route::new(&[[198, 51, 100, 1].into()], 0).ok(),
            };
            let request = sign_request(cluster, &config.load_operator_key().unwrap(), &[update]);
            let pending = encode_borsh(&vec![request.unwrap()]);
            let build_call = |root: Hash| {
                let mut call = tonic::Request::new(proto::StoreStartingTableRequest {
                    decided: Some(proto::CertifiedDelta {
                        certificate: encode_borsh(&1_u64).into(),
                        ..Default::default()
                    }),
                    pending: pending.clone().into(),
                    starting_root: encode_borsh(&root).into(),
                    ..Default::default()
                });
                (call.metadata_mut()).insert_bin(COORDINATOR_TOKEN_KEY, token.clone());
                call
            };
            // The refusal of a wrong root names the right one.
            let refusal = client.store_starting_table(build_call(Hash([0; 32]))).await;
            let message = refusal.unwrap_err().message().to_owned();
            let root = message.split([' ', ',']).find_map(|word| word.parse().ok());
            let call = build_call(root.expect(&message));
            client.store_starting_table(call).await.unwrap();
        }
    }
    std::fs::remove_file(deployment.get_path("interrupt")).unwrap();
    assert_eq!(deployment.run_json(&change)["epoch"], 2);
    deployment.wait_for_route(0, "192.0.2.1");
}

#[tokio::test(flavor = "multi_thread")]
async fn allow_only_add_cluster_file_to_key_with_own_token() {
    let deployment = Deployment::start();
    deployment.configure_node(4);
    deployment.run_json("admin generate-key administrator dave.key");
    let config = ClientConfig::load(&deployment.get_path("noc.toml")).unwrap();
    let cluster = config.load_cluster().unwrap();
    let keys = NodeKeys::from_toml(&deployment.read_file("node-4.key")).unwrap();
    let (own_key, other_key) = (keys.get_identity_key(), cluster.get_node(0).identity_key);
    for (signer, bound_key, is_valid) in [
        ("carol.key", own_key, true),
        ("carol.key", other_key, false),
        ("dave.key", own_key, false),
    ] {
        let token = CoordinatorToken::sign(&load_key(&deployment, signer), &cluster, &bound_key);
        let credential = Credential::from_node_keys(&keys)
            .unwrap()
            .with_token(&token);
        let connector = Connector::new(cluster.clone().into(), credential, None).unwrap();
        let channel = connector.connect_node(0).unwrap();
        let request = proto::AddClusterFileRequest {
            cluster_file: encode_borsh(cluster.get_file()).into(),
        };
        let mut files = ClusterFilesClient::new(channel.clone());
        assert_eq!(files.add_cluster_file(request).await.is_ok(), is_valid);
        let mut views = ViewsClient::new(channel);
        let read = views.get_certificate(proto::GetCertificateRequest::default());
        assert_eq!(
            read.await.unwrap_err().code() == Code::PermissionDenied,
            is_valid
        );
    }
}
