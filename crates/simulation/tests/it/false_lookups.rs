//! Validators that invent their replies to lookups and surveys.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{Error, Source};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    EpochIndex, ReportGuarantee, codec,
    messages::{GuaranteeKey, GuaranteeLookup, ListPosition, MAX_HOLDINGS, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, TestPackage};
use tokio::time::{Instant, timeout};

use crate::support::*;

/// Makes the first `liar_count` hosts answer before the others.
fn delay_honest_hosts(cluster: &Cluster, liar_count: HostIndex) {
    for host in liar_count..cluster.list_hosts().end {
        cluster.network.set_link(host, Link { delay: Duration::from_millis(100), ..cluster.link });
    }
}

#[test]
fn guarantee_of_a_withheld_record_does_not_veto_two_thirds_of_denials() {
    let mut config = ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) };
    config.parameters.retention_slots = 24;
    run_with(config, async |cluster| {
        cluster.append_record(1, |_| {});
        cluster.append_record(100, |_| {});
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(1)).await;
        let report = prepare_small(cluster, 0).report.clone();
        let guarantee = sign_guarantee(cluster, report).guarantee().clone();
        let lookup = codec::encode(&GuaranteeLookup::Found(vec![guarantee]));
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(8)).await;
        delay_honest_hosts(cluster, 1);
        let client = cluster.create_client();
        client.fetch_epoch(8).await.unwrap();
        cluster.get_host(0).behavior.lock().rewrite =
            Some(Box::new(move |context, message| match context.kind {
                kind::FIND_GUARANTEES if !context.is_initiator => Some(lookup.clone()),
                kind::GET_SCHEDULE_RANGE if !context.is_initiator => Some(Bytes::new()),
                _ => Some(message),
            }));
        let result = client.find_guarantee(GuaranteeKey::Package([1; 32].into())).await;
        assert!(matches!(result, Err(Error::NotFound(_))), "{result:?}");
    });
}

/// The first epoch without a record after `certify_in_earlier_record`, and a later one.
const UNSCHEDULED_EPOCHS: [EpochIndex; 2] = [102, 5_000];

/// Certifies a package in epoch 1, whose record a new client lacks, and then mutes host 1.
async fn certify_in_earlier_record(cluster: &mut Cluster) -> (Arc<TestPackage>, ReportGuarantee) {
    cluster.append_record(1, |_| {});
    cluster.append_record(100, |_| {});
    assert_eq!(cluster.schedule.end_epoch(), UNSCHEDULED_EPOCHS[0]);
    cluster.publish_schedule().await;
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(1)).await;
    let package = prepare_small(cluster, 0);
    let guarantee = certify(cluster, &package).await.guarantee().guarantee().clone();
    cluster.wait_for_slot(cluster.parameters().get_epoch_start(3)).await;
    cluster.get_host(1).behavior.lock().rewrite = Some(Box::new(|_, _| None));
    (package, guarantee)
}

#[test]
fn guarantee_of_an_unscheduled_epoch_and_a_mute_validator_fail_no_read() {
    for false_epoch in UNSCHEDULED_EPOCHS {
        run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
            let (package, mut guarantee) = certify_in_earlier_record(cluster).await;
            guarantee.slot = cluster.parameters().get_epoch_start(false_epoch);
            let lookup = codec::encode(&GuaranteeLookup::Found(vec![guarantee]));
            cluster.get_host(0).behavior.lock().rewrite =
                Some(Box::new(move |context, message| match context.kind {
                    kind::FIND_GUARANTEES if !context.is_initiator => Some(lookup.clone()),
                    _ => Some(message),
                }));
            delay_honest_hosts(cluster, 1);
            for key in package.list_keys() {
                let client = cluster.create_client();
                let result = package.read_by_key(&client, key, Source::Shards).await;
                assert!(matches!(result, Ok(true)), "by {key}: {result:?}");
            }
        });
    }
}

/// A guarantor's status or a validator's time can make a client ask for any epoch.
#[test]
fn search_for_an_unscheduled_epoch_does_not_delay_an_existing_record() {
    for false_epoch in UNSCHEDULED_EPOCHS {
        run_with(ClusterConfig { epoch_count: 1, ..ClusterConfig::new(1, 6) }, async |cluster| {
            certify_in_earlier_record(cluster).await;
            let client = cluster.create_client();
            client.fetch_epoch(3).await.unwrap();
            let existing = timeout(Duration::from_secs(1), client.fetch_epoch(1));
            let (unscheduled, existing) = tokio::join!(client.fetch_epoch(false_epoch), existing);
            assert!(matches!(unscheduled, Err(Error::UnknownEpoch { .. })));
            assert_eq!(existing.unwrap().unwrap().index(), 1);
        });
    }
}

#[test]
fn endless_survey_pages_of_a_third_fail_no_read() {
    run_with(ClusterConfig::new(1, 12), async |cluster| {
        assert_eq!(cluster.parameters().recovery_threshold(), 4);
        let (package, start_instant) = (certify_small(cluster, 0).await, Instant::now());
        cluster.wait_slots(1).await;
        delay_honest_hosts(cluster, 4);
        for host in 0..4 {
            cluster.get_host(host).behavior.lock().rewrite =
                Some(Box::new(move |context, message| {
                    let invent_position = |index: u128| {
                        let halves =
                            [start_instant.elapsed().as_millis(), index].map(u128::to_be_bytes);
                        let hash: [u8; 32] = halves.concat().try_into().unwrap();
                        ListPosition { anchor_slot: 0, report_hash: hash.into() }
                    };
                    if context.kind != kind::SURVEY_KEY || context.is_initiator {
                        return Some(message);
                    }
                    Some(codec::encode(&Vec::from_iter(
                        (0..MAX_HOLDINGS as u128).map(invent_position),
                    )))
                }));
        }
        let root = package.report.package_spec.exports_root;
        let guarantee = cluster.create_client().find_file_guarantee(root).await.unwrap();
        assert_eq!(*guarantee.report(), package.report);
    });
}
