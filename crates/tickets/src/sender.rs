//! A sender's supervision of one ticket.
//!
//! The sender believes signed acknowledgements only. It polls its proxy for them, and moves to the
//! next proxy when that one fails to answer or makes too little progress. If validators are missing
//! after the first pass, a second proxy serves them too, so that one proxy cannot censor them.
//! Once a quorum has acknowledged, so does a third, because the sender may be one of the two.
//! A missing validator that answers anything before the window ends fails the ticket.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    ValIndex,
    messages::{TicketFailure, TicketId, TicketOutcome},
};

use crate::{Lottery, Timing, lottery::get_phase};

/// `detect_stall` waits until this many forwards are due, so that a stall is rarely random.
const MIN_EXPECTED_COUNT: f64 = 12.0;
/// Separates a proxy that reaches a quorum, and so at least 2/3 of its scheduled recipients, from
/// one in a minority partition, which reaches at most 1/3.
const MIN_PROGRESS_RATIO: f64 = 0.4;
/// If this many proxies stall, the cause is the network, to which more proxies would only add load.
const MAX_STALL_COUNT: u8 = 2;

/// A request that the driver sends to a proxy, together with [`Sender::missing`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    /// The proxy's index among the lottery's members.
    pub proxy: ValIndex,
    /// `false` tells a proxy that was replaced to stop.
    pub should_forward: bool,
    /// The limit on the time for the response.
    pub timeout: Duration,
}

#[derive(Debug, Default)]
struct Proxy {
    index: ValIndex,
    is_selected: bool,
    /// Whether it was asked to forward and has not confirmed a stop. A timeout proves nothing.
    may_be_forwarding: bool,
    /// Since when it has been forwarding, as far as the sender knows.
    accepted_at: Option<Duration>,
    /// When it last answered while it was forwarding.
    answered_at: Duration,
    /// When the request of that answer was sent. The answer covers everything before.
    reported_until: Duration,
    /// When the latest request was sent.
    requested_at: Duration,
    /// The `should_forward` of the request in flight.
    pending_request: Option<bool>,
    next_request_time: Duration,
    has_failed: bool,
    /// How many missing validators have its forward, by its last report.
    pending_count: usize,
    /// The time and the number of validators without a forward at the last check of progress.
    checkpoint: (Duration, usize),
}

/// Decides which proxies a sender asks, and the outcome of its ticket.
#[derive(Debug)]
pub struct Sender {
    timing: Timing,
    validator_count: u16,
    quorum: usize,
    /// The sender's index among the lottery's members.
    own_index: Option<ValIndex>,
    /// Spreads the polls of different senders.
    phase: f64,
    /// In order of preference. A proxy that is replaced moves to the end.
    proxies: Vec<Proxy>,
    missing: BTreeSet<ValIndex>,
    /// The validators that `Delivered` must not list as missing.
    responsive: BTreeSet<ValIndex>,
    stall_count: u8,
    has_proxy_accepted: bool,
    /// When the sender last started, or continued after a pause.
    resumed_at: Duration,
}

impl Sender {
    /// Starts the supervision of ticket `id` by member `own_index`.
    pub fn new(lottery: &Lottery, id: TicketId, own_index: Option<ValIndex>) -> Self {
        let validator_count = lottery.parameters().validator_count;
        let create_proxy = |index| Proxy { index, ..Proxy::default() };
        Self {
            timing: *lottery.timing(),
            validator_count,
            quorum: lottery.parameters().quorum(),
            own_index,
            phase: get_phase(&id.0),
            proxies: lottery.get_proxies(id).into_iter().map(create_proxy).collect(),
            missing: (0..validator_count).collect(),
            responsive: BTreeSet::new(),
            stall_count: 0,
            has_proxy_accepted: false,
            resumed_at: Duration::ZERO,
        }
    }

    /// Returns the validators whose acknowledgement the sender lacks.
    pub fn missing(&self) -> &BTreeSet<ValIndex> {
        &self.missing
    }

    /// Returns the number of validators that have acknowledged.
    pub fn get_acknowledged_count(&self) -> u16 {
        self.validator_count - self.missing.len() as u16
    }

    /// Returns a request to send now. Its result goes to [`Self::handle_response`].
    pub fn poll_request(&mut self, now: Duration) -> Option<Request> {
        let is_final_phase = now >= self.get_final_phase_start();
        // Recipients see which proxies forward, so a count that depended on `own_index` would reveal
        // the sender. Without a quorum, a third proxy would only add to a possible overload.
        let selected_count = if is_final_phase { 2 + usize::from(self.has_quorum()) } else { 1 };
        self.proxies[..selected_count].iter_mut().for_each(|proxy| proxy.is_selected = true);
        let (position, _) = self.get_request_times().find(|&(_, time)| time <= now)?;
        let proxy = &mut self.proxies[position];
        (proxy.pending_request, proxy.requested_at) = (Some(proxy.is_selected), now);
        proxy.may_be_forwarding |= proxy.is_selected;
        // The final phase must leave time to try all proxies.
        let timeout = if is_final_phase && proxy.accepted_at.is_none() {
            (self.timing.window() / 100).max(Duration::from_secs(1))
        } else {
            Duration::MAX
        };
        let timeout = timeout.min(self.timing.request_timeout());
        Some(Request { proxy: proxy.index, should_forward: proxy.is_selected, timeout })
    }

