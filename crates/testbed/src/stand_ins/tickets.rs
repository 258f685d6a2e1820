//! Stand-ins as senders, proxies and recipients of tickets.
//!
//! A stand-in's ticket goes to the real validators only. A real validator's goes to all, because
//! its sender collects the acknowledgements, but a stand-in acknowledges to another without I/O.
//! A stand-in retries without CE 254, which only adds load to the real validators.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, Signature, ValIndex, codec,
    messages::{
        Delegation, MAX_FETCHED_TICKETS, PoolRequest, ProxyReport, TicketEnvelope, TicketId,
        TicketMessage, kind,
    },
};
use coreguard_request::{
    call,
    methods::{ForwardAcknowledgedTicket, SubmitTicket},
};
use coreguard_runtime::{Clock, SystemClock};
use coreguard_tickets::{Forwarder, Lottery};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{StandIn, StandIns};
use crate::{
    faults::NodeId,
    tickets::{Submission, SubmissionKind},
    timebase::get_time_until,
};

/// By ticket and proxy.
pub(super) type Duties = Mutex<BTreeMap<(TicketId, ValIndex), Arc<Duty>>>;

/// One ticket that the stand-in `proxy` forwards.
pub(super) struct Duty {
    proxy: ValIndex,
    message: TicketMessage,
    forwarder: Mutex<Forwarder>,
    forwarder_changed: Notify,
}

impl StandIns {
    /// Starts one task for each of the stand-ins' `submissions`.
    pub(super) fn spawn_submissions(
        self: &Arc<Self>,
        submissions: &BTreeMap<NodeId, Vec<Submission>>,
    ) -> anyhow::Result<()> {
        for &sender in self.members.keys() {
            for submission in submissions.get(&sender.into()).into_iter().flatten() {
                let message = codec::decode(&submission.message)?;
                let lottery = self.get_lottery(&message)?;
                let earliest_time = lottery.timing().submission.as_micros() as u64;
                let time = self.layout.timebase.get_time(submission.run_slot).max(earliest_time);
                let (this, is_valid) = (self.clone(), submission.kind == SubmissionKind::Valid);
                self.spawn(async move {
                    sleep(get_time_until(time)).await;
                    this.submit_ticket(&this.members[&sender], &lottery, message, is_valid).await;
                });
            }
        }
        Ok(())
    }

    async fn submit_ticket(
        self: &Arc<Self>,
        sender: &StandIn,
        lottery: &Lottery,
        message: TicketMessage,
        is_valid: bool,
    ) {
        let proxies = lottery.get_proxies(message.ticket.id());
        // The sender would replace a proxy that fails, so the ticket starts at one that does not.
        let is_reliable = |index: &&ValIndex| {
            self.members.contains_key(index)
                && self.list_faults(**index, f64::INFINITY).all(|fault| fault.is_reachable())
        };
        if let Some(peer) = self.real_validators.get(&proxies[0]) {
            // The proxy refuses the submissions that are not valid.
            let _ =
                call::<SubmitTicket>(&sender.endpoint, peer, TrafficClass::Background, &message)
                    .await;
        } else if is_valid && let Some(&proxy) = proxies.iter().find(is_reliable) {
            self.assign_duty(
                lottery,
                proxy,
                message,
                self.real_validators.keys().copied().collect(),
            );
        }
    }

    /// Serves CE 131.
    pub(super) fn accept_submission(
        self: &Arc<Self>,
        proxy: &StandIn,
        message: TicketMessage,
    ) -> Result<(), Reason> {
        let recipients = (0..self.scenario.cluster.validators).collect();
        self.assign_duty(&self.get_lottery(&message)?, proxy.index, message, recipients);
        Ok(())
    }

