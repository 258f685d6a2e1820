//! The builder's check of its guarantors: it computes the report itself while they do.

use std::{fmt, sync::Arc};

use coreguard_coding::Exports;
use coreguard_protocol::{Package, SegmentTreeRoot, VerifiedReceipt, WorkReport, hex::to_hex};
use coreguard_refine::{BuiltinRefiner, Refiner, can_refine};
use coreguard_runtime::{Pool, run_blocking};
use futures::FutureExt;
use tokio::time::sleep;

use super::{Cause, SubmitError, observer::Observer};
use crate::{Client, Error, SignedPackage, local_report::KnownExports};

/// How a submission checks the report in its receipt.
#[derive(Clone)]
pub enum ReportCheck {
    /// Fetches the imports and computes the report with this refiner. The default has the built-in
    /// programs. A package with a native program that the refiner lacks is not checked.
    Compute(Arc<dyn Refiner>),
    /// Takes the expected report from this function, which may block.
    Expect(Arc<dyn Fn(&SignedPackage) -> WorkReport + Send + Sync>),
    /// Trusts that one of the two signers is honest.
    Skip,
}

impl Default for ReportCheck {
    fn default() -> Self {
        Self::Compute(Arc::new(BuiltinRefiner))
    }
}

/// Proof that two guarantors signed a false report of the package, and had it certified.
#[derive(Debug, thiserror::Error)]
pub struct ReportMismatch {
    /// The false report with its signatures. An [audit](Client::audit) of it fails for anyone.
    pub receipt: VerifiedReceipt,
    /// Why the report is false.
    pub evidence: Evidence,
}

/// What contradicts a certified report.
#[derive(Debug)]
pub enum Evidence {
    /// The report that the builder computed or passed.
    ExpectedReport(Box<WorkReport>),
    /// The builder could not assemble the bundle, so it audited the certified one.
    FailedAudit(Error),
}

impl fmt::Display for ReportMismatch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let guarantee = self.receipt.guarantee();
        write!(
            formatter,
            "ReportMismatch: guarantors {:?} signed the false report {} of package {}: ",
            Vec::from_iter(guarantee.signers()),
            to_hex(&guarantee.report_hash()),
            to_hex(&guarantee.package_hash()),
        )?;
        match &self.evidence {
            Evidence::FailedAudit(error) => write!(formatter, "{error}"),
            Evidence::ExpectedReport(expected) => write!(
                formatter,
                "it differs from the expected report {} in {}",
                to_hex(&expected.hash()),
                list_differences(expected, guarantee.report()).join(", "),
            ),
        }
    }
}

fn list_differences(expected: &WorkReport, actual: &WorkReport) -> Vec<&'static str> {
    let (expected_spec, actual_spec) = (&expected.package_spec, &actual.package_spec);
    let fields = [
        ("package_hash", expected_spec.hash == actual_spec.hash),
        ("results", expected.results == actual.results),
        ("segments_root", expected_spec.exports_root == actual_spec.exports_root),
        ("erasure_root", expected_spec.erasure_root == actual_spec.erasure_root),
        ("bundle_len", expected_spec.len == actual_spec.len),
        ("imported_packages", expected.sr_lookup == actual.sr_lookup),
        ("auth_gas_used", expected.auth_gas_used == actual.auth_gas_used),
        ("auth_output", expected.auth_output == actual.auth_output),
    ];
    fields.into_iter().filter_map(|(name, is_equal)| (!is_equal).then_some(name)).collect()
}

impl Client {
    /// Runs `submission`, computes the report of `package` meanwhile, and compares it with that of
    /// the receipt. `T` is a receipt or an optional one.
    pub(super) async fn check_report_during<T: Clone + Into<Option<VerifiedReceipt>>>(
        &self,
        package: &SignedPackage,
        observer: &Observer<'_>,
        submission: impl Future<Output = Result<T, SubmitError>>,
    ) -> Result<T, SubmitError> {
        let computation = self.compute_expected(package, observer.report_check(), None).boxed();
        self.check_report_against(computation, observer, submission).await
    }

