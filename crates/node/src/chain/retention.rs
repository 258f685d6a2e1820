//! Measures the age of stored data by this validator's running time, so that no error of the
//! network's time deletes it early. See `journal/bugs/shared-clock-error-deletes-data.md`.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{Parameters, Slot, codec};
use coreguard_runtime::Clock;
use coreguard_store::StateFiles;
use tokio::time::sleep;

use super::{Chain, SavedFloor, floor::to_milliseconds};
use crate::{custody::DataDirectory, timing::CLOCK_CHECK_INTERVAL};

/// The running time, and the running time and confirmed time of each mark, in milliseconds. Then
/// `may_be_upgraded`, since the first run overwrites the files that show an upgrade.
const RETENTION_STATE: &str = "running-time";
/// A longer tick may be a jump of the clocksource, which moves the raw clock too.
const MAX_TICK_SLOTS: u32 = 2;
/// One part in this many of the raw clock is not counted, since its oscillator may run fast.
const DRIFT_DIVISOR: u32 = 1_000;
/// The confirmed time must gain this much on the running time for a new mark.
const MIN_MARK_GAIN_SLOTS: u32 = 2;
const MAX_MARK_COUNT: usize = 64;

/// A time that two thirds had confirmed, and the running time at that instant.
#[derive(Clone, Copy, Debug)]
struct Mark {
    running_time: Duration,
    confirmed_time: Duration,
}

impl Mark {
    /// Returns the network's time at `running_time`, had it neither jumped nor run fast.
    fn extrapolate_time(&self, running_time: Duration) -> Duration {
        self.confirmed_time + running_time.saturating_sub(self.running_time)
    }
}

/// The network's time, less what it has gained on the running time within one retention period.
#[derive(Debug, Default)]
pub struct RetentionClock {
    /// The sum over all runs on this data directory.
    running_time: Duration,
    /// In ascending order of both running time and extrapolated time.
    marks: Vec<Mark>,
    /// Whether the directory has records but no running time, and peers have not been asked yet.
    may_be_upgraded: bool,
}

impl RetentionClock {
    /// Without a stored value, `saved_floor` and the first confirmed time may both contain a jump. A mark
    /// at time zero then prevents deletion for one retention period, or until peers supply a time.
    /// It blocks on the disk.
    pub fn load(
        directory: &DataDirectory,
        saved_floor: &SavedFloor,
        parameters: &Parameters,
    ) -> Self {
        let saved = (directory.files.read_state(RETENTION_STATE))
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored running time"));
        // After a rollback, the stored value lacks the time that the earlier release has run.
        let saved = if saved_floor.is_of_earlier_release { Ok(None) } else { saved };
        // Missing files may be lost, so only a file that an earlier release wrote shows an upgrade.
        // It must also give a time of that run, since the first confirmed time may contain a jump.
        let (last_run_time, is_of_earlier_release) = if saved_floor.floor.is_zero() {
            let slot = directory.load_slot_before_seals(parameters);
            (slot.map_or(Duration::ZERO, |slot| parameters.get_slot_start(slot)), slot.is_some())
        } else {
            (saved_floor.floor, saved_floor.is_of_earlier_release)
        };
        let may_be_upgraded =
            directory.has_records() && is_of_earlier_release && matches!(saved, Ok(None));
        saved.ok().flatten().and_then(|bytes| Self::decode(&bytes)).unwrap_or_else(|| {
            let running_time = Duration::ZERO;
            let times = BTreeSet::from([Duration::ZERO, last_run_time]).into_iter();
            let marks = times.map(|confirmed_time| Mark { running_time, confirmed_time }).collect();
            Self { running_time, marks, may_be_upgraded }
        })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (running_ms, marks, may_be_upgraded) =
            codec::decode::<(u64, Vec<[u64; 2]>, bool)>(bytes).ok()?;
        let marks = marks.into_iter().map(|mark| {
            let [running_time, confirmed_time] = mark.map(Duration::from_millis);
            Mark { running_time, confirmed_time }
        });
        Some(Self {
            running_time: Duration::from_millis(running_ms),
            marks: marks.collect(),
            may_be_upgraded,
        })
    }

