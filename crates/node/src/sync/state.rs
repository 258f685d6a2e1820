//! What a node may sign and claim, given how far it has synced.

use std::{ops::Range, sync::Arc, time::Duration};

use coreguard_protocol::{MAX_CLOCK_SKEW, Reason, Refusal, Slot};
use coreguard_runtime::Clock;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

/// A node whose listings are further behind may have missed guarantees, as in a partition.
const MAX_RECENT_LAG_SLOTS: Slot = 6;
const SYNCING_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct SyncState {
    clock: Arc<dyn Clock>,
    progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Progress {
    /// A reading of the clock that R peers agreed with, and when it was taken.
    agreement: Option<(Duration, Instant)>,
    /// The same for two thirds of the validators, this one included.
    expiry_agreement: Option<(Duration, Instant)>,
    /// Set once per start. The disk may lack signatures of packages anchored earlier.
    first_signable_anchor: Option<Slot>,
    /// Whether recent guarantees were fetched from R peers, or from a few that had synced them.
    is_caught_up: bool,
    /// Anchor slots below this one were compared with peers after they stopped changing.
    settled_end: Slot,
    /// Anchor slots that were compared with peers at least once since the start.
    recent: Option<Range<Slot>>,
}

impl SyncState {
    pub fn new(clock: Arc<dyn Clock>, settled_end: Slot) -> Self {
        Self {
            clock,
            progress: watch::Sender::new(Progress { settled_end, ..Progress::default() }),
        }
    }

    /// Returns the time, unless the clock is unconfirmed or has jumped since peers confirmed it.
    pub fn get_agreed_time(&self) -> Option<Duration> {
        let (agreed_time, instant) = self.progress.borrow().agreement?;
        let (expected_time, time) = (agreed_time + instant.elapsed(), self.clock.now());
        (time.abs_diff(expected_time) <= MAX_CLOCK_SKEW).then_some(time.min(expected_time))
    }

    /// Returns the agreed time, but no later one than two thirds of the validators have confirmed.
    pub(super) fn get_expiry_time(&self) -> Option<Duration> {
        let (confirmed_time, instant) = self.progress.borrow().expiry_agreement?;
        Some(self.get_agreed_time()?.min(confirmed_time + instant.elapsed()))
    }

    /// Returns the oldest anchor that may be signed without a log entry, or refuses while syncing.
    pub fn get_first_signable_anchor(&self) -> Result<Slot, Refusal> {
        let (anchor, is_caught_up) = {
            let progress = self.progress.borrow();
            (progress.first_signable_anchor, progress.is_caught_up)
        };
        anchor
            .filter(|_| is_caught_up && self.get_agreed_time().is_some())
            .ok_or(Reason::Syncing.retry_after(SYNCING_RETRY_DELAY))
    }

    /// Returns the anchor slot from which all guarantees that peers hold are stored.
    pub fn get_first_synced_anchor(&self, current_slot: Slot) -> Slot {
        let progress = self.progress.borrow();
        match &progress.recent {
            Some(recent) if recent.end.saturating_add(MAX_RECENT_LAG_SLOTS) >= current_slot => {
                if progress.settled_end >= recent.start {
                    0
                } else {
                    recent.start
                }
            }
            _ => Slot::MAX,
        }
    }

    /// Returns whether a guarantee anchored in `anchors` that is not stored can be called unknown.
    pub fn is_synced(&self, anchors: Range<Slot>, current_slot: Slot) -> bool {
        anchors.end <= self.get_settled_end()
            || anchors.start >= self.get_first_synced_anchor(current_slot)
    }

    pub(super) fn get_settled_end(&self) -> Slot {
        self.progress.borrow().settled_end
    }

    pub(super) async fn wait_for_agreed_time(&self) -> Duration {
        let mut progress = self.progress.subscribe();
        loop {
            if let Some(time) = self.get_agreed_time() {
                return time;
            }
            // A clock that jumps back is agreed again without any change of `progress`.
            let _ = timeout(SYNCING_RETRY_DELAY, progress.changed()).await;
        }
    }

    /// Notes that R peers agree with the clock reading `time`, which was taken at `instant`.
    pub(super) fn confirm_clock(
        &self,
        time: Duration,
        instant: Instant,
        first_signable_anchor: Slot,
    ) {
        self.progress.send_modify(|progress| {
            progress.agreement = Some((time, instant));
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

    pub(super) fn set_caught_up(&self) {
        self.progress.send_modify(|progress| progress.is_caught_up = true);
    }

    pub(super) fn set_recent(&self, recent: Range<Slot>) {
        self.progress.send_modify(|progress| progress.recent = Some(recent));
    }

    pub(super) fn set_settled_end(&self, settled_end: Slot) {
        self.progress.send_modify(|progress| progress.settled_end = settled_end);
    }
}
