//! One poll of peers for the guarantees of some keys (CE 205).
//!
//! A certified package is known to at least half of the live validators, so a small sample finds it.
//! The sample doubles whenever its answers cannot suffice, or are overdue.

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    GuaranteeError, PeerDetails, ValIndex, VerifiedGuarantee,
    codec::Encode,
    messages::{GuaranteeKey, GuaranteeLookup, MAX_GUARANTEES_PER_KEY},
};
use coreguard_request::{
    gather::{Collector, Failure, Policy},
    methods::FindGuarantees,
    start_call,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::Instant;

use crate::{
    Recovery,
    gather::get_round_trip_percentile,
    peers::Holder,
    responses::DIALED_SAMPLE_SIZE,
    search::{MIN_ROOT_SAMPLE_SIZE, Search, Thresholds, get_unresolved_keys},
};

/// With a third of the validators down, one of these answers 26 times in 27.
const MIN_SAMPLE_SIZE: usize = 3;
/// A random sample must hear from distant regions too, but not from slow validators.
pub(crate) const ROUND_TRIP_PERCENTILE: usize = 83;
/// The usual length of a guarantee.
pub(crate) const LOOKUP_LEN: usize = 600;
/// The rest of a longer reply is not read. Other peers are asked for those keys.
const MAX_REPLY_LEN: usize = 1 << 20;

pub(crate) type Lookups = Vec<(usize, GuaranteeLookup)>;

/// Tells silent peers from a slow network, in which replies keep arriving.
pub(crate) struct ReplyClock {
    started_at: Instant,
    last_reply_time: Instant,
}

impl ReplyClock {
    pub fn start() -> Self {
        Self { started_at: Instant::now(), last_reply_time: Instant::now() }
    }

    pub fn record_reply(&mut self) {
        self.last_reply_time = Instant::now();
    }

    /// Returns when the pending requests will have taken twice as long as the last reply.
    pub fn get_silence_time(&self) -> Instant {
        self.last_reply_time + (self.last_reply_time - self.started_at)
    }
}

/// The limits of one poll.
#[derive(Clone, Copy)]
pub(crate) struct PollOptions {
    pub class: TrafficClass,
    /// The poll ends for a key that this many validators, or two thirds, have answered without a
    /// retained guarantee.
    pub max_answer_count: usize,
    /// Fewer such answers than this end the poll only at `settle_time`, or if all peers have answered.
    pub min_answer_count: usize,
    /// From this time on, it also ends once `Recovery::is_settled` holds for each key.
    pub settle_time: Instant,
    pub deadline: Instant,
}

struct Poll<'a> {
    recovery: &'a Recovery,
    searches: &'a mut [Search],
    options: PollOptions,
    peer_count: usize,
    sample_size: usize,
    reply_count: usize,
    clock: ReplyClock,
}

impl Recovery {
    /// Asks `holders`, in their order, for the unresolved keys of `searches`.
    pub(crate) async fn poll_peers(
        &self,
        searches: &mut [Search],
        holders: Vec<Holder>,
        options: PollOptions,
    ) {
        // Without a measured round trip, a silent sample would be noticed late.
        let is_connected = holders.first().is_some_and(|first| first.is_connected);
        let get_sample_size = |search: &Search| match search.key {
            _ if search.is_corroborated && is_connected => MIN_SAMPLE_SIZE,
            _ if search.is_corroborated => DIALED_SAMPLE_SIZE,
            GuaranteeKey::Package(_) => holders.len(),
            // Enough answer even if a third is silent.
            _ => MIN_ROOT_SAMPLE_SIZE * 3 / 2,
        };
        let sample_size = searches.iter().map(get_sample_size).max().unwrap_or_default();
        let reply_len = (get_unresolved_keys(searches).len() * LOOKUP_LEN).min(MAX_REPLY_LEN);
        let mut poll = Poll {
            recovery: self,
            searches,
            options,
            peer_count: holders.len(),
            sample_size: sample_size.min(holders.len()),
            reply_count: 0,
            clock: ReplyClock::start(),
        };
        let round_trip =
            get_round_trip_percentile(&holders[..poll.sample_size], ROUND_TRIP_PERCENTILE);
        let mut candidates = self.plan(holders, Policy::Staggered, poll.sample_size, reply_len);
        candidates.plan.round_trip = round_trip;
        self.gather(candidates, &mut poll, options.deadline).await;
        // Two thirds include an honest holder of every certified package, so a guarantee that cannot
        // be verified must not veto their answers.
        for search in searches {
            if search.responders.len() >= self.parameters().two_thirds() {
                search.unknown_epoch = None;
            }
        }
    }

    pub(crate) async fn request_lookups(
        &self,
        peer: PeerDetails,
        keys: Vec<(usize, GuaranteeKey)>,
        class: TrafficClass,
    ) -> Result<Lookups, Failure> {
        let request = keys.iter().map(|&(_, key)| key).collect();
        let endpoint = &self.inner.endpoint;
        let mut replies = start_call::<FindGuarantees>(endpoint, &peer, class, &request).await?;
        let (mut lookups, mut reply_len) = (Vec::new(), 0);
        for (position, _) in keys {
            let lookup = replies.receive(usize::MAX).await?;
            self.inner.request_queue.record_reply();
            self.fetch_signer_records(&peer, &lookup).await;
            reply_len += lookup.encoded_size();
            lookups.push((position, lookup));
            if reply_len > MAX_REPLY_LEN {
                return Ok(lookups);
            }
        }
        replies.receive_end().await?;
        Ok(lookups)
    }

