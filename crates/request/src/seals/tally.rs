//! Counts the statements of seals, without I/O.
//!
//! Healthy validators' lists are equal, so each distinct list is kept and visited once.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use coreguard_protocol::{
    Hash, Parameters, PeerDetails, Public, Slot, Statement, Votes, WorkReportHash,
    messages::{ListPosition, SealBounds, SlotDigests, SlotList, compute_digest},
};

/// The report hashes in all lists of one reading, 64 MiB. A reply can have 65,536, so a faulty third of
/// 1,023 validators could otherwise add 22 million.
const MAX_HASH_COUNT: usize = 1 << 21;

/// One key's seal. `digest` is that of its [`SlotDigests`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeySeal {
    pub bounds: SealBounds,
    pub digest: Hash,
    /// The start and end of the anchor slots in which it may list what a predecessor has excluded.
    pub unverified_slots: (Slot, Slot),
}

impl KeySeal {
    pub fn new(bounds: SealBounds, digest: Hash) -> Self {
        Self { bounds, digest, unverified_slots: (0, 0) }
    }
}

/// The seals of one validator index.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct IndexSeal {
    pub current: KeySeal,
    /// Whether the reader holds this index.
    pub is_own: bool,
    /// Each earlier holder that was asked, newest first: the end of its tenure, and its answer.
    pub predecessors: Vec<(Slot, Option<KeySeal>)>,
}

/// What the keys of one index say about one anchor slot.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SlotView {
    /// About a report that no list names.
    statement: Statement,
    /// Whether the current holder has closed the slot. Its list is then the first, if there is any.
    is_closed: bool,
    has_silent_predecessor: bool,
    digests: Vec<Hash>,
}

/// The seals of one scope that a reader has so far.
pub struct SealTally {
    parameters: Parameters,
    anchor_slots: Range<Slot>,
    /// The number of indices that gave each answer.
    index_counts: BTreeMap<IndexSeal, usize>,
    /// The answer of each peer, current or retired.
    key_seals: BTreeMap<Public, KeySeal>,
    /// By their digest, with the peers that sent them.
    digests: BTreeMap<Hash, (SlotDigests, Vec<PeerDetails>)>,
    /// By their digest.
    lists: BTreeMap<Hash, SlotList>,
    /// The report hashes that were added to `lists` since the last eviction, or were evictable then.
    evictable_hash_count: usize,
    /// Whether another index has a seal with unverified slots, or needed a predecessor's answer.
    may_have_unverified: bool,
    /// The peers that run a release without seals.
    pub(super) keys_without_seals: BTreeSet<Public>,
    /// The number of indices whose current holder is one of them.
    pub(super) indices_without_seals_count: usize,
}

/// The statements about one anchor slot.
#[derive(Default)]
pub struct SlotVotes {
    /// The indices whose current holder refuses pushes for the slot, and whose list is complete.
    pub sealed_count: usize,
    /// The votes on any report that nobody lists.
    pub unlisted: Votes,
    /// The votes on each report that somebody lists.
    pub listed: BTreeMap<WorkReportHash, Votes>,
}

impl SealTally {
    pub(super) fn new(parameters: Parameters, anchor_slots: Range<Slot>) -> Self {
        let (index_counts, key_seals, digests, lists) = Default::default();
        Self {
            parameters,
            anchor_slots,
            index_counts,
            key_seals,
            digests,
            lists,
            evictable_hash_count: 0,
            may_have_unverified: false,
            keys_without_seals: BTreeSet::new(),
            indices_without_seals_count: 0,
        }
    }

    /// Returns the anchor slots of the scope.
    pub fn anchor_slots(&self) -> Range<Slot> {
        self.anchor_slots.clone()
    }

    /// Returns the number of indices that answered.
    pub fn count_indices(&self) -> usize {
        self.index_counts.values().sum()
    }

