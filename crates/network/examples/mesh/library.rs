//! The mesh and the wire format of `echo`, on a QUIC library that runs its own tasks.
//!
//! Unlike the engine, this has no failure detection, fallback dials or traffic scheduler.

use std::{
    collections::HashMap,
    net::{SocketAddr, UdpSocket},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use coreguard_network::PeerDetails;
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;
use socket2::{Domain, Socket, Type};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::{Semaphore, mpsc},
    time::{sleep, timeout},
};

use crate::{
    Options, Transport,
    echo::{KIND, MAX_LEN, Request, get_payload},
    tls::Tls,
};

// The engine's settings.
pub const STREAM_WINDOW_BYTES: u32 = 16 << 20;
pub const CONNECTION_WINDOW_BYTES: u32 = 3 * STREAM_WINDOW_BYTES;
pub const STREAM_LIMIT: u32 = 24;
/// 25 ms at 500 Mbit/s.
pub const CONGESTION_WINDOW_BYTES: u32 = 1_562_500;
const DIAL_SLOT_COUNT: usize = 4;
const DIAL_SLOT_TIMEOUT: Duration = Duration::from_millis(25);

/// A QUIC library's endpoint.
pub trait Library: Send + Sync + Sized + 'static {
    type Connection: Send + Sync;

    /// Binds the sockets, and sends each accepted connection and its remote port to `accepted`.
    fn bind(options: &Options, tls: Tls, accepted: Accepted<Self>) -> Result<Self>;
    /// Returns the address that accepts connections, and the port that dials.
    fn get_addresses(&self) -> Result<(SocketAddr, u16)>;
    fn dial(&self, peer: &PeerDetails) -> impl Future<Output = Result<Self::Connection>> + Send;
    /// Opens a stream, writes `chunks`, finishes it and returns its receiving half.
    fn send_chunks(
        connection: &Self::Connection,
        chunks: [Bytes; 2],
    ) -> impl Future<Output = Result<impl AsyncRead + Send + Unpin>> + Send;
    fn count_sent_datagrams<'a>(connections: impl Iterator<Item = &'a Self::Connection>) -> u64;
}

pub type Accepted<L> = mpsc::Sender<(u16, <L as Library>::Connection)>;

pub struct Mesh<L: Library> {
    library: Arc<L>,
    index: usize,
    sender: Accepted<L>,
    receiver: mpsc::Receiver<(u16, L::Connection)>,
    connections: Vec<Option<L::Connection>>,
}

/// Returns whether `index` dials `peer_index`. Each process dials half of the others.
pub fn is_initiator(index: usize, peer_index: usize) -> bool {
    index != peer_index && (index < peer_index) == (index + peer_index).is_multiple_of(2)
}

pub fn bind_udp_socket() -> Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(16 << 20)?;
    socket.set_send_buffer_size(1 << 20)?;
    socket.set_nonblocking(true)?;
    socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())?;
    Ok(socket.into())
}

impl<L: Library> Transport for Mesh<L> {
    fn bind(options: &Options, index: u16) -> Result<(Self, String)> {
        let tls = Tls::new(index, options.aws_lc)?;
        let (id, (sender, receiver)) = (tls.local_id, mpsc::channel(options.processes.into()));
        let library = Arc::new(L::bind(options, tls, sender.clone())?);
        let (address, dial_port) = library.get_addresses()?;
        let address = format!("{dial_port},{}", PeerDetails { id, addr: address.into() });
        let connections = Vec::new();
        Ok((Self { library, index: index.into(), sender, receiver, connections }, address))
    }

    async fn connect_mesh(&mut self, addresses: &[&str]) -> Result<u64> {
        let (mut index_by_port, mut targets) = (HashMap::new(), Vec::new());
        for (peer_index, address) in addresses.iter().enumerate() {
            let (port, peer) = address.split_once(',').context("no dial port")?;
            let (port, peer): (u16, PeerDetails) = (port.parse()?, peer.parse()?);
            index_by_port.insert(port, peer_index);
            targets.extend(is_initiator(self.index, peer_index).then_some((port, peer)));
        }
        targets.shuffle(&mut ChaCha8Rng::seed_from_u64(self.index as u64));
        let (dial_count, slots) = (targets.len() as u64, Arc::new(Semaphore::new(DIAL_SLOT_COUNT)));
        for (port, peer) in targets {
            let slot = slots.clone().acquire_owned().await?;
            let (library, sender) = (self.library.clone(), self.sender.clone());
            tokio::spawn(async move {
                let mut dial = std::pin::pin!(library.dial(&peer));
                let early_result = timeout(DIAL_SLOT_TIMEOUT, &mut dial).await;
                drop(slot);
                let result = match early_result {
                    Ok(result) => result,
                    Err(_) => dial.await,
                };
                match result {
                    Ok(connection) => drop(sender.send((port, connection)).await),
                    Err(error) => eprintln!("cannot dial {peer}: {error}"),
                }
            });
        }
        self.connections.resize_with(addresses.len(), || None);
        for _ in 1..addresses.len() {
            let (port, connection) = self.receiver.recv().await.context("no endpoint")?;
            self.connections[*index_by_port.get(&port).context("unknown port")?] = Some(connection);
        }
        Ok(dial_count)
    }

    async fn send_request(&self, peer_index: usize, request: Request) -> Result<()> {
        let connection = self.connections[peer_index].as_ref().context("no connection")?;
        let delay_ms = request.reply_delay.as_millis() as usize;
        let fields = [12, request.reply_len, delay_ms, request.fan_in, request.len];
        let mut header = vec![KIND];
        header.extend(fields.into_iter().flat_map(|field| (field as u32).to_le_bytes()));
        let mut reader =
            L::send_chunks(connection, [header.into(), get_payload(request.len)]).await?;
        let len = reader.read_u32_le().await? as usize;
        ensure!(len == request.reply_len, "the reply has {len} bytes, not {}", request.reply_len);
        read_last_message(&mut reader, len).await
    }

    fn count_sent_datagrams(&self) -> u64 {
        L::count_sent_datagrams(self.connections.iter().flatten())
    }
}

/// Reads a request, waits for its delay and returns the reply.
pub async fn prepare_reply(mut reader: impl AsyncRead + Unpin) -> Result<[Bytes; 2]> {
    let mut header = [0; 21];
    reader.read_exact(&mut header).await?;
    let mut fields = &header[5..];
    let [reply_len, delay_ms, _fan_in, len] = [(); 4].map(|()| fields.get_u32_le());
    read_last_message(&mut reader, len as usize).await?;
    if delay_ms > 0 {
        sleep(Duration::from_millis(delay_ms.into())).await;
    }
    Ok([Bytes::copy_from_slice(&reply_len.to_le_bytes()), get_payload(reply_len as usize)])
}

/// Copies `len` bytes into one buffer, as the engine does, and waits for the end of the stream.
async fn read_last_message(reader: &mut (impl AsyncRead + Unpin), len: usize) -> Result<()> {
    ensure!(len <= MAX_LEN, "message length {len} exceeds {MAX_LEN}");
    let mut message = Vec::with_capacity(len + 1).limit(len + 1);
    while reader.read_buf(&mut message).await? > 0 {}
    let actual_len = std::hint::black_box(message.get_ref()).len();
    ensure!(actual_len == len, "the message has {actual_len} bytes, not {len}");
    Ok(())
}
