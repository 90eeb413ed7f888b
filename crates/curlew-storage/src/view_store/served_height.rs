//! Records the height of the last served view outside the log, whose lost end looks like a torn write.
//!
//! The file is written after the log's sync, so it is never ahead of an intact log.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_types::Height;

use crate::files::{add_path, get_parent_directory, read_durable, sync_directory};
use crate::height_file::{FILE_FORMAT, HeightRecord};
use crate::load_error::LoadError;
use crate::value_file::decode_value;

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

    /// A file that is missing or empty, as before the first write, gives the lowest height.
    pub fn read_height(&self) -> Result<Height, LoadError> {
        match read_durable(&self.path) {
            Ok(bytes) if !bytes.is_empty() => decode_value(&self.path, &FILE_FORMAT, &bytes),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(LoadError::from_damage(error))
            }
            _ => Ok(Height::default()),
        }
    }

    /// The time since the last write, or zero if that is unknown.
    pub fn read_age(&self) -> Duration {
        let written_at = fs::metadata(&self.path).and_then(|metadata| metadata.modified());
        (written_at.ok().and_then(|time| time.elapsed().ok())).unwrap_or_default()
    }

    pub fn write_height(&mut self, height: Height) -> io::Result<()> {
        let record = HeightRecord {
            height,
            is_complete: true,
        };
        self.change_file(|file| file.write_all_at(&record.encode(), 0))
    }

    /// One byte is not a valid record, and needs no new block.
    pub fn invalidate_height(&mut self) -> io::Result<()> {
        self.change_file(|file| file.set_len(1))
    }

    fn change_file(&mut self, change: impl Fn(&File) -> io::Result<()>) -> io::Result<()> {
        let mut write_file = || {
            let file = match self.file.take() {
                Some(file) => file,
                None => {
                    let file = (File::options().write(true).create(true).truncate(false))
                        .open(&self.path)?;
                    sync_directory(get_parent_directory(&self.path))?;
                    file
                }
            };
            let file = self.file.insert(file);
            change(file)?;
            file.sync_data()
        };
        write_file().map_err(|error| add_path(error, "write", &self.path))
    }
}
