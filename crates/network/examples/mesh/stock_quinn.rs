//! The `quinn` crate: a task per connection, Cubic, and acknowledgements after 25 ms.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Result;
use bytes::Bytes;
use coreguard_network::PeerDetails;
use quinn::{
    ClientConfig, Connection, Endpoint, EndpointConfig, ServerConfig, TokioRuntime,
    TransportConfig,
    congestion::CubicConfig,
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use tokio::io::AsyncRead;

use crate::{Options, library::*, tls::Tls};

/// quinn batches 10 packets whatever their size, and the kernel refuses a batch over 64 KiB.
const MAX_OFFLOAD_MTU: u16 = 6_500;

pub struct Quinn(Endpoint);

impl Library for Quinn {
    type Connection = Connection;

    fn bind(options: &Options, tls: Tls, accepted: Accepted<Self>) -> Result<Self> {
        let mut cubic = CubicConfig::default();
        cubic.initial_window(CONGESTION_WINDOW_BYTES.into());
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(STREAM_LIMIT.into())
            .max_concurrent_uni_streams(0u32.into())
            .datagram_receive_buffer_size(None)
            .max_idle_timeout(None)
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            .receive_window(CONNECTION_WINDOW_BYTES.into())
            .send_window(CONNECTION_WINDOW_BYTES.into())
            .send_fairness(false)
            .initial_mtu(options.mtu)
            .mtu_discovery_config(None)
            .enable_segmentation_offload(options.mtu <= MAX_OFFLOAD_MTU)
            .congestion_controller_factory(Arc::new(cubic));
        let transport = Arc::new(transport);
        let mut server =
            ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls.server)?));
        server.transport_config(transport.clone()).migration(false);
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls.client)?));
        client.transport_config(transport).token_store(Arc::new(quinn::NoneTokenStore));
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(options.mtu)?;
        let mut endpoint =
            Endpoint::new(config, Some(server), bind_udp_socket()?, Arc::new(TokioRuntime))?;
        endpoint.set_default_client_config(client);
        let listener = endpoint.clone();
        tokio::spawn(async move {
            while let Some(incoming) = listener.accept().await {
                let accepted = accepted.clone();
                tokio::spawn(async move {
                    let connection = spawn_server(incoming.await?);
                    anyhow::Ok(
                        accepted.send((connection.remote_address().port(), connection)).await?,
                    )
                });
            }
        });
        Ok(Self(endpoint))
    }

    fn get_addresses(&self) -> Result<(SocketAddr, u16)> {
        Ok((self.0.local_addr()?, self.0.local_addr()?.port()))
    }

    async fn dial(&self, peer: &PeerDetails) -> Result<Connection> {
        Ok(spawn_server(self.0.connect(peer.addr.into(), &peer.id.to_string())?.await?))
    }

    async fn send_chunks(
        connection: &Connection,
        mut chunks: [Bytes; 2],
    ) -> Result<impl AsyncRead + Send + Unpin> {
        let (mut writer, reader) = connection.open_bi().await?;
        writer.write_all_chunks(&mut chunks).await?;
        writer.finish()?;
        Ok(reader)
    }

    fn count_sent_datagrams<'a>(connections: impl Iterator<Item = &'a Connection>) -> u64 {
        connections.map(|connection| connection.stats().udp_tx.datagrams).sum()
    }
}

fn spawn_server(connection: Connection) -> Connection {
    let acceptor = connection.clone();
    tokio::spawn(async move {
        while let Ok((mut writer, reader)) = acceptor.accept_bi().await {
            tokio::spawn(async move {
                writer.write_all_chunks(&mut prepare_reply(reader).await?).await?;
                anyhow::Ok(writer.finish()?)
            });
        }
    });
    connection
}
