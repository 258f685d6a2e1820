//! Decodes a round despite altered rows, by locating them with the help of surplus rows.
//!
//! That takes about a fifth of the requests of a new round in which each responder proves its row.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use coreguard_protocol::{Parameters, ValIndex};
use coreguard_request::gather::Failure;
use coreguard_runtime::{Pool, run_blocking};
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use tokio::time::{Instant, timeout};

use super::{
    Segments,
    decoding::{Query, Rows},
    round::Round,
};
use crate::{Error, peers::Holder};

/// Among fewer rows, the share of altered ones varies too much, and a new round is cheap.
const MIN_RECOVERY_THRESHOLD: usize = 32;
/// The rows of each attempt, in percent of the threshold. They locate a seventh and a quarter of
/// their number.
const ROW_PERCENTAGES: [usize; 2] = [140, 200];
/// The time that an attempt or a suspect gets besides the expected transfer.
const SERVICE_TIME: Duration = Duration::from_millis(100);
const CHALLENGED_SHARD_COUNT: usize = 8;

/// For each validator with an altered row, the position of a query that has one.
type Suspects = BTreeMap<ValIndex, usize>;

impl Round<'_> {
    /// Adds segments that altered rows kept out of `decoded`. The first rows took `gather_time`.
    pub async fn correct_errors(
        &mut self,
        decoded: &mut Segments,
        gather_time: Duration,
    ) -> Result<(), Error> {
        let threshold = self.recovery.parameters().recovery_threshold();
        for percentage in
            ROW_PERCENTAGES.into_iter().filter(|_| threshold >= MIN_RECOVERY_THRESHOLD)
        {
            let failures: Vec<bool> =
                self.queries.iter().map(|query| !query.is_decoded(decoded)).collect();
            let is_gathered =
                self.rows.iter().zip(&self.target_counts).all(|(rows, &count)| rows.len() >= count);
            if !is_gathered || !failures.contains(&true) {
                break;
            }
            let get_target_count =
                |&has_failed| usize::from(has_failed) * threshold * percentage / 100;
            self.target_counts = failures.iter().map(get_target_count).collect();
            self.gather_rows(
                self.fetch
                    .deadline
                    .get()
                    .min(Instant::now() + 2 * gather_time + SERVICE_TIME)
                    .into(),
            )
            .await?;

            let select = |(rows, has_failed): (&Rows, bool)| {
                if has_failed { rows.clone() } else { Rows::new() }
            };
            let mut rows: Vec<_> = self.rows.iter().zip(failures).map(select).collect();
            let (queries, seed) =
                (self.queries.clone(), self.recovery.inner.state.lock().rng.random());
            let parameters = self.recovery.parameters().clone();
            let remove =
                move || (remove_altered_rows(&parameters, &queries, &mut rows, seed), rows);
            let (suspects, rows) = run_blocking(self.fetch.select_pool(Pool::Short), remove).await;
            decoded.append(
                &mut tokio::join!(biased; self.challenge(&suspects), self.decode_rows(rows)).1,
            );
        }
        Ok(())
    }

    /// Records the suspects that fail to prove their row. A row that differs from the others is no
    /// evidence, because the guarantors may have committed to it.
    async fn challenge(&self, suspects: &Suspects) {
        let challenges = self.replies.iter().filter_map(|(holder, reply)| {
            let position = suspects.get(&holder.validator)?;
            let (_, row) = reply.iter().find(|(other, _)| other == position)?;
            Some(self.challenge_holder(*holder, &self.queries[*position], row.as_ref()?))
        });
        join_all(challenges).await;
    }

    async fn challenge_holder(&self, holder: Holder, query: &Query, row: &Bytes) {
        let indices: Vec<_> = (query.coded_indices)
            .choose_multiple(&mut self.recovery.inner.state.lock().rng, CHALLENGED_SHARD_COUNT)
            .copied()
            .collect();
        let check = self.recovery.check_probes(holder, vec![(query, row, &indices)], &self.fetch);
        if let Ok(Err(Failure::Invalid)) = timeout(holder.round_trip + SERVICE_TIME, check).await {
            self.recovery.record_bad_reply(holder.id);
        }
    }
}

/// Removes the altered rows of each query, and those of validators that altered an earlier query's.
fn remove_altered_rows(
    parameters: &Parameters,
    queries: &[Query],
    rows: &mut [Rows],
    seed: u16,
) -> Suspects {
    let (code, mut suspects) = (parameters.code(), Suspects::new());
    for (position, (query, rows)) in queries.iter().zip(rows).enumerate() {
        let get_holder = |index| parameters.get_shard_holder(query.guarantee.core(), index);
        rows.retain(|&index, _| !suspects.contains_key(&get_holder(index)));
        let shards: Vec<_> = rows.iter().map(|(&index, row)| (index, &row[..])).collect();
        let Some(altered) = code.locate_altered_shards(&shards, seed) else {
            rows.clear();
            continue;
        };
        for index in altered {
            rows.remove(&index);
            suspects.insert(get_holder(index), position);
        }
    }
    suspects
}
