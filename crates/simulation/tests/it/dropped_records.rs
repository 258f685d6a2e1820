//! Packages that were guaranteed under a schedule record that is dropped afterwards. Only a record
//! from before the ledger's first block, or from another branch of a fork, can be dropped.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{slice::from_ref, sync::Arc};

use bytes::Bytes;
use coreguard_client::{Error, Verdict};
use coreguard_ledger::Request;
use coreguard_network::MessageContext;
use coreguard_protocol::{
    ChainView, Slot, VerifiedGuarantee, WorkPackageHash, codec,
    messages::{GuaranteeKey, GuaranteeLookup, kind},
};
use coreguard_simulation::{Cluster, HostIndex, TestPackage, Violation, simulate};

use crate::{
    follow::{collect_hashes, create_cursor, resume_from},
    ledger_halts::resume_ledger,
    schedule_conflicts::{
        append_signed, build_config, get_schedule, has_true_records, restart_exited,
    },
    support::*,
};

/// Gives the first `dropped_count` hosts a record with other guarantors, halts the ledger, and runs
/// `scenario`. Those hosts may sign as their own record assigns them.
fn run_split(
    validator_count: HostIndex,
    dropped_count: HostIndex,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    let outcome = simulate(build_config(validator_count), async |cluster| {
        cluster.wait_for_rotation().await;
        append_signed(&cluster.schedule, 100, |record| record.seed = [0; 32]);
        for host in cluster.list_hosts() {
            // As in an earlier release, nothing repairs the split.
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                let is_stalled = context.kind == kind::GET_SCHEDULE_RANGE
                    || context.kind == kind::LEDGER
                        && matches!(codec::decode(&message), Ok(Request::Deliver(_)));
                (!is_stalled || !context.is_initiator).then_some(message)
            }));
            let seed = [(host < dropped_count).into(); 32];
            append_signed(get_schedule(cluster, host), 100, |record| record.seed = seed);
        }
        scenario(cluster).await;
    });
    let mut violations = outcome.violations;
    violations.retain(
        |each| !matches!(each, Violation::NotCurrent { host, .. } if *host < dropped_count),
    );
    assert_eq!(violations, []);
}

/// Waits for a rotation in which only the dropped record assigns a pair of its holders to core 0, and
/// returns one of them.
async fn wait_for_dropped_pair(cluster: &Cluster, dropped_count: HostIndex) -> HostIndex {
    loop {
        cluster.wait_for_rotation().await;
        let (slot, kept) = (cluster.get_slot(), cluster.get_guarantors(0));
        let epoch = get_schedule(cluster, 0).get_epoch_at(slot).unwrap();
        let group = epoch.get_guarantors(0, slot).unwrap();
        let signers = Vec::from_iter(group.into_iter().filter(|&host| host < dropped_count));
        if signers.len() >= 2 && group.iter().filter(|host| kept.contains(host)).count() < 2 {
            return signers[0];
        }
    }
}

/// Submits a package that only the dropped record's guarantors sign.
async fn submit_to_dropped_side(
    cluster: &mut Cluster,
    dropped_count: HostIndex,
) -> Arc<TestPackage> {
    let guarantor = wait_for_dropped_pair(cluster, dropped_count).await;
    let package = prepare_small(cluster, 0);
    let _ = cluster.create_client().submit_to(guarantor, &package.signed, Default::default()).await;
    for host in 0..dropped_count {
        wait_for_shards(cluster, host, from_ref(&package), 10).await;
    }
    package
}

