//! The voting node: drives the protocol with QUIC, disk and timers, and serves the API.