    fn encode(&self) -> bytes::Bytes {
        let encode_mark =
            |mark: &Mark| [mark.running_time, mark.confirmed_time].map(to_milliseconds);
        let marks = Vec::from_iter(self.marks.iter().map(encode_mark));
        codec::encode(&(to_milliseconds(self.running_time), marks, self.may_be_upgraded))
    }

    /// Returns `None` until a time has been confirmed.
    pub(super) fn get_time(&self) -> Option<Duration> {
        Some(self.marks.first()?.extrapolate_time(self.running_time))
    }

    /// Returns whether the time comes from the mark with which a directory without one has started.
    pub(super) fn is_adopted(&self) -> bool {
        self.marks.first().is_some_and(|mark| mark.running_time.is_zero())
    }

    /// Returns the time that peers are told.
    pub(super) fn get_stated_time(&self) -> Option<Duration> {
        self.get_time().filter(|_| !self.may_be_upgraded)
    }

    /// Returns the time that [`Self::confirm_upgrade`] would give.
    pub(super) fn get_upgraded_time(&self) -> Option<Duration> {
        Some(self.marks.get(1)?.extrapolate_time(self.running_time))
    }

    /// Notes that peers have no running time either, as after an upgrade of all validators at once.
    /// The earlier release has already deleted by the time of the second mark.
    pub(super) fn confirm_upgrade(&mut self) {
        if std::mem::take(&mut self.may_be_upgraded) {
            self.marks.remove(0);
        }
    }

    /// Counts the time up to `time` as running time, because enough peers have run through it.
    pub(super) fn advance_time(&mut self, time: Duration) {
        self.may_be_upgraded = false;
        for mark in &mut self.marks {
            mark.confirmed_time += time.saturating_sub(mark.extrapolate_time(self.running_time));
        }
    }

    /// Counts one tick that took `elapsed` by the raw clock.
    fn add_tick(&mut self, parameters: &Parameters, elapsed: Duration) {
        let elapsed = elapsed.min(parameters.slot_duration() * MAX_TICK_SLOTS);
        self.running_time += elapsed - elapsed / DRIFT_DIVISOR;
        // A mark protects the packages that were anchored before the next mark.
        let lifetime = parameters.slot_duration() * parameters.get_expiry_slot(MAX_TICK_SLOTS);
        while self.marks.get(1).is_some_and(|next| next.running_time + lifetime < self.running_time)
        {
            self.marks.remove(0);
            self.may_be_upgraded = false;
        }
    }

    /// Notes the present `confirmed_time`.
    fn record_time(&mut self, parameters: &Parameters, confirmed_time: Duration) {
        let running_time = self.running_time;
        let get_time = |mark: &Mark| mark.extrapolate_time(running_time);
        let (slot_duration, last_time) =
            (parameters.slot_duration(), self.marks.last().map(get_time));
        if last_time.is_some_and(|time| {
            time < confirmed_time + slot_duration
                && confirmed_time < time + slot_duration * MIN_MARK_GAIN_SLOTS
        }) {
            return;
        }
        self.marks.retain(|mark| get_time(mark) < confirmed_time);
        if self.marks.len() >= MAX_MARK_COUNT {
            // The previous mark takes over, which delays deletion by the gain between the two.
            let get_gain = |&index: &usize| {
                get_time(&self.marks[index]).saturating_sub(get_time(&self.marks[index - 1]))
            };
            let index = (1..self.marks.len()).min_by_key(get_gain);
            self.marks.remove(index.expect("MAX_MARK_COUNT exceeds 1"));
        }
        self.marks.push(Mark { running_time, confirmed_time });
    }
}

impl Chain {
    /// Advances the retention clock from `saved` by `raw_clock`.
    pub async fn count_running_time(
        self: Arc<Self>,
        saved: RetentionClock,
        raw_clock: Arc<dyn Clock>,
    ) {
        *self.retention_clock.lock() = saved;
        let (parameters, slot_duration) = (self.parameters(), self.parameters().slot_duration());
        let mut last_reading = raw_clock.now();
        loop {
            sleep(CLOCK_CHECK_INTERVAL.min(slot_duration)).await;
            let reading = raw_clock.now();
            let elapsed = reading.saturating_sub(std::mem::replace(&mut last_reading, reading));
            let confirmed_time = self.agreement.get_expiry_time();
            let mut clock = self.retention_clock.lock();
            clock.add_tick(parameters, elapsed);
            if let Some(time) = confirmed_time {
                clock.record_time(parameters, time);
            }
        }
    }

