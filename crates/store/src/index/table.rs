//! An immutable sorted table of fixed-size rows, stored as a static B-tree of checksummed pages.
//!
//! The leaves come first. Each level above holds the first row of every page of the level below,
//! so the shape follows from the row count and needs no pointers. Only the root stays in memory.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Table | 4,096-byte pages of sorted rows, zero-padded, each ending in a checksum 8 (seed: run seed XOR page number). Leaves come first; each further level holds the first row of every page of the level before. |

use std::cmp;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{iter, mem};

use bytes::{BufMut, Bytes};

use crate::Error;
use crate::directory::NamedFile;
use crate::frame::compute_checksum;

pub const PAGE_LEN: usize = 4096;
const CONTENT_LEN: usize = PAGE_LEN - 8;
const WRITE_BUFFER_LEN: usize = 128 << 10;
/// A large merge syncs this often, so that its writeback never stalls an append for long.
const PAGES_PER_SYNC: u64 = 2048;

/// Compares two rows as byte strings. Their first 16 bytes nearly always decide, without `memcmp`.
#[inline]
pub fn compare_rows<const N: usize>(left: &[u8; N], right: &[u8; N]) -> cmp::Ordering {
    let get_prefix = |row: &[u8; N]| row.first_chunk().map(|prefix| u128::from_be_bytes(*prefix));
    get_prefix(left).cmp(&get_prefix(right)).then_with(|| left.cmp(right))
}

/// A row that is ordered by [`compare_rows`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct OrderedRow<const N: usize>(pub [u8; N]);

impl<const N: usize> Ord for OrderedRow<N> {
    fn cmp(&self, other: &Self) -> cmp::Ordering {
        compare_rows(&self.0, &other.0)
    }
}

impl<const N: usize> PartialOrd for OrderedRow<N> {
    fn partial_cmp(&self, other: &Self) -> Option<cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// A file of checksummed pages.
pub struct PageFile {
    pub file: NamedFile,
    seed: u64,
    is_damaged: AtomicBool,
}

impl PageFile {
    pub fn new(file: NamedFile, seed: u64) -> Self {
        Self { file, seed, is_damaged: AtomicBool::new(false) }
    }

    /// Returns whether any read has failed.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    fn read_page(&self, page: u64) -> Result<Bytes, Error> {
        let data = self.file.read(page * PAGE_LEN as u64, PAGE_LEN).ok().filter(|data| {
            data.split_at_checked(CONTENT_LEN).is_some_and(|(content, checksum)| {
                compute_checksum(self.seed ^ page, content).to_be_bytes() == checksum
            })
        });
        data.ok_or_else(|| {
            self.is_damaged.store(true, Ordering::Relaxed);
            Error::DamagedIndex { path: self.file.path.clone(), page }
        })
    }
}

/// Writes tables one after another.
pub struct PageWriter {
    file: NamedFile,
    seed: u64,
    buffer: Vec<u8>,
    page_count: u64,
    written_len: u64,
    /// The number of rows in the current level.
    row_count: u64,
    /// The first row of each of its pages.
    first_rows: Vec<u8>,
}

impl PageWriter {
    pub fn new(file: &NamedFile, seed: u64) -> Self {
        let (file, buffer) = (file.clone(), Vec::with_capacity(WRITE_BUFFER_LEN));
        let (page_count, written_len, row_count, first_rows) = Default::default();
        Self { file, seed, buffer, page_count, written_len, row_count, first_rows }
    }

    /// Writes the sorted `rows` as a table and returns their count.
    pub fn write_table<const N: usize>(
        &mut self,
        mut rows: impl Iterator<Item = Result<[u8; N], Error>>,
    ) -> Result<u64, Error> {
        rows.try_for_each(|row| self.add_row(&row?))?;
        self.finish_table::<N>()
    }

    /// Adds the next row of the current table.
    pub fn add_row<const N: usize>(&mut self, row: &[u8; N]) -> Result<(), Error> {
        if self.row_count.is_multiple_of(Table::<N>::ROWS_PER_PAGE) {
            self.finish_page()?;
            self.first_rows.put_slice(row);
        }
        self.buffer.extend_from_slice(row);
        self.row_count += 1;
        Ok(())
    }

    /// Writes the levels above the added rows, and returns the count of those rows.
    pub fn finish_table<const N: usize>(&mut self) -> Result<u64, Error> {
        let row_count = self.row_count;
        loop {
            self.finish_page()?;
            self.row_count = 0;
            match mem::take(&mut self.first_rows).as_chunks::<N>().0 {
                [] | [_] => return Ok(row_count),
                rows => rows.iter().try_for_each(|row| self.add_row(row))?,
            }
        }
    }

