//! The files that nodes, relays, gateways, archivers and clients keep (`docs/storage.md`).
//!
//! Every store is built from [`Segment`] and [`SegmentLog`] over a [`Disk`], so that tests can give
//! it a simulated disk. [`files`] writes the files that a user names.

pub mod chunk_file;
mod disk;
pub mod files;
pub mod height_file;
mod segment;
mod segment_log;
pub mod view_store;

pub use disk::{Disk, DiskFile, FileDisk, get_temporary_name};
pub use segment::{Contents, LoadError, Segment};
pub use segment_log::SegmentLog;
