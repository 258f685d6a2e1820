//! A proxy's schedule for one ticket.
//!
//! The *first pass* tries each recipient once, at fixed and evenly spaced times. A recipient that
//! does not acknowledge, or whose time was missed in a pause or a restart, is retried while it is
//! reachable: slowly during the first pass, then as fast as the deadline requires, up to a cap.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use coreguard_protocol::{
    Hash, Public, Signature, ValIndex,
    messages::{Acknowledgement, TicketId},
    shuffle,
};
use jam_std_common::hash_encoded;

use crate::{Lottery, Timing, lottery::get_phase};

/// A late first pass runs at most this much faster. An on-time ticket needs up to 85 / 35.
const MAX_FIRST_PASS_SPEEDUP: f64 = 2.5;
/// A forward that is overdue by more becomes a retry, because catching up would be a burst.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// During the first pass, there is at most one retry for this many scheduled forwards.
const FORWARDS_PER_RETRY: u32 = 10;

/// Decides when a proxy forwards one ticket, and to whom.
#[derive(Debug)]
pub struct Forwarder {
    timing: Timing,
    validator_count: u16,
    /// Determines the order of recipients, differently for each ticket and proxy.
    seed: Hash,
    /// The validators that still have to acknowledge.
    recipients: BTreeSet<ValIndex>,
    acknowledgements: BTreeMap<ValIndex, Signature>,
    first_pass: VecDeque<(Duration, ValIndex)>,
    /// The earliest time of each pending retry.
    retries: BTreeMap<ValIndex, Duration>,
    next_retry_time: Duration,
}

impl Forwarder {
    /// Creates the schedule of `proxy` for ticket `id`, without recipients.
    pub fn new(lottery: &Lottery, id: TicketId, proxy: Public) -> Self {
        Self {
            timing: *lottery.timing(),
            validator_count: lottery.parameters().validator_count,
            seed: hash_encoded(&(b"coreguard_forward_order", id, proxy)),
            recipients: BTreeSet::new(),
            acknowledgements: BTreeMap::new(),
            first_pass: VecDeque::new(),
            retries: BTreeMap::new(),
            next_retry_time: Duration::ZERO,
        }
    }

    /// Sets the validators to serve. Removing some keeps the others' times; adding any starts a
    /// new first pass at `time`. The same arguments give the same schedule after a restart.
    pub fn set_recipients(&mut self, mut recipients: BTreeSet<ValIndex>, time: Duration) {
        recipients.retain(|index| {
            *index < self.validator_count && !self.acknowledgements.contains_key(index)
        });
        if recipients.is_subset(&self.recipients) {
            self.first_pass.retain(|(_, index)| recipients.contains(index));
            self.retries.retain(|index, _| recipients.contains(index));
        } else {
            self.schedule_first_pass(&recipients, time.max(self.timing.window_start));
        }
        self.recipients = recipients;
    }

    /// Returns a validator to forward to now. Its result goes to [`Self::handle_result`].
    pub fn poll_forward(
        &mut self,
        now: Duration,
        is_reachable: impl Fn(ValIndex) -> bool,
    ) -> Option<ValIndex> {
        if now >= self.timing.window_end {
            return None;
        }
        while let Some((time, index)) = self.first_pass.pop_front_if(|(time, _)| *time <= now) {
            if now - time <= MAX_LATENESS.min(self.timing.window() / 100) && is_reachable(index) {
                return Some(index);
            }
            self.retries.insert(index, now);
        }
        if now < self.next_retry_time {
            return None;
        }
        self.poll_retry(now, is_reachable)
    }

    /// Returns when to call [`Self::poll_forward`] again, unless another input comes first.
    pub fn get_next_time(&self, now: Duration) -> Option<Duration> {
        let scheduled_time = self.first_pass.front().map(|&(time, _)| time);
        let retry_time = self.retries.values().min().map(|&time| time.max(self.next_retry_time));
        let next_time = scheduled_time.into_iter().chain(retry_time).min();
        next_time.filter(|&time| time.max(now) < self.timing.window_end)
    }

    /// Records the end of the forward to `index` that began at `sent_at`, with its verified
    /// acknowledgement if it gave one.
    pub fn handle_result(
        &mut self,
        index: ValIndex,
        signature: Option<Signature>,
        sent_at: Duration,
    ) {
        if let Some(signature) = signature {
            self.acknowledgements.insert(index, signature);
            self.recipients.remove(&index);
        } else if self.recipients.contains(&index) {
            let window = self.timing.window();
            let retry_time = (sent_at + window / 10).min(self.timing.first_pass_end());
            self.retries.insert(index, retry_time.max(sent_at + window / 25));
        }
    }

    /// Returns the acknowledgements that the proxy holds from `validators`.
    pub fn get_acknowledgements(&self, validators: &BTreeSet<ValIndex>) -> Vec<Acknowledgement> {
        (self.acknowledgements.iter())
            .filter(|(validator, _)| validators.contains(validator))
            .map(|(&validator, &signature)| Acknowledgement { validator, signature })
            .collect()
    }

    fn schedule_first_pass(&mut self, recipients: &BTreeSet<ValIndex>, start: Duration) {
        let end = self.timing.first_pass_end();
        let min_interval =
            self.timing.get_forward_interval(self.validator_count).div_f64(MAX_FIRST_PASS_SPEEDUP);
        let interval = (end.saturating_sub(start) / recipients.len() as u32).max(min_interval);
        let first_time = start + interval.mul_f64(get_phase(&self.seed));
        let order = shuffle(recipients.iter().copied().collect(), &self.seed);
        let schedule = (0..).map(|position| first_time + interval * position).zip(order);
        self.first_pass = schedule.collect();
        let on_time_count = self.first_pass.partition_point(|&(time, _)| time < end);
        self.retries =
            self.first_pass.drain(on_time_count..).map(|(_, index)| (index, end)).collect();
    }

    fn poll_retry(
        &mut self,
        now: Duration,
        is_reachable: impl Fn(ValIndex) -> bool,
    ) -> Option<ValIndex> {
        // Proxies that broke ties alike would all retry the same validator at once.
        let tie_breaker = ValIndex::from_le_bytes([self.seed[0], self.seed[1]]);
        let ready: Vec<_> = (self.retries.iter())
            .filter(|&(&index, &time)| time <= now && is_reachable(index))
            .map(|(&index, &time)| (time, index ^ tie_breaker, index))
            .collect();
        self.next_retry_time = self.get_next_retry_time(now, ready.len() as u32);
        let (.., index) = ready.into_iter().min()?;
        self.retries.remove(&index);
        Some(index)
    }

    fn get_next_retry_time(&self, now: Duration, ready_count: u32) -> Duration {
        let (timing, window) = (&self.timing, self.timing.window());
        // An idle turn takes as long as a retry, or a healed partition would release all proxies at once.
        if now < timing.first_pass_end() {
            let interval = timing.get_forward_interval(self.validator_count) * FORWARDS_PER_RETRY;
            return (now + interval).min(timing.first_pass_end());
        }
        if ready_count == 0 {
            return now + window / 200;
        }
        let min_interval = timing.get_min_retry_interval(self.validator_count);
        let remaining_time = timing.retry_end().saturating_sub(now);
        now + (remaining_time / ready_count).clamp(min_interval, window / 100)
    }
}
