//! Stores and serves schedule records, takes the authority's offers, and keeps the mesh current.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, PeerId, Public, Reason, RecordList, Schedule,
    ScheduleError, Validator, codec,
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN},
};
use coreguard_recovery::{Recovery, RecoveryConfig, ScheduleFetcher};
use coreguard_request::methods::{GetSchedule, GetScheduleRange, OfferSchedule};
use coreguard_runtime::{Pool, run_blocking, run_durable_write, sleep_approximately};
use rand::Rng;
use tokio::time::{Instant, sleep};

use super::{Chain, Peers, ScheduleLog, TimeFloorService};
use crate::{
    limits::MemoryBudget,
    request::{Call, RequestError},
    supervisor::Supervisor,
};

/// How long the reply to an offer waits for a block. The authority's request times out after 5 s.
const FINALITY_WAIT: Duration = Duration::from_secs(3);
/// How often the end of the schedule is checked while an offer waits.
const FINALITY_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How often the mesh and the log are compared with the schedule.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

pub struct ScheduleFollower {
    pub(super) peers: Peers,
    pub(super) recovery: Recovery,
    pub(super) fetcher: ScheduleFetcher,
    pub(super) log: Arc<ScheduleLog>,
    pub(super) bootstrap_peers: Vec<PeerDetails>,
    /// Each admits one message at a time to the pool, and peers take turns. They are separate so
    /// that requests, which cost their sender nothing, delay no offer.
    reply_budget: MemoryBudget,
    offer_budget: MemoryBudget,
}

impl ScheduleFollower {
    pub fn start(
        peers: Peers,
        log: Arc<ScheduleLog>,
        bootstrap_peers: Vec<PeerDetails>,
        time_floor_service: Arc<TimeFloorService>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let Peers { chain, endpoint, .. } = peers.clone();
        let (schedule, seed) = (chain.schedule.clone(), chain.create_rng("records").random());
        let config = RecoveryConfig { seed, ..Default::default() };
        let create_budget = || MemoryBudget::new(MAX_RECORD_LIST_LEN, MAX_RECORD_LIST_LEN);
        let this = Arc::new(Self {
            peers,
            recovery: Recovery::new(
                endpoint.clone(),
                schedule.clone(),
                chain.get_clock(),
                None,
                config,
            ),
            fetcher: ScheduleFetcher::new(endpoint, schedule, TrafficClass::Background),
            log,
            bootstrap_peers,
            reply_budget: create_budget(),
            offer_budget: create_budget(),
        });
        this.update_mesh();
        supervisor.spawn_service("mesh", this.clone().follow_epochs());
        supervisor.spawn_service("schedule storage", this.clone().save_new_records());
        supervisor.spawn_service("schedule sync", this.clone().follow_claims());
        supervisor.spawn_service("schedule check", this.clone().follow_heads(time_floor_service));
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
        let schedule = self.peers.chain.schedule.clone();
        // The job holds the permit, because it outlasts a cancelled handler.
        run_blocking(Pool::Short, move || (encode(&schedule), permit)).await.0
    }

    /// Serves CE 211. Anyone may offer records, since the authority's signature is what counts.
    pub async fn handle_schedule_offer(
        &self,
        mut call: Call<'_, OfferSchedule>,
    ) -> Result<(), RequestError> {
        let (message, chain) = (call.receive().await?, self.peers.chain.clone());
        let permit = self.offer_budget.acquire(call.request.peer, MAX_RECORD_LIST_LEN).await;
        // The job holds the permit, because it outlasts a cancelled handler.
        let add_offer = move || (add_offered_records(&chain, &message), permit);
        let offered_end = run_blocking(Pool::Short, add_offer).await.0?;
        let deadline = Instant::now() + FINALITY_WAIT;
        while self.peers.chain.schedule.end_epoch() < offered_end && Instant::now() < deadline {
            sleep(FINALITY_POLL_INTERVAL).await;
        }
        call.reply(&self.save_schedule().await?).await
    }

