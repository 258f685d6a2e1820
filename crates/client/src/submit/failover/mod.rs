//! Decides which guarantors a package is sent to, and when. No I/O: time is an input.
//!
//! The first attempts may go to all members of a group at once. Otherwise, and for any retry, one
//! attempt is healthy at a time. An attempt that becomes late keeps running, because it may still finish
//! first, and the next guarantor is started beside it. `journal/failover.md` has the reasons for the
//! rules and constants.

mod attempt_state;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use coreguard_protocol::{
    Public, Reason, Refusal, WorkPackageHash,
    messages::{Progress, Stage},
};
use coreguard_runtime::{Backoff, CONGESTION_TIMEOUT};
use tokio::time::Instant;

use self::attempt_state::{Attempt, Timeouts};
use super::{AttemptError, Lateness, guarantors::SIGNER_COUNT};

/// Three missed progress messages. The round-trip time is added.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(750);
/// The first lead is late without a status after this time and [`FIRST_STATUS_ROUND_TRIPS`].
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_millis(300);
/// Round trips to the nearest other guarantor: a handshake, the request and one retransmission.
const FIRST_STATUS_ROUND_TRIPS: u32 = 3;
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(2));
/// One guarantor may lie, and two refusals leave no pair that could sign.
const DECISIVE_REFUSAL_COUNT: usize = 2;

/// What the driver must do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Action {
    /// Send the package to this guarantor, as the lead.
    Start(Public),
    /// Send this guarantor its own copy of the package.
    StartDirect(Public),
    /// Send this guarantor the half of the package with this index, or only its header.
    StartSplit(Public, Option<usize>),
    /// End the attempt without blame, because another part of its split upload has failed, or another
    /// package needs the link.
    Abort(Public),
    /// Report that the attempt is late.
    ReportLate(Public, Lateness),
    /// End the attempt, whose upload is too slow to be worth its bandwidth.
    Cancel(Public),
    /// End all attempts: the guarantors would refuse these bytes again.
    Stop(Refusal),
}

/// How a package is first sent to a group. Every retry goes to a lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum UploadPlan {
    Lead,
    /// Each member gets all of it.
    Copies,
    /// The first two members get half each.
    Halves,
}

/// What the attempts of a package amount to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    /// An upload is advancing.
    Uploading,
    /// The current group has refused, and no attempt is making progress.
    Refused,
    Waiting,
}

/// The failover state of one package. A guarantor has at most one attempt at a time.
#[derive(Debug)]
pub(super) struct Failover {
    package_hash: WorkPackageHash,
    upload_len: usize,
    slot_duration: Duration,
    stage_timeout: Duration,
    /// The current guarantors, in order of preference.
    group: Vec<Public>,
    attempts: BTreeMap<Public, Attempt>,
    histories: BTreeMap<Public, History>,
    pending_actions: VecDeque<Action>,
    /// Bytes per second of the last upload that was cancelled as too slow, or else of the congested link.
    cancelled_upload_rate: Option<f64>,
    first_status_deadline: Option<Instant>,
    is_first_attempt_unanswered: bool,
    is_paused: bool,
    /// When an older upload of the same window last advanced.
    older_delivery_time: Option<Instant>,
    /// Whether the uploads of its window have a backlog on the client's own link.
    is_congested: bool,
    /// The plan for the next attempts.
    upload_plan: UploadPlan,
    /// The members of a split upload, until two have all extrinsics or one has failed.
    split_keys: Vec<Public>,
    /// Whether some guarantor has claimed to have all extrinsics.
    is_uploaded: bool,
    is_guaranteed: bool,
    /// Whether the signing window has ended, by the local clock or by two guarantors' clocks.
    is_window_closed: bool,
}

/// How a guarantor's earlier attempts ended.
#[derive(Debug)]
struct History {
    failure_count: u32,
    last_error: AttemptError,
    /// `None` if a retry would end in the same way.
    retry_time: Option<Instant>,
}

