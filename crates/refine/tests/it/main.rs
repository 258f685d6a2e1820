//! Bundle verification and report computation, against `jam-std-common`'s own bundle encoder.
#![allow(clippy::unwrap_used)]

mod control;
mod transposition;

use coreguard_coding::{Code, Exports};
use coreguard_protocol::{
    BundlePrefix, ImportBuffer, ImportRegion, ImportSpec, Mappings, Package, PackageError,
    ProvenSegment, Reason, Refusal, SEGMENT_LEN, SigningKey, VerifiedBundle, WorkPackage,
};
use coreguard_refine::{
    BuilderAuthorizer, BuiltinRefiner, ComputedReport, Program, ReportError, WorkError,
    compute_report,
};
use jam_std_common::{ImportData, build_encoded_bundle, hash_raw, import_proofs};
use jam_types::{Authorizer, ExtrinsicSpec, RefineContext, WorkItem};

const EXPORTED_SEGMENTS: [[u8; SEGMENT_LEN]; 3] =
    [[1; SEGMENT_LEN], [2; SEGMENT_LEN], [3; SEGMENT_LEN]];

/// Returns a signed package that imports one of `EXPORTED_SEGMENTS`, and its bundle.
fn build_bundle(
    program: Program,
    extrinsic: &[u8],
    import_index: u16,
    alter: impl FnOnce(&mut WorkItem),
) -> (WorkPackage, Vec<u8>) {
    let segments = EXPORTED_SEGMENTS.map(|segment| jam_types::Segment::padded(&segment));
    let (proofs, root) = import_proofs(&segments);
    let mut item = WorkItem {
        service: 0,
        code_hash: program.code_hash(),
        refine_gas_limit: 1_000_000,
        accumulate_gas_limit: 0,
        export_count: 2,
        payload: 1_000u64.to_le_bytes().to_vec().into(),
        import_segments: vec![ImportSpec { root: root.into(), index: import_index }]
            .try_into()
            .unwrap(),
        extrinsics: vec![ExtrinsicSpec {
            hash: hash_raw(extrinsic).into(),
            len: extrinsic.len() as u32,
        }]
        .try_into()
        .unwrap(),
    };
    alter(&mut item);
    let mut package = WorkPackage {
        authorization: Default::default(),
        auth_code_host: 0,
        authorizer: Authorizer::any(),
        context: RefineContext { prerequisites: Default::default(), ..RefineContext::largest() },
        items: vec![item].try_into().unwrap(),
    };
    BuilderAuthorizer::sign(&mut package, 1, &SigningKey::new([7; 32]));
    let index = usize::from(import_index);
    let import = ImportData { segment: segments[index].to_vec(), proof: proofs[index].clone() };
    let (_, bundle) = build_encoded_bundle(&package, [extrinsic], &[vec![import]]);
    (package, bundle)
}

fn verify((package, bundle): (WorkPackage, Vec<u8>)) -> Result<VerifiedBundle, Refusal> {
    VerifiedBundle::verify(Package::new(package)?, Mappings::new(), bundle.into())
}

fn compute(bundle: (WorkPackage, Vec<u8>)) -> Result<ComputedReport, ReportError> {
    compute_report(&BuiltinRefiner, Code::new(6, 3).unwrap(), &verify(bundle).unwrap())
}

#[test]
fn every_altered_truncated_or_extended_bundle_is_refused() {
    let (package, bundle) = build_bundle(Program::Compute, b"extrinsic", 1, |_| ());
    let get_reason = |bytes: &[u8]| {
        verify((package.clone(), bytes.to_vec())).err().map(|refusal| refusal.reason)
    };
    assert_eq!(get_reason(&bundle), None);
    for index in 0..bundle.len() {
        let mut altered = bundle.clone();
        altered[index] ^= 1;
        assert!(get_reason(&altered).is_some(), "byte {index}");
        assert!(get_reason(&bundle[..index]).is_some(), "length {index}");
    }
    assert_eq!(get_reason(&[&bundle[..], &[0]].concat()), Some(Reason::Malformed));
}

#[test]
fn extrinsics_of_any_length_are_checked_however_they_arrive() {
    for (extrinsic_len, part_len) in
        [(9, 1), (1 << 20, 70_001), ((1 << 20) + 1, 70_001), (3 << 20, 4 << 20)]
    {
        let (package, bundle) = build_bundle(Program::Compute, &vec![7; extrinsic_len], 1, |_| ());
        let package = Package::new(package).unwrap();
        let receive_parts = |bundle: &[u8], is_delayed: fn(usize) -> bool, is_lost: bool| {
            let mut prefix = BundlePrefix::new(package.clone());
            for (index, part) in bundle.chunks(part_len).enumerate() {
                if !is_delayed(index) {
                    prefix.insert(index * part_len, part);
                }
            }
            if !is_lost {
                prefix.insert(0, bundle);
                assert_eq!(prefix.insert(0, &vec![1; bundle.len()]), []);
            }
            prefix.verify(Mappings::new()).map_err(|refusal| refusal.reason)
        };
        let receive = |bundle: &[u8]| {
            let result = receive_parts(bundle, |_| false, true);
            let reordered = receive_parts(bundle, |index| index % 3 != 2, false);
            assert_eq!(reordered.as_ref().err(), result.as_ref().err());
            assert!(reordered.iter().all(|verified| verified.encoded() == bundle));
            result
        };
        let with_gaps = receive_parts(&bundle, |index| index % 3 == 0, true);
        assert_eq!(with_gaps.unwrap_err(), Reason::Malformed);
        assert_eq!(receive(&bundle).unwrap().encoded(), &bundle);
        let last_index = package.imports_offset() - 1;
        assert_eq!(receive(&bundle[..last_index]).unwrap_err(), Reason::Malformed);
        for index in [package.encoded().len(), last_index] {
            let mut altered = bundle.clone();
            altered[index] ^= 1;
            assert_eq!(receive(&altered).unwrap_err(), Reason::BadExtrinsic);
        }
    }
}

