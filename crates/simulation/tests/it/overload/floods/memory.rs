//! Floods each stream kind that is open to any key with its longest requests and with valid ones, and
//! measures the heap. The limits are those of `docs/protocol.md`.

use coreguard_ledger::{Position, Read, ReadQuery, Request};
use coreguard_protocol::{
    Reason, VerifiedGuarantee,
    codec::Encode,
    messages::{GuaranteeKey, ListPosition, ListRequest},
};

use super::*;

const KEY_COUNT: usize = 32;
const STREAMS_PER_KEY: usize = 64;
const BUFFER_BYTES: usize = 128 << 20;
const REPLY_BYTES: usize = 128 << 20;
/// The same heap has the flooding clients, the links, and the state of each stream and handler.
const OVERHEAD_BYTES: usize = 80 << 20;

/// Host 0 as a guarantor of `package`, while host 5 is down, so that each quorum needs host 0.
struct Target {
    package: Arc<TestPackage>,
    guarantee: VerifiedGuarantee,
    shard: ShardRequest,
    reader: Endpoint,
    validator: Endpoint,
}

impl Target {
    async fn create(cluster: &mut Cluster) -> Self {
        let (core, work) = (find_core(cluster), build_work(cluster, 1_000_000));
        let package = cluster.prepare(core, work);
        let guarantee = certify(cluster, &package).await.guarantee().clone();
        let (shard, validator) = (get_shard_request(cluster, &package, 0), cluster.impersonate(5));
        // Unread pushes of host 0 would use up the connection's flow control credit.
        let receiver = validator.clone();
        tokio::spawn(async move { while receiver.accept().await.is_some() {} });
        Self { package, guarantee, shard, reader: create_endpoint(cluster), validator }
    }

    /// Returns the messages of a request that decodes, with a long reply if the kind has one.
    fn build_request(&self, cluster: &Cluster, stream_kind: u8) -> Vec<Vec<u8>> {
        let Self { package, guarantee, shard, .. } = self;
        let (core, position) = (package.signed.core, ListPosition::from(guarantee));
        let key = GuaranteeKey::Package(package.hash());
        vec![match stream_kind {
            kind::GET_NODE_STATUS
            | kind::GET_NETWORK_TIME
            | kind::GET_CUSTODY_STATUS
            | kind::GET_REPAIR_STATUS
            | kind::GET_FAULT_STATUS
            | kind::CHECK_MAY_STOP
            | kind::GET_FORMER_HOLDERS
            | kind::LIST_DISCONNECTED_PEERS
            | kind::GET_PROCESS_INFO => return Vec::new(),
            kind::SUBMIT_PACKAGE | kind::SUBMIT_AND_WATCH => encode_submission(package).into(),
            kind::SUBMIT_BUNDLE => {
                return vec![
                    (core, package.bundle.mappings()).encode(),
                    package.signed.encoded.to_vec(),
                ];
            }
            kind::SUBMIT_DIRECT => {
                let parents = vec![guarantee.guarantee().clone()];
                return vec![
                    (core, parents, None::<u16>, false).encode(),
                    package.signed.encoded.to_vec(),
                ];
            }
            kind::WATCH_PACKAGE | kind::AGGREGATE_ASSURANCES => package.hash().encode(),
            kind::GET_REPORT | kind::GET_ASSURANCE => guarantee.report_hash().encode(),
            kind::GET_BUNDLE_SHARD => shard.encode(),
            kind::GET_SEGMENT_SHARDS
            | kind::GET_JUSTIFIED_SEGMENT_SHARDS
            | kind::GET_HELD_SEGMENT_SHARDS => encode_part(*shard, vec![0; 500]).into(),
            kind::GET_BUNDLE => guarantee.erasure_root().encode(),
            kind::GET_SEGMENTS => (guarantee.segments_root(), vec![0_u16; 250]).encode(),
            kind::GET_PACKAGE => (package.hash(), guarantee.erasure_root()).encode(),
            kind::FIND_GUARANTEES => key.encode(),
            kind::FIND_EXPIRED_ROOTS => vec![(key, core, package.signed.anchor_slot)].encode(),
            kind::SURVEY_KEY => (key, ListPosition::from_slot(0)).encode(),
            kind::LIST_GUARANTEES => {
                ListRequest { first_slot: 0, end_slot: 100, core: None, after: None }.encode()
            }
            kind::CHECK_SHARDS => position.encode(),
            kind::CHECK_REPEATED_HASHES => (position.anchor_slot, package.hash()).encode(),
            kind::FIND_DELETED_EXPORTER => [0_u8; 32].encode(),
            kind::CONFIRM_HOLDINGS => (position, position, vec![core], [0_u8; 32]).encode(),
            kind::OFFER_RECEIPT => (guarantee.guarantee(), 0_u32, Vec::<u8>::new()).encode(),
            kind::CONFIRM_HANDOVER => (0_u16, vec![position]).encode(),
            kind::FINISH_HANDOVER => ([0_u8; 32], 0_u32).encode(),
            kind::EXCHANGE_ADDRESSES => (None::<()>, Some([0_u8; 32])).encode(),
            kind::LEDGER => {
                let (min_position, query) = (Position::default(), ReadQuery::Keys);
                Request::Read(Read { min_position, wait_ms: 0, query }).encode()
            }
            kind::GET_CORE_QUEUE => core.encode(),
            kind::GET_BUDGET_USE => (core, [0_u8; 32]).encode(),
            kind::GET_GUARANTOR_LOAD => vec![0; 32],
            kind::GET_LOTTERY_STATUS => None::<u32>.encode(),
            kind::GET_SCHEDULE => 0_u32.encode(),
            kind::GET_SCHEDULE_RANGE => (0_u32, 0_u32, u32::MAX).encode(),
            kind::OFFER_SCHEDULE => cluster.schedule.get_records(0, 1).encode(),
            _ => panic!(
                "CE {stream_kind} is open to any key, so build_request needs a request for it"
            ),
        }]
    }

