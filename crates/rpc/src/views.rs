//! The JSON forms of the protocol's types. As in JIP-2, hashes and byte strings are Base64.

use std::time::Duration;

use coreguard_client::{Client, authority::ProgramId};
use coreguard_node::{Milestone, Timeline};
use coreguard_protocol::{
    AuthorizerHash, CoreIndex, EpochIndex, Parameters, SegmentTreeRoot, Slot, ValIndex,
    VerifiedGuarantee, VerifiedReceipt, WorkPackageHash, WorkReportHash, codec,
    hex::{parse_hex, to_hex},
    messages::{LotteryStatus, OwnTicket, TicketBody, TicketOutcome},
};
use jam_types::{AnyBytes, AnyHash, AnyVec};
use serde::{Deserialize, Deserializer, Serialize, de};

use crate::{error::Failure, submissions::PackageState};

/// A package hash in Base64, or in the `0x` hexadecimal form that the CLI and the logs print.
pub struct PackageHashParam(pub WorkPackageHash);

impl<'de> Deserialize<'de> for PackageHashParam {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let parse_base64 = |_| WorkPackageHash::deserialize(de::value::StrDeserializer::new(&text));
        parse_hex(&text).or_else(parse_base64).map(Self)
    }
}

/// Returns `duration` in milliseconds, to the microsecond.
pub fn to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1_000.0
}

#[derive(Clone, Serialize)]
pub struct GuaranteeView {
    package_hash: WorkPackageHash,
    report_hash: WorkReportHash,
    erasure_root: AnyHash,
    segments_root: SegmentTreeRoot,
    export_count: u16,
    bundle_len: u32,
    core: CoreIndex,
    anchor_slot: Slot,
    signers: Vec<ValIndex>,
    is_successful: bool,
    results: Vec<String>,
    builder: Option<String>,
    authorizer_hash: AuthorizerHash,
    programs: Vec<String>,
    outputs: Vec<Option<AnyVec>>,
    import_count: u16,
    imported_packages: Vec<MappingView>,
    /// Absent while a package is in flight.
    #[serde(skip_serializing_if = "Option::is_none")]
    is_certified: Option<bool>,
}

#[derive(Clone, Serialize)]
struct MappingView {
    package_hash: WorkPackageHash,
    segments_root: SegmentTreeRoot,
}

impl GuaranteeView {
    /// As `From`, and looks up the builder.
    pub async fn fetch(
        client: &Client,
        guarantee: &VerifiedGuarantee,
        is_certified: Option<bool>,
    ) -> Self {
        let builder = client.find_builder(guarantee).await.as_ref().map(to_hex);
        Self { builder, is_certified, ..guarantee.into() }
    }
}

impl From<&VerifiedGuarantee> for GuaranteeView {
    fn from(guarantee: &VerifiedGuarantee) -> Self {
        let (report, digests) = (guarantee.report(), guarantee.report().results.iter());
        Self {
            package_hash: guarantee.package_hash(),
            report_hash: guarantee.report_hash(),
            erasure_root: guarantee.erasure_root().0.into(),
            segments_root: guarantee.segments_root(),
            export_count: guarantee.export_count(),
            bundle_len: report.package_spec.len,
            core: guarantee.core(),
            anchor_slot: guarantee.anchor_slot(),
            signers: guarantee.signers().collect(),
            is_successful: guarantee.is_successful(),
            results: guarantee.format_results(),
            builder: None,
            authorizer_hash: report.authorizer_hash,
            programs: digests
                .clone()
                .map(|digest| ProgramId(digest.code_hash).to_string())
                .collect(),
            outputs: digests
                .map(|digest| Some(digest.result.as_ref().ok()?.to_vec().into()))
                .collect(),
            import_count: guarantee.count_imports(),
            imported_packages: (report.sr_lookup.iter())
                .map(|&(package_hash, segments_root)| MappingView { package_hash, segments_root })
                .collect(),
            is_certified: None,
        }
    }
}

#[derive(Clone, Serialize)]
pub struct ReceiptView {
    guarantee: GuaranteeView,
    assurance_count: usize,
    /// The contents of a receipt file.
    receipt: AnyVec,
}

impl ReceiptView {
    pub async fn fetch(client: &Client, receipt: &VerifiedReceipt) -> Self {
        Self {
            guarantee: GuaranteeView::fetch(client, receipt.guarantee(), Some(true)).await,
            assurance_count: receipt.certificate().assurances.len(),
            receipt: receipt.to_receipt().to_bytes().into(),
        }
    }
}

