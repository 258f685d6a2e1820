//! The validators that have refused to assure one package, for a cause that outlasts a quick retry.

use std::collections::BTreeMap;

use coreguard_protocol::{Reason, Refusal, ValIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalCause {
    DiskFull,
    /// The validator stores nothing until peers have confirmed its clock.
    UnconfirmedClock,
    /// The shard is durable, but the validator may not sign yet.
    Unsigned,
}

impl RefusalCause {
    /// Only the signer, which follows the commit, refuses as `Syncing` with a retry time.
    pub fn classify(refusal: Refusal) -> Option<Self> {
        match (refusal.reason, refusal.retry_after_ms) {
            (Reason::DiskFull, _) => Some(Self::DiskFull),
            (Reason::Syncing, 0) => Some(Self::UnconfirmedClock),
            (Reason::Syncing, _) => Some(Self::Unsigned),
            _ => None,
        }
    }
}

/// The latest cause of each validator.
#[derive(Default)]
pub struct Refusals(BTreeMap<ValIndex, RefusalCause>);

impl Refusals {
    pub fn insert(&mut self, validator: ValIndex, refusal: Refusal) {
        self.0.extend(RefusalCause::classify(refusal).map(|cause| (validator, cause)));
    }

    pub fn get_cause(&self, validator: ValIndex) -> Option<RefusalCause> {
        self.0.get(&validator).copied()
    }

    pub fn count_full_disks(&self) -> usize {
        self.0.values().filter(|&&cause| cause == RefusalCause::DiskFull).count()
    }
}
