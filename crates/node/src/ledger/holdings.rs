//! Tells [`Holdings`] what ingest does not: the shards that were stored before the start, this key's
//! term, and what its predecessor may have assured.

use std::{sync::Arc, time::Duration};

use coreguard_ledger::{Holdings, Inherited, MAX_REPLY_LEN, Request, State, Status};
use coreguard_protocol::{ChainView, Reason, Slot, Tenure, codec, list_tenures_since};
use coreguard_runtime::{Pool, run_blocking, run_durable_write};
use tokio::time::sleep;

use super::Ledger;
use crate::request::RequestError;

/// The first slot of this key's term, and the predecessor's entries.
const INHERITED_STATE: &str = "ledger-inherited";
/// How often a start checks whether the log has been replayed.
const STATE_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Ledger {
    pub(super) async fn maintain_holdings(self: Arc<Self>) {
        let chain = &self.handles.peers.chain;
        loop {
            let predecessor = self.find_predecessor();
            if let Some(predecessor) = &predecessor {
                let term_start = predecessor.as_ref().map_or(0, |tenure| tenure.end_slot);
                self.get_view().holdings.lock().set_term_start(term_start);
                *self.predecessor.lock() = predecessor.as_ref().map(|tenure| tenure.holder.ed25519);
            }
            while let Ok(true) = self.scan_store().await {}
            if let Some(predecessor) = predecessor.flatten()
                && self.with_holdings(|holdings, state| holdings.needs_inherited(state))
                    == Some(true)
                && let Err(error) = self.inherit_entries(&predecessor).await
            {
                tracing::debug!(%error, "cannot read the undecided entries of the predecessor");
            }
            let interval = self.read_state(State::get_block_interval);
            sleep(interval.unwrap_or(STATE_POLL_INTERVAL).min(chain.parameters().slot_duration()))
                .await;
        }
    }

    fn with_holdings<T>(&self, call: impl FnOnce(&mut Holdings, &State) -> T) -> Option<T> {
        let mut holdings = self.get_view().holdings.lock();
        self.read_state(|state| call(&mut holdings, state))
    }

    /// Returns the previous holder of the index in this key's latest term, or `Some(None)` if no retained
    /// slot has one. Returns `None` if the key has no term up to the next epoch.
    fn find_predecessor(&self) -> Option<Option<Tenure>> {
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

    /// Adds one page of the store's open slots to the holdings, and returns whether there was one.
    async fn scan_store(self: &Arc<Self>) -> Result<bool, RequestError> {
        let Some(start_slot) = self.with_holdings(Holdings::begin_scan).flatten() else {
            return Ok(false);
        };
        let this = self.clone();
        let scan_page = move || {
            let is_undecided = |entry: &_| {
                let status = this.read_state(|state| state.get_status(entry));
                matches!(status, Some(Status::Unregistered | Status::Pending))
            };
            let (mut entries, end_slot) = this.handles.custody.catalog.list_entries(start_slot)?;
            entries.retain(is_undecided);
            this.get_view().holdings.lock().finish_scan(entries, end_slot);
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
        let is_dispensable = self.handles.settings.lost_predecessor == Some(holder.ed25519)
            || self.handles.custody.is_released(predecessor);
        let is_due = self.read_state(|state| state.get_settled_end() >= term_start) == Some(true);
        let entries = match is_due {
            true => {
                self.query_peer(
                    &holder.to_peer(),
                    &Request::GetInherited(term_start),
                    MAX_REPLY_LEN,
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
