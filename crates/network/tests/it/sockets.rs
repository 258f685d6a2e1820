//! Transfers over the operating system's sockets.

use coreguard_network::{Endpoint, EndpointConfig, Error, Role, TrafficClass, bind_socket};
use futures::future::try_join_all;
use tokio::task::JoinSet;

use crate::echo::{KIND, MAX_LEN, Request, create_config, get_details, spawn_server};

fn bind_endpoint(config: EndpointConfig) -> Result<Endpoint, Error> {
    Endpoint::new(config, bind_socket(([127, 0, 0, 1], 0).into()).expect("a free port exists"))
}

#[tokio::test]
async fn hundreds_of_simultaneous_senders_all_complete() {
    let server = bind_endpoint(create_config(0, Role::Validator)).unwrap();
    spawn_server(&server);
    let details = get_details(&server);
    let mut clients = Vec::new();
    for index in 1..=300 {
        let client = bind_endpoint(create_config(index, Role::Builder)).unwrap();
        client.connect(&details).await.unwrap();
        clients.push(client);
    }
    // 23 MB are sent before the server's task runs, which overflows its socket buffer.
    let request = Request::new(TrafficClass::Shards, 77_000);
    try_join_all(clients.iter().map(|client| request.send(client, &details))).await.unwrap();
    assert!(server.get_stats().receive_buffer_bytes.unwrap() > 0);
}

#[tokio::test]
async fn loopback_uses_large_datagrams_and_close_releases_the_port() {
    let server = bind_endpoint(create_config(0, Role::Validator)).unwrap();
    let client = bind_endpoint(create_config(1, Role::Builder)).unwrap();
    spawn_server(&server);
    let request = Request::new(TrafficClass::Critical, 12_000_000);
    request.send(&client, &get_details(&server)).await.unwrap();
    let stats = client.get_stats();
    assert!(stats.sent_bytes / stats.sent_datagrams > 6_000, "{stats:?}");

    server.close().await;
    assert!(server.accept().await.is_none());
    assert_eq!(server.connect(&get_details(&client)).await, Err(Error::Closed));
    bind_socket(server.local_address()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn streams_on_several_threads_echo_their_data_intact() {
    let server = bind_endpoint(create_config(0, Role::Validator)).unwrap();
    let client = bind_endpoint(create_config(1, Role::Builder)).unwrap();
    let mut tasks = JoinSet::new();
    for index in 0..200 {
        let (server, client, details) = (server.clone(), client.clone(), get_details(&server));
        tasks.spawn(async move {
            let mut stream = server.accept().await.unwrap().stream;
            let message = stream.receive(MAX_LEN).await.unwrap();
            stream.send(message).await.unwrap();
            stream.finish();
        });
        tasks.spawn(async move {
            let expected: Vec<u8> = (0..=index).cycle().take(997 * usize::from(index)).collect();
            let mut stream = client.open(&details, KIND, TrafficClass::Critical).await.unwrap();
            stream.send(expected.clone()).await.unwrap();
            stream.finish();
            assert!(stream.receive(MAX_LEN).await.unwrap() == expected);
        });
    }
    tasks.join_all().await;
    tokio::join!(client.close(), server.close());
}

#[tokio::test]
async fn invalid_mtu_is_refused() {
    let config = EndpointConfig { mtu: 500, ..create_config(0, Role::Builder) };
    let message = bind_endpoint(config).err().unwrap().to_string();
    assert_eq!(message, "cannot create the endpoint: mtu 500 is outside 1200..=16000");
}
