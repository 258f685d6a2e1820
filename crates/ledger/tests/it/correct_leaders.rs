//! What correct leaders put in blocks, on a network without delay or loss.

use std::{collections::VecDeque, ops::Range, time::Duration};

use coreguard_ledger::{
    Body, CertifiedBlock, Envelope, MAX_LISTED_ENTRIES, Message, Recipient, State, Status,
    VoterSignature,
};
use coreguard_protocol::{CoreIndex, Slot, ValIndex, codec::Encode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    fixture::{Fixture, SLOT_MS, create_block, create_entry, finalize_block},
    node::Node,
};

pub const START_SLOT: Slot = 100;
const TICK: Duration = Duration::from_millis(100);

pub struct Cluster {
    fixture: Fixture,
    pub nodes: Vec<Node>,
    pub now: Duration,
    /// The rate of the slewed clocks, relative to the raw clock.
    clock_rate: f64,
    /// The index of a node that has no network time.
    unconfirmed_index: Option<usize>,
}

impl Cluster {
    fn new(validator_count: ValIndex, retention_slots: Slot, uses_bls_keys: bool) -> Self {
        Self::from_fixture(Fixture::new(validator_count, retention_slots), uses_bls_keys)
    }

    pub fn from_fixture(mut fixture: Fixture, uses_bls_keys: bool) -> Self {
        let validator_count = fixture.network.parameters().validator_count;
        fixture.origin.retention_time_ms = u64::from(START_SLOT) * SLOT_MS;
        let nodes = (0..validator_count).map(|index| Node::new(&fixture, index, uses_bls_keys));
        let mut cluster = Self {
            nodes: nodes.collect(),
            fixture,
            now: Duration::ZERO,
            clock_rate: 1.0,
            unconfirmed_index: None,
        };
        for node in &mut cluster.nodes {
            node.replica.advance(&node.host);
            node.confirm_head();
        }
        cluster
    }

    pub fn store_shards(&mut self, core: CoreIndex, anchor_slot: Slot, numbers: Range<u32>) {
        for entry in numbers.map(|number| create_entry(core, anchor_slot, number)) {
            self.nodes.iter_mut().for_each(|node| node.store_shard(entry));
        }
    }

    pub fn get_slot(&self) -> Slot {
        START_SLOT + self.now.as_secs() as Slot
    }

    /// Finalizes the block of a faulty leader, which has no statements and invents a full list for core zero.
    fn finalize_faulty_block(&mut self) {
        self.now += Duration::from_secs(1);
        let block = self.nodes[0].read_state(|state| {
            let first_number = (state.header().height as u32) << 16;
            let numbers = (first_number..).take(state.get_core_list_limit());
            let entries = numbers.map(|number| create_entry(0, self.get_slot(), number)).collect();
            let body = Body { entries, ..Body::default() };
            let block = create_block(state, u64::from(self.get_slot()) * SLOT_MS, body);
            finalize_block(block, state.parameters().quorum() as ValIndex)
        });
        for node in &mut self.nodes {
            node.replica.import_block(block.clone()).unwrap();
            node.replica.take_effects();
        }
    }

    /// Runs until the next block is final. `alter_message` gets each message and its sender's index.
    pub fn finalize_block(
        &mut self,
        mut alter_message: impl FnMut(usize, &mut Message),
    ) -> CertifiedBlock {
        let (deadline, mut last) = (self.now + Duration::from_secs(10), None);
        while last.is_none() {
            self.now += TICK;
            assert!(self.now < deadline, "no block has become final");
            let time = self.now.mul_f64(self.clock_rate);
            let mut queue = VecDeque::<(usize, Option<(usize, Envelope)>)>::new();
            queue.extend((0..self.nodes.len()).map(|index| (index, None)));
            while let Some((index, delivery)) = queue.pop_front() {
                let (node, secrets) = (&mut self.nodes[index], &self.fixture.secrets);
                (node.host.monotonic_time, node.host.raw_time) = (time, self.now);
                node.host.network_time = (self.unconfirmed_index != Some(index))
                    .then_some(Duration::from_secs(START_SLOT.into()) + time);
                if let Some((sender, envelope)) = delivery {
                    node.replica.handle_message(&node.host, secrets[sender].public(), envelope);
                }
                node.replica.advance(&node.host);
                let mut effects = node.replica.take_effects();
                last = last.or(effects.blocks.pop());
                for (recipient, mut envelope) in effects.messages {
                    alter_message(index, &mut envelope.message);
                    let others = (0..secrets.len()).filter(|&other| match &recipient {
                        Recipient::One(key) => *key == secrets[other].public(),
                        Recipient::All(_) => other != index,
                    });
                    queue.extend(others.map(|other| (other, Some((index, envelope.clone())))));
                }
            }
        }
        CertifiedBlock::clone(&last.unwrap().block)
    }
}

