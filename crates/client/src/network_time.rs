//! Follows the network's time where that is ahead of the local clock.
//!
//! Slots never repeat, so the network stays ahead of a time source that was once ahead itself.

use std::{
    cmp::Reverse,
    slice,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use coreguard_ledger::Header;
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, MAX_CLOCK_SKEW, PeerDetails, Reason, Slot, Validator,
    VerifiedGuarantee,
};
use coreguard_request::methods::{GetNetworkTime, GetNodeStatus};
use coreguard_runtime::{Clock, TokioClock};

use crate::{Client, ClockOffset, Error, RequestError};

/// All validators are asked only if one of this many is ahead. If those are all faulty, the next
/// call asks others.
const SAMPLE_SIZE: usize = 3;

/// One validator's time and floor, advanced since its reply.
struct Reading {
    time: TokioClock,
    /// The time by which it expires packages.
    floor: TokioClock,
    /// An earlier release keeps no floor, and uses its clock, which must not advance the client's.
    has_floor: bool,
}

impl Client {
    /// Advances the client's clock to a time that more than a third of the validators have reached,
    /// and returns whether it moved. It usually takes one round trip.
    ///
    /// Submitting, reading, listing, following and the network's status call it when they need to.
    pub async fn sync_clock(&self) -> bool {
        let epoch = self.fetch_latest_epoch().await;
        let epoch = epoch.unwrap_or_else(|_| self.schedule.get_latest_epoch(EpochIndex::MAX));
        let mut claims = self.fetch_readings(&epoch, SAMPLE_SIZE).await;
        if claims.is_empty() {
            claims = self.ask_for_readings(self.bootstrap_peers.to_vec(), SAMPLE_SIZE).await;
        }
        if claims.is_empty() {
            // A clock that is set back may select validators that have all been replaced.
            let newest_epoch = self.schedule.get_latest_epoch(EpochIndex::MAX);
            if newest_epoch.roster().validators != epoch.roster().validators {
                claims = self.fetch_readings(&newest_epoch, SAMPLE_SIZE).await;
            }
        }
        let has_answer = !claims.is_empty();
        claims.retain(|claim| self.is_floor_ahead(claim));
        let claims = Vec::from_iter(claims.iter().map(|claim| claim.floor));
        let has_moved = !claims.is_empty() && self.follow_claimed_times(&claims).await;
        if has_answer {
            self.ledger.has_compared_clock.store(true, Relaxed);
        }
        has_moved
    }

    fn is_floor_ahead(&self, reading: &Reading) -> bool {
        reading.has_floor && reading.floor.now() > self.clock.now() + MAX_CLOCK_SKEW
    }

    /// As [`Self::sync_clock`]. The unverified `claims` only select further rosters to ask.
    pub(crate) async fn follow_claimed_times(&self, claims: &[TokioClock]) -> bool {
        let Ok(mut epoch) = self.fetch_confirmed_epoch().await else { return false };
        let (parameters, mut claims) = (self.parameters(), claims.iter());
        let floor = loop {
            let mut readings = self.fetch_readings(&epoch, parameters.quorum()).await;
            readings.retain(|reading| self.is_floor_ahead(reading));
            let threshold = parameters.confirmation_threshold();
            if let Some(floor) = select_reached(&readings, threshold, |each| each.floor) {
                break floor;
            }
            let Some(later) = self.find_claimed_roster(&epoch, &mut claims).await else {
                return false;
            };
            epoch = later;
        };
        self.clock.set_floor(floor);
        let offset = self.clock.get_offset();
        tracing::warn!(?offset, "following the network's time, which is ahead of the local clock");
        true
    }

    /// Returns the epoch of the next of `claims` that has other validators than `asked`. Most of
    /// a slow clock's validators may have been replaced and stopped.
    async fn find_claimed_roster(
        &self,
        asked: &Epoch,
        claims: &mut slice::Iter<'_, TokioClock>,
    ) -> Option<Arc<Epoch>> {
        for claim in claims {
            let slot = self.parameters().get_slot(claim.now());
            let index = self.parameters().get_epoch_index(slot);
            self.fetch_epochs(index..index.saturating_add(1)).await.ok()?;
            let epoch = self.schedule.get_latest_epoch(index);
            if epoch.index() >= self.get_current_epoch_index()
                && epoch.roster().validators != asked.roster().validators
            {
                return Some(epoch);
            }
        }
        None
    }

