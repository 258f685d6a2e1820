//! The one task that owns the replica. Each step handles all waiting input in a blocking job. Its
//! votes and proposals leave once its records are in the log.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use coreguard_ledger::{
    AuthorityUpdate, BlockError, CertifiedBlock, Effects, Envelope, FinalBlock, Header, Host,
    Message, Recipient, Record, Replica, Request, State, Update, VoterLock, VoterSecret,
};
use coreguard_network::PeerDetails;
use coreguard_protocol::{ChainView, PeerId, Public, Validator, codec};
use coreguard_runtime::{Pool, run_blocking, run_durable_write};
use coreguard_store::UnreadableBlocks;
use futures::FutureExt;
use rand::Rng;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, timeout},
};

use super::{
    EventStore, Ledger,
    log::{Durability, LedgerLog},
};

const MAX_COMMANDS_PER_STEP: usize = 2_048;
const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const OPEN_ERROR_INTERVAL: Duration = Duration::from_secs(30);

pub enum Command {
    /// An encoded [`Request::Deliver`] from a validator. The guard is dropped once it is handled.
    Deliver(Public, Bytes, Box<dyn Send>),
    Import(Update, oneshot::Sender<Result<(), BlockError>>),
    CreateSnapshot(oneshot::Sender<Option<Update>>),
    /// It is answered once the effects of all earlier steps are published.
    Barrier(oneshot::Sender<()>),
    GetLock(oneshot::Sender<VoterLock>),
    PrepareAuthorityUpdate(Vec<Arc<CertifiedBlock>>, oneshot::Sender<Option<AuthorityUpdate>>),
    /// Something that the replica reads has changed.
    Wake,
}

pub struct Driver {
    ledger: Arc<Ledger>,
    replica: Replica,
    log: LedgerLog,
    events: Arc<EventStore>,
}

impl Driver {
    pub async fn run(
        ledger: Arc<Ledger>,
        secret: VoterSecret,
        mut receiver: mpsc::UnboundedReceiver<Command>,
    ) {
        let mut driver = Self::wait_until_open(&ledger, secret).await;
        let mut commands = Vec::new();
        loop {
            let (mut effects, next_time);
            let step = move || (driver.run_step(commands), driver);
            ((effects, next_time), driver) = run_blocking(Pool::Short, step).await;
            let is_log_behind = driver.log.durability == Durability::Behind;
            let is_retry_due = is_log_behind && !effects.messages.is_empty();
            if is_retry_due || effects.needs_checkpoint || !effects.records.is_empty() {
                if !is_log_behind {
                    driver.send_messages(effects.take_early_messages());
                }
                (driver, effects) = run_durable_write(move || {
                    let Self { ledger, replica, log, events } = &mut driver;
                    log.write_effects(ledger, replica, events, &effects);
                    (driver, effects)
                })
                .await;
            }
            driver.publish_effects(effects);
            commands = Vec::new();
            let delay = next_time.saturating_sub(ledger.get_monotonic_time());
            let _ = timeout(delay, receiver.recv_many(&mut commands, MAX_COMMANDS_PER_STEP)).await;
        }
    }

    /// Retries an unreadable log, until it is readable or the ledger has passed every vote in it.
    async fn wait_until_open(ledger: &Arc<Ledger>, secret: VoterSecret) -> Self {
        let mut obsolescence = pin!(ledger.wait_until_votes_are_obsolete().fuse());
        let (mut unreadable_blocks, mut log_time) = (UnreadableBlocks::Keep, Instant::now());
        loop {
            let (this, secret) = (ledger.clone(), secret.clone());
            let open = move || Self::open(this, secret, unreadable_blocks);
            match run_blocking(Pool::Short, open).await {
                Ok(driver) => return driver,
                Err(error) if Instant::now() >= log_time => {
                    tracing::error!(%error, "cannot read the ledger's log, so this validator does not vote");
                    log_time = Instant::now() + OPEN_ERROR_INTERVAL;
                }
                Err(_) => {}
            }
            if timeout(OPEN_RETRY_DELAY, &mut obsolescence).await.is_ok() {
                tracing::warn!(
                    "the ledger has passed this validator's votes, so their unreadable blocks are discarded"
                );
                unreadable_blocks = UnreadableBlocks::Discard;
            }
        }
    }

    /// Replays the log. It blocks on the disk.
    fn open(
        ledger: Arc<Ledger>,
        secret: VoterSecret,
        unreadable_blocks: UnreadableBlocks,
    ) -> Result<Self, coreguard_store::Error> {
        let (log, records) = LedgerLog::open(&ledger, unreadable_blocks)?;
        let (chain, has_records) = (&ledger.handles.peers.chain, log.has_items);
        let events = Arc::new(EventStore::open(&ledger.handles.files, chain.parameters())?);
        let records = records.into_iter().inspect(|record| {
            if let Record::Events(ranges) = record {
                events.buffer_ranges(ranges.iter().cloned());
            }
        });
        let (network, random_seed) =
            (Arc::new(chain.network().clone()), chain.create_rng("ledger").random());
        let uses_bls_key = chain.ledger_probe.as_ref().is_none_or(|probe| probe.uses_bls_key());
        let replica =
            Replica::new(network, secret, uses_bls_key, random_seed, chain.ledger.clone(), records);
        // Such a log is of a ledger with other rules, whose events must not count.
        if has_records && ledger.read_state(|_| ()).is_none() {
            events.discard_events();
        }
        // Only one call succeeds.
        let _ = ledger.events.set(events.clone());
        Ok(Self { ledger, replica, log, events })
    }

