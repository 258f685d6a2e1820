//! Guarantors sign no new package while they know that no quorum is reachable.

use coreguard_client::SubmitOptions;
use coreguard_node::ShardRelay;
use coreguard_protocol::Reason;
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};

use crate::support::*;

/// Runs `scenario` on 36 validators, whose quorum is 25, with the last `down_count` that are not
/// guarantors of core 0 killed.
fn run_with_outage(
    shard_relay: ShardRelay,
    down_count: usize,
    scenario: impl AsyncFnOnce(&mut Cluster, Vec<HostIndex>),
) {
    let mut config = ClusterConfig::new(1, 36);
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (20, 60);
    config.settings.shard_relay = shard_relay;
    run_with(config, async |cluster| {
        let hosts = list_non_guarantors(cluster, 0).into_iter().rev();
        // Each row of six keeps its first relays.
        let down_hosts = Vec::from_iter(hosts.filter(|host| host % 6 >= 3).take(down_count));
        cluster.kill(down_hosts.clone());
        scenario(cluster, down_hosts).await;
    });
}

fn check_refusal_and_recovery(shard_relay: ShardRelay) {
    run_with_outage(shard_relay, 12, async |cluster, down_hosts| {
        let (client, slot) = (cluster.create_client(), cluster.parameters().slot_duration());
        let options = || SubmitOptions { timeout: 2 * slot, ..SubmitOptions::default() };
        // Its scatter shows the guarantors that the others are down.
        let first = prepare_small(cluster, 0);
        assert!(client.submit(&first.signed, options()).await.is_err());

        let second = prepare_small(cluster, 0);
        for guarantor in cluster.get_guarantors(0) {
            let submission = submit_to(&client, guarantor, &second.signed);
            assert!(expect_refusal(Reason::NoQuorum, submission).await.retry_after_ms > 0);
        }
        let error = client.submit(&second.signed, options()).await.expect_err("it has no quorum");
        assert_eq!(error.get_refusal().map(|refusal| refusal.reason), Some(Reason::NoQuorum));
        assert!(!error.is_final() && error.to_string().contains("unreachable"), "{error}");
        assert!(cluster.list_hosts().all(|host| !cluster.observer.has_signed(host, &second)));

        cluster.restart([down_hosts[0]]).await;
        client.submit(&second.signed, options()).await.expect("a quorum has returned");
    });
}

#[test]
fn packages_are_refused_until_a_quorum_returns() {
    check_refusal_and_recovery(ShardRelay::Never);
}

#[test]
fn guarantors_notice_a_lost_quorum_behind_relays() {
    check_refusal_and_recovery(ShardRelay::Always);
}

#[test]
fn bare_quorum_admits_packages() {
    for shard_relay in [ShardRelay::Never, ShardRelay::Always] {
        run_with_outage(shard_relay, 11, async |cluster, _| {
            let client = cluster.create_client();
            for guarantor in cluster.get_guarantors(0) {
                let package = prepare_small(cluster, 0);
                submit_to(&client, guarantor, &package.signed).await.expect("a quorum is up");
                cluster.wait_slots(2).await;
            }
        });
    }
}
