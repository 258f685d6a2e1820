//! Receives the body of an HTTP call before it takes one of the sessions.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use jsonrpsee::core::BoxError;
use tokio::time::timeout;

use super::{Account, MAX_MESSAGE_LEN};
use crate::error::Error;

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// Memory is reserved in these steps, so that tiny frames do not each need a reservation.
const RESERVATION_LEN: usize = 64 << 10;

/// Returns `body`, or enough of it to exceed `MAX_MESSAGE_LEN`. Its bytes are charged to `account`
/// while they arrive. The outer error is the connection's, and the inner one a refusal.
pub async fn receive_body(
    account: &Arc<Account>,
    mut body: impl Body<Data = Bytes, Error: Into<BoxError>> + Unpin,
) -> Result<Result<Vec<u8>, Error>, BoxError> {
    // `jsonrpsee` refuses the request by its Content-Length.
    if body.size_hint().lower() > MAX_MESSAGE_LEN as u64 {
        return Ok(Ok(Vec::new()));
    }
    let (mut result, mut received_len) = (Ok((Vec::new(), Vec::new())), 0);
    // A refused body is read too, since many clients read no response before they have sent it.
    while received_len <= MAX_MESSAGE_LEN
        && let Some(frame) = timeout(IDLE_TIMEOUT, body.frame()).await?
    {
        let data = frame.map_err(Into::into)?.into_data().unwrap_or_default();
        received_len += data.len();
        result = result.and_then(|(mut contents, mut reservations)| {
            while reservations.len() < received_len / RESERVATION_LEN {
                reservations.push(account.reserve_request(RESERVATION_LEN)?);
            }
            contents.extend_from_slice(&data);
            Ok((contents, reservations))
        });
    }
    Ok(result.map(|(contents, _)| contents))
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, net::Ipv4Addr, num::NonZeroU32};

    use futures::{StreamExt, poll, stream};
    use http_body_util::{Full, StreamBody};
    use hyper::body::Frame;

    use super::*;
    use crate::limits::{Clients, REQUESTS};

    #[tokio::test(start_paused = true)]
    async fn stalled_body_is_charged_until_its_idle_timeout() {
        let mut clients = Clients::new(NonZeroU32::MAX);
        let (account, _) = clients.admit_connection(Ipv4Addr::LOCALHOST.into()).unwrap();
        let _other = account.reserve_request(REQUESTS.share - RESERVATION_LEN).unwrap();
        let data = Bytes::from(vec![0; RESERVATION_LEN]);
        let frames = stream::iter([Ok::<_, Infallible>(Frame::data(data.clone()))]);
        let body = StreamBody::new(frames.chain(stream::pending()));
        let mut stalled = Box::pin(receive_body(&account, body));
        assert!(poll!(&mut stalled).is_pending());
        assert!(receive_body(&account, Full::new(data.clone())).await.unwrap().is_err());
        assert!(timeout(Duration::from_secs(31), stalled).await.unwrap().is_err());
        assert_eq!(receive_body(&account, Full::new(data.clone())).await.unwrap().unwrap(), data);
    }
}
