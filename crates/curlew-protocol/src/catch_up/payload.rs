//! Building and verifying the payloads of answers. These functions run inside jobs.

use curlew_table::{
    Chunk, ChunkQuery, Delta, KeyRange, MAX_CHUNK_RECORD_COUNT, RANGE_CHUNK_COUNT, Table,
    VerifiedChunk,
};
use curlew_types::{
    Adoption, Certificate, Change, Cluster, Height, View, encode_borsh, merge_changes,
    verify_certificate,
};

use super::message::{Answer, Refusal, Reply};

/// Leaves room for the certificate and envelopes within the 4 MiB limit of a message.
pub(super) const MAX_PAYLOAD_BYTES: usize = 3 << 20;
/// Records in one delta. A single change with more can only be crossed with chunks.
pub(super) const MAX_DELTA_RECORD_COUNT: usize = 400_000;
/// Memory in the decoded records, or the columns, of one delta.
const MAX_DECODED_DELTA_BYTES: usize = 24 << 20;
/// Entries per range of a plan. Each range costs a proof even where nothing differs.
const RANGE_ENTRY_COUNT: usize = RANGE_CHUNK_COUNT * MAX_CHUNK_RECORD_COUNT * 9 / 10;
const MAX_RANGE_COUNT: usize = 1024;

#[derive(Debug, thiserror::Error)]
pub(super) enum PayloadError {
    #[error(transparent)]
    Decoding(#[from] std::io::Error),
    #[error(transparent)]
    Table(#[from] curlew_table::Error),
    #[error(transparent)]
    Verification(#[from] curlew_types::Error),
    #[error("certificate height is {height}, expected at least {min_height}")]
    Stale { height: Height, min_height: Height },
    #[error(
        "plan has {0} ranges, expected a partition of the key space into at most {MAX_RANGE_COUNT}"
    )]
    InvalidPlan(usize),
    #[error(
        "merged deltas have {0} records, which exceeds the limit on their count or their memory"
    )]
    TooManyRecords(usize),
}

impl PayloadError {
    /// An honest chunk can fail verification, if two fingerprints collide.
    pub fn proves_fault(&self) -> bool {
        !matches!(self, Self::Table(curlew_table::Error::InvalidChunk { .. }))
    }
}

fn build_reply(certificate: &Certificate, payload: Vec<u8>) -> Reply {
    let payload = payload.into_boxed_slice().into();
    Reply::Answer(Box::new(Answer {
        certificate: certificate.to_wire(),
        payload,
        relayed_from: None,
    }))
}

/// Merges as many leading `changes` as fit one message. Each leads to the certificate at its index.
pub(super) fn build_delta(certificates: &[Certificate], mut changes: &[Change]) -> Reply {
    while !changes.is_empty() {
        let delta = merge_changes(changes);
        let payload = delta.encode();
        if payload.len() <= MAX_PAYLOAD_BYTES && delta.is_decodable_within(MAX_DECODED_DELTA_BYTES)
        {
            return build_reply(&certificates[changes.len() - 1], payload);
        }
        changes = &changes[..changes.len() / 2];
    }
    Reply::Refused(Refusal::NotRetained)
}

pub(super) fn build_plan(view: &View) -> Reply {
    let range_count = view
        .get_table()
        .get_entry_count()
        .div_ceil(RANGE_ENTRY_COUNT);
    let ranges = view
        .get_table()
        .split_key_space(range_count.clamp(1, MAX_RANGE_COUNT));
    build_reply(view.get_certificate(), encode_borsh(&ranges))
}

pub(super) fn build_chunk(view: &View, query: &ChunkQuery) -> Reply {
    build_reply(
        view.get_certificate(),
        encode_borsh(&view.get_table().build_chunk(query)),
    )
}

impl Answer {
    pub(super) fn verify_certificate(
        &self,
        min_height: Height,
        cluster: &Cluster,
    ) -> Result<Certificate, PayloadError> {
        let height = self.certificate.header.height;
        if height < min_height {
            return Err(PayloadError::Stale { height, min_height });
        }
        Ok(verify_certificate(self.certificate.clone(), cluster)?)
    }

    pub(super) fn decode_delta(&self) -> Result<Delta, PayloadError> {
        Ok(Delta::decode_within(
            &self.payload,
            MAX_DELTA_RECORD_COUNT,
            MAX_DECODED_DELTA_BYTES,
        )?)
    }

    pub(super) fn decode_plan(&self) -> Result<Vec<KeyRange>, PayloadError> {
        let ranges: Vec<KeyRange> = borsh::from_slice(&self.payload)?;
        if ranges.len() > MAX_RANGE_COUNT || !KeyRange::FULL.is_partitioned_by(&ranges) {
            return Err(PayloadError::InvalidPlan(ranges.len()));
        }
        Ok(ranges)
    }

    /// `table` built `query`. The caller verifies the certificate.
    pub(super) fn verify_chunk(
        &self,
        table: &Table,
        query: &ChunkQuery,
    ) -> Result<VerifiedChunk, PayloadError> {
        let chunk: Chunk = borsh::from_slice(&self.payload)?;
        Ok(table.verify_chunk(query, &chunk, &self.certificate.header.root)?)
    }
}

/// Checks `table` against `certificate`. The change is the difference from the `decided` table at
/// height `base`, never a peer's delta: that could carry unsigned records which the table dominates.
pub(super) fn build_adoption(
    certificate: Certificate,
    table: Table,
    decided: &Table,
    base: Height,
) -> Result<Adoption, PayloadError> {
    let view = View::new(certificate, table)?;
    let change = Change::from_difference(view.get_table(), decided);
    Ok(Adoption { view, base, change })
}
