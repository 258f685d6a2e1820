//! Budgets of which each peer has a share, and the detection of overload.

mod cpu;
mod load;
mod memory;
mod per_peer;
mod turns;

pub use self::{
    cpu::{CpuClaim, CpuQueue},
    load::LoadMonitor,
    memory::{MemoryBudget, MemoryPermit},
    turns::PeerTurns,
};
