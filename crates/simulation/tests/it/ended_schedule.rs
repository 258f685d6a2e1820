//! Custody and the ledger continue after the last record of the schedule, and the authority can
//! always add the next one.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_simulation::{Cluster, ClusterConfig};

use crate::{
    authority::{run_authority, run_with_config},
    schedule_conflicts::{build_config, get_schedule},
    support::*,
};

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

fn has_all_records(cluster: &Cluster) -> bool {
    let mut hosts = cluster.list_running_hosts().into_iter();
    hosts.all(|host| get_schedule(cluster, host).end_epoch() == cluster.schedule.end_epoch())
}

/// With these syncs, each height is decided in a round after the first.
#[test]
fn records_become_final_with_slow_syncs() {
    for (sync_ms, max_slots) in [(600, 4), (1_000, 4), (1_500, 8), (3_000, 30)] {
        run_with(ClusterConfig { block_ms: Some(1_000), ..build_config(6) }, async |cluster| {
            for host in cluster.list_hosts() {
                cluster.set_sync_delay(host, Duration::from_millis(sync_ms));
            }
            cluster.wait_slots(2).await;
            for _ in 0..3 {
                cluster.append_record(10, |_| {});
                cluster.publish_schedule().await;
                let is_final = cluster.wait_until(max_slots, has_all_records).await;
                assert!(is_final, "no block carries the record with syncs of {sync_ms} ms");
            }
        });
    }
}

/// Leaves a bare quorum of 24 validators, of which host 0 has no network time.
async fn restart_after_schedule_end(cluster: &mut Cluster) {
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
    cluster.kill(17..24);
    cluster.restart([0]).await;
    cluster.wait_slots(30).await;
}

/// An offer that replaces a validator does not confirm the time, so the block must not need that.
#[test]
fn bare_quorum_with_a_restarted_validator_resumes_an_ended_schedule() {
    for has_replacement in [false, true] {
        run_with(build_config(24), async |cluster| {
            restart_after_schedule_end(cluster).await;
            match has_replacement {
                true => _ = cluster.replace_validator(23, 100),
                false => cluster.append_record(100, |_| {}),
            }
            cluster.publish_schedule().await;
            assert!(has_all_records(cluster), "the record is not final");
            assert!(cluster.wait_until_signing(4).await);
        });
    }
}

/// The timeouts would otherwise have grown to a minute when the authority returns.
#[test]
fn voter_without_the_time_fails_at_most_two_rounds_after_the_schedule_has_ended() {
    run_with(build_config(24), async |cluster| {
        restart_after_schedule_end(cluster).await;
        let get_round = |cluster: &Cluster| cluster.get_host(1).get_status().unwrap().ledger.round;
        assert!(!cluster.wait_until(20, |cluster| get_round(cluster) > 2).await);
    });
}

/// With the shorter retention, the first record has expired too.
#[test]
fn quorum_makes_the_first_block_after_the_schedule_has_ended() {
    for (hosts, retention_slots) in [(1..6, 10_000), (0..6, 20)] {
        let mut config = build_config(6);
        config.parameters.retention_slots = retention_slots;
        run_with_config(config, async |cluster, operator| {
            cluster.list_hosts().for_each(|host| cluster.wipe_disk(host));
            cluster.wait_for_slot(cluster.parameters().get_epoch_start(6)).await;
            cluster.restart(hosts).await;
            cluster.wait_slots(2).await;
            run_authority(cluster, &operator).await.unwrap();
            assert!(cluster.wait_until_signing(4).await);
            certify_small(cluster, 0).await;
        });
    }
}
