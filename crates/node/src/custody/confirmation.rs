//! Stores guarantees that this validator finds in its peers' history.
//!
//! A past group can sign at any time, and a faulty peer can list what it signed. So a guarantee
//! that is not acceptable as live is stored only once more than a third of the validator indices
//! hold it. By induction, some honest validator received it in its distribution window.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::repeat,
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, Reason, Refusal, ValIndex, VerifiedGuarantee, list_tenures,
    messages::{ListPosition, ListSpan, MAX_SPANS},
};
use coreguard_request::{Fanout, methods::ConfirmSpans};
use futures::StreamExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::{Arrival, Origin, Synchronizer};
use crate::request::RequestError;

/// The queries in flight. It doubles at each `WIDENING_INTERVAL`.
const INITIAL_QUERY_COUNT: usize = 64;
const WIDENING_INTERVAL: Duration = Duration::from_millis(300);
/// A slot's 341 entries are single after two splits.
const PARTS_PER_SPAN: usize = 32;
/// Many validators may poll at once, so the interval grows with V squared: 3 s at 1,023.
const POLL_INTERVAL_PER_PAIR: Duration = Duration::from_micros(3);

/// The result of asking the validators for some spans.
struct Poll {
    /// For each span, the indices that hold it.
    holders: Vec<BTreeSet<ValIndex>>,
    responders: BTreeSet<ValIndex>,
}

impl Synchronizer {
    /// Returns those of `guarantees` that were stored. The others are expired, or have too few
    /// holders to be certified. It fails if too few validators answer to tell.
    pub(super) async fn store_history(
        &self,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (mut stored, unconfirmed) = self.store_guarantees(Origin::Live, guarantees).await?;
        let mut unconfirmed: BTreeMap<ListPosition, _> =
            unconfirmed.into_iter().map(|guarantee| ((&guarantee).into(), guarantee)).collect();
        for positions in Vec::from_iter(unconfirmed.keys().copied()).chunks(MAX_SPANS) {
            let mut spans = Vec::from_iter(
                positions.chunk_by(|left, right| left.anchor_slot == right.anchor_slot),
            );
            while !spans.is_empty() {
                let confirmed = self.confirm_spans(&mut spans).await?;
                let guarantees =
                    confirmed.iter().filter_map(|position| unconfirmed.remove(position));
                stored.extend(
                    self.store_guarantees(Origin::Confirmed, guarantees.collect()).await?.0,
                );
            }
        }
        Ok(stored)
    }

    /// Returns the guarantees stored, and those that need a confirmation.
    async fn store_guarantees(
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

    /// Returns the entries of those `spans` that enough validators hold, and replaces each other
    /// span by its parts.
    async fn confirm_spans(
        &self,
        spans: &mut Vec<&[ListPosition]>,
    ) -> Result<Vec<ListPosition>, Reason> {
        let (parameters, mut confirmed) = (self.chain.parameters(), Vec::new());
        self.wait_for_poll_turn().await;
        let Poll { holders, responders } = self.poll_spans(spans).await;
        for (span, holders) in std::mem::take(spans).into_iter().zip(holders) {
            if holders.len() >= parameters.confirmation_threshold() {
                confirmed.extend(span);
            } else if span.len() > 1 {
                spans.extend(span.chunks(span.len().div_ceil(PARTS_PER_SPAN)));
            } else if responders.len() + 1 < parameters.quorum() {
                // Without a quorum, this validator included, the silent ones may hold it.
                return Err(Reason::NotSynced);
            }
        }
        Ok(confirmed)
    }

    /// Unlike with a `Pacer`, a wait that is cancelled delays no later poll.
    async fn wait_for_poll_turn(&self) {
        let pair_count = u32::from(self.chain.parameters().validator_count).pow(2);
        let mut polls = self.transfers.polls.lock().await;
        while let Err(delay) = polls.try_charge(Instant::now(), POLL_INTERVAL_PER_PAIR * pair_count)
        {
            sleep(delay).await;
        }
    }

    /// Asks until every span is confirmed, or nobody is left.
    async fn poll_spans(&self, spans: &[&[ListPosition]]) -> Poll {
        let request = &Vec::from_iter(spans.iter().filter_map(|span| ListSpan::new(span)));
        let queries = self.list_holders().map(|(validator, peer)| async move {
            (validator, self.check_spans(&peer, spans, request).await)
        });
        let threshold = self.chain.parameters().confirmation_threshold();
        let mut poll =
            Poll { holders: vec![BTreeSet::new(); spans.len()], responders: BTreeSet::new() };
        let mut replies = Fanout::new(queries, INITIAL_QUERY_COUNT)
            .widen_every(self.load.scale_duration(WIDENING_INTERVAL));
        while poll.holders.iter().any(|holders| holders.len() < threshold)
            && let Some((validator, reply)) = replies.next().await
        {
            let Ok(matches) = reply else { continue };
            poll.responders.insert(validator);
            for (holders, is_held) in poll.holders.iter_mut().zip(matches) {
                holders.extend(is_held.then_some(validator));
            }
        }
        poll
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
