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
        for signed in &receipt.records.0 {
            let epoch = signed.record.first_epoch;
            self.fetch_epochs(epoch..epoch.saturating_add(1)).await?;
            // Validators hold none of the later records either, and a forger chooses their count.
            if self.schedule.end_epoch() <= epoch {
                break;
            }
        }
        Ok(receipt.verify_with_schedule(&self.schedule)?)
    }
}