#[test]
fn invalid_bls_vote_is_left_out_of_the_certificate() {
    let mut cluster = Cluster::new(15, 1 << 20, true);
    cluster.finalize_block(|_, _| {});
    let mut first_signature = None::<VoterSignature>;
    for liar_index in 0..15 {
        let mut is_altered = false;
        let block = cluster.finalize_block(|index, message| {
            if let (true, Message::Certificate(certificate)) = (is_altered, &message) {
                assert!(certificate.signatures.iterate_signers().all(|i| i != liar_index as u16));
            }
            if let Message::Vote(_, signature) = message {
                let stale = first_signature.get_or_insert_with(|| signature.clone());
                if index == liar_index && stale != signature {
                    (*signature, is_altered) = (stale.clone(), true);
                }
            }
        });
        let (ballot, signatures) = (block.certificate.ballot, block.certificate.signatures);
        assert_eq!((ballot.round, signatures.individual.len()), (0, 0));
        assert!(!is_altered || signatures.iterate_signers().all(|i| usize::from(i) != liar_index));
    }
}

/// A leader names each voter whose BLS signature has cost it pairing checks.
#[test]
fn invalid_bls_votes_are_checked_at_only_one_height() {
    let mut cluster = Cluster::new(15, 1 << 20, true);
    cluster.finalize_block(|_, _| {});
    let mut stale_signature = None;
    cluster.finalize_block(|_, message| {
        if let Message::Vote(_, signature) = message {
            stale_signature = Some(signature.clone());
        }
    });
    let mut check_counts = [0; 15];
    for _ in 0..20 {
        let block = cluster.finalize_block(|index, message| match message {
            Message::Vote(_, signature) if index < 4 => {
                *signature = stale_signature.clone().unwrap()
            }
            Message::Contribution(contribution) if index < 4 => {
                contribution.statement.common_signature = stale_signature.clone().unwrap();
            }
            Message::Suspects(indices) => {
                indices.iter().for_each(|&index| check_counts[usize::from(index)] += 1);
            }
            _ => {}
        });
        assert_eq!(block.certificate.ballot.round, 0);
    }
    // A liar that leads a height signs its own certificates validly, and is then checked again.
    let (liar_counts, other_counts) = check_counts.split_at(4);
    assert!(liar_counts.iter().all(|count| (1..=5).contains(count)), "{check_counts:?}");
    assert_eq!(other_counts, [0; 11]);
}

/// A contract cannot count an Ed25519 signature.
#[test]
fn voter_without_a_bls_key_is_left_out_of_the_precommits() {
    let mut cluster = Cluster::new(15, 1 << 20, true);
    let node = &mut cluster.nodes[0];
    *node = Node::new(&cluster.fixture, 0, false);
    node.replica.advance(&node.host);
    node.confirm_head();
    cluster.finalize_block(|_, _| {});
    for _ in 0..15 {
        assert_eq!(cluster.finalize_block(|_, _| {}).certificate.signatures.individual, []);
    }
}

#[test]
fn false_suspicion_halts_no_round() {
    let mut cluster = Cluster::new(15, 1 << 20, true);
    cluster.finalize_block(|_, _| {});
    let head = cluster.nodes[0].read_state(State::clone);
    for node in &mut cluster.nodes {
        for secret in &cluster.fixture.secrets {
            let message = Message::Suspects((0..100).collect());
            let envelope = Envelope { position: head.header().get_position(), message };
            node.replica.handle_message(&node.host, secret.public(), envelope);
        }
    }
    let start = cluster.now;
    (0..5).for_each(|_| assert_eq!(cluster.finalize_block(|_, _| {}).certificate.ballot.round, 0));
    assert!(cluster.now - start <= Duration::from_secs(7), "{:?}", cluster.now - start);
}

#[test]
fn flood_and_backlog_do_not_delay_a_new_report() {
    let mut cluster = Cluster::new(9, 1 << 20, false);
    cluster.store_shards(0, START_SLOT, 0..3 * MAX_LISTED_ENTRIES as u32);
    (0..3).for_each(|core| cluster.store_shards(core, 10, 0..2 * MAX_LISTED_ENTRIES as u32));
    cluster.finalize_block(|_, _| {});
    cluster.store_shards(2, START_SLOT, 0..1);
    let entry = create_entry(2, START_SLOT, 0);
    for expected in [Status::Pending, Status::Certified] {
        let entries = cluster.finalize_block(|_, _| {}).block.body.entries;
        assert_eq!(cluster.nodes[0].read_state(|state| state.get_status(&entry)), expected);
        assert!(entries.iter().filter(|entry| entry.anchor_slot == 10).count() >= 1_024);
    }
}

