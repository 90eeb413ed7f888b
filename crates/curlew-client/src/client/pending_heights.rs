//! Heights that wait for the height file, whose lock a suspended process holds. Each is an empty
//! file `EPOCH-TERM-SEQUENCE`, which is removed only once an equal or greater height is durable.

use std::io;
use std::sync::Arc;

use curlew_storage::Disk;
use curlew_types::Height;

pub struct PendingHeights(pub Arc<dyn Disk>);

impl PendingHeights {
    pub fn list_heights(&self) -> io::Result<Vec<Height>> {
        Ok(Vec::from_iter(
            self.0
                .list_files()?
                .iter()
                .filter_map(|name| parse_height(name)),
        ))
    }

    /// Stores `height` durably, once the parent directory is synced.
    pub fn add_height(&self, height: Height) -> io::Result<()> {
        self.0.create_directory()?;
        self.0.write_file(&format_height(height), &[])?;
        self.0.sync_directory()
    }

    pub fn remove_heights(&self, is_obsolete: impl Fn(Height) -> bool) -> io::Result<()> {
        for height in self.list_heights()? {
            if is_obsolete(height) {
                // A file that stays has no effect.
                self.0.remove_file(&format_height(height)).ok();
            }
        }
        Ok(())
    }
}

fn format_height(height: Height) -> String {
    format!("{}-{}-{}", height.epoch, height.term, height.sequence)
}

fn parse_height(name: &str) -> Option<Height> {
    let (epoch, rest) = name.split_once('-')?;
    let (term, sequence) = rest.split_once('-')?;
    Some(Height::new(
        epoch.parse().ok()?,
        term.parse().ok()?,
        sequence.parse().ok()?,
    ))
}
