//! Integration tests of the ticket lottery.

mod delivery;
mod fixture;
mod pool;
mod ring;
mod rules;
