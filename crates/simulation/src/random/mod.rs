//! The random scenario: load under rounds of random faults, then healing and a full check.

mod faults;
mod workload;

use std::{collections::BTreeMap, time::Duration};

use coreguard_network::simulation::Link;
use coreguard_node::ShardRelay;
use coreguard_protocol::{ChainView, EpochIndex, Slot};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use self::{faults::FaultInjector, workload::Workload};
use crate::{Cluster, ClusterConfig, Outcome, Violation, simulate};

const ROUND_COUNT: usize = 8;
/// A first record that ends by this epoch is followed by one that replaces a validator.
const MAX_REPLACEMENT_EPOCH: EpochIndex = 3;
/// A node whose clock was wrong retries twice per slot, and lost peers are redialed with a backoff.
const MAX_RESYNC_SLOTS: Slot = 16;
/// Covers a package's signing window and scatter, the settled pass and two sweeps.
const MAX_REPAIR_SLOTS: Slot = 100;

/// How often each fault was injected and each check was made, by name.
pub type Counters = BTreeMap<&'static str, u64>;

/// Runs the scenario that `seed` determines.
pub fn run_seed(seed: u64) -> Outcome<Counters> {
    simulate(draw_config(seed), async |cluster| {
        if cluster.schedule.end_epoch() <= MAX_REPLACEMENT_EPOCH {
            let validator = cluster.rng.random_range(cluster.list_hosts());
            let successor = cluster.replace_validator(validator, 1_000);
            cluster.publish_schedule().await;
            cluster.restart([successor]).await;
        }
        let mut workload = Workload::new(cluster);
        let mut injector = FaultInjector::new(cluster);
        for _ in 0..ROUND_COUNT {
            let slot_count = cluster.rng.random_range(1.0..6.0);
            workload.run(cluster, 1.0).await;
            injector.inject(cluster, &mut workload).await;
            workload.run(cluster, slot_count).await;
            workload.read_sample(cluster, injector.is_within_read_bound(cluster)).await;
            injector.heal(cluster, 0.7).await;
        }
        injector.heal(cluster, 1.0).await;
        check_recovery(cluster, &mut workload).await;
        let mut counters = workload.counters;
        counters.append(&mut injector.counters);
        counters
    })
}

fn draw_config(seed: u64) -> ClusterConfig {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut config = ClusterConfig::new(seed, 3 * rng.random_range(2..=4));
    let parameters = &mut config.parameters;
    parameters.slot_ms = rng.random_range(2..=6) * 1_000;
    parameters.rotation_slots = rng.random_range(2..=7);
    parameters.epoch_slots = rng.random_range(8..=30);
    // With the shorter retention, packages expire during the run.
    parameters.retention_slots = *[30, 10_000].choose(&mut rng).expect("there are choices");
    if rng.random_ratio(1, 3) {
        config.epoch_count = rng.random_range(1..=MAX_REPLACEMENT_EPOCH);
    }
    if rng.random_ratio(1, 3) {
        config.settings.shard_relay = ShardRelay::Always;
    }
    config.link = Link { delay: Duration::from_millis(rng.random_range(0..=60)), ..config.link };
    config
}

/// Checks that every core certifies again, and that every validator regains every shard.
async fn check_recovery(cluster: &mut Cluster, workload: &mut Workload) {
    if !cluster.wait_until_signing(MAX_RESYNC_SLOTS).await {
        let statuses: Vec<_> = cluster.hosts.iter().map(|host| host.get_status()).collect();
        cluster.observer.report(Violation::NoProgress(format!("not all sign: {statuses:?}")));
    }
    workload.finish(cluster).await;
    let list_missing_shards = |cluster: &Cluster| -> Vec<Violation> {
        let packages = workload.list_retained(cluster, 0);
        let epoch = cluster.schedule.get_epoch_at(cluster.get_slot()).expect("a record covers it");
        let is_current =
            |&host: &_| epoch.find_validator(&cluster.get_host(host).get_key().public()).is_some();
        let hosts = cluster.list_hosts().filter(is_current);
        hosts.flat_map(|host| cluster.find_missing_shards(host, &packages)).collect()
    };
    let end_slot = cluster.get_slot() + MAX_REPAIR_SLOTS;
    while cluster.get_slot() < end_slot && !list_missing_shards(cluster).is_empty() {
        cluster.wait_slots(4).await;
    }
    list_missing_shards(cluster).into_iter().for_each(|missing| cluster.observer.report(missing));
    workload.read_all(cluster).await;
    cluster.list_hosts().for_each(|host| cluster.cut_power(host));
}
