//! The rounds in which voters agree on each block.
//!
//! ```text
//! voter                          leader
//!   |--statement, lock------------->|
//!   |<--proposal--------------------|
//!   |--prevote--------------------->|
//!   |<--a quorum's prevotes---------|   the voter locks the block
//!   |--precommit------------------->|
//!   |<--a quorum's precommits-------|   the block is final
//! ```
//!
//! After a timeout, a voter sends a round change to one candidate after another. A candidate with a
//! quorum of them leads the next round, and proposes the block of the highest lock that it learns.

mod authority;
mod candidate;
mod context;
mod host;
mod leader;
mod locks;
mod origin;
mod proposer;
mod timing;
mod voter;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{Network, Public, Roster, codec::Encode};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub use self::host::{Effects, FinalBlock, Host, Recipient, Record, View};
use self::{
    context::{Context, Identity, Outbox},
    voter::{Decision, Voter},
};
use crate::{
    AuthorityUpdate, BlockError, Certificate, CertifiedBlock, CertifiedHeader, Envelope, Message,
    Origin, Position, Round, Snapshot, State, Subject, Transition, Update, VoterSecret,
};

/// The longest message that waits for the next head. It admits a proposal of a full list, and bounds
/// what a third of 1,023 voters can make a validator keep to 45 MB.
const MAX_EARLY_MESSAGE_LEN: usize = 128 << 10;

/// What proves the head.
enum Basis {
    Origin(Box<Origin>),
    Precommits(Box<Certificate>),
    Authority(Arc<AuthorityUpdate>),
}

/// One validator's part in the ledger, as a state machine. It follows the blocks also while it is
/// not a voter.
pub struct Replica {
    network: Arc<Network>,
    view: Arc<View>,
    identity: Identity,
    basis: Option<Basis>,
    /// The rounds of the next block, from the first call of [`Self::advance`] after each head.
    voter: Option<Voter>,
    /// The logged votes for the next block, until `voter` exists.
    logged_votes: Vec<Record>,
    /// Each voter's last message about the block after the next, which can overtake the precommits.
    early_messages: BTreeMap<Public, Envelope>,
    outbox: Outbox,
}

impl Replica {
    /// Replays `records` into `view`, up to the first that does not follow from those before it.
    /// Without `uses_bls_key`, the validator announces no BLS key and signs with Ed25519.
    pub fn new(
        network: Arc<Network>,
        secret: VoterSecret,
        uses_bls_key: bool,
        random_seed: [u8; 32],
        view: Arc<View>,
        records: impl IntoIterator<Item = Record>,
    ) -> Self {
        let announcement = uses_bls_key.then(|| secret.announce_key(&network.id()));
        let mut replica = Self {
            network,
            view,
            identity: Identity { secret, announcement },
            basis: None,
            voter: None,
            logged_votes: Vec::new(),
            early_messages: BTreeMap::new(),
            outbox: Outbox::new(ChaCha8Rng::from_seed(random_seed)),
        };
        let is_intact = records.into_iter().all(|record| replica.replay_record(record).is_ok());
        let blocks = std::mem::take(&mut replica.outbox.effects.blocks);
        replica.outbox.effects =
            Effects { blocks, needs_checkpoint: !is_intact, ..Effects::default() };
        replica
    }

    fn replay_record(&mut self, record: Record) -> Result<(), BlockError> {
        match record {
            Record::Origin(origin) => {
                self.replace_state(
                    State::from_origin(self.network.clone(), &origin)?,
                    Basis::Origin(origin),
                );
            }
            Record::Snapshot(snapshot) => {
                let state = snapshot.load(self.network.clone())?;
                self.replace_state(state, Basis::Precommits(snapshot.certificate.into()));
            }
            Record::Authority(update) => {
                let state = update.snapshot.load(self.network.clone())?;
                self.apply_authority_update(update, state)?;
            }
            Record::Final(block) => {
                let state = self.view.state.read();
                let transition = state
                    .as_ref()
                    .ok_or(BlockError::Parent)?
                    .apply_certified_block(&block.block)?;
                drop(state);
                self.commit_block(block, transition);
            }
            Record::Round(_) | Record::Prevote | Record::Lock(_) => self.logged_votes.push(record),
            Record::Events(_) => {}
        }
        Ok(())
    }

    /// Returns the position of the head, which is zero before the first block.
    pub fn get_position(&self) -> Position {
        self.view
            .state
            .read()
            .as_ref()
            .map(|state| state.header().get_position())
            .unwrap_or_default()
    }