    /// Repeats a failed `read` if a slow clock has made it ask the validators of a past epoch, or
    /// if a validator's DNS name has resolved too late for it.
    pub(crate) async fn run_with_clock_sync<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (epoch_index, offset) = (self.get_current_epoch_index(), self.clock.get_offset());
        let resolved_count = self.address_book.get_resolved_count();
        let mut result = self.read_retries.run_read(&read).await;
        if !matches!(result, Ok(_) | Err(Error::NotFound(_)))
            && self.address_book.has_resolved_since(resolved_count).await
        {
            result = Box::pin(read()).await;
        }
        if result.is_err() {
            Box::pin(self.sync_clock()).await;
            // A concurrent call may have moved the clock first.
            let has_moved = self.clock.get_offset() > offset + MAX_CLOCK_SKEW;
            if has_moved && self.get_current_epoch_index() > epoch_index {
                return Box::pin(read()).await;
            }
        }
        result
    }

    /// Returns the first retained anchor slot from `anchor_slot` on. If the local clock calls
    /// `anchor_slot` expired, the ledger's head decides. It fails if too few validators answer.
    pub async fn find_first_retained_anchor(&self, anchor_slot: Slot) -> Result<Slot, Error> {
        let (parameters, slot) = (self.parameters(), self.get_current_slot());
        if anchor_slot >= parameters.get_oldest_retained_anchor(slot) {
            return Ok(anchor_slot);
        }
        let proven_slot = match Box::pin(self.poll_ledger_head()).await {
            // Release 0.3.0 has no ledger. An upgrade changes its clients first, and a rollback last.
            Err(Error::LedgerUnavailable) => {
                let epoch = Box::pin(self.fetch_confirmed_epoch()).await?;
                Box::pin(self.limit_to_retention(&epoch, slot, |head| head.retained_start)).await?
            }
            // An old head still proves an expiry.
            Ok((head, Err(error))) if anchor_slot >= head.retained_start => return Err(error),
            result => result?.0.get_retention_slot(parameters),
        };
        self.recovery.set_clock_lead(slot.saturating_sub(proven_slot));
        self.recovery.set_proven_slot(proven_slot);
        Ok(anchor_slot.max(parameters.get_oldest_retained_anchor(proven_slot)))
    }

    /// As [`Self::find_first_retained_anchor`], but it skips nothing if too few validators answer.
    pub async fn skip_expired_anchors(&self, anchor_slot: Slot) -> Slot {
        self.find_first_retained_anchor(anchor_slot).await.unwrap_or(anchor_slot)
    }

    /// Returns whether `guarantee` had expired when [`Self::find_first_retained_anchor`] last asked
    /// the validators. A read asks them whenever the local clock calls its package expired.
    pub fn is_expired(&self, guarantee: &VerifiedGuarantee) -> bool {
        self.recovery.check_retention(guarantee).is_err()
    }

    /// Lowers `slot` to one that decides what has expired, for a client without a trusted head.
    ///
    /// A halt stops retention while the floors advance. So the result is also limited by the first
    /// retained anchor, `get_start`, of the heads that the validators of `epoch` claim.
    pub(crate) async fn limit_to_retention(
        &self,
        epoch: &Epoch,
        slot: Slot,
        get_start: fn(&Header) -> Slot,
    ) -> Result<Slot, Error> {
        let (parameters, slot) = (self.parameters(), self.limit_to_floors_of(epoch, slot).await?);
        let fetch_limit = |peer: PeerDetails| async move {
            let head = self.request_claimed_head(&peer).await?;
            Some(head.map_or(slot, |head| parameters.get_expiry_slot(get_start(&head)) - 1))
        };
        let mut limits =
            self.recovery.ask_sample(list_peers(epoch), parameters.quorum(), fetch_limit).await;
        limits.sort_unstable_by_key(|&limit| Reverse(limit));
        let limit = limits.get(parameters.confirmation_threshold() - 1).copied();
        self.apply_limit(slot, limit, limits.len())
    }

    /// Lowers `slot` to one that more than a third of the validators' floors have reached. Unlike
    /// a wall clock, a floor needs the agreement of two thirds, so it can decide what has expired.
    pub(crate) async fn limit_to_floors_of(
        &self,
        epoch: &Epoch,
        slot: Slot,
    ) -> Result<Slot, Error> {
        let parameters = self.parameters();
        let readings = self.fetch_readings(epoch, parameters.quorum()).await;
        let floor =
            select_reached(&readings, parameters.confirmation_threshold(), |each| each.floor);
        let limit = floor.map(|floor| parameters.get_slot(floor + MAX_CLOCK_SKEW));
        self.apply_limit(slot, limit, readings.len())
    }

    /// A `limit` below `slot` needs a quorum of `actual` answers, or faulty validators could choose it.
    fn apply_limit(&self, slot: Slot, limit: Option<Slot>, actual: usize) -> Result<Slot, Error> {
        let quorum = self.parameters().quorum();
        match limit {
            Some(limit) if limit >= slot || actual >= quorum => Ok(slot.min(limit)),
            _ => Err(Error::TooFewAnswers { quorum, actual }),
        }
    }

    /// Lowers the client's floor if two thirds of the validators are behind it, and returns the
    /// offset that two thirds still have. Fewer may share a wrong clock.
    pub(crate) async fn confirm_clock_offset(&self) -> Option<ClockOffset> {
        // A clock that is beyond the schedule has no confirmed epoch.
        let (parameters, epoch) = (self.parameters(), self.fetch_latest_epoch().await.ok()?);
        let readings = self.fetch_readings(&epoch, parameters.validator_count.into()).await;
        let select_time = |count| select_reached(&readings, count, |reading| reading.time);
        let min_time = select_time(parameters.two_thirds())?;
        let max_time = select_time(readings.len() + 1 - parameters.two_thirds())?;
        if max_time + MAX_CLOCK_SKEW < self.clock.now() && !self.clock.get_offset().is_zero() {
            self.clock.set_floor(max_time);
        }
        let time = self.clock.now();
        let nearest = time.max(min_time).min(max_time);
        let validators_ahead_ms =
            (nearest.as_millis() as i64).saturating_sub(time.as_millis() as i64);
        (nearest.abs_diff(time) > MAX_CLOCK_SKEW).then_some(ClockOffset { validators_ahead_ms })
    }

    async fn fetch_readings(&self, epoch: &Epoch, answer_count: usize) -> Vec<Reading> {
        self.ask_for_readings(list_peers(epoch), answer_count).await
    }

    async fn ask_for_readings(&self, peers: Vec<PeerDetails>, answer_count: usize) -> Vec<Reading> {
        let fetch_reading = |peer: PeerDetails| async move {
            let (times_ms, has_floor) = match self.call::<GetNetworkTime>(peer.clone(), &()).await {
                Ok(reply) => ([reply.time_ms, reply.floor_ms], true),
                Err(RequestError::Refused(refusal)) if refusal.reason == Reason::Unsupported => {
                    ([self.call::<GetNodeStatus>(peer, &()).await.ok()?.time_ms; 2], false)
                }
                Err(_) => return None,
            };
            let [time, floor] = times_ms.map(Duration::from_millis).map(TokioClock::new);
            Some(Reading { time, floor, has_floor })
        };
        self.recovery.ask_sample(peers, answer_count, fetch_reading).await
    }
}

/// Returns the latest time that `count` of `readings` have reached.
fn select_reached(
    readings: &[Reading],
    count: usize,
    get_clock: impl Fn(&Reading) -> TokioClock,
) -> Option<Duration> {
    let mut times = Vec::from_iter(readings.iter().map(|reading| get_clock(reading).now()));
    times.sort_unstable_by_key(|&time| Reverse(time));
    times.get(count - 1).copied()
}

fn list_peers(epoch: &Epoch) -> Vec<PeerDetails> {
    Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer))
}
