//! Measures the link emulation on real loopback sockets, and fails if a rate or a round-trip time
//! is more than 10% from its setting.
//!
//! `cargo run --release -p coreguard-testbed --example link_accuracy`

use std::{
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::ensure;
use coreguard_network::{
    bind_socket,
    quinn::{
        AsyncUdpSocket,
        udp::{RecvMeta, Transmit},
    },
};
use coreguard_testbed::link::{Link, LinkProfile, Path};
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, interval, sleep, timeout};

const TOLERANCE: f64 = 0.1;
const DATAGRAM_LEN: usize = 1_452;
const BATCH_LEN: usize = 10 * DATAGRAM_LEN;
/// The offered rate over the cap.
const OVERLOAD: f64 = 1.2;
const WARM_UP: Duration = Duration::from_millis(500);
const MEASUREMENT: Duration = Duration::from_secs(3);
const PING_COUNT: u32 = 20;

type Socket = Arc<dyn AsyncUdpSocket>;

async fn bind_link(mut profile: LinkProfile) -> io::Result<Socket> {
    let socket = bind_socket(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)))?;
    let mut poller = socket.clone().create_io_poller();
    poll_fn(|context| poller.as_mut().poll_writable(context)).await?;
    profile.regions = vec![0; 1 << 16];
    Ok(if profile.is_transparent() { socket } else { Link::new(socket, profile)? })
}

fn send(sender: &Socket, destination: SocketAddr, contents: &[u8]) -> io::Result<()> {
    let segment_size = Some(DATAGRAM_LEN);
    sender.try_send(&Transmit { destination, ecn: None, contents, segment_size, src_ip: None })
}

/// Returns the length of the next batch.
async fn receive(receiver: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
    let mut metas = [RecvMeta::default()];
    while metas[0].len == 0 {
        poll_fn(|context| receiver.poll_recv(context, &mut [IoSliceMut::new(buffer)], &mut metas))
            .await?;
    }
    Ok(metas[0].len)
}

/// Offers `offered_mbit`. Returns the Mbit/s of UDP payload that arrive, and the share of one CPU
/// that both ends take.
async fn measure_rate(profiles: [LinkProfile; 2], offered_mbit: f64) -> anyhow::Result<(f64, f64)> {
    let [sender, receiver] = profiles;
    let (sender, receiver) = (bind_link(sender).await?, bind_link(receiver).await?);
    let destination = receiver.local_addr()?;
    let offer = async {
        let mut ticks = interval(Duration::from_secs_f64(BATCH_LEN as f64 / 125e3 / offered_mbit));
        while send(&sender, destination, &[0; BATCH_LEN]).is_ok() {
            ticks.tick().await;
        }
    };
    let count_bytes = async |duration| {
        let (mut buffer, mut byte_count) = (vec![0; 1 << 16], 0);
        let drain = async {
            while let Ok(len) = receive(&receiver, &mut buffer).await {
                byte_count += len;
            }
        };
        let _ = timeout(duration, drain).await;
        byte_count as f64
    };
    let measure = async {
        count_bytes(WARM_UP).await;
        let start = clock_gettime(ClockId::ProcessCPUTime);
        let rate_mbit = count_bytes(MEASUREMENT).await / 125e3 / MEASUREMENT.as_secs_f64();
        let cpu_time = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime) - start)?;
        Ok((rate_mbit, cpu_time.div_duration_f64(MEASUREMENT)))
    };
    tokio::select! {
        () = offer => anyhow::bail!("the socket refused a batch"),
        result = measure => result,
    }
}

/// Returns the mean round-trip time in milliseconds.
async fn measure_round_trip(rtt_ms: f64) -> anyhow::Result<f64> {
    let paths = vec![Path { delay: Duration::from_secs_f64(rtt_ms / 2e3), loss: 0.0 }];
    let profile = LinkProfile { rate_mbit: Some(500.0), paths, ..LinkProfile::default() };
    let (first, second) = (bind_link(profile.clone()).await?, bind_link(profile).await?);
    let mut total = Duration::ZERO;
    for ping_index in 0..PING_COUNT {
        // Pings start at every phase of the timer's millisecond tick.
        sleep(Duration::from_millis(1)).await;
        std::thread::sleep(Duration::from_millis(1) * ping_index / PING_COUNT);
        let start = Instant::now();
        for (sender, receiver) in [(&first, &second), (&second, &first)] {
            send(sender, receiver.local_addr()?, &[0; 100])?;
            receive(receiver, &mut [0; DATAGRAM_LEN]).await?;
        }
        total += start.elapsed();
    }
    Ok((total / PING_COUNT).as_secs_f64() * 1e3)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut worst_error = 0.0_f64;
    let mut compare = |name: &str, setting: f64, measured: f64| {
        let error = measured / setting - 1.0;
        worst_error = worst_error.max(error.abs());
        format!("{name:<16} set {setting:>5}  measured {measured:>7.2}  {:+5.1}%", error * 100.0)
    };
    for rate_mbit in [10.0, 100.0, 500.0] {
        for (name, capped_end) in [("uplink Mbit/s", 0), ("downlink Mbit/s", 1)] {
            let mut profiles = <[LinkProfile; 2]>::default();
            profiles[capped_end].rate_mbit = Some(rate_mbit);
            let (measured, cpu_share) = measure_rate(profiles, rate_mbit * OVERLOAD).await?;
            println!("{}  CPU {:.1}%", compare(name, rate_mbit, measured), cpu_share * 100.0);
        }
    }
    let (measured, cpu_share) = measure_rate(Default::default(), 500.0).await?;
    println!("{}  CPU {:.1}%", compare("no link, Mbit/s", 500.0, measured), cpu_share * 100.0);
    for rtt_ms in [15.0, 30.0, 85.0, 180.0] {
        println!("{}", compare("round trip, ms", rtt_ms, measure_round_trip(rtt_ms).await?));
    }
    ensure!(worst_error <= TOLERANCE, "the worst error is {:.1}%", worst_error * 100.0);
    Ok(())
}