    /// Adds the valid ones of the `lookups` of `validator` to `searches`, and fails if any is not.
    pub(crate) async fn add_lookups(
        &self,
        searches: &mut [Search],
        validator: ValIndex,
        lookups: Lookups,
    ) -> Result<(), Failure> {
        let (mut positions, mut unverified) = (Vec::new(), Vec::new());
        for (position, lookup) in lookups {
            let search = &mut searches[position];
            match lookup {
                _ if search.is_resolved() => {}
                GuaranteeLookup::Found(found) if found.len() > MAX_GUARANTEES_PER_KEY => {
                    return Err(Failure::Invalid);
                }
                GuaranteeLookup::Found(found)
                    if !found.is_empty()
                        && found.iter().all(|other| search.contains(&other.report)) =>
                {
                    search.add_holder(validator)
                }
                GuaranteeLookup::Found(found) => {
                    positions.extend(found.iter().map(|_| position));
                    unverified.extend(found);
                }
                GuaranteeLookup::Unknown => drop(search.responders.insert(validator)),
                GuaranteeLookup::NotSynced => search.has_unsynced_reply = true,
            }
        }
        if unverified.is_empty() {
            return Ok(());
        }
        let chain = self.inner.chain.clone();
        let verify = move || VerifiedGuarantee::verify_all(&*chain, unverified);
        let current_epoch = self.parameters().get_epoch_index(self.get_slot());
        let mut outcome = Ok(());
        for (position, result) in positions.into_iter().zip(run_blocking(Pool::Short, verify).await)
        {
            let search = &mut searches[position];
            match result {
                Ok(guarantee) if search.key.is_match(&guarantee) => {
                    self.add_found(search, guarantee);
                    search.add_holder(validator);
                }
                Err(GuaranteeError::UnknownEpoch(epoch)) if epoch <= current_epoch => {
                    search.unknown_epoch = Some(epoch);
                }
                _ => outcome = Err(Failure::Invalid),
            }
        }
        outcome
    }
}

impl Poll<'_> {
    /// Returns how many peers make two thirds of the validators. An own store counts as one.
    fn count_two_thirds(&self) -> usize {
        let parameters = self.recovery.parameters();
        usize::from(parameters.validator_count) + usize::from(self.recovery.inner.local.is_none())
            - parameters.confirmation_threshold()
    }

    fn get_thresholds(&self) -> Thresholds {
        Thresholds {
            answer_count: self.count_two_thirds(),
            max_holder_count: self.recovery.parameters().confirmation_threshold(),
            pending_count: self.sample_size.saturating_sub(self.reply_count),
            denial_count: (self.options.max_answer_count.min(self.count_two_thirds()))
                .max(self.options.min_answer_count.min(self.peer_count)),
        }
    }
}

impl<'a> Collector<Holder> for Poll<'a> {
    type Reply = Lookups;
    type Request = BoxFuture<'a, Result<Lookups, Failure>>;

    fn get_deficit(&self) -> usize {
        let thresholds = self.get_thresholds();
        self.searches.iter().map(|search| search.get_deficit(&thresholds)).max().unwrap_or(0)
    }

    fn set_wave_len(&mut self, len: usize) {
        self.sample_size = self.sample_size.max(len.min(self.peer_count));
    }

    fn get_settle_time(&self) -> Option<Instant> {
        let thresholds = self.get_thresholds();
        // While most requests for a root are pending, the network is slow. A survey would slow it more.
        let is_backlogged = |search: &Search| {
            !search.is_resolved()
                && search.has_retained
                && !search.needs_honest_holder()
                && search.responders.len() < thresholds.pending_count
        };
        // So would the survey for a package hash, which therefore waits until the replies have stopped.
        let mut settle_time = self.options.settle_time;
        if self.searches.iter().any(|search| search.has_retained && search.needs_honest_holder()) {
            settle_time =
                settle_time.max(self.clock.get_silence_time()) + self.recovery.get_load_allowance();
        }
        (self.searches.iter())
            .all(|search| self.recovery.is_settled(search) && !is_backlogged(search))
            .then_some(settle_time)
    }

    fn start_request(&mut self, holder: Holder) -> Self::Request {
        let keys = get_unresolved_keys(self.searches);
        self.recovery.request_lookups(holder.to_peer(), keys, self.options.class).boxed()
    }

    async fn add_reply(&mut self, holder: Holder, lookups: Lookups) -> Result<(), Failure> {
        self.recovery.add_lookups(self.searches, holder.validator, lookups).await?;
        let is_complete = (self.searches.iter())
            .all(|search| search.is_resolved() || search.responders.contains(&holder.validator));
        if is_complete {
            self.reply_count += 1;
            self.clock.record_reply();
        }
        let thresholds = self.get_thresholds();
        self.searches.iter_mut().for_each(|search| search.update_corroboration(&thresholds));
        is_complete.then_some(()).ok_or(Failure::UNANSWERED)
    }
}
