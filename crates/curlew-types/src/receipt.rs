//! Proof that a decided view dominates every update of a request, and its JSON file.

use std::fmt;
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_table::{
    DEFAULT_ORIGIN_ID, DrainState, DrainTarget, Entry, OriginId, Prefix, Proof, Route, Update,
};
use serde::{Deserialize, Serialize};

use crate::text::{format_json, parse_json};
use crate::{
    Certificate, Cluster, ControlUpdate, Error, FORMAT_VERSION, OperatorId, Result, Signature,
    View, WireCertificate, WireRequest, encode_borsh, verify_certificate, verify_request,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The view holds the update.
    Applied,
    /// The view holds a higher-ranked record for the update's key.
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
            proof: request.build_proof(view.get_table()),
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
        self.get_operator_id()?;
        let proof = self.proof.verify(&self.certificate.header.root)?;
        let mut superseding_entries = Vec::new();
        let outcomes = self.request.iter_records().map(|record| {
            match proof.get_record(&record.get_key())? {
                Some(decided) if decided == record => Ok(Outcome::Applied),
                Some(decided) if decided > record => {
                    let entry = decided.into_entry();
                    superseding_entries.extend(entry.map(|(prefix, _, entry)| (prefix, entry)));
                    Ok(Outcome::Superseded)
                }
                _ => Err(Error::NotDominated(record.get_key())),
            }
        });
        Ok(ProvenUpdates {
            outcomes: outcomes.collect::<Result<_>>()?,
            superseding_entries,
        })
    }

    fn get_operator_id(&self) -> Result<OperatorId> {
        self.request.get_operator_id().ok_or_else(|| {
            let author = self.request.get_author();
            Error::new_malformed(
                "receipt",
                format!("author is {author}, expected an operator"),
            )
        })
    }

    /// Fails for a node's request. The file holds no redundant field, so [`Self::verify`] covers all that it shows.
    pub fn to_json(&self) -> Result<String> {
        Ok(format_json(&ReceiptFile {
            format_version: FORMAT_VERSION,
            request: RequestFields {
                epoch: self.request.get_epoch(),
                operator_id: self.get_operator_id()?,
                origin_id: Some(self.request.get_origin_id()).filter(|id| *id != DEFAULT_ORIGIN_ID),
                control: self
                    .request
                    .get_control_update()
                    .map(ControlFields::from_update),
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
        let (epoch, operator_id) = (request.epoch, request.operator_id);
        let sign = |_| request.signature;
        let request = match (request.control, request.origin_id) {
            (None, origin_id) => {
                let origin_id = origin_id.unwrap_or(DEFAULT_ORIGIN_ID);
                WireRequest::from_updates(epoch, operator_id, origin_id, &updates, sign)
            }
            (Some(control), None) if updates.is_empty() => {
                WireRequest::from_control(epoch, operator_id, control.to_update()?, sign)
            }
            _ => {
                let reason = "request has control, expected no origin_id and no updates";
                Err(Error::new_malformed("receipt", reason))
            }
        }?;
        Ok(Self {
            request,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_id: Option<OriginId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    control: Option<ControlFields>,
    updates: Vec<UpdateFields>,
    signature: Signature,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
enum ControlFields {
    Renewal {
        origin_id: OriginId,
        clock_ms: u64,
    },
    OriginDrain {
        origin_id: OriginId,
        version: u64,
        drained: bool,
    },
    NextHopDrain {
        next_hop: IpAddr,
        version: u64,
        drained: bool,
        to: Option<IpAddr>,
    },
}

impl ControlFields {
    fn from_update(update: ControlUpdate) -> Self {
        match update {
            ControlUpdate::Renewal {
                origin_id,
                clock_ms,
            } => Self::Renewal {
                origin_id,
                clock_ms,
            },
            ControlUpdate::Drain {
                target,
                version,
                state,
            } => {
                let drained = state != DrainState::Undrained;
                match target {
                    DrainTarget::Origin(origin_id) => Self::OriginDrain {
                        origin_id,
                        version,
                        drained,
                    },
                    DrainTarget::NextHop(address) => Self::NextHopDrain {
                        next_hop: address.get_address(),
                        version,
                        drained,
                        to: state.get_replacement(),
                    },
                }
            }
        }
    }

    fn to_update(&self) -> Result<ControlUpdate> {
        let (target, version, drained, to) = match *self {
            Self::Renewal {
                origin_id,
                clock_ms,
            } => {
                return Ok(ControlUpdate::Renewal {
                    origin_id,
                    clock_ms,
                });
            }
            Self::OriginDrain {
                origin_id,
                version,
                drained,
            } => (DrainTarget::Origin(origin_id), version, drained, None),
            Self::NextHopDrain {
                next_hop,
                version,
                drained,
                to,
            } => (DrainTarget::NextHop(next_hop.into()), version, drained, to),
        };
        let state = match (drained, to) {
            (false, None) => DrainState::Undrained,
            (true, None) => DrainState::Drained,
            (true, Some(address)) => DrainState::Replaced(address.into()),
            (false, Some(address)) => {
                let reason = format!("to is {address}, expected null unless drained is true");
                return Err(Error::new_malformed("receipt", reason));
            }
        };
        Ok(ControlUpdate::Drain {
            target,
            version,
            state,
        })
    }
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
