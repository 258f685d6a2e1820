//! The ticket lottery between real nodes, on a simulated network, clock and disk.

mod cluster;
mod delivery;
mod local_faults;
mod overload;
mod refusals;
