//! A block without the parts that voters already have. The leader sends it to all of them, so at
//! 680 entries the whole list would take 70 MB of its link, and this form takes 8 MB.

use coreguard_protocol::{
    CoreIndex, Hash, RecordList, Slot,
    codec::{Decode, Encode},
};

use crate::{Block, Body, Entry, Header, Holdings, State, tree::hash_value};

/// Faulty leaders can invent many entries with one prefix. An entry beyond these is fetched.
const MAX_CANDIDATE_COUNT: usize = 16;

/// Eleven bytes that find an entry among those that a voter holds or that are pending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
struct ShortId {
    core: CoreIndex,
    anchor_slot: Slot,
    report_hash_prefix: [u8; 1],
    /// It depends on the parent's hash, so nobody can prepare two reports with one ID.
    checksum: [u8; 4],
}

impl ShortId {
    fn new(entry: &Entry, parent_hash: &Hash) -> Self {
        let Entry { core, anchor_slot, report_hash: [prefix, ..], .. } = *entry;
        let checksum = hash_value(&(parent_hash, entry)).as_chunks().0[0];
        Self { core, anchor_slot, report_hash_prefix: [prefix], checksum }
    }
}

/// A block whose entries are short IDs, and whose schedule records are only counted.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct CompactBlock {
    /// The block's header.
    pub header: Header,
    /// The body without its entries and records.
    rest: Body,
    record_count: u8,
    short_ids: Vec<ShortId>,
}

impl From<&Block> for CompactBlock {
    fn from(Block { header, body }: &Block) -> Self {
        let Body { origin, statements, keys, records, entries } = body;
        let (origin, statements, keys) = (origin.clone(), statements.clone(), keys.clone());
        Self {
            header: *header,
            rest: Body { origin, statements, keys, ..Body::default() },
            record_count: records.0.len() as u8,
            short_ids: entries
                .iter()
                .map(|entry| ShortId::new(entry, &header.parent_hash))
                .collect(),
        }
    }
}

impl CompactBlock {
    pub(crate) fn get_record_count(&self) -> usize {
        self.record_count.into()
    }

    pub(crate) fn get_entry_count(&self) -> usize {
        self.short_ids.len()
    }

    /// Returns each listed entry that is held or in the state.
    pub(crate) fn find_entries(&self, state: &State, holdings: &Holdings) -> Vec<Option<Entry>> {
        let find_entry = |id: &ShortId| {
            let range = Entry::get_prefix_range(id.core, id.anchor_slot, &id.report_hash_prefix);
            let held = holdings.iterate_entries(range.clone()).map(|(entry, _)| entry);
            (held.chain(state.iterate_entries(range)).take(MAX_CANDIDATE_COUNT))
                .find(|entry| ShortId::new(entry, &self.header.parent_hash) == *id)
                .copied()
        };
        self.short_ids.iter().map(find_entry).collect()
    }

    /// Returns the block, if `entries` and `records` are those that its header commits to.
    pub(crate) fn expand(&self, entries: Vec<Entry>, records: RecordList) -> Option<Block> {
        let body = Body { entries, records, ..self.rest.clone() };
        (hash_value(&body) == self.header.body_hash).then_some(Block { header: self.header, body })
    }
}
