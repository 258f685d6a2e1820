//! One real leader among 1,023 voters, which hold different shards.

use std::{ops::Range, time::Duration};

use coreguard_ledger::{
    Ballot, Block, Body, Claim, Contribution, Entry, Envelope, Height, Message, SignedStatement,
    State, StateLimits, Statement, Status, Subject,
};
use coreguard_protocol::{ValIndex, codec::Encode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    fixture::{Fixture, certify_ballot, create_block, create_entry, finalize_block},
    node::Node,
};

const QUORUM: ValIndex = 683;
const FLOODED_CORE_COUNT: u16 = 8;
const LATE_CORES: Range<u16> = 200..260;
/// Exactly a quorum holds its reports.
const BARE_QUORUM_CORE: u16 = 300;

/// Makes `node` lead a round, and finalizes its proposal. Each report of a flooded core has reached a
/// random quarter of the voters, each one of `LATE_CORES` 95%, and most others all. The first
/// `silent_count` voters do not sign a common statement.
fn lead_round(
    fixture: &Fixture,
    node: &mut Node,
    rng: &mut ChaCha8Rng,
    silent_count: usize,
) -> Block {
    lead_round_with(fixture, node, silent_count, |index, entry| match entry.core {
        ..FLOODED_CORE_COUNT => rng.random_bool(0.25),
        BARE_QUORUM_CORE => index <= QUORUM.into(),
        core => !LATE_CORES.contains(&core) || rng.random_bool(0.95),
    })
}

/// As [`lead_round`]. `is_held` gets a voter's index and a listed entry.
fn lead_round_with(
    fixture: &Fixture,
    node: &mut Node,
    silent_count: usize,
    mut is_held: impl FnMut(usize, &Entry) -> bool,
) -> Block {
    let head = node.read_state(State::clone);
    let send_message = |node: &mut Node, index: usize, message| {
        let envelope = Envelope { position: head.header().get_position(), message };
        node.replica.handle_message(&node.host, fixture.secrets[index].public(), envelope);
    };
    let ballot = Ballot { parent_hash: head.hash(), round: 1, subject: Subject::RoundChange(0) };
    send_message(node, 1, Message::Certificate(certify_ballot(ballot, QUORUM).into()));
    let mut statements = Vec::new();
    for (index, secret) in fixture.secrets.iter().enumerate().skip(1) {
        let draw_claim =
            |entry: &Entry| if is_held(index, entry) { Claim::Held } else { Claim::Denied };
        let statement = Statement {
            claims: head.get_listed_entries().iter().map(draw_claim).collect(),
            lagging_cores: (0..head.parameters().core_count()).map(|_| false).collect(),
            sealed_end: 0,
            has_deleted: false,
        };
        statements.push((index, statement.clone()));
        let statement = SignedStatement::new(statement, &head.hash(), secret, false);
        let contribution =
            Contribution { round: 1, statement, lock: None, entries: Vec::new(), key: None };
        send_message(node, index, Message::Contribution(contribution.into()));
    }
    node.host.monotonic_time += Duration::from_secs(2);
    let take_messages = |node: &mut Node| {
        node.replica.advance(&node.host);
        node.replica.take_effects().messages.into_iter().map(|(_, envelope)| envelope.message)
    };
    let mut messages = Vec::from_iter(take_messages(node));
    if let Some(Message::GetSignature(common)) = messages.last() {
        for (index, statement) in statements.into_iter().skip(silent_count) {
            if statement.implies(common, &head) {
                let secret = &fixture.secrets[index];
                let signed = SignedStatement::new(*common.clone(), &head.hash(), secret, false);
                send_message(node, index, Message::Signature(signed.common_signature));
            }
        }
        node.host.monotonic_time += Duration::from_secs(1);
        messages = Vec::from_iter(take_messages(node));
    }
    let hash = messages.into_iter().find_map(|message| match message {
        Message::Proposal(proposal) => Some(proposal.block.header.compute_hash()),
        _ => None,
    });
    send_message(node, 1, Message::GetBlock(hash.unwrap()));
    let block = take_messages(node).find_map(|message| match message {
        Message::Block(block) => Some(finalize_block(*block, QUORUM)),
        _ => None,
    });
    let block = block.unwrap();
    head.apply_block(&block.block).unwrap();
    node.replica.import_block(block.clone()).unwrap();
    block.block.clone()
}

/// Returns a leader whose head at `height` lists a flood and the returned entry.
fn create_leader(fixture: &Fixture, height: Height) -> (Node, Entry) {
    let entry = create_entry(FLOODED_CORE_COUNT, 100, 0);
    let flood = (0..FLOODED_CORE_COUNT).flat_map(|core| (0..64).map(move |n| (core, n)));
    let entries = flood.map(|(core, number)| create_entry(core, 100, number)).chain([entry]);
    (create_listing_leader(fixture, height, entries), entry)
}

fn create_listing_leader(
    fixture: &Fixture,
    height: Height,
    entries: impl Iterator<Item = Entry> + Clone,
) -> Node {
    let mut node = Node::new(fixture, 0, false);
    node.replica.advance(&node.host);
    for block_height in 1..=height {
        let origin = (block_height == 1).then(|| fixture.origin.clone());
        let entries = entries.clone().filter(|_| block_height == height).collect();
        let body = Body { origin, entries, ..Body::default() };
        let block = node.read_state(|state| create_block(state, 200_000, body));
        node.replica.import_block(finalize_block(block, QUORUM)).unwrap();
    }
    node.confirm_head();
    node
}

