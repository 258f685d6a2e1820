//! Admits to the store what the validators' seals show to be history, and closes anchor slots.
//!
//! A past group can sign at any time, so a guarantee that did not arrive in its distribution window
//! is stored only as `Votes::decide` allows. One *round* reads the seals of one scope.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem::take,
    ops::Range,
    sync::Arc,
};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Decision, Parameters, Public, Reason, Slot, Statement, VerifiedGuarantee, Votes, list_tenures,
    messages::{ListPosition, SealBounds, SealScope, SlotList},
};
use coreguard_request::{
    Fanout,
    seals::{SealReader, SealTally, SlotVotes},
};
use coreguard_runtime::{Pool, RateLimiter, run_blocking};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use super::{
    Arrival, Origin, Synchronizer,
    inheritance::{find_predecessor, get_inherited_end},
    quota::get_group_quota,
    seals::Closure,
};
use crate::{
    request::RequestError,
    timing::{COPY_HEDGE_DELAY, QUERY_INTERVAL_PER_PAIR},
};

/// Small enough that a busy peer answers within the request's timeout, and that live shards wait
/// for milliseconds behind the commit.
pub const COPY_BATCH_SIZE: usize = 256;
/// A batch is mostly round trips, but more would occupy all of `Pool::Short` with signatures.
const CONCURRENT_BATCH_COUNT: usize = 2;
/// Copying this many guarantees takes about as much CPU time as one small request.
pub(super) const GUARANTEES_PER_REQUEST: usize = 16;
/// With this many unsure reports, a slot that would add more stays open.
pub(super) const MAX_UNSURE_COUNT: usize = 65_536;

/// This validator's seal at the start of a round.
pub(super) struct OwnSeal {
    bounds: SealBounds,
    lists: BTreeMap<Slot, SlotList>,
    closure: Arc<Closure>,
    /// The previous holder of this validator's index, and the end of the slots that it can have closed.
    predecessor: Option<(Public, Slot)>,
    /// The absent reports that are known to be certified, and so need no verified statements.
    confirmed: BTreeSet<ListPosition>,
}

impl OwnSeal {
    /// Decides on a report that this validator lacks.
    fn decide(
        &self,
        parameters: &Parameters,
        tally: &SealTally,
        (position, votes, has_excluded): (ListPosition, Votes, bool),
    ) -> Decision {
        let may_be_excluded = self.predecessor.is_some_and(|(key, inherited_end)| {
            position.anchor_slot < inherited_end
                && (matches!(tally.get_statement(key, position), None | Some(Statement::Excluded))
                    || !tally.is_own_statement_verified(position))
        });
        if !may_be_excluded && !tally.may_have_unverified() || self.confirmed.contains(&position) {
            return votes.decide(parameters, has_excluded);
        }
        // A lost disk has forgotten its exclusions too, so it must not rely on unverified successors.
        let mut verified_votes = tally.count_verified_votes(position);
        let is_own_verified = !may_be_excluded && tally.is_own_statement_verified(position);
        verified_votes.add(Statement::Absent, is_own_verified.into());
        votes.decide_as_successor(parameters, has_excluded, &verified_votes)
    }

    /// Returns the reports that only a lack of verified statements keeps from being admitted.
    fn list_unverified(&self, parameters: &Parameters, tally: &SealTally) -> Vec<ListPosition> {
        let inherited_end = self.predecessor.map_or(0, |(_, end)| end);
        (tally.anchor_slots().filter(|&slot| slot < inherited_end || tally.may_have_unverified()))
            .flat_map(|slot| self.list_absent(slot, tally.count_votes(slot)))
            .filter(|&(position, votes, has_excluded)| {
                self.decide(parameters, tally, (position, votes, has_excluded))
                    != votes.decide(parameters, has_excluded)
            })
            .map(|(position, ..)| position)
            .collect()
    }

