//! Takes authority blocks, from the authority itself or from a peer.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::{AuthorityUpdate, CertifiedBlock, Position, Request, Update};
use coreguard_protocol::{
    ChainView, Hash, MAX_CLOCK_SKEW, PeerId, Reason, Validator, codec,
    messages::MAX_SMALL_MESSAGE_LEN,
};
use coreguard_request::Fanout;
use coreguard_runtime::{Pool, run_blocking};
use rand::seq::SliceRandom;

use super::{Command, Ledger};
use crate::request::RequestError;

const CONCURRENT_POLL_COUNT: usize = 64;

impl Ledger {
    /// Returns the messages of the reply to a `request` of `peer`, whose key is the authority's.
    pub(super) async fn answer_authority(
        self: &Arc<Self>,
        peer: PeerId,
        request: Bytes,
    ) -> Result<Vec<Bytes>, RequestError> {
        let reply = match run_blocking(Pool::Short, move || codec::decode(&request)).await? {
            Request::Read(read) => self.encode_read(peer, read).await?,
            Request::GetUpdate(position, hash) => self.encode_update((position, hash)).await?,
            Request::GetUpdatePart { head, max_len, start } => {
                return Ok(self.encode_update_part(head, max_len, start, true).await?.into());
            }
            Request::GetSnapshotLen => codec::encode(&self.updates.lock().snapshot_len),
            Request::GetRosterProof(epoch) => self.encode_roster_proof(peer, epoch).await?,
            Request::GetLock => codec::encode(&self.run_command(Command::GetLock).await?),
            Request::Recover(blocks) => {
                self.import_authority_blocks(blocks).await?;
                Bytes::new()
            }
            _ => return Err(Reason::Forbidden.into()),
        };
        Ok(vec![reply])
    }

    async fn import_authority_blocks(
        &self,
        blocks: Vec<Arc<CertifiedBlock>>,
    ) -> Result<(), Reason> {
        let update =
            self.run_command(|reply| Command::PrepareAuthorityUpdate(blocks, reply)).await?;
        let update = update.ok_or(Reason::NotSynced)?;
        self.confirm_halt(&update).await?;
        let result =
            self.run_command(|reply| Command::Import(Update::Authority(update.into()), reply));
        result.await?.map_err(|error| {
            tracing::warn!(%error, "refused the authority's blocks");
            Reason::Malformed
        })
    }

    /// Fails unless the time of `update` has come, the halted head is old enough, and enough of its voters
    /// to include a member of every quorum have no later head, apart from the blocks of `update`. A
    /// validator that has missed a change of authority would otherwise take the retired key's blocks.
    pub(super) async fn confirm_halt(&self, update: &AuthorityUpdate) -> Result<(), Reason> {
        let (chain, last) = (&self.handles.peers.chain, update.get_header());
        let (parameters, halted) = (chain.parameters(), &update.snapshot.header);
        let slot = parameters.get_slot(Duration::from_millis(halted.time_ms));
        let last_epoch = halted.schedule_end_epoch.saturating_sub(1);
        let epoch = chain.get_latest_epoch(parameters.get_epoch_index(slot).min(last_epoch));
        let max_time = chain.now() + MAX_CLOCK_SKEW;
        if Duration::from_millis(last.time_ms) > max_time
            || !halted.is_halted(max_time, epoch.roster().get_block_interval())
        {
            return Err(Reason::NotSynced);
        }
        let mut peers = Vec::from_iter(epoch.roster().validators.iter().map(Validator::to_peer));
        peers.retain(|peer| peer.id.0 != chain.own_key);
        // This validator counts if it is one of those voters.
        let required_count = peers.len() + 1 - parameters.quorum();
        peers.shuffle(&mut chain.create_rng("ledger halt"));
        peers.sort_by_cached_key(|peer| {
            !self.handles.peers.endpoint.get_peer_state(&peer.id).is_connected
        });
        let hashes =
            &Vec::from_iter(update.blocks.iter().map(|each| each.block.header.compute_hash()));
        let poll = async |peer| {
            let reply = self.query_peer(&peer, &Request::GetHeadHash, MAX_SMALL_MESSAGE_LEN).await;
            let (position, hash): (Position, Hash) = match reply {
                // A validator of release 0.3.0 has no head.
                Err(RequestError(refusal)) if refusal.reason == Reason::Unsupported => {
                    Default::default()
                }
                reply => reply.ok()?,
            };
            (position.height <= halted.height || hashes.contains(&hash)).then_some(())
        };
        let polls = Fanout::new(Vec::from_iter(peers.into_iter().map(poll)), CONCURRENT_POLL_COUNT);
        let is_halted = polls.collect_answers(required_count).await.len() == required_count;
        is_halted.then_some(()).ok_or(Reason::NotSynced)
    }
}
