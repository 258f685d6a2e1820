//! The library for builders and readers of a coreguard network.
//!
//! A [`Client`] submits packages with failover and reads them back. It trusts no validator: each
//! guarantee, certificate, bundle and segment is verified before it is returned.
//! A [`ChainSubmitter`] pipelines the blocks of a rollup, and [`Client::submit_file`] publishes a
//! file of any size. An [`ArchiveWriter`] keeps packages beyond their retention.
//! `examples/rollup` is a complete rollup, and [`authority`] keeps a network's schedule signed.
//!
//! With `coreguard devnet --dir devnet` running:
//!
//! ```no_run
//! use std::fs;
//!
//! use coreguard_client::{Client, PackageBuilder, Source, SubmitOptions};
//! use coreguard_protocol::{Network, Seed};
//!
//! #[tokio::main]
//! async fn main() -> anyhow::Result<()> {
//!     let client = Client::connect(Network::from_json(&fs::read_to_string("devnet/network.json")?)?)?;
//!     let key = fs::read_to_string("devnet/builder.key")?.parse::<Seed>()?.derive_signing_key();
//!
//!     let work = PackageBuilder::publish("block 1".into()).build()?;
//!     let receipt = client.submit_work(&work, &key, 0, &[], SubmitOptions::default()).await?;
//!     fs::write("block-1.receipt", receipt.to_receipt().to_bytes())?;
//!
//!     assert_eq!(client.fetch_file(receipt.guarantee(), Source::Shards).await?, "block 1");
//!     Ok(())
//! }
//! ```

mod absence;
mod addresses;
mod admission;
mod archive;
mod audit;
pub mod authority;
mod builders;
mod certification;
mod client;
mod decisions;
mod discovery;
mod error;
mod file_lock;
mod file_lookup;
pub mod files;
mod follow;
mod holders;
mod layout;
mod ledger;
mod listing;
mod local_report;
mod local_run;
mod multipart;
mod network_time;
mod parent_cache;
mod program_input;
mod read;
mod read_retries;
mod receipts;
mod sampling;
mod sampling_scope;
mod segments;
mod status;
mod submit;
mod temporary_file;
mod work;

pub use admission::AdmissionStatus;
pub use archive::{ArchiveError, ArchiveProgress, ArchiveSelection, ArchiveStore, ArchiveWriter};
pub use audit::Audit;
pub use builders::Description;
pub use client::{Client, ClientConfig, LOOPBACK_MBIT};
pub use coreguard_recovery::Source;
pub use coreguard_request::CallError as RequestError;
pub use error::Error;
pub use follow::{Cursor, Follower, PackageFilter};
pub use ledger::{FinalPackage, LedgerCursor, LedgerFollower, ProvenSlots, Verdict};
pub use listing::ListedPage;
pub use local_run::LocalRun;
pub use multipart::{FileError, FileJournal, FileOptions, FilePart, FileProgress, FileReceipt};
pub use program_input::{is_program_input, may_have_program_input};
pub use read::{compute_file_root, is_published_file};
pub use receipts::RosterState;
pub use sampling_scope::SamplingScope;
pub use status::{NetworkStatus, ReplacedValidator, RollupStatus, ValidatorStatus};
pub use submit::{
    AttemptError, Cause, ChainError, ChainJournal, ChainOptions, ChainSubmitter, ClockOffset,
    EventHandler, EventKind, Evidence, Journal, JournalEntry, JournalError, Lateness, PendingBlock,
    ReportCheck, ReportMismatch, SubmitError, SubmitEvent, SubmitOptions,
};
pub use work::{PackageBuilder, SignedPackage, Work};
