//! The part of a validator process that submits its tickets and records what its node announces.

use std::time::Duration;

use coreguard_node::{Event, Node};
use coreguard_protocol::{
    ChainView, EpochIndex, Reason,
    codec::{self, Decode, Encode},
    messages::{OwnTicket, TicketId, TicketMessage},
};
use tokio::time::sleep;

use super::{Submission, SubmissionKind};
use crate::timebase::{Timebase, get_time_until, get_timestamp};

/// What a validator did in a lottery.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub enum TicketEvent {
    /// The pool for `epoch` held these tickets when the process started.
    Restored { epoch: EpochIndex, ids: Vec<TicketId> },
    /// The node, or for an extra submission the proxy, answered a submission.
    Submitted { id: TicketId, kind: SubmissionKind, refusal: Option<Reason> },
    /// A forward left the process.
    Forwarded,
    /// The node announced that it has pooled a ticket.
    Pooled { id: TicketId },
    /// The node gave the outcome of its own ticket.
    Decided(OwnTicket),
    /// A request for an acknowledgement by ticket ID left the process.
    Queried,
}

/// Records `event` if it concerns tickets.
pub(crate) fn record_event(event: Event, record: impl Fn(TicketEvent)) {
    match event {
        Event::TicketPooled { ticket, .. } => record(TicketEvent::Pooled { id: ticket.id }),
        Event::TicketDecided { ticket, .. } => record(TicketEvent::Decided(ticket)),
        _ => {}
    }
}

/// Records the state that `node` restored, then hands it each of `submissions` at its time.
pub(crate) async fn submit_tickets(
    node: &Node,
    submissions: &[Submission],
    timebase: Timebase,
    record: impl Fn(TicketEvent),
) {
    // A kill may have come between a write to disk and the record of its announcement.
    if let Ok(status) = node.get_lottery_status(None).await {
        let ids = status.pool.iter().map(|ticket| ticket.id).collect();
        record(TicketEvent::Restored { epoch: status.epoch, ids });
        let own_tickets = status.own_tickets.into_iter().flatten();
        own_tickets.filter(|own| own.outcome.is_some()).map(TicketEvent::Decided).for_each(&record);
    }
    let start_slot = timebase.get_run_slot(get_timestamp());
    let current_epoch = node.schedule().parameters().get_epoch_index(node.get_status().slot);
    let submit = async |&Submission { run_slot, kind, ref message }: &Submission| {
        let message: TicketMessage = codec::decode(message).expect("the runner encoded it");
        let (id, is_valid) = (message.ticket.id(), kind == SubmissionKind::Valid);
        // After a restart, a node that made its own tickets would submit those that it still can.
        if run_slot < start_slot && !(is_valid && message.epoch > current_epoch) {
            return;
        }
        sleep(get_time_until(timebase.get_time(run_slot))).await;
        // A node makes no ticket before it has the schedule record of its epoch.
        while node.schedule().end_epoch() <= message.epoch {
            sleep(Duration::from_millis(timebase.slot_ms.into()) / 10).await;
        }
        let result = match is_valid {
            true => node.submit_ticket(message).await,
            false => node.send_ticket_to_proxy(message).await,
        };
        record(TicketEvent::Submitted {
            id,
            kind,
            refusal: result.err().map(|error| error.reason),
        });
    };
    futures::future::join_all(submissions.iter().map(submit)).await;
}
