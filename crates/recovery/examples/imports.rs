//! Import times at 1,023 validators on simulated 500 Mbit/s links, in virtual time: QUIC,
//! bandwidth, queues and delay are modelled, and CPU time is not.
//!
//! `cargo run --release -p coreguard-recovery --example imports -- --help`
//!
//! Each faulty fetch is the first after its fault, by a reader whose only history is one healthy
//! fetch. A failed fetch counts as its timeout of 6 s.

#[allow(dead_code, unused_imports, reason = "shared with the tests")]
#[path = "../tests/it/cluster/mod.rs"]
mod cluster;

use std::{sync::Arc, time::Duration};

use clap::Parser;
use cluster::{Behavior, Cluster, FROM_ANY, FROM_SHARDS, Link, SLOT, TestPackage, measure};
use coreguard_network::Endpoint;
use coreguard_recovery::{FetchOptions, RecoveryConfig, SegmentSelection};
use rand::seq::index::sample;
use tokio::time::sleep;

const TRIAL_COUNT: u64 = 10;
const MIN_EXPORT_COUNT: usize = 200;
const SOURCE_CORE_COUNT: u16 = 40;

#[derive(Parser)]
struct Options {
    /// The number of packages imported from.
    #[arg(long, default_value_t = 10)]
    packages: u16,
    /// The segments imported from each of them.
    #[arg(long, default_value_t = 10)]
    imports: usize,
    /// The validators' round-trip times cycle through these.
    #[arg(long, value_delimiter = ',', default_value = "30")]
    rtt_ms: Vec<u64>,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    /// 341 validators never answer.
    Mute,
    /// 100 validators alter half of their shards, and 100 answer 3 s late.
    Liars,
    /// The guarantors of the first source package are down.
    DeadSigners,
    /// They have 10 Mbit/s links.
    SlowSigners,
}

struct Bench {
    cluster: Cluster,
    endpoint: Endpoint,
    packages: Vec<Arc<TestPackage>>,
    imports_per_package: usize,
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let Options { packages: package_count, imports: imports_per_package, rtt_ms } =
        Options::parse();
    let mut cluster = Cluster::start(1_023, &rtt_ms);
    let export_count = imports_per_package.max(MIN_EXPORT_COUNT);
    let publish = |index| cluster.publish(index % SOURCE_CORE_COUNT, 4_000, export_count);
    let packages = (0..package_count).map(publish).collect();
    let endpoint = cluster.connect_reader().await;
    let mut bench = Bench { cluster, endpoint, packages, imports_per_package };
    println!(
        "| Imports | Packages | Source | Fault | Median ms | Max ms | Requests | Received MB |"
    );
    for fault in [Fault::None, Fault::Mute, Fault::Liars] {
        bench.run_trials(FROM_SHARDS, fault).await;
    }
    for fault in [Fault::None, Fault::SlowSigners, Fault::DeadSigners] {
        bench.run_trials(FROM_ANY, fault).await;
    }
}

impl Bench {
    async fn run_trials(&mut self, options: FetchOptions, fault: Fault) {
        let (mut times, mut request_count, mut byte_count) = (Vec::new(), 0, 0);
        for seed in 0..TRIAL_COUNT {
            let config = RecoveryConfig { seed, ..Default::default() };
            let reader = self.cluster.create_recovery(self.endpoint.clone(), None, config);
            let selections = self.select_imports();
            reader.fetch_segments(&selections, options).await.expect("there is no fault yet");
            sleep(SLOT).await;

            self.inject_fault(fault);
            let earlier_request_count = reader.get_stats().request_count;
            let earlier_byte_count = self.endpoint.get_stats().received_bytes;
            let (result, time) = measure(reader.fetch_segments(&selections, options)).await;
            times.push(if result.is_ok() { time } else { options.timeout });
            for ((package, selection), segments) in
                self.packages.iter().zip(&selections).zip(result.unwrap_or_default())
            {
                package.assert_segments(&selection.indices, &segments);
            }
            self.clear_faults().await;
            request_count += reader.get_stats().request_count - earlier_request_count;
            byte_count += self.endpoint.get_stats().received_bytes - earlier_byte_count;
        }
        times.sort();
        println!(
            "| {} | {} | {:?} | {fault:?} | {} | {} | {} | {:.2} |",
            self.packages.len() * self.imports_per_package,
            self.packages.len(),
            options.source,
            times[times.len() / 2].as_millis(),
            times[times.len() - 1].as_millis(),
            request_count / TRIAL_COUNT,
            (byte_count / TRIAL_COUNT) as f64 / 1e6,
        );
    }

    fn select_imports(&mut self) -> Vec<SegmentSelection> {
        let select = |package: &Arc<TestPackage>| {
            let indices =
                sample(&mut self.cluster.rng, package.exports.count(), self.imports_per_package);
            package.select(indices.into_iter().map(|index| index as u16))
        };
        self.packages.iter().map(select).collect()
    }

    fn inject_fault(&mut self, fault: Fault) {
        let (validators, signers) =
            (self.cluster.shuffle_validators(), self.packages[0].guarantors);
        let cluster = &self.cluster;
        match fault {
            Fault::None => {}
            Fault::Mute => cluster.set_behavior(&validators[..341], Behavior::Mute),
            Fault::Liars => {
                cluster.set_behavior(&validators[..100], Behavior::AlterShards(0.5));
                cluster
                    .set_behavior(&validators[100..200], Behavior::Delayed(Duration::from_secs(3)));
            }
            Fault::DeadSigners => cluster.disconnect(&signers),
            Fault::SlowSigners => cluster.change_links(&signers, |link| Link { mbit: 10, ..link }),
        }
    }

    /// Also waits for the transport to forget the slow links.
    async fn clear_faults(&mut self) {
        let validators = self.cluster.shuffle_validators();
        self.cluster.set_behavior(&validators, Behavior::Honest);
        self.cluster.change_links(&validators, |link| link);
        sleep(4 * SLOT).await;
    }
}