#[derive(Clone, Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum StatusView {
    Unknown,
    Submitting,
    Received,
    Guaranteed { guarantee: GuaranteeView },
    Available(ReceiptView),
    Failed(Failure),
}

impl StatusView {
    pub async fn fetch(client: &Client, state: &PackageState) -> Self {
        match state {
            PackageState::Unknown => Self::Unknown,
            PackageState::Submitting => Self::Submitting,
            PackageState::Received => Self::Received,
            PackageState::Guaranteed(guarantee) => {
                Self::Guaranteed { guarantee: GuaranteeView::fetch(client, guarantee, None).await }
            }
            PackageState::Available(receipt) => {
                Self::Available(ReceiptView::fetch(client, receipt).await)
            }
            PackageState::Failed(failure) => Self::Failed(failure.clone()),
        }
    }
}

#[derive(Clone, Serialize)]
pub struct TimelineView {
    package_hash: WorkPackageHash,
    core: CoreIndex,
    anchor_slot: Slot,
    is_lead: bool,
    is_finished: bool,
    /// From the start of the anchor slot.
    admission_ms: f64,
    /// From admission.
    milestones: Vec<(Milestone, f64)>,
    failure: Option<Failure>,
}

impl TimelineView {
    pub fn new(parameters: &Parameters, timeline: &Timeline, is_finished: bool) -> Self {
        let slot_start = parameters.get_slot_start(timeline.anchor_slot);
        Self {
            package_hash: timeline.package_hash,
            core: timeline.core,
            anchor_slot: timeline.anchor_slot,
            is_lead: timeline.is_lead,
            is_finished,
            admission_ms: to_ms(timeline.admission_time.saturating_sub(slot_start)),
            milestones: (timeline.milestones.iter())
                .map(|&(milestone, elapsed)| (milestone, to_ms(elapsed)))
                .collect(),
            failure: timeline.refusal.map(Into::into),
        }
    }
}

#[derive(Clone, Serialize)]
pub struct TicketView {
    id: AnyBytes,
    attempt: u8,
}

impl From<&TicketBody> for TicketView {
    fn from(body: &TicketBody) -> Self {
        Self { id: codec::encode(&body.id).into(), attempt: body.attempt }
    }
}

/// Tickets are anonymous and the port has no authentication, so this omits the ticket's ID.
#[derive(Clone, Serialize)]
pub struct OwnTicketView {
    attempt: u8,
    acknowledged_count: u16,
    #[serde(flatten)]
    outcome: OutcomeView,
}

#[derive(Clone, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum OutcomeView {
    Pending,
    Delivered { missing: Vec<ValIndex> },
    Failed { message: String },
}

impl From<&OwnTicket> for OwnTicketView {
    fn from(OwnTicket { body, acknowledged_count, outcome }: &OwnTicket) -> Self {
        let outcome = match outcome {
            None => OutcomeView::Pending,
            Some(TicketOutcome::Delivered { missing }) => {
                OutcomeView::Delivered { missing: missing.iter().copied().collect() }
            }
            Some(TicketOutcome::Failed(failure)) => {
                OutcomeView::Failed { message: failure.to_string() }
            }
        };
        Self { attempt: body.attempt, acknowledged_count: *acknowledged_count, outcome }
    }
}

#[derive(Clone, Serialize)]
pub struct LotteryView {
    epoch: EpochIndex,
    pool: Vec<TicketView>,
    own_tickets: Vec<OwnTicketView>,
}

impl From<&LotteryStatus> for LotteryView {
    fn from(status: &LotteryStatus) -> Self {
        Self {
            epoch: status.epoch,
            pool: status.pool.iter().map(Into::into).collect(),
            own_tickets: status.own_tickets.iter().flatten().map(Into::into).collect(),
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum TicketEventView {
    Pooled { epoch: EpochIndex, ticket: TicketView },
    Decided { epoch: EpochIndex, ticket: OwnTicketView },
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn delivered_ticket_lists_the_missing_validators() {
        let ticket = OwnTicket {
            body: TicketBody { id: [7; 32].into(), attempt: 1 },
            acknowledged_count: 5,
            outcome: Some(TicketOutcome::Delivered { missing: [3].into() }),
        };
        assert_eq!(
            json!(OwnTicketView::from(&ticket)),
            json!({ "attempt": 1, "acknowledged_count": 5, "outcome": "delivered", "missing": [3] })
        );
    }
}
