//! Finds a core whose group can sign: at the start, before each rotation, and after a stall.

use std::time::Duration;

use coreguard_protocol::{CoreIndex, Public};
use coreguard_runtime::Clock;
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, SubmitOptions,
    submit::{fallback::CoreSelector, observer::Observer},
};

/// The next groups are probed this long before the rotation. That covers a handshake and the probe's
/// timeout, and leaves little time for a failure that the probe misses.
const ROTATION_LEAD_TIME: Duration = Duration::from_millis(1_500);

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
    /// The home core if its group can sign, or else a random other one whose group can.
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

    /// Connects to the current groups of all cores.
    pub async fn prepare_groups(self) {
        let slot = self.client.get_current_slot();
        join_all(self.cores.iter().map(|&core| self.client.prepare_group(core, slot))).await;
    }

    /// Probes the groups of the next rotation, and returns when it starts.
    pub async fn wait_for_rotation(mut self) -> Rotation {
        let (client, parameters) = (&self.client, self.client.parameters());
        let slot = parameters.get_rotation(client.get_current_slot()).end;
        let probe_time = parameters.get_slot_start(slot).saturating_sub(ROTATION_LEAD_TIME);
        tokio::select! {
            biased;
            // The clock may be set meanwhile.
            () = client.wait_for_slot(slot) => {}
            () = sleep(probe_time.saturating_sub(client.clock.now())) => {}
        }
        client.shuffle(&mut self.cores[1..]);
        let probe = async |&core| (core, client.prepare_group(core, slot).await);
        let groups = join_all(self.cores.iter().map(probe)).await;
        client.wait_for_slot(slot).await;
        let list_cores = |can_sign| {
            groups.iter().filter(move |group| group.1 == can_sign).map(|&(core, _)| core)
        };
        Rotation { core: list_cores(true).next(), blocked_cores: list_cores(false).collect() }
    }
}
