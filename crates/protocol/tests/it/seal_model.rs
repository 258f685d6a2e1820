//! Enumerates every state of one report among a few validators, under the rules of [`Votes`].
//!
//! Liars state anything to anyone, and any validator may be silent, start to lie, lose its disk or
//! be replaced. A successor is an empty disk for which a retired key may claim the report. Liars and
//! validators that have not recovered are at most a third at a time, but their total has no limit.
//! A successor that ran before its term is no fault, and may hold a shard that its index has
//! excluded. A disk that has lost only this report reopens its slot, like an empty one.
//! If its predecessor is silent, it verifies the report against the other seals, or learns that it is
//! certified. There can be any number of such successors, and they are no faults either.
//! A revision is two steps, its reading and its commit, and a client reads one validator per step.
//! The fault limit covers the whole of a revision or of a client's reading.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    Decision, Parameters,
    Statement::{self, *},
    Votes,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Validator {
    statement: Statement,
    /// Whether it may have signed an assurance.
    has_shard: bool,
    /// Whether its disk was wiped, and it has neither stored the shard nor excluded the report since.
    is_recovering: bool,
    /// Whether it has read the seals that reverse its `statement`, and has not committed that yet.
    is_revising: bool,
    /// Whether it has stated an exclusion to the client.
    is_counted: bool,
    /// Whether it stores a shard that it neither claims nor assures, because of an inherited exclusion.
    has_unclaimed_shard: bool,
    /// Whether its predecessor is silent, and no reading has shown that no quorum excluded the report.
    is_unverified: bool,
}

const NEW_VALIDATOR: Validator = Validator {
    statement: Open,
    has_shard: false,
    is_recovering: false,
    is_revising: false,
    is_counted: false,
    has_unclaimed_shard: false,
    is_unverified: false,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The honest validators, sorted because they are interchangeable.
    validators: Vec<Validator>,
    /// Whether an honest validator has received the report in its distribution window.
    is_witnessed: bool,
    /// Whether an honest validator has sealed its slot.
    has_window_ended: bool,
    /// Whether a quorum has held its shards before that.
    is_certified_in_time: bool,
    /// Whether any quorum has held its shards.
    is_certified: bool,
    /// Whether a client has been told that it never gets a certificate.
    is_expired: bool,
}

impl State {
    fn count_honest(&self, is_counted: impl Fn(&Validator) -> bool) -> usize {
        self.validators.iter().filter(|validator| is_counted(validator)).count()
    }

    fn replace_validator(&self, index: usize, validator: Option<Validator>) -> Self {
        let mut next = self.clone();
        next.validators.splice(index..=index, validator);
        next
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    LateReportStored,
    CertifiedReportExcluded,
    ExpiredReportCertified,
    /// With every honest validator answering, a certified report is not admitted.
    CertifiedReportNotAdmitted,
    /// Nobody has lied and no rule applies, but the report is neither certified nor expired.
    NoFinalAnswer,
}

type SuccessorRule = fn(&Votes, &Parameters, bool, &Votes) -> Decision;

#[derive(Clone, Copy)]
struct Model {
    validator_count: u16,
    has_liars: bool,
    /// Whether disks are lost and liars recover.
    has_recoveries: bool,
    /// Whether a recovering validator counts itself among those that have not excluded the report.
    counts_own_empty_disk: bool,
    decide: fn(&Votes, &Parameters, bool) -> Decision,
    is_final: fn(&Votes, &Parameters) -> bool,
    should_withdraw: fn(&Votes, &Parameters) -> bool,
    withdraws_unrecoverable: bool,
    /// Whether only holders of a shard count towards reversing an exclusion.
    restores_by_shards: bool,
    is_silent_in_revision: bool,
    /// The stored shards that reverse a withdrawal, whatever the seals say.
    get_restoring_shard_count: fn(&Parameters) -> usize,
    inherits_exclusions: bool,
    /// How a successor whose predecessor is silent decides. Without this rule, none is silent.
    decide_as_successor: Option<SuccessorRule>,
    /// Whether such a successor takes the statements of the other ones as verified.
    counts_unverified_successors: bool,
    /// Whether the other validators do.
    trusts_unverified_successors: bool,
    is_verified: fn(&Votes, &Parameters) -> bool,
    /// The validators whose count of a quorum of shard holders replaces the verification.
    get_confirmation_count: fn(&Parameters) -> usize,
    /// What a holder states while it cannot read the report. By default it is silent.
    unreadable_statement: Option<Statement>,
}

const MODEL: Model = Model {
    validator_count: 6,
    has_liars: true,
    has_recoveries: true,
    counts_own_empty_disk: true,
    decide: Votes::decide,
    is_final: Votes::is_excluded_by_quorum,
    should_withdraw: Votes::is_excluded_by_two_thirds,
    withdraws_unrecoverable: true,
    restores_by_shards: true,
    is_silent_in_revision: true,
    get_restoring_shard_count: Parameters::quorum,
    inherits_exclusions: true,
    decide_as_successor: None,
    counts_unverified_successors: false,
    trusts_unverified_successors: false,
    is_verified: Votes::is_unexcluded_by_two_thirds,
    get_confirmation_count: Parameters::confirmation_threshold,
    unreadable_statement: None,
};

/// The fault limit of [`MODEL`].
const MAX_FAULT_COUNT: usize = 2;

impl Model {
    fn get_parameters(&self) -> Parameters {
        Parameters::new(self.validator_count, Duration::ZERO)
    }