    /// Returns the round of the next block.
    pub fn get_round(&self) -> Round {
        self.voter.as_ref().map_or(0, Voter::get_round)
    }

    /// Returns what gives a peer the head with its state, unless there is no block yet.
    pub fn create_state_update(&self) -> Option<Update> {
        match &self.basis {
            Some(Basis::Authority(update)) => Some(Update::Authority(update.clone())),
            _ => Some(Update::Snapshot(self.create_snapshot()?.into())),
        }
    }

    /// Returns the head with its state, if voters have signed it.
    pub fn create_snapshot(&self) -> Option<Snapshot> {
        let Some(Basis::Precommits(certificate)) = &self.basis else { return None };
        Some(self.view.state.read().as_ref()?.to_snapshot(*certificate.clone()))
    }

    /// Returns the head with its precommits, if voters have signed it.
    pub fn get_certified_header(&self) -> Option<CertifiedHeader> {
        let Some(Basis::Precommits(certificate)) = &self.basis else { return None };
        Some(CertifiedHeader::new(*self.view.state.read().as_ref()?.header(), certificate))
    }

    /// Returns records that have the effect of all records so far.
    pub fn create_checkpoint(&self) -> Vec<Record> {
        let first = match &self.basis {
            Some(Basis::Origin(origin)) => Some(Record::Origin(origin.clone())),
            Some(Basis::Authority(update)) => Some(Record::Authority(update.clone())),
            _ => self.create_snapshot().map(|snapshot| Record::Snapshot(snapshot.into())),
        };
        first.into_iter().chain(self.list_votes()).collect()
    }

    /// Returns the records of the round, the prevote and the lock for the next block.
    pub fn list_votes(&self) -> Vec<Record> {
        self.voter.as_ref().map_or_else(|| self.logged_votes.clone(), Voter::list_records)
    }

    /// Obeys `votes`, which an earlier process has listed on this head. This one must have cast none.
    pub fn restore_votes(&mut self, votes: Vec<Record>) {
        (self.voter, self.logged_votes) = (None, votes);
    }

