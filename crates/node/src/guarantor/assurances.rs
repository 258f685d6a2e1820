//! The assurances of one job.
//!
//! They are verified only when a builder waits for the certificate, which spares two of the three
//! guarantors a thousand signature checks per package.

use std::collections::BTreeSet;

use coreguard_protocol::{Assurance, Signature, ValIndex};

use super::{Guarantor, job::Job};
use crate::Milestone;

/// How an assurance arrived, in ascending order of trust.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Provenance {
    /// From this co-guarantor.
    Forwarded(ValIndex),
    /// In reply to a push of this guarantor.
    Collected,
    Verified,
}

pub struct AssuranceSet {
    /// By validator. Apart from the signatures, because the scatter scans it at every poll.
    provenances: Vec<Option<Provenance>>,
    signatures: Vec<Signature>,
    len: usize,
    /// What this guarantor collected itself, in order of arrival, for forwarding.
    collected: Vec<Assurance>,
    /// Forwarded assurances that were invalid, and that `insert` does not accept again. A forwarder
    /// does not verify, so the fault may be the assurer's, and its other assurances are kept.
    rejected: BTreeSet<(ValIndex, Provenance)>,
}

impl AssuranceSet {
    pub fn new(validator_count: ValIndex) -> Self {
        Self {
            provenances: vec![None; validator_count.into()],
            signatures: vec![Signature([0; 64].into()); validator_count.into()],
            len: 0,
            collected: Vec::new(),
            rejected: BTreeSet::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn contains(&self, validator: ValIndex) -> bool {
        self.provenances[usize::from(validator)].is_some()
    }

    pub fn collected(&self) -> &[Assurance] {
        &self.collected
    }

    fn insert(&mut self, assurance: Assurance, provenance: Provenance) {
        let index = usize::from(assurance.validator);
        let Some(existing) = self.provenances.get_mut(index) else { return };
        if *existing >= Some(provenance)
            || self.rejected.contains(&(assurance.validator, provenance))
        {
            return;
        }
        self.len += usize::from(existing.replace(provenance).is_none());
        self.signatures[index] = assurance.signature;
        if provenance == Provenance::Collected {
            self.collected.push(assurance);
        }
    }

    /// Returns the `count` most trusted assurances in index order, with their provenance.
    pub fn select(&self, count: usize) -> Vec<(Assurance, Provenance)> {
        let mut selected: Vec<_> = ((0..).zip(&self.signatures).zip(&self.provenances))
            .filter_map(|((validator, &signature), &provenance)| {
                Some((Assurance { validator, signature }, provenance?))
            })
            .collect();
        selected.sort_by_key(|&(_, provenance)| std::cmp::Reverse(provenance));
        selected.truncate(count);
        selected.sort_by_key(|(assurance, _)| assurance.validator);
        selected
    }

    /// Applies the result of verifying an assurance that [`Self::select`] returned.
    pub fn resolve(&mut self, assurance: Assurance, provenance: Provenance, is_valid: bool) {
        if is_valid {
            return self.insert(assurance, Provenance::Verified);
        }
        let index = usize::from(assurance.validator);
        if (self.signatures[index], self.provenances[index])
            == (assurance.signature, Some(provenance))
        {
            self.provenances[index] = None;
            self.len -= 1;
        }
        if let Provenance::Forwarded(_) = provenance {
            self.rejected.insert((assurance.validator, provenance));
        }
    }
}

impl Guarantor {
    pub(super) fn add_assurances(
        &self,
        job: &Job,
        assurances: impl IntoIterator<Item = Assurance>,
        provenance: Provenance,
    ) {
        job.assurances.send_modify(|set| {
            assurances.into_iter().for_each(|assurance| set.insert(assurance, provenance))
        });
        let (parameters, count) = (self.chain.parameters(), job.assurances.borrow().len());
        if count >= parameters.quorum() {
            job.record(Milestone::Assured);
        }
        if count == usize::from(parameters.validator_count) {
            job.record(Milestone::Scattered);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_assurance(validator: ValIndex, byte: u8) -> Assurance {
        Assurance { validator, signature: Signature([byte; 64].into()) }
    }

    #[test]
    fn forwarded_assurance_cannot_displace_a_collected_one() {
        let mut set = AssuranceSet::new(6);
        set.insert(build_assurance(0, 1), Provenance::Forwarded(4));
        set.insert(build_assurance(0, 2), Provenance::Collected);
        set.insert(build_assurance(0, 3), Provenance::Forwarded(5));
        set.insert(build_assurance(6, 3), Provenance::Forwarded(5));
        assert_eq!(set.len(), 1);
        assert_eq!(set.select(6), [(build_assurance(0, 2), Provenance::Collected)]);
    }

    #[test]
    fn invalid_assurance_is_not_accepted_again_and_discards_no_other() {
        let mut set = AssuranceSet::new(6);
        (0..3).for_each(|validator| {
            set.insert(build_assurance(validator, 1), Provenance::Forwarded(4))
        });
        set.insert(build_assurance(3, 1), Provenance::Forwarded(5));
        set.resolve(build_assurance(0, 1), Provenance::Forwarded(4), false);
        set.insert(build_assurance(0, 2), Provenance::Forwarded(4));
        assert_eq!((set.len(), set.contains(0)), (3, false));
        set.insert(build_assurance(0, 2), Provenance::Forwarded(5));
        assert!(set.contains(0));
    }
}
