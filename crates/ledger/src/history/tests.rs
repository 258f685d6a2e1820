use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{
    CoreIndex, Hash, Parameters, Slot,
    codec::{Decode, Encode},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

use super::*;
use crate::{Entry, EventKind};

const CORE: CoreIndex = 4;
const CORE_COUNT: CoreIndex = 6;
/// The slots from an entry's anchor to its closure.
const OPEN_SLOT_COUNT: Slot = 3;

/// The definition of RFC 6962, section 2.1.
fn compute_reference_root(leaves: &[impl Encode]) -> Hash {
    let preimage = match leaves {
        [] => return Hash::default(),
        [leaf] => [vec![0], leaf.encode()].concat(),
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            [&[1][..], &compute_reference_root(left), &compute_reference_root(right)].concat()
        }
    };
    Sha256::digest(preimage).into()
}

/// All events of [`CORE`], of which the store has `chunks` and the head has a prefix.
struct Fixture {
    parameters: Parameters,
    events: Vec<Event>,
    chunks: Vec<EventRange>,
    trees: EventTrees,
}

impl Fixture {
    /// Creates one block for each slot, with random certifications, closures and late decisions.
    fn new(seed: u64, head_slot: Slot) -> Self {
        let (parameters, rng) = (
            Parameters::new(3 * CORE_COUNT, Duration::from_secs(1)),
            &mut ChaCha8Rng::seed_from_u64(seed),
        );
        let (mut events, mut undecided) = (Vec::new(), Vec::new());
        for slot in 0..head_slot + 5 {
            let closed_end = slot.saturating_sub(OPEN_SLOT_COUNT);
            let time_ms = parameters.get_slot_start(slot).as_millis() as u64;
            for index in 0..rng.random_range(0..4) {
                let anchor_slot = rng.random_range(closed_end..=slot);
                let new = Entry {
                    core: CORE,
                    anchor_slot,
                    report_hash: rng.random(),
                    ..Entry::default()
                };
                let (kind, entry) = match rng.random_range(0..12) {
                    0 | 1
                        if let Some(entry) =
                            undecided.pop_if(|old: &mut Entry| old.anchor_slot < closed_end) =>
                    {
                        ([EventKind::Certified, EventKind::Dropped][rng.random_range(0..2)], entry)
                    }
                    2..=4 if slot >= OPEN_SLOT_COUNT => {
                        undecided.push(Entry { anchor_slot: closed_end, ..new });
                        (EventKind::Undecided, undecided[undecided.len() - 1])
                    }
                    _ => (EventKind::Certified, new),
                };
                events.push(Event { kind, entry, height: slot.into(), index, time_ms, closed_end });
            }
        }
        let all = EventRange { events: events.clone(), ..EventRange::default() };
        let chunks = all.split(rng.random_range(1..9)).collect();
        events.retain(|event| event.height <= head_slot.into());
        let mut cores = Vec::from_iter((0..CORE_COUNT).map(|core| {
            let summary = CoreSummary { closed_end: core.into(), ..CoreSummary::default() };
            Arc::new(CoreState { summary, ..CoreState::default() })
        }));
        let summary = CoreSummary {
            closed_end: (head_slot + 1).saturating_sub(OPEN_SLOT_COUNT),
            event_count: events.len() as u64,
            root: compute_reference_root(&events),
        };
        let frontier = events.iter().map(hash_leaf).collect();
        cores[usize::from(CORE)] = Arc::new(CoreState { summary, events: frontier });
        let summaries = Vec::from_iter(cores.iter().map(|core| core.summary));
        let header =
            Header { events_root: compute_reference_root(&summaries), ..Header::default() };
        Self { parameters, events, chunks, trees: EventTrees { header, cores } }
    }

    fn get_history(&self) -> CoreHistory<'_> {
        CoreHistory { source: self, parameters: &self.parameters, trees: &self.trees, core: CORE }
    }

    fn get_events(&self, indices: Range<u64>) -> &[Event] {
        &self.events[indices.start as usize..indices.end as usize]
    }

    /// Removes random chunks, and returns the indices that remain.
    fn remove_chunks(&mut self, seed: u64) -> BTreeSet<u64> {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let probability = [0.0, 0.05, 0.5][seed as usize % 3];
        self.chunks.retain(|_| !rng.random_bool(probability));
        self.chunks.iter().flat_map(EventRange::get_indices).collect()
    }
}

impl EventSource for Fixture {
    fn read_span(&self, _: CoreIndex, index: u64, anchor_slot: Option<Slot>) -> Span {
        let Some(chunk) = self.chunks.iter().find(|chunk| chunk.get_indices().end > index) else {
            return Span::Missing { end: u64::MAX };
        };
        let lacks_slot = |slot| chunk.events.iter().all(|event| event.entry.anchor_slot != slot);
        match chunk.get_indices() {
            indices if indices.start > index => Span::Missing { end: indices.start },
            indices if anchor_slot.is_some_and(lacks_slot) => Span::Skipped { end: indices.end },
            _ => Span::Stored(chunk.clone()),
        }
    }
}

