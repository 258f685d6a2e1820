//! Whole segments from the caches of the exporting package's guarantors (CE 148).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use coreguard_protocol::{
    ProvenSegment, SEGMENT_LEN, SegmentId, VerifiedGuarantee, messages::SegmentsRequest,
};
use coreguard_request::methods::GetSegments;
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{SegmentSink, Selections};
use crate::{
    Recovery,
    gather::{Failure, MAX_GUARANTOR_SLOWDOWN},
    pacer::Pacer,
    peers::Holder,
    recovery::Fetch,
};

/// Chunks are verified and passed on while later ones arrive, and only late ones are asked again.
const CHUNK_SEGMENT_COUNT: usize = 64;
/// The chunks in flight occupy the downlink for a round trip plus this. Pacing alone would overflow
/// its queue when other transfers share it, as the co-guarantors' stripes do.
const WINDOW: Duration = Duration::from_millis(15);

/// The segments of one request.
struct Chunk<'a> {
    guarantee: &'a VerifiedGuarantee,
    indices: &'a [u16],
    holders: Vec<Holder>,
    /// The first holders, which would not finish after the nearest one alone.
    near_count: usize,
}

/// The chunks of one fetch for which a holder was asked first. The least loaded one gets the next.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Load {
    /// Chunks that are in flight, or that it refused or delivered later than another holder.
    undelivered_count: usize,
    total_count: usize,
}

impl Recovery {
    /// Returns a future that adds the segments of `selections` to `received` and reports whether it
    /// got all, and one that ends when the first has fallen behind, so that shards should start.
    pub(super) fn plan_guarantor_requests<'a>(
        &'a self,
        selections: &'a Selections,
        received: &'a Mutex<BTreeSet<SegmentId>>,
        fetch: Fetch,
        sink: &'a SegmentSink<'a>,
    ) -> (impl Future<Output = bool> + 'a, impl Future<Output = ()> + 'a) {
        let total_len = selections.count_segments() * SEGMENT_LEN;
        let (mut chunks, mut fallback_delay) = (VecDeque::new(), Duration::ZERO);
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let holders = self.rank_guarantors(guarantee);
            let max_latency = holders.first().map(|nearest| nearest.latency).unwrap_or_default()
                + self.get_transfer_time(total_len);
            let near_count = holders.iter().take_while(|h| h.latency <= max_latency).count();
            let to_chunk =
                |indices| Chunk { guarantee, indices, holders: holders.clone(), near_count };
            chunks.extend(selection.indices.chunks(CHUNK_SEGMENT_COUNT).map(to_chunk));
            fallback_delay =
                fallback_delay.max(self.plan_single_request(holders, 0).get_fallback_delay());
        }
        let soft_timeout = self.wait_until_behind(received, fallback_delay);
        (self.download_chunks(chunks, received, fetch, sink), soft_timeout)
    }

    /// Returns once `received` has not grown for `delay`, or lags the slowest tolerated rate by it.
    async fn wait_until_behind(&self, received: &Mutex<BTreeSet<SegmentId>>, delay: Duration) {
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
        received: &Mutex<BTreeSet<SegmentId>>,
        fetch: Fetch,
        sink: &SegmentSink<'_>,
    ) -> bool {
        let (mut pacer, mut in_flight_len) = (Pacer::new(Instant::now()), 0);
        let (mut downloads, mut has_all) = (FuturesUnordered::new(), true);
        let (mut loads, mut window_time) = (BTreeMap::<_, Load>::new(), Duration::ZERO);

        loop {
            let now = Instant::now();
            while window_time < WINDOW
                && pacer.is_ready(now, self.get_transfer_time(in_flight_len))
                && let Some(Chunk { guarantee, indices, mut holders, near_count }) =
                    chunks.pop_front()
            {
                holders[..near_count].sort_by_key(|holder| loads.get(&holder.validator).copied());
                let Some(&first) = holders.first() else { return false };
                let load = loads.entry(first.validator).or_default();
                load.undelivered_count += 1;
                load.total_count += 1;
                let len = indices.len() * SEGMENT_LEN;
                let transfer_time = self.get_transfer_time(len);
                let window_share =
                    transfer_time.mul_f64(WINDOW.div_duration_f64(WINDOW + first.round_trip));
                pacer.charge(now, transfer_time);
                in_flight_len += len;
                window_time += window_share;
                let request =
                    move |holder| self.request_segments(holder, guarantee, indices, fetch);
                let replies = self.collect(
                    self.plan_single_request(holders, in_flight_len),
                    fetch.deadline,
                    request,
                );
                downloads.push(replies.map(move |replies| (first, len, window_share, replies)));
            }
            tokio::select! {
                biased;
                Some((first, len, window_share, replies)) = downloads.next() => {
                    in_flight_len -= len;
                    window_time -= window_share;
                    if replies.contains_key(&first.validator) {
                        loads.entry(first.validator).and_modify(|load| load.undelivered_count -= 1);
                    }
                    let Some(segments) = replies.into_values().next() else {
                        pacer.refund(Instant::now(), self.get_transfer_time(len));
                        has_all = false;
                        continue;
                    };
                    self.update_stats(|stats| stats.signer_segment_count += segments.len() as u64);
                    sink(&segments);
                    received.lock().extend(segments.iter().map(ProvenSegment::id));
                }
                () = sleep_until(pacer.get_ready_time(now)),
                    if !chunks.is_empty() && window_time < WINDOW => {}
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
    ) -> Result<Vec<ProvenSegment>, Failure> {
        let (segments_root, count) = (guarantee.segments_root(), indices.len());
        let request = SegmentsRequest { segments_root, segment_indices: indices.to_vec() };
        let reply = self
            .call_holder::<GetSegments>(holder, fetch, &vec![request], count * SEGMENT_LEN)
            .await?;
        let ids: Vec<_> = indices.iter().map(|&index| (segments_root, index)).collect();
        let verify = move || ProvenSegment::verify_reply(&ids, reply);
        run_blocking(fetch.select_pool(Pool::Short), verify).await.ok_or(Failure::Invalid)
    }
}
