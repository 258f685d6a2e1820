//! Recovery of the last write before a restart.
//!
//! A batch is written only after the previous one is durable, so only the last batch of the last
//! section is in doubt. It may be torn, or present in the page cache alone.

use std::sync::atomic::Ordering;

use super::Store;
use super::damage::Damage;
use super::write::Writer;
use crate::Error;
use crate::append_file::AppendFile;
use crate::directory::{INDEX, NamedFile, SECTIONS};
use crate::sections::{Location, Sections};

/// Returns the start of the last batch, given that everything before `indexed_end` is durable.
pub fn find_last_batch(sections: &Sections, indexed_end: Location) -> Result<Location, Error> {
    let last_section = sections.table.read().keys().next_back().copied().unwrap_or(0);
    let mut start = indexed_end.max(Location::new(last_section, 0));
    sections.scan(start..Location::MAX, |record| {
        if record.layout.starts_batch {
            start = record.location;
        }
        Ok(())
    })?;
    Ok(start)
}

impl Store {
    /// Verifies the last batch, makes it durable and only then indexes it. Does nothing once it
    /// has succeeded.
    pub(super) fn finish_recovery(&self, writer: &mut Writer) -> Result<(), Error> {
        let Some(start) = writer.unconfirmed_batch else { return Ok(()) };
        // The previous process may have died before it synced a creation, rename or removal.
        let directory = &self.sections.directory;
        for subdirectory in ["", SECTIONS, INDEX] {
            directory.sync(subdirectory)?;
        }
        if self.sections.is_retained(start) {
            let file = self.sections.get_file(start.get_section())?;
            let (mut records, mut end) = (Vec::new(), start.get_offset());
            let mut unreadable = Vec::new();
            self.sections.scan(start..Location::MAX, |mut record| {
                let range = record.get_blocks_range();
                let len = (range.end - range.start) as usize;
                end = range.end;
                let Some(blocks) = directory.read_if_readable(&file, range.start, len)? else {
                    // Unreadable blocks are not in the page cache, so there is nothing to rewrite.
                    unreadable.push((
                        record.location,
                        (record.entry.anchor_slot, record.entry.report_hash),
                    ));
                    records.push(record);
                    return Ok(());
                };
                if record.shard_index().is_some()
                    && !record.verify_blocks(self.sections.get_salt(record.location), &blocks)
                {
                    // Recording the loss in the head keeps the guarantee, and survives restarts.
                    record.layout.shard_index = None;
                    self.damage.lock().report(record.entry.report_hash);
                }
                // After a failed sync Linux marks the pages clean, and a second sync skips them.
                let mut data = Vec::new();
                record.encode_head(&mut data, self.sections.get_salt(record.location));
                data.extend_from_slice(&blocks);
                file.write(&data, record.location.get_offset())?;
                records.push(record);
                Ok(())
            })?;
            // Bytes that the scan could not decode may be acknowledged records.
            match self.sections.has_content_from(start.get_section(), end) {
                true => file.sync()?,
                false => AppendFile::new(NamedFile::clone(&file), end).trim()?,
            }
            for (location, position) in unreadable {
                self.damage.lock().insert(location, position, Damage::Shard);
            }
            self.index.insert(&records);
        }
        writer.unconfirmed_batch = None;
        self.is_recovered.store(true, Ordering::SeqCst);
        Ok(())
    }
}
