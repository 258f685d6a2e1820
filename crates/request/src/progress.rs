//! Lets a caller see a long reply arrive.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use coreguard_network::{Error, ReceiveHalf};

/// The resolution of progress: 16 ms at 2 Mbit/s.
const PART_LEN: usize = 4 << 10;

tokio::task_local! {
    static ON_PROGRESS: Arc<dyn Fn(usize) + Send + Sync>;
}

/// Runs `calls`, and passes the length of each part of a reply that they receive to `on_progress`.
pub fn observe_progress<F: Future>(
    calls: F,
    on_progress: impl Fn(usize) + Send + Sync + 'static,
) -> impl Future<Output = F::Output> {
    ON_PROGRESS.scope(Arc::new(on_progress), calls)
}

pub(crate) async fn receive_message(
    receiver: &mut ReceiveHalf,
    max_len: usize,
) -> Result<Bytes, Error> {
    let Ok(on_progress) = ON_PROGRESS.try_with(Arc::clone) else {
        return receiver.receive(max_len).await;
    };
    let len = receiver.receive_len(max_len).await?;
    let mut message = BytesMut::with_capacity(len);
    while message.len() < len {
        let part = receiver.read_exact(PART_LEN.min(len - message.len())).await?;
        message.extend_from_slice(&part);
        on_progress(part.len());
    }
    Ok(message.freeze())
}
