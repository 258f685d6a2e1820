//! Clients whose idle connections belong to validators that have restarted since.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_client::Client;
use coreguard_simulation::Cluster;

use crate::support::*;

/// Returns `N` clients that were connected to every validator before it restarted.
async fn create_stale_clients<const N: usize>(cluster: &mut Cluster) -> [Client; N] {
    let clients = [(); N].map(|()| cluster.create_client());
    for client in &clients {
        client.fetch_network_status().await.unwrap();
    }
    cluster.wait_slots(1).await;
    for host in cluster.list_hosts() {
        cluster.kill([host]);
        cluster.restart([host]).await;
        assert!(cluster.wait_until_signing(10).await);
    }
    cluster.wait_slots(2).await;
    clients
}

#[test]
fn first_call_after_a_rolling_restart_succeeds() {
    run(async |cluster| {
        let package = prepare_small(cluster, 0);
        let guarantees = [certify(cluster, &package).await.guarantee().clone()];
        let [first, second, third, fourth, fifth] = create_stale_clients(cluster).await;
        assert_eq!(first.check_certified(&guarantees).await.unwrap(), [Some(true)]);
        second.check_quorum().await.unwrap();
        third.check_reachable().await.unwrap();
        assert_eq!(fourth.fetch_network_status().await.unwrap().count_live(), 9);
        let package = prepare_small(cluster, 0);
        submit_to(&fifth, cluster.get_guarantors(0)[0], &package.signed).await.unwrap();
    });
}
