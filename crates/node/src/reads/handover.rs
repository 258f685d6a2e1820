//! Many shards at once, named by position, for validators that lack theirs.

use coreguard_protocol::{
    Reason,
    codec::Encode,
    messages::{HandoverReply, ListPosition, ShardParts},
};
use coreguard_request::methods::{CheckShards, ConfirmHandover, CopyShards};

use super::{LOOKUPS_PER_JOB, Reads};
use crate::{
    custody::Catalog,
    request::{Call, RequestError},
};

/// A job ends early once its messages are this long.
const MAX_JOB_LEN: usize = 256 << 10;

impl Reads {
    /// Serves CE 231. Each job's shards are sent before the next are read.
    pub async fn serve_shard_copies(
        &self,
        mut call: Call<'_, CopyShards>,
    ) -> Result<(), RequestError> {
        let positions = call.receive().await?;
        let (mut read, mut remaining) = (self.start_read(call), &positions[..]);
        while !remaining.is_empty() {
            let batch: Vec<_> = remaining.iter().copied().take(LOOKUPS_PER_JOB).collect();
            read.quota.reserve_memory(MAX_JOB_LEN).await?;
            let shards = read.run_job(move |catalog| read_shards(catalog, batch)).await?;
            read.quota.reserve_memory(shards.iter().map(Encode::encoded_size).sum()).await?;
            remaining = &remaining[shards.len()..];
            read.call.send_all(&shards).await?;
        }
        read.call.finish();
        Ok(())
    }

    /// Serves CE 232. A validator asks in order to repair, and so learns of every held shard.
    pub async fn serve_shard_check(
        &self,
        mut call: Call<'_, CheckShards>,
    ) -> Result<(), RequestError> {
        let positions = call.receive().await?;
        let (is_validator, ledger) = (call.request.is_validator, self.ledger.clone());
        let read = self.start_read(call);
        let check = move |catalog: &Catalog| match is_validator {
            true => catalog.check_shards(&positions),
            false => ledger.confirm_shards(&positions),
        };
        let is_held = read.run_job(check).await?;
        read.reply(&is_held).await
    }

    /// Serves CE 235.
    pub async fn serve_handover_check(
        &self,
        mut call: Call<'_, ConfirmHandover>,
    ) -> Result<(), RequestError> {
        let statement = call.receive().await?;
        let (predecessor, read) = (call.request.peer.0, self.start_read(call));
        if statement.validator >= self.chain.parameters().validator_count {
            return Err(Reason::IndexOutOfRange.into());
        }
        let (custody, ledger) = (self.custody.clone(), self.ledger.clone());
        let verify = move |_: &_| custody.verify_handover(&ledger, predecessor, statement);
        let reply = match read.run_job(verify).await? {
            Some(handover) => HandoverReply::Signed(self.signer.sign_handover(&handover)?),
            None => HandoverReply::ShardMissing,
        };
        read.reply(&reply).await
    }
}

/// Returns the shards of the first one or more of `positions`.
fn read_shards(
    catalog: &Catalog,
    positions: Vec<ListPosition>,
) -> Result<Vec<Option<ShardParts>>, RequestError> {
    let (mut shards, mut job_len) = (Vec::new(), 0);
    for position in positions {
        let parts = catalog.read_shard_at(position)?;
        job_len += parts.encoded_size();
        shards.push(parts);
        if job_len >= MAX_JOB_LEN {
            break;
        }
    }
    Ok(shards)
}
