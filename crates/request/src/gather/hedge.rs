//! Decides how many peers to ask, and when. A state machine without I/O.
//!
//! A fetch needs replies from any `deficit` more of its candidates. It keeps enough *timely*
//! requests in flight to expect that many. A request stops being timely after a soft timeout that
//! follows this fetch's own replies, so no history is needed; it stays open, and a late reply counts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use coreguard_runtime::Backoff;
use tokio::time::Instant;

use super::{
    Failure,
    downlink::{Downlink, Transfers},
    pacer::{BURST, Pacer},
};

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
/// The delays before a peer is asked again.
pub const BACKOFF: Backoff = Backoff::new(FIRST_RETRY_DELAY, HARD_TIMEOUT);
/// Five denials span 1.5 s, in which a package guaranteed moments ago reaches its assurers.
const MAX_DENIAL_COUNT: u32 = 5;

/// How many requests beyond the deficit are sent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Policy {
    /// Enough for a third of the peers to be silent, as far as that is cheap, and more when
    /// requests are overdue.
    Adaptive,
    /// None at first. Whenever the timely requests cannot suffice, the candidates asked double.
    Staggered,
    /// None. A request is replaced only after a failure or a hard timeout.
    Exact,
    /// `required_count` requests are in flight, whatever the deficit.
    Window {
        /// That number doubles at this interval, so that any number of peers that are silent, or
        /// fail slowly, costs a logarithmic number of intervals.
        widening_interval: Option<Duration>,
        /// The doubling ends at this number.
        max_width: usize,
    },
}

/// What is known about a fetch before it starts.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    /// How many requests beyond the deficit are sent.
    pub policy: Policy,
    /// The number of replies that complete the fetch.
    pub required_count: usize,
    /// The time for which one reply occupies the local link.
    pub transfer_time: Duration,
    /// The expected round-trip time of the slowest required candidate.
    pub round_trip: Duration,
    /// Whether a candidate that fails is asked again.
    pub is_retried: bool,
}

impl Plan {
    /// Returns how many requests yield `reply_count` replies if a third of the peers are silent,
    /// or fewer if the extra replies would take longer than `EXTRA_TRANSFER_TIME` plus half a round trip.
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
pub struct Hedge {
    plan: Plan,
    /// The candidates that are asked without further evidence of a fault, unless the fetch ends first.
    wave_len: usize,
    attempts: Vec<Attempts>,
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
    request_count: usize,
    failure_count: usize,
    /// The failures since the last success.
    consecutive_failure_count: usize,
    pacer: Pacer,
    /// The failed and overdue requests whose share of the link was given to others.
    refunded_count: usize,
    /// If present, it decides which requests are overdue, in place of the soft timeout.
    transfers: Option<Transfers>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Attempts {
    retry_count: u32,
    denial_count: u32,
}

impl Hedge {
    /// Creates the state of a fetch from `candidate_count` peers.
    pub fn new(now: Instant, plan: Plan, candidate_count: usize) -> Self {
        let wave_len = match plan.policy {
            // The wave is paced and stops when the fetch ends, so its surplus is rarely sent in full.
            Policy::Adaptive => (plan.required_count
                + get_surplus_count(plan.required_count) as usize)
                .min(candidate_count),
            Policy::Staggered => plan.required_count,
            Policy::Exact | Policy::Window { .. } => 0,
        };
        Self {
            plan,
            wave_len,
            attempts: vec![Attempts::default(); candidate_count],
            next_candidate: 0,
            retries: VecDeque::new(),
            pending: Vec::new(),
            replies: Vec::new(),
            reply_offsets: Vec::new(),
            started_at: now,
            request_count: 0,
            failure_count: 0,
            consecutive_failure_count: 0,
            pacer: Pacer::new(),
            refunded_count: 0,
            transfers: None,
        }
    }

    /// Judges replies of `reply_len` bytes by their progress, instead of the planned transfer time.
    pub fn follow_downlink(&mut self, downlink: Arc<Downlink>, reply_len: usize) {
        (self.plan.transfer_time, self.wave_len) = (Duration::ZERO, 0);
        let Plan { required_count, round_trip, .. } = self.plan;
        let (shape, silence_timeout) = ((required_count, reply_len), self.get_cold_timeout(1));
        self.transfers =
            Some(Transfers::new(self.started_at, downlink, shape, round_trip, silence_timeout));
    }

    /// Returns how many candidates are asked whatever the deficit.
    pub fn get_wave_len(&self) -> usize {
        self.wave_len
    }

    /// Returns the number of requests that have started.
    pub fn get_request_count(&self) -> usize {
        self.request_count
    }

