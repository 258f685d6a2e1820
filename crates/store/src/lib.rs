//! Durable storage for one validator: shards, guarantees, signing history and small state.
//!
//! Records are appended to checksummed *section* files, which are the source of truth. The index
//! is derived from them: recent records are indexed in memory, older ones in immutable sorted
//! *runs*. `docs/storage.md` describes recovery and the limits.
//!
//! Every method is synchronous and takes `&self`. The crate starts no threads, and all I/O goes
//! through [`FileSystem`].
//!
//! Each module specifies the bytes of its files. Integers are big-endian, and checksums are seeded
//! XXH3-64. A *location* is a section number (32 bits) followed by an offset (32 bits). The
//! directory's *salt* is random and never leaves it, so a builder can neither imitate a frame
//! inside a shard nor construct colliding keys.

mod aligned;
mod append_file;
mod checkpoint_log;
mod directory;
mod error;
mod event_files;
mod file_system;
mod frame;
mod identity;
mod index;
#[cfg(feature = "fault-injection")]
mod inspect;
mod log;
mod read_window;
mod record;
mod restored_file;
mod section_files;
mod sections;
mod signing;
mod state_files;
mod store;
mod tail_copy;
mod types;

pub use checkpoint_log::{CheckpointLog, UnreadableBlocks};
pub use directory::LockWatcher;
pub use error::{Error, SigningError};
pub use event_files::{EventAge, EventChunk, EventFileLimits, EventFiles, EventSpan};
#[cfg(feature = "fault-injection")]
pub use file_system::{Fault, FaultKind, MemoryFileSystem};
pub use file_system::{File, FileId, FileLock, FileSystem, OsFileSystem};
pub use identity::Identity;
pub use index::{ExpiredRoots, ParentPackages};
#[cfg(feature = "fault-injection")]
pub use inspect::{ShardLocation, invert_section_byte, locate_shards, parse_untrusted_record};
pub use log::Log;
pub use signing::SigningLog;
pub use state_files::StateFiles;
pub use store::Store;
pub use types::{
    Entry, Hash, Key, Position, Record, ScrubReport, ShardData, Stats, StoreConfig, StoredRecord,
    Summary, Tuning,
};