    /// Drops the mark at time zero if it protects nothing, as in a new network. `stored_anchors` must
    /// contain the anchor of every report that more than a third of the validators hold.
    pub fn drop_unused_mark(&self, stored_anchors: Range<Slot>) {
        let (parameters, clock) = (self.parameters(), &mut *self.retention_clock.lock());
        if let [first, second, ..] = clock.marks[..]
            && first.extrapolate_time(clock.running_time) < parameters.get_slot_start(0)
            && (stored_anchors.is_empty()
                || stored_anchors.start >= parameters.get_slot(second.confirmed_time))
        {
            clock.marks.remove(0);
            clock.may_be_upgraded = false;
        }
    }

    /// It blocks on the disk. Counting does not depend on it, or a full disk would never empty.
    pub fn save_running_time(&self, files: &StateFiles) -> Result<(), coreguard_store::Error> {
        let value = {
            let clock = self.retention_clock.lock();
            clock.get_time().map(|_| clock.encode())
        };
        value.map_or(Ok(()), |value| files.append_state(RETENTION_STATE, &value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETENTION_SLOTS: Slot = 10_000;

    /// Stores one package per tick for four retention periods. `get_steps` returns how many slots
    /// the raw clock and the confirmed time advance in a tick. Returns the shortest life of a package
    /// in ticks, and the highest and the final number of stored packages.
    fn simulate_expiry(get_steps: impl Fn(u32) -> (f64, f64)) -> (u32, usize, usize) {
        let parameters =
            Parameters { retention_slots: RETENTION_SLOTS, ..Parameters::new(9, Duration::ZERO) };
        let (mut clock, mut time) = (RetentionClock::default(), parameters.get_slot_start(0));
        let mut packages = std::collections::VecDeque::new();
        let (mut min_age, mut max_count) = (u32::MAX, 0);
        for tick in 0..4 * RETENTION_SLOTS {
            let (raw_slots, confirmed_slots) = get_steps(tick);
            time += parameters.slot_duration().mul_f64(confirmed_slots);
            clock.add_tick(&parameters, parameters.slot_duration().mul_f64(raw_slots));
            clock.record_time(&parameters, time);
            assert!(clock.marks.len() <= MAX_MARK_COUNT);
            clock = RetentionClock::decode(&clock.encode()).unwrap();
            packages.push_back((tick, parameters.get_slot(time)));
            let slot = parameters.get_slot(clock.get_time().unwrap().min(time));
            while packages[0].1 < parameters.get_oldest_retained_anchor(slot) {
                min_age = min_age.min(tick - packages.pop_front().unwrap().0);
            }
            max_count = max_count.max(packages.len());
        }
        (min_age, max_count, packages.len())
    }

    #[test]
    fn jumps_neither_shorten_retention_nor_increase_disk_use() {
        // The second and third case are jumps of the clocksource.
        for jump in [(1.0, 1e6), (1e6, 1e6), (5e3, 5e3), (1.0, 1.0)] {
            let (min_age, max_count, _) =
                simulate_expiry(|tick| if tick == 15_000 { jump } else { (1.0, 1.0) });
            assert!(min_age >= RETENTION_SLOTS, "{jump:?}: {min_age}");
            assert!(max_count <= 10_050, "{jump:?}: {max_count}");
        }
    }

    #[test]
    fn slewing_does_not_shorten_retention_and_disk_use_returns_to_normal() {
        let (min_age, max_count, final_count) =
            simulate_expiry(|tick| (1.0, if tick < 20_000 { 1.083 } else { 1.0 }));
        assert!(min_age >= RETENTION_SLOTS, "{min_age}");
        assert!(max_count <= 10_100 && final_count <= 10_050, "{max_count}, {final_count}");
    }
}
