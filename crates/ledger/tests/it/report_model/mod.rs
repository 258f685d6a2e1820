//! Enumerates every chain of blocks about one report, with the real `State`, tally and `Holdings`.
//!
//! Keys affect each other only through the statements that blocks include. So the search does not
//! interleave their steps. For each chain, it keeps the *set* of states that each key can be in,
//! given the statements of that key which the chain has used. Liars sign every receipt.
//!
//! | Failure | Violated property |
//! |---|---|
//! | `an expired entry has a receipt` | A quorum never assures an entry that is dropped, or whose slot closes before it is registered. |
//! | `an expired entry is listed` | No block lists such an entry again. |
//! | `too few holders` | A certified entry has a quorum of holders, including the liars. |
//! | `no recovery` | Once the faults end, correct leaders certify a repairable entry and close its slot. |
//!
//! A trace has one line for each block after the first: its slot, whether it lists the entry, whether
//! it has the record of the replacement, its statement count, and the entry's status after it.
//!
//! Blocks have only the slots of `Config::slots`. A rule that depends on another slot needs a
//! `Config` with that slot and the one before it.

mod key;
mod recovery;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use coreguard_ledger::{
    Body, Claim, Entry, EventKind, Signatures, State, Statement, StatementGroup, Status,
};
use coreguard_protocol::{RecordList, Signature, SignedRecord, Slot, ValIndex};
use itertools::Itertools;

use self::key::{Environment, Key, Role};
use crate::fixture::{
    EPOCH_SLOTS, Fixture, SLOT_MS, commit_transition, create_entry, extend_state,
};

const TERM_START: Slot = EPOCH_SLOTS;

#[derive(Clone, Copy, Debug)]
struct Config {
    validator_count: ValIndex,
    liar_count: usize,
    lossy_count: usize,
    has_replacement: bool,
    /// The slots that blocks may have. The first is that of the first block and of the anchor.
    slots: &'static [Slot],
    /// The most blocks after the first.
    max_block_count: usize,
}

impl Config {
    fn list_roles(&self) -> Vec<Role> {
        let mut roles = vec![Role::Permanent; usize::from(self.validator_count) - self.liar_count];
        roles.iter_mut().rev().take(self.lossy_count).for_each(|role| *role = Role::Lossy);
        if self.has_replacement {
            roles.splice(..1, [Role::Predecessor, Role::Successor]);
        }
        roles
    }
}

/// The indices of the states that one key can be in, ascending.
type KeySet = Vec<usize>;
/// Each key's role and the index of its [`KeySet`], sorted because keys of one role are alike.
type World = Vec<(Role, usize)>;
/// After a block's statements: the entry's status, and whether its slot and the first term are closed.
type Effect = (u8, bool, bool);

/// Numbers distinct values.
struct Table<T> {
    values: Vec<T>,
    indices: HashMap<T, usize>,
}

impl<T: Clone + Eq + std::hash::Hash> Table<T> {
    fn new() -> Self {
        Self { values: Vec::new(), indices: HashMap::new() }
    }

    fn insert(&mut self, value: T) -> usize {
        *self.indices.entry(value).or_insert_with_key(|value| {
            self.values.push(value.clone());
            self.values.len() - 1
        })
    }
}

/// The states of keys at one chain.
struct KeyGraph {
    keys: Table<Key>,
    steps: Vec<Vec<usize>>,
    sets: Table<KeySet>,
}

impl KeyGraph {
    /// Returns the set of states that steps lead to from `start`.
    fn add_closure<'a>(
        &mut self,
        environment: &Environment,
        start: impl Iterator<Item = &'a Key>,
    ) -> usize {
        let mut stack = Vec::from_iter(start.map(|key| {
            let mut key = key.clone();
            key.statement = None;
            self.keys.insert(key)
        }));
        while let Some(key) = self.keys.values.get(self.steps.len()) {
            let results = key.list_steps(environment);
            self.steps.push(results.into_iter().map(|key| self.keys.insert(key)).collect());
        }
        let mut is_reached = vec![false; self.steps.len()];
        while let Some(index) = stack.pop() {
            if !std::mem::replace(&mut is_reached[index], true) {
                stack.extend(&self.steps[index]);
            }
        }
        self.sets.insert(is_reached.into_iter().positions(|is_reached| is_reached).collect())
    }

    fn iterate_keys(&self, set: usize) -> impl Iterator<Item = &Key> {
        self.sets.values[set].iter().map(|&index| &self.keys.values[index])
    }

    /// Splits `set` by the value of `get_value`.
    fn split_set<T: Ord>(&mut self, set: usize, get_value: fn(&Key) -> T) -> BTreeMap<T, usize> {
        let mut parts = BTreeMap::<T, KeySet>::new();
        for &index in &self.sets.values[set] {
            parts.entry(get_value(&self.keys.values[index])).or_default().push(index);
        }
        parts.into_iter().map(|(value, part)| (value, self.sets.insert(part))).collect()
    }
}

