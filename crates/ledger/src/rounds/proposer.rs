//! Builds a new block from the voters' contributions.

use std::{cmp::Reverse, collections::BTreeMap, slice, sync::Arc, time::Duration};

use coreguard_protocol::{RecordList, Signature, ValIndex, codec::Encode};
use itertools::Itertools;
use rand::seq::SliceRandom;

use super::{
    candidate::Candidate, context::Context, origin::get_origin_margin_ms,
    timing::get_collection_time,
};
use crate::{
    Body, Claim, Contribution, Entry, KeyAnnouncement, MAX_AGGREGATED_STATEMENTS,
    MAX_BLOCK_RECORDS, MAX_STATEMENTS_LEN, Message, Round, SignedStatement, State, Statement,
    StatementGroup, Status, VoterSignature,
    collector::SignatureCollector,
    common::{MIN_OLD_RETRY_COUNT, find_common_statement},
    listing::{list_candidates, select_entries, select_retries},
    message::MAX_FORWARDED_ENTRIES,
    state::MAX_RETRY_COUNT,
};

/// From this many voters, one pairing check costs less than their Ed25519 signatures.
const MIN_AGGREGATE_SIZE: usize = 48;
/// At 1,023 voters, this many single signatures take the leader's link about as long as a round trip.
const MAX_SINGLE_SIGNATURES: usize = 128;
/// The most bytes of statements on new entries that a leader sends to all voters together. They take
/// 1.6 s at 500 Mbit/s. Longer ones fail their round, and the next list is then longer still.
const MAX_BROADCAST_LEN: usize = 100_000_000;
/// The most bytes of a group besides its statement, for each voter.
const SIGNER_LEN: usize = 68;
/// One part in this many of the raw clock is not counted, since its oscillator may run fast.
const DRIFT_DIVISOR: u64 = 1_000;

/// A voter's index, and its signatures for a common and for a rare statement.
type Signer = (ValIndex, VoterSignature, Signature);

/// A weaker statement that the leader has asked the voters to sign.
struct CommonStatement {
    statement: Statement,
    /// Whether the single statements need no consideration once a quorum has signed.
    is_sufficient: bool,
    collector: SignatureCollector,
    deadline: Duration,
    /// Set once a quorum has signed.
    group: Option<StatementGroup>,
}

#[derive(Default)]
pub struct Proposer {
    /// `None` until the leader has decided whether it needs one.
    common: Option<Option<CommonStatement>>,
    statements: BTreeMap<Statement, Vec<Signer>>,
    /// For each listed entry, the number of unverified statements with each [`Claim`].
    claim_counts: Vec<[usize; 3]>,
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
            self.claim_counts.resize(state.get_listed_entries().len(), [0; 3]);
            for (counts, claim) in
                self.claim_counts.iter_mut().zip(statement.claims.iterate_values())
            {
                counts[claim as usize] += 1;
            }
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

    /// Returns the highest retry count of the entries that are listed again, and whose decision
    /// depends on `missing_count` further statements. Invalid signatures can make an entry seem
    /// decided without those, so at the highest count it depends on any that is missing.
    pub fn find_max_retry_count(&self, state: &State, missing_count: usize) -> Option<u8> {
        let parameters = state.parameters();
        let is_decided = |counts: &[usize; 3], added_count| {
            counts[Claim::Held as usize] + added_count >= parameters.quorum()
                || counts[Claim::Denied as usize] + added_count >= parameters.two_thirds()
        };
        let listed = state.get_listed_entries().iter().zip(&self.claim_counts);
        let decidable =
            listed.filter(|(_, counts)| missing_count > 0 && is_decided(counts, missing_count));
        let retry_counts = decidable.filter_map(|(entry, counts)| {
            (state.get_retry_count(entry))
                .filter(|&count| count == MAX_RETRY_COUNT || count > 0 && !is_decided(counts, 0))
        });
        retry_counts.max()
    }

