//! The built-in programs: deterministic, integer-only and gas-metered.

use std::{convert::Infallible, ops::Range};

use coreguard_protocol::{CodeHash, SEGMENT_LEN, hex::to_hex};
use jam_std_common::hash_raw;
use jam_types::WorkItem;

use crate::{
    ItemInput, ItemOutput, RefineFailure, Refiner, WorkError, transposition::run_transposed,
};

/// Reading or writing this many bytes costs one unit of gas, as one round does.
const BYTES_PER_GAS: usize = 8;
/// The bytes or rounds between two checkpoints. Either takes about a millisecond.
const CHUNK_LEN: usize = 1 << 20;

/// A built-in program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Program {
    /// Absorbs payload, extrinsics and imports, runs the number of rounds in the payload's first
    /// 8 bytes (little-endian), and derives incompressible exports. Its output is a 32-byte digest.
    Compute,
    /// Exports its extrinsics, concatenated and padded with zeros to whole segments. Its output
    /// is their length, as 4 little-endian bytes.
    Publish,
    /// As `Publish`, for a file whose extrinsics have the layout of [`Transposition`](crate::Transposition).
    /// Validators then store and receive it once instead of twice.
    PublishTransposed,
}

impl Program {
    /// Every built-in program.
    pub const ALL: [Self; 3] = [Self::Compute, Self::Publish, Self::PublishTransposed];

    /// Returns the hash by which a work item selects this program.
    pub fn code_hash(self) -> CodeHash {
        let name: &[u8] = match self {
            Self::Compute => b"coreguard/program/compute/1",
            Self::Publish => b"coreguard/program/publish/1",
            Self::PublishTransposed => b"coreguard/program/publish-transposed/1",
        };
        hash_raw(name).into()
    }

    /// Returns the program that `code_hash` selects.
    pub fn from_code_hash(code_hash: &CodeHash) -> Option<Self> {
        Self::ALL.into_iter().find(|program| program.code_hash() == *code_hash)
    }

    /// Returns whether the program exports a file, and outputs its length.
    pub fn is_publishing(self) -> bool {
        matches!(self, Self::Publish | Self::PublishTransposed)
    }

    /// Runs `round_count` rounds of [`Program::Compute`]. Each depends on the one before it.
    pub fn run_rounds(state: u64, round_count: u64) -> u64 {
        run_round_range(state, 0..round_count)
    }

    /// Returns the exports of a run of [`Program::Compute`] whose output is `digest`. A checker
    /// can thus derive a package's imports from reports, without running their ancestors.
    pub fn derive_exports(digest: &[u8], export_count: u16) -> Vec<u8> {
        let Ok(exports) = expand_digest(digest, export_count, || Ok::<_, Infallible>(()));
        exports
    }

    fn run(self, input: &ItemInput<'_>) -> Result<ItemOutput, RefineFailure> {
        let item = input.item;
        let round_count = match (self, item.payload.first_chunk()) {
            (Self::Publish | Self::PublishTransposed, _) => 0,
            (Self::Compute, Some(bytes)) => u64::from_le_bytes(*bytes),
            (Self::Compute, None) => return Ok(ItemOutput::from_error(WorkError::Panic, 0)),
        };
        let gas_used = compute_gas(item, round_count);
        if gas_used > item.refine_gas_limit {
            return Ok(ItemOutput::from_error(WorkError::OutOfGas, item.refine_gas_limit));
        }
        let (output, exports) = match self {
            Self::Compute => run_compute(input, round_count)?,
            Self::Publish => run_publish(input)?,
            Self::PublishTransposed => match run_transposed(input)? {
                Some([output, exports]) => (output, exports),
                None => return Ok(ItemOutput::from_error(WorkError::Panic, 0)),
            },
        };
        Ok(ItemOutput { result: Ok(output), exports, gas_used })
    }
}

/// Returns the gas of a built-in program that runs `round_count` rounds for `item`.
pub(crate) fn compute_gas(item: &WorkItem, round_count: u64) -> u64 {
    let segment_count = item.import_segments.len() + usize::from(item.export_count);
    let len = item.payload.len() + item.extrinsic_size() as usize + segment_count * SEGMENT_LEN;
    round_count.saturating_add(len.div_ceil(BYTES_PER_GAS) as u64)
}

fn run_round_range(state: u64, rounds: Range<u64>) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    rounds.fold(state, |state, round| {
        (state ^ state >> 32).wrapping_mul(MULTIPLIER).wrapping_add(round)
    })
}

fn expand_digest<E>(
    digest: &[u8],
    export_count: u16,
    checkpoint: impl Fn() -> Result<(), E>,
) -> Result<Vec<u8>, E> {
    let mut exports = vec![0; usize::from(export_count) * SEGMENT_LEN];
    let mut reader = blake3::Hasher::new().update(digest).finalize_xof();
    for chunk in exports.chunks_mut(CHUNK_LEN) {
        checkpoint()?;
        reader.fill(chunk);
    }
    Ok(exports)
}

fn run_compute(
    input: &ItemInput<'_>,
    round_count: u64,
) -> Result<(Vec<u8>, Vec<u8>), RefineFailure> {
    let mut hasher = blake3::Hasher::new();
    let (payload, imports) = (&input.item.payload[..], input.imports.as_flattened());
    for part in [payload].iter().chain(&input.extrinsics).chain([&imports]) {
        // Hashing each part apart keeps part boundaries in the result and BLAKE3's input aligned.
        let mut part_hasher = blake3::Hasher::new();
        for chunk in part.chunks(CHUNK_LEN) {
            input.checkpoint()?;
            part_hasher.update(chunk);
        }
        hasher.update(part_hasher.finalize().as_bytes());
    }
    let mut seed = [0; 8];
    hasher.finalize_xof().fill(&mut seed);
    let mut state = u64::from_le_bytes(seed);
    for start in (0..round_count).step_by(CHUNK_LEN) {
        input.checkpoint()?;
        state = run_round_range(state, start..round_count.min(start + CHUNK_LEN as u64));
    }
    hasher.update(&state.to_le_bytes());

    let digest = hasher.finalize().as_bytes().to_vec();
    let exports = expand_digest(&digest, input.item.export_count, || input.checkpoint())?;
    Ok((digest, exports))
}

fn run_publish(input: &ItemInput<'_>) -> Result<(Vec<u8>, Vec<u8>), RefineFailure> {
    let data_len = input.item.extrinsic_size();
    let exports_len = (data_len as usize).next_multiple_of(SEGMENT_LEN);
    let mut exports = Vec::with_capacity(exports_len);
    for chunk in input.extrinsics.iter().flat_map(|extrinsic| extrinsic.chunks(CHUNK_LEN)) {
        input.checkpoint()?;
        exports.extend_from_slice(chunk);
    }
    exports.resize(exports_len, 0);
    Ok((data_len.to_le_bytes().to_vec(), exports))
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
            RefineFailure(format!(
                "{} {}",
                RefineFailure::UNKNOWN_PROGRAM_PREFIX,
                to_hex(code_hash)
            ))
        })?;
        program.run(input)
    }
}
