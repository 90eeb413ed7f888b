//! Follows the kernel's notifications, and publishes a new [`Host`] after each burst.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use curlew_table::Prefix;
use futures::future::OptionFuture;
use netlink_packet_core::{NLM_F_APPEND, NLM_F_REPLACE};
use netlink_sys::{AsyncSocket, AsyncSocketExt, TokioSocket};
use socket2::{SockFilter, SockRef};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

use super::gateways::{GatewayMonitor, UsedGateways};
use super::host_routes::{HostRoutes, RouteChange};
use super::interfaces::{Interfaces, LinkState, get_link_local_gateway, parse_address, parse_link};
use super::route_audit::RouteAudit;
use super::{Host, Resolver};
use crate::KernelConfig;
use crate::relay::netlink::neighbor::{NeighborState, parse_neighbor};
use crate::relay::netlink::nexthop::{RTM_DELNEXTHOP, RTM_NEWNEXTHOP, RTNLGRP_NEXTHOP};
use crate::relay::netlink::route::{has_protocol, parse_route};
use crate::relay::netlink::rule::dump_rule_tables;
use crate::relay::netlink::{DATAGRAM_BYTES, Netlink, RawMessage, split_messages};

/// The kernel lowers this to `net.core.rmem_max`. After an overflow, everything is read again.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;
/// Most datagrams between two snapshots.
const MAX_BURST_DATAGRAM_COUNT: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The offset of `nlmsg_pid` in a `struct nlmsghdr`.
const PORT_OFFSET: u32 = 12;

/// What the kernel or another program may have changed among the relay's own routes.
pub enum ForeignChange {
    Route(Prefix),
    /// Any route that names a link or a source address itself.
    LinkRoutes,
    AnyRoute,
}

/// The part of the relay that writes kernel routes.
pub struct KernelWriter {
    pub config: KernelConfig,
    /// The port of its socket.
    pub port: u32,
    pub changes: mpsc::UnboundedSender<ForeignChange>,
    pub used_gateways: watch::Receiver<UsedGateways>,
}

/// How much must be read again. Each level includes the previous ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Update {
    Nothing,
    /// The notification itself has updated the host.
    Snapshot,
    Interfaces,
    Routes,
}

pub struct HostMonitor {
    netlink: Netlink,
    writer: Option<KernelWriter>,
    resolver: watch::Sender<Resolver>,
    host: Host,
    gateways: Option<GatewayMonitor>,
    audit: Option<RouteAudit>,
    update: Update,
}

impl HostMonitor {
    /// Subscribes, and publishes the first snapshot. Without a `writer`, routes are not followed.
    pub fn open(
        resolver: watch::Sender<Resolver>,
        writer: Option<KernelWriter>,
    ) -> io::Result<Self> {
        let netlink = Netlink::open()?;
        netlink.socket.set_rx_buf_sz(RECEIVE_BUFFER_BYTES)?;
        let mut groups = vec![
            libc::RTNLGRP_LINK,
            libc::RTNLGRP_IPV4_IFADDR,
            libc::RTNLGRP_IPV6_IFADDR,
        ];
        if let Some(writer) = &writer {
            ignore_port(&netlink, writer.port)?;
            groups.extend([
                libc::RTNLGRP_NEIGH,
                libc::RTNLGRP_IPV4_ROUTE,
                libc::RTNLGRP_IPV6_ROUTE,
                libc::RTNLGRP_IPV4_RULE,
                libc::RTNLGRP_IPV6_RULE,
            ]);
            // Linux has this group, and nexthop objects, from 5.3 on.
            netlink.socket.add_membership(RTNLGRP_NEXTHOP).ok();
        }
        for group in groups {
            netlink.socket.add_membership(group)?;
        }
        let used_gateways = writer.as_ref().map(|writer| writer.used_gateways.clone());
        let mut host = Host::default();
        if let Some(KernelWriter { config, .. }) = writer {
            host = Host::new(config.table_id, dump_rule_tables()?);
            host.routes =
                HostRoutes::dump_tables(host.iter_table_ids().collect(), config.protocol)?;
        }
        let mut monitor = Self {
            audit: (writer.as_ref()).map(|writer| RouteAudit::new(writer.config.protocol)),
            gateways: used_gateways.map(GatewayMonitor::open).transpose()?,
            netlink,
            writer,
            resolver,
            host,
            update: Update::Nothing,
        };
        (monitor.gateways.iter_mut()).try_for_each(GatewayMonitor::load_entries)?;
        monitor.load_interfaces()?;
        monitor.poll_gateways();
        Ok(monitor)
    }

