//! The hidden `validator` subcommand: one real node, with the run's faults wrapped around its
//! socket, messages, refiner, clock and disk.

mod affinity;
mod config;
mod fault_state;
mod messages;
mod meter;
mod recorder;
mod sabotage;
mod settings;
mod shared_index;
#[cfg(test)]
mod tests;
mod wrappers;

use std::{fs, io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use coreguard_network::bind_socket;
use coreguard_node::{Environment, Event, Node, Timeline};
use coreguard_protocol::{Network, development::get_seed};
use coreguard_rpc::Server;
use coreguard_runtime::build_executor;
use coreguard_store::{FileSystem, OsFileSystem};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rustix::process::{Signal, nice, set_parent_process_death_signal};
use tokio::{
    signal::unix::{SignalKind, signal},
    sync::broadcast::{Receiver, error::RecvError},
    time::sleep,
};
use tracing_subscriber::{filter::Targets, prelude::*};

pub use self::sabotage::Sabotage;
pub(crate) use self::{
    affinity::set_process_affinity,
    config::{Notice, ValidatorConfig},
    fault_state::get_impairment,
    messages::is_data_request,
};
use self::{
    fault_state::FaultState,
    messages::FaultyInterceptor,
    meter::Meter,
    recorder::Recorder,
    sabotage::Forger,
    settings::{build_rpc_settings, build_settings, get_worker_threads, list_changed_settings},
    shared_index::SharedIndex,
    wrappers::{FaultyClock, FaultyDisk, FaultyRefiner},
};
use crate::{
    faults::power_loss::{Journal, JournalingFileSystem},
    history::{NamedValue, ValidatorEvent},
    link::Link,
    tickets,
    timebase::{Timebase, get_time_until, get_timestamp},
    usage::Usage,
};

/// The node has no event for readiness. Polling ends once it is ready.
const READINESS_INTERVAL: Duration = Duration::from_millis(200);

/// The arguments of the `validator` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// The configuration that the runner wrote
    pub config_path: PathBuf,
}

/// All builders share the runner's few threads. At equal priority, a thousand busy validators would
/// starve them, and packages would not leave at their due times.
const SHARED_CPU_NICENESS: i32 = 9;

/// Runs a validator until SIGTERM. Call it before any other thread starts.
pub fn run(Arguments { config_path }: Arguments) -> anyhow::Result<()> {
    let config = fs::read(&config_path).with_context(|| config_path.display().to_string())?;
    let config: ValidatorConfig = serde_json::from_slice(&config)?;
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == config.runner_pid, "the runner has ended");
    if config.affinity.is_empty() {
        nice(SHARED_CPU_NICENESS).context("cannot lower the scheduling priority")?;
    } else {
        affinity::set_affinity(None, &config.affinity).context("cannot set the CPU affinity")?;
    }
    if !config.affinity_cycle.is_empty() {
        affinity::spawn_rotation(config.affinity_cycle.clone());
    }
    // Tokio would confine a panic to its task, and the run could pass in spite of it.
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        report_panic(info);
        std::process::exit(101);
    }));
    let filter: Targets = std::env::var("RUST_LOG").as_deref().unwrap_or("info").parse()?;
    let format = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(io::stderr);
    tracing_subscriber::registry().with(filter).with(format).init();

    let runtime = build_executor(get_worker_threads(&config).try_into()?)?;
    // Waking a task is cheaper than waking the future of `block_on`, which takes a system call.
    let result = runtime.block_on(runtime.spawn(host_node(config)));
    runtime.shutdown_background();
    result?
}