fn create_groups<'a>(statements: impl IntoIterator<Item = &'a Statement>) -> Vec<StatementGroup> {
    let create_group = |(index, statement): (ValIndex, &Statement)| StatementGroup {
        statement: statement.clone(),
        signatures: Signatures {
            aggregate: None,
            individual: vec![(index, Signature([0; 64].into()))],
        },
    };
    (0..).zip(statements).map(create_group).collect()
}

#[derive(Debug, Default)]
struct Totals {
    chain_count: usize,
    world_count: usize,
    key_state_count: usize,
    outcomes: BTreeSet<&'static str>,
}

struct Search<'a> {
    config: Config,
    entry: Entry,
    record: &'a SignedRecord,
    chain: Vec<State>,
    /// A description of each block of `chain`.
    trace: Vec<String>,
    totals: Totals,
}

impl Search<'_> {
    fn get_head(&self) -> &State {
        &self.chain[self.chain.len() - 1]
    }

    /// Explores the present chain and its extensions. `worlds` refer to `parent`, the graph before
    /// the last block.
    fn explore_chain(&mut self, parent: &KeyGraph, worlds: &BTreeSet<World>) {
        let status = self.get_head().get_status(&self.entry);
        let is_expired = matches!(status, Status::Dropped | Status::Closed);
        let environment =
            Environment { chain: &self.chain, entry: self.entry, is_decided: is_expired };
        let mut graph = KeyGraph { keys: Table::new(), steps: Vec::new(), sets: Table::new() };
        let sets = BTreeSet::from_iter(worlds.iter().flatten().map(|&(_, set)| set));
        let closures = BTreeMap::from_iter(
            (sets.into_iter())
                .map(|set| (set, graph.add_closure(&environment, parent.iterate_keys(set)))),
        );
        let mut handovers = HashMap::new();
        let mut closed_worlds = BTreeSet::new();
        for world in worlds {
            let world = Vec::from_iter(world.iter().map(|(role, set)| (*role, closures[set])));
            let mut world = Vec::from_iter(world.into_iter().sorted());
            let Some(index) = world.iter().position(|(role, _)| *role == Role::Predecessor) else {
                closed_worlds.insert(world);
                continue;
            };
            let [sent, received] = [index, index + 1].map(|index| {
                let split = || graph.split_set(world[index].1, |key| key.handover);
                handovers.entry(world[index].1).or_insert_with(split).clone()
            });
            for (handover, set) in sent {
                (world[index].1, world[index + 1].1) = (set, received[&handover]);
                closed_worlds.insert(world.clone());
            }
        }
        self.totals.chain_count += 1;
        self.totals.world_count += closed_worlds.len();
        self.totals.key_state_count += graph.steps.len();
        self.check_receipts(&graph, &closed_worlds, is_expired);
        if is_expired {
            let outcome = if status == Status::Dropped { "dropped" } else { "closed" };
            self.totals.outcomes.insert(outcome);
            let body = Body { entries: vec![self.entry], ..Body::default() };
            let child = extend_state(self.get_head(), self.get_head().get_slot(), body);
            assert!(child.is_none(), "an expired entry is listed after {:#?}", self.trace);
            return;
        }
        let correct_count = usize::from(self.config.validator_count) - self.config.liar_count;
        if correct_count >= self.get_head().parameters().quorum() {
            self.check_recovery(&graph.keys.values);
        }
        if self.chain.len() <= self.config.max_block_count {
            for (groups, worlds) in self.list_effects(&mut graph, &closed_worlds).into_values() {
                self.explore_blocks(&graph, &groups, &worlds);
            }
        }
    }

    fn check_receipts(&mut self, graph: &KeyGraph, worlds: &BTreeSet<World>, is_expired: bool) {
        let has_assured = Vec::from_iter(
            (0..graph.sets.values.len())
                .map(|set| graph.iterate_keys(set).any(|key| key.has_assured)),
        );
        for world in worlds {
            let roles = world.iter().filter(|(_, set)| has_assured[*set]).map(|(role, _)| *role);
            // A predecessor and its successor have one index.
            let indices = roles.dedup_by(|left, _| *left == Role::Predecessor);
            let signer_count = indices.count() + self.config.liar_count;
            if signer_count >= self.get_head().parameters().quorum() {
                assert!(!is_expired, "an expired entry has a receipt after {:#?}", self.trace);
                self.totals.outcomes.insert("receipt");
            }
        }
    }

    /// Returns each effect that statements on the head can have, with one list of such statements
    /// and the worlds in which it occurs.
    fn list_effects(
        &mut self,
        graph: &mut KeyGraph,
        worlds: &BTreeSet<World>,
    ) -> BTreeMap<Effect, (Vec<StatementGroup>, BTreeSet<World>)> {
        let (head, entry) = (&self.chain[self.chain.len() - 1], self.entry);
        let mut statements = Table::new();
        let lies = [Claim::Held, Claim::Denied, Claim::Unknown].into_iter();
        let lies = lies.cartesian_product([0, Slot::MAX]).map(|(claim, sealed_end)| {
            statements.insert(Statement {
                claims: head.get_listed_entries().iter().map(|_| claim).collect(),
                lagging_cores: (0..head.parameters().core_count()).map(|_| true).collect(),
                sealed_end,
                has_deleted: false,
            })
        });
        let lies = BTreeSet::from_iter(lies);
        // A leader can omit any statement, which leaves all of the key's states possible.
        let mut choices = HashMap::new();
        for &(_, set) in worlds.iter().flatten() {
            choices.entry(set).or_insert_with(|| {
                let parts = graph.split_set(set, |key| key.statement.clone()).into_iter();
                let made = parts.filter_map(|(made, part)| Some((statements.insert(made?), part)));
                Vec::from_iter(made.map(|(made, part)| (Some(made), part)).chain([(None, set)]))
            });
        }
        let to_groups =
            |used: &[usize]| create_groups(used.iter().map(|&index| &statements.values[index]));
        let mut known_effects = HashMap::new();
        let mut compute_effect = |mut used: Vec<usize>| -> Effect {
            used.sort_unstable();
            *known_effects.entry(used).or_insert_with_key(|used| {
                let body = Body { statements: to_groups(used), ..Body::default() };
                let header = head.header();
                let draft = head.draft_block(header.time_ms, header.running_ms, body).unwrap();
                let (_, transition) = draft.finish().unwrap();
                let child = commit_transition(head, &transition);
                let is_certified =
                    (transition.events.iter()).any(|event| event.kind == EventKind::Certified);
                let status =
                    if is_certified { Status::Certified } else { child.get_status(&entry) };
                let closed_end = child.get_core_summary(0).closed_end;
                (status as u8, closed_end > entry.anchor_slot, closed_end >= TERM_START)
            })
        };
        let mut effects = BTreeMap::new();
        for world in worlds {
            let options = world.iter().map(|(_, set)| choices[set].iter().copied());
            let is_canonical = |choice: &Vec<(Option<usize>, usize)>| {
                (1..world.len()).all(|i| world[i - 1] != world[i] || choice[i - 1] <= choice[i])
            };
            for choice in options.multi_cartesian_product().filter(is_canonical) {
                let correct = Vec::from_iter(choice.iter().filter_map(|(made, _)| *made));
                for &lie in &lies {
                    let used = [&correct[..], &vec![lie; self.config.liar_count]].concat();
                    let effect = compute_effect(used.clone());
                    // A world that uses a needless statement is part of the one that does not.
                    if (0..correct.len())
                        .any(|i| compute_effect([&used[..i], &used[i + 1..]].concat()) == effect)
                    {
                        continue;
                    }
                    if effect.0 == Status::Certified as u8 {
                        let is_held = |index: &&usize| {
                            statements.values[**index].claims.iterate_values().eq([Claim::Held])
                        };
                        let holder_count = correct.iter().filter(is_held).count();
                        let quorum = 2 * usize::from(self.config.validator_count) / 3 + 1;
                        assert!(holder_count + self.config.liar_count >= quorum, "too few holders");
                        self.totals.outcomes.insert("certified");
                        continue;
                    }
                    let keys = world.iter().zip(&choice).map(|((role, _), (_, set))| (*role, *set));
                    let (_, worlds) = effects
                        .entry(effect)
                        .or_insert_with(|| (to_groups(&used), BTreeSet::new()));
                    worlds.insert(keys.sorted().collect());
                }
            }
        }
        effects
    }

    /// Explores each block that a leader can make with `groups`.
    fn explore_blocks(
        &mut self,
        graph: &KeyGraph,
        groups: &[StatementGroup],
        worlds: &BTreeSet<World>,
    ) {
        let choices = [false, true];
        for (&slot, is_listed, has_record) in
            itertools::iproduct!(self.config.slots, choices, choices)
        {
            let body = Body {
                statements: groups.to_vec(),
                entries: Vec::from_iter(is_listed.then_some(self.entry)),
                records: RecordList(Vec::from_iter(has_record.then(|| self.record.clone()))),
                ..Body::default()
            };
            if (self.config.has_replacement || !has_record)
                && let Some(child) = extend_state(self.get_head(), slot, body)
            {
                let status = child.get_status(&self.entry);
                self.trace.push(format!(
                    "slot {slot}, is_listed {is_listed}, has_record {has_record}, {} statements: \
                     {status:?}",
                    groups.len()
                ));
                self.chain.push(child);
                self.explore_chain(graph, worlds);
                self.chain.pop();
                self.trace.pop();
            }
        }
    }
}