    /// Returns a slot that an honest validator has reached, if more than a third answered.
    pub fn get_confirmed_slot(&self) -> Option<Slot> {
        let mut slots = Vec::new();
        for (seal, &count) in &self.index_counts {
            slots.extend(std::iter::repeat_n(seal.current.bounds.current_slot, count));
        }
        slots.sort_unstable();
        slots.into_iter().nth_back(self.parameters.confirmation_threshold() - 1)
    }

    /// Returns the peers whose list has `position` as held.
    pub fn list_holders(&self, position: ListPosition) -> Vec<PeerDetails> {
        let is_held = |digests: &SlotDigests| {
            let list = digests.get(&position.anchor_slot).and_then(|digest| self.lists.get(digest));
            list.is_some_and(|list| list.held.contains(&position.report_hash))
        };
        let holders = self.digests.values().filter(|(digests, _)| is_held(digests));
        holders.flat_map(|(_, peers)| peers.iter().cloned()).collect()
    }

    /// Returns what `key` states about `position`, or `None` if that is not known.
    pub fn get_statement(&self, key: Public, position: ListPosition) -> Option<Statement> {
        self.get_seal_statement(self.key_seals.get(&key)?, position)
    }

    /// Counts the statements about `position` that cover all holders of their index, except the
    /// reader's own. It needs [`with_inheritance_check`](super::SealReader::with_inheritance_check).
    pub fn count_verified_votes(&self, position: ListPosition) -> Votes {
        let mut votes = Votes::default();
        // A release without seals has stated no exclusion.
        votes.add(Statement::Open, self.indices_without_seals_count);
        for (seal, &count) in self.index_counts.iter().filter(|(seal, _)| !seal.is_own) {
            if let Some(statement) = self.get_verified_statement(seal, position) {
                votes.add(statement, count);
            }
        }
        votes
    }

    /// Returns `false` if [`Self::count_verified_votes`] counts every statement of the other indices.
    pub fn may_have_unverified(&self) -> bool {
        self.may_have_unverified
    }

    /// Returns whether the reader's statement about `position` covers all holders of its index.
    pub fn is_own_statement_verified(&self, position: ListPosition) -> bool {
        (self.index_counts.keys())
            .any(|seal| seal.is_own && self.get_verified_statement(seal, position).is_some())
    }

    /// Returns `None` if an earlier holder may have an exclusion that the current one does not state.
    fn get_verified_statement(
        &self,
        seal: &IndexSeal,
        position: ListPosition,
    ) -> Option<Statement> {
        let slot = position.anchor_slot;
        let get_statement = |key: &KeySeal| {
            let is_unverified = (key.unverified_slots.0..key.unverified_slots.1).contains(&slot);
            self.get_seal_statement(key, position)
                .filter(|&statement| statement != Statement::Held || !is_unverified)
        };
        let statement = get_statement(&seal.current)?;
        if matches!(statement, Statement::Held | Statement::Excluded) {
            return Some(statement);
        }
        for (tenure_end, predecessor) in &seal.predecessors {
            if slot >= self.parameters.get_settled_anchor_end(*tenure_end) {
                break;
            }
            match get_statement(predecessor.as_ref()?)? {
                Statement::Held => break,
                Statement::Excluded => return None,
                Statement::Open | Statement::Absent => {}
            }
        }
        Some(statement)
    }

    fn get_seal_statement(&self, seal: &KeySeal, position: ListPosition) -> Option<Statement> {
        let ListPosition { anchor_slot, report_hash } = position;
        let statement = seal.bounds.get_statement(&self.parameters, anchor_slot);
        Some(match self.find_list(seal, anchor_slot)?.map(|digest| &self.lists[&digest]) {
            Some(list) if list.held.contains(&report_hash) => Statement::Held,
            Some(list) if list.unsure.contains(&report_hash) => statement.min(Statement::Absent),
            _ => statement,
        })
    }

