//! A builder is told the true outcome of its package, and the cause of a failure.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::{
    Client, ClientConfig, PackageBuilder, SignedPackage, SubmitError, SubmitOptions,
};
use coreguard_node::ShardRelay;
use coreguard_protocol::{
    Reason, SigningKey, VerifiedReceipt, codec,
    messages::{GuaranteeKey, Status, kind},
};
use coreguard_runtime::TokioClock;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, get_builder_key};
use coreguard_store::{Fault, FaultKind};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const EXPIRED: &str = "expired without a receipt";
const UNKNOWN: &str = "outcome is unknown";
pub const SEGMENT_KINDS: [u8; 4] = [
    kind::GET_SEGMENTS,
    kind::GET_SEGMENT_SHARDS,
    kind::GET_JUSTIFIED_SEGMENT_SHARDS,
    kind::GET_HELD_SEGMENT_SHARDS,
];

/// Submits `package` from a new client, as after a restart of the builder.
async fn submit(
    cluster: &mut Cluster,
    package: &SignedPackage,
) -> Result<VerifiedReceipt, SubmitError> {
    let options = SubmitOptions { timeout: Duration::from_secs(150), ..Default::default() };
    cluster.create_client().submit(package, options).await
}

#[track_caller]
fn assert_failure(result: Result<VerifiedReceipt, SubmitError>, outcome: &str, cause: &str) {
    let message = result.unwrap_err().to_string();
    let summary = message.lines().next().unwrap();
    assert!(summary.contains(outcome) && summary.contains(cause), "{message}");
}

fn fill_disks(cluster: &Cluster, hosts: impl IntoIterator<Item = HostIndex>) {
    let fault = Fault { kind: FaultKind::NoSpace, after_operations: 0 };
    hosts.into_iter().for_each(|host| cluster.get_host(host).disk.set_fault(Some(fault)));
}

#[test]
fn resubmission_after_the_signing_window_returns_the_receipt() {
    run(async |cluster| {
        let package = certify_small(cluster, 0).await;
        for delay_secs in [80, 200] {
            sleep(Duration::from_secs(delay_secs)).await;
            certify(cluster, &package).await;
        }
    });
}

#[test]
fn resubmission_after_its_import_expired_returns_the_receipt() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 4;
    run_with(config, async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        let expiry_slot = cluster.parameters().get_expiry_slot(exporter.signed.anchor_slot);
        cluster.wait_for_slot(expiry_slot - 1).await;
        let importer = cluster.prepare(0, PackageBuilder::compute(1).import(exporter.hash(), 0));
        certify(cluster, &importer).await;
        cluster.wait_for_rotation().await;
        certify(cluster, &importer).await;
    });
}

#[test]
fn resubmission_after_retention_has_an_unknown_outcome() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 12;
    run_with(config, async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        assert_failure(submit(cluster, &package.signed).await, UNKNOWN, "retention");
    });
}

#[test]
fn package_with_an_unknown_import_is_not_rejected() {
    run(async |cluster| {
        let exporter = prepare_small(cluster, 1);
        let importer = cluster.prepare(0, PackageBuilder::compute(1).import(exporter.hash(), 0));
        assert_failure(submit(cluster, &importer.signed).await, UNKNOWN, "reason code 13");
        certify(cluster, &exporter).await;
        certify(cluster, &importer).await;
    });
}

