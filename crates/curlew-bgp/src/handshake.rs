//! From a TCP connection to an established session (RFC 4271 section 8).
//!
//! A gateway either connects or listens, so connections never collide.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use futures::{Sink, SinkExt, Stream, StreamExt};
use netgauze_bgp_pkt::BgpMessage;
use netgauze_bgp_pkt::capabilities::{
    BgpCapability, ExtendedNextHopEncoding, ExtendedNextHopEncodingCapability,
    FourOctetAsCapability, GracefulRestartAddressFamily, GracefulRestartCapability,
    MultiProtocolExtensionsCapability,
};
use netgauze_bgp_pkt::codec::BgpCodecDecoderError;
use netgauze_bgp_pkt::iana::AS_TRANS;
use netgauze_bgp_pkt::notification::{
    BgpNotificationMessage as Notification, FiniteStateMachineError, HoldTimerExpiredError,
    OpenMessageError,
};
use netgauze_bgp_pkt::open::{BgpOpenMessage, BgpOpenMessageParameter};
use netgauze_iana::address_family::{AddressFamily, AddressType};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::codec::Framed;

use crate::attributes::FAMILIES;
use crate::codec::ReceivedMessage::Control;
use crate::codec::{MessageCodec, ReceivedMessage};
use crate::{GatewayConfig, MAX_GRACE_PERIOD};

/// The session uses the peer's hold time if that is lower.
const HOLD_TIME_S: u16 = 90;
/// Limit on the TCP handshake, and on each message of the BGP handshake.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
pub const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(1);
const IPV4_VIA_IPV6: ExtendedNextHopEncoding =
    ExtendedNextHopEncoding::new(AddressType::Ipv4Unicast, AddressFamily::IPv6);

pub type Connection = Framed<TcpStream, MessageCodec>;

/// What both sides of a session support.
#[derive(Clone, Debug)]
pub struct Parameters {
    pub config: GatewayConfig,
    pub local_address: IpAddr,
    /// [`Duration::MAX`] if the peer has disabled the hold timer.
    pub hold_time: Duration,
    pub families: Vec<AddressType>,
    pub has_four_octet_as: bool,
    /// Whether an IPv4 prefix may have an IPv6 next hop (RFC 8950).
    pub has_extended_next_hop: bool,
    /// The families whose stale routes stay until the peer's End-of-RIB marker (RFC 4724).
    pub restarting_families: Vec<AddressType>,
    /// How long the peer's routes stay if the session ends without a NOTIFICATION.
    pub retention_time: Duration,
}

/// An error that is reported to the peer.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
struct ProtocolError {
    notification: Notification,
    message: String,
}

#[derive(Debug, thiserror::Error)]
#[error("the peer sent a NOTIFICATION: {0:?}")]
struct PeerNotification(Notification);

/// Whether either side has ended the session with a NOTIFICATION.
pub fn has_notification(error: &anyhow::Error) -> bool {
    error.is::<ProtocolError>() || error.is::<PeerNotification>()
}

pub fn build_error(notification: Notification, message: String) -> anyhow::Error {
    anyhow!(ProtocolError {
        notification,
        message
    })
}

pub fn build_order_error(expected: &str) -> anyhow::Error {
    let error = FiniteStateMachineError::Unspecific { value: [].into() };
    let message = format!("the peer sent a message out of order, expected {expected}");
    build_error(Notification::FiniteStateMachineError(error), message)
}

/// Sends the NOTIFICATION of `error`, if it has one.
pub async fn notify_peer(sink: &mut (impl Sink<BgpMessage> + Unpin), error: &anyhow::Error) {
    if let Some(ProtocolError { notification, .. }) = error.downcast_ref() {
        let message = BgpMessage::Notification(notification.clone());
        timeout(NOTIFICATION_TIMEOUT, sink.send(message)).await.ok();
    }
}

/// Returns the next message, unless that is a NOTIFICATION or takes longer than `hold_time`.
pub async fn receive_message(
    stream: &mut (impl Stream<Item = Result<ReceivedMessage, BgpCodecDecoderError>> + Unpin),
    hold_time: Duration,
) -> Result<ReceivedMessage> {
    let item = timeout(hold_time, stream.next()).await.map_err(|_| {
        let error = HoldTimerExpiredError::Unspecific {
            sub_code: 0,
            value: [].into(),
        };
        let message = format!("the peer sent no message within {hold_time:?}");
        build_error(Notification::HoldTimerExpiredError(error), message)
    })?;
    match item.context("the peer closed the connection")? {
        Ok(Control(BgpMessage::Notification(reason))) => bail!(PeerNotification(reason)),
        Ok(message) => Ok(message),
        Err(BgpCodecDecoderError::BgpMessageParsingError(error)) => {
            let message = format!("the peer sent a malformed message: {error}");
            Err(build_error(error.into(), message))
        }
        Err(error) => Err(error.into()),
    }
}

