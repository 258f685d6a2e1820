//! Times the puts and gets of a running gateway, alone and at a fixed rate.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use rand::RngCore;
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{Instant, sleep_until},
};

const RUN_COUNT: usize = 7;
const LOAD_DURATION: Duration = Duration::from_secs(18);
/// One in this many inputs of the load is read back.
const SAMPLE_INTERVAL: usize = 100;

#[derive(Parser)]
struct Args {
    /// A gateway with a key
    gateway: SocketAddr,
    /// Puts per second under load. Each that waits needs a file descriptor
    #[arg(long, default_value_t = 1_000)]
    rate: u32,
    /// The length of each input under load
    #[arg(long, default_value_t = 1_024)]
    input_len: usize,
}

fn generate_input(input_len: usize) -> Vec<u8> {
    let mut input = vec![0; input_len];
    rand::rng().fill_bytes(&mut input);
    input
}

/// Returns the response's body, and the time from connecting to its end.
async fn time_request(
    gateway: SocketAddr,
    target: &str,
    headers: &str,
    body: &[u8],
) -> Result<(Vec<u8>, Duration)> {
    let (start_time, mut stream) = (Instant::now(), TcpStream::connect(gateway).await?);
    stream.set_nodelay(true)?;
    let header = format!("{target} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n", body.len());
    stream.write_all(header.as_bytes()).await?;
    stream.write_all(body).await?;
    let mut response = Vec::new();
    stream.read_to_end(&mut response).await?;
    let duration = start_time.elapsed();
    ensure!(response.starts_with(b"HTTP/1.0 20"), "{}", String::from_utf8_lossy(&response));
    let header_end = response.windows(4).position(|window| window == b"\r\n\r\n");
    Ok((response.split_off(header_end.context("the header has no end")? + 4), duration))
}

async fn time_get(
    gateway: SocketAddr,
    commitment: &[u8],
    headers: &str,
    expected: &[u8],
) -> Result<Duration> {
    let target = format!("GET /get/0x{}", hex::encode(commitment));
    let (input, duration) = time_request(gateway, &target, headers, &[]).await?;
    ensure!(input == expected, "{target} has returned other bytes");
    Ok(duration)
}

async fn time_nitro(gateway: SocketAddr, method: &str, params: Value) -> Result<Duration> {
    let request =
        json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).to_string();
    let (reply, duration) = time_request(gateway, "POST /nitro", "", request.as_bytes()).await?;
    let reply: Value = serde_json::from_slice(&reply)?;
    ensure!(reply["error"].is_null(), "{reply}");
    Ok(duration)
}

/// Returns the times of the calls that `main` names.
async fn time_calls(gateway: SocketAddr, input_len: usize) -> Result<[Duration; 6]> {
    let input = generate_input(input_len);
    let (commitment, put_time) = time_request(gateway, "POST /put", "", &input).await?;
    let digits = hex::encode(&commitment);
    let store_params = json!([format!("0x{}", hex::encode(generate_input(input_len))), "0x0"]);
    let recovery_params = json!(["0x0", "0x", format!("0x{}{digits}", "00".repeat(40))]);
    Ok([
        put_time,
        time_get(gateway, &commitment, "", &input).await?,
        time_get(gateway, &commitment, "Range: bytes=-100\r\n", &input[input_len - 100..]).await?,
        time_request(gateway, &format!("GET /proof/0x{digits}"), "", &[]).await?.1,
        time_nitro(gateway, "daprovider_store", store_params).await?,
        time_nitro(gateway, "daprovider_recoverPayload", recovery_params).await?,
    ])
}

fn print_times(label: &str, mut times: Vec<Duration>) {
    times.sort();
    let [min, median, max] = [0, times.len() / 2, times.len() - 1].map(|index| times[index]);
    println!("{label:40}  median {median:.1?} ({min:.1?} to {max:.1?})");
}

async fn run_load(&Args { gateway, rate, input_len }: &Args) -> Result<()> {
    let start_time = Instant::now();
    let spawn_put = |index| {
        let due_time = start_time + Duration::from_secs(1) * index / rate;
        tokio::spawn(async move {
            sleep_until(due_time).await;
            let input = generate_input(input_len);
            let (commitment, _) = time_request(gateway, "POST /put", "", &input).await?;
            let sample =
                (index as usize).is_multiple_of(SAMPLE_INTERVAL).then_some((commitment, input));
            anyhow::Ok((due_time.elapsed(), sample))
        })
    };
    let results = try_join_all((0..rate * LOAD_DURATION.as_secs() as u32).map(spawn_put)).await?;
    let (times, samples): (Vec<_>, Vec<_>) = results.into_iter().collect::<Result<_>>()?;
    print_times(&format!("{input_len:>8} bytes  {rate} puts per second"), times);
    for (commitment, input) in samples.into_iter().flatten() {
        time_get(gateway, &commitment, "", &input).await?;
    }
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args = Args::parse();
    run_load(&args).await?;
    for input_len in [100, 1_000_000, 12_000_000] {
        let mut runs = Vec::new();
        for _ in 0..RUN_COUNT {
            runs.push(time_calls(args.gateway, input_len).await?);
        }
        let names = ["put", "get", "get of 100 bytes", "proof", "store", "recoverPayload"];
        for (index, name) in names.into_iter().enumerate() {
            print_times(
                &format!("{input_len:>8} bytes  {name}"),
                runs.iter().map(|run| run[index]).collect(),
            );
        }
    }
    Ok(())
}
