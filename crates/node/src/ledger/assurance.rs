//! Applies the rule Assure to each assurance and each confirmation of a shard. A quorum of either shows
//! that a package never expires.

use std::collections::{BTreeMap, btree_map};

use coreguard_ledger::{CoreHistory, Entry, EventKind, Permission, State};
use coreguard_protocol::{CoreIndex, Hash, Reason, Slot, messages::ListPosition};

use super::Ledger;
use crate::request::RequestError;

/// Decides on the shards of one request, and reads the events of each closed slot only once.
pub struct Confirmer<'a> {
    ledger: &'a Ledger,
    slots: BTreeMap<(CoreIndex, Slot), CertifiedReports>,
}

struct CertifiedReports {
    report_hashes: Vec<Hash>,
    is_complete: bool,
}

impl Ledger {
    /// Returns whether the start poll has ended, before which no shard is assured.
    pub fn is_head_confirmed(&self) -> bool {
        self.get_view().holdings.lock().is_head_confirmed()
    }

    /// Returns whether the durable shard of `entry` may be assured. It does not block.
    pub fn request_assurance(&self, entry: Entry) -> Permission {
        let (chain, catalog) = (&self.handles.peers.chain, &self.handles.custody.catalog);
        let position =
            ListPosition { anchor_slot: entry.anchor_slot, report_hash: entry.report_hash.into() };
        if !chain.is_head_trusted() {
            return Permission::Unknown;
        }
        // A successor inherits no report that is anchored in its own term, and may deny it.
        let is_restricted =
            catalog.is_unclaimed(position) || !chain.has_term_since(entry.anchor_slot);
        let permission = match is_restricted {
            true => self
                .read_state(|state| Permission::from_status(state.get_status(&entry)))
                .flatten()
                .unwrap_or(Permission::Refused),
            false => chain.ledger.request_assurance(entry, chain.get_uptime()),
        };
        if let (Some(probe), Permission::Granted) = (&chain.ledger_probe, permission) {
            probe.observe_assurance(entry);
        }
        permission
    }

    pub fn create_confirmer(&self) -> Confirmer<'_> {
        Confirmer { ledger: self, slots: BTreeMap::new() }
    }

    /// Returns whether the shard of each of `positions` is stored and may be confirmed. It blocks on
    /// the disk.
    pub fn confirm_shards(&self, positions: &[ListPosition]) -> Result<Vec<bool>, RequestError> {
        let (catalog, mut confirmer) = (&self.handles.custody.catalog, self.create_confirmer());
        catalog.check_index()?;
        let is_own_index = catalog.create_index_check();
        let summaries = positions.iter().zip(catalog.summarize_all(positions)?);
        let confirmations = summaries.map(|(&position, summary)| match summary {
            Some(summary) if is_own_index(summary.core, summary.shard_index) => {
                confirmer.confirm_shard(summary.core, position)
            }
            _ => Ok(false),
        });
        confirmations.collect()
    }
}

impl Confirmer<'_> {
    /// Returns whether the stored shard at `position` may be confirmed now. It fails while this
    /// validator lacks the head or the events to tell. It blocks on the disk.
    pub fn confirm_shard(
        &mut self,
        core: CoreIndex,
        position: ListPosition,
    ) -> Result<bool, RequestError> {
        let (ledger, ListPosition { anchor_slot, report_hash }) = (self.ledger, position);
        let report = Entry { core, anchor_slot, report_hash: report_hash.0, ..Entry::default() };
        if !ledger.handles.peers.chain.is_head_trusted() {
            return Err(Reason::NotSynced.into());
        }
        // Neither case needs the record, which the index lacks.
        let decided = ledger.read_state(|state| {
            let is_closed = anchor_slot < state.get_core_summary(core).closed_end;
            (state.has_certified_report(&report).then_some(Permission::Granted))
                .or(is_closed.then_some(Permission::IfCertified))
        });
        let permission = match decided.flatten() {
            Some(permission) => permission,
            None => (ledger.handles.custody.catalog.find_entry_at(position)?)
                .map_or(Permission::Refused, |entry| ledger.request_assurance(entry)),
        };
        match permission {
            Permission::Granted => Ok(true),
            Permission::Refused => Ok(false),
            Permission::IfCertified => self.is_certified(&report),
            // A pending entry may stay so for good, which must not fail the rest of a request.
            Permission::Unknown if self.is_settled(anchor_slot) => Ok(false),
            Permission::Unknown => Err(Reason::NotSynced.into()),
        }
    }

    /// Returns whether clients ask the ledger about `anchor_slot`. Before that, they take a shard that is
    /// not confirmed as absent.
    fn is_settled(&self, anchor_slot: Slot) -> bool {
        let chain = &self.ledger.handles.peers.chain;
        let head_slot = self.ledger.read_state(State::get_slot).unwrap_or(0);
        let slot = chain.get_current_slot().max(head_slot);
        self.ledger.is_head_confirmed()
            && self.ledger.get_position().height > 0
            && anchor_slot < chain.parameters().get_settled_anchor_end(slot)
    }

    /// Looks up the core, the closed slot and the report hash of `report`.
    fn is_certified(&mut self, report: &Entry) -> Result<bool, RequestError> {
        let certified = match self.slots.entry((report.core, report.anchor_slot)) {
            btree_map::Entry::Occupied(known) => known.into_mut(),
            btree_map::Entry::Vacant(unknown) => {
                let find =
                    |history: &CoreHistory| history.find_slot_events(report.anchor_slot, |_| true);
                let found = self.ledger.query_events(report.core, find).ok_or(Reason::NotSynced)?;
                let events = found.events.into_values().map(|(_, event)| event);
                let certified = events.filter(|event| event.kind == EventKind::Certified);
                let report_hashes = certified.map(|event| event.entry.report_hash).collect();
                unknown.insert(CertifiedReports { report_hashes, is_complete: found.is_complete })
            }
        };
        let is_certified = certified.report_hashes.contains(&report.report_hash);
        (is_certified || certified.is_complete)
            .then_some(is_certified)
            .ok_or(Reason::NotSynced.into())
    }
}
