//! The ledger in running validators.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_ledger::{Header, Height};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};

use crate::support::*;

fn run_ledger(scenario: impl AsyncFnOnce(&mut Cluster)) {
    let defaults = ClusterConfig::new(1, 9);
    run_with(ClusterConfig { block_ms: Some(1_000), uses_bls_keys: true, ..defaults }, scenario);
}

fn get_head(cluster: &Cluster, host: HostIndex) -> Header {
    cluster.get_host(host).get_status().unwrap().ledger.head.unwrap_or_default()
}

/// Returns the blocks that the slowest running host has after `slot_count` slots, beyond the highest head now.
async fn count_new_blocks(cluster: &Cluster, slot_count: u32) -> Height {
    let list_heights =
        || cluster.list_running_hosts().into_iter().map(|host| get_head(cluster, host).height);
    let start_height = list_heights().max().unwrap();
    cluster.wait_slots(slot_count).await;
    list_heights().min().unwrap().saturating_sub(start_height)
}

#[test]
fn new_network_starts_its_ledger_and_certifies_each_package() {
    run_ledger(async |cluster| {
        assert!((11..=12).contains(&count_new_blocks(cluster, 2).await));
        let old_root = get_head(cluster, 0).events_root;
        let package = certify_small(cluster, 0).await;
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        let status = cluster.get_host(8).get_status().unwrap().ledger;
        assert_eq!((status.entry_count, status.pending_count), (1, 0));
        assert_ne!(status.head.unwrap().events_root, old_root);

        cluster
            .wait_for_slot(cluster.parameters().get_settled_slot(package.signed.anchor_slot) + 1)
            .await;
        let status = cluster.get_host(8).get_status().unwrap().ledger;
        assert!(status.head.unwrap().closed_end > package.signed.anchor_slot);
        assert_eq!(status.entry_count, 0);
    });
}

#[test]
fn blocks_need_a_quorum_and_resume_after_a_power_loss_of_all() {
    run_ledger(async |cluster| {
        cluster.kill([0, 1]);
        assert!(count_new_blocks(cluster, 5).await >= 20);
        cluster.kill([2]);
        assert!(count_new_blocks(cluster, 5).await <= 1);
        let height = get_head(cluster, 8).height;
        cluster.list_hosts().for_each(|host| cluster.cut_power(host));
        cluster.restart(2..9).await;
        assert!(cluster.wait_until(5, |cluster| get_head(cluster, 2).height > height + 3).await);
    });
}

#[test]
fn empty_and_long_absent_validators_catch_up_and_vote() {
    run_ledger(async |cluster| {
        cluster.kill([0, 1]);
        cluster.wipe_disk(0);
        certify_series(cluster, 10).await;
        cluster.restart([0, 1]).await;
        cluster.wait_slots(2).await;
        cluster.kill([7, 8]);
        assert!(count_new_blocks(cluster, 5).await >= 20);
    });
}

#[test]
fn successor_votes_and_seals_in_place_of_its_predecessor() {
    let defaults = ClusterConfig::new(1, 9);
    let config =
        ClusterConfig { block_ms: Some(2_000), uses_bls_keys: true, epoch_count: 1, ..defaults };
    run_with(config, async |cluster| {
        let successor = cluster.replace_validator(0, 100);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        let term_start = cluster.parameters().epoch_slots;
        cluster.wait_for_slot(term_start + 1).await;
        cluster.kill([7, 8]);
        let is_closed =
            cluster.wait_until(25, |cluster| get_head(cluster, successor).closed_end > term_start);
        assert!(is_closed.await);
    });
}
