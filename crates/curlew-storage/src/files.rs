//! Atomic, durable file writes. Every error names the path.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, PermissionsExt};
use std::path::Path;

use tempfile::NamedTempFile;

/// The file that `parameter` names cannot be read, parsed or replaced.
#[derive(Debug, thiserror::Error)]
#[error("invalid {parameter}: {reason}")]
pub struct InvalidFile {
    pub parameter: &'static str,
    pub reason: String,
}

/// Replaces `path` with `contents`. After a crash it holds either the old or the new contents, and
/// after this function returns, the new ones. An existing file keeps its mode, a symbolic link is
/// followed, and a device or a pipe is written in place.
pub fn write_atomically(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    replace_file(path, contents.as_ref()).map_err(|error| add_path(error, "write", path))
}

/// Like [`write_atomically`], but fails if `path` exists.
pub fn write_new(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    create_file(path, contents.as_ref(), 0o666).map_err(|error| add_path(error, "create", path))
}

/// Like [`write_new`], but the file has mode 0600 from its creation on.
pub fn write_secret(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    create_file(path, contents.as_ref(), 0o600).map_err(|error| add_path(error, "create", path))
}

/// Checks that output to `path`, the value of `parameter`, destroys nothing but earlier output,
/// which `is_earlier_output` recognizes by its text. A pipe, a terminal or an empty file passes.
pub fn check_output_path(
    parameter: &'static str,
    path: &Path,
    is_earlier_output: impl FnOnce(&str) -> bool,
) -> Result<(), InvalidFile> {
    /// A larger file is refused without being read.
    const MAX_OUTPUT_BYTES: u64 = 256 << 20;
    let is_writable = match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => match metadata.len() {
            0 => true,
            1..=MAX_OUTPUT_BYTES => read_text(path).is_ok_and(|text| is_earlier_output(&text)),
            _ => false,
        },
        Ok(metadata) => {
            let file_type = metadata.file_type();
            file_type.is_fifo() || file_type.is_char_device()
        }
        Err(error) => {
            error.kind() == io::ErrorKind::NotFound && get_parent_directory(path).is_dir()
        }
    };
    is_writable.then_some(()).ok_or_else(|| {
        let reason = format!(
            "{path:?}, expected a new file in an existing directory, or an earlier output of {parameter}"
        );
        InvalidFile { parameter, reason }
    })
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
) -> Result<T, InvalidFile> {
    let build_error = |reason| InvalidFile { parameter, reason };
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
    create_directory_with_mode(directory, 0o777)
}

/// Locks `directory` against other processes for the lifetime of the result. A missing one is
/// created with mode 0700, since reading the table otherwise needs a credential.
pub fn lock_data_directory(directory: &Path) -> io::Result<File> {
    create_directory_with_mode(directory, 0o700)?;
    let file = File::open(directory).map_err(|error| add_path(error, "open", directory))?;
    file.try_lock().map_err(|error| {
        let error = match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it")
            }
            TryLockError::Error(error) => error,
        };
        add_path(error, "lock data_directory", directory)
    })?;
    // The previous process may have ended between a rename and its directory sync.
    sync_directory(directory)?;
    Ok(file)
}

fn create_directory_with_mode(directory: &Path, mode: u32) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_parent_directory(directory);
    if parent != directory {
        create_directory(parent)?;
    }
    (DirBuilder::new()
        .recursive(true)
        .mode(mode)
        .create(directory))
    .map_err(|error| add_path(error, "create", directory))?;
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

/// Returns a synced file in the directory of `path`. The umask applies to `mode`.
fn write_temporary(path: &Path, contents: &[u8], mode: u32) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new()
        .suffix(".tmp")
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_parent_directory(path))?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn create_file(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    write_temporary(path, contents, mode)?.persist_noclobber(path)?;
    sync_directory(get_parent_directory(path))
}

fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let (path, permissions) = match fs::metadata(path) {
        Ok(metadata) if metadata.is_file() => (path.canonicalize()?, Some(metadata.permissions())),
        Ok(_) => return fs::write(path, contents),
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        Err(_) => match path.read_link() {
            Ok(target) => return replace_file(&get_parent_directory(path).join(target), contents),
            Err(_) => (path.to_owned(), None),
        },
    };
    let mode = permissions.as_ref().map_or(0o666, Permissions::mode);
    let file = write_temporary(&path, contents, mode)?;
    if let Some(permissions) = permissions {
        file.as_file().set_permissions(permissions)?;
    }
    file.persist(&path)?;
    sync_directory(get_parent_directory(&path))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_mode(path: &Path) -> u32 {
        fs::metadata(path).unwrap().permissions().mode() & 0o777
    }

    #[test]
    fn create_secret_and_never_replace_it() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        write_secret(&path, "\u{feff}first").unwrap();
        for result in [write_secret(&path, "second"), write_new(&path, "second")] {
            assert_eq!(result.unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        }
        assert_eq!(read_text(&path).unwrap(), "first");
        assert_eq!(get_mode(&path), 0o600);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn replace_target_of_symbolic_link_and_keep_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink("target", &link).unwrap();
        write_atomically(&link, "").unwrap();
        for mode in [0o600, 0o666] {
            fs::set_permissions(&target, Permissions::from_mode(mode)).unwrap();
            write_atomically(&link, mode.to_string()).unwrap();
            assert_eq!(read_text(&target).unwrap(), mode.to_string());
            assert_eq!(get_mode(&target), mode);
        }
        assert!(link.is_symlink());
    }

    #[test]
    fn create_private_data_directory_and_lock_it_once() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("parent/data");
        let _lock = lock_data_directory(&path).unwrap();
        assert_eq!(get_mode(&path), 0o700);
        let error = lock_data_directory(&path).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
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
