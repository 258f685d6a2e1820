//! What JAM reads from its chain: the time, the schedule and the other validators.
//!
//! | Module | Duty |
//! |---|---|
//! | `agreement` | Records which readings of the clock peers have confirmed |
//! | `clock` | Compares the clock with those of peers |
//! | `floor` | Keeps the time from going back |
//! | `later_rosters` | Decides whether the validators of later epochs prove a floor |
//! | `retention` | Counts the running time, without which no data is deleted |
//! | `retention_poll` | Takes missed running time from peers |
//! | `schedule` | Follows and serves the schedule records, and keeps the mesh current |
//! | `schedule_comparison` | Replaces a record that two thirds of the validators contradict |
//! | `schedule_log` | Keeps the records on disk |
//! | `peers` | Samples and queries connected validators |

mod agreement;
mod clock;
mod floor;
mod later_rosters;
mod peers;
mod retention;
mod retention_poll;
mod schedule;
mod schedule_comparison;
mod schedule_log;

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_ledger::View;
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Hash, MAX_CLOCK_SKEW, Network, Parameters, Public, Reason,
    Schedule, Slot, ValIndex, Validator, VerifiedGuarantee, codec::Encode,
};
use coreguard_runtime::{Clock, FlooredClock};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

pub use self::{
    agreement::ClockAgreement,
    clock::ClockChecker,
    floor::{FloorKeeper, SavedFloor},
    peers::{Peers, RosterConnections},
    retention::RetentionClock,
    schedule::ScheduleFollower,
    schedule_log::ScheduleLog,
};
use crate::{
    LedgerProbe,
    timing::{PEER_REQUEST_TIMEOUT, Timing},
};

/// The schedule and the slot clock, as one validator sees them.
pub struct Chain {
    pub schedule: Arc<Schedule>,
    pub agreement: ClockAgreement,
    pub own_key: Public,
    pub timing: Timing,
    /// The ledger's head, and the undecided entries that this validator holds.
    pub ledger: Arc<View>,
    pub ledger_probe: Option<Arc<dyn LedgerProbe>>,
    start_instant: Instant,
    clock: Arc<FlooredClock>,
    retention_clock: Mutex<RetentionClock>,
    random_seed: Hash,
}

impl Chain {
    pub fn new(
        schedule: Arc<Schedule>,
        clock: Arc<FlooredClock>,
        own_key: Public,
        random_seed: Hash,
        ledger_probe: Option<Arc<dyn LedgerProbe>>,
    ) -> Self {
        Self {
            timing: Timing::new(schedule.parameters()),
            schedule,
            agreement: ClockAgreement::new(clock.clone()),
            own_key,
            ledger: Arc::default(),
            ledger_probe,
            start_instant: Instant::now(),
            clock,
            retention_clock: Mutex::default(),
            random_seed,
        }
    }

    pub fn parameters(&self) -> &Parameters {
        self.schedule.parameters()
    }

    /// Returns the later of the wall clock and the floor. Peers may not have confirmed it.
    pub fn now(&self) -> Duration {
        self.clock.now()
    }

    /// Returns the monotonic time since the start.
    pub fn get_uptime(&self) -> Duration {
        self.start_instant.elapsed()
    }

    /// Notes that the shard of `guarantee` is durable.
    pub fn add_held_entry(&self, guarantee: &VerifiedGuarantee) {
        self.ledger.holdings.lock().add_entry(guarantee.into(), self.get_uptime());
        if let Some(probe) = &self.ledger_probe {
            probe.observe_shard(guarantee.into());
        }
    }

    /// Returns the time up to which retention has elapsed by this validator's running time.
    pub fn get_retention_time(&self) -> Option<Duration> {
        self.retention_clock.lock().get_time()
    }

    /// Returns the clock of [`Self::now`].
    pub fn get_clock(&self) -> Arc<dyn Clock> {
        self.clock.clone()
    }

    pub fn get_current_slot(&self) -> Slot {
        self.parameters().get_slot(self.now())
    }

    /// Returns the earliest slot that the network can be in at `confirmed_time`, which can be ahead
    /// by the allowed skew plus the confirmation's round trip.
    pub fn get_earliest_slot(&self, confirmed_time: Duration) -> Slot {
        let margin = PEER_REQUEST_TIMEOUT + MAX_CLOCK_SKEW;
        self.parameters().get_slot(confirmed_time.saturating_sub(margin))
    }

