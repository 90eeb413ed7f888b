//! The Borsh encoding of the cluster file, which defines its hash.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{CLUSTER_FORMAT_VERSION, ClusterFile};
use crate::text::check_version_up_to;

impl BorshSerialize for ClusterFile {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.format_version.serialize(writer)?;
        self.cluster_id.serialize(writer)?;
        self.epoch.serialize(writer)?;
        self.previous_hash.serialize(writer)?;
        self.starting_root.serialize(writer)?;
        self.minimum_request_epoch.serialize(writer)?;
        self.max_entry_count.serialize(writer)?;
        self.regions.serialize(writer)?;
        self.client_ca_certificates.serialize(writer)?;
        self.revoked_credentials.serialize(writer)?;
        self.administrator_keys.serialize(writer)?;
        self.administrator_threshold.serialize(writer)?;
        self.beacon.serialize(writer)?;
        self.nodes.serialize(writer)?;
        self.operators.serialize(writer)?;
        if self.is_extended() {
            for operator in &self.operators {
                operator.ipv4_prefix_lengths.serialize(writer)?;
                operator.ipv6_prefix_lengths.serialize(writer)?;
                operator.next_hop_scopes.serialize(writer)?;
            }
        }
        if self.supports_origins() {
            for operator in &self.operators {
                operator.may_drain_next_hops.serialize(writer)?;
            }
            self.starting_lease_clock_ms.serialize(writer)?;
            self.max_origin_id.serialize(writer)?;
            self.origins.serialize(writer)?;
            self.lagging_collection_epoch.serialize(writer)?;
        }
        self.encrypted_beacon_shares.serialize(writer)?;
        self.signatures.serialize(writer)
    }
}

fn read_field<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

impl BorshDeserialize for ClusterFile {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let format_version = read_field(reader)?;
        check_version_up_to("cluster file", format_version, CLUSTER_FORMAT_VERSION)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let mut file = Self {
            format_version,
            cluster_id: read_field(reader)?,
            epoch: read_field(reader)?,
            previous_hash: read_field(reader)?,
            starting_root: read_field(reader)?,
            minimum_request_epoch: read_field(reader)?,
            max_entry_count: read_field(reader)?,
            regions: read_field(reader)?,
            client_ca_certificates: read_field(reader)?,
            revoked_credentials: read_field(reader)?,
            administrator_keys: read_field(reader)?,
            administrator_threshold: read_field(reader)?,
            beacon: read_field(reader)?,
            nodes: read_field(reader)?,
            operators: read_field(reader)?,
            starting_lease_clock_ms: 0,
            max_origin_id: 0,
            lagging_collection_epoch: 0,
            origins: Vec::new(),
            encrypted_beacon_shares: Vec::new(),
            signatures: Vec::new(),
        };
        if file.is_extended() {
            for operator in &mut file.operators {
                operator.ipv4_prefix_lengths = read_field(reader)?;
                operator.ipv6_prefix_lengths = read_field(reader)?;
                operator.next_hop_scopes = read_field(reader)?;
            }
        }
        if file.supports_origins() {
            for operator in &mut file.operators {
                operator.may_drain_next_hops = read_field(reader)?;
            }
            (file.starting_lease_clock_ms, file.max_origin_id) = read_field(reader)?;
            file.origins = read_field(reader)?;
            file.lagging_collection_epoch = read_field(reader)?;
        }
        (file.encrypted_beacon_shares, file.signatures) = read_field(reader)?;
        Ok(file)
    }
}
