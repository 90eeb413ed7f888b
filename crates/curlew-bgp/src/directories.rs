//! The directories of all gateways in one `state_directory`.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use curlew_client::Client;
use curlew_storage::files::add_path;
use curlew_table::{Prefix, Route};

use crate::claims::read_claims;

pub fn get_gateways_directory(client: &Client) -> PathBuf {
    let cluster_id = client.get_cluster().get_file().cluster_id;
    (client.get_state_directory()).join(format!("{cluster_id}.bgp"))
}

/// Returns those `prefixes` for which a gateway of the client's `state_directory`, running or not,
/// has recorded a route of its peer for which `is_selected` holds.
pub fn find_announced_prefixes(
    client: &Client,
    prefixes: &BTreeSet<Prefix>,
    is_selected: impl Fn(&Route) -> bool,
) -> io::Result<BTreeSet<Prefix>> {
    let (path, mut found) = (get_gateways_directory(client), BTreeSet::new());
    let listing = match fs::read_dir(&path) {
        _ if prefixes.is_empty() => return Ok(found),
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(found),
        result => result.map_err(|error| add_path(error, "list", &path))?,
    };
    for entry in listing {
        let claims = read_claims(&entry?.path())?;
        let is_announced =
            |prefix: &&Prefix| claims.iter_announced_routes(prefix).any(&is_selected);
        found.extend(prefixes.iter().filter(is_announced));
    }
    Ok(found)
}
