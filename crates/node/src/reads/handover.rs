//! Many shards at once, named by position, for validators that lack theirs.

use bytes::Bytes;
use coreguard_protocol::{
    Reason, codec,
    messages::{ListPosition, MAX_POSITIONS_LEN, ShardParts},
};
use tokio::time::timeout;

use super::{LOOKUPS_PER_JOB, Reads};
use crate::{
    custody::Catalog,
    request::{MESSAGE_TIMEOUT, Request, RequestError},
};

/// A job ends early once its messages are this long.
const MAX_JOB_LEN: usize = 256 << 10;

impl Reads {
    /// Serves CE 231. Each job's shards are sent before the next are read.
    pub async fn serve_shard_copies(&self, request: &mut Request) -> Result<(), RequestError> {
        let positions: Vec<ListPosition> = request.receive_last_sequence(MAX_POSITIONS_LEN).await?;
        let (mut read, mut remaining) = (self.start_read(request), &positions[..]);
        while !remaining.is_empty() {
            let batch: Vec<_> = remaining.iter().copied().take(LOOKUPS_PER_JOB).collect();
            read.quota.reserve_memory(MAX_JOB_LEN).await?;
            let messages = read.run_job(move |catalog| read_shards(catalog, batch)).await?;
            read.quota.reserve_memory(messages.iter().map(Bytes::len).sum()).await?;
            remaining = &remaining[messages.len()..];
            timeout(MESSAGE_TIMEOUT, read.request.sender.send_all(messages)).await??;
        }
        read.request.sender.finish();
        Ok(())
    }

    /// Serves CE 232, from the index alone.
    pub async fn serve_shard_check(&self, request: &mut Request) -> Result<(), RequestError> {
        let positions: Vec<ListPosition> = request.receive_last_sequence(MAX_POSITIONS_LEN).await?;
        let read = self.start_read(request);
        let summaries = read.run_job(move |catalog| catalog.summarize_all(&positions)).await?;
        let is_held = summaries.iter().map(|summary| summary.is_some_and(|found| found.has_shard));
        read.reply(vec![codec::encode(&Vec::from_iter(is_held))]).await
    }
}

/// Returns the encoded `Option<ShardParts>` of the first one or more of `positions`.
fn read_shards(
    catalog: &Catalog,
    positions: Vec<ListPosition>,
) -> Result<Vec<Bytes>, RequestError> {
    let (mut messages, mut job_len) = (Vec::new(), 0);
    for position in positions {
        let parts = match catalog.find_at(position)?.map(|record| catalog.read_shard(&record)) {
            Some(Ok(stored)) => Some(ShardParts::from(stored.shard)),
            Some(Err(error)) if error.0.reason == Reason::LocalFailure => return Err(error),
            Some(Err(_)) | None => None,
        };
        let message = codec::encode(&parts);
        job_len += message.len();
        messages.push(message);
        if job_len >= MAX_JOB_LEN {
            break;
        }
    }
    Ok(messages)
}
