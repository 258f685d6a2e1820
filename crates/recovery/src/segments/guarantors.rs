//! Whole segments from the caches of the exporting package's guarantors (CE 148).

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use coreguard_protocol::{
    ProvenSegment, Reason, SEGMENT_LEN, SegmentId, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, messages::SegmentsRequest,
};
use coreguard_request::{CallError, methods::GetSegments};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{SegmentSink, Selections};
use crate::{
    Recovery, gather::Failure, pacer::Pacer, peers::Holder, recovery::Fetch,
    sources::MAX_GUARANTOR_SLOWDOWN,
};

/// Chunks are verified and passed on while later ones arrive, and only late ones are asked again.
const CHUNK_SEGMENT_COUNT: usize = 64;
/// The chunks in flight occupy the downlink for a round trip plus this. Pacing alone would overflow
/// its queue when other transfers share it, as the co-guarantors' stripes do.
const WINDOW: Duration = Duration::from_millis(15);
/// Chunks whose round trips differ by less than this keep their order.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(30);
/// If one guarantor lacks a package of this age, the others have evicted it too. For a younger one
/// it takes two, so that a slow third delays no fetch from shards.
const MIN_EVICTED_AGE_SLOTS: Slot = 16;

/// One fetch from guarantors.
pub(super) struct GuarantorDownload<'a> {
    recovery: &'a Recovery,
    fetch: Fetch,
    chunks: Vec<Chunk<'a>>,
    /// How long the holders may deliver nothing.
    fallback_delay: Duration,
    state: Mutex<State>,
}

/// The segments of one request.
#[derive(Clone)]
struct Chunk<'a> {
    guarantee: &'a VerifiedGuarantee,
    indices: &'a [u16],
    holders: Vec<Holder>,
    /// The first holders, which would not finish after the nearest one alone.
    near_count: usize,
}

#[derive(Default)]
struct State {
    received: BTreeSet<SegmentId>,
    loads: BTreeMap<ValIndex, Load>,
    /// The guarantors that lack each root.
    denials: BTreeMap<SegmentTreeRoot, BTreeSet<ValIndex>>,
}

/// What one fetch knows about a holder. The counts are of chunks for which it was asked first.
#[derive(Default)]
struct Load {
    total_count: usize,
    /// Chunks that are in flight, or that it failed to answer before another holder.
    undelivered_count: usize,
}

impl State {
    fn get_load(&mut self, holder: &Holder) -> &mut Load {
        self.loads.entry(holder.validator).or_default()
    }

    /// Moves the least loaded near holder of `chunk` to the front, and returns it.
    fn assign(&mut self, chunk: &mut Chunk) -> Option<Holder> {
        chunk.holders[..chunk.near_count].sort_by_cached_key(|holder| {
            let load = self.get_load(holder);
            (load.undelivered_count, load.total_count)
        });
        let first = *chunk.holders.first()?;
        let load = self.get_load(&first);
        load.total_count += 1;
        load.undelivered_count += 1;
        Some(first)
    }
}

