//! Only the genuine ticket verifies, and a pool opens with any item in its log.
#![no_main]

use std::sync::LazyLock;

use coreguard_fuzz::{FIXTURE, define_target, open_store};
use coreguard_protocol::{
    ChainView, Network, Parameters, Schedule,
    codec::{self, Encode},
    development,
    messages::{Delegation, TicketMessage},
};
use coreguard_store::MemoryFileSystem;
use coreguard_tickets::{Lottery, RingProver, RingVerifier, TicketPool};

static LOTTERY: LazyLock<(Lottery, RingVerifier, Delegation)> = LazyLock::new(|| {
    let network = FIXTURE.schedule.network();
    let parameters = Parameters { tickets_per_validator: 2, ..network.parameters().clone() };
    let mut record = network.first_record().clone();
    record.epoch_count = 2;
    let schedule = Schedule::new(Network::new(parameters, network.authority(), record).unwrap());
    let lottery = Lottery::new(&schedule, 1).unwrap();
    let (ring, secret) =
        (lottery.get_ring(), development::get_seed(0).derive_keyset().bandersnatch);
    let ticket = RingProver::new(&ring).prove(0, &secret, lottery.entropy(), 1);
    let delegation = Delegation {
        ownership: lottery.sign_ownership(ticket.body(), &secret),
        message: TicketMessage { epoch: 1, ticket },
        missing: [1, 2].into(),
        should_forward: true,
    };
    (lottery, RingVerifier::new(&ring), delegation)
});

fn check(data: &[u8]) -> Option<()> {
    let store = open_store(&MemoryFileSystem::new(0)).unwrap();
    store.files().open_log("tickets-1").unwrap().0.append(&[data]).unwrap();
    TicketPool::open(store.files(), 1).unwrap();

    let (lottery, verifier, genuine) = &*LOTTERY;
    let Delegation { message: TicketMessage { ticket, .. }, ownership, .. } =
        codec::decode(data).ok()?;
    lottery.get_proxies(lottery.identify(&ticket).ok()?);
    if lottery.verify_ownership(&ticket, 0, &ownership) {
        assert_eq!(ticket.body(), genuine.message.ticket.body());
    }
    assert_eq!(verifier.verify(lottery.entropy(), ticket)?.body(), genuine.message.ticket.body());
    Some(())
}

fn build_seeds() -> Vec<Vec<u8>> {
    vec![LOTTERY.2.encode(), (0_u8, &LOTTERY.2.message.ticket).encode()]
}

define_target!(check, build_seeds);
