//! Helpers shared by the test modules.

use bytes::Bytes;
use coreguard_coding::{Code, Commitment, EncodedPackage, Exports, SEGMENT_LEN, SimdLevel};
use rand::seq::index::sample;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Runs `test` once per SIMD level of this CPU, with the same random sequence each time.
pub fn run_on_each_level(seed: u64, test: impl Fn(&mut ChaCha8Rng)) {
    for level in SimdLevel::list_supported() {
        println!("SIMD level {level:?}");
        level.run_with(|| test(&mut ChaCha8Rng::seed_from_u64(seed)));
    }
}

pub fn create_code(shard_count: usize) -> Code {
    Code::new(shard_count, jam_types::erasure_recovery_count(shard_count)).unwrap()
}

pub fn generate_bytes(rng: &mut ChaCha8Rng, len: usize) -> Bytes {
    let mut data = vec![0; len];
    rng.fill_bytes(&mut data);
    data.into()
}

pub fn generate_exports(rng: &mut ChaCha8Rng, export_count: usize) -> Exports {
    Exports::new(generate_bytes(rng, export_count * SEGMENT_LEN)).unwrap()
}

/// Returns `count` distinct shard indices in random order.
pub fn sample_indices(rng: &mut ChaCha8Rng, code: Code, count: usize) -> Vec<u16> {
    sample(rng, code.shard_count(), count).iter().map(|index| index as u16).collect()
}

pub fn encode_package(
    code: Code,
    bundle: &Bytes,
    exports: &Exports,
) -> (EncodedPackage, Commitment) {
    let package = EncodedPackage::encode(code, bundle, exports);
    let commitment = Commitment {
        code,
        erasure_root: package.erasure_root(),
        bundle_len: bundle.len(),
        export_count: exports.count(),
    };
    (package, commitment)
}

pub fn borrow_shards(shards: &[(u16, impl AsRef<[u8]>)]) -> Vec<(u16, &[u8])> {
    shards.iter().map(|(index, shard)| (*index, shard.as_ref())).collect()
}
