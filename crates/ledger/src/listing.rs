//! Which entries a correct leader lists.
//!
//! A leader lists the reports that it has held for a quarter of the interval, or for 1 s if that is
//! less, in turn from each core. It then lists up to 128 entries that other voters have sent, the
//! pending entries that are due again, and any backlog, oldest first.
//!
//! A pending entry that the leader holds, or that more than a third have just claimed, is due after 1,
//! 1, 1, 3 and then every 5 blocks. It has its own queue, which no invented entry can enter. Any other
//! is due after 1, 2, 4, 8 and then every 16 blocks, but only once its slot is settled, because it
//! cannot be dropped before.
//!
//! Certified entries stay in the state until their slots close, which they do in order. So once settled
//! slots have too many, a core with more than its share lists no later slot until earlier ones close.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{CoreIndex, Slot};
use itertools::Itertools;

use crate::{
    Claim, Draft, Entry, Height, Holdings, MAX_LISTED_ENTRIES, MAX_STATEMENTS_LEN, State,
    StatementGroup, Status, state::MAX_RETRY_COUNT,
};

/// The most entries that the leader lists for other voters. Most voters must fetch each one whole.
const MAX_FORWARDED_COUNT: usize = 128;
/// A shard reaches nearly all validators within this time of reaching the leader, even through a relay.
const MAX_LISTING_DELAY: Duration = Duration::from_secs(1);
/// The delay is at most one part in this many of the block interval, because it adds to finality. A
/// voter that lacks a listed shard only has to ask the leader for its entry.
const LISTING_DELAY_DIVISOR: u32 = 4;
/// New reports leave a quarter of the list, and of each core's limit, to the others.
const MAX_RECENT_COUNT: usize = MAX_LISTED_ENTRIES * 3 / 4;
/// The blocks between two listings of a held entry, by its retry count. The last is odd, because some
/// entries are decided only at every second height.
const HELD_RETRY_DELAYS: [Height; MAX_RETRY_COUNT as usize + 1] = [1, 1, 1, 3, 5];
/// A claim that differs from its neighbours adds two runs of up to three bytes to a statement.
const DISSENT_LEN: usize = 6;

struct List<'a> {
    draft: &'a Draft<'a>,
    entries: Vec<Entry>,
    members: BTreeSet<Entry>,
    /// The new and the pending entries of each core.
    counts: Vec<[usize; 2]>,
    /// See [`compute_last_slots`].
    last_slots: Vec<Slot>,
}

impl<'a> List<'a> {
    fn new(draft: &'a Draft<'a>) -> Self {
        let counts = vec![[0; 2]; draft.parent().parameters().core_count().into()];
        let last_slots = compute_last_slots(draft.parent(), draft.get_slot());
        Self { draft, entries: Vec::new(), members: BTreeSet::new(), counts, last_slots }
    }

    /// Adds the valid ones of `candidates`, but at most `max_count`.
    fn extend(&mut self, max_count: usize, candidates: impl IntoIterator<Item = Entry>) {
        let max_len = MAX_LISTED_ENTRIES.min(self.entries.len() + max_count);
        let core_limit = self.draft.parent().get_core_list_limit();
        for entry in candidates {
            if self.entries.len() >= max_len {
                return;
            }
            let is_pending = match self.draft.get_status(&entry) {
                Status::Unregistered
                    if entry.anchor_slot <= self.last_slots[usize::from(entry.core)] =>
                {
                    false
                }
                Status::Pending => true,
                _ => continue,
            };
            let count = &mut self.counts[usize::from(entry.core)][usize::from(is_pending)];
            if *count < core_limit && self.members.insert(entry) {
                *count += 1;
                self.entries.push(entry);
            }
        }
    }
}

