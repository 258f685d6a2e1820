//! A voter's part in the rounds of one height.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_protocol::{Hash, Public, ValIndex};
use rand::Rng;

use super::{
    Record,
    candidate::{Assembly, Candidate},
    context::Context,
    leader::Leader,
    locks::LockRules,
    timing::{self, CANDIDATE_COUNT, select_leader},
};
use crate::{
    Ballot, Certificate, CertifiedBlock, Contribution, Message, Proposal, Round, SignedStatement,
    Statement, Subject, Transition, VoterSignature, collector::SignatureCollector,
    listing::interleave, message::MAX_FORWARDED_ENTRIES,
};

/// A block that has become final.
pub struct Decision {
    pub block: Arc<CertifiedBlock>,
    pub transition: Transition,
}

/// The first proposal of the current round.
struct CurrentProposal {
    leader: Public,
    justified_round: Option<Round>,
    assembly: Assembly,
}

/// What a voter forgets when it enters another round.
#[derive(Default)]
struct RoundState {
    /// The round changes that began it, after round zero.
    certificate: Option<Certificate>,
    /// When the voter sends its next round change.
    deadline: Duration,
    /// The candidate for the next round that gets it.
    attempt: u32,
    /// When the voter sent its first round change.
    timeout_time: Option<Duration>,
    /// When it began to wait for the leader's next step, and the longest of its earlier waits.
    step_start: Duration,
    max_step_time: Duration,
    has_contributed: bool,
    has_signed_common: bool,
    proposal: Option<CurrentProposal>,
    /// A quorum's prevotes.
    prevotes: Option<Certificate>,
    leader: Option<Leader>,
    /// The round changes that name this validator for the next round.
    round_changes: SignatureCollector,
    /// Who has been sent entries, or a whole block. Each gets both once.
    served_peers: BTreeSet<(Public, bool)>,
}

pub struct Voter {
    /// The monotonic time at which the block should be proposed.
    due_time: Duration,
    rules: LockRules,
    /// The last block that was precommitted, with its prevotes.
    lock: Option<Arc<CertifiedBlock>>,
    round: RoundState,
    statement: Option<SignedStatement>,
    decision: Option<Decision>,
}

impl Voter {
    /// Starts the height, and obeys the votes that an earlier process has logged.
    pub fn new(context: &mut Context, logged_votes: impl Iterator<Item = Record>) -> Self {
        let network_time = context.host.get_network_time();
        let head_time = Duration::from_millis(context.state.header().time_ms);
        // The next step starts at the head's time, so a later sample would hide a part of it.
        let sample = network_time.map(|time| (context.host.get_raw_time(), time));
        context.outbox.clock_sample =
            context.outbox.clock_sample.filter(|&(_, time)| time >= head_time).or(sample);
        let mut voter = Self {
            due_time: context.now + timing::get_block_delay(context.state, network_time),
            rules: LockRules::new(),
            lock: None,
            round: RoundState::default(),
            statement: None,
            decision: None,
        };
        for record in logged_votes {
            match record {
                Record::Round(certificate) => {
                    voter.rules.enter_round(certificate.ballot.round);
                    voter.round.certificate = Some(*certificate);
                }
                Record::Prevote => voter.rules.restore_prevote(),
                Record::Lock(lock) => {
                    voter.rules.restore_lock(
                        lock.certificate.ballot.round,
                        lock.block.header.compute_hash(),
                    );
                    voter.lock = Some(lock);
                }
                Record::Origin(_)
                | Record::Snapshot(_)
                | Record::Authority(_)
                | Record::Final(_)
                | Record::Events(_) => {}
            }
        }
        if context.own_index.is_some() {
            let indices = timing::list_probed_voters(context.state, |i| context.is_reachable(i));
            let keys = indices.into_iter().map(|index| context.state.voters().get_validator(index));
            context.outbox.effects.probed_peers.extend(keys);
        }
        voter.start_round(context);
        voter
    }

    pub fn get_round(&self) -> Round {
        self.round.certificate.as_ref().map_or(0, |certificate| certificate.ballot.round)
    }

    /// Returns the records from which [`Self::new`] restores the round, the step and the lock.
    pub fn list_records(&self) -> Vec<Record> {
        let round =
            self.round.certificate.clone().map(|certificate| Record::Round(certificate.into()));
        let prevote = self.rules.has_prevoted().then_some(Record::Prevote);
        round.into_iter().chain(prevote).chain(self.lock.clone().map(Record::Lock)).collect()
    }

