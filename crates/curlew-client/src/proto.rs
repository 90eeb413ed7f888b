//! Code generated from `proto/curlew/v1`. Curlew objects travel as their canonical bytes.

tonic::include_proto!("curlew.v1");

/// Encoded `FileDescriptorSet` of the whole API, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The metadata entry that holds a [`curlew_types::CoordinatorToken`].
pub const COORDINATOR_TOKEN_KEY: &str = "curlew-coordinator-bin";

/// Largest response that a client decodes. It fits the receipt of a maximal request whose
/// prefixes each lie in a different leaf.
pub const MAX_RESPONSE_BYTES: usize = 64 << 20;

impl From<curlew_table::Height> for ViewHeight {
    fn from(height: curlew_table::Height) -> Self {
        Self {
            epoch: height.epoch,
            term: height.term,
            sequence: height.sequence,
        }
    }
}

impl From<ViewHeight> for curlew_table::Height {
    fn from(height: ViewHeight) -> Self {
        Self {
            epoch: height.epoch,
            term: height.term,
            sequence: height.sequence,
        }
    }
}
