//! A log whose items a checkpoint replaces from time to time, and which works on a full disk.
//!
//! Two files are overwritten in place. The *active* file has a checkpoint and the appends after it.
//! The next checkpoint goes to the other file, with the next generation. Each call writes one *batch*
//! of whole blocks, so no write touches a block with acknowledged items. A batch is valid only after
//! the batch whose random ID it names, so the earlier content of a file never continues the log.
//!
//! | Structure | Layout, with lengths in bytes |
//! |---|---|
//! | Checkpointed log | a checkpoint batch, appended batches, and zeros or earlier content |
//! | Batch of that log | a frame (position: the previous batch's ID, or 0) of generation, random ID, payload length and payload checksum (seed: ID) 8 each; per item: length 4, content; zeros up to a multiple of 4,096 |

use std::cmp::Reverse;

use bytes::{Buf, BufMut, Bytes};

use crate::Error;
use crate::aligned::DIRECT_ALIGNMENT;
use crate::directory::{Directory, LEDGER, NamedFile, allow_absent, join_name};
use crate::error::{WithPath, check_max_len};
use crate::frame::{self, Salt, compute_checksum};
use crate::read_window::ReadWindow;

/// Appends of this length, with their padding, never need a checkpoint.
const MIN_APPENDS_LEN: u64 = 256 << 10;
/// The least free space of a file when its appends need a checkpoint.
const MIN_MARGIN_LEN: u64 = 256 << 10;
/// A file is truncated if it exceeds its need and margin by this factor.
const MAX_EXCESS_FACTOR: u64 = 4;
const ZERO_CHUNK_LEN: u64 = 1 << 20;
/// Most appends are one block, which would otherwise cost two reads each.
const MIN_READ_LEN: usize = 256 << 10;
const HEAD_LEN: usize = frame::HEADER_LEN + 32;
/// The frame position of a checkpoint. That of an append is the ID of the previous batch.
const CHECKPOINT_POSITION: u64 = 0;

/// What a [`CheckpointLog`] does with a block that it cannot read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnreadableBlocks {
    /// It fails, and changes nothing.
    Keep,
    /// It shortens the log for good, or returns to the previous checkpoint.
    Discard,
}

/// An open checkpointed log. After an error, a restart may or may not return the items of that call.
pub struct CheckpointLog {
    directory: Directory,
    salt: Salt,
    names: [String; 2],
    unreadable_blocks: UnreadableBlocks,
    /// `None` if a sync failed while the files were read, so that either may have the durable items.
    tail: Option<Tail>,
    /// The active file. `None` if only a checkpoint may follow.
    writable_file: Option<NamedFile>,
}

/// The end of the newest intact generation. The default precedes the first checkpoint.
#[derive(Clone, Copy, Default)]
struct Tail {
    file_index: usize,
    generation: u64,
    checkpoint_len: u64,
    end: u64,
    batch_id: u64,
}

/// The first frame of a batch.
#[derive(Clone, Copy)]
struct Head {
    generation: u64,
    batch_id: u64,
    payload_len: u64,
    payload_checksum: u64,
}

/// What the two files hold.
struct Content {
    tail: Tail,
    items: Vec<Bytes>,
    /// Only after a successful sync do `tail` and `items` show what a power loss leaves.
    sync_result: Result<(), Error>,
    /// Whether an unreadable block follows `tail`. It may become readable, so no append may follow.
    is_end_unreadable: bool,
}

impl CheckpointLog {
    pub(crate) fn open(
        directory: Directory,
        salt: Salt,
        name: &str,
        unreadable_blocks: UnreadableBlocks,
    ) -> Result<(Self, Vec<Bytes>), Error> {
        let name = join_name(LEDGER, name)?;
        let names = [0, 1].map(|index| format!("{name}.{index}"));
        let mut log =
            Self { directory, salt, names, unreadable_blocks, tail: None, writable_file: None };
        let Content { tail, items, sync_result, is_end_unreadable } = log.read_content()?;
        log.tail = sync_result.ok().map(|()| tail);
        match log.tail {
            // After an error, `needs_checkpoint` makes the caller repeat this.
            Some(Tail { generation: 0, .. }) => drop(log.replace(&[])),
            Some(tail) if !is_end_unreadable => {
                log.writable_file = Some(log.directory.open(&log.names[tail.file_index])?)
            }
            _ => {}
        }
        Ok((log, items))
    }

    /// Appends all of `items` or none, durably, with one write and one `fdatasync`.
    pub fn append(&mut self, items: &[Bytes]) -> Result<(), Error> {
        let (Some(tail), Some(file)) = (self.tail, &self.writable_file) else {
            return Err(Error::CheckpointNeeded { path: self.directory.get_path(&self.names[0]) });
        };
        if items.is_empty() {
            return Ok(());
        }
        let (batch, batch_id) = self.encode_batch(items, tail.generation, tail.batch_id)?;
        let result = file.write(&batch, tail.end).and_then(|()| file.sync());
        result.inspect_err(|_| self.writable_file = None)?;
        self.tail = Some(Tail { end: tail.end + batch.len() as u64, batch_id, ..tail });
        Ok(())
    }

