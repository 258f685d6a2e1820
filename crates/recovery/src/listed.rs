//! Asks one validator which of some reports it lists (CE 208).

use std::{collections::BTreeSet, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    PeerDetails, VerifiedGuarantee,
    messages::{ListPosition, ListRequest, ListResponse, MAX_LISTED_GUARANTEES},
};
use coreguard_request::{call, methods::ListGuarantees};
use tokio::time::timeout;

use crate::Recovery;

const PAGE_TIMEOUT: Duration = Duration::from_secs(5);

impl Recovery {
    /// Returns the positions that `peer` lists among `guarantees`, which are in ascending order.
    ///
    /// A replaced key's shard counts towards a quorum only while its successor lists the report.
    /// Otherwise retired keys could confirm a report that the current validators have excluded.
    pub async fn select_listed(
        &self,
        peer: &PeerDetails,
        mut guarantees: Vec<&VerifiedGuarantee>,
    ) -> BTreeSet<ListPosition> {
        let max_slot_count = ListRequest::get_max_core_slots(self.parameters());
        let mut listed = BTreeSet::new();
        while let Some((&first, &last)) = guarantees.first().zip(guarantees.last()) {
            let (core, first_slot) = (first.core(), first.anchor_slot());
            let slot_count = (last.anchor_slot() - first_slot + 1).min(max_slot_count);
            let end_slot = first_slot.saturating_add(slot_count);
            let request = ListRequest { first_slot, end_slot, core: Some(core), after: None };
            let reply =
                call::<ListGuarantees>(&self.inner.endpoint, peer, TrafficClass::Reads, &request);
            let Ok(Ok(ListResponse { entries, .. })) = timeout(PAGE_TIMEOUT, reply).await else {
                break;
            };
            // A full page may end inside a slot, from which the next request continues.
            let page_end =
                entries.get(MAX_LISTED_GUARANTEES - 1).map_or(end_slot, |last| last.anchor_slot);
            guarantees.retain(|&guarantee| {
                let (position, slot) = (ListPosition::from(guarantee), guarantee.anchor_slot());
                listed.extend(entries.binary_search(&position).is_ok().then_some(position));
                guarantee.core() != core || slot >= page_end && slot > first_slot
            });
        }
        listed
    }
}
