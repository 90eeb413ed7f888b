//! A plain-map model of the table, and generators of records that collide and nest often.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use curlew_table::{
    BootRecord, Drain, DrainState, DrainTarget, Entry, Height, Lease, NodeKey, Prefix, Record,
    RecordKey, Route, Table, Tick,
};
use proptest::prelude::{Strategy, any};
use proptest::{collection::vec, prop_oneof};
use rand::prelude::*;

#[derive(Default)]
pub struct Model {
    pub entries: BTreeMap<Prefix, Entry>,
    pub boot_records: BTreeMap<NodeKey, BootRecord>,
    /// The records of format 3.
    pub origin_records: BTreeMap<RecordKey, Record>,
}

impl Model {
    pub fn new<'a>(records: impl IntoIterator<Item = &'a Record>) -> Self {
        let mut model = Self::default();
        for record in records {
            match record {
                _ if model.dominates_record(record) => {}
                Record::Route(prefix, entry) => _ = model.entries.insert(*prefix, entry.clone()),
                Record::Boot(key, boot_record) => _ = model.boot_records.insert(*key, *boot_record),
                _ => _ = (model.origin_records).insert(record.get_key(), record.clone()),
            }
        }
        model
    }

    pub fn dominates_record(&self, record: &Record) -> bool {
        match record {
            Record::Route(prefix, entry) => self.entries.get(prefix) >= Some(entry),
            Record::Boot(key, boot_record) => self.boot_records.get(key) >= Some(boot_record),
            _ => self.origin_records.get(&record.get_key()) >= Some(record),
        }
    }

    pub fn to_records(&self) -> Vec<Record> {
        let routes = self
            .entries
            .iter()
            .map(|(prefix, entry)| Record::Route(*prefix, entry.clone()));
        routes
            .chain(
                self.boot_records
                    .iter()
                    .map(|(key, record)| Record::Boot(*key, *record)),
            )
            .chain(self.origin_records.values().cloned())
            .collect()
    }

    /// Returns the entries of all origins, by prefix and origin.
    pub fn list_entries(&self) -> Vec<(Prefix, u16, Entry)> {
        let mut entries =
            Vec::from_iter(self.to_records().into_iter().filter_map(Record::into_entry));
        entries.sort();
        entries
    }

    pub fn find_longest_match(&self, address: IpAddr) -> Option<(Prefix, Entry)> {
        self.entries
            .iter()
            .filter(|(prefix, entry)| entry.route.is_some() && prefix.contains_address(address))
            .max_by_key(|(prefix, _)| prefix.get_length())
            .map(|(prefix, entry)| (*prefix, entry.clone()))
    }
}

pub fn build_table(records: &[Record]) -> Table {
    records.iter().cloned().collect()
}

/// Returns one of three addresses with up to three bits flipped, so keys share long prefixes.
pub fn generate_address(rng: &mut SmallRng) -> IpAddr {
    let width = *[32, 128].choose(rng).unwrap();
    let base = *[0, u128::MAX, 0x2001_0db8_85a3_1234_5678_8a2e_0370_7334]
        .choose(rng)
        .unwrap();
    let bits =
        (0..rng.random_range(0..4)).fold(base, |bits, _| bits ^ 1 << rng.random_range(0..width));
    if width == 32 {
        Ipv4Addr::from_bits(bits as u32).into()
    } else {
        Ipv6Addr::from_bits(bits).into()
    }
}

pub fn generate_prefix(rng: &mut SmallRng) -> Prefix {
    let address = generate_address(rng);
    Prefix::new_truncated(
        address,
        rng.random_range(0..=Prefix::from(address).get_length()),
    )
    .unwrap()
}

/// Favors ties and the boundaries of the integer encoding.
fn generate_integer(rng: &mut SmallRng) -> u64 {
    let boundaries = [
        0,
        2,
        247,
        248,
        255,
        256,
        65_535,
        65_536,
        1 << 32,
        1 << 56,
        u64::MAX,
    ];
    if rng.random_bool(0.6) {
        1
    } else {
        *boundaries.choose(rng).unwrap()
    }
}

fn generate_id(rng: &mut SmallRng) -> u16 {
    *[0, 1, 1, 2, 255, 256, u16::MAX].choose(rng).unwrap()
}

