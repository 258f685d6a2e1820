//! Timings of this crate beside a straightforward and a best-existing-crates version.
//! `cargo bench -p coreguard-coding -- FILTER...` runs the versions whose name, or whose case's
//! name, contains each `FILTER`. With `--features allocator`, memory is reused as in a validator.
#![allow(clippy::unwrap_used, reason = "a benchmark panics on failure")]

mod harness;
mod libraries;
#[path = "../../tests/it/reference.rs"]
mod reference;
#[allow(dead_code, reason = "the benchmark uses a subset of the test helpers")]
#[path = "../../tests/it/support.rs"]
mod support;

use commonware_cryptography::reed_solomon::engine as commonware;
use coreguard_coding::{
    BundleShards, EncodedPackage, Exports, ProofPage, SEGMENT_LEN, SEGMENTS_PER_PAGE, SegmentClaim,
    SegmentShards, hash_many, verify_segments,
};
use harness::Case;
use libraries::{choose_block_len, decode_commonware, decode_simd, encode_commonware, encode_simd};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use reed_solomon_simd::engine as simd;
use support::{
    borrow_shards, create_code, encode_package, generate_bytes, generate_exports, sample_indices,
};

const MAX_BUNDLE_LEN: usize = 13_791_360;
const MAX_EXPORT_COUNT: usize = 3072;

#[cfg(feature = "allocator")]
#[global_allocator]
static ALLOCATOR: coreguard_coding::Allocator = coreguard_coding::Allocator;

fn main() {
    #[cfg(feature = "allocator")]
    coreguard_coding::configure_allocator();
    let rng = &mut ChaCha8Rng::seed_from_u64(0);
    for shard_count in [1023, 33, 24, 6] {
        measure_package(rng, shard_count, MAX_BUNDLE_LEN, MAX_EXPORT_COUNT, 1);
    }
    measure_package(rng, 1023, 1_000_000, 256, 5);
    measure_package(rng, 1023, 5000, 0, 200);
    measure_package(rng, 1023, 5000, 4, 200);
    measure_imports(rng);
    for (input_count, input_len) in [(1, 12_000_000), (128, 93_750), (100_000, 68)] {
        measure_hashing(rng, input_count, input_len);
    }
}

fn measure_package(
    rng: &mut ChaCha8Rng,
    shard_count: usize,
    bundle_len: usize,
    export_count: usize,
    call_count: u32,
) {
    let code = create_code(shard_count);
    let (bundle, exports) = (generate_bytes(rng, bundle_len), generate_exports(rng, export_count));
    let (package, commitment) = encode_package(code, &bundle, &exports);
    let parameters = format!("V={shard_count}, {bundle_len} bytes, {export_count} exports");

    let compute_root =
        |encode| libraries::compute_erasure_root(encode, code, &bundle, exports.data());
    let case = Case::new(format!("specifier: {parameters}"), || {
        let exports = Exports::new(exports.data().clone()).unwrap();
        EncodedPackage::encode(code, &bundle, &exports).erasure_root()
    });
    case.add_version("best crates: commonware, blake2b_simd::many", || {
        compute_root(encode_commonware::<commonware::DefaultEngine>)
    })
    .add_version("best crates, AVX2: reed-solomon-simd, blake2b_simd::many", || {
        compute_root(encode_simd::<simd::DefaultEngine>)
    })
    .add_version("straightforward", || {
        reference::compute_erasure_root(code, &bundle, exports.data())
    })
    .run_versions(&package.erasure_root(), call_count);

    let shard = package.get_shard(5).unwrap();
    Case::new(format!("code bundle: {parameters}"), || {
        BundleShards::encode(code, &bundle).get_row(5).unwrap()
    })
    .run_versions(&shard.bundle_shard, call_count);
    Case::new(format!("code exports: {parameters}"), || {
        SegmentShards::encode(code, &exports).get_row(5).unwrap()
    })
    .run_versions(&shard.segment_shards, call_count);

    Case::new(format!("verify shard: {parameters}"), || shard.verify(&commitment, 5).is_ok())
        .run_versions(&true, 10 * call_count);

    let parity_index = shard_count as u16 - 1;
    let indices = std::iter::repeat_with(|| sample_indices(rng, code, code.recovery_threshold()))
        .find(|indices| indices.contains(&parity_index))
        .unwrap();
    let shards: Vec<_> = indices
        .iter()
        .map(|&index| (index, package.get_shard(index).unwrap().bundle_shard))
        .collect();
    let (shards, block_len) = (borrow_shards(&shards), choose_block_len(code));
    let mut padded_bundle = bundle.to_vec();
    padded_bundle.resize(code.recovery_threshold() * code.bundle_shard_len(bundle_len), 0);
    Case::new(format!("decode bundle: {parameters}"), || code.decode(&shards).unwrap())
        .add_version("best crates: commonware", || {
            decode_commonware::<commonware::DefaultEngine>(code, &shards, block_len)
        })
        .add_version("best crates, AVX2: reed-solomon-simd", || {
            decode_simd::<simd::DefaultEngine>(code, &shards, 4 * block_len)
        })
        .add_version("straightforward", || {
            decode_simd::<simd::DefaultEngine>(code, &shards, usize::MAX)
        })
        .run_versions(&padded_bundle, call_count);
}

