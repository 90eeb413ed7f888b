//! Proof that a decided view dominates every update of a request, and its JSON file.

use std::fmt;
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{Entry, Prefix, Proof, Record, Route, Update};
use serde::{Deserialize, Serialize};

use crate::text::{format_json, parse_json};
use crate::{
    Author, Certificate, Cluster, Error, FORMAT_VERSION, OperatorId, Result, Signature, View,
    WireCertificate, WireRequest, encode_borsh, verify_certificate, verify_request,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The view holds the update.
    Applied,
    /// The view holds a higher-ranked entry for the update's prefix.
    Superseded,
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Applied => "applied",
            Self::Superseded => "superseded",
        })
    }
}

/// A receipt for an operator's request, not verified.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub request: WireRequest,
    pub certificate: WireCertificate,
    pub proof: Proof,
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct VerifiedReceipt {
    pub certificate: Certificate,
    /// One per update, in request order.
    pub outcomes: Vec<Outcome>,
}

/// What a receipt's proof shows about the table with its header's root.
pub struct ProvenUpdates {
    /// One per update, in request order.
    pub outcomes: Vec<Outcome>,
    /// The table's entry for each superseded update.
    pub superseding_entries: Vec<(Prefix, Entry)>,
}

impl Receipt {
    pub fn build(request: &WireRequest, view: &View) -> Self {
        Self {
            request: request.clone(),
            certificate: view.get_certificate().to_wire(),
            proof: view.get_table().prove_prefixes(request.iter_prefixes()),
        }
    }

    /// Checks the request, the certificate and the proof, in the certificate's epoch.
    pub fn verify(&self, cluster: &Cluster) -> Result<VerifiedReceipt> {
        let cluster = cluster.select_epoch(self.certificate.header.cluster_hash);
        let certificate = verify_certificate(self.certificate.clone(), cluster)?;
        verify_request(self.request.clone(), cluster)?;
        Ok(VerifiedReceipt {
            certificate,
            outcomes: self.verify_proof()?.outcomes,
        })
    }

    /// Checks only the proof. For a caller that signed the request itself, and that verifies the
    /// certificate before it uses the result.
    pub fn verify_proof(&self) -> Result<ProvenUpdates> {
        let proof = self.proof.verify(&self.certificate.header.root)?;
        let mut superseding_entries = Vec::new();
        let outcomes = self.request.iter_records().map(|record| {
            let Record::Route(prefix, entry) = record else {
                return Err(self.build_author_error());
            };
            match proof.get_entry(&prefix)? {
                Some(decided) if decided == entry => Ok(Outcome::Applied),
                Some(decided) if decided > entry => {
                    superseding_entries.push((prefix, decided));
                    Ok(Outcome::Superseded)
                }
                _ => Err(Error::NotDominated(prefix)),
            }
        });
        Ok(ProvenUpdates {
            outcomes: outcomes.collect::<Result<_>>()?,
            superseding_entries,
        })
    }

    fn build_author_error(&self) -> Error {
        Error::new_malformed(
            "receipt",
            format!(
                "author is {}, expected an operator",
                self.request.get_author()
            ),
        )
    }

    /// Fails for a boot request. The file holds no redundant field, so [`Self::verify`] covers all that it shows.
    pub fn to_json(&self) -> Result<String> {
        let Author::Operator(operator_id) = self.request.get_author() else {
            return Err(self.build_author_error());
        };
        Ok(format_json(&ReceiptFile {
            format_version: FORMAT_VERSION,
            request: RequestFields {
                epoch: self.request.get_epoch(),
                operator_id,
                updates: self
                    .request
                    .iter_updates()
                    .map(UpdateFields::from_update)
                    .collect(),
                signature: self.request.get_signature(),
            },
            certificate: self.certificate.clone(),
            proof: encode_borsh(&self.proof),
        }))
    }

    pub fn from_json(text: &str) -> Result<Self> {
        let ReceiptFile {
            request,
            certificate,
            proof,
            ..
        } = parse_json("receipt", text)?;
        let updates = request
            .updates
            .iter()
            .map(UpdateFields::to_update)
            .collect::<Result<Vec<_>>>()?;
        Ok(Self {
            request: WireRequest::from_updates(
                request.epoch,
                request.operator_id,
                &updates,
                |_| request.signature,
            )?,
            certificate,
            proof: borsh::from_slice(&proof)
                .map_err(|error| Error::new_malformed("receipt proof", error))?,
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReceiptFile {
    format_version: u32,
    request: RequestFields,
    certificate: WireCertificate,
    #[serde(with = "hex::serde")]
    proof: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RequestFields {
    epoch: u64,
    operator_id: OperatorId,
    updates: Vec<UpdateFields>,
    signature: Signature,
}

/// A withdrawal has no `next_hops` and a null `metric`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateFields {
    prefix: Prefix,
    version: u64,
    next_hops: Vec<IpAddr>,
    metric: Option<u32>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    weights: Vec<u8>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    discard: bool,
}

impl UpdateFields {
    fn from_update(
        Update {
            prefix,
            version,
            route,
        }: Update,
    ) -> Self {
        let next_hops = route
            .as_ref()
            .map_or_else(Vec::new, |route| route.get_next_hops().to_vec());
        Self {
            prefix,
            version,
            next_hops,
            weights: route
                .as_ref()
                .map(Route::get_weights)
                .unwrap_or_default()
                .into(),
            discard: route.as_ref().is_some_and(Route::is_discard),
            metric: route.map(|route| route.get_metric()),
        }
    }

    fn to_update(&self) -> Result<Update> {
        let has_route = self.discard || !self.next_hops.is_empty() || !self.weights.is_empty();
        if self.metric.is_none() && has_route {
            return Err(Error::new_malformed(
                "receipt",
                format!("prefix {} has a route but no metric", self.prefix),
            ));
        }
        let route = self
            .metric
            .map(|metric| Route::from_fields(&self.next_hops, &self.weights, self.discard, metric))
            .transpose()?;
        Ok(Update {
            prefix: self.prefix,
            version: self.version,
            route,
        })
    }
}
