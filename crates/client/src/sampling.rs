//! Counts the holders of a few retained packages (CE 208 and 232).

use std::{cmp::Reverse, collections::BTreeSet, ops::Range, slice};

use coreguard_protocol::{
    Epoch, MAX_CLOCK_SKEW, PeerDetails, Slot, ValIndex, VerifiedGuarantee,
    messages::{ListPosition, ListRequest, ListResponse, list_weakest_slots},
};
use coreguard_request::{Fanout, methods::ListGuarantees};
use coreguard_runtime::Clock;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::{Client, Error, NetworkStatus, decisions::Decision};

const CONCURRENT_LISTER_COUNT: usize = 4;
/// The packages that one sample tries, since some are expiring or have no certificate.
const MAX_CANDIDATE_COUNT: usize = 4;
/// The same, for the packages with the fewest holders. Uncertified ones are among those.
const MAX_WEAK_CANDIDATE_COUNT: usize = 8;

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
            let (lister, page) =
                self.fetch_any_page(epoch, self.shuffle_validators(), request).await?;
            let untried =
                page.into_iter().filter(|&position| tried_positions.lock().insert(position));
            for position in untried.take(MAX_CANDIDATE_COUNT) {
                if let Some(sample) = self.sample_package(epoch, &lister, position).await {
                    return Some(sample);
                }
            }
            None
        };
        Ok(join_all((0..sample_count).map(&take_sample)).await.into_iter().flatten().collect())
    }

    /// As [`Self::sample_holder_counts`], for the package with the fewest holders in the slots in
    /// which most validators of `status` are incomplete. It is `None` if all are complete.
    pub async fn find_weakest_package(
        &self,
        status: &NetworkStatus,
    ) -> Option<(VerifiedGuarantee, usize)> {
        let (parameters, epoch) = (self.parameters(), &status.epoch);
        let fetch_page = |Range { start, end: end_slot }| {
            // A validator that is incomplete there may not list the packages that it has missed.
            let mut listers = self.shuffle_validators();
            let is_complete = |&index: &ValIndex| {
                (status.repair_statuses[usize::from(index)].as_ref()).is_some_and(|repair| {
                    !repair.incomplete_slots.iter().any(|slots| slots.contains(&start))
                })
            };
            if listers.iter().any(is_complete) {
                listers.retain(is_complete);
            }
            let first_slot = self.get_oldest_unexpiring_anchor().max(start).min(end_slot);
            self.fetch_any_page(
                epoch,
                listers,
                ListRequest { first_slot, end_slot, core: None, after: None },
            )
        };
        let ranges = list_weakest_slots(status.repair_statuses.iter().flatten());
        let (listers, pages): (Vec<_>, Vec<_>) =
            join_all(ranges.into_iter().map(fetch_page)).await.into_iter().flatten().unzip();
        let positions = parameters.select_checked_positions(pages.clone());
        if positions.is_empty() {
            return None;
        }
        let counts = self.count_current_holders(epoch, &positions).await;
        let mut candidates = Vec::from_iter(counts.holder_counts.into_iter().zip(positions));
        candidates.retain(|&(holder_count, position)| {
            holder_count >= parameters.quorum().min(counts.answer_count)
                || status.slot >= parameters.get_decided_slot(position.anchor_slot)
        });
        // A validator that is behind the ledger may refuse the whole request. It lacks the newest packages.
        candidates.sort_unstable_by_key(|&(count, position)| (count, Reverse(position)));
        let take_sample = async |&(_, position): &(usize, ListPosition)| {
            let page_index = pages.iter().position(|page| page.contains(&position))?;
            self.sample_package(epoch, &listers[page_index], position).await
        };
        let samples = join_all(candidates.iter().take(MAX_WEAK_CANDIDATE_COUNT).map(take_sample));
        samples.await.into_iter().flatten().min_by_key(|&(_, holder_count)| holder_count)
    }

    /// Verifies the guarantee that `lister` has listed at `position`, and counts its holders.
    async fn sample_package(
        &self,
        epoch: &Epoch,
        lister: &PeerDetails,
        position: ListPosition,
    ) -> Option<(VerifiedGuarantee, usize)> {
        let found = self.copy_listed(slice::from_ref(lister), [position].into()).await;
        let guarantee = found.ok()?.pop()?;
        let holder_count = self.count_required_holders(epoch, &guarantee).await?;
        Some((guarantee, holder_count))
    }

    /// Returns the oldest anchor slot that is retained also by a validator whose clock is ahead.
    fn get_oldest_unexpiring_anchor(&self) -> Slot {
        let parameters = self.parameters();
        parameters
            .get_oldest_retained_anchor(parameters.get_slot(self.clock.now() + MAX_CLOCK_SKEW))
    }

    /// Returns the page of one of `listers`. It need not be complete, and none is during an outage.
    async fn fetch_any_page(
        &self,
        epoch: &Epoch,
        listers: Vec<ValIndex>,
        request: ListRequest,
    ) -> Option<(PeerDetails, Vec<ListPosition>)> {
        let fetch_page = |lister| async move {
            let peer = epoch.get_validator(lister).to_peer();
            let ListResponse { is_synced, entries } =
                self.call::<ListGuarantees>(peer.clone(), &request).await.ok()?;
            (is_synced || !entries.is_empty()).then_some((peer, entries))
        };
        let requests = listers.into_iter().map(fetch_page);
        Fanout::new(requests, CONCURRENT_LISTER_COUNT).collect_answers(1).await.pop()
    }

    /// Returns `None` if the count would not show whether certified data is at risk.
    async fn count_required_holders(
        &self,
        epoch: &Epoch,
        guarantee: &VerifiedGuarantee,
    ) -> Option<usize> {
        let (parameters, position) = (self.parameters(), ListPosition::from(guarantee));
        let is_decided =
            self.get_current_slot() >= parameters.get_decided_slot(position.anchor_slot);
        let counts = self.count_current_holders(epoch, &vec![position]).await;
        if counts.answer_count == 0 || position.anchor_slot < self.get_oldest_unexpiring_anchor() {
            return None;
        }
        let holder_count = counts.holder_counts[0];
        if holder_count >= parameters.quorum().min(counts.answer_count) {
            return Some(holder_count);
        }
        // A recent package may still be on its way to its holders, and those of a pending one are silent.
        let is_required = is_decided
            && (self.look_up_decisions(slice::from_ref(guarantee)).await.get(&position))
                .is_none_or(|decision| matches!(decision, Decision::Certified(_)));
        is_required.then_some(holder_count)
    }
}