impl Failover {
    pub(super) fn new(
        package_hash: WorkPackageHash,
        upload_len: usize,
        slot_duration: Duration,
    ) -> Self {
        Self {
            package_hash,
            upload_len,
            slot_duration,
            stage_timeout: (slot_duration / 3).max(SILENCE_TIMEOUT),
            group: Vec::new(),
            attempts: BTreeMap::new(),
            histories: BTreeMap::new(),
            pending_actions: VecDeque::new(),
            cancelled_upload_rate: None,
            first_status_deadline: None,
            is_first_attempt_unanswered: true,
            is_paused: false,
            older_delivery_time: None,
            is_congested: false,
            upload_plan: UploadPlan::Lead,
            split_keys: Vec::new(),
            is_uploaded: false,
            is_guaranteed: false,
            is_window_closed: false,
        }
    }

    /// Sets the guarantors that new attempts go to. Running attempts continue, because the
    /// outgoing group may sign for one more slot.
    pub(super) fn set_group(&mut self, now: Instant, group: Vec<Public>, upload_plan: UploadPlan) {
        for attempt in self.attempts.values_mut() {
            attempt.release_deadline.get_or_insert(now + self.slot_duration);
        }
        (self.group, self.upload_plan) = (group, upload_plan);
    }

    /// Compares the first attempt, which started at `start_time`, with the other guarantors. Its own
    /// round-trip time would excuse any delay.
    pub(super) fn set_nearest_round_trip(
        &mut self,
        start_time: Instant,
        round_trip_time: Duration,
    ) {
        self.first_status_deadline =
            Some(start_time + FIRST_STATUS_TIMEOUT + round_trip_time * FIRST_STATUS_ROUND_TRIPS);
    }

    /// No attempt starts while another package of the same work is preferred, or older uploads fill the link.
    pub(super) fn set_paused(&mut self, is_paused: bool) {
        self.is_paused = is_paused;
    }

    /// An upload is neither late nor slow while it may be waiting behind an older one that advances.
    pub(super) fn set_older_delivery_time(&mut self, time: Option<Instant>) {
        self.older_delivery_time = time;
    }

    /// While the client's link is congested at `rate` bytes per second, a package goes only to a lead. Its
    /// upload may pause for longer, and is too slow only if it is much slower than that link.
    pub(super) fn set_congested_rate(&mut self, rate: Option<f64>) {
        self.is_congested = rate.is_some();
        self.cancelled_upload_rate = self.cancelled_upload_rate.or(rate);
    }

    /// Ends the uploads that have lasted for [`SILENCE_TIMEOUT`], unless a guarantor has the package. Its
    /// replacement, or its ancestor's, needs the link.
    pub(super) fn abort_long_uploads(&mut self, now: Instant) {
        let is_long = |_: &Public, attempt: &mut Attempt| {
            !self.is_uploaded && now >= attempt.start_time + SILENCE_TIMEOUT
        };
        let aborted = self.attempts.extract_if(.., is_long);
        self.pending_actions.extend(aborted.map(|(key, _)| Action::Abort(key)));
    }

    /// Returns the bytes that the furthest upload has yet to deliver.
    pub(super) fn get_remaining_len(&self) -> usize {
        if self.is_uploaded {
            return 0;
        }
        let received_lens = self.attempts.values().map(|attempt| attempt.progress.count as usize);
        self.upload_len - received_lens.max().unwrap_or(0)
    }

    /// Starts no further attempt. Running attempts continue, because scatter outlasts the window.
    pub(super) fn close_window(&mut self) {
        self.is_window_closed = true;
    }

    /// Returns whether no attempt is running and none will be started.
    pub(super) fn is_exhausted(&self) -> bool {
        self.is_window_closed && self.attempts.is_empty()
    }

    pub(super) fn handle_connected(
        &mut self,
        now: Instant,
        key: Public,
        round_trip_time: Duration,
    ) {
        if let Some(attempt) = self.attempts.get_mut(&key) {
            let Attempt { is_late, release_deadline, is_awaited, .. } = *attempt;
            *attempt = Attempt {
                round_trip_time,
                is_late,
                release_deadline,
                is_awaited,
                ..Attempt::new(now)
            };
        }
    }

