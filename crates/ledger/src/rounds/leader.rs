//! The leader's part in one round.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::ValIndex;
use rand::seq::SliceRandom;

use super::{
    candidate::Candidate,
    context::Context,
    proposer::Proposer,
    timing::{POLL_INTERVAL, get_collection_time, get_proposal_deadline},
};
use crate::{
    Ballot, Block, Certificate, Contribution, Message, Proposal, Round, Subject, VoterSignature,
    collector::SignatureCollector, listing::has_full_list,
};

/// A full list makes a block due this long after its parent's time, which lets slow voters keep up.
const FULL_LIST_INTERVAL: Duration = Duration::from_millis(250);

/// A lock that voters have shown.
struct Lock {
    prevotes: Certificate,
    /// `None` until one of the voters that are locked on it has sent it.
    candidate: Option<Arc<Candidate>>,
    /// Those of them that have not been asked for the block.
    holders: Vec<ValIndex>,
    request_count: usize,
}

/// The votes that the leader collects for its proposal.
struct Voting {
    candidate: Arc<Candidate>,
    justified_round: Option<Round>,
    /// The prevote, then the precommit, then `None`.
    ballot: Option<Ballot>,
    collector: SignatureCollector,
}

pub struct Leader {
    round: Round,
    round_certificate: Option<Certificate>,
    /// The monotonic time before which only a record or a full list causes a proposal.
    due_time: Duration,
    /// The monotonic time of the next check for a full list.
    list_check_time: Duration,
    /// The time at which this validator has entered the round.
    start_time: Duration,
    contributors: BTreeSet<ValIndex>,
    /// How many of them have the head's state on their disks.
    state_copy_count: usize,
    proposer: Proposer,
    /// By round. A faulty voter can show a lock and withhold its block, so lower ones are kept too.
    locks: BTreeMap<Round, Lock>,
    /// The voters whose reply to [`Message::GetBlock`] is outstanding.
    asked_voters: BTreeSet<ValIndex>,
    /// The time until which the leader waits for those replies.
    fetch_end: Option<Duration>,
    voting: Option<Voting>,
}

impl Leader {
    pub fn new(
        context: &Context,
        round_certificate: Option<Certificate>,
        due_time: Duration,
    ) -> Self {
        let round = round_certificate.as_ref().map_or(0, |certificate| certificate.ballot.round);
        Self {
            round,
            round_certificate,
            due_time,
            list_check_time: (due_time + FULL_LIST_INTERVAL)
                .saturating_sub(context.state.get_block_interval()),
            start_time: context.now,
            contributors: BTreeSet::new(),
            state_copy_count: 0,
            proposer: Proposer::default(),
            locks: BTreeMap::new(),
            asked_voters: BTreeSet::new(),
            fetch_end: None,
            voting: None,
        }
    }

    /// Returns the proposed block, and the earlier round in which a quorum has prevoted it.
    pub fn get_proposal(&self) -> Option<(Arc<Candidate>, Option<Round>)> {
        self.voting.as_ref().map(|voting| (voting.candidate.clone(), voting.justified_round))
    }

    pub fn add_contribution(
        &mut self,
        context: &mut Context,
        index: ValIndex,
        mut contribution: Contribution,
        has_state: bool,
    ) {
        if contribution.round != self.round
            || self.voting.is_some()
            || !self.contributors.insert(index)
        {
            return;
        }
        self.state_copy_count += usize::from(has_state);
        if let Some(prevotes) = contribution.lock.take() {
            self.add_lock(context, index, prevotes);
        }
        self.proposer.add_contribution(context.state, index, contribution);
    }

    fn add_lock(&mut self, context: &mut Context, index: ValIndex, prevotes: Certificate) {
        let (ballot, sender) = (prevotes.ballot, context.state.voters().get_validator(index));
        if !matches!(ballot.subject, Subject::Prevote(_)) || ballot.round >= self.round {
            return;
        }
        if let Some(lock) = self.locks.get_mut(&ballot.round) {
            lock.holders.extend((lock.prevotes.ballot == ballot).then_some(index));
        } else if context.verify_certificate(sender, &prevotes) {
            let lock = Lock { prevotes, candidate: None, holders: vec![index], request_count: 0 };
            self.locks.insert(ballot.round, lock);
        }
    }

