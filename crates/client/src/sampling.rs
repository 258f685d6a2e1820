//! Counts the holders of a few retained packages (CE 208 and 232).

use std::{cmp::Reverse, collections::BTreeSet, future::ready, ops::Range, slice};

use coreguard_ledger::EventKind;
use coreguard_protocol::{
    Epoch, PeerDetails, Slot, ValIndex, VerifiedGuarantee,
    messages::{FaultStatus, ListPosition, ListRequest, ListResponse},
};
use coreguard_request::{
    Fanout,
    methods::{GetFaultStatus, ListGuarantees},
};
use coreguard_runtime::Clock;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    Client, Error, NetworkStatus, SamplingScope, client::REQUEST_TIMEOUT, decisions::Decision,
};

const CONCURRENT_LISTER_COUNT: usize = 4;
/// The packages that one sample tries, since some are expiring or have no certificate.
const MAX_CANDIDATE_COUNT: usize = 4;
/// The same, for the packages below a quorum of holders. Uncertified ones are among those.
const MAX_WEAK_CANDIDATE_COUNT: usize = 64;
const CONCURRENT_CANDIDATE_COUNT: usize = 8;

impl Client {
    /// Returns up to `sample_count` packages from across the retention window, each with the number
    /// of validators that say they hold its shard. It leaves out packages that need no holders,
    /// because they are uncertified or expiring, and those about which no validator answers.
    pub async fn sample_holder_counts(
        &self,
        sample_count: u32,
    ) -> Result<Vec<(VerifiedGuarantee, usize)>, Error> {
        let epoch = &self.fetch_latest_epoch().await?;
        if sample_count == 0 {
            return Ok(Vec::new());
        }
        self.sync_retention().await;
        let scope = self.get_sampling_scope(epoch);
        let Range { start: oldest_slot, end: slot } = scope.anchor_slots;
        let tried_positions = &Mutex::new(BTreeSet::new());
        let take_sample = async |first_slot: Slot| {
            let request = ListRequest { first_slot, end_slot: slot, core: None, after: None };
            let (lister, page) =
                self.fetch_any_page(epoch, self.shuffle_validators(), request).await?;
            let untried =
                page.into_iter().filter(|&position| tried_positions.lock().insert(position));
            for position in untried.take(MAX_CANDIDATE_COUNT) {
                if let Some(sample) = self.sample_package(epoch, Some(&lister), position).await {
                    return Some(sample);
                }
            }
            None
        };
        let first_slots = (0..u64::from(sample_count)).map(|sample_index| {
            let offset = u64::from(slot - oldest_slot) * sample_index / u64::from(sample_count);
            oldest_slot + offset as Slot
        });
        let mut samples =
            Vec::from_iter(join_all(first_slots.map(&take_sample)).await.into_iter().flatten());
        if samples.is_empty() && !scope.has_head && oldest_slot > 0 {
            samples.extend(take_sample(0).await);
        }
        Ok(samples)
    }

    /// As [`Self::sample_holder_counts`], for the package with the fewest holders in the slots in
    /// which most validators of `status` are incomplete, or that they call unrecoverable. It is
    /// `None` if they lack no shard.
    pub async fn find_weakest_package(
        &self,
        status: &NetworkStatus,
    ) -> Option<(VerifiedGuarantee, usize)> {
        let epoch = &status.epoch;
        let (faults, ()) = tokio::join!(biased; self.fetch_faults(status), self.sync_retention());
        let scope = self.get_sampling_scope(epoch);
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
            self.fetch_any_page(
                epoch,
                listers,
                ListRequest { first_slot: start, end_slot, core: None, after: None },
            )
        };
        let ranges = scope.list_slots(status.repair_statuses.iter().flatten(), &faults);
        let (listers, pages): (Vec<_>, Vec<_>) =
            join_all(ranges.into_iter().map(fetch_page)).await.into_iter().flatten().unzip();
        let positions = scope.select_positions(pages.clone(), &faults);
        if positions.is_empty() {
            return None;
        }
        let counts = self.count_current_holders(epoch, &positions).await;
        let mut candidates = Vec::new();
        for (count, position) in counts.holder_counts.into_iter().zip(positions) {
            if scope.is_counted(position, count, counts.answer_count, ready(None)).await {
                candidates.push((count, position));
            }
        }
        // A validator that is behind the ledger may refuse the whole request. It lacks the newest packages.
        candidates.sort_unstable_by_key(|&(count, position)| (count, Reverse(position)));
        let weak_count =
            candidates.partition_point(|&(count, _)| count < self.parameters().quorum());
        candidates.truncate(weak_count + CONCURRENT_CANDIDATE_COUNT);
        candidates.drain(weak_count.min(MAX_WEAK_CANDIDATE_COUNT)..weak_count);
        let take_sample = async |&(_, position): &(usize, ListPosition)| {
            let page_index = pages.iter().position(|page| page.contains(&position));
            self.sample_package(epoch, page_index.map(|index| &listers[index]), position).await
        };
        for chunk in candidates.chunks(CONCURRENT_CANDIDATE_COUNT) {
            let samples = join_all(chunk.iter().map(&take_sample)).await.into_iter().flatten();
            if let Some(weakest) = samples.min_by_key(|&(_, holder_count)| holder_count) {
                return Some(weakest);
            }
        }
        None
    }

    /// Returns the answer of each validator of `status` that has unrecoverable shards.
    async fn fetch_faults(&self, status: &NetworkStatus) -> Vec<Option<FaultStatus>> {
        let mut requests = Vec::new();
        for (index, answer) in (0..).zip(&status.validators) {
            let custody = answer.as_ref().ok().and_then(|answer| answer.custody);
            if custody.is_some_and(|custody| custody.unrecoverable_shard_count > 0) {
                let peer = status.epoch.get_validator(index).to_peer();
                requests.push(self.call::<GetFaultStatus>(peer, &()));
            }
        }
        join_all(requests).await.into_iter().map(Result::ok).collect()
    }

    /// Verifies the guarantee at `position`, which `lister` has listed, and counts its holders.
    async fn sample_package(
        &self,
        epoch: &Epoch,
        lister: Option<&PeerDetails>,
        position: ListPosition,
    ) -> Option<(VerifiedGuarantee, usize)> {
        let found = self.copy_listed(lister.map_or(&[], slice::from_ref), [position].into()).await;
        let guarantee = found.ok()?.pop()?;
        let holder_count = self.count_required_holders(epoch, &guarantee).await?;
        Some((guarantee, holder_count))
    }

    /// Fetches the ledger's head if the clock calls any slot expired. Most of the status is known even
    /// if the head is not.
    async fn sync_retention(&self) {
        _ = timeout(REQUEST_TIMEOUT, self.skip_expired_anchors(0)).await;
    }

    fn get_sampling_scope(&self, epoch: &Epoch) -> SamplingScope<'_> {
        SamplingScope::new(self.parameters(), epoch, self.get_ledger_head(), self.clock.now())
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
        let position = ListPosition::from(guarantee);
        let counts = self.count_current_holders(epoch, &vec![position]).await;
        let decision = async {
            Some(match self.look_up_decisions(slice::from_ref(guarantee)).await.get(&position)? {
                Decision::Certified(_) => EventKind::Certified,
                Decision::Pending => EventKind::Undecided,
                Decision::Dropped => EventKind::Dropped,
            })
        };
        let (scope, holder_count) = (self.get_sampling_scope(epoch), counts.holder_counts[0]);
        let is_counted = scope.is_counted(position, holder_count, counts.answer_count, decision);
        is_counted.await.then_some(holder_count)
    }
}
