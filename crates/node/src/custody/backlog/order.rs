//! Orders the missing shards: first the gaps that most peers share, whose packages have the fewest
//! holders, and then all others as `inventory` queues them.
//!
//! A *gap* is a range of consecutive anchor slots with missing shards. Peers order only whole gaps.
//! If they ordered slots, liars could keep validators from asking for the same packages together.

use std::{cmp::Reverse, ops::Range, pin::Pin};

use coreguard_protocol::{Slot, messages::ListPosition};
use coreguard_request::methods::GetRepairStatus;
use futures::{
    StreamExt,
    future::join_all,
    stream::{BoxStream, Peekable},
};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::time::{Instant, timeout};

use crate::{custody::Synchronizer, timing::COPY_HEDGE_DELAY};

/// A sample of this size misses an outage of a third once in 650 times.
const SAMPLED_PEER_COUNT: usize = 16;
/// At 1,023 validators, a survey is repeated after eight slots.
const SURVEYS_PER_SWEEP: u32 = 16;
/// A gap includes unsynced slots. After this many without a missing shard, a queued slot has its turn.
const MAX_EMPTY_SLOT_COUNT: usize = 64;

/// What a sample of peers has last said about the gaps of this validator.
#[derive(Default)]
pub struct Survey {
    due_time: Option<Instant>,
    /// The most widely shared come first.
    shared_gaps: Vec<Range<Slot>>,
}

/// One visit of the queued slots.
pub struct Pass<'a> {
    synchronizer: &'a Synchronizer,
    survey: &'a Mutex<Survey>,
    queued: Peekable<BoxStream<'a, ListPosition>>,
    /// A slot of a shared gap goes first once per pass, so that it cannot starve the others.
    visited_slots: RangeSet<Slot>,
}

impl<'a> Pass<'a> {
    pub fn new(synchronizer: &'a Synchronizer) -> Self {
        let queued = synchronizer.drain_missing().boxed().peekable();
        let survey = &synchronizer.transfers.survey;
        Self { synchronizer, survey, queued, visited_slots: RangeSet::new() }
    }

    /// Returns the missing shards of the next slots, until there are `min_len`, or `None` at the end.
    pub async fn take_slots(mut self, min_len: usize) -> Option<(Vec<ListPosition>, Self)> {
        Pin::new(&mut self.queued).peek().await?;
        self.update_survey().await;
        let mut list = Vec::new();
        while list.len() < min_len
            && let Some(positions) = self.take_slot().await
        {
            let deferred_slots = self.synchronizer.transfers.deferred_slots.lock();
            let is_due = |position: &ListPosition| !deferred_slots.contains(&position.anchor_slot);
            list.extend(positions.into_iter().filter(is_due));
        }
        Some((list, self))
    }

    async fn take_slot(&mut self) -> Option<Vec<ListPosition>> {
        for _ in 0..MAX_EMPTY_SLOT_COUNT {
            let find_unvisited = |gap| Some(self.visited_slots.gaps(gap).last()?.end - 1);
            let shared_slot = self.survey.lock().shared_gaps.iter().find_map(find_unvisited);
            let Some(slot) = shared_slot else { break };
            self.visited_slots.insert(slot..slot + 1);
            // After an error, the queue yields the slot.
            let positions =
                self.synchronizer.list_missing(slot..slot + 1).await.unwrap_or_default();
            if !positions.is_empty() {
                return Some(positions);
            }
        }
        let mut positions = vec![self.queued.next().await?];
        let slot = positions[0].anchor_slot;
        while let Some(next) =
            Pin::new(&mut self.queued).next_if(|next| next.anchor_slot == slot).await
        {
            positions.push(next);
        }
        Some(positions)
    }

    /// Asks peers for their gaps, if that is due and this validator has several.
    async fn update_survey(&mut self) {
        let synchronizer @ Synchronizer { chain, peers, .. } = self.synchronizer;
        if self.survey.lock().due_time.is_some_and(|time| Instant::now() < time) {
            return;
        }
        let (gaps, mut statuses) = (synchronizer.get_repair_status().incomplete_slots, Vec::new());
        if gaps.len() > 1 {
            let sample = peers.sample(&mut chain.create_rng("gaps")).take(SAMPLED_PEER_COUNT);
            let requests = sample.map(|peer| async move {
                let reply = peers.call::<GetRepairStatus>(&peer, &());
                let slots = timeout(COPY_HEDGE_DELAY, reply).await.ok()?.ok()?.incomplete_slots;
                Some(RangeSet::from_iter(slots.into_iter().filter(|range| !range.is_empty())))
            });
            statuses.extend(join_all(requests).await.into_iter().flatten());
        }
        let mut interval = chain.timing.slot / 2;
        if !statuses.is_empty() {
            interval = interval.max(synchronizer.get_sweep_interval() / SURVEYS_PER_SWEEP);
        }
        let shared_gaps = select_shared_gaps(gaps, &statuses);
        *self.survey.lock() = Survey { due_time: Some(Instant::now() + interval), shared_gaps };
    }
}

/// Returns the `gaps` in which more of `statuses` are incomplete than in some other. The most widely
/// shared come first, and among those the newest.
fn select_shared_gaps(gaps: Vec<Range<Slot>>, statuses: &[RangeSet<Slot>]) -> Vec<Range<Slot>> {
    let count_peers = |gap: &Range<Slot>| statuses.iter().filter(|each| each.overlaps(gap)).count();
    let mut gaps = Vec::from_iter(gaps.into_iter().map(|gap| (count_peers(&gap), gap)));
    let min_count = gaps.iter().map(|&(count, _)| count).min();
    gaps.retain(|&(count, _)| Some(count) > min_count);
    gaps.sort_by_key(|(count, gap)| Reverse((*count, gap.start)));
    gaps.into_iter().map(|(_, gap)| gap).collect()
}
