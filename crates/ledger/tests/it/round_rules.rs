//! One real replica, to which the test sends the messages of all other voters.

use std::{collections::BTreeSet, time::Duration};

use coreguard_ledger::{
    Ballot, Block, BlockError, Body, Certificate, CertifiedBlock, Claim, Contribution, Effects,
    Envelope, Message, Position, Proposal, Recipient, Round, SignedStatement, State, Statement,
    Subject, VoterSignature,
};
use coreguard_protocol::{Hash, Public, ValIndex};

use crate::{
    fixture::{Fixture, certify_ballot, create_block, create_entry, finalize_block},
    node::Node,
};

const OWN_INDEX: ValIndex = 5;
const QUORUM: ValIndex = 5;
const HEAD_TIME_MS: u64 = 100_000;

struct Script {
    fixture: Fixture,
    node: Node,
    head: State,
    /// Two valid blocks on `head`.
    blocks: [Block; 2],
}

fn get_hash(block: &Block) -> Hash {
    block.header.compute_hash()
}

fn list_votes(effects: &Effects) -> Vec<Subject> {
    let votes = effects.messages.iter().filter_map(|(_, envelope)| match envelope.message {
        Message::Vote(ballot, _) => Some(ballot.subject),
        _ => None,
    });
    votes.filter(|subject| !matches!(subject, Subject::RoundChange(_))).collect()
}

fn find_proposal(effects: Effects) -> Option<Proposal> {
    effects.messages.into_iter().find_map(|(_, envelope)| match envelope.message {
        Message::Proposal(proposal) => Some(*proposal),
        _ => None,
    })
}

impl Script {
    fn new() -> Self {
        let fixture = Fixture::new(6, 1 << 20);
        let mut node = Node::new(&fixture, OWN_INDEX, false);
        node.host.network_time = Some(Duration::from_millis(HEAD_TIME_MS + 1_000));
        node.replica.advance(&node.host);
        let body = Body { origin: Some(fixture.origin.clone()), ..Body::default() };
        let first = node.read_state(|state| create_block(state, HEAD_TIME_MS, body));
        node.replica.import_block(finalize_block(first, QUORUM)).unwrap();
        node.confirm_head();
        node.flush_effects();
        let head = node.read_state(State::clone);
        let blocks = [1, 2].map(|step| create_block(&head, HEAD_TIME_MS + step, Body::default()));
        Self { fixture, node, head, blocks }
    }

    fn create_certificate(&self, round: Round, subject: Subject) -> Certificate {
        certify_ballot(Ballot { parent_hash: self.head.hash(), round, subject }, QUORUM)
    }

    fn create_prevotes(&self, round: Round, block_index: usize) -> Certificate {
        self.create_certificate(round, Subject::Prevote(get_hash(&self.blocks[block_index])))
    }

    fn advance_time(&mut self, duration: Duration) -> Effects {
        self.node.host.monotonic_time += duration;
        self.node.replica.advance(&self.node.host);
        self.node.flush_effects()
    }

    fn send_envelope(&mut self, sender: ValIndex, position: Position, message: Message) -> Effects {
        let sender = self.fixture.secrets[usize::from(sender)].public();
        self.node.replica.handle_message(&self.node.host, sender, Envelope { position, message });
        self.advance_time(Duration::ZERO)
    }

    fn send_message(&mut self, sender: ValIndex, message: Message) -> Effects {
        self.send_envelope(sender, self.head.header().get_position(), message)
    }

    fn send_certificate(&mut self, sender: ValIndex, certificate: Certificate) -> Vec<Subject> {
        list_votes(&self.send_message(sender, Message::Certificate(certificate.into())))
    }

    fn create_proposal(
        &self,
        round: Round,
        block: &Block,
        prevotes: Option<Certificate>,
    ) -> Message {
        let round_certificate = Some(self.create_certificate(round, Subject::RoundChange(0)));
        let (block, justification) = (block.into(), prevotes);
        Message::Proposal(Proposal { round_certificate, block, justification }.into())
    }

    /// Returns whether the replica prevotes the proposal, which voter zero makes.
    fn propose_block(&mut self, round: Round, index: usize, prevotes: Option<Certificate>) -> bool {
        let proposal = self.create_proposal(round, &self.blocks[index], prevotes);
        let votes = list_votes(&self.send_message(0, proposal));
        assert!(votes.iter().all(|vote| *vote == Subject::Prevote(get_hash(&self.blocks[index]))));
        !votes.is_empty()
    }

