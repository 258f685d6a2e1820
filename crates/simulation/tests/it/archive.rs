//! An archive keeps a core's history beyond retention, and a reader believes only what it verifies.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod backlogs;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use coreguard_client::{
    ArchiveError, ArchiveProgress, ArchiveSelection, ArchiveStore, ArchiveWriter, Client, Error,
    LedgerCursor, PackageBuilder, PackageFilter, Source,
};
use coreguard_coding::hash_many;
use coreguard_ledger::{
    CertifiedHeader, CoreHistory, EventRange, EventSource, EventTrees, RangeAnswer, RangeQuery,
    RangeStart, ReadAnswer, Span,
};
use coreguard_protocol::{
    CoreIndex, Hash, ReportGuarantee, SEGMENT_LEN, SigningKey, Slot, WorkPackageHash, codec,
    hex::to_hex,
    messages::{GuaranteeKey, kind},
};
use coreguard_refine::{BuiltinRefiner, Program};
use coreguard_simulation::{Cluster, ClusterConfig, FaultyPeer, RepeatedKey, Route, TestPackage};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::timeout;

use crate::{
    ledger_reads::{rewrite_reads, sign_header},
    support::*,
};

const RETENTION_SLOTS: Slot = 40;
const TIMEOUT: Duration = Duration::from_secs(600);

type EventRecord =
    (CertifiedHeader, Hash, RangeAnswer, Option<EventRange>, Option<ReportGuarantee>);

#[derive(Default)]
struct MemoryStore {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// The puts that succeed before all others fail, as in a crash.
    remaining_put_count: Mutex<Option<usize>>,
    /// The objects whose reads fail until they are replaced, as on a bad sector.
    unreadable_paths: Mutex<BTreeSet<String>>,
    fails_all_reads: Mutex<bool>,
    /// The objects that replace all others after this number of puts, as by a mount.
    scheduled_mount: Mutex<Option<(usize, BTreeMap<String, Bytes>)>>,
}

impl ArchiveStore for MemoryStore {
    fn get_range(&self, path: &str, range: Range<u64>) -> BoxFuture<'_, io::Result<Option<Bytes>>> {
        if *self.fails_all_reads.lock() || self.unreadable_paths.lock().contains(path) {
            return Box::pin(async { Err(io::Error::other("bad sector")) });
        }
        let object = self.objects.lock().get(path).map(|object| {
            let [start, end] = [range.start, range.end].map(|each| object.len().min(each as usize));
            object.slice(start..end)
        });
        Box::pin(async { Ok(object) })
    }

    fn put_object(&self, path: &str, parts: Vec<Bytes>) -> BoxFuture<'_, io::Result<()>> {
        match &mut *self.remaining_put_count.lock() {
            Some(0) => return Box::pin(async { Err(io::ErrorKind::StorageFull.into()) }),
            Some(count) => *count -= 1,
            None => {}
        }
        let mut mount = self.scheduled_mount.lock();
        if let Some((_, objects)) = mount.take_if(|(put_count, _)| *put_count == 0) {
            *self.objects.lock() = objects;
        }
        mount.iter_mut().for_each(|(put_count, _)| *put_count -= 1);
        self.unreadable_paths.lock().remove(path);
        self.objects.lock().insert(path.into(), parts.concat().into());
        Box::pin(async { Ok(()) })
    }
}

impl MemoryStore {
    fn copy(&self) -> Arc<Self> {
        Arc::new(Self { objects: self.objects.lock().clone().into(), ..Self::default() })
    }

    fn find_path(&self, suffix: &str) -> String {
        self.objects.lock().keys().find(|path| path.ends_with(suffix)).unwrap().clone()
    }

    fn remove_event(&self, index: u64) {
        let path = self.find_path(&format!("/events/0/{index}"));
        self.objects.lock().remove(&path);
    }
}

fn create_config() -> ClusterConfig {
    let mut config = ClusterConfig::new(1, 6);
    (config.parameters.retention_slots, config.packages_per_slot) = (RETENTION_SLOTS, 48);
    ClusterConfig { uses_bls_keys: true, ..config }
}

async fn open_writer(cluster: &mut Cluster, store: &Arc<MemoryStore>) -> ArchiveWriter {
    let client = cluster.create_client();
    ArchiveWriter::open(&client, store.clone(), 0, ArchiveSelection::default()).await.unwrap()
}

async fn copy_core(cluster: &mut Cluster, store: &Arc<MemoryStore>) -> ArchiveProgress {
    let mut writer = open_writer(cluster, store).await;
    writer.copy_to_head().await.unwrap();
    writer.progress().clone()
}

fn create_reader(cluster: &mut Cluster, store: &Arc<MemoryStore>) -> Client {
    cluster.create_client().with_archive(store.clone())
}

/// Has `count` packages of core 0 certified, and returns them in the final order.
async fn post_packages(cluster: &mut Cluster, count: usize) -> Vec<Arc<TestPackage>> {
    let (first_slot, mut packages) = (cluster.get_slot(), BTreeMap::new());
    for _ in 0..count {
        let package = certify_small(cluster, 0).await;
        packages.insert(package.hash(), package);
    }
    let hashes = follow_core(&cluster.create_client(), first_slot, count).await.unwrap();
    cluster.wait_slots(1).await;
    hashes.iter().map(|hash| packages[hash].clone()).collect()
}

async fn follow_core(
    client: &Client,
    first_slot: Slot,
    count: usize,
) -> Result<Vec<WorkPackageHash>, Error> {
    let filter = PackageFilter { cores: [0].into(), builder: None };
    let mut follower =
        client.follow_ledger(LedgerCursor::new(client.network(), filter, first_slot))?;
    let mut hashes = Vec::new();
    while hashes.len() < count {
        let package = timeout(TIMEOUT, follower.next_package()).await.unwrap()?;
        hashes.push(package.guarantee.package_hash());
    }
    Ok(hashes)
}

fn list_hashes(packages: &[Arc<TestPackage>]) -> Vec<WorkPackageHash> {
    packages.iter().map(|package| package.hash()).collect()
}

