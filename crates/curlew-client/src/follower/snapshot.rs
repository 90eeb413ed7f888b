//! One `GetSnapshot` call, with its messages assembled into chunks. Nothing here is verified.

use bytes::Bytes;
use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{EndTransferRequest, GetSnapshotRequest, SnapshotPart};
use curlew_rpc::transport::Channel;
use curlew_table::{Chunk, ChunkQuery, KeyRange, MAX_CHUNK_BYTES, Table};
use curlew_types::WireCertificate;
use tonic::Streaming;

use super::subscription::finish_call;
use crate::failure::NodeFailure;

pub(super) struct UnverifiedChunk {
    pub certificate: WireCertificate,
    pub query: ChunkQuery,
    pub chunk: Chunk,
    pub byte_count: usize,
}

impl UnverifiedChunk {
    pub fn decode(
        certificate: &[u8],
        query: ChunkQuery,
        chunk: &[u8],
    ) -> Result<Self, NodeFailure> {
        Ok(Self {
            certificate: borsh::from_slice(certificate)
                .map_err(NodeFailure::from_invalid_response)?,
            query,
            chunk: borsh::from_slice(chunk).map_err(NodeFailure::from_invalid_response)?,
            byte_count: chunk.len(),
        })
    }
}

pub(super) struct SnapshotStream {
    parts: Streaming<SnapshotPart>,
    certificate: Option<Bytes>,
    /// The keys after the end that the last chunk has claimed.
    remainder: Option<KeyRange>,
}

impl SnapshotStream {
    pub async fn open(
        mut client: ViewsClient<Channel>,
        transfer_id: u64,
    ) -> Result<Self, NodeFailure> {
        Ok(Self {
            parts: finish_call(client.get_snapshot(GetSnapshotRequest { transfer_id })).await?,
            certificate: None,
            remainder: Some(KeyRange::FULL),
        })
    }

    /// Returns `None` once the chunks cover the key space.
    pub async fn receive_chunk(&mut self) -> Result<Option<UnverifiedChunk>, NodeFailure> {
        let Some(range) = self.remainder else {
            return Ok(None);
        };
        let mut bytes = Vec::new();
        let certificate = loop {
            let part = self.parts.message().await?.ok_or_else(|| {
                NodeFailure::from_invalid_response(format!("the snapshot lacks the keys {range:?}"))
            })?;
            let certificate = self.certificate.get_or_insert(part.certificate);
            bytes.extend_from_slice(&part.chunk_part);
            if bytes.len() > MAX_CHUNK_BYTES {
                let message = format!("a chunk has more than {MAX_CHUNK_BYTES} bytes");
                return Err(NodeFailure::from_invalid_response(message));
            }
            if part.is_chunk_end {
                break certificate;
            }
        };
        let query = Table::default().build_chunk_query(range, 0);
        let unverified = UnverifiedChunk::decode(certificate, query, &bytes)?;
        self.remainder = unverified.chunk.get_remainder(&unverified.query);
        Ok(Some(unverified))
    }
}

/// Receives the whole snapshot of `transfer_id`, and ends that transfer.
pub(super) async fn discard_snapshot(
    mut client: ViewsClient<Channel>,
    transfer_id: u64,
) -> Result<(), NodeFailure> {
    let mut snapshot = SnapshotStream::open(client.clone(), transfer_id).await?;
    while snapshot.parts.message().await?.is_some() {}
    finish_call(client.end_transfer(EndTransferRequest { transfer_id })).await?;
    Ok(())
}
