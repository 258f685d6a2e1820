//! Confirms the segments roots of packages whose retention has ended (CE 253).

use std::collections::BTreeMap;

use coreguard_protocol::{
    Reason, SegmentTreeRoot,
    messages::{GuaranteeKey, MAX_EXPIRED_KEYS},
};
use coreguard_request::{Decision, Fanout, methods::FindExpiredRoots};

use crate::{Client, Error, RequestError};

impl Client {
    /// Returns the root of each of `keys` that two thirds of the validators name as the only one whose
    /// shard they held. They include an honest holder of every certified report, so no other root
    /// was certified. It fails if fewer answer.
    pub(crate) async fn fetch_expired_roots(
        &self,
        keys: &[GuaranteeKey],
    ) -> Result<BTreeMap<GuaranteeKey, SegmentTreeRoot>, Error> {
        let (mut confirmed, required) = (BTreeMap::new(), self.parameters().two_thirds());
        for batch in keys.chunks(MAX_EXPIRED_KEYS).map(Vec::from) {
            let epoch = self.fetch_confirmed_epoch().await?;
            let requests =
                Vec::from_iter(
                    epoch.roster().validators.iter().map(|validator| {
                        self.call::<FindExpiredRoots>(validator.to_peer(), &batch)
                    }),
                );
            let (mut actual, mut counts) = (0, BTreeMap::<_, usize>::new());
            let add_reply = |reply: Result<Vec<Vec<SegmentTreeRoot>>, RequestError>| {
                actual += usize::from(match &reply {
                    // An earlier release has kept no roots.
                    Err(RequestError::Refused(refusal)) => refusal.reason == Reason::Unsupported,
                    reply => reply.is_ok(),
                });
                for (&key, roots) in batch.iter().zip(reply.unwrap_or_default()) {
                    let &[root] = &roots[..] else { continue };
                    let count = counts.entry((key, root)).or_default();
                    *count += 1;
                    confirmed.extend((*count == required).then_some((key, root)));
                }
                Decision::stop_if(batch.iter().all(|key| confirmed.contains_key(key)))
            };
            Fanout::all(requests).run(add_reply).await;
            if actual < required {
                return Err(Error::TooFewAnswers { quorum: required, actual });
            }
        }
        Ok(confirmed)
    }
}