#[test]
fn only_the_schedule_proves_that_a_builder_is_unauthorized() {
    run(async |cluster| {
        let [first, second, _] = cluster.get_guarantors(0);
        for host in [first, second] {
            cluster.hosts[usize::from(host)].settings.denied_builders =
                vec![get_builder_key().public()];
        }
        cluster.restart([first, second]).await;
        assert!(cluster.wait_until_signing(2).await);
        let package = prepare_small(cluster, 0);
        assert_failure(submit(cluster, &package.signed).await, UNKNOWN, "reason code 6");
        cluster.wait_for_rotation().await;
        certify(cluster, &package).await;

        let (work, key) = (PackageBuilder::compute(1).build().unwrap(), SigningKey::new([9; 32]));
        let package = work.sign(cluster.create_client().network(), 0, cluster.get_slot(), &key);
        assert_failure(submit(cluster, &package).await, "rejected", "reason code 6");
        // Unlike expiry, that proof needs no guarantor.
        cluster.kill([first]);
        cluster.wait_slots(cluster.parameters().window_slots()).await;
        assert_failure(submit(cluster, &package).await, "rejected", "reason code 6");
    });
}

#[test]
fn package_expires_only_once_a_quorum_has_excluded_it() {
    run(async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        cluster.wait_slots(cluster.parameters().window_slots()).await;
        cluster.kill(group);
        assert_failure(submit(cluster, &package.signed).await, UNKNOWN, "not yet excluded");
        cluster.restart([group[0]]).await;
        assert_failure(submit(cluster, &package.signed).await, EXPIRED, "signing window");
    });
}

#[test]
fn package_expires_within_three_slots_of_its_settled_slot() {
    run_with(ClusterConfig::new(1, 96), async |cluster| {
        let (package, client) = (prepare_small(cluster, 0), cluster.create_client());
        let settled_slot = cluster.parameters().get_settled_slot(package.signed.anchor_slot);
        cluster.wait_for_slot(settled_slot + 1).await;
        let result = client.submit(&package.signed, SubmitOptions::default()).await;
        assert_failure(result, EXPIRED, "signing window");
        assert!(cluster.get_slot() <= settled_slot + 3, "{settled_slot}, {}", cluster.get_slot());
    });
}

/// The two signers keep the guarantee and all its shards.
#[test]
fn guarantee_that_expired_behind_a_partition_gets_no_receipt() {
    run(async |cluster| {
        let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let majority_client = cluster.create_client();
        cluster.isolate(&group[..2]);
        submit_to(&cluster.create_client(), group[0], &package.signed).await.unwrap_err();
        cluster.wait_slots(cluster.parameters().window_slots()).await;
        let result = majority_client.submit(&package.signed, SubmitOptions::default()).await;
        assert_failure(result, EXPIRED, "");

        cluster.isolate(&[]);
        cluster.wait_slots(80).await;
        let guarantee = cluster.sign_report(
            package.report.clone(),
            [group[0], group[1]],
            package.signed.anchor_slot,
        );
        let mut assurers = cluster.list_assurers(&majority_client, &guarantee).await;
        assurers.retain(|host| !group[..2].contains(host));
        assert_eq!(assurers, [0; 0]);
        assert_failure(submit(cluster, &package.signed).await, EXPIRED, "");
    });
}

#[test]
fn every_certified_package_above_the_rate_limit_gets_its_receipt() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.slot_ms = 100;
    config.link.delay = Duration::from_millis(25);
    run_with(config, async |cluster| {
        let (client, mut submissions) = (cluster.create_client(), Vec::new());
        for _ in 0..150 {
            let (client, package) = (client.clone(), prepare_small(cluster, 0));
            submissions.push(tokio::spawn(async move {
                (package.hash(), client.submit(&package.signed, Default::default()).await)
            }));
            sleep(Duration::from_millis(10)).await;
        }
        let results = join_all(submissions).await.into_iter().map(Result::unwrap);
        let failures: Vec<_> = results.filter(|(_, result)| result.is_err()).collect();
        let lookups =
            failures.iter().map(|&(hash, _)| client.find_guarantee(GuaranteeKey::Package(hash)));
        assert_eq!(join_all(lookups).await.iter().flatten().count(), 0);
        let has_reason = |result: &Result<_, SubmitError>, reason| {
            let refusal = result.as_ref().err().and_then(SubmitError::get_refusal);
            refusal.is_some_and(|refusal| refusal.reason == reason)
        };
        assert!(failures.iter().any(|(_, result)| has_reason(result, Reason::RateLimited)));
        for (_, result) in failures {
            // With such short slots, the last refusal may also be for lack of CPU time.
            let is_overloaded = has_reason(&result, Reason::Overloaded);
            assert_failure(result, EXPIRED, if is_overloaded { "overloaded" } else { "rate" });
        }
    });
}

