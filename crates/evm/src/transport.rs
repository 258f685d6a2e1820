//! The HTTP client of an EVM node. With HTTP/2, a request's timeout resets only its stream, so all later
//! requests would use the same dead connection. A request without a result therefore discards the client.

use std::{sync::Arc, time::Duration};

use jsonrpsee::{
    core::{ClientError, client::ClientT},
    http_client::HttpClient,
};
use parking_lot::Mutex;
use serde_json::Value;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Transport {
    url: String,
    /// `None` until the next request, after one without a result.
    client: Mutex<Option<Arc<HttpClient>>>,
}

/// Discards `client` on drop, since a caller's shorter timeout cancels a request.
struct RequestGuard<'a> {
    transport: &'a Transport,
    client: Arc<HttpClient>,
    has_result: bool,
}

impl Drop for RequestGuard<'_> {
    fn drop(&mut self) {
        let mut present = self.transport.client.lock();
        present.take_if(|present| !self.has_result && Arc::ptr_eq(present, &self.client));
    }
}

impl Transport {
    pub fn new(url: &str) -> Result<Self, ClientError> {
        let transport = Self { url: url.into(), client: Mutex::default() };
        transport.get_client().map(|_| transport)
    }

    fn get_client(&self) -> Result<Arc<HttpClient>, ClientError> {
        let mut present = self.client.lock();
        let client = match present.take() {
            Some(client) => client,
            None => HttpClient::builder().request_timeout(REQUEST_TIMEOUT).build(&self.url)?.into(),
        };
        Ok(present.insert(client).clone())
    }

    pub async fn send_request(&self, method: &str, params: &[Value]) -> Result<Value, ClientError> {
        let mut guard =
            RequestGuard { transport: self, client: self.get_client()?, has_result: false };
        let result = guard.client.request(method, params).await;
        guard.has_result = !matches!(result, Err(ClientError::RequestTimeout));
        result
    }
}