    pub fn take_decision(&mut self) -> Option<Decision> {
        self.decision.take()
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: Public, message: Message) {
        let index = context.state.voters().find_index(&sender);
        let has_state = !matches!(message, Message::StatelessContribution(_));
        match (message, index) {
            (Message::Status(round), _) => self.compare_rounds(context, sender, round),
            (_, None) => {}
            (
                Message::Contribution(contribution) | Message::StatelessContribution(contribution),
                Some(index),
            ) => {
                if let Some(leader) = &mut self.round.leader {
                    leader.add_contribution(context, index, *contribution, has_state);
                }
            }
            (Message::Proposal(proposal), Some(index)) => {
                self.handle_proposal(context, index, *proposal)
            }
            (Message::Vote(ballot, signature), Some(index)) => {
                self.handle_vote(context, index, ballot, signature);
            }
            (Message::Certificate(certificate), _) => {
                self.handle_certificate(context, sender, *certificate)
            }
            (Message::GetSignature(statement), Some(index)) => {
                if index == self.get_leader_index(context) {
                    self.sign_common_statement(context, sender, &statement);
                }
            }
            (Message::Signature(signature), Some(index)) => {
                if let Some(leader) = &mut self.round.leader {
                    leader.add_signature(context, index, signature);
                }
            }
            (Message::Suspects(indices), Some(index)) => {
                if index == self.get_leader_index(context) {
                    context.add_suspects(&indices);
                }
            }
            (Message::GetEntries(hash, indices), _) => {
                self.serve_block(context, sender, hash, Some(indices))
            }
            (Message::GetBlock(hash), _) => self.serve_block(context, sender, hash, None),
            (Message::Entries(hash, entries), _) => {
                if let Some(proposal) =
                    self.round.proposal.as_mut().filter(|proposal| proposal.leader == sender)
                {
                    proposal.assembly.add_entries(context, sender, hash, entries);
                }
            }
            (Message::Block(block), Some(index)) => {
                match (&mut self.round.proposal, &mut self.round.leader) {
                    (Some(proposal), _) if proposal.leader == sender => {
                        proposal.assembly.add_block(context, *block)
                    }
                    (_, Some(leader)) => leader.add_locked_block(context, index, *block),
                    _ => {}
                }
            }
        }
    }

    /// Takes every step that is due, and returns the monotonic time of the next one.
    pub fn advance(&mut self, context: &mut Context) -> Duration {
        let may_sign = context.may_sign();
        if may_sign && !std::mem::replace(&mut self.round.has_contributed, true) {
            self.send_contribution(context);
        }
        let leader_time = self.advance_leader(context);
        let vote_time = if may_sign { self.cast_votes(context) } else { None };
        self.lead_next_round(context);
        if context.now >= self.round.deadline {
            self.handle_timeout(context, may_sign);
        }
        let candidate_time = self.round.round_changes.get_deadline(context.now);
        [leader_time, vote_time, candidate_time]
            .into_iter()
            .flatten()
            .fold(self.round.deadline, Duration::min)
    }

    fn get_leader_index(&self, context: &Context) -> ValIndex {
        match self.round.certificate.as_ref().map(|certificate| certificate.ballot.subject) {
            Some(Subject::RoundChange(index)) => index,
            _ => select_leader(context.state, 0, 0),
        }
    }

    fn start_round(&mut self, context: &Context) {
        let (index, round) = (self.get_leader_index(context), self.get_round());
        if context.own_index == Some(index) && !self.rules.has_prevoted() {
            self.round.leader =
                Some(Leader::new(context, self.round.certificate.clone(), self.due_time));
        }
        self.round.deadline = match !context.is_reachable(index) && context.own_index.is_some() {
            true => context.now,
            false => {
                timing::get_proposal_deadline(context.state, round, context.now, self.due_time)
                    + context.outbox.backoff.extra_time
            }
        };
        self.round.step_start = context.now.max(self.due_time);
    }

    fn get_step_deadline(&self, context: &Context) -> Duration {
        let timeout = timing::get_round_timeout(context.state, self.get_round());
        context.now + timeout + context.outbox.backoff.extra_time
    }

    /// Notes a step of the leader.
    fn extend_deadline(&mut self, context: &Context) {
        let step_start = std::mem::replace(&mut self.round.step_start, context.now);
        self.round.max_step_time =
            self.round.max_step_time.max(context.now.saturating_sub(step_start));
        self.round.deadline = self.get_step_deadline(context);
    }

