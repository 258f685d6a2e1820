//! What a node announces to local subscribers.

use std::time::Duration;

use coreguard_protocol::{
    CoreIndex, EpochIndex, Refusal, Slot, VerifiedGuarantee, WorkPackageHash,
    messages::{OwnTicket, TicketBody},
};
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast;

/// A subscriber that falls further behind loses events, and is told so.
const EVENT_CAPACITY: usize = 1_024;

#[derive(Clone)]
pub struct EventSender(broadcast::Sender<Event>);

impl EventSender {
    pub fn new() -> Self {
        Self(broadcast::Sender::new(EVENT_CAPACITY))
    }

    pub fn emit(&self, event: Event) {
        // An error means that nobody subscribes.
        let _ = self.0.send(event);
    }

    pub fn subscribe(&self) -> broadcast::Receiver<Event> {
        self.0.subscribe()
    }
}

/// Something that happened on this validator.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// A guarantee, or this validator's shard of it, became durable. It may be announced again.
    #[allow(missing_docs)]
    Stored { guarantee: VerifiedGuarantee, has_shard: bool },
    /// This validator finished its work as a guarantor of a package.
    PackageFinished(Box<Timeline>),
    /// A ticket for `epoch` became durable in the pool. Each ticket is announced once.
    #[allow(missing_docs)]
    TicketPooled { epoch: EpochIndex, ticket: TicketBody },
    /// One of this validator's own tickets has its outcome.
    #[allow(missing_docs)]
    TicketDecided { epoch: EpochIndex, ticket: OwnTicket },
    /// This validator could not prove and submit `count` of its own tickets for `epoch`.
    #[allow(missing_docs)]
    TicketsDropped { epoch: EpochIndex, count: usize },
}

/// A point on a package's path through one guarantor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Milestone {
    /// Imported roots and prerequisites are matched to guarantees.
    Resolved,
    /// The extrinsics, or the shared bundle, have arrived.
    Received,
    /// The imported segments have arrived. A share that contains them skips this.
    Imported,
    /// The bundle is verified.
    Verified,
    /// Refine has ended.
    Refined,
    /// Erasure coding has ended.
    Encoded,
    /// The report is in the signing log and signed.
    Signed,
    /// Two signatures match.
    Guaranteed,
    /// A quorum has assured.
    Assured,
    /// Every validator has assured.
    Scattered,
}

/// When one package reached each [`Milestone`] on this validator.
#[derive(Clone, Debug)]
pub struct Timeline {
    /// The package.
    pub package_hash: WorkPackageHash,
    /// Its core.
    pub core: CoreIndex,
    /// Its anchor slot.
    pub anchor_slot: Slot,
    /// Whether it first came from a builder, not from a co-guarantor.
    pub is_lead: bool,
    /// The time of admission since the Unix epoch.
    pub admission_time: Duration,
    /// The milestones reached, in order, with the time since admission.
    pub milestones: Vec<(Milestone, Duration)>,
    /// The CPU time within those intervals.
    pub cpu_times: CpuTimes,
    /// The first reason for which work on the package failed, if it did not reach a quorum.
    pub refusal: Option<Refusal>,
    /// Whether every sender has been refused. The job lasts, since another submission can resume it.
    pub is_refused: bool,
}

/// The CPU time on the critical path of one report. The bundle is encoded beside refine.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// Up to [`Milestone::Refined`].
    pub refine: Duration,
    /// From there to [`Milestone::Encoded`].
    pub encode: Duration,
}
