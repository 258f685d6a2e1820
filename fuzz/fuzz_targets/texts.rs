//! A gateway's commitment, a follower's cursors and an announced address survive a round trip.
#![no_main]

use coreguard_client::{Cursor, LedgerCursor, PackageFilter};
use coreguard_coding::hash_many;
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Hash, HostPort};

use self::commitment::{CertifiedCommitment, Commitment, ContentCommitment};

#[path = "../../crates/gateway/src/commitment.rs"]
#[allow(dead_code, reason = "the target uses a part of this private module")]
mod commitment;

/// Parses `data` as text, and as a commitment and a cursor with and without their checksums.
fn check(data: &[u8]) {
    let network = FIXTURE.schedule.network();
    let checksummed = [data, &blake3::hash(data).as_bytes()[..8]].concat();
    for bytes in [data, &checksummed] {
        if let Ok(commitment) = Commitment::from_bytes(bytes, network) {
            assert_eq!(commitment.to_bytes(network), bytes);
        }
    }
    let checksum = hash_many(&[data.get(1..).unwrap_or_default()])[0];
    let texts = [
        String::from_utf8_lossy(data).into(),
        hex::encode(data),
        format!("0x{}{}", hex::encode(data), hex::encode(checksum)),
    ];
    for text in texts {
        if let Ok(cursor) = text.parse::<Cursor>() {
            assert!(text.to_lowercase().contains(&cursor.to_string()[2..]));
        }
        if let Ok(cursor) = text.parse::<LedgerCursor>() {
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
    let segments_root = [1; 32].into();
    let content = ContentCommitment { input_len: 1, segments_root, input_hash: [2; 32] };
    let certified =
        CertifiedCommitment { core: 1, event_index: 2, segments_root, offset: 3, input_len: 4 };
    let certified = Commitment::Certified(certified).to_bytes(network);
    let filter = PackageFilter { cores: [0, 1].into(), builder: None };
    let strip_checksum =
        |text: String| hex::decode(&text[2..text.len() - 2 * size_of::<Hash>()]).unwrap();
    vec![
        Commitment::Content(content).to_bytes(network),
        certified[..certified.len() - 8].to_vec(),
        strip_checksum(Cursor::new(network, filter.clone(), 1).to_string()),
        strip_checksum(LedgerCursor::new(network, filter, 1).to_string()),
        b"validator.example.com:9000".to_vec(),
        b"[2001:db8::1]:9000".to_vec(),
    ]
}

define_target!(check, build_seeds);
