//! Whole segments from the caches of the exporting package's guarantors (CE 148 and 240).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ProvenSegment, Reason, SEGMENT_LEN, SegmentId, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, messages::SegmentsRequest,
};
use coreguard_request::{
    CallError,
    methods::{GetSegments, GetSegmentsIfIdle},
};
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
/// How long, besides a round trip, a holder is avoided after it refused CE 240.
const BUSY_PERIOD: Duration = Duration::from_millis(30);
/// A refusal by a more distant holder, or a detour to one, costs more time than it saves.
const MAX_DETOUR_ROUND_TRIP: Duration = Duration::from_millis(60);
/// A busy holder ranks as one with this many undelivered chunks, which is a full `WINDOW`.
const BUSY_CHUNK_COUNT: usize = 4;
/// If one guarantor has evicted a package of this age, the others have too.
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
    /// Whether a holder may refuse because its uplink is busy with a package of its own.
    is_refusable: bool,
}

#[derive(Default)]
struct State {
    received: BTreeSet<SegmentId>,
    loads: BTreeMap<ValIndex, Load>,
    evicted_roots: BTreeSet<SegmentTreeRoot>,
}

/// What one fetch knows about a holder. The counts are of chunks for which it was asked first.
#[derive(Default)]
struct Load {
    total_count: usize,
    /// Chunks that are in flight, or that it failed to deliver before another holder.
    undelivered_count: usize,
    busy_until: Option<Instant>,
}

impl Load {
    fn is_busy(&self) -> bool {
        Some(Instant::now()) < self.busy_until
    }
}

impl State {
    fn get_load(&mut self, holder: &Holder) -> &mut Load {
        self.loads.entry(holder.validator).or_default()
    }

    /// Returns whether `chunk` is avoiding a busy holder, which it asks again if the others fail.
    fn needs_detour(&mut self, chunk: &Chunk) -> bool {
        chunk.is_refusable
            && chunk.holders.iter().any(|holder| self.get_load(holder).busy_until.is_some())
    }

    /// Returns whether `holder` may refuse `chunk`, or `None` if it is not asked.
    fn plan_request(&mut self, holder: &Holder, chunk: &Chunk) -> Option<bool> {
        if self.evicted_roots.contains(&chunk.guarantee.segments_root()) {
            return None;
        }
        let is_first = holder.validator == chunk.holders[0].validator;
        if !is_close(holder) {
            return (is_first || !self.needs_detour(chunk)).then_some(false);
        }
        // A holder that is known to be busy is first only if there is no better one.
        Some(chunk.is_refusable && !(is_first && self.get_load(holder).is_busy()))
    }

