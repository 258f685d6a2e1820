//! Decides whether a package that restarted guarantors refuse can have been signed earlier.
//!
//! `AnchoredBeforeStart` says only that the signing log lacks the package, and the log may have been
//! lost. The refusal proves that the guarantor has not signed only if its process is older than the
//! first attempt that any guarantor may have admitted.

use std::collections::BTreeMap;

use coreguard_protocol::{Public, Reason};
use tokio::time::Instant;

use super::{AttemptError, guarantors::SIGNER_COUNT};

/// Which guarantors may have admitted one package, and since when.
#[derive(Debug, Default)]
pub(super) struct AdmissionTracker {
    /// When each running attempt without a status opened its stream.
    open_times: BTreeMap<Public, Instant>,
    /// The same for each guarantor's first attempt that admission did not refuse.
    admission_times: BTreeMap<Public, Instant>,
    /// For each guarantor that refused as `AnchoredBeforeStart`, a time at which its process ran.
    restart_times: BTreeMap<Public, Instant>,
}

impl AdmissionTracker {
    pub fn handle_connected(&mut self, key: Public, open_time: Instant) {
        self.open_times.insert(key, open_time);
    }

    pub fn handle_admission(&mut self, key: Public) {
        if let Some(open_time) = self.open_times.remove(&key) {
            self.admission_times.entry(key).or_insert(open_time);
        }
    }

    pub fn handle_restart(&mut self, key: Public, restart_time: Instant) {
        self.restart_times.insert(key, restart_time);
    }

    pub fn handle_failure(&mut self, key: Public, error: &AttemptError) {
        match error.get_refusal().map(|refusal| refusal.reason) {
            Some(Reason::Syncing | Reason::AnchoredBeforeStart | Reason::Unsupported) => {
                _ = self.open_times.remove(&key)
            }
            _ => self.handle_admission(key),
        }
    }

    /// Returns whether no pair of `group` has signed or will sign, and no other group was sent the
    /// package.
    pub fn is_safe_to_reanchor(&self, group: &[Public]) -> bool {
        let contacts = self.open_times.iter().chain(&self.admission_times);
        let has_not_signed = |key: &&Public| {
            (self.restart_times.get(key))
                .is_some_and(|restart_time| contacts.clone().all(|(_, time)| restart_time < time))
        };
        group.iter().filter(has_not_signed).count() >= SIGNER_COUNT
            && contacts.clone().all(|(key, _)| group.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const GROUP: [u8; 3] = [0, 1, 2];

    fn get_key(index: u8) -> Public {
        [index; 32].into()
    }

    /// An attempt at `lead` starts at second 10 and ends with `reason`. Guarantors 0 and up then
    /// refuse as `AnchoredBeforeStart`, with processes that started at `restart_secs`.
    fn is_safe_after(lead: u8, reason: Reason, restart_secs: &[u64]) -> bool {
        let (mut admission_tracker, start) = (AdmissionTracker::default(), Instant::now());
        let get_time = |secs| start + Duration::from_secs(secs);
        admission_tracker.handle_connected(get_key(lead), get_time(10));
        admission_tracker.handle_failure(get_key(lead), &AttemptError::Refused(reason.into()));
        for (key, &secs) in GROUP.map(get_key).into_iter().zip(restart_secs) {
            admission_tracker.handle_connected(key, get_time(20));
            admission_tracker.handle_restart(key, get_time(secs));
            admission_tracker
                .handle_failure(key, &AttemptError::Refused(Reason::AnchoredBeforeStart.into()));
        }
        admission_tracker.is_safe_to_reanchor(&GROUP.map(get_key))
    }

    #[test]
    fn reanchoring_needs_two_refusals_from_the_only_group_contacted() {
        assert!(is_safe_after(2, Reason::NoCosigner, &[9, 9]));
        assert!(!is_safe_after(2, Reason::NoCosigner, &[9]));
        assert!(!is_safe_after(3, Reason::NoCosigner, &[9, 9]));
    }

    #[test]
    fn restart_after_a_possible_admission_prevents_reanchoring() {
        assert!(!is_safe_after(2, Reason::NoCosigner, &[9, 11]));
        assert!(is_safe_after(2, Reason::Syncing, &[9, 11]));
    }
}
