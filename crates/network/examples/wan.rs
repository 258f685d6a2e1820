//! Transfer times on simulated wide-area links, in virtual time: bandwidth, queues, delay and loss
//! are modelled, and CPU time is not.
//!
//! `cargo run --release -p coreguard-network --example wan`

#[path = "../tests/it/echo.rs"]
mod echo;

use std::time::Duration;

use clap::Parser;
use coreguard_network::{
    Endpoint, Role, TrafficClass,
    simulation::{Link, Network},
};
use echo::{Request, create_config, get_details, spawn_server};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};

const SLOT: Duration = Duration::from_secs(6);
/// Round-trip times from one region to ten peers in three regions.
const REGION_RTTS_MS: &[u64] = &[15, 85, 15, 180, 15, 85, 15, 180, 15, 85];

#[derive(Parser)]
struct Options {
    /// Every link's rate. Endpoints are configured for 500 Mbit/s regardless.
    #[arg(long, default_value_t = 500)]
    mbit: u64,
    /// The length of every link's queues.
    #[arg(long, default_value_t = 50)]
    queue_ms: u64,
    /// The probability that a datagram is lost.
    #[arg(long, default_value_t = 0.0001)]
    loss: f64,
    /// The maximum random delay per datagram, which reorders them.
    #[arg(long, default_value_t = 0)]
    jitter_ms: u64,
    /// Repetitions of each transfer, 6 s apart on the same connections.
    #[arg(long, default_value_t = 10)]
    slots: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let bundle = Request::new(TrafficClass::Critical, 12_000_000);
    let shard = |len| Request::new(TrafficClass::Shards, len);
    let fetch = |reply_len, fan_in| Request { reply_len, fan_in, ..shard(100) };
    println!("Milliseconds until the reply; the quorum is two thirds of the peers.");
    println!("case                       | first | median | worst | median quorum | lost");
    for (name, peer_count, rtts_ms, request) in [
        ("12 MB, 15 ms", 1, &[15][..], bundle),
        ("12 MB, 85 ms", 1, &[85], bundle),
        ("12 MB, 180 ms", 1, &[180], bundle),
        ("2 x 12 MB, 85 and 180 ms", 2, &[85, 180], bundle),
        ("8 x 3 MB, 3 regions", 8, REGION_RTTS_MS, shard(3_000_000)),
        ("341 x 77 KB, 0 ms", 341, &[0], shard(77_000)),
        ("341 x 77 KB, 3 regions", 341, REGION_RTTS_MS, shard(77_000)),
        ("fetch 400 x 40 KB", 400, REGION_RTTS_MS, fetch(40_000, 1)),
        ("  with set_fan_in", 400, REGION_RTTS_MS, fetch(40_000, 342)),
        ("fetch 14 x 1.1 MB", 14, REGION_RTTS_MS, fetch(1_100_000, 1)),
        ("  with set_fan_in", 14, REGION_RTTS_MS, fetch(1_100_000, 11)),
    ] {
        print!("{name:26} | ");
        measure_case(&options, peer_count, rtts_ms, request).await?;
    }
    Ok(())
}

async fn measure_case(
    options: &Options,
    peer_count: u16,
    rtts_ms: &[u64],
    request: Request,
) -> anyhow::Result<()> {
    let network = Network::new(options.seed);
    let queue = Duration::from_millis(options.queue_ms);
    let jitter = Duration::from_millis(options.jitter_ms);
    let link = Link { mbit: options.mbit, queue, jitter, loss: options.loss, ..Link::default() };
    let start_host =
        |index| network.start_endpoint(index, create_config(index, Role::Validator), link);
    let endpoints: Vec<_> = (0..=peer_count).map(start_host).collect();
    for (index, &rtt_ms) in (1..=peer_count).zip(rtts_ms.iter().cycle()) {
        network.set_link(index, Link { delay: Duration::from_millis(rtt_ms), ..link });
    }
    endpoints.iter().for_each(spawn_server);
    let sender = &endpoints[0];
    let peers: Vec<_> = endpoints[1..].iter().map(get_details).collect();
    try_join_all(peers.iter().map(|peer| sender.connect(peer))).await?;

    let (mut last_ms, mut quorum_ms) = (Vec::new(), Vec::new());
    for _ in 0..options.slots {
        sleep(SLOT).await;
        let start = Instant::now();
        let transfers = peers.iter().map(async |peer| {
            request.send(sender, peer).await.map(|()| start.elapsed().as_millis())
        });
        let mut times_ms = try_join_all(transfers).await?;
        times_ms.sort_unstable();
        quorum_ms.push(times_ms[(times_ms.len() - 1) * 2 / 3]);
        last_ms.push(times_ms[times_ms.len() - 1]);
    }
    let first = last_ms[0];
    last_ms.sort_unstable();
    quorum_ms.sort_unstable();
    let (middle, worst) = (options.slots / 2, last_ms[options.slots - 1]);
    let stats = endpoints.iter().map(Endpoint::get_stats);
    let (lost, sent) = stats.fold((0, 0), |sum, s| (sum.0 + s.lost_bytes, sum.1 + s.sent_bytes));
    let lost_percent = 100.0 * lost as f64 / sent as f64;
    let (median, quorum) = (last_ms[middle], quorum_ms[middle]);
    println!("{first:5} | {median:6} | {worst:5} | {quorum:13} | {lost_percent:.2}%");
    join_all(endpoints.iter().map(Endpoint::close)).await;
    Ok(())
}
