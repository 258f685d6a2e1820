//! What this validator takes over from the earlier holders of its index. `repair` copies shards from
//! them before it has any rebuilt. See `journal/handover.md` and `journal/may-stop.md`.

use std::ops::Range;

use coreguard_protocol::{
    ChainView, Parameters, Public, Slot, Tenure, ValIndex, list_tenures_since,
    messages::{GuaranteeKey, HandoverStatement, ListPosition},
};

use super::{Catalog, Custody, Synchronizer, catalog::to_list_position, recoverability::Verdict};
use crate::{ledger::Ledger, request::RequestError};

/// A [`HandoverStatement`] that the store's index has shown to be true.
pub struct VerifiedHandover(HandoverStatement);

impl VerifiedHandover {
    pub fn statement(&self) -> &HandoverStatement {
        &self.0
    }
}

impl Catalog {
    /// Returns the first `limit` reports after `after` whose shard of index `validator` is stored.
    pub(super) fn list_held(
        &self,
        parameters: &Parameters,
        validator: ValIndex,
        anchors: Range<Slot>,
        after: Option<ListPosition>,
        limit: usize,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let after = after.map(|position| (position.anchor_slot, position.report_hash.0));
        let is_expected = |core, index| index == parameters.get_shard_index(core, validator);
        let held = self.store.list_held(anchors, after, limit, is_expected)?;
        Ok(held.into_iter().map(to_list_position).collect())
    }
}

impl Custody {
    /// Returns whether another key may have assured a report of `anchors` for this validator's index
    /// that it does not know. A client counts the index only once, so it must not get a denial.
    pub fn may_lack_predecessor_reports(&self, anchors: Range<Slot>) -> bool {
        let (chain, slot) = (&*self.chain, self.chain.get_current_slot());
        // After the end of its last record, an empty disk cannot tell whether it has been replaced.
        if chain.get_epoch_at(slot).is_none()
            && chain.get_ledger_head().is_none()
            && self.catalog.get_first_stored_anchor().is_none()
        {
            return true;
        }
        let first_open =
            anchors.start.max(self.progress.get_closed_end()).max(chain.get_retained_start());
        let is_unreleased = |tenure: &Tenure| {
            tenure.holder.ed25519 != chain.own_key
                && first_open < tenure.end_slot
                && !self.is_released(tenure)
        };
        first_open < anchors.end
            && chain.get_own_index().is_some_and(|index| {
                list_tenures_since(chain, index, first_open, slot).iter().any(is_unreleased)
            })
    }

    /// Returns `None` if the store lacks a shard of `statement` for which `predecessor` has to wait.
    /// It blocks on the disk.
    pub fn verify_handover(
        &self,
        ledger: &Ledger,
        predecessor: Public,
        statement: HandoverStatement,
    ) -> Result<Option<VerifiedHandover>, RequestError> {
        let (parameters, retained_start) =
            (self.chain.parameters(), self.chain.get_retained_start());
        let is_released = self.releases.list_tenures().iter().any(|each| each.key == predecessor);
        let groups =
            statement.positions.chunk_by(|left, right| left.anchor_slot == right.anchor_slot);
        for group in groups.filter(|group| group[0].anchor_slot >= retained_start) {
            let anchors = group[0].anchor_slot..group[0].anchor_slot.saturating_add(1);
            let held = self.catalog.list_held(
                parameters,
                statement.validator,
                anchors,
                None,
                usize::MAX,
            )?;
            for &position in group.iter().filter(|position| held.binary_search(position).is_err()) {
                if self.needs_handover(ledger, position, is_released)? {
                    return Ok(None);
                }
            }
        }
        Ok(Some(VerifiedHandover(statement)))
    }

    /// Returns whether the missing shard at `position` may be certified, or is undecided and will be
    /// copied. This validator copies nothing beyond its group's quota, or from a released predecessor.
    fn needs_handover(
        &self,
        ledger: &Ledger,
        position: ListPosition,
        is_released: bool,
    ) -> Result<bool, RequestError> {
        // Before this slot, each certified report is stored, and each undecided one is or is a candidate.
        if position.anchor_slot >= self.progress.get_closed_end() {
            return Ok(true);
        }
        // A candidate is stored before it is removed, so that is read first.
        let is_awaited = !is_released && self.candidates.is_within_quota(position);
        Ok(match self.catalog.find_at(position)? {
            Some(_) => self.catalog.find_outcome(ledger, position) != Some(Verdict::Uncertified),
            None => {
                is_awaited || !self.catalog.can_deny(GuaranteeKey::Report(position.report_hash))?
            }
        })
    }
}

impl Synchronizer {
    /// Returns the first anchor slot whose shards the holder of `tenure` is not asked for. Those
    /// anchored after its tenure wait until they have settled, because pushes usually deliver them.
    pub(super) fn get_handover_end(&self, tenure: &Tenure) -> Slot {
        let settled_end = self.get_settled_limit(self.chain.get_current_slot());
        tenure.get_stored_anchor_end(self.chain.parameters()).min(settled_end).max(tenure.end_slot)
    }

    /// Returns the other keys that held this validator's index during retention, newest first.
    pub(super) fn list_storing_predecessors(&self) -> Vec<Tenure> {
        let first_slot = self.chain.get_retained_start();
        let Some(own_index) = self.chain.get_own_index() else { return Vec::new() };
        let mut tenures =
            list_tenures_since(&*self.chain, own_index, first_slot, self.chain.get_current_slot());
        tenures.retain(|tenure| tenure.holder.ed25519 != self.chain.own_key);
        tenures
    }
}
