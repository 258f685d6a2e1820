//! This host's share of a run's validators, as real processes.
//!
//! Supervision has a thread of its own, so that a busy workload does not delay a fault. The kernel
//! kills every validator when that thread ends.

mod cleanup;
mod holders;
mod host;
mod layout;
mod sample;
mod schedule;
mod supervisor;
mod usage;

use std::{
    collections::{BTreeMap, BTreeSet},
    env, fs,
    io::{self, PipeWriter},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use anyhow::{Context, bail};
use coreguard_network::{bind_socket, quinn::AsyncUdpSocket};
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    task::{JoinSet, spawn_blocking},
    time::{sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use self::{
    cleanup::CleanupProcess,
    host::CpuPlan,
    supervisor::Supervisor,
    usage::{Meter, Samples},
};
use crate::{
    NotRunnable,
    faults::{FaultPlan, Injection, NodeId},
    history::{DiskSample, HolderSample, ResourceSample},
    link::{Link, LinkProfile},
    scenario::{FaultKind, Scenario},
    stand_ins::{SamplePlan, StandIns},
    tickets::{Submission, prove_submissions},
    timebase::{get_time_until, get_timestamp},
};
pub(crate) use layout::draw_regions;
pub use layout::{Deployment, Layout, MAX_READERS, NodeSpec};

/// Covers the ledger's first blocks, which make the records of replacements final before slot 0.
const RECORD_OFFER_TIME: Duration = Duration::from_secs(20);

/// What the cluster's tasks share.
struct Shared {
    scenario: Scenario,
    deployment: Deployment,
    layout: Arc<Layout>,
    cpus: CpuPlan,
    executable: PathBuf,
    tickets: BTreeMap<NodeId, Vec<Submission>>,
    /// Keeps the cleanup process from deleting the data.
    lease: PipeWriter,
    /// By [`NodeId`].
    meters: Vec<Mutex<Meter>>,
    progress: watch::Sender<Progress>,
    stopped: CancellationToken,
}

struct Progress {
    /// The initial local nodes that have not yet synced and connected to every other validator.
    unready_nodes: BTreeSet<NodeId>,
    failures: Vec<String>,
}

/// What a stopped cluster reports.
#[derive(Debug)]
pub struct Outcome {
    /// The plan as it was applied: a local injection that awaited a signature starts when that
    /// left, and is absent if none did.
    pub plan: FaultPlan,
    /// One for each slot start and each end of an expectation's range.
    pub samples: Vec<ResourceSample>,
    /// Taken where an expectation has `disk_ratio_max`. `validator` is the [`NodeId`].
    pub disk_samples: Vec<DiskSample>,
    /// One for each `holders_slot`.
    pub holder_samples: Vec<HolderSample>,
    /// Processes that ended without a fault, and faults that could not be applied.
    pub unexpected_exits: Vec<String>,
    /// How `cpu_cores` was enforced.
    pub cpu_enforcement: String,
    /// How the properties of the links were enforced.
    pub link_enforcement: String,
}

/// Running validators. Dropping it ends them and deletes their data, and blocks until then.
pub struct Cluster {
    // Fields drop in this order: the cleanup process waits for everything before it.
    _stop_on_drop: DropGuard,
    shared: Arc<Shared>,
    stand_ins: Option<Arc<StandIns>>,
    supervision: oneshot::Receiver<(Vec<Injection>, Samples)>,
    _cleanup_process: CleanupProcess,
}

impl Cluster {
    /// Starts this host's validators, and returns before slot 0 with all of them synced and
    /// connected. It creates `data/`, `history/`, `logs/` and `network.json` in `directory`.
    /// `sample_plan` must be present exactly if `deployment.sample_groups` is.
    pub async fn start(
        scenario: &Scenario,
        deployment: &Deployment,
        directory: &Path,
        sample_plan: Option<SamplePlan>,
    ) -> Result<Self, NotRunnable> {
        let start = async {
            let tickets = Self::prove_tickets(scenario, deployment).await?;
            let mut cluster = Self::launch(scenario, deployment, directory, tickets)?;
            if let Some(plan) = sample_plan {
                let Shared { layout, cpus, tickets, stopped, .. } = &*cluster.shared;
                cpus.confine_runner();
                let (layout, stopped) = (layout.clone(), stopped.clone());
                cluster.stand_ins = Some(StandIns::start(
                    scenario,
                    layout,
                    plan,
                    tickets,
                    deployment.mtu,
                    stopped,
                )?);
            }
            cluster.wait_until_ready().await?;
            anyhow::Ok(cluster)
        };
        start.await.map_err(|error| NotRunnable(format!("cannot start the run: {error:#}")))
    }

    /// Tickets do not depend on the start time, which is therefore chosen once they are proved.
    async fn prove_tickets(
        scenario: &Scenario,
        deployment: &Deployment,
    ) -> anyhow::Result<BTreeMap<NodeId, Vec<Submission>>> {
        if scenario.tickets.is_none() {
            return Ok(BTreeMap::new());
        }
        let layout = Layout::new_provisional(scenario, deployment)?;
        let scenario = scenario.clone();
        Ok(spawn_blocking(move || prove_submissions(&scenario, &layout)).await?)
    }

    fn launch(
        scenario: &Scenario,
        deployment: &Deployment,
        directory: &Path,
        tickets: BTreeMap<NodeId, Vec<Submission>>,
    ) -> anyhow::Result<Self> {
        let cpus = CpuPlan::new(scenario, deployment)?;
        let validator_count = usize::from(scenario.cluster.validators);
        let start_time_ms = match deployment.start_time {
            Some(start_time) => start_time.as_millis() as u64,
            None => {
                let has_records =
                    scenario.faults.iter().any(|fault| fault.kind == FaultKind::Replace);
                let startup =
                    cpus.estimate_startup(validator_count) + RECORD_OFFER_TIME * has_records.into();
                get_timestamp() / 1_000 + startup.as_millis() as u64
            }
        };
        let directory = std::path::absolute(directory)?;
        let start_time = start_time_ms.saturating_mul(1_000);
        let layout = Arc::new(Layout::new(scenario, deployment, &directory, start_time)?);

        fs::create_dir_all(&directory)?;
        let cleanup_process = CleanupProcess::create_directory(&layout.get_scratch_directory())?;
        host::check_capacity(scenario, &layout)?;
        for node in layout.list_local_nodes() {
            for path in [layout.get_history_path(node), layout.get_log_path(node)] {
                fs::create_dir_all(path.parent().unwrap_or(&directory))?;
                fs::write(path, [])?;
            }
        }
        fs::write(layout.get_network_path(), layout.network().to_json())?;

        let unready_nodes = layout.list_local_nodes().filter(|&node| node < validator_count);
        let progress = Progress { unready_nodes: unready_nodes.collect(), failures: Vec::new() };
        let shared = Arc::new(Shared {
            scenario: scenario.clone(),
            deployment: deployment.clone(),
            cpus,
            executable: deployment.executable.clone().map_or_else(env::current_exe, Ok)?,
            tickets,
            lease: cleanup_process.clone_lease()?,
            meters: layout.nodes.iter().map(|_| Mutex::default()).collect(),
            layout,
            progress: watch::Sender::new(progress),
            stopped: CancellationToken::new(),
        });
        let (sender, supervision) = oneshot::channel();
        let supervise = supervise_nodes(shared.clone());
        thread::Builder::new().name("supervisor".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            // Without a runtime no node becomes ready, which `start` reports.
            runtime.map(|runtime| sender.send(runtime.block_on(supervise)))
        })?;
        let _stop_on_drop = shared.stopped.clone().drop_guard();
        Ok(Self {
            _stop_on_drop,
            shared,
            stand_ins: None,
            supervision,
            _cleanup_process: cleanup_process,
        })
    }

    async fn wait_until_ready(&self) -> anyhow::Result<()> {
        let layout = self.layout();
        let mut receiver = self.shared.progress.subscribe();
        let is_settled = |progress: &Progress| {
            progress.unready_nodes.is_empty() || !progress.failures.is_empty()
        };
        let time_left = get_time_until(layout.timebase.start_time);
        // The state below tells the outcome.
        let _ = timeout(time_left, receiver.wait_for(is_settled)).await;
        {
            let Progress { unready_nodes, failures } = &*receiver.borrow();
            if let Some(failure) = failures.first() {
                bail!("{failure}");
            }
            if let Some(&node) = unready_nodes.first() {
                bail!(
                    "{} validators were not synced and connected to all others after {time_left:.1?}, \
                     at slot 0; see {}, or set a later --start-time",
                    unready_nodes.len(),
                    layout.get_log_path(node).display()
                );
            }
        }
        let Some(node) = layout.list_local_nodes().next() else { return Ok(()) };
        // Successors start later, and fetch the final records from their peers.
        let validator_count = usize::from(self.shared.scenario.cluster.validators);
        let running_nodes = layout.list_local_nodes().filter(|&node| node < validator_count);
        let peers = Vec::from_iter(running_nodes.map(|node| layout.nodes[node].to_peer()));
        let offer = schedule::offer_records(&layout.schedule, layout.nodes[node].address, &peers);
        let result = timeout(get_time_until(layout.timebase.start_time), offer).await;
        (result.map_err(anyhow::Error::from).flatten())
            .context("the ledger did not make the schedule records final before slot 0")
    }

    /// Returns the network and the position of every participant.
    pub fn layout(&self) -> &Arc<Layout> {
        &self.shared.layout
    }

    /// Returns the binary that runs the validators.
    pub(crate) fn executable(&self) -> &Path {
        &self.shared.executable
    }

    /// Returns the stand-ins, if the run is a sample.
    pub fn stand_ins(&self) -> Option<&Arc<StandIns>> {
        self.stand_ins.as_ref()
    }

    /// Returns the faults as planned.
    pub fn plan(&self) -> &FaultPlan {
        &self.layout().plan
    }

    /// Binds the socket of `rollup`'s builder, behind its link.
    pub fn bind_builder_socket(&self, rollup: usize) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        self.bind_endpoint(self.layout().get_builder_endpoint(rollup), true)
    }

    /// Binds the socket of this host's `reader`-th reader, whose link has no rate cap.
    pub fn bind_reader_socket(&self, reader: usize) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        if reader >= MAX_READERS {
            return Err(io::Error::other(format!("a host has at most {MAX_READERS} readers")));
        }
        self.bind_endpoint(self.layout().get_reader_endpoint(reader), false)
    }

    fn bind_endpoint(&self, endpoint: usize, has_cap: bool) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let profile = self.layout().get_link_profile(&self.shared.scenario, endpoint);
        let profile = LinkProfile { rate_mbit: profile.rate_mbit.filter(|_| has_cap), ..profile };
        let socket = bind_socket(self.layout().get_local_address(endpoint))?;
        Ok(if profile.is_transparent() { socket } else { Link::new(socket, profile)? })
    }

    /// Ends every validator; call it once. Their data stays until the cluster is dropped.
    pub async fn stop(&mut self) -> Outcome {
        self.shared.stopped.cancel();
        let (applied, samples) = (&mut self.supervision).await.expect("supervision does not panic");
        let Shared { scenario, layout, cpus, progress, .. } = &*self.shared;
        cpus.release_runner();
        let mut plan = layout.plan.clone();
        // The order of the replacements numbers their successors, so they keep their positions.
        let is_replacement = |injection: &Injection| injection.kind == FaultKind::Replace;
        plan.injections.retain(|other| is_replacement(other) || !layout.nodes[other.node].is_local);
        plan.injections.extend(applied.into_iter().filter(|other| !is_replacement(other)));
        plan.injections.sort_by(|left, right| left.slots.start.total_cmp(&right.slots.start));
        Outcome {
            plan,
            samples: samples.resources,
            disk_samples: samples.disks,
            holder_samples: samples.holders,
            unexpected_exits: progress.borrow().failures.clone(),
            cpu_enforcement: cpus.describe(),
            link_enforcement: host::describe_links(scenario),
        }
    }
}

