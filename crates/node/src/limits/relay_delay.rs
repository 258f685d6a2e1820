//! The queueing delay that the relays' times imply.
//!
//! A relay needs four times an assurer's CPU time, so relays saturate while every other node's timers
//! are punctual. Only the guarantors that wait for them can tell. See `journal/overload-feedback.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::{MAX_SAMPLED_LAG, OVERLOAD_DELAY, RELAY_PEAK_DECAY_TIME, Timing};

pub struct RelayDelay {
    timing: Timing,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When each scatter began that relays have yet to answer.
    wait_starts: Vec<Instant>,
    /// When relays last answered for a package, and the delay that their time implies.
    last_sample: Option<(Instant, Duration)>,
    /// A sample that counts although later ones are lower. Otherwise all leads would admit their
    /// backlogs at once, as soon as the relays' queues have drained.
    peak_sample: Option<(Instant, Duration)>,
}

/// A scatter's wait for its relays. Its age counts at once, because the slower the relays are, the
/// later their answers would show it.
pub struct RelayWait<'a> {
    owner: &'a RelayDelay,
    start: Instant,
}

impl RelayDelay {
    pub fn new(timing: Timing) -> Self {
        Self { timing, state: Mutex::default() }
    }

    pub fn start_wait(&self) -> RelayWait<'_> {
        let start = Instant::now();
        self.state.lock().wait_starts.push(start);
        RelayWait { owner: self, start }
    }

    pub fn get_delay(&self) -> Duration {
        let state = self.state.lock();
        let last_delay = (state.last_sample)
            .filter(|(instant, _)| instant.elapsed() < self.timing.relay_delay_lifetime)
            .map_or(Duration::ZERO, |(_, delay)| delay);
        let longest_wait = state.wait_starts.first().map_or(Duration::ZERO, Instant::elapsed);
        last_delay.max(state.get_decayed_peak()).max(self.to_delay(longest_wait))
    }

    fn to_delay(&self, relay_time: Duration) -> Duration {
        let excess_time = relay_time.saturating_sub(self.timing.healthy_relay_time);
        let factor = excess_time.div_duration_f64(self.timing.overloaded_relay_excess);
        OVERLOAD_DELAY.mul_f64(factor).min(MAX_SAMPLED_LAG)
    }
}

impl State {
    fn get_decayed_peak(&self) -> Duration {
        self.peak_sample.map_or(Duration::ZERO, |(instant, delay)| {
            let remaining_time = RELAY_PEAK_DECAY_TIME.saturating_sub(instant.elapsed());
            delay.mul_f64(remaining_time.div_duration_f64(RELAY_PEAK_DECAY_TIME))
        })
    }
}

impl RelayWait<'_> {
    /// Records that half of this guarantor's relays, or else half of all validators, have answered.
    pub fn finish(self) {
        let (delay, mut state) =
            (self.owner.to_delay(self.start.elapsed()), self.owner.state.lock());
        state.last_sample = Some((Instant::now(), delay));
        if delay >= state.get_decayed_peak() {
            state.peak_sample = state.last_sample;
        }
    }
}

impl Drop for RelayWait<'_> {
    fn drop(&mut self) {
        self.owner.state.lock().wait_starts.extract_if(.., |start| *start == self.start).next();
    }
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Parameters;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_scatter_counts_at_once_and_its_delay_decays() {
        let timing = Timing::new(&Parameters::new(6, Duration::ZERO));
        let relays = RelayDelay::new(timing);
        let wait = relays.start_wait();
        sleep(timing.healthy_relay_time + timing.overloaded_relay_excess).await;
        assert_eq!(relays.get_delay().as_millis(), 25);
        wait.finish();
        relays.start_wait().finish();
        sleep(RELAY_PEAK_DECAY_TIME / 2).await;
        assert_eq!(relays.get_delay().as_millis(), 12);
        drop(relays.start_wait());
        sleep(RELAY_PEAK_DECAY_TIME / 2).await;
        assert_eq!(relays.get_delay(), Duration::ZERO);
    }
}