/// Reads `package` in every way. It panics on a wrong answer.
async fn read_package(client: &Client, package: &TestPackage) -> Result<(), Error> {
    let guarantee = client.find_archived_guarantee(GuaranteeKey::Package(package.hash())).await?;
    assert_eq!(*guarantee.report(), package.report);
    let (report_hash, root) = (guarantee.report_hash(), guarantee.segments_root());
    for key in [GuaranteeKey::Report(report_hash), GuaranteeKey::SegmentsRoot(root)] {
        assert!(key.is_match(&client.find_archived_guarantee(key).await?));
    }
    let indices = Vec::from_iter(0..guarantee.export_count());
    let segments = client.fetch_segments(&guarantee, &indices, Source::Any).await?;
    assert!(segments == package.exports.data());
    let bundle = client.fetch_bundle(&guarantee, Source::Any).await?;
    assert!(bundle.encoded() == package.bundle.encoded());
    Ok(())
}

/// Waits until the validators have deleted the events of core 0 before `index`, and all packages so far.
async fn wait_for_deletion(cluster: &mut Cluster, index: u64) {
    cluster.wait_slots(3 * RETENTION_SLOTS + 20).await;
    let page = cluster.create_client().fetch_events(0, index - 1..index).await.unwrap();
    assert!(page.range.get_indices().start >= index);
}

/// Replaces all six validators, one in every second epoch, and stops them.
async fn replace_all_validators(cluster: &mut Cluster) {
    let successors = Vec::from_iter((0..6).map(|index| cluster.replace_validator(index, 2)));
    let end_slot = cluster.parameters().get_epoch_start(cluster.schedule.end_epoch());
    cluster.append_record(1_000, |_| {});
    cluster.publish_schedule().await;
    cluster.restart(successors).await;
    cluster.wait_for_slot(end_slot).await;
}

#[test]
fn new_reader_gets_the_whole_history_after_every_voter_is_replaced() {
    run_with(ClusterConfig { epoch_count: 4, ..create_config() }, async |cluster| {
        let store = Arc::new(MemoryStore::default());
        let mut packages = post_packages(cluster, 70).await;
        copy_core(cluster, &store).await;
        replace_all_validators(cluster).await;
        let middle_slot = cluster.get_slot();
        packages.extend(post_packages(cluster, 70).await);
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 139).await;
        // The archive is behind the network, so the follower has to change its source.
        packages.extend(post_packages(cluster, 3).await);

        let (client, hashes) = (create_reader(cluster, &store), list_hashes(&packages));
        assert_eq!(follow_core(&client, 1, 143).await.unwrap(), hashes);
        assert_eq!(follow_core(&client, middle_slot, 73).await.unwrap(), hashes[70..]);
        assert_eq!(follow_core(&client, 0, 143).await.unwrap(), hashes);
        for package in &packages[..140] {
            read_package(&client, package).await.unwrap();
        }
        let (client, key) = (create_reader(cluster, &store), GuaranteeKey::Package(hashes[5]));
        let guarantee = client.find_archived_guarantee(key).await.unwrap();
        client.audit(&guarantee, Arc::new(BuiltinRefiner)).await.unwrap();
        assert_eq!(client.find_package(&guarantee).await.unwrap().hash(), hashes[5]);
        let proof = client.wait_for_finality_proof(&guarantee).await.unwrap();
        assert_eq!(proof.verify(&cluster.schedule).unwrap().event.entry.package_hash, hashes[5].0);
        let error = follow_core(&cluster.create_client(), 1, 1).await.unwrap_err();
        assert!(matches!(error, Error::ExpiredLedgerCursor { .. }), "{error}");

        // Event 127 links all earlier ones to the present tree, and event 128 has a copy of it.
        store.remove_event(127);
        read_package(&client, &packages[5]).await.unwrap();
        assert_eq!(follow_core(&client, 1, 127).await.unwrap(), hashes[..127]);
        assert!(
            follow_core(&client, 1, 128).await.unwrap_err().to_string().contains("events/0/127")
        );
        store.remove_event(128);
        let error = read_package(&client, &packages[5]).await.unwrap_err();
        assert!(
            matches!(error, Error::Archive(ArchiveError::Unlinked { index: 5, .. })),
            "{error}"
        );
        client.fetch_bundle(&guarantee, Source::Any).await.unwrap();
        // The present validators have signed this one, so it needs no link.
        read_package(&client, &packages[100]).await.unwrap();
    });
}

struct ForgedEvents(EventRange);

impl EventSource for ForgedEvents {
    fn read_span(&self, _: CoreIndex, _: u64, _: Option<Slot>) -> Span {
        Span::Stored(self.0.clone())
    }
}

/// Swaps the first two archived events in a tree of their own, whose head `keys` sign.
fn swap_first_events(cluster: &Cluster, store: &MemoryStore, keys: &[SigningKey]) {
    let (parameters, paths) =
        (cluster.parameters(), [0, 1].map(|index| store.find_path(&format!("/events/0/{index}"))));
    let create_query =
        |index| RangeQuery { core: 0, start: RangeStart::Index(index), end_slot: !0, max_count: 1 };
    let records = [1, 0].map(|index| {
        let record: EventRecord = codec::decode(&store.objects.lock()[&paths[index]]).unwrap();
        let page = record.2.verify(&record.0.header, parameters, &create_query(index as u64));
        (page.unwrap().range.events[0], record)
    });
    let mut trees = EventTrees::new(parameters.core_count());
    let mut range = trees.get_end_range(0);
    range.events.extend(records.iter().map(|(event, _)| *event));
    trees.advance(records[0].1.0.header, &range.events);
    let history = CoreHistory { source: &ForgedEvents(range), parameters, trees: &trees, core: 0 };
    for ((index, path), (_, (_, keys_hash, .., guarantee))) in (0..).zip(paths).zip(records) {
        let proof = history.answer_range(&create_query(index)).unwrap();
        let record: EventRecord =
            (sign_header(trees.header, keys), keys_hash, proof, None, guarantee);
        store.objects.lock().insert(path, codec::encode(&record));
    }
}

