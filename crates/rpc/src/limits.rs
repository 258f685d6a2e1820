//! The limits on sizes, connections, memory and the call rate.

use std::{num::NonZeroU32, sync::Arc};

use coreguard_runtime::{ByteBudget, BytePermit};
use futures::future::{Either, ready};
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use jsonrpsee::{
    MethodResponse,
    core::middleware::{Batch, Notification, RpcServiceT},
    server::{BatchRequestConfig, ServerConfig},
    types::{Id, Request},
};

use crate::error::Error;

/// Open HTTP connections. Further ones wait in the kernel's accept queue.
pub const MAX_HTTP_CONNECTIONS: usize = 64;
/// WebSocket connections and running HTTP calls together.
const MAX_RPC_SESSIONS: u32 = 32;
/// The largest bundle, or 3,072 segments, in Base64.
const MAX_MESSAGE_LEN: u32 = 20 << 20;
const MAX_BATCH_LEN: u32 = 16;
const MAX_SUBSCRIPTIONS_PER_CONNECTION: u32 = 64;
/// Messages that wait for a slow WebSocket client.
const MESSAGE_QUEUE_LEN: u32 = 16;
/// Packages being submitted and segments being fetched.
const MAX_DATA_BYTES: usize = 256 << 20;

pub fn build_server_config() -> ServerConfig {
    ServerConfig::builder()
        .max_connections(MAX_RPC_SESSIONS)
        .max_request_body_size(MAX_MESSAGE_LEN)
        .max_response_body_size(MAX_MESSAGE_LEN)
        .set_batch_request_config(BatchRequestConfig::Limit(MAX_BATCH_LEN))
        .max_subscriptions_per_connection(MAX_SUBSCRIPTIONS_PER_CONNECTION)
        .set_message_buffer_capacity(MESSAGE_QUEUE_LEN)
        .enable_ws_ping(Default::default())
        .build()
}

/// The limits that all connections share.
pub struct Limits {
    max_calls_per_second: NonZeroU32,
    call_limiter: DefaultDirectRateLimiter,
    data_budget: ByteBudget,
}

impl Limits {
    pub fn new(max_calls_per_second: NonZeroU32) -> Self {
        Self {
            max_calls_per_second,
            call_limiter: RateLimiter::direct(Quota::per_second(max_calls_per_second)),
            data_budget: ByteBudget::new(MAX_DATA_BYTES),
        }
    }

    pub fn reserve_bytes(&self, byte_count: usize) -> Result<BytePermit, Error> {
        let quantity = "bytes of packages and segments in memory";
        self.data_budget
            .try_acquire(byte_count)
            .ok_or(Error::Busy { quantity, limit: MAX_DATA_BYTES })
    }

    fn admit_calls(&self, call_count: usize) -> Result<(), Error> {
        if (0..call_count).all(|_| self.call_limiter.check().is_ok()) {
            return Ok(());
        }
        let limit = self.max_calls_per_second.get() as usize;
        Err(Error::Busy { quantity: "calls per second", limit })
    }
}

/// Applies the call rate limit to HTTP requests and WebSocket messages alike.
#[derive(Clone)]
pub struct RateLimit<S> {
    pub service: S,
    pub limits: Arc<Limits>,
}

impl<S> RpcServiceT for RateLimit<S>
where
    S: RpcServiceT<MethodResponse = MethodResponse, BatchResponse = MethodResponse>,
{
    type MethodResponse = MethodResponse;
    type BatchResponse = MethodResponse;
    type NotificationResponse = S::NotificationResponse;

    fn call<'a>(&self, request: Request<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        match self.limits.admit_calls(1) {
            Ok(()) => Either::Left(self.service.call(request)),
            Err(error) => Either::Right(ready(MethodResponse::error(request.id, error))),
        }
    }

    fn batch<'a>(&self, batch: Batch<'a>) -> impl Future<Output = MethodResponse> + Send + 'a {
        match self.limits.admit_calls(batch.len()) {
            Ok(()) => Either::Left(self.service.batch(batch)),
            Err(error) => Either::Right(ready(MethodResponse::error(Id::Null, error))),
        }
    }

    /// `jsonrpsee` runs no method for a notification.
    fn notification<'a>(
        &self,
        notification: Notification<'a>,
    ) -> impl Future<Output = Self::NotificationResponse> + Send + 'a {
        self.service.notification(notification)
    }
}
