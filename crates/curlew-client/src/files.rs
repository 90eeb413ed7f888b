//! Atomic, durable file writes. Every error names the path.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Replaces `path` with `contents`. After a crash it holds either the old or the new contents, and
/// after this function returns, the new ones.
pub fn write_atomically(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    replace_file(path, contents.as_ref(), 0o666).map_err(|error| add_path(error, "write", path))
}

/// Like [`write_atomically`], but the file has mode 0600 from its creation on.
pub fn write_secret(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    replace_file(path, contents.as_ref(), 0o600).map_err(|error| add_path(error, "write", path))
}

/// Reads a UTF-8 file and removes a leading byte order mark.
pub fn read_text(path: &Path) -> io::Result<String> {
    let mut text = fs::read_to_string(path).map_err(|error| add_path(error, "read", path))?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Reads the text file at `path`, the value of `parameter`, and parses it.
pub fn parse_file<T, E: ToString>(
    parameter: &'static str,
    path: &Path,
    parse: impl FnOnce(&str) -> Result<T, E>,
) -> crate::Result<T> {
    let build_error = |reason| crate::Error::InvalidConfig { parameter, reason };
    let text = read_text(path).map_err(|error| build_error(error.to_string()))?;
    parse(&text).map_err(|error| build_error(format!("{}: {}", path.display(), error.to_string())))
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)
        .and_then(|file| file.sync_all())
        .map_err(|error| add_path(error, "fsync", directory))
}

/// Creates `directory` and its missing ancestors durably.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent_directory(directory);
    if parent != directory {
        create_directory(parent)?;
    }
    fs::create_dir_all(directory).map_err(|error| add_path(error, "create", directory))?;
    sync_directory(parent)
}

/// Returns the directory that holds `path`: `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Prefixes `error` with "cannot `operation` `path`", and keeps its kind.
pub fn add_path(error: io::Error, operation: &str, path: &Path) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("cannot {operation} {}: {error}", path.display()),
    )
}

fn replace_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let directory = get_parent_directory(path);
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(directory)?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replace_readable_file_with_secret() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        write_atomically(&path, "old").unwrap();
        write_secret(&path, "\u{feff}new").unwrap();
        assert_eq!(read_text(&path).unwrap(), "new");
        assert_eq!(
            fs::metadata(&path).unwrap().permissions().mode() & 0o777,
            0o600
        );
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn name_path_in_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("a/b/file");
        let error = write_atomically(&path, "").unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
        assert!(error.to_string().contains("a/b/file"), "{error}");
        create_directory(get_parent_directory(&path)).unwrap();
        write_atomically(&path, "").unwrap();
    }
}
