//! A running validator survives any stream. The input is a role, a stream kind and raw bytes.
#![no_main]

use std::{sync::LazyLock, time::Duration};

use coreguard_fuzz::{
    ClusterThread, FIXTURE, Fixture, Inputs, build_announcement, build_config, define_target,
    encode_frames,
};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView,
    codec::Encode,
    messages::{
        GroupUpdate, GuaranteeKey, ListPosition, ListRequest, ShardParts, ShareHeader, kind,
    },
};
use coreguard_simulation::{Cluster, get_peer};
use tokio::time::timeout;

static CLUSTER: LazyLock<ClusterThread> =
    LazyLock::new(|| ClusterThread::spawn(build_config(), send_streams));

async fn send_streams(cluster: &mut Cluster, inputs: &mut Inputs) {
    let core = Fixture::create(cluster).await.package.signed.core;
    let [target, co_guarantor, _] = cluster.get_guarantors(core);
    let endpoints = [cluster.create_client().endpoint().clone(), cluster.impersonate(co_guarantor)];
    let peer = get_peer(target);
    for input in inputs.filter(|input| input.len() >= 2) {
        let endpoint = &endpoints[usize::from(input[0] & 1)];
        let stream = endpoint.open(&peer, input[1], TrafficClass::Critical).await;
        let (mut sender, mut receiver) = stream.expect("the validator is up").split();
        let exchange = async {
            sender.write_unframed(input.slice(2..)).await?;
            sender.finish();
            while receiver.receive_optional(usize::MAX).await?.is_some() {}
            Ok::<_, coreguard_network::Error>(())
        };
        // Any reply or refusal is acceptable.
        let _ = timeout(Duration::from_millis(100), exchange).await;
    }
}

fn check(data: &[u8]) {
    CLUSTER.run_input(data);
}

