//! Transfers over the operating system's sockets.

use bytes::Bytes;
use coreguard_network::*;

#[tokio::test]
async fn smoke() {
    let create = |index: u8, role| {
        let socket = bind_socket("127.0.0.1:0".parse().unwrap()).unwrap();
        Endpoint::new(EndpointConfig::new([index; 32], [9; 32], role), socket).unwrap()
    };
    let (server, client) = (create(1, Role::Validator), create(2, Role::Builder));
    let details = PeerDetails { id: server.local_id(), addr: server.local_address().into() };
    tokio::spawn(async move {
        while let Some(mut incoming) = server.accept().await {
            let message = incoming.stream.receive(1 << 24).await.unwrap();
            incoming.stream.receive_end().await.unwrap();
            incoming.stream.send(message).await.unwrap();
            incoming.stream.finish();
        }
    });
    for len in [0, 100, 5_000, 77_000, 12_000_000].into_iter().chain([10; 100]) {
        let message = Bytes::from(vec![3; len]);
        let mut stream = client.open(&details, 200, TrafficClass::Critical).await.unwrap();
        stream.send(message.clone()).await.unwrap();
        stream.finish();
        assert!(stream.receive(len).await.unwrap() == message);
        stream.receive_end().await.unwrap();
    }
    client.close().await;
}
