//! Packages that compete for a guarantor's one CPU.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_protocol::messages::kind;
use coreguard_simulation::{Cluster, TestPackage, delay_current_job};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Submits three packages of core 0, 100 ms apart, whose refine takes `refine_ms` on each guarantor.
/// Returns them with the seconds until their receipts, in the order of those.
async fn certify_burst(cluster: &mut Cluster, refine_ms: [u64; 3]) -> Vec<(u64, Arc<TestPackage>)> {
    let group = cluster.get_guarantors(0);
    for (host, refine_ms) in group.into_iter().zip(refine_ms) {
        let delay_refine = move || delay_current_job(Duration::from_millis(refine_ms));
        cluster.get_host(host).behavior.lock().on_refine = Some(Arc::new(delay_refine));
    }
    let (client, start) = (&cluster.create_client(), Instant::now());
    let submissions = (0..3).map(|index| {
        let package = prepare_small(cluster, 0);
        async move {
            sleep(Duration::from_millis(100) * index).await;
            submit_to(client, group[0], &package.signed).await.unwrap();
            (start.elapsed().as_secs(), package)
        }
    });
    let mut results = join_all(submissions).await;
    results.sort_by_key(|&(seconds, _)| seconds);
    results
}

#[test]
fn each_package_of_a_burst_gets_its_receipt_after_one_more_refine() {
    run(async |cluster| {
        let results = certify_burst(cluster, [1_000; 3]).await;
        assert!(results.iter().map(|&(seconds, _)| seconds).eq([1, 2, 3]));
    });
}

#[test]
fn slow_guarantor_cancels_the_packages_that_the_other_two_made_available() {
    run(async |cluster| {
        let slow = cluster.get_guarantors(0)[2];
        let results = certify_burst(cluster, [100, 100, 2_500]).await;
        // No refine of 2.5 s has ended yet.
        sleep(Duration::from_millis(1_500)).await;
        assert!(cluster.get_host(slow).get_status().unwrap().core_queues.is_empty());
        cluster.wait_slots(2).await;
        assert!(results.iter().all(|(_, package)| !cluster.observer.has_signed(slow, package)));
    });
}

#[test]
fn slow_guarantor_still_scatters_the_packages_whose_signers_cannot() {
    run(async |cluster| {
        for &signer in &cluster.get_guarantors(0)[..2] {
            cluster.get_host(signer).behavior.lock().rewrite =
                Some(Box::new(|context, message| {
                    (context.kind != kind::PUSH_SHARD || !context.is_initiator).then_some(message)
                }));
        }
        let slow = cluster.get_guarantors(0)[2];
        for (_, package) in certify_burst(cluster, [100, 100, 1_000]).await {
            assert!(cluster.observer.has_signed(slow, &package));
        }
    });
}

#[test]
fn skipped_packages_leave_no_tasks() {
    run(async |cluster| {
        let mut task_counts = Vec::new();
        for _ in 0..4 {
            certify_burst(cluster, [100, 100, 2_500]).await;
            cluster.wait_slots(24).await;
            cluster.wait_for_rotation().await;
            task_counts.push(tokio::runtime::Handle::current().metrics().num_alive_tasks());
        }
        assert!(task_counts[3] <= task_counts[0], "{task_counts:?}");
    });
}
