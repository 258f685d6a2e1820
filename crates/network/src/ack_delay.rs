//! Long acknowledgement delay.
//!
//! quinn acknowledges a lone packet after 25 ms and has no setting for it. Most replies take longer,
//! since they wait for the disk, so the acknowledgement would cost a packet and two wake-ups of its
//! own. We advertise a larger `max_ack_delay` (RFC 9000, section 18.2) and run the timer late.

use std::time::Duration;

use quinn_proto::{VarInt, coding::Codec, transport_parameters::TransportParameters};

/// Exceeds the real delay by a margin, so that a busy host does not cause retransmissions.
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(350);
/// Added to quinn's own 25 ms, on a connection that has nothing to send but acknowledgements.
pub(crate) const EXTRA_ACK_DELAY: Duration = Duration::from_millis(150);
const MAX_ACK_DELAY_ID: VarInt = VarInt::from_u32(0x0b);

/// Encodes `parameters` with [`MAX_ACK_DELAY`]. Their fields are private, so it is appended to their
/// encoding, which omits defaults.
pub(crate) fn encode_parameters(parameters: &TransportParameters) -> Vec<u8> {
    let (mut encoded, mut value) = (Vec::new(), Vec::new());
    parameters.write(&mut encoded);
    VarInt::from_u32(MAX_ACK_DELAY.as_millis() as u32).encode(&mut value);
    MAX_ACK_DELAY_ID.encode(&mut encoded);
    VarInt::from_u32(value.len() as u32).encode(&mut encoded);
    [encoded, value].concat()
}
