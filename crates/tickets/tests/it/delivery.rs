//! One ticket's sender and proxies on a virtual clock, at 1,023 validators and 600 slots per epoch.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::LazyLock,
    time::Duration,
};

use coreguard_protocol::{
    Signature, ValIndex, development,
    messages::{TicketFailure, TicketId, TicketOutcome},
};
use coreguard_tickets::{Forward, Forwarder, Lottery, Sender};

use crate::fixture::build_lottery;

const VALIDATOR_COUNT: ValIndex = 1_023;
const ID: TicketId = TicketId([7; 32]);
/// Forwards per hundredth of the window in a first pass, rounded up.
const SCHEDULED_RATE: usize = 13;

static LOTTERY: LazyLock<Lottery> = LazyLock::new(|| build_lottery(VALIDATOR_COUNT, 1));
static PROXIES: LazyLock<Vec<ValIndex>> = LazyLock::new(|| LOTTERY.get_proxies(ID));
/// The state machines do not look into signatures.
static SIGNATURE: LazyLock<Signature> =
    LazyLock::new(|| development::get_seed(0).derive_signing_key().sign(&[]));

/// The environment of a run. Times are in percent of the forwarding window, 0 before it.
#[derive(Default)]
struct Faults {
    /// Validators that cannot be reached, and do nothing, for a range of times.
    outages: Vec<(Vec<ValIndex>, Range<u32>)>,
    /// Validators that the primary proxy does not forward to, although it answers the sender.
    censored: BTreeSet<ValIndex>,
    /// When no validator acknowledges.
    withholding: Range<u32>,
    /// When the sender reaches no proxy.
    isolation: Range<u32>,
    /// When proxies obey the sender, but their replies time out.
    late_replies: Range<u32>,
    /// When forwards stay unanswered, as behind a backlog of their recipients.
    backlog: Range<u32>,
    /// Whether the primary proxy reports the forwards of its schedule as pending, sent or not.
    is_pending_count_false: bool,
    submitted_at: Option<u32>,
    sender_index: Option<ValIndex>,
}

impl Faults {
    fn from_outage(validators: impl IntoIterator<Item = ValIndex>, times: Range<u32>) -> Self {
        Self { outages: vec![(Vec::from_iter(validators), times)], ..Self::default() }
    }

    /// The state at the window's end lasts beyond it.
    fn is_up(&self, validator: ValIndex, percent: u32) -> bool {
        !self
            .outages
            .iter()
            .any(|(set, times)| times.contains(&percent.min(99)) && set.contains(&validator))
    }
}

struct Run {
    outcome: TicketOutcome,
    /// Forwards in each hundredth of the window.
    forward_counts: [usize; 100],
    proxy_count: usize,
}

impl Run {
    fn get_peak(&self, times: Range<usize>) -> usize {
        self.forward_counts[times].iter().copied().max().unwrap_or(0)
    }

    fn get_total(&self) -> usize {
        self.forward_counts.iter().sum()
    }

    fn assert_delivered_except(&self, missing: impl IntoIterator<Item = ValIndex>) {
        assert_eq!(
            self.outcome,
            TicketOutcome::Delivered { missing: missing.into_iter().collect() }
        );
    }
}

fn get_percent(now: Duration) -> u32 {
    let timing = LOTTERY.timing();
    (now.saturating_sub(timing.window_start).as_nanos() * 100 / timing.window().as_nanos()) as u32
}

fn create_forwarder(proxy: ValIndex) -> Forwarder {
    Forwarder::new(&LOTTERY, ID, LOTTERY.members().get_validator(proxy).ed25519)
}

fn list_non_proxies(count: usize) -> Vec<ValIndex> {
    (0..VALIDATOR_COUNT).filter(|index| !PROXIES.contains(index)).take(count).collect()
}

