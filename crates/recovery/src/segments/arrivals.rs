//! Plans when to request each chunk of a download, so that the replies arrive back to back.
//!
//! A reply arrives one round trip after its request. Requests that are merely paced therefore leave
//! the downlink idle at first, and overflow it when near and distant replies coincide. The plan gives
//! each reply its own interval on the downlink, and requests it one round trip earlier.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    time::Duration,
};

use coreguard_protocol::ValIndex;

use crate::peers::Holder;

/// A holder that is at most this much farther than the nearest one may serve a chunk in its place.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(15);

/// One request. The times count from the start of the download.
pub(super) struct Arrival {
    pub chunk_index: usize,
    /// The position of the holder to ask first.
    pub holder_index: usize,
    pub request_time: Duration,
    /// When the reply should have passed the downlink.
    pub due_time: Duration,
}

/// Returns the requests in ascending order of `request_time`. Each of `chunks` is its transfer time
/// and at least one holder, in ascending order of latency.
pub(super) fn plan_arrivals(chunks: &[(Duration, &[Holder])]) -> Vec<Arrival> {
    let get_latency = |index: usize| chunks[index].1[0].round_trip;
    let mut unreleased = Vec::from_iter(0..chunks.len());
    unreleased.sort_by_key(|&index| Reverse(get_latency(index)));
    let mut remaining_time: Duration = chunks.iter().map(|chunk| chunk.0).sum();
    let (mut released, mut arrivals) = (BinaryHeap::new(), Vec::new());
    let (mut idle_time, mut loads) = (Duration::ZERO, BTreeMap::<ValIndex, Duration>::new());
    loop {
        if released.is_empty() {
            let Some(&nearest) = unreleased.last() else { break };
            idle_time = idle_time.max(get_latency(nearest));
        }
        let max_round_trip = idle_time + LATENCY_TOLERANCE;
        while let Some(index) = unreleased.pop_if(|index| get_latency(*index) <= max_round_trip) {
            // Distant chunks go first, since their losses take the longest to repair.
            let distance = get_latency(index).div_duration_f64(2 * LATENCY_TOLERANCE) as u32;
            released.push((distance, Reverse(index)));
        }
        let Some((_, Reverse(chunk_index))) = released.pop() else { break };
        let (transfer_time, holders) = chunks[chunk_index];
        let max_latency = holders[0].latency + remaining_time.max(LATENCY_TOLERANCE);
        let (holder_index, holder) = (holders.iter().enumerate())
            .filter(|(_, holder)| holder.round_trip <= max_round_trip)
            .filter(|(_, holder)| holder.latency <= max_latency)
            .min_by_key(|(_, holder)| loads.get(&holder.validator).copied())
            .expect("the first holder of a released chunk passes both filters");
        *loads.entry(holder.validator).or_default() += transfer_time;
        let request_time = idle_time.saturating_sub(holder.round_trip);
        (idle_time, remaining_time) = (idle_time + transfer_time, remaining_time - transfer_time);
        let due_time = idle_time.max(holder.round_trip + transfer_time);
        arrivals.push(Arrival { chunk_index, holder_index, request_time, due_time });
    }
    arrivals.sort_by_key(|arrival| arrival.request_time);
    arrivals
}
