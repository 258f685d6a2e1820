//! Writes the ledger's events to the disk, and fetches the missing ones from peers.
//!
//! A gap is filled from its end, because the peaks there verify any range that precedes them. A peer
//! therefore needs no proof, and neither the same head nor any later event.

mod buffer;
mod store;

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use coreguard_ledger::{
    CoreHistory, EventQuery, EventRange, MAX_EVENT_QUERIES, MAX_EVENTS_REPLY_LEN,
    MAX_QUERIED_EVENTS, Request,
};
use coreguard_network::PeerDetails;
use coreguard_protocol::{CoreIndex, Reason, codec};
use coreguard_runtime::{Pool, get_approximate_deadline, run_blocking};
use futures::future::join;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout, timeout_at};

pub use self::store::{EventStore, Gap};
use super::Ledger;
use crate::request::RequestError;

/// Each flush costs a sync, and each checkpoint of the ledger's log copies the unflushed events.
const FLUSH_INTERVAL_SLOTS: u32 = 10;
/// Bounds the rate of the fetch to about 10 MB/s, which is 120 times that of new events at full load.
const FETCH_DELAY: Duration = Duration::from_millis(100);

impl Ledger {
    /// Runs `query` on the events of `core` up to the head, if both exist. It blocks on the disk.
    pub fn query_events<T>(
        &self,
        core: CoreIndex,
        query: impl FnOnce(&CoreHistory) -> T,
    ) -> Option<T> {
        self.events.get()?.query_core(core, query)
    }

    pub(super) async fn maintain_events(self: Arc<Self>) {
        let store = self.events.wait().await;
        join(self.flush_events(store), self.fill_gaps(store)).await;
    }

    async fn flush_events(&self, store: &Arc<EventStore>) {
        let slot_duration = self.handles.peers.chain.parameters().slot_duration();
        loop {
            let _ =
                timeout(slot_duration * FLUSH_INTERVAL_SLOTS, self.flush_signal.notified()).await;
            let store = store.clone();
            if let Err(error) = run_blocking(Pool::Background, move || store.flush()).await {
                tracing::warn!(%error, "cannot write the ledger's events");
                sleep(slot_duration * FLUSH_INTERVAL_SLOTS).await;
            }
        }
    }

    async fn fill_gaps(&self, store: &Arc<EventStore>) {
        let peers = &self.handles.peers;
        let (mut rng, mut gaps) = (peers.chain.create_rng("ledger events"), Vec::new());
        let slot_duration = peers.chain.parameters().slot_duration();
        let (mut delay, mut retry_delay) = (slot_duration, FETCH_DELAY);
        loop {
            let _ = timeout_at(get_approximate_deadline(delay), self.gap_signal.notified()).await;
            if gaps.is_empty() {
                let store = store.clone();
                gaps = run_blocking(Pool::Background, move || store.list_gaps()).await;
                let count = gaps.iter().map(|gap| gap.indices.end - gap.indices.start).sum();
                self.missing_event_count.store(count, Ordering::Relaxed);
                gaps.shuffle(&mut rng);
            }
            // Each gap has its turn, so all cores advance together and a file has events of one age.
            let batch = gaps.split_off(gaps.len().saturating_sub(MAX_EVENT_QUERIES));
            let is_idle = batch.is_empty();
            let peer = (!is_idle).then(|| peers.sample(&mut rng).next()).flatten();
            let has_advanced = match peer {
                Some(peer) => self.fetch_events(store, &peer, batch).await.unwrap_or_else(|error| {
                    tracing::debug!(peer = %peer.id, %error, "cannot fetch the ledger's events");
                    false
                }),
                None => false,
            };
            // After an outage a third of the peers lack the same events, so the first retry is prompt.
            retry_delay = if has_advanced || is_idle {
                FETCH_DELAY
            } else {
                slot_duration.min(2 * retry_delay)
            };
            delay = if is_idle { slot_duration } else { retry_delay };
        }
    }

    /// Stores what `peer` has of the last events of each of `gaps`, and returns whether it had any.
    async fn fetch_events(
        &self,
        store: &Arc<EventStore>,
        peer: &PeerDetails,
        gaps: Vec<Gap>,
    ) -> Result<bool, RequestError> {
        let max_count = u64::from(MAX_QUERIED_EVENTS) / gaps.len() as u64;
        let queries = Vec::from_iter(gaps.into_iter().map(|Gap { core, indices }| {
            let max_count = max_count.min(indices.end - indices.start) as u16;
            EventQuery { core, end: indices.end, max_count }
        }));
        let request = Request::GetEvents(queries.clone());
        let replies: Vec<Option<EventRange>> =
            self.query_peer(peer, &request, MAX_EVENTS_REPLY_LEN).await?;
        let store = store.clone();
        let store_replies = move || {
            let mut ranges = Vec::new();
            for (query, range) in queries.into_iter().zip(replies) {
                let read_next = |history: &CoreHistory| history.read_range(query.end..query.end);
                let (Some(range), Some(Some(next))) =
                    (range, store.query_core(query.core, read_next))
                else {
                    continue;
                };
                if !(1..=query.max_count.into()).contains(&range.events.len())
                    || range.verify_before(&next).is_err()
                {
                    return Err(Reason::Malformed);
                }
                ranges.push(range);
            }
            store.write_ranges(&ranges).map_err(|_| Reason::LocalFailure)?;
            Ok(!ranges.is_empty())
        };
        Ok(run_blocking(Pool::Background, store_replies).await?)
    }

    /// Returns the reply to [`Request::GetEvents`].
    pub(super) async fn encode_events(
        self: &Arc<Self>,
        queries: Vec<EventQuery>,
    ) -> Result<Bytes, Reason> {
        let event_count: usize = queries.iter().map(|query| usize::from(query.max_count)).sum();
        if queries.len() > MAX_EVENT_QUERIES || event_count > MAX_QUERIED_EVENTS.into() {
            return Err(Reason::Malformed);
        }
        let (_permit, this) = (self.event_replies.acquire().await, self.clone());
        let read_suffix = move |EventQuery { core, end, max_count }| {
            let indices = end.saturating_sub(max_count.into())..end;
            this.query_events(core, |history| history.read_suffix(indices)).flatten()
        };
        let encode = move || codec::encode(&Vec::from_iter(queries.into_iter().map(read_suffix)));
        Ok(run_blocking(Pool::Background, encode).await)
    }
}
