//! TLS handshakes, scheduled so that a reconnect storm converges and delays no writer.
//!
//! A follower marks its `ClientHello` as low priority, and its handshake waits for its turn on the
//! reader threads. All other handshakes run on the handshake thread, at normal priority.
//! Those that show their knowledge of the cluster file share each limit as one credential, and all
//! others as a second one. Within an address, those that name a known credential have its own share.

use std::collections::HashSet;
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use curlew_rpc::tls::{
    CLUSTER_PROTOCOL_PREFIX, CREDENTIAL_PROTOCOL_PREFIX, LOW_PRIORITY_PROTOCOL, compute_fingerprint,
};
use curlew_types::Hash;
use futures::TryFutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{Accept, LazyConfigAcceptor, StartHandshake};
use tokio_util::task::AbortOnDropHandle;

use super::ServerMetrics;
use crate::limits::{Budget, FairSemaphore, Overflow, Peer};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A low-priority handshake that has not started after this long is closed. A client waits 2 s, so a
/// longer queue would spend every key exchange on a client that has left.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
/// Most key exchanges per pass over a runtime's run queue, so that subscribers and
/// handshakes in progress go ahead of new connections.
const MAX_KEY_EXCHANGE_COUNT: usize = 8;
/// Most input that is read and discarded after a failed handshake.
const MAX_DISCARDED_BYTES: u64 = 64 << 10;

/// The credentials that have completed a handshake with this process, in any epoch. Only an authority
/// can add to them, whereas a flood could invent a name, and so a share, for each connection.
static KNOWN_CREDENTIAL_IDS: LazyLock<Mutex<HashSet<u128>>> = LazyLock::new(Mutex::default);

pub(super) struct Handshaker {
    reader_runtime: Handle,
    /// Connections before and after their `ClientHello`. Silent ones thus evict no handshake.
    silent_connections: Arc<Budget>,
    handshakes: Arc<Budget>,
    /// Of normal and of low priority.
    key_exchanges: [FairSemaphore; 2],
}

impl Handshaker {
    pub fn new(
        reader_runtime: Handle,
        max_handshake_count: usize,
        metrics: &ServerMetrics,
    ) -> Arc<Self> {
        let build_budget = || {
            let budget = Budget::new("max_handshake_count", max_handshake_count, metrics);
            Arc::new(budget.with_overflow(Overflow::EvictLeastRecentlyActive))
        };
        Arc::new(Self {
            reader_runtime,
            silent_connections: build_budget(),
            handshakes: build_budget(),
            key_exchanges: [MAX_KEY_EXCHANGE_COUNT; 2].map(FairSemaphore::new),
        })
    }

