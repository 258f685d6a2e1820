//! The hidden `validator` subcommand: one real node, with the run's faults wrapped around its
//! socket, messages, refiner, clock and disk.

mod affinity;
mod config;
mod fault_state;
mod messages;
mod recorder;
mod sabotage;
mod shared_index;
#[cfg(test)]
mod tests;
mod wrappers;

use std::{fs, io, num::NonZero, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use coreguard_network::bind_socket;
use coreguard_node::{Environment, Event, Node, Settings, Timeline};
use coreguard_protocol::{Network, development::get_seed};
use coreguard_store::{FileSystem, OsFileSystem};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng};
use rustix::process::{Signal, nice, set_parent_process_death_signal};
use tokio::{
    runtime::Builder,
    signal::unix::{SignalKind, signal},
    sync::broadcast::{Receiver, error::RecvError},
    time::sleep,
};
use tracing_subscriber::{filter::Targets, prelude::*};

pub(crate) use self::config::{Notice, ValidatorConfig};
pub use self::sabotage::Sabotage;
use self::{
    fault_state::{FaultState, get_impairment},
    messages::FaultyInterceptor,
    recorder::Recorder,
    sabotage::Forger,
    shared_index::SharedIndex,
    wrappers::{FaultyClock, FaultyDisk, FaultyRefiner},
};
use crate::{
    faults::power_loss::{Journal, JournalingFileSystem},
    history::{NamedValue, ValidatorEvent},
    link::Link,
    tickets,
    timebase::get_timestamp,
};

/// The node has no event for readiness. Polling ends before slot 0.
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

    let mut builder = match config.thread_count {
        1 => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let runtime = builder.worker_threads(config.thread_count).enable_all().build()?;
    // Waking a task is cheaper than waking the future of `block_on`, which takes a system call.
    let result = runtime.block_on(runtime.spawn(host_node(config)));
    runtime.shutdown_background();
    result?
}

async fn host_node(config: ValidatorConfig) -> anyhow::Result<()> {
    let mut termination = signal(SignalKind::terminate())?;
    let network = Network::from_json(&fs::read_to_string(&config.network_path)?)?;
    let peer_count = usize::from(network.parameters().validator_count) - 1;
    let (environment, recorder) = build_environment(&config, &network)?;
    recorder.append(ValidatorEvent::Started);
    let (seed, settings) = (get_seed(config.node as u32), build_settings(&config));
    let node = Node::start(network, seed, config.data_directory, settings, environment).await?;

    let report_readiness = async {
        while get_timestamp() < config.timebase.start_time {
            let status = node.get_status();
            if !status.is_syncing && status.network.connected_validators >= peer_count {
                return Notice::Ready.send();
            }
            sleep(READINESS_INTERVAL).await;
        }
    };
    let events = node.subscribe();
    let record_ticket = |event| recorder.append(ValidatorEvent::Ticket(event));
    let submit_tickets =
        tickets::submit_tickets(&node, &config.tickets, config.timebase, record_ticket);
    let record_node_events = record_events(&node, events, &recorder);
    tokio::select! {
        biased;
        _ = termination.recv() => {}
        _ = async { tokio::join!(report_readiness, record_node_events, submit_tickets) } => {}
    }
    recorder.append(ValidatorEvent::Counters(list_counters(&node)));
    Ok(())
}

fn build_settings(config: &ValidatorConfig) -> Settings {
    let defaults = Settings::default();
    let link_mbit = config.link.rate_mbit.and_then(|rate| NonZero::new(rate.ceil() as u32));
    Settings {
        link_mbit: link_mbit.unwrap_or(defaults.link_mbit),
        import_path: config.import_path,
        is_hedging_enabled: config.is_hedging_enabled,
        mtu: config.mtu,
        is_ticket_generation_enabled: false,
        ..defaults
    }
}

fn build_environment(
    config: &ValidatorConfig,
    network: &Network,
) -> anyhow::Result<(Environment, Arc<Recorder>)> {
    let ValidatorConfig { address, index, first_held_slot, sabotage, .. } = *config;
    let socket = bind_socket(address).with_context(|| format!("cannot bind {address}"))?;
    let is_impaired = config.injections.iter().any(|fault| get_impairment(fault).is_some());
    let link = (is_impaired || !config.link.is_transparent())
        .then(|| Link::new(socket.clone(), config.link.clone()));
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
        forger: sabotage.map(|sabotage| Forger { sabotage, key: derive_key() }),
        segment_shard_len: network.parameters().code().segment_shard_len(),
        rng: Mutex::new(SmallRng::from_seed(config.fault_seed)),
    };
    let environment = Environment {
        socket: link.map_or(socket, |link| link),
        clock: Arc::new(FaultyClock(faults.clone())),
        file_system: Arc::new(FaultyDisk { inner: file_system, faults: faults.clone(), sabotage }),
        refiner: Arc::new(FaultyRefiner { faults, recorder: recorder.clone(), index, sabotage }),
        interceptor: Some(Arc::new(interceptor)),
    };
    Ok((environment, recorder))
}

/// Counters follow each timeline, so that a killed process leaves recent ones without a timer.
async fn record_events(node: &Node, mut events: Receiver<Event>, recorder: &Recorder) {
    loop {
        match events.recv().await {
            Ok(Event::PackageFinished(timeline)) => {
                recorder.append(describe_timeline(&timeline));
                recorder.append(ValidatorEvent::Counters(list_counters(node)));
            }
            Ok(event) => {
                tickets::record_event(event, |event| recorder.append(ValidatorEvent::Ticket(event)))
            }
            Err(RecvError::Lagged(_)) => {}
            Err(RecvError::Closed) => return,
        }
    }
}

/// Names each stage after the milestone that ends it.
fn describe_timeline(timeline: &Timeline) -> ValidatorEvent {
    let mut previous = Duration::ZERO;
    let stages = timeline.milestones.iter().map(|&(milestone, elapsed)| {
        let duration = elapsed.saturating_sub(std::mem::replace(&mut previous, elapsed));
        (format!("{milestone:?}").to_lowercase(), duration.as_micros() as u64)
    });
    let Timeline { package_hash, is_lead, .. } = *timeline;
    ValidatorEvent::Timeline { package_hash, is_lead, stages: stages.collect() }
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
