//! Six validators in this process, each with a server on a free port.

use std::{net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SignedPackage};
use coreguard_node::{Environment, Node, RpcSettings, Settings};
use coreguard_protocol::{CoreIndex, Network, Parameters, SigningKey, Slot, development};
use coreguard_refine::build_development_network;
use coreguard_rpc::Server;
use coreguard_runtime::{Clock, SystemClock};
use jam_types::AnyBytes;
use jsonrpsee::{
    core::{ClientError, params::ArrayParams},
    http_client::HttpClient,
    rpc_params,
    types::ErrorObjectOwned,
    ws_client::{WsClient, WsClientBuilder},
};
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

pub const TEST_TIMEOUT: Duration = Duration::from_secs(120);
pub const ANY_ADDRESS: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 0);

pub struct TestNetwork {
    pub network: Network,
    pub servers: Vec<Server>,
    pub nodes: Vec<Arc<Node>>,
    pub directory: TempDir,
}

pub fn get_builder_key() -> SigningKey {
    SigningKey::new([7; 32])
}

/// Returns parameters without a lottery, whose first rotation outlasts any test.
pub fn build_parameters() -> Parameters {
    let defaults = Parameters::new(6, SystemClock.now());
    Parameters { slot_ms: 1_000, rotation_slots: 600, tickets_per_validator: 0, ..defaults }
}

pub fn bind_environments() -> [Environment; 6] {
    [(); 6].map(|()| Environment::bind(ANY_ADDRESS).unwrap())
}

impl TestNetwork {
    /// Starts all validators, and waits until each is ready.
    pub async fn start(parameters: Parameters) -> Self {
        Self::start_in(parameters, bind_environments()).await
    }

    /// As [`start`](Self::start), in the given environments.
    pub async fn start_in(parameters: Parameters, environments: [Environment; 6]) -> Self {
        let this = Self::start_nodes(parameters, environments, 6).await;
        for server in &this.servers {
            wait_until(async || send_get(server, "/ready").await.0 == 200).await;
        }
        this
    }

    /// Starts the first `node_count` validators.
    pub async fn start_first(parameters: Parameters, node_count: u32) -> Self {
        Self::start_nodes(parameters, bind_environments(), node_count).await
    }

    pub async fn start_nodes(
        parameters: Parameters,
        environments: [Environment; 6],
        node_count: u32,
    ) -> Self {
        let builder = get_builder_key().public();
        let addresses =
            environments.iter().map(|environment| environment.socket.local_addr().unwrap());
        let network = build_development_network(parameters, addresses, builder, 100).unwrap();
        let directory = TempDir::new().unwrap();
        let mut this = Self { network, servers: Vec::new(), nodes: Vec::new(), directory };
        for (index, environment) in (0..node_count).zip(environments) {
            let node = this.start_node(index, environment).await;
            let path = this.get_data_directory(index);
            let settings = RpcSettings { listen_address: Some(ANY_ADDRESS), ..Default::default() };
            this.servers.push(Server::start(node.clone(), path, settings).unwrap());
            this.nodes.push(node);
        }
        this
    }

    fn get_data_directory(&self, index: u32) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    /// Starts validator `index` on its data directory, without a server.
    pub async fn start_node(&self, index: u32, environment: Environment) -> Arc<Node> {
        let (seed, path) = (development::get_seed(index), self.get_data_directory(index));
        let node = Node::start(self.network.clone(), seed, path, Settings::default(), environment);
        Arc::new(node.await.unwrap())
    }

    pub fn get_current_slot(&self) -> Slot {
        self.network.parameters().get_slot(SystemClock.now())
    }

    /// Returns a package that exports `file`.
    pub fn sign_package(&self, core: CoreIndex, file: &Bytes, key: &SigningKey) -> SignedPackage {
        let work = PackageBuilder::publish(file.clone()).build().unwrap();
        work.sign(&self.network, core, self.get_current_slot(), key)
    }
}

/// Returns a file in which any two segments differ.
pub fn build_file(file_len: usize) -> Bytes {
    (0..file_len).map(|offset| (offset % 251 + file_len) as u8).collect()
}

pub fn encode_extrinsics(package: &SignedPackage) -> Vec<AnyBytes> {
    package.extrinsics.iter().cloned().map(Into::into).collect()
}

pub fn build_submit_params(package: &SignedPackage) -> ArrayParams {
    rpc_params![package.core, AnyBytes(package.encoded.clone()), encode_extrinsics(package)]
}

pub fn connect_http(server: &Server) -> HttpClient {
    let builder = HttpClient::builder().max_request_size(32 << 20).max_response_size(32 << 20);
    builder
        .request_timeout(TEST_TIMEOUT)
        .build(format!("http://{}", server.local_address()))
        .unwrap()
}

pub async fn connect_websocket(server: &Server) -> WsClient {
    WsClientBuilder::new().build(format!("ws://{}", server.local_address())).await.unwrap()
}

pub fn expect_call_error<T: std::fmt::Debug>(result: Result<T, ClientError>) -> ErrorObjectOwned {
    match result {
        Err(ClientError::Call(error)) => error,
        result => panic!("expected a JSON-RPC error, got {result:?}"),
    }
}

/// Returns the status code and the body.
pub async fn send_get(server: &Server, path: &str) -> (u16, String) {
    let request = format!("GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n");
    send_request(server, &request).await
}

/// `request` must make the server close the connection.
pub async fn send_request(server: &Server, request: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(server.local_address()).await.unwrap();
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.into())
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TEST_TIMEOUT, poll).await.expect("the condition holds within TEST_TIMEOUT");
}
