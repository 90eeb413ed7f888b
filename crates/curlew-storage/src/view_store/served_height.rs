//! Records the height of the last served view outside the log, whose lost end looks like a torn write.
//!
//! The file is written after the log's sync and is not synced itself, so it is never ahead of an intact log.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_types::Height;

use crate::files::add_path;
use crate::height_file::HeightRecord;

const FILE_NAME: &str = "served-height";

pub(super) struct ServedHeightFile {
    path: PathBuf,
    file: Option<File>,
}

impl ServedHeightFile {
    pub fn new(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        Self { path, file: None }
    }

    /// Also returns the time since the height was written. A missing or damaged file gives `None`.
    pub fn read_height(&self) -> Option<(Height, Duration)> {
        let record = HeightRecord::decode(&fs::read(&self.path).ok()?).ok()?;
        let written_at = fs::metadata(&self.path).ok()?.modified().ok()?;
        Some((record.height, written_at.elapsed().unwrap_or_default()))
    }

    pub fn write_height(&mut self, height: Height) -> io::Result<()> {
        let record = HeightRecord {
            height,
            is_complete: true,
        };
        let mut write_file = || {
            let file = match self.file.take() {
                Some(file) => file,
                None => {
                    (File::options().write(true).create(true).truncate(false)).open(&self.path)?
                }
            };
            (self.file.insert(file)).write_all_at(&record.encode(), 0)
        };
        write_file().map_err(|error| add_path(error, "write", &self.path))
    }
}
