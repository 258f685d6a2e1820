//! Which shards this validator lacks, counted from the store's index.
//!
//! The counts are a cache of the index, one per anchor slot. A start counts every slot, and later
//! only those that the store reports as changed. So they are right after any restart, and repair
//! needs no cursor of its own. The first count takes minutes on a long history, so a refresh does only
//! one step of it. Meanwhile listings and repair continue, and the status calls every slot incomplete.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{
    Slot, ValIndex,
    messages::{
        CustodyStatus, ListPosition, MAX_INCOMPLETE_RANGE_COUNT, RepairStatus, merge_slot_ranges,
    },
};
use coreguard_request::methods::{GetCustodyStatus, GetRepairStatus};
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::{sync::Notify, time::Instant};

use super::{
    Synchronizer,
    catalog::to_list_position,
    recoverability::{Verdict, Verdicts},
    throughput::Amount,
    transfers::Lookup,
};
use crate::request::{Call, RequestError};

/// One job scans the index for about 10 ms at full load.
const SLOTS_PER_SCAN: Slot = 256;
/// The most guarantees that are read for one estimate of the length of the missing shards.
const MAX_SAMPLE_COUNT: usize = 1_024;
/// The pause after an estimate is at least this multiple of its duration.
const SAMPLE_PAUSE_FACTOR: u32 = 50;

#[derive(Default)]
pub struct Inventory {
    /// Held during a refresh.
    scan: tokio::sync::Mutex<Option<Scan>>,
    state: Mutex<State>,
    pub(super) slot_queued: Notify,
    /// Notified by a refresh that has left slots uncounted.
    count_unfinished: Notify,
    pub(super) verdicts: Mutex<Verdicts>,
}

/// The counting for one validator index.
struct Scan {
    own_index: Option<ValIndex>,
    /// Earlier anchor slots are not repaired.
    first_anchor: Slot,
    /// After a halt or a jump of the clocks, the stored slots can be years apart.
    stale_slots: RangeSet<Slot>,
    /// The slots that the first count has yet to read.
    uncounted_slots: RangeSet<Slot>,
}

#[derive(Default)]
struct State {
    /// Anchor slots without a missing shard have no entry.
    missing_counts: BTreeMap<Slot, usize>,
    total_count: usize,
    /// The anchor slots that repair has yet to visit.
    queue: BTreeSet<Slot>,
    /// The last slot that the descending pass through `queue` has taken.
    pass_cursor: Option<Slot>,
    /// Whether the last slot was taken ahead of that pass.
    has_overtaken: bool,
    /// `None` until every slot has been counted.
    summary: Option<Summary>,
    /// Shards from across all that were missing at the last estimate.
    sample: Amount,
}

#[derive(Clone, Copy, Default)]
struct Summary {
    missing_count: usize,
    unrecoverable_count: usize,
    first_missing_anchor: Slot,
}

impl State {
    /// Replaces the counts of `anchors` with those of `missing`, and queues the slots that grew.
    fn set_missing(&mut self, anchors: Range<Slot>, missing: &[ListPosition]) {
        let old_counts = self.remove_counts(anchors);
        for group in missing.chunk_by(|left, right| left.anchor_slot == right.anchor_slot) {
            let slot = group[0].anchor_slot;
            self.missing_counts.insert(slot, group.len());
            if old_counts.get(&slot).is_none_or(|&old_count| old_count < group.len()) {
                self.queue.insert(slot);
            }
        }
        self.total_count += missing.len();
    }

    /// Takes the newest queued slot. Slots that were queued behind the pass get only every second turn,
    /// so that they cannot starve older ones.
    fn pop_slot(&mut self) -> Option<Slot> {
        let newest = *self.queue.last()?;
        let next = self.pass_cursor.and_then(|cursor| self.queue.range(..cursor).next_back());
        let next = next.copied().unwrap_or(newest);
        self.has_overtaken = next != newest && !self.has_overtaken;
        let slot = if self.has_overtaken { newest } else { *self.pass_cursor.insert(next) };
        self.queue.take(&slot)
    }

    fn remove_counts(&mut self, anchors: Range<Slot>) -> BTreeMap<Slot, usize> {
        let removed: BTreeMap<_, _> =
            self.missing_counts.extract_if(anchors, |_, _| true).collect();
        self.total_count -= removed.values().sum::<usize>();
        removed
    }

    /// Returns the anchor slots of every `step`th missing shard, each with the index of its first one.
    fn select_sampled_slots(&self, step: usize) -> Vec<(Slot, usize)> {
        let mut index = step / 2;
        let select = |(&slot, &count): (&Slot, &usize)| {
            let selected = (index < count).then_some((slot, index));
            index = (index + step - count % step) % step;
            selected
        };
        self.missing_counts.iter().filter_map(select).collect()
    }