#[test]
fn order_that_retired_keys_have_signed_is_refused() {
    run_with(ClusterConfig { epoch_count: 16, ..create_config() }, async |cluster| {
        let store = Arc::new(MemoryStore::default());
        let hashes = list_hashes(&post_packages(cluster, 6).await);
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 5).await;
        let keys = Vec::from_iter((0..6).map(|host| cluster.get_host(host).get_key()));
        for (signer_count, is_accepted) in [(4, false), (6, true)] {
            let forged = store.copy();
            swap_first_events(cluster, &forged, &keys[..signer_count]);
            // A quorum of the present keys can sign any history, which shows that the forgery is sound.
            let result = follow_core(&create_reader(cluster, &forged), 1, 2).await;
            assert_eq!(result.ok(), is_accepted.then(|| vec![hashes[1], hashes[0]]));
        }

        replace_all_validators(cluster).await;
        assert_eq!(follow_core(&create_reader(cluster, &store), 1, 6).await.unwrap(), hashes);
        let client = create_reader(cluster, &store);
        let guarantee =
            client.find_archived_guarantee(GuaranteeKey::Package(hashes[1])).await.unwrap();
        swap_first_events(cluster, &store, &keys);
        let path = store.find_path(&to_hex(&guarantee.report_hash())[4..]);
        store.objects.lock().insert(path, codec::encode(&(0_u16, 0_u64)));
        let error = client.wait_for_finality_proof(&guarantee).await.unwrap_err();
        assert!(matches!(error, Error::Archive(ArchiveError::Unlinked { .. })), "{error}");
        let error = follow_core(&create_reader(cluster, &store), 1, 1).await.unwrap_err();
        assert!(matches!(error, Error::Archive(ArchiveError::Unlinked { .. })), "{error}");
    });
}

#[test]
fn writer_reports_a_fork_but_not_a_validator_that_is_behind() {
    run_with(create_config(), async |cluster| {
        let store = Arc::new(MemoryStore::default());
        post_packages(cluster, 1).await;
        copy_core(cluster, &store).await;
        // The last head and event count, and whether the validators send those once more.
        let replay = Arc::new(Mutex::new(([None, None], false)));
        for host in cluster.list_hosts() {
            let replay = replay.clone();
            rewrite_reads(cluster, host, move |reply| {
                let (replies, is_behind) = &mut *replay.lock();
                let index = match reply.answer {
                    ReadAnswer::Head => 0,
                    ReadAnswer::Ranges(_) => 1,
                    _ => return Some(codec::encode(&reply)),
                };
                if !*is_behind {
                    replies[index] = Some(codec::encode(&reply));
                }
                *is_behind &= index == 0;
                replies[index].clone()
            });
        }
        copy_core(cluster, &store).await;
        let old_replies = replay.lock().0.clone();
        post_packages(cluster, 1).await;
        copy_core(cluster, &store).await;
        *replay.lock() = (old_replies, true);
        assert_eq!(copy_core(cluster, &store).await.indices, 0..2);
        assert!(!replay.lock().1);

        swap_first_events(cluster, &store, &[]);
        post_packages(cluster, 1).await;
        let result = open_writer(cluster, &store).await.copy_to_head().await;
        assert!(matches!(result, Err(Error::LedgerFork { core: 0, .. })), "{result:?}");
    });
}

#[test]
fn evm_proof_of_an_archived_package_has_the_present_voters() {
    run_with(ClusterConfig { epoch_count: 4, ..create_config() }, async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 7).await);
        copy_core(cluster, &store).await;
        replace_all_validators(cluster).await;
        wait_for_deletion(cluster, 6).await;
        // The validators supply the links that the archive lacks.
        post_packages(cluster, 4).await;
        let client = create_reader(cluster, &store);
        let present = client.fetch_ledger_head().await.unwrap();
        for package in &packages {
            let key = GuaranteeKey::Package(package.hash());
            let guarantee = client.find_archived_guarantee(key).await.unwrap();
            let (proof, _) = client.wait_for_evm_proof((&guarantee).into()).await.unwrap();
            let verified = proof.verify(&cluster.schedule).unwrap();
            assert_eq!(verified.event.entry.package_hash, package.hash().0);
            assert!(verified.header.get_position() >= present.get_position());
        }
    });
}

#[test]
fn store_cannot_invent_a_dispute() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &store).await;
        let path = store.find_path(&to_hex(&packages[0].hash())[4..]);
        store.objects.lock().insert(path, codec::encode(&vec![(0_u16, 0_u64), (0, 1)]));
        let error = read_package(&create_reader(cluster, &store), &packages[0]).await.unwrap_err();
        assert!(matches!(error, Error::Archive(ArchiveError::Damaged(_))), "{error}");
    });
}

#[test]
fn crash_after_any_write_leaves_no_gap() {
    run_with(create_config(), async |cluster| {
        let (base, mut packages) =
            (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &base).await;
        packages.extend(post_packages(cluster, 4).await);
        let mut stores = Vec::new();
        loop {
            let store = base.copy();
            *store.remaining_put_count.lock() = Some(stores.len());
            match open_writer(cluster, &store).await.copy_to_head().await {
                Ok(()) => break,
                Err(error) => assert!(matches!(error, Error::Archive(ArchiveError::Store { .. }))),
            }
            *store.remaining_put_count.lock() = None;
            let expected = ArchiveProgress { indices: 0..6, ..ArchiveProgress::default() };
            assert_eq!(copy_core(cluster, &store).await, expected);
            stores.push(store);
        }
        // The keys, four objects for each package, and the progress.
        assert_eq!(stores.len(), 1 + 4 * 4 + 1);
        wait_for_deletion(cluster, 5).await;
        for store in &stores {
            let client = create_reader(cluster, store);
            assert_eq!(follow_core(&client, 1, 6).await.unwrap(), list_hashes(&packages));
            for package in &packages {
                read_package(&client, package).await.unwrap();
            }
        }
    });
}

