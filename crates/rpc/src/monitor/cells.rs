//! The dashboard's grid and its selected cell. Both come from one locked [`History`], so they agree.

use std::{collections::BTreeSet, ops::Range};

use coreguard_node::Status;
use coreguard_protocol::{ChainView, CoreIndex, Slot, WorkPackageHash, messages::GuaranteeKey};
use serde::{Deserialize, Serialize};

use super::{
    dashboard::Peer,
    health::Health,
    history::{History, get_first_grid_slot},
    ledger::get_retained_start,
    package::{Evidence, PackageState},
};
use crate::{backend::Backend, error::Error, views::TimelineView};

/// One core in one anchor slot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    core: CoreIndex,
    slot: Slot,
}

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
enum CellState {
    /// This validator would have stored a package, and has none.
    Empty,
    /// This validator has no package, but may have missed one.
    Unknown,
    /// This validator has no package, and the core or the quorum was down.
    Stalled,
    #[serde(untagged)]
    Package(PackageState),
}

#[derive(Clone, Serialize)]
pub struct Grid {
    /// Newest first.
    slots: Vec<SlotRow>,
    details: CellDetails,
}

#[derive(Clone, Serialize)]
struct SlotRow {
    slot: Slot,
    /// By core.
    cells: Vec<CellState>,
}

#[derive(Clone, Serialize)]
struct CellDetails {
    #[serde(flatten)]
    position: Position,
    state: CellState,
    /// The first slot after the retention of its packages, unless a halt of the ledger delays that.
    expiry_slot: Slot,
    /// The network's state, if it kept the core from getting a certificate.
    outage: Option<Health>,
    /// The group of the anchor slot. It is empty if the schedule has no such core or slot.
    guarantors: Vec<Peer>,
    packages: Vec<PackageDetails>,
}

#[derive(Clone, Serialize)]
struct PackageDetails {
    package_hash: WorkPackageHash,
    state: PackageState,
    #[serde(flatten)]
    evidence: Evidence,
    /// The group that signed it or, without a guarantee, this validator's group.
    guarantors: Vec<Peer>,
    /// This guarantor's attempts, oldest first.
    timelines: Vec<TimelineView>,
}

impl Backend {
    /// Returns the cell of a package that this validator has stored or refined. It asks no peer.
    pub async fn locate_package(&self, hash: WorkPackageHash) -> Result<Option<Position>, Error> {
        if let Some((slot, core, _)) = self.update_history().find_package(hash) {
            return Ok(Some(Position { core, slot }));
        }
        let stored = self.node.find_stored_guarantees(GuaranteeKey::Package(hash)).await?;
        Ok(stored.first().map(|found| Position { core: found.core(), slot: found.anchor_slot() }))
    }

    /// Without a `selection`, it selects the newest problem, or else the newest package.
    pub(super) async fn build_grid(&self, status: &Status, selection: Option<Position>) -> Grid {
        let first_slot = get_first_grid_slot(status.slot);
        let load_grid = async || {
            for core in 0..self.parameters().core_count() {
                self.load_stored(core, first_slot..status.slot + 1, None).await?;
            }
            Ok::<_, Error>(())
        };
        // Events cover only what this process has stored.
        let mut is_store_read = self.monitor.grid_load.get_or_try_init(load_grid).await.is_ok();
        if let Some(Position { core, slot }) = selection {
            let slots = slot..slot.saturating_add(1);
            is_store_read &= self.load_stored(core, slots, Some(status.slot)).await.is_ok();
        }

        let history = self.update_history();
        let derive_state =
            |core, slot| self.derive_cell_state(&history, status, is_store_read, core, slot);
        let cores = 0..self.parameters().core_count();
        let build_row = |slot| SlotRow {
            slot,
            cells: cores.clone().map(|core| derive_state(core, slot)).collect(),
        };
        let slots: Vec<_> = (first_slot..=status.slot).rev().map(build_row).collect();
        let position @ Position { core, slot } = selection
            .or_else(|| find_newest(&slots, PackageState::NoShard))
            .or_else(|| find_newest(&slots, PackageState::Untimed))
            .unwrap_or(Position { core: 0, slot: status.slot });
        let packages = history.iterate_packages(core, slot);
        let packages = Vec::from_iter(packages.map(|(hash, evidence)| (hash, evidence.clone())));
        let state = derive_state(core, slot);
        // A fault is often detected only through the affected package, one slot later.
        let last_slot = (packages.iter())
            .map(|(_, evidence)| {
                evidence.guarantee.as_ref().map_or(slot, |guarantee| guarantee.slot)
            })
            .fold(slot, |last_slot, signing_slot| last_slot.max(signing_slot).max(slot + 1));
        let outage = history.find_outage(core, slot..=last_slot).cloned();
        drop(history);

        let describe = |(hash, evidence)| self.describe_package(status, position, hash, evidence);
        let packages = packages.into_iter().map(describe).collect();
        let guarantors = self.list_guarantors(core, slot).unwrap_or_default();
        let expiry_slot = self.parameters().get_expiry_slot(slot);
        Grid {
            slots,
            details: CellDetails { position, state, expiry_slot, outage, guarantors, packages },
        }
    }

