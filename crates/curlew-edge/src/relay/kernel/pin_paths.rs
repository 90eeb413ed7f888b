//! The paths that the pins have had. They are stored, since one may be the only path to a source.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use curlew_types::frame::FileFormat;

use crate::relay::netlink::route::ForwardingPath;
use crate::relay::resolver::Host;
use crate::relay::state_file::StoredValue;

/// By pinned address, the current path first. A new path is tried before older ones.
pub type PinPaths = BTreeMap<IpAddr, VecDeque<PinPath>>;

impl StoredValue for PinPaths {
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
