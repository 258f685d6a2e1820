//! Audits: repeating what a package's guarantors had to check and compute.

use std::sync::Arc;

use coreguard_protocol::{
    ChainView, Package, SegmentTreeRoot, VerifiedBundle, VerifiedGuarantee, WorkPackageHash,
    messages::GuaranteeKey,
};
use coreguard_recovery::Source;
use coreguard_refine::{BuilderAuthorizer, Refiner, ReportError, compute_report};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::BoxFuture;

use crate::{Client, Error};

/// The most audits of disputed parents that one audit starts, at all depths together. Guarantors
/// can dispute a chain of any length, and each level holds its bundle and a stack frame.
const MAX_PARENT_AUDIT_COUNT: usize = 8;

/// The result of an audit that found no fault.
#[derive(Clone, Debug)]
pub struct Audit {
    /// The bundle, as rebuilt from shards.
    pub bundle: VerifiedBundle,
    /// The imported roots, imported packages and prerequisites whose guarantee was not found. Each
    /// has either expired or was never guaranteed, and validators keep nothing that tells which.
    /// It also has each disputed package whose mapped segments root no audit confirms.
    pub unverified_dependencies: Vec<GuaranteeKey>,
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

    /// Returns whether an audit of `guarantee` with the built-in refiner may succeed after `error`.
    pub fn is_audit_retriable(&self, guarantee: &VerifiedGuarantee, error: &Error) -> bool {
        let is_unknown_program = matches!(error, Error::Report(ReportError::Refine(failure)) if failure.is_unknown_program());
        !is_unknown_program && !error.is_guarantor_fault() && !self.is_expired(guarantee)
    }

    async fn audit_within_limit(
        &self,
        guarantee: &VerifiedGuarantee,
        refiner: Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> Result<Audit, Error> {
        let bundle = self.fetch_bundle(guarantee, Source::Shards).await?;
        let (code, input, program) = (self.parameters().code(), bundle.clone(), refiner.clone());
        let compute_hash =
            move || compute_report(&*program, code, &input).map(|computed| computed.report.hash());
        let computed = run_blocking(Pool::Long, compute_hash).await.map_err(Error::Report)?;
        if computed != guarantee.report_hash() {
            return Err(Error::FalseReport { signed: guarantee.report_hash(), computed });
        }
        self.audit_authorization(bundle.package())?;
        let unverified_dependencies =
            self.audit_dependencies(&bundle, &refiner, parent_audit_count).await?;
        Ok(Audit { bundle, unverified_dependencies })
    }

    /// The guarantee's slot is not signed, so the roster of any slot in the signing window counts.
    fn audit_authorization(&self, package: &Package) -> Result<(), Error> {
        let contents = package.contents();
        let window = self.parameters().get_signing_window(package.anchor_slot());
        let mut epochs = window.filter_map(|slot| self.schedule.get_epoch_at(slot));
        let is_authorized = BuilderAuthorizer::parse(contents).is_ok_and(|authorizer| {
            epochs.any(|epoch| authorizer.check_roster(epoch.roster(), contents).is_ok())
        });
        if is_authorized { Ok(()) } else { Err(Error::Unauthorized(package.hash())) }
    }

    /// Returns the dependencies that cannot be verified. A report takes its mappings from its
    /// guarantors, so refine alone would reproduce a false one.
    async fn audit_dependencies(
        &self,
        bundle: &VerifiedBundle,
        refiner: &Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> Result<Vec<GuaranteeKey>, Error> {
        let keys = bundle.package().list_dependencies();
        let found = self.look_up_keys(&keys).await;

        // Guarantors accept only retained dependencies. The extra slot covers clock skew. A time
        // that is too early would blame them, so a lead of the local clock is not subtracted.
        let [oldest_accepted, oldest_retained] =
            [bundle.package().anchor_slot(), self.get_current_slot().saturating_add(1)]
                .map(|slot| self.parameters().get_oldest_retained_anchor(slot));
        let may_have_expired = oldest_accepted < oldest_retained;
        let found = match found {
            // Too few validators denied a key, and their denial would not be conclusive either.
            Err(_) if may_have_expired => return Ok(keys),
            found => found?,
        };
        let mut unverified = Vec::new();
        for (key, mut guarantees) in keys.into_iter().zip(found) {
            if let GuaranteeKey::Package(package_hash) = key
                && let Some(root) = bundle.mappings().get(&package_hash)
                && is_contradicted(root, &guarantees)
            {
                // Any group can sign a report that claims the hash, also after the real one expired.
                let options = self.prepare_read(&guarantees, Source::Any).await?;
                guarantees = match self
                    .recovery
                    .authenticate_reports(package_hash, guarantees, options)
                    .await
                {
                    Err(_) if may_have_expired => Vec::new(),
                    authentic => authentic?,
                };
                guarantees.retain(|guarantee| {
                    !guarantee.is_expired(self.parameters(), self.get_current_slot())
                });
                if is_contradicted(root, &guarantees) {
                    return Err(Error::FalseMapping(package_hash));
                }
            }
            if guarantees.is_empty() && !may_have_expired {
                return Err(Error::UnknownDependency(key));
            }
            let mapped_root = match key {
                GuaranteeKey::Package(package_hash) => bundle.mappings().get(&package_hash),
                _ => None,
            };
            let is_verified = match mapped_root {
                _ if guarantees.is_empty() => false,
                Some(root) => {
                    self.is_root_confirmed(root, &guarantees, refiner, parent_audit_count).await
                }
                None => true,
            };
            unverified.extend((!is_verified).then_some(key));
        }
        Ok(unverified)
    }

    /// Returns whether all `guarantees` of one package have `root`, or one that has it is correct.
    /// A mapping to a false one proves no fault, since the dispute may have arisen afterwards.
    async fn is_root_confirmed(
        &self,
        root: &SegmentTreeRoot,
        guarantees: &[VerifiedGuarantee],
        refiner: &Arc<dyn Refiner>,
        parent_audit_count: &mut usize,
    ) -> bool {
        let has_root = |guarantee: &&VerifiedGuarantee| guarantee.segments_root() == *root;
        let candidates = Vec::from_iter(guarantees.iter().filter(has_root));
        if candidates.len() == guarantees.len() {
            return true;
        }
        for candidate in candidates {
            if *parent_audit_count == MAX_PARENT_AUDIT_COUNT {
                break;
            }
            *parent_audit_count += 1;
            let audit = self.start_audit(candidate, refiner.clone(), parent_audit_count).await;
            if audit.is_ok_and(|audit| audit.find_unverified_mapping().is_none()) {
                return true;
            }
        }
        false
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

fn is_contradicted(root: &SegmentTreeRoot, guarantees: &[VerifiedGuarantee]) -> bool {
    !guarantees.is_empty() && guarantees.iter().all(|guarantee| guarantee.segments_root() != *root)
}
