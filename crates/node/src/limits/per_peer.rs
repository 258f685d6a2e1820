//! State that exists for each peer while that peer has requests in progress.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Deref,
    sync::Arc,
};

use coreguard_protocol::{PeerId, Public};
use parking_lot::Mutex;

/// Each peer's value, with the number of its entries.
type Values<T> = Arc<Mutex<BTreeMap<Public, (usize, Arc<T>)>>>;

pub struct PerPeer<T> {
    values: Values<T>,
}

/// One request's reference to its peer's value. Dropping the last one removes the value.
pub struct PeerEntry<T> {
    values: Values<T>,
    peer: Public,
    value: Arc<T>,
}

impl<T> Default for PerPeer<T> {
    fn default() -> Self {
        Self { values: Values::default() }
    }
}

impl<T> PerPeer<T> {
    pub fn get_or_insert_with(
        &self,
        PeerId(peer): PeerId,
        create: impl FnOnce() -> T,
    ) -> PeerEntry<T> {
        let mut values = self.values.lock();
        let (entry_count, value) = values.entry(peer).or_insert_with(|| (0, Arc::new(create())));
        *entry_count += 1;
        PeerEntry { values: self.values.clone(), peer, value: value.clone() }
    }
}

impl<T> Deref for PeerEntry<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> Drop for PeerEntry<T> {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.values.lock().entry(self.peer) {
            entry.get_mut().0 -= 1;
            if entry.get().0 == 0 {
                entry.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn value_lasts_until_its_last_entry_is_dropped() {
        let (per_peer, peer) = (PerPeer::default(), PeerId([1; 32].into()));
        let [first, second] = [1, 2].map(|value| per_peer.get_or_insert_with(peer, || value));
        drop(first);
        assert_eq!([*second, *per_peer.get_or_insert_with(peer, || 3)], [1, 1]);
        drop(second);
        assert!(per_peer.values.lock().is_empty());
    }
}
