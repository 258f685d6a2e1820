//! The stand-in program in its native and PVM forms, and the calibration of their rounds.

#[path = "../../../../programs/compute/src/mixing.rs"]
mod mixing;

use std::{collections::BTreeMap, hint::black_box, time::Instant};

use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_coding::Exports;
use coreguard_protocol::{CodeHash, SEGMENT_LEN};
use coreguard_refine::Program;
use jam_std_common::hash_raw;

use super::plan::PlannedPackage;
use crate::{NotRunnable, scenario::ProgramKind};

const BLOB: &[u8] = include_bytes!("../../../../programs/blobs/compute.jam");
/// Gas for reading the largest input and writing the most exports.
const MAX_NATIVE_DATA_GAS: u64 = 4_000_000;
const MAX_PVM_DATA_GAS: u64 = 400_000_000;

/// Starts a package that runs `program`.
pub(super) fn start_package(program: ProgramKind) -> PackageBuilder {
    match program {
        ProgramKind::Native => PackageBuilder::new(Program::Compute.code_hash()),
        ProgramKind::Pvm => PackageBuilder::pvm(Bytes::from_static(BLOB)),
    }
}

/// Returns the number of input bytes that `program` itself takes.
pub(super) fn get_blob_len(program: ProgramKind) -> usize {
    if program == ProgramKind::Pvm { BLOB.len() } else { 0 }
}

/// Returns the code hash of the PVM form.
pub fn get_blob_hash() -> CodeHash {
    hash_raw(BLOB).into()
}

/// As [`Program::derive_exports`], for the PVM form.
pub fn derive_pvm_exports(output: &[u8], export_count: u16) -> Vec<u8> {
    let output = output.try_into().map_or(0, u64::from_le_bytes);
    let mut exports = vec![0; usize::from(export_count) * SEGMENT_LEN];
    for (segment, index) in exports.chunks_mut(SEGMENT_LEN).zip(0..) {
        mixing::fill_segment(output, index, segment);
    }
    exports
}

/// Converts refine time to rounds on this CPU.
#[derive(Clone, Debug)]
pub struct Calibration(BTreeMap<ProgramKind, Rate>);

#[derive(Clone, Copy, Debug)]
struct Rate {
    rounds_per_ms: f64,
    max_round_count: u64,
}

impl Calibration {
    /// Times each program that `packages` use, and checks that they fit the gas limit.
    pub fn measure(packages: &[PlannedPackage]) -> Result<Self, NotRunnable> {
        let mut rates = BTreeMap::new();
        for &PlannedPackage { program, refine_ms, .. } in packages {
            let rate = rates.entry(program).or_insert_with(|| match program {
                ProgramKind::Native => measure_native_rate(),
                ProgramKind::Pvm => measure_pvm_rate(),
            });
            let max_ms = rate.max_round_count as f64 / rate.rounds_per_ms;
            if refine_ms > max_ms {
                return Err(NotRunnable(format!(
                    "refine_ms is {refine_ms:.0}, but the gas limit allows {max_ms:.0} ms on this CPU"
                )));
            }
        }
        Ok(Self(rates))
    }

    /// Returns the rounds of `program` that take `refine_ms`.
    pub fn count_rounds(&self, program: ProgramKind, refine_ms: f64) -> u64 {
        (refine_ms * self.0[&program].rounds_per_ms) as u64
    }
}

/// The fastest sample counts, because interference only slows a sample.
fn measure_native_rate() -> Rate {
    const ROUND_COUNT: u64 = 2_000_000;
    let rates = (0..200).map(|_| {
        let start = Instant::now();
        black_box(Program::run_rounds(black_box(1), black_box(ROUND_COUNT)));
        ROUND_COUNT as f64 / (start.elapsed().as_secs_f64() * 1e3)
    });
    let max_round_count = jam_types::max_refine_gas() - MAX_NATIVE_DATA_GAS;
    Rate { rounds_per_ms: rates.fold(0.0, f64::max), max_round_count }
}

/// A run of no rounds gives the time and gas of the worker's start, which are subtracted.
fn measure_pvm_rate() -> Rate {
    const ROUND_COUNT: u64 = 500_000;
    let no_imports = Exports::new(Bytes::new()).expect("no segments are valid");
    let [(base_time, base_gas), (time, gas)] = [0, ROUND_COUNT].map(|round_count| {
        let builder = start_package(ProgramKind::Pvm).payload(&round_count.to_le_bytes());
        let work = builder.build().expect("the package is small");
        let samples = (0..20).map(|_| {
            let sample = work.run_program(&no_imports).expect("this host runs PVM programs");
            (sample.elapsed, sample.run.gas_used)
        });
        samples.min().expect("there are samples")
    });
    Rate {
        rounds_per_ms: ROUND_COUNT as f64 / (time.saturating_sub(base_time).as_secs_f64() * 1e3),
        max_round_count: (jam_types::max_refine_gas() - MAX_PVM_DATA_GAS) * ROUND_COUNT
            / (gas - base_gas),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{Content, clip_input_len};

    #[test]
    fn largest_pvm_package_fits_its_gas_and_its_exports_follow_from_its_output() {
        let program = ProgramKind::Pvm;
        let run_with_seed = |seed| {
            let content = Content {
                id: 0,
                seed: [seed; 32],
                program,
                round_count: 0,
                refine_us: 0,
                input_len: clip_input_len(program, usize::MAX, 0),
                imports: Vec::new(),
                parent: None,
                export_count: 3_072,
            };
            let no_imports = Exports::new(Bytes::new()).unwrap();
            let result = content.build_work().run_program(&no_imports).unwrap();
            assert!(result.run.gas_used < MAX_PVM_DATA_GAS, "{}", result.run.gas_used);
            let output = result.run.result.unwrap();
            assert!(result.exports == derive_pvm_exports(&output, 3_072));
            output
        };
        assert_ne!(run_with_seed(1), run_with_seed(2));
        // The program leaves room for input beside the most imports.
        assert_eq!(clip_input_len(program, 2_000, 3_072), 2_000);
    }
}
