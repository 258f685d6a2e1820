//! Merges the verified events of several cores into the ledger's order. It does no I/O.

use std::collections::{BTreeMap, VecDeque};

use coreguard_ledger::{CoreEvents, Event, Position, RangeStart};
use coreguard_protocol::{CoreIndex, Slot};

use super::cursor::Tree;

/// Any read continues each core whose last page was full, unless it has this many events queued. The
/// cores of a follower that is behind would otherwise run out one by one, and each need a round trip.
const MAX_PREFETCHED_EVENT_COUNT: usize = 64;

/// An event, and what a cursor keeps once it has passed it.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub event: Event,
    pub tree: Tree,
    pub position: Position,
}

#[derive(Default)]
struct CoreQueue {
    steps: VecDeque<Step>,
    /// The tree after the last fetched event, once the start is known.
    end: Option<Tree>,
    /// A head that has no event after `end`.
    complete_at: Option<Position>,
}

impl CoreQueue {
    /// Returns whether the core may have an unfetched event before `first`, or at all without it.
    fn is_lagging(&self, first: Option<Event>) -> bool {
        let height = first.map_or(0, |event| event.height);
        self.steps.is_empty() && self.complete_at.is_none_or(|head| head.height < height)
    }
}

/// How a page relates to the events before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Continuity {
    /// It directly follows them.
    Extends,
    /// It is the core's first.
    Starts,
    /// Expired events are missing before it.
    Skips,
    /// Its tree does not have them.
    Forks,
}

pub(super) struct EventMerger(BTreeMap<CoreIndex, CoreQueue>);

impl EventMerger {
    pub fn new(ends: impl Iterator<Item = (CoreIndex, Option<Tree>)>) -> Self {
        Self(ends.map(|(core, end)| (core, CoreQueue { end, ..CoreQueue::default() })).collect())
    }

    /// Returns whether every core's start is known.
    pub fn has_started(&self) -> bool {
        self.0.values().all(|queue| queue.end.is_some())
    }

    fn find_first_event(&self) -> Option<Event> {
        let events = self.0.values().filter_map(|queue| Some(queue.steps.front()?.event));
        events.min_by_key(|event| (event.height, event.index))
    }

    /// Removes the next event of the final order, if it is known.
    pub fn pop_step(&mut self) -> Option<Step> {
        let first = self.find_first_event()?;
        if self.0.values().any(|queue| queue.is_lagging(Some(first))) {
            return None;
        }
        self.0.get_mut(&first.entry.core)?.steps.pop_front()
    }

    /// Returns the ranges that [`Self::pop_step`] needs next. If only a later head can have any, they
    /// are those of all cores, with the head after which to read them.
    pub fn plan_read(&self, first_slot: Slot) -> (Vec<(CoreIndex, RangeStart)>, Option<Position>) {
        let get_start = |(&core, queue): (&CoreIndex, &CoreQueue)| {
            let start = queue.end.map(|tree| RangeStart::Index(tree.event_count));
            (core, start.unwrap_or(RangeStart::Slot(first_slot)))
        };
        let first = self.find_first_event();
        if self.0.values().any(|queue| queue.is_lagging(first)) {
            let is_needed = |(_, queue): &(&CoreIndex, &CoreQueue)| {
                queue.is_lagging(first)
                    || queue.complete_at.is_none() && queue.steps.len() < MAX_PREFETCHED_EVENT_COUNT
            };
            return (self.0.iter().filter(is_needed).map(get_start).collect(), None);
        }
        let heads = self.0.values().filter_map(|queue| queue.complete_at);
        (self.0.iter().map(get_start).collect(), heads.min())
    }

    /// Compares `page` with the events of `core` so far.
    pub fn check_page(&self, core: CoreIndex, page: &CoreEvents) -> Continuity {
        let start = get_start_tree(page);
        match self.0[&core].end {
            None => Continuity::Starts,
            Some(end) if end == start => Continuity::Extends,
            Some(end) if end.event_count < start.event_count => Continuity::Skips,
            Some(_) => Continuity::Forks,
        }
    }

