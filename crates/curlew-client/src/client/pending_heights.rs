//! Heights that wait for the height file, whose lock a suspended process holds. Each is an empty
//! file `EPOCH-TERM-SEQUENCE`, which is removed only once an equal or greater height is durable.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use curlew_storage::files;
use curlew_types::Height;

pub struct PendingHeights {
    pub directory: PathBuf,
}

impl PendingHeights {
    pub fn list_heights(&self) -> io::Result<Vec<Height>> {
        let entries = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.map_err(|error| files::add_path(error, "list", &self.directory))?,
        };
        let mut heights = Vec::new();
        for entry in entries {
            heights.extend(entry?.file_name().to_str().and_then(parse_height));
        }
        Ok(heights)
    }

    /// Stores `height` durably.
    pub fn add_height(&self, height: Height) -> io::Result<()> {
        files::create_directory(&self.directory)?;
        File::create(self.build_path(height))?.sync_all()?;
        files::sync_directory(&self.directory)?;
        files::sync_directory(files::get_parent_directory(&self.directory))?;
        self.remove_heights(|other| other < height)
    }

    pub fn remove_heights(&self, is_obsolete: impl Fn(Height) -> bool) -> io::Result<()> {
        for height in self.list_heights()? {
            if is_obsolete(height) {
                // Another process may have removed it, and a file that stays has no effect.
                fs::remove_file(self.build_path(height)).ok();
            }
        }
        Ok(())
    }

    fn build_path(&self, height: Height) -> PathBuf {
        let name = format!("{}-{}-{}", height.epoch, height.term, height.sequence);
        self.directory.join(name)
    }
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
