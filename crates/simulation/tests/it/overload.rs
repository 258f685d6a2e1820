//! Builders that offer more than their guarantors can compute, or more than their share.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod budgets;
mod capacity;
mod common_start;
mod floods;
mod saturation;

use std::{
    num::NonZeroU32,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use coreguard_client::{Client, EventKind, SubmitOptions};
use coreguard_network::{get_transfer_time, simulation::Link};
use coreguard_protocol::{
    ChainView, CoreIndex, Quota, Reason, SegmentTreeRoot, SigningKey, codec, development,
    messages::{CoreQueue, DirectHeader, kind},
};
use coreguard_refine::BuilderAuthorizer;
use coreguard_simulation::{
    Cluster, ClusterConfig, HostIndex, TestPackage, delay_current_job, get_builder_key,
};
use futures::future::join_all;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

use crate::support::*;

const SLOT: Duration = Duration::from_secs(6);
const ROTATION_SLOTS: u32 = 10;
const LIGHT_REFINE_TIME: Duration = Duration::from_millis(600);

/// The latency of each offered package, or `None` if its builder gave up after five slots.
type Offers = Vec<JoinHandle<Option<Duration>>>;

struct Builder {
    client: Client,
    key: SigningKey,
    core: CoreIndex,
    attempt_count: Arc<AtomicUsize>,
}

impl Builder {
    fn new(cluster: &mut Cluster, key: SigningKey, core: CoreIndex) -> Self {
        Self { client: cluster.create_client(), key, core, attempt_count: Arc::default() }
    }

    fn prepare(
        &self,
        cluster: &mut Cluster,
        len: usize,
        refine_time: Duration,
    ) -> Arc<TestPackage> {
        let work = build_work(cluster, len).build().unwrap();
        let signed =
            work.sign(cluster.schedule.network(), self.core, cluster.get_slot(), &self.key);
        let package = cluster.observer.register(signed);
        cluster.observer.set_refine_time(&package, refine_time);
        package
    }

    /// Submits one package in the background.
    fn offer(&self, cluster: &mut Cluster, refine_time: Duration) -> JoinHandle<Option<Duration>> {
        self.submit_in_background(self.prepare(cluster, 1_000, refine_time))
    }

    fn submit_in_background(&self, package: Arc<TestPackage>) -> JoinHandle<Option<Duration>> {
        let (client, attempt_count) = (self.client.clone(), self.attempt_count.clone());
        let options = SubmitOptions {
            timeout: 5 * SLOT,
            on_event: Some(Arc::new(move |event| {
                attempt_count.fetch_add(matches!(event.kind, EventKind::Started).into(), Relaxed);
            })),
            ..SubmitOptions::default()
        };
        tokio::spawn(async move {
            let start = Instant::now();
            client.submit(&package.signed, options).await.ok().map(|_| start.elapsed())
        })
    }
}

/// Returns six validators on two cores, so that a rotation swaps the two groups.
fn build_config() -> ClusterConfig {
    build_seeded_config(1)
}

fn build_seeded_config(seed: u64) -> ClusterConfig {
    let mut config = ClusterConfig::new(seed, 6);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (ROTATION_SLOTS, 60);
    config
}

/// Runs `scenario` from the start of an epoch in which core 0 also accepts a second builder, which
/// has `quota`.
fn run_with_second_builder(quota: Quota, scenario: impl AsyncFnOnce(&mut Cluster, Builder)) {
    let mut config = ClusterConfig { epoch_count: 1, ..build_config() };
    config.parameters.epoch_slots = 2 * ROTATION_SLOTS;
    run_with(config, async |cluster| {
        let key = development::get_seed(2_000_000).derive_signing_key();
        let hash = BuilderAuthorizer { core: 0, builder: key.public() }.hash();
        cluster.append_record(10, |roster| {
            roster.authorizers[0].extend([hash].into_iter().chain(quota.to_entry(hash)));
        });
        cluster.publish_schedule().await;
        cluster.wait_for_rotation().await;
        let builder = Builder::new(cluster, key, 0);
        scenario(cluster, builder).await;
    });
}

async fn collect_latencies(offers: Offers) -> Vec<Duration> {
    join_all(offers).await.into_iter().filter_map(Result::unwrap).collect()
}

async fn assert_all_within(offers: Offers, max_latency: Duration) {
    let (offered_count, latencies) = (offers.len(), collect_latencies(offers).await);
    assert_eq!(latencies.len(), offered_count);
    assert!(latencies.iter().all(|&latency| latency <= max_latency), "{latencies:?}");
}

/// Core 0 is offered two packages of `refine_time` per slot, across a rotation, and then one light
/// package per slot. Core 1 has one light package per slot throughout.
///
/// Simulated jobs do not slow each other, so more receipts than fit into the 14 slots before the last
/// builder gives up mean that a guarantor ran two refines on its one CPU.
async fn check_overload(
    cluster: &mut Cluster,
    refine_time: Duration,
    expected_counts: RangeInclusive<usize>,
) {
    let [heavy, quiet] = [0, 1].map(|core| Builder::new(cluster, get_builder_key(), core));
    let [mut overloaded, mut recovered, mut quiet_offers] = [(); 3].map(|()| Offers::new());
    cluster.wait_slots(5).await;
    for slot_index in 0..18 {
        quiet_offers.push(quiet.offer(cluster, LIGHT_REFINE_TIME));
        match slot_index {
            ..10 => overloaded.extend([(); 2].map(|()| heavy.offer(cluster, refine_time))),
            10..12 => drop(heavy.offer(cluster, LIGHT_REFINE_TIME)),
            _ => recovered.push(heavy.offer(cluster, LIGHT_REFINE_TIME)),
        }
        cluster.wait_slots(1).await;
    }
    assert_all_within(quiet_offers, LIGHT_REFINE_TIME + Duration::from_millis(500)).await;
    assert_all_within(recovered, SLOT).await;
    let receipt_count = collect_latencies(overloaded).await.len();
    assert!(expected_counts.contains(&receipt_count), "{receipt_count} of 20 have a receipt");
}

#[test]
fn twice_the_cpu_time_keeps_the_throughput_and_ends_within_two_slots() {
    run_with(build_config(), async |cluster| check_overload(cluster, SLOT, 9..=14).await);
}

#[test]
fn five_times_the_cpu_time_keeps_the_throughput_and_ends_within_two_slots() {
    run_with(build_config(), async |cluster| check_overload(cluster, SLOT * 5 / 2, 3..=5).await);
}

/// Lengthens each refine on the current guarantors of core 0 by `extra_percents` of a slot.
fn slow_down_group(cluster: &Cluster, extra_percents: [u32; 3]) {
    for (host, percent) in cluster.get_guarantors(0).into_iter().zip(extra_percents) {
        let delay_refine = move || delay_current_job(SLOT * percent / 100);
        cluster.get_host(host).behavior.lock().on_refine = Some(Arc::new(delay_refine));
    }
}

/// Offers one package of `refine_time` per slot to each core, for `slot_count` slots.
async fn offer_to_both_cores(
    cluster: &mut Cluster,
    refine_time: Duration,
    slot_count: u32,
) -> Offers {
    let builders = [0, 1].map(|core| Builder::new(cluster, get_builder_key(), core));
    let mut offers = Offers::new();
    for _ in 0..slot_count {
        offers.extend(builders.iter().map(|builder| builder.offer(cluster, refine_time)));
        cluster.wait_slots(1).await;
    }
    offers
}

#[test]
fn group_with_a_starved_and_a_slow_member_skips_no_package() {
    for extra_percents in [[0, 60, 900], [0, 80, 900], [30, 70, 100], [70, 70, 70]] {
        run_with(build_config(), async |cluster| {
            slow_down_group(cluster, extra_percents);
            let offers = offer_to_both_cores(cluster, SLOT / 2, 3 * ROTATION_SLOTS).await;
            let (offered_count, latencies) = (offers.len(), collect_latencies(offers).await);
            assert_eq!(latencies.len(), offered_count, "{extra_percents:?}: {latencies:?}");
        });
    }
}

#[test]
fn two_slow_members_divide_the_packages() {
    for seed in 1..=4 {
        for extra_percents in [[0, 100, 120], [0, 120, 140], [85, 85, 85]] {
            run_with(build_seeded_config(seed), async |cluster| {
                slow_down_group(cluster, extra_percents);
                let offers = offer_to_both_cores(cluster, SLOT / 2, 2 * ROTATION_SLOTS).await;
                let (offered_count, latencies) = (offers.len(), collect_latencies(offers).await);
                let case = format!("seed {seed}, {extra_percents:?}");
                assert_eq!(latencies.len(), offered_count, "{case}: {latencies:?}");
            });
        }
    }
}

#[test]
fn last_member_of_a_busy_group_computes_only_when_another_fails() {
    run_with(build_config(), async |cluster| {
        slow_down_group(cluster, [0, 0, 2]);
        let (builder, group) =
            (Builder::new(cluster, get_builder_key(), 0), cluster.get_guarantors(0));
        // It gives the first two members their forecasts, and the third a lower bound.
        builder.offer(cluster, SLOT * 3 / 5).await.unwrap().unwrap();
        for is_failing in [false, true] {
            cluster.wait_slots(1).await;
            let package = builder.prepare(cluster, 1_000, SLOT * 3 / 5);
            let offer = builder.submit_in_background(package.clone());
            sleep(SLOT / 4).await;
            let status = cluster.get_host(group[2]).get_status().unwrap();
            assert_eq!(
                (status.core_queues[&0].running_count, status.core_queues[&0].waiting_count),
                (0, 1)
            );
            cluster.kill(is_failing.then_some(group[1]));
            assert_all_within(vec![offer], if is_failing { 2 * SLOT } else { SLOT }).await;
            assert_eq!(cluster.observer.has_signed(group[2], &package), is_failing);
        }
    });
}

#[test]
fn resent_package_with_a_receipt_does_not_delay_one_of_the_earlier_core() {
    run_with(build_config(), async |cluster| {
        let [earlier, current] = [0, 1].map(|core| Builder::new(cluster, get_builder_key(), core));
        let baseline = earlier.offer(cluster, SLOT / 4).await.unwrap().unwrap();
        cluster.wait_for_slot(cluster.get_slot() + ROTATION_SLOTS - 1).await;
        let resent = current.prepare(cluster, 1_000, SLOT / 4);
        current.submit_in_background(resent.clone()).await.unwrap().unwrap();
        sleep(SLOT * 2 / 3).await;
        let offers = vec![earlier.offer(cluster, SLOT / 4)];
        cluster.wait_for_rotation().await;
        let resend = current.submit_in_background(resent);
        assert_all_within(offers, baseline + Duration::from_millis(100)).await;
        assert_all_within(vec![resend], SLOT).await;
    });
}

/// As `scenarios/rotation.toml`: large packages that are due just before a rotation.
#[test]
fn throttled_guarantors_delay_no_package_beyond_its_slot_across_rotations() {
    let mut config = ClusterConfig::new(1, 12);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (2, 60);
    run_with(config, async |cluster| {
        let builders = [0, 1, 2, 3].map(|core| Builder::new(cluster, get_builder_key(), core));
        for core in 0..3 {
            let link = Link { mbit: 10, ..cluster.link };
            cluster.network.set_link(cluster.get_guarantors(core)[0], link);
        }
        let (mut offers, mut roots) = (Offers::new(), Vec::new());
        for _ in 0..6 {
            sleep(SLOT * 11 / 12).await;
            let source_roots = std::mem::take(&mut roots);
            for builder in &builders {
                let imports = source_roots.iter().flat_map(|&root| (0..32).zip([root; 32]));
                let work = build_work(cluster, 6_000_000).export_count(32);
                let work = imports.fold(work, |work, (index, root)| work.import(root, index));
                let package = cluster.prepare(builder.core, work);
                roots.push(SegmentTreeRoot::from(package.exports.root()));
                offers.push(builder.submit_in_background(package));
            }
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
        assert_all_within(offers, SLOT).await;
    });
}

#[test]
fn packages_without_a_cosigner_leave_memory_for_later_ones() {
    let mut config = build_config();
    config.parameters.rotation_slots = 60;
    config.settings.package_memory_mib = NonZeroU32::new(16).unwrap();
    run_with(config, async |cluster| {
        slow_down_group(cluster, [0, 10_000, 10_000]);
        let builder = Builder::new(cluster, get_builder_key(), 0);
        for _ in 0..12 {
            drop(builder.submit_in_background(builder.prepare(cluster, 500_000, Duration::ZERO)));
            cluster.wait_slots(1).await;
        }
        let lead = cluster.get_guarantors(0)[0];
        let package = builder.prepare(cluster, 500_000, LIGHT_REFINE_TIME);
        let _ = timeout(SLOT, submit_to(&builder.client, lead, &package.signed)).await;
        assert!(cluster.observer.has_signed(lead, &package));
    });
}

#[test]
fn guarantors_of_unequal_speed_keep_choosing_alike() {
    // The second guarantor has time for 16 in 40 slots. One run varies by two.
    let receipt_counts = Vec::from_iter((1..=6).map(count_receipts_at_unequal_speeds));
    let total = receipt_counts.iter().sum::<usize>();
    assert!(total >= 14 * receipt_counts.len(), "{receipt_counts:?} of 40 have a receipt");
    assert!(receipt_counts.iter().all(|&count| count >= 13), "{receipt_counts:?}");
}

fn count_receipts_at_unequal_speeds(seed: u64) -> usize {
    let (mut config, mut receipt_count) = (build_seeded_config(seed), 0);
    config.parameters.rotation_slots = 60;
    run_with(config, async |cluster| {
        slow_down_group(cluster, [0, 15, 32]);
        let (builder, mut offers) = (Builder::new(cluster, get_builder_key(), 0), Offers::new());
        for _ in 0..40 {
            offers.push(builder.offer(cluster, SLOT * 9 / 4));
            cluster.wait_slots(1).await;
        }
        receipt_count = collect_latencies(offers).await.len();
    });
    receipt_count
}

#[test]
fn endless_package_leaves_the_next_ones_of_its_builder_inside_their_slots() {
    run_with(build_config(), async |cluster| {
        let builder = Builder::new(cluster, get_builder_key(), 0);
        drop(builder.offer(cluster, 100 * SLOT));
        let mut offers = Offers::new();
        for _ in 0..6 {
            cluster.wait_slots(1).await;
            offers.push(builder.offer(cluster, LIGHT_REFINE_TIME));
        }
        assert_all_within(offers, SLOT).await;
    });
}

#[test]
fn overload_with_a_dead_guarantor_keeps_the_throughput() {
    run_with(build_config(), async |cluster| {
        cluster.kill([cluster.get_guarantors(0)[0]]);
        check_overload(cluster, SLOT, 9..=14).await;
    });
}

#[test]
fn program_of_an_earlier_core_does_not_delay_the_current_one() {
    run_with(build_config(), async |cluster| {
        let [earlier, current] = [0, 1].map(|core| Builder::new(cluster, get_builder_key(), core));
        let baseline = current.offer(cluster, LIGHT_REFINE_TIME).await.unwrap().unwrap();
        cluster.wait_for_slot(cluster.get_slot() + ROTATION_SLOTS - 1).await;
        sleep(SLOT / 2).await;
        (0..4).for_each(|_| drop(earlier.offer(cluster, 100 * SLOT)));
        cluster.wait_for_rotation().await;
        let offers = vec![current.offer(cluster, LIGHT_REFINE_TIME)];
        assert_all_within(offers, baseline + Duration::from_millis(100)).await;
    });
}

#[test]
fn flood_gets_the_rest_of_the_rate_and_does_not_harm_another_builder() {
    for (flood_refine_time, expected_counts) in [(SLOT / 100, 10..=20), (SLOT, 6..=10)] {
        run_with_second_builder(Quota::default(), async |cluster, flooder| {
            let honest = Builder::new(cluster, get_builder_key(), 0);
            let (mut flood, mut offers) = (Offers::new(), Offers::new());
            for _ in 0..ROTATION_SLOTS {
                flood.extend((0..8).map(|_| flooder.offer(cluster, flood_refine_time)));
                sleep(SLOT / 3).await;
                offers.push(honest.offer(cluster, LIGHT_REFINE_TIME));
                cluster.wait_for_slot(cluster.get_slot() + 1).await;
            }
            flood.iter().for_each(JoinHandle::abort);
            let is_certified = |result: &_| matches!(result, Ok(Some(_)));
            let flood_count = join_all(flood).await.into_iter().filter(is_certified).count();
            assert_all_within(offers, LIGHT_REFINE_TIME + Duration::from_millis(500)).await;
            assert!(expected_counts.contains(&flood_count), "{flood_count}");
        });
    }
}

#[test]
fn backlog_of_large_packages_leaves_the_link_to_the_newest_one() {
    // The old package arrives last with seed 1, and first with seed 2.
    for seed in [1, 2] {
        // An old package that can still catch up may take the CPU first.
        check_large_backlog(seed, 3, Duration::ZERO, Duration::ZERO);
        check_large_backlog(seed, 3, LIGHT_REFINE_TIME, LIGHT_REFINE_TIME);
        check_large_backlog(seed, 5, LIGHT_REFINE_TIME, Duration::ZERO);
    }
}

/// Submits four packages of `refine_time` that are `age_slots` old, together with a new one, which
/// may wait `max_cpu_delay` for the CPU.
fn check_large_backlog(seed: u64, age_slots: u32, refine_time: Duration, max_cpu_delay: Duration) {
    run_with(build_seeded_config(seed), async |cluster| {
        let (builder, len) = (Builder::new(cluster, get_builder_key(), 0), 6_000_000);
        let backlog = [(); 4].map(|()| builder.prepare(cluster, len, refine_time));
        let lead = cluster.get_guarantors(0)[0];
        cluster.wait_slots(age_slots - 1).await;
        // One client would send its uploads in sequence.
        let clients = [(); 5].map(|()| cluster.create_client());
        join_all(clients.iter().map(|client| client.warm_up(0))).await;
        let submit = async |(client, package): (&Client, &Arc<TestPackage>)| {
            let start = Instant::now();
            submit_to(client, lead, &package.signed).await.map(|_| start.elapsed())
        };
        let alone = builder.prepare(cluster, len, LIGHT_REFINE_TIME);
        let baseline = submit((&clients[4], &alone)).await.unwrap();
        cluster.wait_slots(1).await;
        let newest = builder.prepare(cluster, len, LIGHT_REFINE_TIME);
        let results =
            join_all(clients.iter().zip(backlog.iter().chain([&newest])).map(submit)).await;
        let latency = results[4].unwrap();
        let backlog_time = get_transfer_time(backlog.len() * len, cluster.link.mbit as u32);
        assert!(latency < baseline + backlog_time + max_cpu_delay, "{latency:?}, {baseline:?}");
        assert_eq!(results[..4].iter().flatten().count(), 1);
    });
}

#[test]
fn slow_transfer_does_not_keep_an_old_package_out() {
    run_with(build_config(), async |cluster| {
        let (builder, group) =
            (Builder::new(cluster, get_builder_key(), 0), cluster.get_guarantors(0));
        let old = builder.prepare(cluster, 1_000, LIGHT_REFINE_TIME);
        cluster.wait_slots(2).await;
        cluster.network.set_link(group[0], Link { mbit: 1, ..cluster.link });
        let (client, slow) =
            (cluster.create_client(), builder.prepare(cluster, 3_000_000, LIGHT_REFINE_TIME));
        tokio::spawn(async move { submit_to(&client, group[0], &slow.signed).await });
        sleep(SLOT / 2).await;
        submit_to(&builder.client, group[1], &old.signed).await.unwrap();
    });
}

#[test]
fn quota_limits_packages_and_bytes() {
    let [packages_per_slot, bytes_per_slot] = [1, 100_000].map(NonZeroU32::new);
    let quota = Quota { packages_per_slot, bytes_per_slot };
    run_with_second_builder(quota, async |cluster, builder| {
        let group = cluster.get_guarantors(0);
        let mut submit = async |lead_index: usize, len| {
            let package = builder.prepare(cluster, len, Duration::ZERO);
            submit_to(&builder.client, group[lead_index], &package.signed).await
        };
        // Three exports count too.
        expect_refusal(Reason::Oversize, submit(0, 90_000)).await;
        for lead_index in 0..3 {
            submit(lead_index, 80_000).await.unwrap();
        }
        let refusal = expect_refusal(Reason::RateLimited, submit(0, 1_000)).await;
        sleep(Duration::from_millis(refusal.retry_after_ms.into())).await;
        submit(0, 1_000).await.unwrap();
    });
}

#[test]
fn builder_that_leaves_out_each_guarantor_in_turn_stays_within_its_quota() {
    let quota = Quota { packages_per_slot: NonZeroU32::new(1), bytes_per_slot: None };
    run_with_second_builder(quota, async |cluster, builder| {
        let (group, end_slot) = (cluster.get_guarantors(0), cluster.get_slot() + ROTATION_SLOTS);
        let header =
            DirectHeader { core: 0, parents: Vec::new(), aggregator: None, is_split: false };
        let (header, mut certified_count) = (codec::encode(&header), 0);
        while cluster.get_slot() < end_slot {
            let package = builder.prepare(cluster, 1_000, Duration::ZERO);
            let [lead, receiver] = [0, 1].map(|offset| group[(certified_count + offset) % 3]);
            let (signed, share_request) = (&package.signed, codec::encode(&receiver));
            let messages: [&[u8]; 4] =
                [&header, &signed.encoded, &signed.extrinsics.concat(), &share_request];
            match exchange(builder.client.endpoint(), lead, kind::SUBMIT_DIRECT, &messages).await {
                Ok(_) => certified_count += 1,
                Err(refusal) => assert_eq!(refusal.reason, Reason::RateLimited),
            }
            sleep(SLOT / 10).await;
        }
        // The burst adds three.
        assert!((12..=14).contains(&certified_count), "{certified_count}");
    });
}

#[test]
fn repeated_packages_of_the_previous_group_do_not_use_their_builders_quota() {
    let quota = Quota { packages_per_slot: NonZeroU32::new(1), bytes_per_slot: None };
    run_with_second_builder(quota, async |cluster, builder| {
        let mut packages = Vec::new();
        cluster.wait_for_rotation().await;
        cluster.wait_slots(cluster.parameters().rotation_slots - 3).await;
        for _ in 0..3 {
            let package = builder.prepare(cluster, 1_000, Duration::ZERO);
            certify(cluster, &package).await;
            packages.push(package);
        }
        cluster.wait_for_rotation().await;
        let (other_client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        for package in &packages {
            submit_to(&other_client, lead, &package.signed).await.unwrap();
        }
        let package = builder.prepare(cluster, 1_000, Duration::ZERO);
        submit_to(&builder.client, lead, &package.signed).await.unwrap();
    });
}

#[test]
fn package_that_would_wait_too_long_is_refused_with_a_retry_time_and_counted() {
    [1, 19].into_iter().for_each(check_overload_refusal);
}

fn check_overload_refusal(seed: u64) {
    run_with(build_seeded_config(seed), async |cluster| {
        let builder = Builder::new(cluster, get_builder_key(), 0);
        let [lead, _, absent] = cluster.get_guarantors(0);
        // With two co-guarantors the lead may defer a package, and then has time for another one.
        cluster.kill([absent]);
        cluster.wait_slots(2).await;
        builder.offer(cluster, SLOT * 3 / 4).await.unwrap().unwrap();
        let offers = Vec::from([(); 2].map(|()| builder.offer(cluster, SLOT * 3 / 4)));
        sleep(SLOT / 12).await;
        let excess = builder.prepare(cluster, 1_000, LIGHT_REFINE_TIME);
        let submit_excess = || submit_to(&builder.client, lead, &excess.signed);
        let refusal = expect_refusal(Reason::Overloaded, submit_excess()).await;
        let status = builder.client.fetch_network_status().await.unwrap();
        let expected = CoreQueue {
            running_count: 1,
            waiting_count: 1,
            overloaded_count: 1,
            ..Default::default()
        };
        assert_eq!(
            builder.client.fetch_core_queues(&status).await,
            [expected, CoreQueue::default()].map(Some)
        );
        sleep(Duration::from_millis(refusal.retry_after_ms.into())).await;
        submit_excess().await.unwrap();
        assert_all_within(offers, 2 * SLOT).await;
    });
}

#[test]
fn refine_that_advances_across_a_rotation_is_submitted_once() {
    run_with(build_config(), async |cluster| {
        let builder = Builder::new(cluster, get_builder_key(), 0);
        cluster.wait_slots(ROTATION_SLOTS - 1).await;
        sleep(SLOT * 3 / 4).await;
        assert_all_within(vec![builder.offer(cluster, SLOT * 9 / 10)], SLOT).await;
        // One copy for each member of the first group.
        assert_eq!(builder.attempt_count.load(Relaxed), 3);
    });
}
