//! Typed requests between clients and validators.
//!
//! A [`Method`] pairs a stream kind with the formats and length limits of its request and reply.
//! [`call`] and the node's server both take them from [`methods`]. [`gather`] asks many peers
//! until enough have answered.

mod call;
pub mod format;
pub mod gather;
pub mod methods;
mod progress;

pub use call::{CallError, Replies, call, call_short, find_refusal, start_call, to_refusal};
pub use gather::{Decision, Fanout};
pub use methods::{Method, ReplyOf, RequestOf};
pub use progress::observe_progress;
