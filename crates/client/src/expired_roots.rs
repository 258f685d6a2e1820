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
    /// Returns the root of each of `keys` that enough validators name as the only one whose shard they
    /// held. It fails if under two thirds answer, or if the silent ones could confirm a further root.
    ///
    /// A package hash needs two thirds. Those include an honest holder of every certified report, so no
    /// other root was certified. An empty reply shows nothing, since a holder may have lost its roots.
    /// A key that is itself a root has no alternative, so over a third suffice.
    pub(crate) async fn fetch_expired_roots(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        let (mut confirmed, required) = (BTreeMap::new(), self.parameters().two_thirds());
        let get_min_holder_count = |key| match key {
            GuaranteeKey::SegmentsRoot(_) => self.parameters().confirmation_threshold(),
            _ => required,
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
            // For each key, the number of replies with each sole root.
            let mut tallies = vec![BTreeMap::<SegmentTreeRoot, usize>::new(); batch.len()];
            let add_reply = |reply: Result<Vec<Vec<SegmentTreeRoot>>, RequestError>| {
                actual += usize::from(match &reply {
                    // An earlier release has kept no roots.
                    Err(RequestError::Refused(refusal)) => refusal.reason == Reason::Unsupported,
                    reply => reply.is_ok(),
                });
                for ((&key, counts), roots) in
                    batch.iter().zip(&mut tallies).zip(reply.unwrap_or_default())
                {
                    if let [root] = roots[..] {
                        let holder_count = counts.entry(root).or_default();
                        *holder_count += 1;
                        if *holder_count >= get_min_holder_count(key) {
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
            for (key, counts) in batch.iter().zip(tallies) {
                let holder_count = counts.into_values().max().unwrap_or(0);
                let quorum = actual - holder_count + get_min_holder_count(*key);
                if quorum <= validator_count && !confirmed.contains_key(key) {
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