    /// Returns when to poll again, unless a response comes first.
    pub fn get_next_time(&self, now: Duration) -> Duration {
        let timing = &self.timing;
        let phase_starts =
            [self.get_final_phase_start(), timing.decision_time(), timing.window_end];
        let request_times = self.get_request_times().map(|(_, time)| time);
        (request_times.chain(phase_starts.into_iter().filter(|&start| start > now)))
            .fold(timing.outcome_deadline(), Duration::min)
    }

    /// Records that the sender was not running until `now`, so that its counts may be out of date.
    pub fn handle_resumption(&mut self, now: Duration) {
        self.resumed_at = now;
    }

    /// Records the validators whose acknowledgements `proxy` returned. `None` means that the
    /// request failed or that a signature was invalid.
    pub fn handle_response(
        &mut self,
        proxy: ValIndex,
        acknowledged: Option<&[ValIndex]>,
        now: Duration,
    ) {
        let Some(position) = self.proxies.iter().position(|entry| entry.index == proxy) else {
            return;
        };
        let is_forwarding = self.proxies[position].pending_request.take() == Some(true);
        let Some(acknowledged) = acknowledged else { return self.handle_failure(position, now) };
        for validator in acknowledged {
            self.missing.remove(validator);
        }
        let mut next_request_time = self.get_next_poll_time(now);
        let proxy = &mut self.proxies[position];
        if proxy.requested_at < self.timing.window_end {
            next_request_time = next_request_time.min(self.timing.window_end);
        }
        proxy.has_failed = false;
        if !is_forwarding {
            (proxy.may_be_forwarding, proxy.accepted_at) = (false, None);
            // The successor must learn what the stopped proxy has delivered.
            if !acknowledged.is_empty() {
                self.proxies[0].next_request_time = now;
            }
            return;
        }
        self.has_proxy_accepted = true;
        if proxy.accepted_at.is_none() {
            proxy.accepted_at = Some(now);
            proxy.checkpoint = (now.max(self.timing.window_start), self.missing.len());
        }
        (proxy.answered_at, proxy.next_request_time) = (now, next_request_time);
        proxy.reported_until = proxy.requested_at;
        if self.detect_stall(position, now) {
            self.stall_count += 1;
            self.replace_proxy(position, now);
        }
    }

    /// Records how many missing validators have a forward of `proxy`, ahead of its
    /// [`Self::handle_response`]. They count as progress: another proxy would not make them faster.
    /// A false `count` only postpones their forwards to the final phase.
    pub fn set_pending_count(&mut self, proxy: ValIndex, count: u16) {
        if let Some(entry) = self.proxies.iter_mut().find(|entry| entry.index == proxy) {
            entry.pending_count = count.into();
        }
    }

    /// Records validators that a proxy or the sender can reach. Unless they acknowledge, the ticket fails.
    pub fn add_responsive(&mut self, validators: impl IntoIterator<Item = ValIndex>) {
        self.responsive.extend(validators);
    }

    /// Returns the outcome once it is known, at the latest from [`Timing::outcome_deadline`] on.
    pub fn get_outcome(&self, now: Duration) -> Option<TicketOutcome> {
        let failure = if self.missing.is_empty() {
            None
        } else if now < self.timing.decision_time() {
            return None;
        } else if self.is_out_of_date() {
            Some(TicketFailure::SenderDown)
        } else if !self.has_proxy_accepted {
            Some(TicketFailure::NoProxy)
        } else if !self.has_quorum() {
            Some(TicketFailure::NoQuorum)
        } else if !self.missing.is_disjoint(&self.responsive) {
            Some(TicketFailure::Unacknowledged)
        } else if !self.is_missing_confirmed() {
            Some(TicketFailure::Unconfirmed)
        } else if now < self.timing.outcome_deadline() && self.is_final_report_pending() {
            return None;
        } else {
            (!self.has_report_since(self.timing.window_end)).then_some(TicketFailure::Unconfirmed)
        };
        let delivered = || TicketOutcome::Delivered { missing: self.missing.clone() };
        Some(failure.map_or_else(delivered, TicketOutcome::Failed))
    }

    fn has_quorum(&self) -> bool {
        usize::from(self.get_acknowledged_count()) >= self.quorum
    }

    fn has_report_since(&self, time: Duration) -> bool {
        self.proxies.iter().any(|proxy| proxy.reported_until >= time)
    }

    /// Returns whether the sender was not running during part of the window's last tenth, and has
    /// had no report since.
    fn is_out_of_date(&self) -> bool {
        self.resumed_at >= self.timing.reachable_from() && !self.has_report_since(self.resumed_at)
    }

