//! The durable pool.

use std::{sync::Arc, time::Duration};

use coreguard_protocol::messages::{OwnTicket, TicketFailure, TicketOutcome};
use coreguard_store::{Fault, FaultKind, Identity, MemoryFileSystem, Store, StoreConfig};
use coreguard_tickets::{Assignment, Entry, RingVerifier, TicketPool, VerifiedTicket};

use crate::fixture::{build_lottery, prove_ticket};

fn open_store(disk: &MemoryFileSystem) -> Store {
    let identity = Identity { network_id: [0; 32], validator_key: [0; 32] };
    let config = StoreConfig { directory: "/data".into(), identity, retention_slots: 8 };
    Store::open(Arc::new(disk.clone()), config).expect("the disk has no fault")
}

fn prove_sorted_tickets() -> [VerifiedTicket; 2] {
    let lottery = build_lottery(6, 1);
    let verifier = RingVerifier::new(&lottery.get_ring());
    let mut tickets = [0, 1].map(|attempt| {
        let ticket = prove_ticket(&lottery, 0, attempt);
        verifier.verify(lottery.entropy(), ticket).expect("the proof is valid")
    });
    tickets.sort_by_key(VerifiedTicket::body);
    tickets
}

#[test]
fn ticket_is_new_once_across_retries_failures_and_power_loss() {
    let [low, high] = prove_sorted_tickets();
    let receive = |ticket: &VerifiedTicket| Entry::Received(ticket.clone());
    let disk = MemoryFileSystem::new(1);
    let (pool, _) = TicketPool::open(open_store(&disk).files(), 1).unwrap();
    assert_eq!(pool.commit(vec![receive(&high), receive(&high)]).unwrap(), [high.body()]);
    assert_eq!(pool.commit(vec![receive(&high)]).unwrap(), []);

    disk.set_fault(Some(Fault { kind: FaultKind::NoSpace, after_operations: 0 }));
    assert!(pool.commit(vec![receive(&low)]).is_err());
    assert!(!pool.contains(low.body().id));

    disk.crash();
    let (pool, _) = TicketPool::open(open_store(&disk).files(), 1).unwrap();
    assert_eq!(pool.commit(vec![receive(&high), receive(&low)]).unwrap(), [low.body()]);
    assert_eq!(pool.list_tickets(), [low.body(), high.body()]);
}

#[test]
fn duties_survive_power_loss() {
    let [decided, undecided] = prove_sorted_tickets();
    let ticket = undecided.envelope().clone();
    let assignment =
        Assignment { ticket: ticket.clone(), accepted_at: Duration::MAX, recipients: [2].into() };
    let outcome = Some(TicketOutcome::Failed(TicketFailure::NoProxy));
    let own_ticket = OwnTicket { body: decided.body(), acknowledged_count: 0, outcome };
    let disk = MemoryFileSystem::new(2);
    let (pool, _) = TicketPool::open(open_store(&disk).files(), 1).unwrap();
    let entries = vec![
        Entry::Submitted(decided),
        Entry::Submitted(undecided),
        Entry::Assigned(assignment.clone()),
        Entry::Decided(own_ticket.clone()),
    ];
    pool.commit(entries).unwrap();

    disk.crash();
    let (pool, recovered) = TicketPool::open(open_store(&disk).files(), 1).unwrap();
    assert_eq!(pool.list_tickets(), []);
    assert_eq!(recovered.assignments, [assignment]);
    assert_eq!(recovered.undecided, [(ticket.id(), ticket)].into());
    assert_eq!(recovered.decided, [own_ticket]);
}

#[test]
fn expiry_removes_older_pools_only() {
    let store = open_store(&MemoryFileSystem::new(3));
    for epoch in 1..=4 {
        TicketPool::open(store.files(), epoch).unwrap();
    }
    store.files().open_log("other-1").unwrap();
    TicketPool::expire(store.files(), 3).unwrap();
    assert_eq!(store.files().list_logs().unwrap(), ["other-1", "tickets-3", "tickets-4"]);
}
