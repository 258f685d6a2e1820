//! Fills a new row-major byte matrix one column block at a time, on several threads.
//!
//! A maximum package has 66 MB of output, so coding is bound by memory traffic, which zeroing the
//! buffer first would double.
#![allow(unsafe_code, reason = "threads write disjoint columns of an uninitialized buffer")]

use std::ops::Range;

use bytes::Bytes;

use crate::parallel::{count_threads, run_workers};
use crate::simd::{CACHE_LINE_LEN, prefetch_bytes};

/// The dimensions of a matrix, and the positive width of its column blocks, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub row_count: usize,
    pub row_len: usize,
    pub block_len: usize,
}

/// Writes `columns` of every row, from the first row to the last.
pub(crate) struct BlockWriter {
    columns: Range<usize>,
    /// Invariant: only this writer accesses `columns.len()` bytes at each of `remaining_row_count`
    /// multiples of `row_stride` from here.
    next_row: *mut u8,
    row_stride: usize,
    remaining_row_count: usize,
}

// SAFETY: a writer has exclusive access to its bytes.
unsafe impl Send for BlockWriter {}

impl Shape {
    /// The distance between the rows of [`Self::fill_aligned`].
    pub fn get_aligned_stride(&self) -> usize {
        self.row_len.next_multiple_of(CACHE_LINE_LEN)
    }

    /// Returns the concatenated rows. Each thread calls `create_filler` once, and the result for
    /// each of its blocks.
    ///
    /// # Panics
    /// Unless the filler pushes exactly `row_count` rows.
    pub fn fill_packed<F: FnMut(&mut BlockWriter)>(
        self,
        create_filler: impl Fn() -> F + Sync,
    ) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(self.row_count * self.row_len);
        self.append_rows(&mut buffer, self.row_len, create_filler);
        buffer
    }

    /// As [`Self::fill_packed`], but every row starts a cache line and is padded with zeros.
    pub fn fill_aligned<F: FnMut(&mut BlockWriter)>(
        self,
        create_filler: impl Fn() -> F + Sync,
    ) -> Bytes {
        let row_stride = self.get_aligned_stride();
        let mut buffer = Vec::<u8>::with_capacity(self.row_count * row_stride + CACHE_LINE_LEN);
        let start = buffer.as_ptr().addr().wrapping_neg() % CACHE_LINE_LEN;
        buffer.resize(start, 0);
        self.append_rows(&mut buffer, row_stride, create_filler);
        Bytes::from(buffer).slice(start..)
    }

    fn append_rows<F: FnMut(&mut BlockWriter)>(
        self,
        buffer: &mut Vec<u8>,
        row_stride: usize,
        create_filler: impl Fn() -> F + Sync,
    ) {
        let len = self.row_count * row_stride;
        if len == 0 {
            return;
        }
        let rows = &mut buffer.spare_capacity_mut()[..len];
        for row in rows.chunks_exact_mut(row_stride) {
            row[self.row_len..].fill(std::mem::MaybeUninit::new(0));
        }
        let first_row = rows.as_mut_ptr().cast::<u8>();
        let writers = (0..self.row_len).step_by(self.block_len).map(|start| BlockWriter {
            columns: start..self.row_len.min(start + self.block_len),
            next_row: first_row.wrapping_add(start),
            row_stride,
            remaining_row_count: self.row_count,
        });
        let (mut writers, thread_count) = (Vec::from_iter(writers), count_threads(len));
        // Adjacent blocks share pages and prefetched cache lines, so a task has several.
        let task_len = writers.len().div_ceil(16 * thread_count);
        run_workers(thread_count, writers.chunks_mut(task_len), |tasks| {
            let mut fill_block = create_filler();
            for writer in tasks.flatten() {
                fill_block(writer);
                assert_eq!(writer.remaining_row_count, 0, "a block has unwritten rows");
            }
        });
        // SAFETY: the padding is zeroed, the blocks cover all columns, and each has all its rows.
        unsafe { buffer.set_len(buffer.len() + len) };
    }
}

impl BlockWriter {
    pub fn columns(&self) -> Range<usize> {
        self.columns.clone()
    }

    /// Writes `data` to this block's columns of the next row.
    pub fn push_row(&mut self, data: &[u8]) {
        assert!(self.remaining_row_count > 0 && data.len() == self.columns.len());
        // SAFETY: by the invariant, the target has `data.len()` bytes that nothing else refers to.
        unsafe { self.next_row.copy_from_nonoverlapping(data.as_ptr(), data.len()) };
        self.next_row = self.next_row.wrapping_add(self.row_stride);
        self.remaining_row_count -= 1;
        prefetch_bytes(self.next_row.wrapping_add(self.row_stride), data.len());
    }
}
