//! The holders that the network's status counts.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::time::Duration;

use coreguard_client::SubmitOptions;
use coreguard_network::Incoming;
use coreguard_protocol::{
    CoreIndex, Reason, Refusal, ValIndex, codec,
    messages::{RepairBacklog, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig};
use tokio::time::{sleep, timeout};

use crate::{ledger_halts::remove_ledger, support::*};

async fn sample_counts(cluster: &mut Cluster) -> Vec<usize> {
    let samples = cluster.create_client().sample_holder_counts(1).await.unwrap();
    samples.into_iter().map(|(_, holder_count)| holder_count).collect()
}

#[test]
fn holders_are_counted_after_the_schedule_has_ended() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
        assert_eq!(sample_counts(cluster).await, [6]);
    });
}

#[test]
fn holders_are_counted_while_half_of_the_validators_are_down() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        cluster.kill(3..6);
        cluster.wait_slots(30).await;
        assert_eq!(sample_counts(cluster).await, [3]);
    });
}

#[test]
fn lost_disks_lower_the_holder_count() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        cluster.kill([3]);
        for host in 0..3 {
            cluster.wipe_disk(host);
            // Repair would restore their shards.
            cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(|context, message| {
                (!is_shard_kind(context.kind)).then_some(message)
            }));
        }
        cluster.restart(0..3).await;
        cluster.wait_slots(30).await;
        assert_eq!(sample_counts(cluster).await, [2]);
    });
}

#[test]
fn package_with_the_fewest_holders_is_found_among_complete_ones() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        certify_series(cluster, 10).await;
        let stopped = list_non_guarantors(cluster, 0)[..3].to_vec();
        cluster.kill(stopped.clone());
        let missed = certify_small(cluster, 0).await;
        cluster.wait_slots(60).await;
        // The client reaches them, but they reach no holder.
        cluster.isolate(&stopped);
        cluster.restart(stopped.clone()).await;
        assert_eq!(sample_counts(cluster).await, [12]);
        let client = cluster.create_client();
        let status = client.fetch_network_status().await.unwrap();
        let (guarantee, holder_count) = client.find_weakest_package(&status).await.unwrap();
        assert_eq!((guarantee.package_hash(), holder_count), (missed.signed.hash(), 9));

        cluster.isolate(&[]);
        cluster.wait_slots(60).await;
        let status = client.fetch_network_status().await.unwrap();
        let backlog = RepairBacklog::new(status.repair_statuses.iter().flatten());
        assert_eq!(
            (backlog.missing_shard_count, backlog.remaining_time),
            (0, Some(Duration::ZERO))
        );
        assert!(client.find_weakest_package(&status).await.is_none());
    });
}

#[test]
fn unrecoverable_package_is_found_among_complete_ones() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        certify_series(cluster, 10).await;
        let backups = Vec::from_iter(cluster.hosts[..4].iter().map(|host| host.disk.snapshot()));
        let lost = certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        cluster.kill(0..6);
        (0..).zip(backups).for_each(|(host, backup)| cluster.replace_disk(host, backup));
        cluster.restart(0..6).await;
        cluster.wait_slots(80).await;
        let client = cluster.create_client();
        let status = client.fetch_network_status().await.unwrap();
        assert!(status.validators.iter().flatten().all(|each| !each.may_be_incomplete()));
        let (guarantee, holder_count) = client.find_weakest_package(&status).await.unwrap();
        assert_eq!((guarantee.package_hash(), holder_count), (lost.signed.hash(), 2));
    });
}

#[test]
fn package_that_a_halt_retains_is_sampled() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 40;
    run_with(config, async |cluster| {
        let anchor_slot = certify_small(cluster, 0).await.signed.anchor_slot;
        cluster.wait_slots(3).await;
        cluster.kill(4..6);
        cluster.wait_for_slot(cluster.parameters().get_expiry_slot(anchor_slot) + 30).await;
        assert_eq!(sample_counts(cluster).await, [4]);
    });
}