    /// Returns the reports that this validator holds, if it has sealed `slot`.
    pub fn list_held<'a>(
        &'a self,
        slot: Slot,
        votes: &'a SlotVotes,
    ) -> impl Iterator<Item = (ListPosition, Votes)> + 'a {
        let list = self.lists.get(&slot).filter(|_| slot < self.bounds.sealed_end);
        list.into_iter().flat_map(|list| &list.held).map(move |&report_hash| {
            let votes = *votes.listed.get(&report_hash).unwrap_or(&votes.unlisted);
            (ListPosition { anchor_slot: slot, report_hash }, votes)
        })
    }

    /// Returns the reports of `slot` that this validator lacks, each with its votes and whether
    /// this validator has excluded it.
    pub fn list_absent(
        &self,
        slot: Slot,
        mut votes: SlotVotes,
    ) -> Vec<(ListPosition, Votes, bool)> {
        let empty_list = SlotList::default();
        let SlotList { held, unsure } = self.lists.get(&slot).unwrap_or(&empty_list);
        unsure.iter().for_each(|&hash| _ = votes.listed.entry(hash).or_insert(votes.unlisted));
        (votes.listed.into_iter().filter(|(report_hash, _)| !held.contains(report_hash)))
            .map(|(report_hash, votes)| {
                let position = ListPosition { anchor_slot: slot, report_hash };
                let has_excluded = slot < self.bounds.closed_end && !unsure.contains(&report_hash)
                    || self.closure.withdrawn.contains(&position);
                (position, votes, has_excluded)
            })
            .collect()
    }

    /// Returns whether two thirds have answered, and every report has a decision.
    fn is_decided(&self, parameters: &Parameters, tally: &SealTally) -> bool {
        tally.anchor_slots().all(|slot| {
            let (votes, is_sealed) = (tally.count_votes(slot), slot < self.bounds.sealed_end);
            let answer_count =
                if is_sealed { votes.sealed_count } else { votes.unlisted.count_all() };
            answer_count >= parameters.two_thirds()
                // A withdrawal can need the answer of every other validator.
                && self.list_held(slot, &votes).all(|(_, votes)| {
                    !votes.has_honest_exclusion(parameters)
                        || votes.is_excluded_by_two_thirds(parameters)
                })
                && self.list_absent(slot, votes).into_iter().all(
                    |(position, votes, has_excluded)| {
                        match self.decide(parameters, tally, (position, votes, has_excluded)) {
                            Decision::Admit | Decision::Exclude => true,
                            // Some of the holders may lack their shards.
                            Decision::Restore => false,
                            // In a closed slot it is unsure, perhaps for its quota, which more holders lift.
                            Decision::AdmitWithinQuota => {
                                position.anchor_slot >= self.bounds.closed_end
                            }
                            Decision::Undecided => false,
                        }
                    },
                )
        })
    }
}

/// What a round does with the answers that it got.
#[derive(Default)]
struct Plan {
    admitted: Vec<ListPosition>,
    /// Admitted as far as their quota allows, each with its number of holders.
    limited: Vec<(ListPosition, usize)>,
    /// The reports that are unsure if their slot is closed and they are not stored.
    unsure: BTreeSet<ListPosition>,
    /// Those of them that got no certificate in their distribution window.
    untimely: BTreeSet<ListPosition>,
    /// The held and admitted reports that some validator has excluded.
    divergent: Vec<ListPosition>,
    /// Two thirds have sealed the slots of the scope before this one.
    closable_end: Slot,
    /// Two thirds have answered for the slots of the scope before this one.
    answered_end: Slot,
    /// Whether a report may have to be withdrawn or restored.
    needs_revision: bool,
}

impl Plan {
    fn new(parameters: &Parameters, own: &OwnSeal, tally: &SealTally) -> Self {
        let start = tally.anchor_slots().start;
        let mut plan = Self { closable_end: start, answered_end: start, ..Self::default() };
        for slot in tally.anchor_slots() {
            let votes = tally.count_votes(slot);
            let is_closable =
                slot < own.bounds.sealed_end && votes.sealed_count >= parameters.two_thirds();
            plan.closable_end += Slot::from(is_closable && plan.closable_end == slot);
            let is_answered = votes.unlisted.count_all() >= parameters.two_thirds();
            plan.answered_end += Slot::from(is_answered && plan.answered_end == slot);
            for (position, votes) in own.list_held(slot, &votes) {
                if votes.is_excluded_by_two_thirds(parameters) {
                    plan.needs_revision = true;
                } else if votes.get_count(Statement::Excluded) > 0 {
                    plan.divergent.push(position);
                }
            }
            for (position, votes, has_excluded) in own.list_absent(slot, votes) {
                let has_excluder = votes.get_count(Statement::Excluded) > 0;
                let decision = own.decide(parameters, tally, (position, votes, has_excluded));
                let is_admitted = matches!(decision, Decision::Admit | Decision::AdmitWithinQuota);
                plan.divergent.extend((is_admitted && has_excluder).then_some(position));
                match decision {
                    Decision::Admit => {
                        plan.admitted.push(position);
                        // Ingest refuses it if the clock jumps ahead meanwhile.
                        plan.unsure.insert(position);
                    }
                    Decision::Restore => plan.needs_revision = true,
                    Decision::AdmitWithinQuota => {
                        plan.limited.push((position, votes.get_count(Statement::Held)));
                        plan.unsure.insert(position);
                    }
                    Decision::Undecided if !has_excluded => {
                        tracing::trace!(?position, ?votes, "a report is undecided");
                        plan.unsure.insert(position);
                        let is_untimely = votes.has_honest_exclusion(parameters);
                        plan.untimely.extend(is_untimely.then_some(position));
                    }
                    Decision::Undecided | Decision::Exclude => {}
                }
            }
        }
        plan.limited.sort_by_key(|&(_, holder_count)| Reverse(holder_count));
        plan
    }

