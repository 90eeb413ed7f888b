//! Who may be connected in the current epoch. A later epoch closes only the connections that it
//! would not accept.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};

use curlew_rpc::tls::{RetiredKey, find_token, get_identity_key};
use curlew_types::NodeKey;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;

use crate::limits::Peer;

/// The rules of one epoch.
pub(super) struct AccessPolicy {
    pub tls_config: Arc<rustls::ServerConfig>,
    pub retired_keys: HashMap<NodeKey, RetiredKey>,
}

/// The restrictions of a connection that has no credential.
pub(super) struct Restrictions {
    pub retired_key: Option<RetiredKey>,
    pub has_token: bool,
}

struct OpenConnection {
    peer: Weak<Peer>,
    /// `None` for a coordinator's token, which belongs to one epoch.
    certificate: Option<CertificateDer<'static>>,
}

struct State {
    policy: Arc<AccessPolicy>,
    /// Includes closed ones until the vector is full.
    connections: Vec<OpenConnection>,
}

pub(super) struct AccessControl(Mutex<State>);

impl AccessPolicy {
    fn find_retired_key(&self, certificate: &CertificateDer<'_>) -> Option<RetiredKey> {
        (self.retired_keys.get(&get_identity_key(certificate)?)).copied()
    }
}

impl AccessControl {
    pub fn new(policy: AccessPolicy) -> Self {
        Self(Mutex::new(State {
            policy: Arc::new(policy),
            connections: Vec::new(),
        }))
    }

    pub fn get_policy(&self) -> Arc<AccessPolicy> {
        Arc::clone(&self.0.lock().policy)
    }

    /// Fails if `policy`, under which the handshake verified `chain`, has been replaced since.
    pub fn register_connection(
        &self,
        policy: &Arc<AccessPolicy>,
        peer: &Arc<Peer>,
        chain: &[CertificateDer<'static>],
    ) -> io::Result<Restrictions> {
        let restrictions = Restrictions {
            retired_key: chain.first().and_then(|leaf| policy.find_retired_key(leaf)),
            has_token: chain.get(1..).and_then(find_token).is_some(),
        };
        let state = &mut *self.0.lock();
        if !Arc::ptr_eq(policy, &state.policy) {
            return Err(io::Error::other("the epoch changed during the handshake"));
        }
        let connections = &mut state.connections;
        if connections.len() == connections.capacity() {
            connections.retain(|connection| connection.peer.strong_count() > 0);
            connections.reserve(connections.len());
        }
        connections.push(OpenConnection {
            peer: Arc::downgrade(peer),
            certificate: chain.first().filter(|_| !restrictions.has_token).cloned(),
        });
        Ok(restrictions)
    }

    /// Closes each connection with a token, a retired key, or a certificate that fails `is_still_valid`.
    pub fn replace_policy(
        &self,
        policy: AccessPolicy,
        is_still_valid: impl Fn(&CertificateDer<'_>) -> bool,
    ) {
        let policy = Arc::new(policy);
        let mut connections = {
            let state = &mut *self.0.lock();
            state.policy = Arc::clone(&policy);
            std::mem::take(&mut state.connections)
        };
        connections.retain(|OpenConnection { peer, certificate }| {
            let Some(peer) = peer.upgrade() else {
                return false;
            };
            let is_kept = (certificate.as_ref()).is_some_and(|leaf| {
                policy.find_retired_key(leaf).is_none() && is_still_valid(leaf)
            });
            if !is_kept {
                peer.closure.cancel();
            }
            is_kept
        });
        self.0.lock().connections.append(&mut connections);
    }
}
