//! Receiver-paced shards: each part is announced, and sent once its receiver has granted it.

use std::sync::Arc;

use coreguard_network::{Endpoint, Result};
use futures::future::try_join_all;
use tokio::sync::Semaphore;

use crate::echo::{self, MAX_LEN, Request, get_details, get_payload, serve_request};

const GRANTED_KIND: u8 = 201;
const PART_LEN: usize = 256 << 10;
/// Twice the link rate in bytes per second, because a granted sender may be busy.
const GRANTED_RATE: usize = 125_000_000;

fn is_enabled() -> bool {
    std::env::var("COREGUARD_VARIANT").is_ok_and(|variant| variant.contains("grants"))
}

pub async fn send_shard(from: &Endpoint, to: &Endpoint, shard: Request) -> Result<()> {
    if !is_enabled() {
        return shard.send(from, &get_details(to)).await;
    }
    let parts = (0..shard.len).step_by(PART_LEN).map(async |offset| {
        let len = PART_LEN.min(shard.len - offset);
        let mut stream = from.open(&get_details(to), GRANTED_KIND, shard.class).await?;
        stream.begin_message(len).await?;
        stream.receive(0).await?;
        stream.write(get_payload(len)).await?;
        stream.finish();
        stream.receive_end().await
    });
    try_join_all(parts).await.map(drop)
}

pub fn spawn_server(endpoint: &Endpoint) {
    if !is_enabled() {
        return echo::spawn_server(endpoint);
    }
    let (endpoint, window) = (endpoint.clone(), Arc::new(Semaphore::new(GRANTED_RATE)));
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            let rtt = endpoint.get_peer_state(&incoming.peer).rtt.unwrap_or_default();
            let window = window.clone();
            tokio::spawn(async move {
                if incoming.kind != GRANTED_KIND {
                    return serve_request(incoming).await;
                }
                let mut stream = incoming.stream;
                let len = stream.receive_len(MAX_LEN).await?;
                let rate = len as f64 / (rtt.as_secs_f64() + 0.025);
                let _grant = window.acquire_many(rate as u32).await;
                stream.send(get_payload(0)).await?;
                stream.read_exact(len).await?;
                stream.receive_end().await?;
                stream.finish();
                Ok(())
            });
        }
    });
}
