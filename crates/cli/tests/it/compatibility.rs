//! A network that an earlier release wrote continues with this code. See `fixtures/write-fixture`.

use std::{collections::BTreeSet, process::Command, sync::Arc, time::Duration};

use coreguard_client::{
    Client, ClientConfig, Cursor, PackageBuilder, PackageFilter, Source, SubmitOptions,
    authority::{Authority, Planner},
};
use coreguard_network::simulation::{self, Link};
use coreguard_node::{Config, Environment, Node, Settings};
use coreguard_protocol::{
    EpochIndex, Network, Receipt, Schedule, Seed, Slot, VerifiedReceipt,
    hex::to_hex,
    messages::{GuaranteeKey, TicketOutcome},
};
use coreguard_runtime::{TokioClock, enable_inline_execution};
use coreguard_store::{Identity, Key, OsFileSystem, SigningError, Store, StoreConfig};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::harness::Workspace;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures");
const RELEASES: [&str; 3] = ["e1ce96c", "6912f48", "5c6e8ca"];
/// Host 6 replaced host 5.
const HOSTS: [u16; 6] = [0, 1, 2, 3, 4, 6];
const PACKAGES: [&str; 5] = ["small", "segments", "imports", "new-roster", "new-authority"];
/// Shortly after the validators were killed.
const RESTART_SLOT: Slot = 185;
const SCHEDULE_END_EPOCH: EpochIndex = 7;

/// An extracted copy of one release's archive, on a simulated network and clock.
struct Fixture {
    release: &'static str,
    workspace: Workspace,
    network: Network,
    links: simulation::Network,
    clock: Arc<TokioClock>,
}

impl Fixture {
    fn extract(release: &'static str) -> Self {
        let archive = format!("{FIXTURE_DIRECTORY}/{release}.tar.gz");
        enable_inline_execution();
        let workspace = Workspace::new();
        let directory = workspace.get_path("");
        let status = Command::new("tar").args(["-xzof", &archive]).current_dir(directory).status();
        assert!(status.unwrap().success());
        let network = Network::from_json(&workspace.read_text("network.json")).unwrap();
        let clock = Arc::new(TokioClock::new(network.parameters().get_slot_start(RESTART_SLOT)));
        Self { release, workspace, network, links: simulation::Network::new(1), clock }
    }

    fn read_json(&self, name: &str) -> Value {
        serde_json::from_str(&self.workspace.read_text(name)).unwrap()
    }

    fn load_seed(&self, name: &str) -> Seed {
        self.workspace.read_text(name).parse().unwrap()
    }

    fn verify_receipt(&self, package: &str) -> VerifiedReceipt {
        let bytes = self.workspace.read_file(&format!("packages/{package}.receipt"));
        let schedule = Schedule::new(self.network.clone());
        Receipt::from_bytes(&bytes).unwrap().verify_unconfirmed(&schedule).unwrap();
        schedule.load_records_file(&self.workspace.read_file("authority-2.key.records")).unwrap();
        Receipt::from_bytes(&bytes).unwrap().verify_with_schedule(&schedule).unwrap()
    }

    fn open_store(&self, host: u16) -> Store {
        let key = self.load_seed(&format!("validator-{host}/validator.key")).derive_signing_key();
        let (network_id, validator_key) = (self.network.id(), key.public().to_bytes());
        let config = StoreConfig {
            directory: self.workspace.get_path(&format!("validator-{host}/data")),
            identity: Identity { network_id, validator_key },
            retention_slots: self.network.parameters().retention_slots,
        };
        Store::open(Arc::new(OsFileSystem), config).unwrap()
    }

    async fn start_node(&self, host: u16) -> Node {
        let config =
            Config::load(&self.workspace.get_path(&format!("validator-{host}/config.toml")));
        let Config { data_directory, listen_address, settings, .. } = config.unwrap();
        // New ring proofs would take most of the test's time.
        let settings = Settings { is_ticket_generation_enabled: false, ..settings };
        let seed = self.load_seed(&format!("validator-{host}/validator.key"));
        let socket = self.links.bind_address(listen_address.unwrap(), Link::default());
        let environment = Environment { clock: self.clock.clone(), ..Environment::new(socket) };
        let start = Node::start(self.network.clone(), seed, data_directory, settings, environment);
        start.await.unwrap()
    }

    fn create_client(&self) -> Client {
        let schedule = Arc::new(Schedule::new(self.network.clone()));
        let defaults = ClientConfig::new(schedule, self.links.bind(0, Link::default()));
        Client::new(ClientConfig { clock: self.clock.clone(), seed: [1; 32].into(), ..defaults })
            .unwrap()
    }
}

