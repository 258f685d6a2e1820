//! The state of one lottery on this validator.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, ValIndex,
    messages::{LotteryStatus, OwnTicket, TicketEnvelope, TicketId},
};
use coreguard_request::{Method, ReplyOf, RequestOf, start_call};
use coreguard_runtime::{Pool, run_blocking, run_durable_write};
use coreguard_tickets::{Entry, Lottery, Penalties, RingVerifier, TicketPool, VerifiedTicket};
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, Semaphore},
    time::{Instant, sleep},
};

use super::{
    Handles,
    idle::{run_unless_busy, run_when_idle},
    proxy::Duty,
    recipient::{MAX_QUEUED_TICKETS_PER_PEER, TicketQueue, process_batches},
};
use crate::{
    limits::PerPeerMutex,
    request::{Request, RequestError},
};

/// Single proofs that may wait for verification: about a second of CPU time.
const MAX_QUEUED_PROOFS: usize = 256;

pub struct Session {
    pub handles: Arc<Handles>,
    pub lottery: Lottery,
    /// This validator's index among those that make and forward tickets.
    pub member_index: Option<ValIndex>,
    pub pool: Arc<TicketPool>,
    pub queue: TicketQueue,
    pub duties: Mutex<BTreeMap<TicketId, Arc<Duty>>>,
    /// By recipient. They keep unanswered forwards from taking the streams that packages need.
    pub forward_permits: Vec<Semaphore>,
    pub own_tickets: Mutex<BTreeMap<TicketId, OwnTicket>>,
    /// When the last outcome was decided or loaded.
    pub decided_at: Mutex<Instant>,
    /// Built on first use, and shared between lotteries with the same ring.
    verifier: Arc<OnceCell<Arc<RingVerifier>>>,
    penalties: Mutex<Penalties>,
    proof_permits: Semaphore,
    /// Limits each peer to one of `proof_permits`, and puts its queued proofs under the penalty for
    /// its earlier ones.
    proof_mutex: PerPeerMutex,
}

impl Session {
    /// Loads the lottery's pool and resumes the duties recorded in it.
    pub async fn open(
        handles: Arc<Handles>,
        lottery: Lottery,
        previous: Option<&Self>,
    ) -> Result<Arc<Self>, RequestError> {
        let (files, epoch) = (handles.files.clone(), lottery.epoch());
        let parameters = lottery.parameters().clone();
        let open = move || {
            // One reserve is for this pool and one for the next. A pool also works without one, and
            // the store reports a failing disk.
            let _ = TicketPool::reserve_space(&files, &parameters);
            let opened = TicketPool::open(&files, epoch);
            let _ = TicketPool::reserve_space(&files, &parameters);
            opened
        };
        let (pool, recovered) = run_blocking(Pool::Background, open).await?;
        let pool = Arc::new(pool);
        let same_ring =
            previous.filter(|previous| previous.lottery.get_ring() == lottery.get_ring());
        let decided = recovered.decided.into_iter().map(|ticket| (ticket.body.id, ticket));
        let validator_count = lottery.parameters().validator_count;
        let create_permits = |_| Semaphore::new(MAX_QUEUED_TICKETS_PER_PEER);
        let (queue, queued_tickets) = TicketQueue::new(2 * validator_count);
        let this = Arc::new(Self {
            member_index: lottery.members().find_validator(&handles.chain.own_key),
            queue,
            duties: Mutex::default(),
            forward_permits: (0..validator_count).map(create_permits).collect(),
            own_tickets: Mutex::new(decided.collect()),
            decided_at: Mutex::new(Instant::now()),
            verifier: same_ring.map(|previous| previous.verifier.clone()).unwrap_or_default(),
            penalties: Penalties::new(lottery.timing()).into(),
            proof_permits: Semaphore::new(MAX_QUEUED_PROOFS),
            proof_mutex: PerPeerMutex::default(),
            handles,
            lottery,
            pool,
        });
        let batch_delay = this.lottery.timing().batch_delay();
        let batches = process_batches(Arc::downgrade(&this), queued_tickets, batch_delay);
        this.handles.supervisor.spawn("ticket batches", batches);
        for assignment in recovered.assignments {
            this.start_duty(assignment);
        }
        for ticket in recovered.undecided.into_values() {
            this.start_supervision(ticket, true);
        }
        this.handles.supervisor.spawn("ticket generation", this.clone().prepare());
        this.handles.supervisor.spawn("ticket catch-up", this.clone().catch_up());
        this.handles.supervisor.spawn("ticket probes", this.clone().probe_recipients());
        Ok(this)
    }

    pub fn get_status(&self) -> LotteryStatus {
        let own_tickets = Some(self.own_tickets.lock().values().cloned().collect());
        LotteryStatus { epoch: self.lottery.epoch(), pool: self.pool.list_tickets(), own_tickets }
    }

    /// Returns whether an outcome has not yet been readable for one epoch, as after an outage.
    pub fn has_recent_outcomes(&self) -> bool {
        let own_tickets = self.own_tickets.lock();
        let is_recent = self.decided_at.lock().elapsed() < self.lottery.timing().epoch_duration();
        own_tickets.values().any(|ticket| is_recent || ticket.outcome.is_none())
    }

    pub fn now(&self) -> Duration {
        self.handles.now()
    }

    /// Returns the time once peers have confirmed the clock for the first time.
    pub async fn wait_for_confirmed_time(&self) -> Duration {
        self.handles.chain.agreement.wait_for_confirmed_time().await
    }

    /// Reads the clock once per slot, because it may be set meanwhile.
    pub async fn sleep_until(&self, time: Duration) {
        let slot_duration = self.lottery.parameters().slot_duration();
        while self.now() + slot_duration < time {
            sleep(slot_duration).await;
        }
        sleep(time.saturating_sub(self.now())).await;
    }

