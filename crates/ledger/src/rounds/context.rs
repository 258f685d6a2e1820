//! What the voter and the leader of one height share during a call.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{Public, ValIndex};
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use super::{Effects, Host, Recipient, Record, View, timing::Backoff};
use crate::{
    Ballot, Certificate, Envelope, KeyAnnouncement, Message, Round, Signatures, State, Subject,
    VoterSecret, collector::SignatureCollector, keys::Payload,
};

pub struct Identity {
    pub secret: VoterSecret,
    pub announcement: Option<KeyAnnouncement>,
}

/// What outlasts a height.
pub struct Outbox {
    pub effects: Effects,
    /// The messages of this validator to itself.
    pub own_messages: Vec<Envelope>,
    pub rng: ChaCha8Rng,
    /// The raw time and the network's time when the first height after the head's time began.
    pub clock_sample: Option<(Duration, Duration)>,
    pub backoff: Backoff,
    /// The voters that have sent an invalid certificate, which no correct one does.
    forgers: BTreeSet<Public>,
    /// The voters in whose BLS signatures a leader has found an invalid one. Each of those costs pairing
    /// checks, and leaders take turns, so they tell each other. A false name costs only time.
    suspects: BTreeSet<Public>,
}

impl Outbox {
    pub fn new(rng: ChaCha8Rng) -> Self {
        Self {
            effects: Effects::default(),
            own_messages: Vec::new(),
            rng,
            clock_sample: None,
            backoff: Backoff::default(),
            forgers: BTreeSet::new(),
            suspects: BTreeSet::new(),
        }
    }
}

pub struct Context<'a> {
    pub state: &'a State,
    pub view: &'a View,
    pub identity: &'a Identity,
    pub host: &'a dyn Host,
    pub outbox: &'a mut Outbox,
    /// The monotonic time.
    pub now: Duration,
    /// This validator's index among the voters.
    pub own_index: Option<ValIndex>,
}

impl<'a> Context<'a> {
    pub fn new(
        state: &'a State,
        view: &'a View,
        identity: &'a Identity,
        host: &'a dyn Host,
        outbox: &'a mut Outbox,
    ) -> Self {
        let own_index = state.voters().find_index(&identity.secret.public());
        Self { state, view, identity, host, outbox, now: host.get_monotonic_time(), own_index }
    }

    /// Returns whether this validator is a voter whose head a quorum has confirmed since its start.
    pub fn may_sign(&self) -> bool {
        self.own_index.is_some() && self.view.holdings.lock().is_head_confirmed()
    }

    pub fn has_listed_key(&self) -> bool {
        self.own_index.is_some_and(|index| self.state.voters().get_key(index).is_some())
    }

    /// Returns false if the voter at `index` is known to be down.
    pub fn is_reachable(&self, index: ValIndex) -> bool {
        !self.host.is_unreachable(&self.state.voters().get_validator(index))
    }

    pub fn create_ballot(&self, round: Round, subject: Subject) -> Ballot {
        Ballot { parent_hash: self.state.hash(), round, subject }
    }

    /// Returns whether `certificate` is valid for the next block.
    /// An invalid one can cost a check of each signature, so its `sender` gets no further check.
    pub fn verify_certificate(&mut self, sender: Public, certificate: &Certificate) -> bool {
        let forgers = &mut self.outbox.forgers;
        if certificate.ballot.parent_hash != self.state.hash() || forgers.contains(&sender) {
            return false;
        }
        let is_valid = certificate.is_valid(self.state.voters());
        forgers.extend((!is_valid).then_some(sender));
        if is_valid && !self.outbox.suspects.is_empty() {
            for index in certificate.signatures.iterate_signers() {
                self.outbox.suspects.remove(&self.state.voters().get_validator(index));
            }
        }
        is_valid
    }

    /// Checks the certificates of one more earlier forger again. A voter that is correct again may be the
    /// only one with the round changes that the others wait for.
    pub fn forget_forger(&mut self) {
        let Outbox { forgers, rng, .. } = &mut *self.outbox;
        if let Some(&forger) = forgers.iter().choose(rng) {
            forgers.remove(&forger);
        }
    }

    pub fn is_suspect(&self, index: ValIndex) -> bool {
        self.outbox.suspects.contains(&self.state.voters().get_validator(index))
    }

    /// More suspects than a third include correct voters, so the earlier ones are then forgotten.
    pub fn add_suspects(&mut self, indices: &[ValIndex]) {
        let (voters, suspects) = (self.state.voters(), &mut self.outbox.suspects);
        let max_count = voters.get_count() / 3;
        let valid = indices.iter().filter(|&&index| usize::from(index) < voters.get_count());
        let added = BTreeSet::from_iter(valid.take(max_count).map(|&i| voters.get_validator(i)));
        if suspects.union(&added).count() > max_count {
            suspects.clear();
        }
        suspects.extend(added);
    }

    /// Tells all voters whose signatures `collector` has found invalid.
    pub fn report_suspects(&mut self, collector: &mut SignatureCollector) {
        let indices = std::mem::take(&mut collector.invalid_indices);
        if !indices.is_empty() {
            self.add_suspects(&indices);
            self.broadcast_message(Message::Suspects(indices));
        }
    }

    /// Returns the signatures of `payload` in `collector`, once those of a quorum are valid.
    pub fn combine_quorum(
        &mut self,
        collector: &mut SignatureCollector,
        payload: &Payload,
    ) -> Option<Signatures> {
        let quorum = self.state.parameters().quorum();
        let signatures = collector.combine_quorum(self.state.voters(), payload, quorum, self.now);
        self.report_suspects(collector);
        signatures
    }

    pub fn certify_ballot(
        &mut self,
        collector: &mut SignatureCollector,
        ballot: Ballot,
    ) -> Option<Certificate> {
        Some(Certificate {
            ballot,
            signatures: self.combine_quorum(collector, &ballot.to_payload())?,
        })
    }

    pub fn log_record(&mut self, record: Record) {
        self.outbox.effects.records.push(record);
    }

    pub fn send_message(&mut self, recipient: Public, message: Message) {
        let envelope = self.create_envelope(message);
        match recipient == self.identity.secret.public() {
            true => self.outbox.own_messages.push(envelope),
            false => self.outbox.effects.messages.push((Recipient::One(recipient), envelope)),
        }
    }

    pub fn send_to_voter(&mut self, index: ValIndex, message: Message) {
        self.send_message(self.state.voters().get_validator(index), message);
    }

    /// Sends `message` to all other voters.
    pub fn broadcast_message(&mut self, message: Message) {
        let (recipient, envelope) =
            (Recipient::All(self.state.voters().clone()), self.create_envelope(message));
        self.outbox.effects.messages.push((recipient, envelope));
    }

    fn create_envelope(&self, message: Message) -> Envelope {
        Envelope { position: self.state.header().get_position(), message }
    }
}
