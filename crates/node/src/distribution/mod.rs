//! Distribution: shards in, a verified certificate out.
//!
//! | Module | Duty |
//! |---|---|
//! | `targets` | Divides the assurers between the three guarantors |
//! | `claims` | Moves assurers to a nearer or faster guarantor |
//! | `rows` | Groups the assurers of small shards by relay |
//! | `early` | Sends shards before their guarantee exists |
//! | `lateness` | Notices that the co-guarantors are slow |
//! | `plan` | Decides which shard to push when, with all retries and takeovers |
//! | `scatter` | Runs the plan |
//! | `deliveries` | Tracks the pushes in flight, as calls or on streams |
//! | `reachability` | Tracks the validators that cannot be sent to |
//! | `push` | Delivers shards, directly or through a relay |
//! | `refusals` | Remembers which validators have refused to assure, and why |
//! | `silent_relays` | Remembers the relays that did not answer |
//! | `shards` | Holds the shards that may still be pushed |
//! | `collector` | Collects and verifies the assurances |
//! | `receive` | The assurer's side |
//! | `call_server` | Receives small shards and assurances without streams |
//! | `aggregator` | Passes assurances to a nearby builder |

mod aggregator;
mod call_server;
mod claims;
mod collector;
mod deliveries;
mod early;
mod lateness;
mod plan;
mod push;
mod reachability;
mod receive;
mod refusals;
mod rows;
mod scatter;
mod shards;
mod silent_relays;
mod targets;

use std::sync::Arc;

use coreguard_network::Endpoint;
use coreguard_protocol::{Group, ValIndex, messages::EarlyShardHeader};
use tokio::{sync::watch, time::Instant};

pub use self::{
    aggregator::Aggregator,
    call_server::CallServer,
    claims::ClaimTable,
    collector::{Collector, Provenance},
    early::EarlyShards,
    receive::Assurer,
    rows::{MAX_RELAYED_LEN, Rows, is_relayed},
};
use crate::{ShardRelay, chain::Chain, limits::LoadMonitor, supervisor::Supervisor};

pub struct Distributor {
    pub chain: Arc<Chain>,
    pub endpoint: Endpoint,
    pub assurer: Arc<Assurer>,
    pub load: Arc<LoadMonitor>,
    pub supervisor: Supervisor,
    pub shard_relay: ShardRelay,
    /// The configured rate. The measured one also falls when only the receivers are slow.
    pub link_mbit: u32,
    pub silent_relays: silent_relays::SilentRelays,
    pub cosigner_lateness: lateness::CosignerLateness,
    pub claim_table: Arc<ClaimTable>,
}

/// One guarantor's part in the distribution of one package.
pub struct ScatterTask<'a, G> {
    pub header: EarlyShardHeader,
    pub group: Group,
    pub own_index: ValIndex,
    /// When the scatter fails if it has no quorum.
    pub deadline: Instant,
    pub group_view: watch::Receiver<G>,
    pub collector: &'a Collector,
    /// The validator near the builder, which assurers also answer.
    pub aggregator: Option<ValIndex>,
    pub early_pushes: early::EarlyPushes,
}

/// What a guarantor knows about the other two.
pub trait GroupView {
    fn get_presence(&self, guarantor: ValIndex) -> Presence;
}

/// How likely a guarantor is to push its own third, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    /// It is unreachable, has refused the bundle, or has deferred the package.
    Absent,
    Unsigned,
    Signed,
}
