//! Encoding against the reference, recovery from any R shards, and the re-encoding check.

use bytes::Bytes;
use coreguard_coding::{
    Code, Commitment, Error, Exports, SEGMENT_LEN, run_with_threads, verify_encoding,
};
use rand::Rng;

use crate::reference::{commit_shards, compute_erasure_root, encode_shards};
use crate::support::{
    borrow_shards, create_code, encode_package, generate_bytes, generate_exports,
    run_on_each_level, sample_indices,
};

#[test]
fn every_validator_count_encodes_and_recovers() {
    run_on_each_level(1, |rng| {
        for shard_count in (6..=1023).step_by(3) {
            let code = create_code(shard_count);
            let (bundle_len, export_count) = (rng.random_range(1..30_000), rng.random_range(0..7));
            let (bundle, exports) =
                (generate_bytes(rng, bundle_len), generate_exports(rng, export_count));
            let (package, commitment) = encode_package(code, &bundle, &exports);
            assert_eq!(
                package.erasure_root(),
                compute_erasure_root(code, &bundle, exports.data()),
                "{commitment:?}"
            );

            let subset_len = code.recovery_threshold() + rng.random_range(0..2);
            let (mut bundle_shards, mut segment_shards) = (Vec::new(), Vec::new());
            for index in sample_indices(rng, code, subset_len) {
                let shard = package.get_shard(index).unwrap();
                shard.verify(&commitment, index).unwrap();
                bundle_shards.push((index, shard.bundle_shard));
                segment_shards.push((index, shard.segment_shards));
            }
            let decoded = code.decode(&borrow_shards(&bundle_shards)).unwrap();
            assert!(decoded[..bundle_len] == bundle, "{commitment:?}");
            assert!(decoded[bundle_len..].iter().all(|&byte| byte == 0), "{commitment:?}");
            let segments = code.decode_segments(&borrow_shards(&segment_shards)).unwrap();
            assert!(segments[..export_count * SEGMENT_LEN] == *exports.data(), "{commitment:?}");
        }
    });
}

#[test]
fn every_subset_of_a_small_code_recovers() {
    run_on_each_level(2, |rng| {
        for code in [Code::new(6, 2).unwrap(), create_code(6), create_code(9), create_code(15)] {
            let data = generate_bytes(rng, 70 * code.recovery_threshold());
            let shards = encode_shards(code, &data);
            for mask in 0..1u32 << code.shard_count() {
                let subset: Vec<_> = (0..)
                    .zip(shards.chunks(70))
                    .filter(|(index, _)| mask >> index & 1 == 1)
                    .collect();
                let recovery_threshold = code.recovery_threshold();
                let expected = match subset.len() {
                    actual if actual < recovery_threshold => {
                        Err(Error::TooFewShards { actual, recovery_threshold })
                    }
                    _ => Ok(data.to_vec()),
                };
                assert_eq!(code.decode(&subset), expected, "{code:?}, mask {mask:b}");
            }
        }
    });
}

#[test]
fn shards_of_many_column_blocks_recover_from_every_coset() {
    run_on_each_level(3, |rng| {
        for shard_count in [9, 33, 510, 1020, 1023] {
            let code = create_code(shard_count);
            let (bundle, exports) = (generate_bytes(rng, 1_500_001), generate_exports(rng, 67));
            let (package, _) = encode_package(code, &bundle, &exports);
            assert_eq!(package.erasure_root(), compute_erasure_root(code, &bundle, exports.data()));
            let threshold = code.recovery_threshold();
            let runs = [0, 1, threshold, shard_count - threshold]
                .map(|start| (start as u16..).take(threshold).collect());
            for indices in runs.into_iter().chain([sample_indices(rng, code, threshold)]) {
                let shards: Vec<_> = indices
                    .iter()
                    .map(|&index| (index, package.get_shard(index).unwrap().bundle_shard))
                    .collect();
                assert!(
                    code.decode(&borrow_shards(&shards)).unwrap()[..bundle.len()] == bundle,
                    "{code:?}, {indices:?}"
                );
            }
        }
    });
}

#[test]
fn every_thread_count_gives_the_same_shards() {
    run_on_each_level(7, |rng| {
        // Each network has another length of segment shard, and trees with two sizes of subtree.
        for (shard_count, export_count) in [(6, 77), (33, 21), (342, 130), (1020, 71), (1023, 277)]
        {
            let code = create_code(shard_count);
            let bundle = generate_bytes(rng, 700_001);
            let segments = generate_bytes(rng, export_count * SEGMENT_LEN);
            let expected_root = compute_erasure_root(code, &bundle, &segments);
            let indices = sample_indices(rng, code, code.recovery_threshold());
            let check_round_trip = || {
                let exports = Exports::new(segments.clone()).unwrap();
                let (package, commitment) = encode_package(code, &bundle, &exports);
                assert_eq!(package.erasure_root(), expected_root, "{commitment:?}");
                package.get_shard(indices[0]).unwrap().verify(&commitment, indices[0]).unwrap();
                let shards: Vec<_> = (indices.iter())
                    .map(|&index| (index, package.get_shard(index).unwrap().segment_shards))
                    .collect();
                let decoded = code.decode_segments(&borrow_shards(&shards)).unwrap();
                assert!(decoded[..segments.len()] == segments, "{commitment:?}");
            };
            for thread_count in [3, 16] {
                run_with_threads(thread_count, check_round_trip);
            }
        }
    });
}