    /// Iterates over the listed entries that more than a third claim to hold, so that they are not invented.
    fn iterate_confirmed_entries(&self, state: &State) -> impl Iterator<Item = Entry> {
        let threshold = state.parameters().confirmation_threshold();
        let listed = state.get_listed_entries().iter().zip(&self.claim_counts);
        listed
            .filter(move |(_, counts)| counts[Claim::Held as usize] >= threshold)
            .map(|(entry, _)| *entry)
    }

    /// Returns whether the contributed statements would delay the block's new entries.
    fn needs_common_statement(&self, state: &State) -> bool {
        let counts = self.statements.values().map(Vec::len).sorted().rev();
        let aggregated = counts.take(MAX_AGGREGATED_STATEMENTS);
        let aggregated_count: usize = aggregated.filter(|&count| count >= MIN_AGGREGATE_SIZE).sum();
        let lens = (self.statements.iter())
            .map(|(statement, signers)| statement.encoded_size() + SIGNER_LEN * signers.len());
        aggregated_count + MAX_SINGLE_SIGNATURES < state.parameters().quorum()
            && (has_new_entry(state) || lens.sum::<usize>() > MAX_STATEMENTS_LEN)
    }

    /// Asks for signatures of a common statement if that is needed, and returns until when to wait.
    pub fn collect_common_signatures(
        &mut self,
        context: &mut Context,
        round: Round,
    ) -> Option<Duration> {
        if self.common.is_none() {
            self.common = Some(self.request_common_signatures(context, round));
        }
        let common = self.common.as_mut()?.as_mut().filter(|common| common.group.is_none())?;
        let payload = common.statement.to_payload(&context.state.hash());
        common.group = (context.combine_quorum(&mut common.collector, &payload))
            .map(|signatures| StatementGroup { statement: common.statement.clone(), signatures });
        Some(common.deadline).filter(|&deadline| common.group.is_none() && context.now < deadline)
    }

    fn request_common_signatures(
        &self,
        context: &mut Context,
        round: Round,
    ) -> Option<CommonStatement> {
        if !self.needs_common_statement(context.state) {
            return None;
        }
        let counts = self.statements.iter().map(|(statement, signers)| (statement, signers.len()));
        let (statement, is_sufficient) =
            find_common_statement(context.state, &Vec::from_iter(counts))?;
        let message = Message::GetSignature(statement.clone().into());
        context.broadcast_message(message.clone());
        context.send_message(context.identity.secret.public(), message);
        let deadline = context.now + 2 * get_collection_time(round);
        Some(CommonStatement {
            statement,
            is_sufficient,
            collector: Default::default(),
            deadline,
            group: None,
        })
    }

    pub fn add_common_signature(
        &mut self,
        context: &Context,
        index: ValIndex,
        signature: VoterSignature,
    ) {
        if let Some(Some(common)) = &mut self.common {
            common.collector.add_signature(index, signature, context.is_suspect(index));
        }
    }

