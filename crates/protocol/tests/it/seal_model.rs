//! Enumerates every state of one report among six validators, under the rules of [`Votes`].
//!
//! Liars state anything to anyone, and any validator may be silent, start to lie, lose its disk or
//! be replaced. A successor is an empty disk for which a retired key may claim the report. Liars and
//! validators that have not recovered are at most two at a time, but their total has no limit.

use std::{collections::BTreeSet, time::Duration};

use coreguard_protocol::{
    Decision, Parameters,
    Statement::{self, *},
    Votes,
};

const VALIDATOR_COUNT: usize = 6;
const MAX_FAULT_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Validator {
    statement: Statement,
    /// Whether its disk was wiped, and it has not decided since.
    is_recovering: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct State {
    /// The honest validators, sorted because they are interchangeable.
    validators: Vec<Validator>,
    /// Whether an honest validator has received the report in its distribution window.
    is_witnessed: bool,
    /// Whether an honest validator has sealed its slot.
    has_window_ended: bool,
    /// Whether a quorum has held it before that.
    is_certified_in_time: bool,
    /// Whether any quorum has held it.
    is_certified: bool,
    /// Whether a client has been told that it never gets a certificate.
    is_expired: bool,
}

impl State {
    fn count_liars(&self) -> usize {
        VALIDATOR_COUNT - self.validators.len()
    }
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Violation {
    LateReportStored,
    CertifiedReportExcluded,
    ExpiredReportCertified,
    /// With every honest validator answering, a certified report is not admitted.
    CertifiedReportNotAdmitted,
}

#[derive(Clone, Copy)]
struct Rules {
    decide: fn(&Votes, &Parameters, bool) -> Decision,
    is_final: fn(&Votes, &Parameters) -> bool,
}

const RULES: Rules = Rules { decide: Votes::decide, is_final: Votes::is_excluded_by_quorum };

struct Model {
    parameters: Parameters,
    rules: Rules,
}

impl Model {
    /// Returns every tally that a reader can get. Honest validators are silent only if `has_silence`.
    fn list_tallies(&self, state: &State, has_silence: bool) -> Vec<Votes> {
        let anything = vec![None, Some(Held), Some(Open), Some(Absent), Some(Excluded)];
        let choices = state.validators.iter().map(|validator| match has_silence {
            false => vec![Some(validator.statement)],
            true if validator.is_recovering => {
                vec![None, Some(validator.statement), Some(Held), Some(Open)]
            }
            true => vec![None, Some(validator.statement)],
        });
        let mut tallies = vec![Votes::default()];
        for choices in choices.chain(vec![anything.clone(); state.count_liars()]) {
            let old_tallies = std::mem::take(&mut tallies);
            for (mut votes, choice) in
                old_tallies.iter().flat_map(|&votes| choices.iter().map(move |&one| (votes, one)))
            {
                choice.inspect(|&statement| votes.add(statement, 1));
                tallies.extend((!tallies.contains(&votes)).then_some(votes));
            }
        }
        tallies
    }

    fn list_successors(&self, state: &State) -> Vec<State> {
        let (validators, tallies) = (&state.validators, self.list_tallies(state, true));
        let recovering_count = validators.iter().filter(|other| other.is_recovering).count();
        // Slots never repeat, so an empty disk accepts no push for a slot that has ended.
        let statement = if state.has_window_ended { Absent } else { Open };
        let empty_disk = Validator { statement, is_recovering: true };

        let is_final = |votes| (self.rules.is_final)(votes, &self.parameters);
        let is_expired = state.is_expired || tallies.iter().any(is_final);
        let mut successors = vec![State { is_expired, ..state.clone() }];
        if state.count_liars() > 0 {
            let validators = [validators.as_slice(), &[empty_disk]].concat();
            successors.push(State { validators, ..state.clone() });
        }
        for (index, &Validator { statement, is_recovering }) in validators.iter().enumerate() {
            let replace = |validator: Option<Validator>| {
                let mut next = state.clone();
                next.validators.splice(index..=index, validator);
                next
            };
            let change =
                |statement, is_recovering| replace(Some(Validator { statement, is_recovering }));
            if is_recovering || state.count_liars() + recovering_count < MAX_FAULT_COUNT {
                successors.extend([replace(Some(empty_disk)), replace(None)]);
            }
            if statement == Open {
                successors.push(State { is_witnessed: true, ..change(Held, false) });
                successors.push(State { has_window_ended: true, ..change(Absent, is_recovering) });
            }
            for votes in tallies.iter().filter(|_| statement != Held) {
                match (self.rules.decide)(votes, &self.parameters, statement == Excluded) {
                    Decision::Admit | Decision::AdmitWithinQuota => {
                        successors.push(change(Held, false))
                    }
                    Decision::Exclude if statement != Open => {
                        successors.push(change(Excluded, false))
                    }
                    Decision::Exclude | Decision::Undecided => {}
                }
            }
        }
        for next in &mut successors {
            next.validators.sort();
            let holder_count =
                next.validators.iter().filter(|other| other.statement == Held).count();
            if holder_count + next.count_liars() >= self.parameters.quorum() {
                next.is_certified = true;
                next.is_certified_in_time |= !next.has_window_ended;
            }
        }
        successors
    }

    fn list_violations(&self, state: &State) -> impl Iterator<Item = Violation> {
        let is_stated =
            |statement| state.validators.iter().any(|other| other.statement == statement);
        let is_admitted = |votes: &Votes| {
            let decision = (self.rules.decide)(votes, &self.parameters, false);
            matches!(decision, Decision::Admit | Decision::AdmitWithinQuota)
        };
        let is_stuck =
            state.is_certified_in_time && !self.list_tallies(state, false).iter().all(is_admitted);
        [
            (is_stated(Held) && !state.is_witnessed, Violation::LateReportStored),
            (state.is_certified_in_time && is_stated(Excluded), Violation::CertifiedReportExcluded),
            (state.is_expired && state.is_certified, Violation::ExpiredReportCertified),
            (is_stuck, Violation::CertifiedReportNotAdmitted),
        ]
        .into_iter()
        .filter_map(|(is_violated, violation)| is_violated.then_some(violation))
    }
}

/// Returns the violations in all reachable states, and the number of those states.
fn check_rules(rules: Rules) -> (BTreeSet<Violation>, usize) {
    let model =
        Model { parameters: Parameters::new(VALIDATOR_COUNT as u16, Duration::ZERO), rules };
    let validators = vec![Validator { statement: Open, is_recovering: false }; VALIDATOR_COUNT];
    let mut queue = vec![State { validators, ..State::default() }];
    let (mut visited, mut violations) = (BTreeSet::from_iter(queue.clone()), BTreeSet::new());
    while let Some(state) = queue.pop() {
        violations.extend(model.list_violations(&state));
        let successors = model.list_successors(&state).into_iter();
        queue.extend(successors.filter(|next| visited.insert(next.clone())));
    }
    assert!(visited.iter().any(|state| state.is_expired));
    assert!(visited.iter().any(|state| state.is_certified && !state.is_certified_in_time));
    (violations, visited.len())
}

#[test]
fn no_reachable_state_violates_a_final_answer() {
    let (violations, state_count) = check_rules(RULES);
    assert_eq!(violations, [].into(), "in {state_count} states");
    println!("{state_count} states");
}

#[track_caller]
fn assert_violation(rules: Rules, expected: Violation) {
    let (violations, _) = check_rules(rules);
    assert!(violations.contains(&expected), "{violations:?}");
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
    assert_violation(Rules { decide, ..RULES }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_wiped_validator_that_ignores_exclusions() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded: bool| {
        if !has_excluded && votes.get_count(Held) > MAX_FAULT_COUNT {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Rules { decide, ..RULES }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_a_final_answer_from_two_thirds() {
    let is_final = |votes: &Votes, _: &Parameters| votes.get_count(Excluded) >= 2 * MAX_FAULT_COUNT;
    assert_violation(Rules { is_final, ..RULES }, Violation::ExpiredReportCertified);
}

#[test]
fn model_detects_silence_that_counts_as_absence() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        let mut votes = *votes;
        votes.add(Absent, VALIDATOR_COUNT - votes.count_all());
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Rules { decide, ..RULES }, Violation::CertifiedReportExcluded);
}

#[test]
fn model_detects_admission_by_a_third() {
    let decide = |votes: &Votes, parameters: &Parameters, has_excluded| {
        if votes.get_count(Held) >= MAX_FAULT_COUNT {
            return Decision::Admit;
        }
        votes.decide(parameters, has_excluded)
    };
    assert_violation(Rules { decide, ..RULES }, Violation::LateReportStored);
}
