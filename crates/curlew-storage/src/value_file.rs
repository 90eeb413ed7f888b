//! A [`Segment`] of one value, named by its path.

use std::io::{self, Read};
use std::path::Path;

use borsh::BorshDeserialize;
use curlew_types::frame::{FileFormat, Framing};

use crate::files::get_parent_directory;
use crate::{FileDisk, Segment};

fn build_segment(path: &Path, format: &FileFormat) -> Segment {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    Segment::new(&FileDisk::share(get_parent_directory(path)), &name, *format)
}

/// See [`Segment::read_value`].
pub fn read_value<T: BorshDeserialize + Default>(
    path: &Path,
    format: &FileFormat,
) -> io::Result<T> {
    build_segment(path, format).read_value()
}

/// Replaces the file atomically and durably. `encoded` is the Borsh encoding of the value.
pub fn write_value(path: &Path, format: &FileFormat, encoded: &[u8]) -> io::Result<()> {
    let Segment { disk, name, .. } = build_segment(path, format);
    let bytes = [format.encode_header(), Framing::PACKED.encode(encoded)].concat();
    disk.replace_file(&name, &bytes)
}

/// Decodes a field that earlier files lack. It has its default value if the record ends before it.
pub fn deserialize_appended_field<T: BorshDeserialize + Default>(
    reader: &mut impl Read,
) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.chain(reader)),
    }
}
