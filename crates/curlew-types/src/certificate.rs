//! Headers, votes and certificates (`docs/protocol.md` section 3).

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlsSignature, Cluster, Error, Hash, Height, NodeIndex, NodeSet, Result, Signer, encode_borsh,
};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Header {
    pub cluster_hash: Hash,
    pub height: Height,
    /// The proposer's clock, in microseconds since the Unix epoch.
    pub timestamp_us: u64,
    pub root: Hash,
}

/// One node's signature on a header, not verified.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Vote {
    pub header: Header,
    pub node: NodeIndex,
    pub signature: BlsSignature,
}

impl Vote {
    pub fn sign(header: Header, node: NodeIndex, signer: &dyn Signer) -> Self {
        Self {
            header,
            node,
            signature: signer.sign_vote(&encode_borsh(&header)),
        }
    }

    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        cluster.check_node(self.node)?;
        self.to_partial().verify(cluster)
    }

    pub fn to_partial(&self) -> PartialCertificate {
        PartialCertificate {
            header: self.header,
            signers: NodeSet::from_node(self.node),
            signature: self.signature,
        }
    }
}

/// The aggregate of one or more votes, not verified.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PartialCertificate {
    pub header: Header,
    pub signers: NodeSet,
    pub signature: BlsSignature,
}

/// An aggregate that claims a quorum: the input of [`verify_certificate`].
pub type WireCertificate = PartialCertificate;

impl PartialCertificate {
    /// Checks the signature of `signers`, whether or not they are a quorum.
    pub fn verify(&self, cluster: &Cluster) -> Result<()> {
        cluster.check_hash(self.header.cluster_hash)?;
        (self.signers - cluster.get_all_nodes())
            .iter()
            .try_for_each(|node| cluster.check_node(node))?;
        if self.signers.is_empty()
            || !cluster.get_verifier().verify_votes(
                self.signers,
                &encode_borsh(&self.header),
                &self.signature,
            )
        {
            return Err(Error::InvalidSignature("certificate"));
        }
        Ok(())
    }

    /// Adds `parts` with one header and disjoint signers, without a pairing. A signature that is
    /// not a curve point fails here with [`Error::InvalidSignature`]; other bad ones fail `verify`.
    pub fn aggregate(parts: &[&PartialCertificate], cluster: &Cluster) -> Result<Self> {
        let header = parts
            .first()
            .ok_or_else(|| Error::InvalidAggregation("parts is empty".into()))?
            .header;
        let mut signers = NodeSet::default();
        for part in parts {
            if part.header != header {
                return Err(Error::InvalidAggregation(format!(
                    "header is {:?}, expected {header:?}",
                    part.header
                )));
            }
            let repeated = signers & part.signers;
            if !repeated.is_empty() {
                return Err(Error::InvalidAggregation(format!(
                    "signers {repeated:?} are repeated"
                )));
            }
            signers |= part.signers;
        }
        let signatures: Vec<_> = parts.iter().map(|part| part.signature).collect();
        let signature = cluster
            .get_verifier()
            .aggregate_votes(&signatures)
            .ok_or(Error::InvalidSignature("vote"))?;
        Ok(Self {
            header,
            signers,
            signature,
        })
    }
}

/// A header that a quorum signed. It encodes like [`WireCertificate`] and has no decoder.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Certificate(Arc<WireCertificate>);

pub fn verify_certificate(wire: WireCertificate, cluster: &Cluster) -> Result<Certificate> {
    let (signer_count, quorum) = (wire.signers.len(), cluster.get_quorum());
    cluster.check_hash(wire.header.cluster_hash)?;
    if signer_count < quorum {
        return Err(Error::TooFewSigners {
            signer_count,
            quorum,
        });
    }
    wire.verify(cluster)?;
    Ok(Certificate(Arc::new(wire)))
}

impl Certificate {
    pub fn get_header(&self) -> &Header {
        &self.0.header
    }

    pub fn get_height(&self) -> Height {
        self.0.header.height
    }

    pub fn get_signers(&self) -> NodeSet {
        self.0.signers
    }

    pub fn as_wire(&self) -> &WireCertificate {
        &self.0
    }

    pub fn to_wire(&self) -> WireCertificate {
        self.as_wire().clone()
    }

    /// Zero if the header's timestamp is after `now_unix_us`.
    pub fn get_age(&self, now_unix_us: u64) -> Duration {
        Duration::from_micros(now_unix_us.saturating_sub(self.0.header.timestamp_us))
    }
}
