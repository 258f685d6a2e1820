//! Accepts tickets as their proxy, and forwards each on its [`Forwarder`]'s schedule.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use coreguard_protocol::{
    MAX_CLOCK_SKEW, Reason, Signature, ValIndex,
    messages::{
        Acknowledgement, Delegation, ProxyReport, TicketEnvelope, TicketId, TicketMessage,
        TicketQuery,
    },
};
use coreguard_request::methods::{ForwardAcknowledgedTicket, QueryTicket};
use coreguard_tickets::{Assignment, Entry, Forward, Forwarder};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::session::Session;
use crate::request::RequestError;

/// One ticket that this validator forwards.
pub struct Duty {
    id: TicketId,
    message: TicketMessage,
    /// The member that has proved that it made the ticket.
    owner: OnceLock<ValIndex>,
    forwarder: Mutex<Forwarder>,
    /// The validators that answered a forward with anything but a valid acknowledgement.
    refusers: Mutex<BTreeSet<ValIndex>>,
    recipients_changed: Notify,
}

impl Session {
    /// Returns once this validator has durably agreed to forward `ticket` to every recipient.
    pub async fn accept_submission(
        self: &Arc<Self>,
        sender: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        let id = self.lottery.identify(&ticket)?;
        if self.now() >= self.lottery.timing().on_time_end() + MAX_CLOCK_SKEW {
            return Err(Reason::LateTicket.into());
        }
        if self.member_index != Some(self.lottery.get_proxies(id)[0]) {
            return Err(Reason::WrongProxy.into());
        }
        if self.duties.lock().contains_key(&id) || self.pool.contains(id) {
            return Err(Reason::DuplicateTicket.into());
        }
        let recipients = (0..self.lottery.parameters().validator_count).collect();
        self.assign(sender, ticket, recipients).await.map(drop)
    }

    /// Applies the instruction of a ticket's maker, and reports on the validators that it lacks.
    pub async fn accept_delegation(
        self: &Arc<Self>,
        sender: ValIndex,
        Delegation { message, ownership, missing, should_forward }: Delegation,
    ) -> Result<ProxyReport, RequestError> {
        if missing.last() >= Some(&self.lottery.parameters().validator_count) {
            return Err(Reason::Malformed.into());
        }
        let id = self.lottery.identify(&message.ticket)?;
        if !self.member_index.is_some_and(|index| self.lottery.get_proxies(id).contains(&index)) {
            return Err(Reason::WrongProxy.into());
        }
        let get_duty = || self.duties.lock().get(&id).cloned();
        if get_duty().is_none_or(|duty| duty.owner.get() != Some(&sender)) {
            let (lottery, ticket) = (self.lottery.clone(), message.ticket.clone());
            let check = move || lottery.verify_ownership(&ticket, sender, &ownership).then_some(());
            self.run_check(sender, check).await?;
        }
        let recipients = if should_forward { missing.clone() } else { BTreeSet::new() };
        let duty = match get_duty() {
            Some(duty) => duty,
            None if should_forward => {
                self.assign(sender, message.ticket, recipients.clone()).await?
            }
            None => return Ok(ProxyReport::default()),
        };
        duty.owner.get_or_init(|| sender);
        duty.recipients_changed.notify_one();
        let is_responsive =
            |&index: &_| self.may_be_reachable(index) || duty.refusers.lock().contains(&index);
        let responsive = missing.iter().copied().filter(is_responsive).collect();
        let mut forwarder = duty.forwarder.lock();
        forwarder.set_recipients(recipients, self.now());
        Ok(ProxyReport {
            acknowledgements: forwarder.get_acknowledgements(&missing),
            responsive,
            pending_count: forwarder.get_pending_count(|index| !self.is_unreachable(index)),
        })
    }

