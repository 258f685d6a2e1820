//! Decides how many peers to ask, and when. A state machine without I/O.
//!
//! A fetch needs replies from any `deficit` more of its candidates. It keeps enough *timely*
//! requests in flight to expect that many. A request stops being timely after a soft timeout that
//! follows this fetch's own replies, so no history is needed; it stays open, and a late reply counts.

use std::{collections::VecDeque, time::Duration};

use coreguard_runtime::Backoff;
use tokio::time::Instant;

use crate::pacer::{BURST, Pacer};

/// The most requests that one call starts, so that early replies can make later requests needless.
const BATCH_LEN: usize = 64;
/// The part of a soft timeout that covers scheduling and the peer's disk.
const SERVICE_TIME: Duration = Duration::from_millis(5);
/// Added to the soft timeout while there are too few replies to judge by.
const COLD_ALLOWANCE: Duration = Duration::from_millis(30);
/// Added to that per required reply. The larger a wave, the less likely it is silent as a whole.
const COLD_ALLOWANCE_PER_REPLY: Duration = Duration::from_micros(1_500);
/// Replies are *flowing* while this share of the required ones came in the last fifth of the fetch.
const FLOW_DIVISOR: usize = 16;
/// Extra replies may occupy the link for this long, plus half a round trip.
const EXTRA_TRANSFER_TIME: Duration = Duration::from_millis(16);
/// Scales every estimate of the requests needed, so that the slowest few never matter.
const MARGIN: f64 = 17.0 / 16.0;
const HARD_TIMEOUT: Duration = Duration::from_secs(3);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(125);
const BACKOFF: Backoff = Backoff::new(FIRST_RETRY_DELAY, HARD_TIMEOUT);

/// How many requests beyond the deficit are sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Policy {
    /// Enough for a third of the peers to be silent, as far as that is cheap, and more when
    /// requests are overdue.
    Adaptive,
    /// None at first. An overdue request gets a second one beside it.
    Staggered,
    /// None. A request is replaced only after a failure or a hard timeout.
    Exact,
}

/// What is known about a fetch before it starts.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    /// How many requests beyond the deficit are sent.
    pub policy: Policy,
    /// The number of replies that complete the fetch.
    pub required_count: usize,
    /// The time for which one reply occupies the local link.
    pub transfer_time: Duration,
    /// The expected round-trip time of the slowest required candidate.
    pub round_trip: Duration,
    /// How often a candidate that fails is asked.
    pub max_attempt_count: u32,
}

impl Plan {
    /// Returns how many requests yield `reply_count` replies if a third of the peers are silent,
    /// or fewer if the extra replies would take too long.
    fn get_tolerant_count(&self, reply_count: usize) -> usize {
        let extra_time = EXTRA_TRANSFER_TIME + self.round_trip / 2;
        reply_count
            + get_surplus_count(reply_count).min(extra_time.div_duration_f64(self.transfer_time))
                as usize
    }
}

/// Returns how many requests beyond `reply_count` make up for a silent third of the peers.
fn get_surplus_count(reply_count: usize) -> f64 {
    // Half as many again suffice on average. The root term is about three standard deviations.
    reply_count as f64 / 2.0 + 2.0 * (reply_count as f64).sqrt()
}

/// The requests of one fetch. Candidates are identified by rank, best first.
#[derive(Debug)]
pub(crate) struct Hedge {
    plan: Plan,
    /// The candidates that are asked without evidence of a fault, unless the fetch ends first.
    first_wave_len: usize,
    /// How often each candidate was asked.
    attempt_counts: Vec<u32>,
    /// The best candidate that was never asked.
    next_candidate: usize,
    /// Candidates that failed, in order of the time at which each may be asked again.
    retries: VecDeque<(Instant, usize)>,
    /// Requests in flight, in order of their start.
    pending: Vec<(Instant, usize)>,
    /// Successful requests, in order of latency.
    replies: Vec<(Duration, usize)>,
    /// The time from the start of the fetch to each reply, in ascending order.
    reply_offsets: Vec<Duration>,
    started_at: Instant,
    failure_count: usize,
    pacer: Pacer,
    /// The failed and overdue requests whose share of the link was given to others.
    refunded_count: usize,
}