    /// Serves CE 220.
    pub(super) fn accept_delegation(
        self: &Arc<Self>,
        proxy: &StandIn,
        Delegation { message, missing, should_forward, .. }: Delegation,
    ) -> Result<ProxyReport, Reason> {
        let recipients = if should_forward { missing.clone() } else { BTreeSet::new() };
        let duty = self.assign_duty(&self.get_lottery(&message)?, proxy.index, message, recipients);
        let acknowledgements = duty.forwarder.lock().get_acknowledgements(&missing);
        let pending_count =
            duty.forwarder.lock().get_pending_count(|index| self.is_reachable(index));
        // The sender probes the missing validators itself before it decides.
        Ok(ProxyReport { acknowledgements, responsive: BTreeSet::new(), pending_count })
    }

    /// Serves CE 221.
    pub(super) fn acknowledge_ticket(
        &self,
        recipient: &StandIn,
        message: &TicketMessage,
    ) -> Result<Signature, Reason> {
        Ok(self.get_lottery(message)?.sign_acknowledgement(message.ticket.id(), &recipient.key))
    }

    /// Serves CE 223.
    pub(super) fn list_missing_tickets(&self, request: &PoolRequest) -> Vec<TicketEnvelope> {
        let tickets: BTreeMap<_, _> = (self.duties.lock().iter())
            .filter(|((id, _), duty)| {
                duty.message.epoch == request.epoch && !request.held.contains(id)
            })
            .map(|(&(id, _), duty)| (id, duty.message.ticket.clone()))
            .collect();
        tickets.into_values().take(MAX_FETCHED_TICKETS).collect()
    }

    fn get_lottery(&self, message: &TicketMessage) -> Result<Lottery, Reason> {
        Lottery::new(&*self.layout.schedule, message.epoch).ok_or(Reason::UnknownEpoch)
    }

    fn assign_duty(
        self: &Arc<Self>,
        lottery: &Lottery,
        proxy: ValIndex,
        message: TicketMessage,
        recipients: BTreeSet<ValIndex>,
    ) -> Arc<Duty> {
        let id = message.ticket.id();
        let start_duty = || {
            let forwarder = Forwarder::new(lottery, id, self.members[&proxy].key.public()).into();
            let duty =
                Arc::new(Duty { proxy, message, forwarder, forwarder_changed: Notify::new() });
            self.spawn(self.clone().perform_duty(duty.clone()));
            duty
        };
        let duty = self.duties.lock().entry((id, proxy)).or_insert_with(start_duty).clone();
        duty.forwarder.lock().set_recipients(recipients, SystemClock.now());
        duty.forwarder_changed.notify_one();
        duty
    }

    async fn perform_duty(self: Arc<Self>, duty: Arc<Duty>) {
        let is_reachable = |index| self.is_reachable(duty.proxy) && self.is_reachable(index);
        loop {
            let idle_time = {
                let (mut forwarder, now) = (duty.forwarder.lock(), SystemClock.now());
                while let Some(forward) = forwarder.poll_forward(now, is_reachable) {
                    self.spawn(self.clone().forward_ticket(duty.clone(), forward.recipient));
                }
                forwarder.get_next_time(now).map_or(Duration::MAX, |time| time.saturating_sub(now))
            };
            // Either outcome calls for another poll.
            let _ = timeout(idle_time, duty.forwarder_changed.notified()).await;
        }
    }

    async fn forward_ticket(self: Arc<Self>, duty: Arc<Duty>, recipient: ValIndex) {
        let sent_at = SystemClock.now();
        let signature = match self.real_validators.get(&recipient) {
            Some(peer) => {
                let (kind, class) = (kind::FORWARD_ACKNOWLEDGED_TICKET, TrafficClass::Background);
                let endpoint = &self.members[&duty.proxy].endpoint;
                let request =
                    call::<ForwardAcknowledgedTicket>(endpoint, peer, class, &duty.message);
                self.complete_request(kind, request).await
            }
            None => self.acknowledge_ticket(&self.members[&recipient], &duty.message).ok(),
        };
        duty.forwarder.lock().handle_result(recipient, signature, sent_at);
        duty.forwarder_changed.notify_one();
    }
}
