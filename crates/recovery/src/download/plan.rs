//! Decides which peers a download uses, from the bytes that arrive. A state machine without I/O.
//!
//! While the link is busy, another request could only duplicate bytes. So a slow transfer gets a
//! rival only once the link has spare capacity, and the loser of the two is cancelled early.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_runtime::Backoff;
use tokio::time::Instant;

use crate::gather::Failure;

const BACKOFF: Backoff = Backoff::new(Duration::from_millis(125), Duration::from_secs(2));
/// Rates are sampled at this interval, plus two round trips.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The assumed capacity of any link, in bytes per second.
const MIN_LINK_RATE: f64 = 16_000.0;
/// While other downloads keep the link busy, a transfer of this age is overdue if the
/// fastest one had `MAX_SLOWDOWN` times its rate.
const LAGGARD_AGE: Duration = Duration::from_secs(3);
const MAX_SLOWDOWN: f64 = 8.0;
/// About what a peer sends before its congestion control has any feedback.
const BURST_LEN: usize = 32 << 10;
/// The bounds of `Plan::window` at the start and at any time, in bursts.
const FIRST_BURST_COUNT: usize = 8;
const MIN_BURST_COUNT: usize = 4;
/// One extra request per this many required ones shortens the tail of a wide download.
const REQUIRED_PER_SURPLUS: usize = 32;

/// The transfers of one download. Candidates are identified by rank, best first.
pub(super) struct Plan {
    reply_len: usize,
    surplus_count: usize,
    sample_interval: Duration,
    max_attempt_count: u32,
    seed: u64,
    /// The candidates without a transfer, each with the time from which it may be asked.
    queue: BTreeSet<(Instant, usize)>,
    attempts: Vec<Attempts>,
    transfers: BTreeMap<usize, Transfer>,
    /// Limits the timely transfers, so that hundreds of bursts do not overflow a slow link's queue.
    /// It grows with each quick reply and shrinks with each slow one.
    window: usize,
    /// The last two samples of the length that all downloads have received.
    link_samples: [(Instant, usize); 2],
    peak_link_rate: f64,
    peak_transfer_rate: f64,
}

#[derive(Clone, Copy, Default)]
struct Attempts {
    retry_count: u32,
    /// It excludes cancellations and the refusals of a busy peer.
    failure_count: u32,
}

struct Transfer {
    started_at: Instant,
    /// The last two samples of the received length. Loss recovery makes a single interval noisy.
    samples: [(Instant, usize); 2],
    remaining_len: usize,
    /// The time that `remaining_len` takes at the recent rate, which may be infinite.
    remaining_secs: f64,
    is_overdue: bool,
}

impl Plan {
    /// `link_len` is the number of bytes that all downloads have received so far.
    pub fn new(now: Instant, shape: Shape, link_len: usize, seed: u64) -> Self {
        Self {
            reply_len: shape.reply_len,
            surplus_count: shape.required_count / REQUIRED_PER_SURPLUS,
            sample_interval: MIN_SAMPLE_INTERVAL + 2 * shape.round_trip,
            max_attempt_count: shape.max_attempt_count,
            seed,
            queue: (0..shape.candidate_count).map(|candidate| (now, candidate)).collect(),
            attempts: vec![Attempts::default(); shape.candidate_count],
            transfers: BTreeMap::new(),
            window: get_window(FIRST_BURST_COUNT, shape.reply_len),
            link_samples: [(now, link_len); 2],
            peak_link_rate: MIN_LINK_RATE,
            peak_transfer_rate: 0.0,
        }
    }

    /// Returns the candidates to ask now, given that `deficit` replies are missing.
    pub fn start_transfers(&mut self, now: Instant, deficit: usize) -> Vec<usize> {
        let timely_count = self.transfers.values().filter(|transfer| !transfer.is_overdue).count();
        let count = self.window.min(deficit + self.surplus_count).saturating_sub(timely_count);
        let ready = self.queue.extract_if(..=(now, usize::MAX), |_| true).take(count);
        let candidates = Vec::from_iter(ready.map(|(_, candidate)| candidate));
        for &candidate in &candidates {
            let transfer = Transfer {
                started_at: now,
                samples: [(now, 0); 2],
                remaining_len: self.reply_len,
                remaining_secs: f64::INFINITY,
                is_overdue: false,
            };
            self.transfers.insert(candidate, transfer);
        }
        candidates
    }

    pub fn record_success(&mut self, now: Instant, candidate: usize) {
        let Some(transfer) = self.transfers.remove(&candidate) else { return };
        self.window = match now - transfer.started_at < self.sample_interval {
            true => self.window + 1,
            false => (self.window - 1).max(get_window(MIN_BURST_COUNT, self.reply_len)),
        };
    }

