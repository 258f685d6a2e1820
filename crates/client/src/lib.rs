//! The library for builders and readers of a coreguard network.

mod client;
mod error;
mod status;
mod submit;
mod work;

pub use client::{Client, ClientConfig};
pub use error::{Error, RequestError};
pub use status::{NetworkStatus, ValidatorStatus};
pub use submit::{
    AttemptError, EventHandler, EventKind, Lateness, SubmitError, SubmitEvent, SubmitOptions,
};
pub use work::{PackageBuilder, SignedPackage, Work};
