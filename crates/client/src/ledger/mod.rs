//! Reads the ledger through any one validator, and verifies all of it.
//!
//! | Module | Duty |
//! |---|---|
//! | `head` | Decides which headers to trust, and keeps the latest |
//! | `request` | Asks one validator after another until a reply verifies |
//! | `events` | Ranges of events, the events of anchor slots, and the verdict on a package |

mod events;
mod head;
mod request;

pub use self::events::{ProvenSlots, Verdict};
pub(crate) use self::head::LedgerCache;
