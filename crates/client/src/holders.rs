//! Counts the validators that hold their shards of reports (CE 232 and 251).

use std::collections::BTreeMap;

use coreguard_protocol::{
    ChainView, Epoch, PeerDetails, Slot, ValIndex, VerifiedGuarantee,
    messages::{HoldingsRequest, ListPosition, MAX_REQUESTED_POSITIONS},
};
use coreguard_request::methods::{CheckShards, ConfirmHoldings};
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

/// The answers about some reports.
pub(crate) struct HolderCounts {
    pending_count: usize,
    pub answer_count: usize,
    /// The number of holders of each report.
    pub holder_counts: Vec<usize>,
}

impl HolderCounts {
    fn new(validator_count: ValIndex, report_count: usize) -> Self {
        let holder_counts = vec![0; report_count];
        Self { pending_count: validator_count.into(), answer_count: 0, holder_counts }
    }

    /// Counts one validator, which has not answered if `holdings` is `None`.
    fn add_reply(&mut self, holdings: Option<&[bool]>) {
        self.pending_count = self.pending_count.saturating_sub(1);
        self.answer_count += usize::from(holdings.is_some());
        (self.holder_counts.iter_mut().zip(holdings.into_iter().flatten()))
            .for_each(|(count, &is_held)| *count += usize::from(is_held));
    }
}

impl Client {
    /// Returns `true` for each of `guarantees` whose shards a quorum confirms, and `false` for each
    /// that two thirds do not confirm. Validators confirm no pending entry of a settled slot.
    pub(crate) async fn poll_holders(
        &self,
        mut guarantees: Vec<VerifiedGuarantee>,
        mode: PollMode,
    ) -> Result<BTreeMap<ListPosition, bool>, Error> {
        guarantees.sort_by_key(|guarantee| ListPosition::from(guarantee));
        let (parameters, mut results) = (self.parameters(), BTreeMap::new());
        for page in guarantees.chunks(MAX_REQUESTED_POSITIONS) {
            let epoch = self.fetch_epochs_since(page[0].anchor_slot()).await?;
            let counts = self.count_holders(&epoch, page, mode).await;
            for (guarantee, count) in page.iter().zip(counts.holder_counts) {
                let is_held = count >= parameters.quorum();
                if is_held || counts.answer_count - count >= parameters.two_thirds() {
                    results.insert(guarantee.into(), is_held);
                }
            }
        }
        Ok(results)
    }

    /// Counts the validators of `epoch` that hold `positions` themselves, also beyond a quorum.
    pub(crate) async fn count_current_holders(
        &self,
        epoch: &Epoch,
        positions: &Vec<ListPosition>,
    ) -> HolderCounts {
        let ask = async |_, peer| self.fetch_holdings(peer, positions, None).await.ok_or(());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let mut counts = HolderCounts::new(self.parameters().validator_count, positions.len());
        for reply in
            self.recovery.query_all_validators(epoch, MIN_STRAGGLER_WAIT, deadline, &ask).await
        {
            counts.add_reply(reply.and_then(Result::ok).as_deref());
        }
        counts
    }

    /// Counts the indices that hold each of `page`, until more answers would decide nothing.
    async fn count_holders(
        &self,
        epoch: &Epoch,
        page: &[VerifiedGuarantee],
        mode: PollMode,
    ) -> HolderCounts {
        let (parameters, quorum) = (self.parameters(), self.parameters().quorum());
        let positions = Vec::from_iter(page.iter().map(ListPosition::from));
        let summary = HoldingsRequest::new(page).filter(|summary| {
            page.len() >= MIN_SUMMARIZED_COUNT && summary.is_within_limit(parameters)
        });
        let counts = watch::Sender::new(HolderCounts::new(parameters.validator_count, page.len()));
        let ask = async |validator, peer| {
            let mut holdings = self.fetch_holdings(peer, &positions, summary.as_ref()).await;
            if let Some(holdings) = &mut holdings {
                Box::pin(self.add_former_holdings(epoch, validator, page, holdings)).await;
            }
            counts.send_modify(|counts| counts.add_reply(holdings.as_deref()));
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
            _ = self.recovery.query_all_validators(epoch, timeout, started_at + timeout, &ask) => {}
        }
        counts.send_replace(HolderCounts::new(0, 0))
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