/// Iterates over the values that decode from `value` with one changed bit.
fn iterate_mutations<T: Encode + Decode>(value: &T) -> impl Iterator<Item = T> {
    let encoded = value.encode();
    (0..8 * encoded.len()).filter_map(move |bit| {
        let mut changed = encoded.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        coreguard_protocol::codec::decode(&changed).ok()
    })
}

#[test]
fn every_event_and_range_is_proven_against_the_reference_root() {
    for head_slot in 0..24 {
        let fixture = Fixture::new(head_slot.into(), head_slot);
        let (history, header) = (fixture.get_history(), &fixture.trees.header);
        let summary = fixture.trees.prove_summary(CORE).verify(header, CORE, CORE_COUNT).unwrap();
        let count = summary.event_count;
        for start in 0..=count {
            let proven = history.prove_event(start).map(|proof| proof.verify(header, CORE_COUNT));
            assert_eq!(proven, fixture.events.get(start as usize).map(|&event| Ok((start, event))));
            for end in start..=count {
                let proof = history.prove_range(start..end).unwrap();
                let range = proof.verify(&summary).unwrap();
                assert_eq!(range.get_indices(), start..end);
                assert_eq!(range.events, fixture.get_events(start..end));
                let roots =
                    [start, end].map(|end| compute_reference_root(fixture.get_events(0..end)));
                assert_eq!([range.compute_start_root(), range.compute_end_root()], roots);
                assert_eq!(range.verify_before(&history.read_range(end..end).unwrap()), Ok(()));
            }
            assert_eq!(history.prove_range(start..count + 1), None);
        }
    }
}

#[test]
fn range_of_one_event_converts_to_its_audit_paths() {
    for head_slot in 0..24 {
        let fixture = Fixture::new(head_slot.into(), head_slot);
        let history = fixture.get_history();
        for index in 0..=history.get_event_count() {
            let start = RangeStart::Index(index);
            let query = RangeQuery { core: CORE, start, end_slot: Slot::MAX, max_count: 1 };
            let answer = history.answer_range(&query).unwrap();
            assert_eq!(answer.to_event_proof(), history.prove_event(index));
        }
    }
}

#[test]
fn peak_ends_lead_to_every_earlier_event_and_to_no_changed_one() {
    let fixture = Fixture::new(1, 20);
    let history = fixture.get_history();
    let count = history.get_event_count();
    for index in 0..count {
        let mut trusted = history.read_range(count..count).unwrap();
        for link in trusted.iterate_link_indices(index) {
            let range = history.read_range(link..link + 1).unwrap();
            assert_eq!(range.verify_peak_end(&trusted), Ok(()));
            assert!(
                iterate_mutations(&range).all(|range| range.verify_peak_end(&trusted).is_err())
            );
            trusted = range;
        }
        assert_eq!(trusted.get_indices(), index..index + 1);
    }
}

#[test]
fn changed_proof_is_refused() {
    let fixture = Fixture::new(1, 20);
    let (history, header) = (fixture.get_history(), &fixture.trees.header);
    let summary = fixture.trees.get_summary(CORE);
    let event_proof = history.prove_event(13).unwrap();
    assert!(iterate_mutations(&event_proof).all(|proof| proof.verify(header, CORE_COUNT).is_err()));
    let mut long_proof = event_proof.clone();
    long_proof.path.push(Hash::default());
    assert_eq!(long_proof.verify(header, CORE_COUNT), Err(InvalidProof));
    for core in (0..2 * CORE_COUNT).filter(|&core| core != CORE) {
        assert_eq!(event_proof.summary.verify(header, core, CORE_COUNT), Err(InvalidProof));
    }
    for indices in [0..0, 11..11, 11..14] {
        let proof = history.prove_range(indices.clone()).unwrap();
        assert!(iterate_mutations(&proof).all(|proof| proof.verify(&summary).is_err()));
        let next = history.read_range(indices.end..20).unwrap();
        assert!(iterate_mutations(&proof.range).all(|range| range.verify_before(&next).is_err()));
    }
    let mut proof = history.prove_range(11..14).unwrap();
    proof.range.events.remove(1);
    assert_eq!(proof.verify(&summary), Err(InvalidProof));
    proof.range.start = Frontier { leaf_count: u64::MAX, peaks: vec![Hash::default(); 64] };
    assert_eq!(proof.verify(&CoreSummary { event_count: u64::MAX, ..summary }), Err(InvalidProof));
}

