//! The `curlew` command against real node processes behind the wide-area proxy.

mod faults;
mod receipts;
mod support;
mod tables;