    /// Asks for the blocks of the locks above the highest one whose block is known. The holders are
    /// drawn at random, since faulty ones can be the first to contribute in every round.
    fn request_locked_blocks(&mut self, context: &mut Context) {
        let max_request_count = 2 * (self.round as usize + 1);
        for lock in self.locks.values_mut().rev().take_while(|lock| lock.candidate.is_none()) {
            let Subject::Prevote(hash) = lock.prevotes.ballot.subject else { continue };
            lock.holders.shuffle(&mut context.outbox.rng);
            for index in lock.holders.drain(..).take(max_request_count - lock.request_count) {
                lock.request_count += 1;
                self.asked_voters.insert(index);
                context.send_to_voter(index, Message::GetBlock(hash));
            }
        }
    }

    pub fn add_locked_block(&mut self, context: &Context, index: ValIndex, block: Block) {
        let subject = Subject::Prevote(block.header.compute_hash());
        if self.asked_voters.remove(&index)
            && let Some(Lock { candidate: candidate @ None, .. }) =
                self.locks.values_mut().rfind(|lock| lock.prevotes.ballot.subject == subject)
            && let Ok(transition) = context.state.apply_certified_block(&block)
        {
            *candidate = Some(Candidate::new(block, transition));
        }
    }

    pub fn add_vote(
        &mut self,
        context: &Context,
        index: ValIndex,
        ballot: Ballot,
        signature: &VoterSignature,
    ) {
        if let Some(voting) = self.voting.as_mut().filter(|voting| voting.ballot == Some(ballot)) {
            // A contract counts only BLS precommits, so one voter could spoil every certificate.
            let is_dispensable = matches!(
                (ballot.subject, signature),
                (Subject::Precommit(_), VoterSignature::Ed25519(_))
            ) && context.state.voters().count_listed_keys()
                >= context.state.parameters().quorum();
            let is_deferred = is_dispensable || context.is_suspect(index);
            voting.collector.add_signature(index, signature.clone(), is_deferred);
        }
    }

    /// Takes a reply to [`Message::GetSignature`].
    pub fn add_signature(&mut self, context: &Context, index: ValIndex, signature: VoterSignature) {
        self.proposer.add_common_signature(context, index, signature);
    }

    /// Takes every step that is due, and returns the time of the next one, unless a message causes it.
    pub fn advance(&mut self, context: &mut Context) -> Option<Duration> {
        let Some(voting) = &mut self.voting else { return self.propose_block(context) };
        let ballot = voting.ballot?;
        let Some(certificate) = context.certify_ballot(&mut voting.collector, ballot) else {
            return voting.collector.get_deadline(context.now);
        };
        let message = Message::Certificate(certificate.into());
        voting.collector = SignatureCollector::default();
        voting.ballot = match ballot.subject {
            Subject::Prevote(hash) => Some(Ballot { subject: Subject::Precommit(hash), ..ballot }),
            _ => None,
        };
        context.broadcast_message(message.clone());
        context.send_message(context.identity.secret.public(), message);
        None
    }

    /// Returns until when to wait for the statements of slow voters, if those could decide an entry
    /// that earlier blocks have left pending. Each listing of that entry prolongs the wait, which
    /// always ends before the voters' timeout.
    fn get_statement_deadline(&self, context: &Context) -> Option<Duration> {
        let state = context.state;
        let max_deadline = get_proposal_deadline(state, self.round, self.start_time, self.due_time)
            - get_collection_time(0);
        let find_deadline = |missing_count| {
            let retry_count = self.proposer.find_max_retry_count(state, missing_count)?;
            let duration = get_collection_time(self.round) * (1 + u32::from(retry_count));
            Some(max_deadline.min(self.start_time + duration)).filter(|&end| context.now < end)
        };
        // This bound usually saves asking the host about each silent voter.
        let voter_count = state.voters().get_count();
        find_deadline(voter_count - self.contributors.len())?;
        let silent =
            (0..voter_count as ValIndex).filter(|index| !self.contributors.contains(index));
        find_deadline(silent.filter(|&index| context.is_reachable(index)).count())
    }

