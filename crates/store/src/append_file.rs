//! Durable appends at the cost of one write and one `fdatasync`.

use crate::Error;
use crate::directory::NamedFile;

/// The length of the zeros written after a small append that extends the file. Later appends
/// overwrite initialized blocks, so their sync changes neither the length nor the extents.
/// `journal/store.md` compares this with `fallocate` and `O_DIRECT`.
const PREFILL_LEN: usize = 256 << 10;

/// A larger append is not followed by zeros: that would halve the disk's usable bandwidth.
const MAX_PREFILLED_APPEND_LEN: usize = PREFILL_LEN / 4;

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
