//! Carries a data directory from one epoch to the next (`docs/protocol.md` section 10, step 3).
//!
//! The starting table dominates every view of the previous epoch. So it is stored, and later
//! entered, as a small delta on the table that is already on disk.

use std::io;
use std::path::Path;
use std::sync::Arc;

use curlew_client::files;
use curlew_protocol::{DurableState, LogRecord, LoggedChange};
use curlew_table::{Delta, Table};
use curlew_types::frame::{FileFormat, Framing, HeaderError};
use curlew_types::{Cluster, NodeIndex};

use crate::storage::{self, Storage};

const FILE_NAME: &str = "starting-table";
const FORMAT: FileFormat = FileFormat {
    name: "starting table",
    magic: *b"CURLEWST",
    version: 1,
};

/// Identifies one process, which enters each epoch at most once.
pub(crate) type BootNonce = [u8; 16];

/// Decodes a delta from an administrator or from this node's disk.
pub(crate) fn decode_delta(bytes: &[u8]) -> curlew_table::Result<Delta> {
    Delta::decode(bytes, u32::MAX as usize)
}

/// Stores the `delta` from the durable decided table to the next epoch's starting table.
pub(crate) fn write_starting_delta(
    directory: &Path,
    boot_nonce: BootNonce,
    delta: &Delta,
) -> io::Result<()> {
    let frame = Framing::PACKED.encode(&[&boot_nonce[..], &delta.encode()].concat());
    files::write_atomically(
        &directory.join(FILE_NAME),
        [FORMAT.encode_header(), frame].concat(),
    )
}

/// Returns `None` if the file is missing or damaged.
fn read_starting_delta(directory: &Path) -> storage::Result<Option<(BootNonce, Delta)>> {
    let path = directory.join(FILE_NAME);
    let bytes = match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(|error| files::add_path(error, "read", &path))?,
    };
    let frames = match FORMAT.strip_header(&bytes) {
        Err(HeaderError::Damaged { .. }) => return Ok(None),
        result => result.map_err(storage::Error::UnknownVersion)?,
    };
    Ok(Framing::PACKED
        .scan(frames)
        .payloads
        .first()
        .and_then(|payload| {
            let (boot_nonce, delta) = payload.split_first_chunk()?;
            Some((*boot_nonce, decode_delta(delta).ok()?))
        }))
}

/// What a node keeps from the epoch that it leaves.
pub(crate) struct Handover {
    /// The decided table at the end of the log.
    pub table: Table,
    pub is_lost: bool,
}

impl Handover {
    pub fn from_state(state: &DurableState) -> Self {
        Self {
            table: state.decided.get_table().clone(),
            is_lost: state.is_lost,
        }
    }

    /// Durably enters the epoch of `cluster` as `node`. Without the starting table the disk is
    /// lost, and its table only shortens the catch-up.
    pub fn enter_epoch(
        self,
        storage: &mut Storage,
        directory: &Path,
        cluster: &Cluster,
        node: Option<NodeIndex>,
    ) -> storage::Result<DurableState> {
        let starting_root = cluster.get_file().starting_root;
        let (mut table, mut delta, mut is_lost) = (self.table, Delta::default(), self.is_lost);
        if let Some((boot_nonce, stored_delta)) = read_starting_delta(directory)? {
            let starting_table = table.join_delta(&stored_delta);
            if starting_table.get_root() == starting_root {
                (table, delta) = (starting_table, stored_delta);
                // A named disk is the member's first in this epoch, like a genesis disk.
                is_lost &=
                    node.and_then(|node| cluster.get_node(node).boot_nonce) != Some(boot_nonce);
            }
        }
        is_lost |= node.is_none() || table.get_root() != starting_root;
        storage.commit_records(&[LogRecord::Epoch {
            cluster_hash: cluster.get_hash(),
            change: LoggedChange::Delta(Arc::new(delta)),
            is_lost,
        }])?;
        storage.reset_driver();
        tracing::info!(
            epoch = cluster.get_epoch(),
            node,
            is_lost,
            "entered a new epoch"
        );
        Ok(DurableState::new_epoch(cluster, table, is_lost))
    }
}
