//! Promise P1: one report per package, and signatures only from current guarantors.

use std::{path::Path, sync::Arc, time::Duration};

use coreguard_client::PackageBuilder;
use coreguard_protocol::{ChainView, Reason, Refusal, VerifiedReceipt};
use coreguard_simulation::{
    Cluster, ClusterConfig, HostIndex, TestPackage, delay_current_job, get_builder_key,
};
use coreguard_store::{Fault, FaultKind, FileSystem};
use tokio::time::sleep;

use crate::support::*;

/// Has the first guarantor of core 0 sign a package, and returns both.
async fn sign_package(cluster: &mut Cluster) -> (HostIndex, Arc<TestPackage>) {
    let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
    let signer = cluster.get_guarantors(0)[0];
    submit_to(&client, signer, &package.signed).await.expect("the package is valid");
    assert!(cluster.observer.has_signed(signer, &package));
    (signer, package)
}

/// Restarts `signer` and submits `package` again, for which its refine may now give another report.
async fn resubmit(
    cluster: &mut Cluster,
    signer: HostIndex,
    package: &TestPackage,
    is_altered: bool,
) -> Result<VerifiedReceipt, Refusal> {
    cluster.get_host(signer).behavior.lock().alters_repeated_refines = is_altered;
    cluster.restart([signer]).await;
    let has_synced = |cluster: &Cluster| {
        cluster.get_host(signer).get_status().is_some_and(|status| !status.is_syncing)
    };
    assert!(cluster.wait_until(1, has_synced).await);
    submit_to(&cluster.create_client(), signer, &package.signed).await
}

#[test]
fn failure_mode_1_restarted_guarantor_refuses_a_conflicting_report() {
    run(async |cluster| {
        let (signer, package) = sign_package(cluster).await;
        expect_refusal(Reason::ConflictingReport, resubmit(cluster, signer, &package, true)).await;
        cluster.cut_power(signer);
        expect_refusal(Reason::ConflictingReport, resubmit(cluster, signer, &package, true)).await;
        resubmit(cluster, signer, &package, false).await.expect("the same report is signed again");
    });
}

#[test]
fn failure_mode_1_guarantor_without_its_history_refuses_to_sign() {
    run(async |cluster| {
        let (signer, package) = sign_package(cluster).await;
        cluster.kill([signer]);
        cluster.get_host(signer).disk.remove(Path::new("/data/signing")).unwrap();
        expect_refusal(Reason::AnchoredBeforeStart, resubmit(cluster, signer, &package, true))
            .await;
        cluster.wipe_disk(signer);
        expect_refusal(Reason::AnchoredBeforeStart, resubmit(cluster, signer, &package, true))
            .await;
    });
}

#[test]
fn failure_mode_1_restart_with_a_slower_clock_does_not_reopen_a_signed_slot() {
    run(async |cluster| {
        // Both errors are within the allowed skew of every other validator's clock.
        let signer = cluster.get_guarantors(0)[0];
        cluster.get_host(signer).set_clock_offset(490);
        let work = PackageBuilder::compute(1).build().unwrap();
        let (network, key) = (cluster.schedule.network(), get_builder_key());
        let package =
            cluster.observer.register(work.sign(network, 0, cluster.get_slot() + 1, &key));
        sleep(cluster.parameters().slot_duration() - Duration::from_millis(480)).await;
        let client = cluster.create_client();
        let submission = submit_to(&client, signer, &package.signed);
        assert!(tokio::time::timeout(Duration::from_millis(150), submission).await.is_err());
        assert!(cluster.observer.has_signed(signer, &package));

        cluster.wipe_disk(signer);
        cluster.get_host(signer).set_clock_offset(-490);
        expect_refusal(Reason::AnchoredBeforeStart, resubmit(cluster, signer, &package, true))
            .await;
    });
}

#[test]
fn failure_mode_2_gap_in_the_signing_history_is_not_permission() {
    run(async |cluster| {
        let (signer, _) = sign_package(cluster).await;
        let old_disk = cluster.get_host(signer).disk.snapshot();
        let (_, package) = sign_package(cluster).await;
        cluster.replace_disk(signer, old_disk);
        expect_refusal(Reason::AnchoredBeforeStart, resubmit(cluster, signer, &package, true))
            .await;
    });
}