    fn count_liars(&self, state: &State) -> usize {
        usize::from(self.validator_count) - state.validators.len()
    }

    fn is_answering(&self, validator: &Validator) -> bool {
        !(validator.is_revising && self.is_silent_in_revision)
    }

    /// Returns every tally that a reader can get. Honest validators are silent only if `has_silence`.
    fn list_tallies(&self, state: &State, has_silence: bool) -> Vec<Votes> {
        let anything = vec![None, Some(Held), Some(Open), Some(Absent), Some(Excluded)];
        let answering = state.validators.iter().filter(|validator| self.is_answering(validator));
        let choices = answering.map(|validator| match has_silence {
            false => vec![Some(validator.statement)],
            true if validator.is_recovering && self.has_liars => {
                vec![None, Some(validator.statement), Some(Held), Some(Open)]
            }
            true => vec![None, Some(validator.statement)],
        });
        let mut tallies = vec![Votes::default()];
        for choices in choices.chain(vec![anything.clone(); self.count_liars(state)]) {
            let old_tallies = std::mem::take(&mut tallies);
            for (mut votes, choice) in
                old_tallies.iter().flat_map(|&votes| choices.iter().map(move |&one| (votes, one)))
            {
                choice.inspect(|&statement| votes.add(statement, 1));
                tallies.push(votes);
            }
            tallies.sort_by_key(|votes| [Held, Open, Absent, Excluded].map(|s| votes.get_count(s)));
            tallies.dedup();
        }
        tallies
    }

    /// Returns every tally that `reader` can get, each with its verified part.
    fn list_successor_tallies(&self, state: &State, reader: Validator) -> Vec<(Votes, Votes)> {
        let [held_count, absent_count] = [Held, Absent].map(|statement| {
            state.count_honest(|other| other.is_unverified && other.statement == statement)
                - usize::from(reader.is_unverified && reader.statement == statement)
        });
        let mut silenced = state.clone();
        silenced.validators.iter_mut().for_each(|other| other.is_revising |= other.is_unverified);
        let mut tallies = Vec::new();
        for verified in self.list_tallies(&silenced, true) {
            for held in 0..=held_count {
                for absent in 0..=absent_count {
                    let mut votes = verified;
                    votes.add(Held, held);
                    votes.add(Absent, absent);
                    let verified = if self.counts_unverified_successors { votes } else { verified };
                    votes.add(reader.statement, reader.is_unverified.into());
                    tallies.push((votes, verified));
                }
            }
        }
        tallies
    }

