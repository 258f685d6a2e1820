//! Shows a receipt to the validators that refuse its report because its group has exceeded its quota.
//!
//! To them, the holders of such a report look like a few holders and a third of liars.

use std::convert::Infallible;

use coreguard_protocol::{
    PeerDetails, Slot, Validator, VerifiedReceipt,
    messages::{GuaranteeKey, GuaranteeLookup, ListPosition},
};
use coreguard_request::{
    self as request, Fanout,
    methods::{FindGuarantees, OfferReceipt},
};
use tokio::time::sleep;

use crate::{Client, decisions::Decision};

const CONCURRENT_OFFER_COUNT: usize = 32;
/// The delay between two rounds of offers doubles from one slot to this many.
const MAX_OFFER_DELAY_SLOTS: Slot = 16;

impl Client {
    /// Runs `wait`, such as [`Self::wait_for_finality_proof`], and returns its result.
    ///
    /// If the slot of `receipt` closes meanwhile without certifying its report, this sends the receipt
    /// to the validators that lack the report. They then repair it, so that the ledger certifies it.
    pub async fn offer_receipt_during<T>(
        &self,
        receipt: &VerifiedReceipt,
        wait: impl Future<Output = T>,
    ) -> T {
        tokio::select! {
            biased;
            output = wait => output,
            never = Box::pin(self.repeat_offers(receipt)) => match never {},
        }
    }

    /// A validator forgets an offer if it restarts before it has stored the report.
    async fn repeat_offers(&self, receipt: &VerifiedReceipt) -> Infallible {
        let (parameters, guarantee) = (self.parameters(), receipt.guarantee());
        let mut delay_slots = 1;
        loop {
            sleep(parameters.slot_duration() * delay_slots).await;
            if self.get_current_slot() < parameters.get_settled_slot(guarantee.anchor_slot()) {
                continue;
            }
            delay_slots = MAX_OFFER_DELAY_SLOTS.min(2 * delay_slots);
            let decisions = self.look_up_decisions(std::slice::from_ref(guarantee)).await;
            if decisions.get(&ListPosition::from(guarantee)) == Some(&Decision::Pending)
                && let Ok(epoch) = self.fetch_present_epoch().await
            {
                let peers = epoch.roster().validators.iter().map(Validator::to_peer);
                let offers = Vec::from_iter(peers.map(|peer| self.offer_receipt(peer, receipt)));
                let offers = Fanout::new(offers, CONCURRENT_OFFER_COUNT);
                offers.run(|()| request::Decision::Continue).await;
            }
        }
    }

    /// A receipt has tens of kilobytes, so `peer` gets it only if it lacks the report.
    async fn offer_receipt(&self, peer: PeerDetails, receipt: &VerifiedReceipt) {
        let keys = vec![GuaranteeKey::Report(receipt.guarantee().report_hash())];
        if let Ok(GuaranteeLookup::NotSynced) =
            self.call::<FindGuarantees>(peer.clone(), &keys).await
        {
            let offer = (receipt.guarantee().guarantee().clone(), receipt.certificate().clone());
            // Release 0.4.0 refuses the stream. The next round repeats any offer that has failed.
            let _ = self.call::<OfferReceipt>(peer, &offer).await;
        }
    }
}
