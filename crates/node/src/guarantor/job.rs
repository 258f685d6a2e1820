//! One package in one assignment: a state machine without I/O. The driver and the job's streams feed it.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_protocol::{
    Reason, Refusal, SegmentTreeRoot, ValIndex, ValSignature, VerifiedBundle, VerifiedGuarantee,
    WorkReportHash,
    messages::{self, Progress, ReportSignature},
};
use jam_std_common::GUARANTEE_MIN_SIGNATURES;
use tokio::time::Instant;

use super::scheduler::GroupProgress;
use crate::distribution::{GroupView, Presence};

pub struct JobState {
    own_index: ValIndex,
    /// Whether the signing log held the package at admission.
    was_signed: bool,
    stage: Stage,
    /// Verified signatures of the group, possibly of different reports.
    signatures: BTreeMap<ValIndex, ReportSignature>,
    /// When each co-guarantor has signed, or expects to.
    expected_ends: BTreeMap<ValIndex, Instant>,
    deferring_guarantors: BTreeSet<ValIndex>,
    /// Whether a group of an earlier rotation has guaranteed the package.
    has_earlier_guarantee: bool,
    /// The latest share to each co-guarantor that has not signed.
    shares: BTreeMap<ValIndex, ShareState>,
    /// The co-guarantors can form it in any stage.
    guarantee: Option<VerifiedGuarantee>,
    /// The root of the exports that this guarantor has computed.
    segments_root: Option<SegmentTreeRoot>,
}

/// This guarantor's own progress, in order.
enum Stage {
    Receiving(Reception),
    /// The bundle waits for the driver.
    Verified(VerifiedBundle),
    Computing {
        is_advancing: bool,
    },
    Signed,
    /// The package has a quorum, which may be unverified.
    Finished,
    /// A resubmission gets a new job.
    Failed(Refusal),
}

/// The progress of the uploads and shares that race to deliver the bundle.
#[derive(Default)]
pub struct Reception {
    pub source_count: usize,
    /// The most bundle bytes that one source has delivered.
    pub received_len: usize,
    pub has_extrinsics: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ShareState {
    /// The builder's own copy has not reached the receiver.
    Requested,
    Active,
    /// The receiver cannot read CE 244, and may sign once it gets the whole bundle by CE 134.
    Incompatible,
    Failed(Refusal),
}

impl JobState {
    pub fn new(own_index: ValIndex, was_signed: bool) -> Self {
        Self {
            own_index,
            was_signed,
            stage: Stage::Receiving(Reception::default()),
            signatures: BTreeMap::new(),
            expected_ends: BTreeMap::new(),
            deferring_guarantors: BTreeSet::new(),
            has_earlier_guarantee: false,
            shares: BTreeMap::new(),
            guarantee: None,
            segments_root: None,
        }
    }

    /// Applies `update`, unless the job needs no bundle any more.
    pub fn update_reception(&mut self, update: impl FnOnce(&mut Reception)) {
        if let Stage::Receiving(reception) = &mut self.stage {
            update(reception);
        }
    }

    /// Returns whether `bundle` is the first. Later ones are dropped.
    pub fn handle_bundle(&mut self, bundle: VerifiedBundle) -> bool {
        let is_first = self.is_receiving();
        if is_first {
            self.stage = Stage::Verified(bundle);
        }
        is_first
    }

    /// Returns the bundle, which must be [verified](Self::is_verified).
    pub fn begin_computation(&mut self) -> VerifiedBundle {
        match std::mem::replace(&mut self.stage, Stage::Computing { is_advancing: false }) {
            Stage::Verified(bundle) => bundle,
            _ => unreachable!("only the driver leaves `Stage::Verified`"),
        }
    }

    pub fn set_is_advancing(&mut self, is_advancing: bool) {
        self.stage = Stage::Computing { is_advancing };
    }

    /// The job then only waits for the guarantees of its parents.
    pub fn handle_exports(&mut self, segments_root: SegmentTreeRoot) {
        self.segments_root = Some(segments_root);
        self.set_is_advancing(false);
    }

    /// Keeps the first signature of `signer`, which must be verified.
    pub fn handle_signature(&mut self, signer: ValIndex, signed: ReportSignature) {
        self.signatures.entry(signer).or_insert(signed);
        self.shares.remove(&signer);
        if signer == self.own_index {
            self.stage = Stage::Signed;
        }
    }

    /// Keeps the earliest `end` of `co_guarantor`, which therefore cannot prolong a deferral.
    pub fn handle_expected_end(&mut self, co_guarantor: ValIndex, end: Instant) {
        let earliest = self.expected_ends.entry(co_guarantor).or_insert(end);
        *earliest = end.min(*earliest);
    }

    pub fn handle_deferral(&mut self, co_guarantor: ValIndex) {
        self.deferring_guarantors.insert(co_guarantor);
    }

