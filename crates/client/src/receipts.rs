//! Verifies stored receipts against the records that validators hold.

use std::{ops::Range, sync::Arc};

use coreguard_protocol::{
    Certificate, ChainView, EpochIndex, Receipt, ReceiptError, Schedule, ScheduleError,
    VerifiedGuarantee, VerifiedReceipt,
};

use crate::{Client, Error};

impl Client {
    /// Verifies `receipt`. Validators are asked for its epochs' records only if the known records
    /// cannot tell it from a retired authority key's forgery.
    pub async fn verify_receipt(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
        let mut schedule = self.confirm_records(0..0).await;
        match receipt.clone().verify_with_schedule(&schedule) {
            Err(
                ReceiptError::UnconfirmedValidators(_)
                | ReceiptError::Schedule(ScheduleError::RetiredSigner(_)),
            ) => {}
            result => return Ok(result?),
        }
        for signed in &receipt.records.0 {
            let epoch = signed.record.first_epoch;
            self.fetch_epochs(epoch..epoch.saturating_add(1)).await?;
            schedule = self.require_confirmed(epoch..epoch.saturating_add(1)).await?;
            // Validators hold none of the later records either, and a forger chooses their count.
            if self.schedule.end_epoch() <= epoch {
                break;
            }
        }
        Ok(receipt.verify_with_schedule(&schedule)?)
    }

    /// As [`Self::verify_receipt`], but always against every record that validators hold.
    pub async fn verify_receipt_online(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
        self.fetch_schedule().await?;
        let confirmed = self.confirm_records(0..EpochIndex::MAX).await;
        // A record that too few validators have sent may still be true, and disprove the receipt.
        if let Some(missing) = confirmed.find_missing(0..self.schedule.end_epoch())
            && receipt.clone().verify_with_schedule(&self.schedule).is_err()
        {
            return Err(Error::UnconfirmedRecord(missing.first_epoch));
        }
        Ok(receipt.verify_with_schedule(&confirmed)?)
    }

    /// Returns the schedule from which the receipt of `guarantee` and `certificate` may be built.
    pub(crate) async fn confirm_signers(
        &self,
        guarantee: &VerifiedGuarantee,
        certificate: &Certificate,
    ) -> Result<Arc<Schedule>, Error> {
        let epoch = self.parameters().get_epoch_index(guarantee.slot());
        self.require_confirmed(epoch..epoch.saturating_add(1)).await?;
        let schedule =
            self.require_confirmed(certificate.epoch..certificate.epoch.saturating_add(2)).await?;
        if !Arc::ptr_eq(&schedule, &self.schedule) {
            VerifiedGuarantee::verify(&*schedule, guarantee.guarantee().clone())
                .map_err(ReceiptError::from)?;
        }
        Ok(schedule)
    }

    /// As [`Self::confirm_records`], but fails if the record of `epochs.start` stays unconfirmed.
    async fn require_confirmed(&self, epochs: Range<EpochIndex>) -> Result<Arc<Schedule>, Error> {
        let (epoch, schedule) = (epochs.start, self.confirm_records(epochs).await);
        if schedule.get_epoch(epoch).is_none() && self.schedule.get_epoch(epoch).is_some() {
            return Err(Error::UnconfirmedRecord(epoch));
        }
        Ok(schedule)
    }
}