    fn lock_block(&mut self, round: Round, block_index: usize) {
        assert!(self.propose_block(round, block_index, None));
        let votes = self.send_certificate(0, self.create_prevotes(round, block_index));
        assert_eq!(votes, [Subject::Precommit(get_hash(&self.blocks[block_index]))]);
    }

    fn restart_process(&mut self, has_checkpoint: bool) {
        if has_checkpoint {
            self.node.log = self.node.replica.create_checkpoint();
        }
        self.node.restart_process(&self.fixture);
        self.node.confirm_head();
    }

    /// Makes the replica the leader of `round`, and sends it the lock of each other voter. Returns
    /// the voters that it asks for a block.
    fn lead_round(&mut self, round: Round, locks: [Option<Certificate>; 5]) -> Vec<Public> {
        let mut asked_keys = Vec::new();
        self.send_certificate(0, self.create_certificate(round, Subject::RoundChange(OWN_INDEX)));
        for (index, lock) in (0..).zip(locks) {
            let contribution = self.create_contribution(index, round, lock);
            let effects = self.send_message(index, Message::Contribution(contribution.into()));
            asked_keys.extend(effects.messages.into_iter().filter_map(|sent| match sent {
                (Recipient::One(key), Envelope { message: Message::GetBlock(_), .. }) => Some(key),
                _ => None,
            }));
        }
        asked_keys
    }

    fn create_contribution(
        &self,
        index: ValIndex,
        round: Round,
        lock: Option<Certificate>,
    ) -> Contribution {
        let statement = Statement {
            claims: [].into_iter().collect(),
            lagging_cores: [false; 2].into_iter().collect(),
            sealed_end: 0,
            has_deleted: false,
        };
        let secret = &self.fixture.secrets[usize::from(index)];
        let statement = SignedStatement::new(statement, &self.head.hash(), secret, false);
        Contribution { round, statement, lock, entries: Vec::new(), key: None }
    }

    fn send_block(&mut self, sender: ValIndex, block_index: usize) -> Effects {
        self.send_message(sender, Message::Block(self.blocks[block_index].clone().into()))
    }
}

#[test]
fn voter_prevotes_once_per_round_across_restarts() {
    for has_checkpoint in [false, true] {
        let mut script = Script::new();
        assert!(script.propose_block(2, 0, None));
        assert!(!script.propose_block(2, 1, None));
        script.restart_process(has_checkpoint);
        assert!(!script.propose_block(1, 1, None));
        assert!(!script.propose_block(2, 1, None));
        assert!(script.propose_block(3, 1, None));
    }
}

#[test]
fn lock_yields_only_to_later_prevotes_across_restarts() {
    for has_checkpoint in [None, Some(false), Some(true)] {
        let mut script = Script::new();
        script.lock_block(2, 0);
        has_checkpoint.inspect(|&has_checkpoint| script.restart_process(has_checkpoint));
        assert!(!script.propose_block(3, 1, None));
        assert!(!script.propose_block(4, 1, Some(script.create_prevotes(1, 1))));
        assert!(script.propose_block(5, 0, None));
        assert!(script.propose_block(6, 1, Some(script.create_prevotes(3, 1))));
    }
}

#[test]
fn false_justification_does_not_unlock() {
    for case in 0..5 {
        let mut script = Script::new();
        script.lock_block(1, 0);
        let ballot = script.create_prevotes(2, 1).ballot;
        let justification = match case {
            0 => script.create_prevotes(2, 0),
            1 => script.create_prevotes(3, 1),
            2 => certify_ballot(ballot, QUORUM - 1),
            3 => certify_ballot(Ballot { parent_hash: [0; 32], ..ballot }, QUORUM),
            _ => Certificate { ballot, ..script.create_prevotes(1, 0) },
        };
        assert!(!script.propose_block(3, 1, Some(justification)), "case {case}");
    }
}

#[test]
fn precommit_needs_prevotes_of_its_round_and_block() {
    let mut script = Script::new();
    assert!(script.propose_block(2, 0, None));
    let prevotes = script.create_prevotes(2, 0);
    let mut repeated = certify_ballot(prevotes.ballot, QUORUM - 1);
    assert_eq!(script.send_certificate(1, repeated.clone()), []);
    repeated.signatures.individual.push(repeated.signatures.individual[0]);
    assert_eq!(script.send_certificate(2, repeated), []);
    assert_eq!(script.send_certificate(0, script.create_prevotes(1, 0)), []);
    assert_eq!(script.send_certificate(0, script.create_prevotes(2, 1)), []);
}