#[test]
fn expired_history_is_reported_and_later_packages_are_still_copied() {
    run_with(create_config(), async |cluster| {
        let (store, copied) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &store).await;
        // The validators delete the events of the first three, and only the packages of the others.
        post_packages(cluster, 3).await;
        wait_for_deletion(cluster, 4).await;
        post_packages(cluster, 2).await;
        cluster.wait_slots(RETENTION_SLOTS + 20).await;
        let (first_slot, later) = (cluster.get_slot(), post_packages(cluster, 2).await);

        let mut writer = open_writer(cluster, &store).await;
        writer.copy_to_head().await.unwrap();
        assert_eq!((writer.lost_count(), writer.copied_count()), (5, 2));
        let progress = copy_core(cluster, &store).await;
        assert_eq!(Vec::from_iter(progress.lost.into_iter().flatten()), [2, 3, 4, 5, 6]);
        assert_eq!((progress.indices, progress.pending.len()), (0..9, 0));
        let selection = ArchiveSelection { builder: None, first_slot };
        let late_store = Arc::new(MemoryStore::default());
        let client = cluster.create_client();
        let mut writer =
            ArchiveWriter::open(&client, late_store.clone(), 0, selection).await.unwrap();
        writer.copy_to_head().await.unwrap();
        assert_eq!((writer.lost_count(), writer.copied_count()), (0, 2));

        wait_for_deletion(cluster, 8).await;
        let (client, late_client) =
            (create_reader(cluster, &store), create_reader(cluster, &late_store));
        assert_eq!(follow_core(&client, 1, 2).await.unwrap(), list_hashes(&copied));
        assert!(follow_core(&client, 1, 3).await.unwrap_err().is_archive_fault());
        let error = follow_core(&late_client, 1, 1).await.unwrap_err();
        assert!(matches!(error, Error::Archive(ArchiveError::LateStart { .. })), "{error}");
        for client in [client, late_client] {
            assert_eq!(follow_core(&client, first_slot, 2).await.unwrap(), list_hashes(&later));
            read_package(&client, &later[0]).await.unwrap();
        }
    });
}

/// A validator may skip the events of expired packages, but they link the earlier history.
#[test]
fn events_are_copied_while_any_validator_has_them() {
    run_with(create_config(), async |cluster| {
        let store = Arc::new(MemoryStore::default());
        post_packages(cluster, 3).await;
        cluster.wait_slots(RETENTION_SLOTS + 20).await;
        let events = cluster.create_client().fetch_events(0, 0..3).await.unwrap().range;
        let skip_count = Arc::new(Mutex::new(0));
        for host in 0..5 {
            let (parameters, skip_count) = (cluster.parameters().clone(), skip_count.clone());
            let source = ForgedEvents(events.clone());
            rewrite_reads(cluster, host, move |mut reply| {
                let (header, start) = (reply.head.header, RangeStart::Index(0));
                let query = RangeQuery { core: 0, start, end_slot: !0, max_count: 1 };
                let mut trees = EventTrees::new(parameters.core_count());
                trees.advance(header, &source.0.events);
                if let ReadAnswer::Ranges(answers) = &mut reply.answer
                    && answers[0].verify(&header, &parameters, &query).is_ok()
                {
                    let history = CoreHistory {
                        source: &source,
                        parameters: &parameters,
                        trees: &trees,
                        core: 0,
                    };
                    answers[0] = history
                        .answer_range(&RangeQuery { start: RangeStart::Index(2), ..query })?;
                    *skip_count.lock() += 1;
                }
                Some(codec::encode(&reply))
            });
        }
        for _ in 0..4 {
            store.objects.lock().clear();
            copy_core(cluster, &store).await;
            assert_eq!(
                store.objects.lock().keys().filter(|path| path.contains("events")).count(),
                3
            );
        }
        assert!(*skip_count.lock() > 0);
    });
}

/// Returns copies of `store` in each of which one object is removed, truncated or has a changed bit.
fn damage_each_object(
    cluster: &mut Cluster,
    store: &MemoryStore,
) -> Vec<(String, Arc<MemoryStore>)> {
    let (objects, mut copies) = (store.objects.lock().clone(), Vec::new());
    for (path, object) in objects {
        let flip_bit = |_| {
            let mut changed = object.to_vec();
            changed[cluster.rng.random_range(0..object.len())] ^=
                1 << cluster.rng.random_range(0..8);
            Some(Bytes::from(changed))
        };
        let truncated =
            [0, object.len() / 2, object.len() - 1].map(|len| Some(object.slice(..len)));
        for damaged in (0..6).map(flip_bit).chain(truncated).chain([None]) {
            let copy = store.copy();
            copy.objects.lock().remove(&path);
            copy.objects.lock().extend(damaged.map(|damaged| (path.clone(), damaged)));
            copies.push((path.clone(), copy));
        }
    }
    copies
}

#[test]
fn damaged_object_gives_no_wrong_answer_and_affects_no_other_package() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 3).await);
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 2).await;
        let (client, mut detected_count) = (cluster.create_client(), 0);
        let copies = damage_each_object(cluster, &store);
        for (path, copy) in &copies {
            let (client, mut errors) = (client.with_archive(copy.clone()), Vec::new());
            for package in &packages {
                errors.extend(read_package(&client, package).await.err());
            }
            assert!(errors.len() <= 1, "{path}: {errors:?}");
            detected_count += errors.len();
            match follow_core(&client, 1, 3).await {
                Ok(hashes) => assert_eq!(hashes, list_hashes(&packages)),
                Err(error) => errors.push(error),
            }
            for error in errors {
                assert!(error.is_archive_fault(), "{path}: {error}");
                assert!(error.to_string().contains(path), "{path}: {error}");
            }
        }
        // No read needs the progress, the keys, or the signatures of an event that is linked.
        assert!(detected_count > copies.len() / 2, "{detected_count} of {}", copies.len());
    });
}

#[test]
fn verification_repairs_every_object_before_expiry_and_reports_it_afterwards() {
    let mut config = create_config();
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &store).await;
        let client = cluster.create_client();
        let verify = async |store: &Arc<MemoryStore>| {
            let writer = ArchiveWriter::open(&client, store.clone(), 0, Default::default()).await;
            let mut writer = writer.unwrap();
            writer.schedule_verification();
            writer.copy_to_head().await.unwrap();
            assert!(writer.progress().pending.is_empty());
            (writer.copied_count(), writer.lost_count())
        };
        assert_eq!(verify(&store).await, (0, 0));
        let copies = damage_each_object(cluster, &store);
        for (path, copy) in &copies {
            assert_eq!(verify(copy).await.1, 0, "{path}");
        }
        cluster.wait_slots(80).await;
        wait_for_deletion(cluster, 1).await;
        for (path, copy) in &copies {
            for package in &packages {
                let result = read_package(&client.with_archive(copy.clone()), package).await;
                assert!(result.is_ok(), "{path}: {result:?}");
            }
        }
        assert_eq!(verify(&store).await, (0, 0));
        let path = store.find_path(&to_hex(&packages[0].report.hash())[4..]);
        store.objects.lock().get_mut(&path).unwrap().truncate(100);
        assert_eq!(verify(&store).await, (0, 1));
        read_package(&client.with_archive(store), &packages[1]).await.unwrap();
    });
}

