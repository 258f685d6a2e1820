//! Integration tests of the ticket lottery.

mod delivery;
mod fixture;
mod pool;
mod retries;
mod ring;
mod rules;