    /// Returns the states after one validator starts or stops lying, or loses its disk.
    fn list_faults(&self, state: &State) -> Vec<State> {
        // Slots never repeat, so an empty disk accepts no push for a slot that has ended.
        let statement = if state.has_window_ended { Absent } else { Open };
        let empty_disk = Validator { statement, is_recovering: true, ..NEW_VALIDATOR };
        let fault_count = self.count_liars(state) + state.count_honest(|other| other.is_recovering);
        let mut successors = Vec::new();
        if self.count_liars(state) > 0 && self.has_recoveries {
            let validators = [state.validators.as_slice(), &[empty_disk]].concat();
            successors.push(State { validators, ..state.clone() });
        }
        for (index, validator) in state.validators.iter().enumerate() {
            if validator.is_recovering || fault_count < usize::from(self.validator_count / 3) {
                successors.extend(
                    self.has_recoveries.then(|| state.replace_validator(index, Some(empty_disk))),
                );
                successors.extend(self.has_liars.then(|| state.replace_validator(index, None)));
            }
        }
        for next in &mut successors {
            next.validators.iter_mut().for_each(|validator| validator.is_counted = false);
        }
        successors
    }

    /// Returns the states after a takeover or a read error, of which there can be any number.
    fn list_local_events(&self, state: &State) -> Vec<State> {
        let mut successors = Vec::new();
        for (index, &validator) in state.validators.iter().enumerate() {
            let next = match validator.statement {
                _ if validator.is_revising || !state.is_witnessed => None,
                Excluded if self.inherits_exclusions => {
                    Some(Validator { has_unclaimed_shard: !validator.has_shard, ..validator })
                }
                Excluded => Some(Validator { statement: Held, ..validator }),
                Held => {
                    self.unreadable_statement.map(|statement| Validator { statement, ..validator })
                }
                Open | Absent => None,
            };
            successors.extend(next.map(|next| state.replace_validator(index, Some(next))));
            if self.decide_as_successor.is_some()
                && state.is_witnessed
                && (validator.statement, validator.is_revising) == (Excluded, false)
            {
                // The successor either holds the report already, or learns of it later.
                for statement in [Held, Absent] {
                    let next = Validator { statement, is_unverified: true, ..validator };
                    let mut next = state.replace_validator(index, Some(next));
                    // As after any other fault, a client starts its reading again.
                    next.validators.iter_mut().for_each(|validator| validator.is_counted = false);
                    successors.push(next);
                }
            }
        }
        successors
    }

    /// Returns the states after one step of a client that waits for an outcome.
    fn list_client_steps(&self, state: &State) -> Vec<State> {
        let (mut successors, mut votes) = (Vec::new(), Votes::default());
        for (index, &validator) in state.validators.iter().enumerate() {
            if validator.statement == Excluded && self.is_answering(&validator) && !state.is_expired
            {
                let counted = Validator { is_counted: true, ..validator };
                successors.push(state.replace_validator(index, Some(counted)));
            }
        }
        votes.add(Excluded, state.count_honest(|other| other.is_counted) + self.count_liars(state));
        if (self.is_final)(&votes, &self.get_parameters()) {
            let mut next = State { is_expired: true, ..state.clone() };
            next.validators.iter_mut().for_each(|validator| validator.is_counted = false);
            successors.push(next);
        }
        successors
    }

