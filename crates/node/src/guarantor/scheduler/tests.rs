//! The queue's rules, on a virtual clock with 6 s slots.

use std::time::Duration;

use coreguard_protocol::{Reason, Slot};
use coreguard_runtime::ByteBudget;
use tokio::time::Instant;

use super::queue::{Phase::*, *};

const SLOT_MS: u64 = 6_000;
const MEMORY_CAPACITY: usize = 100;
/// The assignment of [`Harness::build_claim`] ends here.
const ASSIGNMENT_END_SLOT: Slot = 10;
const COSIGNED: GroupProgress =
    GroupProgress { is_cosigned: true, expected_end: None, is_guaranteed: false };
const GUARANTEED: GroupProgress = GroupProgress { is_guaranteed: true, ..COSIGNED };

struct Harness {
    queue: Queue,
    start_instant: Instant,
}

impl Harness {
    fn new(cpu_count: usize) -> Self {
        let (instant, slot_duration) = (Instant::now(), Duration::from_millis(SLOT_MS));
        let queue = Queue::new(
            slot_duration,
            cpu_count,
            ByteBudget::new(MEMORY_CAPACITY),
            Time { instant, slot: 0 },
        );
        Self { queue, start_instant: instant }
    }

    fn build_claim(&self, builder_byte: u8, anchor_slot: Slot, hash_byte: u8) -> Claim {
        let release_ms = u64::from(ASSIGNMENT_END_SLOT + 1) * SLOT_MS;
        Claim {
            account: (0, [builder_byte; 32].into()),
            anchor_slot,
            package_hash: [hash_byte; 32].into(),
            assignment_end_slot: ASSIGNMENT_END_SLOT,
            release_deadline: self.start_instant + Duration::from_millis(release_ms),
            catch_up_deadline: self.start_instant
                + Duration::from_millis(u64::from(anchor_slot + CATCH_UP_SLOTS) * SLOT_MS),
            memory_len: 1,
        }
    }

    fn insert_claim(&mut self, claim: Claim) -> EntryId {
        let id = self.queue.insert(claim);
        self.queue.schedule();
        id
    }

    fn insert(&mut self, builder_byte: u8, anchor_slot: Slot, hash_byte: u8) -> EntryId {
        self.insert_claim(self.build_claim(builder_byte, anchor_slot, hash_byte))
    }

    fn advance_to(&mut self, time_ms: u64) {
        let instant = self.start_instant + Duration::from_millis(time_ms);
        self.queue.advance_time(Time { instant, slot: (time_ms / SLOT_MS) as Slot });
        self.queue.schedule();
    }

    fn finish(&mut self, id: EntryId) {
        self.queue.finish(id);
        self.queue.schedule();
    }

    /// Returns a harness at the start of slot 1, whose one job of builder 1 took `job_ms`.
    fn with_last_job(job_ms: u64) -> Self {
        let mut harness = Self::new(1);
        let id = harness.insert(1, 0, 1);
        harness.advance_to(job_ms);
        harness.finish(id);
        harness.advance_to(SLOT_MS);
        harness
    }

    fn set_group_progress(&mut self, id: EntryId, progress: GroupProgress) {
        self.queue.set_group_progress(id, progress);
        self.queue.schedule();
    }

    /// Says that both co-guarantors expect to have signed `id` at `end_ms`.
    fn set_group_end(&mut self, id: EntryId, end_ms: u64) {
        let expected_end = Some(self.start_instant + Duration::from_millis(end_ms));
        self.set_group_progress(id, GroupProgress { expected_end, ..GroupProgress::default() });
    }

    fn get_phases<const N: usize>(&self, ids: [EntryId; N]) -> [Phase; N] {
        ids.map(|id| self.queue.get_phase(id))
    }

    /// Returns the `retry_after_ms` of the refusal of a new package, or `None` if it is admitted.
    fn get_retry_ms(&mut self, builder_byte: u8, anchor_slot: Slot) -> Option<u32> {
        let claim = self.build_claim(builder_byte, anchor_slot, 0);
        let refusal = self.queue.check_admission(&claim, 0).err()?;
        assert_eq!(refusal.reason, Reason::Overloaded);
        Some(refusal.retry_after_ms)
    }
}