/// Advances from each requested wake-up to the next, as the node's driver does.
fn simulate(faults: &Faults) -> Run {
    let timing = LOTTERY.timing();
    let mut now = faults.submitted_at.map_or(timing.submission, |time| timing.get_time_at(time));
    let mut sender = Sender::new(&LOTTERY, ID, faults.sender_index);
    let mut forwarders = BTreeMap::<_, Forwarder>::new();
    let mut forward_counts = [0; 100];
    loop {
        if let Some(outcome) = sender.get_outcome(now) {
            // Only the whole window shows that a validator is unreachable.
            match &outcome {
                TicketOutcome::Delivered { missing } if !missing.is_empty() => {
                    assert!((timing.window_end..=timing.outcome_deadline()).contains(&now));
                }
                TicketOutcome::Failed(TicketFailure::Unconfirmed) if faults.isolation.end > 100 => {
                    assert_eq!(now, timing.outcome_deadline());
                }
                _ => assert!(now < timing.window_end),
            }
            return Run { outcome, forward_counts, proxy_count: forwarders.len() };
        }
        let percent = get_percent(now);
        while let Some(request) = sender.poll_request(now) {
            let proxy = request.proxy;
            let is_answered = faults.is_up(proxy, percent) && !faults.isolation.contains(&percent);
            let acknowledged: Option<Vec<_>> = is_answered.then(|| {
                let forwarder = forwarders.entry(proxy).or_insert_with(|| create_forwarder(proxy));
                let recipients = request.should_forward.then(|| sender.missing().clone());
                forwarder.set_recipients(recipients.unwrap_or_default(), now);
                let is_false = faults.is_pending_count_false && proxy == PROXIES[0];
                let pending_count =
                    forwarder.get_pending_count(|index| faults.is_up(index, percent));
                sender.set_pending_count(
                    proxy,
                    if is_false {
                        (percent as usize * SCHEDULED_RATE) as u16
                    } else {
                        pending_count
                    },
                );
                let acknowledgements = forwarder.get_acknowledgements(sender.missing());
                acknowledgements.iter().map(|entry| entry.validator).collect()
            });
            let acknowledged = acknowledged.filter(|_| !faults.late_replies.contains(&percent));
            sender.handle_response(proxy, acknowledged.as_deref(), now);
        }
        let mut next_time = sender.get_next_time(now);
        for (&proxy, forwarder) in forwarders.iter_mut().filter(|(p, _)| faults.is_up(**p, percent))
        {
            let is_censored = |index| proxy == PROXIES[0] && faults.censored.contains(&index);
            let is_reachable = |index| faults.is_up(index, percent) && !is_censored(index);
            while let Some(Forward { recipient: index, .. }) =
                forwarder.poll_forward(now, is_reachable)
            {
                forward_counts[percent as usize] += 1;
                if faults.backlog.contains(&percent) {
                    continue;
                }
                let signature = (!faults.withholding.contains(&percent)).then_some(*SIGNATURE);
                forwarder.handle_result(index, signature, now);
            }
            next_time = next_time.min(forwarder.get_next_time(now).unwrap_or(Duration::MAX));
        }
        assert!(next_time > now, "a state machine requested a wake-up in the past");
        now = next_time;
    }
}

#[test]
fn healthy_proxy_forwards_evenly_and_once() {
    let run = simulate(&Faults::default());
    run.assert_delivered_except([]);
    assert_eq!((run.get_total(), run.proxy_count), (VALIDATOR_COUNT.into(), 1));
    assert!(run.forward_counts[..85].iter().all(|count| (12..=SCHEDULED_RATE).contains(count)));
}

#[test]
fn last_on_time_ticket_is_delivered_by_one_proxy() {
    let run = simulate(&Faults { submitted_at: Some(50), ..Faults::default() });
    run.assert_delivered_except([]);
    assert_eq!((run.get_total(), run.proxy_count), (VALIDATOR_COUNT.into(), 1));
}

#[test]
fn fallback_takes_over_whenever_the_proxy_dies() {
    for crash_time in (0..98).step_by(3) {
        let run = simulate(&Faults::from_outage([PROXIES[0]], crash_time..100));
        let TicketOutcome::Delivered { missing } = &run.outcome else { panic!("{crash_time}") };
        assert!(missing.is_subset(&[PROXIES[0]].into()), "{crash_time}");
        // Only the acknowledgements since the last poll are lost.
        assert!(run.get_total() <= usize::from(VALIDATOR_COUNT) + 8 * SCHEDULED_RATE);
    }
}

