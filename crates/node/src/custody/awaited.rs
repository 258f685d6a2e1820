//! The missing shards whose assurance a client has asked for. Repair takes them first.

use std::collections::BTreeSet;

use coreguard_protocol::messages::ListPosition;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Builders repeat their requests, so further ones are only delayed.
const MAX_AWAITED_COUNT: usize = 4_096;

#[derive(Default)]
pub struct AwaitedShards {
    positions: Mutex<BTreeSet<ListPosition>>,
    position_inserted: Notify,
}

impl AwaitedShards {
    pub fn insert(&self, position: ListPosition) {
        let mut positions = self.positions.lock();
        if positions.len() < MAX_AWAITED_COUNT {
            positions.insert(position);
            self.position_inserted.notify_one();
        }
    }

    /// Waits for positions, and removes at most `max_count` of the newest.
    pub(super) async fn take(&self, max_count: usize) -> Vec<ListPosition> {
        while self.positions.lock().is_empty() {
            self.position_inserted.notified().await;
        }
        let mut positions = self.positions.lock();
        std::iter::from_fn(|| positions.pop_last()).take(max_count).collect()
    }
}