/// The validators still have the event, but only the archive has its report.
#[test]
fn verification_overwrites_no_report_that_has_expired() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &store).await;
        cluster.wait_slots(RETENTION_SLOTS + 20).await;
        let paths = ["/events/0/0", "/events/0/1"].map(|suffix| store.find_path(suffix));
        let [first, second] = paths.each_ref().map(|path| store.objects.lock()[path].clone());
        let mut record: EventRecord = codec::decode(&first).unwrap();
        record.0.header.events_root[0] ^= 1;
        let damaged = [codec::encode(&record), second.slice(1..)];
        store.objects.lock().extend(paths.clone().into_iter().zip(damaged));

        let mut writer = open_writer(cluster, &store).await;
        writer.schedule_verification();
        writer.copy_to_head().await.unwrap();
        assert_eq!(writer.lost_count(), 1);
        assert_eq!(store.objects.lock()[&paths[1]], second[1..]);
        wait_for_deletion(cluster, 1).await;
        read_package(&create_reader(cluster, &store), &packages[0]).await.unwrap();
    });
}

#[test]
fn unavailable_package_is_pending_and_delays_no_later_one() {
    let mut config = create_config();
    config.parameters.retention_slots = 1_000;
    run_with(config, async |cluster| {
        let store = Arc::new(MemoryStore::default());
        post_packages(cluster, 2).await;
        let set_stalled = |cluster: &Cluster, kinds| {
            cluster.list_hosts().for_each(|host| cluster.stall_replies(host, kinds))
        };
        set_stalled(cluster, &[kind::GET_BUNDLE, kind::GET_BUNDLE_SHARD, kind::GET_SHARD]);
        let progress = copy_core(cluster, &store).await;
        assert_eq!((progress.indices, progress.pending.into_iter().flatten().count()), (0..2, 2));
        set_stalled(cluster, &[]);
        post_packages(cluster, 1).await;
        let mut writer = open_writer(cluster, &store).await;
        writer.copy_to_head().await.unwrap();
        assert_eq!((writer.copied_count(), writer.progress().pending.len()), (3, 0));
    });
}

#[test]
fn packages_are_copied_and_proven_after_the_schedule_has_ended_with_a_validator_down() {
    run_with(ClusterConfig { epoch_count: 2, ..create_config() }, async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2) + 1).await;
        cluster.kill([0]);
        let mut writer = open_writer(cluster, &store).await;
        writer.copy_to_head().await.unwrap();
        assert_eq!(writer.copied_count(), 2);
        let (client, key) =
            (create_reader(cluster, &store), GuaranteeKey::Package(packages[0].hash()));
        let guarantee = client.find_archived_guarantee(key).await.unwrap();
        client.wait_for_finality_proof(&guarantee).await.unwrap();
        // Those validators may have been replaced, so their word replaces no record.
        writer.schedule_verification();
        assert!(matches!(writer.copy_to_head().await, Err(Error::UnknownEpoch { .. })));
    });
}

#[test]
fn package_hash_of_two_certified_reports_is_disputed() {
    run_with(create_config(), async |cluster| {
        let (store, package) = (Arc::new(MemoryStore::default()), prepare_small(cluster, 0));
        let (pair, slot) = (cluster.get_pair(0), package.signed.anchor_slot);
        let forgeries =
            [(); 2].map(|()| cluster.forge(&package, RepeatedKey::PackageHash, pair, slot));
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &forgeries).await;
        cluster.restart([pair[0]]).await;
        follow_core(&cluster.create_client(), 1, 2).await.unwrap();
        assert_eq!(copy_core(cluster, &store).await.indices, 0..2);
        wait_for_deletion(cluster, 1).await;
        let client = create_reader(cluster, &store);
        let result = client.find_archived_guarantee(GuaranteeKey::Package(package.hash())).await;
        assert!(matches!(result, Err(Error::Disputed(_))), "{result:?}");
        for forgery in forgeries {
            let key = GuaranteeKey::Report(forgery.guarantee.report_hash());
            let guarantee = client.find_archived_guarantee(key).await.unwrap();
            let audit = client.audit(&guarantee, Arc::new(BuiltinRefiner)).await;
            assert!(matches!(audit, Err(Error::FalseReport { .. })), "{audit:?}");
        }
    });
}

#[test]
fn published_file_is_stored_once_and_any_range_of_it_is_read() {
    run_with(ClusterConfig { epoch_count: 2, ..create_config() }, async |cluster| {
        let code_hash = Program::PublishTransposed.code_hash();
        cluster.append_record(1_000, |roster| roster.code_hashes.push(code_hash));
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(2)).await;
        let (client, store) = (cluster.create_client(), Arc::new(MemoryStore::default()));
        let mut published = Vec::new();
        // The last one is transposed.
        for len in [0, 1, 64 * SEGMENT_LEN, 64 * SEGMENT_LEN + 1, 1_500_000] {
            let mut file = vec![0; len];
            cluster.rng.fill(&mut file[..]);
            let (file, slot) = (Bytes::from(file), cluster.get_slot());
            let work = PackageBuilder::publish(file.clone()).build().unwrap();
            let (work, key) =
                (client.select_layout(&work).await, coreguard_simulation::get_builder_key());
            let package = cluster.observer.register(work.sign(client.network(), 0, slot, &key));
            published.push((certify(cluster, &package).await.guarantee().clone(), package, file));
        }
        assert_eq!(published[4].1.report.results[0].code_hash, code_hash);
        follow_core(&client, 1, 5).await.unwrap();
        copy_core(cluster, &store).await;
        let stored_len: usize = store.objects.lock().values().map(Bytes::len).sum();
        let file_len: usize = published.iter().map(|(.., file)| file.len()).sum();
        assert!(stored_len < file_len * 21 / 20, "{stored_len} for {file_len}");

        wait_for_deletion(cluster, 4).await;
        let client = create_reader(cluster, &store);
        for (guarantee, package, file) in &published {
            let bundle = client.fetch_bundle(guarantee, Source::Any).await.unwrap();
            assert!(bundle.encoded() == package.bundle.encoded());
            assert!(client.fetch_file(guarantee, Source::Any).await.unwrap() == file);
            for _ in 0..20 {
                let end = cluster.rng.random_range(0..=file.len());
                let start = cluster.rng.random_range(0..=end);
                let bytes =
                    client.fetch_file_range(guarantee, start as u64..end as u64, Source::Any);
                assert!(bytes.await.unwrap() == file[start..end]);
            }
        }
    });
}

