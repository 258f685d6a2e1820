//! Runs a package's PVM program on this machine, for its author.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use coreguard_coding::Exports;
use coreguard_protocol::{Mappings, NetworkId, ProvenSegment, SigningKey, VerifiedBundle};
use coreguard_refine::{BuiltinRefiner, Pvm, PvmConfig, PvmRun, RefineControl, Refiner};

use crate::{Client, Error, SignedPackage, Work, local_report::assemble_bundle};

/// What the program of a [`PackageBuilder::pvm`](crate::PackageBuilder::pvm) did on this machine.
#[derive(Debug)]
pub struct LocalRun {
    /// Its output or diagnosis, its gas, its export count and its log.
    pub run: PvmRun,
    /// Its segments, concatenated, unless it failed.
    pub exports: Vec<u8>,
    /// The time from the start of its worker to the end.
    pub elapsed: Duration,
}

impl Work {
    /// Runs the program with no network, as a package of core 0. Every import must name the root of
    /// `imports`. It blocks its thread.
    pub fn run_program(&self, imports: &Exports) -> Result<LocalRun, Error> {
        let package =
            (self.complete_package(NetworkId::default(), 0, 0, &SigningKey::new([0; 32])))
                .expect("PackageBuilder::build checked the limits");
        let indices = Vec::from_iter(package.contents().import_specs().map(|import| import.index));
        let imports = Vec::from_iter(ProvenSegment::select(imports, &indices));
        let bundle = assemble_bundle(package, &self.extrinsics, Mappings::new(), &imports)?;
        run_first_item(bundle, &RefineControl::default())
    }
}

impl Client {
    /// Fetches the imports of `package`, and runs the program of its first item.
    pub async fn run_program(&self, package: &SignedPackage) -> Result<LocalRun, Error> {
        let refiner: Arc<dyn Refiner> = Arc::new(BuiltinRefiner);
        self.use_bundle(package, &refiner, None, run_first_item).await
    }
}

fn run_first_item(bundle: VerifiedBundle, control: &RefineControl) -> Result<LocalRun, Error> {
    let start = Instant::now();
    let result = Pvm::new(&bundle, control, PvmConfig::default()).run_item(0);
    let (run, exports) = result.map_err(|failure| Error::Report(failure.into()))?;
    Ok(LocalRun { run, exports, elapsed: start.elapsed() })
}
