//! The layout of [`Program::PublishTransposed`], whose segment shards repeat its bundle shards.
//!
//! The erasure code cuts a bundle into R *rows*, and each segment into R *cells*. Here row `i` ends with
//! cell `i` of every segment. Row 0 starts with the package, and the others with as many zeros.
//! See `journal/transposed-publish.md`.

use coreguard_coding::{Code, MIN_OVERLAP_LEN};
use coreguard_protocol::{Package, SEGMENT_LEN};
use jam_types::WorkItem;

use crate::{ItemInput, Program, RefineFailure, programs::compute_gas};

/// The segments that are copied together. One cache line of each stays in L1 from one row to the next.
const SEGMENTS_PER_TILE: usize = 64;

/// Where a file's segments lie in the concatenated extrinsics, which end with the last row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transposition {
    file_len: usize,
    row_count: usize,
    /// The distance between the cells of two adjacent rows.
    row_len: usize,
}

impl Transposition {
    /// The length of [`Self::to_payload`]: `file_len`, `row_count` and `row_len`, 4 little-endian bytes each.
    pub const PAYLOAD_LEN: usize = 12;

    /// Returns the layout of `file_len` bytes for `code`, after an encoded package of `package_len`
    /// bytes, or `None` if its shards would have too little overlap.
    pub fn new(code: Code, file_len: usize, package_len: usize) -> Option<Self> {
        let mut layout = Self { file_len, row_count: code.recovery_threshold(), row_len: 0 };
        // A row consists of 16-bit words.
        let (cells_len, prefix_len) = (layout.get_cells_len(), package_len.next_multiple_of(2));
        layout.row_len = prefix_len + cells_len;
        (cells_len >= MIN_OVERLAP_LEN.max(2 * prefix_len)).then_some(layout)
    }

    /// Returns the payload of the work item.
    pub fn to_payload(self) -> Vec<u8> {
        [self.file_len, self.row_count, self.row_len]
            .map(|field| (field as u32).to_le_bytes())
            .concat()
    }

    /// Returns the layout in the payload of `item`, if its extrinsics have that many cells.
    fn from_item(item: &WorkItem) -> Option<Self> {
        let (&[file_len, row_count, row_len], []) = item.payload.as_chunks() else { return None };
        let [file_len, row_count, row_len] =
            [file_len, row_count, row_len].map(|field| u32::from_le_bytes(field) as usize);
        let layout = Self { file_len, row_count, row_len };
        let is_valid = SEGMENT_LEN.is_multiple_of(row_count)
            && file_len.div_ceil(SEGMENT_LEN) == usize::from(item.export_count)
            && layout.get_cells_len() <= row_len
            && layout.get_span_len() <= item.extrinsic_size() as usize;
        is_valid.then_some(layout)
    }

    fn get_cell_len(self) -> usize {
        SEGMENT_LEN / self.row_count
    }

    /// Returns the length of the cells of one row.
    fn get_cells_len(self) -> usize {
        self.file_len.div_ceil(SEGMENT_LEN) * self.get_cell_len()
    }

    /// Returns the distance from the start of the first row's cells to the end of the last row's.
    fn get_span_len(self) -> usize {
        (self.row_count - 1) * self.row_len + self.get_cells_len()
    }

    /// Returns the concatenated extrinsics, for the `package_len` of [`Self::new`]. The file is the
    /// concatenation of `parts`.
    pub fn transpose_file(self, parts: &[impl AsRef<[u8]>], package_len: usize) -> Vec<u8> {
        let mut data = vec![0; self.row_count * self.row_len - package_len];
        let (start, cell_len) = (data.len() - self.get_span_len(), self.get_cell_len());
        let (mut parts, mut part) = (parts.iter().map(AsRef::as_ref), &[][..]);
        let (tile_len, mut tile) = (SEGMENTS_PER_TILE * SEGMENT_LEN, Vec::new());
        for tile_index in 0..self.file_len.div_ceil(tile_len) {
            tile.clear();
            while tile.len() < tile_len
                && let Some(next) = if part.is_empty() { parts.next() } else { Some(part) }
            {
                let copied;
                (copied, part) = next.split_at(next.len().min(tile_len - tile.len()));
                tile.extend_from_slice(copied);
            }
            tile.resize(tile.len().next_multiple_of(SEGMENT_LEN), 0);
            let tile_start = start + tile_index * SEGMENTS_PER_TILE * cell_len;
            for row in 0..self.row_count {
                let cells = data[tile_start + row * self.row_len..].chunks_exact_mut(cell_len);
                for (cell, segment) in cells.zip(tile.chunks_exact(SEGMENT_LEN)) {
                    copy_cell(cell, &segment[row * cell_len..][..cell_len]);
                }
            }
        }
        data
    }

