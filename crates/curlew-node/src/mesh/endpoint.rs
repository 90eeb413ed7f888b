//! Connects `quinn-proto`'s endpoint and connections to the socket.

use std::time::Instant;

use bytes::Bytes;
use quinn_proto::{EndpointEvent, Transmit, VarInt};

use super::link::{Link, QuicConnection};
use super::socket::Socket;

pub(super) struct Endpoint {
    pub quic: quinn_proto::Endpoint,
    pub socket: Socket,
    /// Receives the packets of one [`Transmit`].
    pub buffer: Vec<u8>,
}

impl Endpoint {
    pub fn send_packets(&mut self, transmit: &Transmit) {
        self.socket.send_packets(transmit, &self.buffer);
        self.buffer.clear();
    }

    fn exchange_events(&mut self, quic: &mut QuicConnection) {
        let QuicConnection { handle, connection } = quic;
        while let Some(event) = connection.poll_endpoint_events() {
            // `close_connection` releases the handle, so it is not reused while its owner lives.
            if !event.is_drained()
                && let Some(response) = self.quic.handle_event(*handle, event)
            {
                connection.handle_event(response);
            }
        }
    }

    /// Like [`Self::flush_connection`], under the link's rules for urgent and repeated packets.
    pub fn flush_link(&mut self, link: &mut Link, now: Instant) -> Option<Instant> {
        self.exchange_events(&mut link.quic);
        let send = |transmit: &Transmit, buffer: &[u8]| self.socket.send_packets(transmit, buffer);
        link.flush_packets(
            now,
            self.socket.get_max_segment_count(now),
            &mut self.buffer,
            send,
        );
        link.poll_timeout()
    }

    /// Sends everything that the connection has ready. Returns the time of its next timer.
    pub fn flush_connection(&mut self, quic: &mut QuicConnection, now: Instant) -> Option<Instant> {
        self.exchange_events(quic);
        let connection = &mut quic.connection;
        let max_segment_count = self.socket.get_max_segment_count(now);
        while let Some(transmit) =
            connection.poll_transmit(now, max_segment_count, &mut self.buffer)
        {
            self.send_packets(&transmit);
        }
        connection.poll_timeout()
    }

    /// Notifies the peer once and frees the connection. If that packet is lost, probes reveal it.
    pub fn close_connection(
        &mut self,
        mut quic: QuicConnection,
        reason: &'static str,
        now: Instant,
    ) {
        quic.connection
            .close(now, VarInt::from_u32(0), Bytes::from(reason));
        self.flush_connection(&mut quic, now);
        self.quic
            .handle_event(quic.handle, EndpointEvent::drained());
    }
}
