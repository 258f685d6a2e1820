//! A gateway's commitment, a follower's cursor and an announced address survive a round trip.
#![no_main]

use coreguard_client::{Cursor, PackageFilter};
use coreguard_coding::hash_many;
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Hash, HostPort};

use self::commitment::Commitment;

#[path = "../../crates/cli/src/gateway/commitment.rs"]
#[allow(dead_code, reason = "the target uses a part of this private module")]
mod commitment;

/// Parses `data` as text, as the bytes of a commitment, and as a cursor without its checksum.
fn check(data: &[u8]) {
    let network = FIXTURE.schedule.network();
    let checksum = hash_many(&[data.get(1..).unwrap_or_default()])[0];
    let texts = [
        String::from_utf8_lossy(data).into(),
        hex::encode(data),
        format!("0x{}{}", hex::encode(data), hex::encode(checksum)),
    ];
    for text in texts {
        if let Ok(commitment) = Commitment::parse(&text, network) {
            let encoded = hex::encode(commitment.to_bytes(network));
            assert!(text.to_lowercase().ends_with(&encoded));
        }
        if let Ok(cursor) = text.parse::<Cursor>() {
            assert!(text.to_lowercase().contains(&cursor.to_string()[2..]));
        }
        if let Ok(address) = text.parse::<HostPort>() {
            assert_ne!(address.get_port(), 0);
            assert_eq!(address.to_string().parse(), Ok(address));
        }
    }
}

fn build_seeds() -> Vec<Vec<u8>> {
    let network = FIXTURE.schedule.network();
    let commitment =
        Commitment { input_len: 1, segments_root: [1; 32].into(), input_hash: [2; 32] };
    let filter = PackageFilter { cores: [0, 1].into(), builder: None };
    let cursor = hex::decode(&Cursor::new(network, filter, 1).to_string()[2..]).unwrap();
    vec![
        commitment.to_bytes(network),
        cursor[..cursor.len() - size_of::<Hash>()].to_vec(),
        b"validator.example.com:9000".to_vec(),
        b"[2001:db8::1]:9000".to_vec(),
    ]
}

define_target!(check, build_seeds);
