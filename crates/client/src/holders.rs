//! Asks all validators which guarantees they hold their shards of (CE 232 and 251).

use std::collections::BTreeSet;

use coreguard_protocol::{
    Epoch, PeerDetails, VerifiedGuarantee,
    messages::{HoldingsRequest, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::methods::{CheckShards, ConfirmHoldings};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{Client, Error, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT};

/// Fewer positions are sent one by one, which never needs a second round trip.
const MIN_SUMMARIZED_COUNT: usize = 16;

impl Client {
    /// Returns whether each of `guarantees` is certified: a quorum of validators confirms, over
    /// authenticated connections, that it holds the shards. While too many validators are down,
    /// that is false even for a package that has a receipt.
    pub async fn check_certified(
        &self,
        guarantees: &[VerifiedGuarantee],
    ) -> Result<Vec<bool>, Error> {
        let (epoch, mut certified) = (self.fetch_latest_epoch().await?, BTreeSet::new());
        let mut sorted = guarantees.to_vec();
        sorted.sort_by_key(|guarantee| ListPosition::from(guarantee));
        for page in sorted.chunks(MAX_REQUESTED_POSITIONS) {
            for (guarantee, count) in page.iter().zip(self.poll_holders(&epoch, page).await) {
                certified
                    .extend((count >= self.parameters().quorum()).then(|| guarantee.report_hash()));
            }
        }
        Ok(guarantees
            .iter()
            .map(|guarantee| certified.contains(&guarantee.report_hash()))
            .collect())
    }

    /// Counts the holders of each guarantee of `page`, at least up to a quorum.
    async fn poll_holders(&self, epoch: &Epoch, page: &[VerifiedGuarantee]) -> Vec<usize> {
        let parameters = self.parameters();
        let positions = Vec::from_iter(page.iter().map(ListPosition::from));
        let summary = HoldingsRequest::new(page).filter(|summary| {
            page.len() >= MIN_SUMMARIZED_COUNT && summary.is_within_limit(parameters)
        });
        let (counts, all_certified) = (Mutex::new(vec![0; page.len()]), Notify::new());
        let ask = async |peer| {
            let holdings =
                self.fetch_holdings(peer, &positions, summary.as_ref()).await.ok_or(())?;
            let mut counts = counts.lock();
            counts
                .iter_mut()
                .zip(holdings)
                .for_each(|(count, is_held)| *count += usize::from(is_held));
            if counts.iter().all(|&count| count >= parameters.quorum()) {
                all_certified.notify_one();
            }
            Ok::<_, ()>(())
        };
        let deadline = Instant::now() + 2 * REQUEST_TIMEOUT;
        tokio::select! {
            biased;
            () = all_certified.notified() => {}
            _ = self.recovery.ask_all(epoch, MIN_STRAGGLER_WAIT, deadline, |_, peer| ask(peer)) => {}
        }
        counts.into_inner()
    }

    /// Returns whether `peer` holds each of `positions`, which `summary` describes.
    async fn fetch_holdings(
        &self,
        peer: PeerDetails,
        positions: &Vec<ListPosition>,
        summary: Option<&HoldingsRequest>,
    ) -> Option<Vec<bool>> {
        if let Some(summary) = summary
            && self.call::<ConfirmHoldings>(peer.clone(), summary).await.ok()?
        {
            return Some(vec![true; positions.len()]);
        }
        self.call::<CheckShards>(peer, positions).await.ok()
    }
}
