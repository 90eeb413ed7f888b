//! The `curlew` command against real node processes behind the wide-area proxy.

mod edge;
mod faults;
mod limits;
#[path = "../../../curlew-edge/tests/edge/namespace.rs"]
mod namespace;
mod packaging;
mod receipts;
mod support;
mod tables;
