//! Budgets of which each peer has a share, and the limits that depend on the load.

mod eviction;
mod load;
mod memory;
mod per_peer;
mod reply_delay;
mod retry;
mod turns;

pub use self::{
    eviction::{EvictablePermit, EvictingBudget, Transfer},
    load::LoadMonitor,
    memory::{MemoryBudget, MemoryPermit},
    retry::Urgency,
    turns::PeerTurns,
};