    /// Returns the index of the initiator of `request` among the lottery's members.
    pub fn find_member(&self, request: &Request) -> Result<ValIndex, Reason> {
        self.lottery.members().find_validator(&request.peer.0).ok_or(Reason::Forbidden)
    }

    pub fn is_local(&self, peer: &PeerDetails) -> bool {
        peer.id == self.handles.endpoint.local_id()
    }

    /// Returns whether recipient `index` has acknowledged a packet in the window's last tenth.
    pub fn has_answered(&self, index: ValIndex) -> bool {
        let peer = self.get_recipient(index);
        let Some(period) = self.now().checked_sub(self.lottery.timing().reachable_from()) else {
            return false;
        };
        let answered_at = self.handles.endpoint.get_peer_state(&peer.id).answered_at;
        self.is_local(&peer) || answered_at.is_some_and(|instant| instant.elapsed() <= period)
    }

    /// Returns whether `Delivered` must not list recipient `index` as missing. From the decision time
    /// on, that includes one to which no traffic has timed out: under load, it may have got neither a
    /// retry nor a probe.
    pub fn may_be_reachable(&self, index: ValIndex) -> bool {
        self.has_answered(index)
            || self.now() >= self.lottery.timing().decision_time() && !self.is_unreachable(index)
    }

    /// Returns whether the latest traffic to recipient `index` has timed out.
    pub fn is_unreachable(&self, index: ValIndex) -> bool {
        self.handles.endpoint.get_peer_state(&self.get_recipient(index).id).is_unreachable
    }

    pub fn get_recipient(&self, index: ValIndex) -> PeerDetails {
        self.lottery.recipients().get_validator(index).to_peer()
    }

    /// Sends `request` and returns the only reply. The stream is dormant, because pings for the
    /// requests in a backlog would take the CPU time that the backlog needs.
    pub async fn call<M: Method>(
        &self,
        peer: &PeerDetails,
        request: &RequestOf<M>,
    ) -> Result<ReplyOf<M>, RequestError> {
        let (endpoint, class) = (&self.handles.endpoint, TrafficClass::Background);
        let mut replies = start_call::<M>(endpoint, peer, class, request).await?;
        replies.set_dormant(true);
        Ok(replies.receive_last(usize::MAX).await?)
    }

    pub async fn get_verifier(&self) -> Arc<RingVerifier> {
        let build = || {
            let ring = self.lottery.get_ring();
            run_when_idle(self.lottery.timing().idle_timeout(), move || {
                Arc::new(RingVerifier::new(&ring))
            })
        };
        self.verifier.get_or_init(build).await.clone()
    }

    /// Verifies the proof of a ticket from participant `peer`.
    pub async fn verify(
        &self,
        peer: ValIndex,
        ticket: TicketEnvelope,
    ) -> Result<VerifiedTicket, RequestError> {
        let (verifier, entropy) = (self.get_verifier().await, self.lottery.entropy());
        self.run_check(peer, move || verifier.verify(entropy, ticket.clone())).await
    }

    /// Runs an expensive `check` of data from participant `peer`, who is penalized if it returns `None`.
    pub async fn run_check<T: Send + 'static>(
        &self,
        peer: ValIndex,
        check: impl Fn() -> Option<T> + Send + Sync + 'static,
    ) -> Result<T, RequestError> {
        let queue_check = async move || {
            let _permit = self.proof_permits.try_acquire().map_err(|_| Reason::Overloaded)?;
            self.penalties.lock().check(peer, Instant::now())?;
            let idle_timeout = self.lottery.timing().idle_timeout();
            run_unless_busy(&self.handles.load, idle_timeout, check).await.ok_or_else(|| {
                self.penalties.lock().charge(peer, Instant::now());
                Reason::BadTicket.into()
            })
        };
        self.proof_mutex.run(self.lottery.get_participant(peer).to_peer().id, queue_check).await
    }

    /// Counts an expensive request of participant `peer` like an invalid proof.
    pub fn charge_penalty(&self, peer: ValIndex) -> Result<(), RequestError> {
        let mut penalties = self.penalties.lock();
        penalties.check(peer, Instant::now())?;
        penalties.charge(peer, Instant::now());
        Ok(())
    }

    /// Makes `entry` durable now.
    pub async fn store(&self, entry: Entry) -> Result<(), RequestError> {
        let pool = self.pool.clone();
        run_durable_write(move || pool.commit(vec![entry])).await?;
        Ok(())
    }

    /// Opens the pool's log for writing, if a disk error has prevented that so far.
    pub async fn open_log(&self) {
        if !self.pool.is_durable() {
            let pool = self.pool.clone();
            // The store reports a failing disk.
            let _ = run_blocking(Pool::Background, move || pool.commit(Vec::new())).await;
        }
    }

    /// Builds the verifier ahead of the first ticket, then makes this validator's own tickets.
    async fn prepare(self: Arc<Self>) {
        let (timing, parameters) = (self.lottery.timing(), self.lottery.parameters());
        let Some(index) = self.lottery.find_participant(&self.handles.chain.own_key) else {
            return;
        };
        let now = self.wait_for_confirmed_time().await;
        let start_time = now.saturating_sub(self.handles.start_instant.elapsed());
        if now < timing.window_end {
            let count = parameters.validator_count;
            let phase = f64::from(index % count) / f64::from(count);
            self.sleep_until(timing.get_proving_time(now, phase)).await;
            self.get_verifier().await;
        }
        if !self.handles.is_generation_enabled {
            return;
        }
        let earliest_proving_time = timing.get_proving_time(timing.start, 0.0);
        self.generate_tickets(start_time > earliest_proving_time).await;
    }
}
