//! A `ChainSubmitter` that sends a block every 250 ms, each of which imports its parent.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

mod admission;
mod backlog;
mod cadence;
mod slow_uplink;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use coreguard_client::{
    ChainError, ChainJournal, ChainOptions, ChainSubmitter, EventKind, PackageBuilder, ReportCheck,
    SignedPackage, SubmitError, SubmitEvent, SubmitOptions, Work,
};
use coreguard_network::simulation::Link;
use coreguard_protocol::{
    ChainView, CoreIndex, DEFAULT_PACKAGES_PER_SLOT, Package, Reason, RootIdentifier, ValIndex,
    VerifiedReceipt, WorkPackageHash,
};
use coreguard_simulation::{Cluster, ClusterConfig, Observer, TestPackage, get_builder_key};
use parking_lot::Mutex;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::support::*;

const BLOCK_INTERVAL: Duration = Duration::from_millis(250);
/// With a round trip of 100 ms, a guarantee takes longer than [`BLOCK_INTERVAL`].
const REFINE_TIME: Duration = Duration::from_millis(100);
const LINK_DELAY: Duration = Duration::from_millis(50);
/// The latency of a block without faults.
const MAX_LATENCY: Duration = Duration::from_millis(700);

/// Runs `scenario` on 12 validators, with and without the report check. Without it, a child names
/// its parent by hash.
fn run_chain(scenario: impl AsyncFn(&mut Cluster, Rollup)) {
    run_with_budget(DEFAULT_PACKAGES_PER_SLOT, scenario);
}

fn run_with_budget(packages_per_slot: u32, scenario: impl AsyncFn(&mut Cluster, Rollup)) {
    for report_check in [ReportCheck::default(), ReportCheck::Skip] {
        let defaults = ClusterConfig::new(1, 12);
        let config = ClusterConfig {
            packages_per_slot,
            link: Link { delay: LINK_DELAY, ..defaults.link },
            ..defaults
        };
        run_with(config, async |cluster| {
            let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
            scenario(cluster, Rollup { report_check, log, confirmations: Vec::new() }).await;
        });
    }
}

/// What a rollup has sent.
struct Log {
    observer: Arc<Observer>,
    /// The block index of each package.
    block_indices: BTreeMap<WorkPackageHash, u64>,
    registered: Vec<Arc<TestPackage>>,
    /// The packages whose parents are not registered.
    waiting: Vec<SignedPackage>,
    last_guarantor: ValIndex,
}

impl Log {
    fn new(observer: Arc<Observer>) -> Self {
        let (block_indices, registered, waiting, last_guarantor) = Default::default();
        Self { observer, block_indices, registered, waiting, last_guarantor }
    }

    fn add_package(&mut self, block_index: u64, package: &SignedPackage) {
        if self.block_indices.insert(package.hash(), block_index).is_none() {
            self.waiting.push(package.clone());
        }
        while let Some(position) = self.waiting.iter().position(|other| self.has_parent(other)) {
            let package = self.observer.register(self.waiting.remove(position));
            self.observer.set_refine_time(&package, REFINE_TIME);
            self.registered.push(package);
        }
    }

    fn has_parent(&self, package: &SignedPackage) -> bool {
        get_link(package).is_none_or(|link| {
            self.registered.iter().any(|parent| match link {
                RootIdentifier::Direct(root) => root.0 == parent.exports.root(),
                RootIdentifier::Indirect(hash) => hash == parent.hash(),
            })
        })
    }
}

fn get_link(package: &SignedPackage) -> Option<RootIdentifier> {
    let package = Package::decode(&package.encoded).unwrap();
    package.contents().import_specs().next().map(|import| import.root)
}

type Confirmation = Result<(VerifiedReceipt, Duration), ChainError>;

struct Rollup {
    report_check: ReportCheck,
    log: Arc<Mutex<Log>>,
    confirmations: Vec<JoinHandle<Confirmation>>,
}

