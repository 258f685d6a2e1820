//! The shards that this guarantor has announced and that their assurers have yet to pull.
//!
//! CE 137 serves them from memory, without a store lookup, a thread hand-over or a read quota.

use std::collections::BTreeMap;

use coreguard_coding::Shard;
use coreguard_network::TrafficClass;
use coreguard_protocol::{Hash, messages::ShardRequest};
use parking_lot::Mutex;

#[derive(Default)]
pub struct Offers(Mutex<BTreeMap<(Hash, u16), (Shard, TrafficClass)>>);

/// Withdraws its offer when it is dropped.
pub struct OfferGuard<'a> {
    offers: &'a Offers,
    request: ShardRequest,
}

impl Offers {
    pub fn insert(
        &self,
        request: ShardRequest,
        shard: Shard,
        class: TrafficClass,
    ) -> OfferGuard<'_> {
        self.0.lock().insert((request.erasure_root.0, request.shard_index), (shard, class));
        OfferGuard { offers: self, request }
    }

    pub fn get(&self, request: ShardRequest) -> Option<(Shard, TrafficClass)> {
        self.0.lock().get(&(request.erasure_root.0, request.shard_index)).cloned()
    }
}

impl Drop for OfferGuard<'_> {
    fn drop(&mut self) {
        self.offers.0.lock().remove(&(self.request.erasure_root.0, self.request.shard_index));
    }
}
