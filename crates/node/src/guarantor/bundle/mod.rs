//! Gets a verified bundle to all three guarantors, in about the time that it occupies one link.
//!
//! | Module | Duty |
//! |---|---|
//! | `upload` | Reads a builder's upload |
//! | `forwarding` | Passes an upload that outlasts the rotation on to the next group |
//! | `sharing` | Sends the package and that upload to the co-guarantors |
//! | `shares` | Reads such a share |
//! | `chaining` | Passes a long share from one co-guarantor to the other |
//! | `source` | Lets uploads and shares of one package race |
//! | `feed` | Holds the bytes of one source, which are forwarded while they arrive |
//! | `resolution` | Matches the imports to guarantees |
//! | `imports` | Holds the imported segments of a job |
//! | `stripes` | Fetches them, together with the co-guarantors |

mod chaining;
mod feed;
mod forwarding;
mod imports;
mod resolution;
mod shares;
mod sharing;
mod source;
mod stripes;
mod upload;

use std::{
    collections::BTreeMap,
    sync::{Weak, atomic::AtomicU32},
    time::Duration,
};

use coreguard_protocol::ValIndex;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::{
    chaining::{ChainedParts, DirectFeed},
    imports::Imports,
};
use super::{Guarantor, handle::Job};

/// Where the streams of one job find each other. It keeps no bundle alive.
#[derive(Default)]
pub struct Assembly {
    imports: watch::Sender<Weak<Imports>>,
    /// By sender, until a share takes them.
    chained_parts: watch::Sender<BTreeMap<ValIndex, ChainedParts>>,
    /// Counts the uploads that were shared. A failed share of an earlier one is ignored.
    share_generation: AtomicU32,
    /// By the co-guarantor that may ask for it.
    direct_feeds: Mutex<BTreeMap<ValIndex, Weak<DirectFeed>>>,
}

impl Guarantor {
    /// Returns the round-trip time to a member of the job's group, or zero without a connection.
    fn get_round_trip(&self, job: &Job, index: ValIndex) -> Duration {
        self.endpoint.get_peer_state(&job.term.get_peer(index).id).rtt.unwrap_or_default()
    }
}
