//! Only the genuine proof verifies. The input is a selector, a shard or segment index, and a proof.
#![no_main]

use bytes::Bytes;
use coreguard_coding::{
    ProofPage, SEGMENT_LEN, SegmentClaim, Shard, justify_bundle_shard, justify_segment_shards,
    verify_bundle_shard, verify_segment_shard, verify_segments,
};
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, codec::Encode};

const SHARD_INDEX: u16 = 4;
const SEGMENT_INDEX: u16 = 1;

/// Returns the index and the proof that verify for each selector.
fn list_genuine_proofs() -> [(u16, Vec<u8>); 4] {
    let commitment = FIXTURE.receipt.guarantee().get_commitment(FIXTURE.schedule.parameters());
    let shard = FIXTURE.package.shards.get_shard(SHARD_INDEX).unwrap();
    let (digest, path) = (shard.verify(&commitment, SHARD_INDEX).unwrap(), &shard.justification);
    let segment_paths = justify_segment_shards(
        commitment.code,
        path,
        &digest,
        &shard.segment_shards,
        &[SEGMENT_INDEX],
    );
    [
        (SHARD_INDEX, path.to_vec()),
        (SHARD_INDEX, justify_bundle_shard(path, &digest).to_vec()),
        (SEGMENT_INDEX, segment_paths.unwrap().concat()),
        (SEGMENT_INDEX, FIXTURE.package.exports.get_proof(SEGMENT_INDEX.into()).unwrap().concat()),
    ]
}

fn check(data: &[u8]) {
    let &[selector, low, high, ref proof @ ..] = data else { return };
    let (index, package) = (u16::from_le_bytes([low, high]), &FIXTURE.package);
    let commitment = FIXTURE.receipt.guarantee().get_commitment(FIXTURE.schedule.parameters());
    let shard = package.shards.get_shard(SHARD_INDEX).unwrap();
    let is_valid = match selector {
        0 => Shard { justification: Bytes::copy_from_slice(proof), ..shard }
            .verify(&commitment, index)
            .is_ok(),
        1 => verify_bundle_shard(&commitment, index, &shard.bundle_shard, proof).is_ok(),
        2 => {
            let mut segment_shards =
                shard.segment_shards.chunks(commitment.code.segment_shard_len());
            let segment_shard = segment_shards.nth(SEGMENT_INDEX.into()).unwrap();
            verify_segment_shard(&commitment, SHARD_INDEX, index, segment_shard, proof).is_ok()
        }
        3 => {
            let ((proof, remainder), root) = (proof.as_chunks(), package.exports.root());
            let segment = &package.exports.get_segment(SEGMENT_INDEX.into()).unwrap();
            verify_segments(&[SegmentClaim { root, index, segment, proof }])[0]
                && remainder.is_empty()
        }
        _ => {
            let mut page = proof.to_vec();
            page.resize(SEGMENT_LEN, 0);
            _ = ProofPage::parse(&page).map(|page| page.get_proof(index.into()));
            return;
        }
    };
    assert_eq!(is_valid, list_genuine_proofs()[usize::from(selector)] == (index, proof.to_vec()));
}

fn build_seeds() -> Vec<Vec<u8>> {
    let encode =
        |(selector, (index, proof)): (u8, (u16, _))| [(selector, index).encode(), proof].concat();
    (0..).zip(list_genuine_proofs()).map(encode).collect()
}

define_target!(check, build_seeds);
