//! The points in time of one lottery.
//!
//! JAMNP-S fixes when tickets are submitted and the *window* in which they are forwarded. Everything
//! else is a fraction of that window, so that it scales with the epoch.

use std::time::Duration;

use coreguard_protocol::{EpochIndex, MAX_CLOCK_SKEW, Parameters, Reason};

/// How far into a slot first passes send. Packages that start with the slot are certified by then.
const BATCH_SLOT_PERCENT: u32 = 60;
/// The steps over which the distances between two indices are spread, whatever the validator count.
const PROBE_STEP_COUNT: u32 = 512;
/// The steps between the two probes of a pair of validators, in which the first can complete.
const REVERSE_PROBE_DELAY_STEPS: u32 = 32;
/// A member's probes start this many queueing delays apart, like its other background requests.
const PROBE_INTERVAL_FACTOR: u32 = 20;

/// The times of the lottery for one epoch, since the Unix epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timing {
    /// The start of the epoch in which the lottery runs.
    pub start: Duration,
    /// When senders hand their tickets to proxies.
    pub submission: Duration,
    /// The start of the forwarding window.
    pub window_start: Duration,
    /// The half-lottery point, which ends the forwarding window.
    pub window_end: Duration,
    /// The start of the epoch in which the tickets are used.
    pub end: Duration,
    /// The length of a slot.
    pub slot_duration: Duration,
}

impl Timing {
    /// Returns the times of the lottery for `epoch`, which runs in the epoch before.
    pub fn new(parameters: &Parameters, epoch: EpochIndex) -> Self {
        let get_start = |epoch| parameters.get_slot_start(parameters.get_epoch_start(epoch));
        let get_delay =
            |divisor: u32| parameters.slot_duration() * (parameters.epoch_slots / divisor).max(1);
        let start = get_start(epoch.saturating_sub(1));
        let half_lottery = parameters.slot_duration() * parameters.epoch_slots * 5 / 12;
        // Below 10 slots per epoch, JAMNP-S's whole-slot delays leave little or no window.
        let window_delay = (get_delay(30) + get_delay(20)).min(half_lottery / 2);
        Self {
            start,
            submission: start + (get_delay(30) + get_delay(60)).min(window_delay),
            window_start: start + window_delay,
            window_end: start + half_lottery,
            end: get_start(epoch),
            slot_duration: parameters.slot_duration(),
        }
    }

    /// Returns the length of an epoch.
    pub fn epoch_duration(&self) -> Duration {
        self.end - self.start
    }

    /// Returns the length of the forwarding window.
    pub fn window(&self) -> Duration {
        self.window_end - self.window_start
    }

    /// Returns the time at which `percent` of the forwarding window has passed.
    pub fn get_time_at(&self, percent: u32) -> Duration {
        self.window_start + self.window() * percent / 100
    }

    /// Returns the time before which a ticket is on time.
    pub fn on_time_end(&self) -> Duration {
        self.get_time_at(50)
    }

    /// Returns the time by which a proxy has tried each validator once. The rest is for retries.
    pub fn first_pass_end(&self) -> Duration {
        self.get_time_at(85)
    }

    /// Returns the time from which a validator must be up to count as reachable.
    pub fn reachable_from(&self) -> Duration {
        self.get_time_at(90)
    }

    /// Returns the time by which a proxy has retried each reachable validator.
    pub fn retry_end(&self) -> Duration {
        self.get_time_at(95)
    }

    /// Returns the time from which a sender reports a failure that it knows of.
    pub fn decision_time(&self) -> Duration {
        self.get_time_at(98)
    }

    /// Returns the time by which a sender has every outcome. Only after the window can it know that
    /// a missing validator was unreachable throughout, for which it polls its proxies once more.
    pub fn outcome_deadline(&self) -> Duration {
        self.window_end + self.request_timeout()
    }

    /// Returns the time between two forwards of a ticket that goes to `validator_count` validators.
    pub fn get_forward_interval(&self, validator_count: u16) -> Duration {
        (self.first_pass_end() - self.window_start) / validator_count.into()
    }

