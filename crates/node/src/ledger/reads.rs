//! Serves the head and proofs of events to any client.
//!
//! Followers of one core send the same query for each head, so its reply is encoded once. Any other
//! query waits for its client's earlier ones, and then for a thread that all clients share.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_ledger::{
    CertifiedHeader, CoreHistory, EventTrees, KeyAnnouncement, MAX_READ_WAIT_MS, Read, ReadAnswer,
    ReadQuery, ReadReply, State,
};
use coreguard_protocol::{ChainView, PeerId, Reason, Schedule, codec};
use coreguard_runtime::{Pool, RateLimiter, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{EventStore, Ledger};
use crate::{limits::PerPeerMutex, timing::PEER_REQUEST_TIMEOUT};

/// Further replies for one head are not kept. It admits a page of each of 341 cores at full load.
const MAX_CACHED_BYTES: usize = 4 << 20;
/// Beyond a burst, the replies take at most one part in this many of one thread's time.
const ENCODER_SHARE_DIVISOR: u32 = 4;
const MAX_ENCODER_BACKLOG: Duration = Duration::from_secs(2);

/// The validator's side of [`Read`].
pub struct Reads {
    head: watch::Sender<Option<Arc<ServedHead>>>,
    peer_mutex: PerPeerMutex,
    /// All clients together occupy one thread, for a share of the time.
    encoder: Arc<tokio::sync::Mutex<RateLimiter>>,
}

impl Default for Reads {
    fn default() -> Self {
        let (head, peer_mutex) = Default::default();
        Self { head, peer_mutex, encoder: Arc::new(RateLimiter::new(MAX_ENCODER_BACKLOG).into()) }
    }
}

impl Reads {
    /// Returns a receiver that yields the present head, and then the later ones.
    pub(super) fn subscribe(&self) -> watch::Receiver<Option<Arc<ServedHead>>> {
        let mut receiver = self.head.subscribe();
        receiver.mark_changed();
        receiver
    }
}

/// A head whose events are in the store, and the replies that have been made for it.
pub(super) struct ServedHead {
    pub certified: CertifiedHeader,
    trees: EventTrees,
    pub keys: Box<dyn Fn() -> Vec<KeyAnnouncement> + Send + Sync>,
    cache: Mutex<ReplyCache>,
}

#[derive(Default)]
struct ReplyCache {
    replies: BTreeMap<ReadQuery, Bytes>,
    byte_count: usize,
}

impl ServedHead {
    fn find_reply(&self, query: &ReadQuery) -> Option<Bytes> {
        self.cache.lock().replies.get(query).cloned()
    }

    /// Returns `None` if an event or a record is missing. It blocks on the disk.
    fn encode_reply(
        &self,
        source: &EventStore,
        schedule: &Schedule,
        query: ReadQuery,
    ) -> Option<Bytes> {
        let parameters = schedule.parameters();
        let get_history = |core| CoreHistory { source, parameters, trees: &self.trees, core };
        let answer = match &query {
            ReadQuery::Head => ReadAnswer::Head,
            ReadQuery::Keys => ReadAnswer::Keys((self.keys)()),
            ReadQuery::Schedule(first_epoch) => {
                let epochs = *first_epoch..self.certified.header.schedule_end_epoch;
                ReadAnswer::Schedule((self.keys)(), schedule.get_chain_suffix(epochs)?)
            }
            ReadQuery::Ranges(queries) => {
                let answers =
                    queries.iter().map(|query| get_history(query.core).answer_range(query));
                ReadAnswer::Ranges(answers.collect::<Option<_>>()?)
            }
            ReadQuery::Decisions(entries) => {
                let proofs =
                    entries.iter().map(|entry| get_history(entry.core).prove_decision(entry));
                ReadAnswer::Decisions(proofs.flatten().collect())
            }
        };
        let reply = codec::encode(&ReadReply { head: self.certified.clone(), answer });
        let mut cache = self.cache.lock();
        if cache.byte_count + reply.len() <= MAX_CACHED_BYTES {
            cache.byte_count += reply.len();
            cache.replies.insert(query, reply.clone());
        }
        Some(reply)
    }
}

impl Ledger {
    /// Serves `certified`, which is the present head, once its events are in the store.
    pub(super) fn publish_head(&self, certified: CertifiedHeader) {
        let read_parts = |state: &State| (state.get_event_trees(), state.share_announcements());
        if let Some((trees, keys)) = self.read_state(read_parts) {
            let head =
                ServedHead { certified, trees, keys: Box::new(keys), cache: Mutex::default() };
            self.reads.head.send_replace(Some(head.into()));
        }
    }

    /// Returns whether clients are served an earlier head than the present one.
    pub(super) fn has_unpublished_head(&self) -> bool {
        let published =
            self.reads.head.borrow().as_ref().map(|head| head.trees.header.get_position());
        published.unwrap_or_default() != self.get_position()
    }

    /// Returns the reply to `read`, or refuses it if the head or an event is missing.
    pub(super) async fn encode_read(
        self: &Arc<Self>,
        peer: PeerId,
        Read { min_position, wait_ms, query }: Read,
    ) -> Result<Bytes, Reason> {
        if !query.is_valid(self.handles.peers.chain.parameters().core_count()) {
            return Err(Reason::Malformed);
        }
        let mut receiver = self.reads.head.subscribe();
        let is_recent = |head: &Arc<ServedHead>| head.trees.header.get_position() >= min_position;
        let wait = Duration::from_millis(wait_ms.min(MAX_READ_WAIT_MS).into());
        let _ = timeout(wait, receiver.wait_for(|head| head.as_ref().is_some_and(is_recent))).await;
        let head = receiver.borrow().clone().filter(is_recent).ok_or(Reason::NotSynced)?;
        let (cached_head, cached_query) = (head.clone(), query.clone());
        let encode = move |this: &Self| {
            head.encode_reply(this.events.get()?, &this.handles.peers.chain.schedule, query)
        };
        self.run_encoder(peer, || cached_head.find_reply(&cached_query), encode).await
    }

    /// Returns the result of `find_cached`, or else that of `encode` in the turn of `peer`.
    pub(super) async fn run_encoder(
        self: &Arc<Self>,
        peer: PeerId,
        find_cached: impl Fn() -> Option<Bytes>,
        encode: impl FnOnce(&Self) -> Option<Bytes> + Send + 'static,
    ) -> Result<Bytes, Reason> {
        if let Some(reply) = find_cached() {
            return Ok(reply);
        }
        let encode_reply = async || {
            let limiter = timeout(PEER_REQUEST_TIMEOUT, self.reads.encoder.clone().lock_owned());
            let mut limiter = limiter.await.map_err(|_| Reason::Overloaded)?;
            if let Some(reply) = find_cached() {
                return Ok(reply);
            }
            let delay = limiter.get_delay(Instant::now());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let this = self.clone();
            // The job keeps the lock, because it outlasts a cancelled request.
            let encode = move || {
                let start = Instant::now();
                let reply = encode(&this);
                limiter.reserve(start, start.elapsed() * ENCODER_SHARE_DIVISOR);
                reply
            };
            run_blocking(Pool::Short, encode).await.ok_or(Reason::NotSynced)
        };
        self.reads.peer_mutex.run_or_refuse(peer, PEER_REQUEST_TIMEOUT, encode_reply).await?
    }
}