#[test]
fn every_second_block_lists_new_reports_although_statements_exceed_it() {
    let fixture = Fixture::new(1_023, 1 << 20);
    let ((mut node, _), entry) = (create_leader(&fixture, 2), create_entry(100, 200, 0));
    node.store_shard(entry);
    lead_round(&fixture, &mut node, &mut ChaCha8Rng::seed_from_u64(0), 1_023);
    assert_eq!(node.read_state(|state| state.get_status(&entry)), Status::Pending);
}

#[test]
fn entries_are_decided_although_a_quorum_of_statements_exceeds_a_block() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut node, entry) = create_leader(&fixture, 1);
    lead_round(&fixture, &mut node, rng, 1_023);
    assert_eq!(node.read_state(|state| state.get_status(&entry)), Status::Pending);
    lead_round(&fixture, &mut node, rng, 1_023);
    let head = node.read_state(State::clone);
    assert_eq!(head.get_status(&entry), Status::Closed);
    assert_eq!(head.get_core_summary(entry.core).event_count, 1);
    assert!(head.count_pending_entries() <= 512 - 64 && head.header().closed_end > 100);
}

#[test]
fn flood_to_different_voters_delays_no_other_core() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut node, mut listed_entry) = create_leader(&fixture, 1);
    for number in 1..=4 {
        let new_entry = create_entry(100, 200, number);
        node.store_shard(new_entry);
        let old_count = node.read_state(State::count_pending_entries);
        let statements = lead_round(&fixture, &mut node, rng, 2).body.statements;
        let head = node.read_state(State::clone);
        assert!(statements.len() <= 2 && statements[0].statement.encoded_size() < 64);
        assert!(matches!(head.get_status(&listed_entry), Status::Certified | Status::Closed));
        assert_eq!(head.get_status(&new_entry), Status::Pending);
        assert!(head.count_pending_entries() <= old_count && head.header().closed_end > 100);
        listed_entry = new_entry;
    }
    assert!(node.read_state(State::count_pending_entries) <= 512 - 2);
}

#[test]
fn late_shards_of_many_cores_delay_only_their_own_entries_and_by_one_block() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let create_entries = |cores: Range<u16>| cores.map(|core| create_entry(core, 200, 0));
    let count_certified = |node: &Node, cores| {
        let statuses = create_entries(cores).map(|entry| node.read_state(|s| s.get_status(&entry)));
        statuses.filter(|&status| status == Status::Certified).count()
    };
    let mut node = create_listing_leader(&fixture, 1, create_entries(100..LATE_CORES.end));
    node.store_shard(create_entry(99, 200, 0));
    assert_eq!(lead_round(&fixture, &mut node, rng, 2).body.statements.len(), 1);
    assert_eq!(count_certified(&node, 100..200), 100);
    lead_round(&fixture, &mut node, rng, 2);
    assert_eq!(count_certified(&node, LATE_CORES), LATE_CORES.len());
}

/// That is the state of the last packages before a third of the validators return or lose their disks.
#[test]
fn entry_with_a_bare_quorum_of_holders_is_certified_although_statements_differ() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let entry = create_entry(BARE_QUORUM_CORE, 200, 0);
    let mut node = create_listing_leader(&fixture, 1, [].into_iter());
    node.store_shard(entry);
    for number in 0..10 {
        for late_number in 64 * number..64 * (number + 1) {
            node.store_shard(create_entry(LATE_CORES.start, 200, late_number));
        }
        lead_round(&fixture, &mut node, rng, 2);
        if node.read_state(|state| state.get_status(&entry)) == Status::Certified {
            return;
        }
    }
    panic!("the entry is still pending");
}

/// A quarter of the voters have just returned, and one report in a hundred needs their statements.
#[test]
fn few_reports_with_scattered_holders_do_not_inflate_the_proposal() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let entries = (0..1_360).map(|number| create_entry((number / 4) as u16, 200, number));
    let mut node = create_listing_leader(&fixture, 1, entries.clone());
    let block = lead_round_with(&fixture, &mut node, 2, |index, entry| {
        let is_scattered = entry.core % 25 == 0 && entry.report_hash[0] % 4 == 0;
        rng.random_bool(if is_scattered {
            0.72
        } else if index < 760 {
            0.999
        } else {
            0.9
        })
    });
    let statements_len = block.body.statements.encoded_size();
    let is_certified =
        |entry: &Entry| node.read_state(|state| state.get_status(entry)) == Status::Certified;
    let certified_count = entries.filter(is_certified).count();
    assert!(statements_len < 100_000, "the statements have {statements_len} bytes");
    assert!(certified_count > 1_300, "{certified_count} entries are certified");
}

/// Faulty leaders can fill the list with entries of other cores, so that equal shares drop too few.
#[test]
fn core_that_nears_its_capacity_gets_its_whole_limit_of_pending_entries() {
    let limits = StateLimits { max_undecided_count: 341 * 200, ..StateLimits::default() };
    let fixture = Fixture { limits, ..Fixture::new(1_023, 1 << 20) };
    let mut node = create_listing_leader(&fixture, 1, std::iter::empty());
    for first_number in [0, 64, 128] {
        let entries = (0..341).flat_map(|core| {
            let numbers = (first_number..).take(if core == 0 { 64 } else { 11 });
            numbers.map(move |number| create_entry(core, 100, number))
        });
        let body = Body { entries: entries.collect(), ..Body::default() };
        let block = node.read_state(|state| create_block(state, 200_000, body));
        node.replica.import_block(finalize_block(block, QUORUM)).unwrap();
    }
    let block = lead_round_with(&fixture, &mut node, 0, |_, _| false);
    assert_eq!(block.body.entries.iter().filter(|entry| entry.core == 0).count(), 64);
}
