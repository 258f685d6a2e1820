//! The published JAM test vectors in the directory `JAM_VECTORS_DIR`.

use std::{env, fs, path::Path, sync::Arc, time::Duration};

use coreguard_protocol::{Epoch, Parameters, development::build_roster, hex::parse_hex, shuffle};
use serde::{Deserialize, de::DeserializeOwned};

use crate::fixture::get_address;

fn load_cases<T: DeserializeOwned>(file_name: &str) -> Vec<T> {
    let directory = env::var_os("JAM_VECTORS_DIR").expect("JAM_VECTORS_DIR must be set");
    let cases: Vec<T> =
        serde_json::from_slice(&fs::read(Path::new(&directory).join(file_name)).unwrap()).unwrap();
    assert!(!cases.is_empty());
    cases
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn shuffle_matches_vectors() {
    #[derive(Deserialize)]
    struct Case {
        input: u32,
        entropy: String,
        output: Vec<u32>,
    }
    for case in load_cases::<Case>("shuffle_tests.json") {
        assert_eq!(
            shuffle((0..case.input).collect(), &parse_hex(&case.entropy).unwrap()),
            case.output
        );
    }
}

#[test]
#[ignore = "needs JAM_VECTORS_DIR"]
fn assignment_matches_vectors() {
    #[derive(Deserialize)]
    struct Case {
        validator_count: u16,
        epoch_slots: u32,
        rotation_slots: u32,
        entropy: String,
        slot: u32,
        core: u16,
        signers: Vec<u16>,
    }
    for Case { validator_count, epoch_slots, rotation_slots, entropy, slot, core, signers } in
        load_cases("assignments.json")
    {
        let parameters = Parameters {
            epoch_slots,
            rotation_slots,
            ..Parameters::new(validator_count, Duration::ZERO)
        };
        let roster = build_roster((0..validator_count).map(get_address), Vec::new(), Vec::new());
        let epoch = Epoch::new(
            &parameters,
            slot / epoch_slots,
            parse_hex(&entropy).unwrap(),
            Arc::new(roster),
        );
        let group = epoch.get_guarantors(core, slot).unwrap();
        assert!(
            signers.iter().all(|signer| group.contains(signer)),
            "{signers:?} are not in {group:?}"
        );
        // The vectors are all in an epoch's first rotation. The next one moves each group up one core.
        assert_eq!(
            epoch.get_guarantors((core + 1) % parameters.core_count(), slot + rotation_slots),
            Some(group)
        );
    }
}
