//! A package has one bundle, and any bundle that verifies can be refined and coded.
#![no_main]

use bytes::Bytes;
use coreguard_client::PackageBuilder;
use coreguard_fuzz::{FIXTURE, define_target};
use coreguard_protocol::{ChainView, Package, SEGMENT_LEN, VerifiedBundle, is_within_limits};
use coreguard_refine::{BuilderAuthorizer, BuiltinRefiner, Program, compute_report};
use coreguard_simulation::get_builder_key;

const MAX_EXPORT_COUNT: usize = 70;
const MAX_GAS: u64 = 1_000_000;

fn check(data: &[u8]) -> Option<()> {
    let (package, genuine) = (Package::decode_from_bundle(data).ok()?, &FIXTURE.package.bundle);
    let verify = |package, bytes: Vec<u8>| {
        VerifiedBundle::verify(package, genuine.mappings().clone(), Bytes::from(bytes)).ok()
    };
    verify(package.clone(), data.to_vec())?;
    let is_authorized = BuilderAuthorizer::parse(package.contents())
        .and_then(|authorizer| authorizer.verify_token(package.contents()));
    if package.hash() == genuine.package().hash() || is_authorized.is_ok() {
        assert_eq!(data, genuine.encoded());
    }

    // A builder signs whatever it likes, so refine must accept the mutated package too.
    let mut contents = package.contents().clone();
    let is_cheap = contents.items.iter().all(|item| item.refine_gas_limit <= MAX_GAS);
    (is_cheap && package.export_count() <= MAX_EXPORT_COUNT).then_some(())?;
    BuilderAuthorizer::sign(&mut contents, 0, &get_builder_key());
    let signed = Package::new(contents).ok()?;
    let bytes = [signed.encoded(), &data[package.encoded().len()..]].concat();
    let bundle = verify(signed, bytes).expect("only the authorization changed");
    let computed = compute_report(&BuiltinRefiner, FIXTURE.schedule.parameters().code(), &bundle);
    assert!(is_within_limits(&computed.ok()?.report));
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    // A layout of two rows of one cell each: `file_len`, `row_count` and `row_len`.
    let payload = [SEGMENT_LEN, 2, SEGMENT_LEN / 2].map(|field| (field as u32).to_le_bytes());
    let rows = Bytes::from(vec![7; SEGMENT_LEN]);
    let builder = PackageBuilder::new(Program::PublishTransposed.code_hash());
    let builder = builder.payload(payload.as_flattened()).extrinsic(rows.clone()).export_count(1);
    let work = builder.refine_gas_limit(MAX_GAS).build().unwrap();
    let transposed = work.sign(FIXTURE.schedule.network(), 0, 0, &get_builder_key());
    vec![FIXTURE.package.bundle.encoded().to_vec(), [transposed.encoded, rows].concat()]
}

define_target!(check, build_seeds);
