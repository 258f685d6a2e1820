//! The rules of a coreguard network, without I/O.
//!
//! - [`Network`], [`Parameters`] and [`Schedule`] say who validates and when; [`ChainView`] is how
//!   the rest of the system reads that.
//! - Each verification step returns its own type: [`Package`], [`VerifiedBundle`],
//!   [`VerifiedGuarantee`] and [`VerifiedReceipt`].
//! - [`messages`] has the wire format. Untrusted bytes are parsed by [`codec`] only.

mod address;
mod assignment;
mod batch;
mod budget;
mod bundle;
mod certificate;
mod chain;
pub mod codec;
mod crypto;
pub mod development;
mod distribution;
mod guarantee;
pub mod hex;
#[doc(hidden)]
pub mod memo;
pub mod messages;
mod network;
mod package;
mod parameters;
mod quota;
mod receipt;
mod record;
mod refusal;
mod schedule;
mod segment;
mod tenure;

pub use address::{AddressAnnouncement, HostPort, MAX_ANNOUNCEMENT_LEN};
pub use assignment::{Group, shuffle};
pub use budget::{
    BYTES_PER_SLOT_RANGE, CORE_BUILDER_CAPACITY, CoreBudget, Cost, DEFAULT_PACKAGES_PER_SLOT,
    PACKAGES_PER_SLOT_RANGE, RESERVATION_COST, RESERVED_EARLIER_SLOTS, Reservations, SLOT_COST,
    get_group_quota,
};
pub use bundle::{BundlePrefix, ImportBuffer, ImportRegion, Mappings, VerifiedBundle};
pub use certificate::{Assurance, Certificate, CertificateError};
pub use chain::{ChainView, Epoch};
pub use crypto::{Seed, SignedMessage, SigningKey, is_weak_key, verify_signatures};
pub use distribution::{DISTRIBUTION_SLOTS, SCATTER_SLOTS};
pub use guarantee::{
    GuaranteeError, VerifiedGuarantee, get_commitment, get_guarantee_message, is_within_limits,
};
pub use jam_std_common::{
    EpochIndex, ErasureRoot, PeerDetails, PeerId, ReportGuarantee, ValSignature, WorkReport,
    ed25519::{Public, Signature},
};
pub use jam_types::{
    AuthorizerHash, CodeHash, CoreIndex, Hash, ImportSpec, RootIdentifier, SEGMENT_LEN,
    SegmentTreeRoot, Slot, ValIndex, WorkPackage, WorkPackageHash, WorkReportHash,
};
pub use network::{Network, NetworkError, NetworkId, NetworkSpec};
pub use package::{MAX_PACKAGE_LEN, Package, PackageError};
pub use parameters::{MAX_CLOCK_SKEW, Parameters};
pub use quota::{BLOCK_MS_RANGE, DEFAULT_BLOCK_MS, Quota};
pub use receipt::{PartialReceipt, Receipt, ReceiptError, VerifiedReceipt};
pub use record::{RecordList, Roster, RosterError, ScheduleRecord, SignedRecord, Validator};
pub use refusal::{Reason, Refusal};
pub use schedule::{ChainSuffix, Schedule, ScheduleError, extend_chain_hash};
pub use segment::{ProvenSegment, SegmentId, UnverifiedSegment};
pub use tenure::{Tenure, list_tenures, list_tenures_since};
