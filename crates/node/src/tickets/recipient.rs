//! Pools forwarded tickets. Those that arrive within `Timing::batch_delay` share one batch
//! verification and one fsync.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
    sync::{Arc, Weak},
    time::Duration,
};

use coreguard_protocol::{
    Reason, Signature, ValIndex,
    messages::{TicketEnvelope, TicketId},
};
use coreguard_runtime::run_durable_write;
use coreguard_tickets::{Entry, VerifiedTicket};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::sleep,
};

use super::{
    idle::{run_unless_busy, run_when_idle},
    session::Session,
};
use crate::{Event, request::RequestError};

/// A longer batch would save little per ticket, and delay the acknowledgements of a backlog.
const MAX_BATCH_LEN: usize = 128;
/// A shorter batch takes a few milliseconds, which are not worth waiting for an idle CPU.
const MIN_IDLE_BATCH_LEN: usize = 5;
/// Each peer's share of the queue, and so the most invalid proofs that it can get into batches.
pub const MAX_QUEUED_TICKETS_PER_PEER: usize = 32;

/// The received tickets that await their verification or their commit.
pub struct TicketQueue {
    sender: mpsc::UnboundedSender<QueuedTicket>,
    /// By participant. They bound the channel.
    peer_permits: Vec<Arc<Semaphore>>,
    /// Each channel closes when its ticket leaves the queue.
    completions: Mutex<BTreeMap<TicketId, watch::Receiver<()>>>,
    /// The participants that have failed a batch. Their tickets are verified singly before they are queued.
    distrusted_peers: Mutex<BTreeSet<ValIndex>>,
}

pub struct QueuedTicket {
    peer: ValIndex,
    ticket: TicketEnvelope,
    reply: oneshot::Sender<Result<(), RequestError>>,
    _permit: OwnedSemaphorePermit,
    _completion: watch::Sender<()>,
}

impl TicketQueue {
    /// Returns the queue, and its receiver for [`process_batches`].
    pub fn new(participant_count: u16) -> (Self, mpsc::UnboundedReceiver<QueuedTicket>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let create_permits = |_| Arc::new(Semaphore::new(MAX_QUEUED_TICKETS_PER_PEER));
        let peer_permits = (0..participant_count).map(create_permits).collect();
        let (completions, distrusted_peers) = Default::default();
        (Self { sender, peer_permits, completions, distrusted_peers }, receiver)
    }

    /// Marks ticket `id` as queued until the returned value is dropped. Fails if it already is.
    fn reserve_id(&self, id: TicketId) -> Result<watch::Sender<()>, Reason> {
        let mut completions = self.completions.lock();
        completions.retain(|_, completion| completion.has_changed().is_ok());
        if completions.contains_key(&id) {
            return Err(Reason::Overloaded);
        }
        let (sender, receiver) = watch::channel(());
        completions.insert(id, receiver);
        Ok(sender)
    }

    async fn wait_until_dequeued(&self, id: TicketId) {
        let completion = self.completions.lock().get(&id).cloned();
        if let Some(mut completion) = completion {
            // No value is ever sent, so this returns when the channel closes.
            let _ = completion.changed().await;
        }
    }
}

impl Session {
    /// Returns once a ticket that member `proxy` forwarded is durable.
    pub async fn receive(
        &self,
        proxy: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        let id = self.lottery.identify(&ticket)?;
        self.check_proxy(proxy, id)?;
        self.add_new_ticket(proxy, id, ticket).await
    }

