//! Segments decoded from the assurers' shards (CE 207 and 140).
//!
//! The first round sends one request per assurer for all packages and trusts the replies. If
//! segments then fail against their root, `correction` locates up to a quarter of altered rows.
//! Segments that still fail are fetched again, and each responder must afterwards prove the shards
//! that it sent for a random few of them. That exposes a peer that alters many shards, and settles
//! the probed segments in any case, so every round makes progress.

use std::time::Duration;

use coreguard_protocol::SEGMENT_LEN;
use futures::{
    FutureExt,
    future::{try_join, try_join_all},
};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{
    SegmentId, SegmentSelection, Segments, Selections,
    decoding::{Query, Rows},
    round::Round,
};
use crate::{Error, Recovery, race_with_fallback, recovery::Fetch};

/// The segments that a round probes, besides their proof pages.
const PROBED_SEGMENT_COUNT: usize = 4;
/// How long the first of a root's several guarantees is tried before the validators are surveyed.
const SURVEY_DELAY: Duration = Duration::from_millis(500);

impl Recovery {
    pub(super) async fn decode_from_assurers(
        &self,
        selections: Selections,
        fetch: &Fetch,
    ) -> Result<Segments, Error> {
        let transfer_time = self.get_transfer_time(selections.count_segments() * SEGMENT_LEN);
        let (repeated, unique): (Vec<_>, _) =
            selections.0.into_iter().partition(|selection| selection.guarantees.len() > 1);
        let from_first =
            self.decode_by_first_guarantees(Selections(repeated.clone()), fetch).map(Result::ok);
        let from_any = async {
            let decodes =
                repeated.iter().map(|selection| self.decode_by_any_guarantee(selection, fetch));
            Ok(try_join_all(decodes).await?.into_iter().flatten().collect())
        };
        let (mut segments, mut others) = try_join(
            self.decode_by_first_guarantees(Selections(unique), fetch),
            race_with_fallback(from_first, sleep(SURVEY_DELAY + 3 * transfer_time), from_any),
        )
        .await?;
        segments.append(&mut others);
        Ok(segments)
    }

    async fn decode_by_any_guarantee(
        &self,
        selection: &SegmentSelection,
        fetch: &Fetch,
    ) -> Result<Segments, Error> {
        let decode = |guarantee| {
            let (guarantees, indices) = (vec![guarantee], selection.indices.clone());
            self.decode_by_first_guarantees(
                Selections(vec![SegmentSelection { guarantees, indices }]),
                fetch,
            )
        };
        let result = self.race_exporters(selection.root(), fetch, decode).await;
        let newest = selection.guarantees.iter().max_by_key(|guarantee| guarantee.anchor_slot());
        if let (Err(Error::RootUnavailable(_)), Some(newest)) = (&result, newest) {
            self.check_retention(newest)?;
        }
        result
    }

    async fn decode_by_first_guarantees(
        &self,
        mut missing: Selections,
        fetch: &Fetch,
    ) -> Result<Segments, Error> {
        for SegmentSelection { guarantees, indices } in &missing.0 {
            self.check_exporter(&guarantees[0], indices, fetch)?;
        }
        let required = self.parameters().recovery_threshold();
        let mut segments = Segments::new();
        let mut has_mismatch = false;
        while !missing.0.is_empty() {
            let probes = if has_mismatch { self.choose_probes(&missing) } else { Vec::new() };
            let queries = (missing.0.iter())
                .map(|selection| {
                    let own = probes.iter().filter(|(root, _)| *root == selection.root());
                    let probed_exports: Vec<_> = own.map(|(_, index)| *index).collect();
                    Query::new(selection, &probed_exports, has_mismatch)
                })
                .collect();
            let (mut round, start) = (Round::new(self, queries, fetch), Instant::now());
            round.gather_rows(fetch.deadline.clone()).await?;
            let gather_time = start.elapsed();
            let mut decoded = round.decode_rows(round.rows.clone()).await;
            if !has_mismatch {
                round.correct_errors(&mut decoded, gather_time).await?;
            }

            let row_counts = round.rows.iter().map(Rows::len);
            for (selection, actual) in missing.0.iter().zip(row_counts) {
                let (root, package) = (selection.root(), selection.guarantees[0].package_hash());
                let is_wrong = |id: &SegmentId| id.0 == root && !decoded.contains_key(id);
                if actual < required {
                    return Err(self.describe_shortage(&selection.guarantees[0], actual));
                }
                // Shards that were all proven decode to a segment that is not under the root.
                if probes.iter().any(is_wrong) {
                    return Err(Error::InvalidEncoding { package });
                }
                has_mismatch |= selection.indices.iter().any(|&index| is_wrong(&(root, index)));
            }
            self.update_stats(|stats| stats.shard_segment_count += decoded.len() as u64);
            missing = missing.subtract(&decoded);
            segments.append(&mut decoded);
        }
        Ok(segments)
    }

    fn choose_probes(&self, missing: &Selections) -> Vec<SegmentId> {
        let ids = (missing.0.iter())
            .flat_map(|selection| selection.indices.iter().map(|&index| (selection.root(), index)));
        ids.choose_multiple(&mut self.inner.state.lock().rng, PROBED_SEGMENT_COUNT)
    }
}
