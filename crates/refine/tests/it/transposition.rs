//! `publish-transposed`, against the plain `publish` and the shards that it promises.

use coreguard_coding::restore_overlap;
use coreguard_refine::{Transposition, has_overlapping_shards};

use super::*;

const CODES: [(usize, usize); 4] = [(6, 3), (24, 9), (342, 114), (1023, 342)];
const FILE_LEN: usize = 400 * SEGMENT_LEN + 77;

fn create_file(len: usize) -> Vec<u8> {
    Program::derive_exports(b"file", len.div_ceil(SEGMENT_LEN) as u16)[..len].to_vec()
}

fn build_file_bundle(
    program: Program,
    payload: &[u8],
    data: &[u8],
    file_len: usize,
    alter: impl FnOnce(&mut WorkItem),
) -> VerifiedBundle {
    let (package, _) = build_bundle(program, data, 0, |item| {
        (item.payload, item.import_segments) = (payload.to_vec().into(), Default::default());
        item.export_count = file_len.div_ceil(SEGMENT_LEN) as u16;
        item.refine_gas_limit = jam_types::max_refine_gas();
        alter(item);
    });
    let bundle = [&Package::new(package.clone()).unwrap().encoded()[..], data].concat();
    verify((package, bundle)).unwrap()
}

/// Returns the payload and the extrinsic of `file`, which it passes in parts of uneven lengths.
fn transpose(code: Code, file: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let payload = [0; Transposition::PAYLOAD_LEN];
    let placeholder = build_file_bundle(Program::PublishTransposed, &payload, &[], 0, |_| ());
    let package_len = placeholder.package().encoded().len();
    let layout = Transposition::new(code, file.len(), package_len).unwrap();
    let parts = Vec::from_iter(file.chunks(100_003).flat_map(|part| [part, &[]]));
    (layout.to_payload(), layout.transpose_file(&parts, package_len))
}

fn count_overlapping_shards(code: Code, computed: &ComputedReport) -> usize {
    let has_overlap = |&index: &u16| {
        let shard = computed.shards.get_shard(index).unwrap();
        let (bundle_shard, full_len) = (&shard.bundle_shard, shard.segment_shards.len());
        let remainder =
            shard.segment_shards.slice(code.measure_overlap(bundle_shard, &shard.segment_shards)..);
        assert!(restore_overlap(bundle_shard, remainder.clone(), full_len) == shard.segment_shards);
        remainder.len() < full_len
    };
    (0..code.shard_count() as u16).filter(has_overlap).count()
}

#[test]
fn exports_and_output_equal_those_of_publish_and_every_shard_overlaps() {
    for (shard_count, threshold) in CODES {
        for file_len in [FILE_LEN, 384 * SEGMENT_LEN, 384 * SEGMENT_LEN + 1] {
            let (code, file) = (Code::new(shard_count, threshold).unwrap(), create_file(file_len));
            let (payload, data) = transpose(code, &file);
            let [plain, transposed] = [
                build_file_bundle(Program::Publish, &[], &file, file_len, |_| ()),
                build_file_bundle(Program::PublishTransposed, &payload, &data, file_len, |_| ()),
            ];
            assert!(has_overlapping_shards(transposed.package(), code));
            assert!(!has_overlapping_shards(plain.package(), code));
            let [plain, transposed] = [plain, transposed]
                .map(|bundle| compute_report(&BuiltinRefiner, code, &bundle).unwrap());
            assert!(transposed.exports.data() == plain.exports.data());
            assert_eq!(transposed.report.results[0].result, plain.report.results[0].result);
            assert_eq!(count_overlapping_shards(code, &transposed), shard_count);
            assert_eq!(count_overlapping_shards(code, &plain), 0);
        }
    }
}

#[test]
fn bytes_in_the_padding_become_part_of_the_file() {
    let (code, file) = (Code::new(6, 3).unwrap(), [create_file(FILE_LEN), vec![0, 0, 9]].concat());
    let (mut payload, data) = transpose(code, &file);
    payload[..4].copy_from_slice(&(FILE_LEN as u32).to_le_bytes());
    let bundle = build_file_bundle(Program::PublishTransposed, &payload, &data, FILE_LEN, |_| ());
    let computed = compute_report(&BuiltinRefiner, code, &bundle).unwrap();
    let output = computed.report.results[0].result.as_ref().unwrap();
    assert_eq!(output[..], (file.len() as u32).to_le_bytes());
    assert_eq!(count_overlapping_shards(code, &computed), 6);
}

/// A quota counts such a package once, so the prediction must never be too generous.
#[test]
fn an_overlap_is_predicted_only_if_the_shards_have_it() {
    let (code, file) = (Code::new(24, 9).unwrap(), create_file(FILE_LEN));
    let (payload, data) = transpose(code, &file);
    let check = |payload: &[u8], data: &[u8], alter: fn(&mut WorkItem)| {
        let bundle = build_file_bundle(Program::PublishTransposed, payload, data, FILE_LEN, alter);
        let computed = compute_report(&BuiltinRefiner, code, &bundle).unwrap();
        let is_predicted = has_overlapping_shards(bundle.package(), code);
        assert!(!is_predicted || count_overlapping_shards(code, &computed) == 24);
        (is_predicted, computed.report.results[0].result.clone().err())
    };
    assert_eq!(check(&payload, &data, |_| ()), (true, None));
    let out_of_gas = check(&payload, &data, |item| item.refine_gas_limit = 1000);
    assert_eq!(out_of_gas, (false, Some(WorkError::OutOfGas)));
    let panic = (false, Some(WorkError::Panic));
    assert_eq!(check(&payload, &data, |item| item.export_count += 1), panic);
    assert_eq!(check(&payload[1..], &data, |_| ()), panic);
    assert_eq!(check(&payload, &data[100..], |_| ()), panic);
    assert_eq!(check(&payload, &[&[0; 18], &data[..]].concat(), |_| ()), (false, None));
    let (other_payload, other_data) = transpose(Code::new(6, 3).unwrap(), &file);
    assert_eq!(check(&other_payload, &other_data, |_| ()), (false, None));
    for field in 0..3 {
        let original = u32::from_le_bytes(payload.as_chunks().0[field]);
        for value in [0, 1, original - 1, original + 1, original - 2, u32::MAX] {
            let mut payload = payload.clone();
            payload.as_chunks_mut().0[field] = value.to_le_bytes();
            assert!(!check(&payload, &data, |_| ()).0 || field == 0);
        }
    }
}