    /// Atomically and durably replaces all items by the checkpoint `items`.
    pub fn replace(&mut self, items: &[Bytes]) -> Result<(), Error> {
        let previous = match self.tail {
            Some(tail) => tail,
            None => self.read_content().and_then(|found| found.sync_result.map(|()| found.tail))?,
        };
        let (file_index, generation) = (1 - previous.file_index, previous.generation + 1);
        let (batch, batch_id) = self.encode_batch(items, generation, CHECKPOINT_POSITION)?;
        // A checkpoint that reports an error may still be durable, and would hide later appends.
        (self.tail, self.writable_file) = (Some(previous), None);
        let file = self.open_or_create(file_index)?;
        file.write(&batch, 0)?;
        file.sync()?;
        self.directory.sync(LEDGER)?;
        let end = batch.len() as u64;
        self.tail = Some(Tail { file_index, generation, checkpoint_len: end, end, batch_id });
        // Without the reserve, the log works as long as the disk has space.
        let _ = self.reserve_space(&file, previous.file_index, end);
        self.writable_file = Some(file);
        Ok(())
    }

    /// Returns whether [`Self::replace`] is due: the appends exceed both the checkpoint and 256 KiB,
    /// or a write has failed. In the second case, [`Self::append`] fails until then.
    pub fn needs_checkpoint(&self) -> bool {
        let is_short = |tail: Tail| tail.end <= get_needed_len(tail.checkpoint_len);
        self.writable_file.is_none() || !self.tail.is_some_and(is_short)
    }

    /// Sets disk space aside, so that [`Self::replace`] can write `len` bytes on a full disk.
    pub fn reserve_checkpoint(&self, len: u64) -> Result<(), Error> {
        (0..self.names.len()).try_for_each(|index| extend_file(&self.open_or_create(index)?, len))
    }

    fn open_or_create(&self, file_index: usize) -> Result<NamedFile, Error> {
        let (name, directory) = (&self.names[file_index], &self.directory);
        let path = directory.get_path(name);
        Ok(NamedFile { file: directory.file_system.open(&path, true).with_path(&path)?, path })
    }

    /// Gives both files the space that a checkpoint of `checkpoint_len` bytes and its appends need.
    fn reserve_space(
        &self,
        active_file: &NamedFile,
        other_index: usize,
        checkpoint_len: u64,
    ) -> Result<(), Error> {
        let needed_len = get_needed_len(checkpoint_len);
        let margin_len = align((needed_len / 2).max(MIN_MARGIN_LEN));
        if active_file.get_len()? > MAX_EXCESS_FACTOR * (needed_len + margin_len) {
            active_file.set_len(needed_len + margin_len)?;
        }
        // The other file comes first: a full disk must leave room for the next checkpoint.
        for file in [&self.open_or_create(other_index)?, active_file] {
            let end = needed_len + margin_len;
            // Growing only after half of the margin is used avoids a sync at every checkpoint.
            if align(file.get_len()?) < end - margin_len / 2 {
                extend_file(file, end)?;
            }
        }
        Ok(())
    }

    /// Returns a batch that is valid after the batch `previous_id`, and its own ID.
    fn encode_batch(
        &self,
        items: &[Bytes],
        generation: u64,
        previous_id: u64,
    ) -> Result<(Vec<u8>, u64), Error> {
        let payload_len: usize = items.iter().map(|item| 4 + item.len()).sum();
        let batch_len = align((HEAD_LEN + payload_len) as u64) as usize;
        let mut batch = Vec::with_capacity(batch_len);
        batch.put_bytes(0, HEAD_LEN);
        for item in items {
            check_max_len("a log item", item.len(), u32::MAX as usize)?;
            batch.put_u32(item.len() as u32);
            batch.put_slice(item);
        }
        let (batch_id, mut head) = (self.directory.file_system.generate_salt(), Vec::new());
        let checksum = compute_checksum(batch_id, &batch[HEAD_LEN..]);
        self.salt.encode_frame(&mut head, previous_id, |body| {
            for field in [generation, batch_id, payload_len as u64, checksum] {
                body.put_u64(field);
            }
        });
        batch[..HEAD_LEN].copy_from_slice(&head);
        batch.resize(batch_len, 0);
        Ok((batch, batch_id))
    }

