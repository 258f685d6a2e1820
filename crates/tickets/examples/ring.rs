//! Measures the time and memory of each ring VRF step at 1,023 keys, on one thread.
//!
//! `cargo run --release -p coreguard-tickets --example ring`

use std::{fs, hint::black_box, time::Instant};

use coreguard_protocol::development::get_seed;
use coreguard_tickets::{RingProver, RingVerifier};

const RING_LEN: u32 = 1_023;
const ENTROPY: [u8; 32] = [7; 32];

/// Prints the shortest and the median time of `step`, and the process's memory after it.
fn measure<T>(name: &str, run_count: usize, mut step: impl FnMut() -> T) -> T {
    let mut times = Vec::new();
    let output = loop {
        let start = Instant::now();
        let output = black_box(step());
        times.push(start.elapsed());
        if times.len() == run_count {
            break output;
        }
    };
    times.sort();
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory =
        status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("RssAnon"));
    let memory: Vec<_> = memory.flat_map(str::split_whitespace).collect();
    println!(
        "{name:16} min {:>9.2?}  median {:>9.2?}  {}",
        times[0],
        times[run_count / 2],
        memory.join(" ")
    );
    output
}

fn main() {
    let get_secret = |index| get_seed(index).derive_keyset().bandersnatch;
    let ring: Vec<_> = measure("derive keys", 1, || {
        (0..RING_LEN).map(|index| get_secret(index).public()).collect()
    });
    let verifier = measure("build verifier", 3, || RingVerifier::new(&ring));
    let prover = measure("build prover", 3, || RingProver::new(&ring));
    let ticket = measure("prove", 3, || prover.prove(0, &get_secret(0), ENTROPY, 0));
    // Copies of one ticket would share their points, and so cost less.
    let prove = |index| prover.prove(index as usize, &get_secret(index), ENTROPY, index as u8 % 2);
    let mut tickets: Vec<_> = (0..60).map(prove).collect();
    drop(prover);
    measure("compute ID", 500, || ticket.id());
    for len in [1, 12, 60] {
        let verify = || verifier.verify_batch(ENTROPY, &tickets[..len]);
        assert!(!measure(&format!("verify {len}"), 50, verify).contains(&None));
    }
    // The last point of another proof fails only the pairing check, which is the most costly.
    tickets[30].signature.0[736..].copy_from_slice(&ticket.signature.0[736..]);
    let results = measure("60, 1 invalid", 20, || verifier.verify_batch(ENTROPY, &tickets));
    assert_eq!(results.iter().flatten().count(), 59);
}
