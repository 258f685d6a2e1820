//! Walks the ledger's retained events, newest first, and copies the guarantees that the store lacks.
//! `inventory` then finds their shards missing. See `journal/completeness.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    sync::Arc,
};

use coreguard_ledger::{CoreHistory, CoreSummary, Entry, Event, EventKind, State, Status};
use coreguard_protocol::{CoreIndex, Hash, PeerDetails, Slot, messages::ListPosition};
use coreguard_runtime::{Pool, run_blocking, sleep_approximately};
use futures::{StreamExt, stream};
use rand::Rng;
use rangemap::RangeSet;
use tokio::{sync::Semaphore, time::Instant};

use super::{
    Origin, Synchronizer,
    adoption::{COPY_BATCH_SIZE, Pacing, get_position},
    cursor::{CoreCursor, Cursor},
    progress::{MAX_LAG_SLOTS, Walk},
};
use crate::{request::RequestError, timing::COPY_HEDGE_DELAY};

const STEPS_PER_SLOT: u32 = 4;
/// The cores share them. Each step scans the index rows of its events' slots once.
const EVENTS_PER_STEP: u64 = 1 << 14;
/// At 1,023 validators, the sweep covers 28 days in 9.
const EVENTS_PER_SWEEP_STEP: u64 = 1 << 17;
/// No further event is read while this many guarantees are absent.
const MAX_ABSENT_COUNT: usize = 1 << 16;
/// The peers that one step asks for a batch. With a third faulty, one step in 40 million fails.
const MAX_SOURCE_COUNT: usize = 16;
/// A peer's cold disk supplies about 400 guarantees per second, and up to 680 packages arrive.
const MAX_OPEN_BATCH_COUNT: usize = 8;
/// Verifying and storing this many guarantees is one step of `LoadMonitor::pace_repair`.
const GUARANTEES_PER_REPAIR_STEP: usize = 64;

/// What the walk needs of a head.
pub(super) struct Head {
    summaries: Vec<CoreSummary>,
    pub closed_end: Slot,
    complete_start: Slot,
    /// The head's slot, if the ledger is neither halted nor behind with its entries.
    pub current_slot: Option<Slot>,
}

#[derive(Default)]
struct CoreWalk {
    event_count: u64,
    /// The root of those events, unless no head was seen since the start.
    root: Option<Hash>,
    /// As in [`CoreCursor`]. It is read again after each change of `root`.
    last_event: Option<(u64, Event)>,
    /// The indices of the events that are still to be compared with the store.
    unread: RangeSet<u64>,
    /// The sweep continues before this index. It finds losses that no checkpoint shows.
    sweep_end: u64,
}

struct Walker {
    synchronizer: Arc<Synchronizer>,
    cores: Vec<CoreWalk>,
    /// The certified reports whose guarantee is not stored, each with its core and event index.
    absent: BTreeMap<ListPosition, (CoreIndex, u64)>,
    /// The entries that the events of this step have certified or dropped.
    decided: Vec<Entry>,
}

impl Synchronizer {
    pub(super) async fn walk_events(self: Arc<Self>) {
        self.wait_for_index().await;
        let Cursor { cores, compared_end } = mem::take(&mut *self.custody.saved_cursor.lock());
        // An earlier release may have saved a slot by a clock that was ahead.
        if compared_end <= self.chain.get_current_slot() {
            self.custody.progress.extend_coverage(compared_end, compared_end);
        }
        let mut cores = Vec::from_iter(cores.into_iter().map(|cursor| CoreWalk {
            event_count: cursor.event_count,
            unread: cursor.unchecked.into_iter().filter(|range| !range.is_empty()).collect(),
            last_event: cursor.last_event,
            ..CoreWalk::default()
        }));
        cores.resize_with(self.chain.parameters().core_count().into(), CoreWalk::default);
        let mut walker = Walker {
            synchronizer: self.clone(),
            cores,
            absent: BTreeMap::new(),
            decided: Vec::new(),
        };
        // Validators that start together must not sweep together.
        let (interval, phase) = (self.get_sweep_interval(), self.chain.create_rng("walk").random());
        let mut sweep_time = Instant::now() + interval.mul_f64(phase);
        loop {
            let is_sweep_due = Instant::now() >= sweep_time;
            let has_backlog;
            (has_backlog, walker) = walker.run_step(is_sweep_due).await;
            if is_sweep_due {
                walker.save_cursor().await;
                sweep_time = Instant::now() + interval;
            }
            match has_backlog {
                true => self.load.pace_repair(1).await,
                false => {
                    sleep_approximately(self.chain.parameters().slot_duration() / STEPS_PER_SLOT)
                        .await
                }
            }
        }
    }

