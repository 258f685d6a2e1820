//! The packages that one client is submitting, so that a child outlasts a slow parent.

use std::collections::BTreeMap;

use coreguard_protocol::{Package, Public, WorkPackageHash, messages::GuaranteeKey};
use coreguard_refine::BuilderAuthorizer;
use parking_lot::Mutex;

use crate::SignedPackage;

/// The hash and builder of each package, in the order in which their submissions started.
#[derive(Default)]
pub(crate) struct RunningPackages(Mutex<BTreeMap<u64, (WorkPackageHash, Public)>>);

/// One package in [`RunningPackages`], until it is dropped.
pub(super) struct Registration<'a> {
    running: &'a RunningPackages,
    id: u64,
    builder: Public,
    dependencies: Vec<GuaranteeKey>,
}

impl RunningPackages {
    /// Returns `None` for a malformed package.
    pub(super) fn register(&self, package: &SignedPackage) -> Option<Registration<'_>> {
        let package = Package::decode(&package.encoded).ok()?;
        let builder = BuilderAuthorizer::parse(package.contents()).ok()?.builder;
        let mut packages = self.0.lock();
        let id = packages.last_key_value().map_or(0, |(id, _)| id + 1);
        packages.insert(id, (package.hash(), builder));
        Some(Registration { running: self, id, builder, dependencies: package.list_dependencies() })
    }
}

impl Registration<'_> {
    /// Returns whether a running package may be a dependency of this one. A segments root may be that
    /// of any earlier package of the builder. Later ones do not count, so that no two wait for each other.
    pub fn has_running_parent(&self) -> bool {
        let has_root =
            self.dependencies.iter().any(|key| matches!(key, GuaranteeKey::SegmentsRoot(_)));
        self.running.0.lock().iter().any(|(&id, &(hash, builder))| {
            has_root && id < self.id && builder == self.builder
                || self.dependencies.binary_search(&GuaranteeKey::Package(hash)).is_ok()
        })
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.running.0.lock().remove(&self.id);
    }
}
