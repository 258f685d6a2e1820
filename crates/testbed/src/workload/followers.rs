//! The scenario's `followers`, and the hidden `followers` subcommand that runs them.
//!
//! They stand for clients with machines of their own. So they share no thread with the builders, and
//! they share the result of each signature check: 5,000 checks of a block would occupy ten CPUs.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    path::PathBuf,
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context as _, ensure};
use coreguard_client::{Client, ClientConfig, LedgerCursor, PackageFilter};
use coreguard_network::bind_wildcard_socket;
use coreguard_protocol::{
    CoreIndex, Hash, Network, Schedule, VerifiedGuarantee, hex::to_hex, memo::start_memoized_run,
};
use coreguard_runtime::enable_inline_execution;
use serde::{Deserialize, Serialize};
use tokio::{
    io::AsyncWriteExt,
    process::{Child, Command},
    runtime::Builder,
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::{Context, PackageRecord};
use crate::{
    checker::Tally,
    cluster::Cluster,
    timebase::{Timestamp, get_time_until},
};

/// The first line of the process's input.
#[derive(Serialize, Deserialize)]
struct Config {
    network_path: PathBuf,
    followers: Vec<FollowerConfig>,
}

#[derive(Serialize, Deserialize)]
struct FollowerConfig {
    core: CoreIndex,
    seed: [u8; 32],
    start_time: Timestamp,
}

/// The second line. The process answers it with a [`Tally`] of its followers, and exits.
#[derive(Serialize, Deserialize)]
struct Expectation {
    package_hashes: BTreeMap<CoreIndex, BTreeSet<Hash>>,
    /// How long the followers may still take to return those.
    timeout: Duration,
    run_slot: f64,
}

/// The runner's handle of the process.
pub(super) struct FollowerProcess(Child);

impl FollowerProcess {
    /// Each follower has the core of one rollup, and starts during the first slot.
    pub async fn spawn(cluster: &Cluster, context: &Context) -> anyhow::Result<Self> {
        let Context { scenario, layout, .. } = context;
        let create_follower = |index: usize| FollowerConfig {
            core: layout.rollups.get(index % layout.rollups.len().max(1)).map_or(0, |r| r.core),
            seed: scenario.derive_seed(("follower", layout.host_index as u32, index as u32)),
            start_time: layout.timebase.get_time(index as f64 / scenario.followers as f64),
        };
        let followers = (0..scenario.followers).map(create_follower).collect();
        let mut command = Command::new(cluster.executable());
        command.arg("followers").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = Self(command.spawn()?);
        process.write_line(&Config { network_path: layout.get_network_path(), followers }).await?;
        Ok(process)
    }

    async fn write_line(&mut self, value: &impl Serialize) -> anyhow::Result<()> {
        let (input, line) = (self.0.stdin.as_mut(), serde_json::to_string(value)? + "\n");
        let written = input.expect("the input is a pipe").write_all(line.as_bytes()).await;
        written.context("the followers' process has ended")
    }

    /// Checks that each follower returns those of `packages` that have a receipt, within `timeout`.
    pub async fn check_packages(
        mut self,
        context: &Context,
        packages: &[PackageRecord],
        timeout: Duration,
    ) -> anyhow::Result<Tally> {
        let mut package_hashes = BTreeMap::<_, BTreeSet<_>>::new();
        for PackageRecord { outcome, guarantees, .. } in packages {
            let has_receipt =
                |found: &&VerifiedGuarantee| Some(found.package_hash()) == outcome.receipt_hash;
            if let Some(guarantee) = guarantees.iter().find(has_receipt) {
                package_hashes
                    .entry(guarantee.core())
                    .or_default()
                    .insert(guarantee.package_hash().0);
            }
        }
        let run_slot = context.scenario.slots;
        self.write_line(&Expectation { package_hashes, timeout, run_slot }).await?;
        let output = self.0.wait_with_output().await?;
        ensure!(output.status.success(), "the followers' process has ended: {}", output.status);
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

/// Runs the followers' process, which ends with its standard input.
pub fn run_followers() -> anyhow::Result<()> {
    let mut lines = io::stdin().lines();
    let mut read_line = || anyhow::Ok(lines.next().context("the runner has ended")??);
    let Config { network_path, followers } = serde_json::from_str(&read_line()?)?;
    let network = Network::from_json(&std::fs::read_to_string(network_path)?)?;
    let share_checks = || {
        enable_inline_execution();
        start_memoized_run();
    };
    let runtime = Builder::new_multi_thread().on_thread_start(share_checks).enable_all().build()?;
    let schedule = Arc::new(Schedule::new(network));
    let mut logs = Vec::new();
    for FollowerConfig { core, seed, start_time } in followers {
        let _guard = runtime.enter();
        let mut config = ClientConfig::new(schedule.clone(), bind_wildcard_socket(0)?);
        config.seed = seed.into();
        let (log, receiver) = watch::channel(Vec::new());
        runtime.spawn(follow_core(Client::new(config)?, core, start_time, log));
        logs.push((core, receiver));
    }
    let tally = runtime.block_on(check_logs(logs, serde_json::from_str(&read_line()?)?));
    runtime.shutdown_background();
    Ok(io::stdout().write_all(&serde_json::to_vec(&tally)?)?)
}

/// Appends the hash of each final package of `core` to `log`.
async fn follow_core(
    client: Client,
    core: CoreIndex,
    start_time: Timestamp,
    log: watch::Sender<Vec<Hash>>,
) {
    sleep(get_time_until(start_time)).await;
    let filter = PackageFilter { cores: [core].into(), builder: None };
    let cursor = LedgerCursor::new(client.network(), filter, 0);
    let mut follower = client.follow_ledger(cursor).expect("the cursor is of this network");
    loop {
        match follower.next_package().await {
            Ok(package) => log.send_modify(|log| log.push(package.guarantee.package_hash().0)),
            Err(error) => return eprintln!("a follower of core {core} has failed: {error}"),
        }
    }
}

async fn check_logs(
    logs: Vec<(CoreIndex, watch::Receiver<Vec<Hash>>)>,
    Expectation { mut package_hashes, timeout, run_slot }: Expectation,
) -> Tally {
    let (mut tally, deadline) = (Tally::default(), Instant::now() + timeout);
    let mut first_orders = BTreeMap::new();
    for (index, (core, mut log)) in logs.into_iter().enumerate() {
        let expected = &*package_hashes.entry(core).or_default();
        let find_missing = |log: &Vec<Hash>| expected.iter().find(|hash| !log.contains(hash));
        let _ = timeout_at(deadline, log.wait_for(|log| find_missing(log).is_none())).await;
        let order = log.borrow().clone();
        let first_order: &Vec<_> = first_orders.entry(core).or_insert_with(|| order.clone());
        let result = match find_missing(&order) {
            Some(hash) => {
                Err(format!("follower {index} has not returned package {}", to_hex(hash)))
            }
            None if order.iter().zip(first_order).any(|(left, right)| left != right) => {
                Err(format!("follower {index} has another order than the first of core {core}"))
            }
            None => Ok(()),
        };
        tally.record(run_slot, result);
    }
    tally
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn missing_package_and_other_order_are_violations() {
        let [first, second, foreign] = [1, 2, 3].map(|byte| [byte; 32]);
        let orders =
            [vec![first, second], vec![first, second, foreign], vec![first], vec![second, first]];
        let channels = orders.map(watch::channel);
        let logs = channels.iter().map(|(_, receiver)| (0, receiver.clone())).collect();
        let package_hashes = [(0, [first, second].into())].into();
        let expectation =
            Expectation { package_hashes, timeout: Duration::from_secs(1), run_slot: 0.0 };
        let tally = check_logs(logs, expectation).await;
        assert_eq!((tally.item_count, tally.violation_count), (4, 2));
    }
}