    /// As [`Self::receive`], and signs for the ticket. A duplicate gets the same signature.
    pub async fn receive_and_acknowledge(
        &self,
        proxy: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<Signature, RequestError> {
        let id = self.lottery.identify(&ticket)?;
        self.check_proxy(proxy, id)?;
        self.add_ticket(proxy, id, ticket).await?;
        self.sign_acknowledgement(id)
    }

    /// Signs for ticket `id` once it is pooled. Fails with `NotFound` if it is not even queued.
    pub async fn wait_and_acknowledge(
        &self,
        proxy: ValIndex,
        id: TicketId,
    ) -> Result<Signature, RequestError> {
        self.check_proxy(proxy, id)?;
        self.queue.wait_until_dequeued(id).await;
        self.sign_acknowledgement(id)
    }

    /// Returns once ticket `id` is durable. It verifies the copy of participant `peer` only if no
    /// earlier copy gets pooled.
    pub async fn add_ticket(
        &self,
        peer: ValIndex,
        id: TicketId,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        self.queue.wait_until_dequeued(id).await;
        match self.add_new_ticket(peer, id, ticket).await {
            Err(_) if self.pool.contains(id) => Ok(()),
            result => result,
        }
    }

    /// As [`Self::add_ticket`], but fails if the ticket is already queued or pooled.
    async fn add_new_ticket(
        &self,
        peer: ValIndex,
        id: TicketId,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        if self.pool.contains(id) {
            return Err(Reason::DuplicateTicket.into());
        }
        let _completion = self.queue.reserve_id(id)?;
        let permits = self.queue.peer_permits[usize::from(peer)].clone();
        let _permit = permits.acquire_owned().await.expect("the semaphore is never closed");
        if self.queue.distrusted_peers.lock().contains(&peer) {
            self.verify(peer, ticket.clone()).await?;
        }
        let (reply, durability) = oneshot::channel();
        let queued = QueuedTicket { peer, ticket, reply, _permit, _completion };
        self.queue.sender.send(queued).map_err(|_| Reason::LocalFailure)?;
        durability.await.map_err(|_| Reason::LocalFailure)?
    }

    fn check_proxy(&self, proxy: ValIndex, id: TicketId) -> Result<(), Reason> {
        self.lottery.get_proxies(id).contains(&proxy).then_some(()).ok_or(Reason::WrongProxy)
    }

    fn sign_acknowledgement(&self, id: TicketId) -> Result<Signature, RequestError> {
        if !self.pool.contains(id) {
            return Err(Reason::NotFound.into());
        }
        if !self.pool.is_durable() {
            return Err(Reason::LocalFailure.into());
        }
        // A syncing validator stores tickets, but signs nothing.
        Ok(self.handles.signer.sign_ticket_acknowledgement(&self.lottery, id)?)
    }

    async fn process_batch(&self, batch: Vec<QueuedTicket>) {
        let (verifier, entropy) = (self.get_verifier().await, self.lottery.entropy());
        let tickets: Vec<_> = batch.iter().map(|queued| queued.ticket.clone()).collect();
        let verify = move || verifier.verify_batch(entropy, &tickets);
        let timing = self.lottery.timing();
        // The repeat of a starved batch would come too late for the senders' decisions.
        let is_urgent =
            (timing.retry_end() - timing.idle_timeout()..timing.window_end).contains(&self.now());
        let results = if is_urgent || batch.len() < MIN_IDLE_BATCH_LEN {
            run_unless_busy(&self.handles.load, timing.idle_timeout(), verify).await
        } else {
            run_when_idle(timing.idle_timeout(), verify).await
        };
        let durability = self.commit_tickets(results.iter().flatten().cloned().collect()).await;
        for (queued, verified) in batch.into_iter().zip(results) {
            if verified.is_none() {
                self.queue.distrusted_peers.lock().insert(queued.peer);
            }
            // The ticket stays pooled if its proxy has gone.
            let _ =
                queued.reply.send(verified.map_or(Err(Reason::BadTicket.into()), |_| durability));
        }
    }

    async fn commit_tickets(&self, tickets: Vec<VerifiedTicket>) -> Result<(), RequestError> {
        let (pool, handles, epoch) =
            (self.pool.clone(), self.handles.clone(), self.lottery.epoch());
        let commit = move || {
            for ticket in pool.commit(tickets.into_iter().map(Entry::Received).collect())? {
                handles.events.emit(Event::TicketPooled { epoch, ticket });
            }
            Ok(())
        };
        run_durable_write(commit).await
    }
}

/// Verifies and commits the tickets of `session`'s queue, until `session` is dropped.
pub async fn process_batches(
    session: Weak<Session>,
    mut receiver: mpsc::UnboundedReceiver<QueuedTicket>,
    batch_delay: Duration,
) {
    while let Some(first) = receiver.recv().await {
        // A peer whose share is full, as in a catch-up, adds nothing by waiting.
        if 1 + receiver.len() < MAX_QUEUED_TICKETS_PER_PEER {
            sleep(batch_delay).await;
        }
        let tickets = iter::once(first).chain(iter::from_fn(|| receiver.try_recv().ok()));
        let batch = tickets.take(MAX_BATCH_LEN).collect();
        let Some(session) = session.upgrade() else { return };
        session.process_batch(batch).await;
    }
}
