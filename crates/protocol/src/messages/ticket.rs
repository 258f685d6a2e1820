//! Messages of the ticket lottery. `docs/tickets.md` has the byte layouts.

use std::collections::BTreeSet;

use jam_std_common::bandersnatch::vrf;
pub use jam_std_common::{TicketBody, TicketEnvelope, TicketId};

use crate::{
    EpochIndex, Signature, ValIndex,
    codec::{Decode, Encode},
};

/// A bound on an encoded [`Delegation`].
pub const MAX_DELEGATION_LEN: usize = 3 << 10;

/// A bound on an encoded [`ProxyReport`].
pub const MAX_PROXY_REPORT_LEN: usize = 69 << 10;

/// The most tickets in the reply to one [`PoolRequest`].
pub const MAX_FETCHED_TICKETS: usize = 4_096;

/// A bound on that reply.
pub const MAX_FETCHED_TICKETS_LEN: usize = MAX_FETCHED_TICKETS * 786;

/// A bound on an encoded [`LotteryStatus`], at 255 tickets for each of 1,023 validators.
pub const MAX_LOTTERY_STATUS_LEN: usize = 9 << 20;

/// The message of CE 131 and CE 132.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TicketMessage {
    /// The epoch in which the ticket is used. Its lottery runs in the epoch before.
    pub epoch: EpochIndex,
    /// The attempt and the ring VRF proof.
    pub ticket: TicketEnvelope,
}

/// A sender's instruction to a proxy. It replaces any earlier one for the same ticket.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Delegation {
    /// The ticket.
    pub message: TicketMessage,
    /// A plain VRF signature with the ticket's output, which only the ticket's maker can produce.
    pub ownership: vrf::Signature,
    /// The validators whose acknowledgement the sender lacks.
    pub missing: BTreeSet<ValIndex>,
    /// Whether the proxy forwards to `missing`, or stops and only returns what it has.
    pub should_forward: bool,
}

/// A validator's statement that a ticket is in its durable pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Acknowledgement {
    /// The signer's index in the epoch in which the lottery runs.
    pub validator: ValIndex,
    /// Covers the network ID, the ticket's epoch and the ticket ID.
    pub signature: Signature,
}

/// A proxy's reply to a [`Delegation`], about the validators in its `missing`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ProxyReport {
    /// The acknowledgements that the proxy holds.
    pub acknowledgements: Vec<Acknowledgement>,
    /// The validators that answered a forward of the ticket, or anything in the window's last tenth.
    pub responsive: BTreeSet<ValIndex>,
    /// The number of reachable validators that have the proxy's forward but have not acknowledged it.
    pub pending_count: u16,
}

/// A proxy's request for the acknowledgement of a ticket that may be queued or pooled already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TicketQuery {
    /// The epoch in which the ticket is used.
    pub epoch: EpochIndex,
    /// The ticket's ID.
    pub id: TicketId,
}

/// Asks a validator for the rest of its pool.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PoolRequest {
    /// The epoch in which the tickets are used.
    pub epoch: EpochIndex,
    /// The tickets that the reply leaves out.
    pub held: BTreeSet<TicketId>,
}

/// What became of a ticket, as its sender knows it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum TicketOutcome {
    /// A quorum acknowledged the ticket.
    Delivered {
        /// The others, which answered neither two proxies nor the sender.
        missing: BTreeSet<ValIndex>,
    },
    /// The ticket may have missed reachable validators.
    Failed(TicketFailure),
}

/// Why a ticket does not count as delivered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[allow(missing_docs)]
pub enum TicketFailure {
    #[error("no proxy accepted the ticket")]
    NoProxy,
    #[error("fewer than a quorum of validators acknowledged the ticket")]
    NoQuorum,
    #[error("validators are missing, and fewer than two proxies tried to reach them")]
    Unconfirmed,
    #[error("the sender was not running at the half-lottery point, or has no record of the ticket")]
    SenderDown,
    #[error(
        "reachable validators did not acknowledge the ticket; they may be overloaded, syncing or out of disk space"
    )]
    Unacknowledged,
}

/// The progress of one of a validator's own tickets.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct OwnTicket {
    /// The ticket's ID and attempt.
    pub body: TicketBody,
    /// The number of valid acknowledgements that the sender has collected.
    pub acknowledged_count: u16,
    /// `None` while delivery is in progress.
    pub outcome: Option<TicketOutcome>,
}

/// One validator's view of one lottery.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LotteryStatus {
    /// The epoch in which the tickets are used.
    pub epoch: EpochIndex,
    /// The pooled tickets, in ascending order of ID.
    pub pool: Vec<TicketBody>,
    /// The validator's own tickets. Only a peer that has the validator's key receives them.
    pub own_tickets: Option<Vec<OwnTicket>>,
}
