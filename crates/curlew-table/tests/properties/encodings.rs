use std::net::IpAddr;

use curlew_table::{Delta, Entry, Error, KeyRange, Prefix, Record, Route};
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
    fn prefix_text_round_trips(prefix in build_strategy(generate_prefix)) {
        prop_assert_eq!(prefix.to_string().parse(), Ok(prefix));
    }
}

#[test]
fn corrupt_delta_is_refused_or_valid() {
    let delta = Delta::from_iter(generate_records(1, 60));
    for bytes in iter_corruptions(&delta.encode()) {
        if let Ok(decoded) = Delta::decode(&bytes, 100) {
            assert_eq!(decoded.iter().collect::<Delta>(), decoded);
        }
    }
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
