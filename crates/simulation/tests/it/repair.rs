//! The network restores missing shards faster than packages arrive, whatever its repairers do.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod load;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::SubmitOptions;
use coreguard_network::{Endpoint, get_transfer_time};
use coreguard_protocol::{
    Reason, Slot, ValIndex, codec, get_commitment,
    messages::{
        GuaranteeKey, ListPosition, RepairReply, RepairRequest, RepairTarget, count_fewest_holders,
        kind,
    },
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::support::*;

/// At full load, a signer's cache covers four slots. With few packages it would hide faults.
fn build_config(validator_count: ValIndex) -> ClusterConfig {
    let mut config = ClusterConfig::new(1, validator_count);
    config.settings.cache_mib = 0;
    config
}

/// Submits a package of `len` bytes to each core that has two running guarantors, in each of
/// `slot_count` slots.
async fn certify_slots(
    cluster: &mut Cluster,
    slot_count: Slot,
    len: usize,
) -> Vec<Arc<TestPackage>> {
    let (client, mut packages) = (cluster.create_client(), Vec::new());
    for _ in 0..slot_count {
        cluster.wait_for_slot(cluster.get_slot() + 1).await;
        let (running, start) = (cluster.list_running_hosts(), packages.len());
        for core in 0..cluster.parameters().core_count() {
            if cluster.get_guarantors(core).iter().filter(|host| running.contains(host)).count() > 1
            {
                let work = build_work(cluster, len);
                packages.push(cluster.prepare(core, work));
            }
        }
        let submit = |package: &Arc<TestPackage>| {
            let (client, package) = (&client, package.clone());
            async move { client.submit(&package.signed, SubmitOptions::default()).await.unwrap() }
        };
        join_all(packages[start..].iter().map(submit)).await;
    }
    packages
}

/// Returns packages that `hosts` have missed. They are still down, and no scatter is in progress.
async fn miss_packages(
    cluster: &mut Cluster,
    hosts: Range<HostIndex>,
    slot_count: Slot,
    len: usize,
) -> Vec<Arc<TestPackage>> {
    cluster.kill(hosts);
    let packages = certify_slots(cluster, slot_count, len).await;
    cluster.wait_slots(3).await;
    packages
}

async fn replace_disks(cluster: &mut Cluster, hosts: Range<HostIndex>) {
    hosts.clone().for_each(|host| cluster.wipe_disk(host));
    cluster.restart(hosts).await;
}

/// Returns the count of the shards that repairers download from now on.
fn count_copied_shards(cluster: &Cluster) -> Arc<AtomicUsize> {
    let shard_count = Arc::new(AtomicUsize::new(0));
    for host in &cluster.hosts {
        let shard_count = shard_count.clone();
        host.behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let is_shard = context.kind == kind::COPY_SHARDS && !context.is_initiator;
            shard_count.fetch_add(usize::from(is_shard && message.len() > 1), Ordering::Relaxed);
            Some(message)
        }));
    }
    shard_count
}

/// At most a third of the validators are ever down or empty. A validator that rebuilds each shard by
/// itself needs 14 slots after the first outage.
#[test]
fn outages_do_not_add_up() {
    run_with(build_config(105), async |cluster| {
        let packages = miss_packages(cluster, 0..34, 7, 1_000).await;
        cluster.restart(0..34).await;
        cluster.wait_slots(3).await;
        replace_disks(cluster, 34..68).await;
        cluster.wait_slots(3).await;
        replace_disks(cluster, 68..70).await;
        check_readable(cluster, &Vec::from_iter(packages.into_iter().step_by(8))).await;
    });
}

#[test]
fn each_package_is_decoded_once_for_a_third_of_the_validators() {
    run_with(build_config(36), async |cluster| {
        let packages = miss_packages(cluster, 0..11, 4, 200_000).await;
        let shard_count = count_copied_shards(cluster);
        cluster.restart(0..11).await;
        for host in 0..11 {
            wait_for_shards(cluster, host, &packages, 2).await;
        }
        let expected = packages.len() * cluster.parameters().recovery_threshold();
        assert!(shard_count.load(Ordering::Relaxed) <= expected, "{shard_count:?} of {expected}");
    });
}

