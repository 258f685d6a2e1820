//! Draws faults, injects them and heals them.
//!
//! Any number of hosts may crash or be cut off. Only a fixed third may lose data or send false
//! messages, which is P2's bound.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_network::{MessageContext, Stream, simulation::Link};
use coreguard_protocol::{Slot, messages::kind};
use coreguard_store::{Fault as DiskFault, FaultKind, MemoryFileSystem};
use futures::future::join_all;
use rand::{
    Rng, SeedableRng,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::{
    Counters, checks, collusion::Collusion, false_messages, ledger_lies, retirement,
    workload::Workload,
};
use crate::{Behavior, Cluster, FaultyPeer, HostIndex, Route, Violation, delay_current_job};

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
    StalledKinds,
    SlowRefine,
    ClockJump,
    WipedDisk,
    OldDisk,
    DamagedShard,
    UnreadableBlock,
    CorruptReplies,
    FalseMessages,
    ReplayedRequests,
    Forgeries,
}

/// Each drawn fault's name, and whether it destroys or falsifies data.
const FAULTS: [(Fault, &str, bool); 20] = [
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
    (Fault::StalledKinds, "hosts that stall some stream kinds", false),
    (Fault::SlowRefine, "slow refines", false),
    (Fault::ClockJump, "clock jumps", false),
    (Fault::WipedDisk, "wiped disks", true),
    (Fault::OldDisk, "old disks", true),
    (Fault::DamagedShard, "damaged shards", true),
    (Fault::UnreadableBlock, "unreadable blocks", true),
    (Fault::CorruptReplies, "corrupt responders", true),
    (Fault::FalseMessages, "senders of false messages", true),
    (Fault::ReplayedRequests, "senders of replayed and stalled requests", true),
];

const STALLED_STREAMS_PER_HOST: usize = 40;
/// Covers a sweep of each validator, and the repair of its shard.
const REVEAL_SLOTS: Slot = 60;

pub struct FaultInjector {
    pub counters: Counters,
    pub collusion: Collusion,
    /// The hosts that have not stopped for good.
    hosts: Vec<HostIndex>,
    /// The endpoints that run in place of a node, each with its stalled streams.
    faulty_peers: BTreeMap<HostIndex, (FaultyPeer, Vec<Stream>)>,
    /// At most one per host.
    active: BTreeMap<HostIndex, Fault>,
    /// The hosts that may destroy or falsify data, each with an earlier state of its disk.
    unreliable: BTreeMap<HostIndex, MemoryFileSystem>,
    /// Those of them that have lost data.
    damaged: Vec<HostIndex>,
    /// The stream kinds of `Fault::StalledKinds`.
    stalled_kinds: Vec<u8>,
}

impl FaultInjector {
    pub fn new(cluster: &mut Cluster) -> Self {
        let validator_count = cluster.parameters().validator_count;
        let validators = (0..validator_count)
            .choose_multiple(&mut cluster.rng, usize::from(validator_count / 3));
        let is_unreliable =
            |&host: &HostIndex| validators.contains(&cluster.get_host(host).validator);
        cluster.observer.ledger.lock().faulty_indices = Some(validators.iter().copied().collect());
        let hosts = cluster.list_running_hosts();
        let unreliable = (hosts.iter().copied().filter(is_unreliable))
            .map(|host| (host, cluster.get_host(host).disk.snapshot()));
        Self {
            counters: Counters::new(),
            collusion: Collusion::new(cluster.list_hosts().filter(is_unreliable).collect()),
            faulty_peers: BTreeMap::new(),
            active: BTreeMap::new(),
            unreliable: unreliable.collect(),
            damaged: Vec::new(),
            stalled_kinds: draw_stream_kinds(&mut cluster.rng),
            hosts,
        }
    }

    /// Returns the hosts that never lose data or send false messages.
    pub fn list_reliable_hosts(&self) -> Vec<HostIndex> {
        self.hosts.iter().copied().filter(|host| !self.unreliable.contains_key(host)).collect()
    }

    pub fn list_unreliable_hosts(&self) -> Vec<HostIndex> {
        self.unreliable.keys().copied().collect()
    }

