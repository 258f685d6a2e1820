//! Collects the assurances of one package, and turns them into its certificate.
//!
//! They are verified only when a builder waits for the certificate, which spares two of the three
//! guarantors a thousand signature checks per package.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_protocol::{
    Assurance, Certificate, Parameters, Signature, ValIndex, VerifiedGuarantee,
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::{
    sync::{SetOnce, watch},
    time::Instant,
};

use crate::chain::Chain;

/// Assurances are verified as they arrive, so that only the last batch delays the certificate.
const VERIFICATION_BATCH_LEN: usize = 128;

pub struct Collector {
    assurances: watch::Sender<AssuranceSet>,
    certificate: SetOnce<Certificate>,
}

impl Collector {
    pub fn new(parameters: &Parameters) -> Self {
        let assurances = AssuranceSet::new(parameters.validator_count, parameters.quorum());
        Self { assurances: watch::Sender::new(assurances), certificate: SetOnce::new() }
    }

    pub fn borrow(&self) -> watch::Ref<'_, AssuranceSet> {
        self.assurances.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<AssuranceSet> {
        self.assurances.subscribe()
    }

    pub fn insert(&self, assurances: Vec<Assurance>, provenance: Provenance) {
        self.assurances.send_modify(|set| {
            assurances.into_iter().for_each(|assurance| set.insert(assurance, provenance))
        });
    }

    /// Declares that [`Self::certify`] will be called, until the guard is dropped.
    pub fn register_waiter(&self) -> impl Drop + use<'_> {
        self.assurances.send_modify(|set| set.waiter_count += 1);
        scopeguard::guard(&self.assurances, |sender| {
            sender.send_modify(|set| set.waiter_count -= 1)
        })
    }

    /// Waits for a quorum that no waiter can still find invalid.
    pub async fn wait_until_settled(&self) {
        drop(self.subscribe().wait_for(|set| set.has_quorum() && set.waiter_count == 0).await);
    }

    /// Waits until a call of [`Self::certify`] has returned.
    pub async fn wait_until_certified(&self) {
        self.certificate.wait().await;
    }

    /// Waits for a quorum of assurances that verify.
    pub async fn certify(&self, chain: &Arc<Chain>, guarantee: &VerifiedGuarantee) -> Certificate {
        let (quorum, epoch) =
            (chain.parameters().quorum(), chain.parameters().get_epoch_index(guarantee.slot()));
        loop {
            if let Some(certificate) = self.certificate.get() {
                return certificate.clone();
            }
            let has_batch = |set: &AssuranceSet| {
                set.len >= quorum.min(set.verified_count + VERIFICATION_BATCH_LEN)
            };
            drop(self.subscribe().wait_for(has_batch).await);
            let mut selected = self.borrow().select(quorum);
            let is_verified = |&(_, provenance): &_| provenance == Provenance::Verified;
            if selected.len() == quorum && selected.iter().all(is_verified) {
                let assurances = selected.into_iter().map(|(assurance, _)| assurance).collect();
                // Another waiter may have set it first.
                let _ = self.certificate.set(Certificate { epoch, assurances });
                continue;
            }
            selected.retain(|entry| !is_verified(entry));
            let unverified: Vec<_> = selected.iter().map(|&(assurance, _)| assurance).collect();
            let (chain, guarantee) = (chain.clone(), guarantee.clone());
            let verify = move || Assurance::verify_all(&*chain, &guarantee, epoch, &unverified);
            let validity = run_blocking(Pool::Short, verify).await;
            self.assurances.send_modify(|set| {
                for ((assurance, provenance), is_valid) in selected.into_iter().zip(validity) {
                    set.resolve(assurance, provenance, is_valid);
                }
            });
        }
    }
}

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
    verified_count: usize,
    /// What this guarantor collected itself, in order of arrival, for forwarding.
    collected: Vec<Assurance>,
    /// Forwarded assurances that were invalid, and that `insert` does not accept again. A forwarder
    /// does not verify, so the fault may be the assurer's, and its other assurances are kept.
    rejected: BTreeSet<(ValIndex, Provenance)>,
    quorum: usize,
    /// Builders that wait for the certificate.
    waiter_count: usize,
    quorum_instant: Option<Instant>,
    completion_instant: Option<Instant>,
}

impl AssuranceSet {
    fn new(validator_count: ValIndex, quorum: usize) -> Self {
        Self {
            provenances: vec![None; validator_count.into()],
            signatures: vec![Signature([0; 64].into()); validator_count.into()],
            len: 0,
            verified_count: 0,
            collected: Vec::new(),
            rejected: BTreeSet::new(),
            quorum,
            waiter_count: 0,
            quorum_instant: None,
            completion_instant: None,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn has_quorum(&self) -> bool {
        self.len >= self.quorum
    }

    /// Returns whether every validator has assured, and no waiter can still find an assurance invalid.
    pub fn is_final(&self) -> bool {
        self.len == self.provenances.len() && self.waiter_count == 0
    }

    /// Returns when the set first had a quorum.
    pub fn quorum_instant(&self) -> Option<Instant> {
        self.quorum_instant
    }

    /// Returns when the set first had every validator.
    pub fn completion_instant(&self) -> Option<Instant> {
        self.completion_instant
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
        self.verified_count += usize::from(provenance == Provenance::Verified);
        self.signatures[index] = assurance.signature;
        if provenance == Provenance::Collected {
            self.collected.push(assurance);
        }
        if self.has_quorum() {
            self.quorum_instant.get_or_insert_with(Instant::now);
        }
        if self.len == self.provenances.len() {
            self.completion_instant.get_or_insert_with(Instant::now);
        }
    }

    /// Returns the `count` most trusted assurances in index order, with their provenance.
    fn select(&self, count: usize) -> Vec<(Assurance, Provenance)> {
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
    fn resolve(&mut self, assurance: Assurance, provenance: Provenance, is_valid: bool) {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn build_assurance(validator: ValIndex, byte: u8) -> Assurance {
        Assurance { validator, signature: Signature([byte; 64].into()) }
    }

    #[test]
    fn forwarded_assurance_cannot_displace_a_collected_one() {
        let mut set = AssuranceSet::new(6, 5);
        set.insert(build_assurance(0, 1), Provenance::Forwarded(4));
        set.insert(build_assurance(0, 2), Provenance::Collected);
        set.insert(build_assurance(0, 3), Provenance::Forwarded(5));
        set.insert(build_assurance(6, 3), Provenance::Forwarded(5));
        assert_eq!(set.len(), 1);
        assert_eq!(set.select(6), [(build_assurance(0, 2), Provenance::Collected)]);
    }

    #[test]
    fn invalid_assurance_is_not_accepted_again_and_discards_no_other() {
        let mut set = AssuranceSet::new(6, 5);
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