#[test]
fn waiting_packages_run_by_newest_anchor_and_then_by_hash() {
    let mut harness = Harness::new(1);
    harness.advance_to(5 * SLOT_MS);
    let ids =
        [(5, 9), (4, 1), (5, 3), (5, 2)].map(|(anchor, hash)| harness.insert(1, anchor, hash));
    for index in [0, 3, 2, 1] {
        assert_eq!(harness.queue.get_phase(ids[index]), Running);
        harness.finish(ids[index]);
    }
}

#[test]
fn each_cpu_runs_one_package() {
    let mut harness = Harness::new(2);
    let ids = [1, 2, 3].map(|hash| harness.insert(1, 0, hash));
    assert_eq!(harness.get_phases(ids), [Running, Running, Queued]);
    assert!(!harness.queue.has_spare_cpu());
}

#[test]
fn new_package_preempts_a_backlog_but_not_one_that_started_fresh() {
    let mut harness = Harness::new(1);
    let committed = harness.insert(1, 0, 1);
    let backlog = harness.insert(1, 0, 2);
    harness.advance_to(SLOT_MS);
    let second = harness.insert(1, 1, 1);
    assert_eq!(harness.get_phases([committed, backlog, second]), [Running, Queued, Queued]);
    harness.finish(committed);
    harness.finish(second);
    assert_eq!(harness.queue.get_phase(backlog), Running);
    harness.advance_to(2 * SLOT_MS);
    let third = harness.insert(1, 2, 1);
    assert_eq!(harness.get_phases([backlog, third]), [Paused, Running]);
}

#[test]
fn long_package_lets_a_newer_one_try_for_a_quantum_after_each_one_and_a_half_slots() {
    let mut harness = Harness::new(1);
    let long = harness.insert(1, 0, 1);
    harness.advance_to(SLOT_MS);
    let ids = [long, harness.insert(1, 1, 1)];
    for (time_ms, expected) in [
        (8_999, [Running, Queued]),
        (9_000, [Paused, Running]),
        (10_500, [Paused, Running]),
        (10_501, [Running, Paused]),
        (19_500, [Running, Paused]),
    ] {
        harness.advance_to(time_ms);
        assert_eq!(harness.get_phases(ids), expected, "{time_ms}");
    }
}

#[test]
fn current_core_preempts_an_earlier_one_at_once() {
    let mut harness = Harness::new(1);
    harness.advance_to(10 * SLOT_MS - 1);
    let earlier = harness.insert(1, 9, 1);
    harness.advance_to(10 * SLOT_MS);
    let current =
        harness.insert_claim(Claim { assignment_end_slot: 20, ..harness.build_claim(2, 5, 2) });
    harness.advance_to(11 * SLOT_MS - 1);
    assert_eq!(harness.get_phases([earlier, current]), [Paused, Running]);
    harness.finish(current);
    assert_eq!(harness.queue.get_phase(earlier), Running);
}

#[test]
fn builders_get_equal_cpu_time_whatever_their_package_counts() {
    let mut harness = Harness::new(1);
    (1..4).for_each(|hash| _ = harness.insert(1, 0, hash));
    let single = harness.insert(2, 0, 9);
    let running_count = (1..=600)
        .filter(|step| {
            harness.advance_to(step * 50);
            harness.queue.get_phase(single) == Running
        })
        .count();
    assert!((285..=315).contains(&running_count), "{running_count} of 600 steps");
}

#[test]
fn ordinary_packages_of_two_builders_run_in_sequence() {
    let mut harness = Harness::new(1);
    let ids = [(1, 9), (2, 1)].map(|(builder, hash)| harness.insert(builder, 0, hash));
    harness.advance_to(1_499);
    assert_eq!(harness.get_phases(ids), [Running, Queued]);
    harness.advance_to(1_500);
    assert_eq!(harness.get_phases(ids), [Paused, Running]);
}

#[test]
fn package_without_a_cpu_for_two_slots_is_cancelled() {
    let mut harness = Harness::new(1);
    let ids = [1, 2].map(|hash| harness.insert(1, 0, hash));
    harness.advance_to(2 * SLOT_MS - 1);
    assert_eq!(harness.get_phases(ids), [Running, Queued]);
    harness.advance_to(2 * SLOT_MS);
    assert_eq!(harness.get_phases(ids), [Running, Cancelled]);
}