    /// Returns `closure` after a round over `anchors`, without the slots before `oldest_anchor`.
    fn apply(mut self, mut closure: Closure, anchors: Range<Slot>, oldest_anchor: Slot) -> Closure {
        closure.closed_end = closure.closed_end.max(oldest_anchor);
        if anchors.start <= closure.closed_end {
            let room = MAX_UNSURE_COUNT.saturating_sub(closure.unsure.len());
            let first_excess =
                self.unsure.range(ListPosition::from_slot(closure.closed_end)..).nth(room);
            let end = first_excess.map_or(Slot::MAX, |position| position.anchor_slot);
            closure.closed_end = closure.closed_end.max(end.min(self.closable_end));
        }
        closure.unsure.retain(|position| !anchors.contains(&position.anchor_slot));
        closure.unsure.append(&mut self.unsure);
        let closed_slots = oldest_anchor..closure.closed_end;
        closure.unsure.retain(|position| closed_slots.contains(&position.anchor_slot));
        closure.withdrawn.retain(|position| position.anchor_slot >= oldest_anchor);
        closure
    }
}

/// Returns `expired_end`, but no later slot than has expired in `confirmed_slot`. This validator's
/// confirmed time follows its monotonic clock, which a clocksource can move by months.
fn limit_expired_end(
    parameters: &Parameters,
    expired_end: Slot,
    confirmed_slot: Option<Slot>,
) -> Slot {
    confirmed_slot.map_or(0, |slot| expired_end.min(parameters.get_oldest_retained_anchor(slot)))
}

impl Synchronizer {
    /// Runs one round on the first slots of `anchors`, and closes them if the earlier ones are.
    /// Returns the end of the slots for which two thirds answered.
    pub(super) async fn run_round(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let (parameters, seals) = (self.chain.parameters(), self.custody.seals.clone());
        // A slot must not close between the decision to admit a report and its commit.
        let _round = self.transfers.round_lock.lock().await;
        if !self.peers.is_connected_to_two_thirds() {
            return Err(Reason::NotSynced.into());
        }
        let is_decided = |own: &OwnSeal, tally: &SealTally| own.is_decided(parameters, tally);
        let (mut own, tally) =
            self.read_seals(anchors, usize::MAX, parameters.quorum(), is_decided).await?;
        let mut plan = self.plan_round(&mut own, &tally).await;
        self.store_planned(&tally, &mut plan).await?;
        let has_closer = |slot| tally.count_votes(slot).unlisted.get_count(Statement::Excluded) > 0;
        if !seals.knows_history() && !tally.anchor_slots().any(has_closer) {
            return Err(Reason::UnknownEpoch.into());
        }
        plan.divergent.retain(|position| !plan.unsure.contains(position));
        self.record_divergences(&tally, &plan.divergent);

        let Plan { answered_end, needs_revision, .. } = plan;
        let (closure, untimely) = (Closure::clone(&seals.get_closure()), take(&mut plan.untimely));
        let expired_end = self.chain.get_expired_anchor_end();
        let oldest_anchor = limit_expired_end(parameters, expired_end, tally.get_confirmed_slot());
        let closure = plan.apply(closure, tally.anchor_slots(), oldest_anchor);
        run_blocking(Pool::Short, move || seals.publish(closure)).await?;
        self.custody.seals.add_untimely(untimely);
        self.publish_progress().await;
        for batch in
            self.custody.seals.list_unidentified(tally.anchor_slots()).chunks(COPY_BATCH_SIZE)
        {
            // Until a later round succeeds, this validator calls no package or root unknown.
            let Ok(guarantees) = self.copy_from_holders(&tally, batch.to_vec()).await else {
                break;
            };
            self.custody.seals.identify_unsure(&guarantees);
        }
        if needs_revision {
            self.revise(own, tally).await?;
        }
        Ok(answered_end)
    }

