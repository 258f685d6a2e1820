//! The ledger's events of all cores, as opaque *chunks* of consecutive events of one core.
//!
//! Chunks are appended to shared files in any order. A file is *sealed* with an index, after which
//! memory has only one row for each of its *extents*: the adjacent chunks of one core. Peers have the
//! same events, so whatever cannot be read becomes a missing range, and is no error.

mod format;

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rangemap::RangeMap;

use self::format::{
    CHUNK_OVERHEAD_LEN, FileCodec, FrameKind, MAX_CONTENT_LEN, Pointer, Row, get_file_name,
    parse_file_name,
};
use crate::Error;
use crate::append_file::AppendFile;
use crate::directory::{Directory, LEDGER, allow_absent};
use crate::error::check_max_len;
use crate::frame::Salt;

/// With [`MAX_BATCH_LEN`], it keeps offsets below 2³², and bounds the scan at a start.
const MAX_FILE_LEN: u64 = 512 << 20;
const MAX_BATCH_LEN: usize = 1 << 30;

/// Consecutive events of one core.
#[derive(Clone, Debug)]
pub struct EventChunk {
    /// The core.
    pub core: u16,
    /// The indices of the events among those of the core.
    pub indices: Range<u64>,
    /// Includes the anchor slot of each event. The chunk expires with the last of these slots.
    pub slots: RangeInclusive<u32>,
    /// At most 1 MiB.
    pub content: Bytes,
}

/// What [`EventFiles::read_span`] finds from an index on.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum EventSpan {
    /// The content of a chunk that has the index.
    Stored(Bytes),
    /// No event before `end` has the requested anchor slot.
    Skipped { end: u64 },
    /// The events before `end` are unknown.
    Missing { end: u64 },
}

/// Selects the file of a write. Old events have their own, which therefore expires earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs)]
pub enum EventAge {
    Recent,
    Old,
}

/// When a file is sealed.
#[derive(Clone, Copy, Debug)]
pub struct EventFileLimits {
    /// Each chunk of an unsealed file takes memory, and so does each extent of a sealed one.
    pub chunk_count: usize,
    /// The slots for which a file takes recent events, and so the delay of their deletion.
    pub slot_count: u32,
}

/// The event files of a data directory. Reads never wait for writes.
pub struct EventFiles {
    directory: Directory,
    salt: Salt,
    limits: EventFileLimits,
    catalog: RwLock<Catalog>,
    /// Locked before `catalog`.
    writers: Mutex<Writers>,
}

#[derive(Default)]
struct Catalog {
    /// For each core, the frame through which each index is found. A later write takes precedence.
    pointers: BTreeMap<u16, RangeMap<u64, Pointer>>,
    /// The slot with which each file expires.
    last_slots: BTreeMap<u32, u32>,
}

#[derive(Default)]
struct Writers {
    open_files: BTreeMap<EventAge, Writer>,
    /// The files that take no more chunks, and have no index yet.
    unsealed_numbers: Vec<u32>,
    next_number: u32,
}

struct Writer {
    file_number: u32,
    file: AppendFile,
    chunk_count: usize,
    /// The last slot of its first write.
    start_slot: u32,
}

impl Catalog {
    fn insert_rows(&mut self, file_number: u32, rows: Vec<Row>) {
        let last_slot = self.last_slots.entry(file_number).or_default();
        for Row { core, indices, pointer } in rows.into_iter().filter(|row| !row.indices.is_empty())
        {
            *last_slot = pointer.last_slot.max(*last_slot);
            self.pointers.entry(core).or_default().insert(indices, pointer);
        }
    }

    /// Returns the rows that point into the file, by core and index.
    fn list_rows(&self, file_number: u32) -> Vec<Row> {
        let rows = self.pointers.iter().flat_map(|(&core, pointers)| {
            let pointers = pointers.iter().filter(|(_, found)| found.file_number == file_number);
            pointers.map(move |(indices, &pointer)| Row { core, indices: indices.clone(), pointer })
        });
        rows.collect()
    }

    /// Removes the indices of `row` that are still found through its pointer.
    fn remove_row(&mut self, Row { core, indices, pointer }: Row) {
        let pointers = self.pointers.entry(core).or_default();
        let matches = pointers.overlapping(&indices).filter(|(_, found)| **found == pointer);
        for range in Vec::from_iter(matches.map(|(range, _)| range.clone())) {
            pointers.remove(range.start.max(indices.start)..range.end.min(indices.end));
        }
    }

