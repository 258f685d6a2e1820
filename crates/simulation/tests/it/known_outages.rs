//! Validators that are known to be down cost a scatter no time, no pushes and no memory.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::messages::kind;
use coreguard_simulation::{Cluster, ClusterConfig, delay_current_job};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::support::*;

const ONE_WAY_DELAY: Duration = Duration::from_millis(60);

/// Runs `scenario` on 30 validators, four slots after one guarantor of core 0 and five others died.
fn run_with_outage(scenario: impl AsyncFnOnce(&mut Cluster)) {
    let mut config = ClusterConfig::new(1, 30);
    config.link.delay = ONE_WAY_DELAY;
    (config.parameters.rotation_slots, config.packages_per_slot) = (12, 8);
    run_with(config, async |cluster| {
        let mut dead_hosts = list_non_guarantors(cluster, 0)[..5].to_vec();
        dead_hosts.push(cluster.get_guarantors(0)[2]);
        cluster.kill(dead_hosts);
        // Its pushes reveal the outage.
        certify_small(cluster, 0).await;
        cluster.wait_slots(4).await;
        scenario(cluster).await;
    });
}

/// Returns the times at which validators push shards from now on.
fn record_push_instants(cluster: &Cluster) -> Arc<Mutex<Vec<Instant>>> {
    let push_instants = Arc::new(Mutex::new(Vec::new()));
    for host in cluster.list_running_hosts() {
        let instants = push_instants.clone();
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            let key = (context.kind, context.is_initiator, context.message_index);
            instants.lock().extend((key == (kind::PUSH_SHARD, true, 0)).then(Instant::now));
            Some(message)
        }));
    }
    push_instants
}

#[test]
fn two_guarantors_push_to_every_live_validator_at_once() {
    run_with_outage(async |cluster| {
        let push_instants = record_push_instants(cluster);
        certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        let instants = push_instants.lock();
        assert_eq!(instants.len(), 30 - 6 - 2);
        // The guarantors learn the guarantee at most one trip apart.
        let spread = instants[instants.len() - 1] - instants[0];
        assert!(spread < ONE_WAY_DELAY * 3 / 2, "{spread:?}");
    });
}

#[test]
fn scatter_does_not_wait_for_validators_that_are_down() {
    run_with_outage(async |cluster| {
        let count_streams = |cluster: &Cluster| {
            let lead = cluster.get_host(cluster.get_guarantors(0)[0]);
            lead.get_status().expect("the lead is running").network.stream_count
        };
        let idle_count = count_streams(cluster);
        for _ in 0..4 {
            certify_small(cluster, 0).await;
        }
        sleep(Duration::from_secs(3)).await;
        // Each scatter in progress has two streams of group updates.
        assert!(
            count_streams(cluster) < idle_count + 4,
            "{idle_count}, {}",
            count_streams(cluster)
        );
    });
}

#[test]
fn guarantor_does_not_wait_for_the_shards_of_a_late_cosigner() {
    const LATENESS: Duration = Duration::from_millis(300);
    run_with_outage(async |cluster| {
        let slow_host = cluster.get_host(cluster.get_guarantors(0)[1]);
        slow_host.behavior.lock().on_refine = Some(Arc::new(|| delay_current_job(LATENESS)));
        slow_host.behavior.lock().rewrite = Some(Box::new(|context, message| {
            (context.kind != kind::PUSH_SHARD || !context.is_initiator).then_some(message)
        }));
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        client.warm_up(0).await.expect("core 0 exists");
        let start = Instant::now();
        client.submit(&package.signed, Default::default()).await.expect("two guarantors work");
        // The package, the signature, the shard, the assurance, and its trip to the builder.
        assert!(start.elapsed() < LATENESS + ONE_WAY_DELAY * 6, "{:?}", start.elapsed());
    });
}

#[test]
fn slightly_late_cosigner_causes_no_duplicate_push() {
    run_with_outage(async |cluster| {
        let slow_host = cluster.get_host(cluster.get_guarantors(0)[1]);
        slow_host.behavior.lock().on_refine =
            Some(Arc::new(|| delay_current_job(ONE_WAY_DELAY * 3)));
        let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
        client.warm_up(0).await.expect("core 0 exists");
        let push_instants = record_push_instants(cluster);
        client.submit(&package.signed, Default::default()).await.expect("two guarantors work");
        cluster.wait_slots(1).await;
        assert_eq!(push_instants.lock().len(), 30 - 6 - 2);
    });
}