    /// Returns the stream, its descriptor's `permit`, and a prefix of its credential's fingerprint.
    /// After a failure, `permit` is dropped by the thread that closes the socket.
    pub async fn run_handshake<P: Send + 'static>(
        self: &Arc<Self>,
        config: Arc<rustls::ServerConfig>,
        stream: TcpStream,
        permit: P,
        peer: Arc<Peer>,
    ) -> io::Result<(TlsStream<TcpStream>, P, u128)> {
        let started_at = Instant::now();
        let charge_peer = |budget: &Arc<Budget>, peer: &Arc<Peer>| {
            budget.charge_unit(peer).map_err(io::Error::other)
        };
        let handshake = async {
            let charge = charge_peer(&self.silent_connections, &peer)?;
            let start = LazyConfigAcceptor::new(Default::default(), stream).await?;
            drop(charge);
            let is_offered = |name: &[u8]| {
                (start.client_hello().alpn().into_iter().flatten()).any(|offered| offered == name)
            };
            let is_low_priority = is_offered(LOW_PRIORITY_PROTOCOL);
            let has_cluster_file = (config.alpn_protocols.iter()).any(|name| {
                name.starts_with(CLUSTER_PROTOCOL_PREFIX.as_bytes()) && is_offered(name)
            });
            let claimed_id = (start.client_hello().alpn().into_iter().flatten())
                .find_map(parse_credential_id)
                .filter(|id| KNOWN_CREDENTIAL_IDS.lock().contains(id));
            let peer = peer.with_handshake_claims(has_cluster_file, claimed_id.unwrap_or(0));
            let _charge = charge_peer(&self.handshakes, &peer)?;
            let handshake = Arc::clone(self).answer_hello(
                config,
                start,
                Arc::clone(&peer),
                is_low_priority,
                started_at,
            );
            let handshake = handshake.map_ok(|stream| (stream, permit));
            if is_low_priority {
                AbortOnDropHandle::new(self.reader_runtime.spawn(handshake)).await?
            } else {
                handshake.await
            }
        };
        let handshake = peer.closure.run_until_cancelled(Box::pin(handshake));
        let (stream, permit) = (timeout(HANDSHAKE_TIMEOUT, handshake).await?)
            .ok_or_else(|| io::Error::other("evicted at max_handshake_count"))??;
        let certificate = (stream.get_ref().1.peer_certificates())
            .and_then(<[_]>::first)
            .ok_or_else(|| io::Error::other("the client has no certificate"))?;
        let fingerprint = compute_fingerprint(certificate).map_err(io::Error::other)?;
        let credential_id = get_credential_id(fingerprint);
        KNOWN_CREDENTIAL_IDS.lock().insert(credential_id);
        Ok((stream, permit, credential_id))
    }

    async fn answer_hello(
        self: Arc<Self>,
        config: Arc<rustls::ServerConfig>,
        start: StartHandshake<TcpStream>,
        peer: Arc<Peer>,
        is_low_priority: bool,
        started_at: Instant,
    ) -> io::Result<TlsStream<TcpStream>> {
        let priority_index = usize::from(is_low_priority);
        let deadline = started_at + [HANDSHAKE_TIMEOUT, QUEUE_TIMEOUT][priority_index];
        let permit = self.key_exchanges[priority_index].acquire_permit(&peer);
        let permit = timeout_at(deadline, permit).await?;
        if Instant::now() >= deadline {
            return Err(io::ErrorKind::TimedOut.into());
        }
        peer.record_activity();
        // This call computes the key exchange and the signature.
        let handshake = start.into_stream(config);
        tokio::task::yield_now().await;
        drop(permit);
        finish_handshake(handshake).await
    }
}

fn get_credential_id(fingerprint: Hash) -> u128 {
    u128::from_be_bytes(std::array::from_fn(|index| fingerprint.0[index]))
}

fn parse_credential_id(protocol: &[u8]) -> Option<u128> {
    let fingerprint = str::from_utf8(protocol)
        .ok()?
        .strip_prefix(CREDENTIAL_PROTOCOL_PREFIX)?;
    fingerprint.parse().ok().map(get_credential_id)
}

async fn finish_handshake(handshake: Accept<TcpStream>) -> io::Result<TlsStream<TcpStream>> {
    let (error, mut stream) = match handshake.into_fallible().await {
        Ok(stream) => return Ok(stream),
        Err(failure) => failure,
    };
    // Closing with unread input sends a reset, which can discard the alert that tells a client why
    // its credential is rejected.
    stream.shutdown().await.ok();
    let mut input = stream.take(MAX_DISCARDED_BYTES);
    tokio::io::copy(&mut input, &mut tokio::io::sink())
        .await
        .ok();
    Err(error)
}

#[cfg(test)]
mod tests {
    use curlew_rpc::tls::{self, ClientAuthority, ServerIdentity};
    use curlew_types::genesis::{Spec, generate_cluster};
    use tokio::net::TcpListener;
    use tokio_rustls::TlsConnector;

    use super::*;

