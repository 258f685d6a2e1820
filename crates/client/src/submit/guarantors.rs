//! Who guarantees a core, in which order to try them, and whether they are up.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{
    CoreIndex, MAX_CLOCK_SKEW, Public, Slot, ValIndex, Validator, messages::GuarantorLoad,
};
use coreguard_request::{Fanout, methods::GetGuarantorLoad};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::observer::Observer;
use super::{ClockOffset, failover::SILENCE_TIMEOUT};
use crate::{Client, Error, RequestError, ValidatorStatus};

/// How long a guarantor that was late is tried after the others, or an outdated one only as a lead.
const PENALTY_DURATION: Duration = Duration::from_secs(60);
/// Time between two probes of a group.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(400);
pub(super) const SIGNER_COUNT: usize = 2;
/// Leads are ranked by round-trip time in these steps, so that equally near ones share the uploads.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(10);
/// A guarantor without a connection ranks as if it had this round-trip time, so before a delayed one.
const UNKNOWN_ROUND_TRIP: Duration = Duration::from_millis(300);
/// A restarted guarantor signs anchors from at most this many slots after its start.
const RESTART_SLOTS: Slot = 2;

/// A validator in its role for one core.
#[derive(Clone, Debug)]
pub(super) struct Guarantor {
    pub index: ValIndex,
    pub validator: Validator,
}

/// When each guarantor was last added, during the last minute. The transport tracks unreachable ones.
#[derive(Default)]
pub(crate) struct RecentFailures(Mutex<BTreeMap<Public, Instant>>);

impl RecentFailures {
    pub(super) fn insert(&self, key: Public) {
        let mut times = self.0.lock();
        times.retain(|_, time| time.elapsed() < PENALTY_DURATION);
        times.insert(key, Instant::now());
    }

    /// A slow guarantor makes its co-guarantors' attempts late too, so the one that delivers a
    /// receipt is cleared.
    pub(super) fn remove(&self, key: &Public) {
        self.0.lock().remove(key);
    }

    pub(super) fn get_time(&self, key: &Public) -> Option<Instant> {
        self.0.lock().get(key).copied().filter(|time| time.elapsed() < PENALTY_DURATION)
    }
}

impl Client {
    /// Connects to the guarantors of `core` in this rotation and the next, so that a submission
    /// pays for no handshake and skips those that are down. [`Self::submit_work`] and a chain keep
    /// those connections themselves from their first use on.
    pub async fn warm_up(&self, core: CoreIndex) -> Result<(), Error> {
        let slot = self.get_current_slot();
        let mut guarantors = self.fetch_guarantors(core, slot).await?;
        let next_rotation_slot = self.parameters().get_rotation(slot).end;
        guarantors
            .extend(self.fetch_guarantors(core, next_rotation_slot).await.unwrap_or_default());
        join_all(guarantors.iter().map(|guarantor| self.probe_guarantor(guarantor.clone()))).await;
        Ok(())
    }

