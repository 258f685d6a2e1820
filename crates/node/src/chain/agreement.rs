//! Which readings of the local clock peers have confirmed.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{MAX_CLOCK_SKEW, Slot};
use coreguard_runtime::Clock;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::timing::CLOCK_CHECK_INTERVAL;

pub struct ClockAgreement {
    clock: Arc<dyn Clock>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Progress {
    /// A reading of the clock that R peers agreed with, and when it was taken.
    agreement: Option<(Duration, Instant)>,
    /// The same for two thirds of the validators, this one included.
    expiry_agreement: Option<(Duration, Instant)>,
    /// Set at the start, and again if the clock was far ahead then. The disk may lack signatures of
    /// packages anchored earlier.
    first_signable_anchor: Option<Slot>,
}

impl ClockAgreement {
    pub fn new(clock: Arc<dyn Clock>) -> Self {
        Self { clock, progress: watch::Sender::default() }
    }

    /// Returns the time, unless the clock is unconfirmed or has jumped since peers confirmed it.
    pub fn get_agreed_time(&self) -> Option<Duration> {
        let (agreed_time, instant) = self.progress.borrow().agreement?;
        let (expected_time, time) = (agreed_time + instant.elapsed(), self.clock.now());
        (time.abs_diff(expected_time) <= MAX_CLOCK_SKEW).then_some(time.min(expected_time))
    }

    /// Returns the agreed time, but no later one than two thirds of the validators have confirmed.
    pub fn get_expiry_time(&self) -> Option<Duration> {
        let (confirmed_time, instant) = self.progress.borrow().expiry_agreement?;
        Some(self.get_agreed_time()?.min(confirmed_time + instant.elapsed()))
    }

    /// Returns the oldest anchor that may be signed without a log entry, while the clock is agreed.
    pub fn get_first_signable_anchor(&self) -> Option<Slot> {
        self.get_agreed_time()?;
        self.progress.borrow().first_signable_anchor
    }

    pub async fn wait_for_agreed_time(&self) -> Duration {
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(time) = self.get_agreed_time() {
                return time;
            }
            // A clock that jumps back is agreed again without any change of `progress`.
            let _ = timeout(CLOCK_CHECK_INTERVAL, progress.changed()).await;
        }
    }

    /// Notes that R peers agree with the clock reading `time`, which was taken at `instant`.
    /// An earlier `first_signable_anchor` stays unless it is more than `max_wait_slots` above this one.
    pub(super) fn confirm_clock(
        &self,
        time: Duration,
        instant: Instant,
        first_signable_anchor: Slot,
        max_wait_slots: Slot,
    ) {
        self.progress.send_modify(|progress| {
            progress.agreement = Some((time, instant));
            (progress.first_signable_anchor)
                .take_if(|anchor| anchor.saturating_sub(first_signable_anchor) > max_wait_slots);
            progress.first_signable_anchor.get_or_insert(first_signable_anchor);
        });
    }

    /// Notes that two thirds agree with the clock reading `time`, which was taken at `instant`.
    pub(super) fn confirm_expiry_time(&self, time: Duration, instant: Instant) {
        self.progress.send_modify(|progress| progress.expiry_agreement = Some((time, instant)));
    }

    pub(super) fn distrust_clock(&self) {
        self.progress.send_modify(|progress| progress.agreement = None);
    }
}
