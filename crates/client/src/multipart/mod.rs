//! Files of any size. A file is split into *parts*, and one package publishes each.
//!
//! `upload` submits the parts at the rates that `cores` computes, and saves their receipts in a
//! `journal`. `receipt` binds those with the builder's signature, and `download` reads by it.
//! `journal/file-receipts.md` and `journal/file-uploads.md` have the reasons.

mod cores;
mod download;
mod journal;
mod receipt;
mod upload;

use std::{
    io,
    path::{Path, PathBuf},
};

use coreguard_protocol::{CoreIndex, ReceiptError};
pub use journal::FileJournal;
pub use receipt::{FilePart, FileReceipt};
pub use upload::FileOptions;

use crate::{Error, JournalError, SubmitError};

/// How much of a file has been certified, or how much of a range has been written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct FileProgress {
    pub completed_len: u64,
    pub total_len: u64,
}

/// Why a file was not published, read or verified.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum FileError {
    #[error("cannot access {path}: {source}")]
    Io { path: PathBuf, source: io::Error },
    #[error("cannot write the output: {0}")]
    Output(io::Error),
    #[error("{0} was modified during its submission")]
    Modified(PathBuf),
    #[error("the builder is not authorized on {}", .0.map_or("any core".into(), |core| format!("core {core}")))]
    Unauthorized(Option<CoreIndex>),
    #[error("bytes_per_slot of core {0}, or of the builder's quota, is too small for one segment")]
    InsufficientBudget(CoreIndex),
    #[error("part {part_index} has no receipt: {source}")]
    Submit { part_index: usize, source: Box<SubmitError> },
    #[error("the retention of part {0} ended before the last part was certified")]
    ExpiredPart(usize),
    #[error("{path} is not a valid receipt: {reason}")]
    InvalidReceipt { path: PathBuf, reason: String },
    #[error("the receipt of part {part_index} is not accepted: {source}")]
    PartReceipt { part_index: usize, source: ReceiptError },
    #[error("cannot fetch part {part_index}: {source}")]
    Fetch { part_index: usize, source: Box<Error> },
    #[error("the file differs from the published one in the part that starts at offset {0}")]
    OtherFile(u64),
    #[error(transparent)]
    Journal(#[from] JournalError),
    #[error(transparent)]
    Client(#[from] Error),
}

impl FileError {
    fn from_io(path: &Path) -> impl Fn(io::Error) -> Self + Copy + '_ {
        move |source| Self::Io { path: path.into(), source }
    }
}
