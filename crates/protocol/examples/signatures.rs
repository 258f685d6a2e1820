//! Prints the time to sign, and to verify batches of several lengths on one thread.

use std::{hint::black_box, time::Instant};

use coreguard_coding::run_with_threads;
use coreguard_protocol::{SignedMessage, development::get_seed, verify_signatures};

const RUN_COUNT: usize = 200;

/// Returns the shortest time of `operation` in microseconds.
fn measure_us<T>(operation: impl Fn() -> T) -> f64 {
    let times = (0..RUN_COUNT).map(|_| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    times.min().unwrap_or_default().as_secs_f64() * 1e6
}

fn main() {
    let keys = Vec::from_iter((0..683).map(|id| get_seed(id).derive_signing_key()));
    let message = vec![7; 45];
    let claims = Vec::from_iter(keys.iter().map(|key| SignedMessage {
        signer: key.public(),
        signature: key.sign(&message),
        message: message.clone(),
    }));
    println!("signing: {:.1} µs", measure_us(|| keys[0].sign(&message)));
    for len in [1, 2, 4, 8, 18, 48, 128, 683] {
        let verify = || assert!(!verify_signatures(&claims[..len]).contains(&false));
        let time_us = run_with_threads(1, || measure_us(verify));
        println!("batch of {len}: {time_us:.0} µs, {:.1} per signature", time_us / len as f64);
    }
}
