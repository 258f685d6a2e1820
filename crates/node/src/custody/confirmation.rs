//! Stores what this validator obtains from its peers' history.
//!
//! A quota keeps a past group from filling the disk with reports that it signs late. Such reports
//! must not crowd out a certified one, so a report that many peers hold is exempt.

use std::collections::BTreeMap;

use coreguard_network::TrafficClass;
use coreguard_protocol::{Reason, VerifiedGuarantee, WorkReportHash};
use futures::future::join_all;

use super::{Arrival, Origin, Synchronizer};
use crate::request::RequestError;

/// A sample that misleads costs disk space, or a delay until the next sweep.
const SAMPLED_PEER_COUNT: usize = 16;
const HASHES_PER_QUERY: usize = 256;

impl Synchronizer {
    /// Returns the guarantees of those `arrivals` that were stored. Only a local failure is an
    /// error: an invalid, expired or excess arrival is left out.
    pub(super) async fn store_history(
        &self,
        arrivals: Vec<Arrival>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (mut stored, excess) = self.store_arrivals(Origin::History, arrivals).await?;
        for arrivals in excess.chunks(HASHES_PER_QUERY) {
            let confirmed = self.select_widely_held(arrivals).await;
            stored.extend(self.store_arrivals(Origin::ConfirmedHistory, confirmed).await?.0);
        }
        Ok(stored)
    }

    /// Returns the guarantees stored, and the arrivals that exceed the quota.
    async fn store_arrivals(
        &self,
        origin: Origin,
        arrivals: Vec<Arrival>,
    ) -> Result<(Vec<VerifiedGuarantee>, Vec<Arrival>), RequestError> {
        let outcomes = self.custody.ingest.store_all(origin, arrivals.clone()).await?;
        let (mut stored, mut excess) = (Vec::new(), Vec::new());
        for (arrival, outcome) in arrivals.into_iter().zip(outcomes) {
            match outcome.map_err(|error| error.0.reason) {
                Ok(outcome) => stored.push(outcome.guarantee),
                Err(Reason::RateLimited) => excess.push(arrival),
                Err(
                    Reason::BadGuarantee
                    | Reason::BadShard
                    | Reason::Expired
                    | Reason::FutureAnchor
                    | Reason::UnknownEpoch,
                ) => {}
                Err(reason) => return Err(reason.into()),
            }
        }
        Ok((stored, excess))
    }

    /// Returns those of `arrivals` that more than a third of the responding sample holds.
    async fn select_widely_held(&self, arrivals: &[Arrival]) -> Vec<Arrival> {
        let hashes: &Vec<_> = &arrivals.iter().map(Arrival::get_report_hash).collect();
        let peers = self.peers.sample(&mut self.chain.create_rng("confirmation"));
        let queries = peers.take(SAMPLED_PEER_COUNT).map(|peer| async move {
            self.recovery.copy_guarantees(&peer, hashes, TrafficClass::Background).await
        });
        let replies: Vec<_> = join_all(queries).await.into_iter().flatten().collect();
        let mut holder_counts = BTreeMap::<WorkReportHash, usize>::new();
        for guarantee in replies.iter().flatten() {
            *holder_counts.entry(guarantee.report_hash()).or_default() += 1;
        }
        holder_counts.retain(|_, count| 3 * *count > replies.len());
        let selected =
            arrivals.iter().zip(hashes).filter(|(_, hash)| holder_counts.contains_key(hash));
        selected.map(|(arrival, _)| arrival.clone()).collect()
    }
}
