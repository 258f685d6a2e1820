//! Timing, proxy selection, acknowledgements and penalties.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    MAX_CLOCK_SKEW, Parameters, Reason, development,
    messages::{Acknowledgement, TicketId},
};
use coreguard_tickets::{PROXY_COUNT, Penalties, Timing};

use crate::fixture::build_lottery;

#[test]
fn timing_follows_the_specification() {
    for (epoch_slots, expected) in [(600, [30, 50, 250]), (60, [3, 5, 25]), (12, [2, 2, 5])] {
        let parameters = Parameters { epoch_slots, ..Parameters::new(6, Duration::from_secs(9)) };
        let timing = Timing::new(&parameters, 3);
        let expected = expected.map(|slot| parameters.get_slot_start(2 * epoch_slots + slot));
        assert_eq!([timing.submission, timing.window_start, timing.window_end], expected);
    }
}

#[test]
fn every_epoch_length_has_a_window() {
    for epoch_slots in 1..100 {
        let parameters = Parameters { epoch_slots, ..Parameters::new(6, Duration::ZERO) };
        let timing = Timing::new(&parameters, 1);
        assert!(timing.submission <= timing.window_start && !timing.window().is_zero());
    }
}

#[test]
fn lottery_is_open_from_the_first_slot_until_the_half_lottery_point() {
    let timing = *build_lottery(6, 2).timing();
    assert_eq!(timing.check_open(timing.start - 2 * MAX_CLOCK_SKEW), Err(Reason::WrongTicketEpoch));
    assert_eq!(timing.check_open(timing.start - MAX_CLOCK_SKEW), Ok(()));
    assert_eq!(timing.check_open(timing.window_end), Ok(()));
    assert_eq!(timing.check_open(timing.window_end + MAX_CLOCK_SKEW), Err(Reason::LateTicket));
    assert_eq!(timing.check_open(timing.end), Err(Reason::WrongTicketEpoch));
}

#[test]
fn proving_leaves_out_the_first_minute_and_stays_on_time() {
    let timing = *build_lottery(6, 1).timing();
    let get_delay =
        |phase| (timing.get_proving_time(Duration::ZERO, phase) - timing.start).as_secs_f64();
    assert_eq!([get_delay(0.0).round(), get_delay(1.0).round()], [60.0, 180.0]);
    assert!(timing.get_proving_time(timing.get_time_at(49), 1.0) < timing.on_time_end());
}

#[test]
fn primary_proxy_follows_the_specification_and_fallbacks_are_distinct() {
    let mut id = [0xff; 32];
    id[28..].copy_from_slice(&1_000_003u32.to_be_bytes());
    for validator_count in [6, 99] {
        let proxies = build_lottery(validator_count, 1).get_proxies(TicketId(id));
        assert_eq!(u32::from(proxies[0]), 1_000_003 % u32::from(validator_count));
        assert_eq!(BTreeSet::from_iter(proxies).len(), PROXY_COUNT.min(validator_count.into()));
    }
}

#[test]
fn acknowledgement_is_bound_to_signer_ticket_and_epoch() {
    let (lottery, id) = (build_lottery(6, 1), TicketId([1; 32]));
    let acknowledge = |validator: u16| {
        let key = development::get_seed(validator.into()).derive_signing_key();
        Acknowledgement { validator, signature: lottery.sign_acknowledgement(id, &key) }
    };
    let valid = [acknowledge(0), acknowledge(5)];
    assert!(lottery.verify_acknowledgements(id, &valid));
    assert!(!lottery.verify_acknowledgements(TicketId([2; 32]), &valid));
    assert!(!build_lottery(6, 2).verify_acknowledgements(id, &valid));
    let misattributed = Acknowledgement { validator: 1, ..valid[0] };
    assert!(!lottery.verify_acknowledgements(id, &[valid[1], misattributed]));
    assert!(!lottery.verify_acknowledgements(id, &[acknowledge(6)]));
}

#[test]
fn invalid_proofs_are_limited_per_peer() {
    let timing = *build_lottery(6, 1).timing();
    let mut penalties = Penalties::new(&timing);
    let (mut verified_count, start) = (0, tokio::time::Instant::now());
    for second in 0..timing.window().as_secs() {
        let now = start + Duration::from_secs(second);
        while penalties.check(1, now).is_ok() {
            penalties.charge(1, now);
            verified_count += 1;
        }
        assert_eq!(penalties.check(2, now), Ok(()));
    }
    assert_eq!(verified_count, 23);
}
