//! The batches that have arrived, and when to acknowledge each.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use super::wire::{Ack, Header};
use crate::ack_delay::EXTRA_ACK_DELAY;

/// The silence after which overtaken datagrams count as lost. Jitter spreads a batch over more
/// time, but leaves no such pause between its datagrams.
const GAP_TIMEOUT: Duration = Duration::from_millis(15);
/// A query for a batch that is no longer recorded only causes a needless retransmission.
const RECORD_LIFETIME: Duration = Duration::from_secs(5);
const MAX_RECORD_COUNT: usize = 64;

struct ReceivedBatch {
    number: u32,
    received_mask: u64,
    received_at: Instant,
    /// When the acknowledgement is due, unless it has been sent or the tail is open.
    ack_due_at: Option<Instant>,
    /// Whether nothing that was sent after the missing end has arrived. The path may only have
    /// stalled, so the acknowledgement waits for a later datagram, such as the sender's query.
    is_tail_open: bool,
    /// Whether the batch is one datagram, whose acknowledgement may wait for a reply.
    is_lone: bool,
}

#[derive(Default)]
pub(super) struct ReceivedBatches(VecDeque<ReceivedBatch>);

impl ReceivedBatches {
    pub fn record_datagram(&mut self, header: Header, now: Instant) {
        for batch in &mut self.0 {
            if batch.is_tail_open && batch.number < header.batch_number {
                (batch.is_tail_open, batch.ack_due_at) =
                    (false, Some(batch.received_at + GAP_TIMEOUT));
            }
        }
        if header.count == 0 {
            return;
        }
        let batch = self.get_or_insert(header.batch_number, now);
        batch.received_mask |= 1 << header.index;
        (batch.received_at, batch.is_lone) = (now, header.count == 1);
        let delay = match batch.received_mask.count_ones() == u32::from(header.count) {
            true if batch.is_lone => EXTRA_ACK_DELAY,
            true => Duration::ZERO,
            false => GAP_TIMEOUT,
        };
        batch.is_tail_open = batch.received_mask >> (header.count - 1) == 0;
        batch.ack_due_at = (!batch.is_tail_open).then_some(now + delay);
    }

    pub fn record_query(&mut self, batch_number: u32, now: Instant) {
        let batch = self.get_or_insert(batch_number, now);
        // An incomplete batch still waits for its `GAP_TIMEOUT`.
        if batch.is_lone || (batch.ack_due_at.is_none() && !batch.is_tail_open) {
            (batch.ack_due_at, batch.is_lone) = (Some(now), false);
        }
    }

    /// Iterates over the due times of acknowledgements, each with whether it is deferrable.
    pub fn list_due_times(&self) -> impl Iterator<Item = (Instant, bool)> {
        self.0.iter().filter_map(|batch| Some((batch.ack_due_at?, batch.is_lone)))
    }

    /// Removes the next acknowledgement that is due, or that only waits for a datagram to share.
    pub fn pop_ack(&mut self, now: Instant) -> Option<Ack> {
        let batch = (self.0.iter_mut())
            .find(|batch| batch.ack_due_at.is_some_and(|due_at| batch.is_lone || due_at <= now))?;
        batch.ack_due_at = None;
        let delay = now - batch.received_at;
        Some(Ack { batch_number: batch.number, received_mask: batch.received_mask, delay })
    }

    fn get_or_insert(&mut self, number: u32, now: Instant) -> &mut ReceivedBatch {
        let position = self.0.iter().rposition(|batch| batch.number == number);
        if position.is_none() {
            while self.0.len() >= MAX_RECORD_COUNT
                || self.0.front().is_some_and(|batch| batch.received_at + RECORD_LIFETIME < now)
            {
                self.0.pop_front();
            }
            self.0.push_back(ReceivedBatch {
                number,
                received_mask: 0,
                received_at: now,
                ack_due_at: None,
                is_tail_open: false,
                is_lone: false,
            });
        }
        let position = position.unwrap_or(self.0.len() - 1);
        &mut self.0[position]
    }
}
