//! A well-formed request whose signature and scopes are not yet checked.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use curlew_table::{
    BootRecord, DEFAULT_ORIGIN_ID, Entry, Height, OriginId, Prefix, Proof, Record, RecordKey,
    Table, Tick, Update,
};
use sha2::{Digest, Sha256};

use super::updates::{EncodedUpdate, UpdateReader, encode_updates};
use crate::text::check_version;
use crate::{Author, ControlUpdate};
use crate::{
    Error, FORMAT_VERSION, Hash, NodeIndex, NodeKey, OperatorId, RequestId, Result, Signature,
    encode_borsh,
};

/// Maximum number of updates under one signature.
pub const MAX_REQUEST_UPDATE_COUNT: usize = 10_000;
/// Maximum size of a request. [`MAX_REQUEST_UPDATE_COUNT`] updates of the maximum 167 bytes fit.
pub const MAX_REQUEST_BYTES: usize = 1_680_000;
/// Verifying a request's signature costs about as much as joining this many updates.
const SIGNATURE_COST: usize = 10;
/// The lookups of this many updates of one request overlap their cache misses.
const PREFETCH_KEY_COUNT: usize = 64;

/// The fields after a request's format version and epoch.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Kind {
    Updates {
        operator_id: OperatorId,
        update_count: u16,
    },
    Boot {
        node: NodeIndex,
        identity_key: NodeKey,
        record: BootRecord,
    },
    /// Like `Updates`, for an origin other than `default`.
    Candidates {
        operator_id: OperatorId,
        origin_id: NonZeroU16,
        update_count: u16,
    },
    Control {
        operator_id: OperatorId,
        update: ControlUpdate,
    },
    Tick {
        node: NodeIndex,
        clock_ms: u64,
    },
}

struct Decoded {
    bytes: Bytes,
    id: RequestId,
    /// Hash of `bytes` without the signature.
    body_hash: Hash,
    epoch: u64,
    kind: Kind,
    updates: std::ops::Range<usize>,
}

/// A request in canonical encoding and within the size limits. `clone` is O(1).
#[derive(Clone)]
pub struct WireRequest(Arc<Decoded>);

fn check_size(size: usize) -> Result<()> {
    if size > MAX_REQUEST_BYTES {
        return Err(Error::RequestTooLarge(size));
    }
    Ok(())
}

fn check_update_count(update_count: usize) -> Result<u16> {
    match update_count {
        1..=MAX_REQUEST_UPDATE_COUNT => Ok(update_count as u16),
        _ => Err(Error::InvalidUpdateCount(update_count)),
    }
}

