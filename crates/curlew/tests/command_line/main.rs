//! The `curlew` command against real node processes behind the wide-area proxy.

mod bgp;
mod edge;
mod faults;
mod freshness;
mod limits;
mod monitoring;
#[path = "../../../curlew-edge/tests/edge/namespace.rs"]
mod namespace;
mod operations;
mod packaging;
mod receipts;
mod replace;
mod routers;
mod support;
mod tables;
