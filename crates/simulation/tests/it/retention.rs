//! Data is kept for its whole retention whatever the clocks do, and is deleted afterwards.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use coreguard_client::{Error, Source};
use coreguard_protocol::{
    Slot, codec,
    messages::{GuaranteeKey, SegmentsRequest, ShardRequest, kind},
};
use coreguard_simulation::{ClusterConfig, FaultyPeer};

use crate::support::*;

#[test]
fn signers_serve_nothing_from_their_caches_after_retention() {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = 4;
    run_with(config, async |cluster| {
        let (signer, sender) = (cluster.get_guarantors(0)[0], list_non_guarantors(cluster, 0)[0]);
        let package = certify_small(cluster, 0).await;
        let spec = &package.report.package_spec;
        let (erasure_root, segments_root) = (spec.erasure_root, spec.exports_root);
        let segments = SegmentsRequest { segments_root, segment_indices: vec![0] };
        // The signer's disk has only its own shard.
        let shard_index = cluster.parameters().get_shard_index(0, sender);
        let requests = [
            (kind::GET_BUNDLE, codec::encode(&erasure_root)),
            (kind::GET_SEGMENTS, codec::encode(&segments)),
            (kind::GET_SHARD, codec::encode(&ShardRequest { erasure_root, shard_index })),
        ];
        let peer = FaultyPeer::start(cluster, sender);
        let expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        for slot in [expiry_slot - 1, expiry_slot + 4] {
            cluster.wait_for_slot(slot).await;
            for (kind, request) in requests.clone() {
                let is_served = peer.send_request(signer, kind, vec![request]).await.is_some();
                assert_eq!(is_served, slot < expiry_slot, "CE {kind} in slot {slot}");
            }
        }
    });
}

const RETENTION_SLOTS: Slot = 40;
/// A whole number of epochs.
const JUMP_SLOTS: Slot = 2_400;

fn build_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 9);
    config.parameters.retention_slots = RETENTION_SLOTS;
    config
}

#[test]
fn shared_clock_jump_neither_shortens_retention_nor_prevents_expiry() {
    for is_restarted in [false, true] {
        run_with(build_config(), async |cluster| {
            let packages = [prepare_small(cluster, 0)];
            let guarantee = certify(cluster, &packages[0]).await.guarantee().clone();
            cluster.wait_slots(1).await;
            cluster.set_clocks_ahead(JUMP_SLOTS);
            cluster.wait_slots(3).await;
            cluster.set_clocks_ahead(0);
            if is_restarted {
                cluster.wait_slots(2).await;
                cluster.restart(cluster.list_hosts()).await;
            }
            cluster.wait_slots(RETENTION_SLOTS).await;
            assert!((0..9).all(|host| cluster.has_shards(host, &packages)));
            let client = cluster.create_client();
            assert!(client.sync_clock().await);
            client.fetch_bundle(&guarantee, Source::Shards).await.unwrap();
            let root = GuaranteeKey::SegmentsRoot(guarantee.segments_root());
            for key in [GuaranteeKey::Package(guarantee.package_hash()), root] {
                client.fetch_segments_by_key(key, &[0]).await.unwrap();
            }

            let later = [certify_small(cluster, 0).await];
            cluster.wait_slots(20).await;
            assert!((0..9).all(|host| !cluster.has_shards(host, &packages)));
            assert!((0..9).all(|host| cluster.has_shards(host, &later)));
            let error = client.fetch_bundle(&guarantee, Source::Shards).await.unwrap_err();
            assert!(
                matches!(error, Error::Recovery(coreguard_recovery::Error::Expired { .. })),
                "{error}"
            );
            cluster.wait_slots(RETENTION_SLOTS).await;
            assert!((0..9).all(|host| !cluster.has_shards(host, &later)));
        });
    }
}

#[test]
fn old_backup_deletes_what_two_thirds_of_its_peers_have_outlasted() {
    run_with(build_config(), async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        let backup = cluster.get_host(0).disk.snapshot();
        cluster.wait_slots(2 * RETENTION_SLOTS).await;
        let later = [certify_small(cluster, 0).await];
        cluster.replace_disk(0, backup);
        assert!(cluster.has_shards(0, &packages));
        cluster.restart([0]).await;
        cluster.wait_slots(RETENTION_SLOTS * 3 / 4).await;
        assert!(!cluster.has_shards(0, &packages) && cluster.has_shards(0, &later));
    });
}

#[test]
fn read_by_root_prefers_a_package_that_outlasts_it() {
    run_with(build_config(), async |cluster| {
        let (work, client) = (build_work(cluster, 100), cluster.create_client());
        let mut guarantees = Vec::new();
        for _ in 0..2 {
            let package = cluster.prepare(0, work.clone());
            guarantees.push(certify(cluster, &package).await.guarantee().clone());
            cluster.wait_slots(25).await;
        }
        let key = GuaranteeKey::SegmentsRoot(guarantees[0].segments_root());
        let found = client.find_guarantee(key).await.unwrap();
        assert_eq!(found.package_hash(), guarantees[1].package_hash());

        // Both of these are still stored when the second expires.
        let (work, mut expiry_slot, mut key) = (build_work(cluster, 100), 0, key);
        for core in 0..2 {
            let package = cluster.prepare(core, work.clone());
            key = GuaranteeKey::SegmentsRoot(
                certify(cluster, &package).await.guarantee().segments_root(),
            );
            expiry_slot = cluster.parameters().get_expiry_slot(package.signed.anchor_slot);
        }
        cluster.wait_for_slot(expiry_slot).await;
        client.fetch_segments_by_key(key, &[0]).await.unwrap();
    });
}

#[test]
fn fast_client_clock_hides_nothing_while_a_third_is_down() {
    run_with(build_config(), async |cluster| {
        let package = certify_small(cluster, 0).await;
        cluster.wait_slots(1).await;
        cluster.kill(0..3);
        cluster.set_clocks_ahead(2 * RETENTION_SLOTS);
        cluster.hosts.iter().for_each(|host| host.set_clock_offset(0));
        cluster.follow_host_time(3);
        let client = cluster.create_client();
        client.fetch_segments_by_key(GuaranteeKey::Package(package.hash()), &[0]).await.unwrap();
        let result = client.find_first_retained_anchor(0).await;
        assert!(matches!(result, Err(Error::TooFewAnswers { .. })), "{result:?}");
        let result = client.list_guarantees(0, 0..Slot::MAX).await;
        assert!(matches!(result, Err(Error::TooFewAnswers { .. })), "{result:?}");
    });
}

#[test]
fn validator_that_starts_after_the_retention_of_the_schedule_deletes_by_its_running_time() {
    run_with(ClusterConfig { epoch_count: 2, ..build_config() }, async |cluster| {
        let packages = [certify_small(cluster, 0).await];
        cluster.wait_slots(2).await;
        cluster.kill([0]);
        cluster.wait_slots(3 * RETENTION_SLOTS).await;
        cluster.restart([0]).await;
        cluster.wait_slots(RETENTION_SLOTS).await;
        assert!(cluster.has_shards(0, &packages));
        assert!(cluster.wait_until(20, |cluster| !cluster.has_shards(0, &packages)).await);
    });
}
