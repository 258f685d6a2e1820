//! Identities and a small request protocol, shared by the tests and the benchmarks.

use std::time::Duration;

use bytes::{Buf, Bytes};
use coreguard_network::{
    Endpoint, EndpointConfig, Incoming, PeerDetails, Result, Role, TrafficClass,
};
use tokio::time::sleep;

pub const KIND: u8 = 200;
pub const MAX_LEN: usize = 16 << 20;
static PAYLOAD: [u8; MAX_LEN] = [0; MAX_LEN];

pub fn create_config(index: u16, role: Role) -> EndpointConfig {
    EndpointConfig::new(*blake3::hash(&index.to_le_bytes()).as_bytes(), [9; 32], role)
}

pub fn get_details(endpoint: &Endpoint) -> PeerDetails {
    PeerDetails { id: endpoint.local_id(), addr: endpoint.local_address().into() }
}

pub fn get_payload(len: usize) -> Bytes {
    Bytes::from_static(&PAYLOAD[..len])
}

/// An upload that the server answers, after `reply_delay`, with `reply_len` bytes.
#[derive(Clone, Copy)]
pub struct Request {
    pub class: TrafficClass,
    pub len: usize,
    pub reply_len: usize,
    pub reply_delay: Duration,
    /// The number of servers that get this request at once.
    pub fan_in: usize,
}

impl Request {
    pub fn new(class: TrafficClass, len: usize) -> Self {
        Self { class, len, reply_len: 66, reply_delay: Duration::ZERO, fan_in: 1 }
    }

    /// Sends the request and waits for the whole reply.
    pub async fn send(self, endpoint: &Endpoint, peer: &PeerDetails) -> Result<()> {
        let header =
            [self.reply_len as u32, self.reply_delay.as_millis() as u32, self.fan_in as u32];
        let header = Bytes::from(header.map(u32::to_le_bytes).concat());
        let len = header.len() + self.len.max(self.reply_len);
        let mut stream = match self.class {
            // As a validator pushes its shards.
            TrafficClass::Shards => endpoint.open_short(peer, KIND, self.class, len).await?,
            _ => endpoint.open(peer, KIND, self.class).await?,
        };
        stream.send_all([header, get_payload(self.len)]).await?;
        stream.finish();
        assert_eq!(stream.receive(MAX_LEN).await?.len(), self.reply_len);
        stream.receive_end().await
    }
}

/// Answers every [`Request`] that `endpoint` receives.
pub fn spawn_server(endpoint: &Endpoint) {
    let endpoint = endpoint.clone();
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            tokio::spawn(serve_request(incoming));
        }
    });
}

async fn serve_request(Incoming { mut stream, .. }: Incoming) -> Result<()> {
    let mut header = stream.receive(12).await?;
    let (reply_len, delay_ms) = (header.get_u32_le(), header.get_u32_le());
    stream.set_fan_in(header.get_u32_le() as usize);
    stream.receive(MAX_LEN).await?;
    stream.receive_end().await?;
    if delay_ms > 0 {
        sleep(Duration::from_millis(delay_ms.into())).await;
    }
    stream.send(get_payload(reply_len as usize)).await?;
    stream.finish();
    Ok(())
}
