//! Cores with several builders: a group signs no more than assurers accept, and reserves first packages.

use coreguard_protocol::{CORE_BUILDER_CAPACITY, DEFAULT_PACKAGES_PER_SLOT, Slot};

use super::*;

/// The most reports of one group that assurers store.
const GROUP_QUOTA: usize = 6 * ROTATION_SLOTS as usize + 24;

/// Runs `scenario` from the start of an epoch in which core 0 accepts only `builder_count` new builders.
fn run_with_builders(builder_count: u32, scenario: impl AsyncFnOnce(&mut Cluster, &[Builder])) {
    run_with_rate(2, builder_count, scenario);
}

fn run_with_rate(
    packages_per_slot: u32,
    builder_count: u32,
    scenario: impl AsyncFnOnce(&mut Cluster, &[Builder]),
) {
    run_with_budget((packages_per_slot, None), builder_count, scenario);
}

fn run_with_budget(
    (packages_per_slot, bytes_per_slot): (u32, Option<u32>),
    builder_count: u32,
    scenario: impl AsyncFnOnce(&mut Cluster, &[Builder]),
) {
    let mut config = ClusterConfig { epoch_count: 1, ..build_config() };
    config.parameters.epoch_slots = 2 * ROTATION_SLOTS;
    run_with(config, async |cluster| {
        let seeds = (0..builder_count).map(|index| development::get_seed(2_000_000 + index));
        let builders =
            Vec::from_iter(seeds.map(|seed| Builder::new(cluster, seed.derive_signing_key(), 0)));
        let get_hash =
            |builder: &Builder| BuilderAuthorizer { core: 0, builder: builder.key.public() }.hash();
        cluster.append_record(10, |roster| {
            roster.authorizers[0] = builders.iter().map(get_hash).collect();
            roster.set_packages_per_slot(packages_per_slot);
            roster.set_bytes_per_slot(bytes_per_slot);
        });
        cluster.publish_schedule().await;
        cluster.wait_for_rotation().await;
        scenario(cluster, &builders).await;
    });
}

/// Submits `package_count` packages of each builder to `lead`, without retries. Returns how many got a
/// receipt, and requires that the others are refused as `RateLimited`.
async fn count_certified(
    cluster: &mut Cluster,
    builders: &[Builder],
    lead: HostIndex,
    package_count: usize,
) -> usize {
    let client = &cluster.create_client();
    let packages = Vec::from_iter(
        (builders.iter().cycle().take(builders.len() * package_count))
            .map(|builder| builder.prepare(cluster, 1_000, Duration::ZERO)),
    );
    let results =
        join_all(packages.iter().map(|package| submit_to(client, lead, &package.signed))).await;
    for refusal in results.iter().filter_map(|result| result.as_ref().err()) {
        assert_eq!(refusal.reason, Reason::RateLimited);
    }
    results.iter().flatten().count()
}

