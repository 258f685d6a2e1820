//! One request and its reply, and the meaning of a stream's error.

use bytes::Bytes;
use coreguard_network::{Endpoint, Error, PeerDetails, Stream, TrafficClass};
use coreguard_protocol::{Reason, Refusal};

/// Opens a stream of `kind`, sends `request` unless it is `None`, and ends the sending direction.
pub async fn send_request(
    endpoint: &Endpoint,
    peer: &PeerDetails,
    kind: u8,
    class: TrafficClass,
    request: impl Into<Option<Bytes>>,
) -> Result<Stream, Error> {
    let mut stream = endpoint.open(peer, kind, class).await?;
    stream.send_all(request.into()).await?;
    stream.finish();
    Ok(stream)
}

/// Calls [`send_request`] and returns the only reply message. The caller applies a timeout.
pub async fn exchange(
    endpoint: &Endpoint,
    peer: &PeerDetails,
    kind: u8,
    class: TrafficClass,
    request: impl Into<Option<Bytes>>,
    max_reply_len: usize,
) -> Result<Bytes, Error> {
    let mut stream = send_request(endpoint, peer, kind, class, request).await?;
    let reply = stream.receive(max_reply_len).await?;
    stream.receive_end().await?;
    Ok(reply)
}

/// Returns the refusal with which the peer ended the stream, if it gave one.
pub fn find_refusal(error: &Error) -> Option<Refusal> {
    match *error {
        Error::Reset(code) | Error::Stopped(code) => Refusal::from_stream_code(code),
        _ => None,
    }
}

/// Returns the peer's refusal, or else the reason that describes `error` best.
pub fn to_refusal(error: Error) -> Refusal {
    find_refusal(&error).unwrap_or_else(|| {
        Refusal::from(match error {
            Error::MessageTooLarge { .. } => Reason::Oversize,
            Error::UnexpectedEnd | Error::UnexpectedData => Reason::Malformed,
            Error::Unreachable(_)
            | Error::ConnectionLost(_)
            | Error::Reset(_)
            | Error::Stopped(_) => Reason::Timeout,
            _ => Reason::LocalFailure,
        })
    })
}
