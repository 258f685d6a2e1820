//! Invalid answers to a dial, from a mock peer on the simulated network.

use std::{future::poll_fn, io::IoSliceMut};

use coreguard_network::{
    PeerDetails, PeerId, Role,
    quinn::udp::{RecvMeta, Transmit},
};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use tokio::time::sleep;

use crate::{
    fixtures::*,
    simulation::{Network, get_address},
};

/// The public constants of the Retry Integrity Tag (RFC 9001, section 5.8).
const RETRY_KEY: [u8; 16] = 0xbe0c690b9f66575a1d766b54e368c84e_u128.to_be_bytes();
const RETRY_NONCE: [u8; 12] = *b"\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb";

/// Returns the Retry packet that answers `initial` with a token of `token_len` bytes.
fn encode_retry(initial: &[u8], token_len: usize) -> Vec<u8> {
    // Each connection ID follows its length.
    let (destination_id, remainder) = initial[5..].split_at(1 + usize::from(initial[5]));
    let source_id = &remainder[..=usize::from(remainder[0])];
    let mut packet = [&[0xf0, 0, 0, 0, 1], source_id, &[8; 9], &vec![1; token_len]].concat();
    let key = UnboundKey::new(&AES_128_GCM, &RETRY_KEY).expect("the key has 16 bytes");
    let (nonce, pseudo_packet) =
        (Nonce::assume_unique_for_key(RETRY_NONCE), [destination_id, &packet].concat());
    let tag =
        LessSafeKey::new(key).seal_in_place_separate_tag(nonce, Aad::from(pseudo_packet), &mut []);
    packet.extend(tag.expect("the input is short").as_ref());
    packet
}

#[tokio::test(start_paused = true)]
async fn retry_token_that_fills_the_initial_packet_fails_only_its_dial() {
    let network = Network::new(1);
    let (client, server) = (start_host(&network, 0, Role::Validator), start_server(&network, 1));
    let mock = network.bind(2, create_link());
    let details = PeerDetails { id: PeerId([7; 32].into()), addr: get_address(2).into() };
    client.set_validators(vec![details.clone()]);

    let (mut initial, mut metas) = ([0; 2_000], [RecvMeta::default()]);
    poll_fn(|context| mock.poll_recv(context, &mut [IoSliceMut::new(&mut initial)], &mut metas))
        .await
        .unwrap();
    let (destination, contents) = (metas[0].addr, &encode_retry(&initial, 1_190));
    mock.try_send(&Transmit { destination, contents, ecn: None, segment_size: None, src_ip: None })
        .unwrap();
    sleep(millis(100)).await;

    assert!(client.get_peer_state(&details.id).is_unreachable);
    send_small_request(&client, &server).await.unwrap();
}