/// `falsify` changes the replies of four of twelve validators, as repairers and as holders.
fn check_faulty_repairers(max_slots: Slot, falsify: fn(u8, Bytes) -> Option<Bytes>) {
    run_with(build_config(12), async |cluster| {
        let packages = miss_packages(cluster, 0..3, 8, 20_000).await;
        let request_count = Arc::new(AtomicUsize::new(0));
        for host in 8..12 {
            let request_count = request_count.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_repair = context.kind == kind::REPAIR_SHARDS;
                    if context.is_initiator || !is_repair && context.kind != kind::COPY_SHARDS {
                        return Some(message);
                    }
                    request_count.fetch_add(usize::from(is_repair), Ordering::Relaxed);
                    falsify(context.kind, message)
                }));
        }
        cluster.restart(0..3).await;
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, max_slots).await;
        }
        assert!(request_count.load(Ordering::Relaxed) > 0, "no faulty validator was a repairer");
        cluster.kill(4..12);
        check_readable(cluster, &packages).await;
    });
}

#[test]
fn silent_repairers_and_holders_cost_only_time() {
    // Three silent repairers in a row take 2 + 4 + 8 slots.
    check_faulty_repairers(16, |_, _| None);
}

#[test]
fn false_shards_of_repairers_and_holders_cost_only_time() {
    check_faulty_repairers(3, |_, message| {
        let mut bytes = message.to_vec();
        bytes[message.len() / 2] ^= 1;
        Some(bytes.into())
    });
}

#[test]
fn false_claims_that_a_package_cannot_be_rebuilt_cost_only_time() {
    check_faulty_repairers(2, |_, _| Some(codec::encode(&RepairReply::Unavailable)));
    check_faulty_repairers(2, |_, _| Some(codec::encode(&RepairReply::InvalidEncoding)));
}

#[test]
fn repairers_that_crash_during_their_work_cost_only_time() {
    run_with(build_config(12), async |cluster| {
        let packages = miss_packages(cluster, 0..3, 8, 2_000_000).await;
        cluster.restart(0..3).await;
        let has_progress =
            |cluster: &Cluster| cluster.hosts[0].get_status().unwrap().restored_bytes > 0;
        assert!(cluster.wait_until(2, has_progress).await);
        cluster.kill(8..12);
        assert!(!cluster.has_shards(0, &packages));
        for host in 0..3 {
            wait_for_shards(cluster, host, &packages, 5).await;
        }
    });
}

/// A peer of an earlier release refuses CE 216, and serves CE 231.
#[test]
fn validator_regains_its_shards_if_no_other_is_a_repairer() {
    run_with(build_config(18), async |cluster| {
        let packages = miss_packages(cluster, 0..1, 4, 20_000).await;
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_request = context.kind == kind::REPAIR_SHARDS && context.is_initiator;
            Some(if is_request { Bytes::new() } else { message })
        }));
        cluster.restart([0]).await;
        wait_for_shards(cluster, 0, &packages, 4).await;
    });
}

fn build_request(validator: ValIndex, package: &TestPackage) -> RepairRequest {
    let (spec, report_hash) = (&package.report.package_spec, package.report.hash());
    let target = RepairTarget {
        position: ListPosition { anchor_slot: package.signed.anchor_slot, report_hash },
        core: package.signed.core,
        erasure_root: spec.erasure_root.0,
        segments_root: spec.exports_root.0,
        bundle_len: spec.len,
        export_count: spec.exports_count,
    };
    RepairRequest { validator, is_awaited: false, targets: vec![target] }
}

