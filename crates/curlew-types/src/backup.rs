//! The backup file: one certified view, so it verifies itself.

use curlew_table::Table;

use crate::frame::{FileFormat, Framing};
use crate::{
    Cluster, Error, Hash, Result, View, WireCertificate, encode_borsh, verify_certificate,
};

const FORMAT: FileFormat = FileFormat {
    name: "backup",
    magic: *b"CURLEWBK",
    version: 1,
};

pub fn encode_backup(view: &View) -> Vec<u8> {
    let records = encode_table(view.get_table());
    let frame = Framing::PACKED.encode(&encode_borsh(&(view.get_certificate(), records)));
    [FORMAT.encode_header(), frame].concat()
}

/// Decodes and verifies a backup of `cluster`'s epoch.
pub fn decode_backup(bytes: &[u8], cluster: &Cluster) -> Result<View> {
    let scan = Framing::PACKED.scan(FORMAT.strip_header(bytes).map_err(build_error)?);
    let payload = (scan.payloads.first())
        .ok_or_else(|| build_error("it is truncated or has an invalid checksum"))?;
    let (wire, records): (WireCertificate, Vec<u8>) =
        borsh::from_slice(payload).map_err(build_error)?;
    let certificate = verify_certificate(wire, cluster)?;
    let table = decode_table(&records, certificate.get_header().root)?;
    View::new(certificate, table)
}

pub(crate) fn encode_table(table: &Table) -> Vec<u8> {
    table.diff(&Table::default()).encode()
}

pub(crate) fn decode_table(records: &[u8], root: Hash) -> Result<Table> {
    let result = Table::default().join_delta_with_root(records, root);
    Ok(result.map_err(build_error)?.0)
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    Error::new_malformed(FORMAT.name, cause)
}