fn build_seeds() -> Vec<Vec<u8>> {
    let Fixture { schedule, package, receipt } = &*FIXTURE;
    let (guarantee, core) = (receipt.guarantee(), package.signed.core);
    let submission = [&core.encode()[..], &package.signed.encoded].concat();
    let header = ShareHeader { core, shard_count: 6, mappings: package.bundle.mappings().clone() };
    let assured = GroupUpdate::Assured(receipt.certificate().assurances.clone());
    let list = ListRequest { first_slot: 0, end_slot: 9, core: Some(core), after: None };
    let group = schedule.get_epoch(0).unwrap().get_guarantors(core, guarantee.slot()).unwrap();
    let shard_index = schedule.parameters().get_shard_index(core, group[0]);
    let shard = package.shards.get_shard(shard_index).unwrap();
    let shard_parts = ShardParts::from(shard.clone());
    let shard_request = (guarantee.erasure_root(), shard_index).encode();
    let segment_shards_request = [shard_request.clone(), vec![0_u16, 2].encode()].concat();
    let (package_hash, report_hash) = (package.hash().encode(), guarantee.report_hash().encode());
    let spec = &guarantee.report().package_spec;
    let early_header = (spec.hash, core, spec.len, spec.exports_count).encode();
    let position = ListPosition::from(guarantee);
    let part = [&(package.signed.encoded.len() as u32).encode()[..], b"extrinsic"].concat();
    let requests: [(&[u8], &[&[u8]]); _] = [
        (
            &[kind::PUSH_SHARD_EARLY],
            &[
                &early_header,
                &shard.bundle_shard,
                &shard.segment_shards,
                &shard.justification,
                &guarantee.encode(),
            ],
        ),
        (&[kind::RELAY_SHARDS], &[&guarantee.encode(), &vec![(group[0], &shard_parts)].encode()]),
        (&[kind::PUSH_SHARDS], &[&(guarantee.guarantee(), &shard_parts).encode()]),
        (&[kind::SUBMIT_PACKAGE, kind::SUBMIT_AND_WATCH], &[&submission, b"extrinsic"]),
        (
            &[kind::SUBMIT_BUNDLE],
            &[&(core, &header.mappings).encode(), &package.signed.encoded, b"extrinsic"],
        ),
        (&[kind::SHARE_PACKAGE], &[&(core, [0_u8; 2]).encode(), &package.signed.encoded, &part]),
        (&[kind::FORWARD_SHARE], &[&package_hash, &part]),
        (&[kind::RESUME_SHARE], &[&(package.hash(), 0_u32).encode()]),
        (
            &[kind::COPY_IMPORTS],
            &[&(package.hash(), vec![(guarantee.segments_root(), 1_u16)]).encode()],
        ),
        (&[kind::SHARE_BUNDLE], &[&header.encode(), package.bundle.encoded()]),
        (&[kind::WATCH_PACKAGE], &[&package_hash]),
        (&[kind::UPDATE_GROUP], &[&package_hash, &assured.encode()]),
        (&[kind::ANNOUNCE_GUARANTEE], &[&guarantee.encode()]),
        (
            &[kind::PUSH_SHARD],
            &[
                &guarantee.encode(),
                &shard.bundle_shard,
                &shard.segment_shards,
                &shard.justification,
            ],
        ),
        (&[kind::GET_REPORT, kind::GET_ASSURANCE], &[&report_hash]),
        (&[kind::GET_SHARD, kind::GET_BUNDLE_SHARD], &[&shard_request]),
        (
            &[
                kind::GET_SEGMENT_SHARDS,
                kind::GET_JUSTIFIED_SEGMENT_SHARDS,
                kind::GET_HELD_SEGMENT_SHARDS,
            ],
            &[&segment_shards_request],
        ),
        (&[kind::GET_BUNDLE], &[&guarantee.erasure_root().encode()]),
        (&[kind::GET_SEGMENTS], &[&(guarantee.segments_root(), vec![1_u16]).encode()]),
        (&[kind::FIND_GUARANTEES], &[&GuaranteeKey::Package(package.hash()).encode()]),
        (&[kind::LIST_GUARANTEES], &[&list.encode()]),
        (&[kind::CONFIRM_HANDOVER], &[&(group[0], vec![position]).encode()]),
        (&[kind::COPY_SHARDS, kind::CHECK_SHARDS], &[&position.encode()]),
        (&[kind::FINISH_HANDOVER], &[&([0_u8; 32], 0_u32).encode()]),
        (&[kind::GET_FORMER_HOLDERS], &[]),
        (&[kind::CONFIRM_HOLDINGS], &[&(position, position, vec![core], [0_u8; 32]).encode()]),
        (&[kind::SURVEY_KEY], &[&(GuaranteeKey::Package(package.hash()), position).encode()]),
        (&[kind::CHECK_REPEATED_HASHES], &[&(0_u32, package.hash()).encode()]),
        (
            &[kind::FIND_EXPIRED_ROOTS],
            &[&vec![(GuaranteeKey::Package(package.hash()), 0_u16, 0_u32)].encode()],
        ),
        (&[kind::GET_PACKAGE], &[&(package.hash(), guarantee.erasure_root()).encode()]),
        (&[kind::EXCHANGE_ADDRESSES], &[&(Some(build_announcement()), Some([0_u8; 32])).encode()]),
        (&[kind::GET_CORE_QUEUE], &[&core.encode()]),
        (&[kind::GET_GUARANTOR_LOAD], &[&[0; 32]]),
        (&[kind::GET_NETWORK_TIME, kind::CHECK_MAY_STOP, kind::GET_CUSTODY_STATUS], &[]),
        (&[kind::GET_SCHEDULE], &[&0_u32.encode()]),
        (&[kind::GET_SCHEDULE_RANGE], &[&(0_u32, 0_u32, u32::MAX).encode()]),
        // A read of the head, at position zero and without a wait.
        (&[kind::LEDGER], &[&(6_u8, 0_u32, 0_u64, 0_u16, 0_u8).encode()]),
        (&[kind::OFFER_SCHEDULE], &[&schedule.get_records(0, 1).encode()]),
    ];
    (requests.iter())
        .flat_map(|(kinds, messages)| {
            kinds.iter().map(|&kind| [vec![1, kind], encode_frames(messages)].concat())
        })
        .collect()
}

define_target!(check, build_seeds);
