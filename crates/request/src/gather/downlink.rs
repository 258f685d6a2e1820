//! Judges a client's large transfers by the bytes that arrive, since its link's rate is not known.
//!
//! While the link is busy, another request could only duplicate bytes. So a slow transfer is overdue
//! only once the link has spare capacity, and the loser of two is cancelled early. See
//! `journal/slow-and-crowded-reads.md`.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Rates are sampled at this interval, plus two round trips.
const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// The interval doubles up to this with each cancellation.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The assumed capacity of any link, in bytes per second.
const MIN_LINK_RATE: f64 = 16_000.0;
/// While other downloads keep the link busy, a transfer of this age is overdue if the
/// fastest one had `MAX_SLOWDOWN` times its rate.
const MIN_SLOW_TRANSFER_AGE: Duration = Duration::from_secs(3);
const MAX_SLOWDOWN: f64 = 8.0;
/// About what a peer sends before its congestion control has any feedback.
const BURST_LEN: usize = 32 << 10;
/// The bounds of `Transfers::window` at the start and at any time, in bursts.
const FIRST_BURST_COUNT: usize = 8;
const MIN_BURST_COUNT: usize = 4;
/// One extra request per this many required ones shortens the tail of a wide download.
const REQUIRED_PER_SURPLUS: usize = 32;
/// A fetch outlasts its timeout until it has not advanced for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// When the transfers of a client last received bytes, and how many they have received in all.
#[derive(Debug)]
pub struct Downlink(Mutex<Sample>);

type Sample = (Instant, usize);

impl Default for Downlink {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), 0)))
    }
}

impl Downlink {
    /// Returns once nothing has arrived for `duration`, counted from the call at the earliest.
    pub async fn wait_until_idle(&self, duration: Duration) {
        let mut idle_time = Instant::now() + duration;
        while Instant::now() < idle_time {
            sleep_until(idle_time).await;
            idle_time = self.get_sample().0 + duration;
        }
    }

    fn get_sample(&self) -> Sample {
        *self.0.lock()
    }
}

/// The transfers of one fetch, by candidate.
#[derive(Debug)]
pub(super) struct Transfers {
    downlink: Arc<Downlink>,
    reply_len: usize,
    surplus_count: usize,
    sample_interval: Duration,
    /// How long the link may be idle before a transfer without any byte is overdue.
    silence_timeout: Duration,
    transfers: BTreeMap<usize, Transfer>,
    /// Limits the timely transfers, so that hundreds of bursts do not overflow a slow link's queue.
    /// It grows with each quick reply and shrinks with each slow one.
    window: usize,
    /// The last two samples of the length that all fetches have received.
    link_samples: [Sample; 2],
    peak_link_rate: f64,
    peak_transfer_rate: f64,
    /// The most that each candidate has sent in one attempt. Repeating it is no progress.
    peak_lens: BTreeMap<usize, usize>,
    advanced_at: Option<Instant>,
}

#[derive(Debug)]
struct Transfer {
    started_at: Instant,
    received_len: Arc<AtomicUsize>,
    /// The last two samples of `received_len`. Loss recovery makes a single interval noisy.
    samples: [Sample; 2],
    remaining_len: usize,
    /// The time that `remaining_len` takes at the recent rate, which may be infinite.
    remaining_secs: f64,
    is_overdue: bool,
}

impl Transfer {
    fn is_silent(&self) -> bool {
        self.received_len.load(Relaxed) == 0
    }
}

impl Transfers {
    pub fn new(
        now: Instant,
        downlink: Arc<Downlink>,
        (required_count, reply_len): (usize, usize),
        round_trip: Duration,
        silence_timeout: Duration,
    ) -> Self {
        Self {
            reply_len,
            surplus_count: required_count / REQUIRED_PER_SURPLUS,
            sample_interval: MIN_SAMPLE_INTERVAL + 2 * round_trip,
            silence_timeout,
            transfers: BTreeMap::new(),
            window: get_window(FIRST_BURST_COUNT, reply_len),
            link_samples: [(now, downlink.get_sample().1); 2],
            peak_link_rate: MIN_LINK_RATE,
            peak_transfer_rate: 0.0,
            peak_lens: BTreeMap::new(),
            advanced_at: None,
            downlink,
        }
    }

    pub fn start(&mut self, now: Instant, candidate: usize) {
        let transfer = Transfer {
            started_at: now,
            received_len: Arc::default(),
            samples: [(now, 0); 2],
            remaining_len: self.reply_len,
            remaining_secs: f64::INFINITY,
            is_overdue: false,
        };
        self.transfers.insert(candidate, transfer);
    }

    /// Returns the function that counts the bytes of the started transfer of `candidate`.
    pub fn create_observer(&self, candidate: usize) -> impl Fn(usize) + use<> {
        let received_len = self.transfers[&candidate].received_len.clone();
        let downlink = self.downlink.clone();
        move |len| {
            received_len.fetch_add(len, Relaxed);
            let mut sample = downlink.0.lock();
            *sample = (Instant::now(), sample.1.wrapping_add(len));
        }
    }

    pub fn finish(&mut self, now: Instant, candidate: usize, is_complete: bool) {
        let Some(transfer) = self.transfers.remove(&candidate).filter(|_| is_complete) else {
            return;
        };
        self.advanced_at = Some(now);
        self.window = match now - transfer.started_at < self.sample_interval {
            true => self.window + 1,
            false => (self.window - 1).max(get_window(MIN_BURST_COUNT, self.reply_len)),
        };
    }

