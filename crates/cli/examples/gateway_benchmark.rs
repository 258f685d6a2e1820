//! Times puts against the library's `submit_work`, and counts puts per second, on a running devnet.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Parser;
use coreguard_client::{Client, PackageBuilder, SubmitOptions};
use coreguard_coding::{Allocator, configure_allocator};
use coreguard_protocol::{Network, Seed};
use rand::RngCore;
use tokio::time::sleep;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

const RUN_COUNT: u16 = 21;
const LOAD_DURATION: Duration = Duration::from_secs(18);

#[derive(Parser)]
struct Args {
    /// The devnet's directory
    devnet: PathBuf,
    /// A gateway that has all cores of the devnet
    gateway: SocketAddr,
    /// Concurrent puts while puts per second are counted
    #[arg(long, default_value_t = 8)]
    concurrency: usize,
}

fn generate_input(input_len: usize) -> Bytes {
    let mut input = vec![0; input_len];
    rand::rng().fill_bytes(&mut input);
    input.into()
}

/// Returns the time from connecting to the end of the response.
fn time_put(gateway: SocketAddr, input: &[u8]) -> Result<Duration> {
    let (start_time, mut stream) = (Instant::now(), TcpStream::connect(gateway)?);
    stream.set_nodelay(true)?;
    let header = format!("POST /put HTTP/1.0\r\nContent-Length: {}\r\n\r\n", input.len());
    stream.write_all(header.as_bytes())?;
    stream.write_all(input)?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response)?;
    ensure!(response.starts_with(b"HTTP/1.0 200"), "{}", String::from_utf8_lossy(&response));
    Ok(start_time.elapsed())
}

fn count_puts(gateway: SocketAddr, input_len: usize, end_time: Instant) -> Result<usize> {
    let mut put_count = 0;
    while Instant::now() < end_time {
        time_put(gateway, &generate_input(input_len))?;
        put_count += 1;
    }
    Ok(put_count)
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    configure_allocator();
    let Args { devnet, gateway, concurrency } = Args::parse();
    let read_file = |name| fs::read_to_string(devnet.join(name));
    let client = Client::connect(Network::from_json(&read_file("network.json")?)?)?;
    let key = read_file("builder.key")?.parse::<Seed>()?.derive_signing_key();
    let core_count = client.parameters().core_count();
    // Each core then gets less than its limit of two packages per slot.
    let pause = client.parameters().slot_duration() / u32::from(core_count);
    for input_len in [100, 1_000_000, 12_000_000] {
        let (mut submit_times, mut put_times) = (Vec::new(), Vec::new());
        for core in (0..RUN_COUNT).map(|index| index % core_count) {
            let input = generate_input(input_len);
            client.warm_up(core).await?;
            let start_time = Instant::now();
            let work = PackageBuilder::publish(input).build()?;
            client.submit_work(&work, &key, core, &[], SubmitOptions::default()).await?;
            submit_times.push(start_time.elapsed());
            sleep(pause).await;
            // The same input in the same slot would be the package that is already certified.
            put_times.push(time_put(gateway, &generate_input(input_len))?);
            sleep(pause).await;
        }
        for (name, mut times) in [("submit_work", submit_times), ("put", put_times)] {
            times.sort();
            let [min, median, max] =
                [0, times.len() / 2, times.len() - 1].map(|index| times[index]);
            println!(
                "{input_len:>8} bytes  {name:11}  median {median:.1?} ({min:.1?} to {max:.1?})"
            );
        }
    }
    for input_len in [100_000, 12_000_000] {
        let start_time = Instant::now();
        let spawn_thread =
            |_| thread::spawn(move || count_puts(gateway, input_len, start_time + LOAD_DURATION));
        let threads = Vec::from_iter((0..concurrency).map(spawn_thread));
        let counts = threads.into_iter().map(|thread| thread.join().expect("no thread panics"));
        let rate = counts.sum::<Result<usize>>()? as f64 / start_time.elapsed().as_secs_f64();
        println!("{input_len:>8} bytes  {rate:.1} puts/s");
    }
    Ok(())
}