async fn send_request(
    endpoint: &Endpoint,
    host: HostIndex,
    request: &RepairRequest,
) -> Result<RepairReply, Reason> {
    let replies = exchange(endpoint, host, kind::REPAIR_SHARDS, &[&codec::encode(request)]).await;
    Ok(codec::decode(&replies.map_err(|refusal| refusal.reason)?[0]).unwrap())
}

#[test]
fn repairer_refuses_clients_and_impossible_targets_and_finds_no_false_one() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        let (request, endpoint) = (build_request(8, &package), cluster.impersonate(8));
        let shard = package.shards.get_shard(cluster.parameters().get_shard_index(0, 8)).unwrap();
        assert_eq!(
            send_request(&endpoint, 0, &request).await,
            Ok(RepairReply::Shard(shard.into()))
        );
        let client = cluster.create_client();
        assert_eq!(send_request(client.endpoint(), 0, &request).await, Err(Reason::Forbidden));

        let target = request.targets[0];
        for (target, expected) in [
            (RepairTarget { core: 3, ..target }, Err(Reason::Malformed)),
            (RepairTarget { bundle_len: 0, ..target }, Err(Reason::Malformed)),
            (RepairTarget { bundle_len: u32::MAX, ..target }, Err(Reason::Malformed)),
            (RepairTarget { export_count: u16::MAX, ..target }, Err(Reason::Malformed)),
            (RepairTarget { erasure_root: [7; 32], ..target }, Ok(RepairReply::Unavailable)),
            (RepairTarget { export_count: 0, ..target }, Ok(RepairReply::Unavailable)),
        ] {
            let request = RepairRequest { targets: vec![target], ..request.clone() };
            assert_eq!(send_request(&endpoint, 0, &request).await, expected, "{target:?}");
        }
        let request = RepairRequest { validator: 9, ..request };
        assert_eq!(send_request(&endpoint, 0, &request).await, Err(Reason::Malformed));
    });
}

#[test]
fn validator_that_claims_to_lack_everything_takes_neither_the_link_nor_the_turns_of_others() {
    const LIAR: HostIndex = 11;
    const REPAIR_MBIT: u32 = 8;
    let mut config = build_config(12);
    config.settings.repair_mbit = REPAIR_MBIT.try_into().unwrap();
    run_with(config, async |cluster| {
        let held = certify_slots(cluster, 3, 1_000_000).await;
        let missed = miss_packages(cluster, 0..2, 4, 200_000).await;
        let requests = Vec::from_iter(held.iter().map(|each| build_request(LIAR, each)));
        let endpoint = &cluster.impersonate(LIAR);
        let repeat_request = async |host, request: &RepairRequest| loop {
            let request = RepairRequest { is_awaited: true, ..request.clone() };
            send_request(endpoint, host, &request).await.unwrap();
        };
        let flood = (2..LIAR).flat_map(|host| requests.iter().map(move |each| (host, each)));
        let flood = join_all(flood.map(|(host, request)| repeat_request(host, request)));
        let check = async {
            cluster.wait_slots(1).await;
            let get_received_bytes =
                |cluster: &Cluster| cluster.hosts[5].get_status().unwrap().network.received_bytes;
            let start_bytes = get_received_bytes(cluster);
            sleep(Duration::from_secs(20)).await;
            let received_mbit = (get_received_bytes(cluster) - start_bytes) * 8 / 20_000_000;
            assert!(received_mbit <= REPAIR_MBIT.into(), "{received_mbit} Mbit/s");
            cluster.restart(0..2).await;
            for host in 0..2 {
                wait_for_shards(cluster, host, &missed, 2).await;
            }
        };
        tokio::select! {
            biased;
            _ = flood => unreachable!("the flood never ends"),
            () = check => {}
        }
    });
}

