//! A validator's machine: its key, disk and clock, which outlive its processes.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_network::MessageContext;
use coreguard_node::{Node, Settings, Status};
use coreguard_protocol::{Public, Seed, SigningKey, ValIndex, development};
use coreguard_runtime::{Clock, TokioClock};
use coreguard_store::MemoryFileSystem;
use parking_lot::Mutex;

/// A host's number on the network. Host `i` of the first V is validator `i`.
pub type HostIndex = u16;

/// Returns the message to send in place of an outgoing one, or `None` to stall its stream.
pub type Rewrite = Box<dyn FnMut(&MessageContext, Bytes) -> Option<Bytes> + Send>;

/// The faults of a host's processes.
#[derive(Default)]
pub struct Behavior {
    /// Applies to each outgoing message, after the observer has checked it.
    pub rewrite: Option<Rewrite>,
    /// Runs inside each refine.
    pub on_refine: Option<Arc<dyn Fn() + Send + Sync>>,
    /// Whether refining a package that an earlier process refined gives another result.
    pub alters_repeated_refines: bool,
}

/// A wall clock with an adjustable error.
pub(crate) struct SkewedClock {
    true_clock: TokioClock,
    offset_ms: AtomicI64,
    /// The lowest offset since the last call of [`Self::take_forward_step`].
    min_offset_ms: AtomicI64,
}

impl SkewedClock {
    pub fn new(true_clock: TokioClock) -> Self {
        Self { true_clock, offset_ms: AtomicI64::new(0), min_offset_ms: AtomicI64::new(0) }
    }

    pub fn set_offset(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
        self.min_offset_ms.fetch_min(offset_ms, Ordering::Relaxed);
    }

    /// Returns how far the offset is above its lowest value since the last call.
    pub fn take_forward_step(&self) -> Duration {
        let offset_ms = self.offset_ms.load(Ordering::Relaxed);
        let min_offset_ms = self.min_offset_ms.swap(offset_ms, Ordering::Relaxed);
        Duration::from_millis(offset_ms.abs_diff(min_offset_ms))
    }
}

impl Clock for SkewedClock {
    fn now(&self) -> Duration {
        let time_ms = self.true_clock.now().as_millis() as u64;
        Duration::from_millis(time_ms.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed)))
    }
}

/// One machine.
pub struct Host {
    /// The validator index that its key holds, or will hold.
    pub validator: ValIndex,
    /// Its secret.
    pub seed: Seed,
    /// The settings of its next process.
    pub settings: Settings,
    /// Its disk.
    pub disk: MemoryFileSystem,
    /// Its faults. A change applies at once.
    pub behavior: Arc<Mutex<Behavior>>,
    /// Its running process.
    pub node: Option<Node>,
    pub(crate) public_key: Public,
    pub(crate) clock: Arc<SkewedClock>,
    pub(crate) has_unreadable_block: bool,
    pub(crate) start_count: u32,
    /// Whether its newest process was killed.
    pub(crate) is_killed: Arc<AtomicBool>,
}

impl Host {
    pub(crate) fn new(
        index: HostIndex,
        validator: ValIndex,
        settings: Settings,
        true_clock: TokioClock,
        disk_seed: u64,
    ) -> Self {
        let seed = development::get_seed(index.into());
        Self {
            validator,
            public_key: seed.derive_signing_key().public(),
            seed,
            settings,
            disk: MemoryFileSystem::new(disk_seed),
            behavior: Arc::default(),
            node: None,
            clock: Arc::new(SkewedClock::new(true_clock)),
            has_unreadable_block: false,
            start_count: 0,
            is_killed: Arc::default(),
        }
    }

    /// Returns its Ed25519 key.
    pub fn get_key(&self) -> SigningKey {
        self.seed.derive_signing_key()
    }

    /// Sets how far its clock is ahead of the true time.
    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.clock.set_offset(offset_ms);
    }

    /// Returns the state of its process, if one runs.
    pub fn get_status(&self) -> Option<Status> {
        self.node.as_ref().map(Node::get_status)
    }
}