    pub async fn follow_notifications(mut self) -> io::Result<()> {
        let descriptor = self.netlink.socket.as_fd().try_clone_to_owned()?;
        let socket = TokioSocket::from_socket(descriptor.into())?;
        let mut buffer = vec![0; DATAGRAM_BYTES];
        loop {
            for index in 0..MAX_BURST_DATAGRAM_COUNT {
                let result = match index {
                    0 => {
                        let due = self.gateways.as_mut().map(GatewayMonitor::wait_until_due);
                        let audit = self
                            .audit
                            .as_mut()
                            .map(|audit| audit.wait_for_routes(&self.host));
                        tokio::select! {
                            biased;
                            Some(routes) = OptionFuture::from(audit) => {
                                // The routes' link-local gateways count as neighbors.
                                (self.host.routes, self.update) = (routes, Update::Interfaces);
                                continue;
                            }
                            result = socket.recv(&mut buffer) => result,
                            Some(()) = OptionFuture::from(due) => continue,
                        }
                    }
                    _ => self.netlink.socket.recv(&mut buffer, libc::MSG_DONTWAIT),
                };
                match result {
                    Ok(length) => split_messages(&buffer[..length]).for_each(|message| {
                        let update = self.handle_message(&message);
                        self.update = self.update.max(update.unwrap_or(Update::Nothing));
                    }),
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                    Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => {
                        // The queued notifications precede the lost ones, and would undo the dump.
                        let socket = &self.netlink.socket;
                        while socket.recv(&mut buffer, libc::MSG_DONTWAIT).is_ok() {}
                        self.update = Update::Routes;
                        self.report_change(ForeignChange::AnyRoute);
                    }
                    Err(error) => return Err(error),
                }
            }
            self.poll_gateways();
            while let Err(error) = self.apply_update() {
                tracing::warn!(%error, "cannot read the host's links, addresses or routes");
                sleep(RETRY_DELAY).await;
            }
            tokio::task::yield_now().await;
        }
    }

    /// Linux deletes the IPv4 routes of a disabled link or a deleted address without a notification.
    fn handle_message(&mut self, message: &RawMessage) -> Option<Update> {
        let select_update = |has_lost_routes| match has_lost_routes {
            true => Update::Routes,
            false => Update::Interfaces,
        };
        let interfaces = &self.host.interfaces;
        match message.message_type() {
            libc::RTM_NEWLINK | libc::RTM_DELLINK => {
                let (index, state) = parse_link(message)?;
                Some(select_update(
                    state == LinkState::Disabled && interfaces.is_enabled(index),
                ))
            }
            libc::RTM_DELADDR => Some(select_update(
                parse_address(message).is_none_or(|(address, ..)| address.is_ipv4()),
            )),
            libc::RTM_NEWADDR | RTM_NEWNEXTHOP | RTM_DELNEXTHOP => Some(Update::Interfaces),
            libc::RTM_NEWNEIGH | libc::RTM_DELNEIGH => {
                let mut entry = parse_neighbor(message)?;
                // `ip neighbor flush` marks working entries as failed. The kernel's own notifications have no port.
                if entry.state == NeighborState::Failed && message.port_number() != 0 {
                    entry.state = NeighborState::Absent;
                }
                let is_affected =
                    interfaces.is_affected_by(entry.neighbor, entry.state == NeighborState::Valid);
                self.gateways.as_mut()?.record_entry(entry);
                is_affected.then_some(Update::Interfaces)
            }
            libc::RTM_NEWRULE | libc::RTM_DELRULE => {
                match dump_rule_tables().map(|ids| self.host.replace_rule_tables(ids)) {
                    Ok(false) => Some(Update::Snapshot),
                    Ok(true) | Err(_) => Some(Update::Routes),
                }
            }
            libc::RTM_NEWROUTE | libc::RTM_DELROUTE => self.handle_route(message),
            _ => None,
        }
    }

