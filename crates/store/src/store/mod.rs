//! The [`Store`]: opening, maintenance, expiry and small files.

mod damage;
mod listing;
mod loss;
mod read;
mod rebuild;
mod recent_heads;
mod recent_packages;
mod recent_reports;
mod recovery;
mod relocation;
mod scrub;
mod write;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};

use self::damage::DamageSet;
use self::recent_heads::RecentHeads;
use self::recent_packages::RecentPackages;
use self::relocation::Relocations;
use self::scrub::ScrubState;
use self::write::Writer;
use crate::directory::{Directory, SECTIONS};
use crate::file_system::{Monitored, PinnedPaths, WriteFailures};
use crate::identity::Header;
use crate::index::{ExpiredRoots, Index, ParentPackages};
use crate::sections::{SectionTotals, Sections};
use crate::{Error, FileSystem, SigningLog, StateFiles, Stats, StoreConfig, Tuning};

/// A section spans this fraction of the retention window, and outlives its oldest record by as much.
const SECTIONS_PER_RETENTION: u32 = 8;

/// The durable state of one validator. Reads never wait for a sync, a flush or expiry.
pub struct Store {
    sections: Arc<Sections>,
    index: Index,
    expired_roots: ExpiredRoots,
    parent_packages: ParentPackages,
    section_slots: u32,
    section_bytes: u32,
    direct_record_bytes: usize,
    max_write_duration: Duration,
    recent_heads: RwLock<RecentHeads>,
    /// Absent until the first append after the index is complete.
    recent_packages: RwLock<Option<RecentPackages>>,
    writer: Mutex<Writer>,
    is_recovered: AtomicBool,
    has_found_loss: AtomicBool,
    is_indexed: AtomicBool,
    /// Whether the last check of the device failed.
    is_unreadable: AtomicBool,
    damage: Mutex<DamageSet>,
    scrub_state: Mutex<ScrubState>,
    write_failures: Arc<WriteFailures>,
    pinned_paths: Arc<PinnedPaths>,
    /// Exceeds the anchor of every record that an earlier process wrote.
    initial_anchor_limit: OnceLock<u32>,
    /// Expired sections whose files still exist.
    pending_removals: Mutex<BTreeSet<u32>>,
    relocations: Mutex<Relocations>,
    /// Shards anchored before this slot may have been discarded from sections that still exist.
    discarded_anchor_end: AtomicU32,
    files: Arc<StateFiles>,
    signing_log: Arc<SigningLog>,
}

impl Store {
    /// Locks, validates and recovers `config.directory`, creating it if necessary.
    pub fn open(file_system: Arc<dyn FileSystem>, config: StoreConfig) -> Result<Self, Error> {
        Self::open_tuned(file_system, config, Tuning::default())
    }

    /// Like [`Self::open`], with other thresholds. They may differ from one start to the next.
    pub fn open_tuned(
        file_system: Arc<dyn FileSystem>,
        config: StoreConfig,
        tuning: Tuning,
    ) -> Result<Self, Error> {
        let store = Self::open_without_rebuild(file_system, config, tuning)?;
        while !store.is_indexed() {
            store.rebuild_index()?;
        }
        Ok(store)
    }

    /// Like [`Self::open_tuned`], but it leaves a lost index to [`Self::rebuild_index`], which can take
    /// hours.
    pub fn open_without_rebuild(
        file_system: Arc<dyn FileSystem>,
        config: StoreConfig,
        tuning: Tuning,
    ) -> Result<Self, Error> {
        let write_failures = Arc::<WriteFailures>::default();
        let pinned_paths = Arc::new(PinnedPaths::new(file_system.clone()));
        let file_system = Arc::new(Monitored {
            inner: file_system,
            failures: write_failures.clone(),
            paths: pinned_paths.clone(),
        });
        let directory = Directory::new(file_system, config.directory).create_and_lock()?;
        let header = Header::load_or_create(&directory, config.identity)?;
        let sections = Arc::new(Sections::open(directory.clone(), header)?);
        let mut index = Index::open(sections.clone(), tuning)?;
        let indexed_end = index.get_end();
        let padding = recovery::find_last_padding(&sections, indexed_end)?;
        index.replay(padding.start)?;
        let section_slots = config.retention_slots.div_ceil(SECTIONS_PER_RETENTION).max(1);
        let store = Self {
            expired_roots: ExpiredRoots::open(sections.clone(), section_slots),
            parent_packages: ParentPackages::open(sections.clone(), section_slots),
            sections,
            index,
            section_slots,
            section_bytes: tuning.section_bytes.min(Tuning::default().section_bytes),
            direct_record_bytes: tuning.direct_record_bytes,
            max_write_duration: tuning.max_write_duration,
            recent_heads: RwLock::default(),
            recent_packages: RwLock::default(),
            writer: Mutex::new(Writer::new(padding.end, header)),
            is_recovered: false.into(),
            has_found_loss: false.into(),
            is_indexed: false.into(),
            is_unreadable: false.into(),
            damage: Mutex::default(),
            scrub_state: Mutex::default(),
            write_failures,
            pinned_paths,
            initial_anchor_limit: OnceLock::new(),
            pending_removals: Mutex::default(),
            relocations: Mutex::default(),
            discarded_anchor_end: 0.into(),
            files: Arc::new(StateFiles::new(directory.clone(), header.salt)),
            signing_log: Arc::new(SigningLog::open(directory, header.salt)?),
        };
        store.discarded_anchor_end.store(store.read_expired_end(), Ordering::SeqCst);
        // A disk that refuses writes can still serve reads. `append` and `maintain` retry this
        // step and return its error.
        let _ = store.finish_recovery(&mut store.writer.lock());
        store.load_scrub_state();
        store.finish_rebuild();
        store.find_holes(indexed_end)?;
        Ok(store)
    }