    /// Makes the unreliable hosts lie in the ledger, beside their other faults.
    pub fn start_ledger_lies(&mut self, cluster: &mut Cluster) {
        *self.counters.entry("liars in the ledger").or_default() += self.unreliable.len() as u64;
        for &host in self.unreliable.keys() {
            let (observer, rng) =
                (cluster.observer.clone(), ChaCha8Rng::from_rng(&mut cluster.rng));
            let rewrite = ledger_lies::build_rewrite(observer, &cluster.get_host(host).seed, rng);
            cluster.observer.ledger_liars.lock().insert(host, rewrite);
        }
    }

    /// Cuts the power of all hosts, which must have no fault, and starts them again.
    pub async fn restart_all(&mut self, cluster: &mut Cluster) {
        *self.counters.entry("power losses of all hosts").or_default() += 1;
        self.hosts.iter().for_each(|&host| cluster.cut_power(host));
        for &host in &self.hosts {
            start_node(cluster, host).await;
        }
    }

    /// Restarts the unreliable `host` on an empty disk.
    pub async fn wipe_disk(&mut self, cluster: &mut Cluster, host: HostIndex) {
        self.start_fault(cluster, host, Fault::WipedDisk).await;
    }

    /// Checks a validator's claim to be complete, and stops the replaced ones that may stop.
    pub async fn check_claims(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        let validator = cluster.rng.random_range(0..cluster.parameters().validator_count);
        let host = cluster.get_holder(validator, cluster.get_slot());
        if !self.unreliable.contains_key(&host) && !self.active.contains_key(&host) {
            *self.counters.entry("claims of a complete history checked").or_default() += 1;
            checks::check_completeness_claim(cluster, workload, host);
        }
        let unreliable_hosts = self.list_unreliable_hosts();
        for host in retirement::list_released_hosts(cluster, workload, &unreliable_hosts).await {
            if !self.active.contains_key(&host) {
                tracing::info!(host, "stopping a former holder");
                cluster.kill([host]);
                self.hosts.retain(|&other| other != host);
                self.unreliable.remove(&host);
            }
        }
    }

    /// Once builders have their outcomes, lets the unreliable hosts and all retired keys list the
    /// withheld guarantees and some late ones, and serve their shards.
    pub async fn reveal_secrets(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        let retired =
            Vec::from_iter(cluster.list_hosts().filter(|host| !self.hosts.contains(host)));
        if retired.is_empty() && self.collusion.withheld.is_empty() {
            return;
        }
        workload.resume_all(cluster, false).await;
        let targets = workload.list_retained(cluster, REVEAL_SLOTS);
        let mut forgeries = self.collusion.draw_late_forgeries(cluster, &retired, &targets);
        forgeries.extend_from_slice(&self.collusion.withheld);
        forgeries.retain(|forgery| {
            !forgery.guarantee.is_expired(cluster.parameters(), cluster.get_slot())
        });
        if forgeries.is_empty() {
            return;
        }
        tracing::info!(?retired, count = forgeries.len(), "revealing");
        *self.counters.entry("retired keys that lie").or_default() += retired.len() as u64;
        let mut retired_peers = Vec::new();
        for host in [retired, self.list_unreliable_hosts()].concat() {
            let peer = FaultyPeer::start(cluster, host);
            peer.distribute(Route::Listing, &forgeries).await;
            match self.unreliable.contains_key(&host) {
                true => self.keep_faulty_peer(host, peer),
                false => retired_peers.push(peer),
            }
        }
        cluster.wait_slots(REVEAL_SLOTS).await;
        workload.resume_all(cluster, true).await;
        self.heal(cluster, 1.0).await;
    }

    fn keep_faulty_peer(&mut self, host: HostIndex, peer: FaultyPeer) {
        self.faulty_peers.insert(host, (peer, Vec::new()));
        self.active.insert(host, Fault::Forgeries);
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
        let max_count = usize::from(cluster.parameters().validator_count / 3);
        self.hosts.iter().filter(|host| !is_serving(host)).count() <= max_count
    }

