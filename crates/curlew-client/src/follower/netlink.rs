//! The framing of netlink datagrams, which relays and gateways both read.

use netlink_packet_core::NetlinkBuffer;

pub fn split_messages(mut datagram: &[u8]) -> impl Iterator<Item = NetlinkBuffer<&[u8]>> {
    std::iter::from_fn(move || {
        let message = NetlinkBuffer::new(datagram).ok()?;
        let end = message.length().next_multiple_of(4) as usize;
        datagram = datagram.get(end..).unwrap_or_default();
        Some(message)
    })
}
