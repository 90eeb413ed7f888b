use std::net::IpAddr;

use curlew_table::{Delta, Entry, Error, Hash, KeyRange, NextHop, Prefix, Record, Route, Table};
use proptest::prelude::*;

use crate::model::*;

proptest! {
    #[test]
    fn encodings_round_trip(records in build_records_strategy()) {
        prop_assert_eq!(&borsh::from_slice::<Vec<Record>>(&borsh::to_vec(&records)?)?, &records);
        let delta = Delta::from_iter(records);
        prop_assert_eq!(&Delta::decode(&delta.encode(), delta.len())?, &delta);
        prop_assert!(delta.is_empty() || Delta::decode(&delta.encode(), delta.len() - 1).is_err());
    }

    #[test]
    fn compute_root_of_join_without_building_it(left in build_records_strategy(), right in build_records_strategy()) {
        let (table, delta) = (Table::from_iter(left), Delta::from_iter(right));
        prop_assert_eq!(table.compute_joined_root(&delta.encode())?, table.join_delta(&delta).get_root());
    }

    #[test]
    fn prefix_text_round_trips(prefix in build_strategy(generate_prefix)) {
        prop_assert_eq!(prefix.to_string().parse(), Ok(prefix));
    }
}

#[test]
fn corrupt_delta_is_refused_or_valid() {
    let delta = Delta::from_iter(generate_records(1, 60));
    for bytes in iter_corruptions(&delta.encode()) {
        let root = Table::default().compute_joined_root(&bytes).ok();
        if let Ok(decoded) = Delta::decode(&bytes, 100) {
            assert!(
                root.is_none_or(|root| root == Table::default().join_delta(&decoded).get_root())
            );
            assert_eq!(decoded.iter().collect::<Delta>(), decoded);
        }
    }
}

#[test]
fn join_large_delta_only_with_its_root() {
    let table = Table::from_iter(generate_records(1, 20_000));
    let delta = Delta::from_iter(generate_records(2, 20_000).into_iter().chain(
        (0..120_000_u32).map(|index| {
            let route = Route::new(&[IpAddr::from([1; 16]); 8], 0).ok();
            let entry = Entry {
                epoch: 1,
                version: (index % 1000).into(),
                operator_id: 1,
                route,
            };
            Record::Route(IpAddr::from(index.to_be_bytes()).into(), entry)
        }),
    ));
    assert!(delta.get_memory_bytes() > 16 << 20);
    let (bytes, joined) = (delta.encode(), table.join_delta(&delta));
    assert!(table.join_delta_with_root(&bytes, joined.get_root()) == Ok((joined, delta)));
    assert!(matches!(
        table.join_delta_with_root(&bytes, table.get_root()),
        Err(Error::JoinMismatch { .. })
    ));
}

#[test]
fn compute_root_of_delta_whose_records_use_much_earlier_fields() {
    let delta = Delta::from_iter((0..600_000_u32).map(|index| {
        let next_hop = IpAddr::from([192, 0, 2, (index / 300_000 + index % 3) as u8]);
        let entry = Entry {
            epoch: 1,
            version: u64::from(index).pow(2) % 400_009,
            operator_id: 1,
            route: Route::new(&[next_hop], 0).ok(),
        };
        Record::Route(IpAddr::from(index.to_be_bytes()).into(), entry)
    }));
    let root = Table::default().join_delta(&delta).get_root();
    assert_eq!(
        Table::default().compute_joined_root(&delta.encode()),
        Ok(root)
    );
}

#[test]
fn refuse_decompression_bombs() {
    let frame = zstd::encode_all(&vec![0; 16 << 20][..], 1).unwrap();
    // Version 1, one record, nine column sizes.
    let understated = [&[1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1], frame.as_slice()].concat();
    let error = Delta::decode(&understated, usize::MAX).unwrap_err();
    assert_eq!(
        error.to_string(),
        "encoded trailing_byte_count is 1, expected 0"
    );
    let oversized = [
        &[1, 1, 251, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0],
        frame.as_slice(),
    ]
    .concat();
    assert!(matches!(
        Delta::decode(&oversized, usize::MAX),
        Err(Error::LimitExceeded { .. })
    ));
}

