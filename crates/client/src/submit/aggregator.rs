//! Gets a package's assurances through a nearby validator (CE 255), if its guarantors are distant.
//!
//! The guarantors send the same assurances, so a failure here only loses the gain.
//! See `journal/aggregator.md`.

use std::time::Duration;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, ChainView, PeerDetails, PeerId, Reason, ValIndex, Validator, VerifiedGuarantee,
    VerifiedReceipt, WorkPackageHash, codec,
    messages::{MAX_STATUS_LEN, MIN_AGGREGATOR_GAIN, kind},
};
use coreguard_request::find_refusal;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::{guarantors::Guarantor, observer::Observer};
use crate::Client;

/// With this many candidates, a region with a fifth of the validators has none in 3% of the cases.
const CANDIDATE_COUNT: usize = 16;
/// An unused connection lasts about this long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(300);

/// Dials validators to learn their distance. Holds when it last did, and the task.
#[derive(Default)]
pub(crate) struct AggregatorSearch(Mutex<Option<(Instant, AbortOnDropHandle<()>)>>);

pub(super) struct Aggregator {
    pub index: ValIndex,
    peer: PeerDetails,
}

impl Client {
    /// Returns the nearest connected validator, if it is much nearer than a member of `group`.
    pub(super) fn select_aggregator(
        &self,
        package_hash: WorkPackageHash,
        group: &[Guarantor],
    ) -> Option<Aggregator> {
        let round_trips = group.iter().filter_map(|guarantor| self.get_round_trip_time(guarantor));
        let max_round_trip = round_trips.max()?.checked_sub(MIN_AGGREGATOR_GAIN)?;
        let epoch = self.schedule.get_epoch_at(self.get_current_slot())?;
        let validators = &epoch.roster().validators;
        // A client that submits only once would not use the result.
        if !self.recent_guarantees.is_empty() {
            self.search_aggregators(package_hash, validators);
        }
        let ids = Vec::from_iter(validators.iter().map(|validator| PeerId(validator.ed25519)));
        let is_usable = |&index: &usize| {
            let key = &ids[index].0;
            self.outdated_guarantors.get_time(key).or(self.slow_guarantors.get_time(key)).is_none()
        };
        let (_, index) = (self.endpoint.list_peer_states(&ids).into_iter().enumerate())
            .filter_map(|(index, state)| Some((state.rtt.filter(|_| state.is_connected)?, index)))
            .filter(|(round_trip, index)| *round_trip < max_round_trip && is_usable(index))
            .min()?;
        Some(Aggregator { index: index as ValIndex, peer: validators[index].to_peer() })
    }

    /// Dials some of `validators` in the background, which `seed` selects, unless it did recently.
    fn search_aggregators(&self, seed: WorkPackageHash, validators: &[Validator]) {
        let mut search = self.aggregator_search.0.lock();
        if search.as_ref().is_some_and(|(start, _)| start.elapsed() < SEARCH_INTERVAL) {
            return;
        }
        let stride = validators.len().div_ceil(CANDIDATE_COUNT);
        let candidates = validators.iter().skip(usize::from(seed.0[0]) % stride).step_by(stride);
        let (peers, endpoint) =
            (Vec::from_iter(candidates.map(Validator::to_peer)), self.endpoint.clone());
        let task = tokio::spawn(async move {
            join_all(peers.iter().map(|peer| endpoint.connect(peer))).await;
        });
        *search = Some((Instant::now(), AbortOnDropHandle::new(task)));
    }

    /// Adds the assurances from `aggregator` to those of the latest of `guarantees`. Returns the
    /// receipt if they complete it, and `None` once the aggregator has failed.
    pub(super) async fn receive_aggregated(
        &self,
        Aggregator { peer, .. }: Aggregator,
        package_hash: WorkPackageHash,
        mut guarantees: watch::Receiver<Option<VerifiedGuarantee>>,
        observer: &Observer<'_>,
    ) -> Option<VerifiedReceipt> {
        let open = self.endpoint.open(&peer, kind::AGGREGATE_ASSURANCES, TrafficClass::Critical);
        let mut stream = open.await.ok()?;
        stream.send(codec::encode(&package_hash)).await.ok()?;
        stream.finish();
        let mut remaining_count = usize::from(self.parameters().validator_count);
        loop {
            let message = stream.receive(MAX_STATUS_LEN).await.inspect_err(|error| {
                if find_refusal(error).is_some_and(|refusal| refusal.reason == Reason::Unsupported)
                {
                    self.outdated_guarantors.insert(peer.id.0);
                }
            });
            let batch: Vec<Assurance> = codec::decode(&message.ok()?).ok()?;
            remaining_count = remaining_count.checked_sub(batch.len().max(1))?;
            let guarantee = guarantees.wait_for(Option::is_some).await.ok()?.clone()?;
            let receipt =
                observer.assembler.add_assurances(&self.schedule, &guarantee, peer.id, batch);
            if let Some(receipt) = receipt.await {
                self.certified_reports.insert(receipt.guarantee());
                return Some(receipt);
            }
            // Faulty assurers alone cannot send that many.
            if observer.assembler.count_invalid(peer.id)
                >= self.parameters().confirmation_threshold()
            {
                self.slow_guarantors.insert(peer.id.0);
                return None;
            }
        }
    }
}
