//! Follows, stores and serves schedule records, and keeps the mesh in line with them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, PeerId, Reason, RecordList, Schedule, ScheduleError, codec,
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN},
};
use coreguard_recovery::{ScheduleFetchError, ScheduleFetcher};
use coreguard_request::methods::{GetSchedule, GetScheduleRange, OfferSchedule};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;
use tokio::time::sleep;

use super::{Chain, Peers, ScheduleLog};
use crate::{
    limits::MemoryBudget,
    request::{Call, RequestError},
    supervisor::Supervisor,
};

pub struct ScheduleFollower {
    chain: Arc<Chain>,
    fetcher: ScheduleFetcher,
    log: Arc<ScheduleLog>,
    bootstrap_peers: Vec<PeerDetails>,
    /// Each admits one message at a time to the pool, and peers take turns. They are separate so
    /// that requests, which cost their sender nothing, delay no offer.
    reply_budget: MemoryBudget,
    offer_budget: MemoryBudget,
}

impl ScheduleFollower {
    pub fn start(
        Peers { chain, endpoint }: Peers,
        log: ScheduleLog,
        bootstrap_peers: Vec<PeerDetails>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let (schedule, class) = (chain.schedule.clone(), TrafficClass::Background);
        let create_budget = || MemoryBudget::new(MAX_RECORD_LIST_LEN, MAX_RECORD_LIST_LEN);
        let this = Arc::new(Self {
            chain,
            fetcher: ScheduleFetcher { endpoint, schedule, class },
            log: Arc::new(log),
            bootstrap_peers,
            reply_budget: create_budget(),
            offer_budget: create_budget(),
        });
        this.update_mesh();
        supervisor.spawn_service("mesh", this.clone().follow_epochs());
        if !this.bootstrap_peers.is_empty() {
            supervisor.spawn_service("bootstrap", this.clone().follow_bootstrap_peers());
        }
        this
    }

    /// Serves CE 210.
    pub async fn serve_schedule(
        &self,
        mut call: Call<'_, GetSchedule>,
    ) -> Result<(), RequestError> {
        let first_epoch = call.receive().await?;
        let encode =
            move |schedule: &Schedule| codec::encode(&schedule.get_record_message(first_epoch));
        let records = self.encode_records(call.request.peer, encode).await;
        call.reply(&records).await
    }

    /// Serves CE 233.
    pub async fn serve_schedule_range(
        &self,
        mut call: Call<'_, GetScheduleRange>,
    ) -> Result<(), RequestError> {
        let range = call.receive().await?;
        let encode = move |schedule: &Schedule| schedule.encode_page(&range);
        let records = self.encode_records(call.request.peer, encode).await;
        call.reply(&records).await
    }

    async fn encode_records(
        &self,
        peer: PeerId,
        encode: impl FnOnce(&Schedule) -> Bytes + Send + 'static,
    ) -> Bytes {
        let permit = self.reply_budget.acquire(peer, MAX_RECORD_LIST_LEN).await;
        let schedule = self.chain.schedule.clone();
        // The job holds the permit, because it outlasts a cancelled handler.
        run_blocking(Pool::Short, move || (encode(&schedule), permit)).await.0
    }

    /// Serves CE 211. Anyone may offer records, since the authority's signature is what counts.
    pub async fn handle_schedule_offer(
        &self,
        mut call: Call<'_, OfferSchedule>,
    ) -> Result<(), RequestError> {
        let message = call.receive().await?;
        let permit = self.offer_budget.acquire(call.request.peer, MAX_RECORD_LIST_LEN).await;
        let schedule = self.chain.schedule.clone();
        let add_records =
            run_blocking(Pool::Short, move || (add_offered_records(&schedule, &message), permit));
        let (result, permit) = self.update_mesh_after(add_records).await;
        result?;
        let end_epoch = self.save_schedule().await?;
        drop(permit);
        call.reply(&end_epoch).await
    }

