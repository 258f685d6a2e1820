//! Adapts the responses of an untrusted S3 server to what `object_store` expects.

use async_trait::async_trait;
use bytes::Buf;
use futures::StreamExt;
use http::{
    HeaderMap, StatusCode,
    header::{CONTENT_LENGTH, CONTENT_RANGE, RANGE},
};
use http_body_util::BodyExt;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpResponseBody,
        HttpService, ReqwestConnector,
    },
};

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

#[async_trait]
impl HttpService for Service {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let range = parse_range(request.headers());
        let response = self.0.execute(request).await?;
        Ok(match (response.status(), range) {
            (StatusCode::OK, Some(range)) => select_range(response, range),
            (status, _) if status.is_success() => response,
            _ => truncate_body(response).await,
        })
    }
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
