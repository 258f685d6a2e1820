//! One host's part of a run, from the first process to its summary.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::Context;
use futures::future::OptionFuture;
use tokio::task::block_in_place;

use crate::{
    NotRunnable,
    barrier::wait_for_hosts,
    checker::{ValidatorHistory, check_host, wait_for_certifications},
    cluster::{Cluster, Deployment, Layout, Outcome},
    scenario::{Hardware, Overrides, Scenario},
    stand_ins::SamplePlan,
    summary::{HostDescription, RunIdentity, Summary, add_counters},
    tickets::TicketSummary,
    timebase::{Timestamp, get_time_until, get_timestamp},
    workload::{ClientHistory, GIVE_UP_SLOTS, Workload},
};

/// Lets guarantors finish scattering the last packages, and the last resource sample be taken.
const DRAIN_TIME: Duration = Duration::from_secs(1);
/// From `statfs(2)`.
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// How and where to run a scenario.
#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Departures from the scenario.
    pub overrides: Overrides,
    /// The machines.
    pub deployment: Deployment,
    /// Receives logs, histories and receipts, and holds the validators' data during the run.
    pub directory: PathBuf,
}

/// Runs this host's share of the scenario in `scenario_text` and checks its records.
///
/// It needs a multi-threaded Tokio runtime. Dropping the future ends the validators and deletes
/// their data. An error that is a [`NotRunnable`] means that the run did not start.
pub async fn run_scenario(scenario_text: &str, options: &RunOptions) -> anyhow::Result<Summary> {
    let RunOptions { overrides, deployment, directory } = options;
    let scenario = Scenario::parse(scenario_text)?.apply_overrides(overrides)?;
    check_support(&scenario, deployment)?;
    let workload = Workload::new(&scenario)?;
    let sample_plan = match deployment.sample_groups {
        Some(_) => {
            let layout = Layout::new_provisional(&scenario, deployment)?;
            Some(block_in_place(|| SamplePlan::new(&scenario, &layout, &workload))?)
        }
        None => None,
    };
    eprintln!("starting {} validators in {}", scenario.cluster.validators, directory.display());
    let mut cluster = Cluster::start(&scenario, deployment, directory, sample_plan).await?;
    let layout = cluster.layout().clone();
    let time_left = get_time_until(layout.timebase.start_time);
    eprintln!("the validators are ready; slot 0 starts in {time_left:.1?}");

    let stand_in_failure =
        OptionFuture::from(cluster.stand_ins().map(|all| all.wait_for_failure()));
    let mut clients = tokio::select! {
        clients = workload.run(&cluster, directory.join("receipts")) => clients?,
        Some(failure) = stand_in_failure => return Err(failure.into()),
    };
    let give_up_time = layout.timebase.get_time(scenario.slots + GIVE_UP_SLOTS);
    if deployment.sample_groups.is_none() {
        wait_for_certifications(&layout, clients.packages.iter().map(|record| &record.outcome))
            .await;
    }
    wait_for_hosts(&layout, get_time_until(give_up_time)).await;
    tokio::time::sleep(DRAIN_TIME).await;
    let outcome = cluster.stop().await;
    if let Some(stand_ins) = cluster.stand_ins() {
        add_counters(&mut clients.counters, stand_ins.list_counters());
    }
    let run = RunIdentity {
        scenario_text: scenario_text.into(),
        overrides: overrides.clone(),
        is_hedging_enabled: !deployment.no_hedging,
        sample_groups: deployment.sample_groups.map(usize::from),
        timebase: layout.timebase,
        host_count: layout.host_count,
    };

    eprintln!("checking {} packages and the disks", clients.packages.len());
    let (start, end_time) = (Instant::now(), get_timestamp());
    let summarize = move || summarize_host(&scenario, run, &layout, clients, outcome, end_time);
    let summary = tokio::task::spawn_blocking(summarize).await??;
    eprintln!("checked in {:.1?}", start.elapsed());
    Ok(summary)
}

