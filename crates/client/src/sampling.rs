//! Counts the holders of a few retained packages (CE 208, 214 and 232).

use std::collections::BTreeSet;

use coreguard_protocol::{
    Epoch, MAX_CLOCK_SKEW, PeerDetails, Slot, VerifiedGuarantee,
    messages::{ListPosition, ListRequest, ListResponse, SealScope},
};
use coreguard_request::{
    Fanout,
    methods::{CheckShards, ListGuarantees},
    seals::SealTally,
};
use coreguard_runtime::Clock;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Client, Error, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT};

const CONCURRENT_LISTER_COUNT: usize = 4;
/// The packages that one sample tries, since some are expiring or have no certificate.
const MAX_CANDIDATE_COUNT: usize = 4;

impl Client {
    /// Returns up to `sample_count` packages from across the retention window, each with the number
    /// of validators that say they hold its shard. It leaves out packages that need no holders,
    /// because they are uncertified or expiring, and those about which no validator answers.
    pub async fn sample_holder_counts(
        &self,
        sample_count: u32,
    ) -> Result<Vec<(VerifiedGuarantee, usize)>, Error> {
        let (epoch, slot) = (&self.fetch_latest_epoch().await?, self.get_current_slot());
        let oldest_slot = self.get_oldest_unexpiring_anchor().min(slot);
        let tried_positions = &Mutex::new(BTreeSet::new());
        let take_sample = async |sample_index: u32| {
            let offset =
                u64::from(slot - oldest_slot) * u64::from(sample_index) / u64::from(sample_count);
            let first_slot = oldest_slot + offset as Slot;
            let request = ListRequest { first_slot, end_slot: slot, core: None, after: None };
            let (lister, page) = self.fetch_any_page(epoch, request).await?;
            let untried =
                page.into_iter().filter(|&position| tried_positions.lock().insert(position));
            for position in untried.take(MAX_CANDIDATE_COUNT) {
                let found =
                    self.copy_listed(std::slice::from_ref(&lister), [position].into()).await;
                if let Some(guarantee) = found.ok()?.pop()
                    && let Some(holder_count) = self.count_holders(epoch, &guarantee).await
                {
                    return Some((guarantee, holder_count));
                }
            }
            None
        };
        Ok(join_all((0..sample_count).map(&take_sample)).await.into_iter().flatten().collect())
    }

    /// Returns the oldest anchor slot that is retained also by a validator whose clock is ahead.
    fn get_oldest_unexpiring_anchor(&self) -> Slot {
        let parameters = self.parameters();
        parameters
            .get_oldest_retained_anchor(parameters.get_slot(self.clock.now() + MAX_CLOCK_SKEW))
    }

    /// Returns one validator's page. It need not be complete, and none is during an outage.
    async fn fetch_any_page(
        &self,
        epoch: &Epoch,
        request: ListRequest,
    ) -> Option<(PeerDetails, Vec<ListPosition>)> {
        let fetch_page = |lister| async move {
            let peer = epoch.get_validator(lister).to_peer();
            let ListResponse { is_synced, entries } =
                self.call::<ListGuarantees>(peer.clone(), &request).await.ok()?;
            (is_synced || !entries.is_empty()).then_some((peer, entries))
        };
        let requests = self.shuffle_validators().into_iter().map(fetch_page);
        Fanout::new(requests, CONCURRENT_LISTER_COUNT).collect_answers(1).await.pop()
    }

    /// Returns `None` if the count would not show whether certified data is at risk.
    async fn count_holders(&self, epoch: &Epoch, guarantee: &VerifiedGuarantee) -> Option<usize> {
        let (parameters, position) = (self.parameters(), ListPosition::from(guarantee));
        // An uncertified package is excluded only some slots after it has settled.
        let decided_slot =
            parameters.get_settled_slot(parameters.get_settled_slot(position.anchor_slot));
        let is_decided = self.get_current_slot() >= decided_slot;
        let positions = &vec![position];
        let request = |_, peer| self.call::<CheckShards>(peer, positions);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let answers = self.recovery.ask_all(epoch, MIN_STRAGGLER_WAIT, deadline, request).await;
        let answers = Vec::from_iter(answers.into_iter().flatten().flatten());
        if answers.is_empty() || position.anchor_slot < self.get_oldest_unexpiring_anchor() {
            return None;
        }
        let holder_count = answers.iter().filter(|is_held| is_held[..] == [true]).count();
        if holder_count >= parameters.quorum() || holder_count == answers.len() {
            return Some(holder_count);
        }
        // A recent package may still be on its way to its holders.
        (is_decided && !self.is_sealed_as_excluded(guarantee).await).then_some(holder_count)
    }

    /// A validator that has lost its disk denies a shard, but does not exclude the report.
    async fn is_sealed_as_excluded(&self, guarantee: &VerifiedGuarantee) -> bool {
        let (parameters, slot) = (self.parameters(), guarantee.anchor_slot());
        let is_excluded = |tally: &SealTally| {
            let votes = tally.count_votes(slot);
            let report_votes = votes.listed.get(&guarantee.report_hash());
            report_votes.unwrap_or(&votes.unlisted).is_excluded_by_two_thirds(parameters)
        };
        let scope = SealScope::new(parameters, slot..slot + 1, [guarantee.core()].into());
        let tally = self.fetch_seals(scope, parameters.two_thirds(), is_excluded).await;
        tally.is_ok_and(|tally| is_excluded(&tally))
    }
}