impl Rollup {
    async fn submit_work(
        &mut self,
        chain: &mut ChainSubmitter,
        work: Work,
    ) -> Result<(), ChainError> {
        let (log, block_index, start) = (self.log.clone(), chain.next_index(), Instant::now());
        let on_event = move |event: SubmitEvent<'_>| {
            if matches!(event.kind, EventKind::Started) {
                let mut log = log.lock();
                log.last_guarantor = event.validator;
                log.add_package(block_index, event.package);
            }
        };
        let (on_event, report_check) = (Arc::new(on_event), self.report_check.clone());
        let options =
            SubmitOptions { on_event: Some(on_event), report_check, ..Default::default() };
        let pending = chain.submit_block(work, options).await?;
        self.confirmations.push(tokio::spawn(async move { Ok((pending.await?, start.elapsed())) }));
        Ok(())
    }

    /// Submits `count` blocks, and returns one interval after the last.
    async fn submit_blocks(&mut self, chain: &mut ChainSubmitter, count: u32) {
        let start = Instant::now();
        for offset in 1..=count {
            self.submit_work(chain, build_block(chain.next_index()).build().unwrap())
                .await
                .unwrap();
            sleep_until(start + BLOCK_INTERVAL * offset).await;
        }
    }

    async fn collect_results(&mut self) -> Vec<Confirmation> {
        let results = futures::future::join_all(self.confirmations.drain(..)).await;
        results.into_iter().map(Result::unwrap).collect()
    }

    /// Requires that the blocks `indices` are confirmed, and that each receipt imports from the one
    /// before it. Returns the receipts and the latencies.
    async fn expect_chain(&mut self, indices: Range<u64>) -> (Vec<VerifiedReceipt>, Vec<Duration>) {
        let (receipts, latencies): (Vec<VerifiedReceipt>, _) =
            self.collect_results().await.into_iter().map(Result::unwrap).unzip();
        let log = self.log.lock();
        let get_hash = |receipt: &VerifiedReceipt| receipt.guarantee().package_hash();
        assert!(receipts.iter().map(|receipt| log.block_indices[&get_hash(receipt)]).eq(indices));
        for (parent, child) in receipts.iter().zip(&receipts[1..]) {
            let child = log.registered.iter().find(|package| package.hash() == get_hash(child));
            let names = [get_hash(parent).into(), parent.guarantee().segments_root().into()];
            assert!(names.contains(&get_link(&child.unwrap().signed).unwrap()));
        }
        (receipts, latencies)
    }

    fn count_packages(&self) -> usize {
        self.log.lock().block_indices.len()
    }
}

fn build_block(index: u64) -> PackageBuilder {
    let builder = PackageBuilder::compute(1).extrinsic(index.to_le_bytes().repeat(2_000).into());
    (0..2).filter(|_| index > 0).fold(builder.export_count(3), PackageBuilder::import_parent)
}

async fn start_chain(cluster: &mut Cluster, options: ChainOptions) -> ChainSubmitter {
    ChainSubmitter::start(&cluster.create_client(), get_builder_key(), 0, options).await.unwrap()
}

fn with_journal(directory: &Path) -> ChainOptions {
    let journal = ChainJournal::open(directory.join("journal")).unwrap();
    ChainOptions { journal: Some(journal), ..Default::default() }
}

fn list_cores(receipts: &[VerifiedReceipt]) -> BTreeSet<CoreIndex> {
    receipts.iter().map(|receipt| receipt.guarantee().core()).collect()
}

#[track_caller]
fn check_latencies(latencies: &[Duration], max_latency: Duration) {
    assert!(latencies.iter().all(|&latency| latency <= max_latency), "{latencies:.2?}");
}

/// Waits until `lead_time` before the next rotation.
async fn wait_before_rotation(cluster: &Cluster, lead_time: Duration) {
    let (parameters, slot) = (cluster.parameters(), cluster.get_slot());
    let slot_count = lead_time.div_duration_f64(parameters.slot_duration()).ceil() as u32;
    cluster.wait_for_slot(parameters.get_rotation(slot).end - slot_count).await;
    sleep(parameters.slot_duration() * slot_count - lead_time).await;
}

/// Delays the traffic between the current guarantors of `core`, and not their answers to a builder.
fn delay_cosignatures(cluster: &Cluster, core: CoreIndex, delay: Duration) {
    let group = cluster.get_guarantors(core);
    for (from, to) in group.into_iter().flat_map(|from| group.map(|to| (from, to))) {
        cluster.network.set_path_delay(from, to, delay);
    }
}