/// Submits one package to guarantors of each half of six validators. All store their shards, and hosts
/// 0 to 2 a guarantee that is invalid under the kept record.
async fn submit_to_both_sides(cluster: &mut Cluster) -> Arc<TestPackage> {
    let guarantors = loop {
        let dropped = wait_for_dropped_pair(cluster, 3).await;
        let kept = Vec::from_iter(cluster.get_guarantors(0).into_iter().filter(|&host| host >= 3));
        if kept.len() >= 2 {
            break [dropped, kept[0]];
        }
    };
    let (package, client) = (prepare_small(cluster, 0), cluster.create_client());
    let submit = |guarantor| client.submit_to(guarantor, &package.signed, Default::default());
    futures::future::join_all(guarantors.map(submit)).await;
    for host in cluster.list_hosts() {
        wait_for_shards(cluster, host, from_ref(&package), 10).await;
        assert_eq!(has_valid_guarantee(cluster, host, &package).await, host >= 3);
    }
    package
}

async fn has_valid_guarantee(cluster: &Cluster, host: HostIndex, package: &TestPackage) -> bool {
    let node = cluster.get_host(host).node.as_ref().unwrap();
    let stored = node.find_stored_guarantees(GuaranteeKey::Package(package.hash())).await.unwrap();
    VerifiedGuarantee::verify(&*cluster.schedule, stored[0].guarantee().clone()).is_ok()
}

/// Starts the ledger. Unless the kept side is a quorum, it first follows the operator guide.
async fn repair_split(cluster: &mut Cluster, dropped_count: HostIndex) {
    repair_split_with(cluster, dropped_count, |_| {}).await;
}

/// As [`repair_split`], with the faults that `inject_faults` adds before the repair.
async fn repair_split_with(
    cluster: &mut Cluster,
    dropped_count: HostIndex,
    inject_faults: impl FnOnce(&Cluster),
) {
    cluster.wait_slots(40).await;
    resume_ledger(cluster);
    inject_faults(cluster);
    if cluster.list_hosts().len() - usize::from(dropped_count) < cluster.parameters().quorum() {
        (0..dropped_count)
            .for_each(|host| remove_files(cluster, host, &["ledger/", "logs/schedule"]));
        cluster.restart(0..dropped_count).await;
        cluster.publish_schedule().await;
    }
    restart_exited(cluster, 30).await;
    assert!(cluster.list_hosts().all(|host| has_true_records(cluster, host)));
}

async fn check_listing_and_follower(cluster: &mut Cluster, expected: &[WorkPackageHash]) {
    let listed = cluster.create_client().list_guarantees(0, 0..Slot::MAX).await;
    let listed =
        listed.unwrap_or_else(|error| panic!("the listing fails after the repair: {error}"));
    assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), expected);
    let mut follower = resume_from(cluster, &create_cursor(cluster, None));
    assert_eq!(collect_hashes(cluster, &mut follower, 10).await, expected);
}

