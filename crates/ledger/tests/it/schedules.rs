//! Real replicas with real signatures, in seeded schedules of messages, crashes and lies.
//!
//! Each liar is two replicas with one key, which have different shards, clocks and audiences. Their
//! messages are also altered. After the faults, one liar becomes correct, which completes a quorum.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::{
    Ballot, CertifiedBlock, Entry, Envelope, EventKind, Height, Message, Recipient, Round, Subject,
};
use coreguard_protocol::{
    Hash, Public, ValIndex,
    codec::{self, Encode},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    fixture::{Fixture, create_entry},
    node::Node,
};

const START_TIME: Duration = Duration::from_secs(100);
const TICK: Duration = Duration::from_millis(50);
const FAULT_DURATION: Duration = Duration::from_secs(90);
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(180);

/// What one correct key has signed on one parent.
#[derive(Default)]
struct VoteHistory {
    prevotes: BTreeMap<Round, Hash>,
    precommits: BTreeMap<Round, Hash>,
}

struct Process {
    node: Node,
    is_liar: bool,
    /// The indices that get its messages, as bits.
    audience: u64,
    clock_offset: Duration,
    wake_time: Duration,
    confirmation_time: Duration,
}

struct Run<'a> {
    fixture: &'a Fixture,
    rng: ChaCha8Rng,
    now: Duration,
    loss_probability: f64,
    max_delay: Duration,
    processes: Vec<Process>,
    /// By arrival time: the recipient process, the sender and the message.
    messages: BTreeMap<Duration, Vec<(usize, Public, Envelope)>>,
    blocks: BTreeMap<Height, Arc<CertifiedBlock>>,
    /// The encoded state at each height.
    states: BTreeMap<Height, Vec<u8>>,
    histories: BTreeMap<(ValIndex, Hash), VoteHistory>,
    /// The correct keys that have sent each prevote.
    prevoters: BTreeMap<Ballot, BTreeSet<ValIndex>>,
    certified: BTreeSet<Entry>,
    max_round: Round,
}

impl<'a> Run<'a> {
    fn new(fixture: &'a Fixture, seed: u64, uses_bls_keys: bool) -> Self {
        let (mut rng, count) = (ChaCha8Rng::seed_from_u64(seed), fixture.secrets.len() as ValIndex);
        let create_process = |index| Process {
            node: Node::new(fixture, index, uses_bls_keys && rng.random_bool(0.9)),
            is_liar: index < count / 3,
            audience: u64::MAX,
            clock_offset: Duration::ZERO,
            wake_time: Duration::ZERO,
            confirmation_time: TICK * 2,
        };
        Self {
            fixture,
            processes: (0..count).chain(0..count / 3).map(create_process).collect(),
            rng,
            now: Duration::ZERO,
            loss_probability: 0.0,
            max_delay: TICK,
            messages: BTreeMap::new(),
            blocks: BTreeMap::new(),
            states: BTreeMap::new(),
            histories: BTreeMap::new(),
            prevoters: BTreeMap::new(),
            certified: BTreeSet::new(),
            max_round: 0,
        }
    }

    fn inject_faults(&mut self) {
        let rng = &mut self.rng;
        if rng.random_bool(0.02) {
            self.loss_probability = [0.0, 0.0, 0.02, 0.2][rng.random_range(0..4)];
            self.max_delay = TICK * [1, 2, 6, 50][rng.random_range(0..4)];
        }
        let entry = rng
            .random_bool(0.02)
            .then(|| create_entry(0, (START_TIME + self.now).as_secs() as u32, rng.random()));
        for process in &mut self.processes {
            if rng.random_bool(0.001) {
                if rng.random() {
                    process.node.log = process.node.replica.create_checkpoint();
                }
                process.node.restart_process(self.fixture);
                process.confirmation_time = self.now + TICK * rng.random_range(1..10);
            }
            if rng.random_bool(0.01) {
                let is_ahead = process.is_liar && rng.random_bool(0.3);
                process.clock_offset = TICK * rng.random_range(0..if is_ahead { 1_200 } else { 5 });
                let is_selective = process.is_liar && rng.random_bool(0.4);
                process.audience = if is_selective { rng.random() } else { u64::MAX };
            }
            if let Some(entry) = entry.filter(|_| rng.random_bool(0.8)) {
                process.node.store_shard(entry);
            }
        }
    }

    fn run_tick(&mut self, has_faults: bool) {
        self.now += TICK;
        for Process { node, clock_offset, wake_time, confirmation_time, .. } in &mut self.processes
        {
            (node.host.monotonic_time, node.host.raw_time) = (self.now, self.now);
            node.host.network_time = Some(START_TIME + self.now + *clock_offset);
            if *confirmation_time == self.now {
                node.confirm_head();
                *wake_time = self.now;
            }
        }
        for (recipient, sender, envelope) in self.messages.remove(&self.now).unwrap_or_default() {
            let Process { node, wake_time, .. } = &mut self.processes[recipient];
            node.replica.handle_message(&node.host, sender, envelope);
            *wake_time = self.now;
        }
        for process_index in 0..self.processes.len() {
            if self.processes[process_index].wake_time <= self.now {
                self.advance_process(process_index, has_faults);
            }
        }
    }