impl Hedge {
    /// Creates the state of a fetch from `candidate_count` peers.
    pub fn new(now: Instant, plan: Plan, candidate_count: usize) -> Self {
        let first_wave_len = match plan.policy {
            // The wave is paced and stops when the fetch ends, so its surplus is rarely sent in full.
            Policy::Adaptive => (plan.required_count
                + get_surplus_count(plan.required_count) as usize)
                .min(candidate_count),
            Policy::Staggered | Policy::Exact => 0,
        };
        Self {
            plan,
            first_wave_len,
            attempt_counts: vec![0; candidate_count],
            next_candidate: 0,
            retries: VecDeque::new(),
            pending: Vec::new(),
            replies: Vec::new(),
            reply_offsets: Vec::new(),
            started_at: now,
            failure_count: 0,
            pacer: Pacer::new(),
            refunded_count: 0,
        }
    }

    /// Returns the candidates to ask now, given that `deficit` replies are missing. After a
    /// non-empty result the caller reports the replies that have arrived, and calls this again.
    pub fn start_requests(&mut self, now: Instant, deficit: usize) -> Vec<usize> {
        let overdue_count = self.count_overdue(now);
        let lost_count = self.failure_count + overdue_count;
        let newly_lost_count = lost_count.saturating_sub(self.refunded_count);
        self.pacer.refund(now, self.get_transfer_time(newly_lost_count));
        self.refunded_count += newly_lost_count;

        // While replies flow, overdue peers are slow like all others, and more requests slow them further.
        let target = match self.get_flow_end().is_some_and(|end| now < end) {
            true => self.get_target(deficit, 0).saturating_sub(overdue_count),
            false => self.get_target(deficit, overdue_count),
        };
        let mut candidates = Vec::new();
        for timely_count in (self.pending.len() - overdue_count..).take(BATCH_LEN) {
            let is_needed = timely_count < target || self.next_candidate < self.first_wave_len;
            if !is_needed || !self.pacer.is_ready(now, self.get_transfer_time(timely_count)) {
                break;
            }
            let Some(candidate) = self.take_candidate(now) else { break };
            self.pacer.charge(now, self.plan.transfer_time);
            self.attempt_counts[candidate] += 1;
            self.pending.push((now, candidate));
            candidates.push(candidate);
        }
        candidates
    }

    /// Records that `candidate` sent all that was asked of it.
    pub fn record_success(&mut self, now: Instant, candidate: usize) {
        self.reply_offsets.push(now - self.started_at);
        let reply = (now - self.remove_pending(candidate), candidate);
        self.replies.insert(self.replies.partition_point(|other| *other < reply), reply);
    }

    /// Records that `candidate` failed. With `min_retry_delay`, it may be asked again once no
    /// other candidate is left: its shard may still be on its way to it.
    pub fn record_failure(
        &mut self,
        now: Instant,
        candidate: usize,
        min_retry_delay: Option<Duration>,
    ) {
        self.remove_pending(candidate);
        self.failure_count += 1;
        let attempt_count = self.attempt_counts[candidate];
        if let Some(min_delay) = min_retry_delay
            && attempt_count < self.plan.max_attempt_count
        {
            // The seed differs between readers, and keeps the candidates in order.
            let backoff = BACKOFF.get_delay(attempt_count - 1, self.plan.round_trip);
            let retry = (now + backoff.max(min_delay.min(HARD_TIMEOUT)), candidate);
            self.retries.insert(self.retries.partition_point(|other| *other < retry), retry);
        }
    }

