//! The bounds on the state and on one block, under backlogs, overload and floods of faulty leaders.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use coreguard_ledger::{
    Body, Claim, Entry, Holdings, Signatures, State, StateLimits, StatementGroup, Status,
};
use coreguard_protocol::{Slot, codec::Encode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    correct_leaders::{Cluster, START_SLOT},
    fixture::{Fixture, SLOT_MS, create_entry, sign_message},
};

const SCAN_PAGE_SLOTS: Slot = 4;

/// Six validators that each store `package_count` reports of both cores in every slot.
struct LoadedCluster {
    cluster: Cluster,
    package_count: u32,
    /// The first slot whose reports have not arrived.
    stored_end: Slot,
    max_entry_count: usize,
    /// The most entries that have left the state in one block.
    max_closed_count: usize,
    /// The longest wall time in which all six have proposed, checked and committed a block.
    max_block_time: Duration,
    max_snapshot_len: usize,
}

impl LoadedCluster {
    fn new(limits: StateLimits, package_count: u32) -> Self {
        let mut cluster =
            Cluster::from_fixture(Fixture { limits, ..Fixture::new(6, 1 << 20) }, false);
        cluster.nodes.iter_mut().for_each(|node| node.host.has_all_shards = true);
        cluster.finalize_block(|_, _| {});
        Self {
            cluster,
            package_count,
            stored_end: START_SLOT,
            max_entry_count: 0,
            max_closed_count: 0,
            max_block_time: Duration::ZERO,
            max_snapshot_len: 0,
        }
    }

    fn iterate_entries(&self, start: Slot, end: Slot) -> impl Iterator<Item = Entry> + use<> {
        let numbers = 0..self.package_count;
        itertools::iproduct!(start..end, 0..2, numbers)
            .map(|(slot, core, number)| create_entry(core, slot, number))
    }

    fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        self.cluster.nodes[0].read_state(read)
    }

    /// Stores the reports up to the present, and scans them again as a validator does after an overflow.
    fn store_reports(&mut self) {
        let (start, end) = (self.stored_end, self.cluster.get_slot());
        self.stored_end = end;
        for node in &self.cluster.nodes {
            node.view.with_holdings(|holdings, state| {
                let stored = self.iterate_entries(start, end);
                stored.for_each(|entry| holdings.add_entry(entry, self.cluster.now));
                while let Some(first) = holdings.begin_scan(state) {
                    let page_end = end.min(first.max(START_SLOT) + SCAN_PAGE_SLOTS);
                    let page =
                        self.iterate_entries(first.max(START_SLOT), page_end).filter(|entry| {
                            matches!(
                                state.get_status(entry),
                                Status::Unregistered | Status::Pending
                            )
                        });
                    holdings.finish_scan(page, if page_end < end { page_end } else { Slot::MAX });
                }
            });
        }
    }

    fn finalize_block(&mut self) {
        self.store_reports();
        let count_entries = |this: &Self| this.read_state(State::count_entries);
        let (old_count, start_time) = (count_entries(self), Instant::now());
        let listed = self.cluster.finalize_block(|_, _| {}).block.body.entries;
        self.max_block_time = self.max_block_time.max(start_time.elapsed());
        let count = count_entries(self);
        self.max_closed_count = self.max_closed_count.max(old_count + listed.len() - count);
        if count > self.max_entry_count {
            let len = self.cluster.nodes[0].replica.create_snapshot().unwrap().encoded_size();
            (self.max_entry_count, self.max_snapshot_len) = (count, self.max_snapshot_len.max(len));
        }
    }

    /// Runs until all settled slots are closed, and requires that every report in them is certified.
    fn drain_backlog(&mut self, max_block_count: usize) {
        for _ in 0..max_block_count {
            self.finalize_block();
            let (closed_end, settled_end, event_count) = self.read_state(|state| {
                let event_count = state.get_core_summary(1).event_count;
                (state.header().closed_end, state.get_settled_end(), event_count)
            });
            if closed_end > START_SLOT && closed_end + 2 >= settled_end {
                assert!(event_count >= u64::from((closed_end - START_SLOT) * self.package_count));
                return;
            }
        }
        panic!("the backlog has not drained within {max_block_count} blocks");
    }

    /// Lets half of the voters seal no slot for `duration`. Blocks are `block_interval` apart.
    fn block_closure(&mut self, duration: Duration, block_interval: Duration) {
        let (end_time, lost_end) = (self.cluster.now + duration, Slot::MAX - 1);
        self.cluster.nodes[..3]
            .iter()
            .for_each(|node| node.view.holdings.lock().add_loss(lost_end));
        while self.cluster.now < end_time {
            self.cluster.now += block_interval;
            self.finalize_block();
        }
        for node in &self.cluster.nodes[..3] {
            node.view.holdings.lock().set_registered_end(lost_end);
        }
    }

    fn print_figures(&self) {
        let Self { max_entry_count, max_closed_count, max_block_time, max_snapshot_len, .. } = self;
        let (height, time) = (self.read_state(|state| state.header().height), self.cluster.now);
        println!(
            "{height} blocks until {time:?}: at most {max_entry_count} entries, a snapshot of \
             {max_snapshot_len} bytes, {max_closed_count} closed entries and {max_block_time:?}"
        );
    }
}