    /// Stores what the seals of the last known roster admit of the first slots of `anchors`, and
    /// returns the end of the slots for which two thirds answered. That roster may have been
    /// replaced, so it closes and withdraws nothing.
    pub(super) async fn copy_history(&self, anchors: Range<Slot>) -> Result<Slot, RequestError> {
        let (parameters, _round) =
            (self.chain.parameters(), self.transfers.round_lock.lock().await);
        let is_decided = |own: &OwnSeal, tally: &SealTally| own.is_decided(parameters, tally);
        let (mut own, tally) =
            self.read_roster_seals(anchors, usize::MAX, parameters.quorum(), is_decided).await?;
        let mut plan = self.plan_round(&mut own, &tally).await;
        self.store_planned(&tally, &mut plan).await?;
        Ok(plan.answered_end)
    }

    async fn plan_round(&self, own: &mut OwnSeal, tally: &SealTally) -> Plan {
        let parameters = self.chain.parameters();
        own.confirmed = self.select_confirmed(tally, &own.list_unverified(parameters, tally)).await;
        Plan::new(parameters, own, tally)
    }

    /// Stores the reports that `plan` admits, which are then not unsure.
    async fn store_planned(&self, tally: &SealTally, plan: &mut Plan) -> Result<(), RequestError> {
        let mut stored = self.copy_admitted(tally, &plan.admitted).await?;
        let mut counts = BTreeMap::new();
        for batch in plan.limited.chunks(COPY_BATCH_SIZE) {
            let positions = batch.iter().map(|&(position, _)| position).collect();
            let guarantees = self.copy_from_holders(tally, positions).await?;
            let guarantees = self.select_within_quota(guarantees, &mut counts).await?;
            self.mark_unconfirmed(&Vec::from_iter(guarantees.iter().map(Into::into))).await?;
            let positions = self.store_guarantees(Origin::Admitted, guarantees).await?;
            self.update_quarantine(&[], &positions).await?;
            stored.extend(positions);
        }
        stored.iter().for_each(|position| _ = plan.unsure.remove(position));
        Ok(())
    }

    /// Returns whether a sample of the validators suggests that a round would admit or withdraw a
    /// report of `anchors`, which fit one scope. It fails unless two thirds of the sample answer.
    pub(super) async fn find_difference(
        &self,
        anchors: Range<Slot>,
        sample_size: usize,
    ) -> Result<bool, RequestError> {
        let sample_size = sample_size.min(self.chain.parameters().validator_count.into());
        let min_count = (2 * sample_size).div_ceil(3);
        // Peers that hold more answer a round trip later, so the whole sample is awaited.
        let (own, tally) = self.read_seals(anchors, sample_size, sample_size, |_, _| true).await?;
        if tally.count_indices() < min_count {
            return Err(Reason::NotSynced.into());
        }
        Ok(tally.anchor_slots().any(|slot| {
            let votes = tally.count_votes(slot);
            votes.unlisted.count_all() < min_count
                || (own.list_held(slot, &votes))
                    .any(|(_, votes)| 2 * votes.get_count(Statement::Excluded) >= sample_size)
                // One validator's word does not reopen a decision.
                || (own.list_absent(slot, votes).into_iter()).any(|(_, votes, has_excluded)| {
                    votes.get_count(Statement::Held) > usize::from(has_excluded)
                })
        }))
    }

    /// Asks up to `max_count` indices in random order, until `min_count` have answered and
    /// `is_sufficient` holds.
    pub(super) async fn read_seals(
        &self,
        anchors: Range<Slot>,
        max_count: usize,
        min_count: usize,
        is_sufficient: impl Fn(&OwnSeal, &SealTally) -> bool,
    ) -> Result<(OwnSeal, SealTally), RequestError> {
        if !self.peers.is_roster_current().await {
            return Err(Reason::UnknownEpoch.into());
        }
        self.read_roster_seals(anchors, max_count, min_count, is_sufficient).await
    }

