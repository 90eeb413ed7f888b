//! One `GetSnapshot` call, with its messages assembled into chunks. Nothing here is verified.

use curlew_rpc::proto::views_client::ViewsClient;
use curlew_rpc::proto::{GetSnapshotRequest, SnapshotPart};
use curlew_rpc::transport::Channel;
use curlew_table::{Chunk, ChunkQuery, KeyRange, MAX_CHUNK_BYTES, Table};
use curlew_types::WireCertificate;
use tonic::Streaming;

use super::subscription::finish_call;
use crate::client::failure::NodeFailure;

pub(super) struct UnverifiedChunk {
    pub certificate: WireCertificate,
    pub query: ChunkQuery,
    pub chunk: Chunk,
    pub byte_count: usize,
}

pub(super) struct SnapshotStream {
    parts: Streaming<SnapshotPart>,
    certificate: Option<WireCertificate>,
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
            if self.certificate.is_none() {
                let certificate = borsh::from_slice(&part.certificate);
                self.certificate = Some(certificate.map_err(NodeFailure::from_invalid_response)?);
            }
            bytes.extend_from_slice(&part.chunk_part);
            if bytes.len() > MAX_CHUNK_BYTES {
                let message = format!("a chunk has more than {MAX_CHUNK_BYTES} bytes");
                return Err(NodeFailure::from_invalid_response(message));
            }
            if let (true, Some(certificate)) = (part.is_chunk_end, &self.certificate) {
                break certificate.clone();
            }
        };
        let chunk: Chunk = borsh::from_slice(&bytes).map_err(NodeFailure::from_invalid_response)?;
        let query = Table::default().build_chunk_query(range, 0);
        self.remainder = chunk.get_remainder(&query);
        Ok(Some(UnverifiedChunk {
            certificate,
            query,
            chunk,
            byte_count: bytes.len(),
        }))
    }
}
