//! The events of all cores: the recent ones in memory, and the others in [`EventFiles`].
//!
//! The ledger's driver only adds to memory. Its log makes those events durable, by its blocks and by
//! the copy in its checkpoints, so even a power loss of all validators loses none.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use coreguard_ledger::{CoreHistory, Event, EventRange, EventSource, EventTrees, Height, Span};
use coreguard_protocol::{CoreIndex, Parameters, Slot, codec};
use coreguard_store::{
    Error, EventAge, EventChunk, EventFileLimits, EventFiles, EventSpan, StateFiles,
};
use parking_lot::{Mutex, RwLock};

use super::buffer::{Buffer, CHUNK_EVENT_COUNT};
use crate::ledger::forks::CONFLICT_MESSAGE;

/// 2 MB, which at 341 cores gives chunks of 48 events.
const FLUSH_EVENT_COUNT: usize = 1 << 14;
/// While the disk refuses writes, later events are discarded, and peers supply them afterwards. The
/// validator then helps to decide no entry, so those peers exist.
const MAX_BUFFERED_EVENT_COUNT: usize = 1 << 17;
/// About 420 MB of full chunks. It balances the rows of the unsealed files and those of all others.
const FILE_CHUNK_COUNT: usize = 1 << 16;
const FILES_PER_RETENTION: Slot = 8;

/// A validator's history of events. Its methods block on the disk, unless they say otherwise.
pub struct EventStore {
    files: EventFiles,
    parameters: Parameters,
    memory: RwLock<Memory>,
    /// Held during a flush.
    flush_lock: Mutex<()>,
    /// For each core, an index before which no event is needed.
    needed_starts: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Memory {
    head: Option<Arc<EventTrees>>,
    open: Buffer,
    /// Being written, or refused by the disk.
    frozen: Arc<Buffer>,
    /// Whether `open` was full before the last block.
    was_full: bool,
    /// The events at which `open` is full.
    capacity: usize,
    /// The last height at which the events have proven to be of another branch than the head.
    conflict_height: Option<Height>,
}

/// Events that a validator needs and lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Gap {
    pub core: CoreIndex,
    pub indices: Range<u64>,
}

impl Memory {
    /// Returns the first buffered chunk of `core` that ends after `index`.
    fn find_chunk(&self, core: CoreIndex, index: u64) -> Option<&EventRange> {
        let chunks = [&self.open, &self.frozen].map(|buffer| buffer.find_chunk(core, index));
        chunks.into_iter().flatten().min_by_key(|chunk| chunk.get_indices().start)
    }

    /// Splits off the parts of `indices` that no buffer has.
    fn list_unbuffered(&self, core: CoreIndex, mut indices: Range<u64>) -> Vec<Range<u64>> {
        let mut parts = Vec::new();
        while !indices.is_empty() {
            let next = self.find_chunk(core, indices.start);
            let buffered = next.map_or(indices.end..indices.end, EventRange::get_indices);
            parts.push(indices.start..buffered.start.min(indices.end));
            indices.start = buffered.end;
        }
        parts.retain(|part| !part.is_empty());
        parts
    }
}

impl EventStore {
    /// Opens the files. Queries have no answer until [`Self::set_head`].
    pub fn open(files: &StateFiles, parameters: &Parameters) -> Result<Self, Error> {
        let slot_count = parameters.retention_slots.div_ceil(FILES_PER_RETENTION);
        let limits = EventFileLimits { chunk_count: FILE_CHUNK_COUNT, slot_count };
        Ok(Self {
            files: files.open_event_files(limits)?,
            parameters: parameters.clone(),
            memory: RwLock::new(Memory { capacity: MAX_BUFFERED_EVENT_COUNT, ..Memory::default() }),
            flush_lock: Mutex::default(),
            needed_starts: Mutex::new(vec![0; parameters.core_count().into()]),
        })
    }

    /// Adds the `events` of a final block, which extend `parent_trees`. It does no I/O, unless
    /// the ledger has forked.
    pub fn append_block(&self, parent_trees: &EventTrees, events: &[Event]) {
        self.set_head(parent_trees.clone());
        let mut ranges = BTreeMap::<CoreIndex, EventRange>::new();
        for event in events {
            let create_range = || parent_trees.get_end_range(event.entry.core);
            ranges.entry(event.entry.core).or_insert_with(create_range).events.push(*event);
        }
        // The statement on the parent may have preceded the parent's events, so one more block is kept.
        let is_full = !self.has_capacity();
        if !(mem::replace(&mut self.memory.write().was_full, is_full) && is_full) {
            self.buffer_ranges(ranges.into_values());
        }
    }

    /// Returns whether the events of two more blocks will be kept. It does no I/O.
    pub fn has_capacity(&self) -> bool {
        let memory = self.memory.read();
        memory.open.event_count < memory.capacity
    }

