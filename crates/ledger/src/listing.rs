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

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{CoreIndex, Slot};
use itertools::Itertools;

use crate::{
    Claim, Draft, Entry, Height, Holdings, MAX_LISTED_ENTRIES, MAX_STATEMENTS_LEN, StatementGroup,
    Status, state::MAX_RETRY_COUNT,
};

/// The most entries that the leader lists for other voters. Most voters must fetch each one whole.
const MAX_FORWARDED_COUNT: usize = 128;
/// New reports leave a quarter of the list to the others.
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
}

impl<'a> List<'a> {
    fn new(draft: &'a Draft<'a>) -> Self {
        let counts = vec![[0; 2]; draft.parent().parameters().core_count().into()];
        Self { draft, entries: Vec::new(), members: BTreeSet::new(), counts }
    }

    /// Adds the valid ones of `candidates`, but at most `max_count`.
    fn extend(&mut self, max_count: usize, candidates: impl IntoIterator<Item = Entry>) {
        let max_len = MAX_LISTED_ENTRIES.min(self.entries.len() + max_count);
        let (slot, core_limit) = (self.draft.get_slot(), self.draft.parent().get_core_list_limit());
        for entry in candidates {
            if self.entries.len() >= max_len {
                return;
            }
            let is_pending = match self.draft.get_status(&entry) {
                Status::Unregistered if entry.anchor_slot <= slot => false,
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

/// Takes the first entry of each queue, then the second, and so on.
pub(crate) fn interleave(queues: &[Vec<Entry>]) -> impl Iterator<Item = Entry> {
    let max_len = queues.iter().map(Vec::len).max().unwrap_or(0);
    (0..max_len)
        .flat_map(move |index| queues.iter().filter_map(move |queue| queue.get(index).copied()))
}

/// Returns the leader's undecided entries. It omits unregistered ones that were stored after
/// `max_stored_time`, which may not have reached all voters, whose statements would then differ.
pub(crate) fn list_candidates(
    draft: &Draft,
    holdings: &Holdings,
    max_stored_time: Duration,
) -> Vec<Entry> {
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
    list.extend(MAX_RECENT_COUNT, interleave(&recent));
    // Faulty voters can invent these. So each must be of a slot in which it can be dropped at once, and
    // of a core whose earlier ones all fit in this block.
    let is_admitted = |entry: &Entry| {
        draft.get_status(entry) == Status::Unregistered
            && entry.anchor_slot < parent.get_settled_end()
            && due[usize::from(entry.core)].len() < core_limit
    };
    list.extend(MAX_FORWARDED_COUNT, interleave(forwarded).filter(is_admitted));
    list.extend((MAX_LISTED_ENTRIES - list.entries.len()) / 2, interleave(&due));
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
