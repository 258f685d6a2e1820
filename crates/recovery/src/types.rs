//! The settings, options and counters of [`Recovery`](crate::Recovery).

use std::time::Duration;

use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Package, PeerId, SegmentTreeRoot, Slot, VerifiedGuarantee, WorkPackageHash,
    messages::GuaranteeKey,
};

/// Settings of a [`Recovery`](crate::Recovery).
#[derive(Clone, Copy, Debug)]
pub struct RecoveryConfig {
    /// Bounds the buffers of running fetches; further fetches wait. A quarter is reserved for
    /// small fetches, and one that exceeds the rest runs alone.
    pub memory_limit_bytes: usize,
    /// Without hedging, exactly the needed requests are sent, and one is replaced only after a
    /// failure or a hard timeout. That is a control for experiments (`journal/hedged-fetch.md`).
    pub is_hedging_enabled: bool,
    /// The expected downlink rate in Mbit/s, from which soft timeouts are estimated.
    pub link_mbit: u32,
    /// Seeds the choice of peers, and of shards whose proofs are checked. Peers must not know it.
    pub seed: u64,
}

impl Default for RecoveryConfig {
    fn default() -> Self {
        Self { memory_limit_bytes: 256 << 20, is_hedging_enabled: true, link_mbit: 500, seed: 0 }
    }
}

/// A validator's own store and cache.
pub trait LocalSource: Send + Sync {
    /// Returns whether the store has every guarantee that its peers hold.
    fn is_synced(&self) -> bool;

    /// Returns the slot that decides what has expired, by the ledger's head.
    fn get_retention_slot(&self) -> Slot;

    /// Returns how long this validator's tasks wait for a CPU.
    fn get_queueing_delay(&self) -> Duration;

    /// Returns the newest `MAX_GUARANTEES_PER_KEY` stored guarantees that match `key`. It may block.
    fn find_guarantees(&self, key: GuaranteeKey) -> Vec<VerifiedGuarantee>;

    /// Returns the anchor slot before which [`Self::find_guarantees`] misses no report of `hash` that
    /// has or can get a receipt. It may block.
    fn get_complete_end(&self, hash: WorkPackageHash) -> Slot;

    /// Returns the package with `hash`, if this validator has recently refined it. It must not block.
    fn get_refined_package(&self, hash: WorkPackageHash) -> Option<RefinedPackage>;

    /// Returns the cached exports that have `root`. It must not block.
    fn get_exports(&self, root: &SegmentTreeRoot) -> Option<Exports>;
}

/// A package, and the segments root that this validator computed for it.
#[allow(missing_docs)]
pub struct RefinedPackage {
    pub package: Package,
    pub segments_root: SegmentTreeRoot,
}

/// Where data may come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    /// The local cache, then the guarantors' caches, then shards.
    Any,
    /// The assurers' shards only.
    Shards,
}

/// The options of one fetch.
#[derive(Clone, Copy, Debug)]
pub struct FetchOptions {
    /// Where the data may come from.
    pub source: Source,
    /// The priority of the requests.
    pub class: TrafficClass,
    /// Bounds the wait for memory and for peers.
    pub timeout: Duration,
}

/// Counters since the start, and the current ranking's tail.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Segments taken from the local cache.
    pub cache_segment_count: u64,
    /// Segments received whole from the exporting package's guarantors.
    pub signer_segment_count: u64,
    /// Segments decoded from shards.
    pub shard_segment_count: u64,
    /// Requests made.
    pub request_count: u64,
    /// Replies that were malformed or failed verification.
    pub bad_reply_count: u64,
    /// The peers that recently sent such a reply.
    pub bad_responders: Vec<PeerId>,
    /// The ten slowest other peers, slowest first, each with its delay beyond the median reply.
    pub slowest_peers: Vec<(PeerId, Duration)>,
}
