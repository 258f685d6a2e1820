//! The cases in which Ed25519 verifiers differ unless they follow ZIP 215.

use coreguard_coding::run_with_threads;
use coreguard_protocol::{
    Signature, SignedMessage, codec, hex::parse_hex, is_weak_key, verify_signatures,
};

use crate::fixture::get_key;

/// Points of order 1, 2 and 4, then non-canonical encodings of orders 1, 1 and 4.
const SMALL_ORDER_POINTS: [&str; 6] = [
    "0x0100000000000000000000000000000000000000000000000000000000000000",
    "0xecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0x0000000000000000000000000000000000000000000000000000000000000000",
    "0x0100000000000000000000000000000000000000000000000000000000000080",
    "0xeeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "0xedffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];
/// The order of the base point: a non-canonical encoding of the scalar zero.
const GROUP_ORDER: &str = "0xedd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010";

#[test]
fn single_and_batch_verification_agree_on_small_order_points_and_unreduced_scalars() {
    let (key, message) = (get_key(0u32), b"message".to_vec());
    let ordinary = SignedMessage { signer: key.public(), signature: key.sign(&message), message };
    assert!(!is_weak_key(ordinary.signer));
    let points = SMALL_ORDER_POINTS.map(|text| parse_hex::<[u8; 32]>(text).unwrap());
    let scalars = [([0; 32], true), (parse_hex(GROUP_ORDER).unwrap(), false)];
    for signer in points.map(Into::into) {
        assert!(is_weak_key(signer));
        for commitment in points {
            for (scalar, expected) in scalars {
                let signature: Signature = codec::decode(&[commitment, scalar].concat()).unwrap();
                let claim = SignedMessage { signer, signature, ..ordinary.clone() };
                assert_eq!(claim.is_valid(), expected);
                assert_eq!(verify_signatures(&[ordinary.clone(), claim]), [true, expected]);
            }
        }
    }
}

#[test]
fn threads_find_exactly_the_invalid_signatures() {
    let expected: Vec<bool> = (0..20).map(|index| index != 0 && index != 13).collect();
    let claims: Vec<_> = ((0u32..).zip(&expected))
        .map(|(index, &is_valid)| {
            let (key, message) = (get_key(index), vec![is_valid.into()]);
            SignedMessage { signer: key.public(), signature: key.sign(&[1]), message }
        })
        .collect();
    for thread_count in [1, 3, 32] {
        assert_eq!(run_with_threads(thread_count, || verify_signatures(&claims)), expected);
    }
}