#[test]
fn blocks_overlap_and_each_takes_one_package() {
    run_chain(async |cluster, mut rollup| {
        let mut chain = start_chain(cluster, ChainOptions::default()).await;
        rollup.submit_blocks(&mut chain, 30).await;
        check_latencies(&rollup.expect_chain(0..30).await.1, MAX_LATENCY);
        assert_eq!(rollup.count_packages(), 30);
        let log = rollup.log.lock();
        let is_by_hash = |package: &Arc<TestPackage>| !package.bundle.mappings().is_empty();
        let is_checked = !matches!(rollup.report_check, ReportCheck::Skip);
        assert_eq!(log.registered.iter().any(is_by_hash), !is_checked);
    });
}

#[test]
fn killed_guarantor_delays_no_block() {
    run_chain(async |cluster, mut rollup| {
        let mut chain = start_chain(cluster, ChainOptions::default()).await;
        rollup.submit_blocks(&mut chain, 8).await;
        cluster.kill([rollup.log.lock().last_guarantor]);
        rollup.submit_blocks(&mut chain, 22).await;
        let (_, latencies) = rollup.expect_chain(0..30).await;
        check_latencies(&latencies, MAX_LATENCY);
        assert_eq!(rollup.count_packages(), 30);
    });
}

#[test]
fn rotation_fails_no_descendant() {
    for lead_ms in [2_020, 2_120, 2_220] {
        run_chain(async |cluster, mut rollup| {
            let mut chain = start_chain(cluster, ChainOptions::default()).await;
            wait_before_rotation(cluster, Duration::from_millis(lead_ms)).await;
            rollup.submit_blocks(&mut chain, 20).await;
            let (receipts, latencies) = rollup.expect_chain(0..20).await;
            assert!(receipts[0].guarantee().slot() < receipts[19].guarantee().slot());
            check_latencies(&latencies, Duration::from_secs(1));
            assert_eq!(rollup.count_packages(), 20);
        });
    }
}

#[test]
fn chain_leaves_a_dead_group_and_returns_at_the_rotation() {
    run_chain(async |cluster, mut rollup| {
        // The dead group does not rotate to the fallback core, which would also end the stay there.
        let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        wait_before_rotation(cluster, Duration::from_secs(6)).await;
        rollup.submit_blocks(&mut chain, 4).await;
        cluster.kill(cluster.get_guarantors(0));
        rollup.submit_blocks(&mut chain, 28).await;
        let (receipts, latencies) = rollup.expect_chain(0..32).await;
        assert!(!list_cores(&receipts[4..22]).contains(&0));
        assert_eq!(list_cores(&receipts[26..]), [0].into());
        check_latencies(&latencies, Duration::from_secs(4));
        check_latencies(&latencies[20..], Duration::from_millis(1_500));
    });
}

