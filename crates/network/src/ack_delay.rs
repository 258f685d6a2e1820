//! Long acknowledgement delay.
//!
//! quinn acknowledges a lone packet after 25 ms and has no setting for it. Most replies take longer,
//! since they wait for the disk, so the acknowledgement would cost a packet and two wake-ups of its
//! own. We advertise a larger `max_ack_delay` (RFC 9000, section 18.2) and run the timer late.

use std::{sync::Arc, time::Duration};

use bytes::Buf;
use quinn_proto::{
    ConnectError, ConnectionId, Side, VarInt,
    coding::Codec,
    crypto::{ClientConfig, Keys, ServerConfig, Session, UnsupportedVersion},
    transport_parameters::TransportParameters,
};

/// Exceeds the real delay by a margin, so that a busy host does not cause retransmissions.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(350);
/// Added to quinn's own 25 ms, on a connection that has nothing to send but acknowledgements.
pub(crate) const EXTRA_ACK_DELAY: Duration = Duration::from_millis(150);
const MAX_ACK_DELAY_ID: VarInt = VarInt::from_u32(0x0b);

/// A TLS configuration whose sessions advertise [`MAX_ACK_DELAY`].
pub(crate) struct WithAckDelay<T>(pub Arc<T>);

/// The fields are private, so the parameter is appended to their encoding, which omits defaults.
fn add_max_ack_delay(parameters: &TransportParameters, recipient: Side) -> TransportParameters {
    let (mut encoded, mut value) = (Vec::new(), Vec::new());
    parameters.write(&mut encoded);
    VarInt::from_u32(MAX_ACK_DELAY.as_millis() as u32).encode(&mut value);
    MAX_ACK_DELAY_ID.encode(&mut encoded);
    VarInt::from_u32(value.len() as u32).encode(&mut encoded);
    TransportParameters::read(recipient, &mut Buf::chain(&encoded[..], &value[..]))
        .expect("quinn's own parameters are valid and leave max_ack_delay at its default")
}

impl<T: ClientConfig> ClientConfig for WithAckDelay<T> {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        server_name: &str,
        parameters: &TransportParameters,
    ) -> Result<Box<dyn Session>, ConnectError> {
        let parameters = add_max_ack_delay(parameters, Side::Server);
        self.0.clone().start_session(version, server_name, &parameters)
    }
}

impl<T: ServerConfig> ServerConfig for WithAckDelay<T> {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        self.0.initial_keys(version, id)
    }

    fn retry_tag(&self, version: u32, original_id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.0.retry_tag(version, original_id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        version: u32,
        parameters: &TransportParameters,
    ) -> Box<dyn Session> {
        self.0.clone().start_session(version, &add_max_ack_delay(parameters, Side::Client))
    }
}