    /// Returns when [`Self::start_requests`] may next return a candidate, if nothing arrives first.
    pub fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        let oldest_timely = self.pending.get(self.count_overdue(now));
        let expiry = oldest_timely.map(|(started_at, _)| *started_at + self.get_soft_timeout());
        let retry_time = self.retries.iter().map(|(time, _)| *time).find(|time| *time > now);
        let pacer_time = Some(self.pacer.get_ready_time(now)).filter(|time| *time > now);
        let flow_end = self.get_flow_end().filter(|time| *time > now);
        [expiry, retry_time, pacer_time, flow_end].into_iter().flatten().min()
    }

    /// Returns whether no request is in flight and none can be started.
    pub fn is_exhausted(&self) -> bool {
        self.next_candidate == self.attempt_counts.len()
            && self.retries.is_empty()
            && self.pending.is_empty()
    }

    /// Returns by how much each candidate was slower than the median reply. An unanswered request
    /// gives a lower bound, and is left out if that is zero.
    pub fn get_delays(&self, now: Instant) -> impl Iterator<Item = (usize, Duration)> {
        let median = self.get_latency_percentile(50).unwrap_or(self.get_expected_latency());
        let ages = self.pending.iter().map(move |&(started_at, peer)| (now - started_at, peer));
        (self.replies.iter().copied().chain(ages.filter(move |(age, _)| *age > median)))
            .map(move |(latency, candidate)| (candidate, latency.saturating_sub(median)))
    }

    /// Returns the number of timely requests to keep in flight.
    fn get_target(&self, deficit: usize, overdue_count: usize) -> usize {
        if self.plan.policy != Policy::Adaptive {
            return deficit;
        }
        let observed_target = deficit as f64 / self.estimate_success_rate(overdue_count) * MARGIN;
        self.plan.get_tolerant_count(deficit).max(observed_target.ceil() as usize)
    }

    /// Returns when replies stop flowing, unless another arrives.
    fn get_flow_end(&self) -> Option<Instant> {
        let offset = self.reply_offsets.iter().nth_back(self.plan.required_count / FLOW_DIVISOR)?;
        Some(self.started_at + *offset * 5 / 4).filter(|_| self.plan.policy == Policy::Adaptive)
    }

    fn estimate_success_rate(&self, overdue_count: usize) -> f64 {
        // If almost nobody has answered, the local link or CPU is the likelier cause.
        if !self.has_enough_replies() {
            return 1.0;
        }
        let decided_count = self.replies.len() + self.failure_count + overdue_count;
        (self.replies.len() as f64 / decided_count as f64).max(1.0 / 3.0)
    }

    /// While replies keep arriving, their 90th percentile keeps pace with the requests' age, so
    /// nothing is overdue. It stops growing when only silent peers are left.
    fn get_soft_timeout(&self) -> Duration {
        if self.plan.policy == Policy::Exact {
            return HARD_TIMEOUT;
        }
        let total_transfer_time = self.get_transfer_time(self.plan.required_count);
        match self.get_latency_percentile(90) {
            Some(latency) if self.has_enough_replies() => {
                self.get_expected_latency().max(latency * 5 / 4)
            }
            _ => {
                self.estimate_latency(total_transfer_time) * 2
                    + COLD_ALLOWANCE
                    + COLD_ALLOWANCE_PER_REPLY * self.plan.required_count as u32
            }
        }
    }

    /// Returns the latency of a reply that queues behind a whole burst.
    fn get_expected_latency(&self) -> Duration {
        let total_transfer_time = self.get_transfer_time(self.plan.required_count);
        self.estimate_latency(total_transfer_time.min(BURST + self.plan.transfer_time))
    }

    fn estimate_latency(&self, transfer_time: Duration) -> Duration {
        SERVICE_TIME + self.plan.round_trip * 5 / 4 + transfer_time
    }

    fn get_transfer_time(&self, reply_count: usize) -> Duration {
        self.plan.transfer_time * reply_count as u32
    }

    fn has_enough_replies(&self) -> bool {
        self.replies.len() > self.plan.required_count / 4
    }

    fn get_latency_percentile(&self, percent: usize) -> Option<Duration> {
        self.replies.get(self.replies.len() * percent / 100).map(|(latency, _)| *latency)
    }

    fn count_overdue(&self, now: Instant) -> usize {
        let soft_timeout = self.get_soft_timeout();
        self.pending.partition_point(|(started_at, _)| *started_at + soft_timeout <= now)
    }

    fn take_candidate(&mut self, now: Instant) -> Option<usize> {
        if self.next_candidate < self.attempt_counts.len() {
            self.next_candidate += 1;
            return Some(self.next_candidate - 1);
        }
        self.retries.pop_front_if(|(time, _)| *time <= now).map(|(_, candidate)| candidate)
    }

    /// Returns the request's start time.
    fn remove_pending(&mut self, candidate: usize) -> Instant {
        let position = self.pending.iter().position(|(_, other)| *other == candidate);
        self.pending.remove(position.expect("each started request is recorded once")).0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn create_hedge(start: Instant, policy: Policy, transfer_time: Duration) -> Hedge {
        let round_trip = 20 * MILLISECOND;
        let plan =
            Plan { policy, required_count: 342, transfer_time, round_trip, max_attempt_count: 2 };
        Hedge::new(start, plan, 1_023)
    }

    fn start_all(hedge: &mut Hedge, now: Instant, deficit: usize) -> Vec<usize> {
        let batches = std::iter::repeat_with(|| hedge.start_requests(now, deficit));
        batches.take_while(|batch| !batch.is_empty()).flatten().collect()
    }

    #[test]
    fn first_wave_tolerates_a_silent_third_unless_replies_are_large() {
        let now = Instant::now();
        let count_requests = |policy, transfer_time| {
            start_all(&mut create_hedge(now, policy, transfer_time), now, 342).len()
        };
        assert_eq!(count_requests(Policy::Adaptive, Duration::ZERO), 549);
        assert_eq!(count_requests(Policy::Exact, Duration::ZERO), 342);
        assert_eq!(count_requests(Policy::Adaptive, MILLISECOND), 21, "one burst");
    }

    #[test]
    fn overdue_requests_are_hedged_and_still_count() {
        let start = Instant::now();
        let mut hedge = create_hedge(start, Policy::Adaptive, Duration::ZERO);
        let first_wave = start_all(&mut hedge, start, 342);
        let reply_time = start + 40 * MILLISECOND;
        first_wave[..300].iter().for_each(|&peer| hedge.record_success(reply_time, peer));
        assert!(start_all(&mut hedge, reply_time, 42).is_empty());
        let wake_time = hedge.get_wake_time(reply_time).unwrap();
        assert_eq!(wake_time, start + 50 * MILLISECOND);
        // 42 missing replies at the observed success rate of 300 in 549, plus the margin.
        assert_eq!(start_all(&mut hedge, wake_time, 42), Vec::from_iter(549..631));

        hedge.record_success(start + 60 * MILLISECOND, 300);
        let mut delays = hedge.get_delays(start + 60 * MILLISECOND);
        assert!(delays.any(|delay| delay == (300, 20 * MILLISECOND)));
    }

    #[test]
    fn slow_but_steady_replies_cause_no_second_wave() {
        let start = Instant::now();
        let mut hedge = create_hedge(start, Policy::Adaptive, Duration::ZERO);
        let first_wave = start_all(&mut hedge, start, 342);
        for (reply_count, &peer) in (1..342).zip(&first_wave) {
            // Peers that share CPUs answer ever more slowly.
            let now =
                start + (200 + reply_count * reply_count * reply_count / 20_000) * MILLISECOND;
            hedge.record_success(now, peer);
            assert!(start_all(&mut hedge, now, 342 - reply_count as usize).is_empty());
        }
    }

    #[test]
    fn failed_candidates_are_retried_after_all_others_and_a_backoff() {
        let mut now = Instant::now();
        let mut hedge = create_hedge(now, Policy::Staggered, Duration::ZERO);
        for _attempt in 0..2 {
            assert!(!hedge.is_exhausted());
            for candidate in 0..1_023 {
                assert_eq!(hedge.start_requests(now, 1), [candidate]);
                hedge.record_failure(now, candidate, Some(Duration::ZERO));
            }
            assert!(hedge.start_requests(now, 1).is_empty());
            now += FIRST_RETRY_DELAY;
        }
        assert!(hedge.is_exhausted());
    }
}
