//! CE 137, 138 and 140 justifications: valid ones verify, and every corruption is an error.

use bytes::Bytes;
use coreguard_coding::{
    Commitment, Error, HashedBundleShard, Shard, ShardClaim, ShardDigest, count_proof_pages,
    justify_bundle_shard, justify_segment_shards, verify_bundle_shard, verify_segment_shard,
    verify_shards,
};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use crate::support::{
    create_code, encode_package, generate_bytes, generate_exports, run_on_each_level,
};

struct Fixture {
    commitment: Commitment,
    index: u16,
    shard: Shard,
    digest: ShardDigest,
}

/// Runs `test` on the first, the last and a random shard of packages with different tree shapes.
fn run_on_each_fixture(seed: u64, test: impl Fn(&mut ChaCha8Rng, &Fixture)) {
    run_on_each_level(seed, |rng| {
        for (shard_count, export_count) in
            [(6, 0), (9, 1), (24, 2), (342, 7), (1023, 0), (1023, 65)]
        {
            // Every shard differs from the others, unlike the zero padding of a short bundle.
            let code = create_code(shard_count);
            let bundle = generate_bytes(rng, 16 * code.recovery_threshold());
            let (package, commitment) =
                encode_package(code, &bundle, &generate_exports(rng, export_count));
            for index in [0, shard_count - 1, rng.random_range(0..shard_count)] {
                let index = index as u16;
                let shard = package.get_shard(index).unwrap();
                let digest = shard.verify(&commitment, index).unwrap();
                test(rng, &Fixture { commitment, index, shard, digest });
            }
        }
    });
}

/// Returns altered, truncated and extended copies of `data`, covering its first 1,000 positions.
fn list_corruptions(rng: &mut ChaCha8Rng, data: &[u8]) -> Vec<Bytes> {
    let mut corruptions = Vec::new();
    for position in (0..data.len().min(1000)).chain(data.len().checked_sub(1)) {
        let mut altered = data.to_vec();
        altered[position] ^= 1 << rng.random_range(0..8);
        corruptions.extend([altered, data[..position].to_vec(), data[position + 1..].to_vec()]);
    }
    for extension_len in [1, 2, 12, 13, 33, 65] {
        let extension = vec![0; extension_len];
        corruptions.extend([[data, &extension].concat(), [&extension, data].concat()]);
    }
    corruptions.into_iter().map(Bytes::from).collect()
}

/// Returns every index from 0 to `count` except `index`, and the largest index.
fn list_other_indices(index: u16, count: usize) -> impl Iterator<Item = u16> {
    (0..=count as u16).chain([u16::MAX]).filter(move |&other| other != index)
}

#[test]
fn corrupt_shards_are_rejected() {
    run_on_each_fixture(1, |rng, Fixture { commitment, index, shard, .. }| {
        let fields: [fn(&mut Shard) -> &mut Bytes; 3] = [
            |shard| &mut shard.bundle_shard,
            |shard| &mut shard.segment_shards,
            |shard| &mut shard.justification,
        ];
        for get_field in fields {
            let mut corrupt = shard.clone();
            for corruption in list_corruptions(rng, &get_field(&mut corrupt).clone()) {
                *get_field(&mut corrupt) = corruption;
                assert!(corrupt.verify(commitment, *index).is_err(), "{corrupt:?}");
            }
        }
        for other_index in list_other_indices(*index, commitment.code.shard_count()) {
            assert!(shard.verify(commitment, other_index).is_err(), "index {other_index}");
        }
        for other in [
            Commitment { bundle_len: commitment.bundle_len + 1, ..*commitment },
            Commitment { bundle_len: usize::MAX, ..*commitment },
            Commitment { export_count: commitment.export_count + 1, ..*commitment },
            Commitment { export_count: usize::MAX, ..*commitment },
        ] {
            assert!(matches!(shard.verify(&other, *index), Err(Error::LengthMismatch { .. })));
        }
    });
}

#[test]
fn a_batch_gives_each_shard_its_own_result() {
    run_on_each_fixture(5, |rng, Fixture { commitment, index, shard, digest }| {
        let mut shards = vec![shard.clone(); 40];
        for shard in shards.iter_mut().step_by(2) {
            let fields =
                [&mut shard.bundle_shard, &mut shard.segment_shards, &mut shard.justification];
            let field = fields.into_iter().choose(rng).unwrap();
            *field = list_corruptions(rng, field).into_iter().choose(rng).unwrap();
        }
        // A corrupt bundle shard must not inherit the hash of the intact one.
        let hashed = HashedBundleShard::new(shard.bundle_shard.clone());
        let to_claim = |shard| ShardClaim {
            commitment: *commitment,
            index: *index,
            shard,
            hashed: rng.random_bool(0.5).then_some(&hashed),
        };
        let results = verify_shards(&Vec::from_iter(shards.iter().map(to_claim)));
        assert!(results.into_iter().map(Result::ok).eq([None, Some(*digest)].repeat(20)));
    });
}