    /// Returns until when to wait before `due_time`, or `None` if the list is full. Waiting would then
    /// let admission outrun the ledger.
    fn get_listing_deadline(&mut self, context: &Context) -> Option<Duration> {
        let (state, holdings) = (context.state, context.view.holdings.lock());
        // After a full block, the holdings still have its entries.
        if holdings.count_entries() < state.get_core_list_limit() {
            return Some(self.due_time);
        }
        if context.now >= self.list_check_time {
            let time = context.host.get_network_time();
            let slot = time.map_or(0, |time| state.parameters().get_slot(time));
            if has_full_list(state, &holdings, slot.max(state.get_slot()), context.now) {
                return None;
            }
            self.list_check_time = context.now + FULL_LIST_INTERVAL;
        }
        Some(self.due_time.min(self.list_check_time))
    }

    fn propose_block(&mut self, context: &mut Context) -> Option<Duration> {
        let (state, quorum) = (context.state, context.state.parameters().quorum());
        // The block's parent state must outlast the loss of a third of the disks.
        if self.contributors.len() < quorum
            || self.state_copy_count < state.parameters().confirmation_threshold()
        {
            return None;
        }
        // Any voter that is still silent may have the highest lock. But a quorum without a lock can
        // decide alone, so round one, which usually follows a dead leader, does not wait for one.
        // Faulty voters can then fail it, and later rounds wait. The first block waits for the keys.
        let awaits_all = self.round > 1 || !self.locks.is_empty() || state.header().height == 0;
        let collection_end =
            self.start_time + get_collection_time(if awaits_all { self.round } else { 0 });
        let is_complete = self.contributors.len() == state.voters().get_count()
            || !awaits_all && self.proposer.count_most_common() >= quorum;
        // The authority waits for each record, and the schedule may be about to end.
        let has_record = !context.host.get_records(state.get_schedule_end_epoch(), 1).0.is_empty();
        let due_time = if has_record { context.now } else { self.due_time };
        if !is_complete && context.now < collection_end {
            return Some(collection_end);
        }
        if let Some(deadline) = self.get_statement_deadline(context) {
            return Some(deadline);
        }
        if let Some(deadline) = self.proposer.collect_common_signatures(context, self.round) {
            return Some(deadline);
        }
        if context.now < due_time
            && let Some(deadline) = self.get_listing_deadline(context)
        {
            return Some(deadline);
        }
        self.request_locked_blocks(context);
        if self.locks.values().next_back().is_some_and(|lock| lock.candidate.is_none()) {
            let fetch_end =
                *self.fetch_end.get_or_insert(context.now + get_collection_time(self.round));
            if context.now < fetch_end {
                return Some(fetch_end);
            }
        }
        // A lock whose block nobody sends in time is that of a faulty voter, which refuses anyway.
        let highest = (self.locks.values().rev())
            .find_map(|lock| Some((lock.candidate.clone()?, lock.prevotes.clone())));
        let (candidate, justification) = match highest {
            Some((candidate, prevotes)) => (candidate, Some(prevotes)),
            None => match self.proposer.build_block(context, self.round) {
                Some(candidate) => (candidate, None),
                None => return Some(context.now + POLL_INTERVAL),
            },
        };
        let justified_round = justification.as_ref().map(|certificate| certificate.ballot.round);
        let (round_certificate, block) =
            (self.round_certificate.clone(), (&candidate.block).into());
        context.broadcast_message(Message::Proposal(
            Proposal { round_certificate, block, justification }.into(),
        ));
        let ballot = Some(context.create_ballot(self.round, Subject::Prevote(candidate.hash)));
        self.voting = Some(Voting {
            candidate,
            justified_round,
            ballot,
            collector: SignatureCollector::default(),
        });
        None
    }
}