#[test]
fn archive_of_one_builder_has_no_data_of_others_and_keeps_its_selection() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        let (client, builder) = (cluster.create_client(), Some(SigningKey::new([7; 32]).public()));
        let selection = ArchiveSelection { builder, first_slot: 0 };
        let mut writer = ArchiveWriter::open(&client, store.clone(), 0, selection).await.unwrap();
        writer.copy_to_head().await.unwrap();
        assert_eq!((writer.copied_count(), writer.progress().indices.end), (0, 2));
        let result = ArchiveWriter::open(&client, store.clone(), 0, Default::default()).await;
        assert!(matches!(result, Err(Error::Archive(ArchiveError::OtherSelection { .. }))));
        wait_for_deletion(cluster, 1).await;
        // A follower of one builder needs the reports of the others, to pass them.
        let client = create_reader(cluster, &store);
        assert_eq!(follow_core(&client, 1, 2).await.unwrap(), list_hashes(&packages));
    });
}

/// Returns the writer after a verification of `store`.
async fn verify_store(client: &Client, store: &Arc<MemoryStore>) -> ArchiveWriter {
    let mut writer =
        ArchiveWriter::open(client, store.clone(), 0, Default::default()).await.unwrap();
    writer.schedule_verification();
    writer.copy_to_head().await.unwrap();
    writer
}

#[test]
fn store_that_is_replaced_before_any_write_gets_every_package() {
    let mut config = create_config();
    config.parameters.retention_slots = 100;
    run_with(config, async |cluster| {
        let (volume, mut packages) =
            (Arc::new(MemoryStore::default()), post_packages(cluster, 1).await);
        copy_core(cluster, &volume).await;
        packages.extend(post_packages(cluster, 2).await);
        let (client, mut stores) = (cluster.create_client(), Vec::new());
        let (empty, expected) =
            (MemoryStore::default(), ArchiveProgress { indices: 0..3, ..Default::default() });
        // Two stores with the same progress differ only in the objects of the present batch.
        for (before, after) in [(&empty, &*volume), (&*volume, &*volume), (&*volume, &empty)] {
            for put_count in 0..=1 + 3 * 4 + 1 {
                let store = before.copy();
                *store.scheduled_mount.lock() = Some((put_count, after.objects.lock().clone()));
                let writer = ArchiveWriter::open(&client, store.clone(), 0, Default::default());
                let mut writer = writer.await.unwrap();
                _ = writer.copy_to_head().await;
                if let Some((_, objects)) = store.scheduled_mount.lock().take() {
                    *store.objects.lock() = objects;
                }
                writer.copy_to_head().await.unwrap();
                assert_eq!(*writer.progress(), expected);
                stores.push(store);
            }
        }
        cluster.wait_slots(200).await;
        wait_for_deletion(cluster, 2).await;
        for store in stores {
            let client = client.with_archive(store);
            for package in &packages {
                read_package(&client, package).await.unwrap();
            }
            let key = GuaranteeKey::Package(packages[1].hash());
            let guarantee = client.find_archived_guarantee(key).await.unwrap();
            client.wait_for_finality_proof(&guarantee).await.unwrap();
        }
    });
}

#[test]
fn writer_keeps_the_gap_that_another_has_found() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        let mut writer = open_writer(cluster, &store).await;
        writer.copy_to_head().await.unwrap();
        cluster.wait_slots(RETENTION_SLOTS + 20).await;
        let path = store.find_path(&to_hex(&packages[0].report.hash())[4..]);
        store.objects.lock().remove(&path);
        assert_eq!(verify_store(&cluster.create_client(), &store).await.lost_count(), 1);
        post_packages(cluster, 1).await;
        writer.copy_to_head().await.unwrap();
        let progress = copy_core(cluster, &store).await;
        assert_eq!(Vec::from_iter(progress.lost.into_iter().flatten()), [0]);
        assert_eq!((progress.indices, progress.pending.len()), (0..3, 0));
    });
}

#[test]
fn writer_fails_if_it_reaches_only_a_validator_with_an_old_head() {
    run_with(create_config(), async |cluster| {
        let store = Arc::new(MemoryStore::default());
        post_packages(cluster, 1).await;
        cluster.isolate(&[0]);
        post_packages(cluster, 1).await;
        cluster.wait_slots(5).await;
        cluster.kill(1..6);
        cluster.isolate(&[]);
        let mut writer = open_writer(cluster, &store).await;
        let result = writer.copy_to_head().await;
        assert!(matches!(result, Err(Error::TooFewAnswers { actual: 1, .. })), "{result:?}");
        assert_eq!(writer.progress().indices, 0..1);
        let result = cluster.create_client().fetch_confirmed_ledger_head().await;
        assert!(matches!(result, Err(Error::TooFewAnswers { .. })), "{result:?}");
    });
}

