//! What peers have said about one key, and whether that is enough. No I/O.

use std::collections::BTreeSet;

use coreguard_protocol::{
    EpochIndex, ValIndex, VerifiedGuarantee, WorkReport, messages::GuaranteeKey,
};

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
    /// Whether the last poll waits for every validator, and not only for two thirds of denials.
    pub needs_all_answers: bool,
}

/// What one poll requires of each search at present.
pub(crate) struct Thresholds {
    /// The answers that corroborate a package hash.
    pub answer_count: usize,
    /// The holders that corroborate a segments root, however many requests are pending.
    pub max_holder_count: usize,
    pub pending_count: usize,
    /// The answers without a retained guarantee that end the poll.
    pub denial_count: usize,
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
            needs_all_answers: false,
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

    /// Returns whether the key is resolved, or `answer_count` validators have answered.
    pub fn is_settled(&self, answer_count: usize) -> bool {
        self.is_resolved() || self.responders.len() >= answer_count
    }

    pub fn update_corroboration(&mut self, thresholds: &Thresholds) {
        self.is_corroborated |= self.get_corroboration_deficit(thresholds) == 0;
    }

    /// Returns the fewest further answers that can end the poll for this key.
    pub fn get_deficit(&self, thresholds: &Thresholds) -> usize {
        let denial_count = self.responders.len() - self.holders.len();
        if self.is_resolved() {
            0
        } else if self.needs_honest_holder() {
            self.get_corroboration_deficit(thresholds)
        } else if self.has_retained {
            (self.get_corroboration_deficit(thresholds))
                .min(thresholds.denial_count.saturating_sub(denial_count))
        } else {
            usize::from(self.responders.len() < thresholds.denial_count)
        }
    }

    fn get_corroboration_deficit(&self, thresholds: &Thresholds) -> usize {
        if self.needs_honest_holder() {
            return thresholds.answer_count.saturating_sub(self.responders.len());
        }
        // A segments root verifies its own data, so a false report only costs a retry. Faulty peers
        // can answer first, so the holders must be twice the pending requests, which each answer lessens.
        let count_missing = |count: usize| count.saturating_sub(self.holders.len());
        (count_missing(MIN_ROOT_SAMPLE_SIZE))
            .max(count_missing(2 * thresholds.pending_count).div_ceil(3))
            .min(count_missing(thresholds.max_holder_count))
    }
}

/// Returns each unresolved key with its position in `searches`.
pub(crate) fn get_unresolved_keys(searches: &[Search]) -> Vec<(usize, GuaranteeKey)> {
    let unresolved = searches.iter().enumerate().filter(|(_, search)| !search.is_resolved());
    unresolved.map(|(position, search)| (position, search.key)).collect()
}
