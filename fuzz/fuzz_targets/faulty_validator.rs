//! Clients and validators give only right answers while one validator alters its messages.
//! The input is a list of edits: stream kind, offset (u16), length and the byte to write. A length
//! of 0 truncates. An edit applies to every request and reply of its kind.
#![no_main]

use std::{sync::LazyLock, time::Duration};

use bytes::Bytes;
use coreguard_client::{Client, Cursor, PackageBuilder, PackageFilter, Source, SubmitOptions};
use coreguard_fuzz::{ClusterThread, Inputs, define_target};
use coreguard_network::simulation::get_address;
use coreguard_protocol::{VerifiedGuarantee, messages::GuaranteeKey};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex};
use tokio::time::timeout;

const FAULTY_HOST: HostIndex = 0;
const INPUTS_PER_CLUSTER: usize = 100;

static CLUSTER: LazyLock<ClusterThread> = LazyLock::new(|| {
    let mut config = ClusterConfig::new(0, 6);
    config.epoch_count = 1;
    ClusterThread::spawn(config, run_inputs)
});

fn apply_edits(edits: &[u8], stream_kind: u8, message: Bytes) -> Bytes {
    let mut message = Vec::from(message);
    let edits = edits.as_chunks().0.iter().take(16);
    for &[_, low, high, len, byte] in edits.filter(|edit| edit[0] == stream_kind) {
        let offset = usize::from(u16::from_le_bytes([low, high])) % (message.len() + 1);
        let end = offset + usize::from(len % 9);
        message.resize(if end == offset { end } else { end.max(message.len()) }, 0);
        message[offset..end].fill(byte);
    }
    message.into()
}

async fn run_inputs(cluster: &mut Cluster, inputs: &mut Inputs) {
    // An announced address and a replaced validator add the streams of both.
    let faulty_host = &mut cluster.hosts[usize::from(FAULTY_HOST)];
    faulty_host.settings.public_address = get_address(FAULTY_HOST).to_string().parse().ok();
    let successor = cluster.replace_validator(5, 1_000_000);
    cluster.publish_schedule().await;
    cluster.restart([FAULTY_HOST, successor]).await;
    let mut guarantees = Vec::<VerifiedGuarantee>::new();
    for input in inputs.take(INPUTS_PER_CLUSTER) {
        cluster.get_host(FAULTY_HOST).behavior.lock().rewrite =
            Some(Box::new(move |context, message| {
                Some(apply_edits(&input, context.kind, message))
            }));
        let client = cluster.create_client();
        client.sync_clock().await;
        let core = u16::from(!cluster.get_guarantors(0).contains(&FAULTY_HOST));
        let mut builder = PackageBuilder::compute(guarantees.len() as u64).export_count(2);
        if let Some(parent) = guarantees.last() {
            builder = builder.import(parent.package_hash(), 1);
        }
        let package = cluster.prepare(core, builder.extrinsic(Bytes::from_static(b"extrinsic")));
        if let Ok(receipt) = client.submit(&package.signed, SubmitOptions::default()).await {
            assert_eq!(*receipt.guarantee().report(), package.report);
            assert!(package.read_back(&client, Source::Shards).await.unwrap());
            guarantees.push(receipt.guarantee().clone());
        }
        // The oldest slot is closed after a few inputs.
        if let Some(oldest) = guarantees.first() {
            read_history(&client, oldest).await;
        }
        cluster.wait_slots(1).await;
    }
}

async fn read_history(client: &Client, oldest: &VerifiedGuarantee) {
    let (core, slot, hash) = (oldest.core(), oldest.anchor_slot(), oldest.report_hash());
    let found = client.find_guarantee(GuaranteeKey::Package(oldest.package_hash())).await;
    assert_eq!(found.unwrap().report_hash(), hash);
    let listed = client.list_guarantees(core, slot..slot + 1).await.unwrap();
    assert!(listed.iter().any(|guarantee| guarantee.report_hash() == hash));
    let filter = PackageFilter { cores: [core].into(), builder: None };
    let mut follower = client.follow(Cursor::new(client.network(), filter, slot)).unwrap();
    let first = timeout(Duration::from_secs(600), follower.next_package()).await;
    assert!(first.unwrap().unwrap().anchor_slot() >= slot);
    client.fetch_core_queues(&client.fetch_network_status().await.unwrap()).await;
}

fn check(data: &[u8]) {
    CLUSTER.run_input(data);
}

fn build_seeds() -> Vec<Vec<u8>> {
    let build_seed = |offset, len, byte| {
        move |kinds: &[u8]| kinds.iter().flat_map(|&kind| [kind, offset, 0, len, byte]).collect()
    };
    let kinds = Vec::from_iter((131..=148).chain(200..=255));
    let edits = [(0, 8, 0xff), (4, 4, 0xff), (8, 8, 0xff), (0, 8, 0), (40, 1, 1), (1, 0, 0)];
    (edits.into_iter())
        .flat_map(|(offset, len, byte)| kinds.chunks(8).map(build_seed(offset, len, byte)))
        .collect()
}

define_target!(check, build_seeds);
