//! One request per assurer for its rows of all queries (CE 207), and the check of a row (CE 140).

use std::{collections::BTreeSet, sync::Arc};

use bytes::{Buf, Bytes};
use coreguard_coding::verify_segment_shard;
use coreguard_protocol::{
    ValIndex,
    messages::{MAX_JUSTIFICATION_LEN, SegmentShardsRequest, ShardRequest},
};
use coreguard_request::{
    gather::{Collector, Failure},
    methods::{GetHeldSegmentShards, GetJustifiedSegmentShards},
    start_call,
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::BoxFuture};

use super::{
    Segments,
    decoding::{Query, Rows, decode_queries},
};
use crate::{Error, Recovery, deadline::Deadline, peers::Holder, recovery::Fetch};

/// The usual length of a CE 140 justification at 1,023 validators.
const PROOF_LEN: usize = 700;

/// For some of a round's queries, by position, the row of one assurer if it holds the shard.
type Reply = Vec<(usize, Option<Bytes>)>;

/// A row as received, and the coded indices whose shards its sender must prove.
pub(super) type Probe<'a> = (&'a Query, &'a Bytes, &'a [u16]);

/// The rows that have been received for each query.
pub(super) struct Round<'a> {
    pub recovery: &'a Recovery,
    pub fetch: Fetch,
    pub queries: Arc<[Query]>,
    pub rows: Vec<Rows>,
    /// The number of rows that each query needs.
    pub target_counts: Vec<usize>,
    pub replies: Vec<(Holder, Reply)>,
}

impl<'a> Round<'a> {
    pub fn new(recovery: &'a Recovery, queries: Arc<[Query]>, fetch: &Fetch) -> Self {
        let target_counts = vec![recovery.parameters().recovery_threshold(); queries.len()];
        let rows = vec![Rows::new(); queries.len()];
        Self { recovery, fetch: fetch.clone(), queries, rows, target_counts, replies: Vec::new() }
    }

    /// Asks assurers that have not replied, until `target_counts` are reached or `deadline` passes.
    pub async fn gather_rows(&mut self, deadline: Deadline) -> Result<(), Error> {
        let (recovery, deficit) = (self.recovery, self.get_deficit());
        if deficit == 0 {
            return Ok(());
        }
        let shard_len = recovery.parameters().code().segment_shard_len();
        let reply_len = (self.list_incomplete().map(|position| &self.queries[position]))
            .map(|query| {
                query.coded_indices.len() * shard_len + query.probed_indices.len() * PROOF_LEN
            })
            .sum();
        let epochs =
            self.queries.iter().map(|query| recovery.get_guarantee_epoch(&query.guarantee));
        let mut holders = recovery.rank_assurers(epochs.min().unwrap_or_default())?;
        let responders = BTreeSet::from_iter(
            self.replies.iter().map(|(holder, _)| (holder.validator, holder.id.0)),
        );
        holders.retain(|holder| !responders.contains(&(holder.validator, holder.id.0)));
        let candidates = recovery.plan_assurer_requests(holders, deficit, reply_len);
        recovery.gather(candidates, self, deadline).await;
        Ok(())
    }

    /// Decodes each query that has enough of `rows`, and returns the segments that verify.
    pub async fn decode_rows(&self, rows: Vec<Rows>) -> Segments {
        let (code, queries) = (self.recovery.parameters().code(), self.queries.clone());
        run_blocking(self.fetch.select_pool(Pool::Short), move || {
            decode_queries(code, &queries, &rows)
        })
        .await
    }

    fn list_incomplete(&self) -> impl Iterator<Item = usize> {
        (0..self.rows.len())
            .filter(|&position| self.rows[position].len() < self.target_counts[position])
    }
}

impl<'a> Collector<Holder> for Round<'a> {
    type Reply = Reply;
    type Request = BoxFuture<'a, Result<Reply, Failure>>;

    fn get_deficit(&self) -> usize {
        let get_deficit = |position| self.target_counts[position] - Rows::len(&self.rows[position]);
        self.list_incomplete().map(get_deficit).max().unwrap_or(0)
    }

    fn start_request(&mut self, holder: Holder) -> Self::Request {
        let positions = self.list_incomplete().collect();
        let (recovery, queries, fetch) = (self.recovery, self.queries.clone(), self.fetch.clone());
        async move { recovery.request_rows(holder, queries, positions, &fetch).await }.boxed()
    }

    async fn add_reply(&mut self, holder: Holder, reply: Reply) -> Result<(), Failure> {
        let (parameters, mut is_complete) = (self.recovery.parameters(), true);
        for &(position, ref row) in &reply {
            let (rows, core) = (&mut self.rows[position], self.queries[position].guarantee.core());
            match row.clone() {
                Some(row) => {
                    drop(rows.insert(parameters.get_shard_index(core, holder.validator), row))
                }
                None => is_complete &= rows.len() >= self.target_counts[position],
            }
        }
        self.replies.push((holder, reply));
        is_complete.then_some(()).ok_or(Failure::Denied)
    }
}

impl Recovery {
    /// Asks `holder` for its rows of the queries at `positions`.
    async fn request_rows(
        &self,
        holder: Holder,
        queries: Arc<[Query]>,
        positions: Vec<usize>,
        fetch: &Fetch,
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
        let probes = (reply.iter().map(|(position, row)| (&queries[*position], row)))
            .filter(|(query, _)| !query.probed_indices.is_empty())
            .filter_map(|(query, row)| Some((query, row.as_ref()?, &query.probed_indices[..])))
            .collect();
        self.check_probes(holder, probes, fetch).await?;
        Ok(reply)
    }

    /// Has `holder` prove shards of rows that it has sent. It learns which they are only now.
    pub(super) async fn check_probes(
        &self,
        holder: Holder,
        probes: Vec<Probe<'_>>,
        fetch: &Fetch,
    ) -> Result<(), Failure> {
        let shard_count: usize = probes.iter().map(|(_, _, indices)| indices.len()).sum();
        if shard_count == 0 {
            return Ok(());
        }
        let request = Vec::from_iter(
            probes
                .iter()
                .map(|(query, _, indices)| self.to_request(query, holder.validator, indices)),
        );
        self.update_stats(|stats| stats.request_count += 1);
        let (endpoint, peer) = (&self.inner.endpoint, holder.to_peer());
        let mut stream =
            start_call::<GetJustifiedSegmentShards>(endpoint, &peer, fetch.class, &request).await?;
        let (parameters, mut claims) = (self.parameters(), Vec::new());
        let shard_len = parameters.code().segment_shard_len();
        // The shards to prove are those of the earlier reply, so the repeated ones are not needed.
        stream.receive(shard_count * shard_len).await?;
        for (query, row, indices) in probes {
            let commitment = query.guarantee.get_commitment(parameters);
            let shard_index = parameters.get_shard_index(query.guarantee.core(), holder.validator);
            for &index in indices {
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
