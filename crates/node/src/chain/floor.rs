//! Keeps the time from going back, so that no slot occurs twice. See `journal/slots-never-repeat.md`.
//!
//! A time that two thirds of the validators agree with becomes the clock's *floor*, and a report is
//! signed only at a time that a quorum has as its floor. After a correction of all wall clocks, the
//! slot count therefore continues from the floors, also on a validator that has lost its disk.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{
    MAX_CLOCK_SKEW, Parameters, PeerDetails, Public, Reason, codec, messages::NetworkTime,
};
use coreguard_request::{
    Fanout,
    methods::{GetNetworkTime, GetNodeStatus},
};
use coreguard_runtime::{Clock, Pool, TokioClock, run_blocking};
use coreguard_store::{SigningLog, StateFiles};
use futures::StreamExt;
use rand::Rng;
use tokio::time::{sleep, timeout};

use super::{
    Chain, Peers,
    agreement::has_jumped,
    clock::{BACKOFF, CONCURRENT_QUERY_COUNT},
};
use crate::{
    supervisor::Supervisor,
    timing::{CLOCK_CHECK_INTERVAL, MIN_CLOCK_POLL_DURATION},
};

/// The floor in milliseconds since the Unix epoch, as of shortly before the newest slot.
const FLOOR_STATE: &str = "time-floor";

/// Returns the floor at which an earlier run ended. It blocks on the disk.
pub fn load_floor(
    files: &StateFiles,
    log: &SigningLog,
    parameters: &Parameters,
) -> Option<Duration> {
    let saved = (files.read_state(FLOOR_STATE))
        .inspect_err(|error| tracing::warn!(%error, "ignoring the stored time floor"));
    let saved = saved.ok().flatten().and_then(|bytes| codec::decode(&bytes).ok());
    // Release 0.1.0 kept no floor, and pruned the signing log by a clock that may have been ahead.
    let pruned_end = log.get_pruned_slot_end().checked_sub(1);
    saved.map(Duration::from_millis).max(pruned_end.map(|slot| parameters.get_slot_start(slot)))
}

/// One peer's [`NetworkTime`], relative to the local clock.
#[derive(Clone, Copy)]
struct Reading {
    is_time_equal: bool,
    /// Whether its floor agrees too. It is then not asked again.
    is_floor_equal: bool,
    /// A lower bound on how far its floor is ahead of the local clock.
    floor_lead_ms: i64,
}

/// The readings since the local clock last jumped.
struct Poll {
    start_time: Duration,
    /// `start_time`, advanced by the monotonic clock.
    clock: TokioClock,
    readings: BTreeMap<Public, Reading>,
}

impl Poll {
    fn new(chain: &Chain) -> Self {
        let start_time = chain.now();
        Self { start_time, clock: TokioClock::new(start_time), readings: BTreeMap::new() }
    }

    fn count_peers(&self, is_counted: impl Fn(&Reading) -> bool) -> usize {
        self.readings.values().filter(|reading| is_counted(reading)).count()
    }

    /// Returns the highest floor that more than a third of the validators have reached, and so an
    /// honest one. That many must have answered.
    fn select_lead_ms(&self, parameters: &Parameters) -> i64 {
        let mut leads_ms =
            Vec::from_iter(self.readings.values().map(|reading| reading.floor_lead_ms));
        let index = parameters.confirmation_threshold() - 1;
        *leads_ms.select_nth_unstable_by_key(index, |&lead_ms| Reverse(lead_ms)).1
    }
}

pub struct FloorKeeper {
    chain: Arc<Chain>,
    peers: Peers,
    files: Arc<StateFiles>,
}

impl FloorKeeper {
    pub fn start(peers: Peers, files: Arc<StateFiles>, supervisor: &Supervisor) {
        let this = Arc::new(Self { chain: peers.chain.clone(), peers, files });
        supervisor.spawn_service("time floor", this.clone().follow_peers());
        supervisor.spawn_service("time floor storage", this.save_periodically());
    }

    async fn follow_peers(self: Arc<Self>) {
        let mut rng = self.chain.create_rng("floor");
        loop {
            let (mut poll, mut retry_index) = (Poll::new(&self.chain), 0);
            while !self.chain.agreement.is_irreversible() {
                if self.peers.is_connected_to_two_thirds() {
                    let is_advanced = self.run_round(&mut poll, retry_index, &mut rng).await;
                    retry_index = if is_advanced { 0 } else { retry_index + 1 };
                }
                sleep(BACKOFF.get_delay(retry_index, self.chain.own_key)).await;
            }
            sleep(CLOCK_CHECK_INTERVAL).await;
        }
    }

