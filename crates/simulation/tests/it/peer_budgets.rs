//! One validator, or one pair of guarantors, cannot exhaust what all share.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_protocol::{Assurance, Signature, codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, HostIndex, RepeatedKey, Route};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Returns the virtual time that a small package of core 0 takes to its receipt.
async fn measure_receipt_latency(cluster: &mut Cluster) -> Duration {
    let start = Instant::now();
    certify_small(cluster, 0).await;
    start.elapsed()
}

/// `sender` opens 100 pushes of a 13 MB package of core 1 to each host, and sends no shard.
async fn check_incomplete_pushes(cluster: &mut Cluster, sender: HostIndex, is_signed: bool) {
    let mut report = prepare_small(cluster, 1).report.clone();
    report.package_spec.len = 13_000_000;
    report.package_spec.exports_count = 3_072;
    report.results[0].refine_load.exports = 3_072;
    report.results[0].refine_load.exports = 3_072;
    let mut guarantee = sign_guarantee(cluster, report).guarantee().clone();
    guarantee.report.auth_gas_used += u64::from(!is_signed);
    let (peer, header) = (FaultyPeer::start(cluster, sender), codec::encode(&guarantee));
    let baseline = measure_receipt_latency(cluster).await;

    let hosts = cluster.list_hosts().filter(|&host| host != sender).flat_map(|host| [host; 100]);
    let pushes = hosts.map(|host| peer.open_stream(host, kind::PUSH_SHARD, vec![header.clone()]));
    let streams = join_all(pushes).await;
    assert!(streams.iter().any(Option::is_some));
    sleep(Duration::from_millis(100)).await;
    let latency = measure_receipt_latency(cluster).await;
    assert!(latency <= 2 * baseline, "the latency rose from {baseline:?} to {latency:?}");
}

#[test]
fn incomplete_pushes_of_an_invalid_guarantee_delay_no_receipt() {
    run(async |cluster| check_incomplete_pushes(cluster, cluster.get_pair(2)[0], false).await);
}

#[test]
fn incomplete_pushes_of_a_valid_guarantee_delay_no_receipt() {
    run(async |cluster| check_incomplete_pushes(cluster, cluster.get_pair(1)[0], true).await);
}

#[test]
fn guarantor_pair_cannot_fill_the_disks_or_use_up_the_next_groups_budget() {
    const FORGERY_COUNT: u64 = 400;
    for route in Route::ALL {
        run(async |cluster| {
            let (pair, slot) = (cluster.get_pair(0), cluster.get_slot());
            let [template, honest] = [(); 2].map(|()| prepare_small(cluster, 0));
            let forgeries: Vec<_> = (0..FORGERY_COUNT)
                .map(|_| cluster.forge(&template, RepeatedKey::SegmentsRoot, pair, slot))
                .collect();
            let peer = FaultyPeer::start(cluster, pair[0]);
            for batch in forgeries.chunks(20) {
                peer.distribute(route, batch).await;
            }
            certify_small(cluster, 1).await;
            // `honest` has the core and the anchor slot of the forgeries.
            cluster.wait_for_rotation().await;
            certify(cluster, &honest).await;
            cluster.wait_slots(24).await;
            for status in cluster.hosts.iter().filter_map(|host| host.get_status()) {
                let record_count = status.store.record_count;
                assert!(
                    record_count <= FORGERY_COUNT / 4,
                    "{route:?}: {FORGERY_COUNT} guarantees of one slot made {record_count} records"
                );
            }
        });
    }
}

#[test]
fn invalid_assurance_does_not_discard_its_forwarders_valid_ones() {
    run_with(ClusterConfig::new(1, 18), async |cluster| {
        let (lead, assurers) = (cluster.get_guarantors(0)[0], list_non_guarantors(cluster, 0));
        // Three assurers, so that not all are in the lead's own third.
        for validator in assurers.into_iter().step_by(7) {
            let invalid =
                codec::encode(&Assurance { validator, signature: Signature([1; 64].into()) });
            cluster.get_host(validator).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    Some(if context.kind == kind::PUSH_SHARD { invalid.clone() } else { message })
                }));
        }
        // The lead's own pushes stall, so it has only the assurances that its group forwards.
        cluster.get_host(lead).behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::PUSH_SHARD || !context.is_initiator).then_some(message)
        }));
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        submit_to(&client, lead, &package.signed).await.unwrap();
        assert_eq!(cluster.get_slot(), package.signed.anchor_slot);
    });
}
