//! Paths whose MTU differs from the one that a connection starts with.

use coreguard_network::{EndpointConfig, Role, TrafficClass};
use tokio::time::sleep;

use crate::{
    echo::{Request, create_config},
    fixtures::*,
    simulation::Network,
};

#[tokio::test(start_paused = true)]
async fn transfer_survives_a_black_hole_and_the_size_returns_after_it() {
    for len in [3_000, 77_000, 1_000_000] {
        let network = Network::new(1);
        let config = EndpointConfig { mtu: 8_900, ..create_config(0, Role::Builder) };
        let client = network.start_endpoint(0, config, create_link());
        let server = start_server(&network, 1);
        let upload =
            |len| measure_request(&client, &server, Request::new(TrafficClass::Critical, len));
        network.set_mtu(1_452);
        let time = upload(len).await;
        assert!(time < millis(2_000), "{time:?} for {len} bytes");

        network.set_mtu(8_900);
        sleep(millis(6_000)).await;
        // Discovery takes two round trips of traffic.
        upload(4_000_000).await;
        let initial_count = client.get_stats().sent_datagrams;
        upload(1_000_000).await;
        let datagram_count = client.get_stats().sent_datagrams - initial_count;
        assert!(datagram_count < 150, "{datagram_count} datagrams after {len} bytes");
    }
}
