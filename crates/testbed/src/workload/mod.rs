//! This host's builders and readers.
//!
//! `plan` draws every arrival from the seed. A `builder` chooses `imports`, derives the package's
//! `content`, submits it, keeps a `trace` and may `resend` it. A `reader` rebuilds available
//! packages, and `chain` pipelines those with `import_parent`. `remote` learns of packages whose builders run on other hosts.

mod builder;
mod chain;
mod content;
mod finality;
mod followers;
mod imports;
mod plan;
mod program;
mod reader;
mod remote;
mod resend;
#[cfg(test)]
mod tests;
mod trace;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::PathBuf,
    sync::Arc,
};

use coreguard_client::{Client, ClientConfig, LOOPBACK_MBIT};
use coreguard_network::quinn::AsyncUdpSocket;
use coreguard_protocol::{Seed, Slot, VerifiedGuarantee};
use coreguard_recovery::{Recovery, RecoveryConfig};
use coreguard_runtime::SystemClock;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::{
    builder::Builder,
    finality::{FinalityLog, get_follower_timeout},
    followers::FollowerProcess,
    imports::{Catalog, UnreadShare},
    plan::{PlannedRead, plan_packages, plan_reads},
    reader::{AvailablePackage, Reader},
    remote::{Follower, list_remote_exporters},
};
pub use self::{
    content::Content,
    followers::run_followers,
    program::Calibration,
    reader::{ReadDigests, ReadRecord},
    trace::{PackageRecord, Rejection},
};
pub(crate) use self::{
    content::{clip_input_len, generate_bytes},
    plan::PlannedPackage,
    program::{derive_pvm_exports, get_blob_hash},
};
use crate::{
    NotRunnable,
    checker::Tally,
    cluster::{Cluster, Layout},
    scenario::{ImportPick, Load, Rollup, Scenario},
    stand_ins::StandIns,
    summary::PackageOutcome,
    timebase::{get_time_until, get_timestamp},
};

/// A builder or reader gives up this many slots after the due time.
pub(crate) const GIVE_UP_SLOTS: f64 = 5.0;

/// The load of a whole run, before it starts.
pub struct Workload {
    scenario: Scenario,
    calibration: Calibration,
    packages: Vec<PlannedPackage>,
    reads: Vec<PlannedRead>,
}

/// What this host's builders and readers sent and got.
#[allow(missing_docs)]
pub struct ClientHistory {
    pub packages: Vec<PackageRecord>,
    pub reads: Vec<ReadRecord>,
    pub followers: Tally,
    pub counters: BTreeMap<String, u64>,
}

/// What this host's builders and readers share.
struct Context {
    scenario: Scenario,
    layout: Arc<Layout>,
    /// Present in a sample.
    stand_ins: Option<Arc<StandIns>>,
    calibration: Calibration,
    receipt_directory: PathBuf,
    catalog: Mutex<Catalog>,
    available_packages: Mutex<Vec<AvailablePackage>>,
    counters: Mutex<BTreeMap<String, u64>>,
    /// Tasks that end with the run: resends, warm-ups and progress.
    background_tasks: TaskTracker,
    ended: CancellationToken,
}

impl Workload {
    /// Plans the load and calibrates refine, so call it while the CPU is idle.
    pub fn new(scenario: &Scenario) -> Result<Self, NotRunnable> {
        let rollups = scenario.list_rollups();
        let (packages, reads) = (plan_packages(scenario, &rollups), plan_reads(scenario, &rollups));
        let calibration = Calibration::measure(&packages)?;
        Ok(Self { scenario: scenario.clone(), calibration, packages, reads })
    }

    /// Returns every package of the run, in the order of their IDs.
    pub(crate) fn packages(&self) -> &[PlannedPackage] {
        &self.packages
    }

    /// Returns the payload that a builder gives `planned`.
    pub(crate) fn get_payload(&self, planned: &PlannedPackage) -> Vec<u8> {
        Content::new(planned, &self.calibration).get_payload()
    }

