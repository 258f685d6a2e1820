//! What a monitor reads from a validator's store and asks its peers.

use std::{ops::Range, sync::Arc};

use coreguard_ledger::EventKind;
use coreguard_protocol::{
    CoreIndex, PeerDetails, Reason, Refusal, Slot, VerifiedGuarantee,
    messages::{FaultStatus, GuaranteeKey, ListPosition, ListRequest},
};
use coreguard_request::methods::{Method, ReplyOf, RequestOf};
use coreguard_runtime::{Clock, Pool, run_blocking};

use crate::{
    Node, RosterConnections,
    chain::Peers,
    custody::{decode_guarantee, find_decision},
    request::RequestError,
};

impl Node {
    /// Returns the clock from which the validator counts slots. It may be ahead of the wall clock.
    pub fn get_clock(&self) -> Arc<dyn Clock> {
        self.server.chain.get_clock()
    }

    /// Counts the connections to the current validators.
    pub fn count_connections(&self) -> RosterConnections {
        Peers::new(self.server.chain.clone(), self.endpoint.clone()).count_connections()
    }

    /// Returns the newest few stored guarantees that match `key`. It asks no peer.
    pub async fn find_stored_guarantees(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<VerifiedGuarantee>, Refusal> {
        let catalog = self.server.custody.catalog.clone();
        let find = move || catalog.find_guarantees(key);
        run_blocking(Pool::Short, find).await.map_err(|error| error.0)
    }

    /// Returns the stored guarantees of `core` that are anchored in `anchor_slots`, each with
    /// whether its shard is held.
    pub async fn list_stored_guarantees(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<(VerifiedGuarantee, bool)>, Refusal> {
        let catalog = self.server.custody.catalog.clone();
        let Range { start: first_slot, end: end_slot } = anchor_slots;
        let list = move || -> Result<_, RequestError> {
            let mut request = ListRequest { first_slot, end_slot, core: Some(core), after: None };
            let mut guarantees = Vec::new();
            loop {
                let page = catalog.list(request)?;
                let Some(&last_position) = page.last() else { return Ok(guarantees) };
                request.after = Some(last_position);
                for position in page {
                    if let Some(record) = catalog.find_at(position)? {
                        let has_shard = record.shard_index().is_some();
                        guarantees.push((decode_guarantee(&record)?, has_shard));
                    }
                }
            }
        };
        run_blocking(Pool::Short, list).await.map_err(|error| error.0)
    }

    /// Returns the first page of the stored guarantees that are anchored in `anchor_slots`.
    pub async fn list_stored_positions(
        &self,
        anchor_slots: Range<Slot>,
    ) -> Result<Vec<ListPosition>, Refusal> {
        let catalog = self.server.custody.catalog.clone();
        let Range { start: first_slot, end: end_slot } = anchor_slots;
        let request = ListRequest { first_slot, end_slot, core: None, after: None };
        run_blocking(Pool::Short, move || catalog.list(request)).await.map_err(|error| error.0)
    }

    /// Returns whether this validator holds its shard of each of `positions`.
    pub async fn check_shards(&self, positions: Vec<ListPosition>) -> Result<Vec<bool>, Refusal> {
        let catalog = self.server.custody.catalog.clone();
        let check = move || catalog.check_shards(&positions);
        run_blocking(Pool::Short, check).await.map_err(|error| error.0)
    }

    /// Returns what the ledger has decided about the report at `position`, or `None` if its slot is open
    /// or this validator lacks the events. It fails unless the report is stored, and asks no peer.
    pub async fn find_decision(
        &self,
        position: ListPosition,
    ) -> Result<Option<EventKind>, Refusal> {
        let (catalog, ledger) = (self.server.custody.catalog.clone(), self.server.ledger.clone());
        let head = self.server.chain.get_ledger_head();
        let is_complete =
            head.is_some_and(|head| position.anchor_slot >= head.get_complete_start());
        let find = move || -> Result<_, RequestError> {
            let core = catalog.find_at(position)?.ok_or(Reason::NotFound)?.entry.core;
            let decision = find_decision(&ledger, core, position);
            Ok(decision.filter(|&kind| is_complete || kind != EventKind::Dropped))
        };
        run_blocking(Pool::Short, find).await.map_err(|error| error.0)
    }

    /// Returns its unrecoverable packages and overloaded cores, as it names them to peers.
    pub fn get_fault_status(&self) -> FaultStatus {
        self.server.get_fault_status()
    }

    /// Returns the reply of `peer`, or `None` if it refuses or does not answer. Must be called inside
    /// the node's runtime.
    pub async fn call_peer<M: Method>(
        &self,
        peer: &PeerDetails,
        request: &RequestOf<M>,
    ) -> Option<ReplyOf<M>> {
        let peers = Peers::new(self.server.chain.clone(), self.endpoint.clone());
        peers.call::<M>(peer, request).await.ok()
    }
}