#[test]
fn package_that_a_halt_before_the_first_block_retains_is_sampled() {
    for live_count in [6, 4] {
        let mut config = ClusterConfig::new(1, 6);
        config.parameters.retention_slots = 40;
        run_with(config, async |cluster| {
            remove_ledger(cluster).await;
            let anchor_slot = certify_small(cluster, 0).await.signed.anchor_slot;
            cluster.wait_slots(3).await;
            cluster.kill(live_count..6);
            cluster.wait_for_slot(cluster.parameters().get_expiry_slot(anchor_slot) + 30).await;
            assert_eq!(sample_counts(cluster).await, [usize::from(live_count)]);
        });
    }
}

#[test]
fn package_that_expires_during_the_count_is_not_sampled() {
    let mut config = ClusterConfig::new(1, 6);
    config.parameters.retention_slots = 40;
    run_with(config, async |cluster| {
        let anchor_slot = certify_series(cluster, 5).await[0].signed.anchor_slot;
        let parameters = cluster.parameters().clone();
        cluster.wait_for_slot(parameters.get_expiry_slot(anchor_slot) - 1).await;
        sleep(parameters.slot_duration() - Duration::from_millis(50)).await;
        let samples = cluster.create_client().sample_holder_counts(1).await.unwrap();
        let [(guarantee, 6)] = &samples[..] else { panic!("{samples:?}") };
        assert!(guarantee.anchor_slot() > anchor_slot);
    });
}

#[test]
fn uncertified_package_is_not_sampled() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        cluster.wait_for_rotation().await;
        let (others, package) = (list_non_guarantors(cluster, 0), prepare_small(cluster, 0));
        let client = cluster.create_client();
        cluster.kill(others.clone());
        let submission = client.submit(&package.signed, SubmitOptions::default());
        let result = timeout(cluster.parameters().slot_duration(), submission).await;
        assert!(!matches!(result, Ok(Ok(_))));
        let guarantor = cluster.list_running_hosts()[0];
        assert!(cluster.has_shards(guarantor, &[package]));
        cluster.wait_slots(30).await;
        cluster.restart(others).await;
        assert!(cluster.wait_until_signing(12).await);
        certify_small(cluster, 0).await;
        cluster.wait_slots(30).await;
        for _ in 0..20 {
            assert_eq!(sample_counts(cluster).await, [12]);
        }
    });
}

/// Makes each reply of `host` on the streams of `kind` undecodable.
fn corrupt_replies(cluster: &Cluster, host: u16, kind: u8) {
    cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
        Some(if context.kind == kind && !context.is_initiator {
            message.slice(1..)
        } else {
            message
        })
    }));
}

#[test]
fn validator_whose_custody_status_fails_does_not_count_as_assuring() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        corrupt_replies(cluster, 0, kind::GET_CUSTODY_STATUS);
        let status = cluster.create_client().fetch_network_status().await.unwrap();
        assert_eq!(status.count_assuring(), 5);
        assert!(status.validators[0].as_ref().unwrap().may_be_incomplete());
    });
}

#[test]
fn queue_that_no_guarantor_reports_is_unknown() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        for host in cluster.get_guarantors(0) {
            cluster.stall_replies(host, &[kind::GET_CORE_QUEUE]);
        }
        let client = cluster.create_client();
        let status = client.fetch_network_status().await.unwrap();
        assert_eq!(client.fetch_core_queues(&status).await, [None, Some(Default::default())]);
    });
}

#[test]
fn failed_quorum_check_does_not_call_unsynced_validators_silent() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.kill(3..6);
        cluster.wait_slots(30).await;
        let message = cluster.create_client().check_quorum().await.unwrap_err().to_string();
        assert!(message.starts_with("0 validators confirmed that they are synced"), "{message}");
    });
}