    /// Returns `None` for the first block while the host does not know the origin or the time.
    pub fn build_block(&mut self, context: &mut Context, round: Round) -> Option<Arc<Candidate>> {
        let (host, mut state) = (context.host, context.state);
        let (mut body, origin_state) = (Body::default(), &mut None);
        let mut oversized_groups = None;
        if state.header().height == 0 {
            host.get_network_time()?;
            let origin = body.origin.insert(host.get_origin()?);
            let margin_ms = get_origin_margin_ms(state.parameters(), round);
            origin.retention_time_ms = origin.retention_time_ms.saturating_sub(margin_ms);
            state = origin_state.insert(State::from_origin(state.network().clone(), origin).ok()?);
        } else if let Some(Some(CommonStatement {
            group: Some(group), is_sufficient: true, ..
        })) = &self.common
        {
            body.statements = vec![group.clone()];
        } else {
            let groups = self.verify_statements(context);
            body.statements = select_statements(state, &groups);
            if let Some(Some(CommonStatement { group: Some(group), .. })) = &self.common
                && count_decided(state, slice::from_ref(group))
                    > count_decided(state, &body.statements)
            {
                body.statements = vec![group.clone()];
            }
            let is_complete = decides_enough(state, &body.statements, &groups);
            // Faulty voters can cause this at will, so every second block has the normal list.
            let may_retry = !state.header().height.is_multiple_of(2);
            oversized_groups = (may_retry && !is_complete).then_some(groups);
        }
        let may_add_records = body.origin.is_none() && is_record_round(state, round);
        if may_add_records {
            let records = host.get_records(state.get_schedule_end_epoch(), MAX_BLOCK_RECORDS);
            body.records = RecordList(state.select_valid_records(records.0.into_iter()));
        }
        self.keys.retain(|key| key.clone().verify(&state.network().id()).is_some());
        body.keys = self.keys.clone();

        // After the schedule's end, a restarted voter has no network time until a record is final.
        // Later rounds keep the parent's time even without a record, so that their timeouts stay short.
        let keeps_time = may_add_records && (round > 0 || !body.records.0.is_empty());
        let network_time =
            host.get_network_time().filter(|&time| !keeps_time || is_scheduled(state, time));
        let (time_ms, running_ms) = choose_times(context, state, network_time);
        let mut draft = state.draft_block(time_ms, running_ms, body).ok()?;
        let entries = if let Some(groups) = oversized_groups {
            select_retries(&draft, &groups)
        } else {
            let mut candidates =
                list_candidates(&draft, &context.view.holdings.lock(), context.now);
            let confirmed = self.iterate_confirmed_entries(state);
            candidates.extend(confirmed.filter(|entry| draft.get_status(entry) == Status::Pending));
            self.forwarded.shuffle(&mut context.outbox.rng);
            select_entries(&draft, candidates, &self.forwarded)
        };
        draft.set_entries(entries);
        let (block, transition) = draft.finish().ok()?;
        Some(Candidate::new(block, transition))
    }

    /// Returns the valid statements, with the fewest bytes per voter first.
    fn verify_statements(&self, context: &mut Context) -> Vec<StatementGroup> {
        let state = context.state;
        let by_frequency =
            self.statements.iter().sorted_by_key(|(_, signers)| Reverse(signers.len()));
        let verify_group = |(rank, (statement, signers)): (usize, (&Statement, &Vec<Signer>))| {
            let is_common = rank == 0
                || rank < MAX_AGGREGATED_STATEMENTS && signers.len() >= MIN_AGGREGATE_SIZE;
            let mut collector = SignatureCollector::default();
            let trusted_count =
                signers.iter().filter(|signer| !context.is_suspect(signer.0)).count();
            for (index, common_signature, rare_signature) in signers {
                let signature = match context.is_suspect(*index) {
                    true if trusted_count >= state.parameters().quorum() => continue,
                    false if is_common => common_signature.clone(),
                    _ => VoterSignature::Ed25519(*rare_signature),
                };
                collector.add_signature(*index, signature, false);
            }
            let signatures =
                collector.combine(state.voters(), &statement.to_payload(&state.hash()), 1);
            context.report_suspects(&mut collector);
            Some(StatementGroup { statement: statement.clone(), signatures: signatures? })
        };
        let count_signers = |group: &StatementGroup| group.signatures.iterate_signers().count();
        // Faulty voters can make long statements, which must not displace the others.
        let mut groups = Vec::from_iter(by_frequency.enumerate().filter_map(verify_group));
        groups.sort_by_cached_key(|group| group.encoded_size() / count_signers(group));
        groups
    }
}

/// Returns whether a new block of `round` carries the offered records. A record that voters contradict
/// fails its round, so round one or two omits them, and then every fourth. With slow disks or links,
/// about the same round decides each height, so the next height omits them two rounds apart.
fn is_record_round(state: &State, round: Round) -> bool {
    let (height, round) = (state.header().height, u64::from(round));
    match round {
        0 => true,
        1 | 2 => (height + round).is_multiple_of(2),
        _ => !(2 * (height % 2) + round).is_multiple_of(4),
    }
}

