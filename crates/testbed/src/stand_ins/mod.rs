//! The validators outside a sample (`--sample-groups`), as tasks of the runner.
//!
//! A stand-in has a validator's key, socket, link and QUIC endpoint, but no disk and no refiner, and
//! it connects to the real validators only. Its timing is copied from theirs, so a change to the
//! node changes the load that the node is measured under. `journal/sample.md` has the design.
//!
//! | Module | Duty |
//! |---|---|
//! | `plan` | Divides the packages between real groups and stand-ins, and draws their sources |
//! | `data` | Makes shards that verify without refining or encoding every package |
//! | `ledger` | Holds the guarantees and shards of all stand-ins |
//! | `timing` | Measures the real validators, and replays the measurements |
//! | `guarantor` | Requests the imports and pushes the shards of the other cores |
//! | `server` | Answers pushes, reads and sync requests |
//! | `tickets` | Submits, forwards and acknowledges tickets |

mod data;
mod guarantor;
mod ledger;
mod plan;
mod push;
mod server;
mod tickets;
mod timing;

use std::{collections::BTreeMap, sync::Arc};

use coreguard_network::{Endpoint, EndpointConfig, Role, bind_socket};
use coreguard_protocol::{PeerDetails, SigningKey, ValIndex, VerifiedGuarantee};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::SetOnce, time::Instant};
use tokio_util::sync::CancellationToken;

pub(crate) use self::data::{SYNTHETIC_CODE_HASH, derive_synthetic_exports};
pub use self::plan::SamplePlan;
use self::{ledger::Ledger, plan::Origin, tickets::Duties, timing::Measurements};
use crate::{
    NotRunnable,
    cluster::Layout,
    faults::NodeId,
    link::{Impairment, Link},
    scenario::{FaultKind, Scenario},
    tickets::Submission,
    timebase::{get_time_until, get_timestamp},
    validator::get_impairment,
};

/// Every stand-in of a run.
pub struct StandIns {
    scenario: Scenario,
    layout: Arc<Layout>,
    plan: SamplePlan,
    members: BTreeMap<ValIndex, StandIn>,
    real_validators: BTreeMap<ValIndex, PeerDetails>,
    ledger: RwLock<Ledger>,
    measurements: Measurements,
    duties: Duties,
    counters: Mutex<BTreeMap<&'static str, u64>>,
    failure: SetOnce<String>,
    stopped: CancellationToken,
}

struct StandIn {
    index: ValIndex,
    key: SigningKey,
    endpoint: Endpoint,
}

impl StandIn {
    fn bind(
        scenario: &Scenario,
        layout: &Layout,
        node: NodeId,
        mtu: Option<u16>,
    ) -> anyhow::Result<Self> {
        let spec = &layout.nodes[node];
        let link = Link::new(bind_socket(spec.address)?, layout.get_link_profile(scenario, node))?;
        let to_instant = |slot| Instant::now() + get_time_until(layout.timebase.get_time(slot));
        for injection in layout.plan.get_injections(node) {
            let outage = (!injection.kind.is_reachable()).then_some(Impairment::Partition);
            if let Some(impairment) = outage.or(get_impairment(injection)) {
                let period = to_instant(injection.slots.start)..to_instant(injection.slots.end);
                link.add_impairment(period, impairment);
            }
        }
        let key = spec.seed.derive_signing_key();
        let mut config =
            EndpointConfig::new(key.to_secret_bytes(), layout.network().id(), Role::Validator);
        config.loopback_mtu = mtu.unwrap_or(config.loopback_mtu);
        if let Some(link_mbit) = scenario.cluster.link_mbit {
            config.link_mbit = link_mbit.ceil() as u32;
        }
        Ok(Self { index: spec.index, key, endpoint: Endpoint::new(config, link)? })
    }
}

impl StandIns {
    /// Starts a stand-in for each node of `layout` that is not local. They run until `stopped`.
    pub(crate) fn start(
        scenario: &Scenario,
        layout: Arc<Layout>,
        plan: SamplePlan,
        tickets: &BTreeMap<NodeId, Vec<Submission>>,
        mtu: Option<u16>,
        stopped: CancellationToken,
    ) -> anyhow::Result<Arc<Self>> {
        let real_nodes = layout.nodes.iter().filter(|spec| spec.is_local);
        let real_validators: BTreeMap<_, _> =
            real_nodes.map(|spec| (spec.index, spec.to_peer())).collect();
        let mut members = BTreeMap::new();
        for node in (0..layout.nodes.len()).filter(|&node| layout.is_stand_in(node)) {
            let member = StandIn::bind(scenario, &layout, node, mtu)?;
            member.endpoint.set_validators(real_validators.values().cloned().collect());
            members.insert(member.index, member);
        }
        let this = Arc::new(Self {
            scenario: scenario.clone(),
            layout,
            plan,
            members,
            real_validators,
            ledger: RwLock::default(),
            measurements: Measurements::default(),
            duties: Duties::default(),
            counters: Mutex::default(),
            failure: SetOnce::new(),
            stopped,
        });
        for &index in this.members.keys() {
            this.spawn(this.clone().serve_streams(index));
            this.spawn(this.clone().serve_calls(index));
        }
        this.spawn_packages()?;
        this.spawn_submissions(tickets)?;
        Ok(this)
    }

    /// Returns whether a real builder offers the package `package_id`.
    pub(crate) fn is_sampled(&self, package_id: u32) -> bool {
        matches!(self.plan.get_package(package_id).origin, Origin::Builder)
    }

    /// Iterates over the rollups that the package `package_id` imports from, each with the
    /// source's guarantee if stand-ins have signed it.
    pub(crate) fn list_sources(
        &self,
        package_id: u32,
    ) -> impl Iterator<Item = (usize, Option<VerifiedGuarantee>)> {
        self.plan.get_package(package_id).source_ids.iter().map(|&id| {
            let guarantee = self.ledger.read().get_guarantee(id).filter(|_| !self.is_sampled(id));
            (self.plan.get_package(id).planned.rollup, guarantee)
        })
    }

    /// Returns the counters for the report.
    pub(crate) fn list_counters(&self) -> Vec<(String, u64)> {
        let counters = self.counters.lock();
        counters.iter().map(|(name, &value)| (format!("stand_ins.{name}"), value)).collect()
    }

    /// Returns once the stand-ins no longer load the real validators as a full network would.
    pub(crate) async fn wait_for_failure(&self) -> NotRunnable {
        NotRunnable(self.failure.wait().await.clone())
    }

    fn report_failure(&self, message: String) {
        // The first failure ends the run.
        let _ = self.failure.set(message);
    }

    fn add_to_counter(&self, name: &'static str, amount: u64) {
        *self.counters.lock().entry(name).or_default() += amount;
    }

    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stopped.clone().run_until_cancelled_owned(task));
    }

    /// Iterates over the faults of validator `index` that are in effect now, or that start within
    /// `lookahead_slots`.
    fn list_faults(
        &self,
        index: ValIndex,
        lookahead_slots: f64,
    ) -> impl Iterator<Item = FaultKind> {
        let now = self.layout.timebase.get_run_slot(get_timestamp());
        (self.layout.plan.get_injections(index.into()))
            .filter(move |fault| {
                (fault.slots.start - lookahead_slots..fault.slots.end).contains(&now)
            })
            .map(|fault| fault.kind)
    }

    fn is_reachable(&self, index: ValIndex) -> bool {
        self.list_faults(index, 0.0).all(FaultKind::is_reachable)
    }
}
