//! Finds the packages that a job imports from or requires, also while they are in flight.
//!
//! A rollup sends a block before its parent is guaranteed, and usually to the same group. The child
//! then runs on this guarantor's own exports of the parent, so that a chain advances at the rate of
//! refine and not of round trips. It is signed only once the parent has a guarantee of those exports.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Mappings, Reason, VerifiedGuarantee, messages::GuaranteeKey};
use coreguard_runtime::Backoff;
use tokio::time::{Instant, timeout};

use super::BundleTransfer;
use crate::{
    ImportPath,
    guarantor::{handle::Job, job::JobState},
};

/// What a guarantor knows about one import key or prerequisite.
pub enum Parent {
    /// At least one guarantee that is inside retention.
    Guaranteed(Vec<VerifiedGuarantee>),
    /// Its own exports, which [`BundleTransfer::verify_parents`] must match to a guarantee.
    Refined(Exports),
}

type Parents = BTreeMap<GuaranteeKey, Parent>;

impl BundleTransfer {
    /// Returns the parent of each dependency of `job`. Each of `offered` is that of one of its roots.
    pub(super) async fn find_parents(
        &self,
        job: &Job,
        offered: Vec<VerifiedGuarantee>,
    ) -> Result<Parents, Reason> {
        let search_count = &job.assembly.parent_search_count;
        search_count.fetch_add(1, Relaxed);
        let _guard = scopeguard::guard((), |()| _ = search_count.fetch_sub(1, Relaxed));
        let get_exports = |parent: &Job| {
            let root = parent.read(JobState::get_usable_root)?;
            let exports = self.custody.cache.get_exports(&root)?;
            (self.import_path == ImportPath::Any).then_some(Parent::Refined(exports))
        };
        let mut keys = job.package.list_dependencies();
        let to_parent = |guarantee: VerifiedGuarantee| {
            (
                GuaranteeKey::SegmentsRoot(guarantee.segments_root()),
                Parent::Guaranteed(vec![guarantee]),
            )
        };
        let mut parents = Parents::from_iter(offered.into_iter().map(to_parent));
        keys.retain(|key| !parents.contains_key(key));
        parents.append(&mut self.search_parents(job, keys, get_exports).await?);
        let refined = parents.iter().filter(|(_, parent)| matches!(parent, Parent::Refined(_)));
        job.assembly.unverified_parents.lock().extend(refined.map(|(key, _)| key));
        Ok(parents)
    }

    /// Waits until each parent that `job` took from an own refine has a guarantee that agrees with
    /// `mappings`.
    pub(in crate::guarantor) async fn verify_parents(
        &self,
        job: &Job,
        mappings: &Mappings,
    ) -> Result<(), Reason> {
        let get_guarantee = |parent: &Job| {
            let guarantee =
                parent.read(|state| state.get_usable_root().and(state.guarantee().cloned()))?;
            self.is_retained(&guarantee).then(|| Parent::Guaranteed(vec![guarantee]))
        };
        let keys = Vec::from_iter(job.assembly.unverified_parents.lock().iter().copied());
        for (key, parent) in self.search_parents(job, keys, get_guarantee).await? {
            if let (GuaranteeKey::Package(hash), Parent::Guaranteed(guarantees)) = (key, parent)
                && mappings.get(&hash).is_some_and(|&root| root != guarantees[0].segments_root())
            {
                return Err(Reason::BadMappings);
            }
        }
        Ok(())
    }

    /// Takes each of `keys`, which are in ascending order, from `select` of a job that has the key,
    /// or else from a lookup, whichever comes first.
    async fn search_parents(
        &self,
        job: &Job,
        mut keys: Vec<GuaranteeKey>,
        select: impl Fn(&Job) -> Option<Parent>,
    ) -> Result<Parents, Reason> {
        let mut parents = Parents::new();
        while !keys.is_empty() {
            let search = Search { transfer: self, child: job, keys: &keys };
            let select_local = |jobs: &[Arc<Job>]| {
                let matches = jobs.iter().flat_map(|parent| {
                    search.list_keys(parent).filter_map(|key| Some((key, select(parent)?)))
                });
                Some(Parents::from_iter(matches)).filter(|found| !found.is_empty())
            };
            parents.append(&mut tokio::select! {
                biased;
                found = self.jobs.wait_for(|other| search.is_related(other), select_local) => found,
                found = search.look_up() => found?,
            });
            keys.retain(|key| !parents.contains_key(key));
        }
        Ok(parents)
    }

