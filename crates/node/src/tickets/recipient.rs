//! Pools forwarded tickets. Those that arrive within one commit interval share an fsync.

use std::sync::Arc;

use coreguard_protocol::{
    Reason, Signature, ValIndex,
    messages::{TicketEnvelope, TicketId},
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_tickets::{Entry, Lottery, TicketPool, VerifiedTicket};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::{Handles, session::Session};
use crate::{Event, request::RequestError};

/// More than one CPU verifies in a commit interval.
const MAX_BATCH_LEN: usize = 1_024;

pub struct Deposit {
    ticket: Box<VerifiedTicket>,
    reply: oneshot::Sender<Result<(), RequestError>>,
}

impl Session {
    /// Returns once a ticket that member `proxy` forwarded is durable.
    pub async fn receive(
        &self,
        proxy: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        let id = self.lottery.identify(&ticket)?;
        if !self.lottery.get_proxies(id).contains(&proxy) {
            return Err(Reason::WrongProxy.into());
        }
        self.deposit(proxy, id, ticket).await
    }

    /// Verifies ticket `id` from member `peer`, and returns once it is durable.
    pub async fn deposit(
        &self,
        peer: ValIndex,
        id: TicketId,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        if self.pool.contains(id) {
            return Err(Reason::DuplicateTicket.into());
        }
        // Verifying the retries of a ticket that is still queued would make a backlog grow.
        if !self.pending_tickets.lock().insert(id) {
            return Err(Reason::Overloaded.into());
        }
        scopeguard::defer! { self.pending_tickets.lock().remove(&id); }
        let ticket = Box::new(self.verify(peer, ticket).await?);
        let (reply, durability) = oneshot::channel();
        self.deposits.try_send(Deposit { ticket, reply }).map_err(|_| Reason::Overloaded)?;
        durability.await.map_err(|_| Reason::LocalFailure)?
    }

    /// As [`Self::receive`], and signs for the ticket. A retry gets the same signature.
    pub async fn receive_and_acknowledge(
        &self,
        proxy: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<Signature, RequestError> {
        let id = ticket.id();
        ignore_duplicate(self.receive(proxy, ticket).await)?;
        // A syncing validator stores tickets, but signs nothing.
        Ok(self.handles.signer.sign_ticket_acknowledgement(&self.lottery, id)?)
    }
}

/// Treats a ticket that was pooled before as one that is pooled now.
pub fn ignore_duplicate(result: Result<(), RequestError>) -> Result<(), RequestError> {
    match result {
        Err(RequestError(refusal)) if refusal.reason == Reason::DuplicateTicket => Ok(()),
        result => result,
    }
}

/// Starts the task that commits deposits to `pool`. It ends when the returned sender is dropped.
pub fn start_committer(
    handles: &Arc<Handles>,
    lottery: &Lottery,
    pool: Arc<TicketPool>,
) -> mpsc::Sender<Deposit> {
    let (sender, mut deposits) = mpsc::channel::<Deposit>(MAX_BATCH_LEN);
    let (epoch, interval) = (lottery.epoch(), lottery.timing().commit_interval());
    let task_handles = handles.clone();
    handles.supervisor.spawn("ticket commits", async move {
        let mut batch = Vec::new();
        while deposits.recv_many(&mut batch, MAX_BATCH_LEN).await > 0 {
            let split = |Deposit { ticket, reply }| (Entry::Received(*ticket), reply);
            let (entries, replies): (Vec<_>, Vec<_>) = batch.drain(..).map(split).unzip();
            let (pool, handles) = (pool.clone(), task_handles.clone());
            let commit = move || {
                for ticket in pool.commit(entries)? {
                    handles.events.emit(Event::TicketPooled { epoch, ticket });
                }
                Ok(())
            };
            let durability = run_blocking(Pool::Short, commit).await;
            for reply in replies {
                // The ticket stays pooled if its proxy has gone.
                let _ = reply.send(durability);
            }
            sleep(interval).await;
        }
    });
    sender
}
