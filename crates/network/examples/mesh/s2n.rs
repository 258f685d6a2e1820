//! s2n-quic. Its client and server are separate endpoints, so each process has two sockets.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use coreguard_network::PeerDetails;
use s2n_quic::{
    Client, Connection, Server,
    client::Connect,
    connection::Handle,
    provider::{
        congestion_controller::{
            self, CongestionController, PathInfo, Publisher, RandomGenerator, RttEstimator,
            Timestamp, cubic,
        },
        connection_id, event, io,
        limits::Limits,
        tls::rustls,
    },
};
use tokio::io::AsyncRead;

use crate::{MESH_TIMEOUT, Options, TransportName, library::*, tls::Tls};

/// s2n-quic's MTU includes the IPv4 and UDP headers.
const UDP_OVERHEAD: u16 = 28;

static SENT_DATAGRAMS: AtomicU64 = AtomicU64::new(0);

pub struct S2n {
    client: Client,
    server_address: SocketAddr,
}

/// Applies the settings that the client's and the server's builder share, and starts the endpoint.
macro_rules! start_endpoint {
    ($endpoint:ty, $options:expr, $tls:expr) => {{
        let connection_ids = connection_id::default::Format::builder()
            .with_len(8)
            .expect("8 is a valid connection ID length")
            .with_handshake_connection_id_rotation(false)?;
        let builder = <$endpoint>::builder()
            .with_tls($tls)?
            .with_io(build_io($options.mtu + UDP_OVERHEAD)?)?
            .with_limits(build_limits($options)?)?
            .with_connection_id(connection_ids.build()?)?
            .with_event(DatagramCounter)?;
        if let TransportName::S2nCubic = $options.transport {
            let cubic =
                cubic::Builder::default().with_initial_congestion_window(CONGESTION_WINDOW_BYTES);
            builder.with_congestion_controller(cubic.build())?.start()?
        } else {
            builder.with_congestion_controller(FixedWindow::default())?.start()?
        }
    }};
}

fn build_io(mtu: u16) -> Result<io::Default> {
    Ok(io::Default::builder()
        .with_rx_socket(bind_udp_socket()?)?
        // 16 buffers of 64 KiB, as in the engine.
        .with_internal_recv_buffer_size(16 * usize::from(u16::MAX))?
        .with_internal_send_buffer_size(512 << 10)?
        .with_max_mtu(mtu)?
        .with_initial_mtu(mtu)?
        .with_base_mtu(mtu)?
        .build()?)
}

fn build_limits(options: &Options) -> Result<Limits> {
    Ok(Limits::new()
        .with_data_window(CONNECTION_WINDOW_BYTES.into())?
        .with_bidirectional_local_data_window(STREAM_WINDOW_BYTES.into())?
        .with_bidirectional_remote_data_window(STREAM_WINDOW_BYTES.into())?
        .with_max_send_buffer_size(STREAM_WINDOW_BYTES)?
        .with_max_open_local_bidirectional_streams(STREAM_LIMIT.into())?
        // Costs no memory, and MAX_STREAMS is sent only after a tenth of the limit is used.
        .with_max_open_remote_bidirectional_streams(1_000)?
        .with_max_open_local_unidirectional_streams(0)?
        .with_max_open_remote_unidirectional_streams(0)?
        .with_max_idle_timeout(Duration::ZERO)?
        .with_max_handshake_duration(MESH_TIMEOUT)?
        .with_max_ack_delay(Duration::from_millis(options.ack_delay_ms))?
        .with_max_active_connection_ids(2)?
        .with_active_connection_migration(false)?
        // A pure ACK never asks for an ACK of its own, as in quinn.
        .with_ack_elicitation_interval(u8::MAX)?
        .with_stream_batch_size(50)?)
}

impl Library for S2n {
    type Connection = Handle;

    fn bind(options: &Options, tls: Tls, accepted: Accepted<Self>) -> Result<Self> {
        let client = start_endpoint!(Client, options, rustls::Client::from(tls.client));
        let mut server = start_endpoint!(Server, options, rustls::Server::from(tls.server));
        let server_address = server.local_addr()?;
        tokio::spawn(async move {
            while let Some(connection) = server.accept().await {
                accepted.send((connection.remote_addr()?.port(), spawn_server(connection))).await?;
            }
            anyhow::Ok(())
        });
        Ok(Self { client, server_address })
    }

