//! Whole segments from the caches of the exporting package's guarantors (CE 148).

use std::time::Duration;

use coreguard_coding::get_segment_proof_len;
use coreguard_protocol::{
    Hash, SEGMENT_LEN, VerifiedGuarantee, codec,
    messages::{SegmentsRequest, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;

use super::{ProvenSegment, SegmentId, Segments, Selections, proven::UnverifiedSegment};
use crate::{Recovery, gather::Failure, peers::Holder, recovery::Fetch, send_request};

/// Half a megabyte: chunks are verified while later ones arrive, and only late ones are asked again.
const CHUNK_SEGMENT_COUNT: usize = 128;

impl Recovery {
    /// Returns a future that adds the segments of `selections` to `received` and reports whether it
    /// got all, and the time after which shards should be fetched beside it.
    pub(super) fn plan_guarantor_requests<'a>(
        &'a self,
        selections: &'a Selections,
        received: &'a Mutex<Segments>,
        fetch: Fetch,
    ) -> (impl Future<Output = bool> + 'a, Duration) {
        let total_len = selections.count_segments() * SEGMENT_LEN;
        let (chunks, mut fallback_delay) = (FuturesUnordered::new(), Duration::ZERO);
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let mut holders = self.rank_guarantors(guarantee);
            // Chunks rotate over the guarantors that would not finish after the nearest one alone.
            let max_latency = holders.first().map(|nearest| nearest.latency).unwrap_or_default()
                + self.get_transfer_time(total_len);
            let near_count = holders.iter().take_while(|h| h.latency <= max_latency).count();
            for indices in selection.indices.chunks(CHUNK_SEGMENT_COUNT) {
                let candidates = self.plan_single_request(holders.clone(), total_len);
                holders[..near_count].rotate_left(near_count.min(1));
                fallback_delay = fallback_delay.max(candidates.get_fallback_delay());
                chunks.push(async move {
                    let request = |holder| self.request_segments(holder, guarantee, indices, fetch);
                    let replies = self.collect(candidates, fetch.deadline, request).await;
                    let Some(segments) = replies.into_values().next() else { return false };
                    self.update_stats(|stats| stats.signer_segment_count += segments.len() as u64);
                    received.lock().extend(segments);
                    true
                });
            }
        }
        (chunks.fold(true, async |has_all, has_chunk| has_all && has_chunk), fallback_delay)
    }

    async fn request_segments(
        &self,
        holder: Holder,
        guarantee: &VerifiedGuarantee,
        indices: &[u16],
        fetch: Fetch,
    ) -> Result<Vec<(SegmentId, ProvenSegment)>, Failure> {
        let (segments_root, count) = (guarantee.segments_root(), indices.len());
        let request = SegmentsRequest { segments_root, segment_indices: indices.to_vec() };
        let (endpoint, message) = (&self.inner.endpoint, codec::encode(&request));
        let mut stream =
            send_request(endpoint, &holder.to_peer(), kind::GET_SEGMENTS, fetch.class, message)
                .await?;
        let proof_len =
            1 + get_segment_proof_len(guarantee.export_count().into()) * size_of::<Hash>();
        let data = stream.receive(count * SEGMENT_LEN).await?;
        let proofs = stream.receive(count * proof_len).await?;
        stream.receive_end().await?;
        if data.len() != count * SEGMENT_LEN {
            return Err(Failure::Invalid);
        }
        run_blocking(fetch.select_pool(Pool::Short), move || {
            let parts = data.chunks(SEGMENT_LEN).zip(codec::decode_sequence(&proofs)?);
            let candidates = (request.segment_indices.into_iter().zip(parts))
                .map(|(index, (segment, proof))| UnverifiedSegment {
                    id: (segments_root, index),
                    data: data.slice_ref(segment),
                    proof,
                })
                .collect();
            let segments = ProvenSegment::verify_all(candidates);
            if segments.len() == count { Ok(segments) } else { Err(Failure::Invalid) }
        })
        .await
    }
}
