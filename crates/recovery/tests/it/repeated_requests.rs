//! A lookup does not repeat a request that is still unanswered.

use coreguard_network::TrafficClass;
use coreguard_protocol::messages::{GuaranteeKey, kind};

use crate::cluster::{Behavior, Cluster};

/// Found by seed 102 of the random simulation: the repeated requests of concurrent lookups used up
/// a client's streams, and one lookup timed out.
#[tokio::test(start_paused = true)]
async fn a_lookup_has_one_request_at_a_time_at_a_silent_peer() {
    let mut cluster = Cluster::start(6, &[20]);
    cluster.set_behavior(&[0, 1], Behavior::Mute);
    let (client, keys) = (cluster.create_client().await, [GuaranteeKey::Report([7; 32].into())]);
    assert!(client.find_guarantees(&keys, TrafficClass::Reads).await.unwrap()[0].is_empty());
    assert_eq!(cluster.count_requests(kind::FIND_GUARANTEES)[..2], [1, 1]);
}
