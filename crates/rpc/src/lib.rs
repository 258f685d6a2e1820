//! A validator's HTTP port: JSON-RPC, Prometheus metrics, health checks and the dashboard.
//!
//! | Module | Duty |
//! |---|---|
//! | `server` | Accepts connections, on an executor of its own |
//! | `routes`, `origin`, `limits` | Route each request, and refuse other origins and overload |
//! | `jip2`, `methods`, `follow` | JIP-2's methods, and the `coreguard_*` methods |
//! | `backend`, `submissions` | What the methods share: the node, a client and running submissions |
//! | `monitor` | Turns the node's events and state into metrics and the dashboard's data |
//! | `http` | A plain HTTP server, which only the gateway and the authority use |
//!
//! `docs/rpc.md` and `docs/monitoring.md` are the reference.
//!
//! A connection is closed after 30 s idle, or as a WebSocket after 180 s without a message or a
//! pong. It is also closed if it does not take a response within 120 s, or takes less than 1 MiB of
//! one in 15 s while other reads are refused for lack of memory. While other bodies are refused, a
//! request's body must grow by a tenth, and by 64 KiB, every 15 s.

mod backend;
mod error;
mod follow;
pub mod http;
mod jip2;
mod limits;
mod long_paths;
mod methods;
mod monitor;
mod origin;
mod routes;
mod server;
mod submissions;
mod views;

pub use limits::wait_for_eviction;
pub use server::{Server, StartError};
