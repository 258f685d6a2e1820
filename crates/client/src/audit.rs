//! Audits: repeating what a package's guarantors had to check and compute.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    SegmentTreeRoot, VerifiedBundle, VerifiedGuarantee, WorkPackageHash, messages::GuaranteeKey,
};
use coreguard_recovery::{Error::TooFewRoots, Source};
use coreguard_refine::{Refiner, ReportError, refine_bundle};
use futures::{
    FutureExt,
    future::{BoxFuture, try_join_all},
};
use tokio::time::sleep;

use crate::{Client, Error, local_report::run_cancellable};

/// The most audits of disputed parents that one audit starts, at all depths together. Guarantors
/// can dispute a chain of any length, and each level holds its bundle and a stack frame.
const MAX_PARENT_AUDIT_COUNT: usize = 8;
/// The first lookup of a dependency may fail in an outage that ends before it is detected.
const LOOKUP_ATTEMPT_COUNT: usize = 2;
/// The lookup of an unknown key ends sooner.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(3);

/// The result of an audit that found no fault.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The bundle, as rebuilt from shards.
    pub bundle: VerifiedBundle,
    /// The imported roots, imported packages and prerequisites that could not be verified. The audit
    /// is complete only if there are none. Each may never have been certified or guaranteed, or
    /// has expired and too few validators know its root, or is disputed with a mapped segments root that no audit confirms.
    pub unverified_dependencies: Vec<GuaranteeKey>,
}

/// What the validators know of a package or root that another package depends on.
struct Dependency {
    key: GuaranteeKey,
    /// Its retained, authentic guarantees.
    guarantees: Vec<VerifiedGuarantee>,
    /// Its root, if that was confirmed before the lookup ended.
    expired_root: Option<SegmentTreeRoot>,
}

impl Audit {
    /// Returns an imported package whose segments root rests on the guarantors' word alone. If there
    /// is none, the report is correct: other imports are proven against roots in the package.
    pub fn find_unverified_mapping(&self) -> Option<WorkPackageHash> {
        self.unverified_dependencies.iter().find_map(|key| match key {
            GuaranteeKey::Package(hash) => self.bundle.mappings().get(hash).map(|_| *hash),
            _ => None,
        })
    }
}

impl Client {
    /// Rebuilds the bundle from shards, checks its authorization and its dependencies, reruns
    /// refine and compares the report.
    pub async fn audit(
        &self,
        guarantee: &VerifiedGuarantee,
        refiner: Arc<dyn Refiner>,
    ) -> Result<Audit, Error> {
        self.audit_within_limit(guarantee, refiner, &mut 0).await
    }

    /// As [`Self::audit`], but waits for a dependency whose shards may still be in transfer. That
    /// ends when the slot after the one in which `guarantee` was signed is settled.
    pub async fn audit_until_settled(
        &self,
        guarantee: &VerifiedGuarantee,
        refiner: Arc<dyn Refiner>,
    ) -> Result<Audit, Error> {
        // A parent can have a later anchor than its child, and its guarantors' clocks can be ahead.
        let settled_slot = self.parameters().get_settled_slot(guarantee.slot().saturating_add(1));
        let mut checked_slot = self.get_current_slot();
        let mut audit = self.audit(guarantee, refiner.clone()).await?;
        while !audit.unverified_dependencies.is_empty() && checked_slot < settled_slot {
            sleep(self.parameters().slot_duration()).await;
            checked_slot = self.get_current_slot();
            audit.unverified_dependencies =
                self.audit_dependencies(&audit.bundle, &refiner, &mut 0).await?;
        }
        Ok(audit)
    }

    /// Returns whether an audit of `guarantee` with the built-in refiner may succeed after `error`.
    pub fn is_audit_retriable(&self, guarantee: &VerifiedGuarantee, error: &Error) -> bool {
        let is_unknown_program = matches!(error, Error::Report(ReportError::Refine(failure)) if failure.is_unknown_program());
        let is_lost =
            self.is_expired(guarantee) && (self.archive.is_none() || error.is_archive_fault());
        !is_unknown_program && !error.is_guarantor_fault() && !is_lost
    }

