//! Serves guarantees and shards from the store, and whole data from the signer's cache.

mod cached;
mod guarantees;
mod shards;

use std::sync::Arc;

use coreguard_runtime::{Pool, run_blocking};

use crate::{context::Context, request::RequestError};

pub struct Reads {
    context: Arc<Context>,
}

impl Reads {
    pub fn new(context: Arc<Context>) -> Self {
        Self { context }
    }

    /// Runs `read` off the executor.
    async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Context) -> Result<T, RequestError> + Send + 'static,
    ) -> Result<T, RequestError> {
        let context = self.context.clone();
        run_blocking(Pool::Short, move || read(&context)).await
    }
}
