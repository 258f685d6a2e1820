//! A NAT gives established flows new source ports. All times are virtual.

use coreguard_network::{Role, TrafficClass};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::{
    echo::{Request, get_details},
    fixtures::*,
    simulation::{Link, Network},
};

#[tokio::test(start_paused = true)]
async fn transfer_survives_a_rebinding_of_either_side_at_any_time() {
    for rebound_index in [0, 1] {
        let network = Network::new(1);
        let (server, client) = (start_server(&network, 0), start_host(&network, 1, Role::Builder));
        let details = get_details(&server);
        send_small_request(&client, &server).await.unwrap();
        let upload = Request::new(TrafficClass::Critical, 2_000_000);
        let request = Request { reply_len: 2_000_000, reply_delay: millis(50), ..upload };
        for delay_ms in (0..150).step_by(15) {
            let transfer = timeout(millis(2_000), request.send(&client, &details));
            let (result, ()) = tokio::join!(transfer, async {
                sleep(millis(delay_ms)).await;
                network.rebind_flows(rebound_index);
            });
            assert_eq!(result, Ok(Ok(())), "host {rebound_index} rebound after {delay_ms} ms");
            sleep(millis(6_000)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn idle_validators_keep_their_connection_whichever_is_rebound_and_sends_first() {
    for rebound_indices in [&[0][..], &[1], &[0, 1]] {
        for sender in [0, 1] {
            let network = Network::new(1);
            let mesh = start_mesh(&network, 2).await;
            // From the second rebinding on, the previous source port is closed.
            for round in 0..10 {
                rebound_indices.iter().for_each(|&index| network.rebind_flows(index));
                let request = send_small_request(&mesh[sender], &mesh[1 - sender]);
                let result = timeout(millis(1_500), request).await;
                assert_eq!(result, Ok(Ok(())), "{rebound_indices:?}, {sender}, round {round}");
                sleep(millis(6_000)).await;
            }
            assert_eq!(mesh[0].get_stats().dial_count + mesh[1].get_stats().dial_count, 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn validators_recover_from_rebindings_during_migration_on_a_lossy_link() {
    for seed in 0..100 {
        let (network, mut rng) = (Network::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let mesh = start_mesh(&network, 2).await;
        network.set_link(0, Link { loss: 0.2, ..create_link() });
        for _ in 0..50 {
            let sender = rng.random_range(0..2);
            let (from, to) = (mesh[sender].clone(), mesh[1 - sender].clone());
            tokio::spawn(async move { send_small_request(&from, &to).await });
            let max_delay_ms = if rng.random() { 30 } else { 3_000 };
            sleep(millis(rng.random_range(0..max_delay_ms))).await;
            network.rebind_flows(rng.random_range(0..2));
        }
        network.set_link(0, create_link());
        sleep(millis(4_000)).await;
        for sender in [0, 1] {
            let result =
                timeout(millis(2_000), send_small_request(&mesh[sender], &mesh[1 - sender]));
            assert_eq!(result.await, Ok(Ok(())), "seed {seed}, sender {sender}");
        }
    }
}
