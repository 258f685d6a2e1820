//! Reads the ledger through any one validator, and verifies all of it.
//!
//! | Module | Duty |
//! |---|---|
//! | `head` | Decides which headers to trust, and keeps the latest |
//! | `request` | Asks one validator after another until a reply verifies |
//! | `events` | Ranges of events, the events of anchor slots, and the verdict on a package |
//! | `scan` | Reads the events of anchor slots page by page, and resumes in a backlog |
//! | `certification` | The wait for one entry's certification |
//! | `follower`, `merge`, `cursor`, `duplicates` | The final order |
//! | `offers` | Shows a receipt to the validators that lack its report |
//! | `proof` | Finality proofs |
//! | `evm` | Heads, voters and proofs for a contract |
//! | `archival` | The proofs that an archive keeps |

mod archival;
mod certification;
mod cursor;
mod duplicates;
mod events;
mod evm;
mod follower;
mod head;
mod merge;
mod offers;
mod proof;
mod request;
mod scan;

pub(crate) use self::{archival::ProvenEvents, head::LedgerCache};
pub use self::{
    cursor::LedgerCursor,
    events::{ProvenSlots, Verdict},
    follower::{FinalPackage, LedgerFollower},
};
