//! Shards and parts of shards.

use bytes::Bytes;
use coreguard_coding::{Code, Shard, justify_bundle_shard, justify_segment_shards};
use coreguard_protocol::{
    Reason, Slot,
    messages::{MAX_JUSTIFICATION_LEN, MAX_REQUESTED_SEGMENT_SHARDS, SegmentShardsRequest, kind},
};
use coreguard_request::{
    Method,
    format::Format,
    methods::{GetAssurance, GetBundleShard, GetShard},
};
use coreguard_store::StoredRecord;

use super::{LOOKUPS_PER_JOB, Reads};
use crate::{
    custody::Catalog,
    request::{Call, PART_LEN, RequestError},
};

/// CE 140 reads and hashes all of a record's segment shards, so its jobs cover fewer records.
const JUSTIFIED_RECORDS_PER_JOB: usize = 4;
/// The heads of younger records are in memory even at full load.
const RECENT_SLOTS: Slot = 20;

/// The first message of a reply to CE 139, 140 or 207, and the justifications of CE 140.
#[derive(Default)]
struct SegmentShardsReply {
    shards: Vec<u8>,
    justifications: Vec<Bytes>,
}

impl Reads {
    /// Serves CE 137: this validator's own shard, or any shard of a package that it signed.
    pub async fn serve_shard(&self, mut call: Call<'_, GetShard>) -> Result<(), RequestError> {
        let requested = call.receive().await?;
        let read = self.start_read(call);
        let stored =
            read.run_job(move |catalog| catalog.read_shard(&catalog.find_shard(requested)?));
        let Shard { bundle_shard, segment_shards, justification } = match stored.await {
            Ok(stored) => stored.shard,
            Err(error) => {
                let (cache, code) = (&self.custody.cache, self.chain.parameters().code());
                let shards = cache.get_shards(code, requested.erasure_root).await.ok_or(error)?;
                shards.copy_shard(requested.shard_index).ok_or(Reason::IndexOutOfRange)?
            }
        };
        read.reply(&(bundle_shard, segment_shards, justification)).await
    }

    /// Serves CE 206: repeats an assurance, after checking that the shard is still intact.
    pub async fn serve_assurance(
        &self,
        mut call: Call<'_, GetAssurance>,
    ) -> Result<(), RequestError> {
        let report_hash = call.receive().await?;
        let read = self.start_read(call);
        let shard = read.run_job(move |catalog| catalog.check_shard(report_hash)).await?;
        read.reply(&self.signer.sign_assurance(&shard)?).await
    }

    /// Serves CE 138.
    pub async fn serve_bundle_shard(
        &self,
        mut call: Call<'_, GetBundleShard>,
    ) -> Result<(), RequestError> {
        let requested = call.receive().await?;
        let mut read = self.start_read(call);
        let record = read.run_job(move |catalog| catalog.find_shard(requested)).await?;
        // The shard has one checksum, so it cannot be read in parts.
        read.quota.queue_for_memory(record.get_bundle_shard_len()).await?;
        let stored = read.run_job(move |catalog| catalog.read_bundle_shard(&record));
        let (bundle_shard, digest, justification) = stored.await?;
        read.call.reply(&(bundle_shard, justify_bundle_shard(&justification, &digest))).await
    }

    /// Serves CE 139, 140 and 207.
    pub async fn serve_segment_shards<M>(&self, mut call: Call<'_, M>) -> Result<(), RequestError>
    where
        M: Method<Request: Format<Value = Vec<SegmentShardsRequest>>, Reply: Format<Value = Bytes>>,
    {
        let mut parts = call.receive().await?;
        let shard_count: usize = parts.iter().map(|part| part.segment_indices.len()).sum();
        if shard_count.max(parts.len()) > MAX_REQUESTED_SEGMENT_SHARDS {
            return Err(Reason::Oversize.into());
        }

        let (proof_len, parts_per_job) = match M::KIND {
            kind::GET_JUSTIFIED_SEGMENT_SHARDS => {
                (MAX_JUSTIFICATION_LEN, JUSTIFIED_RECORDS_PER_JOB)
            }
            _ => (0, LOOKUPS_PER_JOB),
        };
        let mut read = self.start_read(call);
        let code = self.chain.parameters().code();
        let is_long = shard_count * code.segment_shard_len() > PART_LEN;
        if is_long && parts.len() == 1 && proof_len == 0 && !read.call.request.is_validator {
            return read.stream_segment_shards(parts.remove(0), code.segment_shard_len()).await;
        }
        read.quota.reserve_memory(shard_count * (code.segment_shard_len() + proof_len)).await?;

        let first_recent_anchor = self.chain.get_current_slot().saturating_sub(RECENT_SLOTS);
        let (mut reply, mut parts) = (SegmentShardsReply::default(), parts.into_iter());
        while parts.len() > 0 {
            let batch: Vec<_> = parts.by_ref().take(parts_per_job).collect();
            let job = move |catalog: &Catalog| {
                for (record, part) in
                    catalog.find_segment_shards(&batch, first_recent_anchor).into_iter().zip(&batch)
                {
                    reply.append(catalog, code, M::KIND, record, &part.segment_indices)?;
                }
                Ok(reply)
            };
            reply = read.run_job(job).await?;
        }
        read.call.send_all(&[vec![reply.shards.into()], reply.justifications].concat()).await?;
        read.call.finish();
        Ok(())
    }
}

impl SegmentShardsReply {
    fn append(
        &mut self,
        catalog: &Catalog,
        code: Code,
        stream_kind: u8,
        record: Result<StoredRecord, RequestError>,
        segment_indices: &[u16],
    ) -> Result<(), RequestError> {
        let found = record.and_then(|record| {
            Ok((catalog.read_segment_shards(&record, segment_indices)?, record))
        });
        if stream_kind == kind::GET_HELD_SEGMENT_SHARDS {
            self.shards.push(found.is_ok().into());
            if found.is_err() {
                return Ok(());
            }
        }
        let (data, record) = found?;
        self.shards.extend(data);
        if stream_kind == kind::GET_JUSTIFIED_SEGMENT_SHARDS {
            let stored = catalog.read_shard(&record)?;
            let Shard { segment_shards, justification, .. } = &stored.shard;
            let justifications = justify_segment_shards(
                code,
                justification,
                &stored.digest,
                segment_shards,
                segment_indices,
            );
            self.justifications.extend(justifications.map_err(RequestError::from_local)?);
        }
        Ok(())
    }
}
