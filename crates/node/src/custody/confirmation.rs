//! Stores guarantees that this validator finds in its peers' history.
//!
//! A past group can sign at any time, and a faulty peer can list what it signed. So a guarantee
//! that is not acceptable as live is stored only once more than a third of the validator indices
//! hold it. By induction, some honest validator received it in its distribution window.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::repeat,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, Refusal, ValIndex, VerifiedGuarantee, list_tenures,
    messages::{ListPosition, ListSpan, MAX_SPANS},
};
use coreguard_request::{Fanout, methods::ConfirmSpans};
use coreguard_runtime::{Pool, run_blocking};
use futures::StreamExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::{Arrival, Origin, Synchronizer};
use crate::{
    request::RequestError,
    timing::{POLL_WIDENING_INTERVAL, QUERY_INTERVAL_PER_PAIR},
};

/// The queries in flight. It doubles at each `POLL_WIDENING_INTERVAL`.
const INITIAL_QUERY_COUNT: usize = 64;
/// Once this many have answered, a span is split unless `MIN_SAMPLED_HOLDER_COUNT` hold it.
const SAMPLE_SIZE: usize = 48;
const MIN_SAMPLED_HOLDER_COUNT: usize = SAMPLE_SIZE / 4;
/// A slot's 341 entries are single after two splits.
const PARTS_PER_SPAN: usize = 32;
/// Live shards wait behind a commit, so it takes a few milliseconds at most.
const GUARANTEES_PER_COMMIT: usize = 1_024;

/// Consecutive entries of one anchor slot's listing, and the indices known to hold all of them.
struct Span<'a> {
    entries: &'a [ListPosition],
    holders: BTreeSet<ValIndex>,
}

impl Synchronizer {
    /// Returns those of `guarantees` that were stored. The others are expired, or have too few
    /// holders to be certified. It fails if too few validators answer to tell.
    pub(super) async fn store_history(
        &self,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (mut stored, late) = self.store_guarantees(Origin::Live, guarantees).await?;
        stored.extend(self.store_confirmed(late).await?);
        Ok(stored)
    }

    /// Polls the validators, and stores and returns those of `late` that enough of them hold.
    pub(super) async fn store_confirmed(
        &self,
        late: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let parameters = self.chain.parameters();
        let mut pending: BTreeMap<ListPosition, _> =
            late.into_iter().map(|guarantee| ((&guarantee).into(), guarantee)).collect();
        let listing = self.merge_with_own_listing(pending.keys().copied().collect()).await?;
        let mut queue: Vec<_> = (listing
            .chunk_by(|left, right| left.anchor_slot == right.anchor_slot))
        .filter_map(|entries| Span::trim(entries, &pending, &BTreeSet::new()))
        .collect();
        let (mut stored, mut is_decided) = (Vec::new(), true);
        while !queue.is_empty() {
            let mut spans = queue.split_off(queue.len().saturating_sub(MAX_SPANS));
            let responder_count = self.poll_spans(&mut spans).await;
            let mut confirmed = Vec::new();
            for span in spans {
                if span.holders.len() >= parameters.confirmation_threshold() {
                    confirmed.extend(span.entries.iter().filter_map(|entry| pending.remove(entry)));
                } else if responder_count.is_none() && !span.is_mismatched() {
                    queue.push(span);
                } else if span.entries.len() > 1 {
                    let parts = span.entries.chunks(span.entries.len().div_ceil(PARTS_PER_SPAN));
                    queue
                        .extend(parts.filter_map(|part| Span::trim(part, &pending, &span.holders)));
                } else {
                    // Without a quorum, this validator included, the silent ones may hold it.
                    is_decided &= responder_count >= Some(parameters.quorum() - 1);
                }
            }
            for batch in confirmed.chunks(GUARANTEES_PER_COMMIT) {
                stored.extend(self.store_guarantees(Origin::Confirmed, batch.to_vec()).await?.0);
            }
        }
        if is_decided { Ok(stored) } else { Err(Reason::NotSynced.into()) }
    }

