//! Makes this validator's tickets, and supervises each with a [`Sender`] until it has an outcome.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use coreguard_protocol::{
    Reason, ValIndex,
    messages::{
        Delegation, OwnTicket, ProxyReport, TicketBody, TicketEnvelope, TicketFailure, TicketId,
        TicketMessage, TicketOutcome,
    },
};
use coreguard_request::methods::{DelegateTicket, SubmitTicket};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_tickets::{Entry, Request, RingProver, Sender};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};

use super::session::Session;
use crate::{Event, request::RequestError, timing::MESSAGE_TIMEOUT};

impl Session {
    /// Proves and submits each attempt that this validator has not submitted yet, and announces those
    /// that it could not submit in time. `is_late_start` means that an earlier process had the time
    /// to submit them.
    pub async fn generate_tickets(self: &Arc<Self>, is_late_start: bool) {
        let Some(index) = self.member_index.map(usize::from) else { return };
        let mut attempts = self.list_unrecorded_attempts();
        if let Err(error) = self.submit_attempts(index, &mut attempts).await {
            if is_late_start && self.check_on_time().is_err() {
                return self.fail_unrecorded_tickets().await;
            }
            let (epoch, count) = (self.lottery.epoch(), attempts.len());
            tracing::warn!(%error, epoch, count, "tickets were dropped before their submission");
            self.handles.events.emit(Event::TicketsDropped { epoch, count });
        }
    }

    /// Fails the attempts that a validator has no record of and can no longer submit.
    /// It cannot tell whether an earlier run submitted them, because its disk may have been replaced.
    async fn fail_unrecorded_tickets(self: &Arc<Self>) {
        for attempt in self.list_unrecorded_attempts() {
            let body = self.handles.signer.derive_ticket_body(&self.lottery, attempt).await;
            let outcome = Some(TicketOutcome::Failed(TicketFailure::SenderDown));
            self.publish_outcome(OwnTicket { body, acknowledged_count: 0, outcome }).await;
        }
    }

    fn list_unrecorded_attempts(&self) -> BTreeSet<u8> {
        let mut attempts: BTreeSet<_> =
            (0..self.lottery.parameters().tickets_per_validator).collect();
        self.own_tickets.lock().values().for_each(|own| _ = attempts.remove(&own.body.attempt));
        attempts
    }

    /// Removes each of `attempts` once it is submitted.
    async fn submit_attempts(
        self: &Arc<Self>,
        index: usize,
        attempts: &mut BTreeSet<u8>,
    ) -> Result<(), RequestError> {
        if attempts.is_empty() {
            return Ok(());
        }
        self.check_on_time()?;
        let (ring, signer) = (self.lottery.get_ring(), &self.handles.signer);
        if !signer.is_ring_member(&self.lottery, index) {
            return Err(RequestError::from_local(
                "the schedule has another Bandersnatch key for this validator",
            ));
        }
        let prover = Arc::new(run_blocking(Pool::Background, move || RingProver::new(&ring)).await);
        while let Some(&attempt) = attempts.first() {
            self.check_on_time()?;
            let ticket = signer.prove_ticket(&self.lottery, prover.clone(), index, attempt).await;
            self.submit_with_retries(ticket).await?;
            attempts.remove(&attempt);
        }
        Ok(())
    }

    /// Repeats a submission that fails for a local cause, such as a full disk, until it is late.
    async fn submit_with_retries(
        self: &Arc<Self>,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        loop {
            match self.submit(ticket.clone()).await {
                // The operator has submitted the same attempt.
                Err(error) if error == Reason::DuplicateTicket.into() => return Ok(()),
                Err(error)
                    if self.check_on_time().is_ok() && error.0.reason != Reason::BadTicket =>
                {
                    sleep(self.lottery.parameters().slot_duration()).await;
                }
                result => return result,
            }
        }
    }

    fn check_on_time(&self) -> Result<(), Reason> {
        (self.now() < self.lottery.timing().on_time_end()).then_some(()).ok_or(Reason::LateTicket)
    }

    /// Returns once `ticket` is durable and bound to get an outcome.
    pub async fn submit(self: &Arc<Self>, ticket: TicketEnvelope) -> Result<(), RequestError> {
        let own_index = self.member_index.ok_or(Reason::Forbidden)?;
        let id = self.lottery.identify(&ticket)?;
        self.check_on_time()?;
        if self.own_tickets.lock().contains_key(&id) {
            return Err(Reason::DuplicateTicket.into());
        }
        let verification = self.run_until_decision(self.verify(own_index, ticket.clone()));
        let verified = verification.await.ok_or(Reason::LateTicket)??;
        self.store(Entry::Submitted(verified)).await?;
        self.start_supervision(ticket, false);
        Ok(())
    }

