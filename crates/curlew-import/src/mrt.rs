//! MRT records (RFC 6396, and RFC 8050 for ADD-PATH).

use std::collections::BTreeMap;
use std::io::{BufRead, Read};
use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};

use super::add_path::{Encoding, read_offered_families};
use super::bgp::{Decoder, Family, Nlri, build_masked_prefix};
use super::collector::{PeerIdentity, RouteCollector};
use super::update::{Attributes, UpdateMessage};
use super::{FileFormat, RouteFile, check_peer_count};

const HEADER_BYTES: u32 = 12;
/// The largest record body. A table record holds the attributes of every peer.
const MAX_RECORD_BYTES: u32 = 16 << 20;

const TABLE_DUMP: u16 = 12;
const TABLE_DUMP_V2: u16 = 13;
const BGP4MP: u16 = 16;
const BGP4MP_ET: u16 = 17;
/// OSPFv2, ISIS, ISIS_ET, OSPFv3 and OSPFv3_ET.
const LINK_STATE_TYPES: [u16; 5] = [11, 32, 33, 48, 49];

// Subtypes of TABLE_DUMP_V2. Those of ADD-PATH are the RIB subtypes plus `RIB_ADD_PATH_OFFSET`.
const PEER_INDEX_TABLE: u16 = 1;
const RIB_IPV4_UNICAST: u16 = 2;
const RIB_IPV4_MULTICAST: u16 = 3;
const RIB_IPV6_UNICAST: u16 = 4;
const RIB_IPV6_MULTICAST: u16 = 5;
const RIB_GENERIC: u16 = 6;
const GEO_PEER_TABLE: u16 = 7;
const RIB_ADD_PATH_OFFSET: u16 = 6;

// Subtypes of BGP4MP, by property.
const STATE_CHANGE_SUBTYPES: [u16; 2] = [0, 5];
const ENTRY_SUBTYPE: u16 = 2;
const SNAPSHOT_SUBTYPE: u16 = 3;
const AS4_SUBTYPES: [u16; 5] = [4, 5, 7, 9, 11];
const LOCAL_MESSAGE_SUBTYPES: [u16; 4] = [6, 7, 10, 11];
const ADD_PATH_MESSAGE_SUBTYPES: [u16; 4] = [8, 9, 10, 11];
const MAX_BGP4MP_SUBTYPE: u16 = 11;
/// Zebra also writes shorter state changes, which name no peer.
const MIN_STATE_CHANGE_BYTES: usize = 20;

const BGP_MARKER: [u8; 16] = [0xff; 16];
const BGP_ESTABLISHED: u8 = 6;
const BGP_OPEN: u8 = 1;
const BGP_UPDATE: u8 = 2;
const BGP_NOTIFICATION: u8 = 3;
/// OPEN, NOTIFICATION, KEEPALIVE, ROUTE-REFRESH, CAPABILITY and the pre-standard ROUTE-REFRESH.
const BGP_CONTROL_TYPES: [u8; 6] = [1, 3, 4, 5, 6, 128];

pub(super) fn read_records(mut input: impl BufRead, peer: Option<IpAddr>) -> Result<RouteFile> {
    let mut reader = RecordReader {
        collector: RouteCollector::new(peer),
        ..RecordReader::default()
    };
    let mut buffer = Vec::new();
    let (mut record_number, mut offset) = (1u64, 0);
    while !input.fill_buf()?.is_empty() {
        reader
            .read_record(&mut input, &mut buffer)
            .with_context(|| format!("MRT record {record_number} at byte {offset}"))?;
        record_number += 1;
        offset += u64::from(HEADER_BYTES) + buffer.len() as u64;
    }
    for (&(sender, _), &encodings) in &reader.encodings {
        reader.check_encodings(sender, encodings)?;
    }
    reader.collector.into_route_file(FileFormat::Mrt)
}

fn read_part<'a>(
    input: impl Read,
    name: &str,
    length: u32,
    buffer: &'a mut Vec<u8>,
) -> Result<Decoder<'a>> {
    buffer.clear();
    input.take(length.into()).read_to_end(buffer)?;
    Decoder(buffer)
        .read_bytes(name, length as usize)
        .map(Decoder)
}

fn read_as_number(body: &mut Decoder, name: &str, has_four_bytes: bool) -> Result<u32> {
    match has_four_bytes {
        true => body.read_u32(name),
        false => body.read_u16(name).map(u32::from),
    }
}