/// `is_record_final` says whether the first block has the record of the replacement.
fn check_config(config: Config, is_record_final: bool) {
    let mut fixture = Fixture::new(config.validator_count, 1 << 20);
    fixture.origin.retention_time_ms = u64::from(config.slots[0]) * SLOT_MS;
    let record = fixture.create_replacement(1);
    let records = RecordList(Vec::from_iter(is_record_final.then(|| record.clone())));
    let mut search = Search {
        config,
        entry: create_entry(0, config.slots[0], 0),
        record: &record,
        chain: vec![fixture.create_state(config.slots[0], Body { records, ..Body::default() })],
        trace: Vec::new(),
        totals: Totals::default(),
    };
    let mut graph = KeyGraph { keys: Table::new(), steps: Vec::new(), sets: Table::new() };
    let add_key = |role| (role, graph.sets.insert(vec![graph.keys.insert(Key::new(role))]));
    let world = config.list_roles().into_iter().map(add_key).collect();
    search.explore_chain(&graph, &BTreeSet::from([world]));
    println!("{config:?}: {:?}", search.totals);
    // The two thirds that deny an entry also seal its slot, unless one of them lies.
    let mut expected = vec!["certified", "closed", "dropped", "receipt"];
    expected.retain(|&outcome| outcome != "dropped" || config.liar_count > 0);
    assert_eq!(Vec::from_iter(search.totals.outcomes), expected);
}