    /// Waits until two guarantors of `core` would sign a package anchored now, and returns the slot.
    ///
    /// A builder that commits to its bytes before it sends them should anchor at this slot: a
    /// package that is anchored before its guarantors started occupies a whole signing window.
    /// It fails if the local clock is ahead by more than a signing window, or if the schedule has
    /// ended that long ago.
    pub async fn wait_for_signable_slot(&self, core: CoreIndex) -> Result<Slot, Error> {
        self.check_core(core)?;
        let parameters = self.parameters();
        let window_ms = u64::from(parameters.slot_ms) * u64::from(parameters.window_slots());
        let exceeds_window =
            |offset: &ClockOffset| offset.validators_ahead_ms.unsigned_abs() > window_ms;
        loop {
            let signers = self.probe_signers(core).await;
            let pair_offset = match signers {
                Some(statuses) => find_clock_offset(statuses),
                None => self.measure_pair_offset(core).await,
            };
            let floor_offset = self.clock.get_offset();
            let offset = self.correct_clock(pair_offset).await;
            if self.clock.get_offset().abs_diff(floor_offset) > MAX_CLOCK_SKEW {
                continue;
            }
            if let Some(offset) = offset.filter(exceeds_window) {
                return Err(Error::Clock(offset));
            }
            // A pair that disagrees with the other validators counts as down.
            if signers.is_some() && pair_offset.filter(exceeds_window).is_none() {
                return Ok(self.get_current_slot());
            }
            let past_slot = self.get_current_slot().saturating_sub(parameters.window_slots());
            if let Err(error @ Error::UnknownEpoch { .. }) =
                self.fetch_epoch(parameters.get_epoch_index(past_slot)).await
            {
                return Err(error);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Returns the current slot, after a short wait if one guarantor of `core` is unreachable and a
    /// second has restarted too recently to sign it. That anchor would wait for the next group.
    pub(super) async fn wait_for_restarted_guarantor(
        &self,
        core: CoreIndex,
    ) -> Result<Slot, Error> {
        if self.count_unreachable_guarantors(core).await? == 1 {
            let end_slot = self.get_current_slot().saturating_add(RESTART_SLOTS);
            // A probe also fails on the connection to a restarted guarantor's previous process.
            while self.get_current_slot() < end_slot && !self.probe_group(core).await {
                let next_slot = self.wait_for_slot(self.get_current_slot().saturating_add(1));
                let _ = timeout(PROBE_INTERVAL, next_slot).await;
            }
        }
        Ok(self.get_current_slot())
    }

    /// Returns the clock's offset from two thirds of the validators, if the guarantors of `core`
    /// suggest one.
    pub(super) async fn measure_clock_offset(&self, core: CoreIndex) -> Option<ClockOffset> {
        self.correct_clock(self.measure_pair_offset(core).await).await
    }

    async fn measure_pair_offset(&self, core: CoreIndex) -> Option<ClockOffset> {
        let statuses = self.ask_pair(core, |guarantor| self.probe_guarantor(guarantor)).await;
        if statuses.is_none() {
            // By a slow clock, the guarantors may be replaced validators that have stopped.
            Box::pin(self.sync_clock()).await;
        }
        find_clock_offset(statuses?)
    }

    /// Follows the network's time after two guarantors showed `pair_offset`, and returns the offset
    /// that remains from two thirds of the validators.
    async fn correct_clock(&self, pair_offset: Option<ClockOffset>) -> Option<ClockOffset> {
        if pair_offset?.validators_ahead_ms > 0 && Box::pin(self.sync_clock()).await {
            return None;
        }
        Box::pin(self.confirm_clock_offset()).await
    }

    /// Returns the guarantors of `core` in `slot`: the reachable ones first, among those the recently
    /// slow ones last, and otherwise the nearest first. The bundle and the receipt both pass the lead.
    pub(super) async fn fetch_guarantors(
        &self,
        core: CoreIndex,
        slot: Slot,
    ) -> Result<Vec<Guarantor>, Error> {
        self.check_core(core)?;
        let epoch = self.fetch_epoch(self.parameters().get_epoch_index(slot)).await?;
        let mut guarantors: Vec<_> = (epoch.get_guarantors(core, slot).into_iter().flatten())
            .map(|index| Guarantor { index, validator: epoch.get_validator(index).clone() })
            .collect();
        self.shuffle(&mut guarantors);
        guarantors.sort_by_cached_key(|guarantor| {
            let round_trip_time = self.get_round_trip_time(guarantor).unwrap_or(UNKNOWN_ROUND_TRIP);
            (
                self.get_failure_rank(guarantor),
                round_trip_time.as_millis() / ROUND_TRIP_RESOLUTION.as_millis(),
            )
        });
        Ok(guarantors)
    }

    /// Gives consecutive uploads one lead, whose connection sends them in order. On a congested link,
    /// the round trips show only which path is in use.
    pub(super) fn sort_leads_by_index(&self, guarantors: &mut [Guarantor]) {
        guarantors
            .sort_by_cached_key(|guarantor| (self.get_failure_rank(guarantor), guarantor.index));
    }

    fn get_failure_rank(&self, guarantor: &Guarantor) -> (bool, Option<Instant>) {
        (
            self.is_unreachable(guarantor),
            self.slow_guarantors.get_time(&guarantor.validator.ed25519),
        )
    }

    /// As [`Self::fetch_guarantors`], for an upload. A client without a connection to any of them
    /// dials all three, so that the nearest is known by the time that it can be used.
    pub(super) async fn fetch_leads(
        &self,
        core: CoreIndex,
        slot: Slot,
        observer: &Observer<'_>,
    ) -> Result<Vec<Guarantor>, Error> {
        let guarantors = self.fetch_guarantors(core, slot).await?;
        if guarantors.iter().any(|guarantor| self.get_round_trip_time(guarantor).is_some()) {
            return Ok(guarantors);
        }
        let connect = |guarantor: Guarantor| async move {
            observer.record_dial(guarantor.index);
            self.endpoint.connect(&guarantor.validator.to_peer()).await.ok()
        };
        let handshakes = Fanout::all(guarantors.into_iter().map(connect));
        let _ = timeout(UNKNOWN_ROUND_TRIP, handshakes.collect_answers(1)).await;
        self.fetch_guarantors(core, slot).await
    }

    pub(crate) fn check_core(&self, core: CoreIndex) -> Result<(), Error> {
        let core_count = self.parameters().core_count();
        if core < core_count { Ok(()) } else { Err(Error::UnknownCore { core, core_count }) }
    }

    /// Returns the number of current guarantors of `core` that the transport knows to be unreachable.
    pub(super) async fn count_unreachable_guarantors(
        &self,
        core: CoreIndex,
    ) -> Result<usize, Error> {
        let guarantors = self.fetch_guarantors(core, self.get_arrival_slot()).await?;
        Ok(guarantors.iter().filter(|guarantor| self.is_unreachable(guarantor)).count())
    }

    /// Returns whether two current guarantors of `core` answer, and sign the current slot.
    pub(super) async fn probe_group(&self, core: CoreIndex) -> bool {
        self.probe_signers(core).await.is_some()
    }

    /// Returns the higher load of two guarantors of `core`.
    pub(super) async fn fetch_group_load(
        &self,
        core: CoreIndex,
        builder: Public,
    ) -> Option<GuarantorLoad> {
        let fetch_load = |guarantor: Guarantor| async move {
            let request = self.call::<GetGuarantorLoad>(guarantor.validator.to_peer(), &builder);
            self.limit_probe(&guarantor, request).await
        };
        self.ask_pair(core, fetch_load).await?.into_iter().max()
    }

    /// Returns the shortest round-trip time to any of `guarantors`, after a handshake if necessary.
    pub(super) async fn measure_nearest_round_trip(
        &self,
        guarantors: Vec<Guarantor>,
    ) -> Option<Duration> {
        let find_nearest =
            || guarantors.iter().filter_map(|guarantor| self.get_round_trip_time(guarantor)).min();
        if find_nearest().is_none() {
            let probes = Fanout::all(
                guarantors.clone().into_iter().map(|guarantor| self.probe_guarantor(guarantor)),
            );
            probes.collect_answers(1).await;
        }
        find_nearest()
    }

    async fn probe_signers(&self, core: CoreIndex) -> Option<[ValidatorStatus; SIGNER_COUNT]> {
        self.probe_signers_of(self.fetch_guarantors(core, self.get_current_slot()).await.ok()?)
            .await
    }

    /// Returns the statuses of the first two of `guarantors` that answer, and sign the current slot.
    pub(super) async fn probe_signers_of(
        &self,
        guarantors: Vec<Guarantor>,
    ) -> Option<[ValidatorStatus; SIGNER_COUNT]> {
        let probe_signer = |guarantor| async {
            self.probe_guarantor(guarantor).await.filter(|status| self.is_signing(status))
        };
        let probes = Fanout::all(guarantors.into_iter().map(probe_signer));
        probes.collect_answers(SIGNER_COUNT).await.try_into().ok()
    }

    /// Asks the current guarantors of `core`, and returns the first two answers.
    async fn ask_pair<T, F: Future<Output = Option<T>>>(
        &self,
        core: CoreIndex,
        ask: impl Fn(Guarantor) -> F,
    ) -> Option<[T; SIGNER_COUNT]> {
        let guarantors = self.fetch_guarantors(core, self.get_current_slot()).await.ok()?;
        let requests = Fanout::all(guarantors.into_iter().map(ask));
        requests.collect_answers(SIGNER_COUNT).await.try_into().ok()
    }

    async fn probe_guarantor(&self, guarantor: Guarantor) -> Option<ValidatorStatus> {
        self.limit_probe(&guarantor, self.time_node_status(&guarantor.validator)).await
    }

    async fn limit_probe<T>(
        &self,
        guarantor: &Guarantor,
        request: impl Future<Output = Result<T, RequestError>>,
    ) -> Option<T> {
        let round_trip_time = self.get_round_trip_time(guarantor).unwrap_or_default();
        timeout(SILENCE_TIMEOUT + round_trip_time, request).await.ok()?.ok()
    }

    pub(super) fn get_round_trip_time(&self, guarantor: &Guarantor) -> Option<Duration> {
        self.endpoint.get_peer_state(&guarantor.validator.to_peer().id).rtt
    }

    fn is_signing(&self, status: &ValidatorStatus) -> bool {
        status.node.first_signable_anchor.is_some_and(|anchor| anchor <= self.get_current_slot())
    }

    fn is_unreachable(&self, guarantor: &Guarantor) -> bool {
        self.endpoint.get_peer_state(&guarantor.validator.to_peer().id).is_unreachable
    }
}

/// Returns the smaller offset of two guarantors, if it exceeds [`MAX_CLOCK_SKEW`].
pub(super) fn find_clock_offset(statuses: [ValidatorStatus; SIGNER_COUNT]) -> Option<ClockOffset> {
    let [first, second] = statuses.map(|status| status.clock_offset_ms);
    let validators_ahead_ms = 0.clamp(first.min(second), first.max(second));
    (Duration::from_millis(validators_ahead_ms.unsigned_abs()) > MAX_CLOCK_SKEW)
        .then_some(ClockOffset { validators_ahead_ms })
}