#[test]
fn seven_dead_proxies_leave_the_missing_validators_unconfirmed() {
    simulate(&Faults::from_outage(PROXIES[..6].to_vec(), 0..100))
        .assert_delivered_except(PROXIES[..6].to_vec());
    let run = simulate(&Faults::from_outage(PROXIES[..7].to_vec(), 0..100));
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::Unconfirmed));
}

#[test]
fn sender_does_not_count_as_one_of_the_two_proxies_that_confirm_missing_validators() {
    let faults = Faults::from_outage(PROXIES[2..].to_vec(), 0..100);
    let run = simulate(&Faults { sender_index: Some(PROXIES[0]), ..faults });
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::Unconfirmed));
}

#[test]
fn probes_are_spread_evenly_and_time_out_before_the_decision() {
    let timing = LOTTERY.timing();
    let mut counts_by_second = BTreeMap::<_, usize>::new();
    for offset in 0..VALIDATOR_COUNT {
        let time = timing.get_probe_time(offset, VALIDATOR_COUNT);
        assert!(time >= timing.reachable_from());
        assert!(time + timing.request_timeout() <= timing.decision_time());
        *counts_by_second.entry(time.as_secs()).or_default() += 1;
    }
    assert!(counts_by_second.values().all(|&count| count <= 14), "{counts_by_second:?}");
}

#[test]
fn probes_of_a_small_network_are_no_burst() {
    let timing = LOTTERY.timing();
    let seconds = (1..25).map(|offset| timing.get_probe_time(offset, 48).as_secs());
    assert_eq!(BTreeSet::from_iter(seconds).len(), 24);
}

#[test]
fn late_crash_of_the_second_proxy_does_not_fail_the_ticket() {
    let dead = list_non_proxies(1);
    for crash_time in 85..98 {
        let mut faults = Faults::from_outage(dead.clone(), 0..100);
        faults.outages.push((vec![PROXIES[1]], crash_time..100));
        simulate(&faults).assert_delivered_except(dead.clone());
    }
}

#[test]
fn missing_validators_are_unconfirmed_without_a_report_on_the_whole_window() {
    let faults = Faults { isolation: 98..200, ..Faults::from_outage(list_non_proxies(1), 0..100) };
    assert_eq!(simulate(&faults).outcome, TicketOutcome::Failed(TicketFailure::Unconfirmed));
}

#[test]
fn proxy_cannot_censor_validators() {
    // One omitted validator, a minority, a proxy that is cut off with a minority, and a silent proxy.
    for censored_count in [1, 341, 682, 1_023] {
        let run =
            simulate(&Faults { censored: (0..censored_count).collect(), ..Faults::default() });
        run.assert_delivered_except([]);
    }
}

#[test]
fn validators_that_return_for_the_last_tenth_are_served() {
    simulate(&Faults::from_outage(list_non_proxies(341), 0..90)).assert_delivered_except([]);
}

#[test]
fn dead_validators_are_listed_and_cost_no_forwards() {
    let dead = list_non_proxies(340);
    let run = simulate(&Faults::from_outage(dead.clone(), 0..100));
    run.assert_delivered_except(dead);
    assert_eq!(run.get_total(), 683);
}

#[test]
fn ticket_fails_without_a_quorum_or_a_proxy() {
    let run = simulate(&Faults::from_outage(list_non_proxies(341), 0..100));
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::NoQuorum));
    let run = simulate(&Faults { isolation: 0..100, ..Faults::default() });
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::NoProxy));
}

#[test]
fn replaced_proxy_is_stopped_when_it_answers_again() {
    let paused_proxy = Faults::from_outage([PROXIES[0]], 50..60);
    for faults in [paused_proxy, Faults { isolation: 50..60, ..Faults::default() }] {
        let run = simulate(&faults);
        run.assert_delivered_except([]);
        assert!(run.get_total() < usize::from(VALIDATOR_COUNT) * 115 / 100, "{}", run.get_total());
    }
}

