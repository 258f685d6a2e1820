//! Forms a full mesh of processes on loopback, then has each send one request per slot to a third
//! of the others, then optionally transfers bundles around a ring. Reports the time, CPU, memory and
//! datagrams that this takes. Linux only.
//!
//! `cargo run --release -p coreguard-network --example mesh -- --processes 250`

#[path = "../tests/it/echo.rs"]
mod echo;

use std::{
    env, fs,
    io::{BufRead, BufReader, Write, stdin},
    num::NonZero,
    process::{Child, ChildStdout, Command, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use coreguard_network::{Endpoint, PeerDetails, Role, TrafficClass, bind_socket};
use coreguard_runtime::build_executor;
use echo::{Request, create_config, get_details, spawn_server};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::{
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until},
};

const SLOT: Duration = Duration::from_secs(6);
const MESH_TIMEOUT: Duration = Duration::from_secs(55);
/// One in this many recipients changes from slot to slot, so that more connections get used.
const SHIFT_DIVISOR: usize = 5;
const BUNDLE_BYTES: usize = 12_000_000;

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(3..=1_023))]
    processes: u16,
    #[arg(long, default_value_t = 3)]
    slots: u32,
    /// Repeats the slots with each request size. The reply has 66 bytes and takes 10 to 200 ms.
    #[arg(long, value_delimiter = ',', default_value = "1000")]
    bytes: Vec<usize>,
    /// After the slots, each process sends this many requests of 12 MB, and receives as many.
    #[arg(long, default_value_t = 0)]
    bundles: u32,
    #[arg(long, default_value_t = 16_000)]
    mtu: u16,
    #[arg(long, default_value_t = 500)]
    link_mbit: u32,
    /// The executor threads of each process.
    #[arg(long, default_value = "1")]
    threads: NonZero<usize>,
    /// Runs as the worker process with this index.
    #[arg(long, hide = true)]
    worker: Option<u16>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let Some(index) = options.worker else { return run_coordinator(&options) };
    build_executor(options.threads)?.block_on(run_worker(&options, index))
}

/// A child process that answers each line on its standard input with one line.
struct Worker(Child, BufReader<ChildStdout>);

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn run_phase(workers: &mut [Worker], command: &str) -> Result<Vec<String>> {
    for Worker(child, _) in workers.iter_mut() {
        child.stdin.as_mut().context("no stdin")?.write_all(format!("{command}\n").as_bytes())?;
    }
    let read_reply = |Worker(_, stdout): &mut Worker| stdout.lines().next().context("worker died");
    workers.iter_mut().map(|worker| Ok(read_reply(worker)??)).collect()
}

/// Returns the CPU seconds that the workers have used, and their mean anonymous memory in kB.
fn measure_usage(workers: &[Worker]) -> Result<(f64, f64)> {
    let (mut cpu_ns, mut memory_kb) = (0.0, 0.0);
    for Worker(child, _) in workers {
        let read_number = |file: &str, label: &str| -> Result<f64> {
            let text = fs::read_to_string(format!("/proc/{}/{file}", child.id()))?;
            let rest = text.split_once(label).context("no such label")?.1;
            Ok(rest.split_whitespace().next().context("no value")?.parse()?)
        };
        for task in fs::read_dir(format!("/proc/{}/task", child.id()))? {
            cpu_ns += read_number(&format!("task/{}/schedstat", task?.file_name().display()), "")
                .unwrap_or_default();
        }
        memory_kb += read_number("status", "RssAnon:")?;
    }
    Ok((cpu_ns / 1e9, memory_kb * 1.024 / workers.len() as f64))
}

fn run_coordinator(options: &Options) -> Result<()> {
    let spawn_worker = |index: u16| {
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args().skip(1)).args(["--worker", &index.to_string()]);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let stdout = BufReader::new(child.stdout.take().context("no stdout")?);
        Ok(Worker(child, stdout))
    };
    let mut workers = (0..options.processes).map(spawn_worker).collect::<Result<Vec<_>>>()?;
    let validators = run_phase(&mut workers, "")?.join(" ");
    let (mut previous_cpu, initial_kb) = measure_usage(&workers)?;
    // Returns the phase's CPU seconds and each worker's reply.
    let mut run_measured = |name: &str, command: &str| -> Result<(f64, Vec<Vec<f64>>)> {
        let start = Instant::now();
        let replies = run_phase(&mut workers, command)?;
        let (seconds, (total_cpu, kb)) = (start.elapsed().as_secs_f64(), measure_usage(&workers)?);
        let cpu = total_cpu - std::mem::replace(&mut previous_cpu, total_cpu);
        let (mb, end_kb) = (kb / 1e3, (kb - initial_kb) / f64::from(options.processes - 1));
        println!(
            "{name}: {seconds:.1} s, {cpu:.2} CPU-s, {mb:.1} MB each, {end_kb:.1} kB per peer"
        );
        let parse_reply = |reply: &String| reply.split(' ').map(|n| Ok(n.parse()?)).collect();
        Ok((cpu, replies.iter().map(parse_reply).collect::<Result<_>>()?))
    };
    let sum = |rows: &[Vec<f64>], column: usize| rows.iter().map(|row| row[column]).sum::<f64>();

    let (_, rows) = run_measured("mesh", &validators)?;
    let pair_count = u32::from(options.processes) * u32::from(options.processes - 1) / 2;
    println!("  {} dials for {pair_count} pairs", sum(&rows, 0));
    run_measured("settling", "")?;
    for &len in options.bytes.iter().filter(|_| options.slots > 0) {
        let (cpu, mut rows) = run_measured(&format!("{len} bytes"), "")?;
        let (request_count, failure_count) = (sum(&rows, 0), sum(&rows, 1));
        let (datagrams, slot_cpu) = (sum(&rows, 2) / request_count, cpu / f64::from(options.slots));
        println!(
            "  {request_count} requests, {failure_count} failed, {datagrams:.2} datagrams each, \
             {slot_cpu:.2} CPU-s per slot"
        );
        rows.sort_by(|a, b| a[3].total_cmp(&b[3]));
        let (median_ms, worst_ms) = (rows[rows.len() / 2][3], rows[rows.len() - 1][3]);
        println!("  slowest reply beyond its delay: {worst_ms} ms, median process {median_ms} ms");
    }
    if options.bundles > 0 {
        let start = Instant::now();
        let (cpu, rows) = run_measured("bundles", "")?;
        println!("  {:.1} Gbit/s each way", rows[0][0] * 8e-9 / start.elapsed().as_secs_f64());
        println!("  {:.3} CPU-s per GB, both sides together", cpu / sum(&rows, 0) * 1e9);
    }
    run_measured("idle", "")?;
    Ok(())
}

