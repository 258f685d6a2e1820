//! Confirms the segments roots of expired packages (CE 253).
//!
//! Validators answer from the ledger's events. No event proves the root of a package that expired before
//! the first block or was only guaranteed, so their replies are counted.
//!
//! A reader fetches the package from one of its holders over CE 247, with a zero erasure root. It
//! sends the package's core and anchor slot to all validators over CE 253. A root is confirmed if
//! two thirds send only that root. An import by segments root needs only CE 253, and more than a
//! third. A refilled or new validator answers from the ledger's events. It cannot name a parent
//! that was never certified, or that expired before the ledger's first block.

use std::{collections::BTreeMap, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Epoch, Parameters, SegmentTreeRoot, Validator,
    messages::{ExpiredKey, GuaranteeKey, MAX_EXPIRED_KEYS},
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_request::{CallError, Decision, Fanout, call, methods::FindExpiredRoots};
use futures::{FutureExt, future::try_join_all};
use tokio::time::timeout;

use crate::{Error, FetchOptions, Recovery, Source};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const FETCH_OPTIONS: FetchOptions = FetchOptions {
    source: Source::Any,
    class: TrafficClass::Reads,
    timeout: REQUEST_TIMEOUT.saturating_mul(2),
};

/// Counts the validators that name a root as the only one of a key.
///
/// A package hash needs two thirds. Those include an honest validator that knows every certified
/// report, so no other root was certified. An empty reply shows nothing, since a holder may have lost its roots.
/// A key that is itself a root has no alternative, so over a third suffice.
struct ExpiredRootTally<'a> {
    parameters: &'a Parameters,
    keys: &'a [ExpiredKey],
    /// For each of `keys`, the number of replies with each sole root.
    holder_counts: Vec<BTreeMap<SegmentTreeRoot, usize>>,
    reply_count: usize,
}

impl<'a> ExpiredRootTally<'a> {
    /// Creates the tally of a request for `keys`.
    fn new(parameters: &'a Parameters, keys: &'a [ExpiredKey]) -> Self {
        Self { parameters, keys, holder_counts: vec![BTreeMap::new(); keys.len()], reply_count: 0 }
    }

    /// Adds the only reply of one validator.
    fn add_reply(&mut self, reply: &[Vec<SegmentTreeRoot>]) {
        self.reply_count += 1;
        for (counts, roots) in self.holder_counts.iter_mut().zip(reply) {
            if let [root] = roots[..] {
                *counts.entry(root).or_default() += 1;
            }
        }
    }

    /// Iterates over the keys in order, and yields the root of each that is confirmed.
    fn iterate_roots(&self) -> impl Iterator<Item = Option<SegmentTreeRoot>> {
        self.iterate_candidates().map(|(root, missing_count)| root.filter(|_| missing_count == 0))
    }

    /// Returns the number of replies that a final result needs, if under two thirds have replied or
    /// the silent validators could confirm a further root.
    fn find_unmet_quorum(&self) -> Option<usize> {
        if self.reply_count < self.parameters.two_thirds() {
            return Some(self.parameters.two_thirds());
        }
        let reachable = self.reply_count + 1..=self.parameters.validator_count.into();
        (self.iterate_candidates().map(|(_, missing_count)| self.reply_count + missing_count))
            .find(|quorum| reachable.contains(quorum))
    }

    /// Yields each key's most frequent root, and the number of further holders that would confirm it.
    fn iterate_candidates(&self) -> impl Iterator<Item = (Option<SegmentTreeRoot>, usize)> {
        self.keys.iter().zip(&self.holder_counts).map(|(key, counts)| {
            let min_count = match key {
                ExpiredKey::Package { .. } => self.parameters.two_thirds(),
                ExpiredKey::SegmentsRoot(_) => self.parameters.confirmation_threshold(),
            };
            let (root, count) = counts.iter().max_by_key(|&(_, count)| count).unzip();
            (root.copied(), min_count.saturating_sub(*count.unwrap_or(&0)))
        })
    }
}

impl Recovery {
    /// Returns the root of each of `keys` that enough validators of `epoch` name as its only one. It
    /// fails if under two thirds answer, or if the silent ones could confirm a further root.
    pub async fn fetch_expired_roots(
        &self,
        epoch: &Epoch,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        let mut confirmed = BTreeMap::new();
        for batch in keys.chunks(MAX_EXPIRED_KEYS) {
            let fetches =
                Vec::from_iter(batch.iter().map(|&key| self.fetch_expired_key(key).boxed()));
            let expired_keys = try_join_all(fetches).await?;
            // An empty request still tells an outage from a package that nobody has kept.
            let (batch, request): (Vec<GuaranteeKey>, Vec<_>) = (batch.iter().zip(expired_keys))
                .filter_map(|(&key, expired_key)| Some((key, expired_key?)))
                .unzip();
            let roots = self.poll_expired_roots(epoch, &request).await?;
            confirmed
                .extend(batch.into_iter().zip(roots).filter_map(|(key, root)| Some((key, root?))));
        }
        Ok(confirmed)
    }

    async fn poll_expired_roots(
        &self,
        epoch: &Epoch,
        keys: &Vec<ExpiredKey>,
    ) -> Result<Vec<Option<SegmentTreeRoot>>, Error> {
        let endpoint = &self.inner.endpoint;
        let mut peers = Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
        peers.retain(|peer| peer.id != endpoint.local_id());
        let requests = Vec::from_iter(peers.iter().map(|peer| {
            timeout(
                REQUEST_TIMEOUT,
                call::<FindExpiredRoots>(endpoint, peer, TrafficClass::Critical, keys),
            )
        }));
        let mut tally = ExpiredRootTally::new(self.parameters(), keys);
        let add_reply = |reply: Result<Result<Vec<Vec<SegmentTreeRoot>>, CallError>, _>| {
            if let Ok(Ok(roots)) = reply {
                tally.add_reply(&roots);
            }
            Decision::stop_if(
                tally.find_unmet_quorum().is_none()
                    && tally.iterate_roots().all(|root| root.is_some()),
            )
        };
        Fanout::all(requests).run(add_reply).await;
        match tally.find_unmet_quorum() {
            Some(quorum) => Err(Error::TooFewRoots { actual: tally.reply_count, quorum }),
            None => Ok(tally.iterate_roots().collect()),
        }
    }

    /// Adds the package's own core and anchor slot to a package hash, which any guarantors can repeat.
    /// Returns `None` if no validator supplies that package.
    async fn fetch_expired_key(&self, key: GuaranteeKey) -> Result<Option<ExpiredKey>, Error> {
        let hash = match key {
            GuaranteeKey::Package(hash) => hash,
            GuaranteeKey::SegmentsRoot(root) => return Ok(Some(ExpiredKey::SegmentsRoot(root))),
            GuaranteeKey::Report(_) => return Ok(None),
        };
        Ok(self.fetch_parent_package(hash, FETCH_OPTIONS).await?.and_then(|package| {
            let core = BuilderAuthorizer::parse(package.contents()).ok()?.core;
            Some(ExpiredKey::Package { hash, core, anchor_slot: package.anchor_slot() })
        }))
    }
}
