//! One untyped request and its reply.

use bytes::Bytes;
use coreguard_network::{Endpoint, Error, PeerDetails, Stream, TrafficClass};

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
