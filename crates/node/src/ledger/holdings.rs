//! Tells [`Holdings`] what ingest does not: the shards that were stored before the start, this key's
//! term, and what its predecessor may have assured.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_ledger::{Entry, Holdings, Inherited, MAX_INHERITED_COUNT, Request, State, Status};
use coreguard_protocol::{
    ChainView, MAX_CLOCK_SKEW, Public, Reason, Slot, Tenure,
    codec::{self, Encode},
    list_tenures_since,
};
use coreguard_runtime::{Pool, run_blocking, run_durable_write, sleep_approximately};

use super::Ledger;
use crate::request::RequestError;

/// The first slot of this key's term, and the predecessor's entries.
const INHERITED_STATE: &str = "ledger-inherited";
/// How often a start checks whether the log has been replayed.
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The slots after which a settled slot is closed, unless too few voters can seal it.
const CLOSURE_DELAY_SLOTS: Slot = 2;

impl Ledger {
    pub(super) async fn maintain_holdings(self: Arc<Self>) {
        let chain = &self.handles.peers.chain;
        // Until the scan, the holdings neither seal nor deny.
        let mut is_loss_known = false;
        let mut registered = (0, BTreeSet::new());
        let mut last_index = None;
        loop {
            // A pass that began without the state leaves the term unknown, and so must be repeated soon.
            let interval = self.read_state(State::get_block_interval);
            if let Some(index) = chain.get_own_index()
                && last_index.replace(index).is_some_and(|last| last != index)
            {
                self.get_view().holdings.lock().forget_shards();
            }
            let predecessor = self.find_predecessor();
            if let Some(predecessor) = &predecessor {
                let term_start = predecessor.as_ref().map_or(0, |tenure| tenure.end_slot);
                self.get_view().holdings.lock().set_term_start(term_start);
            }
            is_loss_known = is_loss_known || self.load_loss().await.is_ok();
            // The scan can take long, so it follows the term.
            while interval.is_some()
                && is_loss_known
                && let Ok(true) = self.scan_store().await
            {}
            self.check_lost_slots(&mut registered).await;
            if let Some(predecessor) = predecessor.flatten()
                && self.get_view().with_holdings(|holdings, state| holdings.needs_inherited(state))
                    == Some(true)
                && let Err(error) = self.inherit_entries(&predecessor).await
            {
                tracing::debug!(%error, "cannot read the undecided entries of the predecessor");
            }
            sleep_approximately(
                interval.unwrap_or(STATE_POLL_INTERVAL).min(chain.parameters().slot_duration()),
            )
            .await;
        }
    }

    /// Returns the previous holder of the index in this key's latest term, or `Some(None)` if no retained
    /// slot has one. Returns `None` if the key has no term up to the next epoch.
    pub(super) fn find_predecessor(&self) -> Option<Option<Tenure>> {
        let chain = &*self.handles.peers.chain;
        let parameters = chain.parameters();
        let (head_slot, retained_start) =
            self.read_state(|state| (state.get_slot(), state.header().retained_start))?;
        let next_epoch =
            parameters.get_epoch_index(chain.get_current_slot().max(head_slot)).saturating_add(1);
        let list_earlier_epochs = || {
            let changes =
                chain.schedule.list_validator_changes(parameters.get_epoch_index(retained_start));
            changes.into_iter().rev().filter(|&epoch| epoch <= next_epoch).map(|epoch| epoch - 1)
        };
        let mut epochs =
            [next_epoch].into_iter().chain(std::iter::once_with(list_earlier_epochs).flatten());
        let (epoch, index) = epochs.find_map(|epoch| {
            Some((epoch, chain.get_latest_epoch(epoch).find_validator(&chain.own_key)?))
        })?;
        Some(
            list_tenures_since(chain, index, retained_start, parameters.get_epoch_start(epoch))
                .into_iter()
                .nth(1),
        )
    }

    /// Returns whether `predecessor` is lost or released, so that nothing waits for it.
    pub(super) fn is_dispensable(&self, predecessor: &Tenure) -> bool {
        self.handles.settings.lost_predecessor == Some(predecessor.holder.ed25519)
            || self.handles.custody.is_released(predecessor)
    }

    async fn load_loss(&self) -> Result<(), RequestError> {
        let (chain, catalog) = (&self.handles.peers.chain, self.handles.custody.catalog.clone());
        // A guarantor's clock, and so an anchor, can be ahead of the network's time.
        let anchor_end = (chain.agreement.get_irreversible_time())
            .map(|time| chain.parameters().get_slot(time + 2 * MAX_CLOCK_SKEW) + 2);
        let load = move || (catalog.load_lost_end(anchor_end), catalog.load_deleted_end());
        let (lost_end, deleted_end) = run_blocking(Pool::Background, load).await;
        let mut holdings = self.get_view().holdings.lock();
        holdings.add_loss(lost_end?);
        holdings.set_deleted_end(deleted_end);
        Ok(())
    }