    /// Fetches records from `peer` until the schedule reaches `end_epoch` or the peer has no more.
    pub(super) async fn fetch_schedule(&self, peer: &PeerDetails, end_epoch: EpochIndex) {
        let fetch = self.fetcher.fetch_epochs(peer, self.chain.schedule.end_epoch()..end_epoch);
        if let Err(ScheduleFetchError::Invalid(error)) = self.update_mesh_after(fetch).await {
            tracing::warn!(peer = %peer.id, %error, "a peer sent invalid schedule records");
        }
    }

    /// Asks the bootstrap peers once per slot while no record covers the current epoch.
    async fn follow_bootstrap_peers(self: Arc<Self>) {
        let peers = &self.bootstrap_peers;
        loop {
            if self.chain.get_epoch_at(self.chain.get_current_slot()).is_none() {
                join_all(peers.iter().map(|peer| self.fetch_schedule(peer, EpochIndex::MAX))).await;
            }
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }

    async fn update_mesh_after<T>(&self, add_records: impl Future<Output = T>) -> T {
        let old_end_epoch = self.chain.schedule.end_epoch();
        let result = add_records.await;
        if self.chain.schedule.end_epoch() > old_end_epoch {
            self.update_mesh();
        }
        result
    }

    /// Returns the epoch at which the durable records end.
    async fn save_schedule(&self) -> Result<EpochIndex, RequestError> {
        let log = self.log.clone();
        Ok(run_blocking(Pool::Short, move || log.save()).await?)
    }

    async fn follow_epochs(self: Arc<Self>) {
        let parameters = self.chain.parameters();
        let mut mesh_epoch = parameters.get_epoch_index(self.chain.get_current_slot());
        let mut saved_end_epoch = self.chain.network().first_record().epochs().end;
        loop {
            sleep(self.chain.get_time_until_next_slot(Duration::ZERO)).await;
            let epoch = parameters.get_epoch_index(self.chain.get_current_slot());
            // A `fetch_schedule` that was cancelled may have added records, too.
            let has_new_records = self.chain.schedule.end_epoch() > saved_end_epoch;
            if std::mem::replace(&mut mesh_epoch, epoch) != epoch || has_new_records {
                self.update_mesh();
            }
            // A failure is logged where it occurs, and the next slot tries again.
            if has_new_records && let Ok(end_epoch) = self.save_schedule().await {
                saved_end_epoch = end_epoch;
            }
        }
    }

    /// Connects to the validators of the previous, current and next epochs, as JAMNP-S requires.
    fn update_mesh(&self) {
        let mut rosters: Vec<_> =
            self.chain.get_adjacent_epochs().map(|epoch| epoch.roster().clone()).collect();
        if rosters.is_empty() {
            rosters.push(self.chain.schedule.get_last_record().roster);
        }
        // A validator that changes its address is reached at the one of the current epoch.
        rosters.extend(
            self.chain
                .get_epoch_at(self.chain.get_current_slot())
                .map(|epoch| epoch.roster().clone()),
        );
        rosters.dedup();
        let validators = rosters.iter().flat_map(|roster| &roster.validators);
        let mut peers: BTreeMap<_, _> =
            validators.map(|validator| (validator.ed25519, validator.to_peer())).collect();
        if self.chain.get_epoch_at(self.chain.get_current_slot()).is_none() {
            // The endpoint dials a validator at its mesh address, which an old record may have wrong.
            for peer in &self.bootstrap_peers {
                peers.entry(peer.id.0).and_modify(|known| known.addr = peer.addr);
            }
        }
        self.fetcher.endpoint.set_validators(peers.into_values().collect());
    }
}

fn add_offered_records(schedule: &Schedule, message: &[u8]) -> Result<(), RequestError> {
    let records: RecordList = codec::decode(message)?;
    if records.0.len() > MAX_LISTED_RECORDS {
        return Err(Reason::Oversize.into());
    }
    match schedule.extend(records) {
        // After a gap, the reply tells the peer where to continue.
        Ok(_) | Err(ScheduleError::Gap { .. }) => Ok(()),
        Err(error) => {
            tracing::debug!(%error, "refused schedule records");
            Err(Reason::Unauthorized.into())
        }
    }
}