#[test]
fn voter_shows_its_lock_to_the_next_leader() {
    let mut script = Script::new();
    script.lock_block(1, 0);
    let certificate = script.create_certificate(2, Subject::RoundChange(1));
    let effects = script.send_message(1, Message::Certificate(certificate.into()));
    let lock = effects.messages.into_iter().find_map(|(_, envelope)| match envelope.message {
        Message::Contribution(contribution) => contribution.lock,
        _ => None,
    });
    assert_eq!(lock, Some(script.create_prevotes(1, 0)));
}

#[test]
fn only_the_named_leader_proposes() {
    let mut script = Script::new();
    let proposal = script.create_proposal(1, &script.blocks[0], None);
    assert_eq!(list_votes(&script.send_message(1, proposal.clone())), []);
    assert_eq!(list_votes(&script.send_message(0, proposal)).len(), 1);
}

#[test]
fn voter_signs_nothing_before_its_head_is_confirmed() {
    let mut script = Script::new();
    script.node.restart_process(&script.fixture);
    assert!(!script.propose_block(1, 0, None));
    script.node.confirm_head();
    assert_eq!(list_votes(&script.advance_time(Duration::ZERO)).len(), 1);
}

#[test]
fn future_time_delays_a_prevote_unless_a_quorum_has_prevoted() {
    let mut script = Script::new();
    script.node.host.network_time = Some(Duration::from_millis(HEAD_TIME_MS));
    assert!(!script.propose_block(1, 0, None));
    script.node.host.network_time = Some(Duration::from_millis(HEAD_TIME_MS + 1));
    assert_eq!(list_votes(&script.advance_time(Duration::ZERO)).len(), 1);
    assert!(!script.propose_block(2, 1, None));
    assert!(script.propose_block(3, 1, Some(script.create_prevotes(2, 1))));
}

#[test]
fn only_precommits_of_a_quorum_make_a_block_final() {
    let mut script = Script::new();
    let block = finalize_block(script.blocks[0].clone(), QUORUM);
    let mut forged = [script.create_prevotes(0, 0), block.certificate.clone()];
    forged[1].signatures.individual.pop();
    for certificate in forged {
        let forged = CertifiedBlock { certificate, block: block.block.clone() };
        assert_eq!(script.node.replica.import_block(forged.into()), Err(BlockError::Certificate));
    }
    assert_eq!(script.node.replica.import_block(block), Ok(()));
}

#[test]
fn leader_proposes_the_highest_lock() {
    let mut script = Script::new();
    let [low, high] = [script.create_prevotes(1, 0), script.create_prevotes(2, 1)];
    let forged = Certificate { ballot: Ballot { round: 3, ..low.ballot }, ..low.clone() };
    script.lead_round(4, [Some(low), Some(high.clone()), Some(forged), None, None]);
    assert_eq!(find_proposal(script.send_block(0, 0)), None);
    let proposal = find_proposal(script.send_block(1, 1)).unwrap();
    assert_eq!(
        (proposal.block.header, proposal.justification),
        (script.blocks[1].header, Some(high))
    );
}

/// Otherwise one liar could halt the ledger for ever, since the locked voters refuse a new block.
#[test]
fn leader_proposes_a_lower_lock_if_the_highest_one_is_withheld() {
    let mut script = Script::new();
    let [low, high] = [script.create_prevotes(1, 0), script.create_prevotes(2, 1)];
    script.lead_round(3, [Some(high), Some(low.clone()), None, None, None]);
    script.send_block(1, 0);
    let proposal = find_proposal(script.advance_time(Duration::from_secs(2))).unwrap();
    assert_eq!(
        (proposal.block.header, proposal.justification),
        (script.blocks[0].header, Some(low))
    );
}

#[test]
fn leader_checks_one_reply_of_each_voter_that_it_has_asked() {
    let mut script = Script::new();
    let lock = Some(script.create_prevotes(1, 0));
    script.lead_round(2, [lock.clone(), lock, None, None, None]);
    assert_eq!(find_proposal(script.send_block(2, 0)), None);
    script.send_block(0, 1);
    assert_eq!(find_proposal(script.send_block(0, 0)), None);
    assert!(find_proposal(script.send_block(1, 0)).is_some());
}

