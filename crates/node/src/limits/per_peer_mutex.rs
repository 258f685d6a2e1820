//! A mutex for each peer, which limits that peer to one operation in progress.

use std::time::Duration;

use coreguard_protocol::{PeerId, Reason};
use tokio::{sync::Mutex, time::timeout};

use super::per_peer::PerPeer;

/// In front of a shared queue, this lets a peer delay another by one item at most.
#[derive(Default)]
pub struct PerPeerMutex(PerPeer<Mutex<()>>);

impl PerPeerMutex {
    /// Runs `work` after the earlier work of `peer`.
    pub async fn run<T>(&self, peer: PeerId, work: impl AsyncFnOnce() -> T) -> T {
        let entry = self.0.get_or_insert_with(peer, Mutex::default);
        let _guard = entry.lock().await;
        work().await
    }

    /// As [`Self::run`], but refuses `work` if it cannot start within `max_wait`.
    pub async fn run_or_refuse<T>(
        &self,
        peer: PeerId,
        max_wait: Duration,
        work: impl AsyncFnOnce() -> T,
    ) -> Result<T, Reason> {
        let entry = self.0.get_or_insert_with(peer, Mutex::default);
        let _guard = timeout(max_wait, entry.lock()).await.map_err(|_| Reason::Overloaded)?;
        Ok(work().await)
    }
}
