//! The round-trip time of a path without queues.

use std::time::{Duration, Instant};

use super::round::LONG_QUEUE_THRESHOLD;

/// Many slots, so that some burst of each period meets no foreign queue.
const PERIOD: Duration = Duration::from_secs(120);

/// The least sample. It rises when a whole period shows that the route has become longer.
#[derive(Default)]
pub(super) struct MinRtt {
    value: Option<Duration>,
    /// The start of the current period, and its least sample.
    period: Option<(Instant, Duration)>,
}

impl MinRtt {
    /// Returns zero before the first sample.
    pub fn get_value(&self) -> Duration {
        self.value.unwrap_or_default()
    }

    /// Only a sample that `is_data` ends a period, since peers acknowledge small messages late.
    pub fn record_sample(&mut self, rtt: Duration, is_data: bool, now: Instant) {
        let value = self.value.insert(self.value.unwrap_or(rtt).min(rtt));
        let (started_at, period_minimum) = self.period.get_or_insert((now, rtt));
        *period_minimum = rtt.min(*period_minimum);
        if is_data && now >= *started_at + PERIOD {
            // Every sample may include the pacer's own short queue. Adopting that would lengthen
            // the queue in each period.
            if *period_minimum > *value + LONG_QUEUE_THRESHOLD {
                *value = *period_minimum;
            }
            self.period = None;
        }
    }
}
