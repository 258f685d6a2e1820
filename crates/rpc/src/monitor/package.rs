//! The evidence about one package, and the one state that follows from it.

use std::time::Duration;

use coreguard_node::{EventKind, Milestone, Timeline};
use coreguard_protocol::{Parameters, Slot, ValIndex, VerifiedGuarantee, WorkReportHash};
use serde::{Serialize, Serializer};

use crate::views::to_ms;

/// From the best to the worst. A cell with several packages shows the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PackageState {
    /// It had a quorum, and its retention has ended.
    Expired,
    /// As `Guaranteed`, but its retention has ended.
    ExpiredUnknown,
    /// As `NoQuorum`, but its retention has ended.
    ExpiredWithoutQuorum,
    /// A quorum has it, but this validator or its peers were down when that had to be confirmed.
    Untimed,
    /// A quorum has it, and nothing shows that it was late.
    Certified,
    /// This guarantor is working on it, and has no guarantee yet.
    Running,
    /// It has a guarantee, and no evidence shows whether a quorum has it.
    Guaranteed,
    /// As `Certified`, but this validator's shard is missing.
    NoShard,
    /// A quorum has it, but its guarantee or its quorum came after the anchor slot.
    Late,
    /// This guarantor's attempt ended, and it knows of no guarantee.
    Failed,
    /// It has a guarantee, and had no quorum after its anchor slot.
    NoQuorum,
}

impl PackageState {
    /// Returns the state of a package with a guarantee once its retention has ended.
    pub fn to_expired(self) -> Self {
        match self {
            Self::Untimed | Self::Certified | Self::NoShard | Self::Late => Self::Expired,
            Self::Running | Self::Guaranteed | Self::Failed => Self::ExpiredUnknown,
            Self::NoQuorum => Self::ExpiredWithoutQuorum,
            Self::Expired | Self::ExpiredUnknown | Self::ExpiredWithoutQuorum => self,
        }
    }
}

/// What is kept of a stored guarantee.
#[derive(Clone, Serialize)]
pub struct GuaranteeSummary {
    #[serde(skip)]
    pub report_hash: WorkReportHash,
    /// The slot whose guarantors signed, which can be in a later rotation than the anchor slot.
    pub slot: Slot,
    #[serde(serialize_with = "serialize_signers")]
    signers: [Option<ValIndex>; 3],
    bundle_len: u32,
}

impl From<&VerifiedGuarantee> for GuaranteeSummary {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        let mut signers = guarantee.signers();
        Self {
            report_hash: guarantee.report_hash(),
            slot: guarantee.slot(),
            signers: std::array::from_fn(|_| signers.next()),
            bundle_len: guarantee.report().package_spec.len,
        }
    }
}

fn serialize_signers<S: Serializer>(
    signers: &[Option<ValIndex>; 3],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(signers.iter().flatten())
}

/// When this process stored a guarantee.
#[derive(Clone, Copy, Serialize)]
pub struct Arrival {
    /// From the start of the anchor slot.
    pub arrival_ms: f64,
    pub is_late: bool,
    pub is_backfilled: bool,
}

/// The answers to one survey. The other validators did not answer.
#[derive(Clone, Copy, Default, Serialize)]
pub struct HolderCount {
    pub checked_slot: Slot,
    pub holder_count: ValIndex,
    pub denial_count: ValIndex,
}

/// What this validator knows about one package.
#[derive(Clone, Default, Serialize)]
pub struct Evidence {
    pub guarantee: Option<GuaranteeSummary>,
    pub has_shard: bool,
    pub arrival: Option<Arrival>,
    pub holders: Option<HolderCount>,
    /// From the start of the anchor slot until this process first admitted it. It outlasts the timeline.
    first_admission_ms: Option<f64>,
    /// From the start of the anchor slot until this guarantor had a quorum of assurances.
    quorum_ms: Option<f64>,
    /// Never cleared: validators that fail later do not revoke a certificate.
    has_quorum: bool,
    /// Whether it is known to have had no quorum after its anchor slot.
    has_missed_quorum: bool,
    /// Whether too few holders were known after its anchor slot, if only for lack of answers.
    #[serde(skip)]
    was_unconfirmed: bool,
    /// Whether too few validators could assure it when its guarantee arrived.
    #[serde(skip)]
    pub has_arrived_in_outage: bool,
    /// Whether this guarantor's latest attempt has ended with a refusal.
    #[serde(skip)]
    has_failed: bool,
    /// The last slot in which the dashboard showed its details.
    #[serde(skip)]
    pub viewed_slot: Option<Slot>,
}

impl Evidence {
    pub fn derive_state(&self, parameters: &Parameters) -> PackageState {
        if !self.has_quorum {
            return match self {
                Self { has_missed_quorum: true, .. } => PackageState::NoQuorum,
                Self { guarantee: Some(_), .. } => PackageState::Guaranteed,
                Self { has_failed: true, .. } => PackageState::Failed,
                _ => PackageState::Running,
            };
        }
        let is_late = self.quorum_ms.is_some_and(|ms| ms > parameters.slot_ms.into())
            || self.arrival.is_some_and(|arrival| arrival.is_late)
            || self.has_missed_quorum;
        let is_arrival_timed = self.arrival.is_some_and(|arrival| !arrival.is_backfilled);
        let is_timed = self.quorum_ms.is_some() || (is_arrival_timed && !self.was_unconfirmed);
        match () {
            () if is_late => PackageState::Late,
            () if !is_timed => PackageState::Untimed,
            () if !self.has_shard => PackageState::NoShard,
            () => PackageState::Certified,
        }
    }