/// Returns for each core the last anchor slot whose new entries a block in `slot` lists after `state`.
fn compute_last_slots(state: &State, slot: Slot) -> Vec<Slot> {
    let (cores, max_count) =
        (0..state.parameters().core_count(), state.get_limits().max_certified_count);
    let iterate_certified = |core| {
        let anchors = state.iterate_settled_anchors(core);
        anchors.filter_map(|(slot, is_certified)| is_certified.then_some(slot))
    };
    let is_exceeded = state.count_entries() > max_count
        && cores.clone().flat_map(iterate_certified).nth(max_count).is_some();
    let share = max_count / cores.len();
    let find_last_slot = |core| is_exceeded.then(|| iterate_certified(core).nth(share)).flatten();
    cores.map(|core| find_last_slot(core).unwrap_or(slot)).collect()
}

/// Returns the monotonic time after which a stored shard may not have reached all voters by `now`. Their
/// statements on its entry would then differ.
fn get_max_stored_time(state: &State, now: Duration) -> Duration {
    now.saturating_sub(MAX_LISTING_DELAY.min(state.get_block_interval() / LISTING_DELAY_DIVISOR))
}

/// Returns whether the new entries that a block in `slot` may list at the monotonic time `now` reach
/// the limit of the list or of one core.
pub(crate) fn has_full_list(state: &State, holdings: &Holdings, slot: Slot, now: Duration) -> bool {
    let (last_slots, max_stored_time) =
        (compute_last_slots(state, slot), get_max_stored_time(state, now));
    let (mut core_counts, mut total_count) = (vec![0; last_slots.len()], 0);
    let mut listable = holdings.iterate_entries(..).filter(|&(entry, time)| {
        *time <= max_stored_time
            && last_slots
                .get(usize::from(entry.core))
                .is_some_and(|&last| entry.anchor_slot <= last)
            && state.get_status(entry) == Status::Unregistered
    });
    listable.any(|(entry, _)| {
        let core_count = &mut core_counts[usize::from(entry.core)];
        (*core_count, total_count) = (*core_count + 1, total_count + 1);
        *core_count >= state.get_core_list_limit() || total_count >= MAX_LISTED_ENTRIES
    })
}

/// Takes the first entry of each queue, then the second, and so on.
pub(crate) fn interleave(queues: &[Vec<Entry>]) -> impl Iterator<Item = Entry> {
    let max_len = queues.iter().map(Vec::len).max().unwrap_or(0);
    (0..max_len)
        .flat_map(move |index| queues.iter().filter_map(move |queue| queue.get(index).copied()))
}

/// Returns the leader's undecided entries at the monotonic time `now`, without the latest new ones.
pub(crate) fn list_candidates(draft: &Draft, holdings: &Holdings, now: Duration) -> Vec<Entry> {
    let max_stored_time = get_max_stored_time(draft.parent(), now);
    let is_candidate = |(entry, time): &(&Entry, &Duration)| match draft.get_status(entry) {
        Status::Unregistered => **time <= max_stored_time,
        status => status == Status::Pending,
    };
    let candidates = holdings.iterate_entries(..).filter(is_candidate);
    candidates.sorted_by_key(|&(_, time)| time).map(|(entry, _)| *entry).collect()
}

