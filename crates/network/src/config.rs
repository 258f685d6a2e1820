//! Settings of an endpoint, and the arithmetic of link rates.

use std::time::Duration;

/// The part that an endpoint plays in the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Accepts connections and streams.
    Validator,
    /// A client: dials with the `/builder` ALPN suffix and accepts neither connections nor streams.
    Builder,
}

/// Limits on peers that are not in the validator set.
#[derive(Clone, Copy, Debug)]
pub struct NonValidatorLimits {
    /// Connections in total. Past the limit, the least recently used one is closed.
    pub max_connections: usize,
    /// Concurrent streams on one connection.
    pub max_streams: u32,
    /// Bytes in total that were received but not read, or that dropped streams have yet to deliver.
    /// Past the limit, the connection with the largest product of bytes and their age is closed.
    pub max_buffered_bytes: usize,
}

impl Default for NonValidatorLimits {
    fn default() -> Self {
        Self { max_connections: 1_024, max_streams: 64, max_buffered_bytes: 128 << 20 }
    }
}

/// Settings of an [`Endpoint`](crate::Endpoint).
#[derive(Clone)]
pub struct EndpointConfig {
    /// The Ed25519 seed of this peer's identity.
    pub secret_key: [u8; 32],
    /// Its first four bytes go into the ALPN, so peers of other networks fail the handshake.
    pub network_id: [u8; 32],
    /// Whether the endpoint accepts connections.
    pub role: Role,
    /// Initial UDP payload size, 1,200 to 16,000.
    pub mtu: u16,
    /// The limit of path MTU discovery, 1,200 to 16,000. Toward a public address, discovery also
    /// ends at 1,452, and toward a private one at the MTU of the route.
    pub max_mtu: u16,
    /// UDP payload size for loopback addresses, 1,200 to 16,000. The MTU of the route also limits it.
    pub loopback_mtu: u16,
    /// The expected uplink rate in Mbit/s. The send rate starts here and then adapts.
    pub link_mbit: u32,
    /// Seeds the dial order and QUIC's non-cryptographic choices.
    pub seed: u64,
    /// Whether the previous process of this identity was release 0.3.0 or older. Its connection IDs
    /// cannot be validated, so for some minutes a packet with any ID gets a stateless reset.
    pub has_untagged_connections: bool,
    /// Limits on peers that are not validators.
    pub non_validator_limits: NonValidatorLimits,
    /// As [`NonValidatorLimits::max_buffered_bytes`], for all other connections together.
    pub max_validator_buffered_bytes: usize,
    /// Observes or alters outgoing messages, for tests.
    #[cfg(feature = "fault-injection")]
    pub interceptor: Option<std::sync::Arc<dyn crate::Interceptor>>,
}

impl EndpointConfig {
    /// Returns the default settings for the given identity.
    pub fn new(secret_key: [u8; 32], network_id: [u8; 32], role: Role) -> Self {
        Self {
            secret_key,
            network_id,
            role,
            // Every IPv6 path carries 1,280 bytes, of which the IP and UDP headers take 48.
            mtu: 1_232,
            max_mtu: 16_000,
            loopback_mtu: 16_000,
            link_mbit: 500,
            seed: 0,
            has_untagged_connections: false,
            non_validator_limits: NonValidatorLimits::default(),
            max_validator_buffered_bytes: 512 << 20,
            #[cfg(feature = "fault-injection")]
            interceptor: None,
        }
    }

    /// Returns `link_mbit` in bytes per second.
    pub(crate) fn get_link_rate(&self) -> f64 {
        f64::from(self.link_mbit) * 125_000.0
    }
}

/// Returns the time that `byte_count` bytes take at `rate_mbit` Mbit/s. A rate of 0 counts as 1.
pub fn get_transfer_time(byte_count: usize, rate_mbit: u32) -> Duration {
    Duration::from_nanos(8_000 * byte_count as u64) / rate_mbit.max(1)
}
