//! Who runs where: the part of a run that every host derives identically.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs},
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use coreguard_protocol::{
    ChainView, CoreIndex, Group, Network, PeerDetails, Schedule, Seed, Slot, ValIndex,
    development::get_seed,
};
use rand::seq::SliceRandom;

use super::{sample::choose_sampled_validators, schedule};
use crate::{
    NotRunnable,
    faults::{FaultPlan, NodeId},
    link::{self, LinkProfile},
    scenario::{Rollup, Scenario},
    timebase::{Timebase, Timestamp, get_timestamp},
    validator::Sabotage,
};

/// The number of reader sockets that one host may bind.
pub const MAX_READERS: usize = 64;
const DEFAULT_BASE_PORT: u16 = 10_000;

/// Where and how validators run. Each host gets the same values, apart from `host_index`.
#[derive(Clone, Debug, clap::Args)]
pub struct Deployment {
    /// The name or address of every host [default: this host alone, on loopback]
    #[arg(long, value_delimiter = ',', requires_all = ["host_index", "start_time"])]
    pub hosts: Vec<String>,
    /// This host's position in --hosts, from 0
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    pub host_index: usize,
    /// When slot 0 starts, in seconds since the Unix epoch [default: once the mesh can be up]
    #[arg(long, value_parser = |text: &str| text.parse().map(Duration::from_secs))]
    pub start_time: Option<Duration>,
    /// The first of the consecutive UDP ports of validators, builders and readers
    #[arg(long, default_value_t = DEFAULT_BASE_PORT)]
    pub base_port: u16,
    /// The UDP payload size of validators [default: discovered, up to 16000]
    #[arg(long)]
    pub mtu: Option<u16>,
    /// Makes fetches ask no more assurers than they need, as an experimental control
    // It saves requests, but one silent assurer then stalls a fetch (`journal/hedged-fetch.md`).
    #[arg(long)]
    pub no_hedging: bool,
    /// Moves every capped validator to the next CPU ten times per second
    // Use it if one CPU takes the host's network interrupts, which would leave one validator less
    // than `cpu_cores`. It is off because it costs cache refills (`journal/target-tail.md`).
    #[arg(long)]
    pub rotate_cpus: bool,
    /// Runs only N guarantor groups as processes, and replaces the other validators with stand-ins
    #[arg(long, value_name = "N", conflicts_with = "hosts", help_heading = "Experiments")]
    pub sample_groups: Option<NonZero<usize>>,
    /// A deliberate defect, for tests of the checker.
    #[arg(skip)]
    pub sabotage: Option<Sabotage>,
    /// The program with the `validator` subcommand, if it is not the running one.
    #[arg(skip)]
    pub executable: Option<PathBuf>,
}

impl Default for Deployment {
    fn default() -> Self {
        Self {
            hosts: Vec::new(),
            host_index: 0,
            start_time: None,
            base_port: DEFAULT_BASE_PORT,
            mtu: None,
            no_hedging: false,
            rotate_cpus: false,
            sample_groups: None,
            sabotage: None,
            executable: None,
        }
    }
}

/// One validator key and its process.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// The validator index that it holds.
    pub index: ValIndex,
    /// Its secret.
    pub seed: Seed,
    /// Where it listens.
    pub address: SocketAddr,
    /// Whether it runs as a process of this host.
    pub is_local: bool,
}

impl NodeSpec {
    /// Returns what is needed to connect to this node.
    pub fn to_peer(&self) -> PeerDetails {
        coreguard_protocol::Validator::new(&self.seed, self.address).to_peer()
    }
}

