//! The bytes of one source of a bundle, which are forwarded while they are still arriving.

use bytes::Bytes;
use coreguard_network::ReceiveHalf;
use coreguard_protocol::{BundlePrefix, Reason, Refusal, VerifiedBundle};
use coreguard_runtime::{Pool, run_blocking};
use tokio::{sync::watch, time::timeout};

use crate::{guarantor::handle::Job, request::RequestError, timing::MESSAGE_TIMEOUT};

/// Each hop delays a streamed bundle by one part: 1 ms at 500 Mbit/s.
pub const PART_LEN: usize = 64 << 10;
/// Verifying this many bytes takes less time than a hand-over to another thread.
const MAX_INLINE_VERIFIED_LEN: usize = 32 << 10;

enum Content {
    Arriving(Box<BundlePrefix>),
    Verifying,
    Verified(Bytes),
}

/// Collects one source's bytes. Dropping it early fails its readers.
pub struct BundleWriter<'a> {
    job: &'a Job,
    content: watch::Sender<Content>,
    pub max_len: usize,
}

/// Reads a range of a bundle at its own pace.
#[derive(Clone)]
pub struct BundleReader {
    content: watch::Receiver<Content>,
    /// The offset in the bundle of the next byte to read.
    pub offset: usize,
    /// The reader ends here, or with the bundle.
    pub max_end: usize,
}

impl Content {
    fn bytes(&self) -> &[u8] {
        match self {
            Self::Arriving(prefix) => prefix.bytes(),
            Self::Verifying => &[],
            Self::Verified(bundle) => bundle,
        }
    }
}

impl<'a> BundleWriter<'a> {
    /// Continues `prefix` up to a total of `max_len` bytes.
    pub fn new(job: &'a Job, prefix: BundlePrefix, max_len: usize) -> Self {
        Self { job, content: watch::Sender::new(Content::Arriving(Box::new(prefix))), max_len }
    }

    /// Returns a reader of the bytes between the package and `max_end`.
    pub fn subscribe(&self, max_end: usize) -> BundleReader {
        BundleReader {
            content: self.content.subscribe(),
            offset: self.job.package.encoded().len(),
            max_end,
        }
    }

    pub fn len(&self) -> usize {
        self.content.borrow().bytes().len()
    }

    pub fn append(&self, part: &[u8]) -> Result<(), Reason> {
        let len = self.len() + part.len();
        if len > self.max_len {
            return Err(Reason::Oversize);
        }
        self.content.send_modify(|content| {
            if let Content::Arriving(prefix) = content {
                prefix.append(part);
            }
        });
        self.job
            .update_reception(|reception| reception.received_len = reception.received_len.max(len));
        Ok(())
    }

    /// Appends the next `len` bytes of the message that `receiver` is reading.
    pub async fn append_from(
        &self,
        receiver: &mut ReceiveHalf,
        len: usize,
    ) -> Result<(), RequestError> {
        for offset in (0..len).step_by(PART_LEN) {
            let part = receiver.read_exact(PART_LEN.min(len - offset));
            self.append(&timeout(MESSAGE_TIMEOUT, part).await??)?;
        }
        Ok(())
    }

    /// Checks the extrinsics, and lets `complete` turn the bytes into the bundle.
    pub async fn finish(
        self,
        complete: impl FnOnce(BundlePrefix) -> Result<VerifiedBundle, Refusal> + Send + 'static,
    ) -> Result<VerifiedBundle, Refusal> {
        let (is_short, content) = (self.len() <= MAX_INLINE_VERIFIED_LEN, self.content);
        let verify = move || {
            // Readers continue during this, the longer step.
            if let Content::Arriving(prefix) = &*content.borrow() {
                prefix.check_extrinsics()?;
            }
            let Content::Arriving(prefix) = content.send_replace(Content::Verifying) else {
                unreachable!("only `finish` leaves `Content::Arriving`")
            };
            let bundle = complete(*prefix)?;
            content.send_replace(Content::Verified(bundle.encoded().clone()));
            Ok(bundle)
        };
        if is_short { verify() } else { run_blocking(Pool::Short, verify).await }
    }
}

impl BundleReader {
    /// Returns a reader of all that follows the package in `bundle`.
    pub fn from_bundle(bundle: &VerifiedBundle) -> Self {
        let (_, content) = watch::channel(Content::Verified(bundle.encoded().clone()));
        Self { content, offset: bundle.package().encoded().len(), max_end: bundle.encoded().len() }
    }

    /// Returns whether the source has yet to deliver bytes before `max_end`.
    pub fn is_arriving(&self) -> bool {
        matches!(&*self.content.borrow(), Content::Arriving(prefix) if prefix.bytes().len() < self.max_end)
    }

    /// Returns whether the source has delivered some of the unread bytes, but not all.
    pub fn is_partial(&self) -> bool {
        self.is_arriving() && self.content.borrow().bytes().len() > self.offset
    }

    /// Returns the next part, or `None` after the last. Fails if the source was abandoned.
    pub async fn read_part(&mut self) -> Result<Option<Bytes>, Reason> {
        let read = |content: &Content, start, end| match content {
            Content::Verified(bundle) => bundle.slice(start..end),
            _ => Bytes::copy_from_slice(&content.bytes()[start..end]),
        };
        self.advance(PART_LEN, read).await
    }

    /// As [`Self::read_part`], but skips all bytes that have arrived, and returns the new offset.
    pub async fn skip_arrived(&mut self) -> Result<Option<usize>, Reason> {
        self.advance(self.max_end, |_, _, end| end).await
    }

    async fn advance<T>(
        &mut self,
        max_len: usize,
        read: impl FnOnce(&Content, usize, usize) -> T,
    ) -> Result<Option<T>, Reason> {
        let start = self.offset;
        if start >= self.max_end {
            return Ok(None);
        }
        let is_ready = |content: &Content| {
            content.bytes().len() > start || matches!(content, Content::Verified(_))
        };
        let content = self.content.wait_for(is_ready).await.map_err(|_| Reason::Timeout)?;
        self.offset = content.bytes().len().min(self.max_end).min(start + max_len);
        Ok((start < self.offset).then(|| read(&content, start, self.offset)))
    }
}

/// Receives the next message of a stream that carries a bundle in parts.
pub async fn receive_part(receiver: &mut ReceiveHalf) -> Result<Option<Bytes>, RequestError> {
    Ok(timeout(MESSAGE_TIMEOUT, receiver.receive_optional(PART_LEN)).await??)
}
