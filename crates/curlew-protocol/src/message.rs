//! Messages between nodes. Nothing in a decoded message has been verified.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curlew_types::{
    Cluster, Domain, Evidence, Hash, Height, NodeIndex, NodeSet, PartialCertificate, Signature,
    SignedProposal, Signer, TermVote, Vote, WireCertificate, WireRequest, WireTermCertificate,
};

use crate::catch_up;
use crate::interface::Priority;

/// A sender stops adding requests to a message once they total this many bytes.
pub const REQUEST_BUNDLE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Heartbeat(Box<Heartbeat>),
    /// Requests for the proposer of `term_certificate`, which may not have entered its term yet.
    Forward {
        term_certificate: WireTermCertificate,
        requests: Vec<WireRequest>,
        is_escalated: bool,
    },
    /// Requests that the proposer may be censoring, from their ingress to all nodes.
    Escalation(Vec<WireRequest>),
    Proposal(Box<Proposal>),
    /// From the proposer of `term`, when it has sent nothing else for a while.
    KeepAlive {
        term: u64,
    },
    /// Asks for the proposals in `(after, until]`, with their batches, except those in `held`.
    FetchProposals {
        after: Height,
        until: Height,
        held: Vec<Height>,
    },
    /// `is_awaited` asks the aggregator for the certificate at once: a client waits at the sender.
    Vote {
        vote: Vote,
        is_awaited: bool,
    },
    /// The sender's decided certificate, and pending requests that a proposed table lacks.
    Nack {
        certificate: Option<WireCertificate>,
        requests: Vec<WireRequest>,
    },
    /// The votes of the sender's region.
    Partial(PartialCertificate),
    Certificate(WireCertificate),
    /// The sender considers the proposer of `term` failed.
    Complaint {
        term: u64,
    },
    TermVote(TermVote),
    TermCertificate(WireTermCertificate),
    Evidence(Box<Evidence>),
    CatchUp(Box<catch_up::Message>),
    Relay(Envelope),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub signed: SignedProposal,
    pub term_certificate: WireTermCertificate,
    /// The certificate of the sender's decided view.
    pub certificate: Option<WireCertificate>,
    /// `None` where the batch travels through the region's aggregator.
    pub batch: Option<Vec<WireRequest>>,
    /// The proposer asks the receiver to pass it on, in place of the failed aggregators that it names.
    pub is_for_region: bool,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    pub link: LinkReport,
    /// Height of the view that the sender holds.
    pub height: Height,
    /// The newest certificate that the sender has verified.
    pub certificate: Option<WireCertificate>,
    pub term_certificate: Option<WireTermCertificate>,
    /// The sender's votes for terms above its current one.
    pub term_votes: Vec<TermVote>,
    pub is_complaining: bool,
    /// A later term whose proposer's region would give a lower commit latency.
    pub preferred_term: Option<u64>,
    /// For monitoring only, like `is_sealed`.
    pub role: crate::Role,
    pub is_sealed: bool,
}

/// The part of a heartbeat that describes the sender's links.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LinkReport {
    /// The sender has recently received a message over this link.
    pub is_acknowledged: bool,
    /// A random value that the receiver returns at once in `echo`.
    pub probe: Option<u64>,
    pub echo: Option<u64>,
    pub peers: NodeSet,
    /// The sender's median round trip to each region.
    pub round_trips_ms: Vec<Option<u16>>,
    pub unix_us: u64,
}

/// A message that a third node carries around a cut link, authenticated end to end.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub origin: NodeIndex,
    pub destination: NodeIndex,
    pub payload: Vec<u8>,
    pub signature: Signature,
}

impl Envelope {
    pub fn sign(
        cluster: &Cluster,
        origin: NodeIndex,
        destination: NodeIndex,
        payload: &[u8],
        signer: &dyn Signer,
    ) -> Self {
        let signature = signer.sign_message(
            Domain::Relay,
            &Self::encode_signed_bytes(cluster, destination, payload),
        );
        Self {
            origin,
            destination,
            payload: payload.to_vec(),
            signature,
        }
    }

    pub(crate) fn is_authentic(&self, cluster: &Cluster) -> bool {
        let signed_bytes = Self::encode_signed_bytes(cluster, self.destination, &self.payload);
        cluster.get_all_nodes().contains(self.origin)
            && cluster.get_verifier().verify_message(
                self.origin,
                Domain::Relay,
                &signed_bytes,
                &self.signature,
            )
    }

    fn encode_signed_bytes(cluster: &Cluster, destination: NodeIndex, payload: &[u8]) -> Vec<u8> {
        [
            &cluster.get_hash().0[..],
            &destination.to_le_bytes(),
            &Hash::compute(payload).0,
        ]
        .concat()
    }
}

impl Message {
    pub fn encode(&self) -> Bytes {
        borsh::to_vec(self)
            .expect("writing to a Vec cannot fail")
            .into()
    }

    pub fn decode(bytes: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(bytes)
    }

    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Proposal(proposal) if proposal.batch.is_some() => Priority::Stream,
            Self::Forward { .. }
            | Self::Escalation(_)
            | Self::Nack { .. }
            | Self::CatchUp(_)
            | Self::Relay(_) => Priority::Stream,
            _ => Priority::Control,
        }
    }

    /// Returns whether the message may travel in an [`Envelope`]. The carrier can replay an
    /// envelope at any time, so messages whose arrival time matters, such as complaints, may not.
    pub fn is_relayable(&self) -> bool {
        matches!(
            self,
            Self::Forward { .. }
                | Self::Proposal(_)
                | Self::KeepAlive { .. }
                | Self::FetchProposals { .. }
                | Self::Vote { .. }
                | Self::Nack { .. }
                | Self::Partial(_)
        )
    }
}

/// Returns whether the header at `height` goes from the proposer straight to every node, and each
/// vote straight back. All other proposals and their votes travel through the aggregators alone.
pub fn is_direct_height(height: Height) -> bool {
    height.sequence.is_multiple_of(2)
}

/// Takes requests from `requests` until they total [`REQUEST_BUNDLE_BYTES`].
pub(crate) fn take_bundle(requests: &mut impl Iterator<Item = WireRequest>) -> Vec<WireRequest> {
    take_requests(requests, REQUEST_BUNDLE_BYTES)
}

/// Takes requests from `requests` until they total `limit_bytes`.
pub(crate) fn take_requests(
    requests: &mut impl Iterator<Item = WireRequest>,
    limit_bytes: usize,
) -> Vec<WireRequest> {
    let mut bundle = Vec::new();
    let mut byte_count = 0;
    while byte_count < limit_bytes
        && let Some(request) = requests.next()
    {
        byte_count += request.get_bytes().len();
        bundle.push(request);
    }
    bundle
}

pub(crate) fn count_request_bytes(requests: &[WireRequest]) -> usize {
    requests
        .iter()
        .map(|request| request.get_bytes().len())
        .sum()
}