    /// Appends `page` to the events of `core`.
    pub fn add_page(&mut self, core: CoreIndex, page: &CoreEvents) {
        let (queue, position) = (self.0.entry(core).or_default(), page.header.get_position());
        queue.end = Some(get_start_tree(page));
        for range in page.range.split(1) {
            let tree =
                Tree { event_count: range.get_indices().end, root: range.compute_end_root() };
            queue.steps.push_back(Step { event: range.events[0], tree, position });
            queue.end = Some(tree);
        }
        queue.complete_at = page.is_at_head().then_some(position);
    }
}

/// Returns the tree before the first event of `page`.
pub(super) fn get_start_tree(page: &CoreEvents) -> Tree {
    Tree { event_count: page.range.get_indices().start, root: page.range.compute_start_root() }
}

#[cfg(test)]
mod tests {
    use coreguard_ledger::{Entry, EventKind, EventTrees, Header};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn short_pages_of_different_heads_merge_into_the_order_of_the_blocks() {
        let (mut rng, mut trees) = (ChaCha8Rng::seed_from_u64(1), EventTrees::new(4));
        let mut histories = Vec::from_iter((0..4).map(|core| trees.get_end_range(core)));
        let mut merger = EventMerger::new((0..4).map(|core| (core, None)));
        let (mut expected, mut actual) = (Vec::new(), Vec::new());
        while actual.len() < 500 {
            for (core, start) in merger.plan_read(0).0 {
                // The head advances between the pages of one read.
                let height = trees.header.height + 1;
                let events = Vec::from_iter((0..rng.random_range(0..3)).map(|index| {
                    let entry = Entry { core: rng.random_range(0..3), ..Entry::default() };
                    Event {
                        kind: EventKind::Certified,
                        entry,
                        height,
                        index,
                        time_ms: 0,
                        closed_end: 0,
                    }
                }));
                trees.advance(Header { height, ..Header::default() }, &events);
                events
                    .iter()
                    .for_each(|&event| histories[usize::from(event.entry.core)].events.push(event));
                expected.extend(events);

                let (summary, header) = (trees.get_summary(core), trees.header);
                let start = if let RangeStart::Index(index) = start { index } else { 0 };
                let end = summary.event_count.min(start + rng.random_range(1..4));
                let range = histories[usize::from(core)].slice(start..end);
                merger.add_page(core, &CoreEvents { header, summary, range });
            }
            actual.extend(std::iter::from_fn(|| merger.pop_step()).map(|step| step.event));
        }
        assert_eq!(actual, expected[..actual.len()]);
    }

    /// Each core has two events in each block, and a page has 21, as in a read of 48 cores.
    #[test]
    fn backlog_of_many_cores_takes_one_read_per_page() {
        let (core_count, page_len) = (100, 21);
        let mut trees = EventTrees::new(core_count);
        let mut histories = Vec::from_iter((0..core_count).map(|core| trees.get_end_range(core)));
        for height in 1..=30 {
            let events = Vec::from_iter((0..2 * core_count).map(|index| {
                let entry = Entry { core: index / 2, ..Entry::default() };
                let (kind, index) = (EventKind::Certified, index.into());
                Event { kind, entry, height, index, time_ms: 0, closed_end: 0 }
            }));
            trees.advance(Header { height, ..Header::default() }, &events);
            events
                .iter()
                .for_each(|&event| histories[usize::from(event.entry.core)].events.push(event));
        }
        let mut merger = EventMerger::new((0..core_count).map(|core| (core, None)));
        let (mut read_count, mut event_count) = (0, 0);
        while let (starts, None) = merger.plan_read(0) {
            for (core, start) in starts {
                let (summary, header) = (trees.get_summary(core), trees.header);
                let start = if let RangeStart::Index(index) = start { index } else { 0 };
                let range = histories[usize::from(core)]
                    .slice(start..summary.event_count.min(start + page_len));
                merger.add_page(core, &CoreEvents { header, summary, range });
            }
            read_count += 1;
            event_count += std::iter::from_fn(|| merger.pop_step()).count();
        }
        assert_eq!((read_count, event_count), (3, 6_000));
    }
}
