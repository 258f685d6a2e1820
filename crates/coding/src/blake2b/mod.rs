//! Blake2b-256 of many messages at once.

use crate::{Hash, ZERO_HASH};

/// A domain separator that precedes every message of a batch.
pub(crate) type Prefix = Option<[u8; 4]>;

/// Returns the Blake2b-256 digest of each input.
pub fn hash_many(inputs: &[&[u8]]) -> Vec<Hash> {
    let mut digests = vec![ZERO_HASH; inputs.len()];
    hash_into(None, inputs.iter().copied(), &mut digests);
    digests
}

pub(crate) fn hash_one(prefix: Prefix, input: &[u8]) -> Hash {
    let mut state = blake2b_simd::Params::new().hash_length(32).to_state();
    if let Some(prefix) = prefix {
        state.update(&prefix);
    }
    state.update(input).finalize().as_bytes().try_into().expect("the digest has 32 bytes")
}

pub(crate) fn hash_into<'a>(
    prefix: Prefix,
    inputs: impl IntoIterator<Item = &'a [u8]>,
    digests: &mut [Hash],
) {
    for (digest, input) in digests.iter_mut().zip(inputs) {
        *digest = hash_one(prefix, input);
    }
}
