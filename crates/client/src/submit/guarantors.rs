//! Who guarantees a core, in which order to try them, and whether they are up.

use std::{collections::BTreeMap, future::ready, time::Duration};

use coreguard_protocol::{CoreIndex, MAX_CLOCK_SKEW, Public, Slot, ValIndex, Validator};
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{ClockOffset, failover::SILENCE_TIMEOUT};
use crate::{Client, Error, ValidatorStatus};

/// How long a guarantor that was late is tried after the others.
const SLOW_PENALTY_DURATION: Duration = Duration::from_secs(60);
/// Time between two probes of a group.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const SIGNER_COUNT: usize = 2;

/// A validator in its role for one core.
#[derive(Clone, Debug)]
pub(super) struct Guarantor {
    pub index: ValIndex,
    pub validator: Validator,
}

/// When each recently slow guarantor was last slow. The transport tracks unreachable ones.
#[derive(Default)]
pub(crate) struct SlowGuarantors(Mutex<BTreeMap<Public, Instant>>);

impl SlowGuarantors {
    pub(super) fn insert(&self, key: Public) {
        let mut times = self.0.lock();
        times.retain(|_, time| time.elapsed() < SLOW_PENALTY_DURATION);
        times.insert(key, Instant::now());
    }

    /// A slow guarantor makes its co-guarantors' attempts late too, so the one that delivers a
    /// receipt is cleared.
    pub(super) fn remove(&self, key: &Public) {
        self.0.lock().remove(key);
    }

    fn get_time(&self, key: &Public) -> Option<Instant> {
        self.0.lock().get(key).copied().filter(|time| time.elapsed() < SLOW_PENALTY_DURATION)
    }
}

impl Client {
    /// Connects to the guarantors of `core` in this rotation and the next, so that a submission
    /// pays for no handshake and skips those that are down. Call it once per rotation.
    pub async fn warm_up(&self, core: CoreIndex) -> Result<(), Error> {
        let slot = self.get_current_slot();
        let mut guarantors = self.fetch_guarantors(core, slot).await?;
        let next_rotation_slot = self.parameters().get_rotation(slot).end;
        guarantors
            .extend(self.fetch_guarantors(core, next_rotation_slot).await.unwrap_or_default());
        join_all(guarantors.iter().map(|guarantor| self.probe_guarantor(guarantor))).await;
        Ok(())
    }

    /// Waits until two guarantors of `core` would sign a package anchored now, and returns the slot.
    ///
    /// A builder that commits to its bytes before it sends them should anchor at this slot: a
    /// package that is anchored before its guarantors started occupies a whole signing window.
    /// It fails if the local clock is wrong by more than a signing window.
    pub async fn wait_for_signable_slot(&self, core: CoreIndex) -> Result<Slot, Error> {
        self.check_core(core)?;
        let window_ms =
            u64::from(self.parameters().slot_ms) * u64::from(self.parameters().window_slots());
        loop {
            match tokio::join!(biased; self.probe_group(core), self.measure_clock_offset(core)) {
                (_, Some(offset)) if offset.validators_ahead_ms.unsigned_abs() > window_ms => {
                    return Err(Error::Clock(offset));
                }
                (true, _) => return Ok(self.get_current_slot()),
                (false, _) => sleep(PROBE_INTERVAL).await,
            }
        }
    }

    /// Returns the smaller offset of the first two guarantors of `core` that answer, if it exceeds
    /// [`MAX_CLOCK_SKEW`].
    pub(super) async fn measure_clock_offset(&self, core: CoreIndex) -> Option<ClockOffset> {
        let guarantors = self.fetch_guarantors(core, self.get_current_slot()).await.ok()?;
        let probes: FuturesUnordered<_> =
            guarantors.iter().map(|guarantor| self.probe_guarantor(guarantor)).collect();
        let mut statuses = probes.filter_map(ready);
        let [first, second] =
            [statuses.next().await?, statuses.next().await?].map(|status| status.clock_offset_ms);
        let validators_ahead_ms = 0.clamp(first.min(second), first.max(second));
        (Duration::from_millis(validators_ahead_ms.unsigned_abs()) > MAX_CLOCK_SKEW)
            .then_some(ClockOffset { validators_ahead_ms })
    }

    /// Returns the guarantors of `core` in `slot`: in random order, but the reachable ones first,
    /// and among those the recently slow ones last.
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
            (
                self.is_unreachable(guarantor),
                self.slow_guarantors.get_time(&guarantor.validator.ed25519),
            )
        });
        Ok(guarantors)
    }

    pub(crate) fn check_core(&self, core: CoreIndex) -> Result<(), Error> {
        let core_count = self.parameters().core_count();
        if core < core_count { Ok(()) } else { Err(Error::UnknownCore { core, core_count }) }
    }

    /// Returns whether the transport already knows that `core` has no reachable pair of guarantors.
    pub(super) async fn is_group_unreachable(&self, core: CoreIndex) -> Result<bool, Error> {
        let guarantors = self.fetch_guarantors(core, self.get_current_slot()).await?;
        let reachable = guarantors.iter().filter(|guarantor| !self.is_unreachable(guarantor));
        Ok(reachable.count() < SIGNER_COUNT)
    }

    /// Returns whether two current guarantors of `core` answer, and sign the current slot.
    pub(super) async fn probe_group(&self, core: CoreIndex) -> bool {
        let Ok(guarantors) = self.fetch_guarantors(core, self.get_current_slot()).await else {
            return false;
        };
        let probes: FuturesUnordered<_> =
            guarantors.iter().map(|guarantor| self.probe_guarantor(guarantor)).collect();
        let is_signing = |status: &ValidatorStatus| {
            let anchor = status.node.first_signable_anchor;
            ready(anchor.is_some_and(|anchor| anchor <= self.get_current_slot()))
        };
        probes.filter_map(ready).filter(is_signing).take(SIGNER_COUNT).count().await == SIGNER_COUNT
    }

    async fn probe_guarantor(&self, guarantor: &Guarantor) -> Option<ValidatorStatus> {
        let state = self.endpoint.get_peer_state(&guarantor.validator.to_peer().id);
        let request = self.time_node_status(&guarantor.validator);
        timeout(SILENCE_TIMEOUT + state.rtt.unwrap_or_default(), request).await.ok()?.ok()
    }

    fn is_unreachable(&self, guarantor: &Guarantor) -> bool {
        self.endpoint.get_peer_state(&guarantor.validator.to_peer().id).is_unreachable
    }
}