    /// Returns the report to ask the peers about, unless a quorum is known to have it.
    pub fn get_unconfirmed_report(&self) -> Option<WorkReportHash> {
        self.guarantee.as_ref().filter(|_| !self.has_quorum).map(|guarantee| guarantee.report_hash)
    }

    /// `decision` is the ledger's, from after the `count`.
    pub fn record_holders(
        &mut self,
        parameters: &Parameters,
        anchor_slot: Slot,
        count: HolderCount,
        decision: Option<EventKind>,
    ) {
        self.holders = Some(count);
        self.has_quorum |= usize::from(count.holder_count) >= parameters.quorum();
        if !self.has_quorum && count.checked_slot > anchor_slot {
            self.was_unconfirmed = true;
            // Later, validators also deny pending reports and the shards of lost disks.
            let is_denied = count.checked_slot < parameters.get_settled_slot(anchor_slot)
                && usize::from(count.denial_count) + parameters.quorum()
                    > parameters.validator_count.into();
            // A silent validator may hold its shard, unless it was already down at the arrival.
            self.has_missed_quorum |= self.has_arrived_in_outage
                || decision.map_or(is_denied, |kind| kind == EventKind::Dropped);
        }
        self.has_quorum |= decision == Some(EventKind::Certified);
    }

    /// If this validator `was_interrupted`, a late or missing quorum in `timeline` is no evidence:
    /// its co-guarantors may have had one in time.
    pub fn record_timeline(
        &mut self,
        parameters: &Parameters,
        timeline: &Timeline,
        is_finished: bool,
        was_interrupted: bool,
    ) {
        self.has_failed = (is_finished || timeline.is_refused) && timeline.refusal.is_some();
        let slot_start = parameters.get_slot_start(timeline.anchor_slot);
        let admission = timeline.admission_time.saturating_sub(slot_start);
        let first_admission_ms = self.first_admission_ms.get_or_insert(f64::MAX);
        *first_admission_ms = first_admission_ms.min(to_ms(admission));
        if let Some(elapsed) = find_milestone(timeline, Milestone::Assured) {
            let total = admission + elapsed;
            // The timeline of a repeated submission says nothing about the first quorum.
            let admission_slot = parameters.get_slot(timeline.admission_time);
            let was_checked = self.holders.is_some_and(|count| count.checked_slot < admission_slot);
            if was_interrupted && total > parameters.slot_duration() {
                self.was_unconfirmed |= !self.has_quorum;
            } else if !(self.has_quorum && was_checked) {
                self.quorum_ms.get_or_insert(to_ms(total));
            }
            self.has_quorum = true;
        }
        let is_guaranteed = find_milestone(timeline, Milestone::Guaranteed).is_some();
        self.has_missed_quorum |=
            !self.has_quorum && self.has_failed && is_guaranteed && !was_interrupted;
    }
}

/// Returns the time from admission to `milestone`.
pub fn find_milestone(timeline: &Timeline, milestone: Milestone) -> Option<Duration> {
    timeline.milestones.iter().find(|entry| entry.0 == milestone).map(|entry| entry.1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_stored_evidence() -> Evidence {
        let report_hash = [0; 32].into();
        let summary = GuaranteeSummary { report_hash, slot: 0, signers: [None; 3], bundle_len: 1 };
        Evidence { guarantee: Some(summary), has_shard: true, ..Default::default() }
    }

    #[test]
    fn only_the_ledger_decides_an_old_package_with_few_holders() {
        let parameters = Parameters::new(6, Duration::ZERO);
        for (decision, expected) in [
            (Some(EventKind::Certified), PackageState::Untimed),
            (Some(EventKind::Dropped), PackageState::NoQuorum),
            (Some(EventKind::Undecided), PackageState::Guaranteed),
            (None, PackageState::Guaranteed),
        ] {
            let mut evidence = build_stored_evidence();
            let count = HolderCount { checked_slot: 1_000, holder_count: 4, denial_count: 2 };
            evidence.record_holders(&parameters, 0, count, decision);
            assert_eq!(evidence.derive_state(&parameters), expected, "{decision:?}");
        }
    }

    #[test]
    fn state_follows_the_surveys() {
        use PackageState::*;
        let parameters = Parameters::new(6, Duration::ZERO);
        // Each survey is (checked_slot, holder_count, denial_count). The anchor slot is 0.
        let cases = [
            (false, &[][..], Guaranteed),
            (false, &[(0, 2, 4)], Guaranteed),
            (false, &[(1, 4, 1)], Guaranteed),
            (false, &[(1, 4, 0), (2, 6, 0)], Untimed),
            (false, &[(1, 4, 2)], NoQuorum),
            (true, &[(1, 4, 0)], NoQuorum),
            (true, &[(1, 4, 0), (2, 5, 0)], Late),
            (false, &[(0, 2, 4), (1, 5, 0)], Certified),
            (false, &[(1, 5, 0), (2, 1, 3)], Certified),
        ];
        for (has_arrived_in_outage, surveys, expected) in cases {
            let mut evidence = Evidence {
                arrival: Some(Arrival { arrival_ms: 1.0, is_late: false, is_backfilled: false }),
                has_arrived_in_outage,
                ..build_stored_evidence()
            };
            for &(checked_slot, holder_count, denial_count) in surveys {
                let count = HolderCount { checked_slot, holder_count, denial_count };
                evidence.record_holders(&parameters, 0, count, None);
            }
            assert_eq!(evidence.derive_state(&parameters), expected, "{surveys:?}");
        }
    }
}