    /// Reads the newest generation whose checkpoint is intact, up to its first damaged or unreadable
    /// batch. It erases a checkpoint that it discards, which could otherwise return and hide later ones.
    fn read_content(&self) -> Result<Content, Error> {
        let (mut sync_result, mut candidates) = (self.directory.sync(LEDGER), Vec::new());
        let erase_checkpoint =
            |file: &NamedFile| file.write(&[0; DIRECT_ALIGNMENT], 0).and_then(|()| file.sync());
        for (file_index, name) in self.names.iter().enumerate() {
            let Some(file) = allow_absent(self.directory.open(name))? else { continue };
            // After a failed sync, the page cache has clean pages that differ from the disk.
            sync_result = sync_result.and(file.sync());
            file.evict_range(0..align(file.get_len()?));
            match self.retry_read(|| file.read(0, HEAD_LEN))? {
                Some(data) => {
                    let head = self.decode_head(&data, CHECKPOINT_POSITION);
                    candidates.extend(head.map(|head| (file_index, file, head)));
                }
                None => sync_result = sync_result.and(erase_checkpoint(&file)),
            }
        }
        candidates.sort_by_key(|(.., head)| Reverse(head.generation));
        for (file_index, file, head) in candidates {
            let window = ReadWindow::new(&file, NamedFile::read, MIN_READ_LEN);
            let Some(items) = self.retry_read(|| head.read_items(&window, 0))? else {
                sync_result = sync_result.and(erase_checkpoint(&file));
                continue;
            };
            let Some(mut items) = items else { continue };
            let (Head { generation, batch_id, .. }, end) = (head, head.get_batch_len());
            let mut tail = Tail { file_index, generation, checkpoint_len: end, end, batch_id };
            loop {
                let batch = self.retry_read(|| self.read_append(&window, tail))?;
                let is_end_unreadable = batch.is_none();
                let Some((head, appended_items)) = batch.flatten() else {
                    return Ok(Content { tail, items, sync_result, is_end_unreadable });
                };
                items.extend(appended_items);
                (tail.end, tail.batch_id) = (tail.end + head.get_batch_len(), head.batch_id);
            }
        }
        let (tail, items) = Default::default();
        Ok(Content { tail, items, sync_result, is_end_unreadable: false })
    }

    /// Returns the batch after `tail`, unless there is no intact one.
    fn read_append(
        &self,
        file: &ReadWindow,
        tail: Tail,
    ) -> Result<Option<(Head, Vec<Bytes>)>, Error> {
        let Some(head) = self.decode_head(&file.read(tail.end, HEAD_LEN)?, tail.batch_id) else {
            return Ok(None);
        };
        Ok(head.read_items(file, tail.end)?.map(|items| (head, items)))
    }

    /// Returns `None` if `read` fails twice although the device reads other blocks, and such blocks
    /// may be discarded.
    fn retry_read<T>(&self, read: impl Fn() -> Result<T, Error>) -> Result<Option<T>, Error> {
        if let Ok(value) = read() {
            return Ok(Some(value));
        }
        self.directory.check_readable()?;
        match self.unreadable_blocks {
            UnreadableBlocks::Keep => read().map(Some),
            UnreadableBlocks::Discard => Ok(read().ok()),
        }
    }

    fn decode_head(&self, data: &Bytes, previous_id: u64) -> Option<Head> {
        let body = self.salt.decode_frame(data, previous_id);
        body.filter(|body| body.len() == HEAD_LEN - frame::HEADER_LEN).map(|mut body| Head {
            generation: body.get_u64(),
            batch_id: body.get_u64(),
            payload_len: body.get_u64(),
            payload_checksum: body.get_u64(),
        })
    }
}

impl Head {
    fn get_batch_len(&self) -> u64 {
        align(HEAD_LEN as u64 + self.payload_len)
    }

    /// Returns the items of the batch at `offset`, or `None` if they are damaged.
    fn read_items(&self, file: &ReadWindow, offset: u64) -> Result<Option<Vec<Bytes>>, Error> {
        let mut payload = file.read(offset + HEAD_LEN as u64, self.payload_len as usize)?;
        let is_intact = compute_checksum(self.batch_id, &payload) == self.payload_checksum;
        let take_item = || {
            let item_len = payload.try_get_u32().ok()?;
            Some(payload.split_to(item_len as usize))
        };
        Ok(is_intact.then(|| std::iter::from_fn(take_item).collect()))
    }
}

/// Durably appends zeros to `file`, unless it has `end` bytes.
fn extend_file(file: &NamedFile, end: u64) -> Result<(), Error> {
    let start = align(file.get_len()?);
    if start >= end {
        return Ok(());
    }
    let zeros = vec![0; ZERO_CHUNK_LEN.min(end - start) as usize];
    for offset in (start..end).step_by(zeros.len()) {
        file.write(&zeros[..zeros.len().min((end - offset) as usize)], offset)?;
    }
    file.sync()
}

/// Returns the length at which a file with a checkpoint of `checkpoint_len` bytes needs the next one.
fn get_needed_len(checkpoint_len: u64) -> u64 {
    checkpoint_len + checkpoint_len.max(MIN_APPENDS_LEN)
}

fn align(len: u64) -> u64 {
    len.next_multiple_of(DIRECT_ALIGNMENT as u64)
}
