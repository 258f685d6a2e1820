//! Each guarantor group's share of the disk.
//!
//! Two guarantors can sign any number of reports, and an assurer cannot tell whether a builder sent
//! them. So it stores no more of one group's reports than admission lets an honest group sign.
//!
//! A successor also stores the uncertified reports that its predecessor holds. Those of the
//! predecessor's term have a quota of their own, because both keys may have assured a whole one.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use coreguard_protocol::{
    ChainView, CoreBudget, CoreIndex, Cost, DISTRIBUTION_SLOTS, Parameters, Reason, Slot,
    VerifiedGuarantee, WorkReportHash,
};

use super::{Catalog, decode_guarantee};
use crate::request::RequestError;

impl Catalog {
    /// Returns the cost of the stored reports that the guarantors of `core` signed in `rotation`. One
    /// whose guarantee is damaged counts as an empty package of the rotation of its anchor.
    pub(super) fn sum_group_costs(
        &self,
        chain: &impl ChainView,
        core: CoreIndex,
        rotation: Range<Slot>,
    ) -> Result<Cost, RequestError> {
        let parameters = chain.parameters();
        let budget = CoreBudget::find(chain, rotation.start).ok_or(Reason::UnknownEpoch)?;
        let anchor_slots = rotation.start.saturating_sub(parameters.window_slots())..rotation.end;
        let mut total_cost = 0;
        for position in self.list_core(core, anchor_slots)? {
            let guarantee = self.find_at(position)?.as_ref().map(decode_guarantee).transpose()?;
            let (slot, len) = guarantee.map_or((position.anchor_slot, 0), |guarantee| {
                (guarantee.slot(), budget.measure_report(guarantee.report()))
            });
            if rotation.contains(&slot) {
                total_cost += budget.get_cost(len);
            }
        }
        Ok(total_cost)
    }
}

/// The reports of each group that may still be distributing and their total cost, by its rotation's end and its core.
#[derive(Default)]
pub struct GroupQuota {
    reports: BTreeMap<(Slot, CoreIndex), (BTreeSet<WorkReportHash>, Cost)>,
}

impl GroupQuota {
    /// Counts `guarantee` at `cost`, unless its group would exceed `limit`. A repeated report is free.
    pub fn try_charge(
        &mut self,
        parameters: &Parameters,
        guarantee: &VerifiedGuarantee,
        cost: Cost,
        limit: Cost,
    ) -> bool {
        let rotation = parameters.get_rotation(guarantee.slot());
        let (reports, total_cost) =
            self.reports.entry((rotation.end, guarantee.core())).or_default();
        if *total_cost + cost <= limit && reports.insert(guarantee.report_hash()) {
            *total_cost += cost;
        }
        reports.contains(&guarantee.report_hash())
    }

    /// Forgets the groups whose distribution window ended by `slot`.
    pub fn expire(&mut self, slot: Slot) {
        while let Some(oldest) = self.reports.first_entry()
            && oldest.key().0.saturating_add(DISTRIBUTION_SLOTS) <= slot
        {
            oldest.remove();
        }
    }
}