    /// Replaces the limit on the buffered events.
    #[cfg(feature = "fault-injection")]
    pub fn set_capacity(&self, event_count: usize) {
        self.memory.write().capacity = event_count;
    }

    /// Adds those events of the trusted `ranges` that are missing. It does no I/O.
    pub fn buffer_ranges(&self, ranges: impl IntoIterator<Item = EventRange>) {
        let mut memory = self.memory.write();
        for range in ranges {
            let Some(core) = range.events.first().map(|event| event.entry.core) else { continue };
            match &self.list_missing(&memory, core, range.get_indices())[..] {
                [indices] if *indices == range.get_indices() => {
                    memory.open.insert_range(core, range)
                }
                parts => {
                    for indices in parts {
                        memory.open.insert_range(core, range.slice(indices.clone()));
                    }
                }
            }
        }
    }

    /// Makes `trees` the head of later queries. It does no I/O, unless the ledger has forked.
    pub fn set_head(&self, trees: EventTrees) {
        let head = self.memory.read().head.clone();
        if let Some(head) = head.filter(|head| head.conflicts_with(&trees)) {
            self.leave_branch(head.header.height);
        }
        self.memory.write().head = Some(trees.into());
    }

    /// Returns the height of the last block that a fork has undone, as far as the events show that.
    pub fn get_conflict_height(&self) -> Option<Height> {
        self.memory.read().conflict_height
    }

    /// A snapshot has moved the head to another branch than that of this validator's block at `height`.
    fn leave_branch(&self, height: Height) {
        tracing::error!(height, "{CONFLICT_MESSAGE}");
        self.memory.write().conflict_height = Some(height);
        self.discard_events();
    }

    /// Removes the events of another ledger or branch. Peers supply those of the head.
    pub fn discard_events(&self) {
        tracing::error!("the ledger has forked, so all of its events are fetched again");
        let _guard = self.flush_lock.lock();
        let mut memory = self.memory.write();
        (memory.open, memory.frozen) = Default::default();
        drop(memory);
        if let Err(error) = self.files.remove_all() {
            tracing::error!(%error, "cannot remove the events of the other branch");
        }
        self.needed_starts.lock().fill(0);
    }

    /// Returns the events that a restart must pass to [`Self::buffer_ranges`]. It does no I/O.
    pub fn list_buffered(&self) -> Vec<EventRange> {
        let memory = self.memory.read();
        memory.frozen.iterate_chunks().chain(memory.open.iterate_chunks()).cloned().collect()
    }

    /// Returns whether the buffer is large enough for [`Self::flush`]. It does no I/O.
    pub fn needs_flush(&self) -> bool {
        self.memory.read().open.event_count >= FLUSH_EVENT_COUNT
    }

    /// Runs `query` on the events of `core`, unless there is no head or no such core.
    pub fn query_core<T>(
        &self,
        core: CoreIndex,
        query: impl FnOnce(&CoreHistory) -> T,
    ) -> Option<T> {
        let (parameters, trees) = (&self.parameters, &*self.memory.read().head.clone()?);
        (core < parameters.core_count())
            .then(|| query(&CoreHistory { source: self, parameters, trees, core }))
    }

    /// Returns the head's slot, and the first slot whose events are kept.
    fn get_kept_slots(&self) -> (Slot, Slot) {
        let header = self.memory.read().head.as_ref().map(|head| head.header).unwrap_or_default();
        let head_slot = self.parameters.get_slot(Duration::from_millis(header.time_ms));
        (head_slot, header.history_start)
    }

    /// Removes the expired files, and writes the buffered events. After an error, they stay buffered.
    pub fn flush(&self) -> Result<(), Error> {
        let _guard = self.flush_lock.lock();
        let (head_slot, kept_start) = self.get_kept_slots();
        let has_expired_files = self.files.has_expired_files(kept_start);
        if has_expired_files {
            (0..self.parameters.core_count()).for_each(|core| self.keep_boundary(core, kept_start));
        }
        // A full disk first refuses the boundaries, and then has room for them.
        let write_buffers = || self.write_buffers(head_slot, kept_start);
        let written = write_buffers();
        if !has_expired_files {
            return written;
        }
        let removed = self.files.remove_expired(kept_start);
        written.or_else(|_| write_buffers()).and(removed)
    }

    /// Buffers the last expired event of `core` again, if its file is about to be removed. Only that
    /// event shows that no kept one is missing before the next, however long the core was idle.
    fn keep_boundary(&self, core: CoreIndex, kept_start: Slot) {
        let boundary = self.query_core(core, |history| {
            let is_kept = |event: &Event| event.get_slot(&self.parameters) >= kept_start;
            let index = history.bracket_first(is_kept).start.checked_sub(1)?;
            self.files.is_expired(core, index, kept_start).then_some(())?;
            history.read_range(index..index + 1)
        });
        let mut memory = self.memory.write();
        if let Some(boundary) = boundary.flatten()
            && !memory.list_unbuffered(core, boundary.get_indices()).is_empty()
        {
            memory.open.insert_range(core, boundary);
        }
    }

