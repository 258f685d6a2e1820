//! Verifies stored receipts against the records that validators hold.

use coreguard_protocol::{Receipt, ReceiptError, ScheduleError, VerifiedReceipt};

use crate::{Client, Error};

impl Client {
    /// Verifies `receipt`. Validators are asked for its epochs' records only if the known records
    /// cannot tell it from a retired authority key's forgery.
    pub async fn verify_receipt(&self, receipt: Receipt) -> Result<VerifiedReceipt, Error> {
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
        self.verify_with_fetched_records(receipt)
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
