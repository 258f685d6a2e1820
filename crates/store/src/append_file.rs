//! Durable appends at the cost of one `fdatasync`, and one or two writes.

use bytes::Bytes;

use crate::Error;
use crate::aligned::{DIRECT_ALIGNMENT, get_misalignment, reset_aligned};
use crate::directory::NamedFile;
use crate::frame::Salt;
use crate::tail_copy::{COPY_OVERHEAD_LEN, TailCopy};

/// The length of the zeros written after a small append that extends the file. Later appends
/// overwrite initialized blocks, so their sync changes neither the length nor the extents.
/// `journal/store.md` compares this with `fallocate` and `O_DIRECT`.
const PREFILL_LEN: usize = 256 << 10;

/// The zeros cover at least this many appends of the same length. Batches grow when commits are
/// slow, and must not become slower still by each extending the file.
const MIN_PREFILLED_APPEND_COUNT: usize = 6;

/// A larger append is not followed by zeros: that would halve the disk's usable bandwidth.
const MAX_PREFILLED_APPEND_LEN: usize = PREFILL_LEN;

/// A direct append keeps this many more buffered ones from prefilling, up to the maximum. The next
/// direct append would overwrite their zeros.
const UNPREFILLED_APPENDS_PER_DIRECT_APPEND: u32 = 6;
const MAX_UNPREFILLED_APPEND_COUNT: u32 = 32;

/// An append to a section is padded if that adds at most this fraction of it, which saves the write of
/// a tail copy. See `journal/entry-size.md`.
const MAX_PADDING_DIVISOR: usize = 32;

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
    /// Returns the most padding that a buffered append of the given length may get.
    get_max_padding_len: fn(usize) -> usize,
    /// The number of further appends that write no zeros after their last block.
    unprefilled_append_count: u32,
    /// The end of the zeros after `len`.
    prefilled_len: u64,
    /// Whether a failed append may have left bytes after `len`, or a tail copy.
    has_failed: bool,
    /// Kept between direct appends, so that its pages stay mapped.
    direct_buffer: Vec<u8>,
    /// Present unless every append is padded.
    tail_copy: Option<TailCopy>,
}

impl AppendFile {
    /// Continues `file` after its `len` bytes. No write will touch a block with acknowledged data, which a
    /// power loss during that write could destroy. Readers skip the padding as they skip damage.
    pub fn new_aligned(file: NamedFile, len: u64) -> Self {
        let len = len.next_multiple_of(DIRECT_ALIGNMENT as u64);
        Self {
            file,
            len,
            get_max_padding_len: |_| DIRECT_ALIGNMENT,
            unprefilled_append_count: 0,
            prefilled_len: len,
            has_failed: false,
            direct_buffer: Vec::new(),
            tail_copy: None,
        }
    }

    /// Continues `file` without padding. It has `len` durable bytes, and zeros up to `prefilled_len`.
    pub fn new_packed(file: NamedFile, len: u64, prefilled_len: u64, tail_copy: TailCopy) -> Self {
        Self {
            len,
            get_max_padding_len: |_| 0,
            prefilled_len,
            tail_copy: Some(tail_copy),
            ..Self::new_aligned(file, 0)
        }
    }

    /// Starts the empty `file`, whose appends are padded only where that is cheap. The first one must
    /// include the zeros of both tail copies.
    pub fn new_section(file: NamedFile, salt: Salt) -> Self {
        let get_max_padding_len = |len| COPY_OVERHEAD_LEN.max(len / MAX_PADDING_DIVISOR);
        Self { get_max_padding_len, ..Self::new_packed(file, 0, 0, TailCopy::for_section(salt)) }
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
        let padded_end = end.next_multiple_of(DIRECT_ALIGNMENT as u64);
        let is_padded = (padded_end - end) as usize <= (self.get_max_padding_len)(data.len());
        let tail_copy = self.tail_copy.as_ref().filter(|_| !is_padded);
        let next_copy = tail_copy.map(|copy| copy.create_next(&data, end));
        let evicted_range = get_cache_start(self.len)..get_cache_start(end);
        if !evicted_range.is_empty() {
            self.file.evict_range(evicted_range);
        }
        let mut written_end = end;
        if self.unprefilled_append_count > 0 {
            self.unprefilled_append_count -= 1;
        } else if end > self.prefilled_len && data.len() <= MAX_PREFILLED_APPEND_LEN {
            let prefill_len = PREFILL_LEN.max(MIN_PREFILLED_APPEND_COUNT * data.len());
            // Growing with the file keeps short logs and sections small.
            written_end += prefill_len.min(end as usize + (16 << 10)) as u64;
        }
        if is_padded {
            written_end = written_end.next_multiple_of(DIRECT_ALIGNMENT as u64);
        }
        data.resize((written_end - self.len) as usize, 0);
        let write_copy = || next_copy.iter().try_for_each(|copy| copy.write(&self.file, end));
        let write = self.file.write(&data, self.len).and_then(|()| write_copy());
        self.sync_append(write, if is_padded { padded_end } else { end }, written_end)?;
        self.tail_copy = next_copy.or(self.tail_copy.take());
        Ok(())
    }

