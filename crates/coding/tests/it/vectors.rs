//! Byte-exact comparison with the published vectors in `JAM_VECTORS_DIR`.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use coreguard_coding::{Code, EncodedPackage, Exports, SEGMENT_LEN, Shard};
use serde_json::Value;
use sha3::Shake128;
use sha3::digest::ExtendableOutput;

use crate::support::{
    borrow_shards, create_code, encode_package, run_on_each_level, sample_indices,
};

fn find_vectors(name: &str) -> PathBuf {
    let directory = std::env::var_os("JAM_VECTORS_DIR").expect("JAM_VECTORS_DIR must be set");
    Path::new(&directory).join(name)
}

fn read_json(path: &Path) -> Value {
    serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap()
}

fn parse_hex(text: &str) -> Bytes {
    hex::decode(text.trim().trim_start_matches("0x")).unwrap().into()
}

fn get_bytes(value: &Value) -> Bytes {
    parse_hex(value.as_str().unwrap())
}

fn get_size(value: &Value) -> usize {
    value.as_u64().unwrap() as usize
}

/// Returns the first `count` exports of the shard-distribution vectors.
fn derive_fibonacci_segments(directory: &Path, count: usize) -> Bytes {
    let first =
        parse_hex(&std::fs::read_to_string(directory.join("fib_static_buffer.hex")).unwrap());
    let increments = (0..count).map(|index| if index == 0 { 0 } else { (index + 1) as u8 });
    increments
        .flat_map(|increment| first.iter().map(move |byte| byte.wrapping_add(increment)))
        .collect()
}

fn expand_shake128(seed: &str, len: usize) -> Bytes {
    let mut output = vec![0; len];
    Shake128::digest_xof(seed, &mut output);
    output.into()
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn erasure_shards_match() {
    let directory = find_vectors("erasure");
    let no_exports = Exports::new(Bytes::new()).unwrap();
    for (profile, code) in [("tiny", Code::new(6, 2).unwrap()), ("full", create_code(1023))] {
        for data_len in [3, 100, 4104, 10000] {
            let vector = read_json(&directory.join(format!("{profile}/ec-{data_len}.json")));
            let data = get_bytes(&vector["data"]);
            let expected: Vec<_> =
                vector["shards"].as_array().unwrap().iter().map(get_bytes).collect();
            run_on_each_level(1, |rng| {
                let package = EncodedPackage::encode(code, &data, &no_exports);
                let shards = (0..).map_while(|index| Some(package.get_shard(index)?.bundle_shard));
                assert_eq!(shards.collect::<Vec<_>>(), expected, "{profile}, {data_len} bytes");

                let subset: Vec<_> = sample_indices(rng, code, code.recovery_threshold())
                    .into_iter()
                    .map(|index| (index, &expected[usize::from(index)]))
                    .collect();
                assert_eq!(code.decode(&borrow_shards(&subset)).unwrap()[..data_len], data);
            });
        }
    }
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn shard_distribution_responses_match() {
    let directory = find_vectors("shard-distribution");
    let code = Code::new(6, 2).unwrap();
    for export_count in [1, 2, 5, 65] {
        let responses = read_json(&directory.join(format!("full137resp_{export_count}.json")));
        let expected = [0, 1, 2, 3, 4, 5].map(|index| Shard {
            bundle_shard: get_bytes(&responses[index]["bundleShard"]),
            segment_shards: get_bytes(&responses[index]["exportedShards"]),
            justification: get_bytes(&responses[index]["encodedPath"]),
        });
        let bundle =
            Bytes::from([&expected[0].bundle_shard[..], &expected[1].bundle_shard].concat());
        run_on_each_level(2, |_| {
            let exports =
                Exports::new(derive_fibonacci_segments(&directory, export_count)).unwrap();
            let (package, commitment) = encode_package(code, &bundle, &exports);
            assert_eq!(package.erasure_root()[..], get_bytes(&responses[0]["erasureRoot"]));
            for (index, shard) in (0..).zip(&expected) {
                assert_eq!(package.get_shard(index).as_ref(), Some(shard));
                shard.verify(&commitment, index).unwrap();
            }
        });
    }
}

fn assert_segments_roots_match(counts: impl Iterator<Item = usize>) {
    let directory = find_vectors("shard-distribution");
    let expected = read_json(&directory.join("exportedRoots.json"));
    let segments = derive_fibonacci_segments(&directory, 3072);
    for count in counts {
        let exports = Exports::new(segments.slice(..count * SEGMENT_LEN)).unwrap();
        assert_eq!(exports.root()[..], get_bytes(&expected[count]), "{count} exports");
    }
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn segments_roots_match() {
    assert_segments_roots_match(0..=3072);
    // The slower levels get every small count, and each change of depth and of page count.
    let is_selected = |count: &usize| *count <= 130 || count % 64 <= 1;
    run_on_each_level(3, |_| assert_segments_roots_match((0..=3072).filter(is_selected)));
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR, and hashes 19 GB per SIMD level"]
fn all_segments_roots_match_on_each_level() {
    run_on_each_level(3, |_| assert_segments_roots_match(0..=3072));
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn erasure_roots_match() {
    let path = find_vectors("roots.json");
    let cases = read_json(&path);
    assert_eq!(cases.as_array().unwrap().len(), 7);
    for case in cases.as_array().unwrap() {
        let code = create_code(get_size(&case["validator_count"]));
        let bundle = expand_shake128("bundle", get_size(&case["bundle_size"]));
        let segments = expand_shake128("exports", get_size(&case["export_count"]) * SEGMENT_LEN);
        run_on_each_level(4, |_| {
            let exports = Exports::new(segments.clone()).unwrap();
            assert_eq!(exports.root()[..], get_bytes(&case["segments_root"]), "{case}");
            let package = EncodedPackage::encode(code, &bundle, &exports);
            assert_eq!(package.erasure_root()[..], get_bytes(&case["erasure_root"]), "{case}");
        });
    }
}
