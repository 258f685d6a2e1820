//! Memory that peers cause this node to hold, limited per peer and in total.

use std::{convert::Infallible, future::pending};

use coreguard_protocol::{Parameters, PeerId};
use coreguard_runtime::{ByteBudget, BytePermit};

use super::per_peer::{PeerEntry, PerPeer};

pub struct MemoryBudget {
    total: ByteBudget,
    bytes_per_peer: usize,
    peers: PerPeer<ByteBudget>,
}

/// Bytes taken from a [`MemoryBudget`] and returned on drop.
#[must_use]
pub struct MemoryPermit {
    _permits: [BytePermit; 2],
    _peer: PeerEntry<ByteBudget>,
}

impl MemoryBudget {
    pub fn new(total_bytes: usize, bytes_per_peer: usize) -> Self {
        Self { total: ByteBudget::new(total_bytes), bytes_per_peer, peers: PerPeer::default() }
    }

    /// Creates a budget of which a third stays free if a third of the validators use all they can.
    pub fn for_validators(total_bytes: usize, parameters: &Parameters) -> Self {
        Self::new(total_bytes, 2 * total_bytes / usize::from(parameters.validator_count))
    }

    /// Waits for `len` bytes. A peer at its limit waits for its own permits, and delays no other.
    pub async fn acquire(&self, peer: PeerId, len: usize) -> MemoryPermit {
        self.acquire_during(peer, len, pending()).await
    }

    /// As [`Self::acquire`], and runs `work` while it waits for other peers.
    pub async fn acquire_during(
        &self,
        peer: PeerId,
        len: usize,
        work: impl Future<Output = Infallible>,
    ) -> MemoryPermit {
        let peer = self.get_peer_budget(peer);
        let peer_permit = peer.acquire(len).await;
        tokio::select! {
            biased;
            permit = self.total.acquire(len) => MemoryPermit { _permits: [peer_permit, permit], _peer: peer },
            never = work => match never {},
        }
    }

    /// Waits for the permits of `peer` itself, but returns `None` rather than wait for other peers.
    pub async fn acquire_unless_full(&self, peer: PeerId, len: usize) -> Option<MemoryPermit> {
        let peer = self.get_peer_budget(peer);
        let permits = [peer.acquire(len).await, self.total.try_acquire(len)?];
        Some(MemoryPermit { _permits: permits, _peer: peer })
    }

    /// Takes `len` bytes if both `peer` and the total have them now.
    pub fn try_acquire(&self, peer: PeerId, len: usize) -> Option<MemoryPermit> {
        let peer = self.get_peer_budget(peer);
        let permits = [peer.try_acquire(len)?, self.total.try_acquire(len)?];
        Some(MemoryPermit { _permits: permits, _peer: peer })
    }

    /// Returns the total, for memory that is charged to no peer.
    pub fn get_total(&self) -> ByteBudget {
        self.total.clone()
    }

    fn get_peer_budget(&self, peer: PeerId) -> PeerEntry<ByteBudget> {
        self.peers.get_or_insert_with(peer, || ByteBudget::new(self.bytes_per_peer))
    }
}
