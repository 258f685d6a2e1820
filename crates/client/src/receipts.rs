//! Verifies stored receipts against the records that validators hold, and those of retired validators
//! against the current ones.

use std::{slice, sync::Arc};

use coreguard_protocol::{
    ChainView, Epoch, EpochIndex, Receipt, ReceiptError, Schedule, ScheduleError,
    VerifiedGuarantee, VerifiedReceipt, hex::to_hex, messages::GuaranteeKey,
};
use futures::FutureExt;

use crate::{Client, Error};

/// Whether a quorum of some rosters still includes an honest validator. Retired keys may have leaked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RosterState {
    /// Every such quorum has more than a third of the current validators.
    Current,
    /// That is true of the last known record, which has ended.
    Unknown,
    /// Such a quorum can have no honest current validator.
    Retired,
}

impl RosterState {
    /// Returns the state of the rosters of `signer_epochs` in the epoch `current_index` of `schedule`.
    pub fn new(
        schedule: &Schedule,
        signer_epochs: &[Arc<Epoch>],
        current_index: EpochIndex,
    ) -> Self {
        let (parameters, latest) =
            (schedule.parameters(), schedule.get_latest_epoch(current_index));
        let is_replaced = |&validator: &_| {
            let mut keys = signer_epochs.iter().map(|epoch| epoch.get_validator(validator).ed25519);
            keys.any(|key| latest.find_validator(&key).is_none())
        };
        let replaced_count = (0..parameters.validator_count).filter(is_replaced).count();
        match replaced_count + parameters.confirmation_threshold() <= parameters.quorum() {
            true if latest.index() == current_index => Self::Current,
            true => Self::Unknown,
            false => Self::Retired,
        }
    }

    /// Returns the epochs whose validators may have assured `receipt`.
    pub fn list_signer_epochs(
        schedule: &Schedule,
        receipt: &VerifiedReceipt,
    ) -> Result<Vec<Arc<Epoch>>, ScheduleError> {
        let signed = schedule.merge_excerpt(&receipt.to_receipt().records)?;
        let index = receipt.certificate().epoch;
        Ok([index, index.saturating_add(1)]
            .into_iter()
            .filter_map(|index| signed.get_epoch(index))
            .collect())
    }
}

impl Client {
    /// As [`Self::verify_receipt_signatures`], but if the signers have retired, the current validators
    /// must pass [`Self::confirm_report`]. It logs a warning if the package has expired since, or if no
    /// validator supplies the current record.
    pub async fn verify_receipt(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
        let receipt = self.verify_receipt_signatures(receipt).await?;
        self.check_signers(&receipt).boxed().await.map(|()| receipt)
    }

    async fn check_signers(&self, receipt: &VerifiedReceipt) -> Result<(), Error> {
        let epochs = RosterState::list_signer_epochs(&self.schedule, receipt);
        let (epochs, index) = (epochs.map_err(ReceiptError::from)?, self.get_current_epoch_index());
        // Without the record, the state is `Unknown`.
        _ = self.fetch_epoch(index).await;
        let is_confirmed = match RosterState::new(&self.schedule, &epochs, index) {
            RosterState::Current => true,
            RosterState::Unknown => false,
            RosterState::Retired => self.confirm_report(receipt.guarantee()).await?,
        };
        if !is_confirmed {
            let hash = to_hex(&receipt.guarantee().package_hash());
            tracing::warn!("no current validator has confirmed the receipt of package {hash}");
        }
        Ok(())
    }

    /// Returns `true` if the current validators have certified `guarantee`, and `false` if they cannot
    /// tell because its retention has ended. It fails with [`Error::DeniedReceipt`] if they deny it.
    pub async fn confirm_report(&self, guarantee: &VerifiedGuarantee) -> Result<bool, Error> {
        let (head, hash) = (self.fetch_ledger_head().await?, guarantee.package_hash());
        match self.check_certified(slice::from_ref(guarantee)).await?[0] {
            Some(true) => Ok(true),
            Some(false) => Err(Error::DeniedReceipt(hash)),
            None if guarantee.anchor_slot() < head.get_complete_start() => Ok(false),
            None => Err(Error::UnconfirmedPackage(GuaranteeKey::Package(hash))),
        }
    }

    /// Verifies the signatures and records of `receipt`, which suffices for one that the caller has
    /// obtained itself. Validators are asked for its epochs' records only if the known records cannot
    /// tell it from a retired authority key's forgery.
    pub async fn verify_receipt_signatures(
        &self,
        receipt: Receipt,
    ) -> Result<VerifiedReceipt, Error> {
        match receipt.clone().verify_with_schedule(&self.schedule) {
            Err(
                ReceiptError::UnconfirmedValidators(_)
                | ReceiptError::Schedule(ScheduleError::RetiredSigner(_)),
            ) => {}
            result => return Ok(result?),
        }
        // The reply for the last record has every earlier handover, each of which would otherwise wait
        // for a roster that has stopped.
        let records = &receipt.records.0;
        for signed in records.last().into_iter().chain(records) {
            let epoch = signed.record.first_epoch;
            self.fetch_epochs(epoch..epoch.saturating_add(1)).await?;
            // Validators hold none of the later records either, and a forger chooses their count.
            if self.schedule.end_epoch() <= epoch {
                break;
            }
        }
        self.verify_with_fetched_records(receipt)
    }

    /// As [`Self::verify_receipt`], but always against every record that validators hold.
    pub async fn verify_receipt_online(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
        self.fetch_schedule().await?;
        let receipt = self.verify_with_fetched_records(receipt)?;
        self.check_signers(&receipt).boxed().await.map(|()| receipt)
    }

    /// A record that has been sent without a proof may still be final, and decide those of the
    /// receipt's records whose epochs have no final one.
    fn verify_with_fetched_records(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
        if let Some(epoch) = self.schedule_fetcher.get_unproven_epoch()
            && receipt.records.0.iter().any(|signed| {
                let epochs = signed.record.epochs();
                epochs.end > epoch && self.schedule.find_missing(epochs).is_some()
            })
        {
            return Err(Error::UnconfirmedRecord(epoch));
        }
        Ok(receipt.verify_with_schedule(&self.schedule)?)
    }
}
