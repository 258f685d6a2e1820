//! Serves guarantees and shards from the store, and whole data from the signer's cache.
//!
//! Reads that a guarantor's imports wait for have their own lane of threads, memory and bandwidth,
//! so clients, audits and repair cannot delay them. Within a lane, peers take turns.

mod cached;
mod guarantees;
mod handover;
mod holdings;
mod limits;
mod shards;
mod streamed;

use std::sync::Arc;

use self::limits::{Lane, Quota};
use bytes::Bytes;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Reason, Slot, messages::kind};
use coreguard_recovery::LocalSource;
use coreguard_request::{Method, ReplyOf, format::Format};

use crate::{
    chain::Chain,
    custody::{Catalog, Custody},
    ledger::Ledger,
    request::{Call, RequestError},
    signer::Signer,
    timing::{MAX_BULK_BACKLOG, MAX_IMPORT_BACKLOG},
};

/// Both lanes together leave three of `Pool::Short`'s eight threads to the assurer and guarantor.
const IMPORT_THREAD_COUNT: usize = 3;
const BULK_THREAD_COUNT: usize = 2;
/// Shards for a client start slowly, as if this many validators sent at once. At the full link rate,
/// a slow downlink would drop megabytes.
const CLIENT_FAN_IN: usize = 256;
/// The records that one job looks up. A longer request takes several turns.
const LOOKUPS_PER_JOB: usize = 128;

pub struct Reads {
    chain: Arc<Chain>,
    custody: Arc<Custody>,
    ledger: Arc<Ledger>,
    signer: Arc<Signer>,
    import_lane: Lane,
    bulk_lane: Lane,
}

/// One read in progress.
struct Read<'a, M> {
    reads: &'a Reads,
    call: Call<'a, M>,
    quota: Quota<'a>,
}

impl Reads {
    pub fn new(
        chain: Arc<Chain>,
        custody: Arc<Custody>,
        ledger: Arc<Ledger>,
        signer: Arc<Signer>,
        link_mbit: u32,
    ) -> Self {
        Self {
            chain,
            custody,
            ledger,
            signer,
            import_lane: Lane::new(IMPORT_THREAD_COUNT, link_mbit, MAX_IMPORT_BACKLOG),
            bulk_lane: Lane::new(BULK_THREAD_COUNT, link_mbit, MAX_BULK_BACKLOG),
        }
    }

    /// Assigns `call` to its lane and traffic class.
    fn start_read<'a, M>(&'a self, call: Call<'a, M>) -> Read<'a, M> {
        let request = &mut *call.request;
        let (lane, class) = match request.kind {
            kind::GET_SHARD | kind::COPY_SHARDS | kind::CHECK_SHARDS if request.is_validator => {
                (&self.bulk_lane, TrafficClass::Background)
            }
            kind::FIND_GUARANTEES
            | kind::SURVEY_KEY
            | kind::GET_SEGMENTS
            | kind::GET_SEGMENT_SHARDS
            | kind::GET_JUSTIFIED_SEGMENT_SHARDS
            | kind::GET_HELD_SEGMENT_SHARDS
                if request.is_validator =>
            {
                (&self.import_lane, TrafficClass::Critical)
            }
            _ => (&self.bulk_lane, TrafficClass::Reads),
        };
        request.sender.set_class(class);
        // Only standard peers use CE 139. Our own readers pace their requests, which is faster.
        if request.kind == kind::GET_SEGMENT_SHARDS {
            request.sender.set_fan_in(self.chain.parameters().recovery_threshold());
        }
        let is_shard_request = matches!(
            request.kind,
            kind::GET_BUNDLE_SHARD | kind::GET_SEGMENT_SHARDS | kind::GET_HELD_SEGMENT_SHARDS
        );
        if is_shard_request && !request.is_validator {
            request.sender.set_fan_in(CLIENT_FAN_IN);
        }
        let quota = lane.enter(request.peer, request.is_validator, request.transfer.clone());
        Read { reads: self, quota, call }
    }
}

impl<M: Method> Read<'_, M> {
    /// Runs `job` off the executor. What it does not find may be in a range that is not synced.
    async fn run_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Catalog) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let (is_synced, catalog) = (self.is_synced(), self.reads.custody.catalog.clone());
        match self.quota.run_job(move || job(&catalog)).await {
            Err(RequestError(refusal)) if refusal.reason == Reason::NotFound && !is_synced => {
                Err(Reason::NotSynced.into())
            }
            result => result,
        }
    }

    /// Returns whether the whole retention window is synced. Call it before the lookup, during
    /// which a range may become synced.
    fn is_synced(&self) -> bool {
        self.reads.custody.is_synced()
    }

    /// Returns the oldest anchor slot whose shards are served. A client gets no deletable shard, however
    /// long later entries keep its section. A validator does, since it repairs what its peers list.
    fn get_first_served_anchor(&self) -> Slot {
        if self.call.request.is_validator { 0 } else { self.reads.chain.get_retained_start() }
    }

    /// See [`Quota::reserve_memory`].
    async fn reserve_memory(&mut self, len: usize) -> Result<(), RequestError> {
        self.call.request.is_reply_reserved = true;
        Ok(self.quota.reserve_memory(len).await?)
    }

    /// See [`Quota::queue_for_memory`].
    async fn queue_for_memory(&mut self, len: usize) -> Result<(), RequestError> {
        self.call.request.is_reply_reserved = true;
        Ok(self.quota.queue_for_memory(len).await?)
    }

    /// Sends `reply` and finishes the stream. Without a reservation, a client's reply counts against
    /// its connection, because it would use uncounted memory while it waited for one.
    async fn reply(mut self, reply: &ReplyOf<M>) -> Result<(), RequestError> {
        let messages = Vec::from_iter(M::Reply::encode(reply));
        if self.call.request.is_validator && !self.call.request.is_reply_reserved {
            self.queue_for_memory(messages.iter().map(Bytes::len).sum()).await?;
        }
        self.call.request.reply_all(messages).await
    }
}