    /// Returns the first row of `core` that ends after `index`.
    fn find_row(&self, core: u16, index: u64) -> Option<Row> {
        let (indices, &pointer) = self.pointers.get(&core)?.overlapping(index..u64::MAX).next()?;
        Some(Row { core, indices: indices.clone(), pointer })
    }
}

impl Pointer {
    fn excludes_slot(&self, anchor_slot: Option<u32>) -> bool {
        anchor_slot.is_some_and(|slot| !(self.first_slot..=self.last_slot).contains(&slot))
    }
}

impl EventFiles {
    pub(crate) fn open(
        directory: Directory,
        salt: Salt,
        limits: EventFileLimits,
    ) -> Result<Self, Error> {
        let (mut catalog, mut writers) = (Catalog::default(), Writers::default());
        for file_number in directory.list(LEDGER)?.iter().filter_map(|name| parse_file_name(name)) {
            writers.next_number = file_number.saturating_add(1);
            // The next start tries such a file again.
            let Ok(file) = directory.open(&get_file_name(file_number)) else { continue };
            let codec = FileCodec { salt, file_number };
            if let Some(rows) = codec.read_footer(&file) {
                catalog.insert_rows(file_number, rows);
                continue;
            }
            // The process may have ended between a write and its sync. A read-only disk must open.
            let _ = file.sync();
            if let Ok(rows) = codec.scan_chunks(&directory, &file) {
                catalog.insert_rows(file_number, rows);
                writers.unsealed_numbers.push(file_number);
            }
        }
        Ok(Self { directory, salt, limits, catalog: catalog.into(), writers: writers.into() })
    }

    /// Durably appends `chunks` with one write and one `fdatasync`. After an error, it may be retried.
    pub fn write_chunks(&self, age: EventAge, chunks: &[EventChunk]) -> Result<(), Error> {
        let Some(last_slot) = chunks.iter().map(|chunk| *chunk.slots.end()).max() else {
            return Ok(());
        };
        let mut batch_len = 0;
        for chunk in chunks {
            check_max_len("a chunk of events", chunk.content.len(), MAX_CONTENT_LEN)?;
            batch_len += CHUNK_OVERHEAD_LEN + chunk.content.len();
        }
        check_max_len("a batch of events", batch_len, MAX_BATCH_LEN)?;
        let writers = &mut *self.writers.lock();
        let closed_files = writers.open_files.extract_if(.., |&file_age, writer| {
            let is_due = last_slot.saturating_sub(writer.start_slot) >= self.limits.slot_count;
            writer.chunk_count >= self.limits.chunk_count
                || writer.file.get_len() >= MAX_FILE_LEN
                || is_due && file_age == EventAge::Recent
        });
        writers.unsealed_numbers.extend(closed_files.map(|(_, writer)| writer.file_number));
        if !writers.open_files.contains_key(&age) {
            let file_number = writers.next_number;
            let file =
                AppendFile::new_aligned(self.directory.create(&get_file_name(file_number))?, 0);
            self.directory.sync(LEDGER)?;
            self.catalog.write().insert_rows(file_number, Vec::new());
            let writer = Writer { file_number, file, chunk_count: 0, start_slot: last_slot };
            writers.open_files.insert(age, writer);
            writers.next_number += 1;
        }
        let writer = writers.open_files.get_mut(&age).expect("the writer was just inserted");
        let (codec, mut rows) = (self.get_codec(writer.file_number), Vec::new());
        writer.file.append(batch_len, |data, start| {
            rows.extend(chunks.iter().map(|chunk| codec.encode_chunk(chunk, data, start)));
        })?;
        writer.chunk_count += chunks.len();
        self.catalog.write().insert_rows(writer.file_number, rows);
        // The next write repeats it, and a start scans a file that has no index.
        let _ = self.seal_files(&mut writers.unsealed_numbers);
        Ok(())
    }

    fn get_codec(&self, file_number: u32) -> FileCodec {
        FileCodec { salt: self.salt, file_number }
    }

    fn seal_files(&self, file_numbers: &mut Vec<u32>) -> Result<(), Error> {
        while let Some(&file_number) = file_numbers.last() {
            let file = self.directory.open(&get_file_name(file_number))?;
            let (len, rows) = (file.get_len()?, self.catalog.read().list_rows(file_number));
            let (mut file, mut extents) = (AppendFile::new_aligned(file, len), Vec::new());
            file.append(0, |data, start| {
                extents = self.get_codec(file_number).encode_index(&rows, data, start);
            })?;
            // The footer is found from the end of the file.
            file.trim()?;
            self.catalog.write().insert_rows(file_number, extents);
            file_numbers.pop();
        }
        Ok(())
    }

