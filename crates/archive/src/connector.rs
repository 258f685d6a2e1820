//! Adapts the responses of an untrusted S3 server to what `object_store` expects.

use std::{convert::Infallible, io, sync::Arc};

use async_trait::async_trait;
use bytes::{Buf, Bytes};
use futures::{StreamExt, TryStreamExt};
use http::{
    HeaderMap, StatusCode,
    header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE},
};
use http_body_util::BodyExt;
use object_store::{
    ClientOptions, PutPayload,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
        HttpResponse, HttpResponseBody, HttpService, ReqwestConnector,
    },
};
use tokio::{sync::oneshot, time::sleep};

use crate::get_transfer_timeout;

/// The most that Linux buffers for a socket by default, by `tcp_wmem`.
const MAX_BUFFERED_LEN: u64 = 4 << 20;
/// `object_store` would collect an error's whole body. S3 names the cause at its start.
const MAX_ERROR_BODY_LEN: usize = 1_024;

#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Service(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Service(HttpClient);

impl Service {
    async fn execute_request(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let range = parse_range(request.headers());
        let response = self.0.execute(request).await?;
        Ok(match (response.status(), range) {
            (StatusCode::OK, Some(range)) => select_range(response, range),
            (status, _) if status.is_success() => response,
            _ => truncate_body(response).await,
        })
    }
}

#[async_trait]
impl HttpService for Service {
    /// `reqwest` sets `TCP_USER_TIMEOUT` to 30 s, which ends an upload that stalls. So the timeout here
    /// starts once the socket has the whole body.
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let ((parts, body), (sender, receiver)) = (request.into_parts(), oneshot::channel());
        let buffered_len = MAX_BUFFERED_LEN.min(body.content_length() as u64);
        let request = HttpRequest::from_parts(parts, track_body(body, sender).await?);
        let wait_for_silence = async {
            _ = receiver.await;
            sleep(get_transfer_timeout(buffered_len)).await;
        };
        tokio::select! {
            result = self.execute_request(request) => result,
            () = wait_for_silence => {
                let error = io::Error::new(io::ErrorKind::TimedOut, "the server sends no response");
                Err(HttpError::new(HttpErrorKind::Timeout, error))
            }
        }
    }
}

/// A part of a request's body, which the HTTP client drops once it has written it.
struct TrackedPart {
    bytes: Bytes,
    _sender: Arc<oneshot::Sender<Infallible>>,
}

impl AsRef<[u8]> for TrackedPart {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns `body`, and drops `sender` once that is written. Only an object's body can be long.
async fn track_body(
    body: HttpRequestBody,
    sender: oneshot::Sender<Infallible>,
) -> Result<HttpRequestBody, HttpError> {
    if body.as_bytes().is_some() {
        return Ok(body);
    }
    let sender = Arc::new(sender);
    let track_part = |bytes| Bytes::from_owner(TrackedPart { bytes, _sender: sender.clone() });
    let parts: Vec<_> = body.into_data_stream().map_ok(track_part).try_collect().await?;
    Ok(PutPayload::from_iter(parts).into())
}

/// Returns the first and the last requested offset.
fn parse_range(headers: &HeaderMap) -> Option<(u64, u64)> {
    let (first, last) =
        headers.get(RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    first.parse().ok().zip(last.parse().ok())
}

/// RFC 9110 lets a server answer a range with the whole object, which `object_store` refuses. The
/// returned body starts at `first`, and may continue after `last`.
fn select_range(mut response: HttpResponse, (first, last): (u64, u64)) -> HttpResponse {
    let len = response.headers().get(CONTENT_LENGTH);
    let Some(len) = len.and_then(|value| value.to_str().ok()?.parse::<u64>().ok()) else {
        return response;
    };
    if first >= len {
        *response.status_mut() = StatusCode::RANGE_NOT_SATISFIABLE;
        return response.map(|_| Vec::new().into());
    }
    *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    let value = format!("bytes {first}-{}/{len}", last.min(len - 1));
    response.headers_mut().insert(CONTENT_RANGE, value.try_into().expect("it is ASCII"));
    let mut skip_len = first;
    response.map(|body| {
        HttpResponseBody::new(body.map_frame(move |mut frame| {
            if let Some(data) = frame.data_mut() {
                let len = skip_len.min(data.len() as u64);
                data.advance(len as usize);
                skip_len -= len;
            }
            frame
        }))
    })
}

/// Keeps the start of the body, as one line of text.
async fn truncate_body(response: HttpResponse) -> HttpResponse {
    let (parts, body) = response.into_parts();
    let (mut bytes, mut chunks) = (Vec::new(), body.bytes_stream());
    while bytes.len() < MAX_ERROR_BODY_LEN
        && let Some(Ok(chunk)) = chunks.next().await
    {
        bytes.extend(chunk.iter().take(MAX_ERROR_BODY_LEN - bytes.len()));
    }
    let text = String::from_utf8_lossy(&bytes).replace(char::is_control, " ");
    HttpResponse::from_parts(parts, text.into())
}

#[cfg(test)]
mod tests {
    use std::{future::pending, time::Duration};

    use tokio::time::{Instant, timeout};

    use super::*;

    /// Takes this long to write a body, and gets no response.
    #[derive(Debug)]
    struct SilentServer(Duration);

    #[async_trait]
    impl HttpService for SilentServer {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            sleep(self.0).await;
            drop(request);
            pending().await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timeout_of_a_put_starts_after_its_upload() {
        for (len, upload_secs, expected_secs) in [(1_000, 0, 30), (25 << 20, 500, 594)] {
            let service = Service(HttpClient::new(SilentServer(Duration::from_secs(upload_secs))));
            let (body, start_time) = (PutPayload::from(vec![0; len]), Instant::now());
            let call = service.call(HttpRequest::new(body.into()));
            let result = timeout(Duration::from_secs(3_600), call).await.unwrap();
            assert_eq!(result.unwrap_err().kind(), HttpErrorKind::Timeout);
            assert_eq!(start_time.elapsed().as_secs(), expected_secs);
        }
    }
}
