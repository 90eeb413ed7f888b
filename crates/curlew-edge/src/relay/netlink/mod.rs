//! A routing netlink socket. The kernel does a request's work inside `send`, so calls block.

pub mod ipv6_turns;
pub mod neighbor;
pub mod nexthop;
pub mod route;
pub mod rule;

use std::io;

use netlink_packet_core::{
    Emitable, NLM_F_DUMP, NLM_F_DUMP_INTR, NLM_F_REQUEST, NetlinkBuffer, NetlinkMessage,
    NetlinkPayload,
};
use netlink_packet_route::RouteNetlinkMessage;
use netlink_sys::Socket;
use parking_lot::Mutex;

/// Most attempts at a dump that concurrent changes interrupt.
const MAX_DUMP_ATTEMPT_COUNT: usize = 16;
/// Holds any datagram of a dump or a notification.
pub const DATAGRAM_BYTES: usize = 64 << 10;
/// Most requests in one datagram. Their errors must fit the socket's default receive buffer.
pub const MAX_REQUEST_COUNT: usize = 128;

pub type RawMessage<'a> = NetlinkBuffer<&'a [u8]>;

pub struct Netlink {
    pub socket: Socket,
    /// Notifications carry the port of the socket whose request caused them.
    pub port: u32,
    /// Held from a datagram until its errors are read, which another thread would take for its own.
    request_lock: Mutex<()>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_ROUTE)?;
        let port = socket.bind_auto()?.port_number();
        socket.set_cap_ack(true)?;
        socket.set_netlink_strict_chk(true)?;
        Ok(Self {
            socket,
            port,
            request_lock: Mutex::new(()),
        })
    }

    pub fn send_request(&self, message: RouteNetlinkMessage, flags: u16) -> io::Result<()> {
        let mut datagram = Vec::new();
        append_request(&mut datagram, message, flags, 0)?;
        let failure = self.send_datagram(&datagram)?.pop();
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    /// Returns the sequence number and error of each failed request. The others have no response.
    pub fn send_datagram(&self, datagram: &[u8]) -> io::Result<Vec<(u32, io::Error)>> {
        let _guard = self.request_lock.lock();
        self.socket.send(datagram, 0)?;
        let (mut failures, mut buffer) = (Vec::new(), [0; 256]);
        loop {
            let length = match self.socket.recv(&mut buffer, libc::MSG_DONTWAIT) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(failures),
                result => result?,
            };
            failures.extend(split_messages(&buffer[..length]).filter_map(|message| {
                Some((message.sequence_number(), parse_result(&message).err()?))
            }));
        }
    }
}

pub fn append_request(
    datagram: &mut Vec<u8>,
    message: RouteNetlinkMessage,
    flags: u16,
    sequence_number: u32,
) -> io::Result<()> {
    let mut request = NetlinkMessage::from(message);
    request.header.flags = NLM_F_REQUEST | flags;
    request.header.sequence_number = sequence_number;
    request.emit(datagram).map_err(io::Error::other)
}

pub fn split_messages(mut datagram: &[u8]) -> impl Iterator<Item = RawMessage<'_>> {
    std::iter::from_fn(move || {
        let message = NetlinkBuffer::new(datagram).ok()?;
        let end = message.length().next_multiple_of(4) as usize;
        datagram = datagram.get(end..).unwrap_or_default();
        Some(message)
    })
}

pub fn parse_message(message: &RawMessage) -> Option<RouteNetlinkMessage> {
    match NetlinkMessage::parse_buffer(message).ok()?.payload {
        NetlinkPayload::InnerMessage(message) => Some(message),
        _ => None,
    }
}

/// `NLMSG_ERROR` and `NLMSG_DONE` start with zero or a negated error number.
fn parse_result(message: &RawMessage) -> io::Result<()> {
    match message.payload().first_chunk().copied() {
        None | Some([0, 0, 0, 0]) => Ok(()),
        Some(code) => Err(io::Error::from_raw_os_error(-i32::from_ne_bytes(code))),
    }
}

/// Lists the kernel's objects that match `request` and that `parse` accepts.
pub fn dump_objects<T>(
    request: RouteNetlinkMessage,
    mut parse: impl FnMut(&RawMessage) -> Option<T>,
) -> io::Result<Vec<T>> {
    let (mut datagram, mut buffer) = (Vec::new(), vec![0; DATAGRAM_BYTES]);
    append_request(&mut datagram, request, NLM_F_DUMP, 0)?;
    retry_dump(|| {
        // The kernel refuses a new dump on a socket with an unfinished one.
        let (netlink, mut objects) = (Netlink::open()?, Vec::new());
        netlink.socket.send(&datagram, 0)?;
        loop {
            let length = netlink.socket.recv(&mut buffer, 0)?;
            for message in split_messages(&buffer[..length]) {
                if message.flags() & NLM_F_DUMP_INTR != 0 {
                    return Err(io::ErrorKind::Interrupted.into());
                }
                if let libc::NLMSG_DONE | libc::NLMSG_ERROR = message.message_type().into() {
                    return parse_result(&message).map(|()| objects);
                }
                objects.extend(parse(&message));
            }
        }
    })
}

fn retry_dump<T>(mut dump: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    for _ in 1..MAX_DUMP_ATTEMPT_COUNT {
        match dump() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
    dump()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeat_interrupted_dump_up_to_limit() {
        for failure_count in [MAX_DUMP_ATTEMPT_COUNT - 1, MAX_DUMP_ATTEMPT_COUNT] {
            let mut failures = (0..failure_count).map(|_| Err(io::ErrorKind::Interrupted.into()));
            let result = retry_dump(|| failures.next().unwrap_or(Ok(())));
            assert_eq!(result.is_ok(), failure_count < MAX_DUMP_ATTEMPT_COUNT);
        }
    }
}