impl<'a> GuarantorDownload<'a> {
    pub fn new(recovery: &'a Recovery, selections: &'a Selections, fetch: Fetch) -> Self {
        let segment_count = selections.count_segments();
        let (mut chunks, mut fallback_delay) = (Vec::new(), Duration::ZERO);
        let mut remaining_len = segment_count * SEGMENT_LEN;
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let holders = recovery.rank_guarantors(guarantee);
            let min_latency = holders.first().map(|nearest| nearest.latency).unwrap_or_default();
            for indices in selection.indices.chunks(CHUNK_SEGMENT_COUNT) {
                let max_latency =
                    min_latency + WINDOW.max(recovery.get_transfer_time(remaining_len));
                let near_count = holders.iter().take_while(|h| h.latency <= max_latency).count();
                let holders = holders.clone();
                chunks.push(Chunk { guarantee, indices, holders, near_count });
                remaining_len -= indices.len() * SEGMENT_LEN;
            }
            fallback_delay = fallback_delay.max(recovery.get_fallback_delay(&holders));
        }
        // The nearer chunks then arrive while the requests for the distant ones travel.
        chunks.sort_by_key(|chunk| {
            let nearest = chunk.holders.first();
            Reverse(
                nearest
                    .map(|holder| holder.round_trip.div_duration_f64(ROUND_TRIP_RESOLUTION) as u32),
            )
        });
        // Each of two hedge delays includes twice the transfer time of the chunks in flight.
        fallback_delay += recovery.get_transfer_time(segment_count * SEGMENT_LEN).min(4 * WINDOW);
        Self { recovery, fetch, chunks, fallback_delay, state: Mutex::default() }
    }

    pub fn has_received(&self, id: SegmentId) -> bool {
        self.state.lock().received.contains(&id)
    }

    /// Returns once nothing has arrived for `fallback_delay`, or the download lags the slowest
    /// tolerated rate by it.
    pub async fn wait_until_behind(&self) {
        let (started_at, mut received_len) = (Instant::now(), 0);
        loop {
            let earned_time =
                self.recovery.get_transfer_time(received_len) * MAX_GUARANTOR_SLOWDOWN;
            sleep_until(Instant::now().min(started_at + earned_time) + self.fallback_delay).await;
            let previous_len = received_len;
            received_len = self.state.lock().received.len() * SEGMENT_LEN;
            if received_len == previous_len {
                return;
            }
        }
    }

    /// Passes the segments to `sink`, and returns whether it got all.
    pub async fn run(&self, sink: &SegmentSink<'_>) -> bool {
        let (mut chunks, mut downloads) =
            (VecDeque::from(self.chunks.clone()), FuturesUnordered::new());
        let (mut pacer, mut has_all) = (Pacer::new(), true);
        let (mut in_flight_len, mut window_time) = (0, Duration::ZERO);
        loop {
            let now = Instant::now();
            while window_time < WINDOW
                && pacer.is_ready(now, self.recovery.get_transfer_time(in_flight_len))
                && let Some(mut chunk) = chunks.pop_front()
            {
                let Some(first) = self.state.lock().assign(&mut chunk) else { return false };
                let len = chunk.indices.len() * SEGMENT_LEN;
                let transfer_time = self.recovery.get_transfer_time(len);
                let queued_fraction = WINDOW.div_duration_f64(WINDOW + first.round_trip);
                let window_cost = transfer_time.mul_f64(queued_fraction);
                pacer.charge(now, transfer_time);
                in_flight_len += len;
                window_time += window_cost;
                // The rest of the chunks in flight is not ahead of this one at the downlink.
                let queued_len = len.max((in_flight_len as f64 * queued_fraction) as usize);
                let download = self.download_chunk(chunk, queued_len);
                downloads.push(download.map(move |segments| (len, window_cost, segments)));
            }
            let is_paced = !chunks.is_empty() && window_time < WINDOW;
            tokio::select! {
                biased;
                Some((len, window_cost, segments)) = downloads.next() => {
                    in_flight_len -= len;
                    window_time -= window_cost;
                    let Some(segments) = segments else {
                        pacer.refund(Instant::now(), self.recovery.get_transfer_time(len));
                        has_all = false;
                        continue;
                    };
                    let count = segments.len() as u64;
                    self.recovery.update_stats(|stats| stats.signer_segment_count += count);
                    sink(&segments);
                    self.state.lock().received.extend(segments.iter().map(ProvenSegment::id));
                }
                () = sleep_until(pacer.get_ready_time(now)), if is_paced => {}
                else => return has_all,
            }
        }
    }

    /// Asks the holders of an assigned `chunk` in turn, while `transfer_len` bytes arrive in all.
    async fn download_chunk(
        &self,
        chunk: Chunk<'a>,
        transfer_len: usize,
    ) -> Option<Vec<ProvenSegment>> {
        let candidates = self.recovery.plan_single_request(chunk.holders.clone(), transfer_len);
        let request = async |holder| match self.is_evicted(chunk.guarantee) {
            true => Ok(None),
            false => self.request_segments(holder, &chunk).await,
        };
        let mut replies = self.recovery.collect(candidates, self.fetch.deadline, request).await;
        let (first, mut state) = (&chunk.holders[0], self.state.lock());
        let denials = state.denials.get(&chunk.guarantee.segments_root());
        if replies.contains_key(&first.validator)
            || denials.is_some_and(|denials| denials.contains(&first.validator))
        {
            state.get_load(first).undelivered_count -= 1;
        }
        replies.pop_first()?.1
    }

    fn is_evicted(&self, guarantee: &VerifiedGuarantee) -> bool {
        let age = self.recovery.get_slot().saturating_sub(guarantee.slot());
        let denials = self.state.lock().denials.get(&guarantee.segments_root()).map(BTreeSet::len);
        denials >= Some(if age >= MIN_EVICTED_AGE_SLOTS { 1 } else { 2 })
    }

    /// Returns `None` if the refusal shows that no guarantor has the segments.
    async fn request_segments(
        &self,
        holder: Holder,
        chunk: &Chunk<'a>,
    ) -> Result<Option<Vec<ProvenSegment>>, Failure> {
        let (Self { recovery, fetch, .. }, Chunk { guarantee, indices, .. }) = (self, chunk);
        let (segments_root, max_len) = (guarantee.segments_root(), indices.len() * SEGMENT_LEN);
        let request = vec![SegmentsRequest { segments_root, segment_indices: indices.to_vec() }];
        let reply = recovery.call_holder::<GetSegments>(holder, *fetch, &request, max_len).await;
        if let Err(CallError::Refused(refusal)) = &reply
            && refusal.reason == Reason::NotFound
        {
            self.state.lock().denials.entry(segments_root).or_default().insert(holder.validator);
            return self.is_evicted(guarantee).then_some(None).ok_or(Failure::Denied);
        }
        let reply = reply?;
        let ids: Vec<_> = indices.iter().map(|&index| (segments_root, index)).collect();
        let verify = move || ProvenSegment::verify_reply(&ids, reply);
        run_blocking(fetch.select_pool(Pool::Short), verify).await.map(Some).ok_or(Failure::Invalid)
    }
}
