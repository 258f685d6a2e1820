//! A short ledger with BLS keys, as one validator has logged it and received its messages.

use std::{
    sync::{Arc, LazyLock, Mutex},
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SubmitOptions};
use coreguard_ledger::{
    CertifiedBlock, Envelope, Event, FinalityProof, Header, Position, RangeQuery, RangeStart, Read,
    ReadQuery, ReadReply, Record, Replica, Request, View, VoterSecret,
};
use coreguard_network::{MessageContext, TrafficClass};
use coreguard_protocol::{
    ChainView, Schedule,
    codec::{self, Encode},
    development,
    messages::kind,
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, get_peer, simulate};

/// The validator whose log and messages the fixture has.
const OBSERVED_HOST: HostIndex = 0;
/// With these, the first slots close before the log's first checkpoint.
const SLOTS_PER_BLOCK: u32 = 2;
const SLOT_COUNT: u32 = 28;

pub struct LedgerFixture {
    pub schedule: Arc<Schedule>,
    /// From the origin on.
    pub records: Vec<Record>,
    /// What the other validators have sent, each with its sender.
    pub messages: Vec<(HostIndex, Envelope)>,
    pub proof: FinalityProof,
    pub replies: Vec<(ReadQuery, ReadReply)>,
    /// The final blocks, from the first on.
    pub blocks: Vec<Arc<CertifiedBlock>>,
    pub events: Vec<Event>,
}

pub static LEDGER: LazyLock<LedgerFixture> = LazyLock::new(|| {
    let mut config = ClusterConfig::new(0, 6);
    config.parameters.slot_ms = 1_000;
    config.block_ms = Some(SLOTS_PER_BLOCK * config.parameters.slot_ms);
    config.uses_bls_keys = true;
    config.epoch_count = 4;
    simulate(config, LedgerFixture::create).output
});

impl LedgerFixture {
    async fn create(cluster: &mut Cluster) -> Self {
        let messages = record_messages(cluster);
        // One block has this record.
        cluster.append_record(1_000, |_| ());
        cluster.publish_schedule().await;
        let (client, mut guarantees) = (cluster.create_client(), Vec::new());
        for index in 0..7 {
            let package = cluster.prepare(index % 2, PackageBuilder::compute(index.into()));
            let receipt = client.submit(&package.signed, SubmitOptions::default()).await;
            guarantees.push(receipt.expect("it is valid").guarantee().clone());
            cluster.wait_slots(1).await;
        }
        cluster.wait_for_slot(SLOT_COUNT).await;
        let proof = client.wait_for_finality_proof(&guarantees[2]).await.expect("it is certified");
        let build_query = |start| {
            ReadQuery::Ranges(vec![RangeQuery { core: 0, start, end_slot: u32::MAX, max_count: 2 }])
        };
        let mut replies = Vec::new();
        for query in [
            ReadQuery::Keys,
            ReadQuery::Schedule(0),
            ReadQuery::Decisions(vec![(&guarantees[1]).into()]),
            build_query(RangeStart::Index(1)),
            build_query(RangeStart::Slot(0)),
        ] {
            let reply = read_ledger(client.endpoint(), query.clone()).await;
            replies.push((query, codec::decode(&reply).unwrap()));
        }
        // Every head of those proofs is then in the log.
        cluster.wait_slots(SLOTS_PER_BLOCK).await;
        // The copy has no lock.
        cluster.replace_disk(OBSERVED_HOST, cluster.get_host(OBSERVED_HOST).disk.snapshot());
        let store = cluster.open_store(OBSERVED_HOST);
        let (_, items) = store
            .files()
            .open_checkpoint_log("ledger", coreguard_store::UnreadableBlocks::Keep)
            .unwrap();
        let records = Vec::from_iter(items.iter().map(|item| codec::decode(item).unwrap()));
        assert!(matches!(records[0], Record::Origin(_)), "a checkpoint has replaced the origin");
        let schedule = cluster.schedule.clone();
        let replayed = replay_log(&schedule, records.clone()).1.take_effects().blocks;
        Self {
            messages: std::mem::take(&mut messages.lock().unwrap()),
            blocks: replayed.iter().map(|replayed| replayed.block.clone()).collect(),
            events: replayed.into_iter().flat_map(|replayed| replayed.events).collect(),
            schedule,
            records,
            proof,
            replies,
        }
    }

    /// Returns the validator's view and replica after its first `block_count` blocks.
    pub fn replay_blocks(&self, block_count: usize) -> (Arc<View>, Replica) {
        let blocks = self.blocks[..block_count].iter().cloned().map(Record::Final);
        replay_log(&self.schedule, self.records[..1].iter().cloned().chain(blocks))
    }

    pub fn is_final(&self, header: &Header) -> bool {
        self.blocks.iter().any(|certified| certified.block.header == *header)
    }

    /// Returns the event of `core` at `index`.
    pub fn get_event(&self, core: u16, index: u64) -> Option<&Event> {
        self.events.iter().filter(|event| event.entry.core == core).nth(index as usize)
    }
}

/// Returns the view and the replica of the observed validator after it has replayed `records`.
pub fn replay_log(
    schedule: &Schedule,
    records: impl IntoIterator<Item = Record>,
) -> (Arc<View>, Replica) {
    let (network, view) = (Arc::new(schedule.network().clone()), Arc::<View>::default());
    let secret = VoterSecret::new(&development::get_seed(OBSERVED_HOST.into()));
    (view.clone(), Replica::new(network, secret, true, [0; 32], view, records))
}

/// Returns the list to which each later message of the rounds to the observed validator is added.
fn record_messages(cluster: &Cluster) -> Arc<Mutex<Vec<(HostIndex, Envelope)>>> {
    let messages = Arc::<Mutex<Vec<_>>>::default();
    for host in cluster.list_hosts() {
        let messages = messages.clone();
        let record_message = move |context: &MessageContext, message: Bytes| {
            if (context.kind, context.is_initiator) == (kind::LEDGER, true)
                && context.peer == get_peer(OBSERVED_HOST).id
                && let Ok(Request::Deliver(envelope)) = codec::decode(&message)
            {
                messages.lock().unwrap().push((host, envelope));
            }
            Some(message)
        };
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(record_message));
    }
    messages
}

/// Returns a request of CE 226 for `query` at any head.
pub fn encode_read(query: ReadQuery) -> Vec<u8> {
    Request::Read(Read { min_position: Position::default(), wait_ms: 0, query }).encode()
}

async fn read_ledger(endpoint: &coreguard_network::Endpoint, query: ReadQuery) -> Bytes {
    let peer = get_peer(OBSERVED_HOST);
    let mut stream = endpoint.open(&peer, kind::LEDGER, TrafficClass::Reads).await.unwrap();
    stream.send(encode_read(query)).await.unwrap();
    stream.finish();
    tokio::time::timeout(Duration::from_secs(1), stream.receive(usize::MAX)).await.unwrap().unwrap()
}