    fn handle_route(&mut self, message: &RawMessage) -> Option<Update> {
        let (config, route) = (self.writer.as_ref()?.config, parse_route(message)?);
        if (route.table_id, route.priority) == (config.table_id, config.priority) {
            self.report_change(ForeignChange::Route(route.prefix));
        }
        if has_protocol(message, config.protocol)
            || !self.host.iter_table_ids().any(|id| id == route.table_id)
        {
            return None;
        }
        let change = match message.flags() {
            _ if message.message_type() == libc::RTM_DELROUTE => RouteChange::Delete,
            flags if flags & NLM_F_REPLACE != 0 => RouteChange::Replace,
            flags if flags & NLM_F_APPEND != 0 => RouteChange::Append,
            _ => RouteChange::Prepend,
        };
        let mut gateways = route.actions.iter().filter_map(get_link_local_gateway);
        let update = match change != RouteChange::Delete
            && gateways.any(|other| self.host.interfaces.is_affected_by(other, true))
        {
            true => Update::Interfaces,
            false => Update::Snapshot,
        };
        self.host.routes.apply_change(change, &route);
        self.audit.as_mut()?.record_change(change, route);
        Some(update)
    }

    fn apply_update(&mut self) -> io::Result<()> {
        match self.update {
            Update::Nothing => {}
            Update::Snapshot => self.publish_host(),
            Update::Interfaces | Update::Routes => self.load_interfaces()?,
        }
        if let (Update::Routes, Some(audit)) = (self.update, &mut self.audit) {
            self.host.replace_rule_tables(dump_rule_tables()?);
            (self.gateways.iter_mut()).try_for_each(GatewayMonitor::load_entries)?;
            audit.request_dump();
            self.report_change(ForeignChange::LinkRoutes);
        }
        self.update = Update::Nothing;
        Ok(())
    }

    fn load_interfaces(&mut self) -> io::Result<()> {
        let own_protocol = self.writer.as_ref().map(|writer| writer.config.protocol);
        let interfaces = Arc::new(Interfaces::load(
            &self.host.interfaces,
            self.host.iter_actions(),
            own_protocol,
        )?);
        let previous = std::mem::replace(&mut self.host.interfaces, interfaces);
        self.publish_host();
        if self.host.has_lost_routes(&previous) {
            self.update = Update::Routes;
        }
        Ok(())
    }

    fn poll_gateways(&mut self) {
        if let Some(gateways) = &mut self.gateways {
            gateways.poll(&self.resolver);
        }
    }

    fn publish_host(&self) {
        let host = Arc::new(self.host.clone());
        self.resolver.send_modify(|resolver| resolver.host = host);
    }

    fn report_change(&self, change: ForeignChange) {
        if let Some(writer) = &self.writer {
            writer.changes.send(change).ok();
        }
    }
}

/// Makes the kernel drop the notifications of the relay's own writes, which would overflow the socket.
fn ignore_port(netlink: &Netlink, port: u32) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
    SockRef::from(&netlink.socket).attach_filter(&[
        SockFilter::new((BPF_LD | BPF_W | BPF_ABS) as u16, 0, 0, PORT_OFFSET),
        // The filter loads words in network byte order.
        SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, 1, port.to_be()),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ])
}
