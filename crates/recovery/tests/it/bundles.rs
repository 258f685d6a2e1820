//! Bundles, whole shards, certificates and the memory limit. All times are virtual.

use std::time::Duration;

use coreguard_coding::Hash;
use coreguard_protocol::messages::kind;
use coreguard_recovery::{Error, FetchOptions, RecoveryConfig};
use futures::future::join_all;
use tokio::time::sleep;

use crate::cluster::{Behavior, Cluster, FROM_ANY, FROM_SHARDS, SLOT};

#[tokio::test(start_paused = true)]
async fn a_package_is_rebuilt_from_exactly_r_honest_holders() {
    for (bundle_len, export_count) in [(1, 0), (300_001, 70)] {
        let mut cluster = Cluster::start(24, &[2]);
        let package = cluster.publish(3, bundle_len, export_count);
        let client = cluster.create_client().await;
        assert_eq!(
            client.fetch_bundle(&package.guarantee, FROM_ANY).await.unwrap(),
            package.bundle
        );
        assert_eq!(cluster.count_requests(kind::GET_BUNDLE_SHARD).iter().sum::<usize>(), 0);

        let mut faulty = cluster.shuffle_validators();
        faulty.sort_by_key(|validator| package.guarantors.contains(validator));
        faulty.drain(..cluster.parameters().recovery_threshold());
        cluster.disconnect(&faulty[..5]);
        cluster.set_behavior(&faulty[5..], Behavior::AlterMessages(1.0));
        for options in [FROM_ANY, FROM_SHARDS] {
            let (bundle, exports) =
                client.fetch_package(&package.guarantee, options).await.unwrap();
            assert_eq!((&bundle, exports.data()), (&package.bundle, package.exports.data()));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_reader_sees_an_invalid_encoding() {
    let mut cluster = Cluster::start(12, &[2]);
    let [exports, other_exports] = [3, 3].map(|count| cluster.generate_exports(count));
    let package = cluster.guarantee(0, 5_000, &exports, &other_exports);
    cluster.distribute(&package);
    let client = cluster.create_client().await;
    let guarantor = cluster.create_validator_recovery(package.guarantors[0]);
    let expected = Err(Error::InvalidEncoding { package: package.guarantee.package_hash() });
    for (reader, options) in [(&client, FROM_ANY), (&client, FROM_SHARDS), (&guarantor, FROM_ANY)] {
        assert_eq!(reader.fetch_bundle(&package.guarantee, options).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_is_copied_from_its_holder_or_a_signer() {
    let mut cluster = Cluster::start(12, &[2]);
    let package = cluster.publish(1, 20_000, 5);
    let (guarantee, client) = (&package.guarantee, cluster.create_client().await);
    let holder = (0..).find(|validator| !package.guarantors.contains(validator)).unwrap();
    let index = cluster.parameters().get_shard_index(1, holder);
    let expected = Ok(package.shards.get_shard(index).unwrap());
    assert_eq!(client.copy_shard(guarantee, index, FROM_SHARDS).await, expected);
    cluster.get_server(holder).state.lock().packages.clear();
    assert_eq!(client.copy_shard(guarantee, index, FROM_ANY).await, expected);

    cluster.set_behavior(&package.guarantors, Behavior::AlterMessages(1.0));
    let result = client.copy_shard(guarantee, index, FROM_ANY).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })));
    let out_of_range = Err(Error::ShardIndexOutOfRange { index: 12, shard_count: 12 });
    assert_eq!(client.copy_shard(guarantee, 12, FROM_ANY).await, out_of_range);
}

#[tokio::test(start_paused = true)]
async fn a_certificate_needs_a_quorum_of_valid_assurances() {
    let mut cluster = Cluster::start(12, &[2]);
    let package = cluster.publish(1, 100, 0);
    let client = cluster.create_client().await;
    cluster.set_behavior(&[0, 1], Behavior::AlterMessages(1.0));
    cluster.set_behavior(&[2], Behavior::Mute);
    let certificate = client.collect_certificate(&package.guarantee, SLOT).await.unwrap();
    certificate.verify(&*cluster.chain, &package.guarantee).unwrap();
    cluster.disconnect(&[3]);
    let result = client.collect_certificate(&package.guarantee, SLOT).await;
    assert_eq!(result, Err(Error::NoQuorum { actual: 8, quorum: 9 }));
}

#[tokio::test(start_paused = true)]
async fn memory_is_limited_in_bytes_and_small_fetches_pass_queued_large_ones() {
    const LIMIT: usize = 256 << 20;
    let mut cluster = Cluster::start(12, &[2]);
    let (large, small) = (cluster.publish(0, 13_000_000, 0), cluster.publish(1, 100, 0));
    let config = RecoveryConfig { memory_limit_bytes: LIMIT, ..Default::default() };
    let endpoint = cluster.connect_reader().await;
    let client = cluster.create_recovery(endpoint, None, config);
    // Large fetches never finish, so each one that has started stays in memory.
    cluster.set_behavior(&large.guarantors, Behavior::Mute);
    for server in &cluster.servers {
        server.state.lock().packages.remove(&large.guarantee.erasure_root());
    }
    let options = FetchOptions { timeout: SLOT * 10, ..FROM_ANY };
    let large_fetches =
        join_all((0..2_000).map(|_| client.fetch_bundle(&large.guarantee, options)));
    let small_fetches = async {
        sleep(Duration::from_millis(100)).await;
        let fetches = (0..2_000).map(|_| client.fetch_bundle(&small.guarantee, FROM_ANY));
        join_all(fetches).await
    };
    let results = tokio::select! {
        biased;
        _ = large_fetches => panic!("a large fetch has no source"),
        results = small_fetches => results,
    };
    // One at a time, 2,000 round trips would exceed the timeout.
    assert!(results.iter().all(|result| result.as_ref() == Ok(&small.bundle)));
    let counts = cluster.count_requests(kind::GET_BUNDLE);
    let started_count = large.guarantors.map(|v| counts[usize::from(v)]).into_iter().max().unwrap();
    let commitment = large.guarantee.get_commitment(cluster.parameters());
    // Per shard, the erasure tree has a leaf of two hashes and fewer than two nodes.
    let encoding_len =
        commitment.code.shard_count() * (commitment.get_shard_len() + size_of::<[Hash; 4]>());
    let peak_len_per_fetch = large.bundle.len() + encoding_len;
    assert!(started_count > 0 && started_count * peak_len_per_fetch <= LIMIT, "{started_count}");
}
