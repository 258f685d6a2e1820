//! Assurances that a guarantor has not verified end none of its duties.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::slice::from_ref;

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Assurance, Signature, codec,
    messages::{GroupUpdate, kind},
};
use coreguard_simulation::{HostIndex, get_peer};
use futures::future::join_all;

use crate::support::*;

/// A faulty lead shares a bundle with both honest co-guarantors, and pushes no shard. It forwards an
/// invalid assurance of each of the first `invalid_count` validators.
fn check_scatter_with_invalid_assurances(invalid_count: HostIndex) {
    run(async |cluster| {
        let (package, [lead, honest_guarantors @ ..]) =
            (prepare_small(cluster, 0), cluster.get_guarantors(0));
        let endpoint = cluster.impersonate(lead);
        let assurances = (0..invalid_count)
            .map(|validator| Assurance { validator, signature: Signature([1; 64].into()) });
        let update = codec::encode(&GroupUpdate::Assured(assurances.collect()));
        join_all(honest_guarantors.map(async |host| {
            let (peer, class) = (get_peer(host), TrafficClass::Critical);
            let mut stream = endpoint.open(&peer, kind::UPDATE_GROUP, class).await.unwrap();
            stream.send_all([codec::encode(&package.hash()), update.clone()]).await.unwrap();
            stream.finish();
            share(&endpoint, host, &package, |_| {}).await.unwrap();
        }))
        .await;
        cluster.wait_slots(20).await;

        assert!(honest_guarantors.iter().all(|&host| cluster.observer.has_signed(host, &package)));
        let mut holders = cluster.list_running_hosts();
        holders.retain(|&host| cluster.has_shards(host, from_ref(&package)));
        let quorum = cluster.parameters().quorum();
        assert!(holders.len() >= quorum, "holders = {holders:?} after 20 slots, quorum = {quorum}");
    });
}

#[test]
fn control_co_guarantors_scatter_without_their_lead() {
    check_scatter_with_invalid_assurances(0);
}

#[test]
fn invalid_forwarded_assurances_do_not_suppress_the_scatter() {
    check_scatter_with_invalid_assurances(9);
}

#[test]
fn bare_quorum_of_invalid_assurances_does_not_end_the_scatter() {
    check_scatter_with_invalid_assurances(7);
}