    fn summarize(&self, verdicts: &Verdicts) -> Summary {
        let unrecoverable_count = verdicts.count_matching(0..Slot::MAX, Verdict::is_unrecoverable);
        let first_missing = self.missing_counts.iter().find(|&(&slot, &count)| {
            count > verdicts.count_matching(slot..slot + 1, Verdict::allows_completeness)
        });
        Summary {
            missing_count: self.total_count.saturating_sub(unrecoverable_count),
            unrecoverable_count,
            first_missing_anchor: first_missing.map_or(Slot::MAX, |(&slot, _)| slot),
        }
    }
}

/// Covers some slots with at most `max_count` ranges. There are at most `slot_count` of them, and
/// `list_slots` yields those of a range in ascending order.
fn cover_slots<I: DoubleEndedIterator<Item = Slot>>(
    slot_count: usize,
    max_count: usize,
    list_slots: impl Fn(Range<Slot>) -> I,
) -> Vec<Range<Slot>> {
    let find_first = |start| list_slots(start..Slot::MAX).next();
    let span = find_first(0).zip(list_slots(0..Slot::MAX).next_back());
    let max_len = match span {
        Some((first, last)) if slot_count > max_count => (last - first) / max_count as Slot + 1,
        _ => 1,
    };
    let mut ranges: Vec<Range<Slot>> = Vec::new();
    while let Some(first) = find_first(ranges.last().map_or(0, |range| range.end)) {
        let last = list_slots(first..first.saturating_add(max_len)).next_back().unwrap_or(first);
        ranges.push(first..last + 1);
    }
    ranges
}

impl Inventory {
    /// Returns fewer than `max_count` ranges that cover the slots with a missing shard that may be
    /// recoverable.
    fn cover_incomplete_slots(&self, max_count: usize) -> Vec<Range<Slot>> {
        let (verdicts, state) = (self.verdicts.lock(), self.state.lock());
        let State { missing_counts, .. } = &*state;
        let is_recoverable = |&(&slot, &count): &(&Slot, &usize)| {
            count > verdicts.count_matching(slot..slot + 1, Verdict::is_proven_unrecoverable)
        };
        cover_slots(missing_counts.len(), max_count, |slots| {
            missing_counts.range(slots).filter(is_recoverable).map(|(&slot, _)| slot)
        })
    }

    /// Returns whether every retained slot has been counted.
    pub fn is_counted(&self) -> bool {
        self.state.lock().summary.is_some()
    }

    /// Queues every anchor slot that has a missing shard.
    pub(super) fn refill(&self) {
        let mut state = self.state.lock();
        (state.queue, state.pass_cursor) = (state.missing_counts.keys().copied().collect(), None);
    }

    fn expire(&self, anchor_end: Slot) {
        self.verdicts.lock().retain_missing(0..anchor_end, &[]);
        let mut state = self.state.lock();
        state.remove_counts(0..anchor_end);
        state.queue = state.queue.split_off(&anchor_end);
    }
}

impl Synchronizer {
    /// Serves CE 230.
    pub async fn serve_status(
        &self,
        mut call: Call<'_, GetCustodyStatus>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        call.reply(&self.get_custody_status()).await
    }

    pub fn get_custody_status(&self) -> CustodyStatus {
        let (progress, slot) = (&self.custody.progress, self.chain.get_current_slot());
        let oldest_anchor = self.chain.get_retained_start();
        // A pass refreshes the inventory before it publishes its progress, so that is read first.
        let (closed_end, synced_start) =
            (progress.get_closed_end(), progress.get_first_synced_anchor(slot));
        let first_needed = self.custody.candidates.find_first_needed().unwrap_or(Slot::MAX);
        let min_unsynced_count = Slot::from(self.custody.candidates.has_unpolled_backlog());
        let summary = self.inventory.state.lock().summary;
        let unsynced_end = summary.map_or(Slot::MAX, |_| synced_start).min(slot.saturating_add(1));
        let summary = summary.unwrap_or_default();
        CustodyStatus {
            complete_anchor_end: (closed_end.min(first_needed))
                .max(self.chain.get_retained_start())
                .min(summary.first_missing_anchor),
            unsynced_slot_count: unsynced_end.saturating_sub(oldest_anchor).max(min_unsynced_count),
            missing_shard_count: summary.missing_count as u64,
            unrecoverable_shard_count: summary.unrecoverable_count as u64,
            is_disk_failing: self.custody.catalog.get_stats().is_failing,
        }
    }

    /// Serves CE 217.
    pub async fn serve_repair_status(
        &self,
        mut call: Call<'_, GetRepairStatus>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        call.reply(&self.get_repair_status()).await
    }

