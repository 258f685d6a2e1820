//! The random scenario: load under rounds of random faults, then healing and a full check.

mod checks;
mod collusion;
mod episodes;
mod false_messages;
mod faults;
mod faulty_guarantors;
mod final_follower;
mod follower;
mod history;
mod ledger_checks;
mod ledger_episodes;
mod ledger_lies;
mod reads;
mod retirement;
mod workload;

use std::{collections::BTreeMap, time::Duration};

use coreguard_ledger::StateLimits;
use coreguard_network::simulation::Link;
use coreguard_node::ShardRelay;
use coreguard_protocol::{EpochIndex, Slot, ValIndex};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use self::{
    faults::FaultInjector, final_follower::FinalFollower, follower::Follower, workload::Workload,
};
use crate::{Cluster, ClusterConfig, Outcome, Violation, simulate};

const ROUND_COUNT: usize = 8;
/// A third of these validators outnumbers a client's or a validator's usual samples.
const LARGE_VALIDATOR_COUNT: ValIndex = 42;
/// One seed in this many has that many validators.
const LARGE_SEED_INTERVAL: u64 = 64;
/// Earlier seeds, which include those of the tests, draw no budget, no bounds and no ledger episode.
const FIRST_LEDGER_SEED: u64 = 100;
/// With a higher budget, the forgeries that exceed a quota take too long.
const MAX_FLOODED_PACKAGES_PER_SLOT: u32 = 8;
/// The last epoch at which `Turnover::DuringFaults` replaces a validator.
const MAX_REPLACEMENT_EPOCH: EpochIndex = 3;
/// A node whose clock was wrong retries twice per slot, and lost peers are redialed with a backoff.
const MAX_RESYNC_SLOTS: Slot = 16;

/// How often each fault was injected and each check was made, by name.
pub type Counters = BTreeMap<&'static str, u64>;

/// When validators are replaced.
#[derive(Clone, Copy, Debug)]
enum Turnover {
    None,
    /// Once.
    DuringFaults,
    /// Repeatedly, before the faults.
    LongHistory,
}

/// Runs the scenario that `seed` determines.
pub fn run_seed(seed: u64) -> Outcome<Counters> {
    let (config, turnover) = draw_config(seed);
    let may_exceed_quota = config.packages_per_slot <= MAX_FLOODED_PACKAGES_PER_SLOT;
    simulate(config, async |cluster| {
        tracing::info!(parameters = ?cluster.parameters(), ?turnover, "starting");
        let (mut workload, follower) = (Workload::new(cluster), Follower::start(cluster));
        let final_follower = FinalFollower::start(cluster);
        let replacement_count = match turnover {
            Turnover::None => 0,
            Turnover::DuringFaults => {
                let validator = cluster.rng.random_range(cluster.list_hosts());
                tracing::info!(validator, epoch = cluster.schedule.end_epoch(), "replacing");
                let successor = cluster.replace_validator(validator, 1_000);
                cluster.publish_schedule().await;
                cluster.restart([successor]).await;
                1
            }
            Turnover::LongHistory => history::run(cluster, &mut workload).await,
        };
        let mut injector = FaultInjector::new(cluster);
        if cluster.rng.random() {
            injector.start_ledger_lies(cluster);
        }
        if cluster.rng.random_ratio(1, 4) {
            faulty_guarantors::forward_false_assurances(cluster, &mut workload, &injector).await;
        }
        if cluster.rng.random_ratio(1, 10) && may_exceed_quota {
            faulty_guarantors::exceed_quota(cluster, &mut workload, &injector).await;
        }
        if cluster.rng.random_ratio(1, 6) {
            episodes::correct_all_clocks(cluster, &mut workload, &mut injector).await;
        }
        if cluster.rng.random_ratio(1, 3) {
            episodes::erode_holders(cluster, &mut workload, &mut injector).await;
        }
        let is_large = cluster.parameters().validator_count == LARGE_VALIDATOR_COUNT;
        if cluster.rng.random_ratio(1, if is_large { 2 } else { 16 }) {
            episodes::mislead_backfill(cluster, &mut workload, &injector).await;
        }
        // With the lower probability, faults outlast a package's distribution window.
        let heal_probability =
            *[0.7, 0.7, 0.3].choose(&mut cluster.rng).expect("there are choices");
        let mut ticket_count = 0;
        for _ in 0..if is_large { 1 } else { ROUND_COUNT } {
            let slot_count = cluster.rng.random_range(1.0..6.0);
            workload.run(cluster, 1.0).await;
            injector.inject(cluster, &mut workload).await;
            if cluster.rng.random_ratio(1, 4) {
                workload.submit_unauthorized(cluster);
            }
            workload.run(cluster, slot_count).await;
            workload.read_sample(cluster, injector.is_within_read_bound(cluster)).await;
            ticket_count +=
                checks::check_ticket_deliveries(cluster, &injector.list_reliable_hosts()).await;
            injector.check_claims(cluster, &mut workload).await;
            injector.heal(cluster, heal_probability).await;
        }
        injector.heal(cluster, 1.0).await;
        if seed >= FIRST_LEDGER_SEED {
            ledger_episodes::run_episodes(cluster, &mut workload, &injector).await;
        }
        if cluster.rng.random_ratio(1, 4) {
            injector.restart_all(cluster).await;
        }
        injector.reveal_secrets(cluster, &mut workload).await;
        cluster.observer.ledger_liars.lock().clear();
        check_recovery(cluster, &mut workload).await;
        let followed_count = follower.check_complete(cluster, &workload).await;
        let final_count = final_follower.check_order(cluster).await;
        FinalFollower::start(cluster).check_order(cluster).await;
        drop(final_follower);
        workload.check_final_failures(cluster, &follower);
        retirement::wait_until_released(cluster, &mut workload).await;
        let late_count = injector.collusion.check_late_guarantees(cluster).await;
        let awaits_retention = cluster.rng.random_ratio(1, 4);
        ledger_checks::check_ledger_recovery(cluster, &mut workload, awaits_retention).await;
        episodes::restart_under_load(cluster, &mut workload).await;
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        let mut counters = workload.counters;
        counters.insert("replaced validators", replacement_count as u64);
        counters.insert("followed packages", followed_count as u64);
        counters.insert("followed packages in the final order", final_count as u64);
        counters.insert("late guarantees checked", late_count as u64);
        counters.insert("ticket deliveries checked", ticket_count);
        counters.append(&mut injector.counters);
        counters
    })
}