    /// Returns the shortest time between two retries of a ticket, at which `validator_count`
    /// retries, and at least 100, fit between [`Self::first_pass_end`] and [`Self::retry_end`].
    pub fn get_min_retry_interval(&self, validator_count: u16) -> Duration {
        self.window() / 10 / validator_count.max(100).into()
    }

    /// Returns the limit on the time for one request.
    pub fn request_timeout(&self) -> Duration {
        (self.window() / 25).clamp(Duration::from_secs(1), Duration::from_secs(12))
    }

    /// Returns how long a recipient collects tickets after the first of a batch.
    pub fn batch_delay(&self) -> Duration {
        (self.slot_duration / 30).min(self.window() / 300)
    }

    /// Returns how long a batch waits for an idle CPU before it may compete for a busy one.
    /// That repeats its work, so a shorter time would make a backlog grow.
    pub fn idle_timeout(&self) -> Duration {
        4 * self.slot_duration.min(self.window() / 20)
    }

    /// Returns when proxies send the forwards of the slot that contains `time`. One time for all
    /// gives each recipient one batch, and lets one wake-up handle many forwards and replies.
    pub fn get_batch_time(&self, time: Duration) -> Duration {
        let slot_index = time.saturating_sub(self.start).as_nanos() / self.slot_duration.as_nanos();
        self.start
            + self.slot_duration * slot_index as u32
            + self.slot_duration * BATCH_SLOT_PERCENT / 100
    }

    /// Returns when a validator that runs from `now` on builds its ring and proves its tickets.
    ///
    /// `phase`, from 0 to 1, spreads validators on one host over the last two thirds of the
    /// time until submission. The first third is left for a starting network to form its mesh.
    pub fn get_proving_time(&self, now: Duration, phase: f64) -> Duration {
        let lead_time = self.submission - self.start;
        let earliest = now.max(self.start);
        let available = lead_time.min(self.on_time_end().saturating_sub(earliest) / 2);
        earliest + available.mul_f64((1.0 + 2.0 * phase) / 3.0)
    }

    /// Returns when a member probes the recipient whose index is `offset` above its own, modulo
    /// `validator_count`. The last probe can time out before [`Self::decision_time`].
    ///
    /// One probe shows both sides that the other answers, so the later one of a pair is rarely sent.
    pub fn get_probe_time(&self, offset: u16, validator_count: u16) -> Duration {
        let reverse_offset = validator_count - offset;
        let delay_steps = if offset > reverse_offset { REVERSE_PROBE_DELAY_STEPS } else { 0 };
        let distance = u32::from(offset.min(reverse_offset));
        let step = distance * 2 * PROBE_STEP_COUNT / u32::from(validator_count) + delay_steps;
        let start = self.reachable_from();
        let duration = self.decision_time().saturating_sub(start + self.request_timeout());
        start + duration * step / (PROBE_STEP_COUNT + REVERSE_PROBE_DELAY_STEPS)
    }

    /// Returns the shortest time between two probes of a member whose tasks wait for `queueing_delay`.
    /// At least 20 fit between [`Self::reachable_from`] and [`Self::decision_time`].
    pub fn get_min_probe_interval(&self, queueing_delay: Duration) -> Duration {
        (queueing_delay * PROBE_INTERVAL_FACTOR).min(self.window() / 250)
    }

    /// Returns when a validator completes its pool from peers. `phase`, from 0 to 1, spreads them.
    pub fn get_merge_time(&self, phase: f64) -> Duration {
        self.window_end + 2 * MAX_CLOCK_SKEW + self.merge_retry_interval().mul_f64(phase)
    }

    /// Returns the time between two attempts to complete a pool, each of which may download all of it.
    pub fn merge_retry_interval(&self) -> Duration {
        self.window() / 10
    }

    /// Checks that a validator whose clock reads `now` accepts tickets of this lottery.
    pub fn check_open(&self, now: Duration) -> Result<(), Reason> {
        if now + MAX_CLOCK_SKEW < self.start || now >= self.end {
            Err(Reason::WrongTicketEpoch)
        } else if now >= self.window_end + MAX_CLOCK_SKEW {
            Err(Reason::LateTicket)
        } else {
            Ok(())
        }
    }
}