    /// Returns the keys that have excluded `position`.
    pub fn list_excluders(&self, position: ListPosition) -> impl Iterator<Item = Public> {
        (self.key_seals.keys().copied())
            .filter(move |&key| self.get_statement(key, position) == Some(Statement::Excluded))
    }

    /// Counts the statements about `slot`. An index whose list is not known has said nothing.
    pub fn count_votes(&self, slot: Slot) -> SlotVotes {
        self.count_statements(slot, Statement::Absent)
    }

    /// As [`Self::count_votes`], for a client, which asks no predecessor. An unsure validator does not
    /// count against a report, since an earlier holder of its index may have assured it.
    pub fn count_listing_votes(&self, slot: Slot) -> SlotVotes {
        self.count_statements(slot, Statement::Open)
    }

    fn count_statements(&self, slot: Slot, unsure_statement: Statement) -> SlotVotes {
        let (mut votes, mut view_counts) = (SlotVotes::default(), BTreeMap::<_, usize>::new());
        for (seal, &count) in &self.index_counts {
            let Some(view) = self.build_view(seal, slot) else { continue };
            // A silent predecessor may be the only one of this index that holds a certified report.
            votes.sealed_count += if view.statement == Statement::Open { 0 } else { count };
            votes.unlisted.add(view.statement, count);
            *view_counts.entry(view).or_default() += count;
        }
        for (view, count) in view_counts {
            let lists = Vec::from_iter(view.digests.iter().map(|digest| &self.lists[digest]));
            // What the current holder has excluded stays excluded, whatever a retired key says.
            let named_count = if view.is_closed { 1 } else { lists.len() };
            let named =
                lists.iter().take(named_count).flat_map(|list| list.held.union(&list.unsure));
            for report_hash in BTreeSet::from_iter(named) {
                let statement = if lists.iter().any(|list| list.held.contains(report_hash)) {
                    Statement::Held
                } else if view.has_silent_predecessor {
                    Statement::Open
                } else {
                    view.statement.min(unsure_statement)
                };
                let report_votes = votes.listed.entry(*report_hash).or_insert(votes.unlisted);
                report_votes.replace(view.statement, statement, count);
            }
        }
        votes
    }

    /// A retired key speaks for its index only about what no later holder has decided.
    fn build_view(&self, seal: &IndexSeal, slot: Slot) -> Option<SlotView> {
        let (mut key, mut has_silent_predecessor) = (Some(seal.current), false);
        let mut digests = Vec::from_iter(self.find_list(&seal.current, slot)?);
        for &(tenure_end, predecessor) in &seal.predecessors {
            if slot >= tenure_end || key.is_some_and(|key| self.has_decided(&key, slot)) {
                break;
            }
            let list = predecessor.and_then(|predecessor| self.find_list(&predecessor, slot));
            has_silent_predecessor |= list.is_none();
            digests.extend(list.flatten());
            key = predecessor;
        }
        let is_closed = slot < seal.current.bounds.closed_end;
        let statement = match has_silent_predecessor && !is_closed {
            true => Statement::Open,
            false => seal.current.bounds.get_statement(&self.parameters, slot),
        };
        Some(SlotView { statement, is_closed, has_silent_predecessor, digests })
    }

    /// Returns whether `seal` is known to hold or exclude every report of `slot`.
    pub(super) fn has_decided(&self, seal: &KeySeal, slot: Slot) -> bool {
        let is_sure = |digest: Hash| self.lists[&digest].unsure.is_empty();
        slot < seal.bounds.closed_end
            && self.find_list(seal, slot).is_some_and(|digest| digest.is_none_or(is_sure))
    }

    /// Returns the digest of the list of `seal` for `slot`: `Some(None)` if that list is empty, and
    /// `None` if it is not known.
    fn find_list(&self, seal: &KeySeal, slot: Slot) -> Option<Option<Hash>> {
        match self.digests[&seal.digest].0.get(&slot) {
            Some(digest) => self.has_list(digest).then_some(Some(*digest)),
            None => Some(None),
        }
    }

