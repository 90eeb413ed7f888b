//! The files that nodes, relays and clients keep: locking, atomic writes, the disk interface of the
//! write-ahead log, and the formats that several of them share (`docs/storage.md`).

pub mod chunk_file;
pub mod disk;
pub mod files;
pub mod height_file;
mod load_error;
pub mod value_file;
pub mod view_store;
