//! Rebuilds a lost index while the validator stores and assures new shards.
//!
//! Meanwhile the store refuses every listing, and the validator is unsynced as on an empty disk.

use coreguard_runtime::{Pool, run_blocking};
use tokio::time::sleep;

use super::Synchronizer;
use crate::request::RequestError;

impl Synchronizer {
    pub(super) async fn rebuild_index(&self) {
        let catalog = &self.custody.catalog;
        if catalog.is_indexed() {
            return;
        }
        tracing::warn!("rebuilding the index; older packages are unavailable here until that ends");
        while !catalog.is_indexed() {
            if let Err(error) = self.run_rebuild_step().await {
                tracing::error!(%error, "cannot rebuild the index");
                sleep(self.chain.parameters().slot_duration()).await;
            }
        }
        tracing::info!("the index is rebuilt");
    }

    async fn run_rebuild_step(&self) -> Result<(), RequestError> {
        let custody = self.custody.clone();
        run_blocking(Pool::Background, move || {
            custody.catalog.store.rebuild_index()?;
            if custody.catalog.store.is_indexed() { custody.verify_checkpoint() } else { Ok(()) }
        })
        .await
    }

    pub(super) async fn wait_for_index(&self) {
        while !self.custody.catalog.is_indexed() {
            sleep(self.chain.parameters().slot_duration() / 4).await;
        }
    }
}
