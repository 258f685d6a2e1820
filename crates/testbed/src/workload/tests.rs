//! Package plans, import picks and generated content.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    Mappings, Network, Package, PackageError, Reason, ReportGuarantee, RootIdentifier, SigningKey,
    Slot, VerifiedBundle, VerifiedGuarantee,
    codec::Encode,
    development::{build_network, build_roster},
};
use coreguard_refine::{BuiltinRefiner, compute_report};

use super::{
    content::{Alteration, Content, clip_input_len},
    imports::{Catalog, Import, ImportRequest, UnreadShare},
    plan::{plan_packages, plan_reads},
};
use crate::scenario::{
    Defect, ImportPick, ImportRef, Load, ProgramKind, Scenario,
    tests::parse_with_header as parse_scenario,
};

fn create_network() -> Network {
    let addresses = (1..=6).map(|port| ([127, 0, 0, 1], port).into());
    let roster = build_roster(addresses, vec![Vec::new(); 2], Vec::new());
    build_network(create_scenario().get_parameters(0), roster, 1).unwrap()
}

fn create_scenario() -> Scenario {
    parse_scenario("").unwrap()
}

fn create_content(id: u32, input_len: usize, export_count: usize) -> Content {
    Content {
        id,
        seed: [7; 32],
        program: ProgramKind::Native,
        round_count: 1,
        refine_us: 1_500,
        input_len,
        imports: Vec::new(),
        parent: None,
        export_count,
    }
}

/// Returns an unsigned guarantee, which is all that the catalog reads.
fn create_source(id: u32, anchor_slot: Slot, export_count: usize) -> VerifiedGuarantee {
    let (network, key) = (create_network(), SigningKey::new([1; 32]));
    let work = create_content(id, 100, export_count).build_work();
    let signed = work.sign(&network, 0, anchor_slot, &key);
    let encoded = [signed.encoded.clone(), signed.extrinsics[0].clone()].concat().into();
    let package = Package::decode(&signed.encoded).unwrap();
    let bundle = VerifiedBundle::verify(package, Mappings::new(), encoded).unwrap();
    let report =
        compute_report(&BuiltinRefiner, network.parameters().code(), &bundle).unwrap().report;
    let guarantee = ReportGuarantee { report, slot: anchor_slot, signatures: Default::default() };
    VerifiedGuarantee::decode_trusted(&guarantee.encode()).unwrap()
}

/// Returns a catalog with one available package of 20 exports in each of slots 0 to 11.
fn create_catalog() -> Catalog {
    let share = UnreadShare { residue: 0, modulus: 1 };
    let mut catalog = Catalog::new(1, share, &mut create_scenario().derive_rng("ranking"));
    (0..12).for_each(|slot| catalog.insert(0, &create_source(slot, slot, 20), true));
    catalog
}

fn pick_imports(catalog: &mut Catalog, load: &Load, counts: [usize; 2], seed: u32) -> Vec<Import> {
    let [segment_count, source_count] = counts;
    let (preferred_anchor, oldest_anchor) = (11, 1);
    let request = ImportRequest {
        load,
        rollups: &[0],
        segment_count,
        source_count,
        preferred_anchor,
        oldest_anchor,
    };
    catalog.pick_imports(&request, &mut create_scenario().derive_rng(seed))
}

fn count_by_anchor(imports: &[Import]) -> BTreeSet<(Slot, usize)> {
    imports.iter().map(|import| (import.source.anchor_slot(), import.indices.len())).collect()
}

#[test]
fn plan_follows_rates_phases_and_probabilities() {
    let scenario = parse_scenario(
        r#"
        [[rollups]]
        name = "a"
        count = 1
        per_slot = 0.25
        offset_ms = { uniform = [0, 900] }
        [[rollups.phases]]
        slots = [800, 1000]
        per_slot = 3
        invalid = { oversize = 0.5 }
        [[reads]]
        slots = [10, 20]
        per_slot = 2
        what = "bundle"
        written = [1, 5]
        "#,
    )
    .unwrap();
    let rollups = scenario.list_rollups();
    let plan = plan_packages(&scenario, &rollups);
    assert_eq!(plan, plan_packages(&scenario, &rollups));
    let (early, late) = plan.split_at(plan.partition_point(|package| package.due_slot < 800.0));
    assert!((160..240).contains(&early.len()));
    assert!(early.iter().all(|package| package.is_first && package.defect.is_none()));
    assert_eq!(late.len(), 600);
    assert!(late.iter().enumerate().all(|(index, package)| package.is_first == (index % 3 == 0)));
    let invalid = late.iter().filter(|package| package.defect == Some(Defect::Oversize));
    assert!((250..350).contains(&invalid.count()));

    let reads = plan_reads(&scenario, &rollups);
    assert_eq!(reads.len(), 20);
    assert!(reads.iter().all(|read| (1.0..5.0).contains(&read.written_slot)));
}

