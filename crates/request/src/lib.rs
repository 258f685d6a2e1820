//! Typed requests between clients and validators.
//!
//! A [`Method`] pairs a stream kind with the formats and length limits of its request and reply.
//! [`call`] and the node's server both take them from [`methods`]. A [`Fanout`] asks many peers
//! until enough have answered.

mod call;
mod fanout;
pub mod format;
pub mod methods;
mod progress;
pub mod seals;

pub use call::{CallError, Replies, call, find_refusal, start_call, to_refusal};
pub use fanout::Fanout;
pub use methods::{Method, ReplyOf, RequestOf};
pub use progress::observe_progress;