    /// Other validators close the slots in which this one has lost records, unless more than a third
    /// have. This asks all voters then. `confirmers` have answered for `checked_end`.
    async fn check_lost_slots(&self, (checked_end, confirmers): &mut (Slot, BTreeSet<Public>)) {
        let stalled = self.get_view().with_holdings(|holdings, state| {
            let end_slot = holdings.get_unsealable_end(state)?;
            let is_overdue = state.get_settled_end() > end_slot.saturating_add(CLOSURE_DELAY_SLOTS);
            is_overdue.then(|| (end_slot, state.voters().roster().clone()))
        });
        let Some((end_slot, roster)) = stalled.flatten() else { return };
        if std::mem::replace(checked_end, end_slot) != end_slot {
            *confirmers = BTreeSet::from([self.handles.peers.chain.own_key]);
        }
        for voter in &roster.validators {
            if !confirmers.contains(&voter.ed25519) {
                let (peer, request) = (voter.to_peer(), Request::CheckRegistered(end_slot));
                if !matches!(self.query_peer(&peer, &request, 1).await, Ok(true)) {
                    return;
                }
                confirmers.insert(voter.ed25519);
            }
        }
        self.get_view().holdings.lock().set_registered_end(end_slot);
    }

    /// Adds one page of the store's open slots to the holdings, and returns whether there was one.
    async fn scan_store(self: &Arc<Self>) -> Result<bool, RequestError> {
        let Some(start_slot) = self.get_view().with_holdings(Holdings::begin_scan).flatten() else {
            return Ok(false);
        };
        let this = self.clone();
        let scan_page = move || {
            let is_undecided = |entry: &_| {
                let status = this.read_state(|state| state.get_status(entry));
                matches!(status, Some(Status::Unregistered | Status::Pending))
            };
            let mut page = this.handles.custody.catalog.list_entries(start_slot)?;
            if let Some(probe) = &this.handles.peers.chain.ledger_probe {
                page.held.iter().for_each(|&entry| probe.observe_shard(entry));
            }
            page.held.retain(is_undecided);
            page.doubtful.retain(is_undecided);
            page.unreadable.retain(|report| {
                this.read_state(|state| state.has_certified_report(report)) != Some(true)
            });
            let unreadable_end = page.unreadable.last().map_or(0, |last| last.anchor_slot + 1);
            let mut holdings = this.get_view().holdings.lock();
            holdings.add_loss(unreadable_end);
            holdings.add_doubtful(page.doubtful);
            holdings.finish_scan(page.held, page.end_slot);
            Ok(true)
        };
        run_blocking(Pool::Background, scan_page).await
    }

    async fn inherit_entries(&self, predecessor: &Tenure) -> Result<(), RequestError> {
        let (term_start, files) = (predecessor.end_slot, self.handles.files.clone());
        let saved = run_blocking(Pool::Short, move || files.read_state(INHERITED_STATE)).await;
        let saved =
            saved.ok().flatten().and_then(|bytes| codec::decode::<(Slot, Inherited)>(&bytes).ok());
        let entries = match saved.filter(|(saved_start, _)| *saved_start == term_start) {
            Some((_, entries)) => entries,
            None => self.fetch_inherited(predecessor).await?,
        };
        self.get_view().holdings.lock().set_inherited(entries);
        Ok(())
    }

    async fn fetch_inherited(&self, predecessor: &Tenure) -> Result<Inherited, RequestError> {
        let (holder, term_start) = (&predecessor.holder, predecessor.end_slot);
        // Without its predecessor's entries, this index counts as a lost disk.
        let is_dispensable = self.is_dispensable(predecessor);
        let is_due = self.read_state(|state| state.get_settled_end() >= term_start) == Some(true);
        let entries = match is_due {
            true => {
                self.query_peer(
                    &holder.to_peer(),
                    &Request::GetInherited(term_start),
                    (MAX_INHERITED_COUNT + 1) * Entry::default().encoded_size(),
                )
                .await
            }
            false => Err(Reason::NotSynced.into()),
        };
        let entries: Inherited = match entries {
            Err(_) if is_due && is_dispensable => return Ok(Inherited::new()),
            entries => entries?,
        };
        let (files, value) = (self.handles.files.clone(), codec::encode(&(term_start, &entries)));
        // After a failure, the next start asks the predecessor again.
        if let Err(error) =
            run_durable_write(move || files.write_state(INHERITED_STATE, &value)).await
        {
            tracing::warn!(%error, "cannot save the undecided entries of the predecessor");
        }
        Ok(entries)
    }
}