#[tokio::test]
async fn receipts_verify_against_the_records_file_with_the_same_fields() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        for package in PACKAGES {
            let result = fixture.workspace.run_json(&format!(
                "verify --network network.json packages/{package}.receipt \
             --file packages/{package}.bin --records authority-2.key.records --offline"
            ));
            assert_eq!(result["is_authority_confirmed"], true);
            let submitted = fixture.read_json(&format!("packages/{package}.json"));
            for (field, expected) in submitted.as_object().unwrap() {
                // A receipt does not have these.
                let is_absent = ["elapsed_ms", "builder", "imports"].contains(&field.as_str());
                assert!(is_absent || result[field] == *expected, "{field} of {result}");
            }
        }
    }
}

#[tokio::test]
async fn store_keeps_its_index_run_shards_and_signing_history() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        let receipts = PACKAGES.map(|package| fixture.verify_receipt(package));
        let (mut recorded_count, mut pruned_count) = (0, 0);
        // These hosts held their index from the start.
        for host in 0..5 {
            let store = fixture.open_store(host);
            assert_eq!(store.get_stats().run_count, 1);
            for guarantee in receipts.iter().map(VerifiedReceipt::guarantee) {
                let package_hash = guarantee.package_hash().0;
                for key in
                    [Key::Package(package_hash), Key::SegmentsRoot(guarantee.segments_root().0)]
                {
                    store.read_shard(&store.find(key).unwrap()[0]).unwrap();
                }
                if guarantee.signers().any(|signer| signer == host) {
                    match store.signing_log().record(
                        package_hash,
                        [0; 32],
                        guarantee.anchor_slot(),
                        0,
                    ) {
                        Err(SigningError::Conflict { .. }) => recorded_count += 1,
                        Err(SigningError::Unrecorded) => pruned_count += 1,
                        result => panic!("host {host} answered a second report with {result:?}"),
                    }
                }
            }
        }
        // Only e1ce96c pruned its signing log by time.
        let is_pruned = fixture.release == "e1ce96c";
        assert!(
            recorded_count > 0 && (pruned_count > 0) == is_pruned,
            "{recorded_count}, {pruned_count}"
        );
    }
}

/// Each node runs alone, so no peer can supply what it failed to read. The second start reads what
/// the first one migrated.
#[tokio::test(start_paused = true)]
async fn node_loads_its_schedule_records_and_tickets_without_peers() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        for host in HOSTS.repeat(2) {
            let node = fixture.start_node(host).await;
            assert_eq!(node.schedule().end_epoch(), SCHEDULE_END_EPOCH);
            assert!(node.get_status().store.record_count >= PACKAGES.len() as u64);
            for epoch in [3, 4] {
                let expected = fixture.read_json(&format!("validator-{host}/tickets-{epoch}.json"));
                let status = node.get_lottery_status(Some(epoch)).await.unwrap();
                let pool = (status.pool.iter())
                    .map(|ticket| json!({ "id": to_hex(&ticket.id), "attempt": ticket.attempt }));
                assert_eq!(pool.collect::<Value>(), expected["pool"]);
                let own_ticket = status.own_tickets.unwrap().pop().unwrap();
                assert_eq!(to_hex(&own_ticket.body.id), expected["own_tickets"][0]["id"]);
                assert_eq!(
                    own_ticket.outcome,
                    Some(TicketOutcome::Delivered { missing: [].into() })
                );
            }
            node.shutdown().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn network_serves_every_package_and_certifies_under_new_records() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        let mut nodes = Vec::new();
        for host in HOSTS {
            nodes.push(fixture.start_node(host).await);
        }
        let client = fixture.create_client();
        client.wait_for_slot(RESTART_SLOT + 20).await;

        let mut package_hashes = BTreeSet::new();
        for package in PACKAGES {
            let receipt = fixture.verify_receipt(package);
            let package_hash = receipt.guarantee().package_hash();
            let guarantee =
                client.find_guarantee(GuaranteeKey::Package(package_hash)).await.unwrap();
            assert_eq!(guarantee.report(), receipt.guarantee().report());
            let file = client.fetch_file(&guarantee, Source::Shards).await.unwrap();
            assert_eq!(file, fixture.workspace.read_file(&format!("packages/{package}.bin")));
            client.fetch_bundle(&guarantee, Source::Shards).await.unwrap();
            client.collect_receipt(&guarantee).await.unwrap();
            package_hashes.insert(package_hash);
        }
        let mut listed_hashes = BTreeSet::new();
        for core in 0..client.parameters().core_count() {
            let guarantees = client.list_guarantees(core, 0..RESTART_SLOT).await.unwrap();
            listed_hashes.extend(guarantees.iter().map(|guarantee| guarantee.package_hash()));
        }
        assert_eq!(listed_hashes, package_hashes);

        let seed = fixture.load_seed("authority-2.key");
        let planner = Planner { seed, horizon_epochs: Planner::DEFAULT_HORIZON_EPOCHS };
        let records_path = fixture.workspace.get_path("authority-2.key.records");
        let mut authority = Authority::open(client.clone(), planner, records_path).unwrap();
        let target =
            authority.load_target(&fixture.workspace.get_path("desired-state.toml")).unwrap();
        authority.advance(&target).await.unwrap();
        client.wait_for_slot(client.parameters().get_epoch_start(SCHEDULE_END_EPOCH)).await;

        let exporter = fixture.verify_receipt("segments").guarantee().segments_root();
        let work = PackageBuilder::compute(1).import(exporter, 2).build().unwrap();
        let key = fixture.load_seed("builder-2.key").derive_signing_key();
        let receipt =
            client.submit_work(&work, &key, 1, &[], SubmitOptions::default()).await.unwrap();
        fixture.create_client().verify_receipt(receipt.to_receipt()).await.unwrap();
    }
}

