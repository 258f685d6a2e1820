//! Which readings of the local clock peers have confirmed.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::{MAX_CLOCK_SKEW, Slot};
use coreguard_runtime::{Clock, FlooredClock, TokioClock};
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use crate::timing::CLOCK_CHECK_INTERVAL;

pub struct ClockAgreement {
    clock: Arc<FlooredClock>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Progress {
    /// A reading of the clock that R peers agreed with, advanced by the monotonic clock.
    agreement: Option<TokioClock>,
    /// The latest `agreement`, also after a failed clock check.
    last_agreement: Option<TokioClock>,
    /// Whether R peers have ever disagreed with the clock.
    has_failed_clock_check: bool,
    /// As `agreement`, for two thirds of the validators, this one included.
    expiry_agreement: Option<TokioClock>,
    /// The same for a quorum that has this time as its floor, so that its slots never occur again.
    floor_agreement: Option<TokioClock>,
    /// Set once. The disk may lack signatures of packages anchored earlier.
    first_signable_anchor: Option<Slot>,
}

/// Returns whether `clock` has been set since `reading` was taken from it.
pub(super) fn has_jumped(clock: &FlooredClock, reading: TokioClock) -> bool {
    clock.now().abs_diff(reading.now()) > MAX_CLOCK_SKEW
}

impl ClockAgreement {
    pub fn new(clock: Arc<FlooredClock>) -> Self {
        Self { clock, progress: watch::Sender::default() }
    }

    /// Returns the time, unless the clock is unconfirmed or has jumped since peers confirmed it.
    pub fn get_agreed_time(&self) -> Option<Duration> {
        self.check_reading(self.progress.borrow().agreement)
    }

    /// Returns the local time, but while the clock differs from the last agreed reading, that
    /// reading. It ignores a step until peers confirm it, and is `None` before the first agreement.
    pub fn get_last_confirmed_time(&self) -> Option<Duration> {
        let (reading, time) = (self.progress.borrow().last_agreement?.now(), self.clock.now());
        Some(if time.abs_diff(reading) > MAX_CLOCK_SKEW { reading } else { time })
    }

    /// Returns whether R peers have ever disagreed with the clock.
    pub fn has_failed_clock_check(&self) -> bool {
        self.progress.borrow().has_failed_clock_check
    }

    /// Returns whether two thirds of the validators have confirmed the clock since it last jumped.
    pub(super) fn is_confirmed(&self) -> bool {
        self.check_reading(self.progress.borrow().expiry_agreement).is_some()
    }

    /// Returns whether a quorum has the present time as its floor.
    pub(super) fn is_irreversible(&self) -> bool {
        self.check_reading(self.progress.borrow().floor_agreement).is_some()
    }

    /// Returns the time, unless the clock has jumped since `reading`.
    fn check_reading(&self, reading: Option<TokioClock>) -> Option<Duration> {
        let reading = reading.filter(|&reading| !has_jumped(&self.clock, reading))?;
        Some(self.clock.now().min(reading.now()))
    }

    /// Returns the agreed time, but no later one than two thirds of the validators have confirmed.
    pub fn get_expiry_time(&self) -> Option<Duration> {
        let confirmed = self.progress.borrow().expiry_agreement?;
        Some(self.get_agreed_time()?.min(confirmed.now()))
    }

    /// Returns the oldest anchor that may be signed without a log entry, while the time is agreed
    /// and irreversible.
    pub fn get_first_signable_anchor(&self) -> Option<Slot> {
        self.get_irreversible_time()?;
        self.progress.borrow().first_signable_anchor
    }

    /// Returns the agreed time, while a quorum has it as its floor.
    pub fn get_irreversible_time(&self) -> Option<Duration> {
        self.get_agreed_time().filter(|_| self.is_irreversible())
    }

    pub async fn wait_for_agreed_time(&self) -> Duration {
        self.wait_for_time(Self::get_agreed_time).await
    }

    pub async fn wait_for_confirmed_time(&self) -> Duration {
        self.wait_for_time(Self::get_last_confirmed_time).await
    }

    /// As [`Self::wait_for_confirmed_time`], but returns at `deadline` if too few peers have answered
    /// by then for the clock check to pass or fail.
    pub async fn wait_for_clock_check(&self, deadline: Instant) {
        let is_late = timeout_at(deadline, self.wait_for_confirmed_time()).await.is_err();
        if is_late && self.has_failed_clock_check() {
            self.wait_for_confirmed_time().await;
        }
    }

    pub async fn wait_for_expiry_time(&self) -> Duration {
        self.wait_for_time(Self::get_expiry_time).await
    }

    async fn wait_for_time(&self, get_time: fn(&Self) -> Option<Duration>) -> Duration {
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(time) = get_time(self) {
                return time;
            }
            // A clock that jumps back is agreed again without any change of `progress`.
            let _ = timeout(CLOCK_CHECK_INTERVAL, progress.changed()).await;
        }
    }

    /// Notes that R peers agree with `reading`.
    pub(super) fn confirm_clock(&self, reading: TokioClock) {
        self.progress.send_modify(|progress| {
            (progress.agreement, progress.last_agreement) = (Some(reading), Some(reading));
        });
    }

    /// Notes that the floors of a quorum agree with the clock's present reading.
    pub(super) fn confirm_floor(&self, first_signable_anchor: Slot) {
        self.progress.send_modify(|progress| {
            progress.floor_agreement = Some(TokioClock::new(self.clock.now()));
            progress.first_signable_anchor.get_or_insert(first_signable_anchor);
        });
    }

    /// Notes that two thirds agree with `reading`.
    pub(super) fn confirm_expiry_time(&self, reading: TokioClock) {
        self.progress.send_modify(|progress| progress.expiry_agreement = Some(reading));
    }

    pub(super) fn record_failed_clock_check(&self) {
        self.progress.send_modify(|progress| {
            (progress.agreement, progress.floor_agreement) = (None, None);
            progress.has_failed_clock_check = true;
        });
    }
}
