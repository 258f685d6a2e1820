//! The built-in programs: deterministic, integer-only and gas-metered.

use coreguard_protocol::{CodeHash, SEGMENT_LEN, hex::to_hex};
use jam_std_common::hash_raw;

use crate::{ItemInput, ItemOutput, RefineFailure, Refiner, WorkError};

/// Reading or writing this many bytes costs one unit of gas, as one round does.
const BYTES_PER_GAS: usize = 8;

/// A built-in program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Absorbs payload, extrinsics and imports, runs the number of rounds in the payload's first
    /// 8 bytes (little-endian), and derives incompressible exports. Its output is a 32-byte digest.
    Compute,
    /// Exports its extrinsics, concatenated and padded with zeros to whole segments. Its output
    /// is their length, as 4 little-endian bytes.
    Publish,
}

impl Program {
    /// Every built-in program.
    pub const ALL: [Self; 2] = [Self::Compute, Self::Publish];

    /// Returns the hash by which a work item selects this program.
    pub fn code_hash(self) -> CodeHash {
        let name: &[u8] = match self {
            Self::Compute => b"coreguard/program/compute/1",
            Self::Publish => b"coreguard/program/publish/1",
        };
        hash_raw(name).into()
    }

    /// Returns the program that `code_hash` selects.
    pub fn from_code_hash(code_hash: &CodeHash) -> Option<Self> {
        Self::ALL.into_iter().find(|program| program.code_hash() == *code_hash)
    }

    /// Runs `round_count` rounds of [`Program::Compute`]. Each depends on the one before it.
    pub fn run_rounds(state: u64, round_count: u64) -> u64 {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        (0..round_count).fold(state, |state, round| {
            (state ^ state >> 32).wrapping_mul(MULTIPLIER).wrapping_add(round)
        })
    }

    /// Returns the exports of a run of [`Program::Compute`] whose output is `digest`. A checker
    /// can thus derive a package's imports from reports, without running their ancestors.
    pub fn derive_exports(digest: &[u8], export_count: u16) -> Vec<u8> {
        let mut exports = vec![0; usize::from(export_count) * SEGMENT_LEN];
        blake3::Hasher::new().update(digest).finalize_xof().fill(&mut exports);
        exports
    }

    fn run(self, input: &ItemInput<'_>) -> ItemOutput {
        let item = input.item;
        let round_count = match (self, item.payload.first_chunk()) {
            (Self::Publish, _) => 0,
            (Self::Compute, Some(bytes)) => u64::from_le_bytes(*bytes),
            (Self::Compute, None) => return ItemOutput::from_error(WorkError::Panic, 0),
        };
        let exports_len = usize::from(item.export_count) * SEGMENT_LEN;
        let input_len = item.payload.len()
            + item.extrinsic_size() as usize
            + input.imports.as_flattened().len();
        let gas_used =
            round_count.saturating_add((input_len + exports_len).div_ceil(BYTES_PER_GAS) as u64);
        if gas_used > item.refine_gas_limit {
            return ItemOutput::from_error(WorkError::OutOfGas, item.refine_gas_limit);
        }
        let (output, exports) = match self {
            Self::Compute => run_compute(input, round_count),
            Self::Publish => run_publish(input),
        };
        ItemOutput { result: Ok(output), exports, gas_used }
    }
}

fn run_compute(input: &ItemInput<'_>, round_count: u64) -> (Vec<u8>, Vec<u8>) {
    let mut hasher = blake3::Hasher::new();
    for part in [&input.item.payload[..]].iter().chain(&input.extrinsics) {
        // Hashing each part apart keeps part boundaries in the result and BLAKE3's input aligned.
        hasher.update(blake3::hash(part).as_bytes());
    }
    hasher.update(blake3::hash(input.imports.as_flattened()).as_bytes());
    let mut state = [0; 8];
    hasher.finalize_xof().fill(&mut state);
    hasher.update(&Program::run_rounds(u64::from_le_bytes(state), round_count).to_le_bytes());

    let digest = hasher.finalize().as_bytes().to_vec();
    let exports = Program::derive_exports(&digest, input.item.export_count);
    (digest, exports)
}

fn run_publish(input: &ItemInput<'_>) -> (Vec<u8>, Vec<u8>) {
    let data_len = input.item.extrinsic_size();
    let exports_len = (data_len as usize).next_multiple_of(SEGMENT_LEN);
    let mut exports = Vec::with_capacity(exports_len);
    input.extrinsics.iter().for_each(|extrinsic| exports.extend_from_slice(extrinsic));
    exports.resize(exports_len, 0);
    (data_len.to_le_bytes().to_vec(), exports)
}

/// The [`Refiner`] of the built-in programs.
#[derive(Clone, Copy, Debug, Default)]
pub struct BuiltinRefiner;

impl Refiner for BuiltinRefiner {
    fn has_program(&self, code_hash: &CodeHash) -> bool {
        Program::from_code_hash(code_hash).is_some()
    }

    fn refine(&self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let code_hash = &input.item.code_hash;
        let program = Program::from_code_hash(code_hash).ok_or_else(|| {
            RefineFailure(format!("this build lacks program {}", to_hex(code_hash)))
        })?;
        Ok(program.run(input))
    }
}