    pub fn get_repair_status(&self) -> RepairStatus {
        let (progress, slot) = (&self.custody.progress, self.chain.get_current_slot());
        // A pass refreshes the inventory before it publishes its progress, so that is read first.
        let unsynced_slots = progress.get_synced_end()..progress.get_first_synced_anchor(slot);
        let is_indexed = self.custody.catalog.check_index().is_ok();
        let summary = self.inventory.state.lock().summary.filter(|_| is_indexed);
        let mut ranges = self.inventory.cover_incomplete_slots(MAX_INCOMPLETE_RANGE_COUNT - 1);
        ranges.push(summary.map_or(0..Slot::MAX, |_| unsynced_slots));
        let (oldest_anchor, end) = (self.chain.get_retained_start(), slot.saturating_add(1));
        let ranges =
            ranges.into_iter().map(|each| each.start.max(oldest_anchor)..each.end.min(end));

        let missing_shard_count = summary.unwrap_or_default().missing_count as u64;
        let sample = self.inventory.state.lock().sample;
        let (now, throughput) = (Instant::now(), self.transfers.throughput.lock());
        let get_rate = |seconds| throughput.get_rate(now, Duration::from_secs(seconds));
        RepairStatus {
            incomplete_slots: merge_slot_ranges(ranges.collect()),
            missing_shard_count,
            missing_bytes: sample.len.saturating_mul(missing_shard_count)
                / sample.shard_count.max(1),
            restored_shards_per_minute: get_rate(60).shard_count,
            restored_bytes_per_second: get_rate(1).len,
        }
    }

    /// Keeps the estimate of the missing bytes current. The index has no length of a missing shard, and
    /// those that repair has looked up are only the newest.
    pub(super) async fn estimate_backlog(self: Arc<Self>) {
        loop {
            let start_instant = Instant::now();
            if let Ok(sample) = self.sample_missing().await {
                self.inventory.state.lock().sample = sample;
            }
            let pause = start_instant.elapsed() * SAMPLE_PAUSE_FACTOR;
            sleep_approximately(pause.max(self.chain.timing.slot)).await;
        }
    }

    async fn sample_missing(&self) -> Result<Amount, RequestError> {
        let (step, slots) = {
            let state = self.inventory.state.lock();
            let step = state.total_count.div_ceil(MAX_SAMPLE_COUNT).max(1);
            (step, state.select_sampled_slots(step))
        };
        let mut sample = Amount::default();
        for (slot, first_index) in slots {
            let missing = self.list_missing(slot..slot + 1).await?;
            let mut positions = Vec::from_iter(missing.into_iter().skip(first_index).step_by(step));
            positions.retain(|&position| {
                !self.inventory.verdicts.lock().get(position).is_some_and(Verdict::is_unrecoverable)
            });
            for lookup in self.look_up(positions).await? {
                if let Lookup::ShardMissing(guarantee) = lookup {
                    let len = guarantee.get_commitment(self.chain.parameters()).get_shard_len();
                    sample.add(Amount { shard_count: 1, len: len as u64 });
                }
            }
        }
        Ok(sample)
    }

    /// Completes each count that a refresh has started. After an error, the store's maintenance resumes it.
    pub(super) async fn count_history(self: Arc<Self>) {
        loop {
            self.inventory.count_unfinished.notified().await;
            let _ = self.refresh_inventory().await;
        }
    }

    /// Counts the slots that have changed before the call, and the next ones that are still uncounted.
    /// The inventory has no summary while any of those remain.
    pub(super) async fn refresh_inventory(&self) -> Result<(), RequestError> {
        let (inventory, store) = (&self.inventory, &self.custody.catalog.store);
        let mut scan = inventory.scan.lock().await;
        // A key that returns at another index holds the wrong shards.
        let own_index = self.chain.get_own_index();
        scan.take_if(|scan| own_index.is_some() && own_index != scan.own_index);
        let Scan { first_anchor, stale_slots, uncounted_slots, .. } =
            scan.get_or_insert_with(|| {
                inventory.state.lock().summary = None;
                let (stale_slots, uncounted_slots) = Default::default();
                Scan { own_index, first_anchor: Slot::MAX, stale_slots, uncounted_slots }
            });
        // The range is empty except in a new scan, and after the clock went back.
        let (oldest, stored) = (self.chain.get_retained_start(), store.get_anchor_slots());
        let uncounted =
            oldest.max(stored.start)..mem::replace(first_anchor, oldest).min(stored.end);
        let new_slots = mem::take(&mut inventory.verdicts.lock().new_slots);
        let changed = store.take_changed_slots().into_iter().chain(new_slots);
        let ranges = changed.map(|slot| slot.max(oldest)..slot.saturating_add(1));
        stale_slots.extend(ranges.filter(|slots| !slots.is_empty()));
        if !uncounted.is_empty() {
            uncounted_slots.insert(uncounted);
        }
        if oldest > 0 {
            stale_slots.remove(0..oldest);
            uncounted_slots.remove(0..oldest);
        }
        inventory.expire(oldest);
        if let Some(anchors) = self.count_first_slots(uncounted_slots).await? {
            stale_slots.remove(anchors);
        }
        while self.count_first_slots(stale_slots).await?.is_some() {}
        let (verdicts, mut state) = (inventory.verdicts.lock(), inventory.state.lock());
        state.summary = uncounted_slots.is_empty().then(|| state.summarize(&verdicts));
        if !uncounted_slots.is_empty() {
            inventory.count_unfinished.notify_one();
        }
        if !state.queue.is_empty() {
            inventory.slot_queued.notify_one();
        }
        Ok(())
    }

