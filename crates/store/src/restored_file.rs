//! Reads a section through its tail copies, where a power loss has destroyed the blocks that they copy.
//!
//! A block cannot always be written back. The disk may be read-only, and the rest of the block may hold
//! acknowledged records, which a temporary read error may hide.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, NamedFile};
use crate::frame::Salt;
use crate::tail_copy::{SECTION_COPY_OFFSETS, decode_copy};
use crate::{Error, File};

/// The tail copies that differ from their section. Nearly every section has none.
#[derive(Clone, Default)]
pub struct RestoredTails {
    /// What reads return in place of the file's content, by the offset of a block.
    pub blocks: BTreeMap<u64, Bytes>,
    /// The offset and the encoding of each copy in use.
    pub copies: Vec<(u64, Bytes)>,
    /// Whether the rest of a restored block is unreadable, and reads as zeros.
    pub has_unreadable_block: bool,
}

impl RestoredTails {
    /// `prefix` is the content of `file` before its first record.
    pub fn load(
        directory: &Directory,
        file: &NamedFile,
        prefix: &Bytes,
        salt: Salt,
    ) -> Result<Self, Error> {
        let (mut restored, file_len) = (Self::default(), file.get_len()?);
        let decode = |start: usize| {
            let data = prefix.slice_ref(prefix.get(start..start + DIRECT_ALIGNMENT)?);
            Some((decode_copy(salt, &data, file_len)?, (start as u64, data)))
        };
        let mut copies = Vec::from_iter(SECTION_COPY_OFFSETS.into_iter().filter_map(decode));
        // Of two copies of one block, the longer one begins with the other.
        copies.sort_by_key(|((_, tail), _)| tail.len());
        for ((offset, tail), copy) in copies {
            let content = match directory.read_if_readable(file, offset, tail.len())? {
                Some(stored) if stored == tail => continue,
                Some(_) => tail,
                None => {
                    restored.has_unreadable_block = true;
                    let mut block = tail.to_vec();
                    block.resize((file_len - offset).min(DIRECT_ALIGNMENT as u64) as usize, 0);
                    block.into()
                }
            };
            restored.blocks.insert(offset, content);
            restored.copies.push(copy);
        }
        Ok(restored)
    }

    /// Returns `file`, whose reads have the restored content.
    pub fn apply(&self, file: NamedFile) -> NamedFile {
        if self.blocks.is_empty() {
            return file;
        }
        let restored = RestoredFile { inner: file.file, blocks: self.blocks.clone() };
        NamedFile { file: Arc::new(restored), path: file.path }
    }
}

struct RestoredFile {
    inner: Arc<dyn File>,
    blocks: BTreeMap<u64, Bytes>,
}

impl File for RestoredFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let (end, mut len) = (offset + buffer.len() as u64, 0);
        for (&start, content) in self.blocks.range(..end) {
            let skipped_len = offset.saturating_sub(start) as usize;
            let Some(mut content) = content.get(skipped_len..) else { continue };
            let gap_end = start.saturating_sub(offset) as usize;
            len += self.inner.read_at(&mut buffer[len..gap_end], offset + len as u64)?;
            if len < gap_end {
                return Ok(len);
            }
            len += io::Read::read(&mut content, &mut buffer[len..])?;
        }
        Ok(len + self.inner.read_at(&mut buffer[len..], offset + len as u64)?)
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.inner.write_at(data, offset)
    }

    fn get_len(&self) -> io::Result<u64> {
        self.inner.get_len()
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.inner.set_len(len)
    }

    fn sync(&self) -> io::Result<()> {
        self.inner.sync()
    }

    fn discard_range(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.discard_range(range)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.inner.prefetch_range(range);
    }

    fn evict_range(&self, range: Range<u64>) {
        self.inner.evict_range(range);
    }
}