    fn advance_process(&mut self, process_index: usize, has_faults: bool) {
        let process = &mut self.processes[process_index];
        process.wake_time = process.node.replica.advance(&process.node.host);
        if has_faults
            && process.node.replica.get_position().height > 0
            && self.rng.random_bool(0.003)
        {
            // A crash during the write keeps some records, and sends only the early messages.
            let mut effects = process.node.replica.take_effects();
            let early_messages = effects.take_early_messages();
            let is_appended = !effects.needs_checkpoint;
            effects.records.truncate(self.rng.random_range(0..=effects.records.len()));
            process.node.log.extend(effects.records.into_iter().filter(|_| is_appended));
            process.node.restart_process(self.fixture);
            (process.wake_time, process.confirmation_time) = (self.now, self.now + TICK * 2);
            for (recipient, envelope) in early_messages {
                self.send_message(process_index, &recipient, &envelope);
            }
            return effects.blocks.iter().for_each(|last| self.check_block(&last.block));
        }
        let effects = process.node.flush_effects();
        let (index, is_liar) = (process.node.index, process.is_liar);
        self.max_round = self.max_round.max(process.node.replica.get_round());
        for last in &effects.blocks {
            self.check_block(&last.block);
            let events = last.events.iter().filter(|event| event.kind == EventKind::Certified);
            self.certified.extend(events.map(|event| event.entry));
        }
        if !effects.blocks.is_empty() {
            self.check_state(process_index);
        }
        for (recipient, envelope) in effects.messages {
            if let (false, Message::Vote(ballot, _)) = (is_liar, &envelope.message) {
                self.check_vote(index, *ballot);
            }
            self.send_message(process_index, &recipient, &envelope);
        }
        if let Some(peer) = effects.sync_peers.last()
            && !self.rng.random_bool(self.loss_probability)
        {
            self.fetch_update(process_index, peer);
        }
    }

    fn send_message(&mut self, sender_index: usize, recipient: &Recipient, envelope: &Envelope) {
        let (sender, secrets, rng) =
            (&self.processes[sender_index], &self.fixture.secrets, &mut self.rng);
        let get_key = |process: &Process| secrets[usize::from(process.node.index)].public();
        for (process_index, process) in self.processes.iter().enumerate() {
            let is_addressed = match recipient {
                Recipient::One(key) => *key == get_key(process),
                Recipient::All(_) => process.node.index != sender.node.index,
            };
            if !is_addressed
                || sender.audience >> process.node.index & 1 == 0
                || rng.random_bool(self.loss_probability)
            {
                continue;
            }
            let mut bytes = envelope.encode();
            // The last liar alters its messages, which spoils signatures, certificates and blocks.
            if usize::from(sender.node.index) + 1 == secrets.len() / 3 && rng.random_bool(0.1) {
                let byte_index = rng.random_range(0..bytes.len());
                bytes[byte_index] ^= 1 << rng.random_range(0..8);
            }
            let delay = TICK * rng.random_range(1..=self.max_delay.div_duration_f64(TICK) as u32);
            let delivery = codec::decode(&bytes).map(|sent| (process_index, get_key(sender), sent));
            self.messages.entry(self.now + delay).or_default().extend(delivery);
        }
    }

    fn fetch_update(&mut self, process_index: usize, peer: &Public) {
        let peer_index = self.fixture.secrets.iter().position(|secret| secret.public() == *peer);
        let source = &self.processes[peer_index.unwrap()];
        if source.audience >> self.processes[process_index].node.index & 1 == 0 {
            return;
        }
        let (snapshot, end) =
            (source.node.replica.create_snapshot(), source.node.replica.get_position().height);
        let Process { node, wake_time, .. } = &mut self.processes[process_index];
        match snapshot.filter(|_| self.rng.random_bool(0.2)) {
            Some(snapshot) => {
                let roster = self.fixture.origin.record.roster.clone();
                node.replica.import_snapshot(snapshot, roster).unwrap();
                node.scan_shards();
            }
            None => {
                for height in node.replica.get_position().height + 1..=end {
                    // The peer may not have flushed its last block.
                    let Some(block) = self.blocks.get(&height) else { break };
                    node.replica.import_block(block.clone()).unwrap();
                }
            }
        }
        *wake_time = self.now;
        self.check_state(process_index);
    }

    fn check_block(&mut self, block: &Arc<CertifiedBlock>) {
        let header = block.block.header;
        if let Some(known) = self.blocks.get(&header.height) {
            return assert_eq!(known.block, block.block, "two blocks are final at one height");
        }
        // A correct clock is less than five ticks ahead.
        let max_time = START_TIME + self.now + TICK * 4;
        assert!(Duration::from_millis(header.time_ms) <= max_time, "time_ms is in the future");
        self.blocks.insert(header.height, block.clone());
    }

