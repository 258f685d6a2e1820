//! The end of a lottery on validators that are short of CPU time.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{
    Slot, ValIndex,
    messages::{TicketFailure, TicketOutcome, kind},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, simulate};
use coreguard_tickets::Lottery;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::cluster::prove_ticket;

const VALIDATOR_COUNT: ValIndex = 72;

/// The number of streams by slot, kind and host.
type StreamCounts = Arc<Mutex<BTreeMap<(Slot, u8, HostIndex), usize>>>;

/// Counts streams from the start of the current slot on.
fn count_streams(cluster: &Cluster) -> StreamCounts {
    let (counts, start, first_slot) = (StreamCounts::default(), Instant::now(), cluster.get_slot());
    let slot_duration = cluster.parameters().slot_duration();
    for host in cluster.list_hosts() {
        let counts = counts.clone();
        cluster.get_host(host).behavior.lock().rewrite = Some(Box::new(move |context, message| {
            // A status request has no message, so its reply is counted.
            let is_counted = context.is_initiator != (context.kind == kind::GET_NODE_STATUS);
            if is_counted && context.message_index == 0 {
                let slot = first_slot + start.elapsed().div_duration_f64(slot_duration) as Slot;
                *counts.lock().entry((slot, context.kind, host)).or_default() += 1;
            }
            Some(message)
        }));
    }
    counts
}

fn list_counts(counts: &StreamCounts, slot: Slot, kind: u8) -> Vec<usize> {
    counts
        .lock()
        .range((slot, kind, 0)..=(slot, kind, HostIndex::MAX))
        .map(|(_, &count)| count)
        .collect()
}

/// Stops every validator for 60 of each 63 ms, which makes its timers late by about 30 ms on average.
fn delay_timers(cluster: &Cluster) {
    let (cpus, hosts) = (cluster.cpus.clone(), cluster.list_hosts());
    tokio::spawn(async move {
        loop {
            hosts.clone().for_each(|host| cpus.stall_host(host, Duration::from_millis(60)));
            sleep(Duration::from_millis(63)).await;
        }
    });
}

/// Runs a lottery with one ticket, for whose last tenth a third of the validators return. Returns
/// the most retries of one proxy in a slot, the most status requests in a slot, and the outcome.
fn run_last_retries(is_busy: bool) -> (usize, usize, Option<TicketOutcome>) {
    let mut config = ClusterConfig::new(1, VALIDATOR_COUNT);
    // The forwarding window is slots 5 to 25.
    (config.parameters.epoch_slots, config.parameters.tickets_per_validator) = (60, 1);
    config.settings.is_ticket_generation_enabled = false;
    let outcome = simulate(config, async |cluster| {
        let lottery = Lottery::new(&*cluster.schedule, 1).unwrap();
        let message = prove_ticket(&lottery, 0, 0);
        let proxies = lottery.get_proxies(message.ticket.id());
        cluster.get_host(0).node.as_ref().unwrap().submit_ticket(message).await.unwrap();
        let others = cluster.list_hosts().skip(1).filter(|host| !proxies.contains(host));
        cluster.isolate(&Vec::from_iter(others.take(cluster.hosts.len() / 3 - 1)));
        cluster.wait_for_slot(21).await;
        let counts = count_streams(cluster);
        if is_busy {
            delay_timers(cluster);
        }
        cluster.wait_for_slot(23).await;
        cluster.isolate(&[]);
        cluster.wait_for_slot(26).await;
        let retry_counts = (22..25).flat_map(|slot| list_counts(&counts, slot, kind::QUERY_TICKET));
        let probe_counts =
            (22..25).map(|slot| list_counts(&counts, slot, kind::GET_NODE_STATUS).iter().sum());
        let sender = cluster.get_host(0).node.as_ref().unwrap();
        let outcome = sender
            .get_lottery_status(Some(1))
            .await
            .unwrap()
            .own_tickets
            .unwrap()
            .remove(0)
            .outcome;
        (retry_counts.max().unwrap(), probe_counts.max().unwrap(), outcome)
    });
    assert_eq!(outcome.violations, []);
    outcome.output
}

#[test]
fn last_retries_and_probes_yield_on_busy_validators() {
    let (retry_count, probe_count, outcome) = run_last_retries(true);
    assert!(retry_count <= 5, "{retry_count} retries");
    assert!(probe_count <= 20 * usize::from(VALIDATOR_COUNT), "{probe_count} status requests");
    // Every validator is reachable, also one that no retry or probe has reached.
    match outcome.unwrap() {
        TicketOutcome::Delivered { missing } => assert!(missing.is_empty(), "{missing:?}"),
        TicketOutcome::Failed(failure) => assert_eq!(failure, TicketFailure::Unacknowledged),
    }
}

#[test]
fn last_retries_serve_a_returning_third_on_idle_validators() {
    assert_eq!(run_last_retries(false).2, Some(TicketOutcome::Delivered { missing: [].into() }));
}
