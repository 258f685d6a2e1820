//! Framing, resets and the interceptor.

use std::sync::Arc;

use bytes::Bytes;
use coreguard_network::{
    CANCELLED, Endpoint, EndpointConfig, Error, Interceptor, MessageContext, Role, Stream,
    TrafficClass,
};
use futures::future::try_join_all;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout};

use crate::{
    echo::{KIND, MAX_LEN, Request, create_config, get_details, get_payload},
    fixtures::*,
    simulation::{Link, Network},
};

struct Pair {
    network: Network,
    client: Endpoint,
    server: Endpoint,
}

impl Pair {
    fn new(interceptor: Option<Arc<dyn Interceptor>>) -> Self {
        let network = Network::new(1);
        let config = EndpointConfig { interceptor, ..create_config(0, Role::Builder) };
        let client = network.start_endpoint(0, config, create_link());
        Self { client, server: start_host(&network, 1, Role::Validator), network }
    }

    /// Returns the initiator's and the acceptor's end of a new stream.
    async fn open_stream(&self) -> (Stream, Stream) {
        let details = get_details(&self.server);
        let opened = self.client.open(&details, KIND, TrafficClass::Critical).await;
        let mut stream = opened.expect("the server is reachable");
        // Waiting for a message sends the kind byte.
        assert!(timeout(millis(1), stream.receive(0)).await.is_err());
        let incoming = self.server.accept().await.expect("the server is open");
        assert_eq!((incoming.peer, incoming.kind), (self.client.local_id(), KIND));
        assert!(!incoming.is_validator);
        (stream, incoming.stream)
    }
}

fn create_random_bytes(len: usize) -> Bytes {
    let mut data = vec![0; len];
    ChaCha8Rng::seed_from_u64(len as u64).fill_bytes(&mut data);
    data.into()
}

#[tokio::test(start_paused = true)]
async fn messages_arrive_intact_under_loss_and_cancelled_reads() {
    let pair = Pair::new(None);
    let (mut sender, mut receiver) = pair.open_stream().await;
    pair.network.set_link(0, Link { loss: 0.05, ..create_link() });
    let messages = [0, 1, 1_500, 4_097, 0, 77_000, 3_000_000].map(create_random_bytes);
    sender.send_all(messages.clone()).await.unwrap();
    sender.finish();
    drop(sender);
    for expected in messages {
        let message = loop {
            if let Ok(result) = timeout(millis(1), receiver.receive(MAX_LEN)).await {
                break result.unwrap();
            }
        };
        assert!(message == expected);
    }
    assert_eq!(receiver.receive_optional(MAX_LEN).await, Ok(None));
    assert_eq!(receiver.receive(MAX_LEN).await, Err(Error::UnexpectedEnd));
}

#[tokio::test(start_paused = true)]
async fn parts_are_readable_before_the_message_is_complete() {
    let pair = Pair::new(None);
    let (mut sender, mut receiver) = pair.open_stream().await;
    sender.begin_message(5).await.unwrap();
    sender.write("abc".into()).await.unwrap();
    assert_eq!(receiver.receive_len(5).await, Ok(5));
    assert_eq!(receiver.read_exact(2).await.unwrap(), "ab");
    let overrun = Error::PartMismatch { len: 3, remaining_len: 2 };
    assert_eq!(sender.write("def".into()).await, Err(overrun));
    sender.write("de".into()).await.unwrap();
    assert_eq!(receiver.read_exact(4).await, Err(Error::PartMismatch { len: 4, remaining_len: 3 }));
    assert_eq!(receiver.read_exact(3).await.unwrap(), "cde");

    sender.begin_message(5).await.unwrap();
    sender.finish();
    assert_eq!(receiver.receive(5).await, Err(Error::Reset(CANCELLED)));
}

#[tokio::test(start_paused = true)]
async fn oversize_and_surplus_messages_are_errors() {
    let pair = Pair::new(None);
    let (mut sender, mut receiver) = pair.open_stream().await;
    sender.send("hello").await.unwrap();
    assert_eq!(receiver.receive(4).await, Err(Error::MessageTooLarge { len: 5, max_len: 4 }));
    assert_eq!(receiver.receive_end().await, Err(Error::UnexpectedData));
}

