//! The bytes of one source of a bundle, which are forwarded while they are still arriving.
//!
//! They are forwarded in the order of their arrival, so that a hop stays busy while the one before it
//! retransmits. An *offset* is a byte's index in the bundle, and a *position* its index in that order.
//! Every guarantor that reads a share gets the lead's order.

use std::{ops::Range, sync::Arc};

use bytes::{Buf, Bytes};
use coreguard_network::ReceiveHalf;
use coreguard_protocol::{BundlePrefix, Reason, Refusal, VerifiedBundle, messages::PART_LEN};
use coreguard_runtime::{Pool, run_blocking};
use tokio::{sync::watch, time::timeout};

use crate::{
    guarantor::handle::Job, limits::Transfer, request::RequestError, timing::MESSAGE_TIMEOUT,
};

/// Verifying this many bytes takes less time than a hand-over to another thread.
const MAX_INLINE_VERIFIED_LEN: usize = 32 << 10;
/// Exceeds the packets of a bundle, and bounds the memory that a source of tiny parts can use.
const MAX_RUN_COUNT: usize = 1 << 14;
/// A forwarder may be faulty, so it must leave enough runs for another sender to fill each of its gaps.
const MAX_FORWARDED_RUN_COUNT: usize = MAX_RUN_COUNT / 4;
/// What a queued part is charged at least. It covers the entries of its queues and its allocation.
pub const MIN_PART_COST: usize = 1 << 10;

enum Stage {
    Arriving(Box<BundlePrefix>),
    Verifying,
    Verified(Bytes),
}

struct Content {
    stage: Stage,
    /// The position and the offset at which each run of adjacent bytes starts.
    runs: Vec<(usize, usize)>,
    /// The number of bytes that have arrived.
    len: usize,
}

/// Collects one source's bytes. Dropping it early fails its readers.
pub struct BundleWriter<'a> {
    job: &'a Job,
    content: watch::Sender<Content>,
    pub max_len: usize,
    /// Counts the bytes that arrive, if the source can be evicted.
    pub transfer: Option<Arc<Transfer>>,
}

/// Reads a range of a bundle at its own pace.
#[derive(Clone)]
pub struct BundleReader {
    content: watch::Receiver<Content>,
    /// The position of the next byte to read.
    pub position: usize,
    /// The reader ends at this position, or with the bundle.
    pub max_end: usize,
}

impl Content {
    fn new(stage: Stage) -> Self {
        let mut content = Self { stage, runs: vec![(0, 0)], len: 0 };
        content.len = content.bytes().len();
        content
    }

    fn bytes(&self) -> &[u8] {
        match &self.stage {
            Stage::Arriving(prefix) => prefix.bytes(),
            Stage::Verifying => &[],
            Stage::Verified(bundle) => bundle,
        }
    }

    fn record_arrival(&mut self, offsets: Range<usize>) {
        if self.find_offsets(self.len).start != offsets.start {
            self.runs.push((self.len, offsets.start));
        }
        self.len += offsets.len();
    }

    /// Returns the offsets from `position`, which is at most `len`, to the end of its run.
    fn find_offsets(&self, position: usize) -> Range<usize> {
        let next_index = self.runs.partition_point(|&(start, _)| start <= position);
        let (start, offset) = self.runs[next_index - 1];
        let end = self.runs.get(next_index).map_or(self.len, |&(end, _)| end);
        offset + (position - start)..offset + (end - start)
    }
}

impl<'a> BundleWriter<'a> {
    /// Continues `prefix` up to a total of `max_len` bytes.
    pub fn new(job: &'a Job, prefix: BundlePrefix, max_len: usize) -> Self {
        let content = Content::new(Stage::Arriving(Box::new(prefix)));
        Self { job, content: watch::Sender::new(content), max_len, transfer: None }
    }

    /// Returns a reader of the bytes between the package and `max_end`.
    pub fn subscribe(&self, max_end: usize) -> BundleReader {
        let position = self.job.package.encoded().len();
        BundleReader { content: self.content.subscribe(), position, max_end }
    }

    /// Returns the number of bytes that have arrived.
    pub fn len(&self) -> usize {
        self.content.borrow().len
    }

    /// Writes `bytes` at `offset`, and returns whether any of them were missing.
    pub fn insert(&self, offset: usize, bytes: &[u8]) -> Result<bool, Reason> {
        if offset.saturating_add(bytes.len()) > self.max_len
            || self.content.borrow().runs.len() > MAX_RUN_COUNT
        {
            return Err(Reason::Oversize);
        }
        let has_new_bytes = self.content.send_if_modified(|content| {
            let Stage::Arriving(prefix) = &mut content.stage else { return false };
            let ranges = prefix.insert(offset, bytes);
            ranges.iter().for_each(|range| content.record_arrival(range.clone()));
            !ranges.is_empty()
        });
        let len = self.len();
        self.job
            .update_reception(|reception| reception.received_len = reception.received_len.max(len));
        Ok(has_new_bytes)
    }

    /// Appends the next `len` bytes of the message that `receiver` is reading, which end it.
    pub async fn append_from(
        &self,
        receiver: &mut ReceiveHalf,
        len: usize,
    ) -> Result<(), RequestError> {
        let offsets = self.len()..self.len() + len;
        for offset in offsets.clone().step_by(PART_LEN) {
            // An error recurs when the same bytes are read in order.
            let insert_later = |distance, bytes: &[u8]| _ = self.insert(offset + distance, bytes);
            let part =
                receiver.read_with_lookahead(PART_LEN.min(offsets.end - offset), insert_later);
            self.insert(offset, &timeout(MESSAGE_TIMEOUT, part).await??)?;
            if let Some(transfer) = &self.transfer {
                transfer.record_progress(PART_LEN.min(offsets.end - offset));
            }
        }
        Ok(())
    }

