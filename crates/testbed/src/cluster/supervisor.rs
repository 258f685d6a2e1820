//! One node's life: starts its process, and applies the faults that come from outside it.

use std::{
    fs, future, io,
    path::PathBuf,
    process::{ExitStatus, Stdio},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::{
    io::{AsyncBufReadExt, BufReader, Lines},
    process::{Child, ChildStdout, Command},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::Shared;
use crate::{
    faults::{Injection, NodeId, disk, power_loss::Journal},
    scenario::FaultKind,
    timebase::{get_time_until, get_timestamp},
    validator::{Notice, ValidatorConfig},
};

/// How long a process may take to write its last counters after SIGTERM.
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// What happens to the injection with the given position. At equal times, this is the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    TakeSnapshot(usize),
    End(usize),
    Begin(usize),
    /// The node's lifetime starts or ends.
    Reconcile,
}

struct Process {
    child: Child,
    pid: Pid,
    notices: Lines<BufReader<ChildStdout>>,
    is_paused: bool,
}

pub(super) struct Supervisor {
    shared: Arc<Shared>,
    node: NodeId,
    /// The node's part of the plan. A signature moves the start of the injection that awaited it.
    injections: Vec<Injection>,
    /// The positions of the injections that are in effect.
    active: Vec<usize>,
    /// The steps to come, with the next one last.
    steps: Vec<(f64, Step)>,
    process: Option<Process>,
    journal: Journal,
}

impl Supervisor {
    pub fn new(shared: Arc<Shared>, node: NodeId) -> Self {
        let layout = &shared.layout;
        let injections: Vec<Injection> = layout.plan.get_injections(node).copied().collect();
        let lifetime = layout.plan.get_lifetime(node);
        let mut steps = vec![(lifetime.start, Step::Reconcile), (lifetime.end, Step::Reconcile)];
        for (position, injection) in injections.iter().enumerate() {
            let Injection { kind, slots, value, awaits_signature, .. } = *injection;
            if kind == FaultKind::Rollback {
                steps.push((slots.start - value, Step::TakeSnapshot(position)));
            }
            if !awaits_signature {
                steps.extend([
                    (slots.start, Step::Begin(position)),
                    (slots.end, Step::End(position)),
                ]);
            }
        }
        let journal = Journal {
            data_directory: layout.get_data_directory(node),
            directory: layout.get_node_directory(node).join("journal"),
        };
        Self { shared, node, injections, active: Vec::new(), steps, process: None, journal }
    }

    /// Runs until the cluster stops. Returns the injections that took effect or were due to.
    pub async fn run(mut self) -> Vec<Injection> {
        if let Err(error) = self.supervise().await {
            let log_path = self.shared.layout.get_log_path(self.node);
            let failure = format!("validator {}: {error:#}; see {}", self.node, log_path.display());
            self.shared.progress.send_modify(|progress| progress.failures.push(failure));
        }
        if let Some(mut process) = self.take_process() {
            // Dropping the child kills it if any of this fails.
            let _ = kill_process(process.pid, Signal::TERM);
            let _ = kill_process(process.pid, Signal::CONT);
            let _ = timeout(EXIT_TIMEOUT, process.child.wait()).await;
            let _ = process.child.kill().await;
        }
        self.injections.retain(|injection| !injection.awaits_signature);
        self.injections
    }

    async fn supervise(&mut self) -> anyhow::Result<()> {
        let (timebase, stopped) = (self.shared.layout.timebase, self.shared.stopped.clone());
        loop {
            self.steps.sort_by(|left, right| right.0.total_cmp(&left.0).then(right.1.cmp(&left.1)));
            let run_slot = timebase.get_run_slot(get_timestamp());
            while let Some((_, step)) = self.steps.pop_if(|(due_slot, _)| *due_slot <= run_slot) {
                self.apply(step).await.with_context(|| format!("{step:?} failed"))?;
            }
            self.reconcile(run_slot).await?;
            let next_slot = self.steps.last().map_or(f64::INFINITY, |(due_slot, _)| *due_slot);
            let line = tokio::select! {
                biased;
                () = stopped.cancelled() => return Ok(()),
                line = read_line(&mut self.process) => line?,
                () = sleep(get_time_until(timebase.get_time(next_slot))) => continue,
            };
            match line {
                Some(line) => self.handle_notice(serde_json::from_str(&line)?),
                None => bail!("its process ended unexpectedly with {}", self.reap().await?),
            }
        }
    }

    fn handle_notice(&mut self, notice: Notice) {
        match notice {
            Notice::Ready => self.shared.progress.send_modify(|progress| {
                progress.unready_nodes.remove(&self.node);
            }),
            Notice::Triggered { position, run_slot } => {
                let injection = &mut self.injections[position];
                (injection.slots.start, injection.awaits_signature) = (run_slot, false);
                let end_slot = injection.slots.end;
                self.steps
                    .extend([(run_slot, Step::Begin(position)), (end_slot, Step::End(position))]);
            }
        }
    }

    async fn apply(&mut self, step: Step) -> io::Result<()> {
        match step {
            Step::TakeSnapshot(position) => self.take_snapshot(position).await,
            Step::Begin(position) => {
                self.active.push(position);
                if self.injections[position].kind.causes_restart() {
                    self.kill().await?;
                }
                self.alter_disk(position).await
            }
            Step::End(position) => {
                self.active.retain(|&other| other != position);
                Ok(())
            }
            Step::Reconcile => Ok(()),
        }
    }

    /// Starts, kills, stops or continues the process, as the active injections require.
    async fn reconcile(&mut self, run_slot: f64) -> anyhow::Result<()> {
        let kinds: Vec<FaultKind> = self.active.iter().map(|&i| self.injections[i].kind).collect();
        if !self.shared.layout.plan.get_lifetime(self.node).contains(&run_slot)
            || kinds.iter().any(|kind| kind.causes_restart())
        {
            return Ok(self.kill().await?);
        }
        let mut process = match self.process.take() {
            Some(process) => process,
            None => self.spawn().context("cannot start its process")?,
        };
        let is_paused = kinds.contains(&FaultKind::Pause);
        if std::mem::replace(&mut process.is_paused, is_paused) != is_paused {
            kill_process(process.pid, if is_paused { Signal::STOP } else { Signal::CONT })?;
        }
        self.process = Some(process);
        Ok(())
    }

    fn spawn(&self) -> anyhow::Result<Process> {
        let Shared { scenario, deployment, layout, cpus, executable, lease, .. } = &*self.shared;
        let (node, spec) = (self.node, &layout.nodes[self.node]);
        fs::create_dir_all(&self.journal.data_directory)?;
        let loses_power = self.injections.iter().any(|fault| fault.kind == FaultKind::PowerLoss);
        if loses_power {
            self.journal.prepare()?;
        }
        let tenure_start = layout.timebase.get_time(layout.plan.get_tenure(node).start.max(0.0));
        let config = ValidatorConfig {
            runner_pid: std::process::id(),
            node,
            index: spec.index,
            first_held_slot: layout.timebase.get_network_slot(tenure_start),
            is_index_shared: layout.nodes.iter().filter(|other| other.index == spec.index).count()
                > 1,
            address: spec.address,
            network_path: layout.get_network_path(),
            history_path: layout.get_history_path(node),
            data_directory: self.journal.data_directory.clone(),
            journal_directory: loses_power.then(|| self.journal.directory.clone()),
            affinity: cpus.get_affinity(layout.get_local_ordinal(node)),
            affinity_cycle: cpus.list_affinity_cycle(layout.get_local_ordinal(node)),
            thread_count: cpus.get_thread_count(),
            cache_mib: scenario.cluster.cache_mib,
            import_path: scenario.cluster.import_path,
            is_hedging_enabled: !deployment.no_hedging,
            mtu: deployment.mtu,
            sabotage: deployment.sabotage,
            tickets: self.shared.tickets.get(&node).cloned().unwrap_or_default(),
            link: layout.get_link_profile(scenario, node),
            timebase: layout.timebase,
            injections: self.injections.clone(),
            fault_seed: scenario.derive_seed(("replies", node as u32)),
        };
        let config_path = layout.get_node_directory(node).join("config.json");
        fs::write(&config_path, serde_json::to_vec(&config)?)?;
        let log = fs::File::options().append(true).create(true).open(layout.get_log_path(node))?;
        let mut child = Command::new(executable)
            .arg("validator")
            .arg(config_path)
            // The validator never reads it, but holds it until it has ended.
            .stdin(lease.try_clone()?)
            .stdout(Stdio::piped())
            .stderr(log)
            // An interrupt from the terminal is for the runner alone.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()?;
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("it has no ID")?;
        let notices =
            BufReader::with_capacity(256, child.stdout.take().context("no pipe")?).lines();
        self.shared.meters[node].lock().switch_to(Some(pid));
        Ok(Process { child, pid, notices, is_paused: false })
    }

    fn take_process(&mut self) -> Option<Process> {
        self.shared.meters[self.node].lock().switch_to(None);
        self.process.take()
    }

    async fn kill(&mut self) -> io::Result<()> {
        match self.take_process() {
            Some(mut process) => process.child.kill().await,
            None => Ok(()),
        }
    }

    async fn reap(&mut self) -> anyhow::Result<ExitStatus> {
        Ok(self.take_process().context("it has no process")?.child.wait().await?)
    }

    fn get_snapshot_directory(&self, position: usize) -> PathBuf {
        self.shared.layout.get_node_directory(self.node).join(format!("snapshot-{position}"))
    }

    /// Copies the disk while the process is stopped, as an atomic snapshot would.
    async fn take_snapshot(&mut self, position: usize) -> io::Result<()> {
        let running = self.process.as_mut().filter(|process| !process.is_paused);
        let pid = running.map(|process| {
            // `reconcile` continues it.
            process.is_paused = true;
            process.pid
        });
        let source = self.journal.data_directory.clone();
        let target = self.get_snapshot_directory(position);
        spawn_blocking(move || {
            if let Some(pid) = pid {
                kill_process(pid, Signal::STOP)?;
                let options =
                    WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                waitid(WaitId::Pid(pid), options)?;
            }
            disk::copy_tree(&source, &target)
        })
        .await?
    }

    async fn alter_disk(&self, position: usize) -> io::Result<()> {
        let (journal, Injection { kind, value, .. }) =
            (self.journal.clone(), self.injections[position]);
        let snapshot_directory = self.get_snapshot_directory(position);
        let mut rng = self.shared.scenario.derive_rng(("disk", self.node as u32, position as u32));
        let alter = move || match kind {
            FaultKind::PowerLoss => journal.discard_unsynced(),
            FaultKind::CorruptDisk => {
                disk::corrupt_shards(&journal.data_directory, value, &mut rng)
            }
            FaultKind::Wipe | FaultKind::Rollback => {
                disk::remove_tree(&journal.directory)?;
                disk::remove_tree(&journal.data_directory)?;
                // A wipe has no snapshot.
                disk::allow_absent(fs::rename(snapshot_directory, &journal.data_directory))
                    .map(drop)
            }
            _ => Ok(()),
        };
        spawn_blocking(alter).await?
    }
}

/// Returns the process's next line, or `None` when it has ended. Without a process it never returns.
async fn read_line(process: &mut Option<Process>) -> io::Result<Option<String>> {
    match process {
        Some(process) => process.notices.next_line().await,
        None => future::pending().await,
    }
}
