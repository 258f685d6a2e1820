//! A read needs each of exactly R holders. All times are virtual.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::ValIndex;
use coreguard_recovery::{FetchOptions, Recovery};
use tokio::time::sleep;

use crate::cluster::{Behavior, Cluster, FROM_SHARDS, Link, TestPackage, measure};

const OPTIONS: FetchOptions = FetchOptions { timeout: Duration::from_secs(120), ..FROM_SHARDS };

/// Returns the time in which `client` rebuilds `package`.
async fn read_package(client: &Recovery, package: &TestPackage) -> Duration {
    let (result, elapsed) = measure(client.fetch_bundle(&package.guarantee, OPTIONS)).await;
    assert_eq!(result.expect("R validators hold the package"), package.bundle);
    elapsed
}

/// Returns a package, its R holders, and the other validators, which have lost their disks.
fn publish_to_threshold(
    cluster: &mut Cluster,
    bundle_len: usize,
) -> (Arc<TestPackage>, Vec<ValIndex>, Vec<ValIndex>) {
    let (package, mut holders) = (cluster.publish(0, bundle_len, 2), cluster.shuffle_validators());
    let others = holders.split_off(cluster.parameters().recovery_threshold());
    others.iter().for_each(|&other| cluster.get_server(other).state.lock().packages.clear());
    (package, holders, others)
}

#[tokio::test(start_paused = true)]
async fn distant_holder_is_found_behind_the_validators_that_lack_the_package() {
    const DELAY: Duration = Duration::from_millis(300);
    let mut cluster = Cluster::start(1_023, &[20]);
    let [small, large] = [10_000, 400_000].map(|len| cluster.publish(0, len, 2));
    let (_, holders, others) = publish_to_threshold(&mut cluster, 1);
    cluster.change_links(&others, |link| Link { delay: 2 * link.delay, ..link });
    cluster.change_links(&holders[..1], |link| Link { delay: 4 * link.delay, ..link });
    cluster.set_behavior(&others, Behavior::Delayed(DELAY));
    let client = cluster.create_client().await;
    for (client, package) in [(client.clone(), small), (client.with_measured_downlink(), large)] {
        let elapsed = read_package(&client, &package).await;
        assert!(elapsed < 25 * DELAY, "{elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn holder_that_was_silent_is_found_among_the_dead_validators() {
    let mut cluster = Cluster::start(1_023, &[20]);
    let (package, holders, others) = publish_to_threshold(&mut cluster, 10_000);
    let client = cluster.create_client().await;
    cluster.disconnect(&others);
    for (index, outage) in [2, 12].map(Duration::from_secs).into_iter().enumerate() {
        // The transport retransmits only to a peer that has lately sent something.
        sleep(Duration::from_secs(20)).await;
        let silent_holders = &holders[4 * index..][..4];
        cluster.disconnect(silent_holders);
        let reconnect = async {
            sleep(outage).await;
            cluster.change_links(silent_holders, |link| link);
        };
        let (elapsed, ()) = tokio::join!(read_package(&client, &package), reconnect);
        assert!(elapsed < outage + Duration::from_secs(8), "{elapsed:?} after {outage:?}");
    }
}