fn create_scaled_limits() -> StateLimits {
    StateLimits { max_certified_count: 4_000, max_closed_count: 1_000, ..StateLimits::default() }
}

/// Returns the entries of the unsettled slots, and of two lists.
fn count_transient_entries(cluster: &LoadedCluster) -> usize {
    let slot_count = cluster.read_state(|state| state.parameters().get_settled_slot(0)) + 2;
    (2 * slot_count * cluster.package_count) as usize + 2 * coreguard_ledger::MAX_LISTED_ENTRIES
}

#[test]
fn state_stays_bounded_while_no_slot_closes_and_each_block_closes_a_part() {
    let mut cluster = LoadedCluster::new(create_scaled_limits(), 50);
    cluster.block_closure(Duration::from_secs(300), Duration::from_secs(1));
    cluster.drain_backlog(200);
    cluster.print_figures();
    assert!(cluster.max_entry_count <= 2 * 4_000 + count_transient_entries(&cluster));
    assert!(cluster.max_closed_count <= 1_000, "{}", cluster.max_closed_count);
}

/// Leaders hold more new reports than a scan allows, and may list them only after the scanned ones.
#[test]
fn scan_continues_although_later_entries_fill_the_holdings() {
    let state = Fixture::new(6, 1 << 20).create_state(1_000, Body::default());
    let mut holdings = Holdings::default();
    holdings.finish_scan([], 10);
    (0..1 << 17)
        .for_each(|number| holdings.add_entry(create_entry(0, 500, number), Duration::ZERO));
    assert_eq!(holdings.begin_scan(&state), Some(10));
    holdings.finish_scan([create_entry(0, 10, 0)], 11);
    assert_eq!(holdings.iterate_unsealing(&state, 0).next(), Some(create_entry(0, 10, 0)));
    assert_eq!(holdings.begin_scan(&state), Some(11));
}

/// Each core gets one and a half lists in each block interval.
#[test]
fn full_lists_make_blocks_due_early_so_that_admission_does_not_outrun_them() {
    let mut cluster = LoadedCluster::new(StateLimits::default(), 3_000);
    while cluster.cluster.now < Duration::from_secs(12) {
        cluster.finalize_block();
    }
    let slot = cluster.cluster.get_slot() - 3;
    let is_certified =
        |entry| cluster.read_state(|state| state.get_status(&entry)) == Status::Certified;
    assert!(cluster.iterate_entries(START_SLOT, slot).all(is_certified));
}

#[test]
fn new_reports_of_a_core_leave_room_for_its_backlog() {
    let mut cluster = Cluster::from_fixture(Fixture::new(6, 1 << 20), false);
    cluster.store_shards(0, 10, 0..3_000);
    cluster.store_shards(0, START_SLOT, 0..6_000);
    cluster.finalize_block(|_, _| {});
    let entries = cluster.finalize_block(|_, _| {}).block.body.entries;
    assert_eq!(entries.iter().filter(|entry| entry.anchor_slot == 10).count(), 512);
}

