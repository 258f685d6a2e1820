//! A proxy's schedule for one ticket.
//!
//! The *first pass* tries each recipient once, equally many in each slot, at its
//! [`Timing::get_batch_time`]. A recipient whose forward fails, or whose time was missed in a
//! pause or a restart, is retried while it is reachable: slowly during the first pass, then as fast
//! as the deadline requires, up to a cap, and only as fast as recipients answer. Retries yield to
//! the proxy's other work: they slow down as its queueing delay grows.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use coreguard_protocol::{
    Hash, Public, Signature, ValIndex,
    messages::{Acknowledgement, TicketId},
    shuffle,
};
use jam_std_common::hash_encoded;

use crate::{Lottery, Timing, lottery::get_phase};

/// The limit on how much faster a late first pass runs. One that starts at [`Timing::on_time_end`]
/// has 35% of the window in place of 85%, and so needs 85 / 35.
const MAX_FIRST_PASS_SPEEDUP: f64 = 2.5;
/// Sending all overdue forwards would be a burst, so one that is later than this becomes a retry.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// During the first pass, there is at most one retry for this many scheduled forwards.
const FORWARDS_PER_RETRY: u32 = 10;
/// The retries of one ticket start this many queueing delays apart. A validator serves about five
/// tickets after the first pass, which together get the rate of its other background requests.
const RETRY_INTERVAL_FACTOR: u32 = 100;

/// The lowest limit on forwards in flight, so that a few slow recipients delay no others.
const MIN_IN_FLIGHT_LIMIT: usize = 5;

/// A forward that the driver sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forward {
    /// The recipient's index among the current validators.
    pub recipient: ValIndex,
    /// Whether `recipient` may have the ticket already. The driver then asks for the acknowledgement
    /// by ID, and sends the ticket only if it is neither queued nor pooled.
    pub should_query_first: bool,
}

/// Decides when a proxy forwards one ticket, and to whom.
#[derive(Debug)]
pub struct Forwarder {
    timing: Timing,
    validator_count: u16,
    /// Determines the order of recipients, differently for each ticket and proxy.
    seed: Hash,
    /// The validators that still have to acknowledge.
    recipients: BTreeSet<ValIndex>,
    acknowledgements: BTreeMap<ValIndex, Signature>,
    /// Whether this is the primary proxy and has scheduled nothing yet.
    is_unused_primary: bool,
    first_pass: VecDeque<(Duration, Forward)>,
    /// The validators with a forward but no acknowledgement.
    pending: BTreeSet<ValIndex>,
    /// The validators whose latest forward has no result yet.
    in_flight: BTreeSet<ValIndex>,
    /// The earliest time of each pending retry.
    retries: BTreeMap<ValIndex, Duration>,
    next_retry_time: Duration,
    queueing_delay: Duration,
}

impl Forwarder {
    /// Creates the schedule of `proxy` for ticket `id`, without recipients.
    pub fn new(lottery: &Lottery, id: TicketId, proxy: Public) -> Self {
        let primary = lottery.members().get_validator(lottery.get_proxies(id)[0]);
        Self {
            timing: *lottery.timing(),
            validator_count: lottery.parameters().validator_count,
            seed: hash_encoded(&(b"coreguard_forward_order", id, proxy)),
            recipients: BTreeSet::new(),
            acknowledgements: BTreeMap::new(),
            is_unused_primary: primary.ed25519 == proxy,
            first_pass: VecDeque::new(),
            pending: BTreeSet::new(),
            in_flight: BTreeSet::new(),
            retries: BTreeMap::new(),
            next_retry_time: Duration::ZERO,
            queueing_delay: Duration::ZERO,
        }
    }

    /// Sets how much longer the proxy's tasks wait than on a healthy node, which paces later retries.
    pub fn set_queueing_delay(&mut self, queueing_delay: Duration) {
        self.queueing_delay = queueing_delay;
    }

    /// Sets the validators to serve. Removing some keeps the others' times; adding any starts a
    /// new first pass at `time`. The same arguments give the same schedule after a restart.
    pub fn set_recipients(&mut self, mut recipients: BTreeSet<ValIndex>, time: Duration) {
        recipients.retain(|index| {
            *index < self.validator_count && !self.acknowledgements.contains_key(index)
        });
        if recipients.is_subset(&self.recipients) {
            self.first_pass.retain(|(_, forward)| recipients.contains(&forward.recipient));
            self.retries.retain(|index, _| recipients.contains(index));
        } else {
            self.schedule_first_pass(&recipients, time.max(self.timing.window_start));
        }
        self.recipients = recipients;
    }

    /// Returns a forward to send now. Its result goes to [`Self::handle_result`].
    pub fn poll_forward(
        &mut self,
        now: Duration,
        is_reachable: impl Fn(ValIndex) -> bool,
    ) -> Option<Forward> {
        if now >= self.timing.window_end {
            return None;
        }
        let scheduled = self.poll_first_pass(now, &is_reachable);
        let forward = scheduled.or_else(|| self.poll_retry(now, is_reachable))?;
        self.pending.insert(forward.recipient);
        self.in_flight.insert(forward.recipient);
        Some(forward)
    }

    /// Returns when to call [`Self::poll_forward`] again, unless another input comes first.
    pub fn get_next_time(&self, now: Duration) -> Option<Duration> {
        let scheduled_time = self.first_pass.front().map(|&(time, _)| time);
        let retry_time = self.retries.values().min().map(|&time| time.max(self.next_retry_time));
        let next_time = scheduled_time.into_iter().chain(retry_time).min();
        next_time.filter(|&time| time.max(now) < self.timing.window_end)
    }

