//! Tells a node's own assurances from those of another key that holds its index in the same run.
//!
//! Around a replacement, a guarantor or relay forwards the assurances of both keys.

use std::collections::HashMap;

use coreguard_protocol::{
    Assurance, CoreIndex, Network, Public, WorkPackageHash, WorkReport, WorkReportHash,
};
use parking_lot::Mutex;

pub(super) struct SharedIndex {
    network: Network,
    key: Public,
    packages: Mutex<HashMap<WorkPackageHash, Subject>>,
}

/// What an assurance of one package signs, as far as it is known.
#[derive(Clone, Copy, Default)]
struct Subject {
    core: Option<CoreIndex>,
    report_hash: Option<WorkReportHash>,
}

impl SharedIndex {
    pub fn new(network: Network, key: Public) -> Self {
        Self { network, key, packages: Mutex::default() }
    }

    pub fn set_core(&self, package_hash: WorkPackageHash, core: CoreIndex) {
        self.packages.lock().entry(package_hash).or_default().core = Some(core);
    }

    pub fn set_report_hash(&self, package_hash: WorkPackageHash, report_hash: WorkReportHash) {
        self.packages.lock().entry(package_hash).or_default().report_hash = Some(report_hash);
    }

    pub fn set_report(&self, report: &WorkReport) {
        let entry = Subject { core: Some(report.core_index), report_hash: Some(report.hash()) };
        self.packages.lock().insert(report.package_spec.hash, entry);
    }

    /// A node obtains another key's assurance only of a package that it has signed or pushed, so
    /// that of an unknown package is its own.
    pub fn is_own(&self, assurance: &Assurance, package_hash: WorkPackageHash) -> bool {
        let entry = self.packages.lock().get(&package_hash).copied();
        let Some(Subject { core: Some(core), report_hash: Some(report_hash) }) = entry else {
            return true;
        };
        assurance.is_signed_by(&self.network, core, report_hash, self.key)
    }
}