    /// Returns `deadline`, or a later time while measured transfers advance.
    pub fn extend_deadline(&self, deadline: Instant) -> Instant {
        self.transfers
            .as_ref()
            .and_then(Transfers::get_stall_time)
            .unwrap_or(deadline)
            .max(deadline)
    }

    /// Returns the function that counts the bytes from `candidate`, if transfers are measured.
    pub fn create_observer(&self, candidate: usize) -> Option<impl Fn(usize) + use<>> {
        Some(self.transfers.as_ref()?.create_observer(candidate))
    }

    /// Returns the requests to cancel, because enough others will finish sooner.
    pub fn cancel_surplus(&mut self, now: Instant, deficit: usize) -> Vec<usize> {
        let Some(transfers) = &mut self.transfers else { return Vec::new() };
        let surplus = transfers.update(now, deficit);
        for &candidate in &surplus {
            self.remove_pending(now, candidate, false);
            self.schedule_retry(now, candidate, Duration::ZERO);
        }
        surplus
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
        let target = match &self.transfers {
            Some(transfers) => transfers.get_target(deficit),
            None if self.get_flow_end().is_some_and(|end| now < end) => {
                self.get_target(now, deficit, 0).saturating_sub(overdue_count)
            }
            None => self.get_target(now, deficit, overdue_count),
        };
        // The last holders may rank behind hundreds of peers that lack the data, and a small deficit
        // would ask those a few at a time.
        let is_widened = self.plan.policy == Policy::Adaptive;
        let target = target + if is_widened { self.consecutive_failure_count / 2 } else { 0 };
        let mut candidates = Vec::new();
        for timely_count in (self.pending.len() - overdue_count..).take(BATCH_LEN) {
            let is_needed = timely_count < target || self.next_candidate < self.wave_len;
            if !is_needed || !self.pacer.is_ready(now, self.get_transfer_time(timely_count)) {
                break;
            }
            let Some(candidate) = self.take_candidate(now) else { break };
            self.pacer.charge(now, self.plan.transfer_time);
            if let Some(transfers) = &mut self.transfers {
                transfers.start(now, candidate);
            }
            self.pending.push((now, candidate));
            candidates.push(candidate);
        }
        self.request_count += candidates.len();
        candidates
    }

    /// Records that `candidate` sent all that was asked of it.
    pub fn record_success(&mut self, now: Instant, candidate: usize) {
        self.consecutive_failure_count = 0;
        self.reply_offsets.push(now - self.started_at);
        let reply = (now - self.remove_pending(now, candidate, true), candidate);
        self.replies.insert(self.replies.partition_point(|other| *other < reply), reply);
    }

    /// Records that `candidate` failed. Unless its answer is definite, it may be asked again once no
    /// other candidate is left.
    pub fn record_failure(&mut self, now: Instant, candidate: usize, failure: Failure) {
        self.remove_pending(now, candidate, false);
        self.failure_count += 1;
        self.consecutive_failure_count += 1;
        let denial_count = &mut self.attempts[candidate].denial_count;
        *denial_count += u32::from(matches!(failure, Failure::Denied));
        let min_delay = match failure {
            Failure::Unanswered { retry_delay } | Failure::Busy { retry_delay } => retry_delay,
            Failure::Denied if *denial_count < MAX_DENIAL_COUNT => Duration::ZERO,
            Failure::Skipped | Failure::Denied | Failure::Invalid => return,
        };
        if self.plan.is_retried {
            self.schedule_retry(now, candidate, min_delay.min(HARD_TIMEOUT));
        }
    }

    fn schedule_retry(&mut self, now: Instant, candidate: usize, min_delay: Duration) {
        let retry_count = &mut self.attempts[candidate].retry_count;
        // The seed differs between readers, and keeps the candidates in order.
        let delay = BACKOFF.get_delay(*retry_count, self.plan.round_trip).max(min_delay);
        *retry_count += 1;
        let retry = (now + delay, candidate);
        self.retries.insert(self.retries.partition_point(|other| *other < retry), retry);
    }

    /// Returns when [`Self::start_requests`] may next return a candidate, if nothing arrives first.
    pub fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        if let Policy::Window { widening_interval, .. } = self.plan.policy {
            return Some(self.started_at + widening_interval? * (self.count_widenings(now) + 1));
        }
        let oldest_timely = self.pending.get(self.count_overdue(now));
        let expiry = oldest_timely.map(|(started_at, _)| *started_at + self.get_soft_timeout());
        let retry_time = self.retries.iter().map(|(time, _)| *time).find(|time| *time > now);
        if let Some(transfers) = &self.transfers {
            return retry_time.into_iter().chain([transfers.get_wake_time()]).min();
        }
        let pacer_time = Some(self.pacer.get_ready_time(now)).filter(|time| *time > now);
        let flow_end = self.get_flow_end().filter(|time| *time > now);
        [expiry, retry_time, pacer_time, flow_end].into_iter().flatten().min()
    }