const LIARS: Config = Config {
    validator_count: 6,
    liar_count: 2,
    lossy_count: 0,
    has_replacement: false,
    slots: &[100, 200],
    max_block_count: 5,
};
const LOST_DISK: Config = Config { liar_count: 1, lossy_count: 1, max_block_count: 4, ..LIARS };
/// The slot settles in the successor's term.
const LATE_ANCHOR: Config = Config {
    has_replacement: true,
    slots: &[TERM_START - 1, TERM_START, TERM_START + 100],
    max_block_count: 4,
    ..LIARS
};
/// The slot settles in the predecessor's term.
const EARLY_ANCHOR: Config = Config { slots: &[100, 200, TERM_START + 100], ..LATE_ANCHOR };

#[test]
fn receipt_never_expires_with_a_third_of_liars() {
    check_config(LIARS, false);
}

#[test]
fn receipt_never_expires_with_blocks_in_the_last_unsettled_and_first_settled_slots() {
    let anchor_slot = LIARS.slots[0];
    let state = Fixture::new(LIARS.validator_count, 1 << 20).create_state(0, Body::default());
    let settled_slot = state.parameters().get_settled_slot(anchor_slot);
    let slots = vec![anchor_slot, settled_slot - 1, settled_slot].leak();
    check_config(Config { slots, max_block_count: 4, ..LIARS }, false);
}

#[test]
fn receipt_never_expires_and_is_certified_with_a_liar_and_a_lost_disk() {
    check_config(LOST_DISK, false);
}

#[test]
fn receipt_never_expires_if_its_slot_settles_after_a_replacement() {
    check_config(LATE_ANCHOR, true);
}

#[test]
fn receipt_never_expires_if_its_slot_settles_before_a_replacement() {
    check_config(EARLY_ANCHOR, true);
}

#[test]
fn receipt_never_expires_if_the_record_of_a_replacement_is_late() {
    check_config(Config { slots: &[TERM_START - 1, TERM_START + 100], ..LATE_ANCHOR }, false);
}

#[test]
fn receipt_is_certified_after_a_replacement() {
    check_config(Config { liar_count: 1, max_block_count: 3, ..LATE_ANCHOR }, true);
}

#[test]
#[should_panic = "an expired entry has a receipt"]
fn one_fault_beyond_the_bound_expires_a_receipt() {
    check_config(Config { lossy_count: 1, ..LIARS }, false);
}

#[test]
#[ignore = "takes minutes"]
fn receipt_never_expires_within_larger_bounds() {
    let configs = [
        (Config { max_block_count: 7, ..LIARS }, false),
        (Config { max_block_count: 6, ..LOST_DISK }, false),
        (Config { liar_count: 0, lossy_count: 2, ..LIARS }, false),
        (Config { validator_count: 9, liar_count: 3, max_block_count: 6, ..LIARS }, false),
        (Config { max_block_count: 5, ..LATE_ANCHOR }, false),
        (Config { max_block_count: 5, ..EARLY_ANCHOR }, false),
    ];
    std::thread::scope(|scope| {
        for (config, is_record_final) in configs {
            scope.spawn(move || check_config(config, is_record_final));
        }
    });
}
