//! A bundle that is forwarded while it is still arriving.

use bytes::Bytes;
use coreguard_network::ReceiveHalf;
use coreguard_protocol::{Mappings, Reason, VerifiedBundle};
use coreguard_runtime::{Pool, run_blocking};
use tokio::{sync::watch, time::timeout};

use crate::{
    guarantor::handle::Job,
    request::{MESSAGE_TIMEOUT, RequestError},
};

/// Each hop delays a streamed bundle by one part: 2 ms at 500 Mbit/s.
pub const PART_LEN: usize = 128 << 10;

/// Collects one source's bytes of a bundle. Dropping it early fails its readers.
pub struct FeedWriter<'a> {
    job: &'a Job,
    mappings: Mappings,
    parts: watch::Sender<Vec<Bytes>>,
    written_len: usize,
    bundle_len: usize,
}

/// Reads a bundle from its start, at its own pace.
#[derive(Clone)]
pub struct Feed {
    pub mappings: Mappings,
    pub bundle_len: usize,
    parts: watch::Receiver<Vec<Bytes>>,
    next_index: usize,
    read_len: usize,
}

impl<'a> FeedWriter<'a> {
    pub fn new(job: &'a Job, mappings: Mappings, bundle_len: usize) -> Self {
        Self { job, mappings, parts: watch::Sender::default(), written_len: 0, bundle_len }
    }

    pub fn subscribe(&self) -> Feed {
        Feed::new(self.mappings.clone(), self.bundle_len, self.parts.subscribe())
    }

    /// Returns the number of bytes that the bundle still lacks.
    pub fn remaining_len(&self) -> usize {
        self.bundle_len.saturating_sub(self.written_len)
    }

    pub fn append(&mut self, part: Bytes) {
        self.written_len += part.len();
        self.parts.send_modify(|parts| parts.push(part));
        self.job.update_reception(|reception| {
            reception.received_len = reception.received_len.max(self.written_len)
        });
    }

    /// Appends the next `len` bytes of the message that `receiver` is reading.
    pub async fn append_from(
        &mut self,
        receiver: &mut ReceiveHalf,
        len: usize,
    ) -> Result<(), RequestError> {
        for offset in (0..len).step_by(PART_LEN) {
            self.append(
                timeout(MESSAGE_TIMEOUT, receiver.read_exact(PART_LEN.min(len - offset))).await??,
            );
        }
        Ok(())
    }

    /// Verifies the bytes as the bundle of the job's package.
    pub async fn finish(self) -> Result<VerifiedBundle, RequestError> {
        let (package, mappings, parts) =
            (self.job.package.clone(), self.mappings, self.parts.borrow().clone());
        let verify = move || VerifiedBundle::verify(package, mappings, parts.concat().into());
        Ok(run_blocking(Pool::Short, verify).await?)
    }
}

impl Feed {
    fn new(mappings: Mappings, bundle_len: usize, parts: watch::Receiver<Vec<Bytes>>) -> Self {
        Self { mappings, bundle_len, parts, next_index: 0, read_len: 0 }
    }

    pub fn from_bundle(bundle: &VerifiedBundle) -> Self {
        let (_, parts) = watch::channel(vec![bundle.encoded().clone()]);
        Self::new(bundle.mappings().clone(), bundle.encoded().len(), parts)
    }

    /// Returns the next part, or `None` after the last. Fails if the source was abandoned.
    pub async fn next_part(&mut self) -> Result<Option<Bytes>, Reason> {
        if self.read_len >= self.bundle_len {
            return Ok(None);
        }
        let parts = self.parts.wait_for(|parts| parts.len() > self.next_index).await;
        let part = parts.map_err(|_| Reason::Timeout)?[self.next_index].clone();
        self.next_index += 1;
        self.read_len += part.len();
        Ok(Some(part))
    }
}
