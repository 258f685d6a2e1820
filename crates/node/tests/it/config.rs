//! `config.toml`, and its sample in the operator guide.
#![allow(clippy::unwrap_used)]

use coreguard_node::{Config, ImportPath};
use serde_json::Value;

/// Returns the first TOML block of the guide's section on configuration.
fn read_sample() -> String {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operator-guide.md");
    let guide = std::fs::read_to_string(path).unwrap();
    let (_, section) = guide.split_once("\n## Configuration\n").unwrap();
    section.split_once("```toml\n").unwrap().1.split_once("```").unwrap().0.to_owned()
}

fn parse_config(text: &str) -> Value {
    serde_json::to_value(toml::from_str::<Config>(text).unwrap()).unwrap()
}

fn list_keys(value: &Value) -> Vec<String> {
    let mut keys = Vec::new();
    for (name, value) in value.as_object().into_iter().flatten() {
        keys.push(name.clone());
        keys.extend(list_keys(value).iter().map(|key| format!("{name}.{key}")));
    }
    keys.sort();
    keys
}

#[test]
fn sample_states_the_defaults() {
    let sample = read_sample();
    let required_keys = sample.split_once("[settings]").unwrap().0;
    assert_eq!(parse_config(&sample), parse_config(required_keys));
}

#[test]
fn sample_names_every_key() {
    // A disabled key has no space after its `#`; a comment has one.
    let enabled = read_sample().replace("\n# ", "\n## ").replace("\n#", "\n");
    assert_eq!(list_keys(&toml::from_str(&enabled).unwrap()), list_keys(&parse_config(&enabled)));
}

#[test]
fn empty_data_directory_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, read_sample().replace("\"data\"", "\"\"")).unwrap();
    let message = Config::load(file.path()).unwrap_err().to_string();
    assert!(message.contains("data_directory is empty"), "{message}");
}

#[test]
fn experiment_controls_of_earlier_releases_are_accepted_and_ignored() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let controls = "[settings]\nimport_path = \"shards\"\nis_hedging_enabled = false\n\
                    repair_requests_per_slot = 200";
    std::fs::write(&file, read_sample().replace("[settings]", controls)).unwrap();
    let settings = Config::load(file.path()).unwrap().settings;
    assert_eq!((settings.import_path, settings.is_hedging_enabled), (ImportPath::Any, true));
}