    fn get_addresses(&self) -> Result<(SocketAddr, u16)> {
        Ok((self.server_address, self.client.local_addr()?.port()))
    }

    async fn dial(&self, peer: &PeerDetails) -> Result<Handle> {
        let target =
            Connect::new(SocketAddr::from(peer.addr)).with_server_name(peer.id.to_string());
        Ok(spawn_server(self.client.connect(target).await?))
    }

    async fn send_chunks(
        connection: &Handle,
        mut chunks: [Bytes; 2],
    ) -> Result<impl AsyncRead + Send + Unpin> {
        let (reader, mut writer) = connection.clone().open_bidirectional_stream().await?.split();
        writer.send_vectored(&mut chunks).await?;
        writer.finish()?;
        Ok(reader)
    }

    fn count_sent_datagrams<'a>(_: impl Iterator<Item = &'a Handle>) -> u64 {
        SENT_DATAGRAMS.load(Ordering::Relaxed)
    }
}

fn spawn_server(mut connection: Connection) -> Handle {
    let handle = connection.handle();
    tokio::spawn(async move {
        while let Ok(Some(stream)) = connection.accept_bidirectional_stream().await {
            let (reader, mut writer) = stream.split();
            tokio::spawn(async move {
                writer.send_vectored(&mut prepare_reply(reader).await?).await?;
                anyhow::Ok(writer.finish()?)
            });
        }
    });
    handle
}

struct DatagramCounter;

impl event::Subscriber for DatagramCounter {
    type ConnectionContext = ();

    fn create_connection_context(&mut self, _: &event::ConnectionMeta, _: &event::ConnectionInfo) {}

    fn on_datagram_sent(
        &mut self,
        (): &mut (),
        _: &event::ConnectionMeta,
        _: &event::events::DatagramSent,
    ) {
        SENT_DATAGRAMS.fetch_add(1, Ordering::Relaxed);
    }
}

/// What the engine's controller does on a path without loss: one window, no slow start, no pacing.
#[derive(Clone, Debug, Default)]
struct FixedWindow {
    in_flight_bytes: u32,
}

impl congestion_controller::Endpoint for FixedWindow {
    type CongestionController = Self;

    fn new_congestion_controller(&mut self, _: PathInfo) -> Self {
        Self::default()
    }
}

impl CongestionController for FixedWindow {
    type PacketInfo = ();

    fn congestion_window(&self) -> u32 {
        CONGESTION_WINDOW_BYTES
    }

    fn bytes_in_flight(&self) -> u32 {
        self.in_flight_bytes
    }

    fn is_congestion_limited(&self) -> bool {
        self.in_flight_bytes >= CONGESTION_WINDOW_BYTES
    }

    fn requires_fast_retransmission(&self) -> bool {
        false
    }

    fn on_packet_sent<P: Publisher>(
        &mut self,
        _: Timestamp,
        len: usize,
        _: Option<bool>,
        _: &RttEstimator,
        _: &mut P,
    ) {
        self.in_flight_bytes += len as u32;
    }

    fn on_rtt_update<P: Publisher>(
        &mut self,
        _: Timestamp,
        _: Timestamp,
        _: &RttEstimator,
        _: &mut P,
    ) {
    }

    fn on_ack<P: Publisher>(
        &mut self,
        _: Timestamp,
        len: usize,
        (): (),
        _: &RttEstimator,
        _: &mut dyn RandomGenerator,
        _: Timestamp,
        _: &mut P,
    ) {
        self.in_flight_bytes -= len as u32;
    }

    fn on_packet_lost<P: Publisher>(
        &mut self,
        len: u32,
        (): (),
        _: bool,
        _: bool,
        _: &mut dyn RandomGenerator,
        _: Timestamp,
        _: &mut P,
    ) {
        self.in_flight_bytes -= len;
    }

    fn on_explicit_congestion<P: Publisher>(&mut self, _: u64, _: Timestamp, _: &mut P) {}

    fn on_mtu_update<P: Publisher>(&mut self, _: u16, _: &mut P) {}

    fn on_packet_discarded<P: Publisher>(&mut self, len: usize, _: &mut P) {
        self.in_flight_bytes -= len as u32;
    }

    fn earliest_departure_time(&self) -> Option<Timestamp> {
        None
    }
}