    /// Offers this host's share to `cluster`, and returns once the last slot and every submission
    /// and read have ended. Receipts are saved in `receipt_directory`.
    pub async fn run(
        self,
        cluster: &Cluster,
        receipt_directory: PathBuf,
    ) -> anyhow::Result<ClientHistory> {
        let Self { scenario, calibration, mut packages, reads } = self;
        fs::create_dir_all(&receipt_directory)?;
        let layout = cluster.layout();
        let stand_ins = cluster.stand_ins().cloned();
        if let Some(stand_ins) = &stand_ins {
            packages.retain(|package| stand_ins.is_sampled(package.id));
        }
        let context = Context::new(scenario, layout.clone(), calibration, receipt_directory);
        let context = Arc::new(Context { stand_ins, ..context });
        let _end_on_drop = context.ended.clone().drop_guard();

        let (mut submissions, mut chains) = (JoinSet::new(), JoinSet::new());
        for packages in packages.chunk_by(|left, right| left.rollup == right.rollup) {
            let rollup = packages[0].rollup;
            if layout.is_local_rollup(rollup) {
                let client = context.create_client(cluster.bind_builder_socket(rollup)?, rollup)?;
                let key = Seed::from(layout.rollups[rollup].key_seed).derive_signing_key();
                let builder = Arc::new(Builder { context: context.clone(), rollup, client, key });
                let (chained, others): (Vec<_>, Vec<_>) =
                    packages.iter().cloned().partition(|package| context.is_chained(package));
                // A chain submitter opens its own connections.
                if !others.is_empty() {
                    context.spawn_background(builder.clone().warm_up_connections());
                }
                submissions.extend(
                    others.into_iter().map(|package| builder.clone().offer_package(package)),
                );
                chains.spawn(builder.offer_chain(chained));
            }
        }
        let mut reader_count = 0;
        let mut create_reader_client = || {
            let socket = cluster.bind_reader_socket(reader_count)?;
            reader_count += 1;
            context.create_client(socket, layout.rollups.len() + reader_count)
        };
        let exporters = list_remote_exporters(&context);
        if !exporters.is_empty() {
            let follower = Follower::new(context.clone(), create_reader_client()?, exporters);
            context.spawn_background(follower.run());
        }
        let mut finality_log = None;
        if context.scenario.expect.iter().any(|expectation| expectation.final_p99_ms.is_some()) {
            let log = finality_log.insert(Arc::new(FinalityLog::default()));
            context.spawn_background(log.clone().follow_ledger(create_reader_client()?));
        }
        let followers = match context.scenario.followers {
            0 => None,
            _ => Some(FollowerProcess::spawn(cluster, &context).await?),
        };
        // The host of a package's builder reads it, because only that host can derive its bytes.
        let reads: Vec<_> =
            reads.into_iter().filter(|read| layout.is_local_rollup(read.rollup)).collect();
        let mut pending_reads = JoinSet::new();
        for reads in reads.chunk_by(|left, right| left.table == right.table) {
            let reader = Arc::new(Reader::new(context.clone(), create_reader_client()?));
            context.spawn_background(reader.clone().warm_up_connections(reads[0].due_slot.floor()));
            pending_reads
                .extend(reads.iter().map(|read| reader.clone().perform_read(read.clone())));
        }
        context.spawn_background(context.clone().print_progress());

        context.sleep_until(context.scenario.slots).await;
        let (mut traces, chains, reads) =
            tokio::join!(submissions.join_all(), chains.join_all(), pending_reads.join_all());
        for chain in chains {
            traces.extend(chain?);
        }
        let get_records = || Vec::from_iter(traces.iter().map(|trace| trace.get_record()));
        if let Some(log) = &finality_log {
            log.wait_for_packages(&context, &get_records()).await;
        }
        let followers = match followers {
            Some(process) => {
                let timeout = get_follower_timeout(&context);
                process.check_packages(&context, &get_records(), timeout).await?
            }
            None => Tally::default(),
        };
        context.ended.cancel();
        context.background_tasks.close();
        context.background_tasks.wait().await;
        let mut packages = get_records();
        finality_log.inspect(|log| log.set_followed_times(&context, &mut packages));
        Ok(ClientHistory {
            packages,
            reads: reads.into_iter().flatten().collect(),
            followers,
            counters: context.counters.lock().clone(),
        })
    }
}

/// Returns, in ascending order, the positions in `rollups` that `importer` imports from under `load`.
pub(crate) fn list_exporters(
    scenario: &Scenario,
    rollups: &[Rollup],
    importer: usize,
    load: &Load,
) -> Vec<usize> {
    let is_exporter = |&rollup: &usize| {
        let class = &scenario.rollups[rollups[rollup].class];
        (load.import_from.iter()).any(|name| {
            name == "any" || *name == class.name || (name == "self" && rollup == importer)
        })
    };
    (0..rollups.len()).filter(is_exporter).collect()
}

impl Context {
    fn new(
        scenario: Scenario,
        layout: Arc<Layout>,
        calibration: Calibration,
        receipt_directory: PathBuf,
    ) -> Self {
        let picks_unread = |rollup: &usize| {
            let class = &scenario.rollups[layout.rollups[*rollup].class];
            class.iterate_loads().any(|load| load.import_pick == ImportPick::Unread)
        };
        let mut unread_hosts: Vec<usize> = (0..layout.rollups.len())
            .filter(picks_unread)
            .map(|rollup| rollup % layout.host_count)
            .collect();
        unread_hosts.sort_unstable();
        unread_hosts.dedup();
        let unread_share = UnreadShare {
            residue: unread_hosts.partition_point(|&host| host < layout.host_index),
            modulus: unread_hosts.len().max(1),
        };
        let mut rng = scenario.derive_rng("ranking");
        Self {
            catalog: Mutex::new(Catalog::new(layout.rollups.len(), unread_share, &mut rng)),
            scenario,
            layout,
            calibration,
            receipt_directory,
            stand_ins: None,
            available_packages: Mutex::default(),
            counters: Mutex::default(),
            background_tasks: TaskTracker::new(),
            ended: CancellationToken::new(),
        }
    }

