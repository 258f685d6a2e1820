//! Serves the blocks or the snapshot that a peer lacks.
//!
//! One long snapshot is *pinned*, and all peers fetch its parts. The ledger continues meanwhile, so the
//! recent blocks are kept up to the length of a snapshot. A peer whose link is faster than the ledger
//! therefore always finds the blocks that follow its download.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_ledger::{CertifiedBlock, Position, State, Update};
use coreguard_protocol::{
    Hash, Reason,
    codec::{self, Encode},
};
use coreguard_runtime::{Pool, run_blocking};
use tokio::time::Instant;

use super::{Command, Ledger};

/// This many blocks are kept even if a snapshot is shorter.
const MIN_BLOCK_COUNT: usize = 32;
/// A reply has no further block beyond this length, which leaves room for the prefix of the list.
const MAX_BLOCKS_LEN: usize = Update::PART_LEN - 16;
/// A pinned snapshot is not replaced for this long after a request for one of its parts.
const PIN_DURATION: Duration = Duration::from_secs(90);

/// What a validator can send to peers that are behind.
#[derive(Default)]
pub(super) struct Updates {
    /// Consecutive blocks, each with its encoded length.
    blocks: VecDeque<(Arc<CertifiedBlock>, usize)>,
    blocks_len: usize,
    /// The position of the head, and the estimated length of its snapshot.
    pub snapshot_len: (Position, u64),
    /// The replies with blocks since the last head, by the hash of their first parent. All peers share
    /// them and `snapshot`, so that requests cannot multiply the work or the memory.
    block_replies: BTreeMap<Hash, Bytes>,
    snapshot: Option<EncodedSnapshot>,
    /// With the time of its last request.
    pinned: Option<(EncodedSnapshot, Instant)>,
}

#[derive(Clone)]
struct EncodedSnapshot {
    position: Position,
    head_hash: Hash,
    bytes: Bytes,
}

impl Updates {
    pub fn iterate_blocks(&self) -> impl Iterator<Item = &CertifiedBlock> {
        self.blocks.iter().map(|(block, _)| &**block)
    }

    /// Adds the next final block. Call [`Self::set_head`] after the last.
    pub fn add_block(&mut self, block: Arc<CertifiedBlock>) {
        let parent_hash = block.block.header.parent_hash;
        let has_gap = self
            .blocks
            .back()
            .is_some_and(|(last, _)| last.block.header.compute_hash() != parent_hash);
        // Only an `AuthorityUpdate` proves an authority block.
        if has_gap || block.is_authority_block() {
            (self.blocks, self.blocks_len) = Default::default();
        }
        if !block.is_authority_block() {
            let len = block.encoded_size();
            self.blocks_len += len;
            self.blocks.push_back((block, len));
        }
    }

    /// Discards what is of no use once the head is that of `state`.
    pub fn set_head(&mut self, state: &State) {
        let (position, snapshot_len) =
            (state.header().get_position(), state.estimate_snapshot_len());
        self.snapshot_len = (position, snapshot_len as u64);
        (self.block_replies, self.snapshot) = Default::default();
        while self.blocks.len() > MIN_BLOCK_COUNT
            && self.blocks_len > snapshot_len
            && let Some((_, len)) = self.blocks.pop_front()
        {
            self.blocks_len -= len;
        }
        let first_height = self.blocks.front().map(|(first, _)| first.block.header.height);
        self.pinned.take_if(|(pinned, _)| {
            pinned.position != position
                && first_height.is_none_or(|height| height > pinned.position.height + 1)
        });
    }

    /// Returns the first blocks after the head with `position` and `hash`.
    fn list_blocks(&self, (position, hash): (Position, Hash)) -> Vec<Arc<CertifiedBlock>> {
        let index =
            self.blocks.partition_point(|(block, _)| block.block.header.height <= position.height);
        if self.blocks.get(index).is_none_or(|(first, _)| first.block.header.parent_hash != hash) {
            return Vec::new();
        }
        let mut total_len = 0;
        let blocks = self.blocks.range(index..).take_while(|(_, len)| {
            total_len += len;
            total_len == *len || total_len <= MAX_BLOCKS_LEN
        });
        blocks.map(|(block, _)| block.clone()).collect()
    }

    fn get_used_pin(&self) -> Option<&EncodedSnapshot> {
        let (pinned, time) = self.pinned.as_ref()?;
        (time.elapsed() < PIN_DURATION).then_some(pinned)
    }
}

impl Ledger {
    /// Returns the reply to `Request::GetUpdate` for a peer with `head`.
    pub(super) async fn encode_update(&self, head: (Position, Hash)) -> Result<Bytes, Reason> {
        match self.encode_blocks(head).await? {
            Some(reply) => Ok(reply),
            None => Ok(self.encode_snapshot().await?.bytes),
        }
    }