/// Whether the `body` of a state change, which ends with the old and the new state, leaves or enters
/// Established. A session that starts replaces the previous one, even if the file lacks its end.
fn is_session_end(body: Decoder) -> bool {
    body.0.len() >= MIN_STATE_CHANGE_BYTES
        && matches!(body.0, [.., 0, old_state, 0, new_state]
            if (*old_state == BGP_ESTABLISHED) != (*new_state == BGP_ESTABLISHED))
}

/// Whether the `body` of a NOTIFICATION refuses a new connection, and so leaves an established one
/// intact: OPEN Message Error, or Cease for Connection Rejected or Collision Resolution (RFC 4486).
fn is_connection_refusal(body: Decoder) -> bool {
    matches!(body.0, [2, ..] | [6, 5 | 7, ..])
}

/// What a BGP4MP record states about its message.
struct Envelope {
    peer: IpAddr,
    local_address: IpAddr,
    sender: IpAddr,
    identity: PeerIdentity,
    is_internal_peer: bool,
    has_path_ids: bool,
}

#[derive(Default)]
struct RecordReader {
    collector: RouteCollector,
    /// The last PEER_INDEX_TABLE.
    peers: Vec<(IpAddr, PeerIdentity)>,
    /// The timestamp of the current record.
    timestamp: String,
    /// By the sender and the peer of a session, then by family.
    encodings: BTreeMap<(IpAddr, IpAddr), [Encoding; 2]>,
}

impl RecordReader {
    /// Reads one record, and leaves its body in `buffer`.
    fn read_record(&mut self, mut input: impl Read, buffer: &mut Vec<u8>) -> Result<()> {
        let mut header = read_part(&mut input, "record header", HEADER_BYTES, buffer)?;
        self.timestamp = header.read_u32("timestamp")?.to_string();
        let record_type = header.read_u16("type")?;
        let subtype = header.read_u16("subtype")?;
        let length = header.read_u32("length")?;
        ensure!(
            length <= MAX_RECORD_BYTES,
            "record length is {length}, expected at most {MAX_RECORD_BYTES}"
        );
        let mut body = read_part(input, "record body", length, buffer)?;
        match record_type {
            TABLE_DUMP => self.read_table_dump(subtype, body),
            TABLE_DUMP_V2 => self.read_table_dump_v2(subtype, body),
            BGP4MP => self.read_bgp4mp(subtype, body),
            BGP4MP_ET => {
                body.read_u32("microsecond timestamp")?;
                self.read_bgp4mp(subtype, body)
            }
            _ if LINK_STATE_TYPES.contains(&record_type) => self.skip_record(),
            _ => bail!(
                "record type is {record_type}, expected TABLE_DUMP, TABLE_DUMP_V2, BGP4MP or BGP4MP_ET"
            ),
        }
    }

    fn skip_record(&mut self) -> Result<()> {
        self.collector.skip_record();
        Ok(())
    }

    fn read_table_entry(
        &mut self,
        body: &mut Decoder,
        (peer, identity): (IpAddr, PeerIdentity),
        nlri: Nlri,
        family: Family,
    ) -> Result<()> {
        let attributes = Attributes::decode_table_entry(body)?;
        let next_hop = attributes.find_table_next_hop(family)?;
        let metric = attributes.read_metric()?;
        self.collector
            .add_table_entry(&self.timestamp, peer, nlri, next_hop, metric)?;
        self.collector.check_identity(peer, identity)
    }

    fn read_table_dump(&mut self, subtype: u16, mut body: Decoder) -> Result<()> {
        let family = Family::from_afi(subtype)
            .with_context(|| format!("TABLE_DUMP subtype is {subtype}, expected 1 or 2"))?;
        body.read_u32("view and sequence number")?;
        let prefix = build_masked_prefix(
            body.read_address("prefix", family)?,
            body.read_u8("prefix length")?,
        )?;
        body.read_bytes("status and originated time", 5)?;
        let peer = body.read_address("peer address", family)?;
        let identity = PeerIdentity::from_as_number(body.read_u16("peer AS")?.into());
        self.read_table_entry(
            &mut body,
            (peer, identity),
            Nlri {
                prefix,
                path_id: None,
            },
            family,
        )?;
        body.check_end("the path attributes")
    }

