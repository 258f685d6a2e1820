//! Draws faults, injects them and heals them.
//!
//! Any number of hosts may crash or be cut off. Only a fixed third may lose data or send corrupt
//! data, which is P2's bound.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::BytesMut;
use coreguard_network::{MessageContext, simulation::Link};
use coreguard_protocol::messages::kind;
use coreguard_store::{Fault as DiskFault, FaultKind, MemoryFileSystem};
use rand::{
    Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tokio::time::sleep;

use super::{Counters, workload::Workload};
use crate::{Behavior, Cluster, HostIndex, Violation, delay_current_job};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Restart,
    Kill,
    PowerLoss,
    FullDisk,
    SyncError,
    Partition,
    InboundCut,
    OutboundCut,
    BadLink,
    Mute,
    SlowRefine,
    ClockJump,
    WipedDisk,
    OldDisk,
    DamagedShard,
    CorruptReplies,
}

/// Each fault's name, and whether it destroys or falsifies data.
const FAULTS: [(Fault, &str, bool); 16] = [
    (Fault::Restart, "restarts", false),
    (Fault::Kill, "kills", false),
    (Fault::PowerLoss, "power losses", false),
    (Fault::FullDisk, "full disks", false),
    (Fault::SyncError, "failing fsyncs", false),
    (Fault::Partition, "partitions", false),
    (Fault::InboundCut, "inbound cuts", false),
    (Fault::OutboundCut, "outbound cuts", false),
    (Fault::BadLink, "slow and lossy links", false),
    (Fault::Mute, "mute hosts", false),
    (Fault::SlowRefine, "slow refines", false),
    (Fault::ClockJump, "clock jumps", false),
    (Fault::WipedDisk, "wiped disks", true),
    (Fault::OldDisk, "old disks", true),
    (Fault::DamagedShard, "damaged shards", true),
    (Fault::CorruptReplies, "corrupt responders", true),
];

pub struct FaultInjector {
    pub counters: Counters,
    /// At most one per host.
    active: BTreeMap<HostIndex, Fault>,
    /// The hosts that may destroy or falsify data, each with an earlier state of its disk.
    unreliable: BTreeMap<HostIndex, MemoryFileSystem>,
    /// Those of them that have lost data.
    damaged: Vec<HostIndex>,
}

impl FaultInjector {
    pub fn new(cluster: &mut Cluster) -> Self {
        let validator_count = cluster.parameters().validator_count;
        let validators = (0..validator_count)
            .choose_multiple(&mut cluster.rng, usize::from(validator_count / 3));
        let hosts = cluster
            .list_hosts()
            .filter(|&host| validators.contains(&cluster.get_host(host).validator));
        let unreliable = hosts.map(|host| (host, cluster.get_host(host).disk.snapshot()));
        Self {
            counters: Counters::new(),
            active: BTreeMap::new(),
            unreliable: unreliable.collect(),
            damaged: Vec::new(),
        }
    }

    /// Returns whether at most a third of the hosts fail to serve their shards.
    pub fn is_within_read_bound(&self, cluster: &Cluster) -> bool {
        use Fault::*;
        let is_serving = |host: &HostIndex| {
            let fault = self.active.get(host);
            matches!(fault, None | Some(FullDisk | SyncError | SlowRefine | ClockJump))
                && !self.damaged.contains(host)
                && cluster.get_host(*host).node.is_some()
        };
        cluster.list_hosts().filter(|host| !is_serving(host)).count() <= cluster.hosts.len() / 3
    }

    /// Injects up to three kinds of fault, each on one or several hosts.
    pub async fn inject(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        for _ in 0..cluster.rng.random_range(1..=3) {
            // The latest package is in flight when the fault starts.
            sleep(Duration::from_millis(cluster.rng.random_range(0..200))).await;
            let &(fault, name, is_destructive) =
                FAULTS.choose(&mut cluster.rng).expect("there are faults");
            let max_count =
                cluster.hosts.len() / if cluster.rng.random_ratio(1, 8) { 1 } else { 3 };
            let count = cluster.rng.random_range(1..=max_count);
            let candidates = cluster.list_hosts().filter(|host| {
                !self.active.contains_key(host)
                    && (!is_destructive || self.unreliable.contains_key(host))
            });
            let hosts = candidates.choose_multiple(&mut cluster.rng, count);
            tracing::info!(?fault, ?hosts, "injecting");
            *self.counters.entry(name).or_default() += hosts.len() as u64;
            for host in hosts {
                self.start_fault(cluster, host, fault).await;
            }
            self.update_cuts(cluster);
            workload.resubmit_recent(cluster);
        }
    }