/// Cuts only the links between `left` and `right`. Returns the count of assuring validators, the
/// partitioned validators and the cores without a pair, for a client that reaches every validator.
async fn fetch_status_after_cut(
    cluster: &mut Cluster,
    left: &[ValIndex],
    right: &[ValIndex],
) -> (usize, Vec<ValIndex>, Vec<CoreIndex>) {
    cluster.network.set_cuts(
        left.iter()
            .flat_map(|&host| right.iter().flat_map(move |&other| [(host, other), (other, host)])),
    );
    cluster.wait_slots(30).await;
    let status = cluster.create_client().fetch_network_status().await.unwrap();
    (status.count_assuring(), status.get_partitioned_validators(), status.get_cores_without_pair())
}

#[test]
fn partition_has_no_quorum_although_the_client_reaches_both_sides() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let expected = (4, Vec::from_iter(0..6), vec![0, 1]);
        assert_eq!(fetch_status_after_cut(cluster, &[0, 1], &[2, 3, 4, 5]).await, expected);
        assert_eq!(fetch_status_after_cut(cluster, &[], &[]).await, (6, vec![], vec![]));
    });
}

#[test]
fn isolated_validator_is_partitioned_although_it_reports_every_connection() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.get_host(0).behavior.lock().rewrite = Some(Box::new(|context, message| {
            let is_forged = context.kind == kind::LIST_DISCONNECTED_PEERS;
            Some(if is_forged { codec::encode(&Vec::<ValIndex>::new()) } else { message })
        }));
        let summary = fetch_status_after_cut(cluster, &[0], &[1, 2, 3, 4, 5]).await;
        assert_eq!(summary, (5, vec![0], vec![]));
    });
}

#[test]
fn one_cut_link_keeps_the_quorum_and_an_outage_is_no_partition() {
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        cluster.kill([5]);
        let (assuring_count, partitioned, _) = fetch_status_after_cut(cluster, &[0], &[1]).await;
        assert_eq!((assuring_count, partitioned), (5, vec![0, 1]));
        cluster.kill([4]);
        let (assuring_count, partitioned, _) = fetch_status_after_cut(cluster, &[], &[]).await;
        assert_eq!((assuring_count, partitioned), (4, vec![]));
    });
}

/// Replaces `host` with a server that answers only CE 209 and 233. It lacks the custody status
/// and the ledger.
fn emulate_earlier_release(cluster: &mut Cluster, host: ValIndex) {
    let status = codec::encode(&cluster.get_host(host).get_status().unwrap().sync);
    let (endpoint, schedule) = (cluster.impersonate(host), cluster.schedule.clone());
    tokio::spawn(async move {
        while let Some(Incoming { kind, mut stream, .. }) = endpoint.accept().await {
            let reply = match (kind, stream.receive_optional(usize::MAX).await) {
                (kind::GET_NODE_STATUS, _) => status.clone(),
                (kind::GET_SCHEDULE_RANGE, Ok(Some(request))) => {
                    schedule.encode_page(&codec::decode(&request).unwrap())
                }
                _ => {
                    stream.reset(Refusal::from(Reason::Unsupported).to_stream_code());
                    continue;
                }
            };
            let _ = stream.send_all(vec![reply]).await;
            stream.finish();
        }
    });
}

#[test]
fn validators_of_an_earlier_release_answer_and_have_a_quorum() {
    run_with(ClusterConfig { epoch_count: 2, ..ClusterConfig::new(1, 6) }, async |cluster| {
        (0..40).for_each(|_| cluster.append_record(1, |_| {}));
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(4)).await;
        (0..6).for_each(|host| emulate_earlier_release(cluster, host));
        let client = crate::retired_rosters::create_new_client(cluster);
        let status = client.fetch_network_status().await.unwrap();
        assert_eq!((status.epoch.index(), status.count_assuring()), (4, 6));
        assert!(status.get_cores_without_pair().is_empty());
        assert_eq!(client.fetch_epoch(41).await.unwrap().index(), 41);
    });
}
