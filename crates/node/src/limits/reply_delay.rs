//! The queueing delay that the reply times of small shards imply.
//!
//! A relay needs four times an assurer's CPU time, so relays saturate while every other node's timers
//! are punctual. Only the guarantors that wait for them can tell. Without relays, timers are late in
//! an overload, but also on an idle virtual machine. See `journal/overload-feedback.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::timing::{MAX_SAMPLED_LAG, OVERLOAD_DELAY, REPLY_PEAK_DECAY_TIME, Timing};

pub struct ReplyDelay {
    timing: Timing,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the replies are due of each scatter that has yet to be answered.
    due_instants: Vec<Instant>,
    /// When a package was last answered, and the delay that its time implies.
    last_sample: Option<(Instant, Duration)>,
    /// A sample that counts although later ones are lower. Otherwise all leads would admit their
    /// backlogs at once, as soon as the queues have drained.
    peak_sample: Option<(Instant, Duration)>,
}

/// A scatter's wait for its replies. Its age counts at once, because the slower they are, the later they
/// would show it.
pub struct ReplyWait<'a> {
    owner: &'a ReplyDelay,
    due_instant: Instant,
}

impl ReplyDelay {
    pub fn new(timing: Timing) -> Self {
        Self { timing, state: Mutex::default() }
    }

    /// Starts a wait that takes at most `healthy_time` unless there is a queue.
    pub fn start_wait(&self, healthy_time: Duration) -> ReplyWait<'_> {
        let due_instant = Instant::now() + healthy_time;
        self.state.lock().due_instants.push(due_instant);
        ReplyWait { owner: self, due_instant }
    }

    pub fn get_delay(&self) -> Duration {
        let state = self.state.lock();
        let last_delay = (state.last_sample)
            .filter(|(instant, _)| instant.elapsed() < self.timing.reply_delay_lifetime)
            .map_or(Duration::ZERO, |(_, delay)| delay);
        let excess_time = state.due_instants.iter().min().map_or(Duration::ZERO, Instant::elapsed);
        last_delay.max(state.get_decayed_peak()).max(self.to_delay(excess_time))
    }

    fn to_delay(&self, excess_time: Duration) -> Duration {
        let factor = excess_time.div_duration_f64(self.timing.overloaded_reply_excess);
        OVERLOAD_DELAY.mul_f64(factor).min(MAX_SAMPLED_LAG)
    }
}

impl State {
    fn get_decayed_peak(&self) -> Duration {
        self.peak_sample.map_or(Duration::ZERO, |(instant, delay)| {
            let remaining_time = REPLY_PEAK_DECAY_TIME.saturating_sub(instant.elapsed());
            delay.mul_f64(remaining_time.div_duration_f64(REPLY_PEAK_DECAY_TIME))
        })
    }
}

impl ReplyWait<'_> {
    /// Records that half of this guarantor's relays, or half of the reachable validators, have answered.
    pub fn finish(self) {
        let (delay, mut state) =
            (self.owner.to_delay(self.due_instant.elapsed()), self.owner.state.lock());
        state.last_sample = Some((Instant::now(), delay));
        if delay >= state.get_decayed_peak() {
            state.peak_sample = state.last_sample;
        }
    }
}

impl Drop for ReplyWait<'_> {
    fn drop(&mut self) {
        self.owner.state.lock().due_instants.extract_if(.., |due| *due == self.due_instant).next();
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
        let replies = ReplyDelay::new(timing);
        let wait = replies.start_wait(timing.healthy_relay_time);
        sleep(timing.healthy_relay_time + timing.overloaded_reply_excess).await;
        assert_eq!(replies.get_delay().as_millis(), 25);
        wait.finish();
        replies.start_wait(timing.healthy_relay_time).finish();
        sleep(REPLY_PEAK_DECAY_TIME / 2).await;
        assert_eq!(replies.get_delay().as_millis(), 12);
        drop(replies.start_wait(timing.healthy_relay_time));
        sleep(REPLY_PEAK_DECAY_TIME / 2).await;
        assert_eq!(replies.get_delay(), Duration::ZERO);
    }
}
