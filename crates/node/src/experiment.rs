//! Experiment: scatter and CPU policies that change from slot to slot within one run.
//!
//! `POLICIES="early=0;early=2,hold=300"` applies the first policy in even slots, and the second in odd ones.

use std::sync::LazyLock;

use crate::chain::Chain;

static POLICIES: LazyLock<String> = LazyLock::new(|| std::env::var("POLICIES").unwrap_or_default());

pub fn get_value(chain: &Chain, key: &str, default: i64) -> i64 {
    let policies: Vec<&str> = POLICIES.split(';').collect();
    let policy = policies[chain.get_current_slot() as usize % policies.len()];
    let value = policy.split(',').find_map(|pair| pair.strip_prefix(key)?.strip_prefix('='));
    value.map_or(default, |value| value.parse().expect("a policy value is an integer"))
}
