//! Ties the closure to the entries on which it rests.
//!
//! A report that is absent from a closed slot counts as excluded. So the closure is saved with a
//! checkpoint of the store, and a start that finds entries missing reopens all slots. Slots that were
//! closed without a checkpoint are swept before they count as synced.

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_protocol::{Parameters, Slot, Statement, codec, messages::ListPosition};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::{Error, Store};
use tokio::time::{Instant, sleep};

use super::{
    Custody, DataDirectory, Synchronizer,
    entries::record_loss,
    inheritance::save_unchecked_closed_end,
    progress::load_state,
    seals::{CLOSURE_STATE, Closure, SETTLED_END_STATE},
};
use crate::request::RequestError;

const CHECKPOINT_STATE: &str = "checkpoint";
/// Each slot is checked once, so the sample must not miss a report that half of the validators hold.
const CHECK_SAMPLE_SIZE: usize = 32;
/// Releases without seals kept [`SETTLED_END_STATE`] at least a signing window and this many slots
/// behind the confirmed slot.
const LEGACY_SETTLE_DELAY_SLOTS: Slot = 7;

type Positions = BTreeSet<ListPosition>;
/// The content of [`CLOSURE_STATE`], `unswept_start`, and the store's checkpoint.
type Checkpoint = ((Slot, Positions, Positions), Option<Slot>, Bytes);

impl DataDirectory {
    /// Returns a slot that the last run has reached, if only releases without seals, which also saved
    /// no time floor, have left their state here. It blocks on the disk.
    pub fn load_slot_before_seals(&self, parameters: &Parameters) -> Option<Slot> {
        let is_missing = |name| matches!(self.files.read_state(name), Ok(None));
        let settled_end = load_state::<Slot>(&self.files, SETTLED_END_STATE)
            .filter(|_| is_missing(CLOSURE_STATE) && is_missing(CHECKPOINT_STATE))?;
        Some(settled_end.saturating_add(parameters.window_slots() + LEGACY_SETTLE_DELAY_SLOTS))
    }
}

fn detect_loss(store: &Store, checkpoint: &[u8]) -> Result<bool, Error> {
    let has_lost = store.has_lost_records(checkpoint)?;
    if has_lost {
        tracing::warn!("retained entries are missing from the sections; fetching them from peers");
        record_loss(store);
    }
    Ok(has_lost)
}

impl Closure {
    /// Returns the saved closure, as far as the entries of `store` support it. If those are not indexed
    /// yet, it also returns the checkpoint for [`Custody::verify_checkpoint`].
    pub fn recover(store: &Store) -> Result<(Self, Option<Bytes>), Error> {
        let files = store.files();
        if let (Err(error @ Error::Io { .. }), Ok(None) | Err(_))
        | (Ok(None) | Err(_), Err(error @ Error::Io { .. })) =
            (files.read_state(CLOSURE_STATE), files.read_state(CHECKPOINT_STATE))
        {
            // A start would state the withdrawn reports as held, and then overwrite both copies.
            tracing::error!("the closed slots are unreadable; if the error stays, delete the file");
            return Err(error);
        }
        let closure = Self::load(files);
        let Some(((closed_end, unsure, withdrawn), unswept_start, checkpoint)) =
            load_state::<Checkpoint>(files, CHECKPOINT_STATE)
        else {
            save_unchecked_closed_end(files, 0..closure.closed_end);
            return Ok((closure.require_sweep(0), None));
        };
        save_unchecked_closed_end(files, closed_end..closure.closed_end);
        let checked = Self { closed_end, unsure, withdrawn, unswept_start };
        let closure = match files.read_state(CLOSURE_STATE) {
            // It differs after a rollback, and in a copy that took the two files at different times.
            Ok(Some(_)) => {
                let decided = checked.unsure.difference(&closure.unsure);
                let slots = decided.map(|position| position.anchor_slot).chain(unswept_start);
                let start = slots.fold(closed_end, Slot::min);
                closure.require_sweep(start)
            }
            Ok(None) => checked.reopen_slots(),
            Err(_) => checked,
        };
        match detect_loss(store, &checkpoint) {
            Err(Error::IndexIncomplete) => Ok((closure, Some(checkpoint))),
            // Until the next save, the old checkpoint shows the loss to every start.
            has_lost => Ok((if has_lost? { closure.reopen_slots() } else { closure }, None)),
        }
    }