    /// Returns the anchor slot before which retention has ended by a time that two thirds confirm.
    pub fn get_expired_anchor_end(&self) -> Slot {
        let slot = self.agreement.get_expiry_time().map(|time| self.get_earliest_slot(time));
        slot.map_or(0, |slot| self.parameters().get_oldest_retained_anchor(slot))
    }

    /// Returns the anchor slot before which retention has ended both by a time that two thirds
    /// confirm and by the running time.
    pub fn get_deletable_anchor_end(&self) -> Slot {
        // Nobody can confirm a time after the schedule's retention, so the local clock stands in.
        let time = (self.agreement.get_expiry_time())
            .or_else(|| self.is_schedule_expired().then(|| self.now()));
        let times = time.zip(self.get_retention_time());
        let slot = times.map(|(time, limit)| self.get_earliest_slot(time.min(limit)));
        slot.map_or(0, |slot| self.parameters().get_oldest_retained_anchor(slot))
    }

    /// Returns whether the local clock is past the retention of the last known record's packages.
    fn is_schedule_expired(&self) -> bool {
        let end_epoch = self.schedule.get_last_record().epochs().end;
        !self.parameters().has_retained_epoch(end_epoch, self.get_current_slot())
    }

    /// Returns the time until `slot` starts, or zero if it has.
    pub fn get_time_until(&self, slot: Slot) -> Duration {
        self.parameters().get_slot_start(slot).saturating_sub(self.now())
    }

    /// Returns the time until `lead` before the next slot. It is at most one slot, so that a loop
    /// that sleeps for it notices a jump of the clock.
    pub fn get_time_until_next_slot(&self, lead: Duration) -> Duration {
        let (parameters, time) = (self.parameters(), self.now() + lead);
        // No slot follows `Slot::MAX`, which a wrong clock can reach.
        let next_slot = parameters.get_slot(time).checked_add(1);
        let delay = next_slot.map_or(Duration::MAX, |slot| parameters.get_slot_start(slot) - time);
        delay.min(parameters.slot_duration())
    }

    /// Returns when `slot` starts on the monotonic clock, or now if it has.
    pub fn get_instant(&self, slot: Slot) -> Instant {
        Instant::now() + self.get_time_until(slot)
    }

    /// Returns the previous, current and next epochs, as far as the schedule covers them.
    pub fn get_adjacent_epochs(&self) -> impl Iterator<Item = Arc<Epoch>> {
        let current = self.parameters().get_epoch_index(self.get_current_slot());
        (current.saturating_sub(1)..=current.saturating_add(1))
            .filter_map(|index| self.get_epoch(index))
    }

    /// Returns the index whose shards this validator holds, also one epoch before and after its term.
    /// Custody outlasts the schedule, so the last known epoch stands for all later ones.
    pub fn get_own_index(&self) -> Option<ValIndex> {
        let current = self.parameters().get_epoch_index(self.get_current_slot());
        (current.saturating_sub(1)..=current.saturating_add(1))
            .find_map(|index| self.get_latest_epoch(index).find_validator(&self.own_key))
    }

    /// Returns the epoch whose validators should assure `guarantee` now. Custody may have passed to
    /// new keys, and a certificate accepts those of the guarantee's epoch and the next.
    pub fn get_assuring_epoch(&self, guarantee: &VerifiedGuarantee) -> Result<Arc<Epoch>, Reason> {
        let first = self.parameters().get_epoch_index(guarantee.slot());
        let current = self.parameters().get_epoch_index(self.get_current_slot());
        self.get_epoch(current.clamp(first, first.saturating_add(1))).ok_or(Reason::UnknownEpoch)
    }

    /// Returns a generator that peers cannot predict, but that a simulation's seed determines.
    pub fn create_rng(&self, purpose: &str) -> ChaCha8Rng {
        let input = (purpose, self.now().as_millis() as u64).encode();
        ChaCha8Rng::from_seed(blake3::keyed_hash(&self.random_seed, &input).into())
    }
}

impl ChainView for Chain {
    fn network(&self) -> &Network {
        self.schedule.network()
    }

    fn get_epoch(&self, index: EpochIndex) -> Option<Arc<Epoch>> {
        self.schedule.get_epoch(index)
    }

    fn get_latest_epoch(&self, max_index: EpochIndex) -> Arc<Epoch> {
        self.schedule.get_latest_epoch(max_index)
    }

    fn get_holders(&self, validator: ValIndex, epochs: Range<EpochIndex>) -> Vec<Validator> {
        self.schedule.get_holders(validator, epochs)
    }
}
