//! A message that a third node forwards around a cut link, authenticated end to end.

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::{Cluster, Domain, Hash, NodeIndex, NodeSet, Signature, Signer, encode_borsh};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub origin: NodeIndex,
    pub destinations: NodeSet,
    pub unix_us: u64,
    pub payload: Vec<u8>,
    pub signature: Signature,
}

impl Envelope {
    pub fn sign(
        cluster: &Cluster,
        origin: NodeIndex,
        destinations: NodeSet,
        unix_us: u64,
        payload: &[u8],
        signer: &dyn Signer,
    ) -> Self {
        let message = encode_signed_bytes(cluster, destinations, unix_us, payload);
        Self {
            origin,
            destinations,
            unix_us,
            payload: payload.to_vec(),
            signature: signer.sign_message(Domain::Relay, &message),
        }
    }

    pub(crate) fn is_authentic(&self, cluster: &Cluster) -> bool {
        let message = encode_signed_bytes(cluster, self.destinations, self.unix_us, &self.payload);
        (cluster.get_verifier()).verify_message(
            self.origin,
            Domain::Relay,
            &message,
            &self.signature,
        )
    }
}

fn encode_signed_bytes(
    cluster: &Cluster,
    destinations: NodeSet,
    unix_us: u64,
    payload: &[u8],
) -> Vec<u8> {
    encode_borsh(&(
        cluster.get_hash(),
        destinations,
        unix_us,
        Hash::compute(payload),
    ))
}