async fn host_node(config: ValidatorConfig) -> anyhow::Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    let network = Network::from_json(&fs::read_to_string(&config.network_path)?)?;
    let peer_count = usize::from(network.parameters().validator_count) - 1;
    let quorum = network.parameters().quorum();
    let meter = Arc::new(Meter::new());
    let (environment, recorder) = build_environment(&config, &network, &meter)?;
    recorder.append(ValidatorEvent::Started);
    let settings = build_settings(&config, network.parameters());
    let changed_settings = list_changed_settings(&settings, get_worker_threads(&config));
    recorder.append(ValidatorEvent::Configured { changed_settings });
    let (seed, directory) = (get_seed(config.node as u32), config.data_directory);
    let node =
        Arc::new(Node::start(network, seed, directory.clone(), settings, environment).await?);
    let _server = Server::start(node.clone(), directory, build_rpc_settings(config.address))?;

    let report_readiness = async {
        while get_timestamp() < config.timebase.start_time {
            let status = node.get_status();
            if !status.is_syncing && status.network.connected_validators >= peer_count {
                return Notice::Ready.send();
            }
            sleep(READINESS_INTERVAL).await;
        }
    };
    let record_sync = async {
        wait_until(|| node.count_connections().live_count >= quorum).await;
        recorder.append(ValidatorEvent::QuorumConnected);
        wait_until(|| !node.get_status().is_syncing).await;
        recorder.append(ValidatorEvent::Synced);
    };
    let events = node.subscribe();
    let record_ticket = |event| recorder.append(ValidatorEvent::Ticket(event));
    let submit_tickets =
        tickets::submit_tickets(&node, &config.tickets, config.timebase, record_ticket);
    let record_node_events = record_events(&node, events, &recorder, &meter);
    let record_usage = record_slot_usage(&node, config.timebase, &recorder, &meter);
    tokio::select! {
        biased;
        _ = termination.recv() => {}
        failure = node.wait_for_failure() => return Err(failure.into()),
        _ = async { tokio::join!(report_readiness, record_sync, record_node_events, record_usage, submit_tickets) } => {}
    }
    // A guarantor that still pushes shards to a dead validator has not reported its timeline.
    for timeline in node.list_timelines() {
        recorder.append(describe_timeline(&timeline));
    }
    recorder.append(ValidatorEvent::Counters(list_counters(&node)));
    Ok(())
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(READINESS_INTERVAL).await;
    }
}

fn build_environment(
    config: &ValidatorConfig,
    network: &Network,
    meter: &Arc<Meter>,
) -> anyhow::Result<(Environment, Arc<Recorder>)> {
    let ValidatorConfig { address, index, first_held_slot, sabotage, .. } = *config;
    let socket = bind_socket(address).with_context(|| format!("cannot bind {address}"))?;
    let is_impaired = config.injections.iter().any(|fault| get_impairment(fault).is_some());
    let link = (is_impaired || !config.link.is_transparent())
        .then(|| Link::new(socket.clone(), config.link.clone()))
        .transpose()
        .context("cannot emulate the link")?;
    let faults =
        Arc::new(FaultState::new(config.timebase, config.injections.clone(), link.clone()));
    let derive_key = || get_seed(config.node as u32).derive_signing_key();
    let shared_index =
        config.is_index_shared.then(|| SharedIndex::new(network.clone(), derive_key().public()));
    let recorder =
        Recorder::open(&config.history_path, index, first_held_slot, shared_index, faults.clone());
    let recorder = Arc::new(recorder.context("cannot open the history")?);
    let file_system: Arc<dyn FileSystem> = match config.journal_directory.clone() {
        Some(directory) => {
            let data_directory = config.data_directory.clone();
            Arc::new(JournalingFileSystem::new(Journal { data_directory, directory }))
        }
        None => Arc::new(OsFileSystem),
    };
    let interceptor = FaultyInterceptor {
        faults: faults.clone(),
        recorder: recorder.clone(),
        meter: meter.clone(),
        forger: sabotage.map(|sabotage| Forger {
            sabotage,
            key: derive_key(),
            signed_reports: Mutex::default(),
        }),
        key: derive_key(),
        segment_shard_len: network.parameters().code().segment_shard_len(),
        rng: Mutex::new(SmallRng::from_seed(config.fault_seed)),
    };
    let environment = Environment {
        socket: link.map_or(socket, |link| link),
        clock: Arc::new(FaultyClock(faults.clone())),
        raw_clock: Arc::new(coreguard_runtime::RawClock),
        task_gate: None,
        ledger_probe: Some(recorder.clone()),
        file_system: Arc::new(FaultyDisk {
            inner: file_system,
            faults: faults.clone(),
            meter: meter.clone(),
            sabotage,
        }),
        refiner: Arc::new(FaultyRefiner {
            faults,
            recorder: recorder.clone(),
            meter: meter.clone(),
            index,
            sabotage,
        }),
        interceptor: Some(Arc::new(interceptor)),
    };
    Ok((environment, recorder))
}

