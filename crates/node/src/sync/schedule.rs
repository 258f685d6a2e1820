//! Follows, stores and serves schedule records, and keeps the mesh in line with them.

use std::{collections::BTreeMap, sync::Arc};

use coreguard_protocol::{
    EpochIndex, PeerDetails, Reason, RecordList, ScheduleError, codec,
    messages::{MAX_LISTED_RECORDS, MAX_RECORD_LIST_LEN, MAX_SMALL_MESSAGE_LEN, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;
use tokio::time::sleep;

use super::{SCHEDULE_STATE, Synchronizer};
use crate::request::{Request, RequestError};

impl Synchronizer {
    /// Serves CE 210.
    pub async fn serve_schedule(&self, request: &mut Request) -> Result<(), RequestError> {
        let first_epoch = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        request.reply(&self.schedule.get_records(first_epoch, MAX_LISTED_RECORDS)).await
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
        while let first_epoch = self.schedule.end_epoch()
            && first_epoch < end_epoch
            && requested_epoch.replace(first_epoch) != Some(first_epoch)
            && let Ok(records) = self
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
    pub(super) async fn follow_bootstrap_peers(self: Arc<Self>) {
        let (context, peers) = (&self.context, &self.context.settings.bootstrap_peers);
        loop {
            if context.chain.get_epoch_at(context.get_current_slot()).is_none() {
                join_all(peers.iter().map(|peer| self.fetch_schedule(peer, EpochIndex::MAX))).await;
            }
            sleep(context.parameters().slot_duration()).await;
        }
    }

    async fn add_records(&self, records: RecordList) -> Result<(), ScheduleError> {
        let (schedule, old_end_epoch) = (self.schedule.clone(), self.schedule.end_epoch());
        let result = run_blocking(Pool::Short, move || schedule.extend(records)).await;
        if self.schedule.end_epoch() > old_end_epoch {
            self.update_mesh();
        }
        result.map(drop)
    }

    /// Writes the schedule if it has grown, and returns where the stored one ends.
    pub(super) async fn save_schedule(&self) -> Result<EpochIndex, RequestError> {
        let mut saved_end_epoch = self.saved_end_epoch.lock().await;
        let end_epoch = self.schedule.end_epoch();
        if end_epoch > *saved_end_epoch {
            let (store, records) =
                (self.context.catalog.store.clone(), self.schedule.get_records(0, usize::MAX));
            run_blocking(Pool::Short, move || {
                store.write_state(SCHEDULE_STATE, &codec::encode(&records))
            })
            .await?;
            *saved_end_epoch = end_epoch;
        }
        Ok(end_epoch)
    }

    pub(super) async fn follow_epochs(self: Arc<Self>) {
        let (context, parameters) = (&self.context, self.context.parameters());
        let mut mesh_epoch = parameters.get_epoch_index(context.get_current_slot());
        loop {
            // Waking at least once per slot notices a jump of the clock.
            let next_slot = context.get_current_slot().saturating_add(1);
            sleep(context.get_time_until(next_slot).min(parameters.slot_duration())).await;
            let epoch = parameters.get_epoch_index(context.get_current_slot());
            if std::mem::replace(&mut mesh_epoch, epoch) != epoch {
                self.update_mesh();
            }
        }
    }

    /// Connects to the validators of the previous, current and next epochs, as JAMNP-S requires.
    pub(super) fn update_mesh(&self) {
        let context = &self.context;
        let mut rosters: Vec<_> =
            context.get_adjacent_epochs().map(|epoch| epoch.roster().clone()).collect();
        if rosters.is_empty() {
            rosters.push(self.schedule.get_last_record().roster);
        }
        // A validator that changes its address is reached at the one of the current epoch.
        rosters.extend(
            context
                .chain
                .get_epoch_at(context.get_current_slot())
                .map(|epoch| epoch.roster().clone()),
        );
        rosters.dedup();
        let validators = rosters.iter().flat_map(|roster| &roster.validators);
        let mut peers: BTreeMap<_, _> =
            validators.map(|validator| (validator.ed25519, validator.to_peer())).collect();
        if context.chain.get_epoch_at(context.get_current_slot()).is_none() {
            // The endpoint dials a validator at its mesh address, which an old record may have wrong.
            for peer in &context.settings.bootstrap_peers {
                peers.entry(peer.id.0).and_modify(|known| known.addr = peer.addr);
            }
        }
        context.endpoint.set_validators(peers.into_values().collect());
    }
}
