//! Confirms the segments roots of packages whose retention has ended (CE 253).

use std::collections::BTreeMap;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, SegmentTreeRoot,
    messages::{ExpiredKey, GuaranteeKey, MAX_EXPIRED_KEYS},
};
use coreguard_recovery::{FetchOptions, Source};
use coreguard_refine::BuilderAuthorizer;
use coreguard_request::{Decision, Fanout, methods::FindExpiredRoots};
use futures::{FutureExt, future::try_join_all};

use crate::{Client, Error, RequestError, client::REQUEST_TIMEOUT};

impl Client {
    /// Returns the root of each of `keys` that over a third of the validators name as the only one whose
    /// shard they held, if two thirds name no other. Those include an honest holder of every certified
    /// report, so no other root was certified. It fails if fewer answer, or if the silent validators
    /// could confirm a further root.
    pub(crate) async fn fetch_expired_roots(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        let (mut confirmed, required) = (BTreeMap::new(), self.parameters().two_thirds());
        let min_holder_count = self.parameters().confirmation_threshold();
        let is_confirmed = |holder_count: usize, empty_count: usize| {
            holder_count >= min_holder_count && holder_count + empty_count >= required
        };
        for batch in keys.chunks(MAX_EXPIRED_KEYS) {
            let epoch = self.fetch_confirmed_epoch().await?;
            let fetches =
                Vec::from_iter(batch.iter().map(|&key| self.fetch_expired_key(key).boxed()));
            let expired_keys = try_join_all(fetches).await?;
            // An empty request still tells an outage from a package that nobody has kept.
            let (batch, request): (Vec<_>, Vec<_>) = (batch.iter().zip(expired_keys))
                .filter_map(|(&key, expired_key)| Some((key, expired_key?)))
                .unzip();
            let requests =
                Vec::from_iter(
                    epoch.roster().validators.iter().map(|validator| {
                        self.call::<FindExpiredRoots>(validator.to_peer(), &request)
                    }),
                );
            let mut actual = 0;
            // For each key, the replies without a root, and those with each sole root.
            let mut tallies = vec![(0, BTreeMap::<SegmentTreeRoot, usize>::new()); batch.len()];
            let add_reply = |reply: Result<Vec<Vec<SegmentTreeRoot>>, RequestError>| {
                actual += usize::from(match &reply {
                    // An earlier release has kept no roots.
                    Err(RequestError::Refused(refusal)) => refusal.reason == Reason::Unsupported,
                    reply => reply.is_ok(),
                });
                for ((&key, (empty_count, counts)), roots) in
                    batch.iter().zip(&mut tallies).zip(reply.unwrap_or_default())
                {
                    match roots[..] {
                        [] => *empty_count += 1,
                        [root] => *counts.entry(root).or_default() += 1,
                        _ => {}
                    }
                    for (&root, &count) in counts.iter() {
                        if is_confirmed(count, *empty_count) {
                            confirmed.insert(key, root);
                        }
                    }
                }
                Decision::stop_if(
                    actual >= required && batch.iter().all(|key| confirmed.contains_key(key)),
                )
            };
            Fanout::all(requests).run(add_reply).await;
            if actual < required {
                return Err(Error::TooFewAnswers { quorum: required, actual });
            }
            let validator_count = usize::from(self.parameters().validator_count);
            for (key, (empty_count, counts)) in batch.iter().zip(tallies) {
                let holder_count = counts.into_values().max().unwrap_or(0);
                let sufficient_count = (actual..=validator_count)
                    .find(|count| is_confirmed(holder_count + count - actual, empty_count));
                if let Some(quorum) = sufficient_count.filter(|_| !confirmed.contains_key(key)) {
                    return Err(Error::TooFewAnswers { quorum, actual });
                }
            }
        }
        Ok(confirmed)
    }

    /// Adds the package's own core and anchor slot to a package hash, which any guarantors can repeat.
    async fn fetch_expired_key(&self, key: GuaranteeKey) -> Result<Option<ExpiredKey>, Error> {
        let hash = match key {
            GuaranteeKey::Package(hash) => hash,
            GuaranteeKey::SegmentsRoot(root) => return Ok(Some(ExpiredKey::SegmentsRoot(root))),
            GuaranteeKey::Report(_) => return Ok(None),
        };
        let options = FetchOptions {
            source: Source::Any,
            class: TrafficClass::Reads,
            timeout: 2 * REQUEST_TIMEOUT,
        };
        let package = self.recovery.fetch_parent_package(hash, options).await?;
        Ok(package.and_then(|package| {
            let core = BuilderAuthorizer::parse(package.contents()).ok()?.core;
            Some(ExpiredKey::Package { hash, core, anchor_slot: package.anchor_slot() })
        }))
    }
}
