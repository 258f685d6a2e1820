//! JAMNP-S transport: QUIC with mutual Ed25519 TLS, message framing, the validator mesh and a
//! node-wide traffic scheduler.
//!
//! An [`Endpoint`] owns one socket and one task, which drives every connection's `quinn-proto`
//! state machine. Callers see only peers and [`Stream`]s; connections are dialed, probed and
//! replaced underneath.

mod ack_delay;
mod batch;
mod calls;
mod config;
mod congestion;
mod endpoint;
mod engine;
mod error;
mod interceptor;
mod mtu;
mod parity;
mod quic;
mod reordering;
mod resets;
mod scheduler;
#[cfg(feature = "simulation")]
pub mod simulation;
mod socket;
mod stream;
mod tls;

pub use calls::{CallOutcome, CallSet, IncomingCall};
pub use config::{EndpointConfig, NonValidatorLimits, Role, get_transfer_time};
pub use endpoint::{Endpoint, EndpointStats, Incoming, PeerState};
pub use engine::SHORT_QUEUE_BYTES;
pub use error::{CANCELLED, Error, Result};
#[cfg(feature = "fault-injection")]
pub use interceptor::{Interceptor, MessageContext};
pub use jam_std_common::{PeerAddr, PeerDetails, PeerId};
pub use quinn;
pub use scheduler::TrafficClass;
pub use socket::{bind_socket, bind_wildcard_socket};
pub use stream::{ReceiveHalf, SendHalf, Stream};
