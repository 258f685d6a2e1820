//! The Gray Paper's definitions, transcribed with `reed-solomon-simd` and scalar `blake2b_simd`.
//! It shares no logic with the crate, and is also the benchmark's straightforward version.

use coreguard_coding::{Code, Hash, SEGMENT_LEN};
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{LowRateEncoder, RateEncoder};

pub fn hash_parts(parts: &[&[u8]]) -> Hash {
    let mut state = blake2b_simd::Params::new().hash_length(32).to_state();
    for part in parts {
        state.update(part);
    }
    state.finalize().as_bytes().try_into().unwrap()
}

/// The Gray Paper's `N`.
fn compute_node(leaves: &[impl AsRef<[u8]>]) -> Vec<u8> {
    match leaves {
        [] => vec![0; 32],
        [leaf] => leaf.as_ref().to_vec(),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().div_ceil(2));
            hash_parts(&[b"node", &compute_node(left), &compute_node(right)]).to_vec()
        }
    }
}

/// Converts little-endian words to the libraries' layout: per 64 bytes, low and then high bytes.
pub fn split_bytes(words: &[u8], output: &mut [u8]) {
    for (words, output) in words.chunks(64).zip(output.chunks_mut(64)) {
        let (low_bytes, high_bytes) = output.split_at_mut(words.len() / 2);
        for ((word, low), high) in words.chunks_exact(2).zip(low_bytes).zip(high_bytes) {
            (*low, *high) = (word[0], word[1]);
        }
    }
}

/// The inverse of [`split_bytes`].
pub fn join_bytes(chunks: &[u8], output: &mut [u8]) {
    for (chunk, words) in chunks.chunks(64).zip(output.chunks_mut(64)) {
        let (low_bytes, high_bytes) = chunk.split_at(chunk.len() / 2);
        for ((word, low), high) in words.chunks_exact_mut(2).zip(low_bytes).zip(high_bytes) {
            (word[0], word[1]) = (*low, *high);
        }
    }
}

/// Returns all shards of the non-empty `data`, concatenated.
pub fn encode_shards(code: Code, data: &[u8]) -> Vec<u8> {
    let original_count = code.recovery_threshold();
    let shard_len = 2 * data.len().div_ceil(2 * original_count);
    let mut shards = data.to_vec();
    shards.resize(code.shard_count() * shard_len, 0);
    let (originals, parity) = shards.split_at_mut(original_count * shard_len);
    let (parity_count, engine) = (code.shard_count() - original_count, DefaultEngine::new());
    let mut encoder =
        LowRateEncoder::new(original_count, parity_count, shard_len, engine, None).unwrap();
    let mut converted = vec![0; shard_len];
    for original in originals.chunks(shard_len) {
        split_bytes(original, &mut converted);
        encoder.add_original_shard(&converted).unwrap();
    }
    for (shard, output) in
        encoder.encode().unwrap().recovery_iter().zip(parity.chunks_mut(shard_len))
    {
        join_bytes(shard, output);
    }
    shards
}

/// The Gray Paper's `P`, given the segments' leaf hashes.
pub fn create_proof_pages(leaves: &[Hash]) -> Vec<u8> {
    let mut padded = leaves.to_vec();
    padded.resize(leaves.len().next_power_of_two(), [0; 32]);
    let page_roots: Vec<_> = padded.chunks(64).map(compute_node).collect();
    let path_len = page_roots.len().ilog2();
    let mut pages = Vec::new();
    for (page, leaves) in leaves.chunks(64).enumerate() {
        pages.push(path_len as u8);
        for height in (0..path_len).rev() {
            let sibling = page_roots.chunks(1 << height).nth((page >> height) ^ 1).unwrap();
            pages.extend(compute_node(sibling));
        }
        pages.push(leaves.len() as u8);
        pages.extend(leaves.as_flattened());
        pages.resize((page + 1) * SEGMENT_LEN, 0);
    }
    pages
}

/// Returns the root over the given bundle shards and the shards of each coded segment.
pub fn commit_shards(code: Code, bundle_shards: &[u8], coded_segments: &[Vec<u8>]) -> Hash {
    let shard_len = SEGMENT_LEN / code.recovery_threshold();
    let leaves: Vec<_> = bundle_shards
        .chunks(bundle_shards.len() / code.shard_count())
        .enumerate()
        .map(|(index, bundle_shard)| {
            let segment_shards: Vec<_> = coded_segments
                .iter()
                .map(|shards| &shards[index * shard_len..][..shard_len])
                .collect();
            [&hash_parts(&[bundle_shard])[..], &compute_node(&segment_shards)].concat()
        })
        .collect();
    compute_node(&leaves).try_into().unwrap()
}

pub fn compute_erasure_root(code: Code, bundle: &[u8], segments: &[u8]) -> Hash {
    let leaves: Vec<_> =
        segments.chunks(SEGMENT_LEN).map(|data| hash_parts(&[b"leaf", data])).collect();
    let pages = create_proof_pages(&leaves);
    let all_segments = segments.chunks(SEGMENT_LEN).chain(pages.chunks(SEGMENT_LEN));
    let coded_segments: Vec<_> = all_segments.map(|segment| encode_shards(code, segment)).collect();
    commit_shards(code, &encode_shards(code, bundle), &coded_segments)
}
