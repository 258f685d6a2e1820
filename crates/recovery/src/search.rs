//! What peers have said about one key, and whether that is enough. No I/O.

use std::collections::BTreeSet;

use coreguard_protocol::{
    EpochIndex, Parameters, ValIndex, VerifiedGuarantee, WorkReport, messages::GuaranteeKey,
};

use crate::sample::includes_honest_holder;

/// The nearest peers that must return the same report for a segments root.
pub(crate) const MIN_ROOT_SAMPLE_SIZE: usize = 16;

/// The state of the search for one key.
pub(crate) struct Search {
    pub key: GuaranteeKey,
    pub guarantees: Vec<VerifiedGuarantee>,
    /// Whether one of `guarantees` is retained. An expired one may have a newer equivalent.
    pub has_retained: bool,
    /// Whether a competing report would have been seen. One peer could show only a false one.
    pub is_corroborated: bool,
    /// The validators that answered, other than with `NotSynced`.
    pub responders: BTreeSet<ValIndex>,
    /// Those of them that returned a guarantee.
    pub holders: BTreeSet<ValIndex>,
    pub has_unsynced_reply: bool,
    /// The epoch of a guarantee that could not be verified for lack of its schedule record.
    pub unknown_epoch: Option<EpochIndex>,
}

/// The requests that the searches of one lookup share.
pub(crate) struct Poll {
    /// Whether the local store counts as one validator's answer.
    pub is_validator: bool,
    /// The validators asked so far, if they were drawn at random.
    pub random_sample: BTreeSet<ValIndex>,
    pub pending_count: usize,
}

impl Search {
    pub fn new(key: GuaranteeKey) -> Self {
        Self {
            key,
            guarantees: Vec::new(),
            has_retained: false,
            is_corroborated: matches!(key, GuaranteeKey::Report(_)),
            responders: BTreeSet::new(),
            holders: BTreeSet::new(),
            has_unsynced_reply: false,
            unknown_epoch: None,
        }
    }

    pub fn add_holder(&mut self, validator: ValIndex) {
        self.responders.insert(validator);
        self.holders.insert(validator);
    }

    pub fn contains(&self, report: &WorkReport) -> bool {
        self.guarantees.iter().any(|known| known.report() == report)
    }

    pub fn is_resolved(&self) -> bool {
        self.has_retained && self.is_corroborated
    }

    /// Only a segments root can have a retained guarantee besides an expired one.
    pub fn has_final_answer(&self) -> bool {
        match self.key {
            GuaranteeKey::SegmentsRoot(_) => self.is_resolved(),
            _ => self.is_corroborated && !self.guarantees.is_empty(),
        }
    }

    /// Returns whether the search has yet to hear from an honest holder of every certified report.
    pub fn needs_honest_holder(&self) -> bool {
        !self.is_corroborated && matches!(self.key, GuaranteeKey::Package(_))
    }

    pub fn update_corroboration(&mut self, parameters: &Parameters, poll: &Poll) {
        let threshold = parameters.confirmation_threshold();
        self.is_corroborated |= if self.needs_honest_holder() {
            let answer_count = self.responders.len() + usize::from(poll.is_validator);
            let silent_count = poll.random_sample.difference(&self.responders).count();
            answer_count + threshold > parameters.validator_count.into()
                || includes_honest_holder(parameters, poll.random_sample.len(), silent_count)
        } else {
            // A segments root verifies its own data, so a false report only costs a retry. Faulty
            // peers can answer first, so the holders must outnumber the pending requests.
            self.holders.len() >= threshold.min(MIN_ROOT_SAMPLE_SIZE.max(2 * poll.pending_count))
        };
    }
}
