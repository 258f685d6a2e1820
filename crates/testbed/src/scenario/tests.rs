//! Parsing and validation of scenario files, and their distributions.

use std::{
    fs,
    path::{Path, PathBuf},
};

use super::*;

/// A scenario of 6 validators and 1,000 slots of one second, without tables after `[cluster]`.
pub(crate) const HEADER: &str = "
    name = 'test'
    seed = 1
    slots = 1000
    [cluster]
    validators = 6
    slot_ms = 1000
    rotation_slots = 4
    epoch_slots = 12
    retention_slots = 100
";

pub(crate) fn parse_with_header(tables: &str) -> Result<Scenario, ScenarioError> {
    Scenario::parse(&format!("{HEADER}{tables}"))
}

/// Lists the files in `directory` and its subdirectories.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

#[test]
fn every_shipped_scenario_parses() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios");
    let paths = list_files(directory.as_ref());
    assert!(!paths.is_empty());
    for path in paths {
        let result = Scenario::parse(&fs::read_to_string(&path).unwrap());
        assert!(result.is_ok(), "{}: {result:?}", path.display());
    }
}

#[test]
fn errors_name_the_key_or_value() {
    let class = |keys: &str| format!("[[rollups]]\nname = 'a'\ncount = 1\n{keys}");
    let fault = |keys: &str| format!("[[faults]]\nslots = [1, 2]\n{keys}");
    let cases = [
        ("colour = 1".into(), "colour"),
        (class("program = 'wasm'"), "wasm"),
        (class("program = 'pvm'\n") + &fault("kind = 'wrong_report'\npick = 'all'"), "pvm"),
        ("rtt_ms = [[1]]".into(), "rtt_ms"),
        ("jitter_ms = -1".into(), "jitter_ms is -1"),
        ("bottleneck = { validators = 0, mbit = 1 }".into(), "bottleneck.validators is 0"),
        ("bottleneck = { validators = 2, mbit = 0 }".into(), "bottleneck.mbit is 0"),
        (class("colour = 1"), "colour"),
        (class("[[rollups.phases]]\nslots = [1, 2]\ncolour = 1"), "colour"),
        (class("bytes = { uniform = [1, 2], colour = 1 }"), "colour"),
        (class("invalid = { colour = 0.1 }"), "colour"),
        (class("bytes = { uniform = [2, 1] }"), "min <= max"),
        (class("interval_ms = 0"), "interval_ms is 0"),
        ("[[expect]]\nslots = [1, 2]\ndeadline_ms = 6".into(), "require each other"),
        (class("bytes = nan"), "finite"),
        (class("import_from = ['b']"), "`b`"),
        (class("fallback_cores = 2"), "fallback_cores is 2"),
        ("[[rollups]]\nname = 'a'\ncount = 3".into(), "3 rollups exceed 2 cores"),
        (fault("kind = 'delay'\npick = 'all'"), "needs a value"),
        (fault("kind = 'crash'\npick = 'random'"), "count is required"),
        (fault("kind = 'replace'\npick = 'random'\ncount = 1"), "epoch start"),
        ("[[expect]]\nslots = [2, 2]".into(), "start < end"),
        ("[[expect]]\nslots = [1, 2]\nholders_min = 6".into(), "require each other"),
        (
            "[[expect]]\nslots = [1, 2]\nholders_slot = 3\nholders_min = 7".into(),
            "holders_min is 7",
        ),
        ("[[reads]]\nslots = [1, 2]\nper_slot = 1\nwhat = 'bundle'".into(), "age or written"),
    ];
    for (tables, expected) in cases {
        let message = parse_with_header(&tables).unwrap_err().to_string();
        assert!(message.contains(expected), "{tables}: {message}");
    }
}

#[test]
fn later_phases_override_earlier_ones() {
    let scenario = parse_with_header(
        "[[rollups]]\nname = 'a'\ncount = 1\nbytes = 1\nexports = 1
        [[rollups.phases]]\nslots = [2, 6]\nbytes = 2\nexports = 2
        [[rollups.phases]]\nslots = [4, 8]\nbytes = 3",
    )
    .unwrap();
    for (run_slot, bytes, exports) in
        [(1., 1., 1.), (2., 2., 2.), (4., 3., 2.), (6., 3., 1.), (8., 1., 1.)]
    {
        let load = scenario.rollups[0].get_load(run_slot);
        assert_eq!(
            [&load.bytes, &load.exports],
            [&Dist::Constant(bytes), &Dist::Constant(exports)]
        );
    }
}

#[test]
fn distributions_have_their_stated_shape() {
    let mut rng = parse_with_header("").unwrap().derive_rng("test");
    let mut draw_sorted = |dist: Dist| {
        let mut values: Vec<usize> = (0..1_000).map(|_| dist.draw_count(&mut rng)).collect();
        values.sort_unstable();
        values
    };
    let uniform = draw_sorted(Dist::Uniform { min: 1.0, max: 3.0 });
    assert_eq!(
        [uniform[0], uniform[290], uniform[500], uniform[710], uniform[999]],
        [1, 1, 2, 3, 3]
    );
    let lognormal = draw_sorted(Dist::Lognormal { median: 100.0, sigma: 1.0, max: 400.0 });
    assert!((88..112).contains(&lognormal[500]) && (230..320).contains(&lognormal[841]));
    assert_eq!(lognormal[999], 400);
    let choice = draw_sorted(Dist::Choice(vec![[0.0, 3.0], [2.0, 1.0]]));
    assert_eq!([choice[700], choice[800]], [0, 2]);
}
