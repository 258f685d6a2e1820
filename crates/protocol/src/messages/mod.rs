//! Stream kinds and message types. `docs/protocol.md` has the layouts that every client needs.

mod custody;
mod handover;
pub mod kind;
mod package;
mod read;
mod repair;
mod repair_summary;
mod sync;
mod ticket;

pub use custody::*;
pub use handover::*;
pub use package::*;
pub use read::*;
pub use repair::*;
pub use repair_summary::*;
pub use sync::*;
pub use ticket::*;

/// A bound on an encoded guarantee: 48 KiB of outputs, plus fixed fields.
pub const MAX_GUARANTEE_LEN: usize = 56 << 10;

/// A bound on a justification: 23 tree levels of at most 65 bytes, and one segment shard.
pub const MAX_JUSTIFICATION_LEN: usize = 4 << 10;

/// A bound on the messages that hold a few fixed-size fields.
pub const MAX_SMALL_MESSAGE_LEN: usize = 1 << 10;
