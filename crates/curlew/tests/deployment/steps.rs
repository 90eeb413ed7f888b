//! Steps of the runbooks that several tests share.

use crate::common::{PROGRAM, wait_until};
use crate::fixture::Deployment;

pub const RELAY_HOST: u16 = 20;
pub const CHANGE_EPOCH: &str = "admin change-epoch plan.toml --config noc.toml --key alice.key";

impl Deployment {
    pub fn assemble_plan(&self) {
        self.assemble_plan_with("");
    }

    pub fn assemble_plan_with(&self, options: &str) {
        std::fs::remove_file(self.get_path("plan.toml")).ok();
        self.run_json(
            &format!("admin assemble specification.toml --next-epoch --output plan.toml --config noc.toml {options}"),
        );
    }

    pub fn change_epoch(&self) {
        self.assemble_plan();
        self.run_json(&format!("{CHANGE_EPOCH} --key bob.key"));
    }

    /// Returns a command that stops after storing the starting table, until `interrupt` is removed.
    pub fn install_interrupting_signer(&self) -> String {
        self.write_file("reviewed.toml", &self.read_file("plan.toml"));
        // While `interrupt` exists, this signer signs only the plan, which has no boot nonces.
        let script = format!(
            "cat > input.toml\nif [ -e interrupt ] && grep -q boot_nonce input.toml; then exit 1; fi\n\
         exec {} admin sign - --key bob.key --plan reviewed.toml < input.toml\n",
            shlex::try_quote(PROGRAM).unwrap()
        );
        self.write_file("signer.sh", &script);
        self.write_file("interrupt", "");
        format!("{CHANGE_EPOCH} --signer 'sh signer.sh'")
    }

    pub fn start_standby(&mut self, host: u16) {
        self.configure_node(host);
        self.start_node(host);
        self.wait_until_standby(host);
    }

    pub fn wait_until_standby(&self, host: u16) {
        wait_until(|| self.fetch_json(host, "/v1/status")["state"] == "standby");
        wait_until(|| {
            let response = crate::common::fetch_http(&self.get_addresses(host)[2], "/metrics");
            response.is_some_and(|(code, body)| code == 200 && body.contains("curlew_standby 1"))
        });
    }

    pub fn restart_nodes(&mut self, hosts: std::ops::Range<u16>) {
        hosts.clone().for_each(|host| self.kill_process(host));
        hosts.clone().for_each(|host| self.start_node(host));
        hosts.for_each(|host| wait_until(|| !self.fetch_json(host, "/v1/status").is_null()));
    }

    pub fn start_relay(&mut self) {
        let [_, grpc, http] = self.get_addresses(RELAY_HOST);
        self.start_process(
            RELAY_HOST,
            &format!(
                "edge --config noc.toml --data-directory relay --listen {http} --grpc-listen {grpc}"
            ),
        );
    }

    /// Announces the host route of `address`.
    pub fn add_route(&self, address: &str, options: &str) {
        self.run_json(&format!(
            "route add {address}/32 --next-hop 198.51.100.1 {options}"
        ));
    }

    pub fn wait_for_log(&self, host: u16, expected: &str) {
        wait_until(|| self.read_file(&format!("{host}.log")).contains(expected));
    }

    pub fn wait_for_route(&self, host: u16, address: &str) {
        wait_until(|| {
            self.fetch_json(host, &format!("/v1/lookup/{address}"))["prefix"]
                == format!("{address}/32")
        });
    }
}
