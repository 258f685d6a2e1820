//! Integration tests of whole nodes.

mod tickets;
