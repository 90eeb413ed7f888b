//! The parsers of option values that several commands share.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};

use anyhow::Context;

use crate::exit::Failure;

/// A failure is not a usage error: a service manager must retry until the resolver is up.
pub fn resolve_address(option: &str, text: &str) -> anyhow::Result<SocketAddr> {
    let build_message = || format!("cannot resolve {option} {text}");
    let mut addresses = text.to_socket_addrs().with_context(build_message)?;
    addresses.next().with_context(build_message)
}

/// Checks only the syntax.
pub fn check_address(text: &str) -> Result<String, &'static str> {
    let is_valid = text.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
    });
    is_valid
        .then(|| text.to_owned())
        .ok_or("expected HOST:PORT")
}

pub fn parse_label(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) =
        (text.split_once('=').filter(|(key, _)| !key.is_empty())).ok_or("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

pub fn collect_labels(pairs: Vec<(String, String)>) -> anyhow::Result<BTreeMap<String, String>> {
    let mut labels = BTreeMap::new();
    for (key, value) in pairs {
        if labels.insert(key.clone(), value).is_some() {
            let message = format!("--label has the key {key:?} twice, expected once");
            return Err(Failure::InvalidInput.with_message(message));
        }
    }
    Ok(labels)
}
