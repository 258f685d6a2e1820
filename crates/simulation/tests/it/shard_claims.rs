//! A guarantor pushes the shards of the assurers that it serves much sooner than their owner (CE 239).

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use coreguard_client::Client;
use coreguard_protocol::{
    codec,
    messages::{ShardClaims, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::*;

const NEAR_TRIP: Duration = Duration::from_millis(5);
const FAR_TRIP: Duration = Duration::from_millis(100);
/// Each validator outside the group gets one.
const PUSH_COUNT: usize = 27;

/// What the third guarantor of core 0 does with its messages.
#[derive(Clone, Copy)]
struct ThirdGuarantor {
    /// Returns `None` to drop the claims.
    rewrite_claims: fn(ShardClaims) -> Option<ShardClaims>,
    is_pushing: bool,
}

const CORRECT: ThirdGuarantor = ThirdGuarantor { rewrite_claims: Some, is_pushing: true };

struct Outcome {
    latency: Duration,
    /// By position in the group.
    push_counts: [usize; 3],
}

/// Returns the outcome of the fourth package of core 0. With `has_regions`, the third guarantor and six
/// other validators are `FAR_TRIP` from the builder and the rest.
fn measure_package(has_regions: bool, third: ThirdGuarantor) -> Outcome {
    let mut config = ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 30) };
    (config.link.delay, config.parameters.rotation_slots) = (NEAR_TRIP, 12);
    let (push_counts, mut latency) = (Arc::new(Mutex::new([0; 3])), Duration::ZERO);
    run_with(config, async |cluster| {
        let client = cluster.create_client();
        if has_regions {
            create_regions(cluster).await;
        }
        for (position, host) in cluster.get_guarantors(0).into_iter().enumerate() {
            let (counts, behavior) = (push_counts.clone(), [CORRECT, CORRECT, third][position]);
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| match context.kind {
                    kind::CLAIM_SHARDS => {
                        (behavior.rewrite_claims)(codec::decode(&message).unwrap())
                            .map(|claims| codec::encode(&claims))
                    }
                    kind::PUSH_SHARD if context.is_initiator => behavior.is_pushing.then(|| {
                        counts.lock()[position] += usize::from(context.message_index == 0);
                        message
                    }),
                    _ => Some(message),
                }));
        }
        client.warm_up(0).await.unwrap();
        for _ in 0..4 {
            *push_counts.lock() = [0; 3];
            latency = measure_latency(cluster, &client).await;
            sleep(Duration::from_secs(1)).await;
        }
    });
    Outcome { latency, push_counts: *push_counts.lock() }
}

async fn create_regions(cluster: &mut Cluster) {
    let mut far_hosts: Vec<HostIndex> = list_non_guarantors(cluster, 0)[..6].to_vec();
    far_hosts.push(cluster.get_guarantors(0)[2]);
    let hosts = Vec::from_iter(cluster.list_hosts().chain(cluster.list_clients()));
    for &near_host in hosts.iter().filter(|host| !far_hosts.contains(host)) {
        for &far_host in &far_hosts {
            cluster.network.set_path_delay(near_host, far_host, FAR_TRIP - NEAR_TRIP);
            cluster.network.set_path_delay(far_host, near_host, FAR_TRIP - NEAR_TRIP);
        }
    }
    // The paths' estimates must forget the handshakes, which had no delay.
    cluster.restart(cluster.list_hosts()).await;
    assert!(cluster.wait_until_signing(3).await);
}

async fn measure_latency(cluster: &mut Cluster, client: &Client) -> Duration {
    let (package, start) = (prepare_small(cluster, 0), Instant::now());
    client.submit(&package.signed, Default::default()).await.unwrap();
    start.elapsed()
}

#[test]
fn quorum_near_the_builder_does_not_wait_for_a_distant_guarantor() {
    let Outcome { latency, push_counts } = measure_package(true, CORRECT);
    assert!(latency < FAR_TRIP, "{latency:?}");
    assert_eq!(push_counts.iter().sum::<usize>(), PUSH_COUNT, "{push_counts:?}");
}

#[test]
fn guarantor_that_announces_nothing_keeps_its_third() {
    let Outcome { latency, push_counts } =
        measure_package(true, ThirdGuarantor { rewrite_claims: |_| None, ..CORRECT });
    assert!(latency < 3 * FAR_TRIP, "{latency:?}");
    assert!(push_counts[2] >= PUSH_COUNT / 3, "{push_counts:?}");
}

#[test]
fn guarantor_that_waits_for_its_cpu_is_relieved_of_its_third() {
    let rewrite_claims =
        |claims| Some(ShardClaims { queueing_delay: 50, validators: Vec::new(), ..claims });
    let [relieved, control] = [ThirdGuarantor { rewrite_claims, ..CORRECT }, CORRECT]
        .map(|third| measure_package(true, third).push_counts);
    assert!(relieved[0] + relieved[1] >= PUSH_COUNT - 2, "{relieved:?}");
    assert!(control[0] + control[1] < PUSH_COUNT - 2, "{control:?}");
}

#[test]
fn false_claim_of_all_shards_costs_one_takeover() {
    let rewrite_claims = |claims| Some(ShardClaims { validators: (0..30).collect(), ..claims });
    let Outcome { latency, .. } =
        measure_package(true, ThirdGuarantor { rewrite_claims, is_pushing: false });
    assert!(latency < 8 * FAR_TRIP, "{latency:?}");
}

#[test]
fn network_of_one_region_keeps_equal_thirds_and_announces_nothing() {
    let rewrite_claims = |claims| panic!("{claims:?} is announced");
    let outcome = measure_package(false, ThirdGuarantor { rewrite_claims, ..CORRECT });
    assert_eq!(outcome.push_counts, [PUSH_COUNT / 3; 3]);
}