    pub fn handle_earlier_guarantee(&mut self) {
        self.has_earlier_guarantee = true;
    }

    /// Keeps the first guarantee, and returns it.
    pub fn handle_guarantee(&mut self, guarantee: VerifiedGuarantee) -> VerifiedGuarantee {
        self.guarantee.get_or_insert(guarantee).clone()
    }

    pub fn handle_share(&mut self, receiver: ValIndex, share: ShareState) {
        if !self.signatures.contains_key(&receiver) {
            self.shares.insert(receiver, share);
        }
    }

    /// Only the first request for `receiver` counts, since anyone can make one.
    pub fn request_share(&mut self, receiver: ValIndex) {
        if !self.shares.contains_key(&receiver) {
            self.handle_share(receiver, ShareState::Requested);
        }
    }

    /// Returns whether `co_guarantor` is known to have the package, or a share to it has been tried.
    pub fn is_informed(&self, co_guarantor: ValIndex) -> bool {
        self.signatures.contains_key(&co_guarantor)
            || self.expected_ends.contains_key(&co_guarantor)
            || self.deferring_guarantors.contains(&co_guarantor)
            || self.shares.contains_key(&co_guarantor)
    }

    pub fn find_requested_share(&self) -> Option<ValIndex> {
        let mut shares = self.shares.iter();
        shares.find(|(_, share)| **share == ShareState::Requested).map(|(&receiver, _)| receiver)
    }

    /// Forgets the shares of an earlier upload, whose failures say nothing about a new one.
    pub fn clear_shares(&mut self) {
        self.shares.clear();
    }

    pub fn handle_end(&mut self, result: Result<(), Refusal>) {
        self.stage = result.map_or_else(Stage::Failed, |()| Stage::Finished);
    }

    pub fn is_receiving(&self) -> bool {
        matches!(self.stage, Stage::Receiving(_))
    }

    pub fn is_verified(&self) -> bool {
        matches!(self.stage, Stage::Verified(_))
    }

    /// Returns how the job ended, if it has.
    pub fn get_result(&self) -> Option<Result<(), Refusal>> {
        match self.stage {
            Stage::Finished => Some(Ok(())),
            Stage::Failed(refusal) => Some(Err(refusal)),
            _ => None,
        }
    }

    pub fn get_failure(&self) -> Option<Refusal> {
        self.get_result()?.err()
    }

    pub fn get_source_count(&self) -> usize {
        if let Stage::Receiving(reception) = &self.stage { reception.source_count } else { 0 }
    }

    /// Returns whether every source has failed before it delivered the bundle.
    pub fn is_abandoned(&self) -> bool {
        self.is_receiving() && self.get_source_count() == 0
    }

    pub fn get_signature(&self, signer: ValIndex) -> Option<ReportSignature> {
        self.signatures.get(&signer).copied()
    }

    pub fn get_group_progress(&self) -> GroupProgress {
        let last_end = self.expected_ends.values().max().copied();
        GroupProgress {
            is_cosigned: self.signatures.keys().any(|&signer| signer != self.own_index),
            expected_end: last_end.filter(|_| self.expected_ends.len() == GUARANTEE_MIN_SIGNATURES),
            is_guaranteed: self.guarantee.is_some() || self.has_earlier_guarantee,
        }
    }

    /// Returns this guarantor's signature, or why there will be none.
    pub fn get_signature_outcome(&self) -> Option<Result<ReportSignature, Refusal>> {
        match self.get_signature(self.own_index) {
            Some(signed) => Some(Ok(signed)),
            // A job finishes unsigned if the package became available before it had a report.
            None => Some(self.get_result()?.and(Err(Reason::Overloaded.into()))),
        }
    }

    /// Returns the signatures for a guarantee of `report_hash`, once there are enough.
    pub fn select_signatures(&self, report_hash: WorkReportHash) -> Option<Vec<ValSignature>> {
        let signatures: Vec<_> = (self.signatures.iter())
            .filter(|(_, signed)| signed.report_hash == report_hash)
            .map(|(&val_index, signed)| ValSignature { val_index, signature: signed.signature })
            .take(GUARANTEE_MIN_SIGNATURES)
            .collect();
        (signatures.len() == GUARANTEE_MIN_SIGNATURES).then_some(signatures)
    }

    pub fn guarantee(&self) -> Option<&VerifiedGuarantee> {
        self.guarantee.as_ref()
    }

    pub fn segments_root(&self) -> Option<SegmentTreeRoot> {
        self.segments_root
    }

    /// Returns the root of the own exports, unless the job has failed or its guarantee has another.
    pub fn get_usable_root(&self) -> Option<SegmentTreeRoot> {
        self.segments_root.filter(|&root| match &self.guarantee {
            Some(guarantee) => guarantee.segments_root() == root,
            None => self.get_failure().is_none(),
        })
    }