#[test]
fn leader_asks_a_random_part_of_the_holders_of_a_lock() {
    let mut asked_keys = BTreeSet::new();
    for timeout_count in 0..8 {
        let mut script = Script::new();
        // Each timeout advances the replica's random generator.
        (0..timeout_count).for_each(|_| drop(script.advance_time(Duration::from_secs(5))));
        let lock = Some(script.create_prevotes(0, 0));
        let keys = script.lead_round(1, std::array::from_fn(|_| lock.clone()));
        assert_eq!(keys.len(), 4);
        asked_keys.extend(keys);
    }
    assert_eq!(asked_keys.len(), 5);
}

#[test]
fn certificates_of_a_sender_of_an_invalid_one_are_not_checked_again() {
    let mut script = Script::new();
    let valid = script.create_certificate(1, Subject::RoundChange(0));
    let ballot = Ballot { round: 2, ..valid.ballot };
    script.send_certificate(1, Certificate { ballot, ..valid.clone() });
    script.send_certificate(1, valid.clone());
    assert_eq!(script.node.replica.get_round(), 0);
    // Before the first block, correct voters can have different parents.
    script.send_certificate(2, certify_ballot(Ballot { parent_hash: [0; 32], ..ballot }, QUORUM));
    script.send_certificate(2, valid);
    assert_eq!(script.node.replica.get_round(), 1);
}

#[test]
fn early_message_is_kept_only_if_it_is_short() {
    for (entry_count, is_kept) in [(0, true), (1 << 15, false)] {
        let mut script = Script::new();
        let next = finalize_block(script.blocks[0].clone(), QUORUM);
        script.head.commit(&script.head.apply_block(&next.block).unwrap());
        let mut block = create_block(&script.head, HEAD_TIME_MS + 1, Body::default());
        block.body.entries = (0..entry_count).map(|number| create_entry(0, 0, number)).collect();
        script.send_message(0, script.create_proposal(1, &block, None));
        script.node.replica.import_block(next).unwrap();
        script.advance_time(Duration::ZERO);
        assert_eq!(script.node.replica.get_round(), Round::from(is_kept));
    }
}

#[test]
fn voter_signs_only_a_common_statement_that_its_own_implies() {
    let is_signed = |sender, claim, sealed_end| {
        let mut script = Script::new();
        script.node.store_shard(create_entry(0, 50, 1));
        let body = Body { entries: vec![create_entry(1, 50, 0)], ..Body::default() };
        let block = finalize_block(create_block(&script.head, HEAD_TIME_MS, body), QUORUM);
        script.node.replica.import_block(block).unwrap();
        script.head = script.node.read_state(State::clone);
        script.send_certificate(0, script.create_certificate(1, Subject::RoundChange(0)));
        let statement = Statement {
            claims: [claim].into_iter().collect(),
            lagging_cores: [true, false].into_iter().collect(),
            sealed_end,
            has_deleted: false,
        };
        let effects = script.send_message(sender, Message::GetSignature(statement.into()));
        effects.messages.iter().any(|(_, reply)| matches!(reply.message, Message::Signature(_)))
    };
    assert!(is_signed(0, Claim::Denied, 50) && is_signed(0, Claim::Unknown, 0));
    assert!(!is_signed(0, Claim::Held, 50) && !is_signed(0, Claim::Denied, 51));
    assert!(!is_signed(1, Claim::Denied, 50));
}

#[test]
fn voter_seals_nothing_after_a_snapshot_until_it_has_scanned_its_store_again() {
    let (mut script, mut source) = (Script::new(), Script::new());
    source.node.replica.import_block(finalize_block(source.blocks[0].clone(), QUORUM)).unwrap();
    let snapshot = source.node.replica.create_snapshot().unwrap();
    let roster = script.fixture.origin.record.roster.clone();
    script.node.replica.import_snapshot(snapshot, roster).unwrap();
    let (head, mut holdings) =
        (script.node.read_state(State::clone), script.node.view.holdings.lock());
    // This scan has begun on the earlier head.
    holdings.finish_scan([], u32::MAX);
    for is_lagging in [true, false] {
        let statement = holdings.draft_statement(&head).complete(|_| None);
        assert!(statement.lagging_cores.iterate_values().eq([is_lagging; 2]));
        holdings.begin_scan(&head);
        holdings.finish_scan([], u32::MAX);
    }
}