/// Returns whether the final records of `state` cover `time`.
fn is_scheduled(state: &State, time: Duration) -> bool {
    let parameters = state.parameters();
    parameters.get_epoch_index(parameters.get_slot(time)) < state.get_schedule_end_epoch()
}

/// Returns whether the head lists an entry for the first time.
fn has_new_entry(state: &State) -> bool {
    state.get_listed_entries().iter().any(|entry| state.get_retry_count(entry) == Some(0))
}

/// Returns the number of listed entries that `groups` decide.
fn count_decided(state: &State, groups: &[StatementGroup]) -> usize {
    state.tally_statements(groups).claims.iter().filter(|&&claim| claim != Claim::Unknown).count()
}

/// Returns whether `selected` decide most of the entries that `groups` do, and each old one that a
/// quorum holds.
fn decides_enough(state: &State, selected: &[StatementGroup], groups: &[StatementGroup]) -> bool {
    let [tally, full_tally] = [selected, groups].map(|groups| state.tally_statements(groups));
    let omits_old_entry =
        itertools::izip!(&**state.get_listed_entries(), &tally.claims, &full_tally.claims)
            .filter(|&(_, claim, full_claim)| *full_claim == Claim::Held && claim != full_claim)
            .any(|(entry, ..)| state.get_retry_count(entry) >= Some(MIN_OLD_RETRY_COUNT));
    tally == full_tally
        || !omits_old_entry && 2 * count_decided(state, selected) > count_decided(state, groups)
}

/// Returns the shortest prefix of `groups` that proves as much as any that fits a block.
fn select_statements(state: &State, groups: &[StatementGroup]) -> Vec<StatementGroup> {
    // A list without new entries may be that of `select_retries`, whose statements must all fit.
    let max_len = match has_new_entry(state) {
        true => MAX_STATEMENTS_LEN.min(MAX_BROADCAST_LEN / state.voters().get_count()),
        false => MAX_STATEMENTS_LEN,
    };
    let mut total_len = 0;
    let fitting = groups.iter().take_while(|group| {
        total_len += group.encoded_size();
        total_len <= max_len
    });
    let lens = Vec::from_iter(0..fitting.count());
    // More statements never prove less, so a binary search finds it.
    let tally = state.tally_statements(&groups[..lens.len()]);
    groups[..lens.partition_point(|&len| state.tally_statements(&groups[..len]) != tally)].to_vec()
}

/// Returns `time_ms` and `running_ms`, which are the parent's if `network_time` is `None`. The running
/// time advances at the rate of the raw clock, so a slewed clock does not shorten retention.
fn choose_times(context: &Context, state: &State, network_time: Option<Duration>) -> (u64, u64) {
    let to_milliseconds = |time: Duration| time.as_millis() as u64;
    let parent = state.header();
    let time_ms = network_time.map_or(0, to_milliseconds).max(parent.time_ms);
    let range = state.get_running_range(time_ms);
    let [min_step_ms, max_step_ms] =
        [range.start(), range.end()].map(|end| end - parent.running_ms);
    let sample = context.outbox.clock_sample.zip(network_time);
    let step_ms = sample.map_or(0, |((raw_start, start), time)| {
        let raw_elapsed = context.host.get_raw_time().saturating_sub(raw_start);
        let rate = raw_elapsed.div_duration_f64(time.saturating_sub(start)).min(1.0);
        // The clocks may also have jumped between the parent's time and the sample.
        ((max_step_ms as f64 * rate) as u64).min(to_milliseconds(raw_elapsed) + min_step_ms)
    });
    (time_ms, (parent.running_ms + step_ms - step_ms / DRIFT_DIVISOR).max(*range.start()))
}