    fn send_contribution(&mut self, context: &mut Context) {
        let (state, has_listed_key) = (context.state, context.has_listed_key());
        let statement = self.statement.get_or_insert_with(|| {
            let draft = context.view.holdings.lock().draft_statement(state);
            let mut statement = draft.complete(|entry| context.host.find_shard(entry));
            if !context.host.can_store_events() {
                statement = statement.to_abstention();
            }
            SignedStatement::new(statement, &state.hash(), &context.identity.secret, has_listed_key)
        });
        let holdings = context.view.holdings.lock();
        let lagging_cores = (0..).zip(statement.statement.lagging_cores.iterate_values());
        let queues = lagging_cores.filter(|(_, is_lagging)| *is_lagging).map(|(core, _)| {
            holdings.iterate_unsealing(state, core).take(MAX_FORWARDED_ENTRIES).collect::<Vec<_>>()
        });
        let mut queues = Vec::from_iter(queues);
        drop(holdings);
        // With more lagging cores than entries, each must still get its turn.
        let start = context.outbox.rng.random_range(0..=queues.len());
        queues.rotate_left(start);
        let contribution = Contribution {
            statement: statement.clone(),
            round: self.get_round(),
            lock: self.lock.as_ref().map(|lock| lock.certificate.clone()),
            entries: interleave(&queues).take(MAX_FORWARDED_ENTRIES).collect(),
            key: context.identity.announcement.clone().filter(|_| !has_listed_key),
        };
        context.send_to_voter(
            self.get_leader_index(context),
            Message::Contribution(contribution.into()),
        );
    }

    fn sign_common_statement(&mut self, context: &mut Context, leader: Public, common: &Statement) {
        if std::mem::replace(&mut self.round.has_signed_common, true) {
            return;
        }
        // The leader may ask before the block is due.
        self.round.deadline = self.round.deadline.max(self.get_step_deadline(context));
        if self.statement.as_ref().is_some_and(|own| own.statement.implies(common, context.state)) {
            let payload = common.to_payload(&context.state.hash());
            let signature = context.identity.secret.sign(&payload, context.has_listed_key());
            context.send_message(leader, Message::Signature(signature));
        }
    }

    fn advance_leader(&mut self, context: &mut Context) -> Option<Duration> {
        let leader = self.round.leader.as_mut()?;
        let next_time = leader.advance(context);
        if self.round.proposal.is_none()
            && let Some((candidate, justified_round)) = leader.get_proposal()
        {
            let (leader, assembly) = (context.identity.secret.public(), Assembly::Valid(candidate));
            self.round.proposal = Some(CurrentProposal { leader, justified_round, assembly });
            self.extend_deadline(context);
        }
        next_time
    }

    fn handle_proposal(&mut self, context: &mut Context, index: ValIndex, proposal: Proposal) {
        let Proposal { round_certificate, block, justification } = proposal;
        let (leader, hash) =
            (context.state.voters().get_validator(index), block.header.compute_hash());
        let round = round_certificate.as_ref().map_or(0, |certificate| certificate.ballot.round);
        if round < self.get_round() || round == self.get_round() && self.round.proposal.is_some() {
            return;
        }
        // Several candidates can get a quorum for one round. The first proposal of any of them counts.
        let is_leader = round_certificate.as_ref().map_or(
            index == select_leader(context.state, 0, 0),
            |certificate| {
                certificate.ballot.subject == Subject::RoundChange(index)
                    && (self
                        .round
                        .certificate
                        .as_ref()
                        .is_some_and(|known| known.ballot == certificate.ballot)
                        || context.verify_certificate(leader, certificate))
            },
        );
        let is_justified = |certificate: &Certificate| {
            let Ballot { round: justified_round, subject, .. } = certificate.ballot;
            justified_round < round
                && subject == Subject::Prevote(hash)
                && context.verify_certificate(leader, certificate)
        };
        if !is_leader || !justification.as_ref().is_none_or(is_justified) {
            return;
        }
        if let Some(certificate) = round_certificate.filter(|_| round > self.get_round()) {
            self.enter_round(context, certificate);
        }
        let justified_round = justification.map(|certificate| certificate.ballot.round);
        let assembly = Assembly::start(context, leader, block);
        if !matches!(assembly, Assembly::Invalid) {
            self.extend_deadline(context);
        }
        self.round.proposal = Some(CurrentProposal { leader, justified_round, assembly });
    }