    fn create_client(
        &self,
        socket: Arc<dyn AsyncUdpSocket>,
        index: usize,
    ) -> anyhow::Result<Client> {
        let mut config = ClientConfig::new(self.layout.schedule.clone(), socket);
        let purpose = ("client", self.layout.host_index as u32, index as u32);
        config.seed = self.scenario.derive_seed(purpose).into();
        if let Some(link_mbit) = self.scenario.cluster.link_mbit {
            config.link_mbit = link_mbit.ceil() as u32;
        }
        Ok(Client::new(config)?)
    }

    /// It shares the connections of `client` and has no cache.
    fn create_recovery(&self, client: &Client) -> Recovery {
        let mut config = RecoveryConfig { seed: self.scenario.seed, ..RecoveryConfig::default() };
        // A reader's link has no cap, and requests are paced at the configured rate.
        if self.layout.host_count == 1 {
            config.link_mbit = LOOPBACK_MBIT;
        }
        let (endpoint, schedule) = (client.endpoint().clone(), self.layout.schedule.clone());
        Recovery::new(endpoint, schedule, Arc::new(SystemClock), None, config)
    }

    fn spawn_background(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.background_tasks.spawn(self.ended.clone().run_until_cancelled_owned(task));
    }

    async fn sleep_until(&self, run_slot: f64) {
        let time = self.layout.timebase.get_time(run_slot);
        // The timer and the wall clock may drift apart, and a package must not be anchored early.
        while get_timestamp() < time {
            tokio::time::sleep(get_time_until(time)).await;
        }
    }

    fn get_elapsed_ms(&self, due_slot: f64) -> f64 {
        get_timestamp().saturating_sub(self.layout.timebase.get_time(due_slot)) as f64 / 1e3
    }

    fn get_network_slot(&self, run_slot: f64) -> Slot {
        self.layout.timebase.get_network_slot(self.layout.timebase.get_time(run_slot))
    }

    fn get_load(&self, package: &PlannedPackage) -> &Load {
        let class = self.layout.rollups[package.rollup].class;
        self.scenario.rollups[class].get_load(package.slot.into())
    }

    /// An invalid package is submitted beside its rollup's chain, which it would end.
    fn is_chained(&self, package: &PlannedPackage) -> bool {
        self.get_load(package).is_chained && package.defect.is_none()
    }

    /// Returns the rollups that `package` may import from. In a sample those were drawn before the
    /// run, and the sources that stand-ins signed enter the catalog here.
    fn select_exporters(&self, package: &PlannedPackage) -> Vec<usize> {
        let Some(stand_ins) = &self.stand_ins else {
            let load = self.get_load(package);
            return list_exporters(&self.scenario, &self.layout.rollups, package.rollup, load);
        };
        let mut rollups = BTreeSet::new();
        for (rollup, guarantee) in stand_ins.list_sources(package.id) {
            rollups.insert(rollup);
            if let Some(guarantee) = guarantee {
                self.catalog.lock().insert(rollup, &guarantee, true);
            }
        }
        rollups.into_iter().collect()
    }

    /// Offers a local package to importers and, once it is available, to readers.
    fn add_source(
        &self,
        outcome: &PackageOutcome,
        guarantee: &VerifiedGuarantee,
        is_available: bool,
    ) {
        self.catalog.lock().insert(outcome.rollup, guarantee, is_available);
        if is_available {
            let PackageOutcome { id, rollup, due_slot, .. } = *outcome;
            let package = AvailablePackage { id, rollup, due_slot, guarantee: guarantee.clone() };
            self.available_packages.lock().push(package);
        }
    }

    fn add_to_counter(&self, name: &str, amount: u64) {
        *self.counters.lock().entry(name.into()).or_default() += amount;
    }

    async fn print_progress(self: Arc<Self>) {
        for slot in 1u32.. {
            self.sleep_until(slot.into()).await;
            let [receipt_count, given_up_count] = ["builders.receipts", "builders.given_up"]
                .map(|name| self.counters.lock().get(name).copied().unwrap_or(0));
            let slots = self.scenario.slots;
            eprintln!(
                "slot {slot} of {slots}: {receipt_count} receipts, {given_up_count} given up"
            );
        }
    }
}
