//! Property tests of the table against a plain map.

mod chunks;
mod encodings;
mod lattice;
mod model;
mod origins;
mod proofs;
mod threads;
