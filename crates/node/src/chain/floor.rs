//! Keeps the time from going back, so that no slot occurs twice. See `journal/slots-never-repeat.md`.
//!
//! A time that two thirds of the validators agree with becomes the clock's *floor*, and a report is
//! signed only at a time that a quorum has as its floor. After a correction of all wall clocks, the
//! slot count therefore continues from the floors, also on a validator that has lost its disk. A floor is never below
//! the time of a verified head of the ledger.
//!
//! Retired keys may have leaked, so neither a head nor a peer's floor proves a time after its
//! signers' terms.
//!
//! A validator that cannot sign, and finds more than a third behind its floor, holds that floor
//! until they reach it. A client lowers its floor, or blames its own clock, only if two thirds of
//! the validators disagree with it.

use std::{
    cmp::{Ordering, Reverse},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use coreguard_ledger::Header;
use coreguard_protocol::{
    ChainView, MAX_CLOCK_SKEW, Parameters, PeerDetails, Public, Reason, codec,
    messages::NetworkTime,
};
use coreguard_request::{
    Decision, Fanout,
    methods::{GetNetworkTime, GetNodeStatus},
};
use coreguard_runtime::{Backoff, Clock, TokioClock, run_durable_write, sleep_approximately};
use coreguard_store::{SigningLog, StateFiles};
use parking_lot::Mutex;
use rand::Rng;
use tokio::time::{Instant, sleep};

use super::{
    Chain, Peers,
    agreement::has_jumped,
    clock::{BACKOFF, CONCURRENT_QUERY_COUNT},
};
use crate::{
    request::{Call, RequestError},
    supervisor::Supervisor,
    timing::{CLOCK_CHECK_INTERVAL, MIN_CLOCK_POLL_DURATION, REPEATED_QUERY_INTERVAL},
};

/// The floor and the clock's offset in milliseconds, as of shortly before the newest slot.
const FLOOR_STATE: &str = "time-floor";
/// After this many rounds without effect, every peer is asked again. Those that could confirm their
/// time have done so by then.
const RETRIES_PER_POLL: u32 = 7;

/// Where an earlier run ended.
pub struct SavedFloor {
    pub(super) floor: Duration,
    /// Whether that run was of release 0.2.0, which counts no running time.
    pub(super) is_of_earlier_release: bool,
    /// How far the network's time was ahead of the wall clock.
    offset: Duration,
    /// The time up to which the signing log is pruned. Release 0.1.0 pruned it by a clock that may
    /// have been ahead, so this time is only assumed, and peers are not told it as a floor.
    pruned_time: Duration,
}

impl SavedFloor {
    /// It blocks on the disk.
    pub fn load(files: &StateFiles, log: &SigningLog, parameters: &Parameters) -> Self {
        let saved = (files.read_state(FLOOR_STATE))
            .inspect_err(|error| tracing::warn!(%error, "ignoring the stored time floor"));
        let saved = saved.ok().flatten().and_then(|bytes| codec::decode::<[u64; 2]>(&bytes).ok());
        let [floor, offset] = saved.unwrap_or_default().map(Duration::from_millis);
        let last_pruned_slot = log.get_pruned_slot_end().checked_sub(1);
        let pruned_time = last_pruned_slot.map(|slot| parameters.get_slot_start(slot));
        let is_of_earlier_release = files.starts_with_value(FLOOR_STATE).unwrap_or(false);
        Self { floor, is_of_earlier_release, offset, pruned_time: pruned_time.unwrap_or_default() }
    }
}

/// One peer's [`NetworkTime`], relative to the local clock.
#[derive(Clone, Copy)]
struct Reading {
    /// Its time, compared with the local clock to within the skew.
    time_order: Ordering,
    /// A lower bound on how far its time is behind the local clock.
    time_lag: Duration,
    /// Whether its floor agrees too. It is then not asked again.
    is_floor_equal: bool,
    /// Bounds on how far its floor is ahead of the local clock, which differ by the round trip.
    min_lead_ms: i64,
    max_lead_ms: i64,
}

/// The readings since the local clock last jumped.
struct Poll {
    start_time: Duration,
    /// `start_time`, advanced by the monotonic clock.
    clock: TokioClock,
    readings: BTreeMap<Public, Reading>,
    /// The peers that the last round has asked.
    asked_peers: Vec<Public>,
    /// Whether the readings are those of the current validators. Other peers confirm no time.
    is_roster_current: bool,
}

impl Poll {
    fn new(chain: &Chain) -> Self {
        let start_time = chain.now();
        Self {
            start_time,
            clock: TokioClock::new(start_time),
            readings: BTreeMap::new(),
            asked_peers: Vec::new(),
            is_roster_current: false,
        }
    }

    fn count_peers(&self, is_counted: impl Fn(&Reading) -> bool) -> usize {
        self.readings.values().filter(|reading| is_counted(reading)).count()
    }

    /// Returns how many requests of the last round the next one repeats. A round that slow replies have
    /// ended early has asked few peers, and the others' first requests need no pacing.
    fn count_repeats(&self) -> usize {
        self.asked_peers.iter().filter(|key| self.is_pending(key)).count()
    }

    fn is_pending(&self, key: &Public) -> bool {
        self.readings.get(key).is_none_or(|last| !last.is_floor_equal)
    }

    /// Returns the highest value that more than a third of the validators have reached, and so an
    /// honest one. That many must have answered.
    fn select_reached(&self, parameters: &Parameters, get_value: fn(&Reading) -> i64) -> i64 {
        let mut values = Vec::from_iter(self.readings.values().map(get_value));
        let index = parameters.confirmation_threshold() - 1;
        *values.select_nth_unstable_by_key(index, |&value| Reverse(value)).1
    }

    /// Returns the latest time whose anchor an earlier run can have signed. Its clock was at most one
    /// skew ahead of the peers' floors, which a slow reply bounds only by `max_lead_ms`.
    fn get_max_signed_time(&self, parameters: &Parameters) -> Duration {
        let select_lead =
            |get_ms| Duration::from_millis(self.select_reached(parameters, get_ms).max(0) as u64);
        let min_lead = select_lead(|reading| reading.min_lead_ms);
        let max_lead = select_lead(|reading| reading.max_lead_ms);
        self.start_time + max_lead.max(min_lead + MAX_CLOCK_SKEW) + MAX_CLOCK_SKEW
    }
}

/// What a [`Poll`] can justify.
enum Step {
    /// The local clock has jumped.
    RestartPoll,
    /// More than a third of the floors are ahead of the local clock.
    AdoptFloor,
    /// Two thirds agree with the local clock, which becomes the floor.
    ConfirmTime,
    /// A quorum has the local clock as its floor, so reports may be signed.
    ConfirmFloor,
}

pub struct TimeFloorService {
    chain: Arc<Chain>,
    peers: Peers,
    files: Arc<StateFiles>,
    /// What peers are told. After a start, the clock's own floor also assumes that the wall clock
    /// was not set meanwhile, which only two thirds together can confirm.
    proven_floor: Mutex<TokioClock>,
    /// At least the floor from which a restart would resume. Waiting there equals a later restart,
    /// and so repeats no slot.
    resume_floor: Mutex<Duration>,
    /// The latest time that a head of the ledger has proven.
    head_time: Mutex<Duration>,
}

impl TimeFloorService {
    pub fn start(
        peers: Peers,
        files: Arc<StateFiles>,
        saved: SavedFloor,
        supervisor: &Supervisor,
    ) -> Arc<Self> {
        let (chain, proven_floor) = (peers.chain.clone(), Mutex::new(TokioClock::new(saved.floor)));
        // A wall clock that has passed the floor may have been corrected, and needs no offset.
        let assumed_floor = (chain.now() < saved.floor).then(|| chain.now() + saved.offset);
        chain
            .clock
            .set_floor(saved.floor.max(saved.pruned_time).max(assumed_floor.unwrap_or_default()));
        let resume_floor = Mutex::new(saved.floor);
        let head_time = Mutex::default();
        let this = Arc::new(Self { chain, peers, files, proven_floor, resume_floor, head_time });
        supervisor.spawn_service("time floor", this.clone().follow_peers());
        supervisor.spawn_service("time floor storage", this.clone().save_periodically());
        this
    }

    /// Serves CE 234.
    pub async fn serve_time(&self, mut call: Call<'_, GetNetworkTime>) -> Result<(), RequestError> {
        call.receive().await?;
        let [time_ms, floor_ms] = [self.chain.now(), self.get_proven_floor()].map(to_milliseconds);
        call.reply(&NetworkTime { time_ms, floor_ms }).await
    }

    async fn follow_peers(self: Arc<Self>) {
        let mut rng = self.chain.create_rng("floor");
        loop {
            let (mut poll, mut retry_index) = (Poll::new(&self.chain), 0);
            while !self.chain.agreement.is_irreversible() {
                self.follow_own_head();
                let mut repeat_count = 0;
                if self.peers.is_connected_to_two_thirds() {
                    let is_advanced = self.run_round(&mut poll, retry_index, &mut rng).await;
                    retry_index = if is_advanced { 0 } else { retry_index + 1 };
                    repeat_count = poll.count_repeats();
                }
                let (parameters, key) = (self.chain.parameters(), self.chain.own_key);
                sleep(get_round_delay(parameters, repeat_count, retry_index, key)).await;
            }
            sleep_approximately(CLOCK_CHECK_INTERVAL).await;
            self.follow_own_head();
            *self.resume_floor.lock() = self.get_proven_floor();
        }
    }

    fn follow_own_head(&self) {
        if let Some(head) = self.chain.get_ledger_head() {
            self.raise_floor(&head);
        }
    }

    /// Keeps the floor at or above the time that the verified `head` proves. The polls then ask the
    /// validators of that time.
    pub(super) fn raise_floor(&self, head: &Header) {
        let (time, mut head_time) =
            (head.get_proven_time(self.chain.parameters()), self.head_time.lock());
        *head_time = time.max(*head_time);
        let mut proven_floor = self.proven_floor.lock();
        if time > proven_floor.now() {
            *proven_floor = TokioClock::new(time);
            self.chain.clock.raise_floor(time);
        }
    }

    /// Asks each peer whose floor is not known to agree, and returns whether that had an effect.
    async fn run_round(&self, poll: &mut Poll, retry_index: u32, rng: &mut impl Rng) -> bool {
        let chain = &self.chain;
        // A reply that took seconds agrees with almost any time, so none is kept for good.
        let is_expired = retry_index % RETRIES_PER_POLL == RETRIES_PER_POLL - 1;
        poll.readings.retain(|_, reading| reading.time_order.is_eq() && !is_expired);
        if !poll.is_roster_current && self.peers.is_roster_current().await {
            *poll = Poll { is_roster_current: true, ..Poll::new(chain) };
        }
        let peers =
            Vec::from_iter(self.peers.sample(rng).filter(|peer| poll.is_pending(&peer.id.0)));
        let mut asked_peers = Vec::new();
        let requests = peers.into_iter().map(|peer| {
            asked_peers.push(peer.id.0);
            async move { (peer.id.0, self.fetch_reading(&peer).await) }
        });
        let requests = Fanout::new(requests, CONCURRENT_QUERY_COUNT);
        // A silent peer must not delay the next question to those that have answered.
        let idle_timeout = MIN_CLOCK_POLL_DURATION * retry_index.saturating_add(1);
        let decide = |poll: &Poll| match self.select_step(poll) {
            Some(_) => Decision::Stop,
            None => Decision::StopAt(Instant::now() + idle_timeout),
        };
        let requests = requests.with_first_decision(decide(poll));
        let add_reading = |(key, reading): (Public, Option<Reading>)| {
            poll.readings.extend(reading.map(|reading| (key, reading)));
            decide(poll)
        };
        requests.run(add_reading).await;
        poll.asked_peers = asked_peers;
        self.follow_own_head();
        if let Some(step) = self.select_step(poll) {
            return self.take_step(poll, step).await;
        }
        self.give_up_floor(poll);
        if is_expired && !has_jumped(&chain.clock, poll.clock) {
            self.align_floor(poll);
        }
        false
    }

    /// Lowers the floor if too many validators are behind it for any report to have been signed by
    /// it: a quorum would have kept it, and at most a third has lost it.
    fn give_up_floor(&self, poll: &Poll) {
        let (clock, parameters) = (&self.chain.clock, self.chain.parameters());
        let behind = poll.readings.values().filter(|reading| reading.time_order.is_lt());
        let mut lags = Vec::from_iter(behind.map(|reading| reading.time_lag));
        lags.sort_unstable_by_key(|&lag| Reverse(lag));
        // The peers' floors would be the wrong target: after an outage, they are old by its length.
        let get_time_behind = |count: usize| {
            let lag = lags.get(count - 1).filter(|_| !clock.get_offset().is_zero())?;
            Some(self.chain.now().saturating_sub(*lag).max(*self.head_time.lock()))
        };
        if let Some(time) = get_time_behind(parameters.two_thirds()) {
            self.set_floor(time.min(self.get_proven_floor()));
            clock.set_floor(time);
        } else if let Some(time) = get_time_behind(parameters.confirmation_threshold()) {
            // Neither side may reach two thirds, so the floor stands still until the others arrive.
            let resume_floor = *self.resume_floor.lock();
            self.set_floor(time.max(resume_floor).min(self.get_proven_floor()));
            clock.set_floor(time.max(self.get_proven_floor()));
        }
    }

    pub fn get_proven_floor(&self) -> Duration {
        self.proven_floor.lock().now()
    }

    fn set_floor(&self, floor: Duration) {
        let floor = floor.max(*self.head_time.lock());
        *self.proven_floor.lock() = TokioClock::new(floor);
        self.chain.clock.set_floor(floor);
    }

    /// Returns the next step that the readings justify.
    fn select_step(&self, poll: &Poll) -> Option<Step> {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let is_ahead = |reading: &Reading| reading.min_lead_ms > MAX_CLOCK_SKEW.as_millis() as i64;
        if has_jumped(&chain.clock, poll.clock) {
            Some(Step::RestartPoll)
        } else if !poll.is_roster_current {
            None
        } else if poll.count_peers(is_ahead) >= parameters.confirmation_threshold() {
            Some(Step::AdoptFloor)
        } else if !chain.agreement.is_confirmed() {
            let agreeing_count = poll.count_peers(|reading| reading.time_order.is_eq()) + 1;
            (agreeing_count >= parameters.two_thirds()).then_some(Step::ConfirmTime)
        } else {
            let agreeing_count = poll.count_peers(|reading| reading.is_floor_equal) + 1;
            (agreeing_count >= parameters.quorum()).then_some(Step::ConfirmFloor)
        }
    }

    /// Returns whether the step has had an effect.
    async fn take_step(&self, poll: &mut Poll, step: Step) -> bool {
        let (chain, parameters) = (&self.chain, self.chain.parameters());
        let get_lead_ms = || poll.select_reached(parameters, |reading| reading.min_lead_ms);
        match step {
            Step::RestartPoll => *poll = Poll::new(chain),
            Step::AdoptFloor => {
                let lead_ms = get_lead_ms();
                let slot = parameters.get_slot(chain.now() + Duration::from_millis(lead_ms as u64));
                if !chain.is_roster_known(slot) && !self.peers.has_schedule_ended().await {
                    return false;
                }
                // The lead is relative to the clock of the poll.
                if !has_jumped(&chain.clock, poll.clock) {
                    self.shift_floor(poll, lead_ms);
                }
            }
            Step::ConfirmTime => {
                self.save_floor(poll.clock.now()).await;
                self.set_floor(poll.clock.now());
                chain.agreement.confirm_expiry_time(poll.clock);
            }
            Step::ConfirmFloor => {
                let last_signed_slot = parameters.get_slot(poll.get_max_signed_time(parameters));
                chain.agreement.confirm_floor(last_signed_slot.saturating_add(1));
            }
        }
        true
    }

    /// Removes a small, provable difference from the peers' floors. No time source keeps floors
    /// together, so two can differ by more than the skew although each agreed with a quorum once.
    fn align_floor(&self, poll: &mut Poll) {
        let parameters = self.chain.parameters();
        // Until two thirds agree, most floors may be those of the disks, which are old.
        if !self.chain.agreement.is_confirmed()
            || self.chain.clock.get_offset().is_zero()
            || poll.readings.len() + 1 < parameters.quorum()
        {
            return;
        }
        let min_lead_ms = poll.select_reached(parameters, |reading| reading.min_lead_ms);
        let max_lead_ms = poll.select_reached(parameters, |reading| reading.max_lead_ms);
        let lead_ms = max_lead_ms.min(0).max(min_lead_ms);
        if (1..=to_milliseconds(2 * MAX_CLOCK_SKEW)).contains(&lead_ms.unsigned_abs()) {
            self.shift_floor(poll, lead_ms);
        }
    }

    fn shift_floor(&self, poll: &mut Poll, lead_ms: i64) {
        let floor_ms = (to_milliseconds(self.chain.now())).saturating_add_signed(lead_ms);
        self.set_floor(Duration::from_millis(floor_ms));
        *poll = Poll::new(&self.chain);
    }

    async fn fetch_reading(&self, peer: &PeerDetails) -> Option<Reading> {
        let get_time_ms = || to_milliseconds(self.chain.now());
        let send_ms = get_time_ms();
        let NetworkTime { time_ms, floor_ms } =
            match self.peers.call::<GetNetworkTime>(peer, &()).await {
                // Without this, no upgraded validator would sign until a quorum is upgraded.
                Err(error) if error.0.reason == Reason::Unsupported => {
                    let time_ms = self.peers.call::<GetNodeStatus>(peer, &()).await.ok()?.time_ms;
                    // No peer has confirmed that clock, so it must not raise the local floor.
                    let max_floor_ms = to_milliseconds(self.chain.now() + MAX_CLOCK_SKEW);
                    NetworkTime { time_ms, floor_ms: time_ms.min(max_floor_ms) }
                }
                reply => reply.ok()?,
            };
        let (receive_ms, skew_ms) = (get_time_ms(), MAX_CLOCK_SKEW.as_millis() as u64);
        let plausible_ms = send_ms.min(receive_ms).saturating_sub(skew_ms)..=receive_ms + skew_ms;
        let time_order = time_ms.cmp(&time_ms.clamp(*plausible_ms.start(), *plausible_ms.end()));
        // A key proves no time after its term, since it may have leaked by then.
        let parameters = self.chain.parameters();
        let floor_epoch =
            parameters.get_epoch_index(parameters.get_slot(Duration::from_millis(floor_ms)));
        let is_in_term =
            || self.chain.get_latest_epoch(floor_epoch).find_validator(&peer.id.0).is_some();
        let floor_ms = if floor_ms <= receive_ms || is_in_term() { floor_ms } else { receive_ms };
        let get_lead_ms =
            |time_ms: u64| i64::try_from(floor_ms).unwrap_or(i64::MAX) - time_ms as i64;
        Some(Reading {
            time_order,
            time_lag: Duration::from_millis(send_ms.saturating_sub(time_ms)),
            is_floor_equal: time_order.is_eq() && floor_ms >= *plausible_ms.start(),
            min_lead_ms: get_lead_ms(receive_ms),
            max_lead_ms: get_lead_ms(send_ms),
        })
    }

    /// Saves the floor one skew before each slot, so that a run that resumes from it signs only
    /// later ones. It also logs each change of the clock's offset.
    async fn save_periodically(self: Arc<Self>) {
        let (chain, mut logged_offset) = (&self.chain, Duration::ZERO);
        loop {
            sleep(chain.get_time_until_next_slot(MAX_CLOCK_SKEW)).await;
            if chain.agreement.is_confirmed() {
                let floor = chain.now().max(self.get_proven_floor());
                self.set_floor(floor);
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
        *self.resume_floor.lock() = floor;
        let value = codec::encode(&[floor, self.chain.clock.get_offset()].map(to_milliseconds));
        let files = self.files.clone();
        // The store reports a failing disk, and peers supply the floor after a restart.
        let _ = run_durable_write(move || files.append_state(FLOOR_STATE, &value)).await;
    }
}

/// Returns the delay before a round that asks `pending_count` peers again. After a common start, all
/// validators wait for each other, and their rounds must leave the CPU time to save the floors.
fn get_round_delay(
    parameters: &Parameters,
    pending_count: usize,
    retry_index: u32,
    seed: Public,
) -> Duration {
    let max_delay =
        REPEATED_QUERY_INTERVAL * u32::from(parameters.validator_count) * pending_count as u32;
    let backoff = Backoff::new(max_delay / 4, max_delay);
    let paced_delay = retry_index.checked_sub(1).map(|index| backoff.get_delay(index, seed));
    BACKOFF.get_delay(retry_index, seed).max(paced_delay.unwrap_or_default())
}

/// The limit lets any two times be added, or subtracted as `i64`, whatever floor the disk held.
pub(super) fn to_milliseconds(duration: Duration) -> u64 {
    duration.as_millis().min(i64::MAX as u128) as u64
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::development::get_seed;

    use super::*;

    #[test]
    fn slow_replies_do_not_hide_that_the_floors_are_ahead() {
        let (parameters, start_time) =
            (Parameters::new(6, Duration::ZERO), Duration::from_secs(100));
        // The floors are 2 s ahead, and each reply took 2 s to arrive.
        let reading = Reading {
            time_order: Ordering::Equal,
            time_lag: Duration::ZERO,
            is_floor_equal: true,
            min_lead_ms: 0,
            max_lead_ms: 2_000,
        };
        let keys = (0..4).map(|index| get_seed(index).derive_signing_key().public());
        let readings = keys.map(|key| (key, reading)).collect();
        let poll = Poll {
            start_time,
            clock: TokioClock::new(start_time),
            readings,
            asked_peers: Vec::new(),
            is_roster_current: true,
        };
        let network_time = start_time + Duration::from_secs(2);
        assert_eq!(poll.get_max_signed_time(&parameters), network_time + MAX_CLOCK_SKEW);
    }

    #[test]
    fn repeated_rounds_are_paced_by_the_requests_of_all_validators() {
        let get_delay_ms = |validator_count, pending_count, retry_index| {
            let parameters = Parameters::new(validator_count, Duration::ZERO);
            let key = coreguard_protocol::SigningKey::new([1; 32]).public();
            get_round_delay(&parameters, pending_count, retry_index, key).as_millis()
        };
        assert!((3_900..5_300).contains(&get_delay_ms(1_023, 1_022, 1)));
        assert!((15_600..21_000).contains(&get_delay_ms(1_023, 1_022, 9)));
        // A round that follows progress, asks few peers or is in a small network does not wait.
        assert!(get_delay_ms(1_023, 1_022, 0) <= 50);
        assert!(get_delay_ms(1_023, 10, 1) <= 100);
        assert!(get_delay_ms(24, 23, 1) <= 100);
    }
}