    /// Records the end of the forward to `index` that began at `sent_at`, with its verified
    /// acknowledgement if it gave one.
    pub fn handle_result(
        &mut self,
        index: ValIndex,
        signature: Option<Signature>,
        sent_at: Duration,
    ) {
        self.in_flight.remove(&index);
        if let Some(signature) = signature {
            self.pending.remove(&index);
            self.acknowledgements.insert(index, signature);
            self.recipients.remove(&index);
        } else if self.recipients.contains(&index) {
            let window = self.timing.window();
            let retry_time = (sent_at + window / 10).min(self.timing.first_pass_end());
            self.retries.insert(index, retry_time.max(sent_at + window / 25));
        }
    }

    /// Returns the acknowledgements that the proxy holds from `validators`.
    pub fn get_acknowledgements(&self, validators: &BTreeSet<ValIndex>) -> Vec<Acknowledgement> {
        (self.acknowledgements.iter())
            .filter(|(validator, _)| validators.contains(validator))
            .map(|(&validator, &signature)| Acknowledgement { validator, signature })
            .collect()
    }

    /// Returns the number of reachable recipients that have a forward but have not acknowledged it.
    pub fn get_pending_count(&self, is_reachable: impl Fn(ValIndex) -> bool) -> u16 {
        self.pending.intersection(&self.recipients).filter(|&&index| is_reachable(index)).count()
            as u16
    }

    fn schedule_first_pass(&mut self, recipients: &BTreeSet<ValIndex>, start: Duration) {
        let end = self.timing.first_pass_end();
        let min_interval =
            self.timing.get_forward_interval(self.validator_count).div_f64(MAX_FIRST_PASS_SPEEDUP);
        let interval = (end.saturating_sub(start) / recipients.len() as u32).max(min_interval);
        let first_time = start + interval.mul_f64(get_phase(&self.seed));
        let order = shuffle(recipients.iter().copied().collect(), &self.seed);
        let should_query_first = !std::mem::take(&mut self.is_unused_primary)
            || recipients.len() < self.validator_count.into();
        (self.first_pass, self.retries) = Default::default();
        for (position, recipient) in (0..).zip(order) {
            let even_time = first_time + interval * position;
            // In a slot that the pass covers only partly, the batch time may lie outside it.
            let times = [self.timing.get_batch_time(even_time), even_time];
            if let Some(time) = times.into_iter().find(|time| (start..end).contains(time)) {
                self.first_pass.push_back((time, Forward { recipient, should_query_first }));
            } else {
                self.retries.insert(recipient, end);
            }
        }
        self.first_pass.make_contiguous().sort_by_key(|&(time, _)| time);
    }

    fn poll_first_pass(
        &mut self,
        now: Duration,
        is_reachable: impl Fn(ValIndex) -> bool,
    ) -> Option<Forward> {
        let max_lateness = MAX_LATENESS.min(self.timing.window() / 100);
        while let Some((time, forward)) = self.first_pass.pop_front_if(|(time, _)| *time <= now) {
            if now - time <= max_lateness && is_reachable(forward.recipient) {
                return Some(forward);
            }
            self.retries.insert(forward.recipient, now);
        }
        None
    }

    fn poll_retry(
        &mut self,
        now: Duration,
        is_reachable: impl Fn(ValIndex) -> bool,
    ) -> Option<Forward> {
        if now < self.next_retry_time {
            return None;
        }
        // Proxies that broke ties alike would all retry the same validator at once.
        let tie_breaker = ValIndex::from_le_bytes([self.seed[0], self.seed[1]]);
        let ready: Vec<_> = (self.retries.iter())
            .filter(|&(&index, &time)| time <= now && is_reachable(index))
            .map(|(&index, &time)| (time, index ^ tie_breaker, index))
            .collect();
        self.next_retry_time = self.get_next_retry_time(now, ready.len() as u32);
        let limit = self.get_in_flight_limit();
        let in_flight_count = self.in_flight.iter().filter(|&&index| is_reachable(index)).count();
        let (.., recipient) = ready.into_iter().min().filter(|_| in_flight_count < limit)?;
        self.retries.remove(&recipient);
        Some(Forward { recipient, should_query_first: true })
    }

    /// Returns the number of forwards in flight at which retries pause. Each acknowledgement raises
    /// it, up to one slot of a first pass. The further proxies of all tickets start together, and
    /// would otherwise each add that many requests to the recipients' backlog.
    fn get_in_flight_limit(&self) -> usize {
        let interval = self.timing.get_forward_interval(self.validator_count);
        let limit = self.timing.slot_duration.div_duration_f64(interval);
        (limit as usize)
            .clamp(MIN_IN_FLIGHT_LIMIT, MIN_IN_FLIGHT_LIMIT + self.acknowledgements.len())
    }

    fn get_next_retry_time(&self, now: Duration, ready_count: u32) -> Duration {
        let (timing, window) = (&self.timing, self.timing.window());
        // The interval also applies if `ready_count` is 0, or all proxies would retry at once when a
        // partition ends.
        if now < timing.first_pass_end() {
            let interval = timing.get_forward_interval(self.validator_count) * FORWARDS_PER_RETRY;
            return (now + interval).min(timing.first_pass_end());
        }
        if ready_count == 0 {
            return now + window / 200;
        }
        let min_interval = timing.get_min_retry_interval(self.validator_count);
        let remaining_time = timing.retry_end().saturating_sub(now);
        let interval =
            (remaining_time / ready_count).max(self.queueing_delay * RETRY_INTERVAL_FACTOR);
        now + interval.clamp(min_interval, window / 100)
    }
}
