//! Edge cases of Ed25519 encodings.

/// The eight points of small order, up to the sign bit, then non-canonical encodings of some.
const SMALL_ORDER_POINTS: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
    "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];
/// A non-canonical encoding of the scalar 0.
pub const GROUP_ORDER: &str = "edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

pub fn iter_small_order_encodings() -> impl Iterator<Item = [u8; 32]> {
    SMALL_ORDER_POINTS.into_iter().flat_map(|text| {
        [0, 0x80].map(|sign_bit| {
            let mut point: [u8; 32] = hex::FromHex::from_hex(text).unwrap();
            point[31] |= sign_bit;
            point
        })
    })
}