    pub fn count_overdue(&self) -> usize {
        self.transfers.values().filter(|transfer| transfer.is_overdue).count()
    }

    /// Returns the number of timely transfers to keep. A silent peer is replaced by two.
    pub fn get_target(&self, deficit: usize) -> usize {
        let silent =
            self.transfers.values().filter(|transfer| transfer.is_overdue && transfer.is_silent());
        self.window.min(deficit + self.surplus_count + silent.count().min(2 * deficit))
    }

    /// Returns the time until which the fetch continues whatever its timeout.
    pub fn get_stall_time(&self) -> Option<Instant> {
        Some(self.advanced_at? + STALL_TIMEOUT)
    }

    /// Returns when [`Self::update`] is next due.
    pub fn get_wake_time(&self) -> Instant {
        let silence_times =
            self.transfers.values().filter_map(|other| self.get_silence_time(other));
        silence_times.fold(self.link_samples[1].0 + self.sample_interval, Instant::min)
    }

    /// Decides which transfers are overdue, and returns those to cancel.
    pub fn update(&mut self, now: Instant, deficit: usize) -> Vec<usize> {
        let is_due = |transfer| self.get_silence_time(transfer).is_some_and(|time| time <= now);
        let silent = self.transfers.iter().filter(|(_, transfer)| is_due(transfer));
        for candidate in Vec::from_iter(silent.map(|(&candidate, _)| candidate)) {
            self.transfers.entry(candidate).and_modify(|transfer| transfer.is_overdue = true);
        }
        if now < self.link_samples[1].0 + self.sample_interval {
            return Vec::new();
        }
        self.sample_rates(now);
        let surplus = self.list_surplus(now, deficit + self.surplus_count);
        if !surplus.is_empty() {
            // The transfers that advance have beaten a rival, so it was the link that slowed them.
            for transfer in self.transfers.values_mut() {
                transfer.is_overdue &= transfer.remaining_secs.is_infinite();
            }
            // Stalls of the link then cause fewer rivals.
            self.sample_interval =
                (2 * self.sample_interval).min(MAX_SAMPLE_INTERVAL.max(self.sample_interval));
        }
        surplus
    }

    fn get_silence_time(&self, transfer: &Transfer) -> Option<Instant> {
        (transfer.is_silent() && !transfer.is_overdue)
            .then(|| transfer.started_at.max(self.downlink.get_sample().0) + self.silence_timeout)
    }

    fn sample_rates(&mut self, now: Instant) {
        let link_sample = (now, self.downlink.get_sample().1);
        let link_rate = get_rate(self.link_samples[0], link_sample);
        self.link_samples = [self.link_samples[1], link_sample];
        self.peak_link_rate = self.peak_link_rate.max(link_rate);
        let has_spare_capacity = link_rate < self.peak_link_rate / 2.0;
        let restart_secs =
            2.0 * self.reply_len as f64 / self.peak_link_rate + self.sample_interval.as_secs_f64();

        let own_rates = (self.transfers.values().filter(|transfer| transfer.started_at < now))
            .map(|other| get_rate(other.samples[0], (now, other.received_len.load(Relaxed))));
        let is_link_shared = own_rates.sum::<f64>() < link_rate / 2.0;

        for (&candidate, transfer) in &mut self.transfers {
            let (age, received_len) =
                (now - transfer.started_at, transfer.received_len.load(Relaxed));
            if age < self.sample_interval {
                continue;
            }
            let peak_len = self.peak_lens.entry(candidate).or_default();
            if received_len > *peak_len {
                (*peak_len, self.advanced_at) = (received_len, Some(now));
            }
            let rate = get_rate(transfer.samples[0], (now, received_len));
            self.peak_transfer_rate = self.peak_transfer_rate.max(rate);
            transfer.samples = [transfer.samples[1], (now, received_len)];
            // The end of the stream can be withheld too.
            transfer.remaining_len = self.reply_len.saturating_sub(received_len).max(1);
            transfer.remaining_secs = transfer.remaining_len as f64 / rate;
            let is_slow_transfer = is_link_shared
                && age >= MIN_SLOW_TRANSFER_AGE
                && rate * MAX_SLOWDOWN <= self.peak_transfer_rate;
            transfer.is_overdue = transfer.remaining_secs > restart_secs
                && (transfer.is_overdue || has_spare_capacity || is_slow_transfer);
        }
    }

    /// Returns the transfers of which `kept_count` others are ahead and will finish sooner.
    fn list_surplus(&self, now: Instant, kept_count: usize) -> Vec<usize> {
        if self.transfers.len() <= kept_count {
            return Vec::new();
        }
        let is_surplus = |(&candidate, transfer): (&usize, &Transfer)| {
            let leaders = self.transfers.iter().filter(|&(&other_candidate, other)| {
                other.remaining_secs.is_finite()
                    && other.remaining_secs <= transfer.remaining_secs
                    && (other.remaining_len, other_candidate) < (transfer.remaining_len, candidate)
            });
            let is_sampled = now - transfer.started_at >= self.sample_interval;
            (is_sampled && leaders.count() >= kept_count).then_some(candidate)
        };
        self.transfers.iter().filter_map(is_surplus).collect()
    }
}

fn get_window(burst_count: usize, reply_len: usize) -> usize {
    burst_count * BURST_LEN / reply_len.min(BURST_LEN)
}

/// Returns the bytes per second between two samples.
fn get_rate((start, start_len): Sample, (end, end_len): Sample) -> f64 {
    end_len.wrapping_sub(start_len) as f64 / (end - start).as_secs_f64()
}
