//! The edge relay: a verified replica that serves reads and feeds the data plane.