    fn write_buffers(&self, head_slot: Slot, kept_start: Slot) -> Result<(), Error> {
        let write_frozen = || {
            let frozen = self.memory.read().frozen.clone();
            let chunks = Vec::from_iter(frozen.iterate_chunks().map(|range| {
                let mut chunk = self.encode_chunk(range);
                // A boundary must outlast the removal that has caused its copy.
                if *chunk.slots.end() < kept_start {
                    chunk.slots = *chunk.slots.start()..=head_slot;
                }
                chunk
            }));
            self.files.write_chunks(EventAge::Recent, &chunks)?;
            self.memory.write().frozen = Arc::default();
            Ok(())
        };
        write_frozen()?;
        let mut memory = self.memory.write();
        memory.frozen = mem::take(&mut memory.open).into();
        drop(memory);
        write_frozen()
    }

    /// `range` must not be empty.
    fn encode_chunk(&self, range: &EventRange) -> EventChunk {
        let (events, last) = (range.events.iter(), range.events[range.events.len() - 1]);
        let first_slot = events.map(|event| event.entry.anchor_slot).fold(Slot::MAX, Slot::min);
        EventChunk {
            core: last.entry.core,
            indices: range.get_indices(),
            slots: first_slot..=last.get_slot(&self.parameters),
            content: codec::encode(range),
        }
    }

    /// Durably stores `ranges`, which are verified against the head, in any order.
    pub fn write_ranges(&self, ranges: &[EventRange]) -> Result<(), Error> {
        if let Some(height) = ranges.iter().find_map(|range| self.find_other_branch(range)) {
            self.leave_branch(height);
            return Ok(());
        }
        let chunks = ranges.iter().flat_map(|range| range.split(CHUNK_EVENT_COUNT));
        let chunks = Vec::from_iter(chunks.map(|chunk| self.encode_chunk(&chunk)));
        self.files.write_chunks(EventAge::Old, &chunks)
    }

    /// Returns the height of the stored event before `range`, if that is of another tree.
    fn find_other_branch(&self, range: &EventRange) -> Option<Height> {
        let read_previous = |first: &Event| {
            let end = range.get_indices().start;
            let indices = end.checked_sub(1)?..end;
            self.query_core(first.entry.core, |history| history.read_range(indices))?
        };
        let previous = range.events.first().and_then(read_previous)?;
        previous.verify_before(range).err().and(previous.events.last()).map(|event| event.height)
    }

    fn list_missing(
        &self,
        memory: &Memory,
        core: CoreIndex,
        indices: Range<u64>,
    ) -> Vec<Range<u64>> {
        let unwritten = self.files.list_missing(core, indices).into_iter();
        unwritten.flat_map(|indices| memory.list_unbuffered(core, indices)).collect()
    }

    /// Returns the missing events up to the head, apart from those that a later expired event follows.
    pub fn list_gaps(&self) -> Vec<Gap> {
        let (kept_start, mut gaps) = (self.get_kept_slots().1, Vec::new());
        for (core, needed_start) in (0..).zip(&mut *self.needed_starts.lock()) {
            self.query_core(core, |history| {
                let indices = *needed_start..history.get_event_count();
                let missing = self.list_missing(&self.memory.read(), core, indices);
                for indices in missing.into_iter().rev() {
                    let next = history.read_range(indices.end..indices.end + 1);
                    if next
                        .is_some_and(|next| next.events[0].get_slot(&self.parameters) < kept_start)
                    {
                        *needed_start = indices.end;
                        break;
                    }
                    gaps.push(Gap { core, indices });
                }
            });
        }
        gaps
    }
}

impl EventSource for EventStore {
    fn read_span(&self, core: CoreIndex, index: u64, anchor_slot: Option<Slot>) -> Span {
        // A flush adds to the files before it empties the buffer, so the buffer is read first.
        let buffered_start = match self.memory.read().find_chunk(core, index) {
            Some(chunk) if chunk.get_indices().contains(&index) => {
                return Span::Stored(chunk.clone());
            }
            next => next.map_or(u64::MAX, |chunk| chunk.get_indices().start),
        };
        match self.files.read_span(core, index, anchor_slot) {
            EventSpan::Stored(content) => {
                codec::decode(&content).map_or(Span::Missing { end: index + 1 }, Span::Stored)
            }
            EventSpan::Skipped { end } => Span::Skipped { end },
            EventSpan::Missing { end } => Span::Missing { end: end.min(buffered_start) },
        }
    }
}
