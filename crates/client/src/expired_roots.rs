//! Confirms the segments roots of packages whose retention has ended (CE 253).

use std::collections::BTreeMap;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason, SegmentTreeRoot,
    messages::{GuaranteeKey, MAX_EXPIRED_KEYS},
};
use coreguard_recovery::{ExpiredRootTally, FetchOptions, Source};
use coreguard_request::{Decision, Fanout, methods::FindExpiredRoots};
use futures::{FutureExt, future::try_join_all};

use crate::{Client, Error, RequestError, client::REQUEST_TIMEOUT};

impl Client {
    /// Returns the root of each of `keys` that enough validators name as the only one whose shard they
    /// held. It fails if under two thirds answer, or if the silent ones could confirm a further root.
    pub(crate) async fn fetch_expired_roots(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        let mut confirmed = BTreeMap::new();
        let options = FetchOptions {
            source: Source::Any,
            class: TrafficClass::Reads,
            timeout: 2 * REQUEST_TIMEOUT,
        };
        for batch in keys.chunks(MAX_EXPIRED_KEYS) {
            let epoch = self.fetch_confirmed_epoch().await?;
            let fetches = Vec::from_iter(
                batch.iter().map(|&key| self.recovery.fetch_expired_key(key, options).boxed()),
            );
            let expired_keys = try_join_all(fetches).await?;
            // An empty request still tells an outage from a package that nobody has kept.
            let (batch, request): (Vec<GuaranteeKey>, Vec<_>) = (batch.iter().zip(expired_keys))
                .filter_map(|(&key, expired_key)| Some((key, expired_key?)))
                .unzip();
            let requests =
                Vec::from_iter(
                    epoch.roster().validators.iter().map(|validator| {
                        self.call::<FindExpiredRoots>(validator.to_peer(), &request)
                    }),
                );
            let mut tally = ExpiredRootTally::new(self.parameters(), &request);
            let add_reply = |reply: Result<Vec<Vec<SegmentTreeRoot>>, RequestError>| {
                match reply {
                    Ok(roots) => tally.add_reply(&roots),
                    // An earlier release has kept no roots.
                    Err(RequestError::Refused(refusal))
                        if refusal.reason == Reason::Unsupported =>
                    {
                        tally.add_reply(&[]);
                    }
                    Err(_) => {}
                }
                Decision::stop_if(
                    tally.find_unmet_quorum().is_none()
                        && tally.iterate_roots().all(|root| root.is_some()),
                )
            };
            Fanout::all(requests).run(add_reply).await;
            if let Some(quorum) = tally.find_unmet_quorum() {
                return Err(Error::TooFewAnswers { quorum, actual: tally.get_reply_count() });
            }
            let roots = batch.into_iter().zip(tally.iterate_roots());
            confirmed.extend(roots.filter_map(|(key, root)| Some((key, root?))));
        }
        Ok(confirmed)
    }
}
