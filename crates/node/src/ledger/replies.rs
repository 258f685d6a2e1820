//! Builds the long replies that validators ask each other for.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_ledger::Host;
use coreguard_protocol::{ChainView, Public, Reason, Slot, codec};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::timeout;

use super::Ledger;
use crate::timing::PEER_REQUEST_TIMEOUT;

impl Ledger {
    /// Returns what `successor` inherits, whose term starts at `term_start`.
    pub(super) async fn encode_inherited(
        self: &Arc<Self>,
        successor: Public,
        term_start: Slot,
    ) -> Result<Bytes, Reason> {
        self.check_successor(&successor, term_start)?;
        let this = self.clone();
        let list_entries = move || {
            let (position, draft) = this.get_view().with_holdings(|holdings, state| {
                (state.header().get_position(), holdings.list_assurable(state, term_start))
            })?;
            Some((position, codec::encode(&draft?.complete(|entry| this.find_shard(entry))?)))
        };
        let (position, reply) =
            run_blocking(Pool::Background, list_entries).await.ok_or(Reason::NotSynced)?;
        // After a crash, this validator could otherwise assure more on an earlier head.
        let mut durable = self.durable_position.subscribe();
        let is_durable = durable.wait_for(|&durable| durable >= position);
        match timeout(PEER_REQUEST_TIMEOUT, is_durable).await {
            Ok(Ok(_)) => Ok(reply),
            _ => Err(Reason::NotSynced),
        }
    }

    /// Returns the reply to [`Request::CheckRegistered`](coreguard_ledger::Request::CheckRegistered).
    pub(super) async fn encode_registered(&self, end_slot: Slot) -> Result<Bytes, Reason> {
        let (_permit, view) = (self.large_replies.acquire().await, self.get_view().clone());
        let check =
            move || view.with_holdings(|holdings, state| holdings.is_registered(state, end_slot));
        Ok(codec::encode(&run_blocking(Pool::Background, check).await.unwrap_or(false)))
    }

    /// Fails unless `successor` takes over an index of this validator at `term_start`.
    fn check_successor(&self, successor: &Public, term_start: Slot) -> Result<(), Reason> {
        let chain = &self.handles.peers.chain;
        let find_index = |slot, key| {
            chain.get_epoch_at(slot).map(|epoch| epoch.find_validator(key)).ok_or(Reason::NotSynced)
        };
        let own_index = find_index(term_start.saturating_sub(1), &chain.own_key)?;
        let is_successor = own_index.is_some() && find_index(term_start, successor)? == own_index;
        is_successor.then_some(()).ok_or(Reason::Forbidden)
    }
}
