//! QUIC parameters. `journal/transport.md` has the measurements behind them.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use quinn_proto::{ClientConfig, NoneTokenStore, ServerConfig, TransportConfig, crypto};
use ring::hmac;

use crate::{
    EndpointConfig, Error, PeerId, Result, Role,
    congestion::Path,
    engine::get_now,
    mtu::{MTU_RANGE, MtuCache},
    reordering::PacketFilter,
    resets::TaggedIdGenerator,
    tls::{QUIC_VERSION, Tls},
};

/// Exceeds the largest bundle, so that no transfer waits a round trip for credit.
pub(crate) const STREAM_WINDOW_BYTES: u32 = 16 << 20;
/// Leaves credit for other streams while the readers of two full streams are paused.
const CONNECTION_WINDOW_BYTES: u32 = 3 * STREAM_WINDOW_BYTES;
/// Holds the frames of `parity` until the engine next visits the connection.
const PARITY_BUFFER_BYTES: usize = 16 << 10;
/// quinn allocates table entries for the whole limit, so it starts low and grows with use.
pub(crate) const INITIAL_STREAM_LIMIT: u32 = 24;
/// Twice the time for which a client keeps an idle connection.
const UNTAGGED_ID_TIMEOUT: Duration = Duration::from_secs(600);

/// Builds the `quinn-proto` configuration of the endpoint and of each connection.
pub(crate) struct QuicSettings {
    config: EndpointConfig,
    tls: Arc<Tls>,
    server: ServerConfig,
    pub mtu_cache: MtuCache,
}

impl QuicSettings {
    pub fn new(config: EndpointConfig) -> Result<Self> {
        for (name, value) in [
            ("mtu", config.mtu),
            ("max_mtu", config.max_mtu),
            ("loopback_mtu", config.loopback_mtu),
        ] {
            if !MTU_RANGE.contains(&value) {
                return Err(Error::Setup(format!("{name} {value} is outside {MTU_RANGE:?}")));
            }
        }
        if config.link_mbit == 0 {
            return Err(Error::from_setup("link_mbit must be at least 1"));
        }
        let tls = Arc::new(Tls::new(&config).map_err(Error::from_setup)?);
        let server = ServerConfig::with_crypto(tls.clone());
        Ok(Self { config, tls, server, mtu_cache: MtuCache::default() })
    }

    pub fn get_config(&self) -> &EndpointConfig {
        &self.config
    }

    pub fn get_local_id(&self) -> PeerId {
        self.tls.local_id
    }

    /// Returns a seed that is specific to `purpose` and that other peers cannot predict.
    pub fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        let material = [&self.config.secret_key[..], &self.config.seed.to_le_bytes()].concat();
        blake3::derive_key(purpose, &material)
    }

    pub fn build_endpoint(&self, allow_mtu_discovery: bool) -> quinn_proto::Endpoint {
        // The reset key survives a restart, so the first packet on a stale connection ends it.
        let reset_key = blake3::derive_key("coreguard stateless reset", &self.config.secret_key);
        let reset_key = Arc::new(hmac::Key::new(hmac::HMAC_SHA256, &reset_key));
        let mut config = quinn_proto::EndpointConfig::new(reset_key);
        let id_generator = TaggedIdGenerator {
            key: blake3::derive_key("coreguard connection ID", &self.config.secret_key),
            untagged_deadline: (self.config.has_untagged_connections)
                .then(|| get_now() + UNTAGGED_ID_TIMEOUT),
        };
        config
            .cid_generator(move || Box::new(id_generator.clone()))
            .supported_versions(vec![QUIC_VERSION])
            // This interval is for all addresses together. `ResetLimiter` applies it to each one.
            .min_reset_interval(Duration::ZERO)
            // A datagram without that bit belongs to a batch.
            .grease_quic_bit(false)
            .max_udp_payload_size(*MTU_RANGE.end())
            .expect("MTU_RANGE is within QUIC's bounds");
        let server = (self.config.role == Role::Validator).then(|| Arc::new(self.server.clone()));
        let seed = self.derive_seed("coreguard quic");
        quinn_proto::Endpoint::new(Arc::new(config), server, allow_mtu_discovery, Some(seed))
    }

    pub fn build_client(
        &self,
        remote: SocketAddr,
        path: &Path,
        filter: &PacketFilter,
    ) -> ClientConfig {
        let crypto: Arc<dyn crypto::ClientConfig> = self.tls.clone();
        let mut client = ClientConfig::new(Arc::new(filter.wrap_crypto(crypto)));
        client.transport_config(self.build_transport(remote, path));
        client.token_store(Arc::new(NoneTokenStore));
        client
    }

    pub fn build_server(
        &self,
        remote: SocketAddr,
        path: &Path,
        filter: &PacketFilter,
    ) -> Arc<ServerConfig> {
        let mut server = self.server.clone();
        server.crypto = Arc::new(filter.wrap_crypto(server.crypto));
        server.transport_config(self.build_transport(remote, path));
        Arc::new(server)
    }

    fn build_transport(&self, remote: SocketAddr, path: &Path) -> Arc<TransportConfig> {
        let stream_limit = match self.config.role {
            Role::Validator => {
                INITIAL_STREAM_LIMIT.min(self.config.non_validator_limits.max_streams)
            }
            Role::Builder => 0,
        };
        let mut transport = TransportConfig::default();
        transport
            .max_concurrent_bidi_streams(stream_limit.into())
            .max_concurrent_uni_streams(0u32.into())
            .datagram_receive_buffer_size(Some(PARITY_BUFFER_BYTES))
            .datagram_send_buffer_size(PARITY_BUFFER_BYTES)
            // Without an idle timeout there is no need for keep-alives; see `engine::liveness`.
            .max_idle_timeout(None)
            .stream_receive_window(STREAM_WINDOW_BYTES.into())
            .receive_window(CONNECTION_WINDOW_BYTES.into())
            .send_window(CONNECTION_WINDOW_BYTES.into())
            .send_fairness(false)
            .congestion_controller_factory(Arc::new(path.clone()));
        self.mtu_cache.configure_transport(&mut transport, &self.config, remote);
        Arc::new(transport)
    }
}
