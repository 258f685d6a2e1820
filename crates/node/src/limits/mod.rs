//! Budgets of which each peer has a share, and the limits that depend on the load.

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
    per_peer_mutex::PerPeerMutex,
    retry::Urgency,
};