#[test]
fn bursts_of_many_builders_stay_within_the_group_quota_and_leave_room_for_first_packages() {
    run_with_builders(31, async |cluster, builders| {
        let (steady, others) = builders.split_at(1);
        let group = cluster.get_guarantors(0);
        let mut certified_count = 0;
        for lead in group.into_iter().cycle().take(ROTATION_SLOTS as usize) {
            assert_eq!(count_certified(cluster, steady, lead, 1).await, 1);
            certified_count += 1 + count_certified(cluster, others, lead, 4).await;
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
        assert!((40..=GROUP_QUOTA * 2 / 3).contains(&certified_count), "{certified_count}");
    });
}

#[test]
fn first_packages_within_the_capacity_are_admitted_during_a_flood() {
    run_with_builders(CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        for _ in 0..2 * ROTATION_SLOTS {
            let lead = cluster.get_guarantors(0)[0];
            assert_ne!(count_certified(cluster, &builders[..1], lead, 8).await, 0);
            assert_eq!(count_certified(cluster, &builders[1..], lead, 1).await, builders.len() - 1);
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
    });
}

/// Each builder sends a first package of `len` bytes in every slot, after a flood by the first builder.
fn check_first_packages(budget: (u32, Option<u32>), len: usize) {
    for builder_count in 2..=CORE_BUILDER_CAPACITY as u32 {
        run_with_budget(budget, builder_count, async |cluster, builders| {
            for slot_index in 0..2 * ROTATION_SLOTS as usize {
                let (group, next_slot) = (cluster.get_guarantors(0), cluster.get_slot() + 1);
                for (index, builder) in builders.iter().enumerate() {
                    let package = builder.prepare(cluster, len, Duration::ZERO);
                    let result = submit_to(&builder.client, group[0], &package.signed).await;
                    assert!(
                        result.is_ok(),
                        "builder {index} of {builder_count}, slot {slot_index}"
                    );
                    if index == 0 {
                        for lead in group {
                            count_certified(cluster, &builders[..1], lead, 8).await;
                        }
                    }
                }
                cluster.wait_for_slot(next_slot).await;
            }
        });
    }
}

#[test]
fn first_packages_are_admitted_if_the_budget_is_one_package() {
    check_first_packages((1, None), 1_000);
}

#[test]
fn first_packages_are_admitted_if_each_takes_nearly_all_of_bytes_per_slot() {
    check_first_packages((DEFAULT_PACKAGES_PER_SLOT, Some(200_000)), 160_000);
}

#[test]
fn packages_that_arrive_three_slots_after_their_anchors_are_admitted_during_a_flood() {
    run_with_builders(CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        let (steady, mut packages) = (&builders[0], Vec::new());
        for _ in 0..2 * ROTATION_SLOTS {
            let group = cluster.get_guarantors(0);
            for lead in group {
                count_certified(cluster, &builders[1..], lead, 8).await;
            }
            packages.push(steady.prepare(cluster, 1_000, Duration::ZERO));
            if let Some(package) = packages.iter().nth_back(3) {
                submit_to(&steady.client, group[0], &package.signed).await.unwrap();
            }
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
    });
}

#[test]
fn idle_core_admits_a_burst_of_four_in_the_first_slot_of_a_rotation() {
    run_with_builders(CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        let lead = cluster.get_guarantors(0)[0];
        assert_eq!(count_certified(cluster, &builders[..1], lead, 4).await, 4);
    });
}

/// One builder sends a package per slot, but `delayed_count` consecutive ones four slots late.
/// Three others each offer `other_count` per slot.
fn check_delayed_packages(delayed_count: Slot, other_count: usize) {
    run_with_builders(CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        let (steady, mut queue) = (&builders[0], Vec::new());
        let delayed_offsets = 2 * ROTATION_SLOTS + 1..=2 * ROTATION_SLOTS + delayed_count;
        for offset in 0..3 * ROTATION_SLOTS {
            let group = cluster.get_guarantors(0);
            for lead in group.into_iter().cycle().take(other_count) {
                count_certified(cluster, &builders[1..], lead, 1).await;
            }
            let delay_slots = if delayed_offsets.contains(&offset) { 4 } else { 0 };
            queue.push((offset + delay_slots, steady.prepare(cluster, 1_000, Duration::ZERO)));
            for (_, package) in queue.iter().filter(|(due_offset, _)| *due_offset == offset) {
                submit_to(&steady.client, group[0], &package.signed).await.unwrap();
            }
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
    });
}

#[test]
fn one_delayed_package_is_admitted_during_a_flood() {
    check_delayed_packages(1, 6);
}

#[test]
fn consecutive_delayed_packages_are_admitted_whatever_the_backlog() {
    check_delayed_packages(4, 1);
}

#[test]
fn consecutive_delayed_packages_are_admitted_during_a_flood() {
    check_delayed_packages(4, 6);
}