/// The network, the fault plan and the position of every participant.
#[derive(Debug)]
pub struct Layout {
    /// The network and every schedule record of the run.
    pub schedule: Arc<Schedule>,
    /// When the run starts.
    pub timebase: Timebase,
    /// The faults, with those that await a signature at their earliest start.
    pub plan: FaultPlan,
    /// Every rollup, class by class.
    pub rollups: Vec<Rollup>,
    /// Every node, by [`NodeId`].
    pub nodes: Vec<NodeSpec>,
    /// This host's position among the hosts.
    pub host_index: usize,
    /// The number of hosts.
    pub host_count: usize,
    /// Whether stand-ins replace the nodes that are not local.
    is_sample: bool,
    directory: PathBuf,
    addresses: AddressPlan,
    /// The region of each port from the base port on: nodes, then builders, then readers.
    regions: Vec<u8>,
}

/// Endpoint `i` has port `base_port + i`, so that a port alone identifies its region.
#[derive(Debug)]
struct AddressPlan {
    hosts: Vec<IpAddr>,
    base_port: u16,
    /// Whether endpoints are spread over the last byte of the only host's address. The validators of a
    /// sample stand for machines of their own, and would use relays if they shared an address.
    is_spread: bool,
}

impl AddressPlan {
    fn resolve(deployment: &Deployment) -> Result<Self, NotRunnable> {
        let mut hosts: Vec<_> = deployment.hosts.iter().map(resolve).collect::<Result<_, _>>()?;
        if hosts.is_empty() {
            // An address of its own keeps a run's ports apart from other runs on this machine.
            let [second, third, fourth] = std::array::from_fn(|_| rand::random_range(1..255));
            hosts.push(Ipv4Addr::new(127, second, third, fourth).into());
        }
        if deployment.host_index >= hosts.len() {
            let (index, count) = (deployment.host_index, hosts.len());
            return Err(NotRunnable(format!("host index {index} is not below {count} hosts")));
        }
        let is_spread = deployment.sample_groups.is_some();
        Ok(Self { hosts, base_port: deployment.base_port, is_spread })
    }

    fn get_address(&self, host_index: usize, endpoint: usize) -> SocketAddr {
        let port = self.base_port.wrapping_add(endpoint as u16);
        match self.hosts[host_index % self.hosts.len()] {
            IpAddr::V4(host) if self.is_spread => {
                let [first, second, third, _] = host.octets();
                ([first, second, third, 1 + (endpoint % 254) as u8], port).into()
            }
            host => SocketAddr::new(host, port),
        }
    }

    /// Hosts that share an address need distinct reader ports.
    fn count_earlier_aliases(&self, host_index: usize) -> usize {
        self.hosts[..host_index].iter().filter(|&&host| host == self.hosts[host_index]).count()
    }
}

fn resolve(host: &String) -> Result<IpAddr, NotRunnable> {
    let addresses = (host.as_str(), 0).to_socket_addrs();
    // The minimum prefers IPv4, and does not depend on the resolver's order.
    let address = addresses.ok().and_then(|addresses| addresses.map(|address| address.ip()).min());
    address.ok_or_else(|| NotRunnable(format!("host `{host}` does not resolve to an address")))
}

