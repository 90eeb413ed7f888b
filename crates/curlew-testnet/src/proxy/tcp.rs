//! Clients' TCP connections to some nodes. The listener's address identifies the client's region.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nix::sys::epoll::{EpollEvent, EpollFlags};
use socket2::{Domain, Socket, Type};

use super::tcp_connection::{Connection, Environment, MAX_SEGMENT_BYTES, SERVER_TOKEN_FLAG};
use super::{Network, Poller, Shard, ShardCounters};
use crate::error::Context;
use crate::ports::bind_port;
use crate::{LinkTable, Result};

/// Connections that wait for `accept`. The kernel caps it at `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 4096;
/// Connections accepted per listener and iteration.
const MAX_ACCEPT_COUNT: usize = 16;
/// Delay before `accept` is retried after an error, such as the descriptor limit.
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

struct Listener {
    socket: TcpListener,
    client_region: usize,
    node: u16,
}

/// A token below `listeners.len()` identifies a listener, and any other a connection.
pub(super) struct TcpShard {
    network: Arc<Network>,
    poller: Arc<Poller>,
    links: Arc<LinkTable>,
    listeners: Vec<Listener>,
    /// Each connection with its entry in `timers`. Bounded by the descriptor limit.
    connections: HashMap<u64, (Connection, Option<Instant>)>,
    timers: BTreeSet<(Instant, u64)>,
    next_token: u64,
    read_buffer: Vec<u8>,
}

fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

impl TcpShard {
    pub fn new(
        network: Arc<Network>,
        nodes: impl Iterator<Item = u16>,
        poller: Arc<Poller>,
    ) -> Result<Self> {
        let mut listeners = Vec::new();
        for node in nodes {
            for client_region in 0..network.topology.get_region_count() {
                let socket = bind_port(
                    "TCP",
                    network.addresses.get_api_address(client_region, node),
                    bind_listener,
                )?;
                poller
                    .register(
                        &socket,
                        EpollFlags::EPOLLIN | EpollFlags::EPOLLET,
                        listeners.len() as u64,
                    )
                    .with_operation(|| "register a TCP listener with epoll")?;
                listeners.push(Listener {
                    socket,
                    client_region,
                    node,
                });
            }
        }
        let links = network.links.read().clone();
        Ok(Self {
            next_token: listeners.len() as u64,
            network,
            poller,
            links,
            listeners,
            connections: HashMap::new(),
            timers: BTreeSet::new(),
            read_buffer: vec![0; MAX_SEGMENT_BYTES],
        })
    }

    fn accept_connections(&mut self, token: u64) -> io::Result<()> {
        let listener = &self.listeners[token as usize];
        for _ in 0..MAX_ACCEPT_COUNT {
            let (stream, _) = match listener.socket.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let connection = Connection::new(
                stream,
                listener.client_region,
                listener.node,
                self.next_token,
                &self.poller,
            )?;
            // The new socket is writable, so epoll reports its token in the next iteration.
            self.connections.insert(self.next_token, (connection, None));
            self.next_token += 1;
        }
        self.timers.insert((Instant::now(), token));
        Ok(())
    }

    fn handle_token(&mut self, token: u64, flags: EpollFlags, counters: &mut ShardCounters) {
        if token < self.listeners.len() as u64 {
            if self.accept_connections(token).is_err() {
                counters.totals.connection_error_count += 1;
                self.timers.retain(|(_, timer_token)| *timer_token != token);
                self.timers
                    .insert((Instant::now() + ACCEPT_RETRY_INTERVAL, token));
            }
            return;
        }
        let (is_server_event, token) = (token & SERVER_TOKEN_FLAG != 0, token & !SERVER_TOKEN_FLAG);
        let Some((connection, timer)) = self.connections.get_mut(&token) else {
            return;
        };
        if let Some(deadline) = timer.take() {
            self.timers.remove(&(deadline, token));
        }
        let mut environment = Environment {
            network: &self.network,
            links: &self.links,
            poller: &self.poller,
            read_buffer: &mut self.read_buffer,
        };
        connection.record_readiness(flags, is_server_event);
        let deadline = connection.forward_data(&mut environment, counters);
        if connection.is_finished() {
            self.connections.remove(&token);
        } else if let Some(deadline) = deadline {
            *timer = Some(deadline);
            self.timers.insert((deadline, token));
        }
    }
}

impl Shard for TcpShard {
    fn run_iteration(
        &mut self,
        events: &[EpollEvent],
        links: &Arc<LinkTable>,
        counters: &mut ShardCounters,
    ) -> Option<Instant> {
        if !Arc::ptr_eq(links, &self.links) {
            self.links = links.clone();
            for token in self.connections.keys().copied().collect::<Vec<_>>() {
                self.handle_token(token, EpollFlags::empty(), counters);
            }
        }
        for event in events {
            self.handle_token(event.data(), event.events(), counters);
        }
        let now = Instant::now();
        while let Some(&(deadline, token)) = self.timers.first()
            && deadline <= now
        {
            self.timers.pop_first();
            self.handle_token(token, EpollFlags::empty(), counters);
        }
        counters.totals.open_connection_count = self.connections.len() as u64;
        self.timers.first().map(|(deadline, _)| *deadline)
    }
}