    /// Returns `None` if `job` has not ended by the decision time. A busy CPU can starve a job at
    /// a low priority for any time, and the sender must learn of that before the window ends.
    async fn run_until_decision<T>(&self, job: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            output = job => Some(output),
            () = self.sleep_until(self.lottery.timing().decision_time()) => None,
        }
    }

    /// Starts to supervise a durable `ticket`, unless that has started already. `is_recovered`
    /// means that an earlier process submitted it.
    pub fn start_supervision(self: &Arc<Self>, ticket: TicketEnvelope, is_recovered: bool) {
        let body = ticket.body();
        self.own_tickets.lock().entry(body.id).or_insert_with(|| {
            self.handles
                .supervisor
                .spawn("ticket supervision", self.clone().supervise(body, ticket, is_recovered));
            OwnTicket { body, acknowledged_count: 0, outcome: None }
        });
    }

    /// Performs CE 131.
    pub async fn send_to_primary_proxy(
        self: &Arc<Self>,
        ticket: TicketEnvelope,
    ) -> Result<(), RequestError> {
        let proxy = self.lottery.get_proxies(ticket.id())[0];
        if self.member_index == Some(proxy) {
            return self.accept_submission(proxy, ticket).await;
        }
        let peer = self.lottery.members().get_validator(proxy).to_peer();
        let message = TicketMessage { epoch: self.lottery.epoch(), ticket };
        let submission = self.call::<SubmitTicket>(&peer, &message);
        // No retry follows, so `request_timeout` would only hide the answer of a busy proxy.
        timeout(MESSAGE_TIMEOUT, submission).await?
    }

    async fn supervise(
        self: Arc<Self>,
        body: TicketBody,
        ticket: TicketEnvelope,
        is_recovered: bool,
    ) {
        let mut own_ticket = OwnTicket { body, acknowledged_count: 0, outcome: None };
        self.handles.wait_for_clock_check().await;
        self.sleep_until(self.lottery.timing().submission).await;
        let mut sender = Sender::new(&self.lottery, body.id, self.member_index);
        if is_recovered {
            sender.handle_resumption(self.now());
        }
        own_ticket.outcome = Some(self.deliver(sender, &mut own_ticket, ticket).await);
        self.publish_outcome(own_ticket).await;
    }

    /// Stores and announces the outcome of `own_ticket`. It is true even if the disk fails or
    /// stalls, so it waits for the write for at most a hundredth of the window after the decision time.
    async fn publish_outcome(self: &Arc<Self>, own_ticket: OwnTicket) {
        let (body, entry) = (own_ticket.body, Entry::Decided(own_ticket.clone()));
        let (session, timing) = (self.clone(), self.lottery.timing());
        let (completion_sender, completion) = oneshot::channel();
        self.handles.supervisor.spawn("ticket outcome storage", async move {
            if session.store(entry.clone()).await.is_err() {
                let interval = session.lottery.parameters().slot_duration();
                let retries = retry_store(Arc::downgrade(&session), entry, interval);
                session.handles.supervisor.spawn("ticket outcome storage", retries);
            }
            let _ = completion_sender.send(());
        });
        let deadline = self.now().max(timing.decision_time()) + timing.window() / 100;
        tokio::select! {
            biased;
            _ = completion => {}
            () = self.sleep_until(deadline.min(timing.outcome_deadline())) => {}
        }
        if let Some(TicketOutcome::Failed(failure)) = own_ticket.outcome {
            let (epoch, attempt) = (self.lottery.epoch(), body.attempt);
            tracing::warn!(%failure, epoch, attempt, "a ticket was not delivered");
        }
        *self.decided_at.lock() = Instant::now();
        self.own_tickets.lock().insert(body.id, own_ticket.clone());
        self.handles
            .events
            .emit(Event::TicketDecided { epoch: self.lottery.epoch(), ticket: own_ticket });
    }

    /// Runs the ticket's [`Sender`], and publishes its progress through `own_ticket`.
    async fn deliver(
        self: &Arc<Self>,
        mut sender: Sender,
        own_ticket: &mut OwnTicket,
        ticket: TicketEnvelope,
    ) -> TicketOutcome {
        let (body, timing) = (own_ticket.body, self.lottery.timing());
        let signing = self.handles.signer.sign_ticket_ownership(&self.lottery, body);
        let Some(ownership) = self.run_until_decision(signing).await else {
            let outcome = sender.get_outcome(timing.outcome_deadline());
            return outcome.expect("every ticket has an outcome at the deadline");
        };
        let message = TicketMessage { epoch: self.lottery.epoch(), ticket };
        let mut is_submission = self.now() < timing.on_time_end();
        let mut next_time = self.now();
        let mut requests = FuturesUnordered::new();
        loop {
            let now = self.now();
            if now > next_time + timing.request_timeout() {
                sender.handle_resumption(now);
            }
            if now >= timing.decision_time() {
                let is_responsive = |&index: &_| self.may_be_reachable(index);
                sender.add_responsive(sender.missing().clone().into_iter().filter(is_responsive));
            }
            if let Some(outcome) = sender.get_outcome(now) {
                if outcome == TicketOutcome::Failed(TicketFailure::Unacknowledged) {
                    tracing::warn!(missing = ?sender.missing(), "validators did not acknowledge a ticket");
                }
                return outcome;
            }
            while let Some(request) = sender.poll_request(now) {
                let delegation = Delegation {
                    message: message.clone(),
                    ownership: ownership.clone(),
                    missing: sender.missing().clone(),
                    should_forward: request.should_forward,
                };
                requests.push(self.ask_proxy(
                    request,
                    delegation,
                    std::mem::take(&mut is_submission),
                ));
            }
            // Regular wake-ups reveal a pause of the process.
            next_time = sender.get_next_time(now).clamp(now, now + timing.request_timeout());
            tokio::select! {
                biased;
                Some((proxy, report)) = requests.next() => {
                    let acknowledged: Option<Vec<_>> = report.map(|report| {
                        sender.add_responsive(report.responsive);
                        sender.set_pending_count(proxy, report.pending_count);
                        report.acknowledgements.iter().map(|entry| entry.validator).collect()
                    });
                    sender.handle_response(proxy, acknowledged.as_deref(), self.now());
                    own_ticket.acknowledged_count = sender.get_acknowledged_count();
                    self.own_tickets.lock().insert(body.id, own_ticket.clone());
                }
                () = self.sleep_until(next_time) => {}
            }
        }
    }

    /// Returns the proxy with its report, if that is valid. A ticket's first request is JAMNP-S's.
    async fn ask_proxy(
        self: &Arc<Self>,
        request: Request,
        delegation: Delegation,
        is_submission: bool,
    ) -> (ValIndex, Option<ProxyReport>) {
        let id = delegation.message.ticket.id();
        let exchange = async {
            if is_submission {
                self.send_to_primary_proxy(delegation.message.ticket)
                    .await
                    .map(|()| ProxyReport::default())
            } else {
                self.delegate(request.proxy, delegation).await
            }
        };
        let acknowledged = match timeout(request.timeout, exchange).await {
            Ok(Ok(report)) => self.verify_report(id, report).await,
            _ => None,
        };
        (request.proxy, acknowledged)
    }

    async fn delegate(
        self: &Arc<Self>,
        proxy: ValIndex,
        delegation: Delegation,
    ) -> Result<ProxyReport, RequestError> {
        if self.member_index == Some(proxy) {
            return self.accept_delegation(proxy, delegation).await;
        }
        let peer = self.lottery.members().get_validator(proxy).to_peer();
        self.call::<DelegateTicket>(&peer, &delegation).await
    }

    async fn verify_report(&self, id: TicketId, report: ProxyReport) -> Option<ProxyReport> {
        let lottery = self.lottery.clone();
        let verify =
            move || lottery.verify_acknowledgements(id, &report.acknowledgements).then_some(report);
        // Behind a backlog of proofs, the last acknowledgements would miss the decision.
        run_blocking(Pool::Short, verify).await
    }
}

/// Tries to store `entry` every `interval`, until that succeeds or `session` has expired.
async fn retry_store(session: Weak<Session>, entry: Entry, interval: Duration) {
    loop {
        sleep(interval).await;
        let Some(session) = session.upgrade() else { return };
        if session.store(entry.clone()).await.is_ok() {
            return;
        }
    }
}