#[test]
fn certificate_of_an_earlier_forger_is_checked_again_after_a_timeout() {
    let mut script = Script::new();
    let valid = script.create_certificate(1, Subject::RoundChange(0));
    script.send_certificate(1, certify_ballot(valid.ballot, QUORUM - 1));
    for expected_round in [0, 1] {
        script.send_certificate(1, valid.clone());
        assert_eq!(script.node.replica.get_round(), expected_round);
        script.advance_time(Duration::from_secs(10));
    }
}

/// Voters change the round as soon as they have a head whose next leader is down.
#[test]
fn round_changes_that_overtake_the_head_are_counted() {
    let mut script = Script::new();
    let next = finalize_block(script.blocks[0].clone(), QUORUM);
    script.head.commit(&script.head.apply_block(&next.block).unwrap());
    let Certificate { ballot, signatures } =
        script.create_certificate(1, Subject::RoundChange(OWN_INDEX));
    for (index, signature) in signatures.individual {
        script.send_message(index, Message::Vote(ballot, VoterSignature::Ed25519(signature)));
    }
    script.node.replica.import_block(next).unwrap();
    script.advance_time(Duration::ZERO);
    assert_eq!(script.node.replica.get_round(), 1);
}

#[test]
fn only_round_one_without_a_lock_does_not_wait_for_silent_voters() {
    for (round, has_lock, expected) in [(1, false, true), (1, true, false), (2, false, false)] {
        let mut script = Script::new();
        script
            .send_certificate(0, script.create_certificate(round, Subject::RoundChange(OWN_INDEX)));
        let mut messages = Vec::new();
        for index in 0..QUORUM - 1 {
            let lock = has_lock.then(|| script.create_prevotes(0, 0));
            let contribution = script.create_contribution(index, round, lock);
            messages =
                script.send_message(index, Message::Contribution(contribution.into())).messages;
        }
        messages.extend(script.advance_time(Duration::from_millis(300)).messages);
        let has_proceeded = messages.iter().any(|(_, envelope)| {
            matches!(envelope.message, Message::Proposal(_) | Message::GetBlock(_))
        });
        assert_eq!(has_proceeded, expected, "round {round}, has_lock {has_lock}");
    }
}

/// Voter zero lacks the shard, or claims it with an invalid signature, so the slow voter decides.
#[test]
fn leader_waits_longer_for_a_deciding_statement_with_each_listing() {
    let is_waiting = |listing_count, first_claim, delay_ms| {
        let (mut script, entry) = (Script::new(), create_entry(0, 100, 0));
        script.node.store_shard(entry);
        for _ in 0..listing_count {
            let body = Body { entries: vec![entry], ..Body::default() };
            let block = finalize_block(create_block(&script.head, HEAD_TIME_MS, body), QUORUM);
            script.node.replica.import_block(block).unwrap();
            script.head = script.node.read_state(State::clone);
        }
        script.send_certificate(0, script.create_certificate(1, Subject::RoundChange(OWN_INDEX)));
        for index in 0..QUORUM - 1 {
            let mut contribution = script.create_contribution(index, 1, None);
            let claims = [if index == 0 { first_claim } else { Claim::Held }].into_iter().collect();
            let statement = Statement { claims, ..contribution.statement.statement };
            let secret = &script.fixture.secrets[usize::from(index.max(1))];
            contribution.statement =
                SignedStatement::new(statement, &script.head.hash(), secret, false);
            script.send_message(index, Message::Contribution(contribution.into()));
        }
        let has_waited =
            find_proposal(script.advance_time(Duration::from_millis(delay_ms))).is_none();
        has_waited && find_proposal(script.advance_time(Duration::from_secs(1))).is_some()
    };
    assert!(!is_waiting(1, Claim::Unknown, 600));
    assert!(is_waiting(2, Claim::Unknown, 600));
    assert!(!is_waiting(2, Claim::Unknown, 1_200));
    assert!(is_waiting(3, Claim::Unknown, 1_200));
    assert!(is_waiting(5, Claim::Held, 2_000));
    assert!(!is_waiting(5, Claim::Unknown, 2_400));
}
