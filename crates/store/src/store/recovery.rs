//! Recovery of the last write before a restart.
//!
//! A batch is written only after the previous one is durable, so only the last batch of the last
//! section is in doubt. It may be torn, or present in the page cache alone. If the device has it,
//! it is indexed without a write, so that a full or read-only disk serves it.

use std::ops::Range;
use std::sync::atomic::Ordering;

use super::Store;
use super::damage::Damage;
use super::write::Writer;
use crate::aligned::DIRECT_ALIGNMENT;
use crate::append_file::make_durable;
use crate::directory::{INDEX, NamedFile, SECTIONS};
use crate::sections::{Location, Sections};
use crate::{Error, StoredRecord};

/// The last section of the previous process. No later start examines it once another follows it.
pub struct UnfinishedSection {
    /// The end of its last record.
    end: Location,
    /// The records whose heads still name a shard that failed its checksums.
    torn_records: Vec<StoredRecord>,
}

/// Returns the padding before the last batch, given that everything before `indexed_end` is durable.
pub fn find_last_padding(
    sections: &Sections,
    indexed_end: Location,
) -> Result<Range<Location>, Error> {
    let last_section = sections.table.read().keys().next_back().copied().unwrap_or(0);
    let mut previous_end = indexed_end.max(Location::new(last_section, 0));
    let mut padding = previous_end..previous_end;
    sections.scan(previous_end..Location::MAX, |record| {
        if record.layout.starts_batch {
            padding = previous_end..record.location;
        }
        previous_end = Location::new(last_section, record.get_blocks_range().end);
        Ok(())
    })?;
    Ok(padding)
}

impl Store {
    /// Indexes the last batch, and prepares the directory for appends. Does nothing once it has
    /// succeeded.
    pub(super) fn finish_recovery(&self, writer: &mut Writer) -> Result<(), Error> {
        if let Some(start) = writer.unconfirmed_batch {
            // The previous process may have died before it synced a creation, rename or removal.
            for subdirectory in ["", SECTIONS, INDEX] {
                self.sections.directory.sync(subdirectory)?;
            }
            if self.sections.is_retained(start) {
                writer.unfinished_section = Some(self.index_last_batch(start)?);
            }
            writer.unconfirmed_batch = None;
            self.is_recovered.store(true, Ordering::SeqCst);
        }
        if let Some(section) = &writer.unfinished_section
            && self.sections.is_retained(section.end)
        {
            self.finish_section(section)?;
        }
        writer.unfinished_section = None;
        Ok(())
    }

    /// Verifies the batch at `start`, makes it durable and only then indexes it.
    fn index_last_batch(&self, start: Location) -> Result<UnfinishedSection, Error> {
        let (section, salt) = (start.get_section(), self.sections.get_salt(start));
        let file = self.sections.open_file(section)?;
        let (mut records, mut torn_records, mut unreadable) = (Vec::new(), Vec::new(), Vec::new());
        // A copy that stands in for a block may itself be in the page cache alone.
        let mut contents = self.sections.initial_files[&section].restored_tails.copies.clone();
        let mut end = start;
        self.sections.scan(start..Location::MAX, |mut record| {
            let range = record.get_blocks_range();
            let len = (range.end - range.start) as usize;
            end = Location::new(section, range.end);
            match self.sections.directory.read_if_readable(&file, range.start, len)? {
                Some(blocks) => {
                    let mut data = Vec::new();
                    record.encode_head(&mut data, salt);
                    data.extend_from_slice(&blocks);
                    contents.push((record.location.get_offset(), data.into()));
                    if record.shard_index().is_some() && !record.verify_blocks(salt, &blocks) {
                        record.layout.shard_index = None;
                        torn_records.push(record.clone());
                    }
                }
                // Unreadable blocks are not in the page cache, so there is nothing to rewrite.
                None => unreadable.push((record.location, record.entry.get_position())),
            }
            records.push(record);
            Ok(())
        })?;
        make_durable(&file, &contents)?;
        // A kill during a write leaves a prefix of its batch, which is no damage. Repair still adds the shard.
        let is_written = |record: &&StoredRecord| {
            self.sections.reaches_offset(section, record.get_blocks_range().end)
        };
        for record in torn_records.iter().filter(is_written) {
            self.damage.lock().report(record.entry.report_hash);
        }
        for (location, position) in unreadable {
            self.damage.lock().insert(location, position, Damage::Shard);
        }
        self.index.insert(&records);
        Ok(UnfinishedSection { end, torn_records })
    }

    /// Release 0.3.0 reads no tail copy of a section, so a destroyed block is written back if no other
    /// record can be in it.
    fn write_restored_tails(&self, file: &NamedFile, section: u32) -> Result<(), Error> {
        let restored = &self.sections.initial_files[&section].restored_tails;
        for (&offset, tail) in restored.blocks.iter().filter(|_| !restored.has_unreadable_block) {
            let [start, end] = [tail.len(), DIRECT_ALIGNMENT]
                .map(|len| Location::new(section, offset + len as u64));
            if self.sections.read_first_records(start..end, 1)?.is_empty() {
                file.write(tail, offset)?;
            }
        }
        Ok(())
    }

    /// Marks the torn records, and frees the zeros after the last record.
    fn finish_section(&self, section: &UnfinishedSection) -> Result<(), Error> {
        let (number, end) = (section.end.get_section(), section.end.get_offset());
        let file = self.sections.open_file(number)?;
        self.write_restored_tails(&file, number)?;
        for record in &section.torn_records {
            // Recording the loss in the head keeps the guarantee, and survives restarts.
            let mut head = Vec::new();
            record.encode_head(&mut head, self.sections.get_salt(record.location));
            file.write(&head, record.location.get_offset())?;
        }
        // A truncation inside a block would rewrite it. Bytes that the scan could not decode may be
        // acknowledged records.
        let len = end.next_multiple_of(DIRECT_ALIGNMENT as u64);
        if len < file.get_len()? && !self.sections.has_content_from(number, end) {
            file.set_len(len)?;
        }
        file.sync()
    }
}