impl Layout {
    /// Derives the layout of a run whose slot 0 starts at `start_time`.
    pub fn new(
        scenario: &Scenario,
        deployment: &Deployment,
        directory: &Path,
        start_time: Timestamp,
    ) -> Result<Self, NotRunnable> {
        let addresses = AddressPlan::resolve(deployment)?;
        let (host_index, host_count) = (deployment.host_index, addresses.hosts.len());
        let describe_node = |(node, index): (NodeId, ValIndex)| NodeSpec {
            index,
            seed: get_seed(node as u32),
            address: addresses.get_address(index.into(), node),
            is_local: usize::from(index) % host_count == host_index,
        };
        let cluster = &scenario.cluster;
        // A node signs nothing anchored at its start slot, so the run begins with epoch 1.
        let timebase =
            Timebase { start_time, first_slot: cluster.epoch_slots, slot_ms: cluster.slot_ms };
        let rollups = scenario.list_rollups();
        let mut nodes: Vec<_> = (0..).zip(0..cluster.validators).map(describe_node).collect();
        let base_schedule =
            schedule::build_base_schedule(scenario, timebase, &nodes, &rollups, host_count)?;
        if let Some(group_count) = deployment.sample_groups {
            let sampled = choose_sampled_validators(
                scenario,
                &base_schedule,
                timebase.first_slot,
                &rollups,
                group_count.get(),
            )?;
            nodes.iter_mut().for_each(|node| node.is_local = sampled.contains(&node.index));
        }
        let plan = FaultPlan::draw(scenario, &base_schedule, timebase.first_slot)?;
        let successor_indices = plan.list_replacements().map(|injection| injection.index);
        nodes.extend((nodes.len()..).zip(successor_indices).map(describe_node));
        let schedule =
            Arc::new(schedule::add_replacements(&base_schedule, timebase, &plan, &nodes)?);

        let alias_counts = (0..host_count).map(|host| addresses.count_earlier_aliases(host));
        let reader_count = MAX_READERS * (1 + alias_counts.max().unwrap_or(0));
        let validator_regions = draw_regions(scenario, "validators", cluster.validators.into());
        let regions: Vec<u8> = (nodes.iter())
            .map(|node| validator_regions[usize::from(node.index)])
            .chain(draw_regions(scenario, "builders", rollups.len()))
            .chain(draw_regions(scenario, "readers", reader_count))
            .collect();
        let (base_port, port_count) = (deployment.base_port, regions.len() + 1);
        if base_port == 0 || usize::from(base_port) + port_count > 1 << 16 {
            return Err(NotRunnable(format!("base port {base_port} lacks {port_count} ports")));
        }
        let directory = directory.to_owned();
        Ok(Self {
            schedule,
            timebase,
            plan,
            rollups,
            nodes,
            host_index,
            host_count,
            is_sample: deployment.sample_groups.is_some(),
            directory,
            addresses,
            regions,
        })
    }

    /// Derives the layout of a run whose start time is not chosen yet. Keys, groups and faults are
    /// final; addresses and the network ID are not.
    pub(crate) fn new_provisional(
        scenario: &Scenario,
        deployment: &Deployment,
    ) -> Result<Self, NotRunnable> {
        Self::new(scenario, deployment, Path::new(""), get_timestamp() / 1_000 * 1_000)
    }

    /// Returns the address after the readers' ports, at which hosts wait for each other's end.
    pub fn get_barrier_address(&self, host_index: usize) -> SocketAddr {
        self.addresses.get_address(host_index, self.regions.len())
    }

    /// Returns the network's specification.
    pub fn network(&self) -> &Network {
        self.schedule.network()
    }

