//! Long replies to clients, read from the disk part by part.
//!
//! A reader then holds little memory, however long the reply and however slow its link.

use bytes::Bytes;
use coreguard_protocol::messages::{SegmentShardsRequest, kind};
use coreguard_request::Method;

use super::Read;
use crate::request::{PART_LEN, RequestError};

/// The transport queues up to four parts before a write waits.
const STREAM_MEMORY_BYTES: usize = 5 * PART_LEN;

impl<M: Method> Read<'_, M> {
    /// Serves CE 139 or 207 for one package, whose segment shards have `shard_len` bytes each.
    pub(super) async fn stream_segment_shards(
        mut self,
        SegmentShardsRequest { shard, segment_indices }: SegmentShardsRequest,
        shard_len: usize,
    ) -> Result<(), RequestError> {
        let record = self.find_shard(shard).await?;
        self.queue_for_memory(STREAM_MEMORY_BYTES).await?;
        let is_held: &[u8] = if M::KIND == kind::GET_HELD_SEGMENT_SHARDS { &[1] } else { &[] };
        self.call.request.begin_message(is_held.len() + segment_indices.len() * shard_len).await?;
        self.call.request.write_part(Bytes::from_static(is_held)).await?;
        for indices in segment_indices.chunks(PART_LEN / shard_len) {
            let (record, indices) = (record.clone(), indices.to_vec());
            let part = self.run_job(move |catalog| catalog.read_segment_shards(&record, &indices));
            let part = part.await?;
            self.call.request.write_part(part.into()).await?;
        }
        self.call.finish();
        Ok(())
    }
}
