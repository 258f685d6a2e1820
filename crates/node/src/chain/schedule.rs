//! Follows, stores and serves schedule records, and keeps the mesh in line with them.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_protocol::{
    ChainView, EpochIndex, Network, PeerDetails, Reason, RecordList, Schedule, ScheduleError,
    codec,
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN, MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use futures::future::join_all;
use tokio::time::sleep;

use super::{Chain, Peers};
use crate::{
    request::{Request, RequestError},
    supervisor::Supervisor,
};

const SCHEDULE_STATE: &str = "schedule";

/// Returns the schedule that an earlier run saved. Peers supply whatever is missing or damaged.
pub fn load_schedule(files: &StateFiles, network: Network) -> Schedule {
    let saved = (files.read_state(SCHEDULE_STATE))
        .inspect_err(|error| tracing::warn!(%error, "ignoring the stored schedule"));
    let records = saved.ok().flatten().and_then(|bytes| codec::decode(&bytes).ok());
    let schedule = Schedule::new(network);
    if let Err(error) = schedule.extend(records.unwrap_or_default()) {
        tracing::warn!(%error, "ignoring part of the stored schedule");
    }
    schedule
}

pub struct ScheduleFollower {
    chain: Arc<Chain>,
    peers: Peers,
    files: Arc<StateFiles>,
    bootstrap_peers: Vec<PeerDetails>,
    /// Where the stored schedule ends. Held while it is written.
    saved_end_epoch: tokio::sync::Mutex<EpochIndex>,
}

impl ScheduleFollower {
    pub fn start(
        peers: Peers,
        files: Arc<StateFiles>,
        bootstrap_peers: Vec<PeerDetails>,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let chain = peers.chain.clone();
        let saved_end_epoch = chain.schedule.end_epoch().into();
        let this = Arc::new(Self { chain, peers, files, bootstrap_peers, saved_end_epoch });
        this.update_mesh();
        supervisor.spawn_service("mesh", this.clone().follow_epochs());
        if !this.bootstrap_peers.is_empty() {
            supervisor.spawn_service("bootstrap", this.clone().follow_bootstrap_peers());
        }
        this
    }

    /// Serves CE 210.
    pub async fn serve_schedule(&self, request: &mut Request) -> Result<(), RequestError> {
        let first_epoch = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        request.reply(&self.chain.schedule.get_records(first_epoch, MAX_LISTED_RECORDS)).await
    }

    /// Serves CE 211. Anyone may offer records, since the authority's signature is what counts.
    pub async fn handle_schedule_offer(&self, request: &mut Request) -> Result<(), RequestError> {
        let records = request.receive_last(MAX_RECORD_LIST_LEN).await?;
        match self.add_records(records).await {
            // The reply tells the peer where to continue.
            Ok(()) | Err(ScheduleError::Gap { .. }) => {
                request.reply(&self.save_schedule().await?).await
            }
            Err(error) => {
                tracing::debug!(%error, "refused schedule records");
                Err(Reason::Unauthorized.into())
            }
        }
    }

    /// Fetches records from `peer` until the schedule reaches `end_epoch` or the peer has no more.
    pub(super) async fn fetch_schedule(&self, peer: &PeerDetails, end_epoch: EpochIndex) {
        let mut requested_epoch = None;
        while let first_epoch = self.chain.schedule.end_epoch()
            && first_epoch < end_epoch
            && requested_epoch.replace(first_epoch) != Some(first_epoch)
            && let Ok(records) = self
                .peers
                .query(
                    peer,
                    kind::GET_SCHEDULE,
                    Some(codec::encode(&first_epoch)),
                    MAX_RECORD_LIST_LEN,
                )
                .await
        {
            if let Err(error) = self.add_records(records).await {
                tracing::warn!(peer = %peer.id, %error, "a peer sent invalid schedule records");
            }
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

    async fn add_records(&self, records: RecordList) -> Result<(), ScheduleError> {
        let (schedule, old_end_epoch) =
            (self.chain.schedule.clone(), self.chain.schedule.end_epoch());
        let result = run_blocking(Pool::Short, move || schedule.extend(records)).await;
        if self.chain.schedule.end_epoch() > old_end_epoch {
            self.update_mesh();
        }
        result.map(drop)
    }

    /// Writes the schedule if it has grown, and returns where the stored one ends.
    async fn save_schedule(&self) -> Result<EpochIndex, RequestError> {
        let mut saved_end_epoch = self.saved_end_epoch.lock().await;
        let end_epoch = self.chain.schedule.end_epoch();
        if end_epoch > *saved_end_epoch {
            let (files, records) =
                (self.files.clone(), self.chain.schedule.get_records(0, usize::MAX));
            run_blocking(Pool::Short, move || {
                files.write_state(SCHEDULE_STATE, &codec::encode(&records))
            })
            .await?;
            *saved_end_epoch = end_epoch;
        }
        Ok(end_epoch)
    }

    async fn follow_epochs(self: Arc<Self>) {
        let parameters = self.chain.parameters();
        let mut mesh_epoch = parameters.get_epoch_index(self.chain.get_current_slot());
        loop {
            // Waking at least once per slot notices a jump of the clock.
            let next_slot = self.chain.get_current_slot().saturating_add(1);
            sleep(self.chain.get_time_until(next_slot).min(parameters.slot_duration())).await;
            let epoch = parameters.get_epoch_index(self.chain.get_current_slot());
            if std::mem::replace(&mut mesh_epoch, epoch) != epoch {
                self.update_mesh();
            }
            // A failure is logged where it occurs, and the next slot tries again.
            let _ = self.save_schedule().await;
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
        self.peers.endpoint.set_validators(peers.into_values().collect());
    }
}
