//! Fetches guarantees, segments, bundles and shards from validators, and verifies them.
//!
//! One [`Recovery`] serves a guarantor's imports, a validator's repair and a client's reads. It
//! tries the cheapest source first: the local cache, then the exporting package's guarantors, then
//! the assurers' shards. A slower source starts on a soft timeout, and late replies still count.
//! `docs/architecture.md` describes the policy.

mod addresses;
mod bundle;
mod certificate;
mod conflicts;
mod deadline;
mod disputes;
mod error;
mod expired_roots;
mod exporters;
mod gather;
mod guarantees;
mod holder_query;
mod listed;
mod lookup;
mod package;
mod peers;
mod record_finality;
mod record_pages;
mod record_search;
mod recovery;
mod request_queue;
mod resolver;
mod responses;
mod sample;
mod sample_poll;
mod schedule;
mod search;
mod segments;
mod sources;
mod types;

pub use addresses::AddressBook;
pub use coreguard_protocol::{ProvenSegment, SegmentId};
pub use error::Error;
pub use record_finality::VerifiedHead;
pub use recovery::Recovery;
pub use request_queue::RequestPermit;
pub use resolver::{DNS_TIMEOUT, Resolver, create_system_resolver};
pub use schedule::{RecordSearchLock, ScheduleFetcher};
pub use segments::{SegmentSelection, SegmentSink};
pub use sources::race_with_fallback;
pub use types::{FetchOptions, LocalSource, RecoveryConfig, RefinedPackage, Source, Stats};
