//! Builds a new block from the voters' contributions.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use coreguard_protocol::{RecordList, Signature, ValIndex, codec::Encode};
use itertools::Itertools;
use rand::seq::SliceRandom;

use super::{candidate::Candidate, context::Context};
use crate::{
    Body, Contribution, Entry, KeyAnnouncement, MAX_AGGREGATED_STATEMENTS, MAX_BLOCK_RECORDS,
    MAX_STATEMENTS_LEN, Round, SignedStatement, State, Statement, StatementGroup, VoterSignature,
    collector::SignatureCollector,
    listing::{list_candidates, select_entries, select_retries},
    message::MAX_FORWARDED_ENTRIES,
};

/// From this many voters, one pairing check costs less than their Ed25519 signatures.
const MIN_AGGREGATE_SIZE: usize = 48;
/// One part in this many of the raw clock is not counted, since its oscillator may run fast.
const DRIFT_DIVISOR: u64 = 1_000;
/// Voters count their retention time in ticks of a slot, and refuse an origin that is ahead of it.
const ORIGIN_MARGIN_SLOTS: u64 = 2;
/// A shard reaches nearly all validators within this time of reaching the leader.
const LISTING_DELAY: Duration = Duration::from_millis(500);

/// A voter's index, and its signatures for a common and for a rare statement.
type Signer = (ValIndex, VoterSignature, Signature);

#[derive(Default)]
pub struct Proposer {
    statements: BTreeMap<Statement, Vec<Signer>>,
    forwarded: Vec<Vec<Entry>>,
    keys: Vec<KeyAnnouncement>,
}

impl Proposer {
    /// Each voter may contribute once.
    pub fn add_contribution(&mut self, state: &State, index: ValIndex, contribution: Contribution) {
        let Contribution { statement, entries, key, .. } = contribution;
        let SignedStatement { statement, common_signature, rare_signature } = statement;
        if statement
            .is_well_formed(state.get_listed_entries().len(), state.parameters().core_count())
        {
            self.statements.entry(statement).or_default().push((
                index,
                common_signature,
                rare_signature,
            ));
        }
        if (1..=MAX_FORWARDED_ENTRIES).contains(&entries.len()) {
            self.forwarded.push(entries);
        }
        let voters = state.voters();
        self.keys.extend(key.filter(|key| {
            key.validator == voters.get_validator(index) && voters.get_key(index).is_none()
        }));
    }

    /// Returns the number of voters that have made the most common statement.
    pub fn count_most_common(&self) -> usize {
        self.statements.values().map(Vec::len).max().unwrap_or(0)
    }

    /// Returns `None` for the first block while the host does not know the origin.
    pub fn build_block(&mut self, context: &mut Context, round: Round) -> Option<Arc<Candidate>> {
        let (host, mut state) = (context.host, context.state);
        let (mut body, origin_state) = (Body::default(), &mut None);
        let mut oversized_groups = None;
        if state.header().height == 0 {
            let origin = body.origin.insert(host.get_origin()?);
            let margin_ms = ORIGIN_MARGIN_SLOTS * u64::from(state.parameters().slot_ms);
            origin.retention_time_ms = origin.retention_time_ms.saturating_sub(margin_ms);
            state = origin_state.insert(State::from_origin(state.network().clone(), origin).ok()?);
        } else {
            let groups = self.verify_statements(state);
            body.statements = select_statements(state, &groups);
            let is_complete =
                state.tally_statements(&body.statements) == state.tally_statements(&groups);
            // Faulty voters can cause this at will, so every second block has the normal list.
            let may_retry = !state.header().height.is_multiple_of(2);
            oversized_groups = (may_retry && !is_complete).then_some(groups);
        }
        // A record that too few voters know fails the round, which must not halt the ledger.
        if round == 0 && body.origin.is_none() {
            let records = host.get_records(state.get_schedule_end_epoch(), MAX_BLOCK_RECORDS);
            body.records = RecordList(state.select_valid_records(records.0.into_iter()));
        }
        self.keys.retain(|key| key.clone().verify(&state.network().id()).is_some());
        body.keys = self.keys.clone();

        let (time_ms, running_ms) = choose_times(context, state);
        let mut draft = state.draft_block(time_ms, running_ms, body).ok()?;
        let entries = if let Some(groups) = oversized_groups {
            select_retries(&draft, &groups)
        } else {
            let max_stored_time = context.now.saturating_sub(LISTING_DELAY);
            let candidates =
                list_candidates(&draft, &context.view.holdings.lock(), max_stored_time);
            self.forwarded.shuffle(&mut context.outbox.rng);
            select_entries(&draft, candidates, &self.forwarded)
        };
        draft.set_entries(entries);
        let (block, transition) = draft.finish().ok()?;
        Some(Candidate::new(block, transition))
    }