    /// Returns the epoch at which the durable records end.
    async fn save_schedule(&self) -> Result<EpochIndex, RequestError> {
        let log = self.log.clone();
        Ok(run_durable_write(move || log.save()).await?)
    }

    async fn save_new_records(self: Arc<Self>) {
        let chain = &self.peers.chain;
        let mut saved_end_epoch = chain.network().first_record().epochs().end;
        loop {
            sleep_approximately(UPDATE_INTERVAL).await;
            if chain.schedule.end_epoch() > saved_end_epoch {
                match self.save_schedule().await {
                    Ok(end_epoch) => saved_end_epoch = end_epoch,
                    // The failure is logged where it occurs.
                    Err(_) => sleep(chain.parameters().slot_duration()).await,
                }
            }
        }
    }

    async fn follow_epochs(self: Arc<Self>) {
        let (chain, mut offers) = (&self.peers.chain, self.peers.chain.offers.subscribe());
        let get_version = || {
            (
                chain.parameters().get_epoch_index(chain.get_current_slot()),
                chain.schedule.end_epoch(),
            )
        };
        let mut version = None;
        loop {
            let has_new_offer = offers.borrow_and_update().has_changed();
            if version.replace(get_version()) != version || has_new_offer {
                self.update_mesh();
            }
            let until_next_slot = chain.get_time_until_next_slot(Duration::ZERO);
            sleep_approximately(until_next_slot.min(UPDATE_INTERVAL)).await;
        }
    }

    fn update_mesh(&self) {
        self.peers.endpoint.set_validators(self.list_mesh_peers().into_values().collect());
    }

    /// Returns the validators of the previous, current and next epochs, which JAMNP-S connects.
    fn list_mesh_peers(&self) -> BTreeMap<Public, PeerDetails> {
        let Peers { chain, endpoint, .. } = &self.peers;
        let current = chain.get_epoch_at(chain.get_current_slot());
        let mut rosters: Vec<_> =
            chain.get_adjacent_epochs().map(|epoch| epoch.roster().clone()).collect();
        if rosters.is_empty() {
            rosters.push(chain.schedule.get_last_record().roster);
        }
        // A validator that changes its address is reached at the one of the current epoch.
        rosters.extend(current.iter().map(|epoch| epoch.roster().clone()));
        rosters.dedup();
        let validators = rosters.iter().flat_map(|roster| &roster.validators);
        let mut peers: BTreeMap<_, _> =
            validators.map(|validator| (validator.ed25519, validator.to_peer())).collect();
        // The endpoint dials a validator at its mesh address, which a record may have wrong. The ledger
        // needs those connections to make the correction final.
        let offered = chain.list_next_records(chain.schedule.end_epoch(), usize::MAX).0.pop();
        let corrections = (offered.iter().flat_map(|signed| &signed.record.roster.validators))
            .map(Validator::to_peer)
            .filter(|peer| !endpoint.get_peer_state(&peer.id).is_connected);
        let bootstrap_peers = self.bootstrap_peers.iter().filter(|_| current.is_none()).cloned();
        for peer in corrections.chain(bootstrap_peers) {
            peers.entry(peer.id.0).and_modify(|known| known.addr = peer.addr);
        }
        peers
    }
}

/// Returns the epoch at which the offered records end, or zero if they do not follow the schedule.
fn add_offered_records(chain: &Chain, message: &[u8]) -> Result<EpochIndex, RequestError> {
    let records: RecordList = codec::decode(message)?;
    if records.0.len() > MAX_LISTED_RECORDS {
        return Err(Reason::Oversize.into());
    }
    let end_epoch = records.0.last().map_or(0, |signed| signed.record.epochs().end);
    match chain.add_offer(records) {
        Ok(()) => Ok(end_epoch),
        // The reply tells the peer where to continue.
        Err(ScheduleError::Gap { .. }) => Ok(0),
        Err(error) => {
            tracing::debug!(%error, "refused schedule records");
            Err(Reason::Unauthorized.into())
        }
    }
}
