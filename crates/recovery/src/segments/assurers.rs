//! Segments decoded from the assurers' shards (CE 207 and 140).
//!
//! The first round sends one request per assurer for all packages and trusts the replies. Segments
//! that then fail against their root are fetched again, and each responder must afterwards prove
//! the shards that it sent for a random few of them. That exposes a peer that alters many shards,
//! and settles the probed segments in any case, so every round makes progress.

use std::{sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use coreguard_coding::verify_segment_shard;
use coreguard_protocol::{
    SEGMENT_LEN, ValIndex,
    messages::{MAX_JUSTIFICATION_LEN, SegmentShardsRequest, ShardRequest},
};
use coreguard_request::{
    methods::{GetHeldSegmentShards, GetJustifiedSegmentShards},
    start_call,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{
    FutureExt,
    future::{BoxFuture, try_join, try_join_all},
};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::{
    SegmentId, SegmentSelection, Segments, Selections,
    decoding::{Query, Rows, decode_queries},
};
use crate::{
    Error, Recovery,
    gather::{Collector, Failure, race_with_fallback},
    peers::Holder,
    recovery::Fetch,
};

/// The segments that a round probes, besides their proof pages.
const PROBED_SEGMENT_COUNT: usize = 4;
/// The usual length of a CE 140 justification at 1,023 validators.
const PROOF_LEN: usize = 700;
/// How long the first of a root's several guarantees is tried before the validators are surveyed.
const SURVEY_DELAY: Duration = Duration::from_millis(500);

/// For some of a round's queries, by position, the row of one assurer if it holds the shard.
type Reply = Vec<(usize, Option<Bytes>)>;

impl Recovery {
    pub(super) async fn decode_from_assurers(
        &self,
        selections: Selections,
        fetch: Fetch,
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
        fetch: Fetch,
    ) -> Result<Segments, Error> {
        let decode = |guarantee| {
            let (guarantees, indices) = (vec![guarantee], selection.indices.clone());
            self.decode_by_first_guarantees(
                Selections(vec![SegmentSelection { guarantees, indices }]),
                fetch,
            )
        };
        self.race_exporters(selection.root(), fetch, decode).await
    }

    async fn decode_by_first_guarantees(
        &self,
        mut missing: Selections,
        fetch: Fetch,
    ) -> Result<Segments, Error> {
        for SegmentSelection { guarantees, indices } in &missing.0 {
            self.check_exporter(&guarantees[0], indices)?;
        }
        let code = self.parameters().code();
        let required = code.recovery_threshold();
        let mut segments = Segments::new();
        let mut has_mismatch = false;
        while !missing.0.is_empty() {
            let probes = if has_mismatch { self.choose_probes(&missing) } else { Vec::new() };
            let queries: Arc<[Query]> = (missing.0.iter())
                .map(|selection| {
                    let own = probes.iter().filter(|(root, _)| *root == selection.root());
                    let probed_exports: Vec<_> = own.map(|(_, index)| *index).collect();
                    Query::new(selection, &probed_exports, has_mismatch)
                })
                .collect();
            let rows = self.gather_rows(queries.clone(), fetch).await?;
            let row_counts: Vec<_> = rows.iter().map(Rows::len).collect();
            let decode = move || decode_queries(code, &queries, &rows);
            let mut decoded = run_blocking(fetch.select_pool(Pool::Short), decode).await;

            for (selection, actual) in missing.0.iter().zip(row_counts) {
                let (root, package) = (selection.root(), selection.guarantees[0].package_hash());
                let is_wrong = |id: &SegmentId| id.0 == root && !decoded.contains_key(id);
                if actual < required {
                    return Err(Error::Unavailable { package, actual, required });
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

    async fn gather_rows(&self, queries: Arc<[Query]>, fetch: Fetch) -> Result<Vec<Rows>, Error> {
        let code = self.parameters().code();
        let get_reply_len = |query: &Query| {
            query.coded_indices.len() * code.segment_shard_len()
                + query.probed_indices.len() * PROOF_LEN
        };
        let reply_len = queries.iter().map(get_reply_len).sum();
        let epochs = queries.iter().map(|query| self.get_guarantee_epoch(&query.guarantee));
        let holders = self.rank_assurers(epochs.min().unwrap_or_default())?;
        let candidates = self.plan_assurer_requests(holders, code.recovery_threshold(), reply_len);
        let rows = vec![Rows::new(); queries.len()];
        let mut round = Round { recovery: self, queries, rows, fetch };
        self.gather(candidates, &mut round, fetch.deadline).await;
        Ok(round.rows)
    }

    /// Asks `holder` for its rows of the queries at `positions`.
    async fn request_rows(
        &self,
        holder: Holder,
        queries: Arc<[Query]>,
        positions: Vec<usize>,
        fetch: Fetch,
    ) -> Result<Reply, Failure> {
        let shard_len = self.parameters().code().segment_shard_len();
        let get_row_len = |position: usize| queries[position].coded_indices.len() * shard_len;
        let request = Vec::from_iter(positions.iter().map(|&position| {
            let query = &queries[position];
            self.to_request(query, holder.validator, &query.coded_indices)
        }));
        let max_len = positions.iter().map(|&position| 1 + get_row_len(position)).sum();
        let mut message =
            self.call_holder::<GetHeldSegmentShards>(holder, fetch, &request, max_len).await?;
        let parse_row = |position| match (message.try_get_u8(), get_row_len(position)) {
            (Ok(0), _) => Ok((position, None)),
            (Ok(1), len) if len <= message.len() => Ok((position, Some(message.split_to(len)))),
            _ => Err(Failure::Invalid),
        };
        let reply = positions.into_iter().map(parse_row).collect::<Result<Reply, _>>()?;
        if !message.is_empty() {
            return Err(Failure::Invalid);
        }
        self.check_probes(holder, &queries, &reply, fetch).await?;
        Ok(reply)
    }

    /// Has `holder` prove the probed shards of `reply`. It learns which they are only now.
    async fn check_probes(
        &self,
        holder: Holder,
        queries: &[Query],
        reply: &Reply,
        fetch: Fetch,
    ) -> Result<(), Failure> {
        let probed: Vec<_> = (reply.iter())
            .filter_map(|(position, row)| Some((&queries[*position], row.as_ref()?)))
            .filter(|(query, _)| !query.probed_indices.is_empty())
            .collect();
        if probed.is_empty() {
            return Ok(());
        }
        let request = Vec::from_iter(
            (probed.iter())
                .map(|(query, _)| self.to_request(query, holder.validator, &query.probed_indices)),
        );
        self.update_stats(|stats| stats.request_count += 1);
        let (endpoint, peer) = (&self.inner.endpoint, holder.to_peer());
        let mut stream =
            start_call::<GetJustifiedSegmentShards>(endpoint, &peer, fetch.class, &request).await?;
        let (parameters, mut claims) = (self.parameters(), Vec::new());
        let shard_len = parameters.code().segment_shard_len();
        // The shards to prove are those of the earlier reply, so the repeated ones are not needed.
        stream.receive(2 * PROBED_SEGMENT_COUNT * shard_len).await?;
        for (query, row) in probed {
            let commitment = query.guarantee.get_commitment(parameters);
            let shard_index = parameters.get_shard_index(query.guarantee.core(), holder.validator);
            for &index in &query.probed_indices {
                let offset = query.get_position(index) * shard_len;
                let proof = stream.receive(MAX_JUSTIFICATION_LEN).await?;
                let shard = row.slice(offset..offset + shard_len);
                claims.push((commitment, shard_index, index, shard, proof));
            }
        }
        stream.receive_end().await?;
        let verify = move || {
            claims.iter().try_for_each(|(commitment, shard_index, index, shard, proof)| {
                verify_segment_shard(commitment, *shard_index, *index, shard, proof)
            })
        };
        Ok(run_blocking(fetch.select_pool(Pool::Short), verify).await?)
    }

    fn to_request(
        &self,
        query: &Query,
        validator: ValIndex,
        indices: &[u16],
    ) -> SegmentShardsRequest {
        let shard_index = self.parameters().get_shard_index(query.guarantee.core(), validator);
        let shard = ShardRequest { erasure_root: query.guarantee.erasure_root(), shard_index };
        SegmentShardsRequest { shard, segment_indices: indices.to_vec() }
    }
}

/// The rows that one round has received for each query.
struct Round<'a> {
    recovery: &'a Recovery,
    queries: Arc<[Query]>,
    rows: Vec<Rows>,
    fetch: Fetch,
}

impl<'a> Collector for Round<'a> {
    type Reply = Reply;
    type Request = BoxFuture<'a, Result<Reply, Failure>>;

    fn get_deficit(&self) -> usize {
        let fewest_row_count = self.rows.iter().map(Rows::len).min();
        fewest_row_count.map_or(0, |count| self.recovery.parameters().recovery_threshold() - count)
    }

    fn start_request(&self, holder: Holder) -> Self::Request {
        let required = self.recovery.parameters().recovery_threshold();
        let positions = (0..self.rows.len()).filter(|&index| self.rows[index].len() < required);
        (self.recovery.request_rows(holder, self.queries.clone(), positions.collect(), self.fetch))
            .boxed()
    }

    fn add_reply(&mut self, holder: Holder, reply: Reply) -> bool {
        let parameters = self.recovery.parameters();
        let (required, mut is_complete) = (parameters.recovery_threshold(), true);
        for (position, row) in reply {
            let (rows, core) = (&mut self.rows[position], self.queries[position].guarantee.core());
            match row {
                _ if rows.len() == required => {}
                Some(row) => {
                    drop(rows.insert(parameters.get_shard_index(core, holder.validator), row))
                }
                None => is_complete = false,
            }
        }
        is_complete
    }
}
