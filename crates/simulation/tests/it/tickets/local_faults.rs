//! Generation, outcomes and catch-up under wrong clocks, pauses, full disks and replacements.

use std::time::Duration;

use coreguard_protocol::{
    EpochIndex, Parameters, Reason, ValIndex,
    messages::{LotteryStatus, TicketFailure, TicketOutcome},
};
use coreguard_simulation::{Cluster, ClusterConfig, HostIndex, simulate};
use coreguard_store::{Fault, FaultKind, MemoryFileSystem};
use coreguard_tickets::{Lottery, Timing};
use tokio::time::{advance, sleep};

use super::cluster::prove_ticket;

/// The lottery under test, which runs in epoch 1.
const EPOCH: EpochIndex = 2;
const SENDER: HostIndex = 0;
const SENDER_DOWN: TicketOutcome = TicketOutcome::Failed(TicketFailure::SenderDown);

/// Runs `scenario` from slot 40, with one ticket per validator and 60 slots per epoch.
fn run_lottery(
    validator_count: ValIndex,
    epoch_count: u32,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    let config = ClusterConfig::new(1, validator_count);
    let parameters = Parameters { epoch_slots: 60, tickets_per_validator: 1, ..config.parameters };
    let outcome = simulate(ClusterConfig { parameters, epoch_count, ..config }, async |cluster| {
        cluster.wait_for_slot(40).await;
        scenario(cluster).await;
    });
    assert_eq!(outcome.violations, []);
}

fn get_timing(cluster: &Cluster) -> Timing {
    Timing::new(cluster.parameters(), EPOCH)
}

/// Waits until `percent` of the forwarding window has passed. Its slot must not have started.
async fn advance_to(cluster: &Cluster, percent: u32) {
    let (parameters, time) = (cluster.parameters(), get_timing(cluster).get_time_at(percent));
    let slot = parameters.get_slot(time);
    assert!(cluster.get_slot() < slot);
    cluster.wait_for_slot(slot).await;
    sleep(time - parameters.get_slot_start(slot)).await;
}

async fn get_status(cluster: &Cluster, host: HostIndex, epoch: EpochIndex) -> LotteryStatus {
    let node = cluster.get_host(host).node.as_ref().expect("the validator is running");
    node.get_lottery_status(Some(epoch)).await.expect("the lottery is retained")
}

async fn get_outcome(cluster: &Cluster, host: HostIndex) -> Option<TicketOutcome> {
    get_status(cluster, host, EPOCH).await.own_tickets?.pop()?.outcome
}

async fn assert_delivered(cluster: &Cluster, host: HostIndex, missing: &[ValIndex]) {
    let expected = TicketOutcome::Delivered { missing: missing.iter().copied().collect() };
    assert_eq!(get_outcome(cluster, host).await, Some(expected));
}

fn set_disk_fault(cluster: &Cluster, host: HostIndex, kind: Option<FaultKind>) {
    cluster.get_host(host).disk.set_fault(kind.map(|kind| Fault { kind, after_operations: 0 }));
}

async fn step_clock(cluster: &Cluster, host: HostIndex, offset: Duration) {
    cluster.get_host(host).set_clock_offset(offset.as_millis() as i64);
    cluster.wait_slots(3).await;
    cluster.get_host(host).set_clock_offset(0);
}

fn erase_disk(cluster: &mut Cluster, host: HostIndex) {
    cluster.kill([host]);
    cluster.hosts[usize::from(host)].disk = MemoryFileSystem::new(0);
}

/// Replaces validator 0 from [`EPOCH`] on, and returns the successor.
async fn start_successor(cluster: &mut Cluster) -> HostIndex {
    let successor = cluster.replace_validator(0, 10);
    cluster.publish_schedule().await;
    cluster.restart([successor]).await;
    successor
}

#[test]
fn clock_step_in_the_window_does_not_fail_a_ticket() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 10).await;
        step_clock(cluster, SENDER, get_timing(cluster).window()).await;
        advance_to(cluster, 100).await;
        assert_delivered(cluster, SENDER, &[]).await;
    });
}

