//! The multi-lane hash against `blake2b_simd`.

use coreguard_coding::hash_many;
use rand::Rng;

use crate::reference::hash_parts;
use crate::support::{generate_bytes, run_on_each_level};

fn assert_digests_match(inputs: &[&[u8]]) {
    let expected: Vec<_> = inputs.iter().map(|input| hash_parts(&[input])).collect();
    let lens: Vec<_> = inputs.iter().map(|input| input.len()).collect();
    assert!(hash_many(inputs) == expected, "input lengths {lens:?}");
}

#[test]
fn equal_lengths_match_for_every_lane_count() {
    run_on_each_level(1, |rng| {
        let data = generate_bytes(rng, 500);
        for len in 0..=400 {
            for input_count in 0..=33 {
                assert_digests_match(&Vec::from_iter(
                    data.windows(len + 1).take(input_count).map(|input| &input[1..]),
                ));
            }
        }
    });
}

#[test]
fn mixed_lengths_match() {
    run_on_each_level(2, |rng| {
        let data = generate_bytes(rng, 1 << 17);
        for _ in 0..1000 {
            let (input_count, max_len) = (rng.random_range(1..40), 1 << rng.random_range(0..16));
            // Rounding to 64 makes empty inputs and exact block boundaries frequent.
            let unit = [1, 64][rng.random_range(0..2)];
            let select_input = |_| {
                &data[rng.random_range(0..1000)..][..rng.random_range(0..=max_len) / unit * unit]
            };
            assert_digests_match(&Vec::from_iter((0..input_count).map(select_input)));
        }
    });
}
