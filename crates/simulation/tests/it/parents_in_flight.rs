//! Packages that arrive before their parents are guaranteed.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{pin::pin, sync::Arc, time::Duration};

use coreguard_client::{ReportCheck, SubmitOptions};
use coreguard_protocol::{
    CoreIndex, Reason, RootIdentifier, SegmentTreeRoot, codec,
    messages::{GroupUpdate, kind},
};
use coreguard_simulation::{Cluster, TestPackage};
use tokio::time::{sleep, timeout};

use crate::support::*;

/// Longer than the lookups of all three guarantors.
const SLOW_REFINE_TIME: Duration = Duration::from_secs(5);

fn prepare_child(
    cluster: &mut Cluster,
    core: CoreIndex,
    parent: &TestPackage,
    is_by_hash: bool,
) -> Arc<TestPackage> {
    let link = match is_by_hash {
        true => RootIdentifier::from(parent.hash()),
        false => SegmentTreeRoot::from(parent.exports.root()).into(),
    };
    let work = build_work(cluster, 10).import(link, 1);
    cluster.prepare(core, work)
}

fn skip_report_check() -> SubmitOptions {
    SubmitOptions { report_check: ReportCheck::Skip, ..Default::default() }
}

#[test]
fn child_is_refined_at_once_but_signed_only_after_a_guarantee_of_the_same_exports() {
    for (is_by_hash, is_root_false) in [(true, false), (false, false), (true, true), (false, true)]
    {
        run(async |cluster| {
            let [honest, second, third] = cluster.get_guarantors(0);
            cluster.kill([third]);
            let (endpoint, parent) = (cluster.impersonate(second), prepare_small(cluster, 0));
            let child = prepare_child(cluster, 0, &parent, is_by_hash);
            share(&endpoint, honest, &parent, |_| {}).await.unwrap();
            let mut signature = pin!(share(&endpoint, honest, &child, |_| {}));
            assert!(timeout(Duration::from_secs(4), &mut signature).await.is_err());
            assert_eq!(cluster.observer.count_refines(honest, &child), 1);

            let mut report = parent.report.clone();
            report.package_spec.exports_root.0[0] ^= u8::from(is_root_false);
            let guarantee = cluster.sign_report(report, [second, third], cluster.get_slot());
            let update = GroupUpdate::Guaranteed(Box::new(guarantee.guarantee().clone()));
            let messages = [&codec::encode(&parent.hash())[..], &codec::encode(&update)];
            exchange(&endpoint, honest, kind::UPDATE_GROUP, &messages).await.unwrap();
            assert_eq!(signature.await.is_ok(), !is_root_false);
            assert_eq!(cluster.observer.has_signed(honest, &child), !is_root_false);
        });
    }
}

#[test]
fn guarantor_keeps_a_child_while_it_refines_the_parent() {
    for is_by_hash in [true, false] {
        run(async |cluster| {
            let (parent, lead) = (prepare_small(cluster, 0), cluster.get_guarantors(0)[0]);
            let child = prepare_child(cluster, 0, &parent, is_by_hash);
            cluster.observer.set_refine_time(&parent, SLOW_REFINE_TIME);
            let client = cluster.create_client();
            // The child arrives first.
            let (child_result, parent_result) =
                tokio::join!(client.submit_to(lead, &child.signed, skip_report_check()), async {
                    sleep(Duration::from_millis(200)).await;
                    client.submit_to(lead, &parent.signed, skip_report_check()).await
                });
            parent_result.unwrap();
            child_result.unwrap();
        });
    }
}

#[test]
fn client_keeps_a_child_while_it_submits_the_parent_to_another_core() {
    for is_by_hash in [true, false] {
        run(async |cluster| {
            let parent = prepare_small(cluster, 1);
            let child = prepare_child(cluster, 0, &parent, is_by_hash);
            cluster.observer.set_refine_time(&parent, SLOW_REFINE_TIME);
            let client = cluster.create_client();
            let submit = |package| Box::pin(client.submit(package, skip_report_check()));
            let results = tokio::join!(biased; submit(&parent.signed), submit(&child.signed));
            results.0.unwrap();
            results.1.unwrap();
        });
    }
}

#[test]
fn packages_with_unknown_roots_do_not_wait_for_each_other() {
    run(async |cluster| {
        let (client, lead) = (cluster.create_client(), cluster.get_guarantors(0)[0]);
        let packages = [1, 2].map(|byte| {
            let work = build_work(cluster, 10).import(SegmentTreeRoot::from([byte; 32]), 0);
            cluster.sign(0, work)
        });
        let submissions = packages.iter().map(|package| submit_to(&client, lead, package));
        let results = timeout(Duration::from_secs(3), futures::future::join_all(submissions)).await;
        for result in results.unwrap() {
            assert_eq!(result.unwrap_err().reason, Reason::UnknownRoot);
        }
    });
}

#[test]
fn waiting_child_does_not_keep_its_older_parent_from_admission() {
    run(async |cluster| {
        let (parent, lead) = (prepare_small(cluster, 0), cluster.get_guarantors(0)[0]);
        cluster.wait_slots(2).await;
        let (child, client) = (prepare_child(cluster, 0, &parent, false), cluster.create_client());
        let (child_result, parent_result) =
            tokio::join!(client.submit_to(lead, &child.signed, skip_report_check()), async {
                sleep(Duration::from_millis(200)).await;
                client.submit_to(lead, &parent.signed, skip_report_check()).await
            });
        parent_result.unwrap();
        child_result.unwrap();
    });
}