/// Returns the list of `draft`. The cores share it equally, and new reports precede a backlog, so
/// neither a flood nor an upgrade delays their certification. `forwarded` has a queue for each voter.
pub(crate) fn select_entries(
    draft: &Draft,
    candidates: Vec<Entry>,
    forwarded: &[Vec<Entry>],
) -> Vec<Entry> {
    let parent = draft.parent();
    let (core_count, core_limit) = (parent.parameters().core_count(), parent.get_core_list_limit());
    let settled_end: Slot = parent.parameters().get_settled_anchor_end(draft.get_slot());
    let (mut recent, mut backlog) = (vec![Vec::new(); core_count.into()], Vec::new());
    let mut held = vec![BTreeSet::new(); core_count.into()];
    for entry in candidates {
        match parent.find_last_listing(&entry) {
            Some((height, retry_count)) => {
                let due_height = height + HELD_RETRY_DELAYS[usize::from(retry_count)];
                held[usize::from(entry.core)].insert((due_height, entry));
            }
            None if entry.anchor_slot < settled_end => backlog.push(entry),
            None => recent[usize::from(entry.core)].push(entry),
        }
    }
    // Slots close in order, and each core's certified entries stay in the state until then.
    backlog.sort_by_key(|entry| entry.anchor_slot);
    let list_due = |core: CoreIndex| {
        let held = (held[usize::from(core)].iter())
            .take_while(|(due_height, _)| *due_height <= parent.header().height + 1);
        let settled =
            draft.iterate_due_entries(core).filter(|entry| entry.anchor_slot < settled_end);
        let due = held.map(|(_, entry)| entry).interleave(settled);
        Vec::from_iter(due.unique().take(core_limit).copied())
    };
    let due = Vec::from_iter((0..core_count).map(list_due));

    let mut list = List::new(draft);
    let max_recent_count = core_limit * MAX_RECENT_COUNT / MAX_LISTED_ENTRIES;
    let first_recent = Vec::from_iter(
        recent.iter().map(|queue| queue[..queue.len().min(max_recent_count)].to_vec()),
    );
    list.extend(MAX_RECENT_COUNT, interleave(&first_recent));
    // Faulty voters can invent these. So each must be of a slot in which it can be dropped at once, and
    // of a core whose earlier ones all fit in this block.
    let is_admitted = |entry: &Entry| {
        draft.get_status(entry) == Status::Unregistered
            && entry.anchor_slot < parent.get_settled_end()
            && due[usize::from(entry.core)].len() < core_limit
    };
    list.extend(MAX_FORWARDED_COUNT, interleave(forwarded).filter(is_admitted));
    // With equal shares, a flood on all cores would let one core's pending entries grow until eviction.
    let is_near_capacity = |&(core, _): &(CoreIndex, _)| {
        parent.iterate_pending_entries(core).nth(parent.get_undecided_capacity() / 2).is_some()
    };
    let urgent = (0..).zip(&due).filter(is_near_capacity).map(|(_, queue)| queue.clone());
    let urgent = Vec::from_iter(urgent);
    list.extend(
        (MAX_LISTED_ENTRIES - list.entries.len()) / 2,
        interleave(&urgent).chain(interleave(&due)),
    );
    list.extend(
        MAX_LISTED_ENTRIES,
        backlog.into_iter().chain(interleave(&due)).chain(interleave(&recent)),
    );
    // Voters differ on one core's entries together, which then form few runs of their statements.
    list.entries.sort_by_key(|entry| entry.core);
    list.entries
}

/// Returns the list of `draft` if `groups` would have decided more than the part that fits a block.
/// Voters that lack different shards on many cores can cause that in every block. So this list has
/// only entries that `groups` decide, most unanimous first, and as many as keep the next statements short.
pub(crate) fn select_retries(draft: &Draft, groups: &[StatementGroup]) -> Vec<Entry> {
    let (listed, tally) =
        (draft.parent().get_listed_entries(), draft.parent().tally_statements(groups));
    let mut dissent_counts = vec![0; listed.len()];
    for StatementGroup { statement, signatures } in groups {
        let (claims, voter_count) =
            (statement.claims.iterate_values(), signatures.iterate_signers().count());
        for (count, claim, decision) in itertools::izip!(&mut dissent_counts, claims, &tally.claims)
        {
            *count += voter_count * usize::from(claim != *decision);
        }
    }
    // The other half is for the signatures and the seals.
    let mut total_len = MAX_STATEMENTS_LEN / 2;
    let retries = itertools::izip!(dissent_counts, tally.claims, listed.iter().copied())
        .filter(|(_, decision, entry)| {
            *decision != Claim::Unknown && draft.get_status(entry) == Status::Pending
        })
        .sorted_by_key(|&(dissent_count, ..)| dissent_count)
        .take_while(|(dissent_count, ..)| {
            total_len += dissent_count * DISSENT_LEN;
            total_len <= MAX_STATEMENTS_LEN
        });
    let mut list = List::new(draft);
    list.extend(
        MAX_LISTED_ENTRIES,
        retries.sorted_by_key(|&(_, decision, _)| decision).map(|(.., entry)| entry),
    );
    list.entries
}
