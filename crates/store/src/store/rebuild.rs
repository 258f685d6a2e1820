//! The rebuild of a lost index while the store is in use.
//!
//! Until it ends, the store accepts appends and serves the records that it has indexed. It states no
//! absence, and deletes nothing: the totals of a section omit the records in a gap.

use std::sync::atomic::Ordering;

use super::Store;
use super::damage::Damage;
use super::read::select_current;
use crate::Error;

impl Store {
    /// Returns whether [`Self::rebuild_index`] has nothing left to do. Until then, listings, checkpoints
    /// and lookups without a match fail with [`Error::IndexIncomplete`].
    pub fn is_indexed(&self) -> bool {
        self.is_indexed.load(Ordering::SeqCst)
    }

    pub(super) fn check_indexed(&self) -> Result<(), Error> {
        if self.is_indexed() { Ok(()) } else { Err(Error::IndexIncomplete) }
    }

    /// Indexes a few thousand of the records that the start has left. It may be retried after an error.
    pub fn rebuild_index(&self) -> Result<(), Error> {
        self.index.scan_gap()?;
        self.finish_rebuild();
        Ok(())
    }

    /// Once the index has no gap, finds the damage that depends on which records are current.
    pub(super) fn finish_rebuild(&self) {
        if self.is_indexed() || !self.index.list_gaps().is_empty() {
            return;
        }
        // After an error, the scrub finds the damage again.
        let _ = self.verify_saved_damage();
        for (location, position) in self.sections.truncated_records.lock().drain(..) {
            let rows = self.index.get_rows(position).unwrap_or_default();
            if select_current(&rows).any(|row| row.location == location) {
                self.damage.lock().insert(location, position, Damage::Shard);
            }
        }
        self.is_indexed.store(true, Ordering::SeqCst);
    }
}
