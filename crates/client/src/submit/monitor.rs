//! Probes the groups of the cores that a builder uses, in this rotation and shortly before the next.
//!
//! A submission thus finds its connections open, and knows without a request which cores can sign.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{ChainView, CoreIndex, Slot};
use coreguard_runtime::Clock;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    failover::SILENCE_TIMEOUT,
    guarantors::{PROBE_INTERVAL, find_clock_offset},
};
use crate::Client;

/// The next groups are probed from this long before their rotation. That covers a handshake, and the
/// time in which the transport finds a member unreachable.
const ROTATION_LEAD_TIME: Duration = Duration::from_secs(3);
/// A core is monitored for this many slots after its last use, and for at least `MIN_IDLE_TIMEOUT`.
const IDLE_SLOTS: u32 = 3;
const MIN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Each probe wakes three validators. Single packages that are further apart than this are therefore
/// expected at the same interval again, and their core is probed only around that time.
const MIN_PAUSED_INTERVAL: Duration = Duration::from_secs(2);
/// A prompt probe takes at most this much longer than the round trip to the most distant member.
const MAX_PROMPT_DELAY: Duration = Duration::from_millis(200);
/// A group that fails every probe for this long, while another answers, is down however slow that is.
const MAX_INCONCLUSIVE_TIME: Duration = Duration::from_secs(3);
/// Added to half a round trip, for the signing of a package and the copies that precede it.
const ARRIVAL_MARGIN: Duration = Duration::from_millis(40);
/// Well below `MAX_CLOCK_SKEW`, for which the next group holds a package that is early.
const MAX_ARRIVAL_DELAY: Duration = Duration::from_millis(200);

/// The monitored cores of one client. Dropping it ends their tasks.
#[derive(Default)]
pub(crate) struct GroupMonitor {
    cores: watch::Sender<BTreeMap<CoreIndex, Core>>,
    tasks: Mutex<BTreeMap<CoreIndex, AbortOnDropHandle<()>>>,
}

struct Core {
    last_use: Instant,
    /// Absent if the core is probed all the time.
    expected_use: Option<Instant>,
    /// To the most distant of its current guarantors.
    round_trip_time: Duration,
    /// By the end of their rotation.
    groups: BTreeMap<Slot, GroupState>,
}

impl Core {
    fn is_paused(&self, now: Instant) -> bool {
        let is_near = |time| (time - 2 * PROBE_INTERVAL..time + PROBE_INTERVAL).contains(&now);
        self.expected_use.is_some_and(|time| !is_near(time))
    }
}

/// What the probes of one group have shown.
#[derive(Clone, Copy)]
pub(super) enum GroupState {
    /// Two members answered a probe that started at `probe_time`, and sign the current slot. Every
    /// probe from `first_prompt_time` on was answered within [`MAX_PROMPT_DELAY`].
    Signing { probe_time: Instant, first_prompt_time: Option<Instant>, is_clock_agreed: bool },
    /// Every probe from `first_probe_time` on has failed. Unless `is_conclusive`, the builder's own
    /// link or CPU may be the cause.
    Blocked { first_probe_time: Instant, is_conclusive: bool },
}

impl GroupMonitor {
    pub(crate) fn stop(&self) {
        self.tasks.lock().clear();
    }
}

impl Client {
    /// Monitors `cores`, which must exist, until they have not been passed here for a few slots.
    pub(super) fn monitor_cores(&self, cores: &[CoreIndex]) {
        self.record_use(cores, false);
    }

    /// As [`Self::monitor_cores`], for one package. Without a fallback core, the probes may pause.
    pub(super) fn monitor_package_cores(&self, cores: &[CoreIndex]) {
        self.record_use(cores, cores.len() == 1);
    }

