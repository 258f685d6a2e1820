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

/// The cores that authorize one builder.
#[derive(Clone)]
pub(super) struct Cores {
    client: Client,
    builder: Public,
    /// The home core is first.
    cores: Vec<CoreIndex>,
    start_time: Instant,
}

/// The state of the groups at the start of a rotation.
pub(super) struct Rotation {
    /// The home core if its group can sign, or else the first other one whose group can.
    pub core: Option<CoreIndex>,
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
        let Self { client, builder, cores, .. } = self;
        loop {
            let next_probe = client.watch_next_probe();
            if let Some(other) =
                client.find_replacement(*builder, core, cores, client.get_arrival_slot())
            {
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
            && (core == self.cores[0] || self.client.may_authorize(core, self.builder, slot))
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
            core: cores.iter().copied().find(|&core| self.can_sign(core, slot)),
            blocked_cores: cores
                .iter()
                .copied()
                .filter(|&core| client.is_group_blocked(core, slot))
                .collect(),
        }
    }
}
