//! Deliberate defects, with which tests show that the checker can fail.
//!
//! Unlike a fault, a defect is absent from the plan, so the checker takes the node for honest.

use std::collections::HashSet;

use bytes::Bytes;
use coreguard_network::MessageContext;
use coreguard_protocol::{
    Reason, SigningKey, WorkReportHash, codec,
    development::get_seed,
    get_guarantee_message,
    messages::{GroupUpdate, ReportSignature, Status, kind},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A defect of every validator of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sabotage {
    /// Signs a second report of each package for one of its co-guarantors.
    SignsTwice,
    /// Does not sync the files that hold shards.
    AssuresBeforeFsync,
    /// Computes a different result for each package with imports, as if false segments had
    /// passed for want of a proof check.
    UsesUnverifiedImports,
    /// Reports guarantees with only one signature to builders.
    ReportsOneSignature,
    /// Tells builders that a guaranteed package is unauthorized.
    RefusesGuaranteed,
    /// As a proxy, sends validator 0 an empty message instead of each ticket.
    CensorsTickets,
}

/// Returns a valid signature by `key` of a report that differs from that of `signed`.
pub(super) fn sign_other_report(key: &SigningKey, signed: ReportSignature) -> ReportSignature {
    let report_hash = WorkReportHash::from(signed.report_hash.0.map(|byte| !byte));
    ReportSignature { report_hash, signature: key.sign(&get_guarantee_message(report_hash)) }
}

/// Applies the defects that show in messages.
pub(super) struct Forger {
    pub sabotage: Sabotage,
    pub key: SigningKey,
    /// The reports whose true signature has left.
    pub signed_reports: Mutex<HashSet<WorkReportHash>>,
}

impl Forger {
    /// Returns the message to send instead of `message`, if any.
    pub fn forge(&self, context: &MessageContext, message: &[u8]) -> Option<Bytes> {
        match (self.sabotage, context.kind, context.is_initiator) {
            (Sabotage::SignsTwice, kind::UPDATE_GROUP, true) => {
                let GroupUpdate::Signed(signed) = codec::decode(message).ok()? else { return None };
                if self.signed_reports.lock().insert(signed.report_hash) {
                    return None;
                }
                Some(codec::encode(&GroupUpdate::Signed(sign_other_report(&self.key, signed))))
            }
            (
                Sabotage::ReportsOneSignature,
                kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT | kind::WATCH_PACKAGE,
                false,
            ) => {
                let Status::Guaranteed(mut guarantee) = codec::decode(message).ok()? else {
                    return None;
                };
                guarantee.signatures.truncate(1);
                Some(codec::encode(&Status::Guaranteed(guarantee)))
            }
            (Sabotage::RefusesGuaranteed, kind::SUBMIT_AND_WATCH | kind::SUBMIT_DIRECT, false) => {
                let (Status::Guaranteed(_) | Status::Available(_) | Status::Assured(_)) =
                    codec::decode(message).ok()?
                else {
                    return None;
                };
                Some(codec::encode(&Status::Refused(Reason::Unauthorized.into())))
            }
            (Sabotage::CensorsTickets, kind::FORWARD_ACKNOWLEDGED_TICKET, true) => {
                (context.peer.0 == get_seed(0).derive_signing_key().public()).then(Bytes::new)
            }
            _ => None,
        }
    }
}