    /// As [`Self::read_seals`], even if the last known roster may have been replaced.
    async fn read_roster_seals(
        &self,
        anchors: Range<Slot>,
        max_count: usize,
        min_count: usize,
        is_sufficient: impl Fn(&OwnSeal, &SealTally) -> bool,
    ) -> Result<(OwnSeal, SealTally), RequestError> {
        let (chain, endpoint) = (&*self.chain, &self.peers.endpoint);
        let scope = SealScope::new(chain.parameters(), anchors, BTreeSet::new());
        let (seals, own_scope) = (self.custody.seals.clone(), scope.clone());
        let (bounds, lists) =
            run_blocking(Pool::Short, move || seals.read_lists(&own_scope)).await?;
        let predecessor = find_predecessor(chain, chain.get_current_slot())
            .map(|tenure| (tenure.holder.ed25519, get_inherited_end(chain, &tenure)));
        let reader = SealReader::new(endpoint, TrafficClass::Background, chain.parameters(), scope)
            .with_own_seal(bounds, &lists)
            .with_lost_predecessors(self.get_lost_end())
            .with_inheritance_check(true);

        let mut validators = Vec::from_iter(0..chain.parameters().validator_count);
        validators.shuffle(&mut chain.create_rng("seals"));
        validators.sort_by_key(|&validator| Some(validator) != chain.get_own_index());
        let (limiter, shared_reader) = (&tokio::sync::Mutex::default(), &reader);
        let queries = validators.into_iter().take(max_count).map(|validator| async move {
            let tenures = list_tenures(chain, validator, chain.get_current_slot());
            if let Some((current, predecessors)) = tenures.split_first()
                && let peer = current.holder.to_peer()
                && !endpoint.get_peer_state(&peer.id).is_unreachable
            {
                self.wait_for_query_turn(limiter).await;
                shared_reader.query_index(peer, predecessors).await;
            }
        });
        let (closure, confirmed) = (self.custody.seals.get_closure(), BTreeSet::new());
        let own = OwnSeal { bounds, lists, closure, predecessor, confirmed };
        let has_quorum = self.peers.count_connections().live_count >= chain.parameters().quorum();
        reader.run(queries, min_count, |tally| is_sufficient(&own, tally)).await;
        let (tally, query_count) =
            (reader.into_tally(), max_count.min(chain.parameters().validator_count.into()));
        let are_too_few = 3 * tally.count_indices() < 2 * query_count;
        self.custody.progress.set_seals_unavailable(has_quorum && are_too_few);
        Ok((own, tally))
    }

    /// Unlike with a `Pacer`, a wait that is cancelled delays no later query.
    pub(super) async fn wait_for_query_turn(&self, limiter: &tokio::sync::Mutex<RateLimiter>) {
        let pair_count = u32::from(self.chain.parameters().validator_count).pow(2);
        let mut limiter = limiter.lock().await;
        self.load.pace_background(1).await;
        while let Err(delay) =
            limiter.try_charge(Instant::now(), QUERY_INTERVAL_PER_PAIR * pair_count)
        {
            sleep(delay).await;
        }
    }

    /// Stores the guarantees of `positions`, and returns those that have not expired.
    pub(super) async fn copy_admitted(
        &self,
        tally: &SealTally,
        positions: &[ListPosition],
    ) -> Result<Vec<ListPosition>, RequestError> {
        self.mark_unconfirmed(positions).await?;
        let mut copies = Vec::new();
        for batch in positions.chunks(COPY_BATCH_SIZE) {
            copies.push(async move {
                let guarantees = self.copy_from_holders(tally, batch.to_vec()).await?;
                self.store_guarantees(Origin::Admitted, guarantees).await
            });
        }
        let copies = stream::iter(copies).buffer_unordered(CONCURRENT_BATCH_COUNT);
        let stored: Vec<_> = copies.try_concat().await?;
        self.update_quarantine(&[], &stored).await?;
        Ok(stored)
    }

