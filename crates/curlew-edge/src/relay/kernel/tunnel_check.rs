//! Refuses a host whose control traffic may depend on a tunnel, unless the operator has named the
//! tunnel's endpoints. The relay cannot find all of them.

use std::collections::BTreeSet;
use std::net::IpAddr;

use netlink_packet_core::{NLM_F_DUMP, NLM_F_REQUEST};
use netlink_sys::Socket;

use crate::relay::netlink::route::Action;
use crate::relay::netlink::{DATAGRAM_BYTES, split_messages};
use crate::relay::resolver::Host;
use crate::{Error, Result};

// From `linux/xfrm.h`.
const XFRM_MSG_NEWPOLICY: u16 = 0x13;
const XFRM_MSG_GETPOLICY: u16 = 0x15;
/// The size of a `struct nlmsghdr`.
const HEADER_BYTES: u32 = 16;

pub(super) fn check_tunnels(
    sources: &BTreeSet<IpAddr>,
    host: &Host,
    has_ipsec: bool,
) -> Result<()> {
    for &source in sources {
        let actions = host.list_covering_actions(source);
        if actions.contains(&Action::Local) {
            continue;
        }
        let describe_tunnel = |action: &Action| match action {
            Action::Encapsulate(_) => Some("an encapsulating route".into()),
            _ => (host.interfaces).find_tunnel(action.get_path()?.interface_index),
        };
        let tunnel = (actions.iter().find_map(describe_tunnel))
            .or_else(|| has_ipsec.then(|| "an IPsec policy".into()));
        if let Some(tunnel) = tunnel {
            return Err(Error::UnprotectedTunnel {
                address: source,
                tunnel,
            });
        }
    }
    Ok(())
}

/// A kernel without IPsec has no such socket.
pub(super) fn has_ipsec_policy() -> bool {
    let request = [
        &HEADER_BYTES.to_ne_bytes()[..],
        &XFRM_MSG_GETPOLICY.to_ne_bytes(),
        &(NLM_F_REQUEST | NLM_F_DUMP).to_ne_bytes(),
        &[0; 8],
    ];
    let mut buffer = vec![0; DATAGRAM_BYTES];
    let result = Socket::new(libc::NETLINK_XFRM).and_then(|socket| {
        socket.send(&request.concat(), 0)?;
        socket.recv(&mut buffer, libc::MSG_DONTWAIT)
    });
    result.is_ok_and(|length| {
        split_messages(&buffer[..length])
            .any(|message| message.message_type() == XFRM_MSG_NEWPOLICY)
    })
}