#[tokio::test(start_paused = true)]
async fn resets_carry_their_code_and_free_the_stream() {
    let pair = Pair::new(None);
    let (mut initiator, mut acceptor) = pair.open_stream().await;
    acceptor.reset(77);
    assert_eq!(initiator.send(get_payload(MAX_LEN)).await, Err(Error::Stopped(77)));
    assert_eq!(initiator.receive(0).await, Err(Error::Reset(77)));
    drop((initiator, acceptor));

    // More streams than the peer's limit, so each must return its credit.
    for _ in 0..100 {
        let (mut initiator, mut acceptor) = pair.open_stream().await;
        initiator.send(get_payload(100_000)).await.unwrap();
        drop(initiator);
        assert_eq!(acceptor.receive(MAX_LEN).await, Err(Error::Reset(CANCELLED)));
        assert_eq!(acceptor.send("late").await, Err(Error::Stopped(CANCELLED)));
    }
    assert_eq!(
        (pair.client.get_stats().stream_count, pair.server.get_stats().stream_count),
        (0, 0)
    );
}

#[tokio::test(start_paused = true)]
async fn close_delivers_finished_streams() {
    let pair = Pair::new(None);
    let (mut sender, mut receiver) = pair.open_stream().await;
    sender.send(get_payload(400_000)).await.unwrap();
    sender.finish();
    pair.client.close().await;
    sleep(millis(5_000)).await;
    assert_eq!(receiver.receive(MAX_LEN).await.unwrap().len(), 400_000);
    assert_eq!(receiver.receive_end().await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn paused_reader_blocks_neither_its_connection_nor_other_streams() {
    for loss in [0.0, 0.03] {
        let pair = Pair::new(None);
        pair.network.set_link(0, Link { loss, delay: millis(170), ..create_link() });
        let (mut sender, mut paused_reader) = pair.open_stream().await;
        let message = create_random_bytes(12_000_000);
        // The second message exceeds the stream's window.
        let messages = [message.clone(), message.clone()];
        tokio::spawn(async move { sender.send_all(messages).await.map(|()| sender.finish()) });
        sleep(millis(30_000)).await;

        let (mut other_sender, mut other_reader) = pair.open_stream().await;
        other_sender.send(get_payload(100_000)).await.unwrap();
        assert_eq!(other_reader.receive(MAX_LEN).await.unwrap().len(), 100_000);
        for _ in 0..2 {
            assert!(paused_reader.receive(MAX_LEN).await.unwrap() == message);
        }
        assert_eq!(pair.client.get_stats().dial_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn opens_beyond_the_stream_limit_wait_for_credit() {
    let network = Network::new(1);
    let mesh = start_mesh(&network, 2).await;
    let (request, details) = (Request::new(TrafficClass::Shards, 5_000), get_details(&mesh[1]));
    try_join_all((0..1_000).map(|_| request.send(&mesh[0], &details))).await.unwrap();
}

/// Reverses the first two messages of a stream and stalls at the third.
struct Reverser;

impl Interceptor for Reverser {
    fn intercept(&self, context: &MessageContext, message: Bytes) -> Option<Bytes> {
        assert_eq!((context.kind, context.is_initiator), (KIND, true));
        assert_eq!(context.subject, Some([4; 32]));
        (context.message_index < 2).then(|| message.iter().rev().copied().collect())
    }
}

#[tokio::test(start_paused = true)]
async fn interceptor_alters_whole_messages_and_stalls_streams() {
    let pair = Pair::new(Some(Arc::new(Reverser)));
    let (mut sender, mut receiver) = pair.open_stream().await;
    receiver.send(vec![4; 40]).await.unwrap();
    sender.receive(40).await.unwrap();
    sender.begin_message(4).await.unwrap();
    sender.write("ab".into()).await.unwrap();
    sender.write("cd".into()).await.unwrap();
    assert!(timeout(millis(100), sender.send_all(["xy".into(), "z".into()])).await.is_err());
    sender.finish();
    assert_eq!(receiver.receive(4).await.unwrap(), "dcba");
    assert_eq!(receiver.receive(4).await.unwrap(), "yx");
    assert!(timeout(millis(60_000), receiver.receive_optional(4)).await.is_err());
}