    /// Returns the reply to `Request::GetUpdatePart`. With `needs_head`, as for the authority, a new
    /// download gets the head's snapshot even if an earlier one is pinned.
    pub(super) async fn encode_update_part(
        &self,
        head: (Position, Hash),
        max_len: u64,
        start: Option<(Hash, u64)>,
        needs_head: bool,
    ) -> Result<[Bytes; 2], Reason> {
        let create_reply = |id: Hash, len: usize, part| match len as u64 {
            len if len > max_len => Err(Reason::Oversize),
            len => Ok([codec::encode(&(id, len)), part]),
        };
        let snapshot = if let Some((id, _)) = start {
            let pinned = self.updates.lock().pinned.clone().map(|(pinned, _)| pinned);
            pinned.filter(|pinned| pinned.head_hash == id).ok_or(Reason::NotFound)?
        } else if let Some(blocks) = self.encode_blocks(head).await? {
            return create_reply(Hash::default(), blocks.len(), blocks);
        } else if self.updates.lock().snapshot_len.1 > max_len {
            return Err(Reason::Oversize);
        } else {
            let pinned = self.updates.lock().get_used_pin().cloned();
            let is_usable = |pinned: &EncodedSnapshot| {
                pinned.position > head.0 && pinned.bytes.len() as u64 <= max_len
            };
            match pinned.filter(|pinned| !needs_head && is_usable(pinned)) {
                Some(pinned) => pinned,
                None => self.encode_snapshot().await?,
            }
        };
        let rest = usize::try_from(start.unwrap_or_default().1).ok();
        let rest = rest.and_then(|offset| snapshot.bytes.get(offset..));
        let rest = rest.ok_or(Reason::NotFound)?;
        // A slice would keep the whole snapshot allocated for as long as the peer takes to read it.
        let part = Bytes::copy_from_slice(&rest[..rest.len().min(Update::PART_LEN)]);
        let reply = create_reply(snapshot.head_hash, snapshot.bytes.len(), part)?;
        if snapshot.bytes.len() > Update::PART_LEN {
            let mut updates = self.updates.lock();
            let is_other = |pinned: &EncodedSnapshot| pinned.head_hash != snapshot.head_hash;
            if !needs_head && updates.get_used_pin().is_some_and(is_other) {
                return Err(Reason::Overloaded);
            }
            updates.pinned = Some((snapshot, Instant::now()));
        }
        Ok(reply)
    }

    /// Returns the encoded blocks after `head`, or `None` if that peer needs a snapshot.
    async fn encode_blocks(&self, head: (Position, Hash)) -> Result<Option<Bytes>, Reason> {
        let is_behind = head.0 < self.get_position();
        // The state has a new head before the log has it, and `updates` only afterwards.
        if is_behind && self.updates.lock().list_blocks(head).is_empty() {
            self.run_command(Command::Barrier).await?;
        }
        let blocks = self.updates.lock().list_blocks(head);
        if blocks.is_empty() {
            return Ok((!is_behind).then(|| codec::encode(&Update::Blocks(blocks))));
        }
        let _permit = self.large_replies.acquire().await;
        if let Some(reply) = self.updates.lock().block_replies.get(&head.1) {
            return Ok(Some(reply.clone()));
        }
        let reply = run_blocking(Pool::Short, move || codec::encode(&Update::Blocks(blocks))).await;
        let replies = &mut self.updates.lock().block_replies;
        if replies.len() < MIN_BLOCK_COUNT {
            replies.insert(head.1, reply.clone());
        }
        Ok(Some(reply))
    }

    /// Returns the head's snapshot.
    async fn encode_snapshot(&self) -> Result<EncodedSnapshot, Reason> {
        let _permit = self.large_replies.acquire().await;
        let (cached, position) = (self.updates.lock().snapshot.clone(), self.get_position());
        if let Some(snapshot) = cached.filter(|snapshot| snapshot.position == position) {
            return Ok(snapshot);
        }
        let update = self.run_command(Command::CreateSnapshot).await?;
        let header = match &update {
            Some(Update::Snapshot(snapshot)) => snapshot.header,
            Some(Update::Authority(update)) => *update.get_header(),
            _ => return Err(Reason::NotSynced),
        };
        let encode = move || update.as_ref().map(codec::encode).unwrap_or_default();
        let snapshot = EncodedSnapshot {
            position: header.get_position(),
            head_hash: header.compute_hash(),
            bytes: run_blocking(Pool::Short, encode).await,
        };
        Ok(self.updates.lock().snapshot.insert(snapshot).clone())
    }
}
