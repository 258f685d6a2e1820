//! Many shards at once, named by position, for validators that lack theirs.

use coreguard_protocol::{
    Reason,
    codec::Encode,
    messages::{HandoverReply, ListPosition, ShardParts},
};
use coreguard_request::methods::{CheckCertified, CheckShards, ConfirmHandover, CopyShards};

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

    /// Serves CE 232, from the index alone.
    pub async fn serve_shard_check(
        &self,
        mut call: Call<'_, CheckShards>,
    ) -> Result<(), RequestError> {
        let positions = call.receive().await?;
        let read = self.start_read(call);
        let seals = self.custody.seals.clone();
        let is_held = read.run_job(move |_| seals.check_shards(&positions)).await?;
        read.reply(&is_held).await
    }

    /// Serves CE 243, from the index alone.
    pub async fn serve_certification_check(
        &self,
        mut call: Call<'_, CheckCertified>,
    ) -> Result<(), RequestError> {
        let positions = call.receive().await?;
        let (read, seals) = (self.start_read(call), self.custody.seals.clone());
        let is_certified = read.run_job(move |_| seals.check_certified(&positions)).await?;
        read.reply(&is_certified).await
    }

    /// Serves CE 235, from the index alone.
    pub async fn serve_handover_check(
        &self,
        mut call: Call<'_, ConfirmHandover>,
    ) -> Result<(), RequestError> {
        let statement = call.receive().await?;
        let (read, chain) = (self.start_read(call), self.chain.clone());
        if statement.validator >= chain.parameters().validator_count {
            return Err(Reason::IndexOutOfRange.into());
        }
        let seals = self.custody.seals.clone();
        let verify = move |catalog: &Catalog| {
            // Neither a jump of the network's time nor one of the clocksource advances this.
            let first_anchor = chain.get_deletable_anchor_end();
            catalog.verify_handover(chain.parameters(), &seals, statement, first_anchor)
        };
        let reply = match read.run_job(verify).await? {
            Ok(handover) => HandoverReply::Signed(self.signer.sign_handover(&handover)?),
            Err(reply) => reply,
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