/// Failure mode: retransmission adds load to an overloaded network.
#[test]
fn withheld_acknowledgements_keep_the_rate_below_its_cap() {
    let run = simulate(&Faults { withholding: 20..50, ..Faults::default() });
    run.assert_delivered_except([]);
    assert!(run.get_peak(0..85) <= 2 * SCHEDULED_RATE, "{:?}", run.forward_counts);

    let run = simulate(&Faults { withholding: 0..100, ..Faults::default() });
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::NoQuorum));
    assert!(run.get_peak(0..85) <= 2 * SCHEDULED_RATE, "{:?}", run.forward_counts);
    // Two proxies, each capped at a tenth of the validators per hundredth of the window.
    assert!(run.get_peak(85..100) <= 2 * 103, "{:?}", run.forward_counts);
}

#[test]
fn late_replies_do_not_leave_all_proxies_forwarding() {
    let run = simulate(&Faults { late_replies: 10..40, ..Faults::default() });
    run.assert_delivered_except([]);
    assert!(run.get_peak(0..85) <= 3 * SCHEDULED_RATE, "{:?}", run.forward_counts);
}

#[test]
fn restarted_proxy_resumes_its_schedule_without_a_burst() {
    let timing = LOTTERY.timing();
    let collect_forwards = |start: Duration| {
        let mut forwarder = create_forwarder(PROXIES[0]);
        forwarder.set_recipients((0..VALIDATOR_COUNT).collect(), timing.submission);
        let (mut forwards, mut now) = (BTreeSet::new(), start);
        while let Some(time) = forwarder.get_next_time(now) {
            now = now.max(time);
            if let Some(Forward { recipient, .. }) = forwarder.poll_forward(now, |_| true) {
                forwarder.handle_result(recipient, Some(*SIGNATURE), now);
                forwards.insert((now, recipient));
            }
        }
        forwards
    };
    let restart_time = timing.get_time_at(40);
    let (original, resumed) = (collect_forwards(timing.start), collect_forwards(restart_time));
    assert!(original.range((restart_time, 0)..).all(|forward| resumed.contains(forward)));
    assert_eq!(resumed.len(), original.len());
    let first_counts = resumed.range(..(timing.get_time_at(45), 0)).count();
    assert!(first_counts <= 7 * SCHEDULED_RATE, "{first_counts}");
}

#[test]
fn backlog_of_recipients_neither_replaces_the_proxy_nor_raises_the_rate() {
    let run = simulate(&Faults { backlog: 0..100, ..Faults::default() });
    assert_eq!(run.outcome, TicketOutcome::Failed(TicketFailure::NoQuorum));
    assert_eq!(run.proxy_count, 2, "only the final phase adds a proxy");
    assert!(run.get_peak(0..100) <= SCHEDULED_RATE * 3 / 2, "{:?}", run.forward_counts);
}

#[test]
fn false_pending_count_does_not_censor_validators() {
    let censored = (0..VALIDATOR_COUNT).collect();
    simulate(&Faults { censored, is_pending_count_false: true, ..Faults::default() })
        .assert_delivered_except([]);
}

#[test]
fn all_proxies_forward_at_one_offset_in_the_idle_half_of_the_slot() {
    let timing = LOTTERY.timing();
    for &proxy in PROXIES.iter() {
        let (mut forwarder, mut now) = (create_forwarder(proxy), timing.submission);
        forwarder.set_recipients((0..VALIDATOR_COUNT).collect(), now);
        while let Some(time) = forwarder.get_next_time(now) {
            now = time;
            let forward = forwarder.poll_forward(now, |_| true).unwrap();
            assert_eq!(forward.should_query_first, proxy != PROXIES[0]);
            let offset_ms = (now - timing.start).as_millis() % 6_000;
            assert_eq!(offset_ms, 3_600);
        }
        assert_eq!(forwarder.get_pending_count(|_| true), VALIDATOR_COUNT);
    }
}