/// Decodes and verifies 3,072 imports from 341 erasure patterns, each import with its own page.
fn measure_imports(rng: &mut ChaCha8Rng) {
    let code = create_code(1023);
    let exports = generate_exports(rng, MAX_EXPORT_COUNT);
    let (package, _) = encode_package(code, &generate_bytes(rng, 1000), &exports);
    let shard_len = code.segment_shard_len();
    let create_request = |pattern: usize| {
        let import_count = (pattern..3072).step_by(341).count();
        let imports: Vec<_> =
            (0..import_count).map(|_| rng.random_range(0..MAX_EXPORT_COUNT)).collect();
        let fetch_row = |index| {
            let row = package.get_shard(index).unwrap().segment_shards;
            let segments = imports
                .iter()
                .flat_map(|&import| [import, MAX_EXPORT_COUNT + import / SEGMENTS_PER_PAGE]);
            let cells = segments.flat_map(|segment| &row[segment * shard_len..][..shard_len]);
            (index, cells.copied().collect::<Vec<_>>())
        };
        let rows: Vec<_> = sample_indices(rng, code, code.recovery_threshold())
            .into_iter()
            .map(fetch_row)
            .collect();
        (imports, rows)
    };
    let requests: Vec<_> = (0..341).map(create_request).collect();

    let count_valid_imports = |(imports, rows): &(Vec<usize>, Vec<(u16, Vec<u8>)>)| {
        let decoded = code.decode_segments(&borrow_shards(rows)).unwrap();
        let parts =
            decoded.chunks(2 * SEGMENT_LEN).map(|pair| pair.split_at(SEGMENT_LEN)).zip(imports);
        let get_proof = |((_, page), index): ((_, &[u8]), &usize)| {
            ProofPage::parse(page).unwrap().get_proof(index % SEGMENTS_PER_PAGE).unwrap()
        };
        let proofs: Vec<_> = parts.clone().map(get_proof).collect();
        let claims: Vec<_> = parts
            .zip(&proofs)
            .map(|(((segment, _), &index), proof)| SegmentClaim {
                root: exports.root(),
                index: index as u16,
                segment,
                proof,
            })
            .collect();
        verify_segments(&claims).into_iter().filter(|&is_valid| is_valid).count()
    };
    Case::new("imports: decode and verify 3072 from 341 patterns", || {
        requests.iter().map(count_valid_imports).sum()
    })
    .run_versions(&3072usize, 1);
}

fn measure_hashing(rng: &mut ChaCha8Rng, input_count: usize, input_len: usize) {
    let data = generate_bytes(rng, input_count * input_len);
    let inputs: Vec<_> = data.chunks(input_len).collect();
    let hash_each = || inputs.iter().map(|input| reference::hash_parts(&[input])).collect();
    Case::new(format!("hash: {input_count} inputs of {input_len} bytes"), || hash_many(&inputs))
        .add_version("best crates: blake2b_simd::many", || {
            libraries::hash_inputs(inputs.iter().copied())
        })
        .add_version("straightforward: blake2b_simd", hash_each)
        .run_versions(&hash_each(), 1);
}
