//! Work of which each peer may have one item in progress.

use coreguard_protocol::PeerId;
use tokio::sync::Mutex;

use super::per_peer::PerPeer;

/// In front of a shared queue, this lets a peer delay another by one item at most.
#[derive(Default)]
pub struct PeerTurns(PerPeer<Mutex<()>>);

impl PeerTurns {
    /// Runs `work` after the earlier work of `peer`.
    pub async fn run<T>(&self, peer: PeerId, work: impl AsyncFnOnce() -> T) -> T {
        let entry = self.0.get_or_insert_with(peer, Mutex::default);
        let _turn = entry.lock().await;
        work().await
    }
}
