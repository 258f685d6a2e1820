//! The one verdict on the network: whether a quorum can assure, and which cores can guarantee.

use std::iter::successors;

use coreguard_node::{Node, Status};
use coreguard_protocol::{ChainView, CoreIndex, Slot, ValIndex};
use serde::Serialize;

use super::status_poll::{Condition, StatusPoll};

/// A guarantee needs two of the three guarantors.
const MIN_FAULTY_COUNT: usize = 2;
/// Bounds the search for `resume_slot` when most validators are faulty.
const MAX_ROTATION_COUNT: usize = 8;

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Verdict {
    /// Every validator is reachable, and has reported a working disk and a confirmed clock.
    Healthy,
    /// As `Healthy`, but a core has recently refused or cancelled a package.
    Overloaded,
    /// As `Healthy` for a quorum, but not for every validator. Or a package has fewer holders than a
    /// quorum.
    Degraded,
    /// Too few validators have answered to tell.
    Unknown,
    /// Too many validators are unreachable, are syncing or have failing disks.
    NoQuorum,
    /// The schedule has ended, here and for more than a third of the validators.
    NoSchedule,
    /// This validator's schedule does not cover its slot, and too few peers confirm that.
    UnknownSchedule,
    /// This validator's clock is ahead of the confirmed clocks of more than a third.
    WrongClock,
}

/// The network in one slot, as this validator sees it.
#[derive(Clone, Serialize)]
pub struct Health {
    pub slot: Slot,
    verdict: Verdict,
    /// The validators that are in none of the lists.
    working_count: usize,
    pub unreachable: Vec<ValIndex>,
    failing_disks: Vec<ValIndex>,
    /// Syncing, with a clock that differs from this validator's.
    skewed: Vec<ValIndex>,
    /// The others that are syncing.
    syncing: Vec<ValIndex>,
    /// Not known to be unreachable, but without a current answer to a survey.
    pub silent: Vec<ValIndex>,
    /// The fewest holders of a package, if they are below a quorum.
    insufficient_holder_count: Option<usize>,
    /// The slot of the last survey.
    checked_slot: Option<Slot>,
    stalls: Vec<Stall>,
}

/// A core with two faulty guarantors.
#[derive(Clone, Serialize)]
struct Stall {
    core: CoreIndex,
    faulty_guarantors: Vec<ValIndex>,
    /// The start of the first rotation with two working guarantors, if one is known.
    resume_slot: Option<Slot>,
}

impl Health {
    pub fn assess(node: &Node, status: &Status, survey: &StatusPoll) -> Self {
        let (parameters, slot) = (node.schedule().parameters(), status.slot);
        let mut health = Self {
            slot,
            verdict: Verdict::UnknownSchedule,
            working_count: 0,
            unreachable: Vec::new(),
            failing_disks: Vec::new(),
            skewed: Vec::new(),
            syncing: Vec::new(),
            silent: Vec::new(),
            insufficient_holder_count: (survey.repair.and_then(|repair| repair.fewest_holders))
                .filter(|&count| count < parameters.quorum()),
            checked_slot: survey.slot,
            stalls: Vec::new(),
        };
        let threshold = parameters.confirmation_threshold();
        if survey.earlier_clock_count >= threshold {
            return Self { verdict: Verdict::WrongClock, ..health };
        }
        let Some(epoch) = node.schedule().get_epoch_at(slot) else {
            if survey.ended_schedule_count + 1 >= threshold {
                health.verdict = Verdict::NoSchedule;
            }
            return health;
        };
        for (index, validator) in (0..).zip(&epoch.roster().validators) {
            let (id, is_local) = (validator.to_peer().id, status.validator_index == Some(index));
            let condition = match is_local {
                true if status.store.is_failing => Some(Condition::FailingDisk),
                true if status.is_syncing => Some(Condition::Syncing),
                true => Some(Condition::Working),
                false => survey.get_condition(index),
            };
            match condition {
                _ if !is_local && node.get_peer_state(&id).is_unreachable => {
                    health.unreachable.push(index)
                }
                Some(Condition::FailingDisk) => health.failing_disks.push(index),
                Some(Condition::Skewed) => health.skewed.push(index),
                Some(Condition::Syncing) => health.syncing.push(index),
                Some(Condition::Working) => health.working_count += 1,
                None => health.silent.push(index),
            }
        }
        health.verdict = match health.working_count {
            count if count + health.silent.len() < parameters.quorum() => Verdict::NoQuorum,
            count if count < parameters.quorum() => Verdict::Unknown,
            count if count < parameters.validator_count.into() => Verdict::Degraded,
            _ if health.insufficient_holder_count.is_some() => Verdict::Degraded,
            _ if survey.overloads.iter().any(|overload| overload.is_recent) => Verdict::Overloaded,
            _ => Verdict::Healthy,
        };
        let cores = 0..parameters.core_count();
        health.stalls = cores.filter_map(|core| health.find_stall(node, core)).collect();
        health
    }

    /// Returns whether no core can get a certificate.
    pub fn is_outage(&self) -> bool {
        matches!(self.verdict, Verdict::NoQuorum | Verdict::NoSchedule)
    }

    /// Returns whether `core` cannot get a certificate.
    pub fn is_blocking(&self, core: CoreIndex) -> bool {
        self.is_outage() || self.stalls.binary_search_by_key(&core, |stall| stall.core).is_ok()
    }

    /// Orders the assessments of one slot, so that the worst is kept.
    pub fn get_severity(&self) -> (bool, usize) {
        (self.is_outage(), self.stalls.len())
    }

    /// Returns whether validator `index` is known to sign nothing.
    pub fn is_faulty(&self, index: ValIndex) -> bool {
        let lists = [&self.unreachable, &self.failing_disks, &self.skewed, &self.syncing];
        lists.iter().any(|list| list.binary_search(&index).is_ok())
    }

    fn find_stall(&self, node: &Node, core: CoreIndex) -> Option<Stall> {
        let list_faulty = |slot| {
            let group = node.schedule().get_epoch_at(slot)?.get_guarantors(core, slot)?;
            Some(Vec::from_iter(group.into_iter().filter(|&index| self.is_faulty(index))))
        };
        let is_stalled = |faulty: &Vec<ValIndex>| faulty.len() >= MIN_FAULTY_COUNT;
        let faulty_guarantors = list_faulty(self.slot).filter(is_stalled)?;
        let parameters = node.schedule().parameters();
        let resume_slot =
            successors(Some(self.slot), |&slot| Some(parameters.get_rotation(slot).end))
                .skip(1)
                .take(MAX_ROTATION_COUNT)
                .find(|&slot| list_faulty(slot).is_some_and(|list| !is_stalled(&list)));
        Some(Stall { core, faulty_guarantors, resume_slot })
    }
}