    fn record_use(&self, cores: &[CoreIndex], may_pause: bool) {
        let (GroupMonitor { cores: states, tasks }, now) = (&*self.group_monitor, Instant::now());
        states.send_if_modified(|monitored| {
            for &core in cores {
                let start_task = || {
                    // The task must not keep itself alive.
                    let monitor = GroupMonitor { cores: states.clone(), tasks: Mutex::default() };
                    let client = self.with_group_monitor(Arc::new(monitor));
                    let task = tokio::spawn(async move { client.run_monitor(core).await });
                    tasks.lock().insert(core, AbortOnDropHandle::new(task));
                    Core {
                        last_use: now,
                        expected_use: None,
                        round_trip_time: Duration::ZERO,
                        groups: BTreeMap::new(),
                    }
                };
                let state = monitored.entry(core).or_insert_with(start_task);
                let interval = now - std::mem::replace(&mut state.last_use, now);
                state.expected_use =
                    (may_pause && interval > MIN_PAUSED_INTERVAL).then(|| now + interval);
            }
            false
        });
    }

    pub(super) fn get_group_state(&self, core: CoreIndex, slot: Slot) -> Option<GroupState> {
        let rotation_end = self.parameters().get_rotation(slot).end;
        self.group_monitor.cores.borrow().get(&core)?.groups.get(&rotation_end).copied()
    }

    pub(super) fn is_group_blocked(&self, core: CoreIndex, slot: Slot) -> bool {
        matches!(self.get_group_state(core, slot), Some(GroupState::Blocked { .. }))
    }

    /// Returns whether the latest probe shows that the group of `core` would sign a package sent now.
    pub(super) fn is_group_ready(&self, core: CoreIndex) -> bool {
        let state = self.get_group_state(core, self.get_arrival_slot());
        matches!(state, Some(GroupState::Signing { is_clock_agreed: true, .. }))
    }

    /// If the group of `core` is blocked in `slot`, returns the first of `cores` that has answered
    /// since. The same failure may have hit those that have not.
    pub(super) fn find_replacement(
        &self,
        core: CoreIndex,
        cores: &[CoreIndex],
        slot: Slot,
    ) -> Option<CoreIndex> {
        let GroupState::Blocked { first_probe_time, is_conclusive: true } =
            self.get_group_state(core, slot)?
        else {
            return None;
        };
        cores.iter().copied().find(|&other| {
            let state = self.get_group_state(other, slot);
            matches!(state, Some(GroupState::Signing { probe_time, .. }) if probe_time >= first_probe_time)
        })
    }

    /// Returns whether a probe that started at `probe_time` and has just failed shows a fault of its
    /// group. A builder that is stalled itself would only add uploads by moving to another core.
    pub(super) fn is_failure_conclusive(&self, probe_time: Instant) -> bool {
        probe_time.elapsed() < SILENCE_TIMEOUT || self.has_prompt_probes_around(probe_time)
    }

    /// Returns whether some group has answered each probe promptly, from before `time` until after it.
    pub(super) fn has_prompt_probes_around(&self, time: Instant) -> bool {
        let cores = self.group_monitor.cores.borrow();
        cores.values().flat_map(|core| core.groups.values()).any(|state| {
            matches!(*state, GroupState::Signing { probe_time, first_prompt_time: Some(first_time), .. }
                if (first_time..=probe_time).contains(&time))
        })
    }