    /// Returns the valid statements, with the fewest bytes per voter first.
    fn verify_statements(&self, state: &State) -> Vec<StatementGroup> {
        let by_frequency =
            self.statements.iter().sorted_by_key(|(_, signers)| Reverse(signers.len()));
        let verify_group = |(rank, (statement, signers)): (usize, (&Statement, &Vec<Signer>))| {
            let is_common = rank == 0
                || rank < MAX_AGGREGATED_STATEMENTS && signers.len() >= MIN_AGGREGATE_SIZE;
            let mut collector = SignatureCollector::default();
            for (index, common_signature, rare_signature) in signers {
                let rare_signature = VoterSignature::Ed25519(*rare_signature);
                collector.add_signature(
                    *index,
                    if is_common { common_signature.clone() } else { rare_signature },
                );
            }
            let signatures =
                collector.combine(state.voters(), &statement.to_payload(&state.hash()), 1)?;
            Some(StatementGroup { statement: statement.clone(), signatures })
        };
        let count_signers = |group: &StatementGroup| group.signatures.iterate_signers().count();
        // Faulty voters can make long statements, which must not displace the others.
        let mut groups = Vec::from_iter(by_frequency.enumerate().filter_map(verify_group));
        groups.sort_by_cached_key(|group| group.encoded_size() / count_signers(group));
        groups
    }
}

/// Returns the shortest prefix of `groups` that proves as much as any that fits a block.
fn select_statements(state: &State, groups: &[StatementGroup]) -> Vec<StatementGroup> {
    let mut total_len = 0;
    let fitting = groups.iter().take_while(|group| {
        total_len += group.encoded_size();
        total_len <= MAX_STATEMENTS_LEN
    });
    let lens = Vec::from_iter(0..fitting.count());
    // More statements never prove less, so a binary search finds it.
    let tally = state.tally_statements(&groups[..lens.len()]);
    groups[..lens.partition_point(|&len| state.tally_statements(&groups[..len]) != tally)].to_vec()
}

/// Returns `time_ms` and `running_ms`. The running time advances at the rate of the raw clock, so a
/// slewed clock does not shorten retention.
fn choose_times(context: &Context, state: &State) -> (u64, u64) {
    let to_milliseconds = |time: Duration| time.as_millis() as u64;
    let (parent, network_time) = (state.header(), context.host.get_network_time());
    let time_ms = network_time.map_or(0, to_milliseconds).max(parent.time_ms);
    let range = state.get_running_range(time_ms);
    let rate =
        context.outbox.clock_sample.zip(network_time).map_or(1.0, |((raw_start, start), time)| {
            let raw_elapsed = context.host.get_raw_time().saturating_sub(raw_start);
            raw_elapsed.div_duration_f64(time.saturating_sub(start)).min(1.0)
        });
    let step_ms = ((range.end() - parent.running_ms) as f64 * rate) as u64;
    (time_ms, (parent.running_ms + step_ms - step_ms / DRIFT_DIVISOR).max(*range.start()))
}