    pub fn needs_share(&self, receiver: ValIndex) -> bool {
        !self.signatures.contains_key(&receiver)
            && self.shares.get(&receiver) != Some(&ShareState::Active)
    }

    /// Returns the guarantee, or why a builder should not wait for one here.
    pub fn get_guarantee_outcome(&self) -> Option<Result<VerifiedGuarantee, Refusal>> {
        if let Some(outcome) = self.guarantee.clone().map(Ok).or(self.get_failure().map(Err)) {
            return Some(outcome);
        }
        // `ConflictingReport` is the more useful answer, so a rerun reports its own outcome first.
        let is_rerunning = self.was_signed && !self.signatures.contains_key(&self.own_index);
        match Vec::from_iter(self.shares.values())[..] {
            [ShareState::Failed(first), ShareState::Failed(second)] if !is_rerunning => {
                Some(Err(explain_missing_cosigner([*first, *second])))
            }
            _ => None,
        }
    }

    pub fn get_progress(&self, assurance_count: usize) -> Progress {
        use messages::Stage::{Importing, Receiving, Refining, Scattering, Signed};
        let (stage, count) = match &self.stage {
            _ if self.guarantee.is_some() => (Scattering, assurance_count),
            Stage::Receiving(Reception { has_extrinsics, received_len, .. }) => {
                (if *has_extrinsics { Importing } else { Receiving }, *received_len)
            }
            _ if self.signatures.contains_key(&self.own_index) => (Signed, 0),
            Stage::Computing { is_advancing: true } => (Refining, 1),
            _ => (Refining, 0),
        };
        Progress { stage, count: count as u32 }
    }
}

impl GroupView for JobState {
    fn get_presence(&self, guarantor: ValIndex) -> Presence {
        match self.shares.get(&guarantor) {
            Some(ShareState::Failed(_)) => Presence::Absent,
            _ if self.signatures.contains_key(&guarantor) => Presence::Signed,
            _ if self.deferring_guarantors.contains(&guarantor) => Presence::Absent,
            _ => Presence::Unsigned,
        }
    }
}

/// Only a transient reason is passed on, so that a co-guarantor cannot end a builder's retries.
fn explain_missing_cosigner(refusals: [Refusal; 2]) -> Refusal {
    use Reason::{DiskFull, NoCosigner, Overloaded, RateLimited};
    (refusals.into_iter())
        .filter(|refusal| matches!(refusal.reason, DiskFull | Overloaded | RateLimited))
        .min_by_key(|refusal| refusal.retry_after_ms)
        .unwrap_or(NoCosigner.into())
}

#[cfg(test)]
mod tests {
    use coreguard_protocol::Signature;

    use super::*;

    fn build_signature(report_byte: u8) -> ReportSignature {
        let signature = Signature([0; 64].into());
        ReportSignature { report_hash: [report_byte; 32].into(), signature }
    }

    fn get_reason(state: &JobState) -> Option<Reason> {
        Some(state.get_guarantee_outcome()?.unwrap_err().reason)
    }

    #[test]
    fn guarantee_needs_two_first_signatures_of_one_report() {
        let mut state = JobState::new(0, false);
        for (signer, report_byte) in [(0, 7), (1, 8), (1, 7)] {
            state.handle_signature(signer, build_signature(report_byte));
        }
        assert!(state.select_signatures([7; 32].into()).is_none());
        state.handle_signature(2, build_signature(7));
        let signatures = state.select_signatures([7; 32].into()).unwrap();
        assert!(signatures.iter().map(|entry| entry.val_index).eq([0, 2]));
    }

    #[test]
    fn builder_is_refused_only_while_both_shares_have_failed() {
        let mut state = JobState::new(0, false);
        state.handle_share(1, ShareState::Failed(Reason::Unauthorized.into()));
        assert_eq!(get_reason(&state), None);
        state.handle_share(2, ShareState::Failed(Reason::Unauthorized.into()));
        assert_eq!(get_reason(&state), Some(Reason::NoCosigner));
        state.handle_signature(2, build_signature(7));
        state.handle_share(2, ShareState::Failed(Reason::DiskFull.into()));
        assert_eq!(get_reason(&state), None);
    }

    #[test]
    fn skipped_job_ends_the_wait_for_its_signature() {
        let mut state = JobState::new(0, false);
        assert_eq!(state.get_signature_outcome(), None);
        state.handle_end(Ok(()));
        assert_eq!(state.get_signature_outcome(), Some(Err(Reason::Overloaded.into())));
    }

    #[test]
    fn rerun_reports_its_own_failure_instead_of_the_failed_shares() {
        let mut state = JobState::new(0, true);
        for receiver in [1, 2] {
            state.handle_share(receiver, ShareState::Failed(Reason::DiskFull.into()));
        }
        assert_eq!(get_reason(&state), None);
        state.handle_end(Err(Reason::ConflictingReport.into()));
        assert_eq!(get_reason(&state), Some(Reason::ConflictingReport));
    }
}