    /// Returns whether a forwarding proxy, or every proxy, has yet to report on the whole window.
    fn is_final_report_pending(&self) -> bool {
        let is_pending = |proxy: &Proxy| {
            proxy.is_selected
                && proxy.accepted_at.is_some()
                && proxy.reported_until < self.timing.window_end
        };
        !self.has_report_since(self.timing.window_end) || self.proxies.iter().any(is_pending)
    }

    /// Returns whether two proxies served the missing validators after the first pass, one of them
    /// until the end of the retries. Requiring that of both would let a late crash of the second
    /// proxy fail a ticket that its first proxy delivered. The sender does not count as a proxy,
    /// because it adds no path to the validators that it cannot reach.
    fn is_missing_confirmed(&self) -> bool {
        let timing = &self.timing;
        let serving_proxies = self.proxies.iter().filter(|proxy| {
            Some(proxy.index) != self.own_index && proxy.answered_at >= timing.first_pass_end()
        });
        let retry_duration =
            timing.get_min_retry_interval(self.validator_count) * self.missing.len() as u32;
        let has_finished = |proxy: &Proxy| {
            proxy.accepted_at.is_some_and(|time| time + retry_duration < proxy.answered_at)
                && proxy.answered_at >= timing.retry_end()
        };
        serving_proxies.clone().count() >= 2 && serving_proxies.into_iter().any(has_finished)
    }

    /// Returns the position of each proxy that has a request coming, and the time of that request.
    fn get_request_times(&self) -> impl Iterator<Item = (usize, Duration)> {
        // A replaced proxy that had accepted continues until its successor has accepted too.
        let has_successor = self.proxies[0].accepted_at.is_some();
        (self.proxies.iter().enumerate())
            .filter(move |(_, proxy)| {
                let should_stop =
                    proxy.may_be_forwarding && (has_successor || proxy.accepted_at.is_none());
                proxy.pending_request.is_none() && (proxy.is_selected || should_stop)
            })
            .map(|(position, proxy)| (position, proxy.next_request_time))
    }

    fn get_final_phase_start(&self) -> Duration {
        // The delay lets the last acknowledgements of the first pass arrive.
        self.timing.first_pass_end() + self.timing.window().mul_f64((1.0 + self.phase) / 100.0)
    }

    fn get_next_poll_time(&self, now: Duration) -> Duration {
        let (timing, interval) = (&self.timing, self.timing.window() / 20);
        // Polling just before the final phase saves the second proxy if no validator is missing.
        let last_regular_time = self.get_final_phase_start() - timing.window() / 200;
        if now >= last_regular_time {
            now + timing.window() / 50
        } else if now < timing.window_start {
            timing.window_start + interval.mul_f64(self.phase)
        } else {
            (now + interval).min(last_regular_time)
        }
    }

    fn handle_failure(&mut self, position: usize, now: Duration) {
        let is_final_phase = now >= self.get_final_phase_start();
        let proxy = &mut self.proxies[position];
        if !proxy.is_selected {
            proxy.next_request_time = now + get_stop_delay(&self.timing);
            return;
        }
        proxy.next_request_time = now + self.timing.window() / 100;
        let had_failed = std::mem::replace(&mut proxy.has_failed, true);
        if had_failed || is_final_phase && proxy.accepted_at.is_none() {
            self.replace_proxy(position, now);
        }
    }

    fn detect_stall(&mut self, position: usize, now: Duration) -> bool {
        if self.stall_count >= MAX_STALL_COUNT || now >= self.timing.first_pass_end() {
            return false;
        }
        let Proxy { checkpoint, pending_count, .. } = &mut self.proxies[position];
        let (time, previous_unsent_count) = *checkpoint;
        let interval = self.timing.get_forward_interval(self.validator_count);
        // `Timing::get_batch_time` moves a forward by up to one slot.
        let elapsed_time = now.saturating_sub(time + self.timing.slot_duration);
        let expected_count = elapsed_time.div_duration_f64(interval);
        if expected_count < MIN_EXPECTED_COUNT {
            return false;
        }
        let unsent_count = self.missing.len().saturating_sub(*pending_count);
        *checkpoint = (now, unsent_count);
        let sent_count = previous_unsent_count.saturating_sub(unsent_count);
        (sent_count as f64) < expected_count * MIN_PROGRESS_RATIO
    }

    fn replace_proxy(&mut self, position: usize, now: Duration) {
        let proxy = &mut self.proxies[position];
        (proxy.is_selected, proxy.has_failed) = (false, false);
        proxy.next_request_time = now + get_stop_delay(&self.timing);
        self.proxies[position..].rotate_left(1);
    }
}

/// Returns the time between two attempts to stop a proxy. It is short, because a proxy that returns
/// duplicates its successor until then. An attempt on an unreachable one sends nothing.
fn get_stop_delay(timing: &Timing) -> Duration {
    (timing.window() / 500).clamp(Duration::from_millis(100), Duration::from_secs(1))
}