#[test]
fn cosigned_packages_go_first_by_oldest_anchor_while_they_can_end_in_time() {
    let mut harness = Harness::new(1);
    harness.advance_to(5 * SLOT_MS);
    let ids = [5, 4, 3, 0].map(|anchor| harness.insert(1, anchor, 1));
    let newest = harness.insert(1, 6, 1);
    ids[1..].iter().for_each(|&id| harness.queue.set_group_progress(id, COSIGNED));
    for id in [ids[0], ids[2], ids[1], newest, ids[3]] {
        assert_eq!(harness.queue.get_phase(id), Running);
        harness.finish(id);
    }
}

#[test]
fn package_that_was_passed_over_goes_first_unless_its_builder_asks_for_too_much() {
    for (job_ms, expected) in [(7_500, [Running, Queued]), (7_501, [Queued, Running])] {
        let mut harness = Harness::new(1);
        harness.advance_to(SLOT_MS);
        let [first, passed_over] = [1, 0].map(|anchor| harness.insert(1, anchor, 1));
        harness.advance_to(2 * SLOT_MS);
        let newest = harness.insert(1, 2, 1);
        harness.advance_to(SLOT_MS + job_ms);
        harness.finish(first);
        assert_eq!(harness.get_phases([passed_over, newest]), expected, "{job_ms}");
    }
}

#[test]
fn backlog_of_two_packages_per_slot_does_not_go_first() {
    let mut harness = Harness::new(1);
    harness.advance_to(2 * SLOT_MS);
    let backlog = [1, 2].map(|hash| harness.insert(1, 0, hash));
    harness.queue.set_group_progress(backlog[0], COSIGNED);
    let newest = harness.insert(1, 2, 1);
    assert_eq!(harness.queue.get_phase(newest), Running);
}

#[test]
fn packages_without_a_guarantee_keep_half_of_the_memory() {
    let mut harness = Harness::new(1);
    let ids = [0, 1, 2, 3].map(|index| {
        let id = harness.insert_claim(Claim { memory_len: 25, ..harness.build_claim(1, 0, index) });
        harness.advance_to(u64::from(index) * 100);
        harness.finish(id);
        if index == 0 {
            harness.queue.record_guarantee(id);
        }
        id
    });
    assert_eq!(harness.get_phases(ids), [Guaranteed, Cancelled, Computed, Computed]);
}

#[test]
fn memory_is_granted_in_the_order_of_the_queue() {
    let mut harness = Harness::new(3);
    let [first, large, small] = [(1, 60), (2, 60), (3, 10)].map(|(hash, memory_len)| {
        harness.insert_claim(Claim { memory_len, ..harness.build_claim(1, 0, hash) })
    });
    harness.finish(first);
    assert_eq!(harness.get_phases([large, small]), [Queued, Queued]);
    harness.queue.remove(first);
    harness.queue.schedule();
    assert_eq!(harness.get_phases([large, small]), [Running, Running]);
}

#[test]
fn backlog_is_cancelled_if_a_fresh_package_needs_its_memory() {
    let mut harness = Harness::new(1);
    harness.advance_to(5 * SLOT_MS);
    let ids = [0, 5].map(|anchor| {
        harness.insert_claim(Claim { memory_len: 60, ..harness.build_claim(1, anchor, 1) })
    });
    assert_eq!(harness.get_phases(ids), [Cancelled, Running]);
}

#[test]
fn package_that_would_wait_for_over_a_slot_is_refused_until_it_would_not() {
    let mut harness = Harness::new(1);
    let first = harness.insert(1, 0, 1);
    harness.advance_to(8_000);
    harness.finish(first);
    assert_eq!(harness.get_retry_ms(1, 1), None);
    harness.insert(1, 1, 1);
    assert_eq!(harness.get_retry_ms(1, 1), Some(2_001));
    // Another builder's excess does not count.
    assert_eq!(harness.get_retry_ms(2, 1), None);
    harness.advance_to(10_001);
    assert_eq!(harness.get_retry_ms(1, 1), None);
}

#[test]
fn package_that_would_end_after_the_release_deadline_is_sent_to_the_next_group() {
    let mut harness = Harness::new(1);
    harness.advance_to(9 * SLOT_MS);
    let first = harness.insert(1, 9, 1);
    harness.advance_to(9 * SLOT_MS + 5_000);
    harness.finish(first);
    harness.insert(1, 9, 2);
    assert_eq!(harness.get_retry_ms(1, 9), Some(1_001));
}