#[test]
fn clock_step_before_a_lottery_cancels_neither_generation_nor_catch_up() {
    run_lottery(6, 10, async |cluster| {
        step_clock(cluster, SENDER, 50 * cluster.parameters().slot_duration()).await;
        advance_to(cluster, 5).await;
        cluster.isolate(&[SENDER]);
        advance_to(cluster, 110).await;
        cluster.isolate(&[]);
        advance_to(cluster, 170).await;
        let status = get_status(cluster, SENDER, EPOCH).await;
        assert_eq!((status.own_tickets.unwrap().len(), status.pool.len()), (1, 6));
    });
}

#[test]
fn validator_that_starts_with_a_fast_clock_makes_tickets_after_the_correction() {
    run_lottery(6, 10, async |cluster| {
        cluster.kill([SENDER]);
        cluster.get_host(SENDER).set_clock_offset(86_400_000);
        cluster.restart([SENDER]).await;
        cluster.wait_slots(1).await;
        cluster.get_host(SENDER).set_clock_offset(0);
        advance_to(cluster, 100).await;
        assert_delivered(cluster, SENDER, &[]).await;
    });
}

#[test]
fn successor_makes_tickets_in_a_lottery_that_a_peer_opens_early() {
    run_lottery(6, EPOCH, async |cluster| {
        let successor = start_successor(cluster).await;
        cluster.wait_for_slot(59).await;
        sleep(cluster.parameters().slot_duration() - Duration::from_millis(250)).await;
        // Any request for the lottery opens it, even one with an invalid ticket.
        let lottery = Lottery::new(&*cluster.schedule, EPOCH).unwrap();
        let message = prove_ticket(&lottery, 1, 1);
        let node = cluster.get_host(successor).node.as_ref().unwrap();
        let result = node.submit_ticket(message).await;
        assert_eq!(result, Err(Reason::BadTicket.into()));
        advance_to(cluster, 100).await;
        assert_delivered(cluster, successor, &[]).await;
    });
}

#[test]
fn outgoing_validator_fetches_the_tickets_that_it_lost() {
    run_lottery(6, EPOCH, async |cluster| {
        start_successor(cluster).await;
        advance_to(cluster, 100).await;
        erase_disk(cluster, 0);
        cluster.restart([0]).await;
        advance_to(cluster, 150).await;
        assert_eq!(get_status(cluster, 0, EPOCH).await.pool.len(), 6);
    });
}

#[test]
fn minority_completes_its_pools_after_a_partition() {
    run_lottery(15, 10, async |cluster| {
        let minority = [0, 1, 2, 3];
        advance_to(cluster, 0).await;
        cluster.isolate(&minority);
        advance_to(cluster, 140).await;
        cluster.isolate(&[]);
        let delivered = get_status(cluster, 4, EPOCH).await.pool;
        assert!(delivered.len() >= 11);
        advance_to(cluster, 200).await;
        for host in minority {
            let pool = get_status(cluster, host, EPOCH).await.pool;
            assert!(delivered.iter().all(|ticket| pool.contains(ticket)), "host {host}");
        }
    });
}

#[test]
fn sender_that_is_paused_beyond_the_window_was_down() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 15).await;
        // No task runs meanwhile.
        advance(get_timing(cluster).window()).await;
        cluster.wait_slots(1).await;
        assert_eq!(get_outcome(cluster, SENDER).await, Some(SENDER_DOWN));
    });
}

#[test]
fn validator_that_returns_at_the_end_of_the_window_is_not_listed_as_unreachable() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 0).await;
        cluster.kill([5]);
        set_disk_fault(cluster, 5, Some(FaultKind::NoSpace));
        advance_to(cluster, 99).await;
        cluster.restart([5]).await;
        advance_to(cluster, 110).await;
        let expected = TicketOutcome::Failed(TicketFailure::Unacknowledged);
        assert_eq!(get_outcome(cluster, SENDER).await, Some(expected));
    });
}

#[test]
fn outcome_that_could_not_be_stored_at_first_survives_a_restart() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 0).await;
        cluster.kill([5]);
        advance_to(cluster, 96).await;
        set_disk_fault(cluster, SENDER, Some(FaultKind::NoSpace));
        advance_to(cluster, 110).await;
        assert_delivered(cluster, SENDER, &[5]).await;
        set_disk_fault(cluster, SENDER, None);
        cluster.wait_slots(2).await;
        cluster.restart([SENDER]).await;
        cluster.wait_slots(1).await;
        assert_delivered(cluster, SENDER, &[5]).await;
    });
}