#[test]
fn empty_package_round_trips() {
    let (code, exports) = (create_code(9), Exports::new(Bytes::new()).unwrap());
    let (package, commitment) = encode_package(code, &Bytes::new(), &exports);
    package.get_shard(8).unwrap().verify(&commitment, 8).unwrap();
    assert_eq!(package.get_shard(9), None);
    let shards = [5, 6, 7, 8].map(|index| (index, &[][..]));
    assert_eq!(code.decode(&shards), Ok(Vec::new()));
    assert_eq!(code.decode_segments(&shards), Ok(Vec::new()));
}

#[test]
fn invalid_parameters_are_rejected() {
    for (shard_count, recovery_threshold) in
        [(6, 0), (6, 1), (6, 6), (15, 5), (1026, 342), (0, usize::MAX)]
    {
        assert_eq!(
            Code::new(shard_count, recovery_threshold),
            Err(Error::InvalidCode { shard_count, recovery_threshold })
        );
    }
    let code = create_code(6);
    let (even, odd) = (&[0; 4][..], &[0; 3][..]);
    assert_eq!(
        code.decode(&[(0, even), (4, even), (4, even)]),
        Err(Error::DuplicateShard { index: 4 })
    );
    assert_eq!(
        code.decode(&[(0, even), (1, even), (6, even)]),
        Err(Error::ShardIndexOutOfRange { index: 6, shard_count: 6 })
    );
    assert_eq!(
        code.decode(&[(0, even), (1, even), (5, odd)]),
        Err(Error::LengthMismatch { field: "shard", actual: 3, expected: 4 })
    );
    assert_eq!(
        code.decode(&[(0, odd), (1, odd), (5, odd)]),
        Err(Error::LengthNotMultiple { field: "shard", actual: 3, unit: 2 })
    );
    assert_eq!(
        code.decode_segments(&[(0, even), (1, even), (5, even)]),
        Err(Error::LengthNotMultiple { field: "shard", actual: 4, unit: 1368 })
    );
}

#[test]
fn every_reader_rejects_a_commitment_to_a_non_codeword() {
    run_on_each_level(4, |rng| {
        let (code, exports) = (create_code(6), generate_exports(rng, 0));
        let bundle = generate_bytes(rng, 100);
        let valid_shards = encode_shards(code, &bundle);
        let mut altered_parity = valid_shards.clone();
        altered_parity[5 * 34] ^= 1;
        let nonzero_padding = encode_shards(code, &[&bundle[..], &[0, 1]].concat());
        for (shards, expected) in [
            (valid_shards, Ok(())),
            (altered_parity, Err(Error::InvalidEncoding)),
            (nonzero_padding, Err(Error::InvalidEncoding)),
        ] {
            let erasure_root = commit_shards(code, &shards, &[]);
            let commitment = Commitment { code, erasure_root, bundle_len: 100, export_count: 0 };
            for mask in (0..64u32).filter(|mask| mask.count_ones() == 3) {
                let subset: Vec<_> = (0..)
                    .zip(shards.chunks(34))
                    .filter(|(index, _)| mask >> index & 1 == 1)
                    .collect();
                let decoded = Bytes::from(code.decode(&subset).unwrap()).slice(..100);
                assert_eq!(
                    verify_encoding(&commitment, &decoded, &exports).map(drop),
                    expected,
                    "mask {mask:b}"
                );
            }
        }
    });
}

#[test]
fn re_encoding_covers_exports_and_lengths() {
    run_on_each_level(5, |rng| {
        let (bundle, exports) = (generate_bytes(rng, 99), generate_exports(rng, 3));
        let (_, commitment) = encode_package(create_code(24), &bundle, &exports);
        assert_eq!(verify_encoding(&commitment, &bundle, &exports).map(drop), Ok(()));
        let other_exports = generate_exports(rng, 3);
        assert_eq!(
            verify_encoding(&commitment, &bundle, &other_exports).map(drop),
            Err(Error::InvalidEncoding)
        );
        // A trailing zero leaves the shards unchanged.
        let padded = Bytes::from([&bundle[..], &[0]].concat());
        assert_eq!(
            verify_encoding(&commitment, &padded, &exports).map(drop),
            Err(Error::InvalidEncoding)
        );
    });
}

#[test]
fn two_surplus_shards_locate_each_altered_one() {
    run_on_each_level(9, |rng| {
        for (shard_count, altered_count) in [(6, 1), (24, 0), (24, 7), (102, 9), (1023, 340)] {
            let code = create_code(shard_count);
            let (package, _) =
                encode_package(code, &generate_bytes(rng, 9_000), &generate_exports(rng, 0));
            let indices = sample_indices(rng, code, code.recovery_threshold() + 2 * altered_count);
            let get_shard =
                |&index| (index, package.get_shard(index).unwrap().bundle_shard.to_vec());
            let mut shards: Vec<_> = indices.iter().map(get_shard).collect();
            for (_, shard) in &mut shards[..altered_count] {
                let offset = rng.random_range(0..shard.len());
                shard[offset] ^= rng.random_range(1..=255);
            }
            let (shards, seed) = (borrow_shards(&shards), rng.random());
            let expected = Some(indices[..altered_count].to_vec());
            assert_eq!(code.locate_altered_shards(&shards, seed), expected);
            assert_ne!(code.locate_altered_shards(&shards[..shards.len() - 1], seed), expected);
        }
    });
}