#[test]
fn a_batch_of_several_tree_shapes_keeps_the_order_of_its_claims() {
    run_on_each_level(6, |rng| {
        // The segment shards of the first two have equal lengths, with leaves of 36 and 12 bytes.
        let packages = [(342, 19), (1023, 59), (1023, 65), (1023, 65), (1023, 0), (9, 1)].map(
            |(shard_count, export_count)| {
                let (bundle, exports) =
                    (generate_bytes(rng, 6000), generate_exports(rng, export_count));
                encode_package(create_code(shard_count), &bundle, &exports)
            },
        );
        let shards = Vec::from_iter((0..9).flat_map(|index| {
            packages.iter().map(move |(package, commitment)| {
                (*commitment, index, package.get_shard(index).unwrap())
            })
        }));
        assert_eq!(shards[0].2.segment_shards.len(), shards[1].2.segment_shards.len());
        let claims = Vec::from_iter(shards.iter().map(|&(commitment, index, ref shard)| {
            ShardClaim { commitment, index, shard, hashed: None }
        }));
        let expected = claims.iter().map(|claim| claim.shard.compute_digest(claim.commitment.code));
        assert!(verify_shards(&claims).into_iter().map(Result::unwrap).eq(expected));
    });
}

#[test]
fn only_valid_bundle_shards_verify() {
    run_on_each_fixture(2, |rng, Fixture { commitment, index, shard, digest }| {
        let (data, justification) =
            (&shard.bundle_shard, justify_bundle_shard(&shard.justification, digest));
        assert_eq!(
            justification,
            [&shard.justification[..], &[0], &digest.segment_shards_root].concat()
        );
        assert_eq!(verify_bundle_shard(commitment, *index, data, &justification), Ok(*digest));
        for corruption in list_corruptions(rng, data) {
            assert!(verify_bundle_shard(commitment, *index, &corruption, &justification).is_err());
        }
        for corruption in list_corruptions(rng, &justification) {
            assert!(verify_bundle_shard(commitment, *index, data, &corruption).is_err());
        }
        for other_index in list_other_indices(*index, commitment.code.shard_count()) {
            assert!(verify_bundle_shard(commitment, other_index, data, &justification).is_err());
        }
    });
}

#[test]
fn only_valid_segment_shards_verify() {
    run_on_each_fixture(3, |rng, Fixture { commitment, index, shard, digest }| {
        let (code, export_count) = (commitment.code, commitment.export_count);
        let segment_count = export_count + count_proof_pages(export_count);
        let justify = |indices: &[u16]| {
            justify_segment_shards(
                code,
                &shard.justification,
                digest,
                &shard.segment_shards,
                indices,
            )
        };
        let past_end = segment_count as u16;
        assert_eq!(
            justify(&[past_end]),
            Err(Error::SegmentIndexOutOfRange { index: past_end, segment_count })
        );
        let justifications = justify(&Vec::from_iter(0..past_end)).unwrap();
        assert_eq!(justifications.len(), segment_count);
        let segment_shards: Vec<_> =
            shard.segment_shards.chunks(code.segment_shard_len()).collect();
        for (segment, (data, justification)) in
            (0..).zip(segment_shards.iter().zip(&justifications))
        {
            assert_eq!(
                verify_segment_shard(commitment, *index, segment, data, justification),
                Ok(())
            );
        }
        if export_count == 0 {
            return;
        }

        let segment = rng.random_range(0..export_count);
        let (data, justification, segment) =
            (segment_shards[segment], &justifications[segment], segment as u16);
        let is_valid = |index, segment, data: &[u8], justification: &[u8]| {
            verify_segment_shard(commitment, index, segment, data, justification).is_ok()
        };
        for corruption in list_corruptions(rng, data) {
            assert!(!is_valid(*index, segment, &corruption, justification));
        }
        for corruption in list_corruptions(rng, justification) {
            assert!(!is_valid(*index, segment, data, &corruption));
        }
        for other_index in list_other_indices(*index, code.shard_count()) {
            assert!(!is_valid(other_index, segment, data, justification));
        }
        for other_segment in list_other_indices(segment, segment_count) {
            assert!(!is_valid(*index, other_segment, data, justification));
        }
    });
}

#[test]
fn segment_justification_has_the_wire_layout() {
    run_on_each_fixture(4, |_, Fixture { commitment, shard, digest, .. }| {
        if commitment.export_count == 1 {
            let page_shard = &shard.segment_shards[commitment.code.segment_shard_len()..];
            let expected =
                [&shard.justification[..], &[0], &digest.bundle_shard_hash, &[2], page_shard]
                    .concat();
            let actual = justify_segment_shards(
                commitment.code,
                &shard.justification,
                digest,
                &shard.segment_shards,
                &[0],
            );
            assert_eq!(actual, Ok(vec![expected.into()]));
        }
    });
}