    /// Makes the closure durable. It blocks on the disk.
    pub fn save(&self, store: &Store) -> Result<(), Error> {
        let fields = (self.closed_end, &self.unsure, &self.withdrawn);
        let checkpoint = (fields, self.unswept_start, Bytes::from(store.encode_checkpoint()?));
        store.files().write_state(CHECKPOINT_STATE, &codec::encode(&checkpoint))?;
        store.confirm_checkpoint(&checkpoint.2);
        store.files().write_state(CLOSURE_STATE, &codec::encode(&fields))
    }

    fn reopen_slots(self) -> Self {
        Self { withdrawn: self.withdrawn, ..Self::default() }
    }

    fn require_sweep(self, start: Slot) -> Self {
        Self { unswept_start: (start < self.closed_end).then_some(start), ..self }
    }
}

impl Synchronizer {
    /// Sweeps the slots that no checkpoint covers, without pauses. It starts no step after
    /// `max_duration`, so that new slots keep closing.
    pub(super) async fn sweep_unchecked(&self, max_duration: Duration) -> Result<(), RequestError> {
        let deadline = Instant::now() + max_duration;
        while let Some(start) = self.custody.seals.get_closure().unswept_start
            && Instant::now() < deadline
        {
            let anchors = self.get_sweep_step(start);
            // Only a round can confirm that all closed slots have expired.
            if anchors.start > self.custody.seals.get_closure().closed_end {
                break;
            }
            let end = self.check_slots(anchors.clone()).await?;
            let (seals, _round) =
                (self.custody.seals.clone(), self.transfers.round_lock.lock().await);
            let closure = Closure::clone(&seals.get_closure()).require_sweep(end);
            run_blocking(Pool::Short, move || seals.publish(closure)).await?;
            self.publish_progress().await;
            self.custody.progress.set_check_blocked(end < anchors.end);
            if end < anchors.end {
                break;
            }
        }
        Ok(())
    }

    /// Restores the reports that `anchors` have lost, and returns the first of those slots that may
    /// still lack one, or their end.
    async fn check_slots(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        if anchors.is_empty() || !self.find_difference(anchors.clone(), CHECK_SAMPLE_SIZE).await? {
            return Ok(anchors.end);
        }
        self.run_round(anchors.clone()).await?;
        let (own, tally) =
            self.read_seals(anchors.clone(), usize::MAX, usize::MAX, |_, _| false).await?;
        let (parameters, closure) = (self.chain.parameters(), self.custody.seals.get_closure());
        let may_lack_report = |&slot: &Slot| {
            let votes = tally.count_votes(slot);
            let silent_count = usize::from(parameters.validator_count) - votes.unlisted.count_all();
            // Two thirds must hold a report to reverse its exclusion, and the silent ones may.
            let is_restorable = |held_count| held_count + silent_count >= parameters.two_thirds();
            votes.unlisted.count_all() < parameters.two_thirds()
                || own.list_absent(slot, votes).into_iter().any(
                    |(position, votes, has_excluded)| {
                        has_excluded
                            && !closure.withdrawn.contains(&position)
                            && is_restorable(votes.get_count(Statement::Held))
                    },
                )
        };
        Ok(tally.anchor_slots().find(may_lack_report).unwrap_or(tally.anchor_slots().end))
    }
}

impl Custody {
    /// Completes [`Closure::recover`] after a rebuild of the index. It blocks on the disk.
    pub(super) fn verify_checkpoint(&self) -> Result<(), RequestError> {
        let checkpoint = self.catalog.unverified_checkpoint.lock().clone();
        if let Some(checkpoint) = checkpoint
            && detect_loss(&self.catalog.store, &checkpoint)?
        {
            self.seals.reopen()?;
        }
        *self.catalog.unverified_checkpoint.lock() = None;
        Ok(())
    }

    /// Returns whether a check that began with this process is in progress: the rebuild of the index,
    /// the sweep of the slots that no checkpoint covers, or the inheritance of an earlier takeover. A
    /// check that waits for peers does not count, since a rolling upgrade restarts those only afterwards.
    pub fn is_checking_history(&self) -> bool {
        let is_sweeping =
            self.seals.get_closure().unswept_start.is_some() && !self.progress.is_check_blocked();
        !self.catalog.is_indexed()
            || is_sweeping && !self.progress.are_seals_unavailable()
            || self.seals.is_resuming_takeover()
    }

    /// Returns, which stops the node, once the data directory is not the one that was opened. The
    /// next start examines what is there instead.
    pub(super) async fn watch_directory(self: Arc<Self>) {
        loop {
            if let Some(path) = self.catalog.store.get_displaced_path() {
                let path = path.display();
                tracing::error!(%path, "this path was deleted, replaced or mounted over while in use");
                return;
            }
            sleep(self.chain.parameters().slot_duration()).await;
        }
    }
}
