//! Notices that a chain's receipts have become much slower than usual. No I/O.

use std::{collections::VecDeque, time::Duration};

/// The usual latency is the lower quartile of this many receipts. A median would soon follow a small
/// slowdown, and then hide a second one.
const HISTORY_LEN: usize = 64;
/// One slow receipt also delays its child, and the first block on a core fetches its imports.
const SLOW_RECEIPT_COUNT: usize = 3;
/// A receipt is slow if it takes half as long again as usual, and at least this much longer.
const MIN_EXCESS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct LatencyHistory {
    /// Oldest first, from any core.
    latencies: VecDeque<Duration>,
    /// The number of consecutive slow receipts.
    slow_count: usize,
}

impl LatencyHistory {
    /// Adds the `latency` of a receipt, and returns whether it completes a series of slow ones.
    pub fn add_latency(&mut self, latency: Duration) -> bool {
        let mut sorted = Vec::from(self.latencies.clone());
        sorted.sort_unstable();
        let usual = sorted.get(sorted.len().saturating_sub(1) / 4);
        let is_slow = usual.is_some_and(|&usual| latency > usual + MIN_EXCESS.max(usual / 2));
        if self.latencies.len() == HISTORY_LEN {
            self.latencies.pop_front();
        }
        self.latencies.push_back(latency);
        self.slow_count = if is_slow { self.slow_count % SLOW_RECEIPT_COUNT + 1 } else { 0 };
        self.slow_count == SLOW_RECEIPT_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_each_third_consecutive_slow_receipt_completes_a_series() {
        let (mut history, usual_ms) = (LatencyHistory::default(), [400; 20]);
        let latencies_ms = [900, 900, 400, 640, 640, 640, 900, 900, 900, 900, 900, 900];
        let mut add_ms = |latency_ms: &u64| history.add_latency(Duration::from_millis(*latency_ms));
        assert!(!usual_ms.iter().any(&mut add_ms));
        let series_ends = (0..latencies_ms.len()).filter(|&index| add_ms(&latencies_ms[index]));
        assert_eq!(Vec::from_iter(series_ends), [8, 11]);
    }

    #[test]
    fn slowdown_in_two_small_steps_completes_a_series() {
        let mut history = LatencyHistory::default();
        let mut add_ms = |latency_ms| history.add_latency(Duration::from_millis(latency_ms));
        assert!(![[400; 14], [640; 14], [640; 14]].concat().into_iter().any(&mut add_ms));
        assert_eq!([900; 3].map(add_ms), [false, false, true]);
    }
}