/// The old disks' slots count as closed, and the empty disk admits their reports from the seals.
#[tokio::test(start_paused = true)]
async fn history_is_followed_and_repaired_onto_an_empty_disk() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        std::fs::remove_dir_all(fixture.workspace.get_path("validator-0/data")).unwrap();
        let mut nodes = Vec::new();
        // Without the last host, a quorum of holders needs the repaired one.
        for host in &HOSTS[..5] {
            nodes.push(fixture.start_node(*host).await);
        }
        let client = fixture.create_client();
        let cores = (0..client.parameters().core_count()).collect();
        let cursor = Cursor::new(&fixture.network, PackageFilter { cores, builder: None }, 0);
        let (mut follower, mut report_hashes) = (client.follow(cursor).unwrap(), BTreeSet::new());
        for _ in PACKAGES {
            let next = timeout(Duration::from_secs(60), follower.next_package());
            report_hashes.insert(next.await.unwrap().unwrap().report_hash());
        }
        let receipts = PACKAGES.map(|package| fixture.verify_receipt(package));
        assert_eq!(report_hashes, receipts.map(|receipt| receipt.guarantee().report_hash()).into());
        client.wait_for_slot(client.get_current_slot() + 20).await;
        assert!(nodes[0].get_status().custody.is_complete_before(RESTART_SLOT));
    }
}

/// Validator 0 has its state files, and the sections of an earlier moment, as after the restore of a
/// copy that was taken while it ran. It has closed slots whose packages it lacks.
#[tokio::test(start_paused = true)]
async fn directory_that_lost_its_last_section_is_complete_only_once_repaired() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        let section = fixture.workspace.get_path("validator-0/data/sections/00000002");
        std::fs::remove_file(section).unwrap();
        let mut nodes = Vec::new();
        for host in HOSTS {
            nodes.push(fixture.start_node(host).await);
        }
        let receipt = fixture.verify_receipt("new-roster");
        let anchor_end = receipt.guarantee().anchor_slot() + 1;
        let completion = async {
            while !nodes[0].get_status().custody.is_complete_before(anchor_end) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(Duration::from_secs(30), completion).await.unwrap();
        nodes.remove(0).shutdown().await;
        let store = fixture.open_store(0);
        let records = store.find(Key::Report(receipt.guarantee().report_hash().0)).unwrap();
        store.read_shard(records.first().expect(fixture.release)).unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn every_validator_becomes_complete_without_a_repair() {
    for fixture in RELEASES.into_iter().map(Fixture::extract) {
        let mut nodes = Vec::new();
        for host in HOSTS {
            nodes.push(fixture.start_node(host).await);
        }
        let count_records = |node: &Node| node.get_status().store.record_count;
        let record_counts = Vec::from_iter(nodes.iter().map(count_records));
        fixture.create_client().wait_for_slot(RESTART_SLOT + 40).await;
        assert!(
            nodes.iter().all(|node| node.get_status().custody.is_complete_before(RESTART_SLOT))
        );
        assert_eq!(Vec::from_iter(nodes.iter().map(count_records)), record_counts);
    }
}