#[test]
fn proven_imports_complete_any_valid_prefix_and_are_not_copied_for_the_first() {
    let repeat_import =
        |item: &mut WorkItem| item.import_segments.try_push(item.import_segments[0]).unwrap();
    let package =
        Package::new(build_bundle(Program::Compute, b"extrinsic", 1, repeat_import).0).unwrap();
    let receive = |extrinsic: &[u8]| {
        let mut prefix = BundlePrefix::new(package.clone());
        prefix.insert(package.encoded().len(), extrinsic);
        prefix
    };
    let exports = Exports::new(EXPORTED_SEGMENTS.concat().into()).unwrap();
    for is_first in [true, false] {
        let mut first = receive(b"extrinsic");
        let address = first.bytes().as_ptr();
        let mut imports =
            ImportBuffer::new(ImportRegion::split_from(&mut first), Mappings::new()).unwrap();
        ProvenSegment::select(&exports, &[0, 2]).for_each(|segment| imports.insert(&segment));
        assert_eq!(imports.join(receive(b"extrinsic")).unwrap_err(), Reason::Malformed);
        ProvenSegment::select(&exports, &[1]).for_each(|segment| imports.insert(&segment));
        assert_eq!(imports.join(receive(b"Extrinsic")).unwrap_err(), Reason::BadExtrinsic);
        assert_eq!(imports.join(receive(b"extrinsics")).unwrap_err(), Reason::Malformed);
        let bundle = imports.join(if is_first { first } else { receive(b"extrinsic") }).unwrap();
        assert_eq!(bundle.encoded().as_ptr() == address, is_first);
        VerifiedBundle::verify(package.clone(), Mappings::new(), bundle.encoded().clone()).unwrap();
    }
}

#[test]
fn surplus_mapping_is_refused() {
    let (package, bundle) = build_bundle(Program::Compute, b"extrinsic", 1, |_| ());
    let mappings = [([1; 32].into(), [2; 32].into())].into_iter().collect();
    let result = VerifiedBundle::verify(Package::new(package).unwrap(), mappings, bundle.into());
    assert_eq!(result.unwrap_err().reason, Reason::BadMappings);
}

#[test]
fn input_limit_counts_each_import_with_its_proof() {
    let build = |extrinsic_len| {
        Package::new(
            build_bundle(Program::Compute, b"", 0, |item| item.extrinsics[0].len = extrinsic_len).0,
        )
    };
    let max_extrinsic_len = 13_791_360 - 4_488 - 64 - 34 - 8;
    assert!(build(max_extrinsic_len).is_ok());
    assert!(matches!(
        build(max_extrinsic_len + 1),
        Err(PackageError::Limit { actual: 13_791_361, .. })
    ));
}

#[test]
fn compute_exports_depend_on_every_input() {
    let get_root = |extrinsic, import_index, round_count: u64| {
        let set_rounds =
            |item: &mut WorkItem| item.payload = round_count.to_le_bytes().to_vec().into();
        compute(build_bundle(Program::Compute, extrinsic, import_index, set_rounds))
            .unwrap()
            .exports
            .root()
    };
    let root = get_root(b"a", 0, 10);
    assert_eq!(root, get_root(b"a", 0, 10));
    for other in [get_root(b"b", 0, 10), get_root(b"a", 1, 10), get_root(b"a", 0, 11)] {
        assert_ne!(root, other);
    }
}

#[test]
fn publish_exports_its_padded_extrinsics() {
    let computed = compute(build_bundle(Program::Publish, &[9; 5_000], 0, |_| ())).unwrap();
    assert_eq!(
        computed.exports.data()[..],
        [vec![9; 5_000], vec![0; 2 * SEGMENT_LEN - 5_000]].concat()
    );
    assert_eq!(computed.report.core_index, 1);
}

#[test]
fn failed_item_is_reported_and_exports_zeros() {
    let cases = [
        (build_bundle(Program::Publish, b"one segment", 0, |_| ()), WorkError::BadExports),
        (
            build_bundle(Program::Compute, b"", 0, |item| item.refine_gas_limit = 999),
            WorkError::OutOfGas,
        ),
        (build_bundle(Program::Compute, b"", 0, |item| item.payload.clear()), WorkError::Panic),
    ];
    for (bundle, expected_error) in cases {
        let computed = compute(bundle).unwrap();
        assert_eq!(computed.report.results[0].result, Err(expected_error));
        assert_eq!(computed.exports.data()[..], [0; 2 * SEGMENT_LEN]);
    }
}

#[test]
fn missing_program_yields_no_report() {
    let bundle = build_bundle(Program::Compute, b"", 0, |item| item.code_hash = [0; 32].into());
    assert!(matches!(compute(bundle), Err(ReportError::Refine(_))));
}

#[test]
fn token_covers_the_whole_package() {
    let (mut package, _) = build_bundle(Program::Compute, b"", 0, |_| ());
    let authorizer = BuilderAuthorizer::parse(&package).unwrap();
    assert_eq!(authorizer.verify_token(&package), Ok(()));
    package.context.anchor_slot -= 1;
    assert_eq!(authorizer.verify_token(&package), Err(Reason::Unauthorized));
}
