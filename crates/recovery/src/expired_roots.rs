//! The rule by which readers and validators confirm the segments root of an expired package (CE 253).

use std::collections::BTreeMap;

use coreguard_protocol::{
    Parameters, SegmentTreeRoot,
    messages::{ExpiredKey, GuaranteeKey},
};
use coreguard_refine::BuilderAuthorizer;

use crate::{Error, FetchOptions, Recovery};

/// Counts the validators that name a root as the only one whose shard they held.
///
/// A package hash needs two thirds. Those include an honest holder of every certified report, so no
/// other root was certified. An empty reply shows nothing, since a holder may have lost its roots.
/// A key that is itself a root has no alternative, so over a third suffice.
pub struct ExpiredRootTally<'a> {
    parameters: &'a Parameters,
    keys: &'a [ExpiredKey],
    /// For each of `keys`, the number of replies with each sole root.
    holder_counts: Vec<BTreeMap<SegmentTreeRoot, usize>>,
    reply_count: usize,
}

impl<'a> ExpiredRootTally<'a> {
    /// Creates the tally of a request for `keys`.
    pub fn new(parameters: &'a Parameters, keys: &'a [ExpiredKey]) -> Self {
        Self { parameters, keys, holder_counts: vec![BTreeMap::new(); keys.len()], reply_count: 0 }
    }

    /// Adds the only reply of one validator.
    pub fn add_reply(&mut self, reply: &[Vec<SegmentTreeRoot>]) {
        self.reply_count += 1;
        for (counts, roots) in self.holder_counts.iter_mut().zip(reply) {
            if let [root] = roots[..] {
                *counts.entry(root).or_default() += 1;
            }
        }
    }

    /// Returns the number of added replies.
    pub fn get_reply_count(&self) -> usize {
        self.reply_count
    }

    /// Iterates over the keys in order, and yields the root of each that is confirmed.
    pub fn iterate_roots(&self) -> impl Iterator<Item = Option<SegmentTreeRoot>> {
        self.iterate_candidates().map(|(root, missing_count)| root.filter(|_| missing_count == 0))
    }

    /// Returns the number of replies that a final result needs, if under two thirds have replied or
    /// the silent validators could confirm a further root.
    pub fn find_unmet_quorum(&self) -> Option<usize> {
        if self.reply_count < self.parameters.two_thirds() {
            return Some(self.parameters.two_thirds());
        }
        let reachable = self.reply_count + 1..=self.parameters.validator_count.into();
        (self.iterate_candidates().map(|(_, missing_count)| self.reply_count + missing_count))
            .find(|quorum| reachable.contains(quorum))
    }

    /// Yields each key's most frequent root, and the number of further holders that would confirm it.
    fn iterate_candidates(&self) -> impl Iterator<Item = (Option<SegmentTreeRoot>, usize)> {
        self.keys.iter().zip(&self.holder_counts).map(|(key, counts)| {
            let min_count = match key {
                ExpiredKey::Package { .. } => self.parameters.two_thirds(),
                ExpiredKey::SegmentsRoot(_) => self.parameters.confirmation_threshold(),
            };
            let (root, count) = counts.iter().max_by_key(|&(_, count)| count).unzip();
            (root.copied(), min_count.saturating_sub(*count.unwrap_or(&0)))
        })
    }
}

impl Recovery {
    /// Adds the package's own core and anchor slot to a package hash, which any guarantors can repeat.
    /// Returns `None` if no validator supplies that package.
    pub async fn fetch_expired_key(
        &self,
        key: GuaranteeKey,
        options: FetchOptions,
    ) -> Result<Option<ExpiredKey>, Error> {
        let hash = match key {
            GuaranteeKey::Package(hash) => hash,
            GuaranteeKey::SegmentsRoot(root) => return Ok(Some(ExpiredKey::SegmentsRoot(root))),
            GuaranteeKey::Report(_) => return Ok(None),
        };
        Ok(self.fetch_parent_package(hash, options).await?.and_then(|package| {
            let core = BuilderAuthorizer::parse(package.contents()).ok()?.core;
            Some(ExpiredKey::Package { hash, core, anchor_slot: package.anchor_slot() })
        }))
    }
}