    pub(super) fn read_ledger<T>(&self, read: impl FnOnce(&State) -> T) -> Option<T> {
        self.chain.ledger.state.read_recursive().as_ref().map(read)
    }

    /// Returns `None` while there is no state, or the head is not trusted.
    pub(super) fn read_head(&self) -> Option<Head> {
        self.chain.is_head_trusted().then_some(())?;
        let is_confirmed = self.chain.ledger.holdings.lock().is_head_confirmed();
        let min_slot = self.chain.get_current_slot().saturating_sub(MAX_LAG_SLOTS);
        self.read_ledger(|state| {
            let (cores, closed_end) =
                (0..state.parameters().core_count(), state.header().closed_end);
            let is_current = is_confirmed
                && state.header().height > 0
                && state.get_slot() >= min_slot
                && closed_end >= state.get_settled_end().saturating_sub(MAX_LAG_SLOTS);
            Head {
                summaries: cores.map(|core| state.get_core_summary(core)).collect(),
                closed_end,
                complete_start: state.header().complete_start,
                current_slot: is_current.then(|| state.get_slot()),
            }
        })
    }
}

impl CoreWalk {
    fn follow_head(&mut self, &CoreSummary { event_count, root, .. }: &CoreSummary) {
        if self.root.replace(root) == Some(root) {
            return;
        }
        // After the loss of the ledger's log, the head has fewer events than the cursor.
        if event_count < self.event_count {
            *self = Self { root: Some(root), ..Self::default() };
        }
        let added = mem::replace(&mut self.event_count, event_count)..event_count;
        self.unread.extend(Some(added).filter(|added| !added.is_empty()));
        self.unread.extend(self.last_event.map(|(index, _)| index..index + 1));
    }
}

impl Walker {
    /// Returns whether the next step can advance at once.
    async fn run_step(mut self, is_sweep_due: bool) -> (bool, Self) {
        let synchronizer = self.synchronizer.clone();
        // They limit the completeness until the walk of a later head has taken their place.
        let candidates = &synchronizer.custody.candidates;
        let mut closed = candidates.list_sources();
        closed.retain(|(entry, _)| !synchronizer.is_undecided(entry));
        let remove_decided = |decided: &mut Vec<Entry>| {
            let retained_start = synchronizer.chain.get_retained_start();
            decided.drain(..).for_each(|entry| candidates.remove(&entry));
            closed.iter().for_each(|(entry, _)| match entry.anchor_slot < retained_start {
                true => candidates.remove(entry),
                false => candidates.remove_listed(entry),
            });
        };
        let Some(head) = synchronizer.read_head() else { return (false, self) };
        for (core, summary) in self.cores.iter_mut().zip(&head.summaries) {
            core.follow_head(summary);
        }
        let mut has_read = Ok(false);
        if is_sweep_due || self.has_unread_events() || !self.absent.is_empty() {
            let pool = if is_sweep_due { Pool::Background } else { Pool::Short };
            (has_read, self) =
                run_blocking(pool, move || (self.read_events(is_sweep_due), self)).await;
            if let Err(error) = self.copy_absent().await.and(has_read) {
                tracing::debug!(%error, "cannot compare the store with the ledger's events");
            } else if synchronizer.peers.is_connected_to_two_thirds() {
                // An earlier release may have deleted these everywhere, so only the sweep asks again.
                self.absent = self.absent.split_off(&ListPosition::from_slot(head.complete_start));
            }
            synchronizer.wait_for_inventory().await;
        }
        let progress = &synchronizer.custody.progress;
        if self.has_unread_events() {
            progress.set_walk(None);
            remove_decided(&mut self.decided);
            return (has_read.unwrap_or(false), self);
        }
        let mut overdue =
            self.absent.range(..self.get_first_pushed()).map(|(key, _)| key.anchor_slot);
        let absent_slots =
            overdue.next().map(|first| first..overdue.next_back().unwrap_or(first) + 1);
        progress.set_walk(Some(Walk { closed_end: head.closed_end, absent_slots }));
        remove_decided(&mut self.decided);
        progress.extend_coverage(head.current_slot.unwrap_or(head.closed_end), head.closed_end);
        (false, self)
    }

