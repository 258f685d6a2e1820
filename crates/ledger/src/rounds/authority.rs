//! A replica's part in a recovery by [authority blocks](crate::AuthorityUpdate).

use std::sync::Arc;

use coreguard_protocol::Roster;

use super::{Basis, Record, Replica};
use crate::{AuthorityUpdate, BlockError, CertifiedBlock, State, VoterLock};

impl Replica {
    /// Returns the head's position and the lock, for the authority.
    pub fn get_lock(&self) -> VoterLock {
        let lock = self.list_votes().into_iter().rev().find_map(|record| match record {
            Record::Lock(lock) => Some(lock),
            _ => None,
        });
        VoterLock { position: self.get_position(), lock }
    }

    /// Returns the update that continues this replica's chain with `blocks`, unless it has no head.
    pub fn prepare_authority_update(
        &self,
        mut blocks: Vec<Arc<CertifiedBlock>>,
    ) -> Option<AuthorityUpdate> {
        let mut update = match &self.basis {
            Some(Basis::Authority(update)) => AuthorityUpdate::clone(update),
            _ => AuthorityUpdate { snapshot: self.create_snapshot()?, blocks: Vec::new() },
        };
        blocks.retain(|block| block.block.header.height > update.get_header().height);
        update.blocks.extend(blocks);
        Some(update)
    }

    /// Adopts `update`, if its chain has the head or starts after it. `roster` is as in
    /// [`Snapshot::verify`](crate::Snapshot::verify). The caller checks that its time has come, and
    /// that its snapshot is old enough to show a halt.
    pub fn import_authority_update(
        &mut self,
        update: Arc<AuthorityUpdate>,
        roster: Arc<Roster>,
    ) -> Result<(), BlockError> {
        let known = self.view.state.read();
        if known.as_ref().map(State::hash) == Some(update.get_header().compute_hash()) {
            return Ok(());
        }
        let state = update.snapshot.verify(self.network.clone(), roster, known.as_ref())?;
        drop(known);
        self.apply_authority_update(update, state)
    }

    /// `state` is that of the update's snapshot.
    pub(super) fn apply_authority_update(
        &mut self,
        update: Arc<AuthorityUpdate>,
        state: State,
    ) -> Result<(), BlockError> {
        let transitions = update.apply_blocks(&mut state.clone())?;
        let head_hash = self.view.state.read().as_ref().map(State::hash);
        let follows_head =
            |block: &Arc<CertifiedBlock>| Some(block.block.header.parent_hash) == head_hash;
        let known_count = match update.blocks.iter().position(follows_head) {
            Some(index) => index,
            None if self.get_position() < state.header().get_position() => {
                let certificate = update.snapshot.certificate.clone();
                self.replace_state(state, Basis::Precommits(certificate.into()));
                self.view.holdings.lock().forget_scan();
                0
            }
            None => return Err(BlockError::Parent),
        };
        for (block, transition) in update.blocks.iter().zip(transitions).skip(known_count) {
            self.commit_block(block.clone(), transition);
        }
        self.basis = Some(Basis::Authority(update));
        self.outbox.effects.needs_checkpoint = true;
        Ok(())
    }
}