#[test]
fn report_that_only_some_voters_hold_is_forwarded_and_dropped() {
    let mut cluster = Cluster::new(9, 1 << 20, false);
    let anchor_slot = 10;
    // No leader holds the reports of the others.
    cluster
        .nodes
        .iter_mut()
        .for_each(|node| node.store_shard(create_entry(1, anchor_slot, node.index.into())));
    (0..4).for_each(|_| drop(cluster.finalize_block(|_, _| {})));
    let (closed_end, entry_count) =
        cluster.nodes[0].read_state(|state| (state.header().closed_end, state.count_entries()));
    assert!(closed_end > anchor_slot && entry_count == 0, "{closed_end} and {entry_count}");
}

#[test]
fn slewed_clocks_do_not_shorten_retention() {
    let mut cluster = Cluster::new(6, 240, false);
    cluster.clock_rate = 13.0 / 12.0;
    while cluster.finalize_block(|_, _| {}).block.header.retained_start <= START_SLOT {}
    let lifetime = cluster.fixture.network.parameters().get_expiry_slot(0);
    let elapsed = cluster.now.as_secs() as Slot;
    assert!((lifetime..lifetime + 8).contains(&elapsed), "{elapsed} s, not {lifetime} s");
}

/// Its blocks keep their parent's time, so the next leader's step spans two intervals.
#[test]
fn leader_without_the_time_does_not_prolong_retention() {
    let mut cluster = Cluster::new(6, 240, false);
    cluster.finalize_block(|_, _| {});
    cluster.unconfirmed_index = Some(0);
    while cluster.finalize_block(|_, _| {}).block.header.retained_start <= START_SLOT {}
    let lifetime = cluster.fixture.network.parameters().get_expiry_slot(0);
    let elapsed = cluster.now.as_secs() as Slot;
    assert!((lifetime..=lifetime + 2).contains(&elapsed), "{elapsed} s, not {lifetime} s");
}

#[test]
fn proposal_names_each_held_entry_by_about_four_bytes() {
    let mut cluster = Cluster::new(6, 1 << 20, true);
    cluster.finalize_block(|_, _| {});
    for (core, anchor_slot) in [(0, START_SLOT), (0, START_SLOT - 2), (1, START_SLOT - 1)] {
        cluster.store_shards(core, anchor_slot, 0..200);
    }
    let mut proposal_len = 0;
    let block = cluster.finalize_block(|_, message| match message {
        Message::Proposal(proposal) => proposal_len = proposal.encoded_size(),
        Message::GetEntries(..) | Message::GetBlock(_) => panic!("a voter lacks an entry"),
        _ => {}
    });
    assert_eq!(block.block.body.entries.len(), 600);
    assert!(proposal_len < 4 * 600 + 600, "the proposal has {proposal_len} bytes");
}

#[test]
fn invented_entries_neither_delay_a_held_one_nor_accumulate() {
    let (mut cluster, rng) = (Cluster::new(6, 1 << 20, false), &mut ChaCha8Rng::seed_from_u64(0));
    cluster.finalize_block(|_, _| {});
    let mut held_entries = VecDeque::new();
    for number in 0..90 {
        held_entries.push_back(create_entry(0, cluster.get_slot(), number));
        cluster.store_shards(0, cluster.get_slot(), number..number + 1);
        match rng.random_bool(0.3) {
            true => cluster.finalize_faulty_block(),
            false => drop(cluster.finalize_block(|_, _| {})),
        }
        cluster.nodes[0].read_state(|state| {
            held_entries.retain(|entry| {
                matches!(state.get_status(entry), Status::Unregistered | Status::Pending)
            });
            assert!(
                held_entries
                    .front()
                    .is_none_or(|oldest| oldest.anchor_slot + 15 > state.get_slot())
            );
            assert!(state.count_pending_entries() < 12 * state.get_core_list_limit());
        });
    }
}

#[test]
fn forwarded_entries_of_unsettled_slots_are_not_listed() {
    let mut cluster = Cluster::new(6, 1 << 20, false);
    for _ in 0..4 {
        let block = cluster.finalize_block(|_, message| {
            if let Message::Contribution(contribution) = message {
                contribution.entries = vec![create_entry(0, START_SLOT, 0)];
            }
        });
        assert_eq!(block.block.body.entries, []);
    }
}

#[test]
fn report_whose_shards_are_late_is_certified_without_a_further_delay() {
    let mut cluster = Cluster::new(6, 1 << 20, false);
    let entry = create_entry(0, START_SLOT, 0);
    cluster.finalize_block(|_, _| {});
    cluster.nodes[..4].iter_mut().for_each(|node| node.store_shard(entry));
    let mut listing_count = 0;
    while listing_count < 2 {
        listing_count += cluster.finalize_block(|_, _| {}).block.body.entries.len();
    }
    cluster.store_shards(0, START_SLOT, 0..1);
    (0..2).for_each(|_| drop(cluster.finalize_block(|_, _| {})));
    assert_eq!(cluster.nodes[0].read_state(|state| state.get_status(&entry)), Status::Certified);
}
