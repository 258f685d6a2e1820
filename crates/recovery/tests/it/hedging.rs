//! Fetch time follows the R-th fastest assurer, whatever the others do. All times are virtual.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::messages::kind;
use coreguard_recovery::{Error, FetchOptions, Recovery, RecoveryConfig, Source};

use crate::cluster::{Behavior, Cluster, FROM_SHARDS, SLOT, TestPackage, measure};

/// Fetches `count` segments of each of `packages` from shards, and returns the time taken.
async fn import(client: &Recovery, packages: &[Arc<TestPackage>], count: u16) -> Duration {
    let selections: Vec<_> = packages.iter().map(|package| package.select(1..=count)).collect();
    let (result, elapsed) = measure(client.fetch_segments(&selections, FROM_SHARDS)).await;
    for ((package, selection), segments) in
        packages.iter().zip(&selections).zip(result.expect("enough assurers are honest"))
    {
        package.assert_segments(&selection.indices, &segments);
    }
    elapsed
}

fn publish_packages(cluster: &mut Cluster, count: u16) -> Vec<Arc<TestPackage>> {
    (0..count)
        .map(|index| cluster.publish(3 * index % cluster.parameters().core_count(), 100, 200))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn mute_holders_of_the_uncoded_shards_at_most_double_the_first_fetch() {
    let mut cluster = Cluster::start(1_023, &[30]);
    let packages = publish_packages(&mut cluster, 10);
    let endpoint = cluster.connect_reader().await;
    let mute = Vec::from_iter(0..341);
    for count in [10, 199] {
        let client = cluster.create_recovery(endpoint.clone(), None, RecoveryConfig::default());
        cluster.set_behavior(&mute, Behavior::Honest);
        let healthy_time = import(&client, &packages, count).await;
        cluster.set_behavior(&mute, Behavior::Mute);
        let earlier_request_count = client.get_stats().request_count;
        let faulty_time = import(&client, &packages, count).await;
        assert!(faulty_time <= 2 * healthy_time, "{faulty_time:?} against {healthy_time:?}");
        assert!(client.get_stats().request_count - earlier_request_count < 700);
        tokio::time::sleep(SLOT).await;
        assert_eq!(endpoint.get_stats().stream_count, 0, "unanswered requests are cancelled");
    }

    let config = RecoveryConfig { is_hedging_enabled: false, ..Default::default() };
    let control = cluster.create_recovery(endpoint, None, config);
    let result = control.fetch_segments(&[packages[0].select([1])], FROM_SHARDS).await;
    assert!(matches!(result, Err(Error::Unavailable { required: 342, .. })), "{result:?}");
}

#[tokio::test(start_paused = true)]
async fn liars_are_found_within_a_second_and_then_avoided() {
    let mut cluster = Cluster::start(1_023, &[30]);
    let packages = publish_packages(&mut cluster, 10);
    let endpoint = cluster.connect_reader().await;
    let validators = cluster.shuffle_validators();
    let (liars, late) = (&validators[..100], &validators[100..200]);
    cluster.set_behavior(late, Behavior::Delayed(Duration::from_secs(3)));
    let roster = &cluster.chain.get_last_record().roster;
    let liar_ids =
        Vec::from_iter(liars.iter().map(|&v| roster.validators[usize::from(v)].to_peer().id));
    for behavior in [Behavior::AlterShards(0.5), Behavior::AlterMessages(0.5)] {
        cluster.set_behavior(liars, behavior);
        let client = cluster.create_recovery(endpoint.clone(), None, RecoveryConfig::default());
        // Only a liar whose reply is altered can be found, and a fetch takes one reply of each.
        for (fetch_count, min_found_count) in [(1, 21), (2, 31)] {
            let time = import(&client, &packages, 10).await;
            assert!(time < Duration::from_secs(1), "{time:?} with {behavior:?}");
            assert!(client.get_stats().request_count < 900 * fetch_count);
            let found = client.get_stats().bad_responders;
            assert!(found.len() >= min_found_count, "{} found with {behavior:?}", found.len());
            assert!(found.iter().all(|id| liar_ids.contains(id)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_responder_is_not_asked_again_while_others_suffice() {
    let mut cluster = Cluster::start(24, &[2, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20, 20]);
    let packages = publish_packages(&mut cluster, 1);
    let client = cluster.create_client().await;
    cluster.set_behavior(&[0], Behavior::AlterShards(1.0));
    import(&client, &packages, 199).await;
    assert_eq!(client.get_stats().bad_responders.len(), 1);
    let request_count = cluster.count_requests(kind::GET_HELD_SEGMENT_SHARDS)[0];
    import(&client, &packages, 199).await;
    assert_eq!(cluster.count_requests(kind::GET_HELD_SEGMENT_SHARDS)[0], request_count);
}

#[tokio::test(start_paused = true)]
async fn a_late_reply_completes_a_fetch_from_exactly_r_holders() {
    let mut cluster = Cluster::start(102, &[10]);
    let packages = publish_packages(&mut cluster, 3);
    let client = cluster.create_client().await;
    let validators = cluster.shuffle_validators();
    let (alive, faulty) = validators.split_at(cluster.parameters().recovery_threshold());
    cluster.disconnect(&faulty[..30]);
    cluster.set_behavior(&faulty[30..], Behavior::Mute);
    cluster.set_behavior(&alive[..1], Behavior::Delayed(Duration::from_secs(4)));
    let elapsed = import(&client, &packages, 20).await;
    assert!(elapsed < Duration::from_millis(4_500), "{elapsed:?}");
    assert_eq!(cluster.count_requests(kind::GET_HELD_SEGMENT_SHARDS).into_iter().max(), Some(1));

    cluster.set_behavior(&alive[..1], Behavior::Mute);
    let result = client.fetch_segments(&[packages[0].select([0])], FROM_SHARDS).await;
    let (package, required) = (packages[0].guarantee.package_hash(), alive.len());
    assert_eq!(result, Err(Error::Unavailable { package, actual: required - 1, required }));
}

#[tokio::test(start_paused = true)]
async fn slow_assurers_are_ranked_last_and_reported() {
    let mut cluster = Cluster::start(102, &[10]);
    let packages = publish_packages(&mut cluster, 1);
    let client = cluster.create_client().await;
    let mute = cluster.shuffle_validators()[..50].to_vec();
    cluster.set_behavior(&mute, Behavior::Mute);
    let first_time = import(&client, &packages, 5).await;
    assert_eq!(client.get_stats().slowest_peers.len(), 10);
    let second_time = import(&client, &packages, 5).await;
    assert!(second_time < first_time, "{second_time:?} against {first_time:?}");
}

#[tokio::test(start_paused = true)]
async fn validator_that_is_short_of_cpu_time_does_not_hedge_against_late_replies() {
    let mut cluster = Cluster::start(102, &[2]);
    let packages = publish_packages(&mut cluster, 1);
    let importer = (0..).find(|index| !packages[0].guarantors.contains(index)).unwrap();
    let recovery = cluster.create_validator_recovery(importer);
    tokio::time::sleep(SLOT).await;
    cluster.set_behavior(&Vec::from_iter(0..102), Behavior::Delayed(Duration::from_millis(500)));
    let options = FetchOptions { source: Source::Any, ..FROM_SHARDS };
    let mut request_counts = Vec::new();
    for queueing_delay_ms in [25, 0] {
        cluster.get_server(importer).state.lock().queueing_delay =
            Duration::from_millis(queueing_delay_ms);
        let earlier_count = recovery.get_stats().request_count;
        recovery.fetch_segments(&[packages[0].select([1])], options).await.unwrap();
        request_counts.push(recovery.get_stats().request_count - earlier_count);
    }
    assert!(request_counts[0] == 1 && request_counts[1] > 34, "{request_counts:?}");
}
