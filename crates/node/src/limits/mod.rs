//! Budgets of which each peer has a share, and the limits that depend on the load.
//!
//! Memory is charged to each peer before its data is read, so a peer at its limit delays no other.
//! A client's key costs nothing, so all clients together have a bounded share of each budget, and a
//! full share evicts its slowest holder. Uploads have a quarter of `package_memory_mib`. Anyone can
//! repeat a package that an earlier group has guaranteed, so such packages have a separate eighth
//! and a separate admission rate.

mod eviction;
mod load;
mod memory;
mod per_peer;
mod per_peer_mutex;
mod reply_delay;
mod retry;

pub use self::{
    eviction::{EvictablePermit, EvictingBudget, Transfer},
    load::LoadMonitor,
    memory::{MemoryBudget, MemoryPermit},
    per_peer::{PeerEntry, PerPeer},
    per_peer_mutex::PerPeerMutex,
    retry::Urgency,
};