    /// Returns when to try again, if a prevote waits for the host.
    fn cast_votes(&mut self, context: &mut Context) -> Option<Duration> {
        let CurrentProposal { leader, justified_round, assembly } = self.round.proposal.as_ref()?;
        let Assembly::Valid(candidate) = assembly else { return None };
        let (leader, justified_round, candidate) = (*leader, *justified_round, candidate.clone());
        let prevotes = (self.round.prevotes.as_ref())
            .filter(|certificate| certificate.ballot.subject == Subject::Prevote(candidate.hash));
        if !self.rules.has_prevoted() {
            // Correct voters have checked a block that has a quorum's prevotes. Checking it again would
            // halt the ledger if a lock were older than a correction of the clocks.
            if justified_round.is_none()
                && prevotes.is_none()
                && let Err(delay) = candidate.check_against_host(context, self.get_round())
            {
                return Some(context.now + delay);
            }
            context.log_record(Record::Prevote);
            if self.rules.try_prevote(candidate.hash, justified_round) {
                let ballot =
                    context.create_ballot(self.get_round(), Subject::Prevote(candidate.hash));
                send_vote(context, leader, ballot);
            }
        }
        if let Some(certificate) = prevotes
            && self.rules.try_precommit(candidate.hash)
        {
            let lock = Arc::new(CertifiedBlock {
                block: candidate.block.clone(),
                certificate: certificate.clone(),
            });
            context.log_record(Record::Lock(self.lock.insert(lock).clone()));
            let ballot =
                context.create_ballot(self.get_round(), Subject::Precommit(candidate.hash));
            send_vote(context, leader, ballot);
        }
        None
    }

    fn handle_vote(
        &mut self,
        context: &mut Context,
        index: ValIndex,
        ballot: Ballot,
        signature: VoterSignature,
    ) {
        let next_round = self.get_round().saturating_add(1);
        let Subject::RoundChange(candidate_index) = ballot.subject else {
            return self
                .round
                .leader
                .iter_mut()
                .for_each(|leader| leader.add_vote(context, index, ballot, &signature));
        };
        if ballot.round != next_round {
            let sender = context.state.voters().get_validator(index);
            self.compare_rounds(context, sender, ballot.round.saturating_sub(1));
        } else if context.own_index == Some(candidate_index)
            && ballot.parent_hash == context.state.hash()
        {
            self.round.round_changes.add_signature(index, signature, context.is_suspect(index));
        }
    }

    /// Starts the next round if a quorum has named this validator.
    fn lead_next_round(&mut self, context: &mut Context) {
        let Some(own_index) = context.own_index else { return };
        let ballot = context
            .create_ballot(self.get_round().saturating_add(1), Subject::RoundChange(own_index));
        if let Some(certificate) = context.certify_ballot(&mut self.round.round_changes, ballot) {
            let message = Message::Certificate(certificate.into());
            context.broadcast_message(message.clone());
            context.send_to_voter(own_index, message);
        }
    }

    fn handle_certificate(
        &mut self,
        context: &mut Context,
        sender: Public,
        certificate: Certificate,
    ) {
        let Ballot { round, subject, .. } = certificate.ballot;
        let is_news = match subject {
            Subject::RoundChange(index) => {
                round > self.get_round() && usize::from(index) < context.state.voters().get_count()
            }
            Subject::Prevote(_) => round == self.get_round() && self.round.prevotes.is_none(),
            Subject::Precommit(_) => true,
        };
        if !is_news || !context.verify_certificate(sender, &certificate) {
            return;
        }
        match subject {
            Subject::RoundChange(_) => self.enter_round(context, certificate),
            Subject::Prevote(_) => {
                self.round.prevotes = Some(certificate);
                self.extend_deadline(context);
            }
            Subject::Precommit(hash) => match self.find_candidate(context, hash) {
                Some(candidate) => {
                    self.extend_deadline(context);
                    context.outbox.backoff.record_decision(self.round.max_step_time);
                    let block =
                        Arc::new(CertifiedBlock { block: candidate.block.clone(), certificate });
                    self.decision =
                        Some(Decision { block, transition: candidate.transition.clone() });
                }
                None => context.outbox.effects.sync_peers.push(sender),
            },
        }
    }