#[test]
fn package_that_a_builder_awaits_precedes_newer_ones() {
    run_with(build_config(9), async |cluster| {
        let packages = miss_packages(cluster, 0..2, 12, 600_000).await;
        let (oldest, key) = (&packages[..1], GuaranteeKey::Package(packages[0].hash()));
        cluster.hosts[0].settings.repair_mbit = 1.try_into().unwrap();
        cluster.restart([0]).await;
        cluster.wait_slots(1).await;
        // Without host 0, there is no quorum.
        cluster.kill([8]);
        assert!(!cluster.has_shards(0, oldest));
        let client = cluster.create_client();
        let guarantee = client.find_guarantee(key).await.unwrap();
        timeout(Duration::from_secs(1), client.collect_receipt(&guarantee)).await.unwrap_err();
        wait_for_shards(cluster, 0, oldest, 2).await;
        client.collect_receipt(&guarantee).await.unwrap();
        let missing_count = cluster.hosts[0].get_status().unwrap().missing_shard_count;
        assert!(missing_count > packages.len() / 2, "{missing_count} of {}", packages.len());
    });
}

#[test]
fn missing_bytes_include_old_packages_that_are_smaller_than_the_newest() {
    let mut config = build_config(6);
    config.settings.repair_mbit = 1.try_into().unwrap();
    run_with(config, async |cluster| {
        let mut packages = certify_slots(cluster, 20, 1_000).await;
        packages.extend(certify_slots(cluster, 8, 4_000_000).await);
        cluster.wait_slots(30).await;
        replace_disks(cluster, 0..1).await;
        cluster.wait_slots(4).await;
        let missing = packages.chunks(1).filter(|each| !cluster.has_shards(0, each));
        let get_len = |each: &[Arc<TestPackage>]| {
            get_commitment(cluster.parameters(), &each[0].report).get_shard_len() as u64
        };
        let expected: u64 = missing.map(get_len).sum();
        let actual = cluster.get_host(0).get_status().unwrap().repair.missing_bytes;
        assert!(
            expected > 0 && actual.abs_diff(expected) <= expected / 10,
            "{actual} for {expected}"
        );
    });
}

#[test]
fn status_shows_the_fewest_holders_the_backlog_and_the_remaining_time() {
    let mut config = build_config(9);
    config.settings.repair_mbit = 1.try_into().unwrap();
    run_with(config, async |cluster| {
        let list_statuses = |cluster: &Cluster| {
            Vec::from_iter(cluster.hosts.iter().map(|host| host.get_status().unwrap().repair))
        };
        let packages = miss_packages(cluster, 0..2, 12, 600_000).await;
        (2..9).for_each(|host| cluster.hosts[host].settings.repair_mbit = 99.try_into().unwrap());
        cluster.restart(0..9).await;
        cluster.wait_slots(4).await;
        let statuses = list_statuses(cluster);
        assert_eq!(count_fewest_holders(&statuses), 7);

        let missing =
            Vec::from_iter(packages.chunks(1).filter(|each| !cluster.has_shards(0, each)));
        let slots = BTreeSet::from_iter(missing.iter().map(|each| each[0].signed.anchor_slot));
        let status = &statuses[0];
        assert_eq!(BTreeSet::from_iter(status.incomplete_slots.iter().cloned().flatten()), slots);
        assert_eq!(status.missing_shard_count, missing.len() as u64);
        let shard_len = get_commitment(cluster.parameters(), &packages[0].report).get_shard_len();
        assert_eq!(status.missing_bytes, (missing.len() * shard_len) as u64);
        // Up to half of its rate goes to the packages that it rebuilds for others.
        let min_time = get_transfer_time(missing.len() * shard_len, 1);
        let estimate = status.estimate_remaining_time().unwrap();
        assert!((min_time * 3 / 4..min_time * 5 / 2).contains(&estimate), "{estimate:?}");
        let is_whole = |cluster: &Cluster| count_fewest_holders(&list_statuses(cluster)) == 9;
        assert!(cluster.wait_until(30, is_whole).await);
        assert!((0..2).all(|host| cluster.has_shards(host, &packages)));
    });
}
