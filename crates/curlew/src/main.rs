//! Byzantine-fault-tolerant routing-state service.

fn main() {}
