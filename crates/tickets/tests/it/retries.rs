//! The last retries of one ticket, at 1,023 validators and 60 slots per epoch.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{Parameters, ValIndex, development, messages::TicketId};
use coreguard_tickets::Forwarder;

use crate::fixture::{GENESIS_TIME, build_lottery_with};

const VALIDATOR_COUNT: ValIndex = 1_023;
const ID: TicketId = TicketId([7; 32]);
/// The forwards of a first pass in one slot.
const SCHEDULED_COUNT: usize = 60;
/// A recipient's batch delay, its commit and a round trip.
const HEALTHY_LATENCY: Duration = Duration::from_millis(400);
const BACKLOG_LATENCY: Duration = Duration::from_secs(60);

/// Returns the retries in each slot of a second proxy that serves `missing_count` validators from 86%
/// of the window on. Each acknowledges after `latency`.
fn count_retries(
    missing_count: ValIndex,
    latency: Duration,
    queueing_delay: Duration,
) -> Vec<usize> {
    let parameters =
        Parameters { epoch_slots: 60, ..Parameters::new(VALIDATOR_COUNT, GENESIS_TIME) };
    let lottery = build_lottery_with(parameters, 1);
    let (timing, signature) =
        (lottery.timing(), development::get_seed(0).derive_signing_key().sign(&[]));
    let proxy = lottery.members().get_validator(lottery.get_proxies(ID)[1]).ed25519;
    let (mut forwarder, mut now) = (Forwarder::new(&lottery, ID, proxy), timing.get_time_at(86));
    forwarder.set_recipients((0..missing_count).collect(), now);
    forwarder.set_queueing_delay(queueing_delay);
    let (mut counts, mut send_times) = (BTreeMap::new(), BTreeMap::new());
    while now < timing.decision_time() {
        for (index, sent_at) in send_times.extract_if(.., |_, sent_at| *sent_at + latency <= now) {
            forwarder.handle_result(index, Some(signature), sent_at);
        }
        while let Some(forward) = forwarder.poll_forward(now, |_| true) {
            send_times.insert(forward.recipient, now);
            *counts.entry(lottery.parameters().get_slot(now)).or_default() += 1;
        }
        now += Duration::from_millis(1);
    }
    counts.into_values().collect()
}

#[test]
fn second_proxy_adds_few_requests_to_a_backlog() {
    let counts = count_retries(VALIDATOR_COUNT, BACKLOG_LATENCY, Duration::ZERO);
    assert!(counts.iter().sum::<usize>() <= SCHEDULED_COUNT / 10, "{counts:?}");
}

#[test]
fn retries_slow_down_as_the_queueing_delay_grows() {
    for (delay_ms, max_count) in [(4, SCHEDULED_COUNT / 4), (25, SCHEDULED_COUNT / 10)] {
        let counts =
            count_retries(VALIDATOR_COUNT, HEALTHY_LATENCY, Duration::from_millis(delay_ms));
        assert_eq!(counts.len(), 3);
        assert!(counts.iter().all(|&count| count <= max_count), "{delay_ms} ms: {counts:?}");
    }
}

#[test]
fn healthy_second_proxy_serves_all_validators_before_the_decision() {
    for missing_count in [341, VALIDATOR_COUNT] {
        let counts = count_retries(missing_count, HEALTHY_LATENCY, Duration::ZERO);
        assert_eq!(counts.iter().sum::<usize>(), usize::from(missing_count));
    }
}
