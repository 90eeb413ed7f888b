//! The last decided table and votes of a member that has entered an epoch without its starting table.
//! If the other members are lost before it has fetched that table, a forced recovery starts from these.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_storage::{Disk, FileDisk};
use curlew_table::Table;
use curlew_types::frame::FileFormat;
use curlew_types::{Cluster, StartingTable};

use crate::NodeConfig;
use crate::shared::Shared;
use crate::threads::exit_with_failure;

const FORMAT: FileFormat = FileFormat {
    name: "previous view",
    magic: *b"CURLEWPV",
    version: 1,
};
const FILE_NAME: &str = "previous-view";
const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) fn save_view(disk: &dyn Disk, accepted: &StartingTable) -> io::Result<()> {
    // Neither a part of a starting table nor an empty disk replaces the file.
    if accepted.view.get_height().epoch == 0
        || (accepted.view.get_view().is_none() && accepted.table == Table::default())
    {
        return Ok(());
    }
    disk.replace_file(
        FILE_NAME,
        &[FORMAT.encode_header(), accepted.encode()].concat(),
    )
}

/// Returns `None` unless the file holds a valid table of one of `cluster`'s epochs.
pub(crate) fn load_view(directory: &Path, cluster: &Cluster) -> io::Result<Option<StartingTable>> {
    let bytes = FileDisk::share(directory).read_if_present(FILE_NAME)?;
    Ok(bytes
        .and_then(|bytes| StartingTable::decode(FORMAT.strip_header(&bytes).ok()?, cluster).ok()))
}

/// Removes the file once a view of the node's epoch is durable.
pub(crate) async fn remove_when_replaced(shared: Arc<Shared>, config: Arc<NodeConfig>) {
    while shared.get_epoch_view().is_none() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    if let Err(error) = FileDisk::share(&config.data_directory).remove_file(FILE_NAME) {
        exit_with_failure(&error);
    }
}