async fn read_command() -> Result<String> {
    Ok(spawn_blocking(|| stdin().lines().next()).await?.context("the coordinator died")??)
}

async fn run_worker(options: &Options, index: u16) -> Result<()> {
    let mut config = create_config(index, Role::Validator);
    (config.loopback_mtu, config.link_mbit) = (options.mtu, options.link_mbit);
    let endpoint = Endpoint::new(config, bind_socket("127.0.0.1:0".parse()?)?)?;
    spawn_server(&endpoint);
    read_command().await?;
    println!("{}", get_details(&endpoint));

    let command = read_command().await?;
    let validators: Vec<PeerDetails> =
        command.split(' ').map(str::parse).collect::<Result<_, _>>()?;
    endpoint.set_validators(validators.clone());
    let deadline = Instant::now() + MESH_TIMEOUT;
    while endpoint.get_stats().connected_validators < validators.len() - 1 {
        let stats = endpoint.get_stats();
        ensure!(
            Instant::now() < deadline,
            "the mesh is incomplete after {MESH_TIMEOUT:?}: {stats:?}"
        );
        sleep(Duration::from_millis(250)).await;
    }
    println!("{}", endpoint.get_stats().dial_count);

    let run_idle_phase = async || {
        read_command().await?;
        sleep(Duration::from_secs(2)).await;
        println!("0");
        anyhow::Ok(())
    };
    run_idle_phase().await?;
    let mut others = validators.clone();
    others.rotate_left(index.into());
    others.remove(0);
    let mut rng = ChaCha8Rng::seed_from_u64(index.into());
    for &len in options.bytes.iter().filter(|_| options.slots > 0) {
        read_command().await?;

        run_slots(options.slots, len, &endpoint, &mut others, &mut rng).await;
    }
    if options.bundles > 0 {
        read_command().await?;
        for _ in 0..options.bundles {
            Request::new(TrafficClass::Critical, BUNDLE_BYTES).send(&endpoint, &others[0]).await?;
        }
        println!("{}", options.bundles as usize * BUNDLE_BYTES);
    }
    run_idle_phase().await?;
    read_command().await.map(drop)
}

async fn run_slots(
    slot_count: u32,
    request_len: usize,
    endpoint: &Endpoint,
    others: &mut [PeerDetails],
    rng: &mut ChaCha8Rng,
) {
    let (start, previous_datagrams) = (Instant::now(), endpoint.get_stats().sent_datagrams);
    let offset = SLOT.mul_f64(rng.random());
    let (mut request_count, mut failure_count, mut worst) = (0, 0, Duration::ZERO);
    for slot in 0..slot_count {
        sleep_until(start + offset + SLOT * slot).await;
        let mut requests = JoinSet::new();
        for peer in others[..others.len().div_ceil(3)].iter() {
            let reply_delay = Duration::from_millis(rng.random_range(10..=200));
            let request =
                Request { reply_delay, ..Request::new(TrafficClass::Shards, request_len) };
            let (endpoint, peer, sent_at) = (endpoint.clone(), peer.clone(), Instant::now());
            requests.spawn(async move {
                let result = request.send(&endpoint, &peer).await;
                result.map(|()| sent_at.elapsed().saturating_sub(reply_delay))
            });
        }
        for result in requests.join_all().await {
            request_count += 1;
            failure_count += u32::from(result.is_err());
            worst = worst.max(result.unwrap_or_default());
        }
        let shift = others.len() / 3 / SHIFT_DIVISOR;
        others.rotate_left(shift);
    }
    sleep_until(start + SLOT * slot_count + Duration::from_millis(500)).await;
    let datagram_count = endpoint.get_stats().sent_datagrams - previous_datagrams;
    println!("{request_count} {failure_count} {datagram_count} {}", worst.as_millis());
}
