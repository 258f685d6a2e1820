//! The file that lets an upload resume: a header, and the receipt of each certified part after its length.

use std::{
    collections::BTreeMap,
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use coreguard_protocol::{Receipt, SegmentTreeRoot};
use parking_lot::Mutex;

use super::receipt::{Extent, MAX_PART_RECEIPT_LEN};
use crate::{JournalError, file_lock::LockedFile, files::resolve_target};

const HEADER: &[u8] = b"coreguard-file-journal 1\n";
const LENGTH_PREFIX_LEN: u64 = size_of::<u32>() as u64;

/// The receipts of the parts that are certified so far. A part is found by its content, so a
/// journal is valid for any file, and a damaged entry only makes its part be published again.
///
/// Pass it to [`submit_file`](crate::Client::submit_file), save the receipt, and then
/// [`remove`](Self::remove) it. The file is locked while a clone or that receipt exists.
#[derive(Clone, Debug)]
pub struct FileJournal {
    path: PathBuf,
    pub(super) file: Arc<LockedFile>,
    index: Arc<Mutex<Index>>,
    /// Held during a write, which `index` must not be, because the executor reads that.
    append_lock: Arc<Mutex<()>>,
}

#[derive(Debug)]
struct Index {
    /// The newest receipt with each segments root.
    extents: BTreeMap<SegmentTreeRoot, Extent>,
    /// The end of the last intact entry.
    valid_len: u64,
}

impl FileJournal {
    /// Opens the journal at `path`, or creates an empty one. It blocks.
    pub fn open(path: impl Into<PathBuf>) -> Result<Self, JournalError> {
        let path = path.into();
        let opened = (resolve_target(&path).map_err(TryLockError::Error))
            .and_then(|target| LockedFile::open(&target))
            .and_then(|file| Ok((read_index(&file, &path).map_err(TryLockError::Error)?, file)));
        match opened {
            Ok((Some(index), file)) => Ok(Self {
                path,
                file: Arc::new(file),
                index: Arc::new(Mutex::new(index)),
                append_lock: Arc::default(),
            }),
            Ok((None, _)) => Err(JournalError::Invalid(path)),
            Err(TryLockError::WouldBlock) => Err(JournalError::Locked(path)),
            Err(TryLockError::Error(source)) => Err(JournalError::Io { path, source }),
        }
    }

    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns the number of distinct parts that have a receipt.
    pub fn count_parts(&self) -> usize {
        self.index.lock().extents.len()
    }

    /// Deletes the file, unless another one has replaced it. It blocks.
    pub fn remove(self) -> Result<(), JournalError> {
        let remove = || {
            let target = resolve_target(&self.path)?;
            let (current, opened) = (target.metadata()?, self.file.metadata()?);
            let is_same = (current.dev(), current.ino()) == (opened.dev(), opened.ino());
            if is_same { fs::remove_file(target) } else { Ok(()) }
        };
        remove().map_err(|source| self.to_error(source))
    }

    /// Returns the unverified receipt of a part with segments root `root`. It blocks.
    pub(super) fn find_receipt(&self, root: SegmentTreeRoot) -> Option<(Extent, Receipt)> {
        let extent = *self.index.lock().extents.get(&root)?;
        Some((extent, Receipt::from_bytes(&extent.read_from(&self.file).ok()?).ok()?))
    }

    /// Blocks until `receipt` is durable, and returns its position in the file.
    pub(super) fn append(&self, receipt: &Receipt) -> Result<Extent, JournalError> {
        let (contents, _guard) = (receipt.to_bytes(), self.append_lock.lock());
        let (offset, len) = (self.index.lock().valid_len, contents.len() as u32);
        (self.file.write_all_at(&[&len.to_le_bytes()[..], &contents].concat(), offset))
            .and_then(|()| self.file.sync_data())
            .map_err(|source| self.to_error(source))?;
        let extent = Extent { offset: offset + LENGTH_PREFIX_LEN, len };
        self.index.lock().insert(receipt, extent);
        Ok(extent)
    }

    fn to_error(&self, source: io::Error) -> JournalError {
        JournalError::Io { path: self.path.clone(), source }
    }
}

impl Index {
    fn insert(&mut self, receipt: &Receipt, extent: Extent) {
        self.extents.insert(receipt.guarantee.report.package_spec.exports_root, extent);
        self.valid_len = extent.get_end();
    }
}

/// Returns `None` if `file` is not a journal. An empty one gets its header.
fn read_index(file: &File, path: &Path) -> io::Result<Option<Index>> {
    let (file_len, mut offset) = (file.metadata()?.len(), HEADER.len() as u64);
    let header = Extent { offset: 0, len: file_len.min(offset) as u32 }.read_from(file)?;
    if header != HEADER {
        // After a power loss, the unwritten part of a file reads as zeros.
        let is_torn =
            header.iter().zip(HEADER).all(|(actual, expected)| [0, *expected].contains(actual));
        if file_len > offset || !is_torn {
            return Ok(None);
        }
        file.write_all_at(HEADER, 0)?;
        file.sync_data()?;
        File::open(resolve_target(path)?.with_file_name("."))?.sync_all()?;
    }
    let mut index = Index { extents: BTreeMap::new(), valid_len: offset };
    while offset + LENGTH_PREFIX_LEN <= file_len {
        let mut prefix = [0; LENGTH_PREFIX_LEN as usize];
        file.read_exact_at(&mut prefix, offset)?;
        let extent = Extent { offset: offset + LENGTH_PREFIX_LEN, len: u32::from_le_bytes(prefix) };
        if !(1..=MAX_PART_RECEIPT_LEN).contains(&extent.len) || extent.get_end() > file_len {
            break;
        }
        if let Ok(receipt) = Receipt::from_bytes(&extent.read_from(file)?) {
            index.insert(&receipt, extent);
        }
        offset = extent.get_end();
    }
    Ok(Some(index))
}
