//! Whole segments from the caches of the exporting package's guarantors (CE 148).

use std::{collections::VecDeque, time::Duration};

use coreguard_coding::get_segment_proof_len;
use coreguard_protocol::{
    Hash, SEGMENT_LEN, VerifiedGuarantee, codec,
    messages::{MAX_REQUESTED_SEGMENTS, SegmentsRequest, kind},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{
    ProgressHandler, ProvenSegment, SegmentId, Segments, Selections, proven::UnverifiedSegment,
};
use crate::{
    Recovery,
    gather::{Candidates, Failure, MAX_GUARANTOR_SLOWDOWN},
    pacer::Pacer,
    peers::Holder,
    recovery::Fetch,
    send_request,
};

/// Half a megabyte: chunks are verified while later ones arrive, and only late ones are asked again.
const CHUNK_SEGMENT_COUNT: usize = 128;

/// The segments of one request.
struct Chunk<'a> {
    guarantee: &'a VerifiedGuarantee,
    indices: &'a [u16],
    candidates: Candidates,
}

impl Recovery {
    /// Returns a future that adds the segments of `selections` to `received` and reports whether it
    /// got all, and one that ends when the first has fallen behind, so that shards should start.
    pub(super) fn plan_guarantor_requests<'a>(
        &'a self,
        selections: &'a Selections,
        received: &'a Mutex<Segments>,
        fetch: Fetch,
        on_progress: &'a ProgressHandler<'a>,
    ) -> (impl Future<Output = bool> + 'a, impl Future<Output = ()> + 'a) {
        let total_len = selections.count_segments() * SEGMENT_LEN;
        let (mut chunks, mut remaining_len) = (VecDeque::new(), total_len);
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let mut holders = self.rank_guarantors(guarantee);
            // Chunks rotate over the guarantors that would not finish after the nearest one alone.
            let max_latency = holders.first().map(|nearest| nearest.latency).unwrap_or_default()
                + self.get_transfer_time(total_len);
            let near_count = holders.iter().take_while(|h| h.latency <= max_latency).count();
            for indices in selection.indices.chunks(CHUNK_SEGMENT_COUNT) {
                // A chunk is asked for again only when it threatens to be the last to arrive.
                let candidates = self.plan_single_request(holders.clone(), remaining_len);
                chunks.push_back(Chunk { guarantee, indices, candidates });
                holders[..near_count].rotate_left(near_count.min(1));
                remaining_len -= indices.len() * SEGMENT_LEN;
            }
        }
        let fallback_delay = chunks.iter().map(|chunk| chunk.candidates.get_fallback_delay()).max();
        let soft_timeout = self.wait_until_behind(received, fallback_delay.unwrap_or_default());
        (self.download_chunks(chunks, received, fetch, on_progress), soft_timeout)
    }

    /// Returns once `received` has not grown for `delay`, or lags the slowest tolerated rate by it.
    async fn wait_until_behind(&self, received: &Mutex<Segments>, delay: Duration) {
        let (started_at, mut received_len) = (Instant::now(), 0);
        loop {
            let earned_time = self.get_transfer_time(received_len) * MAX_GUARANTOR_SLOWDOWN;
            sleep_until(Instant::now().min(started_at + earned_time) + delay).await;
            let previous_len = received_len;
            received_len = received.lock().len() * SEGMENT_LEN;
            if received_len == previous_len {
                return;
            }
        }
    }

    async fn download_chunks(
        &self,
        mut chunks: VecDeque<Chunk<'_>>,
        received: &Mutex<Segments>,
        fetch: Fetch,
        on_progress: &ProgressHandler<'_>,
    ) -> bool {
        let (mut pacer, mut in_flight_time) = (Pacer::new(Instant::now()), Duration::ZERO);
        let (mut downloads, mut has_all) = (FuturesUnordered::new(), true);
        loop {
            let now = Instant::now();
            while let Some(chunk) = chunks.pop_front_if(|_| pacer.is_ready(now, in_flight_time)) {
                let Chunk { guarantee, indices, candidates } = chunk;
                let transfer_time = self.get_transfer_time(indices.len() * SEGMENT_LEN);
                pacer.charge(now, transfer_time);
                in_flight_time += transfer_time;
                let request =
                    move |holder| self.request_segments(holder, guarantee, indices, fetch);
                let replies = self.collect(candidates, fetch.deadline, request);
                downloads.push(replies.map(move |replies| (transfer_time, replies)));
            }
            tokio::select! {
                biased;
                Some((transfer_time, replies)) = downloads.next() => {
                    in_flight_time -= transfer_time;
                    let Some(segments) = replies.into_values().next() else {
                        pacer.refund(Instant::now(), transfer_time);
                        has_all = false;
                        continue;
                    };
                    self.update_stats(|stats| stats.signer_segment_count += segments.len() as u64);
                    on_progress(&segments);
                    received.lock().extend(segments);
                }
                () = sleep_until(pacer.get_ready_time(now)), if !chunks.is_empty() => {}
                else => return has_all,
            }
        }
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
        let proof_len = 1 + get_segment_proof_len(MAX_REQUESTED_SEGMENTS) * size_of::<Hash>();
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