    /// Inserts the next message of a stream of parts. Returns whether it had missing bytes, or `None`
    /// at the end of the stream.
    pub async fn receive_part(
        &self,
        receiver: &mut ReceiveHalf,
    ) -> Result<Option<bool>, RequestError> {
        Ok(receive_part(receiver).await?.map(|part| self.insert_part(part)).transpose()?)
    }

    /// Inserts a message from [`BundleReader::read_part`], and returns whether it had missing bytes.
    pub fn insert_part(&self, mut part: Bytes) -> Result<bool, Reason> {
        let offset = part.try_get_u32_le().map_err(|_| Reason::Malformed)?;
        // It would restart the stream's timeout.
        if part.is_empty() {
            return Err(Reason::Malformed);
        }
        self.insert(offset as usize, &part)
    }

    /// As [`Self::insert_part`], for a co-guarantor that shares the buffer with the source.
    pub fn insert_forwarded_part(&self, part: Bytes) -> Result<bool, Reason> {
        if self.content.borrow().runs.len() > MAX_FORWARDED_RUN_COUNT {
            return Err(Reason::Overloaded);
        }
        self.insert_part(part)
    }

    /// Inserts all parts of a stream.
    pub async fn receive_parts(&self, receiver: &mut ReceiveHalf) -> Result<(), RequestError> {
        while self.receive_part(receiver).await?.is_some() {}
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
            if let Stage::Arriving(prefix) = &content.borrow().stage {
                prefix.check_extrinsics()?;
            }
            let mut stage = Stage::Verifying;
            content.send_modify(|content| std::mem::swap(&mut content.stage, &mut stage));
            let Stage::Arriving(prefix) = stage else {
                unreachable!("only `finish` leaves `Stage::Arriving`")
            };
            let bundle = complete(*prefix)?;
            content.send_modify(|content| {
                content.stage = Stage::Verified(bundle.encoded().clone());
                content.record_arrival(content.len..bundle.encoded().len());
            });
            Ok(bundle)
        };
        if is_short { verify() } else { run_blocking(Pool::Short, verify).await }
    }
}

impl BundleReader {
    /// Returns a reader of all that follows the package in `bundle`.
    pub fn from_bundle(bundle: &VerifiedBundle) -> Self {
        let (_, content) = watch::channel(Content::new(Stage::Verified(bundle.encoded().clone())));
        Self {
            content,
            position: bundle.package().encoded().len(),
            max_end: bundle.encoded().len(),
        }
    }

    /// Returns whether the source has yet to deliver bytes before `max_end`.
    pub fn is_arriving(&self) -> bool {
        let content = self.content.borrow();
        matches!(content.stage, Stage::Arriving(_)) && content.len < self.max_end
    }

    /// Returns whether the source has delivered some of the unread bytes, but not all.
    pub fn is_partial(&self) -> bool {
        self.is_arriving() && self.content.borrow().len > self.position
    }

    /// Returns a copy of the bytes at `offsets`, which must have arrived.
    pub fn copy_bytes(&self, offsets: Range<usize>) -> Bytes {
        Bytes::copy_from_slice(&self.content.borrow().bytes()[offsets])
    }

    /// Returns the next bytes behind their offset, or `None` after the last. Fails if the source was
    /// abandoned.
    pub async fn read_part(&mut self) -> Result<Option<Bytes>, Reason> {
        self.advance(|content, positions| {
            let offsets = content.find_offsets(positions.start);
            let len = offsets.len().min(positions.len()).min(PART_LEN);
            let bytes = &content.bytes()[offsets.start..][..len];
            (len, [&(offsets.start as u32).to_le_bytes(), bytes].concat().into())
        })
        .await
    }

    /// As [`Self::read_part`], but skips all bytes that have arrived, and returns the new position.
    pub async fn skip_arrived(&mut self) -> Result<Option<usize>, Reason> {
        self.advance(|_, positions| (positions.len(), positions.end)).await
    }

    /// Waits for unread bytes. `read` gets their positions, and returns how many it has consumed.
    async fn advance<T>(
        &mut self,
        read: impl FnOnce(&Content, Range<usize>) -> (usize, T),
    ) -> Result<Option<T>, Reason> {
        let start = self.position;
        if start >= self.max_end {
            return Ok(None);
        }
        let is_ready = |content: &Content| match content.stage {
            Stage::Arriving(_) => content.len > start,
            Stage::Verifying => false,
            Stage::Verified(_) => true,
        };
        let content = self.content.wait_for(is_ready).await.map_err(|_| Reason::Timeout)?;
        if start >= content.len {
            return Ok(None);
        }
        let (len, output) = read(&content, start..content.len.min(self.max_end));
        self.position += len;
        Ok(Some(output))
    }
}

/// Returns `part` for a queue, and the bytes to charge for it. A short part may be a slice that keeps
/// a longer buffer allocated, so it is copied.
pub fn detach_part(part: Bytes) -> (Bytes, usize) {
    let len = part.len().saturating_sub(size_of::<u32>());
    (if len < PART_LEN { Bytes::copy_from_slice(&part) } else { part }, len.max(MIN_PART_COST))
}

/// Receives the next message of a stream that carries a bundle in parts.
pub async fn receive_part(receiver: &mut ReceiveHalf) -> Result<Option<Bytes>, RequestError> {
    let part = receiver.receive_optional(size_of::<u32>() + PART_LEN);
    Ok(timeout(MESSAGE_TIMEOUT, part).await??)
}
