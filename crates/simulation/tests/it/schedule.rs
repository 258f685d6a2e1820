//! Long schedules: storing them, and what a new client downloads of them.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::sync::Arc;

use coreguard_client::SubmitOptions;
use coreguard_protocol::{ChainView, Hash, RecordList, ScheduleRecord, development};
use coreguard_simulation::{Cluster, ClusterConfig};
use coreguard_store::FileSystem;
use rand::Rng;

use crate::{schedule_conflicts::restart_without_ledgers, support::*};

/// The encoded size of the roster of 1,023 validators with one rollup on each core.
const FULL_ROSTER_LEN: usize = 95_000;

fn get_config() -> ClusterConfig {
    let mut config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = 1_000;
    config
}

/// Signs the record of one more epoch, with another program and a roster of full size.
fn sign_edit(cluster: &mut Cluster) {
    let (first_epoch, last) = (cluster.schedule.end_epoch(), cluster.schedule.get_last_record());
    let mut record =
        ScheduleRecord { first_epoch, epoch_count: 1, seed: cluster.rng.random(), ..last };
    let roster = Arc::make_mut(&mut record.roster);
    let mut draw_hash = || cluster.rng.random::<Hash>();
    roster.authorizers[1].resize_with(FULL_ROSTER_LEN / size_of::<Hash>(), || draw_hash().into());
    roster.code_hashes.clone_from(&cluster.schedule.network().first_record().roster.code_hashes);
    roster.code_hashes.push(draw_hash().into());
    let authority = development::get_authority_seed().derive_signing_key();
    let records = RecordList(vec![record.sign(&cluster.schedule.network().id(), &authority)]);
    cluster.schedule.extend(records).unwrap();
}

/// Publishes `edit_count` records. All validators are then down until the fourth last of those epochs,
/// and restart from their disks.
async fn add_past_edits(cluster: &mut Cluster, edit_count: usize) {
    (0..=edit_count).for_each(|_| sign_edit(cluster));
    cluster.publish_schedule().await;
    let end_epoch = cluster.schedule.end_epoch() - 1;
    cluster.kill(cluster.list_hosts());
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(end_epoch - 4)).await;
    for host in cluster.list_hosts() {
        cluster.restart([host]).await;
        let status = cluster.get_host(host).get_status().unwrap();
        assert_eq!(status.sync.schedule_end_epoch, end_epoch + 1);
    }
    assert!(cluster.wait_until_signing(12).await);
}

/// Returns the bytes that a new client receives until its first receipt.
async fn measure_first_submission(cluster: &mut Cluster) -> u64 {
    let (client, package) = (cluster.create_client(), prepare_small(cluster, 0));
    let receipt = client.submit(&package.signed, SubmitOptions::default()).await.unwrap();
    receipt.to_receipt().verify(client.network()).unwrap();
    client.endpoint().get_stats().received_bytes
}

#[test]
fn network_certifies_after_5000_full_size_edits_and_a_new_client_downloads_no_more() {
    run_with(get_config(), async |cluster| {
        add_past_edits(cluster, 10).await;
        let short_history_bytes = measure_first_submission(cluster).await;
        // Blocks would carry 475 MB, so the history is from before the first block.
        (0..4_990).for_each(|_| sign_edit(cluster));
        let end_epoch = cluster.schedule.end_epoch();
        cluster.kill(cluster.list_hosts());
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(end_epoch - 5)).await;
        restart_without_ledgers(cluster).await;
        cluster.wait_slots(4).await;
        cluster.wipe_disk(1);
        cluster.restart([1]).await;
        assert!(cluster.wait_until_signing(12).await);
        assert_eq!(cluster.get_host(1).get_status().unwrap().sync.schedule_end_epoch, end_epoch);
        let long_history_bytes = measure_first_submission(cluster).await;
        assert!(
            long_history_bytes < short_history_bytes + FULL_ROSTER_LEN as u64,
            "received {long_history_bytes} bytes, but {short_history_bytes} after ten edits"
        );
    });
}

#[test]
fn new_client_reads_a_package_that_was_certified_many_records_ago() {
    run_with(get_config(), async |cluster| {
        add_past_edits(cluster, 10).await;
        let package = prepare_small(cluster, 0);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        add_past_edits(cluster, 40).await;
        cluster.wait_slots(12).await;

        check_readable(cluster, &[package]).await;
        let receipt = cluster.create_client().collect_receipt(&guarantee).await.unwrap();
        receipt.to_receipt().verify(cluster.schedule.network()).unwrap();
        let listed = cluster.create_client().list_guarantees(0, 0..u32::MAX).await.unwrap();
        assert_eq!(listed.len(), 1);
    });
}

#[test]
fn new_client_sees_a_replacement_that_was_many_records_ago() {
    run_with(get_config(), async |cluster| {
        let successor = cluster.replace_validator(5, 1);
        cluster.publish_schedule().await;
        cluster.restart([successor]).await;
        add_past_edits(cluster, 20).await;
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        let [replaced] = &status.replaced_validators[..] else { panic!("{status:?}") };
        assert_eq!(replaced.tenure.end_slot, cluster.parameters().get_epoch_start(1));
    });
}

#[test]
fn records_after_a_damaged_one_are_fetched_and_stored_again() {
    run_with(get_config(), async |cluster| {
        add_past_edits(cluster, 10).await;
        cluster.kill([1]);
        let file = cluster.get_host(1).disk.open("/data/logs/schedule".as_ref(), false).unwrap();
        file.write_at(&[0; 8], file.get_len().unwrap() - 600).unwrap();
        // The tail copies would restore that record.
        file.write_at(&[0; 16_384], 0).unwrap();
        let get_end_epoch =
            |cluster: &Cluster| cluster.get_host(1).get_status().unwrap().sync.schedule_end_epoch;
        cluster.restart([1]).await;
        assert!((2..cluster.schedule.end_epoch() - 1).contains(&get_end_epoch(cluster)));

        cluster.wait_slots(3).await;
        cluster.cut_power(1);
        cluster.isolate(&[1]);
        cluster.restart([1]).await;
        assert_eq!(get_end_epoch(cluster), cluster.schedule.end_epoch());
    });
}