    /// Returns and forgets what the calls so far have asked for.
    pub fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.outbox.effects)
    }

    /// Handles a message from the validator that has the key `sender`. Call [`Self::advance`] after
    /// each batch of messages.
    pub fn handle_message(&mut self, host: &dyn Host, sender: Public, envelope: Envelope) {
        let own_position = self.get_position();
        let is_probe = match &envelope.message {
            Message::Vote(ballot, _) => matches!(ballot.subject, Subject::RoundChange(_)),
            message => matches!(message, Message::Status(_)),
        };
        if envelope.position == own_position {
            self.run_voter(host, |voter, context| {
                voter.handle_message(context, sender, envelope.message)
            });
        } else if envelope.position < own_position {
            // Late votes and contributions are normal, and their senders get the precommits anyway.
            if is_probe {
                let status =
                    Envelope { position: own_position, message: Message::Status(self.get_round()) };
                self.outbox.effects.messages.push((Recipient::One(sender), status));
            }
        } else {
            let is_next = envelope.position.height == own_position.height + 1;
            if !is_next
                || !matches!(
                    envelope.message,
                    Message::Contribution(_) | Message::StatelessContribution(_)
                )
            {
                self.outbox.effects.sync_peers.push(sender);
            }
            let state = self.view.state.read();
            let is_voter =
                state.as_ref().is_some_and(|state| state.voters().find_index(&sender).is_some());
            // Voters send a round change at once if the leader is down, and do not repeat it.
            let is_kept = !matches!(envelope.message, Message::Status(_));
            if is_next && is_voter && is_kept && envelope.encoded_size() <= MAX_EARLY_MESSAGE_LEN {
                self.early_messages.insert(sender, envelope);
            }
        }
    }

    /// Takes every step that is due, and returns the monotonic time of the next one. Call it also
    /// after [`Holdings::confirm_head`](crate::Holdings::confirm_head).
    pub fn advance(&mut self, host: &dyn Host) -> Duration {
        self.update_origin(host);
        loop {
            let (position, own_key) = (self.get_position(), self.identity.secret.public());
            let deadline = self.run_voter(host, Voter::advance);
            let early = self
                .early_messages
                .extract_if(.., |_, envelope| envelope.position.height <= position.height);
            let own = self.outbox.own_messages.drain(..).map(|envelope| (own_key, envelope));
            let messages = Vec::from_iter(early.chain(own));
            if messages.is_empty() && self.get_position() == position {
                let poll_time = host.get_monotonic_time() + timing::POLL_INTERVAL;
                return deadline.unwrap_or(poll_time);
            }
            for (sender, envelope) in messages {
                self.handle_message(host, sender, envelope);
            }
        }
    }

    /// Makes a fetched block the head, if it is the next one and its precommits are valid.
    pub fn import_block(&mut self, block: Arc<CertifiedBlock>) -> Result<(), BlockError> {
        let transition = {
            let state = self.view.state.read();
            let state =
                state.as_ref().filter(|state| state.hash() == block.block.header.parent_hash);
            let (state, certificate) = (state.ok_or(BlockError::Parent)?, &block.certificate);
            if certificate.ballot.subject != Subject::Precommit(block.block.header.compute_hash())
                || !certificate.is_valid(state.voters())
            {
                return Err(BlockError::Certificate);
            }
            state.apply_certified_block(&block.block)?
        };
        self.commit_block(block, transition);
        Ok(())
    }

    /// Adopts a fetched snapshot, if it is later than the head. `roster` is as in [`Snapshot::verify`].
    pub fn import_snapshot(
        &mut self,
        snapshot: Snapshot,
        roster: Arc<Roster>,
    ) -> Result<(), BlockError> {
        if snapshot.header.get_position() > self.get_position() {
            let state =
                snapshot.verify(self.network.clone(), roster, self.view.state.read().as_ref())?;
            self.replace_state(state, Basis::Precommits(snapshot.certificate.into()));
            self.view.holdings.lock().forget_scan();
        }
        Ok(())
    }

    /// Follows the host's present validators until the first block is final.
    fn update_origin(&mut self, host: &dyn Host) {
        let known = match &self.basis {
            Some(Basis::Precommits(_) | Basis::Authority(_)) => return,
            Some(Basis::Origin(origin)) => Some(&origin.record),
            None => None,
        };
        let Some(origin) = host.get_origin().filter(|origin| Some(&origin.record) != known) else {
            return;
        };
        let Ok(state) = State::from_origin(self.network.clone(), &origin) else { return };
        // The votes stay valid as long as the voters are the same.
        let is_same_parent =
            self.view.state.read().as_ref().is_some_and(|old| old.hash() == state.hash());
        let votes =
            is_same_parent.then(|| (self.voter.take(), std::mem::take(&mut self.logged_votes)));
        self.replace_state(state, Basis::Origin(origin.into()));
        (self.voter, self.logged_votes) = votes.unwrap_or_default();
    }

    fn replace_state(&mut self, mut state: State, basis: Basis) {
        state.set_limits(self.view.limits);
        *self.view.state.write() = Some(state);
        self.outbox.effects.needs_checkpoint = true;
        self.start_height(basis);
    }

    fn commit_block(&mut self, block: Arc<CertifiedBlock>, transition: Transition) {
        let mut guard = self.view.state.write();
        let state = guard.as_mut().expect("a transition has a parent");
        let parent_trees = state.get_event_trees();
        state.commit(&transition);
        drop(guard);
        self.start_height(Basis::Precommits(block.certificate.clone().into()));
        self.outbox.effects.records.push(Record::Final(block.clone()));
        self.outbox.effects.blocks.push(FinalBlock {
            block,
            events: transition.events,
            parent_trees,
        });
    }

    fn start_height(&mut self, basis: Basis) {
        (self.basis, self.voter) = (Some(basis), None);
        self.logged_votes.clear();
        let mut holdings = self.view.holdings.lock();
        holdings.prune(self.view.state.read().as_ref().expect("the caller has set the state"));
    }

    /// Calls `step` if there is a state, and then commits any block that has become final.
    fn run_voter<T>(
        &mut self,
        host: &dyn Host,
        step: impl FnOnce(&mut Voter, &mut Context) -> T,
    ) -> Option<T> {
        let guard = self.view.state.read();
        let mut context =
            Context::new(guard.as_ref()?, &self.view, &self.identity, host, &mut self.outbox);
        let logged_votes = &mut self.logged_votes;
        let voter =
            self.voter.get_or_insert_with(|| Voter::new(&mut context, logged_votes.drain(..)));
        let output = step(voter, &mut context);
        let decision = voter.take_decision();
        drop(guard);
        if let Some(Decision { block, transition }) = decision {
            self.commit_block(block, transition);
        }
        Some(output)
    }
}
