//! Shards and parts of shards.

use bytes::Bytes;
use coreguard_coding::{Shard, justify_bundle_shard, justify_segment_shards};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Reason,
    messages::{
        MAX_READ_REQUEST_LEN, MAX_REQUESTED_SEGMENT_SHARDS, MAX_SMALL_MESSAGE_LEN,
        SegmentShardsRequest, ShardRequest, kind,
    },
};

use super::Reads;
use crate::{
    context::Context,
    request::{Request, RequestError},
};

impl Reads {
    /// Serves CE 137: this validator's own shard, or any shard of a package that it signed.
    pub async fn serve_shard(&self, request: &mut Request) -> Result<(), RequestError> {
        let requested: ShardRequest = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let stored = self.read(move |context| {
            context.catalog.read_shard(&context.catalog.find_shard(requested)?)
        });
        let Shard { bundle_shard, segment_shards, justification } = match stored.await {
            Ok(stored) => stored.shard,
            Err(error) => {
                let code = self.context.parameters().code();
                let shards = self
                    .context
                    .cache
                    .get_shards(code, requested.erasure_root)
                    .await
                    .ok_or(error)?;
                shards.get_shard(requested.shard_index).ok_or(Reason::IndexOutOfRange)?
            }
        };
        request.sender.set_class(TrafficClass::Background);
        request.reply_all([bundle_shard, segment_shards, justification]).await
    }

    /// Serves CE 138.
    pub async fn serve_bundle_shard(&self, request: &mut Request) -> Result<(), RequestError> {
        let requested = request.receive_last(MAX_SMALL_MESSAGE_LEN).await?;
        let read = self.read(move |context| {
            context.catalog.read_bundle_shard(&context.catalog.find_shard(requested)?)
        });
        let (bundle_shard, digest, justification) = read.await?;
        request.sender.set_class(TrafficClass::Reads);
        request.reply_all([bundle_shard, justify_bundle_shard(&justification, &digest)]).await
    }

    /// Serves CE 139, 140 and 207.
    pub async fn serve_segment_shards(&self, request: &mut Request) -> Result<(), RequestError> {
        let requested: Vec<SegmentShardsRequest> =
            request.receive_last_sequence(MAX_READ_REQUEST_LEN).await?;
        if requested.iter().map(|part| part.segment_indices.len()).sum::<usize>()
            > MAX_REQUESTED_SEGMENT_SHARDS
        {
            return Err(Reason::Oversize.into());
        }
        let stream_kind = request.kind;
        let messages =
            self.read(move |context| read_segment_shards(context, stream_kind, &requested)).await?;
        request.reply_all(messages).await
    }
}

fn read_segment_shards(
    context: &Context,
    stream_kind: u8,
    requested: &[SegmentShardsRequest],
) -> Result<Vec<Bytes>, RequestError> {
    let catalog = &context.catalog;
    let (mut shards, mut justifications) = (Vec::new(), Vec::new());
    for SegmentShardsRequest { shard, segment_indices } in requested {
        let found = catalog.find_shard(*shard).and_then(|record| {
            Ok((catalog.store.read_segment_shards(&record, segment_indices)?, record))
        });
        if stream_kind == kind::GET_HELD_SEGMENT_SHARDS {
            shards.push(found.is_ok().into());
            shards.extend(found.into_iter().flat_map(|(data, _)| data));
            continue;
        }
        let (data, record) = found?;
        shards.extend(data);
        if stream_kind == kind::GET_JUSTIFIED_SEGMENT_SHARDS {
            let stored = catalog.read_shard(&record)?;
            let Shard { segment_shards, justification, .. } = &stored.shard;
            let code = context.parameters().code();
            justifications.extend(
                justify_segment_shards(
                    code,
                    justification,
                    &stored.digest,
                    segment_shards,
                    segment_indices,
                )
                .map_err(RequestError::from_local)?,
            );
        }
    }
    Ok([shards.into()].into_iter().chain(justifications).collect())
}
