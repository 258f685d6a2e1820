//! Times the versions of one case alternately, and checks every result.

use std::hint::black_box;
use std::time::Instant;

use coreguard_coding::SimdLevel;

const ROUND_COUNT: usize = 7;

pub struct Case<'a, T> {
    name: String,
    versions: Vec<(String, Box<dyn Fn() -> T + 'a>)>,
}

impl<'a, T: PartialEq> Case<'a, T> {
    /// Starts a case with this crate's `operation` at each SIMD level.
    pub fn new(name: impl Into<String>, operation: impl Fn() -> T + Copy + 'a) -> Self {
        let case = Self { name: name.into(), versions: Vec::new() };
        SimdLevel::list_supported().iter().fold(case, |case, level| {
            case.add_version(&format!("coreguard {level:?}"), move || level.run_with(operation))
        })
    }

    pub fn add_version(mut self, name: &str, operation: impl Fn() -> T + 'a) -> Self {
        self.versions.push((name.to_owned(), Box::new(operation)));
        self
    }

    /// Prints the time per call of each version that the command-line filters select.
    pub fn run_versions(mut self, expected: &T, calls_per_round: u32) {
        for filter in std::env::args().skip(1).filter(|argument| !argument.starts_with('-')) {
            self.versions.retain(|(name, _)| self.name.contains(&filter) || name.contains(&filter));
        }
        if self.versions.is_empty() {
            return;
        }
        let mut samples = vec![Vec::new(); self.versions.len()];
        for _ in 0..ROUND_COUNT {
            for ((name, operation), samples) in self.versions.iter().zip(&mut samples) {
                let start = Instant::now();
                for _ in 1..calls_per_round {
                    black_box(operation());
                }
                let output = operation();
                samples.push(start.elapsed() / calls_per_round);
                assert!(output == *expected, "{}: {name} returned a wrong result", self.name);
            }
        }
        println!("\n{:<60}{:>10}{:>10}{:>10}", self.name, "min", "median", "max");
        for ((name, _), mut samples) in self.versions.iter().zip(samples) {
            samples.sort();
            let [min, median, max] =
                [0, ROUND_COUNT / 2, ROUND_COUNT - 1].map(|rank| samples[rank]);
            println!("  {name:<58}{min:>10.2?}{median:>10.2?}{max:>10.2?}");
        }
    }
}
