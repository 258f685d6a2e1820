//! Finds a core whose group can sign: at the start, before each rotation, and after a stall.

use std::collections::BTreeSet;

use coreguard_protocol::{ChainView, CoreIndex, Public, Slot};
use coreguard_runtime::Clock;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, SubmitOptions,
    submit::{
        fallback::CoreSelector, guarantors::PROBE_INTERVAL, monitor::GroupState, observer::Observer,
    },
};

/// The cores of one chain, of which there is at least one.
#[derive(Clone)]
pub(super) struct Cores {
    client: Client,
    builder: Public,
    /// The home core is first.
    cores: Vec<CoreIndex>,
    start_time: Instant,
}

/// What a block needs of its core.
#[derive(Default)]
pub(super) struct Demand {
    /// The bytes that it counts against a quota.
    pub quota_len: usize,
    /// The cores that have refused it for a reason of their own, such as a revocation.
    pub refusing_cores: BTreeSet<CoreIndex>,
}

impl Demand {
    /// `max_len` is what [`Client::find_max_quota_len`] gives for `core`.
    fn is_met_by(&self, (core, max_len): (CoreIndex, Option<usize>)) -> bool {
        max_len >= Some(self.quota_len) && !self.refusing_cores.contains(&core)
    }
}

/// The state of the groups at the start of a rotation.
pub(super) struct Rotation {
    /// The cores whose groups can sign, with the home core first.
    pub signing_cores: Vec<CoreIndex>,
    pub blocked_cores: Vec<CoreIndex>,
}

impl Cores {
    pub fn new(
        client: &Client,
        builder: Public,
        home_core: CoreIndex,
        fallback_cores: &[CoreIndex],
    ) -> Result<Self, Error> {
        let cores = [&[home_core], fallback_cores].concat();
        cores.iter().try_for_each(|&core| client.check_core(core))?;
        client.monitor_cores(&cores);
        Ok(Self { client: client.clone(), builder, cores, start_time: Instant::now() })
    }

    /// Returns the cores that would admit each of `demands` now. It ignores a demand that no core meets
    /// together with the earlier ones.
    pub fn select_admitting<'a>(&self, demands: impl IntoIterator<Item = &'a Demand>) -> Self {
        let mut limits = self.list_limits();
        let mut apply_demand = |demand: &Demand| {
            if limits.iter().any(|&limit| demand.is_met_by(limit)) {
                limits.retain(|&limit| demand.is_met_by(limit));
            }
        };
        apply_demand(&Demand::default());
        demands.into_iter().for_each(apply_demand);
        let (client, cores) = (self.client.clone(), limits.iter().map(|&(core, _)| core).collect());
        Self { client, cores, ..*self }
    }

    /// Returns whether some core would admit `demand` now.
    pub fn may_admit(&self, demand: &Demand) -> bool {
        self.list_limits().into_iter().any(|limit| demand.is_met_by(limit))
    }

    fn list_limits(&self) -> Vec<(CoreIndex, Option<usize>)> {
        let (client, slot) = (&self.client, self.client.get_arrival_slot());
        let get_limit = |&core| (core, client.find_max_quota_len(core, self.builder, slot));
        self.cores.iter().map(get_limit).collect()
    }

    pub fn contains(&self, core: CoreIndex) -> bool {
        self.cores.contains(&core)
    }

    /// Returns `core` if it is one of these, or else another, whose group can sign if any can.
    pub fn select_core(&self, core: CoreIndex) -> CoreIndex {
        if self.contains(core) {
            return core;
        }
        self.find_other_core(core, &BTreeSet::new()).unwrap_or(self.cores[0])
    }

    /// It also follows the network's time, if that is ahead of the local clock.
    pub async fn select_first_core(&self) -> CoreIndex {
        let (client, home_core) = (&self.client, self.cores[0]);
        let (_, can_sign) = tokio::join!(biased; client.measure_clock_offset(home_core), client.probe_group(home_core));
        if can_sign {
            return home_core;
        }
        self.clone().select_replacement(home_core, Vec::new()).await.unwrap_or(home_core)
    }

    /// Returns the best core other than `blocked_core` and `excluded_cores`, if any can sign.
    pub async fn select_replacement(
        self,
        blocked_core: CoreIndex,
        excluded_cores: Vec<CoreIndex>,
    ) -> Option<CoreIndex> {
        let (Self { client, builder, mut cores, start_time }, options) =
            (self, SubmitOptions::default());
        let (client, observer, home_core) = (&client, &Observer::new(&options), cores[0]);
        cores.retain(|core| !excluded_cores.contains(core));
        // The chain's `start_time` is long past, so the selector defers to no other builder.
        let selector = CoreSelector { client, observer, builder, home_core, start_time };
        selector.select_replacement(blocked_core, &cores).await
    }

    /// Waits until the monitor finds the group of `core` blocked, and returns a core that can sign.
    pub async fn wait_for_replacement(&self, core: CoreIndex) -> CoreIndex {
        let Self { client, cores, .. } = self;
        loop {
            let next_probe = client.watch_next_probe();
            if let Some(other) = client.find_replacement(core, cores, client.get_arrival_slot()) {
                return other;
            }
            next_probe.await;
        }
    }

    /// Returns a core other than `core` and `excluded_cores` whose group answered its last probe. One
    /// with all three members is preferred.
    pub fn find_other_core(
        &self,
        core: CoreIndex,
        excluded_cores: &BTreeSet<CoreIndex>,
    ) -> Option<CoreIndex> {
        let slot = self.client.get_arrival_slot();
        (self.cores.iter().copied())
            .filter(|other| {
                *other != core && !excluded_cores.contains(other) && self.can_sign(*other, slot)
            })
            .min_by_key(|&other| self.is_pair(other))
    }

    /// Returns whether a member of the group of `core` is unreachable.
    pub fn is_pair(&self, core: CoreIndex) -> bool {
        let (client, slot) = (&self.client, self.client.get_arrival_slot());
        let Some(epoch) = client.schedule.get_epoch_at(slot) else { return false };
        epoch.get_guarantors(core, slot).into_iter().flatten().any(|index| {
            client.endpoint.get_peer_state(&epoch.get_validator(index).to_peer().id).is_unreachable
        })
    }

    fn can_sign(&self, core: CoreIndex, slot: Slot) -> bool {
        matches!(self.client.get_group_state(core, slot), Some(GroupState::Signing { .. }))
    }

    /// Keeps the cores monitored, and returns once a new package would reach the next rotation's groups.
    pub async fn wait_for_rotation(self) -> Rotation {
        let Self { client, cores, .. } = &self;
        let slot = client.parameters().get_rotation(client.get_arrival_slot()).end;
        while client.get_arrival_slot() < slot {
            client.monitor_cores(cores);
            let time = client.parameters().get_slot_start(slot).saturating_sub(client.clock.now());
            // The clock may be set meanwhile. Without the next record, the delay does not count.
            let early_time =
                time.checked_sub(client.get_arrival_delay()).filter(|time| !time.is_zero());
            sleep(early_time.unwrap_or(time).min(PROBE_INTERVAL)).await;
        }
        Rotation {
            signing_cores: cores
                .iter()
                .copied()
                .filter(|&core| self.can_sign(core, slot))
                .collect(),
            blocked_cores: cores
                .iter()
                .copied()
                .filter(|&core| client.is_group_blocked(core, slot))
                .collect(),
        }
    }
}
