//! Conversions between wall-clock time, the scenario's slots and the network's slots.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use coreguard_protocol::Slot;
use serde::{Deserialize, Serialize};

/// Microseconds since the Unix epoch on the host's clock, which no fault alters.
pub type Timestamp = u64;

/// Returns the current [`Timestamp`].
pub fn get_timestamp() -> Timestamp {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Returns the time that remains until `timestamp`, or zero if it has passed.
pub fn get_time_until(timestamp: Timestamp) -> Duration {
    Duration::from_micros(timestamp.saturating_sub(get_timestamp()))
}

/// Positions a run in time. Validators start before the run, so its slot 0 is not the genesis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timebase {
    /// When the scenario's slot 0 starts.
    pub start_time: Timestamp,
    /// The network's slot at `start_time`. It starts an epoch.
    pub first_slot: Slot,
    /// The length of a slot.
    pub slot_ms: u32,
}

impl Timebase {
    /// Returns the length of a slot in microseconds.
    pub fn slot_us(&self) -> u64 {
        u64::from(self.slot_ms) * 1_000
    }

    /// Returns the time of `run_slot`, which may be fractional or negative.
    pub fn get_time(&self, run_slot: f64) -> Timestamp {
        self.start_time.saturating_add_signed((run_slot * self.slot_us() as f64).round() as i64)
    }

    /// Returns the scenario's fractional slot at `time`.
    pub fn get_run_slot(&self, time: Timestamp) -> f64 {
        (time as i64 - self.start_time as i64) as f64 / self.slot_us() as f64
    }

    /// Returns the scenario's slot at which the network's `slot` starts.
    pub fn to_run_slot(&self, slot: Slot) -> f64 {
        f64::from(slot) - f64::from(self.first_slot)
    }

    /// Returns the network's slot at `time`.
    pub fn get_network_slot(&self, time: Timestamp) -> Slot {
        self.first_slot.saturating_add_signed(self.get_run_slot(time).floor() as i32)
    }
}
