//! Confirms many held shards in one small exchange, and takes the receipts of absent reports.

use coreguard_protocol::{Reason, VerifiedGuarantee, messages::GuaranteeKey};
use coreguard_request::methods::{ConfirmHoldings, OfferReceipt};

use super::Reads;
use crate::request::{Call, RequestError};

impl Reads {
    /// Serves CE 251.
    pub async fn serve_holdings_check(
        &self,
        mut call: Call<'_, ConfirmHoldings>,
    ) -> Result<(), RequestError> {
        let holdings = call.receive().await?;
        if !holdings.is_within_limit(self.chain.parameters()) {
            return Err(Reason::Oversize.into());
        }
        let (read, ledger) = (self.start_read(call), self.ledger.clone());
        let is_match = read.run_job(move |catalog| {
            let mut confirmer = ledger.create_confirmer();
            catalog
                .check_holdings(&holdings, |core, position| confirmer.confirm_shard(core, position))
        });
        let is_match = is_match.await?;
        read.reply(&is_match).await
    }

    /// Serves CE 228.
    pub async fn serve_receipt_offer(
        &self,
        mut call: Call<'_, OfferReceipt>,
    ) -> Result<(), RequestError> {
        let (guarantee, certificate) = call.receive().await?;
        let (read, custody, chain) =
            (self.start_read(call), self.custody.clone(), self.chain.clone());
        let is_needed = read.run_job(move |_| {
            // Anyone may send it, so no signature is verified unless a report waits for its receipt.
            if !custody.candidates.has_key(GuaranteeKey::Report(guarantee.report.hash())) {
                return Ok(false);
            }
            let guarantee = VerifiedGuarantee::verify(&*chain, guarantee)?;
            certificate.verify(&*chain, &guarantee).map_err(|_| Reason::Malformed)?;
            Ok(custody.candidates.record_receipt(&(&guarantee).into()))
        });
        let is_needed = is_needed.await?;
        read.reply(&is_needed).await
    }
}
