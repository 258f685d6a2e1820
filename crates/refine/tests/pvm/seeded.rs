//! Random programs, on which the recompiler and the interpreter must agree with each other, and
//! with the recompiler of `polkavm` 0.37.0, so that the receipts of earlier releases still audit.

use std::collections::BTreeSet;

use coreguard_protocol::codec::Encode;

use crate::{generator::draw_item, harness::run_item};

const RECORDED_SEED_COUNT: u64 = 150;

/// Runs programs with `mutation_count` flipped bits. `PVM_SEED_COUNT` sets a larger number of them.
fn compare_backends(mutation_count: usize, expected_hash: &str) {
    let seed_count =
        std::env::var("PVM_SEED_COUNT").map_or(RECORDED_SEED_COUNT, |text| text.parse().unwrap());
    let (mut hasher, mut errors) = (blake3::Hasher::new(), BTreeSet::new());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let output = run_item(draw_item(seed, mutation_count));
        let error = format!("{:?}", output.result.as_ref().err());
        let hash = blake3::hash(&(output.result, output.gas_used, output.exports).encode());
        println!("seed {seed} with {mutation_count} mutations: {error}, {hash}");
        errors.insert(error);
        if seed < RECORDED_SEED_COUNT {
            hasher.update(hash.as_bytes());
        }
    }
    assert_eq!(Vec::from_iter(errors), ["None", "Some(OutOfGas)", "Some(Panic)"]);
    assert_eq!(hasher.finalize().to_hex().as_str(), expected_hash);
}

#[test]
fn backends_agree_on_seeded_programs() {
    compare_backends(0, "da06b119eea19d15763f684c4cd05f33bb1737aea6b636df5ff170521d36d1e3");
}

#[test]
fn backends_agree_on_corrupted_programs() {
    compare_backends(3, "f2edeb9bf7dac696ffce9e0c573deccd05fc12962ad39f1830796bd8f02b014a");
}