    /// As [`Self::check_report_during`], with the report from `computation`.
    pub(super) async fn check_report_against<T: Clone + Into<Option<VerifiedReceipt>>>(
        &self,
        mut computation: impl Future<Output = Expected> + Unpin,
        observer: &Observer<'_>,
        submission: impl Future<Output = Result<T, SubmitError>>,
    ) -> Result<T, SubmitError> {
        let mut submission = Box::pin(submission);
        let (output, expected) = tokio::select! {
            biased;
            result = &mut submission => (result?, None),
            expected = &mut computation => (submission.await?, Some(expected)),
        };
        let Some(receipt) = output.clone().into() else { return Ok(output) };
        observer.record_guarantee(receipt.guarantee().clone());
        observer
            .record_cause(Cause::UncheckedReport("the local computation has not finished".into()));
        let expected = match expected {
            Some(expected) => expected,
            None => computation.await,
        };
        let evidence = match expected {
            Expected::Any => None,
            Expected::Report(report, _) if *report == *receipt.guarantee().report() => None,
            Expected::Report(report, _) => Some(Evidence::ExpectedReport(report)),
            Expected::Audited(refiner) => {
                self.find_fault(&receipt, refiner, observer).boxed().await
            }
        };
        match evidence {
            None => Ok(output),
            Some(evidence) => Err(Box::new(ReportMismatch { receipt, evidence }).into()),
        }
    }

    pub(super) async fn compute_expected(
        &self,
        package: &SignedPackage,
        check: &ReportCheck,
        known: Option<KnownExports>,
    ) -> Expected {
        match check.clone() {
            ReportCheck::Skip => Expected::Any,
            ReportCheck::Expect(get_report) => {
                let package = package.clone();
                Expected::Report(
                    run_blocking(Pool::Long, move || get_report(&package).into()).await,
                    None,
                )
            }
            ReportCheck::Compute(refiner) if lacks_program(&*refiner, package) => {
                tracing::warn!(
                    "the report is not checked: the refiner of report_check lacks a program"
                );
                Expected::Any
            }
            ReportCheck::Compute(refiner) => {
                match self.compute_package(package, refiner.clone(), known).await {
                    Ok((report, exports)) => Expected::Report(report.into(), Some(exports)),
                    Err(error) => {
                        tracing::debug!(%error, "cannot compute the report before it is certified");
                        Expected::Audited(refiner)
                    }
                }
            }
        }
    }

    /// Audits `receipt` until that proves the report correct or false.
    async fn find_fault(
        &self,
        receipt: &VerifiedReceipt,
        refiner: Arc<dyn Refiner>,
        observer: &Observer<'_>,
    ) -> Option<Evidence> {
        loop {
            let cause = match self.audit(receipt.guarantee(), refiner.clone()).await {
                Ok(audit) => format!(
                    "imported package {} is unknown, expired or disputed, so the segments root \
                     that the report maps it to cannot be verified",
                    to_hex(&audit.find_unverified_mapping()?),
                ),
                Err(error) if error.is_guarantor_fault() => {
                    return Some(Evidence::FailedAudit(error));
                }
                Err(error) => error.to_string(),
            };
            observer.record_cause(Cause::UncheckedReport(cause));
            sleep(self.parameters().slot_duration()).await;
        }
    }
}

/// The reports that a submission accepts.
#[derive(Clone)]
pub(super) enum Expected {
    Any,
    /// This report, with its exports if the client has computed them.
    Report(Box<WorkReport>, Option<Exports>),
    /// One that passes an audit with every mapping verified. The certified bundle has the imports
    /// even after they have expired.
    Audited(Arc<dyn Refiner>),
}

impl Expected {
    pub fn get_segments_root(&self) -> Option<SegmentTreeRoot> {
        let Self::Report(report, _) = self else { return None };
        Some(report.package_spec.exports_root)
    }

    pub fn into_exports(self) -> Option<Exports> {
        if let Self::Report(_, exports) = self { exports } else { None }
    }
}

fn lacks_program(refiner: &dyn Refiner, package: &SignedPackage) -> bool {
    Package::decode(&package.encoded).is_ok_and(|package| !can_refine(refiner, package.contents()))
}