#[test]
fn rotation_to_a_dead_group_waits_for_no_timeout() {
    run_chain(async |cluster, mut rollup| {
        let next_slot = cluster.parameters().get_rotation(cluster.get_slot()).end;
        let epoch = cluster.schedule.get_epoch_at(next_slot).unwrap();
        cluster.kill(epoch.get_guarantors(0, next_slot).unwrap()[..2].to_vec());
        let options = ChainOptions { fallback_cores: vec![1, 2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        wait_before_rotation(cluster, Duration::from_millis(2_020)).await;
        rollup.submit_blocks(&mut chain, 20).await;
        let (receipts, latencies) = rollup.expect_chain(0..20).await;
        assert!(!list_cores(&receipts[9..]).contains(&0));
        let is_sent_to_dead_group = |package: &Arc<TestPackage>| {
            package.signed.core == 0 && package.signed.anchor_slot >= next_slot
        };
        assert!(!rollup.log.lock().registered.iter().any(is_sent_to_dead_group));
        check_latencies(&latencies, Duration::from_millis(1_200));
    });
}

#[test]
fn chain_leaves_a_pair_with_a_slow_member() {
    run_chain(async |cluster, mut rollup| {
        let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        let [dead, slow, _] = cluster.get_guarantors(0);
        cluster.kill([dead]);
        rollup.submit_blocks(&mut chain, 16).await;
        // It still answers each probe in time. It delays a receipt by one trip, which is 300 ms longer.
        cluster.network.set_link(slow, Link { delay: 7 * LINK_DELAY, ..cluster.link });
        rollup.submit_blocks(&mut chain, 24).await;
        let (receipts, latencies) = rollup.expect_chain(0..40).await;
        assert_eq!([&receipts[..16], &receipts[28..]].map(list_cores), [[0].into(), [2].into()]);
        check_latencies(&latencies[32..], MAX_LATENCY);
        assert_eq!(rollup.count_packages(), 40);
    });
}

#[test]
fn chain_leaves_a_group_that_answers_probes_but_adds_no_second_signature() {
    run_chain(async |cluster, mut rollup| {
        let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        cluster.wait_for_rotation().await;
        rollup.submit_blocks(&mut chain, 8).await;
        delay_cosignatures(cluster, 0, Duration::from_secs(3));
        rollup.submit_blocks(&mut chain, 16).await;
        let (receipts, latencies) = rollup.expect_chain(0..24).await;
        check_latencies(&latencies, Duration::from_millis(1_600));
        check_latencies(&latencies[16..], MAX_LATENCY);
        assert_eq!(list_cores(&receipts[9..]), [2].into());
    });
}

#[test]
fn missing_signature_of_the_previous_group_moves_the_blocks_to_the_next_group() {
    run_chain(async |cluster, mut rollup| {
        let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        wait_before_rotation(cluster, Duration::from_millis(2_450)).await;
        rollup.submit_blocks(&mut chain, 8).await;
        delay_cosignatures(cluster, 0, Duration::from_secs(3));
        rollup.submit_blocks(&mut chain, 12).await;
        let (receipts, latencies) = rollup.expect_chain(0..20).await;
        check_latencies(&latencies, Duration::from_millis(1_800));
        assert_eq!(list_cores(&receipts), [0].into());
    });
}

#[test]
fn chain_moves_once_if_all_its_groups_sign_late() {
    run_chain(async |cluster, mut rollup| {
        let options = ChainOptions { fallback_cores: vec![2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        cluster.wait_for_rotation().await;
        for core in [0, 2] {
            delay_cosignatures(cluster, core, Duration::from_millis(800));
        }
        rollup.submit_blocks(&mut chain, 8).await;
        rollup.expect_chain(0..8).await;
        // Without the report check, the first block's two packages each have their descendants.
        assert!((9..=2 * 8 + 4).contains(&rollup.count_packages()), "{}", rollup.count_packages());
    });
}

#[test]
fn builder_whose_own_link_stalls_blames_no_group() {
    for delay_ms in [500, 800, 1_100] {
        run_chain(async |cluster, mut rollup| {
            let options = ChainOptions { fallback_cores: vec![1, 2, 3], ..Default::default() };
            let mut chain = start_chain(cluster, options).await;
            let builder = *cluster.list_clients().end();
            cluster.wait_for_rotation().await;
            for _ in 0..4 {
                rollup.submit_blocks(&mut chain, 9).await;
                let delay = Duration::from_millis(delay_ms);
                cluster.network.set_link(builder, Link { delay, ..cluster.link });
                rollup.submit_blocks(&mut chain, 4).await;
                cluster.network.set_link(builder, cluster.link);
            }
            let (receipts, latencies) = rollup.expect_chain(0..52).await;
            let outcome = (list_cores(&receipts), rollup.count_packages());
            assert_eq!(outcome, ([0].into(), 52), "{delay_ms} ms: {latencies:.2?}");
        });
    }
}

#[test]
fn chain_skips_a_fallback_core_that_does_not_authorize_its_builder() {
    let config =
        ClusterConfig { epoch_count: 1, packages_per_slot: 48, ..ClusterConfig::new(1, 12) };
    run_with(config, async |cluster| {
        cluster.append_record(100, |roster| roster.authorizers[1].clear());
        cluster.publish_schedule().await;
        cluster.wait_for_slot(cluster.parameters().get_epoch_start(1)).await;
        let log = Arc::new(Mutex::new(Log::new(cluster.observer.clone())));
        let mut rollup = Rollup { report_check: ReportCheck::Skip, log, confirmations: Vec::new() };
        let options = ChainOptions { fallback_cores: vec![1, 2], ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        rollup.submit_blocks(&mut chain, 2).await;
        cluster.kill(cluster.get_pair(0));
        rollup.submit_blocks(&mut chain, 12).await;
        assert_eq!(list_cores(&rollup.expect_chain(0..14).await.0[2..]), [2].into());
    });
}

#[test]
fn chain_without_fallback_cores_waits_at_its_bound_for_the_next_group() {
    run_chain(async |cluster, mut rollup| {
        let options = ChainOptions { max_in_flight: 4, ..Default::default() };
        let mut chain = start_chain(cluster, options).await;
        cluster.kill(cluster.get_pair(0));
        let submission = rollup.submit_blocks(&mut chain, 5);
        assert!(timeout(Duration::from_secs(10), submission).await.is_err());
        assert_eq!((chain.next_index(), rollup.count_packages()), (4, 4));
        rollup.submit_blocks(&mut chain, 4).await;
        rollup.expect_chain(0..8).await;
    });
}

#[test]
fn chain_beyond_its_budget_advances_at_the_admission_rate() {
    run_with_budget(6, async |cluster, mut rollup| {
        let mut chain = start_chain(cluster, ChainOptions::default()).await;
        let first_slot = cluster.get_slot();
        rollup.submit_blocks(&mut chain, 60).await;
        rollup.expect_chain(0..60).await;
        let slot_count = cluster.get_slot() - first_slot;
        assert!((4..=10).contains(&slot_count), "{slot_count}");
    });
}

#[test]
fn chain_anchors_again_for_a_restarted_pair() {
    run_chain(async |cluster, mut rollup| {
        let mut chain = start_chain(cluster, ChainOptions::default()).await;
        rollup.submit_blocks(&mut chain, 4).await;
        let pair = cluster.get_pair(0);
        cluster.kill(pair);
        rollup.submit_blocks(&mut chain, 4).await;
        cluster.restart(pair).await;
        let (receipts, _) = rollup.expect_chain(0..8).await;
        let get_rotation =
            |index: usize| cluster.parameters().get_rotation(receipts[index].guarantee().slot());
        assert_eq!(get_rotation(0), get_rotation(7));
    });
}

#[test]
fn resumed_chain_continues_with_the_packages_in_its_journal() {
    // The second outage outlasts the signing window.
    for outage_slots in [1, 8] {
        run_chain(async |cluster, mut rollup| {
            let directory = tempfile::tempdir().unwrap();
            let mut chain = start_chain(cluster, with_journal(directory.path())).await;
            rollup.submit_blocks(&mut chain, 8).await;
            chain.close().await;
            let results = rollup.collect_results().await;
            assert!(matches!(results[7], Err(ChainError::Closed)));
            cluster.wait_slots(outage_slots).await;

            // The builder has saved fewer receipts than it was given.
            let parent = Some(results[3].clone().unwrap().0);
            let options = ChainOptions { first_index: 4, parent, ..with_journal(directory.path()) };
            let mut chain = start_chain(cluster, options).await;
            let fork = rollup.submit_work(&mut chain, build_block(99).build().unwrap()).await;
            assert!(matches!(fork, Err(ChainError::OtherBlock(4))));
            rollup.submit_blocks(&mut chain, 8).await;
            rollup.expect_chain(4..12).await;
            assert_eq!(rollup.count_packages(), 12);
        });
    }
}

#[test]
fn block_that_was_recorded_but_never_arrived_is_anchored_again_after_its_window() {
    run_chain(async |cluster, mut rollup| {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = start_chain(cluster, with_journal(directory.path())).await;
        cluster.network.unbind(*cluster.list_clients().end());
        rollup.submit_blocks(&mut chain, 3).await;
        chain.close().await;
        assert!(rollup.collect_results().await.iter().all(Result::is_err));
        cluster.wait_slots(8).await;
        let mut chain = start_chain(cluster, with_journal(directory.path())).await;
        rollup.submit_blocks(&mut chain, 5).await;
        check_latencies(&rollup.expect_chain(0..5).await.1, cluster.parameters().slot_duration());
    });
}

#[test]
fn rejected_parent_ends_the_chain_after_its_ancestors_and_can_be_replaced() {
    run_chain(async |cluster, mut rollup| {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = start_chain(cluster, with_journal(directory.path())).await;
        rollup.submit_blocks(&mut chain, 3).await;
        let beyond_exports = build_block(3).import_parent(3).build().unwrap();
        let error = rollup.submit_work(&mut chain, beyond_exports).await.unwrap_err();
        assert!(matches!(error, ChainError::BadParentImport { block_index: 3, .. }));

        // The observer cannot compute these blocks, so a refine of one would be a violation.
        let unknown_program = PackageBuilder::new([9; 32].into()).import_parent(0).export_count(3);
        let mut pending = Vec::new();
        for builder in [unknown_program, build_block(4), build_block(5)] {
            pending.push(chain.submit_block(builder.build().unwrap(), Default::default()).await);
        }
        let (receipts, _) = rollup.expect_chain(0..3).await;
        for pending in pending {
            let Err(ChainError::Failed { block_index: 3, error }) = pending.unwrap().await else {
                panic!("expected a failure at block 3");
            };
            let SubmitError::Rejected(refusal) = *error else { panic!("{error}") };
            assert_eq!(refusal.reason, Reason::UnknownCode);
        }
        let error = rollup.submit_work(&mut chain, build_block(6).build().unwrap()).await;
        assert!(matches!(error, Err(ChainError::Failed { block_index: 3, .. })));
        chain.close().await;

        let parent = receipts.last().cloned();
        let options = ChainOptions { first_index: 3, parent, ..with_journal(directory.path()) };
        let mut chain = start_chain(cluster, options).await;
        rollup.submit_blocks(&mut chain, 3).await;
        rollup.expect_chain(3..6).await;
    });
}

#[test]
fn report_check_applies_to_each_block() {
    run_chain(async |cluster, mut rollup| {
        let mut chain = start_chain(cluster, ChainOptions::default()).await;
        rollup.submit_blocks(&mut chain, 2).await;
        let other_report = rollup.log.lock().registered[0].report.clone();
        rollup.report_check = ReportCheck::Expect(Arc::new(move |_| other_report.clone()));
        rollup.submit_blocks(&mut chain, 1).await;
        let results = rollup.collect_results().await;
        assert!(results[..2].iter().all(Result::is_ok));
        let Err(ChainError::Failed { block_index: 2, error }) = &results[2] else {
            panic!("expected a failure at block 2");
        };
        assert!(matches!(**error, SubmitError::ReportMismatch(_)));
    });
}

#[test]
fn failed_program_stops_the_chain_which_can_continue_on_the_last_successful_block() {
    run_chain(async |cluster, mut rollup| {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = start_chain(cluster, with_journal(directory.path())).await;
        rollup.submit_blocks(&mut chain, 2).await;
        for builder in [build_block(2).refine_gas_limit(0), build_block(3)] {
            rollup.submit_work(&mut chain, builder.build().unwrap()).await.unwrap();
        }
        let results = rollup.collect_results().await;
        for result in &results[2..] {
            let Err(ChainError::Failed { block_index: 2, error }) = result else {
                panic!("expected a failure at block 2");
            };
            let SubmitError::ProgramFailed(receipt) = &**error else { panic!("{error}") };
            assert_eq!(receipt.guarantee().format_results(), ["OutOfGas"]);
        }
        chain.close().await;

        let parent = results[1].clone().unwrap().0;
        let parent_root = parent.guarantee().segments_root();
        let options =
            ChainOptions { first_index: 3, parent: Some(parent), ..with_journal(directory.path()) };
        let mut chain = start_chain(cluster, options).await;
        rollup.submit_blocks(&mut chain, 2).await;
        let hash = rollup.expect_chain(3..5).await.0[0].guarantee().package_hash();
        let log = rollup.log.lock();
        let package = log.registered.iter().find(|package| package.hash() == hash).unwrap();
        assert_eq!(get_link(&package.signed), Some(parent_root.into()));
    });
}