#[test]
fn guaranteed_package_follows_all_others_even_of_an_earlier_core() {
    let mut harness = Harness::new(1);
    harness.advance_to(10 * SLOT_MS);
    let earlier = harness.insert(1, 9, 1);
    let resent =
        harness.insert_claim(Claim { assignment_end_slot: 20, ..harness.build_claim(2, 9, 2) });
    assert_eq!(harness.get_phases([earlier, resent]), [Paused, Running]);
    harness.set_group_progress(resent, GUARANTEED);
    assert_eq!(harness.get_phases([earlier, resent]), [Running, Paused]);
    harness.finish(earlier);
    assert_eq!(harness.queue.get_phase(resent), Running);
}

#[test]
fn only_the_last_member_defers_and_only_a_long_job_that_has_barely_started() {
    for (job_ms, elapsed_ms, group_ms, expected) in [
        (4_000, 0, 3_999, Paused),
        (4_000, 0, 4_000, Running),
        (4_000, 1_500, 3_999, Running),
        (3_000, 0, 2_000, Running),
    ] {
        let mut harness = Harness::with_last_job(job_ms);
        let id = harness.insert(1, 1, 1);
        harness.advance_to(SLOT_MS + elapsed_ms);
        harness.set_group_end(id, SLOT_MS + group_ms);
        assert_eq!(harness.queue.get_phase(id), expected, "{job_ms}, {elapsed_ms}, {group_ms}");
    }
}

#[test]
fn deferred_package_leaves_the_cpu_to_the_next() {
    let mut harness = Harness::with_last_job(4_000);
    let ids = [1, 2].map(|hash| harness.insert(1, 1, hash));
    harness.set_group_end(ids[0], SLOT_MS + 3_000);
    assert_eq!(harness.get_phases(ids), [Paused, Running]);
}

#[test]
fn false_announcement_delays_one_package_in_five_slots() {
    let mut harness = Harness::with_last_job(4_000);
    for (slot, expected) in [(1, Paused), (3, Running), (6, Running), (7, Paused)] {
        let start_ms = u64::from(slot) * SLOT_MS;
        harness.advance_to(start_ms);
        let id = harness.insert(1, slot, 1);
        harness.set_group_end(id, start_ms + 3_000);
        harness.advance_to(start_ms + 5_999);
        assert_eq!(harness.queue.get_phase(id), expected, "{slot}");
        harness.advance_to(start_ms + 6_000);
        assert_eq!(harness.queue.get_phase(id), Running);
        harness.queue.remove(id);
    }
}

#[test]
fn end_is_announced_also_for_a_new_builder_but_not_after_an_unfinished_job() {
    let mut harness = Harness::with_last_job(2_000);
    let outrun = harness.insert(2, 1, 1);
    let expected = harness.start_instant + Duration::from_millis(SLOT_MS + 2_000);
    assert_eq!(harness.queue.get_announced_end(outrun), Some(expected));
    harness.advance_to(SLOT_MS + 4_000);
    harness.set_group_progress(outrun, GUARANTEED);
    harness.queue.remove(outrun);
    let next = harness.insert(2, 1, 2);
    assert_eq!(harness.queue.get_announced_end(next), None);
    harness.set_group_end(next, SLOT_MS + 7_000);
    assert_eq!(harness.queue.get_phase(next), Paused);
}

#[test]
fn long_packages_leave_a_thread_and_memory_to_a_builder_that_has_used_no_cpu_time() {
    for (cpu_count, long_count, memory_len) in [(3, 4, 1), (1, 4, 1), (3, 3, 30), (3, 2, 50)] {
        let mut harness = Harness::new(cpu_count);
        let long_ids = Vec::from_iter((1..=long_count).map(|builder| {
            harness.insert_claim(Claim { memory_len, ..harness.build_claim(builder, 0, builder) })
        }));
        (1..=230).for_each(|step| harness.advance_to(step * 50));
        let short = harness.insert_claim(Claim { memory_len: 20, ..harness.build_claim(9, 1, 9) });
        assert_eq!(harness.queue.get_phase(short), Running, "{cpu_count}, {memory_len}");
        let cancelled = long_ids.iter().filter(|&&id| harness.queue.get_phase(id) == Cancelled);
        assert_eq!(cancelled.count(), 1, "{cpu_count}, {memory_len}");
    }
}
