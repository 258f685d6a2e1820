//! A running validator survives any stream or call. The input is a role, a stream kind and raw bytes.
#![no_main]

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use coreguard_fuzz::{
    ClusterThread, FIXTURE, Fixture, Inputs, build_announcement, build_config, define_target,
    encode_frames, ledger::encode_read, split_frames,
};
use coreguard_ledger::{
    Envelope, EventQuery, Message, Position, RangeQuery, RangeStart, ReadQuery, Request,
};
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    ChainView,
    codec::Encode,
    messages::{
        DirectHeader, GroupUpdate, GuaranteeKey, ListPosition, ListRequest, RepairTarget,
        ShardParts, ShareHeader, kind,
    },
};
use coreguard_simulation::{Cluster, ClusterConfig, get_peer};
use tokio::time::timeout;

/// The bits of the role.
const IS_VALIDATOR: u8 = 1;
const IS_CALL: u8 = 2;
const BLOCK_MS: u32 = 6_000;
const REPLY_TIMEOUT: Duration = Duration::from_millis(100);

static CLUSTER: LazyLock<ClusterThread> = LazyLock::new(|| {
    let config = ClusterConfig { block_ms: Some(BLOCK_MS), ..build_config() };
    ClusterThread::spawn(config, send_streams)
});

async fn send_streams(cluster: &mut Cluster, inputs: &mut Inputs) {
    let Fixture { package, receipt, .. } = Fixture::create(cluster).await;
    // Reads of the ledger then find an event.
    cluster.create_client().wait_for_finality_proof(receipt.guarantee()).await.unwrap();
    let core = package.signed.core;
    let [target, co_guarantor, _] = cluster.get_guarantors(core);
    let endpoints = [cluster.create_client().endpoint().clone(), cluster.impersonate(co_guarantor)];
    let peer = get_peer(target);
    // A call needs an open connection.
    endpoints[1].connect(&peer).await.expect("the validator is up");
    for input in inputs.filter(|input| input.len() >= 2) {
        let endpoint = &endpoints[usize::from(input[0] & IS_VALIDATOR)];
        if input[0] & IS_CALL != 0 {
            let messages = split_frames(&input[2..], usize::MAX).0;
            let messages = Vec::from_iter(messages.into_iter().map(Bytes::copy_from_slice));
            let mut calls = endpoint.create_call_set(input[1]);
            if calls.send(0, &peer.id, TrafficClass::Critical, &messages) {
                let _ = timeout(REPLY_TIMEOUT, calls.receive()).await;
            }
            continue;
        }
        let stream = endpoint.open(&peer, input[1], TrafficClass::Critical).await;
        let (mut sender, mut receiver) = stream.expect("the validator is up").split();
        let exchange = async {
            sender.write_unframed(input.slice(2..)).await?;
            sender.finish();
            while receiver.receive_optional(usize::MAX).await?.is_some() {}
            Ok::<_, coreguard_network::Error>(())
        };
        // Any reply or refusal is acceptable.
        let _ = timeout(REPLY_TIMEOUT, exchange).await;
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
    let encode_direct = |is_split| {
        let parents = vec![guarantee.guarantee().clone()];
        DirectHeader { core, parents, aggregator: Some(group[1]), is_split }.encode()
    };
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
        (&[kind::OFFER_RECEIPT], &[&(guarantee.guarantee(), 0_u32, Vec::<u8>::new()).encode()]),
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
        (
            &[kind::SUBMIT_DIRECT],
            &[&encode_direct(false), &package.signed.encoded, b"extrinsic", &group[1].encode()],
        ),
        (&[kind::SUBMIT_DIRECT], &[&encode_direct(true), &package.signed.encoded, &part]),
        (&[kind::AGGREGATE_ASSURANCES], &[&package_hash]),
        (
            &[kind::REPAIR_SHARDS],
            &[&(group[1], true, vec![RepairTarget::from(guarantee)]).encode()],
        ),
        (&[kind::GET_REPAIR_STATUS, kind::GET_FAULT_STATUS], &[]),
        (&[kind::GET_BUDGET_USE], &[&(core, [0_u8; 32]).encode()]),
        (&[kind::FIND_DELETED_EXPORTER], &[&guarantee.segments_root().encode()]),
        (&[kind::OFFER_SCHEDULE], &[&schedule.get_records(0, 1).encode()]),
    ];
    let assurance = receipt.certificate().assurances[0];
    let calls: [(u8, &[&[u8]]); _] = [
        (kind::AGGREGATE_ASSURANCES, &[&(package.hash(), assurance).encode()]),
        (
            kind::PUSH_SHARD,
            &[
                &guarantee.encode(),
                &shard.bundle_shard,
                &shard.segment_shards,
                &shard.justification,
                &Some(group[0]).encode(),
            ],
        ),
    ];
    let mut seeds = Vec::new();
    let mut add_seed = |role, kind, messages: &[&[u8]]| {
        seeds.push([vec![role, kind], encode_frames(messages)].concat())
    };
    for (kinds, messages) in requests {
        kinds.iter().for_each(|&kind| add_seed(IS_VALIDATOR, kind, messages));
    }
    for (kind, messages) in calls {
        add_seed(IS_VALIDATOR | IS_CALL, kind, messages);
    }
    for request in list_ledger_requests() {
        add_seed(IS_VALIDATOR, kind::LEDGER, &[&request]);
    }
    seeds
}

fn list_ledger_requests() -> Vec<Vec<u8>> {
    let (guarantee, position) = (FIXTURE.receipt.guarantee(), Position::default());
    let core = guarantee.core();
    let build_range = |start| RangeQuery { core, start, end_slot: 1, max_count: 2 };
    let queries = [
        ReadQuery::Keys,
        ReadQuery::Schedule(0),
        ReadQuery::Ranges([RangeStart::Index(0), RangeStart::Slot(0)].map(build_range).into()),
        ReadQuery::Decisions(vec![guarantee.into()]),
    ];
    let requests = [
        Request::Deliver(Envelope { position, message: Message::Status(1) }),
        Request::GetHeadHash,
        Request::GetUpdate(position, [0; 32]),
        Request::GetInherited(0),
        Request::CheckRegistered(1),
        Request::GetEvents(vec![EventQuery { core, end: 1, max_count: 1 }]),
    ];
    queries.map(encode_read).into_iter().chain(requests.iter().map(Encode::encode)).collect()
}

define_target!(check, build_seeds);
