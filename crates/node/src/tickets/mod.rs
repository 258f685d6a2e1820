//! The ticket lottery. `coreguard-tickets` makes the decisions, and this module does their I/O.
//!
//! | Module | Duty |
//! |---|---|
//! | `session` | One lottery's state, and the verification of single proofs |
//! | `sender` | Makes this validator's tickets and supervises their proxies |
//! | `probes` | Finds out which recipients this validator can reach |
//! | `proxy` | Accepts tickets from senders and forwards them on schedule |
//! | `recipient` | Verifies and pools forwarded tickets in batches, and acknowledges them |
//! | `catch_up` | Fetches the tickets that the proxies could not deliver |
//! | `idle` | Builds rings and verifies batches in spare CPU time |

mod catch_up;
mod idle;
mod probes;
mod proxy;
mod recipient;
mod sender;
mod session;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_network::{Endpoint, TrafficClass};
use coreguard_protocol::{
    EpochIndex, MAX_CLOCK_SKEW, Reason, ValIndex,
    messages::{LotteryStatus, MAX_SMALL_MESSAGE_LEN, TicketId, TicketMessage},
};
use coreguard_request::methods::{
    DelegateTicket, FetchTickets, ForwardAcknowledgedTicket, ForwardTicket, GetLotteryStatus,
    QueryTicket, SubmitTicket,
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use coreguard_tickets::{Lottery, TicketPool, Timing};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use self::session::Session;
use crate::{
    chain::Chain,
    events::EventSender,
    limits::LoadMonitor,
    request::{Call, Request, RequestError},
    signer::Signer,
    supervisor::Supervisor,
    timing::PEER_REQUEST_TIMEOUT,
};

/// What the lottery uses of the node.
pub struct Handles {
    pub chain: Arc<Chain>,
    pub signer: Arc<Signer>,
    pub endpoint: Endpoint,
    pub files: Arc<StateFiles>,
    pub load: Arc<LoadMonitor>,
    pub events: EventSender,
    pub supervisor: Supervisor,
    pub is_generation_enabled: bool,
    /// When the node started.
    pub start_instant: Instant,
}

impl Handles {
    /// Returns the lottery's time, which ignores a step of the clock that peers have not confirmed.
    ///
    /// Before the first agreement it is the local clock. That may decide whether to serve a request,
    /// but each task runs only once, and so waits for the agreement or [`Self::wait_for_clock_check`].
    fn now(&self) -> Duration {
        self.chain.agreement.get_last_confirmed_time().unwrap_or_else(|| self.chain.now())
    }

    /// Waits for the first agreement, unless too few peers answer. A sender that is alone must still
    /// learn that its tickets failed.
    async fn wait_for_clock_check(&self) {
        let deadline = self.start_instant + 2 * PEER_REQUEST_TIMEOUT;
        self.chain.agreement.wait_for_clock_check(deadline).await;
    }
}

pub struct Tickets {
    handles: Arc<Handles>,
    /// By the epoch in which the tickets are used: the current one, the next, and older ones
    /// while they have recent outcomes.
    sessions: Mutex<BTreeMap<EpochIndex, Arc<Session>>>,
}

impl Tickets {
    pub fn start(handles: Arc<Handles>) -> Arc<Self> {
        let this = Arc::new(Self { handles: handles.clone(), sessions: Mutex::default() });
        if handles.chain.parameters().tickets_per_validator > 0 {
            handles.supervisor.spawn_service("lotteries", this.clone().follow_epochs());
        }
        this
    }

    /// Returns the lottery for `epoch`, by default the next one, with this validator's own tickets.
    pub async fn get_status(
        &self,
        epoch: Option<EpochIndex>,
    ) -> Result<LotteryStatus, RequestError> {
        let epoch = epoch.unwrap_or(self.get_current_epoch().saturating_add(1));
        Ok(self.get_retained_session(epoch).await?.get_status())
    }

    /// Takes responsibility for the delivery of a ticket that this validator's key made.
    pub async fn submit(&self, message: TicketMessage) -> Result<(), RequestError> {
        self.get_open_session(message.epoch, self.handles.now()).await?.submit(message.ticket).await
    }

    /// Sends `message` to its primary proxy once, whether or not it is valid or on time.
    pub async fn send_to_proxy(&self, message: TicketMessage) -> Result<(), RequestError> {
        self.get_session(message.epoch).await?.send_to_primary_proxy(message.ticket).await
    }

    /// Serves CE 131.
    pub async fn handle_submission(
        &self,
        mut call: Call<'_, SubmitTicket>,
    ) -> Result<(), RequestError> {
        let message = call.receive().await?;
        let (session, peer) = self.admit(call.request, message.epoch).await?;
        session.accept_submission(peer, message.ticket).await?;
        call.reply(&()).await
    }

    /// Serves CE 220.
    pub async fn handle_delegation(
        &self,
        mut call: Call<'_, DelegateTicket>,
    ) -> Result<(), RequestError> {
        let delegation = call.receive().await?;
        let epoch = delegation.message.epoch;
        let timing = Timing::new(self.handles.chain.parameters(), epoch);
        let now = self.handles.now();
        // A sender's last poll follows the window.
        let is_last_poll =
            (timing.window_end..timing.outcome_deadline() + MAX_CLOCK_SKEW).contains(&now);
        let time = if is_last_poll { timing.window_end } else { now };
        let (session, peer) = self.admit_at(call.request, epoch, time).await?;
        call.reply(&session.accept_delegation(peer, delegation).await?).await
    }

    /// Serves CE 132.
    pub async fn handle_forward(
        &self,
        mut call: Call<'_, ForwardTicket>,
    ) -> Result<(), RequestError> {
        let message = call.receive().await?;
        let (session, peer) = self.admit(call.request, message.epoch).await?;
        session.receive(peer, message.ticket).await?;
        call.reply(&()).await
    }

    /// Serves CE 221.
    pub async fn handle_acknowledged_forward(
        &self,
        mut call: Call<'_, ForwardAcknowledgedTicket>,
    ) -> Result<(), RequestError> {
        let message = call.receive().await?;
        let (session, peer) = self.admit(call.request, message.epoch).await?;
        call.reply(&session.receive_and_acknowledge(peer, message.ticket).await?).await
    }

    /// Serves CE 254.
    pub async fn serve_acknowledgement(
        &self,
        mut call: Call<'_, QueryTicket>,
    ) -> Result<(), RequestError> {
        let query = call.receive().await?;
        let (session, peer) = self.admit(call.request, query.epoch).await?;
        call.reply(&session.wait_and_acknowledge(peer, query.id).await?).await
    }

    /// Serves CE 222.
    pub async fn serve_status(
        &self,
        mut call: Call<'_, GetLotteryStatus>,
    ) -> Result<(), RequestError> {
        call.request.sender.set_class(TrafficClass::Background);
        let mut status = self.get_status(call.receive().await?).await?;
        // Tickets are anonymous, so only the holder of this validator's key learns which it made.
        status.own_tickets.take_if(|_| call.request.peer != self.handles.endpoint.local_id());
        call.reply(&status).await
    }

    /// Serves CE 223.
    pub async fn serve_tickets(
        &self,
        mut call: Call<'_, FetchTickets>,
    ) -> Result<(), RequestError> {
        call.request.sender.set_class(TrafficClass::Background);
        let parameters = self.handles.chain.parameters();
        let ticket_count =
            usize::from(parameters.validator_count) * usize::from(parameters.tickets_per_validator);
        let max_len = MAX_SMALL_MESSAGE_LEN + ticket_count * size_of::<TicketId>();
        let message = call.receive_limited(max_len).await?;
        let session = self.get_retained_session(message.epoch).await?;
        let peer =
            session.lottery.find_participant(&call.request.peer.0).ok_or(Reason::Forbidden)?;
        call.reply(&session.read_missing_tickets(peer, message).await?).await
    }

    /// Returns the open lottery for `epoch`, and the peer's index among its members.
    async fn admit(
        &self,
        request: &mut Request,
        epoch: EpochIndex,
    ) -> Result<(Arc<Session>, ValIndex), RequestError> {
        self.admit_at(request, epoch, self.handles.now()).await
    }

    /// As [`Self::admit`], for a request that counts as received at `time`.
    async fn admit_at(
        &self,
        request: &mut Request,
        epoch: EpochIndex,
        time: Duration,
    ) -> Result<(Arc<Session>, ValIndex), RequestError> {
        request.sender.set_class(TrafficClass::Background);
        // The reply may wait behind a backlog of proofs. See `Session::call`.
        request.sender.set_dormant(true);
        let session = self.get_open_session(epoch, time).await?;
        let peer = session.find_member(request)?;
        Ok((session, peer))
    }

    async fn get_retained_session(&self, epoch: EpochIndex) -> Result<Arc<Session>, RequestError> {
        let current_epoch = self.get_current_epoch();
        if (current_epoch.max(1)..=current_epoch.saturating_add(1)).contains(&epoch) {
            return self.get_session(epoch).await;
        }
        Ok(self.sessions.lock().await.get(&epoch).ok_or(Reason::WrongTicketEpoch)?.clone())
    }

    async fn get_open_session(
        &self,
        epoch: EpochIndex,
        time: Duration,
    ) -> Result<Arc<Session>, RequestError> {
        Timing::new(self.handles.chain.parameters(), epoch).check_open(time)?;
        self.get_session(epoch).await
    }

    async fn get_session(&self, epoch: EpochIndex) -> Result<Arc<Session>, RequestError> {
        if self.handles.chain.parameters().tickets_per_validator == 0 {
            return Err(Reason::NoLottery.into());
        }
        let mut sessions = self.sessions.lock().await;
        if let Some(session) = sessions.get(&epoch) {
            return Ok(session.clone());
        }
        let lottery = Lottery::new(&*self.handles.chain, epoch).ok_or(Reason::UnknownEpoch)?;
        let previous = sessions.values().next_back().map(Arc::as_ref);
        let session = Session::open(self.handles.clone(), lottery, previous).await?;
        Ok(sessions.entry(epoch).or_insert(session).clone())
    }

    fn get_current_epoch(&self) -> EpochIndex {
        let parameters = self.handles.chain.parameters();
        parameters.get_epoch_index(parameters.get_slot(self.handles.now()))
    }

    /// Opens each lottery when its epoch starts, and removes the pools of past epochs.
    async fn follow_epochs(self: Arc<Self>) {
        self.handles.wait_for_clock_check().await;
        let mut unopened_epochs = self.list_resumed_epochs().await;
        let mut first_kept_epoch = 0;
        loop {
            let epoch = self.get_current_epoch();
            // A missing schedule record or a disk error is retried in the next slot.
            for epoch in [epoch, epoch.saturating_add(1)] {
                if let Ok(session) = self.get_session(epoch).await {
                    session.open_log().await;
                }
            }
            while let Some(&epoch) = unopened_epochs.last()
                && self.get_session(epoch).await.is_ok()
            {
                unopened_epochs.pop();
            }
            if unopened_epochs.is_empty()
                && let Some(epoch) = self.get_first_kept_epoch().await
                && std::mem::replace(&mut first_kept_epoch, epoch) != epoch
            {
                self.expire_sessions(first_kept_epoch).await;
            }
            sleep(self.handles.chain.get_time_until_next_slot(Duration::ZERO)).await;
        }
    }

    /// Returns the last two past epochs that have pools on disk, whose own tickets may lack outcomes.
    async fn list_resumed_epochs(&self) -> Vec<EpochIndex> {
        let files = self.handles.files.clone();
        let epochs = run_blocking(Pool::Background, move || TicketPool::list_epochs(&files)).await;
        let epochs = epochs.inspect_err(|error| tracing::warn!(%error, "cannot list ticket pools"));
        epochs
            .unwrap_or_default()
            .range(..self.get_current_epoch())
            .rev()
            .take(2)
            .copied()
            .collect()
    }

    async fn get_first_kept_epoch(&self) -> Option<EpochIndex> {
        // A clock that jumped ahead must not delete acknowledged tickets.
        let time = self.handles.chain.agreement.get_agreed_time()?;
        let (parameters, sessions) = (self.handles.chain.parameters(), self.sessions.lock().await);
        let agreed_epoch = parameters.get_epoch_index(parameters.get_slot(time));
        let oldest =
            sessions.range(..agreed_epoch).find(|(_, session)| session.has_recent_outcomes());
        Some(oldest.map_or(agreed_epoch, |(&epoch, _)| epoch))
    }

    async fn expire_sessions(&self, first_kept_epoch: EpochIndex) {
        self.sessions.lock().await.retain(|&epoch, _| epoch >= first_kept_epoch);
        let files = self.handles.files.clone();
        let expire = move || TicketPool::expire(&files, first_kept_epoch);
        if let Err(error) = run_blocking(Pool::Background, expire).await {
            tracing::warn!(%error, "cannot remove old ticket pools");
        }
    }
}
