//! Receives the body of an HTTP call before it takes one of the sessions.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Body;
use jsonrpsee::core::BoxError;
use tokio::{
    io::{AsyncRead, AsyncReadExt, copy, sink},
    time::{sleep, timeout},
};

use super::{Account, MAX_MESSAGE_LEN, socket::EVICTION_TIMEOUT};
use crate::error::Error;

const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(30);
/// Several times the largest body of this port, or of the gateway.
const MAX_DISCARDED_LEN: u64 = 128 << 20;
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
    let (mut result, received_len) = (Ok((Vec::new(), Vec::new())), AtomicUsize::new(0));
    let receive_frames = async {
        // A refused body is read too, since many clients read no response before they have sent it.
        while received_len.load(Relaxed) <= MAX_MESSAGE_LEN
            && let Some(frame) = timeout(IDLE_TIMEOUT, body.frame()).await?
        {
            let data = frame.map_err(Into::into)?.into_data().unwrap_or_default();
            let len = received_len.fetch_add(data.len(), Relaxed) + data.len();
            result = result.and_then(|(mut contents, mut reservations)| {
                while reservations.len() < len / RESERVATION_LEN {
                    reservations.push(account.reserve_upload(RESERVATION_LEN)?);
                }
                contents.extend_from_slice(&data);
                Ok((contents, reservations))
            });
        }
        Ok(result.map(|(contents, _)| contents))
    };
    tokio::select! {
        biased;
        result = receive_frames => result,
        () = wait_for_eviction(&received_len, || account.count_refused_uploads()) => {
            Err("the body is too slow, and other requests need its memory".into())
        }
    }
}

/// Returns once a body should yield to others: `count_refusals` rose during 15 s in which `received_len`
/// grew by less than a tenth, or by less than 64 KiB. At a steady rate, such a large body takes over 150 s.
pub async fn wait_for_eviction(received_len: &AtomicUsize, count_refusals: impl Fn() -> u64) {
    loop {
        let (initial_len, refusal_count) = (received_len.load(Relaxed), count_refusals());
        sleep(EVICTION_TIMEOUT).await;
        if received_len.load(Relaxed) < initial_len + RESERVATION_LEN.max(initial_len / 10)
            && count_refusals() != refusal_count
        {
            return;
        }
    }
}

/// Reads the rest of a refused request from `socket`, whose HTTP connection has ended. Closing a
/// socket with unread data resets it, and a client that is still writing would lose the response.
pub async fn discard_input(socket: impl AsyncRead + Unpin) {
    _ = timeout(DISCARD_TIMEOUT, copy(&mut socket.take(MAX_DISCARDED_LEN), &mut sink())).await;
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, net::Ipv4Addr, num::NonZeroU32};

    use futures::{FutureExt, StreamExt, poll, stream};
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

    #[tokio::test(start_paused = true)]
    async fn trickling_bodies_leave_room_for_calls_and_are_evicted_once_a_body_is_refused() {
        let mut clients = Clients::new(NonZeroU32::MAX);
        let mut connect = || clients.admit_connection(Ipv4Addr::LOCALHOST.into()).unwrap().0;
        let data = Bytes::from(vec![0; 16 << 20]);
        let mut start_upload = || {
            let trickle = stream::repeat(Bytes::from_static(b" "))
                .then(|byte| sleep(Duration::from_secs(10)).map(|()| byte));
            let frames = stream::iter([data.clone()]).chain(trickle);
            let body = StreamBody::new(frames.map(Frame::data).map(Ok::<_, Infallible>).boxed());
            let account = connect();
            tokio::spawn(async move { receive_body(&account, body).await.is_ok() })
        };
        let first = start_upload();
        sleep(Duration::from_secs(60)).await;
        assert!(!first.is_finished());

        (1..REQUESTS.total / data.len()).for_each(|_| drop(start_upload()));
        sleep(Duration::from_secs(1)).await;
        assert!(connect().reserve_request(MAX_MESSAGE_LEN).is_ok());
        assert!(receive_body(&connect(), Full::new(data.clone())).await.unwrap().is_err());
        sleep(Duration::from_secs(31)).await;
        assert!(first.is_finished());
        assert!(receive_body(&connect(), Full::new(data.clone())).await.unwrap().is_ok());
    }
}