    /// Returns what `validator` can become by following the rules.
    fn list_steps(&self, state: &State, validator: Validator, tallies: &[Votes]) -> Vec<Validator> {
        let (parameters, Validator { statement, has_shard, .. }) =
            (&self.get_parameters(), validator);
        let change = |statement| Validator {
            statement,
            is_revising: false,
            has_shard: has_shard || validator.has_unclaimed_shard && statement == Held,
            has_unclaimed_shard: validator.has_unclaimed_shard && statement != Held,
            ..validator
        };
        let is_confirmed = state.is_certified
            || self.count_liars(state) >= (self.get_confirmation_count)(parameters);
        if let Some(decide) = self.decide_as_successor.filter(|_| validator.is_unverified) {
            let verify = |statement| Validator { is_unverified: false, ..change(statement) };
            let tallies = self.list_successor_tallies(state, validator);
            let steps = tallies.iter().filter_map(|(votes, verified)| {
                match decide(votes, parameters, false, verified) {
                    _ if statement == Held && (self.is_verified)(verified, parameters) => {
                        Some(verify(Held))
                    }
                    _ if statement == Held => Some(Validator { statement: Absent, ..validator }),
                    Decision::Admit | Decision::AdmitWithinQuota => Some(verify(Held)),
                    Decision::Exclude => Some(verify(Excluded)),
                    Decision::Restore | Decision::Undecided => None,
                }
            });
            let steps = steps.chain(is_confirmed.then(|| verify(Held)));
            return Vec::from_iter(BTreeSet::from_iter(steps));
        }
        if validator.is_revising {
            return vec![
                change(if statement == Held { Excluded } else { Held }),
                change(statement),
            ];
        }
        let (revision, liar_count) =
            (Validator { is_revising: true, ..validator }, self.count_liars(state));
        let shard_count = state.count_honest(|other| other.has_shard);
        let is_unrecoverable = shard_count < parameters.recovery_threshold();
        // Liars and signers can supply a shard at any time. Otherwise it takes a push or a repair.
        let is_supplied = self.has_liars
            || !is_unrecoverable
            || state.count_honest(|other| other.statement == Open) > 0;
        let claim_count = state.count_honest(|other| {
            other.statement == Held
                && other.has_shard
                && !other.is_unverified
                && self.is_answering(other)
        });
        let can_restore =
            !self.restores_by_shards || claim_count + liar_count >= parameters.two_thirds();
        let can_admit = self.trusts_unverified_successors
            || is_confirmed
            || state.count_honest(|other| other.is_unverified) == 0
            || matches!(statement, Open | Absent)
                && self.list_successor_tallies(state, validator).iter().any(|(votes, verified)| {
                    let decision = votes.decide_as_successor(parameters, false, verified);
                    matches!(decision, Decision::Admit | Decision::AdmitWithinQuota)
                });

        let mut steps = Vec::new();
        if statement == Open {
            steps.extend([change(Held), change(Absent)]);
        }
        if statement == Held && !has_shard {
            steps.extend(is_supplied.then_some(Validator { has_shard: true, ..validator }));
            let is_settled =
                state.has_window_ended && state.count_honest(|other| other.statement == Open) == 0;
            let should_withdraw = self.withdraws_unrecoverable && is_settled && is_unrecoverable;
            steps.extend(should_withdraw.then_some(change(Excluded)));
        }
        if statement == Excluded
            && has_shard
            && shard_count + liar_count >= (self.get_restoring_shard_count)(parameters)
        {
            steps.push(change(Held));
        }
        for votes in tallies {
            if statement == Held {
                steps.extend((self.should_withdraw)(votes, parameters).then_some(revision));
                continue;
            }
            match (self.decide)(votes, parameters, statement == Excluded) {
                Decision::Admit | Decision::AdmitWithinQuota => {
                    let is_verified = self.counts_own_empty_disk
                        || !validator.is_recovering
                        || votes.count_all() - votes.get_count(Excluded) > parameters.two_thirds();
                    steps.extend((can_admit && is_verified).then(|| change(Held)))
                }
                Decision::Restore if can_restore => steps.push(revision),
                Decision::Exclude if statement != Open => steps.push(change(Excluded)),
                Decision::Restore | Decision::Exclude | Decision::Undecided => {}
            }
        }
        if state.count_honest(|other| other.is_revising) == 0
            && (statement == Excluded || has_shard)
        {
            steps.push(Validator { is_recovering: false, ..validator });
        }
        steps.sort();
        steps.dedup();
        steps.retain(|step| *step != validator);
        steps
    }

    /// Returns the states after one step of an honest validator or of the clock.
    fn list_progress(&self, state: &State, tallies: &[Votes]) -> Vec<State> {
        let mut successors = Vec::new();
        if !state.has_window_ended {
            successors.push(State { has_window_ended: true, ..state.clone() });
        }
        for (index, &validator) in state.validators.iter().enumerate() {
            // Equal validators have the same steps.
            if state.validators[..index].last() == Some(&validator) {
                continue;
            }
            for step in self.list_steps(state, validator, tallies) {
                let mut next = state.replace_validator(index, Some(step));
                next.is_witnessed |= (validator.statement, step.statement) == (Open, Held);
                next.has_window_ended |= step.statement == Absent;
                successors.push(next);
            }
        }
        successors
    }

