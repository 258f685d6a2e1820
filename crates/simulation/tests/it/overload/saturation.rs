//! An overload of all validators' CPUs ends with its cause.

use coreguard_client::{PackageBuilder, ReportCheck};
use coreguard_node::ShardRelay;
use coreguard_protocol::Slot;
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::sleep_until;

use super::*;

const VALIDATOR_COUNT: u16 = 72;
const SHORT_SLOT: Duration = Duration::from_secs(1);
/// The steady load takes about two thirds of it.
const CPU_COUNT: f64 = 2.7;
const STEADY_RATE: u32 = 21;

/// One builder for each core, whose small packages import from those of one to four slots ago.
struct Workload {
    clients: Vec<Client>,
    /// The anchor slot and the segments root of each package with a receipt.
    exporters: Arc<Mutex<Vec<(Slot, SegmentTreeRoot)>>>,
    offered_count: usize,
}

impl Workload {
    /// Offers `rate` packages in each of `slot_count` slots.
    async fn offer(&mut self, cluster: &mut Cluster, rate: u32, slot_count: Slot) -> Offers {
        let (start, mut offers) = (Instant::now(), Vec::new());
        for index in 1..=rate * slot_count {
            offers.push(self.submit_next(cluster));
            sleep_until(start + SHORT_SLOT * index / rate).await;
        }
        offers
    }

    fn submit_next(&mut self, cluster: &mut Cluster) -> JoinHandle<Option<Duration>> {
        self.offered_count += 1;
        let (core, slot) = (self.offered_count % self.clients.len(), cluster.get_slot());
        // The shards of a few are too long for relays.
        let mut data = vec![0; (9_600.0 * cluster.rng.random_range(-1.8..1.8_f64).exp()) as usize];
        cluster.rng.fill(&mut data[..]);
        let mut work = PackageBuilder::compute(1).extrinsic(data.into()).export_count(1);
        let (age, exporters) = (cluster.rng.random_range(1..=4), self.exporters.clone());
        let exporter = (exporters.lock().iter().rev().copied())
            .filter(|(anchor_slot, _)| anchor_slot + age <= slot)
            .nth(self.offered_count % 8);
        if let Some((_, root)) = exporter {
            work = work.import(root, 0);
        }
        let (package, client) =
            (cluster.prepare(core as CoreIndex, work), self.clients[core].clone());
        let options = SubmitOptions {
            timeout: 5 * SHORT_SLOT,
            on_event: None,
            report_check: ReportCheck::Skip,
        };
        tokio::spawn(async move {
            let start = Instant::now();
            let receipt = client.submit(&package.signed, options).await.ok()?;
            exporters.lock().push((slot, receipt.guarantee().segments_root()));
            Some(start.elapsed())
        })
    }
}

/// Returns the fraction of `offers` that get a receipt within `max_latency`.
async fn measure_share(offers: Offers, max_latency: Duration) -> f64 {
    let (offered_count, latencies) = (offers.len(), collect_latencies(offers).await);
    latencies.iter().filter(|&&latency| latency <= max_latency).count() as f64
        / offered_count as f64
}

/// The phases are those of `scenarios/cadence-relays.toml`. The burst spans a rotation.
fn check_recovery(shard_relay: ShardRelay) {
    let mut config =
        ClusterConfig { packages_per_slot: 48, ..ClusterConfig::new(1, VALIDATOR_COUNT) };
    config.parameters.slot_ms = SHORT_SLOT.as_millis() as u32;
    (config.parameters.rotation_slots, config.parameters.epoch_slots) = (15, 600);
    (config.settings.shard_relay, config.link.delay) = (shard_relay, Duration::from_millis(35));
    let outcome = coreguard_simulation::simulate(config, async |cluster| {
        let clients = Vec::from_iter((0..VALIDATOR_COUNT / 3).map(|_| cluster.create_client()));
        join_all((0..).zip(&clients).map(|(core, client)| client.warm_up(core))).await;
        cluster.wait_slots(3).await;
        cluster.cpus.set_count(CPU_COUNT);
        let mut workload = Workload { clients, exporters: Arc::default(), offered_count: 0 };
        let before = workload.offer(cluster, STEADY_RATE, 5).await;
        workload.offer(cluster, STEADY_RATE, 2).await;
        let burst = workload.offer(cluster, 3 * STEADY_RATE, 15).await;
        workload.offer(cluster, STEADY_RATE, 7).await;
        let after = workload.offer(cluster, STEADY_RATE, 6).await;
        [
            measure_share(before, SHORT_SLOT).await,
            measure_share(burst, Duration::MAX).await,
            measure_share(after, SHORT_SLOT).await,
        ]
    });
    assert_eq!(outcome.violations, []);
    let [before, burst, after] = outcome.output;
    // A burst without a failure would not have saturated the CPUs.
    assert!(before >= 0.99 && (0.5..1.0).contains(&burst) && after >= 0.99, "{:?}", outcome.output);
}

#[test]
fn receipts_continue_while_relays_are_saturated_and_are_on_time_afterwards() {
    check_recovery(ShardRelay::Always);
}

#[test]
fn receipts_continue_while_assurers_are_saturated_and_are_on_time_afterwards() {
    check_recovery(ShardRelay::Never);
}
