//! Collects the assurances of one package, and turns them into its certificate.
//!
//! A guarantor verifies a whole quorum only for a builder that does not. The others verify a secret
//! random sample before they stop working on the package. See `journal/certificates.md`.

use std::{collections::BTreeSet, sync::Arc};

use coreguard_coding::run_with_threads;
use coreguard_protocol::{
    Assurance, Certificate, Parameters, Signature, ValIndex, VerifiedGuarantee,
};
use coreguard_runtime::{Pool, run_blocking};
use rand::seq::IndexedRandom;
use tokio::{
    sync::{SetOnce, watch},
    time::{Instant, timeout},
};

use crate::chain::Chain;

/// Assurances are verified as they arrive, so that only the last batch delays the certificate.
const VERIFICATION_BATCH_LEN: usize = 128;
/// If all assurances from one of two co-guarantors are false, one such sample in 256 misses that.
const FORWARDED_SAMPLE_LEN: usize = 8;
/// The probability that a set without a valid quorum passes its sample.
const MAX_SAMPLE_ERROR: f64 = 1e-6;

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

    /// Waits until the set [is settled](AssuranceSet::is_settled).
    pub async fn wait_until_settled(&self) {
        drop(self.subscribe().wait_for(AssuranceSet::is_settled).await);
    }

    /// Checks each quorum that the set claims, until one is valid. One invalid assurance in the
    /// sample has all of them verified, so that the scatter resumes for every false one.
    pub async fn audit(&self, chain: &Arc<Chain>, guarantee: &VerifiedGuarantee) {
        let (mut receiver, mut rng) = (self.subscribe(), chain.create_rng("audit"));
        loop {
            drop(receiver.wait_for(AssuranceSet::has_quorum).await);
            // A bare quorum would be its own sample, while a full set of 1,023 needs 34.
            let completion = receiver.wait_for(AssuranceSet::is_complete);
            drop(timeout(chain.timing.backup_delay, completion).await);
            let Some(sample_len) = self.borrow().get_sample_len() else { continue };
            let unverified = self.borrow().list_unverified();
            let sample = unverified.choose_multiple(&mut rng, sample_len).copied().collect();
            if self.verify(chain, guarantee, sample).await {
                return self.assurances.send_modify(|set| set.is_audited = true);
            }
            let unverified = self.borrow().list_unverified();
            self.verify(chain, guarantee, unverified).await;
        }
    }

    /// Returns whether a few random assurances from the co-guarantors are all valid.
    pub async fn verify_forwarded_sample(
        &self,
        chain: &Arc<Chain>,
        guarantee: &VerifiedGuarantee,
    ) -> bool {
        let mut forwarded = self.borrow().list_unverified();
        forwarded.retain(|&(_, provenance)| provenance != Provenance::Collected);
        let mut rng = chain.create_rng("forwarded sample");
        let sample = forwarded.choose_multiple(&mut rng, FORWARDED_SAMPLE_LEN).copied().collect();
        self.verify(chain, guarantee, sample).await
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
            self.verify(chain, guarantee, selected).await;
        }
    }

    /// Marks each of `entries` as verified or removes it. Returns whether all were valid.
    async fn verify(
        &self,
        chain: &Arc<Chain>,
        guarantee: &VerifiedGuarantee,
        entries: Vec<(Assurance, Provenance)>,
    ) -> bool {
        if entries.is_empty() {
            return true;
        }
        let epoch = chain.parameters().get_epoch_index(guarantee.slot());
        let assurances: Vec<_> = entries.iter().map(|&(assurance, _)| assurance).collect();
        let (chain, guarantee) = (chain.clone(), guarantee.clone());
        // Waking helper threads costs more CPU time than a batch takes.
        let verify = move || {
            run_with_threads(1, || Assurance::verify_all(&*chain, &guarantee, epoch, &assurances))
        };
        let validity = run_blocking(Pool::Short, verify).await;
        self.assurances.send_modify(|set| {
            for ((assurance, provenance), &is_valid) in entries.into_iter().zip(&validity) {
                set.resolve(assurance, provenance, is_valid);
            }
        });
        !validity.contains(&false)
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
    /// Whether [`Collector::audit`] has found a valid quorum.
    is_audited: bool,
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
            is_audited: false,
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

    pub fn is_complete(&self) -> bool {
        self.len == self.provenances.len()
    }

    /// Returns whether the set has an audited quorum, in which no waiter can still find a fault.
    pub fn is_settled(&self) -> bool {
        self.is_audited && self.has_quorum() && self.waiter_count == 0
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
        if self.is_complete() {
            self.completion_instant.get_or_insert_with(Instant::now);
        }
    }

    pub fn list(&self) -> impl Iterator<Item = (Assurance, Provenance)> {
        ((0..).zip(&self.signatures).zip(&self.provenances)).filter_map(
            |((validator, &signature), &provenance)| {
                Some((Assurance { validator, signature }, provenance?))
            },
        )
    }

    fn list_unverified(&self) -> Vec<(Assurance, Provenance)> {
        self.list().filter(|&(_, provenance)| provenance != Provenance::Verified).collect()
    }

    /// Returns how many random unverified assurances must be valid to show that a quorum is, or
    /// `None` if the set has no quorum.
    fn get_sample_len(&self) -> Option<usize> {
        let deficit = self.quorum.saturating_sub(self.verified_count);
        let unverified_count = self.len - self.verified_count;
        // Without a valid quorum, at most `deficit - 1` of the unverified assurances are valid.
        let mut error = 1.0;
        let is_conclusive = |&index: &usize| {
            error *= (deficit - 1 - index) as f64 / (unverified_count - index) as f64;
            error <= MAX_SAMPLE_ERROR
        };
        self.has_quorum().then(|| (0..deficit).find(is_conclusive).map_or(0, |index| index + 1))
    }

    /// Returns the `count` most trusted assurances in index order, with their provenance.
    fn select(&self, count: usize) -> Vec<(Assurance, Provenance)> {
        let mut selected: Vec<_> = self.list().collect();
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
    fn sample_shrinks_with_the_margin_over_the_quorum() {
        let get_sample_len = |len, provenance| {
            let mut set = AssuranceSet::new(1_023, 683);
            (0..len).for_each(|validator| set.insert(build_assurance(validator, 1), provenance));
            set.get_sample_len()
        };
        let sample_lens = [682, 683, 1_023].map(|len| get_sample_len(len, Provenance::Collected));
        assert_eq!(sample_lens, [None, Some(683), Some(34)]);
        assert_eq!(get_sample_len(683, Provenance::Verified), Some(0));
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
