//! From a verified bundle to its work report.
//!
//! [`compute_report`] is a pure function of the bundle, which is why independent guarantors, and
//! later auditors, reach the same report hash.

mod authorizer;
mod control;
mod development;
mod programs;
mod pvm;
mod refiner;
mod report;
mod transposition;

pub use authorizer::BuilderAuthorizer;
pub use control::RefineControl;
pub use development::build_development_network;
pub use programs::{BuiltinRefiner, Program};
pub use pvm::{
    Diagnosis, Fault, ProgramLog, Pvm, PvmConfig, PvmMode, PvmRun, get_pvm_code_hash, is_pvm_item,
    set_worker_command,
};
pub use refiner::{ItemInput, ItemOutput, RefineFailure, Refiner, WorkError, can_refine};
pub use report::{
    ComputedReport, RefinedBundle, ReportError, compute_report, is_report_of, refine_bundle,
};
pub use transposition::{Transposition, get_quota_len, has_overlapping_shards};
