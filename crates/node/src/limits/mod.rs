//! Budgets of which each peer has a share, and the detection of overload.

mod load;
mod memory;
mod per_peer;
mod turns;

pub use self::{
    load::LoadMonitor,
    memory::{MemoryBudget, MemoryPermit},
    turns::PeerTurns,
};
