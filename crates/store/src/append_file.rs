//! Durable appends at the cost of one write and one `fdatasync`.

use crate::Error;
use crate::directory::NamedFile;

/// The length of the zeros written after a small append that extends the file. Later appends
/// overwrite initialized blocks, so their sync changes neither the length nor the extents.
/// `journal/store.md` compares this with `fallocate` and `O_DIRECT`.
const PREFILL_LEN: usize = 256 << 10;

/// A larger append is not followed by zeros: that would halve the disk's usable bandwidth.
const MAX_PREFILLED_APPEND_LEN: usize = PREFILL_LEN / 4;

/// The end of a file that stays in the page cache: two and a half slots at full load. New data
/// reuses the pages of older data, which is far cheaper than fresh memory on a virtual machine
/// (`journal/fresh-memory.md`).
const CACHED_TAIL_LEN: u64 = 64 << 20;
/// The largest folio. The kernel evicts only folios that lie inside the range.
const EVICTION_ALIGNMENT: u64 = 2 << 20;

/// A file that grows by durable appends.
pub struct AppendFile {
    file: NamedFile,
    /// The end of the acknowledged data.
    len: u64,
    /// The end of the zeros after `len`.
    prefilled_len: u64,
    /// Whether a failed append may have left bytes after `len`.
    has_failed: bool,
}

impl AppendFile {
    /// Continues `file`, whose whole content is `len` durable bytes.
    pub fn new(file: NamedFile, len: u64) -> Self {
        Self { file, len, prefilled_len: len, has_failed: false }
    }

    pub fn get_len(&self) -> u64 {
        self.len
    }

    /// Appends `data` durably. After an error the length is unchanged and a retry is safe.
    pub fn append(&mut self, mut data: Vec<u8>) -> Result<(), Error> {
        if self.has_failed {
            self.trim()?;
        }
        let end = self.len + data.len() as u64;
        let evicted_range = get_cache_start(self.len)..get_cache_start(end);
        if !evicted_range.is_empty() {
            self.file.evict_range(evicted_range);
        }
        if end > self.prefilled_len && data.len() <= MAX_PREFILLED_APPEND_LEN {
            // Growing with the file keeps short logs and sections small.
            data.resize(data.len() + PREFILL_LEN.min(end as usize + (16 << 10)), 0);
        }
        if let Err(error) = self.file.write(&data, self.len).and_then(|()| self.file.sync()) {
            // The page cache may hold bytes that the disk lacks. If this fails too, the next
            // append repeats it, and recovery after a restart rewrites those bytes.
            self.has_failed = true;
            let _ = self.trim();
            return Err(error);
        }
        self.prefilled_len = self.prefilled_len.max(self.len + data.len() as u64);
        self.len = end;
        Ok(())
    }

    /// Durably removes everything after the acknowledged data.
    pub fn trim(&mut self) -> Result<(), Error> {
        self.prefilled_len = self.len;
        self.file.set_len(self.len)?;
        self.file.sync()?;
        self.has_failed = false;
        Ok(())
    }
}

/// Returns the offset from which a file of `len` bytes stays in the page cache.
fn get_cache_start(len: u64) -> u64 {
    len.saturating_sub(CACHED_TAIL_LEN) / EVICTION_ALIGNMENT * EVICTION_ALIGNMENT
}
