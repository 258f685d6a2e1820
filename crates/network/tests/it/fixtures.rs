//! Common arrangements of simulated endpoints.

use std::time::Duration;

use coreguard_network::{Endpoint, Result, Role, TrafficClass};
use futures::future::try_join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    echo::{Request, create_config, get_details, spawn_server},
    simulation::{Link, Network},
};

pub fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A link that gives 20 ms round trips.
pub fn create_link() -> Link {
    Link { delay: millis(10), ..Link::default() }
}

pub fn create_dead_link() -> Link {
    Link { loss: 1.0, ..create_link() }
}

pub fn start_host(network: &Network, index: u16, role: Role) -> Endpoint {
    network.start_endpoint(index, create_config(index, role), create_link())
}

pub fn start_server(network: &Network, index: u16) -> Endpoint {
    let endpoint = start_host(network, index, Role::Validator);
    spawn_server(&endpoint);
    endpoint
}

/// Starts `count` connected servers that have each other as validators.
pub async fn start_mesh(network: &Network, count: u16) -> Vec<Endpoint> {
    let endpoints: Vec<_> = (0..count).map(|index| start_server(network, index)).collect();
    for endpoint in &endpoints {
        endpoint.set_validators(endpoints.iter().map(get_details).collect());
    }
    let is_complete = |e: &Endpoint| e.get_stats().connected_validators == endpoints.len() - 1;
    wait_until(millis(2_000), || endpoints.iter().all(is_complete)).await;
    sleep(millis(1_000)).await;
    endpoints
}

pub async fn send_small_request(from: &Endpoint, to: &Endpoint) -> Result<()> {
    Request::new(TrafficClass::Critical, 100).send(from, &get_details(to)).await
}

/// Panics unless `condition` holds within `timeout` of virtual time.
#[track_caller]
pub fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> impl Future<Output = ()> {
    let (caller, deadline) = (std::panic::Location::caller(), Instant::now() + timeout);
    async move {
        while !condition() {
            assert!(Instant::now() < deadline, "{caller}: still false after {timeout:?}");
            sleep(millis(10)).await;
        }
    }
}

/// Host 0 and the `peer_count` servers that it is connected to.
pub async fn start_star(network: &Network, peer_count: u16) -> (Endpoint, Vec<Endpoint>) {
    let sender = start_server(network, 0);
    let peers: Vec<_> = (1..=peer_count).map(|index| start_server(network, index)).collect();
    let connect = async |peer| sender.connect(&get_details(peer)).await;
    try_join_all(peers.iter().map(connect)).await.expect("all peers are reachable");
    sleep(millis(2_000)).await;
    (sender, peers)
}

/// Returns the time until the reply, or `Duration::MAX` if there is none within 5 s.
pub async fn measure_request(from: &Endpoint, to: &Endpoint, request: Request) -> Duration {
    let start = Instant::now();
    match timeout(millis(5_000), request.send(from, &get_details(to))).await {
        Ok(Ok(())) => start.elapsed(),
        _ => Duration::MAX,
    }
}