    /// Counts as many of the first `slots` as one scan covers, removes them, and returns their range.
    async fn count_first_slots(
        &self,
        slots: &mut RangeSet<Slot>,
    ) -> Result<Option<Range<Slot>>, RequestError> {
        let Some(first) = slots.first().cloned() else { return Ok(None) };
        let limit = self.skip_empty_slots(first.clone()).await?.saturating_add(SLOTS_PER_SCAN);
        let mut ends = slots.overlapping(first.start..limit).map(|slots| slots.end);
        let anchors = first.start..ends.next_back().unwrap_or(first.end).min(limit);
        let missing = self.list_missing(anchors.clone()).await?;
        self.inventory.verdicts.lock().retain_missing(anchors.clone(), &missing);
        self.inventory.state.lock().set_missing(anchors.clone(), &missing);
        slots.remove(anchors.clone());
        Ok(Some(anchors))
    }

    /// Returns a slot of `anchors` before which none of them has a report, or their end. It is their
    /// start if one scan covers them.
    async fn skip_empty_slots(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        if anchors.end - anchors.start <= SLOTS_PER_SCAN {
            return Ok(anchors.start);
        }
        let (store, end) = (self.custody.catalog.store.clone(), anchors.end);
        let first = run_blocking(Pool::Short, move || store.list_indexed(anchors, None, None, 1));
        Ok(first.await?.first().map_or(end, |summary| summary.anchor_slot))
    }

    /// Empties the queue, and yields its missing shards, newest first. It ends early if no shard can be stored.
    pub(super) fn drain_missing(&self) -> impl Stream<Item = ListPosition> {
        let slots = std::iter::from_fn(move || {
            self.can_store_shards().then_some(())?;
            self.inventory.state.lock().pop_slot()
        });
        stream::iter(slots.filter(move |&slot| slot >= self.chain.get_retained_start()))
            // After an error, the next refill queues the slot again.
            .then(move |slot| self.list_missing(slot..slot + 1))
            .flat_map(|missing| stream::iter(missing.unwrap_or_default()))
    }

    pub(super) fn can_store_shards(&self) -> bool {
        self.chain.get_own_index().is_some() && !self.custody.catalog.get_stats().is_failing
    }

    /// Returns the reports in `anchors` without this validator's shard, newest first.
    pub(super) async fn list_missing(
        &self,
        anchors: Range<Slot>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let (store, chain) = (self.custody.catalog.store.clone(), self.chain.clone());
        let missing = run_blocking(Pool::Short, move || {
            let own_index = chain.get_own_index();
            store.list_missing(anchors, |core, shard_index| {
                own_index
                    .is_none_or(|own| shard_index == chain.parameters().get_shard_index(core, own))
            })
        });
        Ok(missing.await?.into_iter().map(to_list_position).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_slots_do_not_starve_old_ones() {
        let mut state = State { queue: (0..4).collect(), ..State::default() };
        let pop_slot = |new_slot| {
            let slot = state.pop_slot().unwrap();
            state.queue.insert(new_slot);
            slot
        };
        assert_eq!(Vec::from_iter((10..17).map(pop_slot)), [3, 10, 2, 12, 1, 14, 0]);
    }

    #[test]
    fn sample_is_spread_over_the_missing_shards_of_all_slots() {
        let missing_counts = [(0, 1), (1, 9), (2, 1), (3, 1), (4, 3)].into();
        let state = State { missing_counts, ..State::default() };
        assert_eq!(state.select_sampled_slots(4), [(1, 1), (2, 0), (4, 2)]);
        assert_eq!(state.select_sampled_slots(1).len(), 5);
    }

    #[test]
    fn few_slots_are_covered_exactly_and_many_with_a_limited_number_of_ranges() {
        let slots = BTreeSet::from([3, 4, 9, 50, 52, 99]);
        let cover =
            |max_count| cover_slots(slots.len(), max_count, |range| slots.range(range).copied());
        assert_eq!(cover(6), [3..4, 4..5, 9..10, 50..51, 52..53, 99..100]);
        assert_eq!(cover(3), [3..10, 50..53, 99..100]);
        assert_eq!(cover(2), [3..51, 52..100]);
    }
}
