//! Whole segments from the caches of the exporting package's guarantors (CE 148).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::{
    ProvenSegment, Reason, SEGMENT_LEN, SegmentId, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, messages::SegmentsRequest,
};
use coreguard_request::{
    CallError,
    gather::{BURST, Failure},
    methods::GetSegments,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::{
    SegmentSink, Selections,
    arrivals::{Arrival, plan_arrivals},
};
use crate::{Recovery, peers::Holder, recovery::Fetch, sources::MAX_GUARANTOR_SLOWDOWN};

/// Chunks are verified and passed on while later ones arrive, and only late ones are asked again.
const CHUNK_SEGMENT_COUNT: usize = 64;
/// Requests pause while the overdue replies would occupy the downlink for this long.
const MAX_BACKLOG: Duration = Duration::from_millis(20);
/// The time that a reply is expected to wait at the downlink. A holder that is later is asked last.
const QUEUE_TIME: Duration = Duration::from_millis(15);
/// A request that is later than this postpones all that follow, so that they do not leave together.
const MAX_REQUEST_LATENESS: Duration = Duration::from_millis(5);
/// A shorter download may not have filled the downlink for long enough to show its rate.
const MIN_MEASURED_DURATION: Duration = Duration::from_millis(300);
/// If one guarantor lacks a package of this age, the others have evicted it too. For a younger one
/// it takes two, so that a slow third delays no fetch from shards.
const MIN_EVICTED_AGE_SLOTS: Slot = 16;

/// One fetch from guarantors.
pub(super) struct GuarantorDownload<'a> {
    recovery: &'a Recovery,
    fetch: Fetch,
    chunks: Vec<Chunk<'a>>,
    /// The bytes that may be queued at the downlink when a reply arrives.
    queued_len: usize,
    /// How long the holders may deliver nothing.
    fallback_delay: Duration,
    state: Mutex<State>,
}

/// The segments of one request.
struct Chunk<'a> {
    guarantee: &'a VerifiedGuarantee,
    indices: &'a [u16],
    holders: Vec<Holder>,
    transfer_time: Duration,
}

#[derive(Default)]
struct State {
    received: BTreeSet<SegmentId>,
    /// By due time and chunk index, the transfer time of each reply in flight.
    in_flight: BTreeMap<(Instant, usize), Duration>,
    /// The greatest key of `in_flight` whose reply has arrived.
    last_delivered: Option<(Instant, usize)>,
    /// The keys of `in_flight` for which each holder was asked first, until it answers them itself.
    unanswered: BTreeMap<ValIndex, BTreeSet<(Instant, usize)>>,
    /// The guarantors that lack each root.
    denials: BTreeMap<SegmentTreeRoot, BTreeSet<ValIndex>>,
}

impl State {
    /// Returns the transfer time of the overdue replies that may be queued at the downlink. A queue
    /// keeps the order, so a reply that a later one has overtaken waits for its holder instead.
    fn get_backlog(&self, now: Instant) -> Duration {
        let overdue = self.in_flight.range(..(now, 0));
        overdue.filter(|(key, _)| Some(**key) > self.last_delivered).map(|(_, time)| *time).sum()
    }

    /// Returns whether a reply of `holder` was due long before one that has arrived.
    fn is_late(&self, holder: &Holder) -> bool {
        let oldest = self.unanswered.get(&holder.validator).and_then(BTreeSet::first);
        let pair = oldest.zip(self.last_delivered);
        pair.is_some_and(|(&(due_at, _), (overtaking_due_at, _))| {
            due_at + QUEUE_TIME < overtaking_due_at
        })
    }
}