#[test]
fn full_disks_are_named_as_the_cause() {
    run(async |cluster| {
        fill_disks(cluster, cluster.list_hosts());
        let package = prepare_small(cluster, 0);
        assert_failure(submit(cluster, &package.signed).await, UNKNOWN, "disk is full");
        // These disks also refuse votes, so the ledger is halted.
        cluster.hosts.iter().for_each(|host| host.disk.set_fault(None));
        assert_failure(submit(cluster, &package.signed).await, EXPIRED, "");
    });
}

async fn check_full_disks_of_assurers(cluster: &mut Cluster, package: &SignedPackage) {
    fill_disks(cluster, list_non_guarantors(cluster, 0));
    let options = SubmitOptions { timeout: Duration::from_secs(60), ..Default::default() };
    assert_failure(cluster.create_client().submit(package, options).await, UNKNOWN, "disk is full");
}

#[test]
fn full_disks_of_assurers_are_named_as_the_cause() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.rotation_slots = 12;
    run_with(config, async |cluster| {
        let package = prepare_small(cluster, 0);
        check_full_disks_of_assurers(cluster, &package.signed).await;
    });
}

#[test]
fn full_disks_of_assurers_are_named_with_and_without_relays() {
    for shard_relay in [ShardRelay::Never, ShardRelay::Always] {
        let mut config = ClusterConfig::new(1, 9);
        config.parameters.rotation_slots = 12;
        config.settings.shard_relay = shard_relay;
        run_with(config, async |cluster| {
            let package = cluster.prepare(0, PackageBuilder::compute(1));
            check_full_disks_of_assurers(cluster, &package.signed).await;
        });
    }
}

#[test]
fn unavailable_import_is_named_as_the_cause() {
    run(async |cluster| {
        let exporter = certify_small(cluster, 1).await;
        for host in cluster.list_hosts() {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!SEGMENT_KINDS.contains(&context.kind)).then_some(message)
            }));
        }
        // A restart empties the signers' caches.
        cluster.restart(cluster.get_guarantors(1)).await;
        assert!(cluster.wait_until_signing(2).await);
        let importer = cluster.prepare(0, PackageBuilder::compute(1).import(exporter.hash(), 0));
        assert_failure(submit(cluster, &importer.signed).await, EXPIRED, "imported segments");
    });
}

#[test]
fn clock_of_the_builder_is_advanced_or_named_as_the_cause() {
    run(async |cluster| {
        cluster.wait_slots(20).await;
        for (host, slot_offset) in [(1_000, -20), (1_001, 600)] {
            let slot = cluster.get_slot().checked_add_signed(slot_offset).unwrap();
            let socket = cluster.network.bind(host, cluster.link);
            let config = ClientConfig {
                clock: Arc::new(TokioClock::new(cluster.parameters().get_slot_start(slot))),
                seed: [host as u8; 32].into(),
                ..ClientConfig::new(cluster.schedule.clone(), socket)
            };
            let (client, key) = (Client::new(config).unwrap(), get_builder_key());
            let work = PackageBuilder::compute(1).build().unwrap();
            // The first anchor's slot may not be closed yet, and the next search is two slots later.
            let mut expected = Vec::new();
            let prepare_reports = async {
                for _ in 0..3 {
                    expected.push(cluster.prepare(0, PackageBuilder::compute(1)).report.clone());
                    cluster.wait_slots(1).await;
                }
            };
            let submission = client.submit_work(&work, &key, 0, &[], SubmitOptions::default());
            let ((), result) = tokio::join!(biased; prepare_reports, submission);
            match slot_offset {
                ..0 => assert!(expected.contains(result.unwrap().guarantee().report())),
                _ => assert_failure(result, "local clock", "s ahead"),
            }
        }
    });
}