#[test]
fn submission_that_a_full_disk_fails_is_repeated() {
    run_lottery(6, 10, async |cluster| {
        cluster.wait_for_slot(60).await;
        sleep(Duration::from_secs(1)).await;
        set_disk_fault(cluster, SENDER, Some(FaultKind::NoSpace));
        advance_to(cluster, 0).await;
        set_disk_fault(cluster, SENDER, None);
        advance_to(cluster, 100).await;
        assert_delivered(cluster, SENDER, &[]).await;
    });
}

#[test]
fn sender_that_restarts_on_a_full_disk_shows_its_pool_and_outcome() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 50).await;
        let pool = get_status(cluster, SENDER, EPOCH).await.pool;
        assert!(!pool.is_empty());
        cluster.kill([SENDER]);
        set_disk_fault(cluster, SENDER, Some(FaultKind::NoSpace));
        advance_to(cluster, 105).await;
        cluster.restart([SENDER]).await;
        cluster.wait_slots(2).await;
        assert_eq!(get_status(cluster, SENDER, EPOCH).await.pool, pool);
        assert_eq!(get_outcome(cluster, SENDER).await, Some(SENDER_DOWN));
        set_disk_fault(cluster, SENDER, None);
        advance_to(cluster, 170).await;
        assert_eq!(get_status(cluster, SENDER, EPOCH).await.pool.len(), 6);
    });
}

#[test]
fn sender_that_lost_its_disk_reports_its_ticket_as_failed() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 0).await;
        let body = get_status(cluster, SENDER, EPOCH).await.own_tickets.unwrap()[0].body;
        erase_disk(cluster, SENDER);
        advance_to(cluster, 105).await;
        cluster.restart([SENDER]).await;
        cluster.wait_slots(1).await;
        let own_tickets = get_status(cluster, SENDER, EPOCH).await.own_tickets.unwrap();
        let outcomes: Vec<_> = own_tickets.into_iter().map(|own| (own.body, own.outcome)).collect();
        assert_eq!(outcomes, [(body, Some(SENDER_DOWN))]);
    });
}

#[test]
fn disk_without_free_blocks_fails_no_ticket_in_later_epochs() {
    run_lottery(6, 10, async |cluster| {
        set_disk_fault(cluster, 5, Some(FaultKind::NoFreeBlocks));
        for epoch in EPOCH..EPOCH + 4 {
            cluster.wait_for_slot(epoch * 60 - 30).await;
            for host in cluster.list_hosts() {
                let status = get_status(cluster, host, epoch).await;
                let expected = TicketOutcome::Delivered { missing: [].into() };
                assert_eq!(status.own_tickets.unwrap()[0].outcome, Some(expected), "{epoch}");
                assert_eq!(status.pool.len(), 6);
            }
        }
    });
}

#[test]
fn restart_on_a_disk_without_free_blocks_fails_no_ticket() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 0).await;
        cluster.kill([SENDER]);
        set_disk_fault(cluster, SENDER, Some(FaultKind::NoFreeBlocks));
        cluster.restart([SENDER]).await;
        advance_to(cluster, 110).await;
        for host in cluster.list_hosts() {
            let expected = TicketOutcome::Delivered { missing: [].into() };
            assert_eq!(get_outcome(cluster, host).await, Some(expected), "host {host}");
        }
    });
}

#[test]
fn isolated_sender_that_lost_its_disk_before_the_on_time_limit_reports_its_ticket_as_failed() {
    run_lottery(6, 10, async |cluster| {
        advance_to(cluster, 0).await;
        cluster.isolate(&[SENDER]);
        erase_disk(cluster, SENDER);
        advance_to(cluster, 20).await;
        cluster.restart([SENDER]).await;
        advance_to(cluster, 110).await;
        cluster.isolate(&[]);
        advance_to(cluster, 170).await;
        assert_eq!(get_outcome(cluster, SENDER).await, Some(SENDER_DOWN));
    });
}
