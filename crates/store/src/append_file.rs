//! Durable appends at the cost of one write and one `fdatasync`.

use bytes::Bytes;

use crate::Error;
use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment, reset_aligned};
use crate::directory::NamedFile;
use crate::tail_copy::TailCopy;

/// The length of the zeros written after a small append that extends the file. Later appends
/// overwrite initialized blocks, so their sync changes neither the length nor the extents.
/// `journal/store.md` compares this with `fallocate` and `O_DIRECT`.
const PREFILL_LEN: usize = 256 << 10;

/// The zeros cover at least this many appends of the same length. Batches grow when commits are
/// slow, and must not become slower still by each extending the file.
const MIN_PREFILLED_APPEND_COUNT: usize = 6;

/// A larger append is not followed by zeros: that would halve the disk's usable bandwidth.
const MAX_PREFILLED_APPEND_LEN: usize = PREFILL_LEN;

/// The end of a file that stays in the page cache. New data reuses the pages of older data, which
/// is far cheaper than fresh memory on a virtual machine (`journal/fresh-memory.md`).
const CACHED_TAIL_LEN: u64 = 64 << 20;
/// The largest folio. The kernel evicts only folios that lie inside the range.
const EVICTION_ALIGNMENT: u64 = 2 << 20;

/// A larger `direct_buffer` is freed after its append.
const MAX_KEPT_BUFFER_LEN: usize = 32 << 20;

/// A file that grows by durable appends.
pub struct AppendFile {
    file: NamedFile,
    /// The end of the acknowledged data and its padding.
    len: u64,
    /// Every append starts at a multiple of this.
    alignment: u64,
    /// The end of the zeros after `len`.
    prefilled_len: u64,
    /// The end of a failed append that may have left bytes after `len`.
    failed_end: Option<u64>,
    /// Kept between direct appends, so that its pages stay mapped.
    direct_buffer: Vec<u8>,
    /// Present if appends are packed.
    tail_copy: Option<TailCopy>,
}

impl AppendFile {
    /// Continues `file` after its `len` bytes. No write will touch a block with acknowledged data, which a
    /// power loss during that write could destroy. Readers skip the padding as they skip damage.
    pub fn new_aligned(file: NamedFile, len: u64) -> Self {
        let (alignment, direct_buffer) = (DIRECT_ALIGNMENT as u64, Vec::new());
        let (len, tail_copy) = (len.next_multiple_of(alignment), None);
        Self {
            file,
            len,
            alignment,
            prefilled_len: len,
            failed_end: None,
            direct_buffer,
            tail_copy,
        }
    }

    /// Continues `file` without padding. It has `len` durable bytes, and zeros up to `prefilled_len`.
    pub fn new_packed(file: NamedFile, len: u64, prefilled_len: u64, tail_copy: TailCopy) -> Self {
        Self {
            len,
            alignment: 1,
            prefilled_len,
            tail_copy: Some(tail_copy),
            ..Self::new_aligned(file, 0)
        }
    }

    pub fn get_len(&self) -> u64 {
        self.len
    }

    /// Durably appends what `encode` adds to a buffer, given its offset: at most `max_len` bytes.
    /// After an error nothing is acknowledged, and a retry is safe.
    pub fn append(
        &mut self,
        max_len: usize,
        encode: impl FnOnce(&mut Vec<u8>, u64),
    ) -> Result<(), Error> {
        self.trim_after_failure()?;
        let mut data = Vec::with_capacity(max_len);
        encode(&mut data, self.len);
        let end = self.len + data.len() as u64;
        let next_copy = self.tail_copy.as_ref().map(|copy| copy.write_next(&self.file, &data, end));
        let next_copy = next_copy.transpose()?;
        let evicted_range = get_cache_start(self.len)..get_cache_start(end);
        if !evicted_range.is_empty() {
            self.file.evict_range(evicted_range);
        }
        if end > self.prefilled_len && data.len() <= MAX_PREFILLED_APPEND_LEN {
            let prefill_len = PREFILL_LEN.max(MIN_PREFILLED_APPEND_COUNT * data.len());
            // Growing with the file keeps short logs and sections small.
            data.resize(data.len() + prefill_len.min(end as usize + (16 << 10)), 0);
        }
        data.resize(data.len().next_multiple_of(self.alignment as usize), 0);
        let write = self.file.write(&data, self.len);
        self.sync_append(write, end, self.len + data.len() as u64)?;
        self.tail_copy = next_copy;
        Ok(())
    }