#[test]
fn unreadable_object_delays_no_package_and_is_replaced_or_reported() {
    let mut config = create_config();
    config.parameters.retention_slots = 60;
    run_with(config, async |cluster| {
        let (base, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        copy_core(cluster, &base).await;
        post_packages(cluster, 1).await;
        let client = cluster.create_client();
        let paths = Vec::from_iter(base.objects.lock().keys().cloned());
        for path in paths {
            let store = base.copy();
            store.unreadable_paths.lock().insert(path.clone());
            assert_eq!(copy_core(cluster, &store).await.indices, 0..3, "{path}");
            assert_eq!(verify_store(&client, &store).await.lost_count(), 0, "{path}");
            assert!(store.unreadable_paths.lock().is_empty(), "{path}");
        }

        copy_core(cluster, &base).await;
        cluster.wait_slots(80).await;
        let path = base.find_path(&to_hex(&packages[0].report.hash())[4..]);
        base.unreadable_paths.lock().insert(path);
        // An outage of the whole store is no gap.
        let mut writer = open_writer(cluster, &base).await;
        *base.fails_all_reads.lock() = true;
        writer.schedule_verification();
        assert!(writer.copy_to_head().await.is_err() && writer.lost_count() == 0);
        *base.fails_all_reads.lock() = false;
        let progress = verify_store(&client, &base).await.progress().clone();
        assert_eq!(Vec::from_iter(progress.lost.into_iter().flatten()), [0]);
    });
}

#[test]
fn verification_repairs_or_reports_all_damage_of_proofs() {
    run_with(create_config(), async |cluster| {
        let (store, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 3).await);
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 2).await;
        let client = cluster.create_client();
        let path = store.find_path("/events/0/1");
        let edits: [fn(&mut EventRecord); 5] = [
            |record| record.0.round += 1,
            |record| record.0.header.time_ms += 1,
            |record| record.0.header.voter_epoch = 1 << 30,
            |record| record.1[0] ^= 1,
            |record| record.3.as_mut().unwrap().events[0].height += 1,
        ];
        for edit in edits {
            let mut record: EventRecord = codec::decode(&store.objects.lock()[&path]).unwrap();
            edit(&mut record);
            let copy = store.copy();
            copy.objects.lock().insert(path.clone(), codec::encode(&record));
            let progress = verify_store(&client, &copy).await.progress().clone();
            assert_eq!(Vec::from_iter(progress.lost.into_iter().flatten()), [1]);
        }

        // The validators still have the same keys.
        store.objects.lock().retain(|path, _| !path.contains("/keys/"));
        assert_eq!(verify_store(&client, &store).await.lost_count(), 0);
        let (client, key) = (client.with_archive(store), GuaranteeKey::Package(packages[0].hash()));
        let guarantee = client.find_archived_guarantee(key).await.unwrap();
        client.wait_for_finality_proof(&guarantee).await.unwrap();
    });
}

#[test]
fn follower_without_a_first_slot_starts_with_the_archive() {
    run_with(create_config(), async |cluster| {
        post_packages(cluster, 3).await;
        wait_for_deletion(cluster, 2).await;
        let (first_slot, packages) = (cluster.get_slot(), post_packages(cluster, 2).await);
        let (client, mut stores) = (cluster.create_client(), Vec::new());
        // The first one starts with a gap.
        for first_slot in [0, first_slot] {
            let (store, selection) =
                (Arc::new(MemoryStore::default()), ArchiveSelection { builder: None, first_slot });
            let writer = ArchiveWriter::open(&client, store.clone(), 0, selection);
            writer.await.unwrap().copy_to_head().await.unwrap();
            stores.push(store);
        }
        wait_for_deletion(cluster, 4).await;
        for store in stores {
            let hashes = follow_core(&create_reader(cluster, &store), 0, 2).await;
            assert_eq!(hashes.unwrap(), list_hashes(&packages));
        }
    });
}

#[test]
fn deleted_start_is_reported_to_a_client_that_knows_a_head() {
    run_with(create_config(), async |cluster| {
        let (client, first_slot) = (cluster.create_client(), cluster.get_slot());
        post_packages(cluster, 3).await;
        let entry = client.fetch_events(0, 0..1).await.unwrap().range.events[0].entry;
        wait_for_deletion(cluster, 2).await;
        client.fetch_ledger_head().await.unwrap();
        let error = follow_core(&client, first_slot.max(1), 1).await.unwrap_err();
        assert!(matches!(error, Error::ExpiredLedgerCursor { .. }), "{error}");
        let error = client.wait_for_certification(entry).await.unwrap_err();
        assert!(error.to_string().contains("has expired"), "{error}");
    });
}

#[test]
fn follower_starts_after_a_first_package_that_has_a_record_and_no_contents() {
    run_with(create_config(), async |cluster| {
        let (store, lost) = (Arc::new(MemoryStore::default()), post_packages(cluster, 1).await);
        cluster.wait_slots(3).await;
        let packages = post_packages(cluster, 2).await;
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 2).await;
        let path = store.find_path(&to_hex(&lost[0].report.hash())[4..]);
        store.objects.lock().remove(&path);
        assert_eq!(verify_store(&cluster.create_client(), &store).await.lost_count(), 1);
        let hashes = follow_core(&create_reader(cluster, &store), 0, 2).await;
        assert_eq!(hashes.unwrap(), list_hashes(&packages));
    });
}

#[test]
fn follower_of_two_cores_starts_where_a_late_archive_has_both() {
    run_with(create_config(), async |cluster| {
        for core in 0..2 {
            certify_small(cluster, core).await;
            cluster.wait_slots(3).await;
        }
        cluster.wait_slots(RETENTION_SLOTS + 10).await;
        let package = post_packages(cluster, 1).await.remove(0);
        let (client, store) = (cluster.create_client(), Arc::new(MemoryStore::default()));
        for core in 0..2 {
            let writer = ArchiveWriter::open(&client, store.clone(), core, Default::default());
            writer.await.unwrap().copy_to_head().await.unwrap();
        }
        let reader = create_reader(cluster, &store);
        let filter = PackageFilter { cores: [0, 1].into(), builder: None };
        let mut follower =
            reader.follow_ledger(LedgerCursor::new(reader.network(), filter, 0)).unwrap();
        let first = timeout(TIMEOUT, follower.next_package()).await.unwrap().unwrap();
        assert_eq!(first.guarantee.package_hash(), package.hash());
    });
}

