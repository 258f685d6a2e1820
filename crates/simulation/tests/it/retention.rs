//! Nothing is served after retention ends.

use coreguard_protocol::{
    codec,
    messages::{SegmentsRequest, ShardRequest, kind},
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
