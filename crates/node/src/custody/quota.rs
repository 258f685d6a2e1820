//! Each guarantor group's share of the disk.
//!
//! Two guarantors can sign any number of reports, and an assurer cannot tell whether a builder sent
//! them. So it stores no more of one group's reports than admission lets an honest group sign.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

pub use coreguard_protocol::get_group_quota;
use coreguard_protocol::{
    CoreIndex, DISTRIBUTION_SLOTS, Parameters, Slot, VerifiedGuarantee, WorkReportHash,
};

use super::{Catalog, decode_guarantee};
use crate::request::RequestError;

impl Catalog {
    /// Counts the stored reports that the guarantors of `core` signed in `rotation`. One whose
    /// guarantee is damaged counts for the rotation of its anchor.
    pub(super) fn count_group_reports(
        &self,
        parameters: &Parameters,
        core: CoreIndex,
        rotation: Range<Slot>,
    ) -> Result<usize, RequestError> {
        let anchor_slots = rotation.start.saturating_sub(parameters.window_slots())..rotation.end;
        let mut report_count = 0;
        for position in self.list_core(core, anchor_slots)? {
            let guarantee = self.find_at(position)?.as_ref().map(decode_guarantee).transpose()?;
            let slot = guarantee.map_or(position.anchor_slot, |guarantee| guarantee.slot());
            report_count += usize::from(rotation.contains(&slot));
        }
        Ok(report_count)
    }
}

/// The reports of each group that may still be distributing, by its rotation's end and its core.
#[derive(Default)]
pub struct GroupQuota {
    reports: BTreeMap<(Slot, CoreIndex), BTreeSet<WorkReportHash>>,
}

impl GroupQuota {
    /// Counts `guarantee`, unless its group is at the limit. A repeated report is free.
    pub fn try_charge(&mut self, parameters: &Parameters, guarantee: &VerifiedGuarantee) -> bool {
        let rotation = parameters.get_rotation(guarantee.slot());
        let reports = self.reports.entry((rotation.end, guarantee.core())).or_default();
        if reports.len() < get_group_quota(&rotation) {
            reports.insert(guarantee.report_hash());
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
