//! Records which former holders of this validator's index can be done without.
//!
//! A silent predecessor may hold the only shard of its index, so peers wait for it. They stop waiting
//! once it is *released*, which means that its successor stores all its shards, or once the operator
//! has declared it lost. Peers take both from the index's current holder, who can lie about no more
//! than its own index. A timeout proves neither.

use std::sync::Arc;

use coreguard_protocol::{
    Reason, Slot, Tenure, codec,
    messages::{FormerHolders, TenureId},
};
use coreguard_request::methods::{FinishHandover, GetFormerHolders};
use coreguard_runtime::{Pool, run_blocking};
use coreguard_store::StateFiles;
use parking_lot::Mutex;

use super::{Synchronizer, progress::load_state};
use crate::request::{Call, RequestError};

const RELEASE_STATE: &str = "released-predecessors";

/// The tenures whose shards this validator has taken over.
pub struct Releases {
    files: Arc<StateFiles>,
    tenures: Mutex<Vec<TenureId>>,
    /// Held during a save, so that a stalled disk blocks no reader of `tenures`.
    save_lock: Mutex<()>,
}

impl Releases {
    pub fn load(files: Arc<StateFiles>) -> Self {
        let tenures = Mutex::new(load_state(&files, RELEASE_STATE).unwrap_or_default());
        Self { files, tenures, save_lock: Mutex::default() }
    }

    pub fn list_tenures(&self) -> Vec<TenureId> {
        self.tenures.lock().clone()
    }

    /// Adds `added`, and keeps only the `retained` tenures. It blocks on the disk.
    fn add_tenures(
        &self,
        added: &[TenureId],
        mut retained: Vec<TenureId>,
    ) -> Result<(), RequestError> {
        let (_save, old_tenures) = (self.save_lock.lock(), self.list_tenures());
        retained.retain(|tenure| added.contains(tenure) || old_tenures.contains(tenure));
        if retained != old_tenures {
            self.files.write_state(RELEASE_STATE, &codec::encode(&retained))?;
            *self.tenures.lock() = retained;
        }
        Ok(())
    }
}

impl Synchronizer {
    /// Serves CE 237. The caller has handed over its own shards and those that it took over.
    pub async fn handle_handover_end(
        &self,
        mut call: Call<'_, FinishHandover>,
    ) -> Result<(), RequestError> {
        let inherited = call.receive().await?;
        let retained = Vec::from_iter(self.list_storing_predecessors().iter().map(Tenure::get_id));
        let is_caller = |tenure: &TenureId| tenure.key == call.request.peer.0;
        let index = retained.iter().position(is_caller).ok_or(Reason::Forbidden)?;
        if !self.has_left_ledger(&retained[index]) {
            return Err(Reason::NotSynced.into());
        }
        let mut added = retained[index..].to_vec();
        added.retain(|tenure| is_caller(tenure) || inherited.contains(tenure));
        let custody = self.custody.clone();
        run_blocking(Pool::Short, move || custody.releases.add_tenures(&added, retained)).await?;
        call.reply(&true).await
    }

    /// Returns whether the ledger needs neither the vote of `tenure`, which in a halt outlasts it, nor
    /// the undecided entries that this validator inherits.
    fn has_left_ledger(&self, tenure: &TenureId) -> bool {
        let (ledger, parameters) = (&self.chain.ledger, self.chain.parameters());
        let has_inherited = {
            let holdings = ledger.holdings.lock();
            self.read_ledger(|state| {
                state.get_settled_end() >= tenure.end_slot && !holdings.needs_inherited(state)
            })
        };
        has_inherited == Some(true)
            && ledger.has_reached_voter_epoch(parameters.get_epoch_index(tenure.end_slot))
    }

    /// Serves CE 238.
    pub async fn serve_former_holders(
        &self,
        mut call: Call<'_, GetFormerHolders>,
    ) -> Result<(), RequestError> {
        call.receive().await?;
        call.reply(&self.get_former_holders()).await
    }

    fn get_former_holders(&self) -> FormerHolders {
        let released = self.custody.releases.list_tenures();
        FormerHolders { lost_end: self.get_lost_end(), unverified_slots: 0..0, released }
    }

    /// Returns the end of the tenure of `lost_predecessor`, or 0 if that is no predecessor.
    pub(super) fn get_lost_end(&self) -> Slot {
        let Some(key) = self.settings.lost_predecessor else { return 0 };
        let mut tenures = self.list_storing_predecessors().into_iter();
        tenures.find(|tenure| tenure.holder.ed25519 == key).map_or(0, |tenure| tenure.end_slot)
    }

    /// Returns whether `current`, the holder of an index, says that nobody needs to wait for the
    /// shards of its predecessor `tenure`.
    pub(super) async fn is_dispensable(&self, current: &Tenure, tenure: &Tenure) -> bool {
        let former_holders = match current.holder.ed25519 == self.chain.own_key {
            true => Ok(self.get_former_holders()),
            false => self.peers.call::<GetFormerHolders>(&current.holder.to_peer(), &()).await,
        };
        former_holders.is_ok_and(|former| {
            tenure.end_slot <= former.lost_end || former.released.contains(&tenure.get_id())
        })
    }
}
