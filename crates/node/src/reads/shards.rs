//! Shards and parts of shards.

use std::collections::BTreeMap;

use bytes::Bytes;
use coreguard_coding::{Shard, justify_bundle_shard, justify_segment_shards};
use coreguard_protocol::{
    Reason, Slot, codec,
    messages::{
        GuaranteeKey, MAX_JUSTIFICATION_LEN, MAX_REQUESTED_SEGMENT_SHARDS, SegmentShardsRequest,
        ShardRequest, kind,
    },
};
use coreguard_recovery::LocalSource;
use coreguard_request::{
    Method,
    format::Format,
    methods::{GetAssurance, GetBundleShard, GetShard},
};
use coreguard_store::StoredRecord;

use super::{LOOKUPS_PER_JOB, Read, Reads};
use crate::{
    custody::Catalog,
    request::{Call, PART_LEN, RequestError},
};

/// The heads of younger records are in memory even at full load.
const RECENT_SLOTS: Slot = 20;

impl Reads {
    /// Serves CE 137: this validator's own shard, or any shard of a package that it signed.
    pub async fn serve_shard(&self, mut call: Call<'_, GetShard>) -> Result<(), RequestError> {
        let requested = call.receive().await?;
        let read = self.start_read(call);
        let first_anchor = read.get_first_served_anchor();
        let stored = read.run_job(move |catalog| {
            catalog
                .read_shard(&catalog.check_retained(catalog.find_shard(requested)?, first_anchor)?)
        });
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

    /// Serves CE 206: repeats an assurance, after checking that the shard is still intact. A builder waits
    /// for it, so a missing shard is repaired first.
    pub async fn serve_assurance(
        &self,
        mut call: Call<'_, GetAssurance>,
    ) -> Result<(), RequestError> {
        let report_hash = call.receive().await?;
        let read = self.start_read(call);
        let custody = self.custody.clone();
        let check_shard = move |catalog: &Catalog| {
            catalog.check_shard(report_hash).inspect_err(|_| {
                for guarantee in custody.find_guarantees(GuaranteeKey::Report(report_hash)) {
                    custody.awaited_shards.insert((&guarantee).into());
                }
            })
        };
        let shard = read.run_job(check_shard).await?;
        read.reply(&self.signer.sign_assurance(shard).await?).await
    }

    /// Serves CE 138.
    pub async fn serve_bundle_shard(
        &self,
        mut call: Call<'_, GetBundleShard>,
    ) -> Result<(), RequestError> {
        let requested = call.receive().await?;
        let mut read = self.start_read(call);
        let record = read.find_shard(requested).await?;
        // The shard has one checksum, so it cannot be read in parts.
        read.queue_for_memory(record.get_bundle_shard_len()).await?;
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

        let is_justified = M::KIND == kind::GET_JUSTIFIED_SEGMENT_SHARDS;
        let proof_len = if is_justified { MAX_JUSTIFICATION_LEN } else { 0 };
        let mut read = self.start_read(call);
        let code = self.chain.parameters().code();
        let is_long = shard_count * code.segment_shard_len() > PART_LEN;
        if is_long && parts.len() == 1 && proof_len == 0 && !read.call.request.is_validator {
            return read.stream_segment_shards(parts.remove(0), code.segment_shard_len()).await;
        }
        read.queue_for_memory(shard_count * (code.segment_shard_len() + proof_len)).await?;

        let first_recent_anchor = self.chain.get_current_slot().saturating_sub(RECENT_SLOTS);
        let first_anchor = read.get_first_served_anchor();
        let mut shards = Vec::new();
        for batch in parts.chunks(LOOKUPS_PER_JOB).map(<[_]>::to_vec) {
            let job = move |catalog: &Catalog| {
                for (record, part) in
                    catalog.find_segment_shards(&batch, first_recent_anchor).into_iter().zip(&batch)
                {
                    let record =
                        record.and_then(|found| catalog.check_retained(found, first_anchor));
                    append_shards(&mut shards, catalog, M::KIND, record, &part.segment_indices)?;
                }
                Ok(shards)
            };
            shards = read.run_job(job).await?;
        }
        let mut messages = vec![shards.into()];
        if is_justified {
            messages.extend(read.justify_parts(&parts).await?);
        }
        read.call.send_all(&messages).await?;
        read.call.finish();
        Ok(())
    }
}

impl<M: Method> Read<'_, M> {
    pub(super) async fn find_shard(
        &self,
        shard: ShardRequest,
    ) -> Result<StoredRecord, RequestError> {
        let first_anchor = self.get_first_served_anchor();
        self.run_job(move |catalog| {
            catalog.check_retained(catalog.find_shard(shard)?, first_anchor)
        })
        .await
    }

    /// Returns the justification of each index of `parts`. Any justification needs all of a record's
    /// segment shards read and hashed, so each record has one job, however many parts name it.
    async fn justify_parts(
        &self,
        parts: &[SegmentShardsRequest],
    ) -> Result<Vec<Bytes>, RequestError> {
        let (mut groups, mut justifications) = (BTreeMap::new(), Vec::new());
        for part in parts.iter().filter(|part| !part.segment_indices.is_empty()) {
            let group = groups.entry(codec::encode(&part.shard));
            let (_, indices, positions) = group.or_insert((part.shard, Vec::new(), Vec::new()));
            for &index in &part.segment_indices {
                indices.push(index);
                positions.push(justifications.len());
                justifications.push(Bytes::new());
            }
        }
        let code = self.reads.chain.parameters().code();
        for (shard, indices, positions) in groups.into_values() {
            let job = move |catalog: &Catalog| {
                let stored = catalog.read_shard(&catalog.find_shard(shard)?)?;
                let Shard { segment_shards, justification, .. } = &stored.shard;
                justify_segment_shards(
                    code,
                    justification,
                    &stored.digest,
                    segment_shards,
                    &indices,
                )
                .map_err(RequestError::from_local)
            };
            for (justification, position) in self.run_job(job).await?.into_iter().zip(positions) {
                justifications[position] = justification;
            }
        }
        Ok(justifications)
    }
}

fn append_shards(
    shards: &mut Vec<u8>,
    catalog: &Catalog,
    stream_kind: u8,
    record: Result<StoredRecord, RequestError>,
    segment_indices: &[u16],
) -> Result<(), RequestError> {
    let found = record.and_then(|record| catalog.read_segment_shards(&record, segment_indices));
    if stream_kind == kind::GET_HELD_SEGMENT_SHARDS {
        shards.push(found.is_ok().into());
        if found.is_err() {
            return Ok(());
        }
    }
    shards.extend(found?);
    Ok(())
}
