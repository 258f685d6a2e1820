//! Asks all validators which guarantees they hold their shards of (CE 232, 243 and 251).

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::identity,
};

use coreguard_protocol::{
    ChainView, Epoch, PeerDetails, Slot, ValIndex, VerifiedGuarantee,
    messages::{HoldingsRequest, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::methods::{CheckCertified, CheckShards, ConfirmHoldings};
use futures::future::join_all;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{Client, Error, client::REQUEST_TIMEOUT, status::MIN_STRAGGLER_WAIT};

/// Fewer positions are sent one by one, which never needs a second round trip.
const MIN_SUMMARIZED_COUNT: usize = 16;

/// For how long a poll waits for slow validators.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PollMode {
    /// While they could complete a quorum of holders.
    Complete,
    /// While they could complete a quorum of answers, for a caller that soon asks again.
    Repeated,
}

/// The answers about one page of guarantees.
struct HolderCounts {
    pending_count: usize,
    answer_count: usize,
    holder_counts: Vec<usize>,
}

impl Client {
    /// Returns whether each of `guarantees` is certified: `true` if a quorum of validators confirms,
    /// over authenticated connections, that it holds the shards, and `false` if two thirds deny it.
    /// It is also `true` if more than a third have counted such a quorum earlier. Otherwise it is
    /// `None`, since validators that are down or lost a disk may have assured it.
    pub async fn check_certified(
        &self,
        guarantees: &[VerifiedGuarantee],
    ) -> Result<Vec<Option<bool>>, Error> {
        self.poll_certified(guarantees, PollMode::Complete).await
    }

    pub(crate) async fn poll_certified(
        &self,
        guarantees: &[VerifiedGuarantee],
        mode: PollMode,
    ) -> Result<Vec<Option<bool>>, Error> {
        let mut sorted = guarantees.to_vec();
        sorted.sort_by_key(|guarantee| ListPosition::from(guarantee));
        let first_slot = sorted.first().map_or(Slot::MAX, VerifiedGuarantee::anchor_slot);
        let (epoch, mut results) = (self.fetch_epochs_since(first_slot).await?, BTreeMap::new());
        for page in sorted.chunks(MAX_REQUESTED_POSITIONS) {
            let hashes = page.iter().map(VerifiedGuarantee::report_hash);
            results.extend(hashes.zip(self.poll_holders(&epoch, page, mode).await));
        }
        let settled_end = self.parameters().get_settled_anchor_end(self.get_current_slot());
        let unknown = Vec::from_iter(sorted.iter().map(ListPosition::from).filter(|position| {
            position.anchor_slot < settled_end && results[&position.report_hash].is_none()
        }));
        for page in unknown.chunks(MAX_REQUESTED_POSITIONS).filter(|_| mode == PollMode::Complete) {
            let confirmed = Box::pin(self.select_confirmed(&epoch, page.to_vec())).await;
            results.extend(confirmed.iter().map(|position| (position.report_hash, Some(true))));
        }
        Ok(guarantees.iter().map(|guarantee| results[&guarantee.report_hash()]).collect())
    }

    /// Keeps the `positions` whose shards two thirds of the validators deny. It needs no guarantees,
    /// so it also decides reports that liars have invented.
    pub(crate) async fn select_denied(
        &self,
        positions: BTreeSet<ListPosition>,
    ) -> Result<BTreeSet<ListPosition>, Error> {
        let mut denied = BTreeSet::new();
        for page in Vec::from_iter(positions).chunks(MAX_REQUESTED_POSITIONS).map(Vec::from) {
            let epoch = self.fetch_epochs_since(page[0].anchor_slot).await?;
            let ask = async |validator, peer| {
                let mut holdings = self.fetch_holdings(peer, &page, None).await.ok_or(None)?;
                let predecessors = self.list_predecessors(&epoch, validator, page[0].anchor_slot);
                let fetch = |predecessor| self.fetch_holdings(predecessor, &page, None);
                for reply in join_all(predecessors.into_iter().map(fetch)).await {
                    (holdings.iter_mut().zip(reply.into_iter().flatten()))
                        .for_each(|(is_held, is_held_earlier)| *is_held |= is_held_earlier);
                }
                // The wait for stragglers starts after two thirds of successes, so a liar's claim
                // must not count as one.
                if holdings.contains(&true) { Err(Some(holdings)) } else { Ok(holdings) }
            };
            let deadline = Instant::now() + 2 * REQUEST_TIMEOUT;
            let replies = self.recovery.ask_all(&epoch, MIN_STRAGGLER_WAIT, deadline, &ask);
            let replies = replies.await.into_iter().flatten();
            let replies =
                Vec::from_iter(replies.filter_map(|reply| reply.map_or_else(identity, Some)));
            for (index, &position) in page.iter().enumerate() {
                let denial_count = replies.iter().filter(|holdings| !holdings[index]).count();
                denied.extend((denial_count >= self.parameters().two_thirds()).then_some(position));
            }
        }
        Ok(denied)
    }

    /// Keeps the `positions` of which more than a third of the validators have counted a quorum of holders.
    async fn select_confirmed(
        &self,
        epoch: &Epoch,
        positions: Vec<ListPosition>,
    ) -> Vec<ListPosition> {
        let ask = async |_, peer| self.call::<CheckCertified>(peer, &positions).await.map_err(drop);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let replies = self.recovery.ask_all(epoch, MIN_STRAGGLER_WAIT, deadline, &ask).await;
        let replies = Vec::from_iter(replies.into_iter().flatten().flatten());
        let is_confirmed = |index: usize| {
            let confirmations = replies.iter().filter(|reply| reply.get(index) == Some(&true));
            confirmations.count() >= self.parameters().confirmation_threshold()
        };
        (0..positions.len())
            .filter(|&index| is_confirmed(index))
            .map(|index| positions[index])
            .collect()
    }

    async fn poll_holders(
        &self,
        epoch: &Epoch,
        page: &[VerifiedGuarantee],
        mode: PollMode,
    ) -> Vec<Option<bool>> {
        let (parameters, quorum) = (self.parameters(), self.parameters().quorum());
        let positions = Vec::from_iter(page.iter().map(ListPosition::from));
        let summary = HoldingsRequest::new(page).filter(|summary| {
            page.len() >= MIN_SUMMARIZED_COUNT && summary.is_within_limit(parameters)
        });
        let counts = watch::Sender::new(HolderCounts {
            pending_count: parameters.validator_count.into(),
            answer_count: 0,
            holder_counts: vec![0; page.len()],
        });
        let ask = async |validator, peer| {
            let mut holdings = self.fetch_holdings(peer, &positions, summary.as_ref()).await;
            if let Some(holdings) = &mut holdings {
                Box::pin(self.add_former_holdings(epoch, validator, page, holdings)).await;
            }
            counts.send_modify(|counts| {
                counts.pending_count = counts.pending_count.saturating_sub(1);
                counts.answer_count += usize::from(holdings.is_some());
                (counts.holder_counts.iter_mut().zip(holdings.iter().flatten()))
                    .for_each(|(count, &is_held)| *count += usize::from(is_held));
            });
            holdings.map(drop).ok_or(())
        };
        let is_all_certified =
            |counts: &HolderCounts| counts.holder_counts.iter().all(|&count| count >= quorum);
        let is_decided = |counts: &HolderCounts| {
            let is_open = |&count: &usize| count < quorum && count + counts.pending_count >= quorum;
            !counts.holder_counts.iter().any(is_open)
                || mode == PollMode::Repeated && counts.answer_count >= quorum
        };
        let (started_at, timeout) = (Instant::now(), 2 * REQUEST_TIMEOUT);
        let wait_for_stragglers = async {
            _ = counts.subscribe().wait_for(is_decided).await;
            sleep(2 * started_at.elapsed() + MIN_STRAGGLER_WAIT).await;
        };
        tokio::select! {
            biased;
            () = async { _ = counts.subscribe().wait_for(is_all_certified).await } => {}
            () = wait_for_stragglers => {}
            _ = self.recovery.ask_all(epoch, timeout, started_at + timeout, &ask) => {}
        }
        let HolderCounts { answer_count, holder_counts, .. } = &*counts.borrow();
        let decide = |&count: &usize| match count >= quorum {
            true => Some(true),
            false => (answer_count - count >= parameters.two_thirds()).then_some(false),
        };
        holder_counts.iter().map(decide).collect()
    }

    /// Sets those `holdings` of index `validator` that a replaced key has not handed over yet.
    async fn add_former_holdings(
        &self,
        epoch: &Epoch,
        validator: ValIndex,
        page: &[VerifiedGuarantee],
        holdings: &mut [bool],
    ) {
        let Some(first_index) = holdings.iter().position(|is_held| !is_held) else { return };
        let successor = epoch.get_validator(validator).to_peer();
        let predecessors =
            self.list_predecessors(epoch, validator, page[first_index].anchor_slot());
        if predecessors.is_empty() {
            return;
        }
        let missing = page.iter().zip(&*holdings).filter(|(_, is_held)| !**is_held);
        let missing = Vec::from_iter(missing.map(|(guarantee, _)| guarantee));
        let mut listed = self.recovery.select_listed(&successor, missing).await;
        for predecessor in predecessors {
            if listed.is_empty() {
                break;
            }
            let positions = Vec::from_iter(listed.iter().copied());
            let reply = self.fetch_holdings(predecessor, &positions, None).await;
            for (position, is_held) in positions.iter().zip(reply.into_iter().flatten()) {
                if is_held && let Ok(index) = page.binary_search_by_key(position, Into::into) {
                    holdings[index] = listed.remove(position);
                }
            }
        }
    }

    /// Returns the other keys that have had index `validator` from `first_slot` until `epoch`.
    fn list_predecessors(
        &self,
        epoch: &Epoch,
        validator: ValIndex,
        first_slot: Slot,
    ) -> Vec<PeerDetails> {
        let epochs = self.parameters().get_epoch_index(first_slot)..epoch.index();
        let successor = epoch.get_validator(validator).to_peer();
        let holders = self.schedule.get_holders(validator, epochs);
        holders
            .iter()
            .map(|holder| holder.to_peer())
            .filter(|peer| peer.id != successor.id)
            .collect()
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
        let holdings = self.call::<CheckShards>(peer, positions).await.ok()?;
        (holdings.len() == positions.len()).then_some(holdings)
    }
}