    /// Returns the effects, and the monotonic time of the next step.
    fn run_step(&mut self, commands: Vec<Command>) -> (Effects, Duration) {
        commands.into_iter().for_each(|command| self.run_command(command));
        if self.log.restore_votes(&self.ledger, &mut self.replica) {
            // Only one call succeeds.
            let _ = self.ledger.restoration.set(());
        }
        let next_time = self.replica.advance(&*self.ledger);
        let effects = self.replica.take_effects();
        // A checkpoint discards the blocks, and so must already find their events.
        self.store_events(&effects.blocks);
        if effects.needs_checkpoint {
            self.ledger.gap_signal.notify_one();
        }
        for FinalBlock { block, .. } in &effects.blocks {
            // After a gap or a contradiction, the chain fetches the records from peers.
            let _ =
                self.ledger.handles.peers.chain.schedule.extend(block.block.body.records.clone());
        }
        (effects, next_time)
    }

    fn store_events(&self, blocks: &[FinalBlock]) {
        for block in blocks {
            self.events.append_block(&block.parent_trees, &block.events);
        }
        if let Some(trees) = self.ledger.read_state(State::get_event_trees) {
            self.events.set_head(trees);
        }
        if self.events.needs_flush() {
            self.ledger.flush_signal.notify_one();
        }
    }

    fn publish_effects(&self, effects: Effects) {
        let Effects { mut messages, sync_peers, probed_peers, blocks, .. } = effects;
        let ledger = &self.ledger;
        ledger.round.store(self.replica.get_round(), Ordering::Relaxed);
        if ledger.has_unpublished_head()
            && let Some(head) = self.replica.get_certified_header()
        {
            ledger.publish_head(head);
        }
        if self.log.durability == Durability::Votes {
            messages.retain(|(_, envelope)| !matches!(envelope.message, Message::Proposal(_)));
            for (_, envelope) in &mut messages {
                if let Message::Contribution(contribution) = &envelope.message {
                    envelope.message = Message::StatelessContribution(contribution.clone());
                }
            }
        }
        if self.log.durability == Durability::Behind {
            messages.retain(|(_, envelope)| matches!(envelope.message, Message::Status(_)));
        } else if *ledger.durable_position.borrow() != self.replica.get_position() {
            ledger.durable_position.send_replace(self.replica.get_position());
        }
        if !sync_peers.is_empty() {
            ledger.request_sync(sync_peers);
        }
        for block in blocks {
            if let Some(probe) = &ledger.handles.peers.chain.ledger_probe {
                probe.observe_block(&block);
            }
            ledger.updates.lock().add_block(block.block);
        }
        if ledger.updates.lock().snapshot_len.0 != self.replica.get_position() {
            ledger.read_state(|state| ledger.updates.lock().set_head(state));
        }
        self.send_messages(messages);
        for key in probed_peers {
            ledger.handles.peers.endpoint.ping_if_silent(&PeerId(key));
        }
    }

    fn send_messages(&self, messages: Vec<(Recipient, Envelope)>) {
        for (recipient, envelope) in messages {
            let request = codec::encode(&Request::Deliver(envelope));
            let delivery = self.ledger.clone().deliver_request(request, self.list_peers(recipient));
            self.ledger.handles.supervisor.spawn("ledger message", delivery);
        }
    }

    /// A reply that nobody awaits any more is discarded.
    fn run_command(&mut self, command: Command) {
        match command {
            Command::Deliver(sender, request, _guard) => {
                if let Ok(Request::Deliver(envelope)) = codec::decode(&request) {
                    self.replica.handle_message(&*self.ledger, sender, envelope);
                }
            }
            Command::Import(update, reply) => _ = reply.send(self.import_update(update)),
            Command::CreateSnapshot(reply) => _ = reply.send(self.replica.create_state_update()),
            Command::Barrier(reply) => _ = reply.send(()),
            Command::GetLock(_) if !self.ledger.restoration.initialized() => {}
            Command::GetLock(reply) => _ = reply.send(self.replica.get_lock()),
            Command::PrepareAuthorityUpdate(blocks, reply) => {
                _ = reply.send(self.replica.prepare_authority_update(blocks));
            }
            Command::Wake => {}
        }
    }

    fn import_update(&mut self, update: Update) -> Result<(), BlockError> {
        // A state needs the final records. One of another branch could otherwise change them.
        let get_roster = |header: &Header| {
            let schedule = &self.ledger.handles.peers.chain.schedule;
            let epoch =
                schedule.get_epoch(header.voter_epoch).filter(|_| header.has_records_of(schedule));
            Ok(epoch.ok_or(BlockError::UnknownVoters)?.roster().clone())
        };
        match update {
            Update::Blocks(blocks) => {
                // The rounds may have advanced the head since the request.
                let position = self.replica.get_position();
                let mut later =
                    blocks.into_iter().filter(|block| block.block.header.get_position() > position);
                later.try_for_each(|block| self.replica.import_block(block))
            }
            Update::Snapshot(snapshot) => {
                let roster = get_roster(&snapshot.header)?;
                self.replica.import_snapshot(*snapshot, roster)
            }
            Update::Authority(update) => {
                let roster = get_roster(&update.snapshot.header)?;
                self.replica.import_authority_update(update, roster)
            }
        }
    }

    fn list_peers(&self, recipient: Recipient) -> Vec<PeerDetails> {
        let own_key = self.ledger.handles.peers.chain.own_key;
        match recipient {
            Recipient::One(key) => self.ledger.find_peer(&key).into_iter().collect(),
            Recipient::All(voters) => {
                let others =
                    voters.roster().validators.iter().filter(|voter| voter.ed25519 != own_key);
                others.map(Validator::to_peer).collect()
            }
        }
    }
}