fn check_support(scenario: &Scenario, deployment: &Deployment) -> Result<(), NotRunnable> {
    if scenario.hardware == Hardware::Cluster
        && deployment.hosts.is_empty()
        && deployment.sample_groups.is_none()
    {
        return Err(NotRunnable("hardware = \"cluster\" needs --hosts or --sample-groups".into()));
    }
    if scenario.cluster.bottleneck.is_some() && deployment.hosts.len() > 1 {
        return Err(NotRunnable(
            "bottleneck is emulated in shared memory, on one host only".into(),
        ));
    }
    Ok(())
}

fn summarize_host(
    scenario: &Scenario,
    run: RunIdentity,
    layout: &Layout,
    clients: ClientHistory,
    outcome: Outcome,
    end_time: Timestamp,
) -> anyhow::Result<Summary> {
    let ValidatorHistory {
        signatures,
        guarantees,
        timelines,
        mut counters,
        slot_usage,
        settings,
        blocks,
        restarts,
    } = ValidatorHistory::read(layout)?;
    let (mut tallies, guarantees) =
        check_host(layout, &outcome.plan, &clients, guarantees, end_time)?;
    let end_slot = layout.timebase.get_run_slot(end_time);
    for message in outcome.unexpected_exits {
        tallies.processes.record(end_slot, Err(message));
    }
    tallies.processes.item_count = layout.list_local_nodes().count() as u64;
    add_counters(&mut counters, clients.counters);
    let tickets = TicketSummary::read(scenario, layout, &outcome.plan)?;
    add_counters(&mut counters, tickets.counters.clone());
    let mut injections = outcome.plan.injections;
    injections.retain(|injection| layout.is_hosted(injection.node));
    let mut packages = Vec::from_iter(clients.packages.into_iter().map(|record| record.outcome));
    blocks.set_final_times(&mut packages, scenario.cluster.slot_ms);
    Ok(Summary {
        run,
        host_index: layout.host_index,
        host: HostDescription {
            hardware: describe_hardware(&layout.get_network_path())
                .context("cannot describe the hardware")?,
            block_ms: layout.schedule.get_last_record().roster.get_block_ms().to_string(),
            commit: env!("COREGUARD_COMMIT").into(),
            cpu_enforcement: outcome.cpu_enforcement,
            link_enforcement: outcome.link_enforcement,
        },
        packages,
        blocks: blocks.into_blocks(),
        restarts,
        reads: clients.reads.into_iter().map(|record| record.outcome).collect(),
        guarantees,
        signatures,
        timelines,
        counters,
        slot_usage,
        settings,
        injections,
        samples: outcome.samples,
        disk_samples: outcome.disk_samples,
        holder_samples: outcome.holder_samples,
        tallies,
        tickets,
    })
}

/// Describes this machine, and the file system of `path` if it is not on a disk.
fn describe_hardware(path: &Path) -> anyhow::Result<String> {
    let read_field = |path: &str, name: &str| {
        let text = fs::read_to_string(path)?;
        let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_once(':'));
        anyhow::Ok(value.map_or("unknown", |(_, value)| value.trim()).to_owned())
    };
    let cpu_count = std::thread::available_parallelism()?;
    let model = read_field("/proc/cpuinfo", "model name")?;
    let memory = read_field("/proc/meminfo", "MemTotal")?;
    // Equal machines differ by a few kB, which would give each its own description.
    let memory_gib = memory.trim_end_matches(" kB").parse::<f64>()? / f64::from(1 << 20);
    let is_in_memory = rustix::fs::statfs(path)?.f_type == TMPFS_MAGIC;
    let warning = if is_in_memory { "; data on a tmpfs, where fsync costs nothing" } else { "" };
    Ok(format!("{cpu_count} CPUs ({model}), {memory_gib:.0} GiB of memory{warning}"))
}