#[test]
fn false_gap_that_ends_with_an_unselected_event_hides_no_history() {
    run_with(create_config(), async |cluster| {
        let (store, mut packages) =
            (Arc::new(MemoryStore::default()), post_packages(cluster, 2).await);
        let (client, builder) = (cluster.create_client(), Some(SigningKey::new([7; 32]).public()));
        let selection = ArchiveSelection { builder, first_slot: 0 };
        let mut writer = ArchiveWriter::open(&client, store.clone(), 0, selection).await.unwrap();
        cluster.wait_slots(3).await;
        packages.extend(post_packages(cluster, 1).await);
        writer.copy_to_head().await.unwrap();
        wait_for_deletion(cluster, 2).await;
        let paths = ["/events/0/0", "/events/0/1"].map(|suffix| store.find_path(suffix));
        store.unreadable_paths.lock().extend(paths);
        writer.schedule_verification();
        writer.copy_to_head().await.unwrap();
        assert_eq!(writer.progress().lost.first(), Some(&(0..2)));
        store.unreadable_paths.lock().clear();
        let hashes = follow_core(&create_reader(cluster, &store), 0, 1).await;
        assert_eq!(hashes.unwrap(), list_hashes(&packages[..1]));
    });
}

#[test]
fn fork_overwrites_no_record_even_if_the_last_one_is_unreadable() {
    run_with(create_config(), async |cluster| {
        let base = Arc::new(MemoryStore::default());
        post_packages(cluster, 3).await;
        copy_core(cluster, &base).await;
        swap_first_events(cluster, &base, &[]);
        for has_new_event in [false, true] {
            let store = base.copy();
            store.unreadable_paths.lock().insert(store.find_path("/events/0/2"));
            let mut writer = open_writer(cluster, &store).await;
            match has_new_event {
                true => drop(post_packages(cluster, 1).await),
                false => writer.schedule_verification(),
            }
            let result = writer.copy_to_head().await;
            assert!(matches!(result, Err(Error::LedgerFork { core: 0, .. })), "{result:?}");
            for path in (0..3).map(|index| base.find_path(&format!("/events/0/{index}"))) {
                assert!(store.objects.lock()[&path] == base.objects.lock()[&path], "{path}");
            }
        }
    });
}

#[test]
fn unreadable_last_record_makes_no_gap() {
    run_with(create_config(), async |cluster| {
        let store = Arc::new(MemoryStore::default());
        post_packages(cluster, 2).await;
        copy_core(cluster, &store).await;
        wait_for_deletion(cluster, 1).await;
        let paths = ["/events/0/0", "/events/0/1"].map(|suffix| store.find_path(suffix));
        store.unreadable_paths.lock().extend(paths);
        assert!(copy_core(cluster, &store).await.lost.is_empty());
    });
}

#[test]
fn failed_read_hides_no_dispute() {
    run_with(create_config(), async |cluster| {
        let (base, package) = (Arc::new(MemoryStore::default()), prepare_small(cluster, 0));
        let (pair, slot) = (cluster.get_pair(0), package.signed.anchor_slot);
        let forgeries =
            [(); 2].map(|()| cluster.forge(&package, RepeatedKey::PackageHash, pair, slot));
        FaultyPeer::start(cluster, pair[0]).distribute(Route::Push, &forgeries).await;
        cluster.restart([pair[0]]).await;
        follow_core(&cluster.create_client(), 1, 2).await.unwrap();
        copy_core(cluster, &base).await;
        // The state after a batch that has ended with the first report.
        let locations_path = base.find_path(&to_hex(&package.hash())[4..]);
        let fields =
            (ArchiveSelection::default(), 0..1_u64, [const { Vec::<Range<u64>>::new() }; 2]);
        let checksum = hash_many(&[&codec::encode(&(0_u16, &fields))])[0];
        let progress = (base.find_path("/progress"), codec::encode(&(fields, checksum)));
        let locations = (locations_path.clone(), codec::encode(&vec![(0_u16, 0_u64)]));
        base.objects.lock().extend([progress, locations]);

        for path in [locations_path, base.find_path("/events/0/0")] {
            let store = base.copy();
            store.unreadable_paths.lock().insert(path.clone());
            let mut writer = open_writer(cluster, &store).await;
            assert_eq!(writer.progress().indices, 0..1);
            writer.copy_to_head().await.unwrap();
            store.unreadable_paths.lock().clear();
            let (client, key) =
                (create_reader(cluster, &store), GuaranteeKey::Package(package.hash()));
            let result = client.find_archived_guarantee(key).await;
            assert!(matches!(result, Err(Error::Disputed(_))), "{path}: {result:?}");
        }
    });
}

#[test]
fn late_archive_keeps_its_start_in_a_verification_and_without_its_progress() {
    run_with(create_config(), async |cluster| {
        post_packages(cluster, 3).await;
        wait_for_deletion(cluster, 2).await;
        let (base, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 3).await);
        let expected = copy_core(cluster, &base).await;
        wait_for_deletion(cluster, 5).await;

        let (interrupted, rebuilt) = (base.copy(), base.copy());
        *interrupted.remaining_put_count.lock() = Some(1);
        let mut writer = open_writer(cluster, &interrupted).await;
        writer.schedule_verification();
        writer.copy_to_head().await.unwrap_err();
        rebuilt.objects.lock().remove(&base.find_path("/progress"));
        assert_eq!(copy_core(cluster, &rebuilt).await, expected);
        for store in [interrupted, rebuilt] {
            let hashes = follow_core(&create_reader(cluster, &store), 0, 3).await;
            assert_eq!(hashes.unwrap(), list_hashes(&packages));
        }
    });
}

#[test]
fn late_puts_of_a_writer_without_the_report_replace_no_complete_record() {
    let mut config = create_config();
    config.parameters.retention_slots = 200;
    run_with(config, async |cluster| {
        let (late, packages) = (Arc::new(MemoryStore::default()), post_packages(cluster, 1).await);
        let store = late.copy();
        copy_core(cluster, &store).await;
        for host in cluster.list_hosts() {
            cluster.stall_replies(host, &[kind::FIND_GUARANTEES, kind::GET_REPORT]);
        }
        assert!(copy_core(cluster, &late).await.pending.contains(&0));
        // That writer has died before its progress.
        late.objects.lock().retain(|path, _| !path.ends_with("/progress"));
        store.objects.lock().extend(late.objects.lock().clone());
        let key = GuaranteeKey::Package(packages[0].hash());
        create_reader(cluster, &store).find_archived_guarantee(key).await.unwrap();
    });
}
