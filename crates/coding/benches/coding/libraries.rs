//! The best-existing-crates version: batched Reed-Solomon in column blocks through the libraries'
//! own encoders and decoders, and Merkle trees level by level through `blake2b_simd::many`.

use blake2b_simd::many::{HashManyJob, hash_many};
use commonware_cryptography::reed_solomon as commonware;
use coreguard_coding::{Code, Hash, SEGMENT_LEN};

use crate::reference::{create_proof_pages, join_bytes, split_bytes};

/// The two libraries have the same API but for the decoder's argument and result.
macro_rules! define_codec {
    ($encode:ident, $decode:ident, $library:ident, |$decoder:ident| $run_decoder:expr,
     $iterate_restored:ident) => {
        /// Fills in the parity rows of `shards`, which starts with the original rows.
        pub fn $encode<E: $library::engine::Engine + Default>(code: Code, shards: &mut [u8]) {
            use $library::rate::{LowRateEncoder, RateEncoder};
            let original_count = code.recovery_threshold();
            let parity_count = code.shard_count() - original_count;
            let shard_len = shards.len() / code.shard_count();
            let (originals, parity) = shards.split_at_mut(original_count * shard_len);
            let mut row = vec![0; choose_block_len(code)];
            let mut encoder =
                LowRateEncoder::new(original_count, parity_count, 2, E::default(), None).unwrap();
            for start in (0..shard_len).step_by(row.len()) {
                let len = row.len().min(shard_len - start);
                encoder.reset(original_count, parity_count, len).unwrap();
                for original in originals.chunks(shard_len) {
                    split_bytes(&original[start..][..len], &mut row);
                    encoder.add_original_shard(&row[..len]).unwrap();
                }
                let result = encoder.encode().unwrap();
                for (block, shard) in result.recovery_iter().zip(parity.chunks_mut(shard_len)) {
                    join_bytes(block, &mut shard[start..][..len]);
                }
            }
        }

        /// Returns the original shards, decoding `block_len` columns at a time.
        pub fn $decode<E: $library::engine::Engine + Default>(
            code: Code,
            shards: &[(u16, &[u8])],
            block_len: usize,
        ) -> Vec<u8> {
            use $library::rate::{LowRateDecoder, RateDecoder};
            let original_count = code.recovery_threshold();
            let parity_count = code.shard_count() - original_count;
            let shard_len = shards[0].1.len();
            let mut originals = vec![0; original_count * shard_len];
            let mut row = vec![0; block_len.min(shard_len)];
            let mut $decoder =
                LowRateDecoder::new(original_count, parity_count, 2, E::default(), None).unwrap();
            for start in (0..shard_len).step_by(row.len()) {
                let len = row.len().min(shard_len - start);
                $decoder.reset(original_count, parity_count, len).unwrap();
                for &(index, shard) in shards {
                    let (index, block) = (usize::from(index), &shard[start..][..len]);
                    split_bytes(block, &mut row);
                    if index < original_count {
                        originals[index * shard_len + start..][..len].copy_from_slice(block);
                        $decoder.add_original_shard(index, &row[..len]).unwrap();
                    } else {
                        $decoder.add_recovery_shard(index - original_count, &row[..len]).unwrap();
                    }
                }
                for (index, block) in $run_decoder.$iterate_restored() {
                    join_bytes(block, &mut originals[index * shard_len + start..][..len]);
                }
            }
            originals
        }
    };
}

define_codec!(
    encode_commonware,
    decode_commonware,
    commonware,
    |decoder| decoder.decode(false).unwrap().unwrap(),
    original_iter
);
define_codec!(
    encode_simd,
    decode_simd,
    reed_solomon_simd,
    |decoder| decoder.decode().unwrap(),
    restored_original_iter
);

pub fn choose_block_len(code: Code) -> usize {
    512 * 1024 / code.shard_count().next_power_of_two()
}

pub fn hash_inputs<'a>(inputs: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    let mut parameters = blake2b_simd::Params::new();
    parameters.hash_length(32);
    let mut jobs: Vec<_> = inputs.map(|input| HashManyJob::new(&parameters, input)).collect();
    hash_many(&mut jobs);
    jobs.iter().map(|job| job.to_hash().as_bytes().try_into().unwrap()).collect()
}

/// Returns the root of `leaves` in each of the equal-length `trees`, one tree per lane.
fn compute_nodes(trees: &[&[u8]], leaf_len: usize, leaves: std::ops::Range<usize>) -> Vec<u8> {
    if leaves.len() == 1 {
        let mut nodes = Vec::with_capacity(trees.len() * leaf_len);
        for tree in trees {
            nodes.extend_from_slice(&tree[leaves.start * leaf_len..][..leaf_len]);
        }
        return nodes;
    }
    let middle = leaves.start + leaves.len().div_ceil(2);
    let left = compute_nodes(trees, leaf_len, leaves.start..middle);
    let right = compute_nodes(trees, leaf_len, middle..leaves.end);
    let (left_len, right_len) = (left.len() / trees.len(), right.len() / trees.len());
    let mut messages = Vec::with_capacity(trees.len() * (4 + left_len + right_len));
    for (left, right) in left.chunks(left_len).zip(right.chunks(right_len)) {
        messages.extend_from_slice(b"node");
        messages.extend_from_slice(left);
        messages.extend_from_slice(right);
    }
    hash_inputs(messages.chunks(4 + left_len + right_len)).into_flattened()
}

pub fn compute_erasure_root(
    encode: fn(Code, &mut [u8]),
    code: Code,
    bundle: &[u8],
    segments: &[u8],
) -> Hash {
    let bundle_shard_len = code.bundle_shard_len(bundle.len());
    let mut bundle_shards = vec![0; code.shard_count() * bundle_shard_len];
    bundle_shards[..bundle.len()].copy_from_slice(bundle);
    encode(code, &mut bundle_shards);
    let bundle_hashes = hash_inputs(bundle_shards.chunks(bundle_shard_len));

    let mut leaves = Vec::new();
    for batch in segments.chunks(64 * SEGMENT_LEN) {
        let messages: Vec<_> =
            batch.chunks(SEGMENT_LEN).map(|data| [b"leaf", data].concat()).collect();
        leaves.extend(hash_inputs(messages.iter().map(Vec::as_slice)));
    }
    let pages = create_proof_pages(&leaves);
    let segments: Vec<_> = segments.chunks(SEGMENT_LEN).chain(pages.chunks(SEGMENT_LEN)).collect();
    let (shard_len, row_len) =
        (code.segment_shard_len(), segments.len() * code.segment_shard_len());
    let mut rows = vec![0; code.shard_count() * row_len];
    for (column, segment) in segments.iter().enumerate() {
        for (row, shard) in segment.chunks(shard_len).enumerate() {
            rows[row * row_len + column * shard_len..][..shard_len].copy_from_slice(shard);
        }
    }
    let mut roots = Vec::new();
    if row_len > 0 {
        encode(code, &mut rows);
        for trees in Vec::from_iter(rows.chunks(row_len)).chunks(128) {
            roots.extend(compute_nodes(trees, shard_len, 0..segments.len()));
        }
    }
    roots.resize(code.shard_count() * 32, 0);

    let pairs = bundle_hashes.iter().zip(roots.as_chunks().0);
    let leaves: Vec<[Hash; 2]> = pairs.map(|(hash, root)| [*hash, *root]).collect();
    compute_nodes(&[leaves.as_flattened().as_flattened()], 64, 0..leaves.len()).try_into().unwrap()
}