    /// Looks up the event of `core` at `index`. With `anchor_slot`, it skips chunks that have no
    /// event of that slot. A chunk that is damaged or unreadable is missing from then on, unless the
    /// whole device fails its reads.
    pub fn read_span(&self, core: u16, index: u64, anchor_slot: Option<u32>) -> EventSpan {
        let read = || self.try_read_span(core, index, anchor_slot);
        let row = match read() {
            Ok(span) => return span,
            Err(row) => row,
        };
        // All validators may share a temporary fault of their devices, and none could supply the chunk.
        if self.directory.check_readable().is_err() {
            return EventSpan::Missing { end: row.indices.end };
        }
        read().unwrap_or_else(|row| {
            let end = row.indices.end;
            self.catalog.write().remove_row(row);
            EventSpan::Missing { end }
        })
    }

    /// As [`Self::read_span`], but it fails with the row that it cannot read.
    fn try_read_span(
        &self,
        core: u16,
        index: u64,
        anchor_slot: Option<u32>,
    ) -> Result<EventSpan, Row> {
        let mut row = match self.catalog.read().find_row(core, index) {
            Some(row) if row.indices.contains(&index) => row,
            next => {
                return Ok(EventSpan::Missing {
                    end: next.map_or(u64::MAX, |row| row.indices.start),
                });
            }
        };
        let (mut pointer, codec) = (row.pointer, self.get_codec(row.pointer.file_number));
        if pointer.excludes_slot(anchor_slot) {
            return Ok(EventSpan::Skipped { end: row.indices.end });
        }
        let file = match allow_absent(self.directory.open(&get_file_name(pointer.file_number))) {
            Ok(file) => file,
            // A lack of descriptors is no damage.
            Err(_) => return Ok(EventSpan::Missing { end: row.indices.end }),
        };
        if let Some(file) = &file
            && pointer.kind == FrameKind::Extent
            && let Some(chunks) = codec.read_extent(file, pointer)
        {
            let chunks = &chunks[chunks.partition_point(|chunk| chunk.indices.end <= index)..];
            let skipped =
                chunks.iter().take_while(|chunk| chunk.pointer.excludes_slot(anchor_slot));
            if let Some(last) = skipped.last() {
                return Ok(EventSpan::Skipped { end: last.indices.end });
            }
            (pointer, row.indices) = (chunks[0].pointer, chunks[0].indices.clone());
        }
        let file = file.filter(|_| pointer.kind == FrameKind::Chunk);
        file.and_then(|file| codec.read_content(&file, pointer)).map(EventSpan::Stored).ok_or(row)
    }

    /// Returns the parts of `indices` for which `core` has no chunk, in ascending order.
    pub fn list_missing(&self, core: u16, indices: Range<u64>) -> Vec<Range<u64>> {
        let (catalog, empty) = (self.catalog.read(), RangeMap::new());
        catalog.pointers.get(&core).unwrap_or(&empty).gaps(&indices).collect()
    }

    /// Returns whether [`Self::remove_expired`] would remove any file.
    pub fn has_expired_files(&self, slot_end: u32) -> bool {
        self.catalog.read().last_slots.values().any(|&last_slot| last_slot < slot_end)
    }

    /// Returns whether [`Self::remove_expired`] would remove the event of `core` at `index`.
    pub fn is_expired(&self, core: u16, index: u64, slot_end: u32) -> bool {
        let catalog = self.catalog.read();
        let pointer = catalog.pointers.get(&core).and_then(|pointers| pointers.get(&index));
        pointer.is_some_and(|pointer| catalog.last_slots[&pointer.file_number] < slot_end)
    }

    /// Removes each file whose chunks have only slots before `slot_end`. It needs no free space.
    pub fn remove_expired(&self, slot_end: u32) -> Result<(), Error> {
        let mut writers = self.writers.lock();
        let last_slots = self.catalog.read().last_slots.clone();
        for (file_number, _) in last_slots.into_iter().filter(|(_, last)| *last < slot_end) {
            self.directory.remove(&get_file_name(file_number))?;
            writers.open_files.retain(|_, writer| writer.file_number != file_number);
            writers.unsealed_numbers.retain(|&number| number != file_number);
            let rows = self.catalog.read().list_rows(file_number);
            let mut catalog = self.catalog.write();
            rows.into_iter().for_each(|row| catalog.remove_row(row));
            catalog.last_slots.remove(&file_number);
        }
        Ok(())
    }

    /// Durably removes every file. Its chunks are missing from then on, even after an error.
    pub fn remove_all(&self) -> Result<(), Error> {
        self.catalog.write().pointers.clear();
        self.remove_expired(u32::MAX)?;
        self.directory.sync(LEDGER)
    }
}
