//! The rules by which seals admit a report to history, or exclude it for good.
//!
//! With V = 3f, at most f indices lie or are recovering from a lost disk. A quorum of exclusions
//! thus leaves f + 1 honest validators that take a shard only if 2f others hold the report, and at
//! most 2f - 1 can. `tests/it/seal_model.rs` checks the rules, and `journal/closed-slots.md` and
//! `journal/withdrawal.md` derive them.

use crate::Parameters;

/// What the holder of one validator index states about one report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Statement {
    /// It stores the guarantee.
    Held,
    /// It does not, but may still receive it.
    Open,
    /// It does not, and refuses a push.
    Absent,
    /// It does not or has withdrawn it, and takes no shard unless two thirds of the validators have.
    Excluded,
}

/// The number of indices that made each [`Statement`] about one report. Silent ones are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Votes([usize; 4]);

/// What a validator does about a report that it lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Stores it.
    Admit,
    /// Stores it if its group has not used its quota, and stays undecided otherwise.
    AdmitWithinQuota,
    /// Reverses its exclusion, if two thirds of the validators also store their shards.
    Restore,
    /// States [`Statement::Excluded`] from now on.
    Exclude,
    /// Asks again later.
    Undecided,
}

impl Votes {
    /// Counts `count` more indices that made `statement`.
    pub fn add(&mut self, statement: Statement, count: usize) {
        self.0[statement as usize] += count;
    }

    /// Changes the statement of `count` indices from `old` to `new`.
    pub fn replace(&mut self, old: Statement, new: Statement, count: usize) {
        self.0[old as usize] -= count;
        self.add(new, count);
    }

    /// Returns the number of indices that made `statement`.
    pub fn get_count(&self, statement: Statement) -> usize {
        self.0[statement as usize]
    }

    /// Returns the number of indices that answered.
    pub fn count_all(&self) -> usize {
        self.0.iter().sum()
    }

    /// Returns whether more than a third hold the report, so that it was received in time.
    pub fn has_honest_holder(&self, parameters: &Parameters) -> bool {
        self.get_count(Statement::Held) >= parameters.confirmation_threshold()
    }

    /// Returns whether more than a third have excluded the report, so that it got no certificate in
    /// its distribution window.
    pub fn has_honest_exclusion(&self, parameters: &Parameters) -> bool {
        self.get_count(Statement::Excluded) >= parameters.confirmation_threshold()
    }

    /// Returns whether the report has no certificate and never gets one.
    pub fn is_excluded_by_quorum(&self, parameters: &Parameters) -> bool {
        self.get_count(Statement::Excluded) >= parameters.quorum()
    }

    /// Returns whether a holder withdraws the report. The remaining validators and the liars are one
    /// short of a certificate, and after a withdrawal also one short of [`Decision::Restore`].
    pub fn is_excluded_by_two_thirds(&self, parameters: &Parameters) -> bool {
        self.get_count(Statement::Excluded) >= parameters.two_thirds()
    }

    /// Returns whether the answers of the silent indices cannot change [`Self::is_excluded_by_quorum`].
    pub fn is_exclusion_known(&self, parameters: &Parameters) -> bool {
        let other_count = self.count_all() - self.get_count(Statement::Excluded);
        self.is_excluded_by_quorum(parameters)
            || other_count + parameters.quorum() > parameters.validator_count.into()
    }

    /// Returns whether too few have the report for it to be certified. Fewer exclusions prove
    /// nothing, since repair can certify a report that some honest validators have excluded.
    pub fn is_uncertified(&self, parameters: &Parameters) -> bool {
        let [_, _, absent, excluded] = self.0;
        absent + excluded >= parameters.two_thirds()
    }

    /// Returns whether two thirds have not excluded the report. No quorum has then excluded it,
    /// provided that each statement also covers the earlier holders of its index.
    pub fn is_unexcluded_by_two_thirds(&self, parameters: &Parameters) -> bool {
        self.count_all() - self.get_count(Statement::Excluded) >= parameters.two_thirds()
    }

    /// As [`Self::decide`], if some validators succeed a key that may have excluded the report.
    /// `verified_votes` lacks their statements, also the reader's own if it is one of them.
    pub fn decide_as_successor(
        &self,
        parameters: &Parameters,
        has_excluded: bool,
        verified_votes: &Self,
    ) -> Decision {
        match self.decide(parameters, has_excluded) {
            Decision::Admit | Decision::AdmitWithinQuota
                if !verified_votes.is_unexcluded_by_two_thirds(parameters) =>
            {
                Decision::Undecided
            }
            decision => decision,
        }
    }

    /// Decides for a validator that lacks the report, and that `has_excluded` it or not.
    pub fn decide(&self, parameters: &Parameters, has_excluded: bool) -> Decision {
        if self.get_count(Statement::Held) >= parameters.two_thirds() {
            if has_excluded { Decision::Restore } else { Decision::Admit }
        } else if self.is_uncertified(parameters) {
            Decision::Exclude
        } else if !has_excluded
            && self.has_honest_holder(parameters)
            && self.is_unexcluded_by_two_thirds(parameters)
        {
            // An honest validator holds it, and no quorum has excluded it.
            Decision::AdmitWithinQuota
        } else {
            Decision::Undecided
        }
    }
}