    /// Does the index work that is due, and probes a failing disk. Call it about once per slot,
    /// off the critical path: it usually returns at once, but a step of a merge or a rebuild takes seconds.
    pub fn maintain(&self) -> Result<(), Error> {
        let paths = self.check_paths();
        let recovery = match self.writer.try_lock() {
            Some(mut writer) => self.finish_recovery(&mut writer),
            None => Ok(()),
        };
        let probe = self.write_failures.try_resolve(|| self.probe_commit());
        if self.is_unreadable.load(Ordering::Relaxed) {
            self.check_device()?;
        }
        self.index.maintain().and(paths).and(recovery).and(probe)
    }

    /// Returns whether every acknowledged record is visible. The last batch before a restart is not
    /// until a sync succeeds, and a lost index hides records until it is rebuilt.
    pub fn is_recovered(&self) -> bool {
        self.is_recovered.load(Ordering::SeqCst) && self.is_indexed()
    }

    /// Fails if the device reads nothing, in which case a failed read proves no damage.
    fn check_device(&self) -> Result<(), Error> {
        let result = self.sections.directory.check_readable();
        self.is_unreadable.store(result.is_err(), Ordering::Relaxed);
        result
    }

    /// Removes every section whose records are all anchored before `anchor_slot_end`. Older
    /// records that share a section with a retained one stay readable.
    pub fn expire(&self, anchor_slot_end: u32) -> Result<(), Error> {
        self.check_indexed()?;
        let mut pending_removals = self.pending_removals.lock();
        pending_removals.extend(self.detach_expired_sections(anchor_slot_end));
        if !pending_removals.is_empty() {
            self.damage.lock().retain_locations(|location| self.sections.is_retained(location));
            let saved = self.save_expired_end(anchor_slot_end);
            pending_removals.iter().try_for_each(|&section| self.sections.remove_file(section))?;
            self.sections.directory.sync(SECTIONS)?;
            pending_removals.clear();
            // A full disk has room only after the removals. A failure counts as a failed write.
            let _ = saved.or_else(|_| self.save_expired_end(anchor_slot_end));
        }
        self.index.remove_expired_runs()
    }

    /// Removes expired sections from the table, which hides their records, and returns them.
    fn detach_expired_sections(&self, anchor_slot_end: u32) -> Vec<u32> {
        let table = &self.sections.table;
        if anchor_slot_end == 0 {
            return Vec::new();
        }
        // Content of unknown age is kept for a whole retention window, and one section's span more.
        let hold_slots = self.section_slots.saturating_mul(SECTIONS_PER_RETENTION + 1);
        let anchor_limit =
            *self.initial_anchor_limit.get_or_init(|| anchor_slot_end.saturating_add(hold_slots));
        let is_expired = |section, totals: &SectionTotals| {
            totals.max_anchor_slot < anchor_slot_end
                && (anchor_limit < anchor_slot_end
                    || !self.sections.has_unknown_content(section, totals))
        };
        if !table.read().iter().any(|(&section, totals)| is_expired(section, totals)) {
            return Vec::new();
        }
        // An append in progress may be adding a newer anchor to the active section.
        let mut writer = self.writer.lock();
        let is_truncated = writer.truncate_failed_append().is_ok();
        let mut table = table.write();
        let expired = table.extract_if(.., |&section, totals| {
            is_expired(section, totals) && writer.release_section(section, is_truncated)
        });
        expired.map(|(section, _)| section).collect()
    }

    /// Returns the current counters, without I/O.
    pub fn get_stats(&self) -> Stats {
        let mut stats = self.index.get_stats();
        stats.damaged_count = self.damage.lock().get_count() as u64;
        stats.failed_write_count = self.write_failures.get_count();
        stats.is_failing = self.write_failures.is_failing()
            || self.write_failures.is_stalled(self.max_write_duration)
            || self.is_unreadable.load(Ordering::Relaxed);
        for totals in self.sections.table.read().values() {
            stats.section_count += 1;
            stats.record_count += u64::from(totals.record_count);
            stats.section_bytes += u64::from(totals.byte_count);
        }
        stats
    }

    /// Returns the named values and logs, which are independent of the records.
    pub fn files(&self) -> &Arc<StateFiles> {
        &self.files
    }

    /// Returns the segments roots of deleted records.
    pub fn expired_roots(&self) -> &ExpiredRoots {
        &self.expired_roots
    }

    /// Returns the packages that outlive their records.
    pub fn parent_packages(&self) -> &ParentPackages {
        &self.parent_packages
    }

    /// Returns the history of signed reports.
    pub fn signing_log(&self) -> &Arc<SigningLog> {
        &self.signing_log
    }
}
