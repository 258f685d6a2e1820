//! Measures the age of data by the ledger's running time, so that no error of the clocks ends its
//! retention early.

use std::{ops::RangeInclusive, time::Duration};

use coreguard_protocol::{
    Parameters, Slot,
    codec::{Decode, Encode},
};

/// A step may be a jump of the clocks, so it counts as at most this many slots or block intervals. A
/// leader whose raw clock shows the jump counts only one.
const MAX_STEP_INTERVALS: u32 = 8;
/// NTP slews a clock by at most a twelfth, so a leader may discount one part in this many.
const MAX_DISCOUNT_DIVISOR: u64 = 8;
/// The time must gain this much on the running time for a new mark.
const MIN_MARK_GAIN_SLOTS: u64 = 2;
const MAX_MARK_COUNT: usize = 64;

/// Returns by how much `running_ms` may grow in a block whose `time_ms` grows by `step_ms`.
pub fn get_running_steps(
    parameters: &Parameters,
    block_interval: Duration,
    step_ms: u64,
) -> RangeInclusive<u64> {
    let interval = parameters.slot_duration().max(block_interval);
    let [min_ms, max_ms] = [interval, interval * MAX_STEP_INTERVALS]
        .map(|limit| step_ms.min(limit.as_millis() as u64));
    min_ms - min_ms / MAX_DISCOUNT_DIVISOR..=max_ms
}

/// The two times of one header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct Mark {
    running_ms: u64,
    time_ms: u64,
}

impl Mark {
    /// Returns the time at `running_ms`, had it neither jumped nor run fast since the mark.
    fn extrapolate_time(&self, running_ms: u64) -> u64 {
        self.time_ms.saturating_add(running_ms.saturating_sub(self.running_ms))
    }
}

/// Tells which slots are younger than one retention period, and which are younger than two.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub struct RetentionMarks([Marks; 2]);

impl RetentionMarks {
    pub fn new(retention_time_ms: u64) -> Self {
        let marks = Marks(vec![Mark { running_ms: 0, time_ms: retention_time_ms }]);
        Self([marks.clone(), marks])
    }

    /// Notes a new header's times, and returns its `retained_start` and `history_start`.
    pub fn advance(&mut self, parameters: &Parameters, running_ms: u64, time_ms: u64) -> [Slot; 2] {
        let [first, second] = &mut self.0;
        [(first, 1), (second, 2)].map(|(marks, period_count)| {
            marks.advance(parameters, period_count, running_ms, time_ms)
        })
    }
}

/// The ledger's time, less what it has gained on the running time within some retention periods. The
/// marks ascend in both running time and extrapolated time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct Marks(Vec<Mark>);

impl Marks {
    /// Returns the first slot that is younger than `period_count` retention periods.
    fn advance(
        &mut self,
        parameters: &Parameters,
        period_count: u64,
        running_ms: u64,
        time_ms: u64,
    ) -> Slot {
        let (marks, slot_ms) = (&mut self.0, u64::from(parameters.slot_ms));
        let get_time = |mark: &Mark| mark.extrapolate_time(running_ms);
        // A mark protects the packages that were anchored before the next mark.
        let lifetime_ms =
            period_count * slot_ms * u64::from(parameters.get_expiry_slot(MAX_STEP_INTERVALS));
        while marks.get(1).is_some_and(|next| running_ms - next.running_ms > lifetime_ms) {
            marks.remove(0);
        }
        let min_gain_ms = slot_ms * MIN_MARK_GAIN_SLOTS;
        if marks.last().is_none_or(|last| time_ms.saturating_sub(get_time(last)) >= min_gain_ms) {
            if marks.len() >= MAX_MARK_COUNT {
                // The previous mark takes over, which delays deletion by the gain between the two.
                let get_gain =
                    |&index: &usize| get_time(&marks[index]) - get_time(&marks[index - 1]);
                let index = (1..marks.len()).min_by_key(get_gain);
                marks.remove(index.expect("MAX_MARK_COUNT exceeds 1"));
            }
            marks.push(Mark { running_ms, time_ms });
        }
        let retention_time = Duration::from_millis(get_time(&marks[0]).min(time_ms));
        let slot = parameters.get_slot(retention_time);
        (0..period_count).fold(slot, |slot, _| parameters.get_oldest_retained_anchor(slot))
    }
}