impl WireRequest {
    /// Copies `bytes`, so a stored request never keeps a larger network buffer alive.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        check_size(bytes.len())?;
        Self::decode_owned(bytes.into())
    }

    fn decode_owned(bytes: Box<[u8]>) -> Result<Self> {
        let Some((body @ [version, fields @ ..], signature)) = bytes.split_last_chunk::<64>()
        else {
            return Err(Error::new_malformed(
                "request",
                format!("size {} is too small", bytes.len()),
            ));
        };
        check_version("request", u32::from(*version))?;
        let mut remaining = fields;
        let (epoch, kind) = <(u64, Kind)>::deserialize(&mut remaining)
            .map_err(|error| Error::new_malformed("request", error))?;
        let expected_count = match kind {
            Kind::Updates { update_count, .. } | Kind::Candidates { update_count, .. } => {
                usize::from(check_update_count(update_count.into())?)
            }
            Kind::Control { update, .. } => update.check_format().map(|()| 0)?,
            Kind::Boot { .. } | Kind::Tick { .. } => 0,
        };
        let mut updates = UpdateReader::new(remaining).take(expected_count + 1);
        if updates
            .try_fold(0, |count, update| update.map(|_| count + 1))
            .map_err(|error| *error)?
            != expected_count
        {
            return Err(Error::new_malformed(
                "request",
                format!(
                    "size {} does not match update_count {expected_count}",
                    bytes.len()
                ),
            ));
        }
        let hasher = Sha256::new_with_prefix(body);
        Ok(Self(Arc::new(Decoded {
            body_hash: Hash(hasher.clone().finalize().into()),
            id: Hash(hasher.chain_update(signature).finalize().into()),
            epoch,
            kind,
            updates: body.len() - remaining.len()..body.len(),
            bytes: bytes.into(),
        })))
    }

    /// `sign` receives the hash of the body.
    pub(super) fn build(
        epoch: u64,
        kind: Kind,
        updates: &[Update],
        sign: impl FnOnce(Hash) -> Signature,
    ) -> Result<Self> {
        let mut bytes = encode_borsh(&(FORMAT_VERSION as u8, epoch, kind));
        encode_updates(updates, &mut bytes);
        bytes.extend(sign(Hash::compute(&bytes)).0);
        Self::decode_owned(bytes.into())
    }

    /// `sign` receives the hash of the body.
    pub(crate) fn from_updates(
        epoch: u64,
        operator_id: OperatorId,
        origin_id: OriginId,
        updates: &[Update],
        sign: impl FnOnce(Hash) -> Signature,
    ) -> Result<Self> {
        let update_count = check_update_count(updates.len())?;
        let kind = match NonZeroU16::new(origin_id) {
            None => Kind::Updates {
                operator_id,
                update_count,
            },
            Some(origin_id) => Kind::Candidates {
                operator_id,
                origin_id,
                update_count,
            },
        };
        Self::build(epoch, kind, updates, sign)
    }

    /// `sign` receives the hash of the body.
    pub(crate) fn from_control(
        epoch: u64,
        operator_id: OperatorId,
        update: ControlUpdate,
        sign: impl FnOnce(Hash) -> Signature,
    ) -> Result<Self> {
        let kind = Kind::Control {
            operator_id,
            update,
        };
        Self::build(epoch, kind, &[], sign)
    }

    pub fn get_bytes(&self) -> &Bytes {
        &self.0.bytes
    }

    pub fn get_id(&self) -> RequestId {
        self.0.id
    }

    pub(super) fn get_body_hash(&self) -> Hash {
        self.0.body_hash
    }

    pub(super) fn get_kind(&self) -> Kind {
        self.0.kind
    }

    pub fn get_signature(&self) -> Signature {
        Signature(
            *self
                .0
                .bytes
                .last_chunk()
                .expect("decoding checked the size"),
        )
    }

    pub fn get_author(&self) -> Author {
        match self.0.kind {
            Kind::Control {
                update: ControlUpdate::Renewal { origin_id, .. },
                ..
            } => Author::Origin(origin_id),
            Kind::Updates { operator_id, .. }
            | Kind::Candidates { operator_id, .. }
            | Kind::Control { operator_id, .. } => Author::Operator(operator_id),
            Kind::Boot { node, .. } | Kind::Tick { node, .. } => Author::Node(node),
        }
    }

    /// The operator that has signed the request. `None` if a node has.
    pub fn get_operator_id(&self) -> Option<OperatorId> {
        match self.0.kind {
            Kind::Updates { operator_id, .. }
            | Kind::Candidates { operator_id, .. }
            | Kind::Control { operator_id, .. } => Some(operator_id),
            Kind::Boot { .. } | Kind::Tick { .. } => None,
        }
    }

    /// The operator whose share of an ingress's admission window the request uses. An origin's renewals
    /// count as an operator from the top of the id range, so that an import cannot expire its own lease.
    pub fn get_share_id(&self) -> Option<OperatorId> {
        match self.get_author() {
            Author::Operator(operator_id) => Some(operator_id),
            Author::Origin(origin_id) => Some(OperatorId::MAX - OperatorId::from(origin_id)),
            Author::Node(_) => None,
        }
    }

    /// The origin of [`Self::iter_updates`].
    pub fn get_origin_id(&self) -> OriginId {
        match self.0.kind {
            Kind::Candidates { origin_id, .. } => origin_id.get(),
            _ => DEFAULT_ORIGIN_ID,
        }
    }

    pub fn get_control_update(&self) -> Option<ControlUpdate> {
        match self.0.kind {
            Kind::Control { update, .. } => Some(update),
            _ => None,
        }
    }

    pub fn get_epoch(&self) -> u64 {
        self.0.epoch
    }

    /// The number of records: 1 for a request without updates.
    pub fn get_update_count(&self) -> usize {
        match self.0.kind {
            Kind::Updates { update_count, .. } | Kind::Candidates { update_count, .. } => {
                update_count.into()
            }
            _ => 1,
        }
    }

    /// The work that the request causes at each node, in updates.
    pub fn get_cost(&self) -> usize {
        self.get_update_count() + SIGNATURE_COST
    }

    /// Whether a table of `height` may hold this request. A higher boot record could outrank all later
    /// ones of its node, which would then never pass the fence.
    pub fn is_allowed_at(&self, height: Height) -> bool {
        self.get_boot_record()
            .is_none_or(|record| record.height <= height)
    }

    pub fn get_boot_record(&self) -> Option<BootRecord> {
        match self.0.kind {
            Kind::Boot { record, .. } => Some(record),
            _ => None,
        }
    }

    /// The boot record or the tick of a node's request. A faulty node can sign any number of these,
    /// so only the highest record of each key is worth keeping.
    pub fn get_node_record(&self) -> Option<Record> {
        let epoch = self.0.epoch;
        match self.0.kind {
            Kind::Boot {
                identity_key,
                record,
                ..
            } => Some(Record::Boot(identity_key, record)),
            Kind::Tick { node, clock_ms } => Some(Record::Tick(node, Tick { epoch, clock_ms })),
            _ => None,
        }
    }

    /// The record of a request without updates.
    fn get_single_record(&self) -> Option<Record> {
        match self.0.kind {
            Kind::Control {
                operator_id,
                update,
            } => Some(update.to_record(self.0.epoch, operator_id)),
            _ => self.get_node_record(),
        }
    }

    /// Heap bytes that this request keeps alive.
    pub fn get_memory_bytes(&self) -> usize {
        self.0.bytes.len() + size_of::<Decoded>()
    }

    pub(super) fn iter_encoded(&self) -> impl Iterator<Item = EncodedUpdate<'_>> {
        UpdateReader::new(&self.0.bytes[self.0.updates.clone()])
            .map(|update| update.expect("decoding checked every update"))
    }

    /// The prefix of each update, in request order. Cheaper than [`Self::iter_updates`].
    pub fn iter_prefixes(&self) -> impl Iterator<Item = Prefix> {
        self.iter_encoded().map(|update| update.prefix)
    }

    /// The updates in request order; none for a boot request, a tick, a renewal or a drain.
    pub fn iter_updates(&self) -> impl Iterator<Item = Update> {
        self.iter_encoded().map(|update| update.to_update())
    }

    /// The ranked records that this request joins into a table, in request order.
    pub fn iter_records(&self) -> impl Iterator<Item = Record> {
        let (epoch, origin_id) = (self.0.epoch, self.get_origin_id());
        let operator_id = self.get_operator_id().unwrap_or_default();
        let build_record = move |update: Update| {
            let entry = Entry {
                epoch,
                version: update.version,
                operator_id,
                route: update.route,
            };
            Record::from_entry(update.prefix, origin_id, entry)
        };
        (self.iter_updates().map(build_record)).chain(self.get_single_record())
    }

    pub(super) fn iter_entry_keys(&self) -> impl Iterator<Item = RecordKey> {
        let origin_id = self.get_origin_id();
        (self.iter_prefixes()).map(move |prefix| RecordKey::Entry(prefix, origin_id))
    }

    /// The keys by which the request would raise the `entry_count` of `table`.
    pub fn iter_missing_entries(&self, table: &Table) -> impl Iterator<Item = RecordKey> {
        self.iter_entry_keys()
            .filter(|key| !table.contains_key(key))
    }

    /// Proves the record of `table` for each key of this request, as a receipt does.
    pub fn build_proof(&self, table: &Table) -> Proof {
        let single_key = self.get_single_record().map(|record| record.get_key());
        table.prove_records(self.iter_entry_keys().chain(single_key))
    }

    pub fn is_dominated_by(&self, table: &Table) -> bool {
        // The first record of a new request already decides, so only the others are prefetched.
        let mut keys = self.iter_entry_keys().skip(1);
        self.iter_records().enumerate().all(|(index, record)| {
            if index % PREFETCH_KEY_COUNT == 1 {
                table.prefetch_records(keys.by_ref().take(PREFETCH_KEY_COUNT));
            }
            table.dominates_record(&record)
        })
    }
}

impl PartialEq for WireRequest {
    fn eq(&self, other: &Self) -> bool {
        self.0.id == other.0.id
    }
}

impl Eq for WireRequest {}

impl fmt::Debug for WireRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("WireRequest"))
            .field("id", &self.0.id)
            .field("author", &self.get_author())
            .field("update_count", &self.get_update_count())
            .finish_non_exhaustive()
    }
}

impl BorshSerialize for WireRequest {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.bytes[..].serialize(writer)
    }
}

impl BorshDeserialize for WireRequest {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let convert_error = |error| io::Error::new(io::ErrorKind::InvalidData, error);
        let size = u32::deserialize_reader(reader)? as usize;
        check_size(size).map_err(convert_error)?;
        let mut bytes = vec![0; size];
        reader.read_exact(&mut bytes)?;
        Self::decode_owned(bytes.into()).map_err(convert_error)
    }
}