    /// As [`Self::append`], but bypasses the page cache, and has whole blocks of its own.
    pub fn append_direct(
        &mut self,
        max_len: usize,
        encode: impl FnOnce(&mut Vec<u8>, u64),
    ) -> Result<(), Error> {
        self.trim_after_failure()?;
        self.unprefilled_append_count = MAX_UNPREFILLED_APPEND_COUNT
            .min(self.unprefilled_append_count + UNPREFILLED_APPENDS_PER_DIRECT_APPEND);
        let (offset, buffer) =
            (self.len.next_multiple_of(DIRECT_ALIGNMENT as u64), &mut self.direct_buffer);
        reset_aligned(buffer, max_len + DIRECT_ALIGNMENT);
        let start = buffer.len();
        encode(buffer, offset);
        let padded_len = (buffer.len() - start).next_multiple_of(DIRECT_ALIGNMENT);
        buffer.resize(start + padded_len, 0);

        let write = self.file.write_direct(&buffer[start..], offset);
        if buffer.capacity() > MAX_KEPT_BUFFER_LEN {
            *buffer = Vec::new();
        }
        let end = offset + padded_len as u64;
        self.sync_append(write, end, end)
    }

    /// If the last block is unreadable, a partial write or truncation of it would fail too, so this
    /// writes all of it again from memory.
    fn restore_unreadable_tail(&self) -> Result<(), Error> {
        let tail_len = get_misalignment(self.len);
        let start = self.len - tail_len as u64;
        match &self.tail_copy {
            Some(copy) if tail_len > 0 && self.file.read_direct(start, tail_len).is_err() => {
                copy.write_original(&self.file, start)
            }
            _ => Ok(()),
        }
    }

    /// Tests whether a direct append of `len` bytes succeeds, and removes it again.
    pub fn probe_append(&mut self, len: usize) -> Result<(), Error> {
        let start = self.len;
        // A file system that compresses stores zeros as a hole, which needs no space.
        self.append_direct(len, |data, _| data.resize(data.len() + len, 0xff))?;
        (self.len, self.has_failed) = (start, true);
        self.unprefilled_append_count = 0;
        self.trim()
    }

    /// Acknowledges the data up to `end`, if `write`, which ends at `written_end`, becomes durable.
    fn sync_append(
        &mut self,
        write: Result<(), Error>,
        end: u64,
        written_end: u64,
    ) -> Result<(), Error> {
        if let Err(error) = write.and_then(|()| self.file.sync()) {
            // The page cache may hold bytes that the disk lacks. If this fails too, the next
            // append repeats it, and recovery after a restart rewrites those bytes.
            self.has_failed = true;
            let _ = self.trim();
            return Err(error);
        }
        self.prefilled_len = self.prefilled_len.max(written_end);
        self.len = end;
        Ok(())
    }

    fn trim_after_failure(&mut self) -> Result<(), Error> {
        if self.has_failed { self.trim() } else { Ok(()) }
    }

    /// Durably removes the bytes of a failed append. Unlike [`Self::trim`], it needs no write to a readable file.
    pub fn truncate_failed_append(&mut self) -> Result<(), Error> {
        if self.has_failed { self.truncate() } else { Ok(()) }
    }

    fn truncate(&mut self) -> Result<(), Error> {
        self.restore_unreadable_tail()?;
        self.prefilled_len = self.len;
        self.file.set_len(self.len)?;
        self.file.sync()
    }

    /// Durably removes everything after the acknowledged data.
    pub fn trim(&mut self) -> Result<(), Error> {
        self.truncate()?;
        if let Some(copy) = &self.tail_copy
            && self.has_failed
            && self.len > 0
        {
            copy.erase_next(&self.file)?;
            self.file.sync()?;
        }
        self.has_failed = false;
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
