//! Reachability probes: small datagrams outside QUIC, exchanged while a link is down.
//!
//! A probe is unauthenticated. Only the echo of a random nonce, which is sent to the peer's
//! configured address alone, has any effect, and that effect is a QUIC ping or a handshake.

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::NodeIndex;

/// Starts every probe. The first byte has the QUIC fixed bit clear; the last is the format version.
const PROBE_MAGIC: [u8; 6] = *b"\0CRLW\x01";

/// Identifies one QUIC connection, with the same value at both ends.
pub(super) type SessionId = u64;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Probe {
    pub sender: NodeIndex,
    /// The sender's connection to the receiver.
    pub session: Option<SessionId>,
    /// Requests a response that echoes this value.
    pub nonce: Option<u64>,
    pub echo: Option<u64>,
}

impl Probe {
    pub fn encode(&self, epoch: u64) -> Vec<u8> {
        borsh::to_vec(&(PROBE_MAGIC, epoch, self)).expect("writing to a Vec cannot fail")
    }

    /// Ignores a probe of another `epoch`: its handshake would fail, and delay the next one.
    pub fn decode(datagram: &[u8], epoch: u64) -> Option<Self> {
        borsh::from_slice(
            datagram
                .strip_prefix(&PROBE_MAGIC)?
                .strip_prefix(&epoch.to_le_bytes())?,
        )
        .ok()
    }
}