    async fn audit_within_limit(
        &self,
        guarantee: &VerifiedGuarantee,
        refiner: Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> Result<Audit, Error> {
        let bundle = self.fetch_bundle(guarantee, Source::Shards).await?;
        let (code, input, program) = (self.parameters().code(), bundle.clone(), refiner.clone());
        let compute_hash = run_cancellable(move |control| {
            refine_bundle(&*program, &input, control)
                .map(|refined| refined.encode(code).report.hash())
        });
        let computed = compute_hash.await.map_err(Error::Report)?;
        if computed != guarantee.report_hash() {
            return Err(Error::FalseReport { signed: guarantee.report_hash(), computed });
        }
        if self.archive.is_some() {
            // A read of the archive fetches no schedule record.
            Box::pin(self.fetch_window_epochs(guarantee.anchor_slot())).await?;
        }
        if !self.recovery.is_authorized(bundle.package()) {
            return Err(Error::Unauthorized(guarantee.package_hash()));
        }
        let unverified_dependencies =
            self.audit_dependencies(&bundle, &refiner, parent_audit_count).await?;
        Ok(Audit { bundle, unverified_dependencies })
    }

    /// Returns the dependencies that cannot be verified. A report takes its mappings from its
    /// guarantors, so refine alone would reproduce a false one.
    async fn audit_dependencies(
        &self,
        bundle: &VerifiedBundle,
        refiner: &Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> Result<Vec<GuaranteeKey>, Error> {
        let get_mapped_root = |key| match key {
            GuaranteeKey::Package(hash) => bundle.mappings().get(&hash),
            _ => None,
        };
        // A lookup of an expired parent takes a second. A parent is usually a little older than its
        // child, so a follower that passes the start of retention must not wait for that either.
        let (package, parameters) = (bundle.package(), self.parameters());
        let window = parameters.get_signing_window(self.recovery.get_retention_slot());
        let is_old = package.anchor_slot() < parameters.get_oldest_retained_anchor(window.end);
        let (mut keys, mut archive_error) = (Vec::new(), None);
        for key in package.list_dependencies() {
            let mut is_verified = self.parent_cache.has_root(key);
            if !is_verified && is_old && self.archive.is_some() && archive_error.is_none() {
                match self.find_archived_root(key).boxed().await {
                    Ok(None) => {}
                    Ok(Some(root)) => {
                        is_verified = get_mapped_root(key).is_none_or(|each| *each == root)
                    }
                    Err(error) => archive_error = Some(error),
                }
            }
            keys.extend((!is_verified).then_some(key));
        }
        let dependencies = self.find_dependencies(&keys, is_old).await?;
        let missing = (dependencies.iter())
            .filter(|each| each.guarantees.is_empty() && each.expired_root.is_none());
        let missing_keys = Vec::from_iter(missing.map(|each| each.key));
        let (expired_roots, mut unverified) =
            (self.fetch_expired_roots(&missing_keys).await?, Vec::new());
        for Dependency { key, guarantees, expired_root } in dependencies {
            let mapped_root = get_mapped_root(key);
            let is_verified = match (expired_root.as_ref().or(expired_roots.get(&key)), mapped_root)
            {
                (Some(expired_root), _) => mapped_root.is_none_or(|root| root == expired_root),
                (None, Some(root)) => {
                    self.is_root_confirmed(root, &guarantees, refiner, parent_audit_count).await?
                }
                // Absence proves no fault: guarantors accept a parent that may never be certified.
                (None, None) => !guarantees.is_empty(),
            };
            unverified.extend((!is_verified).then_some(key));
        }
        // The archive may verify the rest once its store answers.
        archive_error.filter(|_| !unverified.is_empty()).map_or(Ok(unverified), Err)
    }

    /// See [`coreguard_recovery::Recovery::fetch_expired_roots`].
    async fn fetch_expired_roots(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        if keys.is_empty() {
            return Ok(BTreeMap::new());
        }
        let epoch = self.fetch_confirmed_epoch().await?;
        self.recovery.fetch_expired_roots(&epoch, keys).await.map_err(|error| match error {
            TooFewRoots { actual, quorum } => Error::TooFewAnswers { quorum, actual },
            error => error.into(),
        })
    }

    async fn find_dependencies(
        &self,
        keys: &[GuaranteeKey],
        is_old: bool,
    ) -> Result<Vec<Dependency>, Error> {
        // A lookup fails as a whole if one of its packages is unreadable, so each hash has its own.
        let is_root = |key: &GuaranteeKey| matches!(key, GuaranteeKey::SegmentsRoot(_));
        let batches = keys.chunk_by(|left, right| is_root(left) && is_root(right));
        let lookups = batches.map(|batch| Box::pin(self.look_up_unless_expired(batch, is_old)));
        let mut found =
            Vec::from_iter(try_join_all(Vec::from_iter(lookups)).await?.into_iter().flatten());
        // Any group can sign a report for a slot that has expired.
        for dependency in &mut found {
            dependency.guarantees.retain(|guarantee| !self.is_expired(guarantee));
        }
        Ok(found)
    }

    /// As [`Self::look_up_dependencies`], but it ends once all `keys` have a confirmed expired root, for
    /// which it asks at once if `is_old`. A signer can prolong the lookup of a package whose shards are
    /// deleted until its timeout.
    async fn look_up_unless_expired(
        &self,
        keys: &[GuaranteeKey],
        is_old: bool,
    ) -> Result<Vec<Dependency>, Error> {
        let wait_for_expired_roots = async {
            if !is_old {
                sleep(EXPIRY_CHECK_INTERVAL).await;
            }
            loop {
                match self.fetch_expired_roots(keys).await {
                    Ok(roots) if keys.iter().all(|key| roots.contains_key(key)) => break roots,
                    _ => sleep(EXPIRY_CHECK_INTERVAL).await,
                }
            }
        };
        let (found, roots) = tokio::select! {
            biased;
            result = self.look_up_dependencies(keys).boxed() => (result?, BTreeMap::new()),
            roots = wait_for_expired_roots => (vec![Vec::new(); keys.len()], roots),
        };
        Ok(Vec::from_iter(keys.iter().zip(found).map(|(&key, guarantees)| Dependency {
            key,
            guarantees,
            expired_root: roots.get(&key).copied(),
        })))
    }

    /// As [`Self::look_up_keys`], but finds nothing if only these keys fail, which can last as long
    /// as an uncertified package is stored. An outage is an error, so that the caller retries.
    async fn look_up_dependencies(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<Vec<Vec<VerifiedGuarantee>>, Error> {
        // Guarantors accept a parent that only its signers hold.
        let find = || self.recovery.find_uncertified_guarantees(keys, TrafficClass::Reads).boxed();
        for _ in 0..LOOKUP_ATTEMPT_COUNT {
            match self.look_up_with(find).await {
                Err(error) if !error.is_busy() => tracing::debug!(%error, "a lookup failed"),
                result => return result,
            }
            self.look_up_keys(&[GuaranteeKey::Report(Default::default())]).await?;
        }
        Ok(vec![Vec::new(); keys.len()])
    }

    /// Returns whether all `guarantees` of one package have `root`, or one that has it is correct.
    /// A mapping to a false one proves no fault, since the dispute may have arisen afterwards. Nor
    /// does a false report that contradicts it, since the correct one may be uncertified.
    async fn is_root_confirmed(
        &self,
        root: &SegmentTreeRoot,
        guarantees: &[VerifiedGuarantee],
        refiner: &Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> Result<bool, Error> {
        let (matching, contradicting): (Vec<_>, Vec<_>) =
            guarantees.iter().partition(|guarantee| guarantee.segments_root() == *root);
        if contradicting.is_empty() {
            return Ok(!matching.is_empty());
        }
        for candidate in if matching.is_empty() { contradicting } else { matching } {
            if *parent_audit_count == MAX_PARENT_AUDIT_COUNT {
                break;
            }
            *parent_audit_count += 1;
            let audit = self.start_audit(candidate, refiner.clone(), parent_audit_count).await;
            if audit.is_ok_and(|audit| audit.find_unverified_mapping().is_none()) {
                return match candidate.segments_root() == *root {
                    true => Ok(true),
                    false => Err(Error::FalseMapping(candidate.package_hash())),
                };
            }
        }
        Ok(false)
    }

    /// Erases the type of [`Self::audit_within_limit`], which calls itself for a disputed import.
    fn start_audit<'a>(
        &'a self,
        guarantee: &'a VerifiedGuarantee,
        refiner: Arc<dyn Refiner>,
        parent_audit_count: &'a mut usize,
    ) -> BoxFuture<'a, Result<Audit, Error>> {
        Box::pin(self.audit_within_limit(guarantee, refiner, parent_audit_count))
    }
}