    /// Injects up to three kinds of fault, each on one or several hosts, and often forgeries.
    pub async fn inject(&mut self, cluster: &mut Cluster, workload: &mut Workload) {
        for _ in 0..cluster.rng.random_range(1..=3) {
            // The latest package is in flight when the fault starts.
            sleep(Duration::from_millis(cluster.rng.random_range(0..200))).await;
            let &(fault, name, is_destructive) =
                FAULTS.choose(&mut cluster.rng).expect("there are faults");
            let max_count =
                cluster.hosts.len() / if cluster.rng.random_ratio(1, 8) { 1 } else { 3 };
            let count = cluster.rng.random_range(1..=max_count);
            let candidates = self.hosts.iter().copied().filter(|host| {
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
            self.record_outage(cluster);
            workload.resubmit_recent(cluster);
        }
        workload.resubmit_any(cluster);
        let candidates = self.unreliable.keys().filter(|host| !self.active.contains_key(host));
        let Some(&host) = candidates.choose(&mut cluster.rng) else { return };
        match cluster.rng.random_range(0..9) {
            0..3 => self.distribute_forgeries(cluster, workload, host).await,
            3..5 => self.withhold_guarantee(cluster, workload, host).await,
            5 => self.certify_false_mapping(cluster, host).await,
            _ => {}
        }
        self.record_outage(cluster);
    }

    fn record_outage(&self, cluster: &Cluster) {
        use Fault::*;
        cluster.record_outage(|host| {
            matches!(
                self.active.get(&host),
                None | Some(FullDisk | SyncError | SlowRefine | CorruptReplies)
            )
        });
    }

    /// Has `host` push the shards of a valid package to too few validators, or only to those that
    /// will be replaced.
    async fn withhold_guarantee(
        &mut self,
        cluster: &mut Cluster,
        workload: &mut Workload,
        host: HostIndex,
    ) {
        let Some((package, forgery)) = self.collusion.draw_withheld(cluster) else { return };
        workload.add_interrupted(cluster, package);
        let count = cluster.rng.random_range(1..=cluster.parameters().recovery_threshold());
        let mut recipients =
            self.list_reliable_hosts().into_iter().choose_multiple(&mut cluster.rng, count);
        let has_successor = |&host: &HostIndex| {
            let later_hosts = &cluster.hosts[usize::from(host) + 1..];
            later_hosts.iter().any(|later| later.validator == cluster.get_host(host).validator)
        };
        let predecessors =
            Vec::from_iter(self.list_reliable_hosts().into_iter().filter(has_successor));
        if !predecessors.is_empty() && cluster.rng.random() {
            recipients = predecessors;
        }
        tracing::info!(host, ?recipients, report = ?forgery.guarantee.report_hash(), "withholding");
        *self.counters.entry("withheld guarantees").or_default() += 1;
        let peer = FaultyPeer::start(cluster, host);
        join_all(recipients.into_iter().map(|recipient| peer.push_shard(recipient, &forgery)))
            .await;
        self.keep_faulty_peer(host, peer);
    }

    async fn certify_false_mapping(&mut self, cluster: &mut Cluster, host: HostIndex) {
        let Some((forgery, submission)) = self.collusion.draw_false_mapping(cluster) else {
            return;
        };
        *self.counters.entry("false mappings").or_default() += 1;
        let peer = FaultyPeer::start(cluster, host);
        peer.distribute(Route::Push, &[forgery]).await;
        self.keep_faulty_peer(host, peer);
        tokio::spawn(submission);
    }

    /// Replaces the node of `host` with a peer that distributes forgeries.
    async fn distribute_forgeries(
        &mut self,
        cluster: &mut Cluster,
        workload: &mut Workload,
        host: HostIndex,
    ) {
        let Some(target) = workload.choose_target(cluster) else { return };
        let forgeries = self.collusion.draw_forgeries(cluster, &target);
        let route = *Route::ALL.choose(&mut cluster.rng).expect("there are routes");
        tracing::info!(host, ?route, count = forgeries.len(), "distributing forgeries");
        *self.counters.entry("forged guarantees").or_default() += forgeries.len() as u64;
        let peer = FaultyPeer::start(cluster, host);
        peer.distribute(route, &forgeries).await;
        self.keep_faulty_peer(host, peer);
    }

    /// Ends each fault with `probability`.
    pub async fn heal(&mut self, cluster: &mut Cluster, probability: f64) {
        self.record_outage(cluster);
        for (host, fault) in self.active.clone() {
            if !cluster.rng.random_bool(probability) {
                continue;
            }
            tracing::info!(?fault, host, "healing");
            self.active.remove(&host);
            self.faulty_peers.remove(&host);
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
        self.record_outage(cluster);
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
            Fault::StalledKinds => {
                let kinds = self.stalled_kinds.clone();
                behavior.lock().rewrite = Some(Box::new(move |context, message| {
                    (!kinds.contains(&context.kind)).then_some(message)
                }));
            }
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
            Fault::UnreadableBlock => {
                self.damaged.push(host);
                let path = cluster.make_block_unreadable(host);
                // Until a start replaces that file, any further read error counts as a dead device.
                if path.ends_with("identity") || cluster.rng.random() {
                    start_node(cluster, host).await;
                }
                return;
            }
            Fault::CorruptReplies => {
                let offset = rng.random::<u32>() as usize;
                behavior.lock().rewrite = Some(Box::new(move |context, message| {
                    Some(if is_data_reply(context) {
                        false_messages::flip_bit(message, offset)
                    } else {
                        message
                    })
                }));
            }
            Fault::FalseMessages => {
                let rng = ChaCha8Rng::from_rng(rng);
                behavior.lock().rewrite =
                    Some(false_messages::build_rewrite(cluster.observer.clone(), rng));
            }
            Fault::ReplayedRequests => {
                let peer = FaultyPeer::start(cluster, host);
                let streams = replay_requests(cluster, &peer).await;
                self.faulty_peers.insert(host, (peer, streams));
            }
            Fault::Forgeries => unreachable!("`distribute_forgeries` starts it"),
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

/// Returns the stream kinds that carry shards to assurers, or a random third of all kinds.
fn draw_stream_kinds(rng: &mut impl Rng) -> Vec<u8> {
    use kind::*;
    match rng.random() {
        true => vec![GET_SHARD, PUSH_SHARD, PUSH_SHARD_EARLY, RELAY_SHARDS, PUSH_SHARDS],
        false => (0..=u8::MAX).filter(|_| rng.random_ratio(1, 3)).collect(),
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

/// Sends each running host a request of every kind, and then many of one kind that never end.
/// Returns the streams of those.
async fn replay_requests(cluster: &mut Cluster, peer: &FaultyPeer) -> Vec<Stream> {
    let (mut complete, mut stalled) = (Vec::new(), Vec::new());
    for host in cluster.list_running_hosts() {
        let requests = cluster.observer.samples.lock().choose_requests(&mut cluster.rng);
        let (&kind, messages) =
            requests.iter().choose(&mut cluster.rng).expect("nodes have synced");
        let open = |_| peer.open_stream(host, kind, messages[..1].to_vec());
        stalled.extend((0..STALLED_STREAMS_PER_HOST).map(open));
        complete.extend(
            requests.into_iter().map(|(kind, messages)| peer.send_request(host, kind, messages)),
        );
    }
    join_all(complete).await;
    join_all(stalled).await.into_iter().flatten().collect()
}

fn is_data_reply(context: &MessageContext) -> bool {
    use kind::*;
    let is_data = matches!(
        context.kind,
        GET_SHARD..=GET_JUSTIFIED_SEGMENT_SHARDS
            | GET_BUNDLE
            | GET_SEGMENTS | COPY_IMPORTS | COPY_SHARDS | REPAIR_SHARDS
            | RELAY_SHARDS | PUSH_SHARDS | PUSH_SHARD_EARLY | SUBMIT_AND_WATCH | SUBMIT_DIRECT
            | PUSH_SHARD..=GET_HELD_SEGMENT_SHARDS
    );
    is_data && !context.is_initiator
}
