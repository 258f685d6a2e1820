//! The network ID, slot and shard arithmetic, and small encodings.

use std::time::Duration;

use coreguard_protocol::{
    ChainView, Network, Parameters, Reason, Refusal, Seed,
    codec::{self, DecodeError},
};

use crate::fixture::*;

#[test]
fn network_id_depends_on_content_not_on_formatting() {
    let network = build_schedule().network().clone();
    let saved_on_windows = format!("\u{feff}{}", network.to_json().replace('\n', "\r\n"));
    assert_eq!(Network::from_json(&saved_on_windows).unwrap().id(), network.id());
    let edited = network.to_json().replace("\"slot_ms\": 6000", "\"slot_ms\": 5000");
    assert_ne!(Network::from_json(&edited).unwrap().id(), network.id());
    let invalid = network.to_json().replace("\"validator_count\": 12", "\"validator_count\": 13");
    assert!(
        Network::from_json(&invalid).unwrap_err().to_string().contains("validator_count is 13")
    );
}

#[test]
fn every_network_size_assigns_each_shard_to_one_validator() {
    for validator_count in (6..=1_023).step_by(3) {
        let parameters = Parameters::new(validator_count, Duration::ZERO);
        assert!(
            parameters.recovery_threshold() + usize::from(validator_count) / 3
                <= parameters.quorum()
        );
        let core = parameters.core_count() - 1;
        for validator in 0..validator_count {
            assert_eq!(
                parameters.get_shard_holder(core, parameters.get_shard_index(core, validator)),
                validator
            );
        }
    }
}

#[test]
fn retention_counts_from_the_end_of_the_signing_window() {
    let parameters = Parameters { retention_slots: 100, ..Parameters::new(6, Duration::ZERO) };
    assert_eq!(parameters.get_signing_window(5), 5..17);
    assert_eq!(parameters.get_expiry_slot(5), 117);
    assert_eq!(parameters.get_oldest_retained_anchor(116), 5);
    assert_eq!(parameters.get_oldest_retained_anchor(117), 6);
}

#[test]
fn rotation_ends_with_its_epoch() {
    let parameters =
        Parameters { epoch_slots: 10, rotation_slots: 4, ..Parameters::new(6, Duration::ZERO) };
    assert_eq!([7, 9, 10].map(|slot| parameters.get_rotation(slot)), [4..8, 8..10, 10..14]);
}

#[test]
fn non_canonical_length_is_rejected() {
    assert_eq!(codec::decode::<Vec<u8>>(&[1, 7]).unwrap(), [7]);
    assert!(matches!(codec::decode::<Vec<u8>>(&[0x80, 1, 7]), Err(DecodeError::NonCanonical)));
    assert!(matches!(codec::decode::<Vec<u8>>(&[1, 7, 0]), Err(DecodeError::TrailingBytes(1))));
}

#[test]
fn refusal_survives_a_stream_reset() {
    let refusal = Reason::RateLimited.retry_after(Duration::from_millis(2_999));
    assert_eq!(refusal.to_stream_code(), 3_000 << 8 | 24);
    assert_eq!(Refusal::from_stream_code(refusal.to_stream_code()), Some(refusal));
    assert_eq!(Refusal::from_stream_code(0), None);
}

#[test]
fn key_file_round_trips_and_errors_do_not_quote_it() {
    let seed = Seed::from([0xab; 32]);
    assert_eq!(seed.to_key_file().parse::<Seed>().unwrap(), seed);
    let error = seed.to_key_file()[..62].parse::<Seed>().unwrap_err();
    assert_eq!(error.to_string(), "expected 64 hexadecimal digits, found 60");
    assert!(!format!("{seed:?}").contains("ab"));
}

#[test]
fn parent_holders_are_those_of_earlier_releases() {
    let parameters = Parameters::new(1_023, Duration::ZERO);
    let hash: [u8; 32] = std::array::from_fn(|index| 7 * index as u8);
    let expected = [638, 645, 716, 787, 858, 929, 1000, 0, 70, 141, 212, 283, 354, 425, 496, 567];
    assert_eq!(parameters.list_parent_holders(hash.into()), expected);
}
