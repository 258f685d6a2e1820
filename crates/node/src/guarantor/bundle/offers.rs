//! The guarantees of parents that a builder sends with its package (CE 252).
//!
//! A segments root verifies its own data, so its guarantee replaces the lookup. Another report may claim
//! the same package hash, so a hash is still looked up, and its guarantee only starts the fetch sooner.
//!
//! A stored guarantee of such a hash starts the fetch in the same way.
//!
//! Anyone can offer a guarantee, so none causes a final refusal, and a job that follows a failed one
//! takes none.

use std::{mem::take, pin::pin};

use coreguard_protocol::{
    ProvenSegment, Reason, VerifiedGuarantee,
    messages::{GuaranteeKey, MAX_OFFERED_PARENTS},
};
use coreguard_recovery::{LocalSource, SegmentSelection};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::{Either, join_all, select};

use super::{BundleTransfer, resolution::ResolvedImports};
use crate::guarantor::handle::Job;

/// Bounds the memory of the segments that are fetched before the job has a buffer for them.
const MAX_PREFETCHED_IMPORTS: usize = 256;

impl BundleTransfer {
    /// Resolves the imports of `job`. It also returns the segments that it has fetched meanwhile.
    pub(super) async fn resolve_with_offers(
        &self,
        job: &Job,
    ) -> Result<(ResolvedImports, Vec<ProvenSegment>), Reason> {
        let (mut by_root, mut by_hash) = (Vec::new(), Vec::new());
        for (key, selection) in self.take_offers(job) {
            match key {
                GuaranteeKey::SegmentsRoot(_) => by_root.extend(selection.guarantees),
                _ if job.package.import_count() < MAX_PREFETCHED_IMPORTS => by_hash.push(selection),
                _ => {}
            }
        }
        let offer_count = by_hash.len();
        by_hash.extend(self.select_stored_parents(job, &by_hash).await);
        let resolution = pin!(ResolvedImports::resolve(self, job, by_root));
        let prefetch = Box::pin(self.prefetch_segments(&by_hash, &by_hash[..offer_count]));
        let (resolved, prefetch) = match select(resolution, prefetch).await {
            Either::Left((resolved, prefetch)) => (resolved?, Either::Left(prefetch)),
            Either::Right((segments, resolution)) => {
                (resolution.await?, Either::Right(async { segments }))
            }
        };
        let is_confirmed = by_hash.iter().all(|offer| resolved.has_guarantee(&offer.guarantees[0]));
        Ok((resolved, if is_confirmed { prefetch.await } else { Vec::new() }))
    }

    /// Returns the valid offers whose exports this guarantor lacks, each with the imports that name it.
    fn take_offers(&self, job: &Job) -> Vec<(GuaranteeKey, SegmentSelection)> {
        let (parameters, mut offers) = (self.chain.parameters(), Vec::new());
        let offered = take(&mut *job.assembly.offered_parents.lock());
        for guarantee in offered.into_iter().take(MAX_OFFERED_PARENTS).filter(|_| !job.is_retry) {
            let spec = guarantee.report.package_spec.clone();
            if self.custody.cache.get_exports(&spec.exports_root).is_some() {
                continue;
            }
            // A guarantee that its group could no longer push here may never have been stored.
            let is_current = |guarantee: &VerifiedGuarantee| {
                self.is_retained(guarantee)
                    && self.chain.get_current_slot() < guarantee.get_distribution_end(parameters)
            };
            let verified = VerifiedGuarantee::verify(&*self.chain, guarantee);
            let Some(guarantee) = verified.ok().filter(is_current) else { continue };
            for key in
                [GuaranteeKey::SegmentsRoot(spec.exports_root), GuaranteeKey::Package(spec.hash)]
            {
                offers.extend(select_imports(job, key, &guarantee).map(|each| (key, each)));
            }
        }
        offers
    }

    /// Returns the imports by each package hash that has one stored guarantee, unless it is among
    /// `offers` or this guarantor has its exports.
    async fn select_stored_parents(
        &self,
        job: &Job,
        offers: &[SegmentSelection],
    ) -> Vec<SegmentSelection> {
        let mut keys = job.package.list_dependencies();
        keys.retain(|&key| {
            matches!(key, GuaranteeKey::Package(hash) if self.custody.cache.get_package(hash).is_none())
                && !offers.iter().any(|offer| key.is_match(&offer.guarantees[0]))
        });
        if keys.is_empty() || job.is_retry || job.package.import_count() >= MAX_PREFETCHED_IMPORTS {
            return Vec::new();
        }
        let custody = self.custody.clone();
        let find_all =
            move || Vec::from_iter(keys.into_iter().map(|key| (key, custody.find_guarantees(key))));
        let select_sole = |(key, guarantees): (_, Vec<_>)| match &guarantees[..] {
            [sole] if self.is_retained(sole) => select_imports(job, key, sole),
            _ => None,
        };
        run_blocking(Pool::Short, find_all).await.into_iter().filter_map(select_sole).collect()
    }

    /// It also fetches the packages of `offers`, which the lookup of a hash needs next.
    async fn prefetch_segments(
        &self,
        selections: &[SegmentSelection],
        offers: &[SegmentSelection],
    ) -> Vec<ProvenSegment> {
        let (recovery, options) = (&self.recovery, self.get_fetch_options());
        let fetch_package = |offer: &SegmentSelection| {
            let guarantee = offer.guarantees[0].clone();
            async move { recovery.fetch_package_header(&guarantee, options).await }
        };
        let packages = join_all(offers.iter().map(fetch_package));
        let (_, segments) =
            tokio::join!(biased; packages, recovery.fetch_segments(selections, options));
        segments.unwrap_or_default().concat()
    }
}

/// Returns the imports of `job` that name `key`, if there are any and `guarantee` exports them all.
fn select_imports(
    job: &Job,
    key: GuaranteeKey,
    guarantee: &VerifiedGuarantee,
) -> Option<SegmentSelection> {
    let imports = job.package.contents().import_specs().filter(|import| key == import.root.into());
    let indices = Vec::from_iter(imports.map(|import| import.index));
    (*indices.iter().max()? < guarantee.export_count())
        .then(|| SegmentSelection { guarantees: vec![guarantee.clone()], indices })
}
