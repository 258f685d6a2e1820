//! Assurances reach a builder through a nearby validator, if its guarantors are distant (CE 255).

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use coreguard_client::{Client, SubmitOptions};
use coreguard_protocol::{Assurance, Signature, codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::support::*;

/// Between the guarantors of core 0 and all others. Any other trip takes `NEAR_TRIP`.
const FAR_TRIP: Duration = Duration::from_millis(100);
const NEAR_TRIP: Duration = Duration::from_millis(5);
/// Covers the near trips, the commits and the computation of a small package.
const MARGIN: Duration = Duration::from_millis(70);

/// Runs `scenario` with a client that has found its neighbors, and the list of those.
fn run_with_distant_group(scenario: impl AsyncFnOnce(&mut Cluster, Client, Vec<HostIndex>)) {
    run_with_distant_hosts(0, scenario);
}

/// As [`run_with_distant_group`], and the first `extra_count` other validators are near that group.
fn run_with_distant_hosts(
    extra_count: usize,
    scenario: impl AsyncFnOnce(&mut Cluster, Client, Vec<HostIndex>),
) {
    let mut config = ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, 30) };
    (config.link.delay, config.parameters.rotation_slots) = (NEAR_TRIP, 12);
    run_with(config, async |cluster| {
        let (client, mut neighbors) = (cluster.create_client(), list_non_guarantors(cluster, 0));
        let extra_hosts = Vec::from_iter(neighbors.drain(..extra_count));
        for host in cluster.get_guarantors(0).into_iter().chain(extra_hosts) {
            for other in neighbors.iter().copied().chain(cluster.list_clients()) {
                cluster.network.set_path_delay(host, other, FAR_TRIP - NEAR_TRIP);
                cluster.network.set_path_delay(other, host, FAR_TRIP - NEAR_TRIP);
            }
        }
        // The paths' estimates must forget the handshakes, which had no delay.
        cluster.restart(cluster.list_hosts()).await;
        assert!(cluster.wait_until_signing(3).await);
        client.warm_up(0).await.unwrap();
        // The second submission starts the search.
        for _ in 0..2 {
            measure_latency(cluster, &client).await;
        }
        scenario(cluster, client, neighbors).await;
    });
}

async fn measure_latency(cluster: &mut Cluster, client: &Client) -> Duration {
    let (package, start) = (prepare_small(cluster, 0), Instant::now());
    let receipt = client.submit(&package.signed, SubmitOptions::default()).await.unwrap();
    let latency = start.elapsed();
    let receipt = receipt.to_receipt().verify(client.network()).unwrap();
    assert_eq!(*receipt.guarantee().report(), package.report);
    latency
}

#[test]
fn assurances_do_not_return_to_distant_guarantors_first() {
    run_with_distant_group(async |cluster, client, _| {
        let latency = measure_latency(cluster, &client).await;
        assert!(latency < 2 * FAR_TRIP + MARGIN, "{latency:?}");
    });
}

#[test]
fn mute_or_lying_aggregator_only_loses_the_gain() {
    let false_batch =
        (0..30).map(|validator| Assurance { validator, signature: Signature([1; 64].into()) });
    let false_batch = codec::encode(&Vec::from_iter(false_batch));
    for reply in [None, Some(false_batch), Some("malformed".into())] {
        run_with_distant_group(async |cluster, client, neighbors| {
            for host in neighbors {
                let reply = reply.clone();
                cluster.get_host(host).behavior.lock().rewrite =
                    Some(Box::new(move |context, message| {
                        match (context.kind, context.is_initiator) {
                            (kind::AGGREGATE_ASSURANCES, false) => reply.clone(),
                            _ => Some(message),
                        }
                    }));
            }
            let latency = measure_latency(cluster, &client).await;
            assert!((4 * FAR_TRIP..4 * FAR_TRIP + MARGIN).contains(&latency), "{latency:?}");
        });
    }
}

#[test]
fn assurer_near_its_guarantor_does_not_answer_the_aggregator() {
    run_with_distant_hosts(9, async |cluster, client, _| {
        let senders = Arc::new(Mutex::new(BTreeSet::new()));
        let near_hosts = &list_non_guarantors(cluster, 0)[..9];
        for host in cluster.list_hosts() {
            let senders = senders.clone();
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let is_assurance =
                        context.kind == kind::AGGREGATE_ASSURANCES && context.is_initiator;
                    senders.lock().extend(is_assurance.then_some(host));
                    Some(message)
                }));
        }
        let latency = measure_latency(cluster, &client).await;
        assert!(latency < 2 * FAR_TRIP + MARGIN, "{latency:?}");
        let senders = senders.lock();
        assert!(
            !senders.is_empty() && near_hosts.iter().all(|host| !senders.contains(host)),
            "{senders:?}"
        );
    });
}
