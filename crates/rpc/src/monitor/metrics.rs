//! Prometheus metrics. Events update [`EventMetrics`]; the rest is read at each scrape.

use std::fmt;

use coreguard_node::{Milestone, Status, Timeline};
use coreguard_protocol::messages::{OwnTicket, RepairBacklog, TicketOutcome};
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};

use super::{
    history::iterate_stages,
    package::{Arrival, find_milestone},
};
use crate::backend::Backend;

/// In seconds. 6 is JAM's slot.
const BUCKETS: [f64; 14] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.0, 4.0, 6.0, 12.0];

type Label = [(&'static str, String); 1];

pub struct EventMetrics {
    pub lost_events: Counter,
    guarantees: Counter,
    late_guarantees: Counter,
    arrival_seconds: Histogram,
    packages: Counter,
    package_failures: Family<Label, Counter>,
    package_seconds: Histogram,
    stage_seconds: Family<Label, Histogram, fn() -> Histogram>,
    delivered_tickets: Counter,
    failed_tickets: Counter,
}

impl Default for EventMetrics {
    fn default() -> Self {
        Self {
            lost_events: Counter::default(),
            guarantees: Counter::default(),
            late_guarantees: Counter::default(),
            arrival_seconds: Histogram::new(BUCKETS),
            packages: Counter::default(),
            package_failures: Family::default(),
            package_seconds: Histogram::new(BUCKETS),
            stage_seconds: Family::new_with_constructor(|| Histogram::new(BUCKETS)),
            delivered_tickets: Counter::default(),
            failed_tickets: Counter::default(),
        }
    }
}

impl EventMetrics {
    pub fn record_arrival(&self, arrival: &Arrival) {
        self.guarantees.inc();
        self.late_guarantees.inc_by(arrival.is_late.into());
        self.arrival_seconds.observe(arrival.arrival_ms / 1_000.0);
    }

    pub fn record_timeline(&self, timeline: &Timeline) {
        self.packages.inc();
        if let Some(refusal) = timeline.refusal {
            self.package_failures.get_or_create(&build_label("reason", refusal.reason)).inc();
        }
        if let Some(elapsed) = find_milestone(timeline, Milestone::Assured) {
            self.package_seconds.observe(elapsed.as_secs_f64());
        }
        for (milestone, duration) in iterate_stages(timeline) {
            let label = build_label("milestone", milestone);
            self.stage_seconds.get_or_create(&label).observe(duration.as_secs_f64());
        }
    }

    pub fn record_ticket(&self, ticket: &OwnTicket) {
        let is_delivered = matches!(ticket.outcome, Some(TicketOutcome::Delivered { .. }));
        if is_delivered { &self.delivered_tickets } else { &self.failed_tickets }.inc();
    }

    pub fn record_dropped_tickets(&self, count: usize) {
        self.failed_tickets.inc_by(count as u64);
    }

    fn register(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("lost_events", "Events that these metrics missed", &self.lost_events),
            ("guarantees", "Recent guarantees stored", &self.guarantees),
            ("late_guarantees", "Guarantees stored after their anchor slot", &self.late_guarantees),
            ("packages", "Packages finished as a guarantor", &self.packages),
            (
                "delivered_tickets",
                "Own tickets that a quorum acknowledged",
                &self.delivered_tickets,
            ),
            (
                "failed_tickets",
                "Own tickets that were dropped or not delivered",
                &self.failed_tickets,
            ),
        ] {
            registry.register(name, help, counter.clone());
        }
        for (name, help, histogram) in [
            ("arrival_seconds", "Anchor slot's start to stored guarantee", &self.arrival_seconds),
            ("package_seconds", "Admission to a quorum of assurances", &self.package_seconds),
        ] {
            registry.register(name, help, histogram.clone());
        }
        let help = "Packages that got no quorum at this guarantor";
        registry.register("package_failures", help, self.package_failures.clone());
        let help = "Time from the previous milestone";
        registry.register("stage_seconds", help, self.stage_seconds.clone());
    }
}

fn register_core_queues(registry: &mut Registry, status: &Status) {
    let [running, waiting] = [(); 2].map(|()| Family::<Label, Gauge>::default());
    let [cancelled, overloaded, rate_limited] =
        [(); 3].map(|()| Family::<Label, Counter>::default());
    for (core, queue) in &status.core_queues {
        let label = build_label("core", core);
        running.get_or_create(&label).set(queue.running_count.into());
        waiting.get_or_create(&label).set(queue.waiting_count.into());
        cancelled.get_or_create(&label).inc_by(queue.cancelled_count);
        overloaded.get_or_create(&label).inc_by(queue.overloaded_count);
        rate_limited.get_or_create(&label).inc_by(queue.rate_limited_count);
    }
    registry.register("running_packages", "Packages that have a CPU", running);
    registry.register("waiting_packages", "Packages that wait for a CPU or for memory", waiting);
    registry.register("cancelled_packages", "Admitted packages that overload ended", cancelled);
    registry.register("overloaded_packages", "Packages refused as Overloaded", overloaded);
    registry.register("rate_limited_packages", "Packages refused as RateLimited", rate_limited);
}

fn build_label(name: &'static str, variant: impl fmt::Debug) -> Label {
    [(name, format!("{variant:?}"))]
}

impl Backend {
    /// Returns all metrics in the OpenMetrics text format.
    pub async fn encode_metrics(&self) -> Result<String, fmt::Error> {
        let (disk, lottery) = (self.measure_disk().await, self.get_lottery_status(None).await);
        let status = self.node.get_status();
        let mut gauges = self.list_gauges(&status);
        gauges.extend(self.list_repair_gauges(&status));
        if let Some(disk) = disk {
            gauges.extend([
                (
                    "disk_available_bytes",
                    "Free space of the data file system",
                    disk.available_bytes,
                ),
                ("disk_size_bytes", "Size of the data file system", disk.total_bytes),
            ]);
        }
        if let Ok(lottery) = lottery {
            gauges.push((
                "pooled_tickets",
                "Tickets for the next epoch",
                lottery.pool.len() as u64,
            ));
        }
        let mut registry = Registry::with_prefix("coreguard");
        for (name, help, value) in gauges {
            registry.register(
                name,
                help,
                ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)),
            );
        }
        for (name, help, value) in self.list_counters(&status) {
            registry.register(name, help, ConstCounter::new(value));
        }
        register_core_queues(&mut registry, &status);
        drop(self.monitor.update_history());
        self.monitor.metrics.register(&mut registry);
        let mut text = String::new();
        encode(&mut text, &registry).map(|()| text)
    }

    #[rustfmt::skip]
    fn list_gauges(&self, status: &Status) -> Vec<(&'static str, &'static str, u64)> {
        let (parameters, Status { custody, network, store, .. }) = (self.parameters(), status);
        let (connections, ledger) = (self.node.count_connections(), self.assess_ledger(status));
        let schedule_end = parameters.get_slot_start(parameters.get_epoch_start(status.sync.schedule_end_epoch));
        vec![
            ("ready", "1 if /ready succeeds", self.check_readiness(status).is_ok().into()),
            ("syncing", "1 while the validator signs nothing", status.is_syncing.into()),
            ("overloaded", "1 while the validator sheds load", status.is_overloaded.into()),
            ("queueing_delay_microseconds", "How much later than normal its timers fire", status.queueing_delay.as_micros() as u64),
            ("disk_failing", "1 while writes to the data directory fail", store.is_failing.into()),
            ("slot", "The current slot", status.slot.into()),
            ("schedule_remaining_seconds", "Time until the schedule ends", schedule_end.saturating_sub(self.node.get_clock().now()).as_secs()),
            ("ledger_height", "The height of this validator's head", ledger.height),
            ("ledger_age_seconds", "Time since that block", ledger.age_ms / 1_000),
            ("ledger_halted", "1 while no block has arrived for five intervals and 15 s", ledger.is_halted.into()),
            ("ledger_conflict_height", "Where a quorum has signed a conflicting block, or 0", status.ledger.conflict_height.unwrap_or(0)),
            ("ledger_round", "Failed rounds of the next block", status.ledger.round.into()),
            ("ledger_open_slots", "Anchor slots that are open on any core", status.slot.saturating_sub(ledger.first_open_slot).into()),
            ("ledger_retained_slot", "The first anchor slot that is retained", ledger.first_retained_slot.into()),
            ("ledger_pending_entries", "Reports that the ledger has listed and not decided", status.ledger.pending_count as u64),
            ("ledger_missing_events", "Events that remain to be fetched from peers", status.ledger.missing_event_count),
            ("validators", "Validators in the network", parameters.validator_count.into()),
            ("quorum_validators", "Assurances in a certificate", parameters.quorum() as u64),
            ("recovery_threshold", "Holders that a read needs", parameters.recovery_threshold() as u64),
            ("connected_validators", "Other current validators that are connected", connections.connected_count as u64),
            ("unreachable_validators", "Other current validators that do not answer", connections.unreachable_count as u64),
            ("client_connections", "Connections from builders and readers", network.non_validator_connections as u64),
            ("send_rate_bytes_per_second", "The current limit on sending", network.send_rate_mbit * 125_000),
            ("unsynced_slots", "Retained slots that remain to be backfilled", custody.unsynced_slot_count.into()),
            ("missing_shards", "Retained guarantees whose shard remains to be restored", custody.missing_shard_count),
            ("unrecoverable_shards", "Retained guarantees whose shard no peers can supply", custody.unrecoverable_shard_count),
            ("store_records", "Records on disk", store.record_count),
            ("store_damaged_records", "Damaged records not yet repaired", store.damaged_count),
            ("store_bytes", "Size of records and index", store.section_bytes + store.index_bytes),
        ]
    }

    /// Leaves out each value that is unknown.
    #[rustfmt::skip]
    fn list_repair_gauges(&self, status: &Status) -> Vec<(&'static str, &'static str, u64)> {
        let (own, repair) = (RepairBacklog::new([&status.repair]), self.monitor.history.lock().survey.repair);
        let network = repair.map(|repair| repair.backlog);
        let get_remaining_secs = |backlog: RepairBacklog| Some(backlog.remaining_time?.as_secs());
        let gauges = [
            ("missing_bytes", "The estimated length of missing_shards", Some(own.missing_bytes)),
            ("repair_remaining_seconds", "Time until missing_shards is 0, at the current rate", get_remaining_secs(own)),
            ("fewest_holders", "The fewest reachable holders of a package that the last survey found", repair.and_then(|repair| Some(repair.fewest_holders? as u64))),
            ("network_missing_shards", "The sum of missing_shards of the reachable validators", network.map(|backlog| backlog.missing_shard_count)),
            ("network_repair_remaining_seconds", "The largest repair_remaining_seconds of the reachable validators", network.and_then(get_remaining_secs)),
        ];
        gauges.into_iter().filter_map(|(name, help, value)| Some((name, help, value?))).collect()
    }

    #[rustfmt::skip]
    fn list_counters(&self, status: &Status) -> Vec<(&'static str, &'static str, u64)> {
        let (network, recovery) = (&status.network, self.node.get_recovery_stats());
        vec![
            ("sent_bytes", "UDP payload sent", network.sent_bytes),
            ("received_bytes", "UDP payload received", network.received_bytes),
            ("lost_bytes", "UDP payload sent and declared lost", network.lost_bytes),
            ("dials", "Handshakes started", network.dial_count),
            ("failed_writes", "Writes to the data directory that failed", status.store.failed_write_count),
            ("restored_bytes", "Shards and proofs stored by handover and repair", status.restored_bytes),
            ("cache_segments", "Segments taken from the local cache", recovery.cache_segment_count),
            ("signer_segments", "Segments received from their guarantors", recovery.signer_segment_count),
            ("shard_segments", "Segments decoded from shards", recovery.shard_segment_count),
            ("bad_replies", "Replies to fetches that failed verification", recovery.bad_reply_count),
        ]
    }
}