    fn list_violations(&self, state: &State, can_progress: bool) -> Vec<Violation> {
        let (parameters, tallies) = (&self.get_parameters(), self.list_tallies(state, false));
        let is_stated = |statement| state.count_honest(|other| other.statement == statement) > 0;
        let is_admitted = |votes: &Votes| {
            let decision = (self.decide)(votes, parameters, false);
            matches!(decision, Decision::Admit | Decision::AdmitWithinQuota)
        };
        let is_stuck = state.is_certified_in_time && !tallies.iter().all(is_admitted);
        let has_answer = state.count_honest(|other| other.has_shard) >= parameters.quorum()
            || tallies.iter().all(|votes| (self.is_final)(votes, parameters));
        [
            (is_stated(Held) && !state.is_witnessed, Violation::LateReportStored),
            (state.is_certified_in_time && is_stated(Excluded), Violation::CertifiedReportExcluded),
            (state.is_expired && state.is_certified, Violation::ExpiredReportCertified),
            (is_stuck, Violation::CertifiedReportNotAdmitted),
            (!self.has_liars && !can_progress && !has_answer, Violation::NoFinalAnswer),
        ]
        .into_iter()
        .filter_map(|(is_violated, violation)| is_violated.then_some(violation))
        .collect()
    }

    /// Returns the reachable states, or the first of them that has a violation of which `is_selected` holds.
    fn explore(
        &self,
        is_selected: impl Fn(&Violation) -> bool,
    ) -> Result<BTreeSet<State>, (Violation, State)> {
        let validators = vec![NEW_VALIDATOR; self.validator_count.into()];
        self.explore_from(State { validators, ..State::default() }, is_selected)
    }

