//! A lookup does not repeat a request that is still unanswered.

use std::time::Duration;

use coreguard_network::TrafficClass;
use coreguard_protocol::messages::{GuaranteeKey, kind};
use futures::future::join_all;

use crate::cluster::{Behavior, Cluster};

/// Found by seed 102 of the random simulation: the repeated requests of concurrent lookups used up
/// a client's streams, and one lookup timed out.
#[tokio::test(start_paused = true)]
async fn concurrent_lookups_do_not_repeat_unanswered_requests() {
    const LOOKUP_COUNT: usize = 128;
    let mut cluster = Cluster::start(6, &[20]);
    let keys = [GuaranteeKey::Package(cluster.publish(1, 100, 1).guarantee.package_hash())];
    cluster.set_behavior(&[0, 1, 2, 3, 4, 5], Behavior::Delayed(Duration::from_secs(1)));
    let client = cluster.create_client().await;
    let lookups = (0..LOOKUP_COUNT).map(|_| client.find_guarantees(&keys, TrafficClass::Reads));
    for result in join_all(lookups).await {
        assert_eq!(result.unwrap()[0].len(), 1);
    }
    let request_counts = cluster.count_requests(kind::FIND_GUARANTEES);
    // A peer that has answered may be asked once more.
    assert!(request_counts.iter().all(|&count| count <= 2 * LOOKUP_COUNT), "{request_counts:?}");
}