    /// Returns, for each key, at least one guarantee that is inside retention.
    async fn find_retained_guarantees(&self, keys: &[GuaranteeKey]) -> Result<Parents, Reason> {
        let found = self.recovery.find_guarantees(keys, TrafficClass::Critical).await;
        let mut found = found.map_err(|_| Reason::NotSynced)?;
        for (key, guarantees) in keys.iter().zip(&mut found) {
            if matches!(key, GuaranteeKey::Package(_)) && guarantees.len() > 1 {
                let correct = self.recovery.resolve_dispute(guarantees, &self.refiner).await;
                *guarantees = vec![correct.ok_or(Reason::Disputed)?];
            }
        }
        let to_parent = |(&key, mut guarantees): (_, Vec<_>)| {
            if guarantees.is_empty() {
                return Err(Reason::UnknownRoot);
            }
            guarantees.retain(|guarantee| self.is_retained(guarantee));
            match guarantees.is_empty() {
                true => Err(Reason::Expired),
                false => Ok((key, Parent::Guaranteed(guarantees))),
            }
        };
        keys.iter().zip(found).map(to_parent).collect()
    }

    pub(super) fn is_retained(&self, guarantee: &VerifiedGuarantee) -> bool {
        guarantee.anchor_slot() >= self.chain.get_retained_start()
    }
}

/// The search for some dependencies of `child`.
struct Search<'a> {
    transfer: &'a BundleTransfer,
    child: &'a Job,
    /// In ascending order.
    keys: &'a [GuaranteeKey],
}

impl Search<'_> {
    /// Looks the keys up in the store and at peers. A key is unknown only once no job may supply it.
    async fn look_up(&self) -> Result<Parents, Reason> {
        let (jobs, timing) = (&self.transfer.jobs, &self.transfer.chain.timing);
        let backoff = Backoff::new(timing.parent_lookup_delay, timing.slot);
        let (mut retry_index, mut admission_end) = (0, None);
        loop {
            let is_in_flight = |other: &Job| self.is_parent_in_flight(other, admission_end);
            // No peer has a guarantee before the group does, unless the work was also sent elsewhere.
            let are_guaranteed = |jobs: &[Arc<Job>]| {
                let is_guaranteed = |job: &Arc<Job>| job.read(|state| state.guarantee().is_some());
                jobs.iter().all(is_guaranteed).then_some(())
            };
            let guarantees = jobs.wait_for(is_in_flight, are_guaranteed);
            let _ = timeout(backoff.get_full_delay(retry_index), guarantees).await;
            let result = self.transfer.find_retained_guarantees(self.keys).await;
            let end = *admission_end.get_or_insert(Instant::now());
            if !matches!(result, Err(Reason::UnknownRoot))
                || jobs.list_jobs(|other| self.is_parent_in_flight(other, Some(end))).is_empty()
            {
                return result;
            }
            retry_index += 1;
        }
    }

    /// Iterates over the keys that name `other`.
    fn list_keys(&self, other: &Job) -> impl Iterator<Item = GuaranteeKey> {
        let root = other.read(JobState::segments_root).map(GuaranteeKey::SegmentsRoot);
        let keys = root.into_iter().chain([GuaranteeKey::Package(other.package.hash())]);
        keys.filter(|key| self.keys.binary_search(key).is_ok())
    }

    /// Returns whether `other` has one of the keys, or may export one of the roots.
    fn is_related(&self, other: &Job) -> bool {
        other.package.hash() != self.child.package.hash()
            && (self.list_keys(other).next().is_some() || self.may_export_root(other))
    }

    /// A root is known only after refine, so any package of the same builder may have it.
    fn may_export_root(&self, other: &Job) -> bool {
        other.claim.account.1 == self.child.claim.account.1
            && other.read(JobState::segments_root).is_none()
            && self.keys.iter().any(|key| matches!(key, GuaranteeKey::SegmentsRoot(_)))
    }

    /// A job whose root is not known yet counts only if it was admitted by `admission_end`, so that a
    /// busy builder's invalid import is refused too. One that seeks its own parents must precede the
    /// child, or two could wait for each other.
    fn is_parent_in_flight(&self, other: &Job, admission_end: Option<Instant>) -> bool {
        let is_candidate = || {
            Some(other.admission_instant) <= admission_end
                && (other.admission_instant < self.child.admission_instant
                    || *other.assembly.is_resolved.borrow())
        };
        self.is_related(other)
            && other.read(|state| state.get_result().is_none() && !state.is_abandoned())
            && (self.list_keys(other).next().is_some() || is_candidate())
    }
}