    pub(super) fn has_list(&self, digest: &Hash) -> bool {
        self.lists.contains_key(digest)
    }

    pub(super) fn add_list(&mut self, list: SlotList) {
        let hash_count = count_hashes(&list);
        if self.lists.insert(compute_digest(&list), list).is_none() {
            self.evictable_hash_count += hash_count;
        }
    }

    /// Bounds the lists that only a third or fewer have sent, except those of `own_digest`. It drops
    /// the long lists of late slots with few senders first, so that the first slots can still close.
    /// An index whose list is dropped has said nothing.
    pub(super) fn evict_lists(&mut self, own_digest: Option<Hash>) {
        if self.evictable_hash_count <= MAX_HASH_COUNT {
            return;
        }
        let threshold = self.parameters.confirmation_threshold();
        // The number of senders of each list, and the lowest index of its slot in the scope.
        let mut uses = BTreeMap::<&Hash, (usize, usize)>::new();
        for (seal_digest, (digests, peers)) in &self.digests {
            let sender_count =
                if own_digest == Some(*seal_digest) { threshold } else { peers.len() };
            for (slot, digest) in digests.range(self.anchor_slots.clone()) {
                let (count, index) = uses.entry(digest).or_insert((0, usize::MAX));
                *count += sender_count;
                *index = (*index).min((slot - self.anchor_slots.start) as usize);
            }
        }
        let mut costs = Vec::from_iter(self.lists.iter().filter_map(|(digest, list)| {
            let (cost, hash_count) = match uses.get(digest) {
                Some(&(sender_count, _)) if sender_count >= threshold => return None,
                Some(&(sender_count, index)) => {
                    (count_hashes(list) * (index + 1) / sender_count.max(1), count_hashes(list))
                }
                None => (usize::MAX, count_hashes(list)),
            };
            Some((cost, hash_count, *digest))
        }));
        costs.sort_unstable();
        self.evictable_hash_count = costs.iter().map(|&(_, hash_count, _)| hash_count).sum();
        while self.evictable_hash_count > MAX_HASH_COUNT / 4 * 3
            && let Some((_, hash_count, digest)) = costs.pop()
        {
            self.lists.remove(&digest);
            self.evictable_hash_count -= hash_count;
        }
    }

    /// Returns the digest of `digests`.
    pub(super) fn add_digests(&mut self, digests: SlotDigests) -> Hash {
        let digest = compute_digest(&digests);
        self.digests.entry(digest).or_insert((digests, Vec::new()));
        digest
    }

    pub(super) fn get_digests(&self, digest: &Hash) -> &SlotDigests {
        &self.digests[digest].0
    }

    /// Returns the digest that the next peer most probably has.
    pub(super) fn get_commonest_digest(&mut self) -> Hash {
        let commonest = self.digests.iter().max_by_key(|(_, (_, peers))| peers.len());
        commonest.map(|(digest, _)| *digest).unwrap_or_else(|| self.add_digests(SlotDigests::new()))
    }

    pub(super) fn add_sender(&mut self, digest: Hash, peer: PeerDetails) {
        self.digests.entry(digest).and_modify(|(_, peers)| peers.push(peer));
    }

    pub(super) fn add_key_seal(&mut self, key: Public, seal: KeySeal) {
        self.key_seals.insert(key, seal);
    }

    pub(super) fn add_index(&mut self, mut seal: IndexSeal) {
        // Bounds that differ only beyond the scope are the same answer.
        let SealBounds { sealed_end, closed_end, .. } = &mut seal.current.bounds;
        for end in [sealed_end, closed_end] {
            *end = (*end).max(self.anchor_slots.start).min(self.anchor_slots.end);
        }
        let (unverified_start, unverified_end) = seal.current.unverified_slots;
        self.may_have_unverified |=
            !seal.is_own && (unverified_start < unverified_end || !seal.predecessors.is_empty());
        *self.index_counts.entry(seal).or_default() += 1;
    }
}

