//! What JAM reads from its chain: the time, the schedule and the other validators.
//!
//! | Module | Duty |
//! |---|---|
//! | `agreement` | Records which readings of the clock peers have confirmed |
//! | `clock` | Compares the clock with those of peers |
//! | `floor` | Keeps the time from going back |
//! | `offers` | Keeps the records that wait for a block |
//! | `retention` | Reads from the ledger's head which slots are retained |
//! | `schedule` | Serves and stores the schedule records, takes offers, and keeps the mesh current |
//! | `schedule_log` | Keeps the records on disk |
//! | `schedule_sync` | Fetches final records, and replaces those that a head contradicts |
//! | `peers` | Samples and queries connected validators |

mod agreement;
mod clock;
mod floor;
mod offers;
mod peers;
mod retention;
mod schedule;
mod schedule_log;
mod schedule_sync;

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_ledger::View;
use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Hash, Network, Parameters, Public, Reason, Schedule, Slot,
    ValIndex, Validator, VerifiedGuarantee, codec::Encode,
};
use coreguard_runtime::{Clock, FlooredClock};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::time::Instant;

pub use self::{
    agreement::ClockAgreement,
    clock::ClockChecker,
    floor::{SavedFloor, TimeFloorService},
    peers::{Peers, RosterConnections},
    retention::load_earlier_retention_time,
    schedule::ScheduleFollower,
    schedule_log::ScheduleLog,
};
use crate::{LedgerProbe, timing::Timing};

/// The schedule and the slot clock, as one validator sees them.
pub struct Chain {
    pub schedule: Arc<Schedule>,
    pub offers: offers::Offers,
    claim: schedule_sync::Claim,
    pub agreement: ClockAgreement,
    pub own_key: Public,
    pub timing: Timing,
    /// The ledger's head, and the undecided entries that this validator holds.
    pub ledger: Arc<View>,
    pub ledger_probe: Option<Arc<dyn LedgerProbe>>,
    start_instant: Instant,
    clock: Arc<FlooredClock>,
    earlier_retention_time: Duration,
    random_seed: Hash,
}

impl Chain {
    pub fn new(
        schedule: Arc<Schedule>,
        clock: Arc<FlooredClock>,
        earlier_retention_time: Duration,
        own_key: Public,
        random_seed: Hash,
        ledger_probe: Option<Arc<dyn LedgerProbe>>,
    ) -> Self {
        let limits = ledger_probe.as_ref().map(|probe| probe.get_state_limits());
        Self {
            timing: Timing::new(schedule.parameters()),
            schedule,
            offers: Default::default(),
            claim: Default::default(),
            agreement: ClockAgreement::new(clock.clone()),
            own_key,
            ledger: Arc::new(View { limits: limits.unwrap_or_default(), ..View::default() }),
            ledger_probe,
            start_instant: Instant::now(),
            clock,
            earlier_retention_time,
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

    /// Returns the clock of [`Self::now`].
    pub fn get_clock(&self) -> Arc<dyn Clock> {
        self.clock.clone()
    }

    pub fn get_current_slot(&self) -> Slot {
        self.parameters().get_slot(self.now())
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

    /// Returns whether this key is a validator in the epoch of `slot`, or in a later one that is adjacent
    /// to the present. It is false for a key whose term has ended by `slot`.
    pub fn has_term_since(&self, slot: Slot) -> bool {
        let [first, current] =
            [slot, self.get_current_slot()].map(|slot| self.parameters().get_epoch_index(slot));
        let adjacent = current.saturating_sub(1).max(first)..=current.saturating_add(1);
        let is_member =
            |index| self.get_latest_epoch(index).find_validator(&self.own_key).is_some();
        [first].into_iter().chain(adjacent).any(is_member)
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
