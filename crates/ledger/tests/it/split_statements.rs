//! One real leader among 1,023 voters, to which colluding guarantors have sent different reports.

use std::time::Duration;

use coreguard_ledger::{
    Ballot, Body, Claim, Contribution, Entry, Envelope, Height, Message, SignedStatement, State,
    Statement, Status, Subject,
};
use coreguard_protocol::ValIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    fixture::{Fixture, certify_ballot, create_block, create_entry, finalize_block},
    node::Node,
};

const QUORUM: ValIndex = 683;
const FLOODED_CORE_COUNT: u16 = 8;

/// Makes `node` lead a round, and finalizes its proposal. Each report of a flooded core has reached a
/// random quarter of the voters, and each other report has reached all.
fn lead_round(fixture: &Fixture, node: &mut Node, rng: &mut ChaCha8Rng) {
    let head = node.read_state(State::clone);
    let send_message = |node: &mut Node, index: usize, message| {
        let envelope = Envelope { position: head.header().get_position(), message };
        node.replica.handle_message(&node.host, fixture.secrets[index].public(), envelope);
    };
    let ballot = Ballot { parent_hash: head.hash(), round: 1, subject: Subject::RoundChange(0) };
    send_message(node, 1, Message::Certificate(certify_ballot(ballot, QUORUM).into()));
    for (index, secret) in fixture.secrets.iter().enumerate().skip(1) {
        let draw_claim = |entry: &Entry| {
            let is_held = entry.core >= FLOODED_CORE_COUNT || rng.random_bool(0.25);
            if is_held { Claim::Held } else { Claim::Denied }
        };
        let statement = Statement {
            claims: head.get_listed_entries().iter().map(draw_claim).collect(),
            lagging_cores: (0..head.parameters().core_count()).map(|_| false).collect(),
            sealed_end: 0,
        };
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
    let hash = take_messages(node).find_map(|message| match message {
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
    node.replica.import_block(block).unwrap();
}

/// Returns a leader whose head at `height` lists a flood and the returned entry.
fn create_leader(fixture: &Fixture, height: Height) -> (Node, Entry) {
    let mut node = Node::new(fixture, 0, false);
    node.replica.advance(&node.host);
    let entry = create_entry(FLOODED_CORE_COUNT, 100, 0);
    let flood = (0..FLOODED_CORE_COUNT).flat_map(|core| (0..64).map(move |n| (core, n)));
    let entries = flood.map(|(core, number)| create_entry(core, 100, number)).chain([entry]);
    for block_height in 1..=height {
        let origin = (block_height == 1).then(|| fixture.origin.clone());
        let entries = entries.clone().filter(|_| block_height == height).collect();
        let body = Body { origin, entries, ..Body::default() };
        let block = node.read_state(|state| create_block(state, 200_000, body));
        node.replica.import_block(finalize_block(block, QUORUM)).unwrap();
    }
    node.confirm_head();
    (node, entry)
}

#[test]
fn every_second_block_lists_new_reports_although_statements_exceed_it() {
    let fixture = Fixture::new(1_023, 1 << 20);
    let ((mut node, _), entry) = (create_leader(&fixture, 2), create_entry(100, 200, 0));
    node.store_shard(entry);
    lead_round(&fixture, &mut node, &mut ChaCha8Rng::seed_from_u64(0));
    assert_eq!(node.read_state(|state| state.get_status(&entry)), Status::Pending);
}

#[test]
fn entries_are_decided_although_a_quorum_of_statements_exceeds_a_block() {
    let (fixture, rng) = (Fixture::new(1_023, 1 << 20), &mut ChaCha8Rng::seed_from_u64(0));
    let (mut node, entry) = create_leader(&fixture, 1);
    lead_round(&fixture, &mut node, rng);
    assert_eq!(node.read_state(|state| state.get_status(&entry)), Status::Pending);
    lead_round(&fixture, &mut node, rng);
    let head = node.read_state(State::clone);
    assert_eq!(head.get_status(&entry), Status::Closed);
    assert_eq!(head.get_core_summary(entry.core).event_count, 1);
    assert!(head.count_pending_entries() <= 512 - 64 && head.header().closed_end > 100);
}