    fn has_unread_events(&self) -> bool {
        self.cores.iter().any(|core| !core.unread.is_empty())
    }

    /// Returns the first position whose guarantee is left to its push.
    fn get_first_pushed(&self) -> ListPosition {
        let slot = self.synchronizer.chain.get_current_slot();
        ListPosition::from_slot(slot.saturating_sub(self.synchronizer.get_recent_age()))
    }

    /// Compares the last unread events of each core with the store, and returns whether it could read
    /// any. It blocks on the disk.
    fn read_events(&mut self, is_sweep_due: bool) -> Result<bool, RequestError> {
        let Synchronizer { custody, inventory, .. } = &*self.synchronizer;
        let (core_count, has_capacity) =
            (self.cores.len() as u64, self.absent.len() < MAX_ABSENT_COUNT);
        let (mut events, mut swept_events, mut read_ranges) = (Vec::new(), Vec::new(), Vec::new());
        for core in (0..core_count as CoreIndex).filter(|_| has_capacity) {
            let CoreWalk { event_count, unread, sweep_end, .. } =
                &mut self.cores[usize::from(core)];
            let read_suffix = |indices, max_count: u64, events: &mut _| {
                self.synchronizer.read_suffix(core, indices, max_count / core_count, events)
            };
            // A range that ends with a missing event waits until peers have supplied that.
            let mut ranges = unread.iter().rev().cloned();
            let read =
                ranges.find_map(|indices| read_suffix(indices, EVENTS_PER_STEP, &mut events));
            read_ranges.extend(read.map(|indices| (core, indices)));
            if is_sweep_due && unread.is_empty() {
                let end = Some(*sweep_end).filter(|&end| end > 0).unwrap_or(*event_count);
                let swept = read_suffix(0..end, EVENTS_PER_SWEEP_STEP, &mut swept_events);
                *sweep_end = swept.unwrap_or_default().start;
            }
        }
        let mut forked_cores = Vec::new();
        for &(index, event) in &events {
            let last_event = self.cores[usize::from(event.entry.core)].last_event;
            if last_event.is_some_and(|last| last.0 == index && last.1 != event) {
                forked_cores.push(event.entry.core);
            }
        }
        let certified = events.iter().filter(|(_, event)| event.kind == EventKind::Certified);
        let certified = Vec::from_iter(certified.map(|(_, event)| get_position(&event.entry)));
        inventory.verdicts.lock().remove_certified(&certified);
        custody.catalog.unclaimed.remove_reports(certified);
        self.compare_events([events, swept_events].concat())?;
        let has_read = !read_ranges.is_empty();
        for (core, indices) in read_ranges {
            let walk = &mut self.cores[usize::from(core)];
            walk.unread.remove(indices);
            if forked_cores.contains(&core) {
                walk.unread.insert(0..walk.event_count);
                walk.last_event = None;
            } else if walk.unread.is_empty() {
                let mut last = Vec::new();
                self.synchronizer.read_suffix(core, 0..walk.event_count, 1, &mut last);
                walk.last_event = last.pop().or(walk.last_event);
            }
        }
        Ok(has_read)
    }

