//! The unauthenticated datagrams with which nodes test a link.

use anyhow::{Context, Result};
use curlew_node::Probe;

const EPOCH: u64 = 2;

pub fn build_seeds() -> Result<Vec<Vec<u8>>> {
    let build_probe = |value| Probe {
        sender: 3,
        session: value,
        nonce: Some(1),
        echo: value,
    };
    Ok([None, Some(7)]
        .map(|value| build_probe(value).encode(EPOCH))
        .into())
}

pub fn check_probe(input: &[u8]) -> Result<()> {
    let probe = Probe::decode(input, EPOCH).context("the datagram is not a probe")?;
    assert_eq!(probe.encode(EPOCH), input, "{probe:?} has two encodings");
    assert!(Probe::decode(input, EPOCH + 1).is_none());
    Ok(())
}