fn draw_config(seed: u64) -> (ClusterConfig, Turnover) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let validator_count = match seed % LARGE_SEED_INTERVAL == LARGE_SEED_INTERVAL - 1 {
        true => LARGE_VALIDATOR_COUNT,
        false => 3 * rng.random_range(2..=4),
    };
    let mut config = ClusterConfig::new(seed, validator_count);
    let parameters = &mut config.parameters;
    parameters.slot_ms = rng.random_range(2..=6) * 1_000;
    parameters.rotation_slots = rng.random_range(2..=7);
    parameters.epoch_slots = rng.random_range(8..=30);
    // With the shorter retention, packages expire during the run.
    parameters.retention_slots = *[30, 10_000].choose(&mut rng).expect("there are choices");
    let turnover = match rng.random_range(0..6) {
        0 => {
            (parameters.epoch_slots, config.epoch_count) = (8, 2);
            Turnover::LongHistory
        }
        1 | 2 => {
            config.epoch_count = rng.random_range(1..=MAX_REPLACEMENT_EPOCH);
            Turnover::DuringFaults
        }
        _ => Turnover::None,
    };
    if rng.random_ratio(1, 3) {
        config.settings.shard_relay = ShardRelay::Always;
    }
    config.link = Link { delay: Duration::from_millis(rng.random_range(0..=60)), ..config.link };
    // Ring proofs are expensive, so only small networks with few epochs make them.
    if config.parameters.validator_count == 6 && config.parameters.epoch_slots >= 24 {
        config.parameters.tickets_per_validator = 1;
    }
    config.uses_bls_keys = rng.random_ratio(1, 8);
    config.block_ms =
        (validator_count < LARGE_VALIDATOR_COUNT && rng.random_ratio(1, 4)).then_some(1_000);
    if seed >= FIRST_LEDGER_SEED {
        // Each power of two is equally likely as the maximum.
        let max_count = 1_u32 << rng.random_range(0..=9);
        config.packages_per_slot = rng.random_range(max_count.div_ceil(2)..=max_count);
        if rng.random() {
            config.state_limits = StateLimits {
                max_certified_count: rng.random_range(4..=64),
                max_closed_count: rng.random_range(32..=256),
                ..StateLimits::default()
            };
        }
    }
    (config, turnover)
}

/// Checks that every core certifies again, and that every validator regains every shard.
async fn check_recovery(cluster: &mut Cluster, workload: &mut Workload) {
    if !cluster.wait_until_signing(MAX_RESYNC_SLOTS).await {
        let statuses: Vec<_> = cluster.hosts.iter().map(|host| host.get_status()).collect();
        cluster.observer.report(Violation::NoProgress(format!("not all sign: {statuses:?}")));
    }
    // The first call ends any outage, and the second measures the time that it has lost.
    cluster.record_outage(|_| true);
    workload.finish(cluster).await;
    cluster.record_outage(|_| true);
    checks::wait_for_repair(cluster, workload).await;
    checks::check_gauges(cluster).await;
    workload.read_all(cluster).await;
    workload.audit_importers(cluster).await;
}
