//! Each host's limit on datagrams, which its nodes share for sending and receiving.

use std::time::Duration;

use crate::{ProcessIndex, Simulator};

/// Congestion control keeps further messages in their send queues while a host is this far behind.
pub const MAX_HOST_BACKLOG: Duration = Duration::from_millis(40);

impl Simulator {
    /// Returns the first node on the host of `process`. The nodes of a region fill its hosts in order.
    fn find_host(&self, process: ProcessIndex) -> ProcessIndex {
        let (cluster, node) = (
            &self.keys.cluster,
            self.processes[usize::from(process)].node,
        );
        let host_node_count =
            (self.config.resources).map_or(1, |resources| resources.host_node_count);
        let first_nodes = (cluster.get_region_nodes(cluster.get_region(node)).iter())
            .step_by(host_node_count.into());
        (first_nodes.take_while(|first| *first <= node).last())
            .expect("a node is in its own region")
    }

    /// Like [`Self::charge_datagrams`], for both ends of a link. Traffic within a host is free.
    pub(super) fn charge_link(
        &mut self,
        from: ProcessIndex,
        to: ProcessIndex,
        datagram_count: usize,
    ) -> Duration {
        if self.find_host(from) == self.find_host(to) {
            return Duration::ZERO;
        }
        (self.charge_datagrams(from, datagram_count)).max(self.charge_datagrams(to, datagram_count))
    }

    /// Returns the time until the host of `process` has handled `datagram_count` more datagrams.
    pub(crate) fn charge_datagrams(
        &mut self,
        process: ProcessIndex,
        datagram_count: usize,
    ) -> Duration {
        let (now, Some(resources)) = (self.now, self.config.resources) else {
            return Duration::ZERO;
        };
        let host = self.get_process(self.find_host(process));
        host.usage.host_datagram_count += datagram_count as u64;
        host.host_busy_until = host.host_busy_until.max(now)
            + Duration::from_secs_f64(datagram_count as f64 / resources.host_datagrams_per_s);
        host.host_busy_until - now
    }
}