    /// A client's handshake waits for its second round trip while two others from its address stall.
    /// Each of those claims a credential of its own.
    async fn check_handshake_beside_flood(
        has_flood_cluster_file: bool,
        is_client_known: bool,
        client_index: usize,
    ) {
        let authority = ClientAuthority::generate().unwrap();
        let credential = authority.issue_credential("client").unwrap();
        let spec = Spec {
            client_ca_certificates: vec![authority.get_certificate_der()],
            ..Spec::new(4)
        };
        let [cluster, other] =
            [(); 2].map(|()| generate_cluster(&spec, &mut rand::rng()).unwrap().cluster);
        let flood_cluster = if has_flood_cluster_file {
            &cluster
        } else {
            &other
        };
        let server_config = Arc::new(tls::build_server_config(&cluster, &credential).unwrap());
        let handshaker = Handshaker::new(Handle::current(), 2, &ServerMetrics::default());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        if is_client_known {
            let config = tls::build_client_config(&cluster, &credential, ServerIdentity::Relay);
            let client = TlsConnector::from(Arc::new(config.unwrap())).connect(
                tls::SERVER_NAME.try_into().unwrap(),
                TcpStream::connect(address).await.unwrap(),
            );
            let stream = listener.accept().await.unwrap().0;
            let server = handshaker.run_handshake(
                server_config.clone(),
                stream,
                (),
                Peer::from_text(0, "::1"),
            );
            tokio::try_join!(client, server).unwrap();
        }
        let mut connections = Vec::new();
        let flood_authority = ClientAuthority::generate().unwrap();
        let mut clients = [(); 3].map(|()| {
            (
                flood_cluster,
                flood_authority.issue_credential("flood").unwrap(),
            )
        });
        clients[client_index] = (&cluster, credential);
        for (cluster, credential) in clients {
            let config = tls::build_client_config(cluster, &credential, ServerIdentity::Relay);
            let (name, mut hello) = (tls::SERVER_NAME.try_into().unwrap(), Vec::new());
            let mut session = rustls::ClientConnection::new(config.unwrap().into(), name).unwrap();
            session.write_tls(&mut hello).unwrap();
            let mut client = TcpStream::connect(address).await.unwrap();
            client.write_all(&hello).await.unwrap();
            let (stream, peer) = (
                listener.accept().await.unwrap().0,
                Peer::from_text(0, "::1"),
            );
            let (handshaker, closure) = (Arc::clone(&handshaker), peer.closure.clone());
            let config = server_config.clone();
            tokio::spawn(async move { handshaker.run_handshake(config, stream, (), peer).await });
            let is_answered = client.read_u8().await.is_ok();
            connections.push((closure, is_answered, client));
        }
        let (closure, is_answered, _client) = connections.remove(client_index);
        assert!(
            is_answered && !closure.is_cancelled(),
            "the client's handshake was evicted"
        );
        assert!(connections[0].0.is_cancelled());
    }

    #[tokio::test]
    async fn hold_descriptor_permit_until_reader_thread_closes_socket() {
        let authority = ClientAuthority::generate().unwrap();
        let credential = authority.issue_credential("client").unwrap();
        let spec = Spec {
            client_ca_certificates: vec![authority.get_certificate_der()],
            ..Spec::new(4)
        };
        let cluster = generate_cluster(&spec, &mut rand::rng()).unwrap().cluster;
        let mut config =
            tls::build_client_config(&cluster, &credential, ServerIdentity::Relay).unwrap();
        config.alpn_protocols.push(LOW_PRIORITY_PROTOCOL.to_vec());
        let (name, mut hello) = (tls::SERVER_NAME.try_into().unwrap(), Vec::new());
        let mut session = rustls::ClientConnection::new(config.into(), name).unwrap();
        session.write_tls(&mut hello).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut client = TcpStream::connect(address).await.unwrap();
        client.write_all(&hello).await.unwrap();

        // No thread runs the tasks of this runtime.
        let readers = tokio::runtime::Builder::new_current_thread()
            .build()
            .unwrap();
        let config = tls::build_server_config(&cluster, &credential).unwrap();
        let handshaker = Handshaker::new(readers.handle().clone(), 2, &ServerMetrics::default());
        let (stream, permit) = (listener.accept().await.unwrap().0, Arc::new(()));
        let handshake = handshaker.run_handshake(
            config.into(),
            stream,
            permit.clone(),
            Peer::from_text(0, "::1"),
        );
        let has_failed = handshake.await.is_err();
        let holder_count = Arc::strong_count(&permit);
        readers.shutdown_background();
        assert!(has_failed);
        assert_eq!([holder_count, Arc::strong_count(&permit)], [2, 1]);
    }

    #[tokio::test]
    async fn keep_handshake_beside_flood_without_cluster_file() {
        for client_index in 0..3 {
            check_handshake_beside_flood(false, false, client_index).await;
        }
    }

    #[tokio::test]
    async fn keep_handshake_of_known_credential_beside_flood_with_cluster_file() {
        for client_index in 0..3 {
            check_handshake_beside_flood(true, true, client_index).await;
        }
    }

    /// An open bug: before its certificate, nothing distinguishes a credential's first connection from such a flood.
    #[tokio::test]
    #[should_panic(expected = "the client's handshake was evicted")]
    async fn keep_handshake_beside_flood_with_cluster_file() {
        for client_index in 0..3 {
            check_handshake_beside_flood(true, false, client_index).await;
        }
    }
}