    /// As [`Self::append`], but bypasses the page cache. It requires [`Self::new_aligned`].
    pub fn append_direct(
        &mut self,
        max_len: usize,
        encode: impl FnOnce(&mut Vec<u8>, u64),
    ) -> Result<(), Error> {
        self.trim_after_failure()?;
        let (offset, buffer) = (self.len, &mut self.direct_buffer);
        reset_aligned(buffer, max_len + DIRECT_ALIGNMENT);
        let start = buffer.len();
        encode(buffer, offset);
        let data_len = buffer.len() - start;
        let padded_len = data_len.next_multiple_of(DIRECT_ALIGNMENT);
        buffer.resize(start + padded_len, 0);

        let write = self.file.write_direct(&buffer[start..], offset);
        if buffer.capacity() > MAX_KEPT_BUFFER_LEN {
            *buffer = Vec::new();
        }
        self.sync_append(write, offset + data_len as u64, offset + padded_len as u64)
    }

    /// If the last block is unreadable, a partial write or truncation of it would fail too, so `len`
    /// moves to the next one. Readers skip the gap as they skip damage.
    ///
    /// The block may also have the start of a failed append's frame, and may become readable again.
    /// A reader then jumps to the end of that frame, so no later data may precede `failed_end`.
    fn skip_unreadable_tail(&mut self) {
        let tail_len = get_misalignment(self.len);
        if tail_len > 0 && self.file.read_direct(self.len - tail_len as u64, tail_len).is_err() {
            let end = self.len.max(self.failed_end.unwrap_or(0));
            self.len = end.next_multiple_of(DIRECT_ALIGNMENT as u64);
        }
    }

    /// Tests whether a direct append of `len` bytes succeeds, and removes it again.
    pub fn probe_append(&mut self, len: usize) -> Result<(), Error> {
        let start = self.len;
        // A file system that compresses stores zeros as a hole, which needs no space.
        self.append_direct(len, |data, _| data.resize(data.len() + len, 0xff))?;
        (self.len, self.failed_end) = (start, Some(start));
        self.trim()
    }

    /// Acknowledges the data up to `end`, if `write`, which ends at `padded_end`, becomes durable.
    fn sync_append(
        &mut self,
        write: Result<(), Error>,
        end: u64,
        padded_end: u64,
    ) -> Result<(), Error> {
        if let Err(error) = write.and_then(|()| self.file.sync()) {
            // The page cache may hold bytes that the disk lacks. If this fails too, the next
            // append repeats it, and recovery after a restart rewrites those bytes.
            self.failed_end = Some(end);
            let _ = self.trim();
            return Err(error);
        }
        self.prefilled_len = self.prefilled_len.max(padded_end);
        self.len = end.next_multiple_of(self.alignment);
        Ok(())
    }

    fn trim_after_failure(&mut self) -> Result<(), Error> {
        if self.failed_end.is_some() { self.trim() } else { Ok(()) }
    }

    /// Durably removes everything after the acknowledged data.
    pub fn trim(&mut self) -> Result<(), Error> {
        self.skip_unreadable_tail();
        self.prefilled_len = self.len;
        self.file.set_len(self.len)?;
        self.file.sync()?;
        self.failed_end = None;
        Ok(())
    }
}

/// Returns the offset from which a file of `len` bytes stays in the page cache.
fn get_cache_start(len: u64) -> u64 {
    len.saturating_sub(CACHED_TAIL_LEN) / EVICTION_ALIGNMENT * EVICTION_ALIGNMENT
}

/// Makes `file` durably hold `contents`, which were read from it at the given offsets.
///
/// After a failed sync Linux marks the pages clean, and a second sync skips them. Such a batch was
/// never acknowledged, and is the only one that is written again.
pub fn make_durable(file: &NamedFile, contents: &[(u64, Bytes)]) -> Result<(), Error> {
    file.sync()?;
    let Some(&(start, _)) = contents.first() else { return Ok(()) };
    // A file system without direct I/O would answer from the page cache.
    let end = file.get_len()?.max(start).next_multiple_of(EVICTION_ALIGNMENT);
    file.evict_range(start / EVICTION_ALIGNMENT * EVICTION_ALIGNMENT..end);
    let is_stale = |(offset, data): &&(u64, Bytes)| {
        !file.read_direct(*offset, data.len()).is_ok_and(|stored| stored == data)
    };
    let stale_contents = Vec::from_iter(contents.iter().filter(is_stale));
    stale_contents.iter().try_for_each(|(offset, data)| file.write(data, *offset))?;
    if stale_contents.is_empty() { Ok(()) } else { file.sync() }
}