    /// Moves the least loaded near holder of `chunk` to the front, and returns it.
    fn assign(&mut self, chunk: &mut Chunk) -> Option<Holder> {
        chunk.holders[..chunk.near_count].sort_by_cached_key(|holder| {
            let load = self.get_load(holder);
            (
                load.undelivered_count + BUSY_CHUNK_COUNT * usize::from(load.is_busy()),
                load.total_count,
            )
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
        // Other classes wait for the holder's own transfers anyway.
        let is_refusable = fetch.class == TrafficClass::Critical
            && recovery.inner.local.is_some()
            && segment_count > CHUNK_SEGMENT_COUNT;
        let (mut chunks, mut fallback_delay) = (Vec::new(), Duration::ZERO);
        let mut remaining_len = segment_count * SEGMENT_LEN;
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let holders = recovery.rank_guarantors(guarantee);
            let min_latency = holders.first().map(|nearest| nearest.latency).unwrap_or_default();
            let is_refusable =
                is_refusable && holders.iter().filter(|holder| is_close(holder)).count() > 1;
            for indices in selection.indices.chunks(CHUNK_SEGMENT_COUNT) {
                let max_latency =
                    min_latency + WINDOW.max(recovery.get_transfer_time(remaining_len));
                let near_count = holders.iter().take_while(|h| h.latency <= max_latency).count();
                let holders = holders.clone();
                chunks.push(Chunk { guarantee, indices, holders, near_count, is_refusable });
                remaining_len -= indices.len() * SEGMENT_LEN;
            }
            fallback_delay = fallback_delay.max(recovery.get_fallback_delay(&holders));
        }
        // Shards that start beside the chunks would take as long, and slow both.
        fallback_delay += recovery.get_transfer_time(segment_count * SEGMENT_LEN);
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
                let window_share =
                    transfer_time.mul_f64(WINDOW.div_duration_f64(WINDOW + first.round_trip));
                pacer.charge(now, transfer_time);
                in_flight_len += len;
                window_time += window_share;
                let download = self.download_chunk(chunk, in_flight_len);
                downloads.push(download.map(move |segments| (len, window_share, segments)));
            }
            let is_paced = !chunks.is_empty() && window_time < WINDOW;
            tokio::select! {
                biased;
                Some((len, window_share, segments)) = downloads.next() => {
                    in_flight_len -= len;
                    window_time -= window_share;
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
        mut chunk: Chunk<'a>,
        transfer_len: usize,
    ) -> Option<Vec<ProvenSegment>> {
        loop {
            let candidates = self.recovery.plan_single_request(chunk.holders.clone(), transfer_len);
            let request = |holder| self.request_segments(holder, &chunk);
            let mut replies = self.recovery.collect(candidates, self.fetch.deadline, request).await;
            let (mut state, first) = (self.state.lock(), chunk.holders[0]);
            let load = state.get_load(&first);
            if replies.contains_key(&first.validator) || load.is_busy() {
                load.undelivered_count -= 1;
            }

            if !(replies.is_empty() && state.needs_detour(&chunk)) {
                return Some(replies.pop_first()?.1);
            }
            chunk.is_refusable = false;
            state.assign(&mut chunk);
        }
    }

    async fn request_segments(
        &self,
        holder: Holder,
        chunk: &Chunk<'a>,
    ) -> Result<Vec<ProvenSegment>, Failure> {
        let (Self { recovery, fetch, .. }, Chunk { guarantee, indices, .. }) = (self, chunk);
        let (segments_root, max_len) = (guarantee.segments_root(), indices.len() * SEGMENT_LEN);
        let is_refusable = self.state.lock().plan_request(&holder, chunk);
        let request = vec![SegmentsRequest { segments_root, segment_indices: indices.to_vec() }];
        let reply = if is_refusable.ok_or(CallError::Refused(Reason::NotFound.into()))? {
            recovery.call_holder::<GetSegmentsIfIdle>(holder, *fetch, &request, max_len).await
        } else {
            recovery.call_holder::<GetSegments>(holder, *fetch, &request, max_len).await
        };
        let reply = reply.inspect_err(|error| self.record_error(holder, guarantee, error))?;
        let ids: Vec<_> = indices.iter().map(|&index| (segments_root, index)).collect();
        let verify = move || ProvenSegment::verify_reply(&ids, reply);
        run_blocking(fetch.select_pool(Pool::Short), verify).await.ok_or(Failure::Invalid)
    }

    fn record_error(&self, holder: Holder, guarantee: &VerifiedGuarantee, error: &CallError) {
        let CallError::Refused(refusal) = error else { return };
        let age = self.recovery.get_slot().saturating_sub(guarantee.slot());
        match refusal.reason {
            // An earlier release does not know CE 240.
            Reason::Overloaded | Reason::Unsupported => {
                let busy_until = Instant::now() + BUSY_PERIOD + holder.round_trip;
                self.state.lock().get_load(&holder).busy_until = Some(busy_until);
            }
            Reason::NotFound if age >= MIN_EVICTED_AGE_SLOTS => {
                self.state.lock().evicted_roots.insert(guarantee.segments_root());
            }
            _ => {}
        }
    }
}

fn is_close(holder: &Holder) -> bool {
    holder.round_trip <= MAX_DETOUR_ROUND_TRIP
}
