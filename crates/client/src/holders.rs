//! Asks all validators which guarantees they hold their shards of (CE 232 and 251).

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    Epoch, Validator, VerifiedGuarantee,
    messages::{HoldingsRequest, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::{
    Fanout,
    methods::{CheckShards, ConfirmHoldings},
};
use futures::StreamExt;
use tokio::time::{Instant, timeout_at};

use crate::{Client, Error};

/// Fewer positions are sent one by one, which never needs a second round trip.
const MIN_SUMMARIZED_COUNT: usize = 16;
/// How long the remaining validators are awaited once a quorum has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(1_500);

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
        let (parameters, validators) = (self.parameters(), &epoch.roster().validators);
        let positions = Vec::from_iter(page.iter().map(ListPosition::from));
        let summary = HoldingsRequest::new(page).filter(|summary| {
            page.len() >= MIN_SUMMARIZED_COUNT && summary.is_within_limit(parameters)
        });
        let mut replies = Fanout::all(
            validators
                .iter()
                .map(|validator| self.fetch_holdings(validator, &positions, summary.as_ref())),
        );
        let (mut counts, mut answer_count) = (vec![0; page.len()], 0);
        let mut deadline = None;
        while counts.iter().any(|&count| count < parameters.quorum()) {
            let reply = match deadline {
                Some(deadline) => timeout_at(deadline, replies.next()).await.unwrap_or(None),
                None => replies.next().await,
            };
            let Some(reply) = reply else { break };
            let Some(holdings) = reply else { continue };
            counts
                .iter_mut()
                .zip(holdings)
                .for_each(|(count, is_held)| *count += usize::from(is_held));
            answer_count += 1;
            if answer_count == parameters.quorum() {
                deadline = Some(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        counts
    }

    /// Returns whether `validator` holds each of `positions`, which `summary` describes.
    async fn fetch_holdings(
        &self,
        validator: &Validator,
        positions: &Vec<ListPosition>,
        summary: Option<&HoldingsRequest>,
    ) -> Option<Vec<bool>> {
        if let Some(summary) = summary
            && self.call::<ConfirmHoldings>(validator.to_peer(), summary).await.ok()?
        {
            return Some(vec![true; positions.len()]);
        }
        self.call::<CheckShards>(validator.to_peer(), positions).await.ok()
    }
}