#[test]
fn no_package_of_a_sequence_waits_longer_than_a_slot() {
    let mut config = ClusterConfig::new(1, 9);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (10, 600);
    run_with(config, async |cluster| {
        let mut latencies = Vec::new();
        for _ in 0..60 {
            let start = Instant::now();
            certify_small(cluster, 0).await;
            latencies.push(start.elapsed());
        }
        latencies.retain(|&latency| latency > cluster.parameters().slot_duration());
        assert!(latencies.is_empty(), "{latencies:?}");
    });
}

#[test]
fn work_is_not_anchored_again_if_its_signers_lose_their_disks_during_the_submission() {
    run(async |cluster| {
        let [first, second, third] = cluster.get_guarantors(0);
        cluster.kill([third]);
        for host in [first, second] {
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!is_submission_kind(context.kind)).then_some(message)
            }));
        }
        let (client, builder) = (cluster.create_client(), PackageBuilder::compute(1));
        let (package, work) = (cluster.prepare(0, builder.clone()), builder.build().unwrap());
        let submission = tokio::spawn(async move {
            client.submit_work(&work, &get_builder_key(), 0, &[], Default::default()).await
        });
        for host in list_non_guarantors(cluster, 0) {
            wait_for_shards(cluster, host, std::slice::from_ref(&package), 1).await;
        }
        for host in [first, second] {
            cluster.wipe_disk(host);
            cluster.get_host(host).behavior.lock().rewrite = None;
        }
        cluster.restart([first, second]).await;
        assert_eq!(submission.await.unwrap().unwrap().guarantee().package_hash(), package.hash());
    });
}

#[test]
fn ended_schedule_is_named_before_a_package_is_anchored() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        cluster.wait_slots(cluster.parameters().epoch_slots).await;
        let client = cluster.create_client();
        let result = timeout(Duration::from_secs(60), client.wait_for_signable_slot(0)).await;
        assert!(result.unwrap().unwrap_err().to_string().contains("the schedule ends"));
    });
}

#[test]
fn false_refusals_of_its_guarantors_reject_no_valid_package() {
    for reason in [Reason::UnknownCode, Reason::IndexOutOfRange] {
        run(async move |cluster| {
            let exporter = certify_small(cluster, 1).await;
            let work = build_work(cluster, 100).import(exporter.hash(), 0);
            let package = cluster.prepare(0, work);
            for host in cluster.get_guarantors(0) {
                let refusal = codec::encode(&Status::Refused(reason.into()));
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(move |context, message| {
                        let is_status = is_submission_kind(context.kind) && !context.is_initiator;
                        Some(if is_status { refusal.clone() } else { message })
                    }));
            }
            let result = submit(cluster, &package.signed).await;
            assert!(!result.is_err_and(|error| error.is_final()), "{reason:?}");
        });
    }
}

#[test]
fn receipt_is_awaited_at_the_guarantors_and_later_by_a_lookup() {
    run(async |cluster| {
        let (package, watcher) = (prepare_small(cluster, 0), cluster.create_client());
        let wait =
            async |core, timeout| watcher.wait_for_receipt(package.hash(), core, timeout).await;
        // The first lookup is after this timeout.
        let (receipt, _) =
            tokio::join!(wait(0, Duration::from_millis(490)), certify(cluster, &package));
        assert_eq!(*receipt.unwrap().guarantee().report(), package.report);

        cluster.wait_slots(2 * cluster.parameters().window_slots()).await;
        let timeout = Duration::from_secs(30);
        assert_eq!(*wait(0, timeout).await.unwrap().guarantee().report(), package.report);
        assert!(matches!(wait(1, timeout).await, Err(SubmitError::Timeout { .. })));
    });
}