    async fn load_stored(
        &self,
        core: CoreIndex,
        anchor_slots: Range<Slot>,
        viewed_slot: Option<Slot>,
    ) -> Result<(), Error> {
        // No event announces a deleted or damaged shard. One that is stored during the listing must
        // not count as such, so the candidates are read first.
        let mut lost_keys = BTreeSet::new();
        for slot in anchor_slots.clone() {
            let history = self.monitor.update_history();
            let held = history.iterate_packages(core, slot).filter(|entry| entry.1.has_shard);
            lost_keys.extend(held.map(|(hash, _)| (slot, core, hash)));
        }
        let stored = self.node.list_stored_guarantees(core, anchor_slots).await?;
        let mut history = self.monitor.update_history();
        for (guarantee, has_shard) in stored {
            history.add_stored(&guarantee, has_shard).viewed_slot = viewed_slot;
            if has_shard {
                lost_keys.remove(&(guarantee.anchor_slot(), core, guarantee.package_hash()));
            }
        }
        lost_keys.into_iter().for_each(|key| history.remove_shard(key));
        Ok(())
    }

    fn derive_cell_state(
        &self,
        history: &History,
        status: &Status,
        is_store_read: bool,
        core: CoreIndex,
        slot: Slot,
    ) -> CellState {
        let parameters = self.parameters();
        let packages = history.iterate_packages(core, slot);
        let retained_slots = get_retained_start(status)..=status.slot;
        // The heartbeat has not marked a slot that began since its last run.
        let is_observing = !status.is_syncing && !status.store.is_failing;
        let is_complete = is_observing && slot >= history.first_observed_slot
            || slot < status.custody.complete_anchor_end;
        match packages.map(|(_, evidence)| self.derive_package_state(status, slot, evidence)).max()
        {
            Some(state) => CellState::Package(state),
            _ if core >= parameters.core_count() => CellState::Unknown,
            _ if history.find_outage(core, slot..=slot).is_some() => CellState::Stalled,
            _ if is_store_read && is_complete && retained_slots.contains(&slot) => CellState::Empty,
            _ => CellState::Unknown,
        }
    }

    fn derive_package_state(
        &self,
        status: &Status,
        anchor_slot: Slot,
        evidence: &Evidence,
    ) -> PackageState {
        let is_expired = anchor_slot < get_retained_start(status);
        let state = evidence.derive_state(self.parameters());
        if is_expired && evidence.guarantee.is_some() { state.to_expired() } else { state }
    }

    fn describe_package(
        &self,
        status: &Status,
        Position { core, slot }: Position,
        package_hash: WorkPackageHash,
        evidence: Evidence,
    ) -> PackageDetails {
        let has_own_index = |&slot: &Slot| {
            let epoch = self.node.schedule().get_epoch_at(slot);
            let group = epoch.and_then(|epoch| epoch.get_guarantors(core, slot));
            group.into_iter().flatten().any(|index| status.validator_index == Some(index))
        };
        let signing_slot = (evidence.guarantee.as_ref().map(|guarantee| guarantee.slot))
            .or_else(|| self.parameters().get_signing_window(slot).find(has_own_index));
        PackageDetails {
            package_hash,
            state: self.derive_package_state(status, slot, &evidence),
            evidence,
            guarantors: self
                .list_guarantors(core, signing_slot.unwrap_or(slot))
                .unwrap_or_default(),
            timelines: self.list_timelines(package_hash),
        }
    }
}

/// Returns the newest cell whose state is `min_state` or worse.
fn find_newest(slots: &[SlotRow], min_state: PackageState) -> Option<Position> {
    let is_match =
        |cell: &CellState| matches!(cell, CellState::Package(state) if *state >= min_state);
    slots.iter().find_map(|row| {
        Some(Position { core: row.cells.iter().position(is_match)? as CoreIndex, slot: row.slot })
    })
}
