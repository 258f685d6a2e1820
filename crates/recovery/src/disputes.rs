//! Decides between several reports of one package, which only refine can tell apart.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Package, SegmentTreeRoot, VerifiedBundle, VerifiedGuarantee, WorkPackageHash, WorkReportHash,
    messages::GuaranteeKey,
};
use coreguard_refine::{BuilderAuthorizer, Refiner, compute_report};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::timeout;

use crate::{
    Error, FetchOptions, Recovery, Source, conflicts::race_candidates, guarantees::CONFLICT_TIMEOUT,
};

/// The reports of earlier ancestors than its parents that are refined for a candidate, unless they are
/// disputed too. A rollup's chain is as long as retention, and would take the whole timeout.
const MAX_ANCESTOR_COUNT: usize = 8;
const MAX_VERDICT_COUNT: usize = 1_024;
const FETCH_OPTIONS: FetchOptions =
    FetchOptions { source: Source::Any, class: TrafficClass::Reads, timeout: CONFLICT_TIMEOUT };

/// Whether refine reproduced each of the latest disputed reports. Its lock admits one fetch and refine
/// at a time, since no quota covers that work.
pub(crate) type Verdicts = Arc<tokio::sync::Mutex<VecDeque<(WorkReportHash, bool)>>>;

impl Recovery {
    /// Returns the correct one of `guarantees`, which a lookup has found for one package hash.
    ///
    /// Refine must reproduce it, and either refute all others or prove its mappings. The result is
    /// `None` if that is not so, or could not be checked.
    pub fn resolve_dispute<'a>(
        &'a self,
        guarantees: &'a [VerifiedGuarantee],
        refiner: &'a Arc<dyn Refiner>,
    ) -> BoxFuture<'a, Option<VerifiedGuarantee>> {
        let select = async move {
            let mut unrefuted = Vec::new();
            let has_equal_mappings = guarantees
                .windows(2)
                .all(|pair| pair[0].report().sr_lookup == pair[1].report().sr_lookup);
            let mut candidates = Vec::from_iter(guarantees);
            if !has_equal_mappings {
                self.sort_by_mappings(&mut candidates).boxed().await;
            }
            let mut proofs = BTreeMap::new();
            for guarantee in candidates {
                let verdict = self.check_reproduced(guarantee, guarantees, refiner).await;
                if verdict == Some(true)
                    && (has_equal_mappings
                        || self.prove_mappings(guarantee, refiner, &mut proofs).await)
                {
                    return Some(guarantee);
                }
                unrefuted.extend((verdict != Some(false)).then_some((guarantee, verdict)));
            }
            match unrefuted[..] {
                [(guarantee, Some(true))] => Some(guarantee),
                _ => None,
            }
        };
        async move { timeout(4 * CONFLICT_TIMEOUT, select).await.ok()?.cloned() }.boxed()
    }

    /// Puts those `candidates` first whose mappings agree with the package and its parents' reports.
    /// Each of the others may cost a failed fetch.
    async fn sort_by_mappings(&self, candidates: &mut [&VerifiedGuarantee]) {
        let fetch = |guarantee| {
            async move { self.fetch_package_header(&guarantee, FETCH_OPTIONS).await }.boxed()
        };
        let guarantees = Vec::from_iter(candidates.iter().copied().cloned());
        let Ok(package) = race_candidates(guarantees, fetch).await else { return };
        let mut keys = BTreeSet::from_iter(
            package.contents().import_specs().map(|import| GuaranteeKey::from(import.root)),
        );
        keys.retain(|key| matches!(key, GuaranteeKey::Package(_)));
        let keys = Vec::from_iter(keys);
        let parents =
            self.find_guarantees(&keys, TrafficClass::Reads).await.unwrap_or_default().concat();
        let known =
            Vec::from_iter(parents.iter().map(|each| (each.package_hash(), each.segments_root())));
        candidates.sort_by_key(|candidate| {
            let mappings = &candidate.report().sr_lookup;
            mappings.len() != keys.len() || !mappings.iter().all(|mapping| known.contains(mapping))
        });
    }

    /// Returns whether the schedule lists the builder and the programs of `package`. A guarantee's slot
    /// is not signed, so the roster of any slot in the signing window counts.
    pub fn is_authorized(&self, package: &Package) -> bool {
        let contents = package.contents();
        let window = self.parameters().get_signing_window(package.anchor_slot());
        let mut epochs = window.filter_map(|slot| self.inner.chain.get_epoch_at(slot));
        BuilderAuthorizer::parse(contents).is_ok_and(|authorizer| {
            epochs.any(|epoch| authorizer.check_roster(epoch.roster(), contents).is_ok())
        })
    }

    /// Returns whether refine reproduces every mapped root of `guarantee`, and theirs in turn, since the
    /// correct report of an ancestor may never have been certified. An ancestor that has expired is
    /// proven by having only one root, as in an audit. One beyond `MAX_ANCESTOR_COUNT` stays unproven.
    fn prove_mappings<'a>(
        &'a self,
        guarantee: &'a VerifiedGuarantee,
        refiner: &'a Arc<dyn Refiner>,
        proofs: &'a mut BTreeMap<(WorkPackageHash, SegmentTreeRoot), bool>,
    ) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            // Each entry has a mapping, and the reproduced reports that may still prove it.
            let mut stack = vec![(None, vec![guarantee.clone()])];
            // Candidates share what is proven. A failure may be due to an outage.
            proofs.retain(|_, is_proven| *is_proven);
            let mut remaining_count = MAX_ANCESTOR_COUNT;
            while let Some((mapping, reports)) = stack.last_mut() {
                let Some(report) = reports.last() else {
                    stack.pop();
                    continue;
                };
                let unproven = (report.report().sr_lookup.iter().copied())
                    .find(|each| proofs.get(each) != Some(&true));
                let Some((hash, root)) = unproven else {
                    let Some(mapping) = *mapping else { return true };
                    proofs.insert(mapping, true);
                    stack.pop();
                    continue;
                };
                if proofs.insert((hash, root), false).is_some() {
                    reports.pop();
                    continue;
                }
                let keys = [GuaranteeKey::Package(hash)];
                let found = self.find_guarantees(&keys, TrafficClass::Reads).await;
                let (parents, mut reproduced) = (found.unwrap_or_default().concat(), Vec::new());
                let is_disputed = parents.iter().any(|parent| parent.segments_root() != root);
                if parents.iter().all(|parent| self.may_be_expired(parent))
                    && self.fetch_expired_root(hash).await == Some(root)
                {
                    proofs.insert((hash, root), true);
                    continue;
                }
                if stack.len() > 1 && remaining_count == 0 && !is_disputed {
                    continue;
                }
                remaining_count = remaining_count.saturating_sub(usize::from(stack.len() > 1));
                for parent in parents.iter().filter(|parent| parent.segments_root() == root) {
                    if self.check_reproduced(parent, &parents, refiner).await == Some(true) {
                        reproduced.push(parent.clone());
                    }
                }
                stack.push((Some((hash, root)), reproduced));
            }
            false
        })
    }

    /// Returns the only root of the expired package with `hash`, if the validators confirm one.
    async fn fetch_expired_root(&self, hash: WorkPackageHash) -> Option<SegmentTreeRoot> {
        let (epoch, key) = (self.get_latest_epoch().ok()?, GuaranteeKey::Package(hash));
        self.fetch_expired_roots(&epoch, &[key]).boxed().await.ok()?.remove(&key)
    }

    /// Returns whether refine gives the report of `guarantee` under its own mappings, or `None` if
    /// that is unknown. One refine decides all of `candidates` that have those mappings.
    async fn check_reproduced(
        &self,
        guarantee: &VerifiedGuarantee,
        candidates: &[VerifiedGuarantee],
        refiner: &Arc<dyn Refiner>,
    ) -> Option<bool> {
        let mut verdicts = self.inner.verdicts.clone().lock_owned().await;
        let report_hash = guarantee.report_hash();
        if let Some(&(_, verdict)) = verdicts.iter().find(|(hash, _)| *hash == report_hash) {
            return Some(verdict);
        }
        let mut group = candidates.to_vec();
        group.retain(|other| other.report().sr_lookup == guarantee.report().sr_lookup);
        let fetch = |other| self.fetch_valid_bundle(other).boxed();
        let bundle = match race_candidates(group.clone(), fetch).await {
            Ok(bundle) if self.is_authorized(bundle.package()) => Some(bundle),
            Err(Error::InvalidEncoding { .. }) => None,
            Ok(_) | Err(_) => return None,
        };
        let (refiner, code) = (refiner.clone(), self.parameters().code());
        // The job owns the lock, so a cancelled caller neither frees it nor loses the result.
        run_blocking(Pool::Long, move || {
            let computed = bundle.map(|bundle| compute_report(&*refiner, code, &bundle));
            let correct_hash = computed.transpose().ok()?.map(|computed| computed.report.hash());
            for hash in group.iter().map(VerifiedGuarantee::report_hash) {
                verdicts.push_front((hash, correct_hash == Some(hash)));
            }
            verdicts.truncate(MAX_VERDICT_COUNT);
            Some(correct_hash == Some(report_hash))
        })
        .await
    }

    /// Fails with [`Error::InvalidEncoding`] if the shards encode anything but a valid bundle of the
    /// report's package and mappings.
    async fn fetch_valid_bundle(
        &self,
        guarantee: VerifiedGuarantee,
    ) -> Result<VerifiedBundle, Error> {
        let encoded = self.fetch_bundle(&guarantee, FETCH_OPTIONS).await?;
        let package_hash = guarantee.package_hash();
        let verify = move || {
            let package = Package::decode_from_bundle(&encoded).ok();
            let package = package.filter(|package| package.hash() == package_hash)?;
            VerifiedBundle::verify(package, guarantee.report().sr_lookup.clone(), encoded).ok()
        };
        run_blocking(Pool::Long, verify)
            .await
            .ok_or(Error::InvalidEncoding { package: package_hash })
    }
}
