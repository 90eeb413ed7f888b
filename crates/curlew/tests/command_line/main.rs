//! The `curlew` command against real node processes behind the wide-area proxy.

mod archive;
mod bgp;
#[path = "../common/mod.rs"]
#[expect(dead_code, reason = "only `fetch_http` is used here")]
mod common;
mod edge;
mod faults;
mod freshness;
mod limits;
mod memory;
mod monitoring;
#[path = "../../../curlew-edge/tests/edge/namespace.rs"]
mod namespace;
mod operations;
mod origins;
mod packaging;
mod receipts;
mod relays;
mod replace;
mod routers;
mod stream;
mod support;
mod tables;
mod writers;
