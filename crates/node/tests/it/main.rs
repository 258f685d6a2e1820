//! Integration tests of whole nodes.

mod config;
mod tickets;
