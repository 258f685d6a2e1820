//! The handle that all fetches share: peers' history, counters and the memory limit.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use coreguard_network::{Endpoint, TrafficClass, get_transfer_time};
use coreguard_protocol::{
    ChainView, EpochIndex, Package, Parameters, PeerId, Slot, VerifiedGuarantee, WorkPackageHash,
};
use coreguard_request::{CallError, Method, ReplyOf, RequestOf, gather::Downlink, start_call};
use coreguard_runtime::{ByteBudget, BytePermit, Clock, Pool};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, timeout_at};

use crate::{
    Error, FetchOptions, LocalSource, RecoveryConfig, RefinedPackage, ScheduleFetcher, Source,
    Stats,
    deadline::Deadline,
    disputes::Verdicts,
    peers::{Holder, PeerHistory},
    request_queue::{RequestPermit, RequestQueue},
    segments::SharedDownloads,
};

/// The memory of one request besides its messages.
const REQUEST_OVERHEAD_BYTES: usize = 2 << 10;
/// A fetch is small if this many of its size fit the memory reserved for small fetches.
const MIN_SMALL_FETCH_COUNT: usize = 16;
/// How long a downlink counts as slower than `link_mbit` after it was full.
const SLOW_DOWNLINK_PERIOD: Duration = Duration::from_secs(30);
/// The fractions of `link_mbit` at which fetches run on a slow downlink. A higher peak may be that of
/// a link that was full only briefly, and a lower one that of slow holders.
const SLOW_DOWNLINK_FRACTIONS: Range<f64> = 0.33..0.65;
/// Longer timeouts are shortened, so that a deadline never overflows.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(86_400);

/// Fetches and verifies data from validators. Clones share all state.
///
/// Dropping a method's future cancels its requests.
#[derive(Clone)]
pub struct Recovery {
    pub(crate) inner: Arc<Inner>,
    pub(crate) schedule_fetcher: Option<ScheduleFetcher>,
    /// It is `None` if fetches rely on `link_mbit`.
    pub(crate) downlink: Option<Arc<Downlink>>,
}

pub(crate) struct Inner {
    pub endpoint: Endpoint,
    pub chain: Arc<dyn ChainView>,
    pub local: Option<Arc<dyn LocalSource>>,
    pub config: RecoveryConfig,
    pub state: Mutex<State>,
    pub downloads: SharedDownloads,
    pub verdicts: Verdicts,
    pub request_queue: RequestQueue,
    clock: Arc<dyn Clock>,
    /// Separate budgets, so that a queue of large fetches delays no small one.
    small_budget: ByteBudget,
    large_budget: ByteBudget,
}

pub(crate) struct State {
    pub history: PeerHistory,
    pub stats: Stats,
    pub rng: ChaCha8Rng,
    /// Newest first. A read by package hash needs its package twice: to check the report, and to
    /// describe it. An import fetches the packages of its parents before it needs them.
    pub recent_packages: VecDeque<Package>,
    /// The rate in Mbit/s that replaces `link_mbit`, and until when.
    slow_downlink: Option<(u32, Instant)>,
    /// How far the clock was last found to be ahead of the validators' time.
    clock_lead_slots: Slot,
    /// The latest slot by which a package may be reported as expired.
    proven_slot: Slot,
}

/// A running fetch's options.
#[derive(Clone)]
pub(crate) struct Fetch {
    pub source: Source,
    pub class: TrafficClass,
    pub timeout: Duration,
    pub deadline: Deadline,
}

impl Fetch {
    pub fn start(FetchOptions { source, class, timeout }: FetchOptions) -> Self {
        Self {
            source,
            class,
            timeout,
            deadline: (Instant::now() + timeout.min(MAX_TIMEOUT)).into(),
        }
    }

    /// Returns `usual_pool`, unless the fetch is background work.
    pub fn select_pool(&self, usual_pool: Pool) -> Pool {
        if self.class == TrafficClass::Background { Pool::Background } else { usual_pool }
    }
}