    fn gather_exports(self, data: &[u8], input: &ItemInput<'_>) -> Result<Vec<u8>, RefineFailure> {
        let mut exports = vec![0; self.file_len.next_multiple_of(SEGMENT_LEN)];
        let (start, cell_len) = (data.len() - self.get_span_len(), self.get_cell_len());
        for (tile_index, tile) in exports.chunks_mut(SEGMENTS_PER_TILE * SEGMENT_LEN).enumerate() {
            input.checkpoint()?;
            let tile_start = start + tile_index * SEGMENTS_PER_TILE * cell_len;
            for row in 0..self.row_count {
                let cells = data[tile_start + row * self.row_len..].chunks_exact(cell_len);
                for (cell, segment) in cells.zip(tile.chunks_exact_mut(SEGMENT_LEN)) {
                    copy_cell(&mut segment[row * cell_len..][..cell_len], cell);
                }
            }
        }
        Ok(exports)
    }
}

/// A constant length replaces a million `memcpy` calls with moves for the shortest cells.
#[inline(always)]
fn copy_cell(target: &mut [u8], source: &[u8]) {
    match <&mut [u8; 12]>::try_from(&mut *target) {
        Ok(target) => target.copy_from_slice(source),
        Err(_) => target.copy_from_slice(source),
    }
}

/// Returns the output and the exports of [`Program::PublishTransposed`], or `None` if it panics.
pub(crate) fn run_transposed(input: &ItemInput<'_>) -> Result<Option<[Vec<u8>; 2]>, RefineFailure> {
    let Some(layout) = Transposition::from_item(input.item) else { return Ok(None) };
    let exports = layout.gather_exports(input.joined_extrinsics, input)?;
    // Readers expect zeros after a file. Clearing the padding would end the overlap that a quota counts on.
    let padding = &exports[layout.file_len..];
    let file_len =
        layout.file_len + padding.iter().rposition(|&byte| byte != 0).map_or(0, |i| i + 1);
    Ok(Some([(file_len as u32).to_le_bytes().to_vec(), exports]))
}

/// Returns the bytes that count against a builder's quota. Exports that repeat the bundle count once.
pub fn get_quota_len(package: &Package, code: Code) -> usize {
    let export_count =
        if has_overlapping_shards(package, code) { 0 } else { package.export_count() };
    package.max_bundle_len() + export_count * SEGMENT_LEN
}

/// Returns whether each shard of `package` will [overlap](Code::measure_overlap), whatever its
/// extrinsics contain. Validators then store its exports as a part of its bundle.
pub fn has_overlapping_shards(package: &Package, code: Code) -> bool {
    let [item] = &package.contents().items[..] else { return false };
    let is_aligned = |layout: Transposition| {
        layout.row_count == code.recovery_threshold()
            && layout.row_count * layout.row_len == package.imports_offset()
            && layout.row_len == code.bundle_shard_len(package.imports_offset())
            && layout.get_cells_len() >= MIN_OVERLAP_LEN
    };
    item.code_hash == Program::PublishTransposed.code_hash()
        && item.import_segments.is_empty()
        && !crate::is_pvm_item(item)
        && compute_gas(item, 0) <= item.refine_gas_limit
        && Transposition::from_item(item).is_some_and(is_aligned)
}
