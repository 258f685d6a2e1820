//! The state that a node's services share.

use std::{sync::Arc, time::Duration};

use coreguard_network::Endpoint;
use coreguard_protocol::{
    ChainView, Epoch, MAX_CLOCK_SKEW, Parameters, Reason, Seed, SigningKey, Slot, ValIndex,
    VerifiedGuarantee, codec::Encode,
};
use coreguard_recovery::Recovery;
use coreguard_refine::Refiner;
use coreguard_runtime::Clock;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::{sync::broadcast, time::Instant};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    Event, Settings, cache::PackageCache, catalog::Catalog, load::LoadMonitor, offers::Offers,
    sync::SyncState,
};

pub struct Context {
    pub chain: Arc<dyn ChainView>,
    pub seed: Seed,
    pub key: SigningKey,
    pub settings: Settings,
    pub clock: Arc<dyn Clock>,
    pub refiner: Arc<dyn Refiner>,
    pub endpoint: Endpoint,
    pub recovery: Recovery,
    pub catalog: Catalog,
    pub cache: Arc<PackageCache>,
    pub offers: Offers,
    pub sync: SyncState,
    pub load: LoadMonitor,
    pub events: broadcast::Sender<Event>,
    pub tasks: TaskTracker,
    pub shutdown: CancellationToken,
}

impl Context {
    pub fn parameters(&self) -> &Parameters {
        self.chain.parameters()
    }

    pub fn get_current_slot(&self) -> Slot {
        self.parameters().get_slot(self.clock.now())
    }

    /// Returns the time until `slot` starts, or zero if it has.
    pub fn get_time_until(&self, slot: Slot) -> Duration {
        self.parameters().get_slot_start(slot).saturating_sub(self.clock.now())
    }

    /// Returns when `slot` starts on the monotonic clock, or now if it has.
    pub fn get_instant(&self, slot: Slot) -> Instant {
        Instant::now() + self.get_time_until(slot)
    }

    /// Returns the previous, current and next epochs, as far as the schedule covers them.
    pub fn get_adjacent_epochs(&self) -> impl Iterator<Item = Arc<Epoch>> {
        let current = self.parameters().get_epoch_index(self.get_current_slot());
        (current.saturating_sub(1)..=current.saturating_add(1))
            .filter_map(|index| self.chain.get_epoch(index))
    }

    /// Returns the index whose shards this validator holds, also one epoch before and after its term.
    pub fn get_own_index(&self) -> Option<ValIndex> {
        self.get_adjacent_epochs().find_map(|epoch| epoch.find_validator(&self.key.public()))
    }

    /// Returns the epoch whose validators should assure `guarantee` now. Custody may have passed to
    /// new keys, and a certificate accepts those of the guarantee's epoch and the next.
    pub fn get_assuring_epoch(&self, guarantee: &VerifiedGuarantee) -> Result<Arc<Epoch>, Reason> {
        let first = self.parameters().get_epoch_index(guarantee.slot());
        let current = self.parameters().get_epoch_index(self.get_current_slot());
        self.chain
            .get_epoch(current.clamp(first, first.saturating_add(1)))
            .ok_or(Reason::UnknownEpoch)
    }

    /// Checks that `guarantee` is one to store now.
    pub fn check_retained(&self, guarantee: &VerifiedGuarantee) -> Result<(), Reason> {
        let (parameters, time) = (self.parameters(), self.clock.now());
        // Retention counts from the anchor, so a future anchor would be stored for too long.
        if guarantee.slot() > parameters.get_slot(time + 2 * MAX_CLOCK_SKEW) {
            return Err(Reason::FutureAnchor);
        }
        if guarantee.is_expired(parameters, parameters.get_slot(time)) {
            return Err(Reason::Expired);
        }
        Ok(())
    }

    /// Returns a generator that peers cannot predict, but that a simulation's seed determines.
    pub fn create_rng(&self, purpose: &str) -> ChaCha8Rng {
        let time_ms = self.clock.now().as_millis() as u64;
        ChaCha8Rng::from_seed(self.seed.derive_random_seed(&(purpose, time_ms).encode()))
    }

    pub fn emit(&self, event: Event) {
        // An error means that nobody subscribes.
        let _ = self.events.send(event);
    }

    /// Runs `task` until it ends or the node shuts down.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }
}