/// Submits packages of `package_count` earlier anchor slots in the first slot of a rotation.
fn check_late_packages(packages_per_slot: u32, package_count: usize, interval_slots: Slot) {
    run_with_rate(packages_per_slot, CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        let (builder, mut packages) = (&builders[0], Vec::new());
        for _ in 0..package_count {
            cluster.wait_slots(interval_slots).await;
            packages.push(builder.prepare(cluster, 1_000, Duration::ZERO));
        }
        cluster.wait_for_rotation().await;
        for package in packages {
            submit_to(&builder.client, cluster.get_guarantors(0)[0], &package.signed)
                .await
                .unwrap();
        }
    });
}

#[test]
fn four_late_packages_are_admitted_in_the_first_slot_of_a_rotation() {
    check_late_packages(2, 4, 2);
}

#[test]
#[should_panic(expected = "RateLimited")]
fn five_late_packages_are_admitted_in_the_first_slot_of_a_rotation() {
    check_late_packages(2, 5, 1);
}

#[test]
fn new_network_admits_a_late_package_of_every_slot_of_the_last_rotation() {
    check_late_packages(DEFAULT_PACKAGES_PER_SLOT, ROTATION_SLOTS as usize - 1, 1);
}

#[test]
fn late_package_is_admitted_after_a_burst_in_the_first_slot_of_a_rotation() {
    for builder_count in [1, CORE_BUILDER_CAPACITY as u32] {
        run_with_builders(builder_count, async |cluster, builders| {
            cluster.wait_slots(ROTATION_SLOTS - 3).await;
            let late_package = builders[0].prepare(cluster, 1_000, Duration::ZERO);
            cluster.wait_for_rotation().await;
            let lead = cluster.get_guarantors(0)[0];
            assert_eq!(count_certified(cluster, &builders[..1], lead, 4).await, 4);
            submit_to(&builders[0].client, lead, &late_package.signed).await.unwrap();
        });
    }
}

#[test]
fn simultaneous_bursts_at_three_leads_need_at_most_one_retry() {
    run_with_builders(CORE_BUILDER_CAPACITY as u32, async |cluster, builders| {
        let (slot, mut submissions) = (cluster.get_slot(), Vec::new());
        for (builder, lead) in builders.iter().zip(cluster.get_guarantors(0)) {
            for _ in 0..4 {
                submissions.push((builder, lead, builder.prepare(cluster, 1_000, Duration::ZERO)));
            }
        }
        // Three packages are reserved, and the unreserved part has eight. A retry waits for its builder's
        // backlog, which drains by one package in 1.5 slots.
        for (submission_slot, min_count) in [(slot, 11), (slot + 2, 12)] {
            cluster.wait_for_slot(submission_slot).await;
            let results = submissions
                .iter()
                .map(|(builder, lead, package)| submit_to(&builder.client, *lead, &package.signed));
            let certified_count = join_all(results).await.iter().flatten().count();
            assert!(certified_count >= min_count, "{certified_count} in slot {submission_slot}");
        }
        assert_eq!(cluster.get_slot(), slot + 2);
    });
}

#[test]
fn restart_does_not_renew_the_report_budget() {
    run_with_builders(30, async |cluster, builders| {
        let (group, end_slot) = (cluster.get_guarantors(0), cluster.get_slot() + ROTATION_SLOTS);
        let mut certified_count = 0;
        while cluster.get_slot() < end_slot {
            certified_count += count_certified(cluster, builders, group[0], 1).await;
            if cluster.get_slot() + 6 == end_slot {
                cluster.kill(group);
                cluster.restart(group).await;
                cluster.wait_for_slot(cluster.get_slot() + 1).await;
            }
            cluster.wait_for_slot(cluster.get_slot() + 1).await;
        }
        assert!((40..=GROUP_QUOTA * 2 / 3).contains(&certified_count), "{certified_count}");
    });
}