    /// Updates `absent` by `events` and by the store. It blocks on the disk.
    fn compare_events(&mut self, events: Vec<(u64, Event)>) -> Result<(), RequestError> {
        let Synchronizer { custody, chain, .. } = &*self.synchronizer;
        let mut certified = self.absent.clone();
        let (mut pending, mut decided) = (BTreeMap::<Entry, u64>::new(), Vec::new());
        let retained_start = ListPosition::from_slot(chain.get_retained_start());
        for (index, Event { kind, entry, .. }) in events {
            match kind {
                EventKind::Undecided if entry.anchor_slot < retained_start.anchor_slot => {}
                EventKind::Undecided => _ = pending.insert(entry, index),
                EventKind::Certified | EventKind::Dropped => decided.push(entry),
            }
            if kind == EventKind::Certified {
                certified.insert(get_position(&entry), (entry.core, index));
            }
        }
        decided.iter().for_each(|entry| _ = pending.remove(entry));
        let certified = certified.split_off(&retained_start);
        let positions = certified.keys().copied().chain(pending.keys().map(get_position));
        let absent = custody.catalog.select_absent(positions.collect())?;
        self.absent = certified.into_iter().filter(|(key, _)| absent.contains(key)).collect();
        pending.retain(|entry, _| {
            let position = get_position(entry);
            absent.contains(&position) || custody.catalog.is_unclaimed(position)
        });
        self.remove_decided_entries(&mut pending);
        pending
            .into_iter()
            .for_each(|(entry, index)| custody.candidates.insert(entry, Some(index)));
        self.decided.append(&mut decided);
        Ok(())
    }

    /// Removes those of `undecided` that an event up to the head of this step has decided. The state
    /// does not tell them from the entries that it has evicted. It blocks on the disk.
    fn remove_decided_entries(&self, undecided: &mut BTreeMap<Entry, u64>) {
        let synchronizer = &self.synchronizer;
        let is_closed = |entry: &&Entry| {
            synchronizer.read_ledger(|state| state.get_status(entry)) == Some(Status::Closed)
        };
        let slots = undecided.keys().filter(is_closed).map(|entry| (entry.core, entry.anchor_slot));
        for (core, slot) in BTreeSet::from_iter(slots) {
            let is_selected = |entry: &Entry| undecided.contains_key(entry);
            let find = |history: &CoreHistory| history.find_slot_events(slot, is_selected);
            let found = synchronizer.ledger.query_events(core, find);
            let event_count = self.cores[usize::from(core)].event_count;
            for (entry, (index, event)) in found.into_iter().flat_map(|found| found.events) {
                if event.kind != EventKind::Undecided && index < event_count {
                    undecided.remove(&entry);
                }
            }
        }
    }

    /// Copies several batches at once, each from its own peer. Their number grows while they are fast.
    async fn copy_absent(&mut self) -> Result<(), RequestError> {
        let synchronizer @ Synchronizer { load, transfers, .. } = &*self.synchronizer;
        let overdue = self.absent.range(..self.get_first_pushed()).map(|(&key, _)| key);
        let overdue = Vec::from_iter(overdue);
        let set_copying = |is_copying| {
            let flag = &synchronizer.is_copying_backlog;
            flag.send_if_modified(|value| mem::replace(value, is_copying) != is_copying);
        };
        if overdue.len() > COPY_BATCH_SIZE {
            transfers.deferred_slots.lock().extend(overdue.iter().map(|each| each.anchor_slot));
        }
        let _guard = scopeguard::guard((), |()| {
            set_copying(false);
            transfers.deferred_slots.lock().clear();
        });
        let (permits, mut width) = (&Semaphore::new(1), 1);
        let mut rng = synchronizer.chain.create_rng("sources");
        let mut copies = stream::iter(overdue.rchunks(COPY_BATCH_SIZE))
            .then(|batch| async move {
                let permit = permits.acquire().await.expect("the semaphore is never closed");
                load.pace_repair(batch.len().div_ceil(GUARANTEES_PER_REPAIR_STEP)).await;
                (batch, permit)
            })
            .map(|(batch, permit)| {
                let peers = synchronizer.peers.sample(&mut rng).take(MAX_SOURCE_COUNT).collect();
                let (start, copy) = (Instant::now(), synchronizer.copy_certified(peers, batch));
                async move { (copy.await, start.elapsed(), permit) }
            })
            .buffered(MAX_OPEN_BATCH_COUNT)
            .boxed();
        let mut remaining = &overdue[..];
        while let Some((stored, elapsed, permit)) = copies.next().await {
            let stored = stored?;
            stored.iter().for_each(|position| _ = self.absent.remove(position));
            remaining = &remaining[..remaining.len().saturating_sub(COPY_BATCH_SIZE)];
            set_copying(!stored.is_empty() && !remaining.is_empty());
            let deferred_end = remaining.last().map_or(0, |next| next.anchor_slot + 1);
            transfers.deferred_slots.lock().split_off(&deferred_end);
            let is_fast = elapsed < 2 * COPY_HEDGE_DELAY;
            if is_fast && width < MAX_OPEN_BATCH_COUNT {
                permits.add_permits(1);
                width += 1;
            } else if !is_fast && width > 1 {
                permit.forget();
                width -= 1;
            }
        }
        Ok(())
    }

