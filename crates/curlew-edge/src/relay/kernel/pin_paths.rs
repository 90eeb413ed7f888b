//! The paths that the pins have had. They are stored, since one may be the only path to a source.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_client::follower::SourceAddresses;
use curlew_client::follower::tunnel::EncapsulatedRoutes;
use curlew_storage::value_file::deserialize_appended_field;
use curlew_types::frame::FileFormat;

use crate::relay::netlink::route::ForwardingPath;
use crate::relay::resolver::Host;
use crate::relay::state_file::StoredValue;

/// By pinned address, the current path first. A new path is tried before older ones.
pub type PinPaths = BTreeMap<IpAddr, VecDeque<PinPath>>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct StoredPins {
    pub paths: PinPaths,
    pub upstreams: UpstreamAddresses,
    #[borsh(deserialize_with = "deserialize_appended_field")]
    pub roles: PinRoles,
    #[borsh(deserialize_with = "deserialize_appended_field")]
    pub encapsulated_routes: EncapsulatedRoutes,
}

/// Why each address of [`PinPaths`] has its pin. An address from a file without roles has no entry
/// until the relay needs it again.
pub type PinRoles = BTreeMap<IpAddr, PinRole>;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum PinRole {
    /// It has only been a source.
    Source,
    /// It has been a gateway or a tunnel endpoint on the way to a source.
    Transit,
}

/// The last known addresses of the configured upstream relays, and of their name servers.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UpstreamAddresses {
    /// By `HOST:PORT`.
    pub relays: BTreeMap<String, Vec<SocketAddr>>,
    pub name_servers: Vec<IpAddr>,
}

impl UpstreamAddresses {
    /// Keeps the addresses of an earlier run only where `sources` has none yet.
    pub fn update_addresses(&mut self, sources: &SourceAddresses) {
        let mut earlier = std::mem::take(self);
        self.name_servers = sources.get_name_servers().to_vec();
        self.relays = sources.get_upstream_relays().clone();
        if self.name_servers.is_empty() && self.relays.values().any(Vec::is_empty) {
            self.name_servers = earlier.name_servers;
        }
        for (name, addresses) in &mut self.relays {
            if addresses.is_empty() {
                *addresses = earlier.relays.remove(name).unwrap_or_default();
            }
        }
    }
}

impl StoredValue for StoredPins {
    const FILE_NAME: &str = "pins";
    const FORMAT: FileFormat = FileFormat {
        name: "pin file",
        magic: *b"CURLEWPN",
        version: 1,
    };
    const SUBJECT: &str = "the paths of the pins";
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct PinPath {
    pub path: ForwardingPath,
    link_name: String,
}

impl PinPath {
    pub fn new(path: ForwardingPath, host: &Host) -> Self {
        let link_name = host.interfaces.link_names.get(&path.interface_index);
        Self {
            path,
            link_name: link_name.cloned().unwrap_or_default(),
        }
    }

    /// A link that is created again, as at a reboot, may get another index and other addresses.
    /// While it does not exist, the result has the index 0, which no link has.
    pub fn get_current_path(&self, host: &Host) -> ForwardingPath {
        let (mut path, names) = (self.path, &host.interfaces.link_names);
        if names.get(&path.interface_index) != Some(&self.link_name) {
            let link = names.iter().find(|(_, name)| **name == self.link_name);
            path.interface_index = link.map_or(0, |(index, _)| *index);
        }
        (path.source).take_if(|source| !host.interfaces.has_address(*source));
        path
    }
}
