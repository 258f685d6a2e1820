//! A block without the parts that voters already have. The leader sends it to all of them, so at
//! 680 entries the whole list would take 70 MB of its link, and this form takes 4 MB.

use coreguard_protocol::{
    CoreIndex, RecordList, Slot,
    codec::{Decode, Encode},
};
use jam_codec::Compact;

use crate::{Block, Body, Entry, Header, Holdings, State, tree::hash_value};

/// Faulty leaders can invent many entries with one prefix. An entry beyond these is fetched.
const MAX_CANDIDATE_COUNT: usize = 16;

/// Finds an entry among those of one core and anchor slot that a voter holds or that are pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
struct ShortId {
    report_hash_prefix: [u8; 1],
    /// It depends on the body's hash, so nobody can prepare two reports with one ID.
    checksum: [u8; 3],
}

impl ShortId {
    fn new(entry: &Entry, header: &Header) -> Self {
        let checksum = hash_value(&(header.body_hash, entry)).as_chunks().0[0];
        Self { report_hash_prefix: [entry.report_hash[0]], checksum }
    }
}

/// Consecutive entries of one core and anchor slot. Both differences wrap, and usually take one byte.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
struct Run {
    /// The core, less that of the previous run.
    core_step: Compact<CoreIndex>,
    /// [`CompactBlock::last_anchor_slot`], less the anchor slot.
    anchor_age: Compact<Slot>,
    short_ids: Vec<ShortId>,
}

/// A block whose entries are short IDs, and whose schedule records are only counted.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CompactBlock {
    /// The block's header.
    pub header: Header,
    /// The body without its entries and records.
    rest: Body,
    record_count: u8,
    last_anchor_slot: Slot,
    runs: Vec<Run>,
}

impl From<&Block> for CompactBlock {
    fn from(Block { header, body }: &Block) -> Self {
        let Body { origin, statements, keys, records, entries } = body;
        let (origin, statements, keys) = (origin.clone(), statements.clone(), keys.clone());
        let last_anchor_slot = entries.iter().map(|entry| entry.anchor_slot).max().unwrap_or(0);
        let mut previous_core = 0;
        let to_run = |run: &[Entry]| {
            let Entry { core, anchor_slot, .. } = run[0];
            Run {
                core_step: core.wrapping_sub(std::mem::replace(&mut previous_core, core)).into(),
                anchor_age: (last_anchor_slot - anchor_slot).into(),
                short_ids: run.iter().map(|entry| ShortId::new(entry, header)).collect(),
            }
        };
        let runs = entries.chunk_by(|a, b| (a.core, a.anchor_slot) == (b.core, b.anchor_slot));
        Self {
            header: *header,
            rest: Body { origin, statements, keys, ..Body::default() },
            record_count: records.0.len() as u8,
            last_anchor_slot,
            runs: runs.map(to_run).collect(),
        }
    }
}

impl CompactBlock {
    pub(crate) fn get_record_count(&self) -> usize {
        self.record_count.into()
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.runs.iter().map(|run| run.short_ids.len()).sum()
    }

    /// Returns each listed entry that is held or in the state.
    pub(crate) fn find_entries(&self, state: &State, holdings: &Holdings) -> Vec<Option<Entry>> {
        let (mut entries, mut core) = (Vec::new(), CoreIndex::default());
        for Run { core_step, anchor_age, short_ids } in &self.runs {
            core = core.wrapping_add(core_step.0);
            let anchor_slot = self.last_anchor_slot.wrapping_sub(anchor_age.0);
            entries.extend(short_ids.iter().map(|id| {
                let range = Entry::get_prefix_range(core, anchor_slot, &id.report_hash_prefix);
                let held = holdings.iterate_entries(range.clone()).map(|(entry, _)| entry);
                let registered = std::iter::once_with(|| state.iterate_entries(range)).flatten();
                (held.chain(registered).take(MAX_CANDIDATE_COUNT))
                    .find(|entry| ShortId::new(entry, &self.header) == *id)
                    .copied()
            }));
        }
        entries
    }

    /// Returns the block, if `entries` and `records` are those that its header commits to.
    pub(crate) fn expand(&self, entries: Vec<Entry>, records: RecordList) -> Option<Block> {
        let body = Body { entries, records, ..self.rest.clone() };
        (hash_value(&body) == self.header.body_hash).then_some(Block { header: self.header, body })
    }
}
