//! Chooses a package's imports among the packages that exist when it is built.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_protocol::{RootIdentifier, Slot, VerifiedGuarantee, WorkPackageHash};
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use crate::scenario::{ImportPick, ImportRef, Load};

/// Segments of one exporting package.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Import {
    pub source: VerifiedGuarantee,
    pub root: RootIdentifier,
    pub indices: Vec<u16>,
}

/// What one package asks of the [`Catalog`].
pub struct ImportRequest<'a> {
    /// Supplies the pick and the kind of reference.
    pub load: &'a Load,
    /// The rollups to import from.
    pub rollups: &'a [usize],
    /// The number of segments.
    pub segment_count: usize,
    /// The number of packages to spread them over.
    pub source_count: usize,
    /// The anchor slot of the preferred sources.
    pub preferred_anchor: Slot,
    /// Sources anchored before this slot could expire before the builder gives up.
    pub oldest_anchor: Slot,
}

/// The guaranteed packages that a host's builders know of.
pub struct Catalog {
    /// By rollup.
    sources: Vec<BTreeMap<WorkPackageHash, Source>>,
    /// Each rollup's position, from 1, in the popularity ranking.
    rollup_ranks: Vec<usize>,
    unread_share: UnreadShare,
}

/// Hosts do not learn of each other's imports, so each takes its `unread` segments from its own
/// residue class of indices.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct UnreadShare {
    pub residue: usize,
    pub modulus: usize,
}

struct Source {
    guarantee: VerifiedGuarantee,
    is_available: bool,
    imported_indices: BTreeSet<u16>,
}

impl Catalog {
    /// Creates an empty catalog. `rng` draws the popularity ranking of the rollups.
    pub fn new(rollup_count: usize, unread_share: UnreadShare, rng: &mut impl Rng) -> Self {
        let mut rollup_ranks: Vec<usize> = (1..=rollup_count).collect();
        rollup_ranks.shuffle(rng);
        let sources = (0..rollup_count).map(|_| BTreeMap::new()).collect();
        Self { sources, rollup_ranks, unread_share }
    }

    /// Adds a package of `rollup`, or marks it as available.
    pub fn insert(&mut self, rollup: usize, guarantee: &VerifiedGuarantee, is_available: bool) {
        if guarantee.export_count() > 0 {
            let source = self.sources[rollup].entry(guarantee.package_hash()).or_insert(Source {
                guarantee: guarantee.clone(),
                is_available,
                imported_indices: BTreeSet::new(),
            });
            source.is_available |= is_available;
        }
    }

    /// Iterates over the available packages that have exports.
    pub fn list_available(&self) -> impl Iterator<Item = &VerifiedGuarantee> {
        let sources = self.sources.iter().flat_map(BTreeMap::values);
        sources.filter(|source| source.is_available).map(|source| &source.guarantee)
    }

    /// Chooses distinct segments: fewer than requested only if no more exist.
    pub fn pick_imports(&mut self, request: &ImportRequest, rng: &mut impl Rng) -> Vec<Import> {
        let (load, mut segment_count) = (request.load, request.segment_count);
        let (mut chosen, mut capacity) = (Vec::new(), 0);
        for (rollup, hash) in self.rank_sources(request, rng) {
            if chosen.len() >= request.source_count.min(segment_count) && capacity >= segment_count
            {
                break;
            }
            let source = &self.sources[rollup][&hash];
            // A package may name only a few others by hash, so further sources are named by root.
            let root = match load.import_ref {
                ImportRef::Package if chosen.len() < jam_types::max_dependencies() => hash.into(),
                _ if source.is_available => source.guarantee.segments_root().into(),
                _ => continue,
            };
            let indices = self.list_candidate_indices(source, load.import_pick);
            if !indices.is_empty() {
                capacity += indices.len();
                chosen.push((rollup, Import { source: source.guarantee.clone(), root, indices }));
            }
        }
        // Small sources come first, so that the larger ones make up for what they lack.
        chosen.sort_by_key(|(_, import)| import.indices.len());
        for (remaining_count, (rollup, import)) in (1..=chosen.len()).rev().zip(&mut chosen) {
            let share = segment_count.div_ceil(remaining_count).min(import.indices.len());
            segment_count -= share;
            keep_indices(import, share, load, rng);
            self.sources[*rollup]
                .entry(import.source.package_hash())
                .and_modify(|source| source.imported_indices.extend(&import.indices));
        }
        let imports = chosen.into_iter().map(|(_, import)| import);
        imports.filter(|import| !import.indices.is_empty()).collect()
    }

    /// Orders sources by distance from the preferred age, and at random within one distance.
    fn rank_sources(
        &self,
        request: &ImportRequest,
        rng: &mut impl Rng,
    ) -> Vec<(usize, WorkPackageHash)> {
        let is_zipf = request.load.import_pick == ImportPick::Zipf;
        let exponent = if is_zipf { request.load.import_zipf } else { 0.0 };
        let mut candidates = Vec::new();
        for &rollup in request.rollups.iter().filter(|_| request.segment_count > 0) {
            for (&hash, source) in &self.sources[rollup] {
                let anchor_slot = source.guarantee.anchor_slot();
                if anchor_slot >= request.oldest_anchor {
                    let key = draw_zipf_key(self.rollup_ranks[rollup], exponent, rng);
                    let distance = anchor_slot.abs_diff(request.preferred_anchor);
                    candidates.push((distance, key, rollup, hash));
                }
            }
        }
        candidates.sort_unstable();
        candidates.into_iter().map(|(_, _, rollup, hash)| (rollup, hash)).collect()
    }

    fn list_candidate_indices(&self, source: &Source, pick: ImportPick) -> Vec<u16> {
        let UnreadShare { residue, modulus } = self.unread_share;
        let is_unread = |index: &u16| {
            usize::from(*index) % modulus == residue && !source.imported_indices.contains(index)
        };
        let indices = 0..source.guarantee.export_count();
        indices.filter(|index| pick != ImportPick::Unread || is_unread(index)).collect()
    }
}

/// Reduces the candidate indices of `import` to `count`, in ascending order.
fn keep_indices(import: &mut Import, count: usize, load: &Load, rng: &mut impl Rng) {
    let indices = &mut import.indices;
    match load.import_pick {
        ImportPick::Contiguous => {
            drop(indices.drain(..rng.random_range(0..=indices.len() - count)))
        }
        ImportPick::Uniform | ImportPick::Unread => indices.shuffle(rng),
        ImportPick::Zipf => {
            // The ranking derives from the source, so every importer on every host shares it.
            indices.shuffle(&mut ChaCha8Rng::from_seed(import.source.segments_root().0));
            let mut keyed: Vec<_> = (indices.iter().zip(1..))
                .map(|(&index, rank)| (draw_zipf_key(rank, load.import_zipf, rng), index))
                .collect();
            keyed.sort_unstable();
            *indices = keyed.into_iter().map(|(_, index)| index).collect();
        }
    }
    indices.truncate(count);
    indices.sort_unstable();
}

/// Sorting by this key samples without replacement, with weight `rank ^ -exponent`: it is an
/// exponential variate of that rate, whose bits order as it does.
fn draw_zipf_key(rank: usize, exponent: f64, rng: &mut impl Rng) -> u64 {
    (rng.sample::<f64, _>(rand_distr::Exp1) * (rank as f64).powf(exponent)).to_bits()
}