    /// Returns the guarantees stored, and those that need a confirmation.
    pub(super) async fn store_guarantees(
        &self,
        origin: Origin,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<(Vec<VerifiedGuarantee>, Vec<VerifiedGuarantee>), RequestError> {
        let arrivals = guarantees.iter().map(|guarantee| Arrival::new(guarantee.clone(), None));
        let outcomes = self.custody.ingest.store_all(origin, arrivals.collect()).await?;
        let (mut stored, mut unconfirmed) = (Vec::new(), Vec::new());
        for (guarantee, outcome) in guarantees.into_iter().zip(outcomes) {
            match outcome.map_err(|error| error.0.reason) {
                Ok(_) => stored.push(guarantee),
                Err(Reason::StaleAnchor | Reason::FutureAnchor | Reason::RateLimited) => {
                    unconfirmed.push(guarantee)
                }
                Err(Reason::Expired) => {}
                Err(reason) => return Err(reason.into()),
            }
        }
        Ok((stored, unconfirmed))
    }

    /// Adds the stored entries of the same anchor slots, because a span must omit none that peers list.
    async fn merge_with_own_listing(
        &self,
        mut positions: BTreeSet<ListPosition>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let catalog = self.custody.catalog.clone();
        run_blocking(Pool::Short, move || {
            for slot in BTreeSet::from_iter(positions.iter().map(|entry| entry.anchor_slot)) {
                positions.extend(catalog.list_slot(slot)?);
            }
            Ok(Vec::from_iter(positions))
        })
        .await
    }

    /// Asks until every span is confirmed or nobody is left, and returns the number of indices that
    /// answered. It returns `None` early if a sample shows that a span has to be split.
    async fn poll_spans(&self, spans: &mut [Span<'_>]) -> Option<usize> {
        let entries = &Vec::from_iter(spans.iter().map(|span| span.entries));
        let request = &Vec::from_iter(entries.iter().filter_map(|span| ListSpan::new(span)));
        let queries = self.list_holders().map(|(validator, peer)| async move {
            self.wait_for_query_turn().await;
            (validator, self.check_spans(&peer, entries, request).await)
        });
        let mut replies =
            Fanout::new(queries, INITIAL_QUERY_COUNT).widen_every(POLL_WIDENING_INTERVAL);
        let (threshold, mut responders) =
            (self.chain.parameters().confirmation_threshold(), BTreeSet::new());
        while spans.iter().any(|span| span.holders.len() < threshold)
            && let Some((validator, reply)) = replies.next().await
        {
            let Ok(matches) = reply else { continue };
            responders.insert(validator);
            for (span, is_held) in spans.iter_mut().zip(matches) {
                span.holders.extend(is_held.then_some(validator));
            }
            if responders.len() == SAMPLE_SIZE && spans.iter().any(Span::is_mismatched) {
                return None;
            }
        }
        Some(responders.len())
    }

    /// Unlike with a `Pacer`, a wait that is cancelled delays no later query.
    async fn wait_for_query_turn(&self) {
        let pair_count = u32::from(self.chain.parameters().validator_count).pow(2);
        let mut limiter = self.transfers.queries.lock().await;
        self.load.pace_background(1).await;
        while let Err(delay) =
            limiter.try_charge(Instant::now(), QUERY_INTERVAL_PER_PAIR * pair_count)
        {
            sleep(delay).await;
        }
    }

    /// Returns whether `peer` holds each of `spans`, which `request` encodes.
    async fn check_spans(
        &self,
        peer: &PeerDetails,
        spans: &[&[ListPosition]],
        request: &Vec<ListSpan>,
    ) -> Result<Vec<bool>, RequestError> {
        let reply = self.peers.call::<ConfirmSpans>(peer, request).await;
        if reply != Err(Reason::Unsupported.into()) {
            return reply;
        }
        // During a rolling upgrade from 0.1.0, most peers answer only CE 205.
        let hashes: Vec<_> = spans.concat().iter().map(|position| position.report_hash).collect();
        let held = self.recovery.copy_guarantees(peer, &hashes, TrafficClass::Background).await;
        let held: BTreeSet<_> =
            held.map_err(Refusal::from)?.iter().map(ListPosition::from).collect();
        Ok(spans.iter().map(|span| span.iter().all(|position| held.contains(position))).collect())
    }

    /// Iterates over the current validators in random order, and then over their predecessors.
    fn list_holders(&self) -> impl Iterator<Item = (ValIndex, PeerDetails)> + use<> {
        let (chain, slot) = (&*self.chain, self.chain.get_current_slot());
        let mut tenures: Vec<_> = (0..chain.parameters().validator_count)
            .flat_map(|validator| repeat(validator).zip(list_tenures(chain, validator, slot)))
            .filter(|(_, tenure)| tenure.holder.ed25519 != chain.own_key)
            .collect();
        tenures.shuffle(&mut chain.create_rng("confirmation"));
        tenures.sort_by_key(|(_, tenure)| Reverse(tenure.end_slot));
        tenures.into_iter().map(|(validator, tenure)| (validator, tenure.holder.to_peer()))
    }
}

impl<'a> Span<'a> {
    /// Returns the span from the first to the last of `entries` that is `pending`, if any is.
    fn trim(
        entries: &'a [ListPosition],
        pending: &BTreeMap<ListPosition, VerifiedGuarantee>,
        holders: &BTreeSet<ValIndex>,
    ) -> Option<Self> {
        let is_pending = |entry| pending.contains_key(entry);
        let range = entries.iter().position(is_pending)?..=entries.iter().rposition(is_pending)?;
        Some(Self { entries: &entries[range], holders: holders.clone() })
    }

    /// Returns whether a sample suggests that the validators' listings differ inside this span.
    fn is_mismatched(&self) -> bool {
        self.entries.len() > 1 && self.holders.len() < MIN_SAMPLED_HOLDER_COUNT
    }
}
