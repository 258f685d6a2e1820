//! How far one attempt has come, and when that makes it late or its upload too slow.

use std::time::Duration;

use coreguard_protocol::messages::{Progress, Stage};
use coreguard_runtime::CONGESTION_TIMEOUT;
use tokio::time::Instant;

use super::{Lateness, SILENCE_TIMEOUT};

/// An upload's rate is judged only after this time, and the round trips in which a window grows.
const MIN_UPLOAD_SAMPLE_TIME: Duration = Duration::from_millis(450);
const SLOW_START_ROUND_TRIPS: u32 = 10;

/// When an attempt is late, besides after [`SILENCE_TIMEOUT`].
#[derive(Clone, Copy)]
pub(super) struct Timeouts {
    /// Without an advance.
    pub stage: Duration,
    /// In the guarantor's queue.
    pub queue: Duration,
    /// From the start of `Refining` or `Scattering`, since a faulty guarantor can claim to advance.
    pub advancing_stage: Option<Duration>,
    pub first_status: Option<Instant>,
    /// See [`Attempt::get_queue_deadline`].
    pub older_delivery_time: Option<Instant>,
    /// If so, an upload is not late within [`CONGESTION_TIMEOUT`] of its last advance.
    pub is_congested: bool,
}

#[derive(Debug)]
pub(super) struct Attempt {
    pub start_time: Instant,
    pub round_trip_time: Duration,
    pub last_message_time: Instant,
    pub last_advance_time: Instant,
    pub stage_start_time: Instant,
    pub progress: Progress,
    /// Whether both the furthest stage and the last reported one are `Refining`.
    pub is_refining: bool,
    /// When its guarantor can no longer sign. Present once the next group has taken over.
    pub release_deadline: Option<Instant>,
    pub is_late: bool,
    pub is_verifying: bool,
    /// Whether it is part of a split upload, and has no status yet.
    pub is_awaited: bool,
}

impl Attempt {
    pub fn new(now: Instant) -> Self {
        Self {
            start_time: now,
            round_trip_time: Duration::ZERO,
            last_message_time: now,
            last_advance_time: now,
            stage_start_time: now,
            progress: Progress { stage: Stage::Receiving, count: 0 },
            is_refining: false,
            release_deadline: None,
            is_late: false,
            is_verifying: false,
            is_awaited: false,
        }
    }

    /// Returns when the attempt becomes late, unless it already is or is being verified.
    pub fn get_timeout(&self, timeouts: Timeouts) -> Option<(Instant, Lateness)> {
        let Self { round_trip_time, progress: Progress { stage, .. }, .. } = *self;
        let stage_timeout = if self.is_refining { timeouts.queue } else { timeouts.stage };
        let deadlines = [
            (self.last_message_time + SILENCE_TIMEOUT + round_trip_time, Lateness::Silent),
            (self.last_advance_time + stage_timeout + round_trip_time, Lateness::Stalled(stage)),
        ];
        let stage_end = (timeouts.advancing_stage.filter(|_| stage >= Stage::Refining))
            .map(|timeout| (self.stage_start_time + timeout, Lateness::Stalled(stage)));
        let release_end = (self.release_deadline.filter(|_| self.is_refining))
            .map(|deadline| (deadline, Lateness::Stalled(stage)));
        let congestion_deadline = (timeouts.is_congested && stage == Stage::Receiving).then(|| {
            let older_time = timeouts.older_delivery_time.unwrap_or(self.last_advance_time);
            self.last_advance_time.max(older_time) + CONGESTION_TIMEOUT
        });
        let queue_deadline =
            self.get_queue_deadline(timeouts.older_delivery_time).max(congestion_deadline);
        (deadlines.into_iter())
            .chain(stage_end)
            .chain(release_end)
            .chain(timeouts.first_status.map(|deadline| (deadline, Lateness::Silent)))
            .min_by_key(|&(deadline, _)| deadline)
            .map(|(deadline, lateness)| {
                (deadline.max(queue_deadline.unwrap_or(deadline)), lateness)
            })
            .filter(|_| !self.is_late && !self.is_verifying)
    }

    /// Returns until when the client's own queue may delay this upload, if an older one has advanced
    /// at `older_delivery_time`, after the start of this one.
    pub fn get_queue_deadline(&self, older_delivery_time: Option<Instant>) -> Option<Instant> {
        older_delivery_time
            .filter(|&time| time > self.start_time && self.progress.stage == Stage::Receiving)
            .map(|time| time + SILENCE_TIMEOUT + self.round_trip_time)
    }

    /// Returns the upload's bytes per second if, at that rate, the rest takes more than `limit`.
    pub fn find_slow_rate(
        &self,
        now: Instant,
        received_len: u32,
        upload_len: usize,
        limit: Duration,
    ) -> Option<f64> {
        let age = now - self.start_time;
        // A guarantor resolves imports before it reads, so only an upload in motion has a rate.
        if self.progress.stage != Stage::Receiving
            || !(1..received_len).contains(&self.progress.count)
            || age <= MIN_UPLOAD_SAMPLE_TIME.max(self.round_trip_time * SLOW_START_ROUND_TRIPS)
        {
            return None;
        }
        // The average understates a rate that is rising, and the last interval one that paused.
        let recent_len = received_len - self.progress.count;
        let recent_rate = f64::from(recent_len) / (now - self.last_advance_time).as_secs_f64();
        let rate = (f64::from(received_len) / age.as_secs_f64()).max(recent_rate);
        let remaining_len = (upload_len - received_len as usize) as f64;
        (remaining_len > rate * limit.as_secs_f64()).then_some(rate)
    }
}