/// Counters follow each timeline, so that a killed process leaves recent ones without a timer.
async fn record_events(
    node: &Node,
    mut events: Receiver<Event>,
    recorder: &Recorder,
    meter: &Meter,
) {
    loop {
        match events.recv().await {
            Ok(Event::PackageFinished(timeline)) => {
                recorder.append(describe_timeline(&timeline));
                recorder.append(ValidatorEvent::Counters(list_counters(node)));
            }
            Ok(Event::Stored { has_shard: true, .. }) => meter.count_shard(),
            Ok(event) => {
                tickets::record_event(event, |event| recorder.append(ValidatorEvent::Ticket(event)))
            }
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

/// Records the usage of each slot of the run at its end.
async fn record_slot_usage(node: &Node, timebase: Timebase, recorder: &Recorder, meter: &Meter) {
    let measure_at = async |run_slot: u32| {
        sleep(get_time_until(timebase.get_time(run_slot.into()))).await;
        let network = node.get_status().network;
        Usage {
            datagram_count: network.sent_datagrams,
            sent_bytes: network.sent_bytes,
            lost_bytes: network.lost_bytes,
            dial_count: network.dial_count,
            stream_counts: meter.get_stream_counts(),
            ..meter.measure_usage()
        }
    };
    let first_slot = timebase.get_run_slot(get_timestamp()).max(0.0) as u32;
    let mut previous = measure_at(first_slot).await;
    for run_slot in first_slot.. {
        let current = measure_at(run_slot + 1).await;
        let mut usage = current.clone() - &previous;
        usage.pacer_bits = usage.elapsed_us * node.get_status().network.send_rate_mbit;
        recorder.append(ValidatorEvent::SlotEnded { run_slot, usage });
        previous = current;
    }
}

/// Names each stage after the milestone that ends it.
fn describe_timeline(timeline: &Timeline) -> ValidatorEvent {
    let mut previous = Duration::ZERO;
    let stages = timeline.milestones.iter().map(|&(milestone, elapsed)| {
        let duration = elapsed.saturating_sub(std::mem::replace(&mut previous, elapsed));
        (format!("{milestone:?}").to_lowercase(), duration.as_micros() as u64)
    });
    ValidatorEvent::Timeline {
        package_hash: timeline.package_hash,
        admission_time: timeline.admission_time.as_micros() as u64,
        is_lead: timeline.is_lead,
        stages: stages.collect(),
        refine_cpu_us: timeline.cpu_times.refine.as_micros() as u64,
        encode_cpu_us: timeline.cpu_times.encode.as_micros() as u64,
    }
}

fn list_counters(node: &Node) -> Vec<NamedValue> {
    let (network, recovery) = (node.get_status().network, node.get_recovery_stats());
    let counters = [
        ("sent_bytes", network.sent_bytes),
        ("lost_bytes", network.lost_bytes),
        ("bad_replies", recovery.bad_reply_count),
        ("imports.cache", recovery.cache_segment_count),
        ("imports.signers", recovery.signer_segment_count),
        ("imports.shards", recovery.shard_segment_count),
    ];
    counters.map(|(name, value)| (name.to_owned(), value)).into()
}
