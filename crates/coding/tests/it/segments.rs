//! Import proofs and proof pages.

use bytes::Bytes;
use coreguard_coding::{
    Error, Exports, ProofPage, SEGMENT_LEN, SEGMENTS_PER_PAGE, SegmentClaim, count_proof_pages,
    get_segment_proof_len, verify_segments,
};
use rand::Rng;
use rand::seq::SliceRandom;

use crate::reference::{create_proof_pages, hash_parts};
use crate::support::{generate_bytes, generate_exports, run_on_each_level};

#[test]
fn proof_pages_give_the_proofs_of_their_exports() {
    run_on_each_level(1, |rng| {
        for count in [1, 2, 3, 33, 63, 64, 65, 128, 129, 300] {
            let exports = generate_exports(rng, count);
            let segments: Vec<_> = (0..).map_while(|index| exports.get_segment(index)).collect();
            let proofs: Vec<_> = (0..).map_while(|index| exports.get_proof(index)).collect();
            assert_eq!((segments.len(), proofs.len()), (count, count));
            assert!(proofs.iter().all(|proof| proof.len() == get_segment_proof_len(count)));

            let leaves: Vec<_> =
                segments.iter().map(|segment| hash_parts(&[b"leaf", segment])).collect();
            let pages = create_proof_pages(&leaves);
            assert_eq!(pages.len(), count_proof_pages(count) * SEGMENT_LEN);
            for (page, expected) in pages.chunks(SEGMENT_LEN).zip(proofs.chunks(SEGMENTS_PER_PAGE))
            {
                let page = ProofPage::parse(page).unwrap();
                assert_eq!(
                    Vec::from_iter((0..).map_while(|index| page.get_proof(index))),
                    expected
                );
            }
        }
    });
}

#[test]
fn a_mixed_batch_accepts_exactly_the_valid_claims() {
    run_on_each_level(2, |rng| {
        let mut cases = Vec::new();
        for count in [1, 2, 5, 64, 130] {
            let exports = generate_exports(rng, count);
            for index in 0..count {
                let (segment, proof) = (
                    exports.get_segment(index).unwrap().to_vec(),
                    exports.get_proof(index).unwrap(),
                );
                let mut add_case = |index: usize, segment: &[u8], proof: &[[u8; 32]], is_valid| {
                    cases.push((
                        exports.root(),
                        index as u16,
                        segment.to_vec(),
                        proof.to_vec(),
                        is_valid,
                    ));
                };
                add_case(index, &segment, &proof, true);
                for other_index in [index ^ 1, index + (1 << proof.len()), 0xffff] {
                    add_case(other_index, &segment, &proof, false);
                }
                let mut altered = segment.clone();
                altered[rng.random_range(0..SEGMENT_LEN)] ^= 1;
                for segment in [&altered, &segment[1..], &[&segment[..], &[0]].concat(), &[]] {
                    add_case(index, segment, &proof, false);
                }
                for extension_len in [1, 16, 64] {
                    add_case(
                        index,
                        &segment,
                        &[vec![[0; 32]; extension_len], proof.clone()].concat(),
                        false,
                    );
                }
                for position in 0..proof.len() {
                    let mut altered = proof.clone();
                    altered[position][rng.random_range(0..32)] ^= 1;
                    for proof in [&altered, &proof[..position], &proof[position + 1..]] {
                        add_case(index, &segment, proof, false);
                    }
                }
            }
        }
        cases.shuffle(rng);
        let claims: Vec<_> = cases
            .iter()
            .map(|(root, index, segment, proof, _)| SegmentClaim {
                root: *root,
                index: *index,
                segment,
                proof,
            })
            .collect();
        assert_eq!(verify_segments(&claims), Vec::from_iter(cases.iter().map(|case| case.4)));
    });
}

#[test]
fn proof_page_lengths_are_checked() {
    run_on_each_level(3, |rng| {
        let mut page = generate_bytes(rng, SEGMENT_LEN).to_vec();
        for path_len in 0..=255 {
            for leaf_count in [0, 1, 64, 65, 255] {
                page[0] = path_len;
                if let Some(byte) = page.get_mut(1 + 32 * usize::from(path_len)) {
                    *byte = leaf_count;
                }
                let is_valid = path_len <= 9 && (1..=64).contains(&leaf_count);
                assert_eq!(ProofPage::parse(&page).is_ok(), is_valid, "{path_len}, {leaf_count}");
            }
        }
        assert!(matches!(ProofPage::parse(&[]), Err(Error::LengthMismatch { actual: 0, .. })));
    });
}

#[test]
fn export_lengths_are_checked() {
    let create_exports = |len| Exports::new(Bytes::from(vec![0; len])).unwrap_err();
    assert_eq!(
        create_exports(4105),
        Error::LengthNotMultiple { field: "exports", actual: 4105, unit: SEGMENT_LEN }
    );
    assert_eq!(
        create_exports(32769 * SEGMENT_LEN),
        Error::TooManyExports { actual: 32769, limit: 32768 }
    );
}
