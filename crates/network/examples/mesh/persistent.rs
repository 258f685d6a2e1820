//! This crate's engine, with one stream per peer for the requests and replies of both directions.
//!
//! A frame is two messages: a header (request ID, reply length, reply delay) and a payload. In a
//! reply, the reply length is `REPLY_MARKER`.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use coreguard_network::{ReceiveHalf, SendHalf, Stream, TrafficClass};
use tokio::{
    sync::{Mutex, oneshot},
    time::sleep,
};

use crate::{
    Options, Transport,
    echo::{KIND, MAX_LEN, Request, get_payload},
    engine::Engine,
    library::is_initiator,
};

const REPLY_MARKER: u32 = u32::MAX;

/// The callers that await a reply, by request ID. One table for all peers saves memory.
type Waiters = Arc<parking_lot::Mutex<HashMap<u32, oneshot::Sender<Bytes>>>>;
type Writer = Arc<Mutex<SendHalf>>;

pub struct Persistent {
    engine: Engine,
    index: usize,
    writers: Vec<Option<Writer>>,
    waiters: Waiters,
    next_request_id: AtomicU32,
}

impl Persistent {
    fn insert_stream(&mut self, peer_index: usize, mut stream: Stream) {
        stream.set_class(TrafficClass::Shards);
        let (writer, reader) = stream.split();
        let writer = Arc::new(Mutex::new(writer));
        tokio::spawn(read_frames(reader, writer.clone(), self.waiters.clone()));
        self.writers[peer_index] = Some(writer);
    }
}

impl Transport for Persistent {
    fn bind(options: &Options, index: u16) -> Result<(Self, String)> {
        let (engine, address) = Engine::bind_without_server(options, index)?;
        let (waiters, next_request_id) = Default::default();
        let writers = vec![None; options.processes.into()];
        Ok((Self { engine, index: index.into(), writers, waiters, next_request_id }, address))
    }

    async fn connect_mesh(&mut self, addresses: &[&str]) -> Result<u64> {
        self.engine.connect_mesh(addresses).await
    }

    async fn open_streams(&mut self) -> Result<()> {
        let (endpoint, validators) = (self.engine.endpoint.clone(), self.engine.validators.clone());
        let mut accept_count = validators.len() - 1;
        for peer_index in (self.index + 1..validators.len()).chain(0..self.index) {
            if is_initiator(self.index, peer_index) {
                let peer = &validators[peer_index];
                // An overloaded host makes a peer unreachable for a moment.
                let stream = loop {
                    sleep(Duration::from_millis(4)).await;
                    if let Ok(stream) = endpoint.open(peer, KIND, TrafficClass::Shards).await {
                        break stream;
                    }
                };
                self.insert_stream(peer_index, stream);
                accept_count -= 1;
            }
        }
        for _ in 0..accept_count {
            let incoming = endpoint.accept().await.context("the endpoint is closed")?;
            let peer_index = validators.iter().position(|peer| peer.id == incoming.peer);
            self.insert_stream(peer_index.context("unknown peer")?, incoming.stream);
        }
        Ok(())
    }

    async fn send_request(&self, peer_index: usize, request: Request) -> Result<()> {
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().insert(id, sender);
        let writer = self.writers[peer_index].as_ref().context("no stream")?;
        let header = [id, request.reply_len as u32, request.reply_delay.as_millis() as u32];
        write_frame(writer, header, request.len).await?;
        let len = receiver.await?.len();
        ensure!(len == request.reply_len, "the reply has {len} bytes, not {}", request.reply_len);
        Ok(())
    }

    fn count_sent_datagrams(&self) -> u64 {
        self.engine.count_sent_datagrams()
    }
}

async fn write_frame(writer: &Writer, header: [u32; 3], payload_len: usize) -> Result<()> {
    let header = Bytes::from(header.map(u32::to_le_bytes).concat());
    Ok(writer.lock().await.send_all([header, get_payload(payload_len)]).await?)
}

async fn read_frames(mut reader: ReceiveHalf, writer: Writer, waiters: Waiters) -> Result<()> {
    loop {
        let mut header = reader.receive(12).await?;
        let [id, reply_len, delay_ms] = [(); 3].map(|()| header.get_u32_le());
        let payload = reader.receive(MAX_LEN).await?;
        if reply_len == REPLY_MARKER {
            // The caller may have timed out.
            let _ = waiters.lock().remove(&id).context("unknown request ID")?.send(payload);
            continue;
        }
        let writer = writer.clone();
        tokio::spawn(async move {
            if delay_ms > 0 {
                sleep(Duration::from_millis(delay_ms.into())).await;
            }
            write_frame(&writer, [id, REPLY_MARKER, 0], reply_len as usize).await
        });
    }
}
