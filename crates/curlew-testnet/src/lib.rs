//! Local cluster launcher and wide-area proxy.