    /// Returns the length of the longest first message that host 0 waits for, and at least 1.
    async fn find_max_len(&self, stream_kind: u8) -> usize {
        let mut max_len = 0_u32;
        for bit in (0..=24).rev().map(|shift| 1_u32 << shift) {
            let prefix = (max_len | bit).to_le_bytes().to_vec().into();
            let mut stream = open_stream(&self.reader, 0, stream_kind, prefix).await.unwrap();
            if timeout(SECOND / 10, stream.receive(0)).await.is_err() {
                max_len |= bit;
            }
        }
        max_len.max(1) as usize
    }

    /// Requires that host 0 serves repair, a builder and a reader.
    async fn check_progress(&self, cluster: &mut Cluster) {
        let start = Instant::now();
        exchange(&self.validator, 0, kind::GET_SHARD, &[&self.shard.encode()]).await.unwrap();
        let package = prepare_small(cluster, find_core(cluster));
        submit_to(&cluster.create_client(), 0, &package.signed).await.unwrap();
        assert!(start.elapsed() < SECOND, "{:?}", start.elapsed());
        // A reader waits in the same queue as the flood, and is refused at that queue's timeout.
        read_segment_shards(&self.reader, self.shard).await;
    }
}

fn find_core(cluster: &Cluster) -> u16 {
    (0..).find(|&core| cluster.get_guarantors(core).contains(&0)).unwrap()
}

/// Sends `bytes` on every stream of `endpoints`, and reads no reply.
async fn open_streams(endpoints: &[Endpoint], stream_kind: u8, bytes: &Bytes) -> Vec<Stream> {
    let senders = endpoints.iter().cycle().take(endpoints.len() * STREAMS_PER_KEY);
    let open = |sender| timeout(4 * SECOND, open_stream(sender, 0, stream_kind, bytes.clone()));
    Vec::from_iter(join_all(senders.map(open)).await.into_iter().flatten().flatten())
}

/// Runs `flood` on a new cluster for each stream kind that is open to any key.
fn check_each_kind(
    max_bytes: usize,
    flood: impl AsyncFn(&mut Cluster, &Target, u8) -> Vec<Stream>,
) {
    let mut kinds = Vec::new();
    run_with(ClusterConfig::new(1, 6), async |cluster| {
        let endpoint = create_endpoint(cluster);
        for stream_kind in 128..=u8::MAX {
            let reason =
                exchange(&endpoint, 0, stream_kind, &[]).await.err().map(|error| error.reason);
            if !matches!(reason, Some(Reason::Forbidden | Reason::Unsupported)) {
                kinds.push(stream_kind);
            }
        }
    });
    assert!(kinds.len() >= 39, "{kinds:?}");
    for stream_kind in kinds {
        run_with(ClusterConfig::new(1, 6), async |cluster| {
            println!("CE {stream_kind}");
            let target = Target::create(cluster).await;
            heap::reset_peak_growth();
            let _streams = flood(cluster, &target, stream_kind).await;
            target.check_progress(cluster).await;
            println!("peak growth: {} MiB", heap::get_peak_growth() >> 20);
            assert!(heap::get_peak_growth() < max_bytes + OVERHEAD_BYTES, "CE {stream_kind}");
        });
    }
}

#[test]
fn longest_requests_of_every_kind_stall_within_the_buffer_limit() {
    check_each_kind(BUFFER_BYTES, async |cluster, target, stream_kind| {
        let request = frame_message(&vec![0; target.find_max_len(stream_kind).await]);
        let endpoints = [(); KEY_COUNT].map(|()| create_endpoint(cluster));
        let streams =
            open_streams(&endpoints, stream_kind, &request.slice(..request.len() - 1)).await;
        sleep(4 * SECOND).await;
        streams
    });
}

#[test]
fn valid_requests_of_every_kind_are_cancelled_and_unread_within_the_reply_limit() {
    /// What the clients can receive at 1 Mbit/s in the 16 s that a flood lasts at most.
    const RECEIVED_BYTES: usize = KEY_COUNT * 16 * 125_000;
    check_each_kind(REPLY_BYTES + RECEIVED_BYTES, async |cluster, target, stream_kind| {
        let messages = target.build_request(cluster, stream_kind);
        let request = Vec::from_iter(messages.iter().flat_map(|message| frame_message(message)));
        let result = exchange_unframed(&target.reader, 0, stream_kind, request.clone()).await;
        let expected = match stream_kind {
            kind::GET_LOTTERY_STATUS => Some(Reason::NoLottery),
            kind::FINISH_HANDOVER => Some(Reason::Forbidden),
            _ => None,
        };
        assert_eq!(result.err().map(|refusal| refusal.reason), expected);
        // A fast client would buffer its unread replies in the measured heap.
        let endpoints = [(); KEY_COUNT].map(|()| {
            let endpoint = create_endpoint(cluster);
            let link = Link { mbit: 1, ..cluster.link };
            cluster.network.set_link(*cluster.list_clients().end(), link);
            endpoint
        });
        let (request, mut streams) = (request.into(), Vec::new());
        for _ in 0..3 {
            streams.clear();
            streams = open_streams(&endpoints, stream_kind, &request).await;
            assert!(streams.len() > KEY_COUNT * STREAMS_PER_KEY / 2, "{} streams", streams.len());
            streams.iter_mut().for_each(Stream::finish);
            sleep(SECOND).await;
        }
        streams
    });
}
