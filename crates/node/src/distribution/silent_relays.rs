//! Remembers the relays that let a row time out, so that later packages do not wait for them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use coreguard_protocol::ValIndex;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Until when each relay counts as silent. That ends, because only a shared relay fills batches.
#[derive(Default)]
pub struct SilentRelays(Mutex<BTreeMap<ValIndex, Instant>>);

impl SilentRelays {
    pub fn insert(&self, relay: ValIndex, lifetime: Duration) {
        self.0.lock().insert(relay, Instant::now() + lifetime);
    }

    pub fn list_relays(&self) -> BTreeSet<ValIndex> {
        let (mut end_instants, now) = (self.0.lock(), Instant::now());
        end_instants.retain(|_, end| now < *end);
        end_instants.keys().copied().collect()
    }
}