fn count_hashes(list: &SlotList) -> usize {
    list.held.len() + list.unsure.len()
}

#[cfg(test)]
mod tests {
    use std::{net::SocketAddr, time::Duration};

    use coreguard_protocol::{PeerId, SigningKey};

    use super::*;

    /// Adds an index that lists `hash_count` reports of slot 0, which no other `seed` has.
    fn add_lister(tally: &mut SealTally, seed: u32, hash_count: u32) {
        let held = (0..hash_count).map(|index| compute_test_hash(seed, index).into()).collect();
        let list = SlotList { held, unsure: BTreeSet::new() };
        let digest = tally.add_digests([(0, compute_digest(&list))].into());
        let id = PeerId(SigningKey::new([1; 32]).public());
        tally.add_sender(
            digest,
            PeerDetails { id, addr: SocketAddr::from(([127, 0, 0, 1], 1)).into() },
        );
        tally.add_list(list);
        tally.evict_lists(None);
        let bounds = SealBounds { current_slot: 1, sealed_end: 1, closed_end: 0 };
        let current = KeySeal::new(bounds, digest);
        tally.add_index(IndexSeal { current, is_own: false, predecessors: Vec::new() });
    }

    fn compute_test_hash(seed: u32, index: u32) -> Hash {
        let mut hash = [0; 32];
        hash[..8].copy_from_slice(&(u64::from(seed) << 32 | u64::from(index)).to_be_bytes());
        hash
    }

    #[test]
    fn statement_is_verified_only_if_it_covers_the_earlier_holders() {
        let position = ListPosition::from_slot(0);
        let list = SlotList { held: [position.report_hash].into(), unsure: BTreeSet::new() };
        let all_digests = [SlotDigests::new(), [(0, compute_digest(&list))].into()];
        let [absent, excluded, held] = [(0, 0), (1, 0), (1, 1)].map(|(closed_end, index)| {
            let bounds = SealBounds { current_slot: 100, sealed_end: 1, closed_end };
            KeySeal::new(bounds, compute_digest(&all_digests[index]))
        });
        let unverified = KeySeal { unverified_slots: (0, 1), ..held };
        let cases = [
            (held, vec![None], 1),
            (unverified, vec![], 0),
            (excluded, vec![None], 1),
            (absent, vec![Some(absent)], 1),
            (absent, vec![Some(held), None], 1),
            (absent, vec![Some(unverified)], 0),
            (absent, vec![Some(excluded)], 0),
            (absent, vec![Some(absent), None], 0),
            (absent, vec![None, Some(held)], 0),
        ];
        for (index, (current, answers, expected_count)) in cases.into_iter().enumerate() {
            let mut tally = SealTally::new(Parameters::new(6, Duration::ZERO), 0..1);
            tally.add_list(list.clone());
            all_digests.iter().for_each(|digests| _ = tally.add_digests(digests.clone()));
            let predecessors = answers.into_iter().map(|answer| (100, answer)).collect();
            tally.add_index(IndexSeal { current, is_own: false, predecessors });
            let vote_count = tally.count_verified_votes(position).count_all();
            assert_eq!(vote_count, expected_count, "case {index}");
        }
    }

    #[test]
    fn long_lists_of_liars_are_bounded_and_displace_no_honest_list() {
        let parameters = Parameters::new(1_023, Duration::ZERO);
        let mut tally = SealTally::new(parameters.clone(), 0..1);
        (0..parameters.two_thirds() as u32).for_each(|seed| add_lister(&mut tally, seed, 340));
        (1_000..1_040).for_each(|seed| add_lister(&mut tally, seed, 65_000));
        assert!(tally.lists.values().map(count_hashes).sum::<usize>() <= MAX_HASH_COUNT);
        let honest_lists = tally.lists.values().filter(|list| count_hashes(list) == 340);
        assert_eq!(honest_lists.count(), parameters.two_thirds());
    }
}
