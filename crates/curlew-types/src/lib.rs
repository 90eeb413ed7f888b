//! Cluster file, keys, requests, certificates and receipts: encoding and verification.

pub mod frame;