    fn finish_page(&mut self) -> Result<(), Error> {
        let len = self.buffer.len() % PAGE_LEN;
        if len == 0 {
            return Ok(());
        }
        self.buffer.put_bytes(0, CONTENT_LEN - len);
        let content = &self.buffer[self.buffer.len() - CONTENT_LEN..];
        self.buffer.put_u64(compute_checksum(self.seed ^ self.page_count, content));
        self.page_count += 1;
        if self.buffer.len() == WRITE_BUFFER_LEN {
            self.file.write(&self.buffer, self.written_len)?;
            self.written_len += WRITE_BUFFER_LEN as u64;
            self.buffer.clear();
        }
        if self.page_count.is_multiple_of(PAGES_PER_SYNC) {
            self.file.sync()?;
        }
        Ok(())
    }

    /// Writes the remaining pages, followed by `footer`.
    pub fn finish(&mut self, footer: &[u8]) -> Result<(), Error> {
        self.buffer.put_slice(footer);
        self.file.write(&self.buffer, self.written_len)
    }
}

#[derive(Clone, Copy)]
struct Level {
    first_page: u64,
    row_count: u64,
}

/// A table with rows of `N` bytes.
pub struct Table<const N: usize> {
    pages: Arc<PageFile>,
    /// Leaves first. Empty if the table is.
    levels: Vec<Level>,
    root: Bytes,
    /// The page after the table.
    pub end_page: u64,
}

impl<const N: usize> Table<N> {
    const ROWS_PER_PAGE: u64 = (CONTENT_LEN / N) as u64;

    pub fn open(pages: Arc<PageFile>, first_page: u64, row_count: u64) -> Result<Self, Error> {
        let (mut levels, mut end_page, mut row_count) = (Vec::new(), first_page, row_count);
        while row_count > 0 {
            levels.push(Level { first_page: end_page, row_count });
            let page_count = row_count.div_ceil(Self::ROWS_PER_PAGE);
            end_page += page_count;
            row_count = if page_count > 1 { page_count } else { 0 };
        }
        let root = levels.last().map(|level| pages.read_page(level.first_page)).transpose()?;
        Ok(Self { pages, levels, root: root.unwrap_or_default(), end_page })
    }

    /// Returns the rows of page `index` of the level at `height`, or none if it has no such page.
    fn read_rows(&self, height: usize, index: u64) -> Result<Bytes, Error> {
        let Some(level) = self.levels.get(height) else { return Ok(Bytes::new()) };
        let remaining = level.row_count.saturating_sub(index * Self::ROWS_PER_PAGE);
        let mut page = if remaining == 0 || height + 1 == self.levels.len() {
            self.root.clone()
        } else {
            self.pages.read_page(level.first_page + index)?
        };
        page.truncate(remaining.min(Self::ROWS_PER_PAGE) as usize * N);
        Ok(page)
    }

    /// Returns the leaf where the rows from `start` on begin, as its index and those of its rows.
    fn seek(&self, start: &[u8; N]) -> Result<(u64, Bytes), Error> {
        let count_lower = |rows: &Bytes| {
            rows.as_chunks::<N>().0.partition_point(|row| compare_rows(row, start).is_lt())
        };
        let mut index = 0;
        for height in (1..self.levels.len()).rev() {
            let child = count_lower(&self.read_rows(height, index)?).saturating_sub(1);
            index = index * Self::ROWS_PER_PAGE + child as u64;
        }
        let rows = self.read_rows(0, index)?;
        Ok((index, rows.slice(count_lower(&rows) * N..)))
    }

    /// Iterates over the rows in `first..=last`. An error is the last item.
    pub fn iterate(
        &self,
        first: [u8; N],
        last: [u8; N],
    ) -> impl Iterator<Item = Result<[u8; N], Error>> {
        let mut cursor = self.seek(&first);
        let mut offset = 0;
        iter::from_fn(move || {
            if let Ok((index, rows)) = &cursor
                && offset == rows.len()
            {
                cursor = self.read_rows(0, index + 1).map(|rows| (index + 1, rows));
                offset = 0;
            }
            let Ok((_, rows)) = &cursor else {
                let exhausted = Ok((self.end_page, Bytes::new()));
                return mem::replace(&mut cursor, exhausted).err().map(Err);
            };
            let row = *rows[offset..]
                .first_chunk::<N>()
                .filter(|row| compare_rows(row, &last).is_le())?;
            offset += N;
            Some(Ok(row))
        })
    }
}

/// Merges sorted row iterators. An error is yielded as soon as a source has one.
pub fn merge_rows<const N: usize>(
    sources: impl IntoIterator<Item = impl Iterator<Item = Result<[u8; N], Error>>>,
) -> impl Iterator<Item = Result<[u8; N], Error>> {
    itertools::kmerge_by(sources, |a: &Result<_, _>, b: &Result<_, _>| match (a, b) {
        (Ok(a), Ok(b)) => compare_rows(a, b).is_lt(),
        _ => b.is_ok(),
    })
}