    fn check_state(&mut self, process_index: usize) {
        let node = &self.processes[process_index].node;
        if let Some(block) = self.blocks.get(&node.replica.get_position().height) {
            let state = node.read_state(|state| state.to_snapshot(block.certificate.clone()));
            let known = self.states.entry(state.header.height).or_insert_with(|| state.encode());
            assert!(*known == state.encode(), "equal heights have different states");
        }
    }

    /// Checks the rules from which safety follows, since a fork needs many coincidences.
    fn check_vote(&mut self, index: ValIndex, ballot: Ballot) {
        let (round, count) = (ballot.round, self.fixture.secrets.len());
        let history = self.histories.entry((index, ballot.parent_hash)).or_default();
        let (votes, hash) = match ballot.subject {
            Subject::RoundChange(_) => return,
            Subject::Prevote(hash) => (&mut history.prevotes, hash),
            Subject::Precommit(hash) => (&mut history.precommits, hash),
        };
        assert_eq!(*votes.entry(round).or_insert(hash), hash, "two votes in one round");
        let later_prevote = history.prevotes.range(round + 1..).next();
        assert_eq!(later_prevote, None, "a vote in a past round");
        // A leader's own vote is not sent, so a quorum shows as a third of the voters.
        let has_prevotes = |round| {
            let ballot = Ballot { round, subject: Subject::Prevote(hash), ..ballot };
            self.prevoters.get(&ballot).map_or(0, BTreeSet::len) >= count / 3
        };
        if ballot.subject == Subject::Precommit(hash) {
            return assert!(has_prevotes(round), "a precommit without prevotes");
        }
        if let Some((&lock_round, &lock)) = history.precommits.range(..round).next_back() {
            assert!(lock == hash || (lock_round..round).any(has_prevotes), "a lock is ignored");
        }
        self.prevoters.entry(ballot).or_default().insert(index);
    }
}

/// Returns the number of blocks during the faults, and the highest round.
fn run_schedule(fixture: &Fixture, seed: u64, uses_bls_keys: bool) -> (usize, Round) {
    let mut run = Run::new(fixture, seed, uses_bls_keys);
    run.run_tick(false);
    while run.now < FAULT_DURATION {
        if run.now > TICK * 2 {
            run.inject_faults();
        }
        run.run_tick(true);
    }
    let (block_count, count) = (run.blocks.len(), fixture.secrets.len());
    (run.loss_probability, run.max_delay) = (0.0, TICK);
    (run.processes[0].audience, run.processes[0].clock_offset) = (u64::MAX, Duration::ZERO);
    run.processes[count].audience = 0;
    let entry = create_entry(1, (START_TIME + run.now).as_secs() as u32, 0);
    for process in &mut run.processes {
        process.node.store_shard(entry);
        if process.is_liar && process.node.index > 0 && run.rng.random() {
            process.audience = 0;
        }
    }
    let is_closed = |run: &Run| {
        let head = run.blocks.values().next_back();
        head.is_some_and(|head| head.block.header.closed_end > entry.anchor_slot)
    };
    while !run.certified.contains(&entry) || !is_closed(&run) {
        assert!(run.now < FAULT_DURATION + MAX_RECOVERY_DURATION, "the ledger has not recovered");
        run.run_tick(false);
    }
    (block_count, run.max_round)
}

fn run_schedules(validator_count: ValIndex, seeds: std::ops::Range<u64>, uses_bls_keys: bool) {
    let fixture = Fixture::new(validator_count, 1 << 20);
    let (mut total_block_count, mut max_round) = (0, 0);
    for seed in seeds {
        println!("seed {seed}");
        let (block_count, round) = run_schedule(&fixture, seed, uses_bls_keys);
        (total_block_count, max_round) = (total_block_count + block_count, max_round.max(round));
    }
    println!("{validator_count} validators: {total_block_count} blocks, up to round {max_round}");
    assert!(total_block_count > 0 && max_round > 1, "the faults are too strong or too weak");
}

#[test]
fn six_replicas_agree_and_recover() {
    run_schedules(6, 0..30, false);
}

#[test]
fn nine_replicas_agree_and_recover() {
    run_schedules(9, 100..112, false);
}

#[test]
fn replicas_with_bls_keys_agree_and_recover() {
    run_schedules(6, 200..204, true);
}

#[test]
#[ignore = "takes minutes"]
fn replicas_agree_and_recover_in_many_schedules() {
    std::thread::scope(|scope| {
        scope.spawn(|| run_schedules(6, 1_000..1_400, false));
        scope.spawn(|| run_schedules(9, 2_000..2_200, false));
        scope.spawn(|| run_schedules(15, 3_000..3_060, false));
        scope.spawn(|| run_schedules(9, 4_000..4_030, true));
    });
}