impl<'a> GuarantorDownload<'a> {
    pub fn new(recovery: &'a Recovery, selections: &'a Selections, fetch: &Fetch) -> Self {
        let segment_count = selections.count_segments();
        let (mut chunks, mut fallback_delay) = (Vec::new(), Duration::ZERO);
        for selection in &selections.0 {
            let guarantee = &selection.guarantees[0];
            let holders = recovery.rank_guarantors(guarantee);
            for indices in selection.indices.chunks(CHUNK_SEGMENT_COUNT) {
                let len = ProvenSegment::get_max_reply_lens(indices.len()).iter().sum();
                let transfer_time = recovery.get_transfer_time(len);
                chunks.push(Chunk { guarantee, indices, holders: holders.clone(), transfer_time });
            }
            fallback_delay = fallback_delay.max(recovery.get_fallback_delay(&holders));
        }
        let total_time = recovery.get_transfer_time(segment_count * SEGMENT_LEN);
        let queued_fraction = QUEUE_TIME.div_duration_f64(total_time).min(1.0);
        let queued_len = ((segment_count * SEGMENT_LEN) as f64 * queued_fraction) as usize;
        // Each of two hedge delays includes twice the transfer time of `queued_len`.
        fallback_delay += total_time.min(4 * QUEUE_TIME);
        Self {
            recovery,
            fetch: fetch.clone(),
            chunks,
            queued_len,
            fallback_delay,
            state: Mutex::default(),
        }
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
        if self.chunks.iter().any(|chunk| chunk.holders.is_empty()) {
            return false;
        }
        let chunks = self.chunks.iter().map(|chunk| (chunk.transfer_time, &chunk.holders[..]));
        let mut arrivals = plan_arrivals(&Vec::from_iter(chunks)).into_iter().peekable();
        let (mut started_at, mut downloads) = (Instant::now(), FuturesUnordered::new());
        let (mut in_flight_time, mut has_all) = (Duration::ZERO, true);
        let (mut has_paused, measured_at) = (false, started_at + MIN_MEASURED_DURATION);
        loop {
            let now = Instant::now();
            let is_paused = self.state.lock().get_backlog(now) >= MAX_BACKLOG;
            has_paused |= is_paused;
            if has_paused && now > measured_at {
                self.recovery.record_full_downlink();
            }
            // A link that is faster than configured runs ahead of the plan.
            while !is_paused
                && let Some(arrival) = arrivals
                    .next_if(|next| started_at + next.request_time <= now || in_flight_time < BURST)
            {
                let latest_start = now - arrival.request_time;
                started_at = started_at.clamp(latest_start - MAX_REQUEST_LATENESS, latest_start);
                in_flight_time += self.chunks[arrival.chunk_index].transfer_time;
                downloads.push(self.start_chunk(arrival, now));
            }
            let next_arrival = arrivals.peek().filter(|_| !is_paused);
            let wake_time = next_arrival.map(|arrival| started_at + arrival.request_time);
            tokio::select! {
                biased;
                Some((transfer_time, segments)) = downloads.next() => {
                    in_flight_time -= transfer_time;
                    let Some(segments) = segments else {
                        has_all = false;
                        continue;
                    };
                    let count = segments.len() as u64;
                    self.recovery.update_stats(|stats| stats.signer_segment_count += count);
                    sink(&segments);
                    self.state.lock().received.extend(segments.iter().map(ProvenSegment::id));
                }
                () = sleep_until(wake_time.unwrap_or(now)), if wake_time.is_some() => {}
                else => return has_all,
            }
        }
    }

    /// Asks the holders of the chunk of `arrival` in turn. Also returns the chunk's transfer time.
    fn start_chunk(
        &self,
        Arrival { chunk_index, holder_index, request_time, due_time }: Arrival,
        now: Instant,
    ) -> impl Future<Output = (Duration, Option<Vec<ProvenSegment>>)> {
        let (chunk, mut state) = (&self.chunks[chunk_index], self.state.lock());
        let mut holders = chunk.holders.clone();
        holders[..=holder_index].rotate_right(1);
        holders.sort_by_key(|holder| state.is_late(holder));
        let key = (now + (due_time - request_time).max(holders[0].round_trip), chunk_index);
        let first = holders[0].validator;
        state.in_flight.insert(key, chunk.transfer_time);
        state.unanswered.entry(first).or_default().insert(key);
        async move {
            let transfer_len = self.queued_len.max(chunk.indices.len() * SEGMENT_LEN);
            let candidates = self.recovery.plan_single_request(holders, transfer_len);
            let request = async |holder| match self.is_evicted(chunk.guarantee) {
                true => Ok(None),
                false => self.request_segments(holder, chunk).await,
            };
            let mut replies =
                self.recovery.collect(candidates, self.fetch.deadline.clone(), request).await;
            let mut state = self.state.lock();
            state.in_flight.remove(&key);
            state.last_delivered = state.last_delivered.max(Some(key));
            let denials = state.denials.get(&chunk.guarantee.segments_root());
            if replies.contains_key(&first) || denials.is_some_and(|set| set.contains(&first)) {
                state.unanswered.entry(first).or_default().remove(&key);
            }
            (chunk.transfer_time, replies.pop_first().and_then(|(_, segments)| segments))
        }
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
        let reply = recovery.call_holder::<GetSegments>(holder, fetch, &request, max_len).await;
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