    async fn save_cursor(&self) {
        let custody = self.synchronizer.custody.clone();
        // A comparison adds its candidates before it advances the progress, so that is read first.
        let mut compared_end = custody.progress.get_compared_end();
        let mut unchecked = Vec::from_iter(self.cores.iter().map(|core| core.unread.clone()));
        let mut add_index = |core, index| unchecked[usize::from(core)].insert(index..index + 1);
        self.absent.values().for_each(|&(core, index)| add_index(core, index));
        for (entry, event_index) in custody.candidates.list_sources() {
            match event_index {
                Some(index) => add_index(entry.core, index),
                None => compared_end = compared_end.min(entry.anchor_slot),
            }
        }
        let cores = self.cores.iter().zip(unchecked).map(|(core, unchecked)| CoreCursor {
            event_count: core.event_count,
            unchecked: unchecked.into_iter().collect(),
            last_event: core.last_event,
        });
        let cursor = Cursor { cores: cores.collect(), compared_end };
        let save = move || {
            cursor.save(&custody.catalog)?;
            let first_block_slot = custody.chain.ledger.get_first_block_slot();
            let head = custody.chain.get_deleting_head();
            match head.is_some_and(|head| head.retained_start >= first_block_slot) {
                true => custody.catalog.unclaimed.remove_all(),
                false => Ok(()),
            }
        };
        // A failure only makes the next start repeat some events.
        if let Err(error) = run_blocking(Pool::Background, save).await {
            tracing::debug!(%error, "cannot save the cursor of the ledger's events");
        }
    }
}

impl Synchronizer {
    /// Copies the guarantees of `positions` from `peers` or predecessors, and returns those that it stores.
    async fn copy_certified(
        &self,
        mut peers: Vec<PeerDetails>,
        positions: &[ListPosition],
    ) -> Result<Vec<ListPosition>, RequestError> {
        let predecessors = self.list_storing_predecessors().into_iter();
        peers.extend(predecessors.map(|tenure| tenure.holder.to_peer()));
        let guarantees = self.request_guarantees(peers, positions, Pacing::Immediate).await;
        let stored = self.store_guarantees(Origin::Admitted, guarantees).await?;
        // After an error, the step refreshes it again.
        let _ = self.refresh_inventory().await;
        Ok(stored)
    }

    /// Adds up to `max_count` of the last events of `core` at `indices` to `events`. Returns the indices
    /// that need no further reading, or `None` if the last event is missing. It blocks on the disk.
    fn read_suffix(
        &self,
        core: CoreIndex,
        indices: Range<u64>,
        max_count: u64,
        events: &mut Vec<(u64, Event)>,
    ) -> Option<Range<u64>> {
        let suffix = indices.end.saturating_sub(max_count).max(indices.start)..indices.end;
        let found = self.ledger.query_events(core, |history| history.read_last_events(suffix))?;
        // No event precedes the anchor slot of its entry.
        let first_slot = found.first()?.get_slot(self.chain.parameters());
        let is_expired = first_slot < self.chain.get_retained_start();
        let read = indices.end - found.len() as u64..indices.end;
        events.extend(read.clone().zip(found));
        Some(if is_expired { 0..read.end } else { read })
    }
}