    pub(super) fn handle_progress(&mut self, now: Instant, key: Public, mut progress: Progress) {
        let Some(attempt) = self.attempts.get_mut(&key) else { return };
        self.is_first_attempt_unanswered = false;
        let (is_upload, is_computing) =
            (progress.stage == Stage::Receiving, progress.is_computing());
        progress.count = match progress.stage {
            Stage::Receiving => progress.count.min(self.upload_len as u32),
            Stage::Scattering => progress.count,
            _ => 0,
        };
        let is_queued = attempt.get_queue_deadline(self.older_delivery_time) > Some(now)
            || self.is_congested && now < attempt.start_time + CONGESTION_TIMEOUT;
        let slow_rate = (is_upload && !is_queued)
            .then(|| {
                attempt.find_slow_rate(now, progress.count, self.upload_len, self.stage_timeout)
            })
            .flatten();
        (attempt.last_message_time, attempt.is_awaited) = (now, false);
        if progress.stage > attempt.progress.stage {
            attempt.stage_start_time = now;
            // The guarantor has the bundle, so its earlier lateness no longer matters.
            attempt.is_late &= progress.stage < Stage::Refining;
        }
        attempt.is_refining =
            progress.stage == Stage::Refining && attempt.progress.stage <= Stage::Refining;
        if (progress.stage, progress.count) > (attempt.progress.stage, attempt.progress.count)
            || attempt.is_refining && is_computing
        {
            (attempt.progress, attempt.last_advance_time) = (progress, now);
        }
        self.is_uploaded |= !is_upload;
        if slow_rate.is_some() && self.is_uploaded && attempt.release_deadline.is_some() {
            // A second copy for a former group must not keep the package from the current one.
            return self.cancel_upload(now, key);
        }
        // If this upload is about as slow as the last one, the builder's own link is the limit.
        if let Some(rate) = slow_rate
            && self.cancelled_upload_rate.is_none_or(|cancelled_rate| rate < cancelled_rate / 2.0)
        {
            self.cancelled_upload_rate = Some(rate);
            self.cancel_upload(now, key);
        } else if slow_rate.is_some() {
            self.reserve_link(now, key);
        }
    }

    /// Leaves a slow link to the upload of `key`: cancels those that started with it, or while it was late.
    fn reserve_link(&mut self, now: Instant, key: Public) {
        let Some(attempt) = self.attempts.get_mut(&key) else { return };
        attempt.is_late = false;
        let start_time = attempt.start_time;
        let later_keys: Vec<_> = (self.attempts.iter())
            .filter(|&(other_key, other)| {
                *other_key != key
                    && other.start_time >= start_time
                    && other.progress.stage == Stage::Receiving
            })
            .map(|(key, _)| *key)
            .collect();
        later_keys.into_iter().for_each(|key| self.cancel_upload(now, key));
    }

    fn cancel_upload(&mut self, now: Instant, key: Public) {
        self.pending_actions.push_back(Action::Cancel(key));
        self.handle_failure(now, key, AttemptError::SlowUpload);
    }

    pub(super) fn handle_guarantee(&mut self, now: Instant, key: Public) {
        self.is_guaranteed = true;
        self.handle_progress(now, key, Progress { stage: Stage::Scattering, count: 0 });
    }

    /// No attempt starts while one waits for local verification. A busy builder would otherwise
    /// take its own delay for the guarantor's, and ask for more certificates to verify.
    pub(super) fn set_verifying(&mut self, key: Public, is_verifying: bool) {
        if let Some(attempt) = self.attempts.get_mut(&key) {
            attempt.is_verifying = is_verifying;
        }
    }

    /// Ends a direct attempt at a guarantor of an earlier release, which can still be the lead.
    pub(super) fn handle_unsupported(&mut self, key: Public) {
        self.attempts.remove(&key);
    }

    pub(super) fn handle_failure(&mut self, now: Instant, key: Public, error: AttemptError) {
        self.attempts.remove(&key);
        self.is_first_attempt_unanswered = false;
        let failure_count = self.histories.get(&key).map_or(0, |history| history.failure_count);
        let backoff = RETRY_BACKOFF.get_delay(failure_count, self.package_hash);
        let retry_time = match &error {
            AttemptError::Refused(Refusal { reason, .. }) if is_final_for_guarantor(*reason) => {
                None
            }
            AttemptError::Refused(Refusal { retry_after_ms, .. }) => {
                Some(now + backoff.max(Duration::from_millis((*retry_after_ms).into())))
            }
            AttemptError::InvalidStatus(_) => None,
            AttemptError::Transport(_) | AttemptError::SlowUpload => Some(now + backoff),
        };
        let history = History { failure_count: failure_count + 1, last_error: error, retry_time };
        self.histories.insert(key, history);
        self.is_window_closed |=
            self.find_repeated_refusal(|reason| reason == Reason::StaleAnchor).is_some();
        self.pending_actions.extend(self.find_decisive_refusal().map(Action::Stop));
    }