    fn read_table_dump_v2(&mut self, subtype: u16, mut body: Decoder) -> Result<()> {
        match subtype {
            PEER_INDEX_TABLE => return self.read_peer_index_table(body),
            GEO_PEER_TABLE => return self.skip_record(),
            _ => {}
        }
        let has_path_ids = subtype > GEO_PEER_TABLE;
        let rib_subtype = if has_path_ids {
            subtype - RIB_ADD_PATH_OFFSET
        } else {
            subtype
        };
        body.read_u32("sequence number")?;
        let family = match rib_subtype {
            RIB_IPV4_UNICAST => Some(Family::Ipv4),
            RIB_IPV6_UNICAST => Some(Family::Ipv6),
            RIB_IPV4_MULTICAST | RIB_IPV6_MULTICAST => None,
            RIB_GENERIC => body.read_unicast_family()?,
            _ => bail!("TABLE_DUMP_V2 subtype is {subtype}, expected 1 to 12"),
        };
        let Some(family) = family else {
            return self.skip_record();
        };
        // RIB_GENERIC_ADDPATH has the identifier in its NLRI, the other subtypes in each entry.
        let record_path_id = body.read_path_id(has_path_ids && rib_subtype == RIB_GENERIC)?;
        let prefix = body.read_prefix(family)?;
        for _ in 0..body.read_u16("entry count")? {
            let peer_index = body.read_u16("peer index")?;
            let peer = *self.peers.get(usize::from(peer_index)).with_context(|| {
                format!(
                    "peer index is {peer_index}, but the PEER_INDEX_TABLE has {} peers",
                    self.peers.len()
                )
            })?;
            body.read_u32("originated time")?;
            let path_id = body
                .read_path_id(has_path_ids && rib_subtype != RIB_GENERIC)?
                .or(record_path_id);
            self.read_table_entry(&mut body, peer, Nlri { prefix, path_id }, family)?;
        }
        body.check_end("the last RIB entry")
    }

    fn read_peer_index_table(&mut self, mut body: Decoder) -> Result<()> {
        let collector_id = body.read_address("collector identifier", Family::Ipv4)?;
        let view_name = String::from_utf8_lossy(body.read_section("view name")?.0);
        self.collector
            .start_dump(format!("{collector_id}/{view_name}"));
        self.peers.clear();
        for _ in 0..body.read_u16("peer count")? {
            let peer_type = body.read_u8("peer type")?;
            let family = if peer_type & 1 == 0 {
                Family::Ipv4
            } else {
                Family::Ipv6
            };
            let bgp_identifier = body.read_u32("peer identifier")?;
            let address = body.read_address("peer address", family)?;
            let as_number = read_as_number(&mut body, "peer AS", peer_type & 2 != 0)?;
            let identity = PeerIdentity {
                bgp_identifier,
                ..PeerIdentity::from_as_number(as_number)
            };
            self.peers.push((address, identity));
        }
        body.check_end("the last peer")
    }

    fn read_bgp4mp(&mut self, subtype: u16, mut body: Decoder) -> Result<()> {
        ensure!(
            subtype <= MAX_BGP4MP_SUBTYPE,
            "BGP4MP subtype is {subtype}, expected at most {MAX_BGP4MP_SUBTYPE}"
        );
        let is_state_change = STATE_CHANGE_SUBTYPES.contains(&subtype);
        if (is_state_change && !is_session_end(body)) || subtype == SNAPSHOT_SUBTYPE {
            return self.skip_record();
        }
        let peer_as = read_as_number(&mut body, "peer AS", AS4_SUBTYPES.contains(&subtype))?;
        let local_as = read_as_number(&mut body, "local AS", AS4_SUBTYPES.contains(&subtype))?;
        // Zebra omits the addresses from messages of a session that is not established.
        if body.0.starts_with(&BGP_MARKER)
            && body
                .0
                .get(18)
                .is_some_and(|message_type| BGP_CONTROL_TYPES.contains(message_type))
        {
            return self.skip_record();
        }
        let interface_index = body.read_u16("interface index")?.into();
        let afi = body.read_u16("address family")?;
        let family = Family::from_afi(afi)
            .with_context(|| format!("address family is {afi}, expected 1 or 2"))?;
        let peer = body.read_address("peer address", family)?;
        let local_address = body.read_address("local address", family)?;
        if is_state_change {
            body.read_u32("old and new state")?;
            self.end_session(peer, local_address)?;
            return body.check_end("the new state");
        }
        if subtype == ENTRY_SUBTYPE {
            // OpenBGPD writes its own address first in this subtype.
            return self.read_bgp4mp_entry(local_address, body);
        }
        let sender = if LOCAL_MESSAGE_SUBTYPES.contains(&subtype) {
            local_address
        } else {
            peer
        };
        let envelope = Envelope {
            peer,
            local_address,
            sender,
            identity: PeerIdentity {
                interface_index,
                ..PeerIdentity::from_as_number(peer_as)
            },
            is_internal_peer: peer_as == local_as,
            has_path_ids: ADD_PATH_MESSAGE_SUBTYPES.contains(&subtype),
        };
        self.read_message(&envelope, body)
    }

