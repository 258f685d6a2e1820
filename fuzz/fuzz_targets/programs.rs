//! Any `.jam` file gives the same run in a worker with the recompiler as in the interpreter.
#![no_main]

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Mappings, Package, VerifiedBundle};
use coreguard_refine::{Pvm, PvmConfig, PvmMode, RefineControl};
use coreguard_simulation::get_builder_key;

const GAS_LIMIT: u64 = 2_000_000;
const PAYLOAD_LEN: usize = 8;

/// The input is a payload and then the file.
fn check(data: &[u8]) -> Option<()> {
    let (payload, file) = data.split_at_checked(PAYLOAD_LEN)?;
    let builder = PackageBuilder::pvm(Bytes::copy_from_slice(file)).payload(payload);
    let work = builder.refine_gas_limit(GAS_LIMIT).export_count(1).build().ok()?;
    let signed = work.sign(FIXTURE.schedule.network(), 0, 0, &get_builder_key());
    let encoded = Bytes::from([&signed.encoded, file].concat());
    let package = Package::decode(&signed.encoded).unwrap();
    let bundle = VerifiedBundle::verify(package, Mappings::new(), encoded).unwrap();
    let [recompiled, interpreted] = [PvmMode::Recompiler, PvmMode::InProcess].map(|mode| {
        let config = PvmConfig { mode, timeout: Duration::MAX, ..PvmConfig::default() };
        let output = Pvm::new(&bundle, &RefineControl::default(), config).refine_item(0).unwrap();
        (output.result, output.gas_used, output.exports)
    });
    assert_eq!(recompiled, interpreted);
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    let files: [&[u8]; _] = [
        include_bytes!("../../programs/blobs/compute.jam"),
        include_bytes!("../../programs/blobs/publish.jam"),
        include_bytes!("../../crates/refine/tests/pvm/blobs/stack-overflow-12288.jam"),
        include_bytes!("../../crates/refine/tests/pvm/blobs/stack-read-12288.jam"),
    ];
    files.map(|file| [&1_u64.to_le_bytes(), file].concat()).into()
}

define_target!(check, build_seeds);
