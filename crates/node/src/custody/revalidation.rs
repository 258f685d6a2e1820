//! Withdraws the uncertified reports that were stored under a schedule record that has been replaced.
//!
//! Nobody can copy a guarantee whose signers the current record does not assign, so listings and
//! rounds fail while more than a third of the validators list its report. Records change only between
//! processes, so each process verifies the unconfirmed guarantees of earlier ones once.
//!
//! A failed verification alone withdraws nothing: the local record may be the false one, and other
//! guarantors may have signed the same report. See `journal/bug-repaired-split-stops-listing.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    GuaranteeError, Reason, Slot, Statement, VerifiedGuarantee,
    messages::{ListPosition, ListRequest},
};
use coreguard_request::seals::SealTally;
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::sleep;

use super::{Custody, Synchronizer, admission::COPY_BATCH_SIZE, decode_guarantee};
use crate::request::RequestError;

/// This many of the longest guarantees fit one reply of 1 MiB. A cut reply could hide a valid one.
const MAX_UNCUT_KEY_COUNT: usize = 16;

#[derive(Default)]
struct Revalidation {
    /// Earlier processes stored no report from this anchor slot on.
    anchor_end: Slot,
    /// The last position that the scan of the unclosed slots has verified.
    cursor: Option<ListPosition>,
    /// The unconfirmed and withdrawn reports that have been verified, with either result.
    checked: BTreeSet<ListPosition>,
}

impl Custody {
    /// Returns whether the report at `position` is withdrawn, and its stored guarantee is invalid.
    /// A reader would count a reply with that guarantee as no answer.
    pub fn is_invalidated(&self, position: ListPosition) -> bool {
        self.invalid_guarantees.lock().contains(&position) && self.seals.is_withdrawn(position)
    }
}

impl Synchronizer {
    pub(super) async fn revalidate_guarantees(self: Arc<Self>) {
        let anchor_end = self.custody.catalog.store.get_anchor_slots().end;
        let mut state = Revalidation { anchor_end, ..Revalidation::default() };
        loop {
            // After an error, the next interval repeats the step.
            if let Err(error) = self.find_invalid(&mut state).await {
                tracing::debug!(%error, "cannot verify the stored guarantees");
            }
            if let Err(error) = self.withdraw_invalid().await {
                tracing::debug!(%error, "cannot withdraw the reports of invalid guarantees");
            }
            sleep(self.get_round_interval()).await;
        }
    }

    /// Verifies the unconfirmed and the withdrawn reports, and one page of the unclosed slots.
    async fn find_invalid(&self, state: &mut Revalidation) -> Result<(), RequestError> {
        let (seals, catalog) = (&self.custody.seals, self.custody.catalog.clone());
        let (closure, anchors) = (seals.get_closure(), self.get_oldest_anchor()..state.anchor_end);
        let mut positions = &seals.certifications.list_unconfirmed() | &closure.withdrawn;
        positions
            .retain(|each| anchors.contains(&each.anchor_slot) && !state.checked.contains(each));
        for batch in Vec::from_iter(positions).chunks(COPY_BATCH_SIZE) {
            self.verify_stored(batch.to_vec()).await?;
            state.checked.extend(batch);
        }
        let (first_slot, end_slot) = (closure.closed_end.max(anchors.start), anchors.end);
        if first_slot < end_slot {
            let request = ListRequest { first_slot, end_slot, core: None, after: state.cursor };
            catalog.check_index()?;
            let page = run_blocking(Pool::Background, move || catalog.list(request)).await?;
            for batch in page.chunks(COPY_BATCH_SIZE) {
                self.verify_stored(batch.to_vec()).await?;
                state.cursor = batch.last().copied();
            }
        }
        Ok(())
    }

    /// Adds those of `positions` whose guarantee does not verify to `invalid_guarantees`.
    async fn verify_stored(&self, positions: Vec<ListPosition>) -> Result<(), RequestError> {
        let (custody, chain) = (self.custody.clone(), self.chain.clone());
        run_blocking(Pool::Background, move || {
            for position in positions {
                let Some(record) = custody.catalog.find_at(position)? else { continue };
                let guarantee = decode_guarantee(&record)?.guarantee().clone();
                match VerifiedGuarantee::verify(&*chain, guarantee) {
                    Ok(_) => {}
                    Err(GuaranteeError::UnknownEpoch(_)) => return Err(Reason::UnknownEpoch.into()),
                    Err(_) => _ = custody.invalid_guarantees.lock().insert(position),
                }
            }
            Ok(())
        })
        .await
    }

    /// Withdraws the reports of `invalid_guarantees` that more than a third of the validators lack,
    /// if a quorum answers and no holder has a valid guarantee.
    async fn withdraw_invalid(&self) -> Result<(), RequestError> {
        let (parameters, seals) = (self.chain.parameters(), &self.custody.seals);
        let mut pending = self.custody.invalid_guarantees.lock().clone();
        pending.retain(|&position| {
            position.anchor_slot >= self.get_oldest_anchor()
                && !seals.is_withdrawn(position)
                && !seals.certifications.is_confirmed(position)
        });
        while let Some((first, last)) = pending.first().copied().zip(pending.last().copied()) {
            let anchors = first.anchor_slot..last.anchor_slot + 1;
            let (own, tally) =
                self.read_seals(anchors, usize::MAX, usize::MAX, |_, _| false).await?;
            let mut candidates = Vec::new();
            for slot in tally.anchor_slots() {
                for (position, votes) in own.list_held(slot, &tally.count_votes(slot)) {
                    let lacking_count =
                        votes.get_count(Statement::Absent) + votes.get_count(Statement::Excluded);
                    let is_candidate = pending.contains(&position)
                        && votes.count_all() >= parameters.quorum()
                        && lacking_count >= parameters.confirmation_threshold();
                    candidates.extend(is_candidate.then_some(position));
                }
            }
            for batch in candidates.chunks(COPY_BATCH_SIZE) {
                let mut withdrawn = self.select_without_valid_copy(&tally, batch).await;
                let _round = self.transfers.round_lock.lock().await;
                withdrawn.truncate(seals.get_closure().count_withdrawal_room());
                self.commit_withdrawals(withdrawn, Vec::new()).await?;
            }
            let end_slot = tally.anchor_slots().end.max(first.anchor_slot + 1);
            pending = pending.split_off(&ListPosition::from_slot(end_slot));
        }
        Ok(())
    }

    /// Keeps those of `positions` for which each other holder in `tally` replies without a valid
    /// guarantee.
    async fn select_without_valid_copy(
        &self,
        tally: &SealTally,
        positions: &[ListPosition],
    ) -> Vec<ListPosition> {
        let (mut selected, mut holders) = (positions.to_vec(), BTreeMap::new());
        for &position in positions {
            for peer in tally.list_holders(position) {
                holders.entry(peer.id.0).or_insert((peer, Vec::new())).1.push(position.report_hash);
            }
        }
        holders.remove(&self.chain.own_key);
        for (peer, mut hashes) in holders.into_values() {
            hashes.retain(|&hash| selected.iter().any(|each| each.report_hash == hash));
            for hashes in hashes.chunks(MAX_UNCUT_KEY_COUNT) {
                self.load.pace_background(1).await;
                let reply = self.recovery.copy_guarantees(&peer, hashes, TrafficClass::Background);
                let kept_hashes = match reply.await {
                    Ok(valid) => Vec::from_iter(valid.iter().map(VerifiedGuarantee::report_hash)),
                    Err(_) => hashes.to_vec(),
                };
                selected.retain(|position| !kept_hashes.contains(&position.report_hash));
            }
        }
        selected
    }
}
