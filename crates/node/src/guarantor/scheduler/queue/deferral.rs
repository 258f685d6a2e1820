//! Which member of a busy group leaves a package to the other two.
//!
//! A guarantee needs two reports, so a third of a group's CPU time is a reserve. Each member announces
//! when it expects to sign, and the one that would be last *defers* the package. All compare the same
//! announcements, so at most one does. `journal/saturation.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use super::{CATCH_UP_SLOTS, Entry, EntryId, Queue, SCATTER_QUANTA};

/// A package that takes no more quanta than this, its wait included, is never deferred. The third
/// report then costs no deadline, and shortens the scatter.
const MAX_REDUNDANT_QUANTA: u32 = 2;
/// An unfinished job has run exactly as long as the member that has signed. Without a margin the two
/// forecasts tie, and the slower member may repeat each of the faster one's packages.
const LOWER_BOUND_MARGIN_DIVISOR: u32 = 16;

/// The `run_time` that a builder's next job should have on this validator.
#[derive(Clone, Copy, Default)]
pub(super) struct Forecast {
    job_time: Duration,
    /// Whether it comes from a job that others guaranteed first.
    is_lower_bound: bool,
}

impl Queue {
    pub fn is_deferred(&self, id: EntryId) -> bool {
        self.entries[&id].is_deferred
    }

    /// Returns when `id`, which has started, should end. Returns `None` if the co-guarantors should
    /// not rely on that, or if the job is so short that its signature tells them soon enough.
    pub fn get_announced_end(&self, id: EntryId) -> Option<Instant> {
        let entry = &self.entries[&id];
        let Forecast { job_time, is_lower_bound } = self.accounts[&entry.claim.account].forecast;
        entry.expected_end.filter(|_| !is_lower_bound && job_time > self.get_quantum())
    }

    /// Returns when `entry` would end if it started now.
    pub(super) fn forecast_end(&self, entry: &Entry) -> Instant {
        self.time.instant + self.accounts[&entry.claim.account].forecast.job_time
    }

    /// Makes the `run_time` of `id` its builder's forecast.
    pub(super) fn record_forecast(&mut self, id: EntryId, is_lower_bound: bool) {
        let entry = &self.entries[&id];
        let margin = entry.run_time * u32::from(is_lower_bound) / LOWER_BOUND_MARGIN_DIVISOR;
        self.last_forecast = Forecast { job_time: entry.run_time + margin, is_lower_bound };
        self.accounts.entry(entry.claim.account).or_default().forecast = self.last_forecast;
    }

    /// Raises the forecast if `id` ends unfinished because the co-guarantors were faster. A starved
    /// member would otherwise keep announcing the time of its last complete job.
    pub(super) fn record_superseded_job(&mut self, id: EntryId) {
        let entry = &self.entries[&id];
        let job_time = self.accounts[&entry.claim.account].forecast.job_time;
        if entry.is_started() && entry.group.is_guaranteed && entry.run_time > job_time {
            self.record_forecast(id, true);
        }
    }

    /// A deferral lasts until the co-guarantors should have scattered. If they have not even signed by
    /// then, one may be faulty, so the builder's next packages are not deferred.
    pub(super) fn update_deferrals(&mut self) {
        let (time, quantum) = (self.time, self.get_quantum());
        for id in Vec::from_iter(self.entries.keys().copied()) {
            let entry = &self.entries[&id];
            let Some(group_end) = entry.group.expected_end else { continue };
            let own_end = entry.expected_end.unwrap_or(self.forecast_end(entry));
            let is_worthwhile = entry.needs_cpu()
                && entry.run_time < quantum
                && own_end > entry.insertion_instant + quantum * MAX_REDUNDANT_QUANTA;
            let has_expired = time.instant >= group_end + quantum * SCATTER_QUANTA;
            let account = self.accounts.entry(entry.claim.account).or_default();
            if entry.is_deferred && has_expired && !entry.group.is_guaranteed {
                account.first_deferral_slot = time.slot.saturating_add(CATCH_UP_SLOTS);
            }
            let is_deferred = own_end > group_end
                && is_worthwhile
                && !has_expired
                && time.slot >= account.first_deferral_slot;
            self.entries.entry(id).and_modify(|entry| entry.is_deferred = is_deferred);
        }
    }
}