fn check_reads_after_repair(validator_count: HostIndex, dropped_count: HostIndex) {
    run_split(validator_count, dropped_count, async |cluster| {
        let dropped = submit_to_dropped_side(cluster, dropped_count).await;
        repair_split(cluster, dropped_count).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        check_listing_and_follower(cluster, &[package.hash()]).await;

        // The answer then needs a validator that stores the invalid guarantee.
        cluster.kill([validator_count - 1]);
        let key = GuaranteeKey::Package(dropped.hash());
        let result = cluster.create_client().find_guarantee(key).await;
        assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn reports_of_an_automatically_dropped_record_fail_no_read() {
    check_reads_after_repair(9, 2);
}

#[test]
fn reports_of_a_record_of_a_third_fail_no_read() {
    check_reads_after_repair(6, 2);
    check_reads_after_repair(9, 3);
}

/// To a reader, half of the validators then look like liars. See `journal/bugs/repaired-split-stops-listing.md`.
#[test]
fn reports_of_a_record_of_half_fail_only_the_listings_of_their_slots() {
    run_split(6, 3, async |cluster| {
        let dropped = submit_to_dropped_side(cluster, 3).await;
        repair_split(cluster, 3).await;
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(40).await;
        let (client, later_slots) =
            (cluster.create_client(), dropped.signed.anchor_slot + 1..Slot::MAX);
        client.list_guarantees(0, 0..Slot::MAX).await.unwrap_err();
        let listed = client.list_guarantees(0, later_slots).await.unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(|each| each.package_hash())), [package.hash()]);
        let mut follower = resume_from(cluster, &create_cursor(cluster, None));
        assert_eq!(collect_hashes(cluster, &mut follower, 10).await, [package.hash()]);
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn certified_report_of_a_dropped_record_is_not_denied() {
    run_split(6, 5, async |cluster| {
        let package = submit_to_dropped_side(cluster, 5).await;
        repair_split(cluster, 5).await;
        cluster.wait_slots(60).await;
        let client = cluster.create_client();
        let result = client.find_guarantee(GuaranteeKey::Package(package.hash())).await;
        assert!(!matches!(result, Err(Error::NotFound(_))), "{result:?}");
        let verdict = client.fetch_verdict(0, package.signed.anchor_slot, package.hash()).await;
        assert!(matches!(verdict, Ok(Verdict::Certified(_))), "{verdict:?}");
        assert!((0..5).all(|host| cluster.has_shards(host, from_ref(&package))));
    });
}

#[test]
fn package_of_both_sides_is_read_with_a_third_down() {
    run_split(6, 3, async |cluster| {
        let package = submit_to_both_sides(cluster).await;
        repair_split(cluster, 3).await;
        // An invalid reply counts if a valid one has preceded it, so each holder is tried as the last.
        for down_hosts in [[3, 4], [3, 5], [4, 5]] {
            cluster.kill(down_hosts);
            for _ in 0..10 {
                let key = GuaranteeKey::Package(package.hash());
                let guarantee = cluster.create_client().find_guarantee(key).await.unwrap();
                assert_eq!(*guarantee.report(), package.report);
            }
            check_listing_and_follower(cluster, &[package.hash()]).await;
            cluster.restart(down_hosts).await;
            cluster.wait_slots(6).await;
        }
        check_readable(cluster, &[package]).await;
    });
}

#[test]
fn package_of_both_sides_is_refilled_from_the_dropped_side() {
    run_split(6, 3, async |cluster| {
        let packages = [submit_to_both_sides(cluster).await];
        repair_split(cluster, 3).await;
        // No valid guarantee remains, except on the disks of the dropped side.
        (0..3).for_each(|host| cluster.cut_power(host));
        (3..6).for_each(|host| cluster.wipe_disk(host));
        cluster.restart(0..6).await;
        for host in cluster.list_hosts() {
            wait_for_shards(cluster, host, &packages, 60).await;
            assert!(has_valid_guarantee(cluster, host, &packages[0]).await);
        }
        cluster.wait_slots(20).await;
        check_listing_and_follower(cluster, &[packages[0].hash()]).await;
    });
}

#[test]
fn invalid_guarantee_is_kept_until_an_honest_holder_returns() {
    run_split(6, 3, async |cluster| {
        let package = submit_to_both_sides(cluster).await;
        repair_split_with(cluster, 3, |cluster| {
            for host in 3..6 {
                cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(forge_signatures));
            }
        })
        .await;
        cluster.wait_slots(30).await;
        assert!(!has_valid_guarantee(cluster, 0, &package).await);
        assert!(cluster.has_shards(0, from_ref(&package)));

        cluster.get_host(5).behavior.lock().rewrite = None;
        cluster.wait_slots(40).await;
        for host in 0..3 {
            assert!(has_valid_guarantee(cluster, host, &package).await, "host {host}");
        }
    });
}

fn forge_signatures(context: &MessageContext, message: Bytes) -> Option<Bytes> {
    let is_lookup = context.kind == kind::FIND_GUARANTEES && !context.is_initiator;
    match codec::decode(&message) {
        Ok(GuaranteeLookup::Found(mut found)) if is_lookup => {
            found[0].signatures[0].signature = found[0].signatures[1].signature;
            Some(codec::encode(&GuaranteeLookup::Found(found)))
        }
        _ => Some(message),
    }
}
