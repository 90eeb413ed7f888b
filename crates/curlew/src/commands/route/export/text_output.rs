//! Standard output for a table that must not look complete until it is, however the process ends.
//!
//! In a regular file, a marker holds the position of the first line until the end. In a pipe, each
//! write but the last ends after the first byte of a line, which is not a valid row.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::libc::PIPE_BUF;

/// As long as the CSV header. `route import` refuses it as an unknown column.
const INCOMPLETE_MARKER: &str = "prefix,INCOMPLETE_FILE";

pub struct TextOutput {
    file: File,
    /// At most `PIPE_BUF` bytes are written at once, which a pipe takes whole or not at all.
    buffer: Vec<u8>,
    /// The offset of the marker, and the line that replaces it.
    deferred_line: Option<(u64, String)>,
}

impl TextOutput {
    /// `first_line` must be at least as long as the CSV header.
    pub fn start(first_line: &str) -> io::Result<Self> {
        let mut file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let (mut buffer, mut deferred_line) = (Vec::new(), None);
        // A file with the append-only attribute is treated as a pipe.
        if file.metadata()?.is_file() && overwrite_bytes(&file, &[], 0).is_ok() {
            let marker = format!("{INCOMPLETE_MARKER:width$}\n", width = first_line.len());
            file.write_all(marker.as_bytes())?;
            let offset = file.stream_position()? - marker.len() as u64;
            deferred_line = Some((offset, first_line.to_owned()));
        } else {
            writeln!(buffer, "{first_line}")?;
        }
        Ok(Self {
            file,
            buffer,
            deferred_line,
        })
    }

    pub fn write_line(&mut self, line: impl Display) -> io::Result<()> {
        let line_start = self.buffer.len();
        writeln!(self.buffer, "{line}")?;
        if self.buffer.len() >= PIPE_BUF {
            self.file.write_all(&self.buffer[..=line_start])?;
            self.buffer.drain(..=line_start);
        }
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.file.write_all(&self.buffer)?;
        if let Some((offset, line)) = self.deferred_line {
            self.file.sync_data()?;
            overwrite_bytes(&self.file, line.as_bytes(), offset)?;
        }
        Ok(())
    }
}

/// Writes at `offset`, which Linux ignores while the file is open for appending.
fn overwrite_bytes(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let flags = OFlag::from_bits_retain(fcntl(file, FcntlArg::F_GETFL)?);
    fcntl(file, FcntlArg::F_SETFL(flags - OFlag::O_APPEND))?;
    let result = file.write_all_at(bytes, offset);
    fcntl(file, FcntlArg::F_SETFL(flags))?;
    result
}
