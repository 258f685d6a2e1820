//! What to ask assurers for, and how their shards become verified segments. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coreguard_coding::{Code, Exports, ProofPage, SEGMENTS_PER_PAGE};
use coreguard_protocol::{ProvenSegment, SEGMENT_LEN, UnverifiedSegment, VerifiedGuarantee};

use super::{SegmentSelection, Segments};

/// The coded segments that one round fetches of one package.
pub(super) struct Query {
    pub guarantee: VerifiedGuarantee,
    /// The selected exports and then their proof pages, in ascending order.
    pub coded_indices: Vec<u16>,
    /// Those of `coded_indices` whose shards each responder must also prove.
    pub probed_indices: Vec<u16>,
}

/// By shard index, the concatenated shards of a query's coded segments.
pub(super) type Rows = BTreeMap<u16, Bytes>;

impl Query {
    /// Asks for `selection` by its first guarantee. All exports together need no proof pages,
    /// unless `is_retry`: then the pages show which segments are wrong.
    pub fn new(selection: &SegmentSelection, probed_exports: &[u16], is_retry: bool) -> Self {
        let guarantee = selection.guarantees[0].clone();
        let export_count = guarantee.export_count();
        let add_pages = |exports: &[u16]| {
            let pages = exports.iter().map(|&index| get_page_index(export_count, index));
            Vec::from_iter(exports.iter().copied().chain(pages).collect::<BTreeSet<_>>())
        };
        let coded_indices = if selection.indices.len() == usize::from(export_count) && !is_retry {
            selection.indices.clone()
        } else {
            add_pages(&selection.indices)
        };
        Self { guarantee, coded_indices, probed_indices: add_pages(probed_exports) }
    }

    /// Returns the position of `coded_index`, which must be among the coded indices.
    pub fn get_position(&self, coded_index: u16) -> usize {
        self.coded_indices.partition_point(|&index| index < coded_index)
    }

    /// Returns whether `segments` has every selected export.
    pub fn is_decoded(&self, segments: &Segments) -> bool {
        let exports = &self.coded_indices[..self.get_position(self.guarantee.export_count())];
        exports.iter().all(|&index| segments.contains_key(&(self.guarantee.segments_root(), index)))
    }

    /// Pairs each selected export in `decoded` with its proof, or adds all exports to `segments`.
    fn extract_segments(
        &self,
        decoded: Bytes,
        unverified: &mut Vec<UnverifiedSegment>,
        segments: &mut Vec<ProvenSegment>,
    ) {
        let (root, export_count) = (self.guarantee.segments_root(), self.guarantee.export_count());
        let (exports, pages) = self.coded_indices.split_at(self.get_position(export_count));
        if pages.is_empty() {
            let all_exports = Exports::new(decoded).expect("a guarantee's export count is valid");
            if all_exports.root() == root.0 {
                segments.extend(ProvenSegment::select(&all_exports, exports));
            }
            return;
        }
        let get_segment = |index| {
            let offset = self.get_position(index) * SEGMENT_LEN;
            decoded.slice(offset..offset + SEGMENT_LEN)
        };
        let get_page = |index| get_page_index(export_count, index);
        for indices in exports.chunk_by(|&left, &right| get_page(left) == get_page(right)) {
            let Ok(page) = ProofPage::parse(&get_segment(get_page(indices[0]))) else { continue };
            unverified.extend(indices.iter().filter_map(|&index| {
                let proof = page.get_proof(usize::from(index) % SEGMENTS_PER_PAGE)?;
                Some(UnverifiedSegment { id: (root, index), data: get_segment(index), proof })
            }));
        }
    }
}

fn get_page_index(export_count: u16, export_index: u16) -> u16 {
    export_count + export_index / SEGMENTS_PER_PAGE as u16
}

/// Decodes each query that has enough rows, and returns the segments that verify.
pub(super) fn decode_queries(code: Code, queries: &[Query], rows: &[Rows]) -> Segments {
    // Packages of one core usually have the same erasure pattern, and are decoded in one call.
    let mut groups = BTreeMap::<Vec<u16>, Vec<(&Query, &Rows)>>::new();
    for (query, rows) in queries.iter().zip(rows) {
        if rows.len() >= code.recovery_threshold() {
            groups
                .entry(rows.keys().copied().take(code.recovery_threshold()).collect())
                .or_default()
                .push((query, rows));
        }
    }
    let (mut unverified, mut segments) = (Vec::new(), Vec::new());
    for (pattern, members) in groups {
        let join_rows = |shard_index| match members[..] {
            [(_, rows)] => rows[shard_index].clone(),
            _ => Vec::from_iter(members.iter().map(|(_, rows)| &rows[shard_index][..]))
                .concat()
                .into(),
        };
        let joined: Vec<Bytes> = pattern.iter().map(join_rows).collect();
        let shards: Vec<_> = pattern.into_iter().zip(joined.iter().map(|row| &row[..])).collect();
        let decoded = code.decode_segments(&shards).expect("the rows' lengths were checked");
        let mut decoded = Bytes::from(decoded);
        for (query, _) in members {
            let own = decoded.split_to(query.coded_indices.len() * SEGMENT_LEN);
            query.extract_segments(own, &mut unverified, &mut segments);
        }
    }
    segments.extend(ProvenSegment::verify_all(unverified));
    segments.into_iter().map(|segment| (segment.id(), segment)).collect()
}