/// `is_restart` is set until this process has had a session.
pub async fn open_session(
    stream: TcpStream,
    config: &GatewayConfig,
    is_restart: bool,
) -> Result<(Connection, Parameters)> {
    stream.set_nodelay(true)?;
    let local_address = stream.local_addr()?.ip().to_canonical();
    let mut connection = Framed::new(stream, MessageCodec::default());
    let exchange_messages = async {
        connection.send(build_open(config, is_restart)).await?;
        let Control(BgpMessage::Open(open)) =
            receive_message(&mut connection, HANDSHAKE_TIMEOUT).await?
        else {
            return Err(build_order_error("OPEN"));
        };
        let parameters = negotiate_parameters(&open, config, local_address, is_restart)?;
        connection.send(BgpMessage::KeepAlive).await?;
        match receive_message(&mut connection, HANDSHAKE_TIMEOUT).await? {
            Control(BgpMessage::KeepAlive) => Ok(parameters),
            _ => Err(build_order_error("KEEPALIVE")),
        }
    };
    match exchange_messages.await {
        Ok(parameters) => Ok((connection, parameters)),
        Err(error) => {
            notify_peer(&mut connection, &error).await;
            Err(error)
        }
    }
}

fn build_family_capability(family: AddressType) -> BgpCapability {
    BgpCapability::MultiProtocolExtensions(MultiProtocolExtensionsCapability::new(family))
}

fn build_open(config: &GatewayConfig, is_restart: bool) -> BgpMessage {
    // The gateway forwards no packets, so its restart loses no forwarding state.
    let graceful_restart = GracefulRestartCapability::new(
        is_restart,
        false,
        config.grace_period.min(MAX_GRACE_PERIOD).as_secs() as u16,
        FAMILIES.map(|family| GracefulRestartAddressFamily::new(true, family)),
    );
    let mut capabilities = FAMILIES.map(build_family_capability).to_vec();
    capabilities.extend([
        BgpCapability::RouteRefresh,
        BgpCapability::FourOctetAs(FourOctetAsCapability::new(config.local_as)),
        BgpCapability::ExtendedNextHopEncoding(ExtendedNextHopEncodingCapability::new([
            IPV4_VIA_IPV6,
        ])),
        BgpCapability::GracefulRestartCapability(graceful_restart),
    ]);
    BgpMessage::Open(BgpOpenMessage::new(
        config.local_as.try_into().unwrap_or(AS_TRANS),
        HOLD_TIME_S,
        config.router_id,
        [BgpOpenMessageParameter::new_capabilities(capabilities)],
    ))
}

fn negotiate_parameters(
    open: &BgpOpenMessage,
    config: &GatewayConfig,
    local_address: IpAddr,
    is_restart: bool,
) -> Result<Parameters> {
    let mut graceful_restart = None;
    let (mut families, mut has_four_octet_as, mut has_extended_next_hop) = (vec![], false, false);
    for capability in open.capabilities() {
        match capability {
            BgpCapability::MultiProtocolExtensions(value) => families.push(value.address_type()),
            BgpCapability::FourOctetAs(_) => has_four_octet_as = true,
            BgpCapability::ExtendedNextHopEncoding(value) => {
                has_extended_next_hop |= value.encodings().contains(&IPV4_VIA_IPV6);
            }
            BgpCapability::GracefulRestartCapability(value) => graceful_restart = Some(value),
            _ => {}
        }
    }
    if families.is_empty() {
        families.push(AddressType::Ipv4Unicast);
    }
    families.retain(|family| FAMILIES.contains(family));
    // A restarted gateway awaits the marker of every peer with the capability (RFC 4724 section 4.1).
    // A restarted peer must also have kept its forwarding state (section 4.2).
    let is_restarting = |family: &AddressType| {
        let preserved = GracefulRestartAddressFamily::new(true, *family);
        graceful_restart
            .is_some_and(|value| is_restart || value.address_families().contains(&preserved))
    };
    let restart_time = (graceful_restart.filter(|value| !value.address_families().is_empty()))
        .map_or(Duration::MAX, |value| {
            Duration::from_secs(value.time().into())
        });

    let (peer_as, router_id, hold_time_s) = (open.my_asn4(), open.bgp_id(), open.hold_time());
    let value = Box::default();
    let (error, message) = if peer_as != config.peer_as {
        let message = format!("the peer's AS is {peer_as}, expected {}", config.peer_as);
        (OpenMessageError::BadPeerAs { value }, message)
    } else if router_id.is_unspecified() || config.is_internal() && router_id == config.router_id {
        let message = format!("the peer's router ID {router_id} is zero or equals the gateway's");
        (OpenMessageError::BadBgpIdentifier { value }, message)
    } else if matches!(hold_time_s, 1 | 2) {
        let message = format!("the peer's hold time is {hold_time_s} s, expected 0 or at least 3");
        (OpenMessageError::UnacceptableHoldTime { value }, message)
    } else if families.is_empty() {
        let message = "the peer offers neither IPv4 nor IPv6 unicast".into();
        (OpenMessageError::UnsupportedCapability { value }, message)
    } else if !has_four_octet_as && config.local_as > u16::MAX.into() {
        let message = format!(
            "the peer does not support the 4-octet AS {}",
            config.local_as
        );
        (OpenMessageError::UnsupportedCapability { value }, message)
    } else {
        return Ok(Parameters {
            config: config.clone(),
            hold_time: match hold_time_s.min(HOLD_TIME_S) {
                0 => Duration::MAX,
                seconds => Duration::from_secs(seconds.into()),
            },
            local_address,
            restarting_families: families.iter().copied().filter(is_restarting).collect(),
            retention_time: config.grace_period.min(restart_time),
            families,
            has_four_octet_as,
            has_extended_next_hop,
        });
    };
    Err(build_error(Notification::OpenMessageError(error), message))
}
