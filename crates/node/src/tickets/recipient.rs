//! Pools forwarded tickets. Those that arrive within one commit interval share an fsync.

use std::sync::Arc;

use coreguard_protocol::{Reason, Signature, ValIndex, messages::TicketEnvelope};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_tickets::{Entry, Lottery, TicketPool, VerifiedTicket};
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};

use super::session::Session;
use crate::{Event, context::Context, request::RequestError};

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
        if self.pool.contains(id) {
            return Err(Reason::DuplicateTicket.into());
        }
        self.deposit(proxy, ticket).await
    }

    /// Verifies a ticket from member `peer`, and returns once it is durable.
    pub async fn deposit(
        &self,
        peer: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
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
        match self.receive(proxy, ticket).await {
            Err(RequestError(refusal)) if refusal.reason == Reason::DuplicateTicket => {}
            result => result?,
        }
        // A syncing validator stores tickets, but signs nothing.
        self.context.sync.get_first_signable_anchor()?;
        Ok(self.lottery.sign_acknowledgement(id, &self.context.key))
    }
}

/// Starts the task that commits deposits to `pool`. It ends when the returned sender is dropped.
pub fn start_committer(
    context: &Arc<Context>,
    lottery: &Lottery,
    pool: Arc<TicketPool>,
) -> mpsc::Sender<Deposit> {
    let (sender, mut deposits) = mpsc::channel::<Deposit>(MAX_BATCH_LEN);
    let (epoch, interval) = (lottery.epoch(), lottery.timing().commit_interval());
    let task_context = context.clone();
    context.spawn(async move {
        let mut batch = Vec::new();
        while deposits.recv_many(&mut batch, MAX_BATCH_LEN).await > 0 {
            let split = |Deposit { ticket, reply }| (Entry::Received(*ticket), reply);
            let (entries, replies): (Vec<_>, Vec<_>) = batch.drain(..).map(split).unzip();
            let (pool, context) = (pool.clone(), task_context.clone());
            let commit = move || {
                for ticket in pool.commit(entries)? {
                    context.emit(Event::TicketPooled { epoch, ticket });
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
