//! What a voter says about the shards that it holds, and the tally of those statements.

use std::{collections::BTreeMap, hash, iter};

use coreguard_protocol::{
    CoreIndex, Hash, Parameters, Slot,
    codec::{Decode, Encode},
};
use jam_codec::Compact;

use crate::{Signatures, State, keys::Payload};

/// What a voter says about one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub enum Claim {
    /// It stores its shard.
    Held,
    /// The entry's slot is settled, and the voter's index has never assured it.
    Denied,
    /// Neither is certain yet.
    Unknown,
}

/// A sequence with few changes between neighbours, as its values and their repetition counts.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Runs<T>(Vec<(T, Compact<u16>)>);

impl<T: Copy> Runs<T> {
    /// Iterates over the sequence.
    pub fn iterate_values(&self) -> impl Iterator<Item = T> {
        self.0.iter().flat_map(|&(value, count)| iter::repeat_n(value, count.0.into()))
    }

    fn has_len(&self, len: usize) -> bool {
        self.0.iter().all(|(_, count)| count.0 > 0)
            && self.0.iter().map(|(_, count)| usize::from(count.0)).sum::<usize>() == len
    }
}

// `Compact` has no `Hash`.
impl<T: hash::Hash> hash::Hash for Runs<T> {
    fn hash<H: hash::Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|(value, count)| (value, count.0).hash(hasher));
    }
}

impl<T: PartialEq> FromIterator<T> for Runs<T> {
    fn from_iter<I: IntoIterator<Item = T>>(values: I) -> Self {
        let mut runs: Vec<(T, Compact<u16>)> = Vec::new();
        for value in values {
            match runs.last_mut() {
                Some((last, count)) if *last == value => count.0 += 1,
                _ => runs.push((value, Compact(1))),
            }
        }
        Self(runs)
    }
}

/// A voter's statement on its head. It is valid only in the next block.
///
/// It *seals* a slot of a core if the voter's index has assured no unregistered report of that slot,
/// and never will. Most statements seal all settled slots, and so are equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
pub struct Statement {
    /// One claim for each entry that the head lists.
    pub claims: Runs<Claim>,
    /// For each core, whether only its slots below `sealed_end` are sealed, and not all settled ones.
    pub lagging_cores: Runs<bool>,
    /// The first slot that is not sealed on the lagging cores.
    pub sealed_end: Slot,
    /// Whether an earlier release has deleted data of a slot that the head calls complete.
    pub has_deleted: bool,
}

impl Statement {
    pub(crate) fn to_payload(&self, head_hash: &Hash) -> Payload {
        Payload::new(&(b"coreguard_ledger_statement", head_hash, self))
    }

    /// Returns this statement without its claims and seals.
    pub(crate) fn to_abstention(&self) -> Self {
        Self {
            claims: self.claims.iterate_values().map(|_| Claim::Unknown).collect(),
            lagging_cores: self.lagging_cores.iterate_values().map(|_| true).collect(),
            sealed_end: 0,
            has_deleted: self.has_deleted,
        }
    }

    pub(crate) fn is_well_formed(&self, entry_count: usize, core_count: CoreIndex) -> bool {
        self.claims.has_len(entry_count) && self.lagging_cores.has_len(core_count.into())
    }

    /// Returns whether `other` is a statement on `head` that claims and seals no more than this one.
    pub fn implies(&self, other: &Self, head: &State) -> bool {
        let settled_end = head.get_settled_end();
        let mut claims = self.claims.iterate_values().zip(other.claims.iterate_values());
        let mut ends =
            self.iterate_sealed_ends(settled_end).zip(other.iterate_sealed_ends(settled_end));
        other.is_well_formed(head.get_listed_entries().len(), head.parameters().core_count())
            && claims.all(|(claim, other_claim)| [claim, Claim::Unknown].contains(&other_claim))
            && ends.all(|(end, other_end)| other_end <= end)
            && (self.has_deleted || !other.has_deleted)
    }

    /// Iterates over each core's first unsealed slot, on a head whose first unsettled one is `settled_end`.
    pub(crate) fn iterate_sealed_ends(&self, settled_end: Slot) -> impl Iterator<Item = Slot> {
        let lagging_end = self.sealed_end.min(settled_end);
        (self.lagging_cores.iterate_values())
            .map(move |is_lagging| if is_lagging { lagging_end } else { settled_end })
    }
}

/// One statement, with the voters that have made it.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[allow(missing_docs)]
pub struct StatementGroup {
    pub statement: Statement,
    pub signatures: Signatures,
}

/// What the statements of one block prove.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Tally {
    /// For each entry that the parent lists: `Held` by a quorum, `Denied` by two thirds, or neither.
    pub claims: Vec<Claim>,
    /// For each core, the first slot that fewer than two thirds seal.
    pub sealed_ends: Vec<Slot>,
    /// Whether more than a third state [`Statement::has_deleted`].
    pub has_deleted: bool,
}

impl Tally {
    /// Each of `statements` must be well formed, and has the number of its voters.
    pub fn new<'a>(
        statements: impl IntoIterator<Item = (&'a Statement, usize)>,
        parameters: &Parameters,
        entry_count: usize,
        settled_end: Slot,
    ) -> Self {
        let mut claim_counts = vec![[0; 3]; entry_count];
        let mut seal_counts = vec![BTreeMap::<Slot, usize>::new(); parameters.core_count().into()];
        let mut deleter_count = 0;
        for (statement, voter_count) in statements {
            deleter_count += if statement.has_deleted { voter_count } else { 0 };
            for (counts, claim) in claim_counts.iter_mut().zip(statement.claims.iterate_values()) {
                counts[claim as usize] += voter_count;
            }
            for (counts, end) in
                seal_counts.iter_mut().zip(statement.iterate_sealed_ends(settled_end))
            {
                *counts.entry(end).or_default() += voter_count;
            }
        }
        // A receipt's quorum shares a correct validator with any two thirds.
        let decide_claim = |[held_count, denied_count, _]: [usize; 3]| {
            if held_count >= parameters.quorum() {
                Claim::Held
            } else if denied_count >= parameters.two_thirds() {
                Claim::Denied
            } else {
                Claim::Unknown
            }
        };
        let find_sealed_end = |counts: BTreeMap<Slot, usize>| {
            let mut total = 0;
            let highest = counts.into_iter().rev().find(|(_, count)| {
                total += count;
                total >= parameters.two_thirds()
            });
            highest.map_or(0, |(end, _)| end)
        };
        Self {
            claims: claim_counts.into_iter().map(decide_claim).collect(),
            sealed_ends: seal_counts.into_iter().map(find_sealed_end).collect(),
            has_deleted: deleter_count >= parameters.confirmation_threshold(),
        }
    }
}
