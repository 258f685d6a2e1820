//! Building packages.

use coreguard_client::PackageBuilder;
use coreguard_protocol::{Package, SegmentTreeRoot, WorkPackageHash};

use crate::cluster::{Genesis, generate_file, get_builder_key, get_parameters};

#[tokio::test]
async fn published_file_is_split_into_extrinsics_and_signs_deterministically() {
    let (network, key) = (Genesis::new(get_parameters(6)).network, get_builder_key());
    for (len, extrinsic_count, export_count) in
        [(0, 0, 0), (1, 1, 1), (20_000, 2, 5), (12_607_488, 16, 3_072)]
    {
        let file = generate_file(len);
        let work = PackageBuilder::publish(file.clone()).build().unwrap();
        let signed = work.sign(&network, 1, 7, &key);
        assert_eq!(signed.extrinsics.len(), extrinsic_count);
        assert!(signed.extrinsics.concat() == file);
        let package = Package::decode(&signed.encoded).unwrap();
        assert_eq!((package.export_count(), package.anchor_slot()), (export_count, 7));
        assert_eq!(package.hash(), work.sign(&network, 1, 7, &key).hash());
        assert_ne!(package.hash(), work.sign(&network, 0, 7, &key).hash());
    }
}

#[tokio::test]
async fn replaced_export_count_is_signed_and_limited() {
    let (network, key) = (Genesis::new(get_parameters(6)).network, get_builder_key());
    let builder = PackageBuilder::compute(0).extrinsic(generate_file(100));
    let work = builder.clone().build().unwrap();
    let [actual, expected] = [work.clone().with_export_count(7), builder.export_count(7).build()]
        .map(|work| work.unwrap().sign(&network, 0, 0, &key).hash());
    assert_eq!(actual, expected);
    assert!(work.with_export_count(3_073).is_err());
}

#[test]
fn each_limit_names_its_quantity() {
    let root = SegmentTreeRoot::from([1; 32]);
    let add_imports = |builder, count| {
        (0..count).fold(builder, |builder: PackageBuilder, _| builder.import(root, 0))
    };
    let empty = || PackageBuilder::compute(0);
    let twelve_megabytes = || PackageBuilder::publish(vec![0; 12_000_000].into());
    assert!(add_imports(twelve_megabytes(), 399).build().is_ok());
    for (builder, expected) in [
        (
            add_imports(twelve_megabytes(), 400),
            "counting 4,488 per import, but the limit is 13791360",
        ),
        (add_imports(empty(), 3_073), "3073 imports, but the limit is 3072"),
        (empty().import(root, 40_000), "40000 as an import's segment index, but the limit is 3071"),
        (empty().export_count(65_536), "65536 exports, but the limit is 3072"),
        (empty().payload(&vec![0; 1 << 20]), "encoded bytes"),
        (empty().refine_gas_limit(u64::MAX), "refine gas"),
        ((0..129).fold(empty(), |builder, _| builder.extrinsic("x".into())), "129 extrinsics"),
        (
            (0..9).fold(empty(), |builder, byte| builder.prerequisite(WorkPackageHash([byte; 32]))),
            "9 prerequisites",
        ),
    ] {
        let message = builder.build().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