#[test]
fn failure_mode_2_ended_signing_window_is_not_permission_when_all_clocks_go_back() {
    check_clocks_going_back(false, Reason::StaleAnchor);
}

/// The slots then repeat, and only the signing log protects the package.
#[test]
fn failure_mode_2_ended_signing_window_is_not_permission_when_all_floors_are_lost_too() {
    check_clocks_going_back(true, Reason::ConflictingReport);
}

fn check_clocks_going_back(are_floors_lost: bool, expected: Reason) {
    run(async |cluster| {
        let (signer, package) = sign_package(cluster).await;
        cluster.wait_slots(16).await;
        let offset = cluster.parameters().slot_duration() * 18;
        if are_floors_lost {
            cluster.list_hosts().for_each(|host| cluster.cut_power(host));
            for host in cluster.list_hosts() {
                // The ledger's head is a floor too.
                let disk = cluster.get_host(host).disk.snapshot();
                for (path, _) in disk.list_files() {
                    if path.starts_with("/data/ledger") {
                        disk.remove(&path).expect("a listed file");
                    }
                }
                cluster.replace_disk(host, disk);
                cluster
                    .open_store(host)
                    .files()
                    .write_state("time-floor", &[])
                    .expect("the disk works");
            }
        }
        cluster.hosts.iter().for_each(|host| host.set_clock_offset(-(offset.as_millis() as i64)));
        cluster.get_host(signer).behavior.lock().alters_repeated_refines = true;
        cluster.restart(cluster.list_hosts()).await;
        cluster.wait_slots(2).await;
        if are_floors_lost {
            // The network's time does go back, so a co-guarantor may repeat its signature.
            cluster.follow_host_time(signer);
        }
        let client = cluster.create_client();
        expect_refusal(expected, submit_to(&client, signer, &package.signed)).await;
    });
}

#[test]
fn guarantor_whose_signing_log_fails_does_not_sign() {
    for kind in [FaultKind::NoSpace, FaultKind::SyncError] {
        run(async |cluster| {
            let (signer, _) = sign_package(cluster).await;
            cluster.get_host(signer).disk.set_fault(Some(Fault { kind, after_operations: 0 }));
            let package = certify_small(cluster, 0).await;
            cluster.wait_slots(1).await;
            assert!(cluster.observer.count_refines(signer, &package) > 0);
            assert!(!cluster.observer.has_signed(signer, &package));
            cluster.get_host(signer).disk.set_fault(None);
            sign_package(cluster).await;
        });
    }
}

#[test]
fn no_signature_leaves_later_than_one_slot_after_the_rotation() {
    // Refine starts in the rotation's first slot, and the rotation has four.
    for (refine_slots, is_signed) in [(4.9, true), (5.0, false)] {
        run(async |cluster| {
            let (package, group) = (prepare_small(cluster, 0), cluster.get_guarantors(0));
            let delay = cluster.parameters().slot_duration().mul_f64(refine_slots);
            for host in group {
                cluster.get_host(host).behavior.lock().on_refine =
                    Some(Arc::new(move || delay_current_job(delay)));
            }
            let result = submit_to(&cluster.create_client(), group[0], &package.signed).await;
            assert_eq!(result.is_ok(), is_signed);
            cluster.wait_slots(1).await;
            assert_eq!(
                group.map(|host| cluster.observer.has_signed(host, &package)),
                [is_signed; 3]
            );
            certify(cluster, &package).await;
        });
    }
}

#[test]
fn nothing_is_signed_in_an_epoch_that_no_record_covers() {
    run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 9) }, async |cluster| {
        cluster.wait_for_slot(cluster.parameters().epoch_slots).await;
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        for host in cluster.list_hosts() {
            expect_refusal(Reason::UnknownEpoch, submit_to(&client, host, &package.signed)).await;
        }
        cluster.replace_validator(0, 10);
        cluster.publish_schedule().await;
        certify(cluster, &package).await;
    });
}