#[test]
fn imports_spread_to_the_nearest_ages_and_then_shrink() {
    let (mut catalog, load) = (create_catalog(), Load::default());
    let imports = pick_imports(&mut catalog, &load, [8, 1], 0);
    assert_eq!(count_by_anchor(&imports), [(11, 8)].into());
    assert_eq!(imports[0].indices[7] - imports[0].indices[0], 7);
    let imports = pick_imports(&mut catalog, &load, [9, 3], 0);
    assert_eq!(count_by_anchor(&imports), [(11, 3), (10, 3), (9, 3)].into());
    let imports = pick_imports(&mut catalog, &load, [30, 1], 0);
    assert_eq!(count_by_anchor(&imports), [(11, 15), (10, 15)].into());
    let imports = pick_imports(&mut catalog, &load, [1_000, 1], 0);
    assert_eq!(count_by_anchor(&imports), (1..12).map(|slot| (slot, 20)).collect());
}

#[test]
fn only_imports_by_package_hash_use_a_package_without_a_receipt() {
    let mut catalog = create_catalog();
    let unavailable = create_source(99, 11, 1);
    catalog.insert(0, &unavailable, false);
    assert_eq!(pick_imports(&mut catalog, &Load::default(), [1_000, 1], 0).len(), 11);
    let load = Load { import_ref: ImportRef::Package, ..Load::default() };
    let imports = pick_imports(&mut catalog, &load, [1_000, 1], 0);
    assert!(imports.iter().any(|import| import.root == unavailable.package_hash().into()));
    let by_hash =
        imports.iter().filter(|import| matches!(import.root, RootIdentifier::Indirect(_)));
    assert_eq!((imports.len(), by_hash.count()), (12, jam_types::max_dependencies()));
}

#[test]
fn unread_picks_never_repeat_a_segment() {
    let mut catalog = create_catalog();
    let mut seen = BTreeSet::new();
    for (seed, import_pick) in
        (0..).zip([ImportPick::Uniform].into_iter().chain([ImportPick::Unread; 20]))
    {
        for import in
            pick_imports(&mut catalog, &Load { import_pick, ..Load::default() }, [15, 2], seed)
        {
            let anchor_slot = import.source.anchor_slot();
            assert!(import.indices.iter().all(|&index| seen.insert((anchor_slot, index))));
        }
    }
    assert_eq!(seen.len(), 11 * 20);
}

#[test]
fn zipf_importers_share_one_ranking() {
    let mut catalog = create_catalog();
    let load = Load { import_pick: ImportPick::Zipf, import_zipf: 2.0, ..Load::default() };
    let mut counts = [0; 20];
    for seed in 0..500 {
        counts[usize::from(pick_imports(&mut catalog, &load, [1, 1], seed)[0].indices[0])] += 1;
    }
    // With exponent 2, the first of 20 ranks has probability 0.63.
    assert!((280..350).contains(counts.iter().max().unwrap()), "{counts:?}");
}

#[test]
fn clipped_input_is_exactly_at_the_limit() {
    let (network, key) = (create_network(), SigningKey::new([1; 32]));
    let mut content = create_content(0, clip_input_len(ProgramKind::Native, usize::MAX, 3), 0);
    let source = create_source(1, 0, 3);
    content.imports.push(Import {
        root: source.segments_root().into(),
        source,
        indices: vec![0, 1, 2],
    });
    let mut package = content.build_work().sign(&network, 0, 0, &key);
    Alteration::ExceedInputLimit.apply(&content, &mut package, &key);
    let error = Package::decode(&package.encoded).unwrap_err();
    assert!(matches!(error, PackageError::Limit { limit, actual, .. } if actual == limit + 1));
}

#[test]
fn corrupt_extrinsic_fails_its_hash() {
    let (content, key) =
        (create_content(0, clip_input_len(ProgramKind::Native, 0, 0), 0), SigningKey::new([1; 32]));
    let mut signed = content.build_work().sign(&create_network(), 0, 0, &key);
    Alteration::CorruptExtrinsic.apply(&content, &mut signed, &key);
    let encoded = [signed.encoded.clone(), signed.extrinsics[0].clone()].concat().into();
    let result =
        VerifiedBundle::verify(Package::decode(&signed.encoded).unwrap(), Mappings::new(), encoded);
    assert_eq!(result.unwrap_err().reason, Reason::BadExtrinsic);
}

#[test]
fn payload_carries_the_refine_time() {
    let payload = create_content(9, 100, 0).get_payload();
    assert_eq!(Content::parse_refine_time(&payload), Some(Duration::from_micros(1_500)));
}

#[test]
fn periodic_packages_keep_their_interval_from_a_phase_per_rollup() {
    let scenario = parse_scenario("[[rollups]]\nname = 'a'\ncount = 2\ninterval_ms = 400").unwrap();
    let plan = plan_packages(&scenario, &scenario.list_rollups());
    let rollups = Vec::from_iter(plan.chunk_by(|left, right| left.rollup == right.rollup));
    assert_eq!(Vec::from_iter(rollups.iter().map(|packages| packages.len())), [2_500; 2]);
    assert_ne!(rollups[0][0].due_slot, rollups[1][0].due_slot);
    for pair in rollups.iter().flat_map(|packages| packages.windows(2)) {
        assert!((pair[1].due_slot - pair[0].due_slot - 0.4).abs() < 1e-9, "{pair:?}");
        assert_eq!(pair[1].slot, pair[1].due_slot as u32);
    }
}
