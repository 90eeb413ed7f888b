//! Connections and requests that outlive an epoch.

use std::process::Stdio;

use curlew_client::{Client, ClientConfig};
use curlew_rpc::proto::updates_client::UpdatesClient;
use curlew_rpc::proto::{SubmitStreamRequest, SubmitStreamResponse, TaggedBytes};
use curlew_table::Route;
use curlew_types::{OperatorKey, WireCertificate};
use futures::channel::mpsc;
use tokio::runtime::Runtime;
use tonic::{Code, Streaming};

use crate::common::{PROGRAM, fetch_http, wait_until};
use crate::fixture::Deployment;
use crate::steps::CHANGE_EPOCH;

/// One `SubmitStream` call to host 0, which nothing reopens.
struct RequestStream {
    client: Client,
    key: OperatorKey,
    requests: mpsc::UnboundedSender<SubmitStreamRequest>,
    responses: Streaming<SubmitStreamResponse>,
    runtime: Runtime,
}

impl RequestStream {
    fn open(deployment: &Deployment, name: &str) -> Self {
        let config = ClientConfig::load(&deployment.get_path(&format!("{name}.toml"))).unwrap();
        let (client, runtime) = (Client::from_config(&config, None).unwrap(), Runtime::new());
        let (runtime, (requests, receiver)) = (runtime.unwrap(), mpsc::unbounded());
        let responses = runtime.block_on(async {
            let channel = client.get_connector().connect_node(0).unwrap();
            UpdatesClient::new(channel).submit_stream(receiver).await
        });
        Self {
            key: config.load_operator_key().unwrap(),
            responses: responses.unwrap().into_inner(),
            client,
            requests,
            runtime,
        }
    }

    fn send_route(&self, prefix: &str) {
        let route = Route::new(&[[198, 51, 100, 1].into()], 0).unwrap();
        let changes = [(prefix.parse().unwrap(), Some(route))];
        let request = self.client.sign_changes(&self.key, &changes).unwrap();
        let requests = vec![TaggedBytes {
            bytes: request.get_bytes().clone(),
            ..Default::default()
        }];
        (self
            .requests
            .unbounded_send(SubmitStreamRequest { requests }))
        .unwrap();
    }

    /// Returns `None` if the stream ends first.
    fn find_response(
        &mut self,
        is_expected: impl Fn(&SubmitStreamResponse) -> bool,
    ) -> Option<SubmitStreamResponse> {
        std::iter::from_fn(|| self.runtime.block_on(self.responses.message()).ok()?)
            .find(is_expected)
    }

    fn receive_answer(&mut self) -> SubmitStreamResponse {
        self.find_response(|response| response.proofs.len() + response.refusals.len() > 0)
            .expect("the stream has ended")
    }
}

/// Runs the change of `plan.toml`, and calls `submit` while the nodes are sealed.
fn change_epoch_around(deployment: &Deployment, request_count: usize, submit: impl FnOnce()) {
    deployment.write_file("reviewed.toml", &deployment.read_file("plan.toml"));
    let script = format!(
        "cat > input.toml\nif grep -q boot_nonce input.toml; then\n\
         touch sealed; until [ -e resume ]; do sleep 0.01; done\nfi\n\
         exec {} admin sign - --key bob.key --plan reviewed.toml < input.toml\n",
        shlex::try_quote(PROGRAM).unwrap()
    );
    deployment.write_file("signer.sh", &script);
    let mut command = deployment.build_command(&format!("{CHANGE_EPOCH} --signer 'sh signer.sh'"));
    let mut change = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| deployment.get_path("sealed").exists());
    submit();
    let expected = format!("curlew_forwarded_requests {request_count}");
    wait_until(|| {
        fetch_http(&deployment.get_addresses(0)[2], "/metrics")
            .is_some_and(|(_, body)| body.contains(&expected))
    });
    deployment.write_file("resume", "");
    assert!(change.wait().unwrap().success());
}

#[test]
fn carry_admitted_requests_into_next_epoch() {
    let deployment = Deployment::start();
    let [mut kept, mut revoked] = ["noc", "lab"].map(|name| RequestStream::open(&deployment, name));
    deployment.write_specification(&[0, 1, 2, 3], &["noc"]);
    deployment.assemble_plan();
    change_epoch_around(&deployment, 2, || {
        kept.send_route("192.0.2.1/32");
        revoked.send_route("192.0.2.2/32");
    });

    let answer = kept.receive_answer();
    assert_eq!(answer.refusals, []);
    let certificate: WireCertificate = borsh::from_slice(&answer.certificate).unwrap();
    assert_eq!((certificate.header.height.epoch, answer.epoch), (2, 2));
    // A seal may decide an admitted request, so only its next submission is refused for good.
    for expected in [Code::Unavailable, Code::PermissionDenied] {
        assert_eq!(revoked.receive_answer().refusals[0].code, expected as i32);
        revoked.send_route("192.0.2.2/32");
    }
    deployment.wait_for_route(1, "192.0.2.1");
    let lookup = deployment.fetch_json(1, "/v1/lookup/192.0.2.2");
    assert!(lookup["prefix"].is_null(), "{lookup}");
}

#[test]
fn close_only_connections_that_next_epoch_refuses() {
    let deployment = Deployment::start();
    let fingerprint = deployment.configure_client("leaked", 3);
    deployment.run_json("admin generate-key authority second.key");
    deployment.configure_client("moved", 4);
    std::fs::remove_file(deployment.get_path("moved.pem")).unwrap();
    deployment.run_json("admin issue-credential moved.pem --authority second.key --name moved");
    let [mut kept, mut leaked] =
        ["noc", "leaked"].map(|name| RequestStream::open(&deployment, name));
    let edit_specification = |from, to: &str| deployment.edit_file("specification.toml", from, to);
    edit_specification(
        "credentials = []",
        &format!("credentials = [{fingerprint}]"),
    );
    edit_specification(
        "['authority.key.pub'",
        "['authority.key.pub', 'second.key.pub'",
    );
    deployment.change_epoch();
    assert!(kept.find_response(|response| response.epoch == 2).is_some());
    assert!(leaked.find_response(|_| false).is_none());

    deployment.wait_until_voting(0, 2);
    let mut moved = RequestStream::open(&deployment, "moved");
    edit_specification(", 'second.key.pub'", "");
    deployment.change_epoch();
    assert!(kept.find_response(|response| response.epoch == 3).is_some());
    assert!(moved.find_response(|_| false).is_none());
}
