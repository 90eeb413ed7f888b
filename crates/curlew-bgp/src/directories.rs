//! The directories of all gateways in one `state_directory`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::{fs, io};

use curlew_client::Client;
use curlew_storage::files::add_path;
use curlew_table::{Prefix, Route};

use crate::claim_log::read_claims;
use crate::ownership::yields_to;

pub fn get_gateways_directory(client: &Client) -> PathBuf {
    let cluster_id = client.get_cluster().get_file().cluster_id;
    (client.get_state_directory()).join(format!("{cluster_id}.bgp"))
}

/// Returns the prefixes whose entry in `routes` a gateway of the client's `state_directory`, running
/// or not, would replace by a route for which `is_selected` holds. Also returns each read error.
pub fn find_replaced_prefixes(
    client: &Client,
    routes: &BTreeMap<Prefix, Option<Route>>,
    is_selected: impl Fn(&Route) -> bool,
) -> (BTreeSet<Prefix>, Vec<io::Error>) {
    let (path, mut found, mut errors) =
        (get_gateways_directory(client), BTreeSet::new(), Vec::new());
    let listing = match fs::read_dir(&path) {
        Ok(listing) if !routes.is_empty() => listing,
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            return (found, vec![add_path(error, "list", &path)]);
        }
        _ => return (found, errors),
    };
    for entry in listing {
        match entry.and_then(|entry| read_claims(&entry.path())) {
            Ok(claims) => {
                let replaced = routes.iter().filter(|(prefix, current)| {
                    (claims.iter_announced_routes(prefix))
                        .any(|route| is_selected(route) && !yields_to(route, current.as_ref()))
                });
                found.extend(replaced.map(|(prefix, _)| *prefix));
            }
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => {}
            Err(error) => errors.push(error),
        }
    }
    (found, errors)
}
