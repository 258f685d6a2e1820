//! The leader's part in one round.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_protocol::ValIndex;

use super::{
    candidate::Candidate,
    context::Context,
    proposer::Proposer,
    timing::{POLL_INTERVAL, get_collection_time},
};
use crate::{
    Ballot, Block, Certificate, Contribution, Message, Proposal, Round, Subject, VoterSignature,
    collector::SignatureCollector,
};

/// The highest lock that a voter has shown.
struct Lock {
    prevotes: Certificate,
    /// `None` until one of the voters that are locked on it has sent it.
    candidate: Option<Arc<Candidate>>,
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
    /// The monotonic time before which no block is proposed.
    due_time: Duration,
    /// The time until which the leader waits for slow voters.
    collection_end: Duration,
    contributors: BTreeSet<ValIndex>,
    proposer: Proposer,
    lock: Option<Lock>,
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
            collection_end: context.now + get_collection_time(round),
            contributors: BTreeSet::new(),
            proposer: Proposer::default(),
            lock: None,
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
    ) {
        if contribution.round != self.round
            || self.voting.is_some()
            || !self.contributors.insert(index)
        {
            return;
        }
        if let Some(prevotes) = contribution.lock.take() {
            self.add_lock(context, index, prevotes);
        }
        self.proposer.add_contribution(context.state, index, contribution);
    }

    fn add_lock(&mut self, context: &mut Context, index: ValIndex, prevotes: Certificate) {
        let ballot = prevotes.ballot;
        let Subject::Prevote(hash) = ballot.subject else { return };
        if self.lock.as_ref().is_none_or(|lock| lock.prevotes.ballot.round < ballot.round)
            && ballot.round < self.round
            && ballot.parent_hash == context.state.hash()
            && prevotes.is_valid(context.state.voters())
        {
            self.lock = Some(Lock { prevotes, candidate: None, request_count: 0 });
        }
        // A faulty voter can show a lock and withhold its block, so further ones are asked.
        if let Some(lock) = &mut self.lock
            && lock.prevotes.ballot == ballot
            && lock.candidate.is_none()
            && lock.request_count <= 2 * (self.round as usize + 1)
        {
            lock.request_count += 1;
            context.send_to_voter(index, Message::GetBlock(hash));
        }
    }

    pub fn add_locked_block(&mut self, context: &Context, block: Block) {
        if let Some(Lock { prevotes, candidate: candidate @ None, .. }) = &mut self.lock
            && prevotes.ballot.subject == Subject::Prevote(block.header.compute_hash())
            && let Ok(transition) = context.state.apply_certified_block(&block)
        {
            *candidate = Some(Candidate::new(block, transition));
        }
    }

    pub fn add_vote(&mut self, index: ValIndex, ballot: Ballot, signature: &VoterSignature) {
        if let Some(voting) = self.voting.as_mut().filter(|voting| voting.ballot == Some(ballot)) {
            voting.collector.add_signature(index, signature.clone());
        }
    }

    /// Takes every step that is due, and returns the time of the next one, unless a message causes it.
    pub fn advance(&mut self, context: &mut Context) -> Option<Duration> {
        let Some(voting) = &mut self.voting else { return self.propose_block(context) };
        let ballot = voting.ballot?;
        let message = Message::Certificate(voting.collector.certify(context.state, ballot)?.into());
        voting.collector = SignatureCollector::default();
        voting.ballot = match ballot.subject {
            Subject::Prevote(hash) => Some(Ballot { subject: Subject::Precommit(hash), ..ballot }),
            _ => None,
        };
        context.broadcast_message(message.clone());
        context.send_message(context.identity.secret.public(), message);
        None
    }

    fn propose_block(&mut self, context: &mut Context) -> Option<Duration> {
        let (state, quorum) = (context.state, context.state.parameters().quorum());
        if self.contributors.len() < quorum {
            return None;
        }
        // After round zero, any voter that is still silent may have the highest lock. The first block
        // waits for the keys.
        let is_complete = self.contributors.len() == state.voters().get_count()
            || self.round == 0
                && state.header().height > 0
                && self.proposer.count_most_common() >= quorum;
        let start_time =
            if is_complete { self.due_time } else { self.due_time.max(self.collection_end) };
        if context.now < start_time {
            return Some(start_time);
        }
        let (candidate, justification) = match &self.lock {
            Some(Lock { prevotes, candidate: Some(candidate), .. }) => {
                (candidate.clone(), Some(prevotes.clone()))
            }
            // A lock whose block nobody sends in time is that of a faulty voter, which refuses anyway.
            Some(_) if context.now < self.collection_end + get_collection_time(self.round) => {
                return Some(self.collection_end + get_collection_time(self.round));
            }
            _ => match self.proposer.build_block(context, self.round) {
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