    pub fn record_failure(&mut self, now: Instant, candidate: usize, failure: &Failure) {
        let Some(transfer) = self.transfers.remove(&candidate) else { return };
        // Bytes extend the deadline, so a peer must not send some before each of endless refusals.
        let is_free =
            matches!(failure, Failure::Busy { .. }) && transfer.remaining_len == self.reply_len;
        self.attempts[candidate].failure_count += u32::from(!is_free);
        let is_spent = self.attempts[candidate].failure_count == self.max_attempt_count;
        if !is_spent && !matches!(failure, Failure::Invalid) {
            self.requeue(now, candidate);
        }
    }

    /// Samples the rates if that is due. Returns whether any transfer has advanced.
    pub fn sample_rates(
        &mut self,
        now: Instant,
        link_len: usize,
        get_received_len: impl Fn(usize) -> usize,
    ) -> bool {
        if now < self.link_samples[1].0 + self.sample_interval {
            return false;
        }
        let link_rate = get_rate(self.link_samples[0], (now, link_len));
        self.link_samples = [self.link_samples[1], (now, link_len)];
        self.peak_link_rate = self.peak_link_rate.max(link_rate);
        let has_spare_capacity = link_rate < self.peak_link_rate / 2.0;
        let restart_secs =
            2.0 * self.reply_len as f64 / self.peak_link_rate + self.sample_interval.as_secs_f64();

        let own_rates =
            self.transfers.iter().filter(|(_, transfer)| transfer.started_at < now).map(
                |(&candidate, transfer)| {
                    get_rate(transfer.samples[0], (now, get_received_len(candidate)))
                },
            );
        let is_link_shared = own_rates.sum::<f64>() < link_rate / 2.0;

        let mut has_advanced = false;
        for (&candidate, transfer) in &mut self.transfers {
            let (age, received_len) = (now - transfer.started_at, get_received_len(candidate));
            if age < self.sample_interval {
                continue;
            }
            let rate = get_rate(transfer.samples[0], (now, received_len));
            has_advanced |= rate > 0.0;
            self.peak_transfer_rate = self.peak_transfer_rate.max(rate);
            transfer.samples = [transfer.samples[1], (now, received_len)];
            // The end of the stream can be withheld too.
            transfer.remaining_len = self.reply_len.saturating_sub(received_len).max(1);
            transfer.remaining_secs = transfer.remaining_len as f64 / rate;
            let is_laggard = is_link_shared
                && age >= LAGGARD_AGE
                && rate * MAX_SLOWDOWN <= self.peak_transfer_rate;
            transfer.is_overdue = transfer.remaining_secs > restart_secs
                && (transfer.is_overdue || has_spare_capacity || is_laggard);
        }
        has_advanced
    }

    /// Returns the transfers to cancel, because enough others are ahead and will finish sooner.
    pub fn cancel_surplus(&mut self, now: Instant, deficit: usize) -> Vec<usize> {
        let kept_count = deficit + self.surplus_count;
        if now != self.link_samples[1].0 || self.transfers.len() <= kept_count {
            return Vec::new();
        }
        let is_surplus = |(&candidate, transfer): (&usize, &Transfer)| {
            let leaders = self.transfers.iter().filter(|&(&other_candidate, other)| {
                !other.is_overdue
                    && other.remaining_secs.is_finite()
                    && other.remaining_secs <= transfer.remaining_secs
                    && (other.remaining_len, other_candidate) < (transfer.remaining_len, candidate)
            });
            let is_sampled = now - transfer.started_at >= self.sample_interval;
            (is_sampled && leaders.count() >= kept_count).then_some(candidate)
        };
        let surplus = Vec::from_iter(self.transfers.iter().filter_map(is_surplus));
        for &candidate in &surplus {
            self.transfers.remove(&candidate);
            self.requeue(now, candidate);
        }
        surplus
    }

    /// Returns when the next decision is due, or `None` if no candidate is left.
    pub fn get_wake_time(&self, now: Instant) -> Option<Instant> {
        let sample_time = self.link_samples[1].0 + self.sample_interval;
        let retry = self.queue.range((now, usize::MAX)..).next();
        let is_exhausted = self.queue.is_empty() && self.transfers.is_empty();
        (!is_exhausted).then(|| retry.map_or(sample_time, |&(time, _)| time.min(sample_time)))
    }

    fn requeue(&mut self, now: Instant, candidate: usize) {
        let retry_count = &mut self.attempts[candidate].retry_count;
        let delay = BACKOFF.get_delay(*retry_count, (self.seed, candidate));
        *retry_count += 1;
        self.queue.insert((now + delay, candidate));
    }
}

/// What is known about a download before it starts.
#[derive(Clone, Copy)]
pub(crate) struct Shape {
    pub candidate_count: usize,
    pub required_count: usize,
    pub reply_len: usize,
    pub round_trip: Duration,
    pub max_attempt_count: u32,
}

fn get_window(burst_count: usize, reply_len: usize) -> usize {
    burst_count * BURST_LEN / reply_len.min(BURST_LEN)
}

/// Returns the bytes per second between two samples.
fn get_rate((start, start_len): (Instant, usize), (end, end_len): (Instant, usize)) -> f64 {
    end_len.wrapping_sub(start_len) as f64 / (end - start).as_secs_f64()
}
