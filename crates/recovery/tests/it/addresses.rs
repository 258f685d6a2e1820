//! Announced DNS names, with slow and failing name servers.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use coreguard_network::{
    Endpoint, EndpointConfig, Role,
    simulation::{Link, Network, get_address},
};
use coreguard_protocol::{
    AddressAnnouncement, NetworkId, Parameters, PeerDetails, Schedule, SigningKey, development,
};
use coreguard_recovery::{AddressBook, DNS_TIMEOUT};
use coreguard_refine::build_development_network;
use coreguard_runtime::{TokioClock, enable_inline_execution};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::{
    runtime,
    time::{Instant, sleep},
};

const NEW_HOST: u16 = 100;
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// A client whose dial of validator 0 has failed.
struct Fixture {
    book: AddressBook,
    endpoint: Endpoint,
    peer: PeerDetails,
    network_id: NetworkId,
    /// The number of lookups that have started.
    lookup_count: Arc<Mutex<usize>>,
}

fn get_key() -> SigningKey {
    development::get_seed(0).derive_signing_key()
}

impl Fixture {
    async fn new(scheduled_ip: &str) -> Self {
        enable_inline_execution();
        let addresses = (1..=6).map(|port| SocketAddr::new(scheduled_ip.parse().unwrap(), port));
        let (parameters, builder) = (Parameters::new(6, START_TIME), SigningKey::new([7; 32]));
        let network =
            build_development_network(parameters, addresses, builder.public(), 1).unwrap();
        let (network_id, peer) =
            (network.id(), network.first_record().roster.validators[0].to_peer());
        let config = EndpointConfig::new([1; 32], network_id, Role::Builder);
        let endpoint = Network::new(0).start_endpoint(50, config, Link::default());
        endpoint.connect(&peer).await.unwrap_err();
        let (schedule, clock) = (Schedule::new(network), TokioClock::new(START_TIME));
        let book = AddressBook::new(endpoint.clone(), Arc::new(schedule), Arc::new(clock));
        Self { book, endpoint, peer, network_id, lookup_count: Arc::default() }
    }

    /// Makes lookup `i` return `results[i]` after `delay`. An empty result is an error.
    fn set_lookups(self, delay: Duration, results: Vec<Vec<SocketAddr>>) -> Self {
        let lookup_count = self.lookup_count.clone();
        let book = self.book.with_resolver(Arc::new(move |_| {
            let mut lookup_count = lookup_count.lock();
            let addresses = results[*lookup_count].clone();
            *lookup_count += 1;
            let result = Some(addresses).filter(|addresses| !addresses.is_empty());
            sleep(delay).map(|()| result.ok_or(io::ErrorKind::WouldBlock.into())).boxed()
        }));
        Self { book, ..self }
    }

    async fn announce_address(&self, sequence: u64, address: &str) {
        let address = Some(address.parse().unwrap());
        let announcement =
            AddressAnnouncement::sign(&self.network_id, &get_key(), sequence, address);
        self.book.add_announcements(vec![announcement]).await;
        self.book.resolve_names();
    }

    fn get_override(&self) -> Option<SocketAddr> {
        self.endpoint.get_peer_address(&self.peer.id)
    }
}

#[test]
fn lookup_needs_no_thread_of_the_runtime() {
    // No thread with this stack can start, as at a thread limit.
    let mut builder = runtime::Builder::new_current_thread();
    builder.enable_all().thread_stack_size(1 << 60).build().unwrap().block_on(async {
        let fixture = Fixture::new("192.0.2.1").await;
        fixture.announce_address(1, "localhost:9000").await;
        fixture.book.wait_for_lookups().await;
        assert_eq!(fixture.get_override(), Some(([127, 0, 0, 1], 9000).into()));
    });
}

#[tokio::test(start_paused = true)]
async fn slow_lookup_runs_once_and_applies_after_every_wait_has_ended() {
    let results = vec![vec![get_address(NEW_HOST)]];
    let fixture = Fixture::new("192.0.2.1").await.set_lookups(2 * DNS_TIMEOUT, results);
    fixture.announce_address(1, "moved.test:9000").await;
    fixture.book.wait_for_lookups().await;
    assert_eq!(fixture.get_override(), None);

    fixture.book.resolve_names();
    sleep(2 * DNS_TIMEOUT).await;
    assert_eq!(fixture.get_override(), Some(get_address(NEW_HOST)));
    assert_eq!(*fixture.lookup_count.lock(), 1);
}

#[tokio::test(start_paused = true)]
async fn failed_lookup_is_repeated_without_delaying_callers_and_keeps_the_address() {
    let (delay, results) = (DNS_TIMEOUT / 2, vec![vec![], vec![get_address(NEW_HOST)], vec![]]);
    let fixture = Fixture::new("192.0.2.1").await.set_lookups(delay, results);
    fixture.announce_address(1, "moved.test:9000").await;
    fixture.book.wait_for_lookups().await;
    assert_eq!(fixture.get_override(), None);

    for expected_count in [2, 3] {
        fixture.endpoint.connect(&fixture.peer).await.unwrap_err();
        let start_instant = Instant::now();
        fixture.book.resolve_names();
        fixture.book.wait_for_lookups().await;
        assert!(start_instant.elapsed() < delay);
        sleep(DNS_TIMEOUT).await;
        assert_eq!(*fixture.lookup_count.lock(), expected_count);
        assert_eq!(fixture.get_override(), Some(get_address(NEW_HOST)));
    }
}

#[tokio::test(start_paused = true)]
async fn late_lookup_does_not_replace_a_newer_announcement() {
    let results = vec![vec![get_address(NEW_HOST)]];
    let fixture = Fixture::new("192.0.2.1").await.set_lookups(DNS_TIMEOUT, results);
    fixture.announce_address(1, "moved.test:9000").await;
    fixture.announce_address(2, "192.0.2.2:9000").await;
    sleep(2 * DNS_TIMEOUT).await;
    assert_eq!(*fixture.lookup_count.lock(), 1);
    assert_eq!(fixture.get_override(), Some(([192, 0, 2, 2], 9000).into()));
}

#[tokio::test(start_paused = true)]
async fn name_resolves_to_the_ip_version_of_the_schedule() {
    let [ipv4, ipv6] = ["192.0.2.2:9000", "[2001:db8::2]:9000"].map(|text| text.parse().unwrap());
    for (scheduled_ip, addresses, expected) in [
        ("192.0.2.1", vec![ipv6, ipv4], ipv4),
        ("2001:db8::1", vec![ipv4, ipv6], ipv6),
        ("2001:db8::1", vec![ipv4], ipv4),
    ] {
        let fixture = Fixture::new(scheduled_ip).await.set_lookups(Duration::ZERO, vec![addresses]);
        fixture.announce_address(1, "moved.test:9000").await;
        fixture.book.wait_for_lookups().await;
        assert_eq!(fixture.get_override(), Some(expected));
    }
}