/// Requires that the reports of 74 minutes at 680 per second drain after `create_backlog`.
fn check_large_backlog(create_backlog: impl FnOnce(&mut LoadedCluster, Duration)) {
    let limits = StateLimits::default();
    let mut cluster = LoadedCluster::new(limits, 340);
    create_backlog(&mut cluster, Duration::from_secs(4_412));
    cluster.drain_backlog(2_000);
    cluster.print_figures();
    assert!(cluster.max_entry_count <= limits.max_certified_count * 11 / 10);
    assert!(cluster.max_closed_count <= limits.max_closed_count);
}

#[test]
#[ignore = "it takes minutes"]
fn three_million_entries_of_a_halt_drain_within_the_bounds() {
    check_large_backlog(|cluster, duration| cluster.cluster.now += duration);
}

#[test]
#[ignore = "it takes minutes and 3 GB"]
fn three_million_entries_of_unsealed_slots_drain_within_the_bounds() {
    check_large_backlog(|cluster, duration| {
        cluster.block_closure(duration, Duration::from_secs(5))
    });
}

/// Returns the statement of `holdings` on `state`, as that of `signatures`. Only `held` is stored.
fn create_group(
    holdings: &mut Holdings,
    state: &State,
    held: Entry,
    signatures: &Signatures,
) -> StatementGroup {
    let mut statement = holdings.draft_statement(state).complete(|_| Some(false));
    // Too few voters hold it for a decision.
    let claims = statement.claims.iterate_values().zip(state.get_listed_entries().iter());
    let claims = claims.map(|(claim, entry)| if *entry == held { Claim::Unknown } else { claim });
    statement.claims = claims.collect();
    StatementGroup { statement, signatures: signatures.clone() }
}

/// At 1,023 validators and the default bounds, a third of the leaders register a full list for the slot
/// after that of a pending entry, for as long as it is open. They also include the voters' seals.
#[test]
fn faulty_leaders_evict_no_pending_entry_with_short_blocks() {
    const BLOCK_MS: u64 = 50;
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let (entry, signatures) = (create_entry(0, START_SLOT, 0), sign_message(&[], 0..683));
    let mut state =
        fixture.create_state(START_SLOT + 1, Body { entries: vec![entry], ..Body::default() });
    let mut holdings = Holdings::default();
    holdings.set_term_start(0);
    holdings.finish_scan([entry], Slot::MAX);
    let (mut numbers, mut max_pending_count) = (0.., 0);
    while state.get_core_summary(0).closed_end <= START_SLOT + 1 {
        let time_ms = state.header().time_ms + BLOCK_MS;
        assert!(time_ms < u64::from(START_SLOT + 300) * SLOT_MS, "the slot does not close");
        let mut group = create_group(&mut holdings, &state, entry, &signatures);
        let is_faulty = rng.random_ratio(1, 3);
        if is_faulty {
            group.statement.claims =
                state.get_listed_entries().iter().map(|_| Claim::Unknown).collect();
        }
        let body = Body { statements: vec![group], ..Body::default() };
        let running_ms = *state.get_running_range(time_ms).end();
        let mut draft = state.draft_block(time_ms, running_ms, body).unwrap();
        let list_limit = state.get_core_list_limit();
        let entries: BTreeSet<_> = match is_faulty {
            true => (numbers.by_ref().take(list_limit))
                .map(|number| create_entry(0, START_SLOT + 1, number))
                .filter(|entry| draft.get_status(entry) == Status::Unregistered)
                .collect(),
            false => (draft.iterate_due_entries(0).copied())
                .filter(|entry| entry.anchor_slot < state.get_settled_end())
                .take(list_limit)
                .collect(),
        };
        draft.set_entries(entries.into_iter().collect());
        let (_, transition) = draft.finish().unwrap();
        state.commit(&transition);
        max_pending_count = max_pending_count.max(state.count_pending_entries());
    }
    assert!(max_pending_count > 2 * state.get_undecided_capacity(), "{max_pending_count}");
    assert_eq!(state.get_status(&entry), Status::Pending);
}