#[test]
fn proof_needs_no_earlier_event() {
    let mut fixture = Fixture::new(2, 100);
    fixture.chunks.retain(|chunk| chunk.get_indices().end > 70);
    let history = fixture.get_history();
    assert!(history.prove_event(70).unwrap().verify(&fixture.trees.header, CORE_COUNT).is_ok());
    assert!(history.prove_range(70..90).unwrap().verify(&fixture.trees.get_summary(CORE)).is_ok());
    let first_index = fixture.chunks[0].get_indices().start;
    assert_eq!(history.read_suffix(0..90).unwrap().get_indices(), first_index..90);
    assert_eq!(history.read_range(0..90), None);
}

#[test]
fn search_succeeds_exactly_if_both_neighbours_of_its_result_are_stored() {
    for seed in 0..90 {
        let mut fixture = Fixture::new(seed, 200);
        let stored = fixture.remove_chunks(seed);
        let (history, count) = (fixture.get_history(), fixture.events.len() as u64);
        for slot in 0..210 {
            let index = fixture.events.partition_point(|event| event.height < slot.into()) as u64;
            let is_known =
                (index.saturating_sub(1)..count.min(index + 1)).all(|n| stored.contains(&n));
            let time_ms = fixture.parameters.get_slot_start(slot).as_millis() as u64;
            assert_eq!(history.find_index_at_height(slot.into()), is_known.then_some(index));
            assert_eq!(history.find_index_at_time(time_ms), is_known.then_some(index));
        }
    }
}

#[test]
fn outcome_is_right_or_unknown_and_unknown_only_with_a_reason() {
    let mut seen = BTreeSet::new();
    for seed in 0..90 {
        let mut fixture = Fixture::new(seed, 80);
        let absent =
            (0..85).map(|anchor_slot| Entry { core: CORE, anchor_slot, ..Entry::default() });
        let listed = fixture.chunks.iter().flat_map(|chunk| &chunk.events).map(|event| event.entry);
        let entries = Vec::from_iter(listed.chain(absent));
        let stored = fixture.remove_chunks(seed);
        let has_gap = (0..fixture.events.len() as u64).any(|index| !stored.contains(&index));
        for entry in entries {
            let last = fixture.events.iter().rposition(|event| event.entry == entry);
            let expected = match last.map(|index| (index, fixture.events[index].kind)) {
                Some((index, EventKind::Certified)) => Outcome::Certified(index as u64),
                Some((_, EventKind::Undecided)) => Outcome::Undecided,
                _ if entry.anchor_slot >= fixture.trees.get_summary(CORE).closed_end => {
                    Outcome::Unknown
                }
                _ => Outcome::Uncertified,
            };
            let found = fixture.get_history().find_outcome(&entry);
            assert!(
                found == expected || has_gap && found == Outcome::Unknown,
                "seed {seed}: {entry:?}"
            );
            let get_name = |outcome| format!("{outcome:?}")[..4].to_owned();
            seen.insert((has_gap, get_name(expected), get_name(found)));
        }
    }
    // Four outcomes without gaps and with them, and three of those hidden by a gap.
    assert_eq!(seen.len(), 11, "{seen:?}");
}

#[test]
fn range_from_a_copy_of_a_former_boundary_starts_at_the_last_expired_event() {
    let mut fixture = Fixture::new(2, 100);
    fixture.trees.header.retained_start = 80;
    let last_expired = fixture.events.iter().rposition(|event| event.height < 80).unwrap() as u64;
    let copy = fixture.get_history().read_range(4..5).unwrap();
    fixture.chunks.retain(|chunk| chunk.get_indices().end > 70);
    fixture.chunks.insert(0, copy);
    for (index, max_count) in [(3, 1), (4, 1), (4, 100), (5, 1)] {
        let start = RangeStart::Index(index);
        let query = RangeQuery { core: CORE, start, end_slot: Slot::MAX, max_count };
        let answer = fixture.get_history().answer_range(&query).unwrap();
        let page = answer.verify(&fixture.trees.header, &fixture.parameters, &query).unwrap();
        assert_eq!(page.range.get_indices().start, last_expired);
    }
}

#[test]
fn links_give_the_proof_of_every_event_at_the_head() {
    for head_slot in 0..60 {
        let fixture = Fixture::new(head_slot.into(), head_slot);
        let (history, start) = (fixture.get_history(), RangeStart::Index(u64::MAX));
        let query = RangeQuery { core: CORE, start, end_slot: Slot::MAX, max_count: 0 };
        let (answer, end) =
            (history.answer_range(&query).unwrap(), fixture.trees.get_end_range(CORE));
        let read_event = |index: u64| history.read_range(index..index + 1).unwrap();
        for index in 0..history.get_event_count() {
            let links = end.iterate_link_indices(index).filter(|&link| link > index);
            let links = Vec::from_iter(links.map(read_event));
            let proof = answer.prove_linked_event(&read_event(index), &links);
            assert_eq!(proof.unwrap(), history.prove_event(index).unwrap());
        }
    }
}