    /// As [`Self::explore`], starting at `initial_state`.
    fn explore_from(
        &self,
        initial_state: State,
        is_selected: impl Fn(&Violation) -> bool,
    ) -> Result<BTreeSet<State>, (Violation, State)> {
        let parameters = &self.get_parameters();
        let mut queue = vec![initial_state];
        let mut visited = BTreeSet::from_iter(queue.clone());
        while let Some(state) = queue.pop() {
            let tallies = self.list_tallies(&state, true);
            let mut successors = self.list_progress(&state, &tallies);
            let violations = self.list_violations(&state, !successors.is_empty());
            if let Some(violation) = violations.into_iter().find(&is_selected) {
                return Err((violation, state));
            }
            successors.extend(self.list_client_steps(&state));
            successors.extend(self.list_local_events(&state));
            for mut next in successors.into_iter().chain(self.list_faults(&state)) {
                next.validators.sort();
                let holder_count = next.count_honest(|other| other.has_shard);
                if holder_count + self.count_liars(&next) >= parameters.quorum() {
                    next.is_certified = true;
                    next.is_certified_in_time |= !next.has_window_ended;
                }
                queue.extend(visited.insert(next.clone()).then_some(next));
            }
        }
        Ok(visited)
    }
}

#[track_caller]
fn assert_no_violation(model: Model) {
    let states = model.explore(|_| true).unwrap();
    assert!(states.iter().any(|state| state.is_expired));
    assert!(states.iter().any(|state| state.is_certified && !state.is_certified_in_time));
    assert!(states.iter().any(|state| state.count_honest(|other| other.is_revising) > 0));
    println!("{} states", states.len());
}

#[test]
fn no_reachable_state_violates_a_final_answer() {
    assert_no_violation(MODEL);
}

#[test]
fn no_reachable_state_of_nine_validators_violates_a_final_answer() {
    assert_no_violation(Model { validator_count: 9, ..MODEL });
}

#[test]
fn every_report_gets_a_final_answer_without_liars() {
    assert_no_violation(Model { has_liars: false, ..MODEL });
}

#[track_caller]
fn assert_violation(model: Model, expected: Violation) {
    let result = model.explore(|violation| *violation == expected);
    assert_eq!(result.err().map(|(violation, _)| violation), Some(expected));
}

/// The rule of a confirmation poll.
#[test]
fn model_detects_admission_by_more_than_a_third_despite_exclusions() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        if votes.get_count(Held) > MAX_FAULT_COUNT {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Model { decide, ..MODEL }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_wiped_validator_that_ignores_exclusions() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded: bool| {
        if !has_excluded && votes.get_count(Held) > MAX_FAULT_COUNT {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Model { decide, ..MODEL }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_final_answer_from_two_thirds() {
    let is_final = Votes::is_excluded_by_two_thirds;
    assert_violation(Model { is_final, ..MODEL }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_silence_that_counts_as_absence() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        let mut votes = *votes;
        votes.add(Absent, 3 * MAX_FAULT_COUNT - votes.count_all());
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Model { decide, ..MODEL }, Violation::CertifiedReportExcluded);
}

/// Six validators are too few: at most one honest one has excluded a certified report.
#[test]
fn model_detects_a_validator_that_joins_the_exclusions_of_more_than_a_third() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        if votes.get_count(Excluded) >= parameters.confirmation_threshold() {
            return Decision::Exclude;
        }
        votes.decide(parameters, has_excluded)
    };
    let (should_withdraw, withdraws_unrecoverable) = (|_: &_, _: &_| false, false);
    let model =
        Model { validator_count: 9, decide, should_withdraw, withdraws_unrecoverable, ..MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_admission_by_a_third() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        if votes.get_count(Held) >= MAX_FAULT_COUNT {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Model { decide, ..MODEL }, Violation::LateReportStored);
}

#[test]
fn model_detects_a_withdrawal_after_fewer_than_two_thirds_of_exclusions() {
    let should_withdraw =
        |votes: &Votes, _: &Parameters| votes.get_count(Excluded) >= 2 * MAX_FAULT_COUNT - 1;
    assert_violation(Model { should_withdraw, ..MODEL }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_validator_that_answers_during_its_revision() {
    let model = Model { is_silent_in_revision: false, ..MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_third_of_holders_that_never_withdraw() {
    let model = Model { has_liars: false, should_withdraw: |_, _| false, ..MODEL };
    assert_violation(model, Violation::NoFinalAnswer);
}

#[test]
fn model_detects_an_unrecoverable_report_that_nobody_withdraws() {
    let model = Model { has_liars: false, withdraws_unrecoverable: false, ..MODEL };
    assert_violation(model, Violation::NoFinalAnswer);
}

#[test]
fn model_detects_a_restoration_by_guarantees_alone() {
    assert_violation(
        Model { restores_by_shards: false, ..MODEL },
        Violation::ExpiredReportCertified,
    );
}

#[test]
fn model_detects_a_restoration_by_two_thirds_of_stored_shards() {
    let model = Model { get_restoring_shard_count: Parameters::two_thirds, ..MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_successor_that_inherits_no_exclusions() {
    let model = Model { inherits_exclusions: false, ..MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_an_unreadable_report_that_is_stated_as_unsure() {
    let model = Model { unreadable_statement: Some(Absent), ..MODEL };
    assert_violation(model, Violation::CertifiedReportExcluded);
}

const SILENT_PREDECESSOR_MODEL: Model =
    Model { decide_as_successor: Some(Votes::decide_as_successor), ..MODEL };

#[test]
fn successor_of_a_silent_validator_violates_no_final_answer() {
    // Nine validators with recoveries take too long.
    for (validator_count, has_recoveries) in [(6, true), (9, false)] {
        assert_no_violation(Model { validator_count, has_recoveries, ..SILENT_PREDECESSOR_MODEL });
    }
}

#[test]
fn model_detects_a_successor_that_counts_its_own_statement() {
    let decide: SuccessorRule =
        |votes, parameters, has_excluded, _| votes.decide(parameters, has_excluded);
    let model = Model { decide_as_successor: Some(decide), ..MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_unverified_successors_that_count_each_other() {
    let model = Model { counts_unverified_successors: true, ..SILENT_PREDECESSOR_MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_wiped_validator_that_counts_unverified_successors() {
    let model = Model { trusts_unverified_successors: true, ..SILENT_PREDECESSOR_MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_confirmation_by_a_third() {
    let model = Model { get_confirmation_count: |_| MAX_FAULT_COUNT, ..SILENT_PREDECESSOR_MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_successor_that_does_not_verify_a_held_report() {
    let model = Model { is_verified: |_, _| true, ..SILENT_PREDECESSOR_MODEL };
    assert_violation(model, Violation::ExpiredReportCertified);
}

/// Three holders and three excluders of six stay undecided, even if all of them answer.
#[test]
fn model_detects_either_decision_of_an_even_split() {
    let should_withdraw = |votes: &Votes, parameters: &Parameters| {
        votes.count_all() == 6 && votes.get_count(Excluded) == 3
            || votes.is_excluded_by_two_thirds(parameters)
    };
    assert_violation(Model { should_withdraw, ..MODEL }, Violation::ExpiredReportCertified);
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        if votes.count_all() == 6 && votes.get_count(Held) == 3 {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Model { decide, ..MODEL }, Violation::ExpiredReportCertified);
}

/// Two holders, three validators without the report and a silent one stay undecided.
#[test]
fn model_detects_either_decision_with_one_silent_validator() {
    fn is_tied(votes: &Votes) -> bool {
        [Held, Open, Absent, Excluded].map(|statement| votes.get_count(statement)) == [2, 0, 3, 0]
    }
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| match is_tied(votes) {
        true => Decision::Exclude,
        false => votes.decide(parameters, has_excluded),
    };
    assert_violation(Model { decide, ..MODEL }, Violation::CertifiedReportExcluded);
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| match is_tied(votes) {
        true => Decision::Admit,
        false => votes.decide(parameters, has_excluded),
    };
    assert_violation(Model { decide, ..MODEL }, Violation::LateReportStored);
}

const SHARD_HOLDER: Validator = Validator { statement: Held, has_shard: true, ..NEW_VALIDATOR };
const EXCLUDER: Validator = Validator { statement: Excluded, ..NEW_VALIDATOR };

/// Returns a state in which an expired report is certified, after two of its five excluders have got
/// back old disks with its shards. See `journal/bugs/expired-package-gets-receipt.md`.
fn find_certificate_after_disks_return(model: Model) -> Option<State> {
    let initial_state = State {
        validators: [[SHARD_HOLDER; 3], [EXCLUDER; 3]].concat(),
        is_witnessed: true,
        has_window_ended: true,
        is_expired: true,
        ..State::default()
    };
    let is_selected = |violation: &_| *violation == Violation::ExpiredReportCertified;
    model.explore_from(initial_state, is_selected).err().map(|(_, state)| state)
}

#[test]
#[should_panic(expected = "the expired report is certified")]
fn expired_report_stays_uncertified_after_disks_return() {
    let state = find_certificate_after_disks_return(Model { has_liars: false, ..MODEL });
    assert_eq!(state, None, "the expired report is certified");
}

#[test]
fn returned_disks_certify_no_expired_report_without_another_fault() {
    let model = Model { has_liars: false, has_recoveries: false, ..MODEL };
    assert_eq!(find_certificate_after_disks_return(model), None);
}

#[test]
fn model_detects_returned_disks_although_an_empty_disk_omits_its_own_statement() {
    let model = Model { has_liars: false, counts_own_empty_disk: false, ..MODEL };
    assert!(find_certificate_after_disks_return(model).is_some());
}

#[test]
fn model_detects_returned_disks_although_nobody_admits_the_report() {
    let model = Model { has_recoveries: false, decide: |_, _, _| Decision::Undecided, ..MODEL };
    assert!(find_certificate_after_disks_return(model).is_some());
}

/// If the liars state exclusions, a holder and an empty disk get the tallies of that expired report.
#[test]
fn certified_report_can_have_the_tallies_of_returned_disks() {
    let states = MODEL.explore(|_| true).unwrap();
    let empty_disk = Validator { statement: Absent, is_recovering: true, ..NEW_VALIDATOR };
    for honest_non_holders in [[EXCLUDER].as_slice(), &[empty_disk, EXCLUDER]] {
        let validators = [&[SHARD_HOLDER; 3], honest_non_holders].concat();
        let is_expected = |state: &State| state.is_certified && state.validators == validators;
        assert!(states.iter().any(is_expected), "no certified state has {validators:?}");
    }
}