    /// Returns the guarantees of all `positions`, or fails if their listers do not supply one.
    pub(super) async fn copy_from_holders(
        &self,
        tally: &SealTally,
        mut positions: Vec<ListPosition>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let (mut guarantees, mut rng) = (Vec::new(), self.chain.create_rng("holders"));
        while let Some(&first) = positions.first() {
            self.load.pace_background(positions.len().div_ceil(GUARANTEES_PER_REQUEST)).await;
            let hashes = &Vec::from_iter(positions.iter().map(|position| position.report_hash));
            let mut holders = tally.list_holders(first);
            holders.shuffle(&mut rng);
            // A long reply is cut short, but never before its first guarantee.
            let copies = holders.into_iter().map(|peer| async move {
                let reply = self.recovery.copy_guarantees(&peer, hashes, TrafficClass::Background);
                reply
                    .await
                    .ok()
                    .filter(|reply| reply.first().map(ListPosition::from) == Some(first))
            });
            let copies =
                Fanout::new(copies, 1).widen_every(self.load.scale_duration(COPY_HEDGE_DELAY));
            for guarantee in copies.collect_answers(1).await.pop().ok_or(Reason::NotSynced)? {
                let position = ListPosition::from(&guarantee);
                if let Some(index) = positions.iter().position(|other| *other == position) {
                    positions.remove(index);
                    guarantees.push(guarantee);
                }
            }
        }
        Ok(guarantees)
    }

    /// Keeps the guarantees with which the group that signed them stays within its quota. `costs` has
    /// the total so far for each rotation's start and core.
    async fn select_within_quota(
        &self,
        guarantees: Vec<VerifiedGuarantee>,
        costs: &mut BTreeMap<(Slot, u16), u64>,
    ) -> Result<Vec<VerifiedGuarantee>, RequestError> {
        let mut selected = Vec::new();
        for guarantee in guarantees {
            let rotation = self.chain.parameters().get_rotation(guarantee.slot());
            let (key, quota) = ((rotation.start, guarantee.core()), get_group_quota(&rotation));
            let cost = guarantee.get_cost(&*self.chain).ok_or(Reason::UnknownEpoch)?;
            let total_cost = cost
                + match costs.get(&key) {
                    Some(&total_cost) => total_cost,
                    None => {
                        let (catalog, chain) = (self.custody.catalog.clone(), self.chain.clone());
                        let sum = move || catalog.sum_group_costs(&*chain, key.1, rotation);
                        run_blocking(Pool::Background, sum).await?
                    }
                };
            if total_cost <= quota {
                costs.insert(key, total_cost);
                selected.push(guarantee);
            } else {
                costs.insert(key, total_cost - cost);
            }
        }
        Ok(selected)
    }

    /// Returns the positions of those that `origin` lets ingest store.
    pub(super) async fn store_guarantees(
        &self,
        origin: Origin,
        guarantees: Vec<VerifiedGuarantee>,
    ) -> Result<Vec<ListPosition>, RequestError> {
        let arrivals = guarantees.into_iter().map(|guarantee| Arrival::new(guarantee, None));
        let mut positions = Vec::new();
        for outcome in self.custody.ingest.store_all(origin, arrivals.collect()).await? {
            use Reason::{Expired, FutureAnchor, RateLimited, StaleAnchor};
            match outcome.map_err(|error| error.0.reason) {
                Ok(stored) => positions.push((&stored.guarantee).into()),
                Err(Expired | FutureAnchor | RateLimited | StaleAnchor) => {}
                Err(reason) => return Err(reason.into()),
            }
        }
        Ok(positions)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn slots_expire_from_the_closure_only_at_a_time_that_peers_confirm() {
        let parameters = Parameters { retention_slots: 100, ..Parameters::new(6, Duration::ZERO) };
        let position = ListPosition::from_slot(480);
        let closure =
            Closure { closed_end: 490, withdrawn: [position].into(), ..Closure::default() };
        for (confirmed_slot, closed_end, is_kept) in
            [(None, 490, true), (Some(510), 490, true), (Some(2_000), 1_000, false)]
        {
            let oldest_anchor = limit_expired_end(&parameters, 1_000, confirmed_slot);
            let closure = Plan::default().apply(closure.clone(), 1_000..1_010, oldest_anchor);
            assert_eq!(
                (closure.closed_end, closure.withdrawn.contains(&position)),
                (closed_end, is_kept)
            );
        }
    }
}