async fn supervise_nodes(shared: Arc<Shared>) -> (Vec<Injection>, Samples) {
    let supervisors: JoinSet<_> = (shared.layout.list_local_nodes())
        .map(|node| Supervisor::new(shared.clone(), node).run())
        .collect();
    let (mut samples, mut holder_scans) = (Samples::default(), JoinSet::new());
    for run_slot in usage::list_sample_slots(&shared.scenario) {
        let time_left = get_time_until(shared.layout.timebase.get_time(run_slot));
        if shared.stopped.run_until_cancelled(sleep(time_left)).await.is_none() {
            break;
        }
        if shared.scenario.expect.iter().any(|bounds| bounds.holders_slot == Some(run_slot)) {
            let layout = shared.layout.clone();
            holder_scans.spawn_blocking(move || holders::count_holders(&layout, run_slot));
        }
        let shared = shared.clone();
        let (resources, disks) = spawn_blocking(move || {
            let nodes = shared.layout.list_local_nodes();
            let meters: Vec<_> = nodes.map(|node| (node, *shared.meters[node].lock())).collect();
            usage::take_samples(&shared.scenario, &shared.layout, &meters, run_slot)
        })
        .await
        .expect("sampling does not panic");
        samples.resources.push(resources);
        samples.disks.extend(disks);
    }
    for result in holder_scans.join_all().await {
        match result {
            Ok(sample) => samples.holders.push(sample),
            Err(error) => {
                shared.progress.send_modify(|progress| progress.failures.push(format!("{error:#}")))
            }
        }
    }
    (supervisors.join_all().await.concat(), samples)
}
