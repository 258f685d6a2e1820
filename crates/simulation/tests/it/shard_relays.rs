//! Small shards reach their assurers whatever the relay of their row does.

use std::{sync::Arc, time::Duration};

use coreguard_client::PackageBuilder;
use coreguard_node::ShardRelay;
use coreguard_protocol::{Assurance, BatchPath, Signature, codec, messages::kind};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Runs `scenario` with the first relay of the first row, and a package that others guarantee.
fn run_with_relay(scenario: impl AsyncFnOnce(&mut Cluster, HostIndex, Arc<TestPackage>)) {
    let mut config = ClusterConfig::new(1, 9);
    config.settings.shard_relay = ShardRelay::Always;
    run_with(config, async |cluster| {
        let core = (0..3).find(|&core| !cluster.get_guarantors(core).contains(&0));
        let package =
            cluster.prepare(core.expect("it guards one core"), PackageBuilder::compute(1));
        scenario(cluster, 0, package).await;
    });
}

async fn check_prompt_delivery(cluster: &mut Cluster, relay: HostIndex, package: Arc<TestPackage>) {
    let start = Instant::now();
    certify(cluster, &package).await;
    assert!(start.elapsed() < cluster.parameters().slot_duration() / 2, "{:?}", start.elapsed());
    for host in cluster.list_hosts().filter(|&host| host != relay) {
        wait_for_shards(cluster, host, std::slice::from_ref(&package), 3).await;
    }
}

/// Makes `relay` drop its row's shards and answer for the whole row with false assurances.
fn make_relay_lie(cluster: &Cluster, relay: HostIndex) {
    cluster.get_host(relay).behavior.lock().rewrite =
        Some(Box::new(|context, message| match (context.kind, context.is_initiator) {
            (kind::PUSH_SHARDS, true) => None,
            (kind::RELAY_SHARDS, false) => {
                let signature = Signature([1; 64].into());
                Some(codec::encode(&Vec::from([0, 1, 2].map(|validator| Assurance {
                    validator,
                    signature,
                    path: BatchPath::SINGLE,
                }))))
            }
            _ => Some(message),
        }));
}

#[test]
fn dead_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        cluster.kill([relay]);
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn mute_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        cluster.get_host(relay).behavior.lock().rewrite = Some(Box::new(|_, _| None));
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn lying_relay_is_bypassed() {
    run_with_relay(async |cluster, relay, package| {
        make_relay_lie(cluster, relay);
        check_prompt_delivery(cluster, relay, package).await;
    });
}

#[test]
fn lying_relay_is_bypassed_when_the_builder_asks_only_later() {
    run_with_relay(async |cluster, relay, package| {
        make_relay_lie(cluster, relay);
        let (client, core) = (cluster.create_client(), package.signed.core);
        let header = [&core.to_le_bytes(), &package.signed.encoded[..]].concat();
        let lead = cluster.get_guarantors(core)[0];
        exchange(client.endpoint(), lead, kind::SUBMIT_PACKAGE, &[&header, &[]]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        check_prompt_delivery(cluster, relay, package).await;
    });
}