    /// Returns the next action. Call it until it returns `None`, after each input and at
    /// [`get_deadline`](Self::get_deadline).
    pub(super) fn poll_action(&mut self, now: Instant) -> Option<Action> {
        self.mark_late_attempts(now);
        self.check_split_upload(now);
        if self.pending_actions.is_empty() {
            self.start_group(now);
        }
        self.pending_actions.pop_front().or_else(|| {
            let (key, _) = (self.get_candidates())
                .filter(|(_, history)| {
                    history.is_none_or(|history| history.retry_time <= Some(now))
                })
                .min_by_key(|(_, history)| history.map(|history| history.failure_count))?;
            self.attempts.insert(key, Attempt::new(now));
            Some(Action::Start(key))
        })
    }

    /// Returns when time alone will next cause an action.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        let timeouts = self
            .attempts
            .values()
            .filter_map(|attempt| Some(attempt.get_timeout(self.get_timeouts(attempt))?.0));
        let retry_times = self.get_candidates().filter_map(|(_, history)| history?.retry_time);
        timeouts.chain(retry_times).min()
    }

    pub(super) fn get_phase(&self) -> Phase {
        let is_uploading = |attempt: &Attempt| {
            attempt.progress.stage == Stage::Receiving
                && attempt.progress.count > 0
                && !attempt.is_late
        };
        if self.attempts.values().any(is_uploading) {
            Phase::Uploading
        } else if self.needs_attempt() && self.get_group_refusals().next().is_some() {
            Phase::Refused
        } else {
            Phase::Waiting
        }
    }

    pub(super) fn group(&self) -> &[Public] {
        &self.group
    }

    fn get_timeouts(&self, attempt: &Attempt) -> Timeouts {
        let is_current = |attempt: &Attempt| attempt.release_deadline.is_none();
        let refining =
            self.attempts.values().filter(|other| other.is_refining && is_current(other));
        // Two members of one group can sign, or else are both faulty, and then the third cannot help.
        // After a rotation, the next group can.
        let is_confirmed = is_current(attempt) && refining.count() >= SIGNER_COUNT;
        let queue_factor = match (attempt.release_deadline, is_confirmed) {
            // The guarantor's new core goes first there.
            (Some(_), _) => 1.0,
            (None, false) => 1.5,
            (None, true) => 3.0,
        };
        Timeouts {
            older_delivery_time: self.older_delivery_time,
            is_congested: self.is_congested,
            stage: self.stage_timeout,
            queue: self.stage_timeout.mul_f64(queue_factor),
            advancing_stage: (!is_confirmed).then_some(self.stage_timeout * 3),
            first_status: match attempt.is_awaited {
                true => {
                    Some(attempt.start_time + FIRST_STATUS_TIMEOUT + attempt.round_trip_time * 2)
                }
                false => self.first_status_deadline.filter(|_| self.is_first_attempt_unanswered),
            },
        }
    }

    fn start_group(&mut self, now: Instant) {
        let untried = self.get_candidates().filter(|(_, history)| history.is_none());
        let keys = Vec::from_iter(untried.map(|(key, _)| key));
        if keys.is_empty() {
            return;
        }
        match std::mem::replace(&mut self.upload_plan, UploadPlan::Lead) {
            _ if self.is_congested => {}
            UploadPlan::Copies => {
                self.attempts.extend(keys.iter().map(|&key| (key, Attempt::new(now))));
                self.pending_actions.extend(keys.into_iter().map(Action::StartDirect));
            }
            UploadPlan::Halves if keys == self.group => {
                for (&key, half_index) in keys.iter().zip([Some(0), Some(1), None]) {
                    self.attempts.insert(key, Attempt { is_awaited: true, ..Attempt::new(now) });
                    self.pending_actions.push_back(Action::StartSplit(key, half_index));
                }
                self.split_keys = keys;
            }
            UploadPlan::Halves | UploadPlan::Lead => {}
        }
    }

    /// Ends all attempts of a split upload once one is late or has failed, so that a lead takes over.
    fn check_split_upload(&mut self, now: Instant) {
        let attempts = self.split_keys.iter().filter_map(|key| self.attempts.get(key));
        let complete = attempts.clone().filter(|attempt| attempt.progress.stage > Stage::Receiving);
        if complete.count() >= SIGNER_COUNT || self.is_guaranteed {
            self.split_keys.clear();
        } else if attempts.filter(|attempt| !attempt.is_late).count() < self.split_keys.len() {
            for key in std::mem::take(&mut self.split_keys) {
                match self.attempts.remove(&key) {
                    Some(attempt) if attempt.is_late => self.cancel_upload(now, key),
                    Some(_) => self.pending_actions.push_back(Action::Abort(key)),
                    None => {}
                }
            }
        }
    }

    fn needs_attempt(&self) -> bool {
        self.attempts.values().all(|attempt| attempt.is_late && !attempt.is_verifying)
    }

    /// Returns the last refusal of each current guarantor that has no running attempt.
    fn get_group_refusals(&self) -> impl Iterator<Item = Refusal> {
        (self.group.iter())
            .filter(|key| !self.attempts.contains_key(key))
            .filter_map(|key| self.histories.get(key)?.last_error.get_refusal())
    }

    /// Returns the guarantors that may be started, now or at their retry time.
    fn get_candidates(&self) -> impl Iterator<Item = (Public, Option<&History>)> {
        let needs_attempt = self.needs_attempt() && !self.is_window_closed && !self.is_paused;
        (self.group.iter())
            .filter(move |key| needs_attempt && !self.attempts.contains_key(key))
            .map(|key| (*key, self.histories.get(key)))
            .filter(|(_, history)| history.is_none_or(|history| history.retry_time.is_some()))
    }

    fn mark_late_attempts(&mut self, now: Instant) {
        let timeouts =
            Vec::from_iter(self.attempts.values().map(|attempt| self.get_timeouts(attempt)));
        for ((key, attempt), timeouts) in self.attempts.iter_mut().zip(timeouts) {
            if let Some((deadline, lateness)) = attempt.get_timeout(timeouts)
                && deadline <= now
            {
                (attempt.is_late, self.is_first_attempt_unanswered) = (true, false);
                self.pending_actions.push_back(Action::ReportLate(*key, lateness));
            }
        }
    }

    /// A verified guarantee outweighs any refusal.
    fn find_decisive_refusal(&self) -> Option<Refusal> {
        self.find_repeated_refusal(|reason| reason.is_permanent() && reason != Reason::StaleAnchor)
            .or_else(|| self.find_unknown_root())
            .filter(|_| !self.is_guaranteed)
    }

    /// Returns a refusal if `is_match` accepts the last one of `DECISIVE_REFUSAL_COUNT` guarantors.
    fn find_repeated_refusal(&self, is_match: fn(Reason) -> bool) -> Option<Refusal> {
        (self.histories.values())
            .filter_map(|history| history.last_error.get_refusal())
            .filter(|refusal| is_match(refusal.reason))
            .nth(DECISIVE_REFUSAL_COUNT - 1)
    }

    /// One guarantor may be behind, so every guarantor that answers must agree.
    fn find_unknown_root(&self) -> Option<Refusal> {
        let mut refusals = Vec::new();
        for key in &self.group {
            refusals.extend(self.histories.get(key)?.last_error.get_refusal());
        }
        let is_unanimous = refusals.iter().all(|refusal| refusal.reason == Reason::UnknownRoot);
        refusals.get(DECISIVE_REFUSAL_COUNT - 1).copied().filter(|_| is_unanimous)
    }
}

/// Returns whether the same guarantor would refuse the same bytes again.
fn is_final_for_guarantor(reason: Reason) -> bool {
    reason.is_permanent()
        || matches!(reason, Reason::AnchoredBeforeStart | Reason::ConflictingReport)
}

#[cfg(test)]
mod tests;