impl Recovery {
    /// Creates the component. A client has no `local` source.
    pub fn new(
        endpoint: Endpoint,
        chain: Arc<dyn ChainView>,
        clock: Arc<dyn Clock>,
        local: Option<Arc<dyn LocalSource>>,
        config: RecoveryConfig,
    ) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(config.seed);
        let state = State {
            history: PeerHistory::default(),
            stats: Stats::default(),
            rng,
            recent_packages: VecDeque::new(),
            slow_downlink: None,
            clock_lead_slots: 0,
            proven_slot: Slot::MAX,
        };
        let small_limit = config.memory_limit_bytes / 4;
        let inner = Inner {
            endpoint,
            chain,
            local,
            config,
            state: Mutex::new(state),
            downloads: SharedDownloads::default(),
            verdicts: Verdicts::default(),
            request_queue: RequestQueue::new(),
            clock,
            small_budget: ByteBudget::new(small_limit),
            large_budget: ByteBudget::new(config.memory_limit_bytes - small_limit),
        };
        Self { inner: Arc::new(inner), schedule_fetcher: None, downlink: None }
    }

    /// Makes large fetches follow the bytes that arrive, instead of `link_mbit`.
    pub fn with_measured_downlink(self) -> Self {
        Self { downlink: Some(Arc::default()), ..self }
    }

    /// Waits until a client may start an operation of `request_count` small requests, whose timeout
    /// must start only then. A validator never waits.
    pub async fn acquire_request_permit(&self, request_count: usize) -> RequestPermit<'_> {
        match self.inner.local {
            Some(_) => RequestPermit::UNLIMITED,
            None => self.inner.request_queue.acquire_permit(request_count).await,
        }
    }

    /// Returns the counters, the bad responders and the slowest peers.
    pub fn get_stats(&self) -> Stats {
        let mut state = self.inner.state.lock();
        let mut stats = state.stats.clone();
        state.history.add_to_stats(Instant::now(), &mut stats);
        stats
    }

    pub(crate) fn parameters(&self) -> &Parameters {
        self.inner.chain.parameters()
    }

    pub(crate) fn get_slot(&self) -> Slot {
        self.parameters().get_slot(self.inner.clock.now())
    }

    /// Makes packages expire `clock_lead_slots` later than the clock says.
    pub fn set_clock_lead(&self, clock_lead_slots: Slot) {
        self.inner.state.lock().clock_lead_slots = clock_lead_slots;
    }

    /// Limits [`Error::Expired`] to the packages whose retention has ended by `proven_slot`.
    pub fn set_proven_slot(&self, proven_slot: Slot) {
        self.inner.state.lock().proven_slot = proven_slot;
    }

    /// Returns the best estimate of the slot that decides what has expired.
    pub fn get_retention_slot(&self) -> Slot {
        match &self.inner.local {
            Some(local) => local.get_retention_slot(),
            None => self.get_slot().saturating_sub(self.inner.state.lock().clock_lead_slots),
        }
    }

    pub(crate) fn get_guarantee_epoch(&self, guarantee: &VerifiedGuarantee) -> EpochIndex {
        self.parameters().get_epoch_index(guarantee.slot())
    }

    pub(crate) fn get_refined_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage> {
        self.inner.local.as_ref()?.get_refined_package(hash)
    }

    /// Returns whether `guarantee` has expired by [`Self::get_retention_slot`], which may be wrong.
    pub fn may_be_expired(&self, guarantee: &VerifiedGuarantee) -> bool {
        guarantee.is_expired(self.parameters(), self.get_retention_slot())
    }

    /// Fails if a validator must not import `guarantee`. A client tries every read, since it may
    /// not know the ledger's head.
    pub(crate) fn check_readable(&self, guarantee: &VerifiedGuarantee) -> Result<(), Error> {
        if self.inner.local.is_some() { self.check_retention(guarantee) } else { Ok(()) }
    }

    /// Fails with [`Error::Expired`] if the retention of `guarantee` is known to have ended.
    pub fn check_retention(&self, guarantee: &VerifiedGuarantee) -> Result<(), Error> {
        let proven_slot = self.inner.state.lock().proven_slot;
        if guarantee.is_expired(self.parameters(), self.get_retention_slot().min(proven_slot)) {
            let expiry_slot = self.parameters().get_expiry_slot(guarantee.anchor_slot());
            return Err(Error::Expired { package: guarantee.package_hash(), expiry_slot });
        }
        Ok(())
    }

    pub(crate) fn get_transfer_time(&self, byte_count: usize) -> Duration {
        let slow_downlink = self.inner.state.lock().slow_downlink;
        let slow_downlink = slow_downlink.filter(|&(_, until)| Instant::now() < until);
        let mbit = slow_downlink.map_or(self.inner.config.link_mbit, |(mbit, _)| mbit);
        get_transfer_time(byte_count, mbit)
    }

    /// Notes that replies have queued up. If the endpoint has not come near `link_mbit` lately, further
    /// fetches follow its peak, since they would overflow the downlink before any reply shows that.
    pub(crate) fn record_full_downlink(&self) {
        let Range { start: min_fraction, end: max_fraction } = SLOW_DOWNLINK_FRACTIONS;
        let link_mbit = f64::from(self.inner.config.link_mbit);
        let mbit = f64::from(self.inner.endpoint.get_peak_receive_rate_mbit());
        let until = Instant::now() + SLOW_DOWNLINK_PERIOD;
        self.inner.state.lock().slow_downlink = (mbit < max_fraction * link_mbit)
            .then_some((mbit.max(min_fraction * link_mbit) as u32, until));
    }

    /// Returns the only reply of `holder` to `request`, in messages of at most `max_len` bytes.
    pub(crate) async fn call_holder<M: Method>(
        &self,
        holder: Holder,
        fetch: &Fetch,
        request: &RequestOf<M>,
        max_len: usize,
    ) -> Result<ReplyOf<M>, CallError> {
        let (endpoint, peer) = (&self.inner.endpoint, holder.to_peer());
        start_call::<M>(endpoint, &peer, fetch.class, request).await?.receive_last(max_len).await
    }

    pub(crate) fn update_stats(&self, update: impl FnOnce(&mut Stats)) {
        update(&mut self.inner.state.lock().stats);
    }

    pub(crate) fn record_bad_reply(&self, peer: PeerId) {
        tracing::debug!(%peer, "a reply failed verification");
        let mut state = self.inner.state.lock();
        state.stats.bad_reply_count += 1;
        state.history.record_bad_reply(Instant::now(), peer);
    }

    /// Waits for the memory to rebuild `data_len` bytes: a shard from every validator, and
    /// `copy_count` copies of the data.
    pub(crate) async fn reserve_memory(
        &self,
        data_len: usize,
        copy_count: usize,
        fetch: &Fetch,
    ) -> Result<BytePermit, Error> {
        let code = self.parameters().code();
        let request_len = code.bundle_shard_len(data_len) + REQUEST_OVERHEAD_BYTES;
        self.reserve_bytes(code.shard_count() * request_len + copy_count * data_len, fetch).await
    }

    pub(crate) async fn reserve_bytes(
        &self,
        byte_count: usize,
        fetch: &Fetch,
    ) -> Result<BytePermit, Error> {
        let Inner { small_budget, large_budget, config, .. } = &*self.inner;
        let is_small = byte_count * MIN_SMALL_FETCH_COUNT <= config.memory_limit_bytes / 4;
        let permit = if is_small { small_budget } else { large_budget }.acquire(byte_count);
        timeout_at(fetch.deadline.get(), permit).await.map_err(|_| Error::Overloaded(fetch.timeout))
    }
}