#[test]
fn limit_decoded_size_of_records_and_columns() {
    let entry = Entry {
        epoch: 1,
        version: 1,
        operator_id: 1,
        route: Route::new(&[IpAddr::from([1; 16]); 8], 0).ok(),
    };
    let delta: Delta = (0..10_000_u32)
        .map(|index| Record::Route(IpAddr::from(index.to_be_bytes()).into(), entry.clone()))
        .collect();
    let (bytes, size) = (delta.encode(), delta.get_memory_bytes());
    assert!(size > 1000 * bytes.len());
    assert_eq!(Delta::decode_within(&bytes, usize::MAX, size), Ok(delta));
    // 1,048,576 records, a column of 16 MiB, and no frame: the sizes alone are refused.
    let large_column = [1, 250, 16, 0, 0, 251, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    let max_bytes = size - 1;
    for bytes in [&bytes[..], &large_column] {
        let result = Delta::decode_within(bytes, usize::MAX, max_bytes);
        assert_eq!(result, Err(Error::DeltaTooLarge { max_bytes }));
    }
}

#[test]
fn refuse_invalid_values() {
    for text in [
        "",
        "10.0.0.0",
        "10.0.0.0/33",
        "10.0.0.0/+8",
        "::/129",
        "::1/64",
        "10.0.0/8",
    ] {
        assert!(text.parse::<Prefix>().is_err(), "{text}");
    }
    let error = "10.0.0.1/8".parse::<Prefix>().unwrap_err();
    assert_eq!(
        error.to_string(),
        "prefix 10.0.0.1/8 has host bits set, expected 10.0.0.0/8"
    );

    let address = IpAddr::from([10, 0, 0, 1]);
    assert!(borsh::from_slice::<Prefix>(&borsh::to_vec(&(address, 8u8)).unwrap()).is_err());
    for next_hop_count in [0, 9] {
        let bytes = borsh::to_vec(&(vec![address; next_hop_count], 0u32)).unwrap();
        assert!(borsh::from_slice::<Route>(&bytes).is_err());
    }
    assert!(borsh::from_slice::<KeyRange>(&[7; 66]).is_err());
}

fn parse_route(next_hops: &str) -> Result<Route, Error> {
    let next_hops: Result<Vec<NextHop>, _> = next_hops.split(',').map(str::parse).collect();
    Route::from_next_hops(&next_hops?, 10)
}

#[test]
fn match_documented_records_of_each_route_type() {
    let routes = [
        (
            parse_route("192.0.2.1").unwrap(),
            "12000a0000001001f903e80702c00002010a",
        ),
        (Route::new_discard(10), "10000a0000001001f903e807f902010a"),
        (
            parse_route("192.0.2.1@3,192.0.2.2@1,192.0.2.3").unwrap(),
            "1f000a0000001001f903e807f90208c0000201c0000202c00002030301000a",
        ),
    ];
    for (route, expected) in routes {
        let entry = Entry {
            epoch: 1,
            version: 1000,
            operator_id: 7,
            route: Some(route),
        };
        let table = build_table(&[Record::Route("10.0.0.0/16".parse().unwrap(), entry)]);
        assert_eq!(
            table.get_root(),
            Hash::compute(&hex::decode(expected).unwrap())
        );
        assert!(include_str!("../../../../docs/table-format.md").contains(expected));
    }
}

#[test]
fn keep_borsh_bytes_of_unweighted_route() {
    let route = parse_route("192.0.2.1,2001:db8::1").unwrap();
    let expected = borsh::to_vec(&(route.get_next_hops(), 10u32)).unwrap();
    assert_eq!(borsh::to_vec(&route).unwrap(), expected);
}

#[test]
fn refuse_invalid_weights() {
    for (next_hops, expected) in [
        ("192.0.2.1@0", "from 1 to 255"),
        ("192.0.2.1@256", "from 1 to 255"),
        ("192.0.2.1@", "from 1 to 255"),
        ("192.0.2.1,192.0.2.2@1", "weighted next hops first"),
        ("192.0.2.1@1,::ffff:192.0.2.1@2", "two weights"),
    ] {
        let message = parse_route(next_hops).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