fn generate_control_record(rng: &mut SmallRng) -> Record {
    let [epoch, version, operator_id] = std::array::from_fn(|_| generate_integer(rng));
    let (clock_ms, operator_id) = (version, operator_id as u32);
    let id = generate_id(rng) ^ rng.random_range(0..20);
    let replaced = DrainState::Replaced(generate_address(rng).into());
    let states = [DrainState::Undrained, DrainState::Drained, replaced];
    let drain = Drain {
        epoch,
        version,
        operator_id,
        state: *states.choose(rng).unwrap(),
    };
    let lease = Lease {
        epoch,
        clock_ms,
        operator_id,
    };
    match rng.random_range(0..4) {
        0 => Record::Lease(id, lease),
        1 => Record::Tick(id, Tick { epoch, clock_ms }),
        2 => Record::Drain(DrainTarget::Origin(id), drain),
        _ => Record::Drain(DrainTarget::NextHop(generate_address(rng).into()), drain),
    }
}

/// Whether a collection of the epochs below `minimum_epoch` keeps `record`.
pub fn is_kept(record: &Record, minimum_epoch: u64) -> bool {
    match record {
        Record::Route(_, entry) | Record::Candidate(_, _, entry) => {
            entry.route.is_some() || entry.epoch >= minimum_epoch
        }
        Record::Drain(_, drain) => {
            drain.state != DrainState::Undrained || drain.epoch >= minimum_epoch
        }
        Record::Boot(..) | Record::Lease(..) | Record::Tick(..) => true,
    }
}

pub fn generate_record(rng: &mut SmallRng) -> Record {
    let [epoch, version, operator_id, metric] = std::array::from_fn(|_| generate_integer(rng));
    if rng.random_bool(0.1) {
        let mut key = [*[0, 255].choose(rng).unwrap(); 32];
        key[*[0, 16, 31].choose(rng).unwrap()] ^= rng.random_range(0..40);
        let nonce = [rng.random_range(0..3); 16];
        return Record::Boot(
            key,
            BootRecord {
                height: Height::new(epoch, version, operator_id),
                nonce,
            },
        );
    }
    if rng.random_bool(0.1) {
        return generate_control_record(rng);
    }
    let next_hop_count = *[0, 0, 0, 1, 1, 2, 3, 7, 8].choose(rng).unwrap();
    let next_hops: Vec<_> = (0..next_hop_count).map(|_| generate_address(rng)).collect();
    let weight_count = rng.random_range(0..=next_hop_count) * usize::from(rng.random_bool(0.4));
    let weights = Vec::from_iter((0..weight_count).map(|_| *[1, 2, 255].choose(rng).unwrap()));
    let discard = next_hops.is_empty() && rng.random_bool(0.2);
    let route = Route::from_fields(&next_hops, &weights, discard, metric as u32)
        .or_else(|_| Route::new(&next_hops, metric as u32))
        .ok();
    let (prefix, origin_id) = match rng.random_range(0..10) {
        0..6 => (generate_prefix(rng), 0),
        // Enough candidates of one prefix to fill several leaves.
        6 => ("0.0.0.0/8".parse().unwrap(), rng.random_range(0..60)),
        _ => (generate_prefix(rng), generate_id(rng)),
    };
    Record::from_entry(
        prefix,
        origin_id,
        Entry {
            epoch,
            version,
            operator_id: operator_id as u32,
            route,
        },
    )
}

pub fn generate_records(seed: u64, record_count: usize) -> Vec<Record> {
    let mut rng = SmallRng::seed_from_u64(seed);
    (0..record_count)
        .map(|_| generate_record(&mut rng))
        .collect()
}

pub fn build_strategy<T: std::fmt::Debug>(
    generate_value: fn(&mut SmallRng) -> T,
) -> impl Strategy<Value = T> + Clone {
    any::<u64>()
        .no_shrink()
        .prop_map(move |seed| generate_value(&mut SmallRng::seed_from_u64(seed)))
}

/// Covers empty tables, tables near the size of a leaf, and deep tries.
pub fn build_records_strategy() -> impl Strategy<Value = Vec<Record>> {
    let record = build_strategy(generate_record);
    prop_oneof![1 => vec(record.clone(), 0..3), 2 => vec(record.clone(), 0..70), 5 => vec(record, 0..1200)]
}

pub fn build_announcement(prefix: Prefix, version: u64) -> Record {
    let route = Route::new(&[IpAddr::from([192, 0, 2, 1])], 10).ok();
    Record::Route(
        prefix,
        Entry {
            epoch: 1,
            version,
            operator_id: 7,
            route,
        },
    )
}

/// Returns each truncation of `bytes`, an extension, and two changes of each byte.
pub fn iter_corruptions(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let changes = (0..bytes.len()).flat_map(move |index| {
        [1 << (index % 8), 255].map(|mask| {
            let mut bytes = bytes.to_vec();
            bytes[index] ^= mask;
            bytes
        })
    });
    (0..bytes.len())
        .map(|size| bytes[..size].to_vec())
        .chain([[bytes, &[0]].concat()])
        .chain(changes)
}