    /// Iterates over the nodes of this host.
    pub fn list_local_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].is_local)
    }

    /// Returns whether a stand-in replaces `node`.
    pub fn is_stand_in(&self, node: NodeId) -> bool {
        self.is_sample && !self.nodes[node].is_local
    }

    /// Returns whether `node` runs on this host, as a process or as a stand-in.
    pub fn is_hosted(&self, node: NodeId) -> bool {
        self.is_sample || self.nodes[node].is_local
    }

    /// Returns the position of the index of `node` among the indices of this host's processes.
    pub(super) fn get_local_ordinal(&self, node: NodeId) -> usize {
        self.list_local_nodes().take_while(|&other| other < self.nodes[node].index.into()).count()
    }

    /// Returns the guarantors of `core` in the network's `slot`.
    pub fn get_guarantors(&self, core: CoreIndex, slot: Slot) -> Group {
        let epoch = self.schedule.get_epoch_at(slot);
        epoch
            .and_then(|epoch| epoch.get_guarantors(core, slot))
            .expect("the schedule covers the run")
    }

    /// Returns the scenario's `rtt_ms` between the validators `left` and `right`.
    pub(crate) fn get_round_trip_time(
        &self,
        scenario: &Scenario,
        left: ValIndex,
        right: ValIndex,
    ) -> Duration {
        let [row, column] =
            [left, right].map(|index| usize::from(self.regions[usize::from(index)]));
        let rtt_ms = scenario.cluster.rtt_ms.get(row).map_or(0.0, |row| row[column]);
        Duration::from_secs_f64(rtt_ms / 1e3)
    }

    /// Returns whether the builder of `rollup` runs on this host.
    pub fn is_local_rollup(&self, rollup: usize) -> bool {
        rollup % self.host_count == self.host_index
    }

    /// Returns the data directory of `node`.
    pub fn get_data_directory(&self, node: NodeId) -> PathBuf {
        self.get_node_directory(node).join("store")
    }

    /// Returns the file of `node`'s [`ValidatorRecord`](crate::history::ValidatorRecord)s.
    pub fn get_history_path(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("history/validator-{node}"))
    }

    /// Returns the file of `node`'s standard error.
    pub fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.directory.join(format!("logs/validator-{node}.log"))
    }

    /// Returns the path of `network.json`.
    pub fn get_network_path(&self) -> PathBuf {
        self.directory.join("network.json")
    }

    /// Returns the directory that never outlives the run.
    pub(super) fn get_scratch_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub(super) fn get_node_directory(&self, node: NodeId) -> PathBuf {
        self.get_scratch_directory().join(format!("validator-{node}"))
    }

    pub(super) fn get_builder_endpoint(&self, rollup: usize) -> usize {
        self.nodes.len() + rollup
    }

    pub(super) fn get_reader_endpoint(&self, reader: usize) -> usize {
        let first = MAX_READERS * self.addresses.count_earlier_aliases(self.host_index);
        self.nodes.len() + self.rollups.len() + first + reader
    }

    pub(super) fn get_local_address(&self, endpoint: usize) -> SocketAddr {
        self.addresses.get_address(self.host_index, endpoint)
    }

    /// Returns the link of `endpoint`. A node's endpoint is its [`NodeId`].
    pub(crate) fn get_link_profile(&self, scenario: &Scenario, endpoint: usize) -> LinkProfile {
        let (cluster, own_region) = (&scenario.cluster, usize::from(self.regions[endpoint]));
        let region_count = cluster.region_shares.len().max(1);
        let describe_path = |region: usize| {
            let rtt_ms = cluster.rtt_ms.get(own_region).map_or(0.0, |row| row[region]);
            let is_lossy = region != own_region || region_count == 1;
            let loss = if is_lossy { cluster.loss } else { 0.0 };
            link::Path { delay: Duration::from_secs_f64(rtt_ms / 2_000.0), loss }
        };
        let mut profile = LinkProfile {
            rate_mbit: cluster.link_mbit,
            jitter: Duration::from_secs_f64(cluster.jitter_ms / 1e3),
            shared_link: cluster.bottleneck.zip(self.nodes.get(endpoint)).map(|(spec, node)| {
                let name = format!("bottleneck-{}", node.index / spec.validators);
                link::SharedLink {
                    state_path: self.get_scratch_directory().join(name),
                    rate_mbit: spec.mbit,
                }
            }),
            seed: scenario.derive_seed(("loss", endpoint as u32)),
            ..LinkProfile::default()
        };
        if !cluster.rtt_ms.is_empty() || cluster.loss > 0.0 {
            profile.paths = (0..region_count).map(describe_path).collect();
            (profile.base_port, profile.regions) = (self.addresses.base_port, self.regions.clone());
        }
        profile
    }
}

/// Assigns `count` endpoints to regions in proportion to `region_shares`, in random order.
pub(crate) fn draw_regions(scenario: &Scenario, purpose: &str, count: usize) -> Vec<u8> {
    let shares = &scenario.cluster.region_shares;
    let total_share: f64 = shares.iter().sum();
    let (mut regions, mut cumulative_share) = (Vec::new(), 0.0);
    for (region, share) in (0..=u8::MAX).zip(shares) {
        cumulative_share += share;
        regions.resize((count as f64 * cumulative_share / total_share).round() as usize, region);
    }
    regions.resize(count, 0);
    regions.shuffle(&mut scenario.derive_rng(("regions", purpose)));
    regions
}
