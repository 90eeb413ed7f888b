//! QUIC and TLS settings of the mesh.

use std::sync::Arc;

use curlew_rpc::tls::{self, Credential, PeerVerifier};
use curlew_types::{Cluster, NodeIndex, NodeKeys};
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig,
    TransportConfig,
};
use rustls::pki_types::CertificateDer;

use super::congestion::{CongestionFactory, INITIAL_ROUND_TRIP, MAX_ACK_DELAY};
use crate::Error;

/// Names the version of the protocol between nodes. A peer with another version is refused.
pub(super) const ALPN_PROTOCOL: &str = "curlew-peer/6";

/// Messages in flight to one peer. Stream credit is returned once per eighth of this.
pub(super) const MAX_STREAM_COUNT: usize = 768;

/// Flow-control window of the proposer: 15 MB/s over a round trip of 250 ms.
pub(super) const PROPOSER_WINDOW_BYTES: u32 = 5 << 20;

/// Flow-control window of a peer with a grant, and the most that a busy peer gets without one.
pub(super) const RECEIVE_WINDOW_BYTES: u32 = 3 << 20;

/// The flow-control windows of all quiet peers together, which limits a flood's rate.
const TOTAL_DEFAULT_WINDOW_BYTES: u32 = 16 << 20;

pub(super) fn get_default_window_bytes(node_count: usize) -> u32 {
    RECEIVE_WINDOW_BYTES.min(TOTAL_DEFAULT_WINDOW_BYTES / node_count as u32)
}

/// Packets received in order before an acknowledgment is sent ahead of its timer.
pub(super) const ACK_ELICITING_THRESHOLD: u32 = 32;

pub(super) struct QuicConfig {
    cluster: Arc<Cluster>,
    credential: Credential,
    transport: Arc<TransportConfig>,
}

fn build_transport_config(node_count: usize) -> TransportConfig {
    let mut ack_frequency = AckFrequencyConfig::default();
    // A gap is reported at once, so that sparse acknowledgments do not delay retransmission.
    ack_frequency
        .ack_eliciting_threshold(ACK_ELICITING_THRESHOLD.into())
        .max_ack_delay(Some(MAX_ACK_DELAY))
        .reordering_threshold(1_u32.into());
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_bidi_streams(0_u32.into())
        .max_concurrent_uni_streams((MAX_STREAM_COUNT as u32).into())
        .datagram_receive_buffer_size(None)
        .receive_window(get_default_window_bytes(node_count).into())
        // Only the connection's window limits a message.
        .stream_receive_window(PROPOSER_WINDOW_BYTES.into())
        // Without this, a started stream is finished before one of a higher priority.
        .send_fairness(true)
        // Only time declares a packet lost, so that reordering does not look like congestion.
        .packet_threshold(u32::MAX)
        // `Link` detects failures itself, and keeps the connection through a cut.
        .max_idle_timeout(None)
        .mtu_discovery_config(None)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(ack_frequency))
        .congestion_controller_factory(Arc::new(CongestionFactory));
    transport
}

impl QuicConfig {
    pub fn new(cluster: Arc<Cluster>, keys: &NodeKeys) -> Result<Self, Error> {
        Ok(Self {
            credential: Credential::from_node_keys(keys)?,
            transport: Arc::new(build_transport_config(cluster.get_node_count())),
            cluster,
        })
    }

    /// The name includes the cluster hash, so a handshake needs two nodes of one epoch.
    fn build_protocol_name(&self) -> Vec<u8> {
        format!("{ALPN_PROTOCOL}/{}", self.cluster.get_hash()).into_bytes()
    }

    pub fn get_cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// Builds a configuration that accepts every node of the cluster.
    pub fn build_server_config(&self) -> Result<Arc<ServerConfig>, Error> {
        let nodes = &self.cluster.get_file().nodes;
        let verifier = PeerVerifier::for_nodes(nodes.iter().map(|node| node.identity_key));
        let tls =
            tls::build_server_config_with(verifier, &self.credential, &self.build_protocol_name())?;
        let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
        server
            .transport_config(self.transport.clone())
            .migration(false);
        Ok(Arc::new(server))
    }

    pub fn build_endpoint(&self) -> Result<Endpoint, Error> {
        let mut endpoint = EndpointConfig::default();
        // The fixed bit distinguishes QUIC packets from probes.
        endpoint.grease_quic_bit(false);
        Ok(Endpoint::new(
            Arc::new(endpoint),
            Some(self.build_server_config()?),
            false,
            None,
        ))
    }

    /// Builds a configuration that accepts only `peer`.
    pub fn build_client_config(&self, peer: NodeIndex) -> Result<ClientConfig, Error> {
        let verifier = PeerVerifier::for_nodes([self.cluster.get_node(peer).identity_key]);
        let tls =
            tls::build_client_config_with(verifier, &self.credential, &self.build_protocol_name())?;
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        client.transport_config(self.transport.clone());
        Ok(client)
    }

    /// Returns the node whose identity key authenticated `connection`.
    pub fn identify_peer(&self, connection: &Connection) -> Option<NodeIndex> {
        let identity = connection.crypto_session().peer_identity()?;
        let certificates = identity.downcast::<Vec<CertificateDer<'static>>>().ok()?;
        self.cluster
            .find_node(&tls::get_identity_key(certificates.first()?)?)
    }
}