    /// Returns whether the candidates without a definite answer are too few for `deficit` replies.
    /// With `Staggered` and `Window`, every reply is of use by itself, so it takes all of them.
    pub fn is_exhausted(&self, deficit: usize) -> bool {
        let undecided_count =
            self.attempts.len() - self.next_candidate + self.retries.len() + self.pending.len();
        match self.plan.policy {
            Policy::Adaptive | Policy::Exact => undecided_count < deficit,
            Policy::Staggered | Policy::Window { .. } => undecided_count == 0,
        }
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
    fn get_target(&self, now: Instant, deficit: usize, overdue_count: usize) -> usize {
        match self.plan.policy {
            Policy::Adaptive => {
                let observed = deficit as f64 / self.estimate_success_rate(overdue_count) * MARGIN;
                self.plan.get_tolerant_count(deficit).max(observed.ceil() as usize)
            }
            Policy::Staggered | Policy::Exact => deficit,
            Policy::Window { max_width, .. } => {
                let factor = 2usize.saturating_pow(self.count_widenings(now));
                let width = self.plan.required_count.saturating_mul(factor).min(max_width);
                width.saturating_sub(overdue_count)
            }
        }
    }

    fn count_widenings(&self, now: Instant) -> u32 {
        let Policy::Window { widening_interval: Some(interval), .. } = self.plan.policy else {
            return 0;
        };
        ((now - self.started_at).as_nanos() / interval.as_nanos()) as u32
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
        match self.get_latency_percentile(90) {
            Some(latency) if self.has_enough_replies() => match self.plan.policy {
                Policy::Adaptive => self.get_expected_latency().max(latency * 5 / 4),
                _ => self.get_cold_timeout(1).max(latency * 5 / 4),
            },
            _ => self.get_cold_timeout(self.plan.required_count),
        }
    }

    /// Returns the soft timeout of a wave of `reply_count` replies, of which none has arrived.
    fn get_cold_timeout(&self, reply_count: usize) -> Duration {
        self.estimate_latency(self.get_transfer_time(reply_count)) * 2
            + COLD_ALLOWANCE
            + COLD_ALLOWANCE_PER_REPLY * reply_count as u32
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
        if let Some(transfers) = &self.transfers {
            return transfers.count_overdue();
        }
        let soft_timeout = self.get_soft_timeout();
        self.pending.partition_point(|(started_at, _)| *started_at + soft_timeout <= now)
    }

    fn take_candidate(&mut self, now: Instant) -> Option<usize> {
        if self.next_candidate < self.attempts.len() {
            if self.plan.policy == Policy::Staggered && self.next_candidate == self.wave_len {
                self.wave_len *= 2;
            }
            self.next_candidate += 1;
            return Some(self.next_candidate - 1);
        }
        self.retries.pop_front_if(|(time, _)| *time <= now).map(|(_, candidate)| candidate)
    }

    /// Returns the request's start time.
    fn remove_pending(&mut self, now: Instant, candidate: usize, is_complete: bool) -> Instant {
        if let Some(transfers) = &mut self.transfers {
            transfers.finish(now, candidate, is_complete);
        }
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
            Plan { policy, required_count: 342, transfer_time, round_trip, is_retried: true };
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
    fn failed_candidates_are_retried_after_all_others_until_their_answer_is_definite() {
        for (failure, expected_count) in
            [(Failure::Invalid, 1), (Failure::Denied, 5), (Failure::UNANSWERED, 20)]
        {
            let (mut now, mut attempt_count) = (Instant::now(), 0);
            let mut hedge = create_hedge(now, Policy::Exact, Duration::ZERO);
            while !hedge.is_exhausted(1) && attempt_count < 20 {
                for candidate in 0..1_023 {
                    assert_eq!(hedge.start_requests(now, 1), [candidate]);
                    hedge.record_failure(now, candidate, failure);
                }
                assert!(hedge.start_requests(now, 1).is_empty());
                now += (FIRST_RETRY_DELAY * (1 << attempt_count)).min(HARD_TIMEOUT);
                attempt_count += 1;
            }
            assert_eq!(attempt_count, expected_count, "{failure:?}");
        }
    }
}
