//! Determines the outcome of a package that its guarantors no longer accept.
//!
//! A refusal proves nothing: an earlier attempt, group or process may have had the same bytes
//! certified. `journal/outcomes.md` explains the evidence that each outcome needs.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    Package, Reason, Refusal, Slot, ValIndex, Validator, VerifiedGuarantee, VerifiedReceipt,
    messages::{GuaranteeKey, GuaranteeLookup},
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_request::{Fanout, methods::FindGuarantees};
use coreguard_runtime::Clock;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};

use super::{Cause, SubmitError, observer::Observer};
use crate::{Client, SignedPackage};

const LOOKUP_INTERVAL_SLOTS: Slot = 2;

/// What one validator knows about a package.
enum Answer {
    Guaranteed(VerifiedGuarantee),
    /// It is synced and has no guarantee, and by its own clock the package is settled and retained.
    Denied,
}

impl Client {
    /// Returns the outcome of a package whose guarantors gave `refusal` inside its signing window.
    pub(super) async fn resolve_refusal(
        &self,
        package: &SignedPackage,
        refusal: Refusal,
    ) -> Result<VerifiedReceipt, SubmitError> {
        self.check_signable(package).await.map_err(SubmitError::Rejected)?;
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
            if slot >= parameters.get_expiry_slot(package.anchor_slot) {
                let cause = observer.record_cause(Cause::RetentionEnded);
                return Err(SubmitError::Unknown { cause, guarantee });
            }
            if guarantee.is_none() && slot >= parameters.get_settled_slot(package.anchor_slot) {
                match self.poll_validators(package, slot).await {
                    Ok(Answer::Guaranteed(found)) => guarantee = Some(found),
                    Ok(Answer::Denied) => return Err(SubmitError::Expired(cause)),
                    Err(cause) => drop(observer.record_cause(cause)),
                }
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
        let mut result = Ok(());
        for index in first..=last {
            // A record that is not known yet may authorize the package.
            let Ok(epoch) = self.fetch_epoch(index).await else { return Ok(()) };
            result = authorizer.check_roster(epoch.roster(), contents);
            if result.is_ok() {
                break;
            }
        }
        Ok(result?)
    }

    /// Asks every validator of `slot` about `package`. A guarantor that is cut off can hold a
    /// guarantee and all its shards, so [`Answer::Denied`] needs each guarantor besides a quorum.
    async fn poll_validators(&self, package: &SignedPackage, slot: Slot) -> Result<Answer, Cause> {
        let parameters = self.parameters();
        let fetch_epoch = async |slot| {
            let epoch = self.fetch_epoch(parameters.get_epoch_index(slot)).await;
            epoch.map_err(|_| Cause::TooFewDenials)
        };
        let mut unconfirmed = BTreeSet::<ValIndex>::new();
        for slot in parameters.get_signing_window(package.anchor_slot) {
            let group = fetch_epoch(slot).await?.get_guarantors(package.core, slot);
            unconfirmed.extend(group.into_iter().flatten());
        }
        let epoch = fetch_epoch(slot).await?;
        let mut answers =
            Fanout::all((0..).zip(&epoch.roster().validators).map(|(index, validator)| {
                self.ask_validator(validator, package).map(move |answer| (index, answer))
            }));
        let mut denial_count = 0;
        while let Some((index, answer)) = answers.next().await {
            match answer {
                Some(Answer::Denied) => {
                    denial_count += 1;
                    unconfirmed.remove(&index);
                }
                Some(guaranteed) => return Ok(guaranteed),
                None => {}
            }
        }
        if denial_count < parameters.quorum() {
            Err(Cause::TooFewDenials)
        } else if unconfirmed.is_empty() {
            Ok(Answer::Denied)
        } else {
            Err(Cause::UnconfirmedGuarantors(unconfirmed.into_iter().collect()))
        }
    }

    async fn ask_validator(
        &self,
        validator: &Validator,
        package: &SignedPackage,
    ) -> Option<Answer> {
        let (parameters, start) = (self.parameters(), Instant::now());
        let time = Duration::from_millis(self.fetch_node_status(validator).await.ok()?.time_ms);
        let keys = vec![GuaranteeKey::Package(package.hash())];
        match self.call::<FindGuarantees>(validator.to_peer(), &keys).await.ok()? {
            GuaranteeLookup::Found(guarantees) => {
                let mut guarantees = guarantees.into_iter();
                let guarantee = guarantees.find(|found| package.matches_report(&found.report))?;
                self.verify_guarantee(package, guarantee).await.ok().map(Answer::Guaranteed)
            }
            GuaranteeLookup::Unknown => {
                let is_settled =
                    parameters.get_slot(time) >= parameters.get_settled_slot(package.anchor_slot);
                let is_retained = parameters.get_slot(time + start.elapsed())
                    < parameters.get_expiry_slot(package.anchor_slot);
                (is_settled && is_retained).then_some(Answer::Denied)
            }
            GuaranteeLookup::NotSynced => None,
        }
    }
}
