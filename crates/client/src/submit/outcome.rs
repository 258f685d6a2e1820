//! Determines the outcome of a package that its guarantors no longer accept.
//!
//! A refusal proves nothing: an earlier attempt, group or process may have had the same bytes
//! certified. `journal/outcomes.md` explains the evidence that each outcome needs.

use std::time::Duration;

use coreguard_protocol::{
    Package, Reason, Refusal, Slot, VerifiedGuarantee, VerifiedReceipt, messages::GuaranteeKey,
};
use coreguard_refine::{BuilderAuthorizer, get_quota_len};
use coreguard_runtime::Clock;
use tokio::time::sleep;

use super::{Cause, SubmitError, observer::Observer};
use crate::{Client, SignedPackage, Verdict};

const LOOKUP_INTERVAL_SLOTS: Slot = 2;

impl Client {
    /// Returns the outcome of a package whose guarantors gave `refusal` inside its signing window.
    pub(super) async fn resolve_refusal(
        &self,
        package: &SignedPackage,
        refusal: Refusal,
    ) -> Result<VerifiedReceipt, SubmitError> {
        self.check_signable(package).await.map_err(SubmitError::Rejected)?;
        if refusal.reason == Reason::IndexOutOfRange
            && self.has_import_beyond_exports(package).await
        {
            return Err(SubmitError::Rejected(refusal));
        }
        let Some(guarantee) = self.look_up_package(package).await else {
            return Err(SubmitError::Unknown { cause: Cause::Refused(refusal), guarantee: None });
        };
        self.collect_receipt(&guarantee).await.map_err(|_| SubmitError::Unknown {
            cause: Cause::Refused(Reason::NoQuorum.into()),
            guarantee: Some(guarantee),
        })
    }

    /// Waits for the outcome of a package whose signing window has ended.
    pub(super) async fn resolve_after_window(
        &self,
        package: &SignedPackage,
        observer: &Observer<'_>,
    ) -> Result<VerifiedReceipt, SubmitError> {
        self.check_signable(package).await.map_err(SubmitError::Rejected)?;
        let (parameters, offset) =
            (self.parameters(), self.measure_clock_offset(package.core).await);
        let stale_anchor = Cause::Refused(Reason::StaleAnchor.into());
        let cause = observer.record_cause(offset.map_or(stale_anchor, Cause::Clock));
        let offset_ms = offset.map_or(0, |offset| offset.validators_ahead_ms);
        loop {
            let time_ms = (self.clock.now().as_millis() as u64).saturating_add_signed(offset_ms);
            let slot = parameters.get_slot(Duration::from_millis(time_ms));
            let mut guarantee = self.look_up_package(package).await;
            let mut verdict = None;
            if self.skip_expired_anchors(package.anchor_slot).await > package.anchor_slot {
                verdict = Some(Verdict::PastRetention);
            } else if slot >= parameters.get_settled_slot(package.anchor_slot) {
                verdict =
                    Some(self.fetch_package_verdict(package).await.unwrap_or(Verdict::Pending));
            }
            match verdict {
                Some(Verdict::Expired) => return Err(SubmitError::Expired(cause)),
                Some(Verdict::PastRetention) => {
                    let cause = observer.record_cause(Cause::RetentionEnded);
                    return Err(SubmitError::Unknown { cause, guarantee });
                }
                Some(Verdict::Certified(event)) if guarantee.is_none() => {
                    let key = GuaranteeKey::Report(event.entry.report_hash.into());
                    guarantee = self.find_guarantee(key).await.ok();
                    guarantee.take_if(|found| !package.matches_report(found.report()));
                }
                Some(Verdict::Pending) => drop(observer.record_cause(Cause::NotExcluded)),
                Some(Verdict::Certified(_)) | None => {}
            }
            if let Some(guarantee) = guarantee {
                observer.record_guarantee(guarantee.clone());
                if let Ok(receipt) = self.collect_receipt(&guarantee).await {
                    return Ok(receipt);
                }
            }
            sleep(parameters.slot_duration() * LOOKUP_INTERVAL_SLOTS).await;
        }
    }

    /// Returns the guarantee of `package`. `None` does not prove that there is none.
    pub(super) async fn look_up_package(
        &self,
        package: &SignedPackage,
    ) -> Option<VerifiedGuarantee> {
        let guarantee = self.find_guarantee(GuaranteeKey::Package(package.hash())).await.ok()?;
        package.matches_report(guarantee.report()).then_some(guarantee)
    }

    /// Fails only if no honest guarantor signs the hash of `package` in any slot. The extrinsics
    /// and `package.core` are not checked, since another upload of that hash may correct them.
    async fn check_signable(&self, package: &SignedPackage) -> Result<(), Refusal> {
        let (parameters, package) = (self.parameters(), Package::decode(&package.encoded)?);
        let contents = package.contents();
        if contents.context.anchor.0 != self.network().id() {
            return Err(Reason::WrongNetwork.into());
        }
        let authorizer = BuilderAuthorizer::parse(contents)?;
        self.check_core(authorizer.core).map_err(|_| Reason::WrongCore)?;
        authorizer.verify_token(contents)?;

        let window = parameters.get_signing_window(package.anchor_slot());
        let [first, last] =
            [window.start, window.end - 1].map(|slot| parameters.get_epoch_index(slot));
        let (mut result, quota_len) = (Ok(()), get_quota_len(&package, parameters.code()));
        for index in first..=last {
            // A record that is not known yet may authorize the package.
            let Ok(epoch) = self.fetch_epoch(index).await else { return Ok(()) };
            let max_len =
                epoch.roster().get_quota(authorizer.core, authorizer.hash()).get_max_len();
            result = (authorizer.check_roster(epoch.roster(), contents))
                .and((quota_len <= max_len).then_some(()).ok_or(Reason::Oversize));
            if result.is_ok() {
                break;
            }
        }
        Ok(result?)
    }

    /// Returns `None` if the verdict is unknown.
    async fn fetch_package_verdict(&self, package: &SignedPackage) -> Option<Verdict> {
        // `package.core` is only where this upload went. Every receipt has the authorizer's.
        let decoded = Package::decode(&package.encoded).ok()?;
        let core = BuilderAuthorizer::parse(decoded.contents()).ok()?.core;
        Box::pin(self.fetch_verdict(core, package.anchor_slot, package.hash())).await.ok()
    }
}
