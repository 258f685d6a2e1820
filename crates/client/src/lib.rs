//! The library for builders and readers of a coreguard network.

pub mod authority;
mod client;
mod error;
pub mod files;
mod listing;
mod read;
mod status;
mod submit;
mod work;

pub use client::{Client, ClientConfig};
pub use coreguard_recovery::Source;
pub use error::{Error, RequestError};
pub use read::is_published_file;
pub use status::{NetworkStatus, ValidatorStatus};
pub use submit::{
    AttemptError, EventHandler, EventKind, Lateness, SubmitError, SubmitEvent, SubmitOptions,
};
pub use work::{PackageBuilder, SignedPackage, Work};
