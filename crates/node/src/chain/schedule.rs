//! Follows, stores and serves schedule records, and keeps the mesh in line with them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView, EpochIndex, PeerDetails, PeerId, Proposal, Public, Reason, RecordList, Roster,
    Schedule, ScheduleError, Validator, codec,
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN},
};
use coreguard_recovery::{ScheduleFetchError, ScheduleFetcher};
use coreguard_request::{
    Fanout,
    methods::{
        GetNodeStatus, GetProposal, GetSchedule, GetScheduleRange, OfferProposal, OfferSchedule,
    },
};
use coreguard_runtime::{Pool, run_blocking, run_durable_write};
use futures::future::join_all;
use rand::seq::SliceRandom;
use tokio::time::sleep;

use super::{
    Chain, Peers, ScheduleLog, clock::CONCURRENT_QUERY_COUNT,
    schedule_comparison::ScheduleComparison,
};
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
        peers: Peers,
        log: ScheduleLog,
        bootstrap_peers: Vec<PeerDetails>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let (Peers { chain, endpoint }, log) = (peers.clone(), Arc::new(log));
        let comparison = ScheduleComparison::new(peers, log.clone());
        supervisor.spawn_service("schedule comparison", comparison.run());
        let (schedule, class) = (chain.schedule.clone(), TrafficClass::Background);
        let create_budget = || MemoryBudget::new(MAX_RECORD_LIST_LEN, MAX_RECORD_LIST_LEN);
        let this = Arc::new(Self {
            chain,
            fetcher: ScheduleFetcher::new(endpoint, schedule, class),
            log,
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

    /// Serves CE 229.
    pub async fn serve_proposal(
        &self,
        mut call: Call<'_, GetProposal>,
    ) -> Result<(), RequestError> {
        let (first_epoch, log) = (call.receive().await?, self.log.clone());
        let encode = move |_: &Schedule| log.encode_proposal(first_epoch);
        let proposal = self.encode_records(call.request.peer, encode).await;
        call.reply(&proposal).await
    }

    /// Serves CE 227.
    pub async fn handle_proposal(
        &self,
        mut call: Call<'_, OfferProposal>,
    ) -> Result<(), RequestError> {
        let message = call.receive().await?;
        let save = move |log: &ScheduleLog| {
            let proposal: Proposal = codec::decode(&message)?;
            proposal.verify(&log.schedule).map_err(refuse_records)?;
            Ok(log.save_proposal(proposal)?)
        };
        let is_stored = self.run_offer_job(call.request.peer, save).await?;
        call.reply(&is_stored).await
    }

    /// Serves CE 211. Anyone may offer records, since the authority's signature is what counts.
    pub async fn handle_schedule_offer(
        &self,
        mut call: Call<'_, OfferSchedule>,
    ) -> Result<(), RequestError> {
        let (message, peer) = (call.receive().await?, call.request.peer);
        let offer = message.clone();
        let find_new_roster = move |log: &ScheduleLog| {
            let extended = Schedule::clone(&log.schedule);
            let new_count = add_offered_records(&extended, &offer)?;
            Ok((new_count > 0).then(|| extended.get_last_record().roster))
        };
        let new_roster = self.run_offer_job(peer, find_new_roster).await?;
        if let Some(roster) = &new_roster {
            self.catch_up(roster).await?;
        }
        let save = move |log: &ScheduleLog| {
            if new_roster.is_some() {
                add_offered_records(&log.schedule, &message)?;
            }
            Ok(log.save()?)
        };
        let end_epoch = self.update_mesh_after(self.run_offer_job(peer, save)).await?;
        call.reply(&end_epoch).await
    }

    async fn run_offer_job<T: Send + 'static>(
        &self,
        peer: PeerId,
        job: impl FnOnce(&ScheduleLog) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let permit = self.offer_budget.acquire(peer, MAX_RECORD_LIST_LEN).await;
        let log = self.log.clone();
        run_blocking(Pool::Short, move || (job(&log), permit)).await.0
    }

    /// Fetches the records of enough validators to include a member of every quorum. A validator that
    /// has missed a change of authority would otherwise accept the retired key's records.
    ///
    /// Silent peers are dialed at their addresses in `offered`, which may correct the schedule's.
    async fn catch_up(&self, offered: &Roster) -> Result<(), Reason> {
        let (chain, endpoint) = (&self.chain, &self.fetcher.endpoint);
        let parameters = chain.parameters();
        let required_count = usize::from(parameters.validator_count) - parameters.quorum() + 1;
        let peers = &Peers { chain: chain.clone(), endpoint: endpoint.clone() };
        let is_connected = |peer: &PeerDetails| endpoint.get_peer_state(&peer.id).is_connected;
        let fetch_records = async |peer: PeerDetails| {
            let end_epoch = peers.call::<GetNodeStatus>(&peer, &()).await.ok()?.schedule_end_epoch;
            self.fetch_schedule(&peer, end_epoch).await;
            (chain.schedule.end_epoch() >= end_epoch).then_some(())
        };
        let _guard = MeshGuard(self);
        loop {
            let mut mesh = self.list_mesh_peers();
            for peer in offered.validators.iter().map(Validator::to_peer) {
                if !is_connected(&peer) {
                    mesh.entry(peer.id.0).and_modify(|known| known.addr = peer.addr);
                }
            }
            endpoint.set_validators(mesh.into_values().collect());

            let old_end_epoch = chain.schedule.end_epoch();
            let epoch =
                chain.get_latest_epoch(parameters.get_epoch_index(chain.get_current_slot()));
            let mut members =
                Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
            members.retain(|peer| peer.id != endpoint.local_id());
            members.shuffle(&mut chain.create_rng("schedule"));
            members.sort_by_cached_key(|peer| !is_connected(peer));
            let requests = Vec::from_iter(members.into_iter().map(&fetch_records));
            let fanout = Fanout::new(requests, CONCURRENT_QUERY_COUNT);
            // This validator may have lost records, so it counts only once no further peer answers.
            // The schedule must continue when exactly a third of the keys are left.
            let own_count = usize::from(epoch.find_validator(&chain.own_key).is_some());
            if fanout.collect_answers(required_count).await.len() + own_count >= required_count {
                return Ok(());
            }
            // New records may name validators that do answer.
            if chain.schedule.end_epoch() == old_end_epoch {
                return Err(Reason::NotSynced);
            }
        }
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
        Ok(run_durable_write(move || log.save()).await?)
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

    fn update_mesh(&self) {
        self.fetcher.endpoint.set_validators(self.list_mesh_peers().into_values().collect());
    }

    /// Returns the validators of the previous, current and next epochs, which JAMNP-S connects.
    fn list_mesh_peers(&self) -> BTreeMap<Public, PeerDetails> {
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
        peers
    }
}

/// Returns the mesh to the schedule's addresses when it is dropped.
struct MeshGuard<'a>(&'a ScheduleFollower);

impl Drop for MeshGuard<'_> {
    fn drop(&mut self) {
        self.0.update_mesh();
    }
}

/// Returns the number of new records.
fn add_offered_records(schedule: &Schedule, message: &[u8]) -> Result<usize, RequestError> {
    let records: RecordList = codec::decode(message)?;
    if records.0.len() > MAX_LISTED_RECORDS {
        return Err(Reason::Oversize.into());
    }
    match schedule.extend(records) {
        // After a gap, the reply tells the peer where to continue.
        Err(ScheduleError::Gap { .. }) => Ok(0),
        result => result.map_err(refuse_records),
    }
}

fn refuse_records(error: ScheduleError) -> RequestError {
    tracing::debug!(%error, "refused schedule records");
    Reason::Unauthorized.into()
}