    /// Returns a future that ends when the next probe does.
    pub(super) fn watch_next_probe(&self) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.group_monitor.cores.subscribe();
        async move { drop(receiver.changed().await) }
    }

    /// Returns the time that a package needs to reach the most distant monitored guarantor.
    pub(super) fn get_arrival_delay(&self) -> Duration {
        let round_trip_time =
            self.group_monitor.cores.borrow().values().map(|core| core.round_trip_time).max();
        round_trip_time
            .map_or(Duration::ZERO, |time| (time / 2 + ARRIVAL_MARGIN).min(MAX_ARRIVAL_DELAY))
    }

    /// Returns the slot whose group should get a package that is sent now. The previous group would
    /// refuse one that arrives after its rotation.
    pub(super) fn get_arrival_slot(&self) -> Slot {
        let slot = self.parameters().get_slot(self.clock.now() + self.get_arrival_delay());
        if self.schedule.get_epoch_at(slot).is_some() { slot } else { self.get_current_slot() }
    }

    async fn run_monitor(&self, core: CoreIndex) {
        let (parameters, cores) = (self.parameters(), &self.group_monitor.cores);
        let idle_timeout = MIN_IDLE_TIMEOUT.max(parameters.slot_duration() * IDLE_SLOTS);
        let probe_repeatedly = async |is_next: bool| loop {
            let (start_time, slot) = (Instant::now(), self.get_current_slot());
            let next_slot = parameters.get_rotation(slot).end;
            if !is_next {
                if !self.expire_paused_state(core, next_slot) {
                    self.update_group_state(core, slot).await;
                }
            } else if self.clock.now() + ROTATION_LEAD_TIME >= parameters.get_slot_start(next_slot)
            {
                self.update_group_state(core, next_slot).await;
            }
            sleep_until(start_time + PROBE_INTERVAL).await;
        };
        let remove_if_idle = |cores: &mut BTreeMap<_, Core>| {
            cores[&core].last_use.elapsed() >= idle_timeout && cores.remove(&core).is_some()
        };
        let wait_until_idle = async {
            while !cores.send_if_modified(remove_if_idle) {
                let last_use = cores.borrow()[&core].last_use;
                sleep_until(last_use + idle_timeout).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_idle => {}
            () = probe_repeatedly(false) => {}
            () = probe_repeatedly(true) => {}
        }
    }

    /// Returns whether the probes of `core` pause, and then forgets the group that serves until
    /// `rotation_end`. An unexpected package thus probes that group itself.
    fn expire_paused_state(&self, core: CoreIndex, rotation_end: Slot) -> bool {
        self.group_monitor.cores.send_if_modified(|cores| {
            let paused = cores.get_mut(&core).filter(|core| core.is_paused(Instant::now()));
            paused.map(|core| core.groups.remove(&rotation_end)).is_some()
        })
    }

    async fn update_group_state(&self, core: CoreIndex, slot: Slot) {
        let probe_time = Instant::now();
        let Ok(guarantors) = self.fetch_guarantors(core, slot).await else { return };
        let statuses = self.probe_signers_of(guarantors.clone()).await;
        // The probe may have waited behind an upload.
        if statuses.is_none() && self.endpoint.has_queued_data() {
            return;
        }
        let round_trip_time =
            guarantors.iter().filter_map(|guarantor| self.get_round_trip_time(guarantor)).max();
        let (rotation, current_slot) =
            (self.parameters().get_rotation(slot), self.get_current_slot());
        let is_conclusive = self.is_failure_conclusive(probe_time);
        self.group_monitor.cores.send_modify(|cores| {
            let Some(core) = cores.get_mut(&core) else { return };
            if rotation.contains(&current_slot) {
                core.round_trip_time = round_trip_time.unwrap_or_default();
            }
            let state = match (statuses, core.groups.get(&rotation.end)) {
                (Some(statuses), previous) => {
                    let first_time = match previous {
                        Some(&GroupState::Signing { first_prompt_time: Some(time), .. }) => time,
                        _ => probe_time,
                    };
                    let max_duration = round_trip_time.unwrap_or_default() + MAX_PROMPT_DELAY;
                    GroupState::Signing {
                        probe_time,
                        first_prompt_time: (probe_time.elapsed() <= max_duration)
                            .then_some(first_time),
                        is_clock_agreed: find_clock_offset(statuses).is_none(),
                    }
                }
                (
                    None,
                    Some(&GroupState::Blocked { first_probe_time, is_conclusive: was_conclusive }),
                ) => GroupState::Blocked {
                    first_probe_time,
                    is_conclusive: is_conclusive
                        || was_conclusive
                        || first_probe_time.elapsed() >= MAX_INCONCLUSIVE_TIME,
                },
                (None, _) => GroupState::Blocked { first_probe_time: probe_time, is_conclusive },
            };
            core.groups.insert(rotation.end, state);
            core.groups.retain(|&rotation_end, _| rotation_end > current_slot);
        });
    }
}