    /// Ends each fault with `probability`.
    pub async fn heal(&mut self, cluster: &mut Cluster, probability: f64) {
        for (host, fault) in self.active.clone() {
            if !cluster.rng.random_bool(probability) {
                continue;
            }
            tracing::info!(?fault, host, "healing");
            self.active.remove(&host);
            if fault == Fault::PowerLoss || fault == Fault::SyncError && cluster.rng.random() {
                cluster.cut_power(host);
            }
            let machine = cluster.get_host(host);
            machine.disk.set_fault(None);
            machine.set_clock_offset(0);
            *machine.behavior.lock() = Behavior::default();
            cluster.network.set_link(host, cluster.link);
            if machine.node.is_none() {
                start_node(cluster, host).await;
            }
        }
        self.update_cuts(cluster);
        for (&host, old_disk) in &mut self.unreliable {
            if cluster.rng.random_ratio(1, 3) {
                *old_disk = cluster.get_host(host).disk.snapshot();
            }
        }
    }

    async fn start_fault(&mut self, cluster: &mut Cluster, host: HostIndex, fault: Fault) {
        let (disk, behavior) =
            (cluster.get_host(host).disk.clone(), cluster.get_host(host).behavior.clone());
        let (slot_duration, rng) = (cluster.parameters().slot_duration(), &mut cluster.rng);
        let after_operations = rng.random_range(0..6);
        let fail_disk = |kind| disk.set_fault(Some(DiskFault { kind, after_operations }));
        match fault {
            Fault::Restart => return start_node(cluster, host).await,
            Fault::Kill => cluster.kill([host]),
            // Writes stop in the middle of an operation. Healing cuts the power and restarts.
            Fault::PowerLoss => fail_disk(FaultKind::Halt),
            Fault::FullDisk => fail_disk(FaultKind::NoSpace),
            Fault::SyncError => fail_disk(FaultKind::SyncError),
            Fault::Partition | Fault::InboundCut | Fault::OutboundCut => {}
            Fault::BadLink => {
                let delay = Duration::from_millis(rng.random_range(0..1_500));
                let (mbit, loss) = (rng.random_range(2..50), rng.random_range(0.0..0.3));
                cluster.network.set_link(host, Link { mbit, delay, loss, ..cluster.link });
            }
            Fault::Mute => behavior.lock().rewrite = Some(Box::new(|_, _| None)),
            Fault::SlowRefine => {
                let delay = slot_duration.mul_f64(rng.random_range(0.1..4.0));
                behavior.lock().on_refine = Some(Arc::new(move || delay_current_job(delay)));
            }
            Fault::ClockJump => {
                let max_ms = 10_i64.pow(rng.random_range(3..=9));
                let (offset_ms, is_restarted) = (rng.random_range(-max_ms..max_ms), rng.random());
                cluster.get_host(host).set_clock_offset(offset_ms);
                if is_restarted {
                    start_node(cluster, host).await;
                }
            }
            Fault::WipedDisk | Fault::OldDisk => {
                match fault {
                    Fault::WipedDisk => cluster.wipe_disk(host),
                    _ => cluster.replace_disk(host, self.unreliable[&host].snapshot()),
                }
                self.damaged.push(host);
                return start_node(cluster, host).await;
            }
            Fault::DamagedShard => {
                let assured = cluster.observer.list_assured(host);
                for package in assured.into_iter().choose_multiple(&mut cluster.rng, 3) {
                    cluster.damage_shard(host, &package);
                }
                return self.damaged.push(host);
            }
            Fault::CorruptReplies => {
                let position = rng.random::<u32>() as usize;
                behavior.lock().rewrite = Some(Box::new(move |context, message| {
                    let mut message = BytesMut::from(message);
                    if is_data_reply(context) && !message.is_empty() {
                        let index = position % message.len();
                        message[index] ^= 1;
                    }
                    Some(message.freeze())
                }));
            }
        }
        self.active.insert(host, fault);
    }

    /// Partitioned hosts reach only each other. Readers that start later are not cut off.
    fn update_cuts(&self, cluster: &Cluster) {
        let hosts = cluster.list_hosts().chain(cluster.list_clients());
        let pairs = hosts.clone().flat_map(|from| hosts.clone().map(move |to| (from, to)));
        let has_fault = |host, fault| self.active.get(&host) == Some(&fault);
        cluster.network.set_cuts(pairs.filter(|&(from, to)| {
            has_fault(from, Fault::Partition) != has_fault(to, Fault::Partition)
                || has_fault(from, Fault::OutboundCut)
                || has_fault(to, Fault::InboundCut)
        }));
    }
}

async fn start_node(cluster: &mut Cluster, host: HostIndex) {
    let alters_repeated_refines = cluster.rng.random();
    cluster.get_host(host).behavior.lock().alters_repeated_refines = alters_repeated_refines;
    if let Err(error) = cluster.start_node(host).await {
        let cause = format!("host {host} does not start: {error}");
        cluster.observer.report(Violation::NoProgress(cause));
    }
}

fn is_data_reply(context: &MessageContext) -> bool {
    use kind::*;
    let is_data = matches!(
        context.kind,
        GET_SHARD..=GET_JUSTIFIED_SEGMENT_SHARDS
            | GET_BUNDLE
            | GET_SEGMENTS
            | RELAY_SHARDS | PUSH_SHARDS | SUBMIT_AND_WATCH
            | PUSH_SHARD..=GET_HELD_SEGMENT_SHARDS
    );
    is_data && !context.is_initiator
}
