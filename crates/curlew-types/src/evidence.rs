//! Offline proof that a node signed two conflicting messages.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::text::{format_json, parse_json};
use crate::{Cluster, Error, FORMAT_VERSION, Height, NodeIndex, Result, SignedProposal, Vote};

/// Two different messages that one node signed for one height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    Votes(Vote, Vote),
    Proposals(SignedProposal, SignedProposal),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EvidenceFile {
    format_version: u32,
    evidence: Evidence,
}

impl Evidence {
    /// The signer and height of each message.
    fn get_slots(&self) -> [(NodeIndex, Height); 2] {
        match self {
            Self::Votes(first, second) => {
                [first, second].map(|vote| (vote.node, vote.header.height))
            }
            Self::Proposals(first, second) => {
                [first, second].map(|proposal| (proposal.proposer, proposal.header.height))
            }
        }
    }

    pub fn get_node(&self) -> NodeIndex {
        self.get_slots()[0].0
    }

    pub fn get_height(&self) -> Height {
        self.get_slots()[0].1
    }

    /// Returns the node that signed both messages.
    pub fn verify(&self, cluster: &Cluster) -> Result<NodeIndex> {
        let [(node, height), (other_node, other_height)] = self.get_slots();
        if (node, height) != (other_node, other_height) {
            return Err(Error::NoConflict(format!(
                "node {node} signed height {height}, node {other_node} signed height {other_height}"
            )));
        }
        let is_conflict = match self {
            Self::Votes(first, second) => {
                first.verify(cluster)?;
                second.verify(cluster)?;
                first.header != second.header
            }
            Self::Proposals(first, second) => {
                first.verify(cluster)?;
                second.verify(cluster)?;
                (first.header, first.parent, first.batch_hash)
                    != (second.header, second.parent, second.batch_hash)
            }
        };
        if !is_conflict {
            return Err(Error::NoConflict(format!(
                "both messages for height {height} agree"
            )));
        }
        Ok(node)
    }

    pub fn to_json(&self) -> String {
        format_json(&EvidenceFile {
            format_version: FORMAT_VERSION,
            evidence: self.clone(),
        })
    }

    pub fn from_json(text: &str) -> Result<Self> {
        Ok(parse_json::<EvidenceFile>("evidence file", text)?.evidence)
    }
}