    /// Starts to forward a durable `assignment`, unless its ticket is already being forwarded.
    pub fn start_duty(self: &Arc<Self>, assignment: Assignment) -> Arc<Duty> {
        let Assignment { ticket, accepted_at, recipients } = assignment;
        let id = ticket.id();
        let create_duty = || {
            let mut forwarder = Forwarder::new(&self.lottery, id, self.handles.chain.own_key);
            forwarder.set_recipients(recipients, accepted_at);
            let duty = Arc::new(Duty {
                id,
                message: TicketMessage { epoch: self.lottery.epoch(), ticket },
                owner: OnceLock::new(),
                forwarder: Mutex::new(forwarder),
                refusers: Mutex::default(),
                recipients_changed: Notify::new(),
            });
            self.handles
                .supervisor
                .spawn("ticket forwarding", self.clone().perform_duty(duty.clone()));
            duty
        };
        self.duties.lock().entry(id).or_insert_with(create_duty).clone()
    }

    async fn assign(
        self: &Arc<Self>,
        sender: ValIndex,
        ticket: TicketEnvelope,
        recipients: BTreeSet<ValIndex>,
    ) -> Result<Arc<Duty>, RequestError> {
        self.verify(sender, ticket.clone()).await?;
        let assignment = Assignment { ticket, accepted_at: self.now(), recipients };
        self.store(Entry::Assigned(assignment.clone())).await?;
        Ok(self.start_duty(assignment))
    }

    async fn perform_duty(self: Arc<Self>, duty: Arc<Duty>) {
        self.handles.wait_for_clock_check().await;
        let window_end = self.lottery.timing().window_end;
        let is_reachable = |index| !self.is_unreachable(index);
        let mut forwards = FuturesUnordered::new();
        while self.now() < window_end {
            let next_time = {
                let (mut forwarder, now) = (duty.forwarder.lock(), self.now());
                forwarder.set_queueing_delay(self.handles.load.get_queueing_delay());
                while let Some(forward) = forwarder.poll_forward(now, is_reachable) {
                    forwards.push(self.send_forward(&duty, forward));
                }
                forwarder.get_next_time(now).unwrap_or(window_end)
            };
            tokio::select! {
                biased;
                Some(()) = forwards.next() => {}
                () = duty.recipients_changed.notified() => {}
                () = self.sleep_until(next_time) => {}
            }
        }
        drop(forwards);
        // The sender's last poll follows the window.
        self.sleep_until(self.lottery.timing().outcome_deadline() + MAX_CLOCK_SKEW).await;
        self.duties.lock().remove(&duty.id);
    }

    /// A forward has no timeout but the end of the window: while its stream is open, the recipient
    /// has the ticket or the transport is delivering it.
    async fn send_forward(&self, duty: &Duty, forward: Forward) {
        let (validator, sent_at) = (forward.recipient, self.now());
        let reply = self.request_acknowledgement(duty, forward).await;
        // One signature costs less to verify than to hand to another thread. A forged one that
        // reached the sender would discredit this proxy.
        let signature = reply.ok().filter(|&signature| {
            self.lottery
                .verify_acknowledgements(duty.id, &[Acknowledgement { validator, signature }])
        });
        if signature.is_none() && reply != Err(Reason::Timeout.into()) {
            duty.refusers.lock().insert(validator);
        }
        duty.forwarder.lock().handle_result(validator, signature, sent_at);
    }

    async fn request_acknowledgement(
        &self,
        duty: &Duty,
        forward: Forward,
    ) -> Result<Signature, RequestError> {
        let (peer, message) = (self.get_recipient(forward.recipient), &duty.message);
        if self.is_local(&peer) {
            let own_index = self.member_index.ok_or(Reason::WrongProxy)?;
            return self.receive_and_acknowledge(own_index, message.ticket.clone()).await;
        }
        let _permit = self.forward_permits[usize::from(forward.recipient)].acquire().await;
        if forward.should_query_first {
            let query = TicketQuery { epoch: message.epoch, id: duty.id };
            match self.call::<QueryTicket>(&peer, &query).await {
                Err(error) if error == Reason::NotFound.into() => {
                    duty.refusers.lock().insert(forward.recipient);
                }
                result => return result,
            }
        }
        self.call::<ForwardAcknowledgedTicket>(&peer, message).await
    }
}