    /// Asks each peer whose floor is not known to agree, and returns whether that had an effect.
    async fn run_round(&self, poll: &mut Poll, retry_index: u32, rng: &mut impl Rng) -> bool {
        let (chain, quorum) = (&self.chain, self.chain.parameters().quorum());
        poll.readings.retain(|_, reading| reading.is_time_equal);
        let is_pending = |peer: &PeerDetails| {
            poll.readings.get(&peer.id.0).is_none_or(|last| !last.is_floor_equal)
        };
        let requests = (self.peers.sample(rng).filter(is_pending))
            .map(|peer| async move { (peer.id.0, self.fetch_reading(&peer).await) });
        let mut replies = Fanout::new(requests, CONCURRENT_QUERY_COUNT);
        // A silent peer must not delay the next question to those that have answered.
        let idle_timeout = MIN_CLOCK_POLL_DURATION * retry_index.saturating_add(1);
        loop {
            if has_jumped(&chain.clock, poll.clock) {
                *poll = Poll::new(chain);
                return true;
            }
            if self.apply_readings(poll).await {
                return true;
            }
            let Ok(Some((key, reading))) = timeout(idle_timeout, replies.next()).await else {
                break;
            };
            poll.readings.extend(reading.map(|reading| (key, reading)));
        }
        // Too few validators share this floor for any report to have been signed by it.
        let is_outvoted = poll.readings.len() + 1 >= quorum
            && poll.count_peers(|reading| reading.is_time_equal) + 1
                < chain.parameters().confirmation_threshold();
        if is_outvoted && !chain.clock.get_offset().is_zero() {
            self.adopt_floor(poll);
        }
        false
    }

    /// Takes the next step that the readings justify, and returns whether there was one.
    async fn apply_readings(&self, poll: &mut Poll) -> bool {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let is_ahead =
            |reading: &Reading| reading.floor_lead_ms > MAX_CLOCK_SKEW.as_millis() as i64;
        if poll.count_peers(is_ahead) >= parameters.confirmation_threshold() {
            self.adopt_floor(poll);
        } else if !chain.agreement.is_confirmed() {
            if poll.count_peers(|reading| reading.is_time_equal) + 1 < parameters.quorum() - 1 {
                return false;
            }
            self.save_floor(poll.clock.now()).await;
            chain.clock.set_floor(Some(poll.clock.now()));
            chain.agreement.confirm_expiry_time(poll.clock);
        } else if poll.count_peers(|reading| reading.is_floor_equal) + 1 >= parameters.quorum() {
            // No earlier run can have signed a later anchor. Its clock was at most one skew ahead of
            // the peers' floors, and the second skew covers the time that their replies took.
            let time = poll.start_time
                + Duration::from_millis(poll.select_lead_ms(parameters).max(0) as u64);
            let last_signed_slot = parameters.get_slot(time + 2 * MAX_CLOCK_SKEW);
            chain.agreement.confirm_floor(last_signed_slot.saturating_add(1));
        } else {
            return false;
        }
        true
    }

    fn adopt_floor(&self, poll: &mut Poll) {
        let lead_ms = poll.select_lead_ms(self.chain.parameters());
        let floor_ms = (self.chain.now().as_millis() as u64).saturating_add_signed(lead_ms);
        self.chain.clock.set_floor(Some(Duration::from_millis(floor_ms)));
        *poll = Poll::new(&self.chain);
    }

    async fn fetch_reading(&self, peer: &PeerDetails) -> Option<Reading> {
        let get_time_ms = || self.chain.now().as_millis() as u64;
        let send_ms = get_time_ms();
        let NetworkTime { time_ms, floor_ms } =
            match self.peers.call::<GetNetworkTime>(peer, &()).await {
                // Without this, no upgraded validator would sign until a quorum is upgraded.
                Err(error) if error.0.reason == Reason::Unsupported => {
                    let time_ms = self.peers.call::<GetNodeStatus>(peer, &()).await.ok()?.time_ms;
                    NetworkTime { time_ms, floor_ms: time_ms }
                }
                reply => reply.ok()?,
            };
        let (receive_ms, skew_ms) = (get_time_ms(), MAX_CLOCK_SKEW.as_millis() as u64);
        let plausible_ms = send_ms.saturating_sub(skew_ms)..=receive_ms + skew_ms;
        let is_time_equal = plausible_ms.contains(&time_ms);
        Some(Reading {
            is_time_equal,
            is_floor_equal: is_time_equal && floor_ms >= *plausible_ms.start(),
            floor_lead_ms: i64::try_from(floor_ms).unwrap_or(i64::MAX) - receive_ms as i64,
        })
    }

    /// Saves the floor one skew before each slot, so that a run that resumes from it signs only
    /// later ones. It also logs each change of the clock's offset.
    async fn save_periodically(self: Arc<Self>) {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let mut logged_offset = Duration::ZERO;
        loop {
            let time = chain.now() + MAX_CLOCK_SKEW;
            let next_start = parameters.get_slot_start(parameters.get_slot(time).saturating_add(1));
            sleep(next_start.saturating_sub(time).min(parameters.slot_duration())).await;
            if chain.agreement.is_confirmed() {
                let floor = chain.now().max(chain.clock.get_floor().unwrap_or_default());
                chain.clock.set_floor(Some(floor));
                self.save_floor(floor).await;
            }
            let offset = chain.clock.get_offset();
            if offset.abs_diff(logged_offset) > MAX_CLOCK_SKEW {
                tracing::warn!(
                    ?offset,
                    "the offset of the network's time from the wall clock has changed"
                );
                logged_offset = offset;
            }
        }
    }

    async fn save_floor(&self, floor: Duration) {
        let (files, value) = (self.files.clone(), codec::encode(&(floor.as_millis() as u64)));
        // The store reports a failing disk, and peers supply the floor after a restart.
        let _ = run_blocking(Pool::Short, move || files.write_state(FLOOR_STATE, &value)).await;
    }
}