    fn end_session(&mut self, peer: IpAddr, local_address: IpAddr) -> Result<()> {
        self.collector.end_session(peer);
        for sender in [peer, local_address] {
            let encodings = self.encodings.remove(&(sender, peer));
            self.check_encodings(sender, encodings.unwrap_or_default())?;
        }
        Ok(())
    }

    fn get_encodings(&mut self, envelope: &Envelope) -> Result<&mut [Encoding; 2]> {
        check_peer_count(self.encodings.len() / 2)?;
        Ok(self
            .encodings
            .entry((envelope.sender, envelope.peer))
            .or_default())
    }

    fn check_encodings(&self, sender: IpAddr, encodings: [Encoding; 2]) -> Result<()> {
        if !self.collector.is_selected(sender) {
            return Ok(());
        }
        (encodings.into_iter().try_for_each(Encoding::check_decided))
            .with_context(|| format!("peer {sender}"))
    }

    /// BGP4MP_ENTRY is OpenBGPD's `table-mp` format.
    fn read_bgp4mp_entry(&mut self, peer: IpAddr, mut body: Decoder) -> Result<()> {
        body.read_bytes("view, status and time", 8)?;
        let Some(family) = body.read_unicast_family()? else {
            return self.skip_record();
        };
        let next_hop = body.read_next_hop()?;
        let nlri = Nlri {
            prefix: body.read_prefix(family)?,
            path_id: None,
        };
        let metric = Attributes::decode_table_entry(&mut body)?.read_metric()?;
        body.check_end("the path attributes")?;
        self.collector
            .add_table_entry(&self.timestamp, peer, nlri, Some(next_hop), metric)
    }

    fn read_message(&mut self, envelope: &Envelope, mut message: Decoder) -> Result<()> {
        let expected_length = message.0.len();
        let marker = message.read_array("BGP marker")?;
        ensure!(
            marker == BGP_MARKER,
            "BGP marker is {marker:02x?}, expected all ones"
        );
        let length = usize::from(message.read_u16("BGP message length")?);
        ensure!(
            length == expected_length,
            "BGP message length is {length}, expected {expected_length}"
        );
        match message.read_u8("BGP message type")? {
            BGP_UPDATE => self.read_update(envelope, message),
            BGP_OPEN => self.read_open(envelope, message),
            BGP_NOTIFICATION if !is_connection_refusal(message) => {
                self.end_session(envelope.peer, envelope.local_address)
            }
            message_type if BGP_CONTROL_TYPES.contains(&message_type) => self.skip_record(),
            message_type => bail!("BGP message type is {message_type}, expected 1 to 6 or 128"),
        }
    }

    /// An OPEN message that cannot be decoded is no evidence, and holds no route.
    fn read_open(&mut self, envelope: &Envelope, body: Decoder) -> Result<()> {
        if let Ok(offered_families) = read_offered_families(body) {
            for (encoding, family) in self.get_encodings(envelope)?.iter_mut().zip(Family::ALL) {
                encoding.record_open(offered_families.contains(&family));
            }
        }
        self.skip_record()
    }

    fn read_update(&mut self, envelope: &Envelope, body: Decoder) -> Result<()> {
        let encodings = self.get_encodings(envelope)?;
        let update = UpdateMessage::decode(body, |list, family| {
            if envelope.has_path_ids {
                list.read_nlri_list(family, true)
            } else {
                encodings[family as usize].read_nlri_list(list, family)
            }
        })
        .map_err(|(_, error)| error)?;
        if update.withdrawals.is_empty() && update.announcements.is_empty() {
            return self.skip_record();
        }
        let is_malformed = update.is_malformed(envelope.is_internal_peer);
        let metric = update.attributes.read_metric().unwrap_or_default();
        let (collector, sender) = (&mut self.collector, envelope.sender);
        for nlri in update.withdrawals {
            collector.withdraw_path(sender, nlri)?;
        }
        for (nlri, next_hop) in update.announcements {
            if is_malformed {
                collector.withdraw_malformed_path(sender, nlri)?;
            } else {
                collector.announce_path(sender, nlri, next_hop, metric)?;
            }
        }
        if sender == envelope.peer {
            collector.check_identity(sender, envelope.identity)?;
        }
        Ok(())
    }
}
