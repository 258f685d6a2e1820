//! The ticket lottery, without networking. `docs/tickets.md` describes the protocol.
//!
//! A [`Lottery`] runs in one epoch and collects the tickets of the next. A [`Sender`] hands a ticket
//! to a proxy, whose [`Forwarder`] spaces it out to every current validator. Each validator checks
//! it with a [`RingVerifier`], stores it in its [`TicketPool`] and signs an acknowledgement, which
//! the sender collects from the proxy.
//!
//! [`Sender`], [`Forwarder`] and [`Penalties`] are state machines: they take the time as an
//! input and perform no I/O.

mod forwarder;
mod kzg;
mod lottery;
mod pedersen;
mod penalties;
mod pool;
mod ring;
mod sender;
mod timing;

pub use forwarder::{Forward, Forwarder};
pub use lottery::{Lottery, PROXY_COUNT};
pub use penalties::Penalties;
pub use pool::{Assignment, Entry, Recovered, TicketPool};
pub use ring::{RingProver, RingVerifier, VerifiedTicket};
pub use sender::{Request, Sender};
pub use timing::Timing;