    fn enter_round(&mut self, context: &mut Context, certificate: Certificate) {
        // More time does not help a block that this voter refuses.
        let has_proposal = self.round.proposal.as_ref().is_some_and(|each| match each.assembly {
            Assembly::MissingEntries(..) | Assembly::MissingBlock(_) => true,
            Assembly::Valid(_) => self.rules.has_prevoted(),
            Assembly::Invalid => false,
        });
        let change_time = context.now - self.round.timeout_time.unwrap_or(context.now);
        context.outbox.backoff.record_failure(has_proposal, change_time);
        self.rules.enter_round(certificate.ballot.round);
        context.log_record(Record::Round(certificate.clone().into()));
        self.round = RoundState { certificate: Some(certificate), ..RoundState::default() };
        self.start_round(context);
    }

    fn find_candidate(&self, context: &Context, hash: Hash) -> Option<Arc<Candidate>> {
        match self.round.proposal.as_ref().map(|proposal| &proposal.assembly) {
            Some(Assembly::Valid(candidate)) if candidate.hash == hash => Some(candidate.clone()),
            _ => {
                let lock =
                    self.lock.as_ref().filter(|lock| lock.block.header.compute_hash() == hash)?;
                let transition = context.state.apply_certified_block(&lock.block).ok()?;
                Some(Candidate::new(lock.block.clone(), transition))
            }
        }
    }

    /// Sends the entries at `indices` of the block with `hash`, or else the whole block.
    fn serve_block(
        &mut self,
        context: &mut Context,
        peer: Public,
        hash: Hash,
        indices: Option<Vec<u16>>,
    ) {
        if !self.round.served_peers.insert((peer, indices.is_some())) {
            return;
        }
        let Some(candidate) = self.find_candidate(context, hash) else { return };
        let listed = &candidate.block.body.entries;
        let reply = match indices {
            Some(indices) => {
                let entries = indices
                    .iter()
                    .take(listed.len())
                    .filter_map(|&index| listed.get(usize::from(index)));
                Message::Entries(hash, entries.copied().collect())
            }
            None => Message::Block(candidate.block.clone().into()),
        };
        context.send_message(peer, reply);
    }

    /// Lets whichever of this validator and `peer` is in the earlier round catch up.
    fn compare_rounds(&self, context: &mut Context, peer: Public, peer_round: Round) {
        match &self.round.certificate {
            Some(certificate) if peer_round < certificate.ballot.round => {
                context.send_message(peer, Message::Certificate(certificate.clone().into()));
            }
            _ if peer_round > self.get_round() => {
                context.send_message(peer, Message::Status(self.get_round()))
            }
            _ => {}
        }
    }

    fn handle_timeout(&mut self, context: &mut Context, may_sign: bool) {
        let (state, next_round) = (context.state, self.get_round().saturating_add(1));
        let (host, voters) = (context.host, state.voters());
        let is_reachable = |index: ValIndex| !host.is_unreachable(&voters.get_validator(index));
        let attempts =
            (0..CANDIDATE_COUNT).map(|offset| (self.round.attempt + offset) % CANDIDATE_COUNT);
        let mut candidates =
            attempts.map(|attempt| (attempt, select_leader(state, next_round, attempt)));
        if may_sign
            && let Some((attempt, index)) = candidates.find(|&(_, index)| is_reachable(index))
        {
            self.round.attempt = attempt + 1;
            let ballot = context.create_ballot(next_round, Subject::RoundChange(index));
            let signature =
                context.identity.secret.sign(&ballot.to_payload(), context.has_listed_key());
            context.send_to_voter(index, Message::Vote(ballot, signature));
        }
        // A faulty leader may have sent its last certificate to only a few voters.
        let rng = &mut context.outbox.rng;
        let mut peers =
            (0..CANDIDATE_COUNT).map(|_| rng.random_range(0..voters.get_count()) as ValIndex);
        if let Some(index) = peers.find(|&index| is_reachable(index)) {
            context.send_to_voter(index, Message::Status(self.get_round()));
        }
        context.forget_forger();
        self.round.timeout_time.get_or_insert(context.now);
        self.round.deadline = context.now + context.outbox.backoff.get_attempt_interval();
    }
}

fn send_vote(context: &mut Context, leader: Public, ballot: Ballot) {
    let signature = context.identity.secret.sign(&ballot.to_payload(), context.has_listed_key());
    context.send_message(leader, Message::Vote(ballot, signature));
}
