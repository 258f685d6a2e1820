//! Custody continues after the last record of the schedule.

use coreguard_simulation::ClusterConfig;

use crate::support::*;

#[test]
fn lost_disk_is_refilled_after_the_schedule_has_ended() {
    for stopped_hosts in [vec![], vec![5]] {
        run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
            let packages = certify_series(cluster, 3).await;
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(5)).await;
            cluster.kill(stopped_hosts);
            cluster.wipe_disk(0);
            cluster.restart([0]).await;
            wait_for_shards(cluster, 0, &packages, 20).await;
        });
    }
}

#[test]
fn successor_gets_its_shards_after_the_schedule_has_ended() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        let packages = certify_series(cluster, 3).await;
        let successor = cluster.replace_validator(0, 1);
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
        cluster.restart([successor]).await;
        wait_for_shards(cluster, successor, &packages, 20).await;
    });
}
