//! The traffic of maximum packages on simulated links, in virtual time. Every endpoint has the
//! default `link_mbit`, whatever its link.
//!
//! `cargo run --release -p coreguard-network --example slots -- [CASE]...`

mod cases;
#[path = "../../tests/it/echo.rs"]
mod echo;
#[path = "../../tests/it/stalls.rs"]
mod stalls;
#[path = "../../tests/it/validators.rs"]
mod validators;

use std::time::Duration;

use cases::{Case, list_cases};
use clap::{Parser, builder::PossibleValuesParser};
use coreguard_network::{
    Endpoint, EndpointConfig, Result, Role, TrafficClass,
    simulation::{Link, Network},
};
use echo::{Request, create_config, get_details, spawn_server};
use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use stalls::StallingSocket;
use tokio::time::{Instant, sleep, sleep_until};
use validators::declare_validators;

const SLOT: Duration = Duration::from_secs(6);
const ROTATION_SLOTS: usize = 5;
/// Slots that count only toward the column `first`.
const WARM_UP_SLOTS: usize = 2;
const MAX_OFFSET: Duration = Duration::from_millis(100);
const REFINE_TIME: Duration = Duration::from_secs(1);
const BUNDLE_LEN: usize = 13_000_000;
/// The shards that one guarantor sends.
const SCATTER_LEN: usize = 26_300_000;

#[derive(Parser)]
struct Options {
    /// The cases to run; by default all.
    #[arg(value_parser = PossibleValuesParser::new(list_cases().iter().map(|case| case.0)))]
    cases: Vec<String>,
    /// Measured slots.
    #[arg(long, default_value_t = 8)]
    slots: usize,
    #[arg(long, default_value_t = 1_452)]
    mtu: u16,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Sends all shards in QUIC streams, as a control.
    #[arg(long)]
    no_batch_streams: bool,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    anyhow::ensure!(options.slots > 0, "--slots must be at least 1");
    println!("Milliseconds until two thirds of a package's shards are answered, without refine.");
    println!("case              | first | median | worst | lost");
    for (name, case) in list_cases() {
        if options.cases.is_empty() || options.cases.iter().any(|selected| selected == name) {
            print!("{name:17} | ");
            measure_case(&options, &case).await?;
        }
    }
    Ok(())
}

async fn measure_case(options: &Options, case: &Case) -> Result<()> {
    let endpoints = start_endpoints(options, case)?;
    let (validators, builders) = endpoints.split_at(endpoints.len() - usize::from(case.core_count));
    let (guarantors, assurers) = validators.split_at(3 * builders.len());
    if !options.no_batch_streams {
        declare_validators(guarantors, assurers);
    }
    for sender in guarantors.iter().chain(builders) {
        let peers = validators.iter().filter(|peer| peer.local_id() != sender.local_id());
        try_join_all(peers.map(async |peer| sender.connect(&get_details(peer)).await)).await?;
    }
    let count_bytes = || {
        let stats = endpoints.iter().map(Endpoint::get_stats);
        stats.fold((0, 0), |sum, stats| (sum.0 + stats.lost_bytes, sum.1 + stats.sent_bytes))
    };
    let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
    let mut guarantors = guarantors.to_vec();
    let (mut times_ms, mut warm_up_bytes) = (Vec::new(), (0, 0));
    let mut slot_start = Instant::now();
    for slot in 0..WARM_UP_SLOTS + options.slots {
        slot_start += SLOT;
        sleep_until(slot_start).await;
        if slot % ROTATION_SLOTS == 0 {
            guarantors.shuffle(&mut rng);
        }
        if slot == WARM_UP_SLOTS {
            warm_up_bytes = count_bytes();
        }
        let packages = builders.iter().zip(guarantors.chunks(3)).map(|(builder, group)| {
            let thirds = validators.chunks(validators.len().div_ceil(3)).map(|third| {
                let mut third = if case.is_full_fan_out { assurers } else { third }.to_vec();
                let first_index = rng.random_range(0..third.len());
                third.rotate_left(first_index);
                third
            });
            let thirds = thirds.collect();
            send_package(builder, group, thirds, MAX_OFFSET.mul_f64(rng.random()))
        });
        times_ms.extend(try_join_all(packages).await?.iter().map(Duration::as_millis));
    }
    let (first_times_ms, times_ms) = times_ms.split_at_mut(WARM_UP_SLOTS * builders.len());
    times_ms.sort_unstable();
    let first = first_times_ms.iter().fold(0, |max, time| max.max(*time));
    let (median, worst) = (times_ms[times_ms.len() / 2], times_ms[times_ms.len() - 1]);
    let (lost, sent) = count_bytes();
    let lost_percent = 100.0 * (lost - warm_up_bytes.0) as f64 / (sent - warm_up_bytes.1) as f64;
    println!("{first:5} | {median:6} | {worst:5} | {lost_percent:.2}%");
    join_all(endpoints.iter().map(Endpoint::close)).await;
    Ok(())
}

/// Returns the guarantors, the other validators and the builders, in this order.
fn start_endpoints(options: &Options, case: &Case) -> Result<Vec<Endpoint>> {
    let network = Network::new(options.seed);
    let validator_count = 3 * case.core_count + case.assurer_count;
    let indices: Vec<_> = (0..validator_count + case.core_count).collect();
    let mut endpoints = Vec::new();
    for (&index, &delay_ms) in indices.iter().zip(case.delays_ms.iter().cycle()) {
        let is_throttled = index < validator_count && index % 5 != index / 5 % 5;
        let mbit = case.throttled_mbit.filter(|_| is_throttled).unwrap_or(case.link.mbit);
        let mut socket =
            network.bind(index, Link { mbit, delay: Duration::from_millis(delay_ms), ..case.link });
        if case.has_stalls {
            socket = StallingSocket::new(socket, options.seed << 16 | u64::from(index));
        }
        let config = EndpointConfig { mtu: options.mtu, ..create_config(index, Role::Validator) };
        endpoints.push(Endpoint::new(config, socket)?);
    }
    if let Some((host_count, link)) = case.bottleneck {
        // Builders are behind the bottleneck only on a machine of `target.toml`.
        let len = if case.is_full_fan_out { indices.len() } else { validator_count.into() };
        for hosts in indices[..len].chunks(host_count) {
            network.share_link(hosts.iter().copied(), link);
        }
    }
    endpoints.iter().for_each(spawn_server);
    Ok(endpoints)
}

/// Streams a bundle through `group`, whose members then send shards to their `thirds`. Returns the
/// time from `offset` until the quorum, less `REFINE_TIME`.
async fn send_package(
    builder: &Endpoint,
    group: &[Endpoint],
    thirds: Vec<Vec<Endpoint>>,
    offset: Duration,
) -> Result<Duration> {
    sleep(offset).await;
    let start = Instant::now();
    let bundle = Request::new(TrafficClass::Critical, BUNDLE_LEN);
    let hops = [builder].into_iter().chain(group).zip(group);
    try_join_all(hops.map(async |(from, to)| bundle.send(from, &get_details(to)).await)).await?;
    sleep(REFINE_TIME).await;
    let pushes = group.iter().zip(&thirds).flat_map(|(from, third)| {
        let shard = Request::new(TrafficClass::Shards, SCATTER_LEN / third.len());
        third.iter().map(move |to| async move {
            if from.local_id() != to.local_id() {
                shard.send(from, &get_details(to)).await?;
            }
            Result::Ok(start.elapsed() - REFINE_TIME)
        })
    });
    let mut times = try_join_all(pushes).await?;
    times.sort_unstable();
    Ok(times[times.len() * 2 / 3])
}
