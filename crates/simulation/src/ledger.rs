//! Checks the ledger's invariants on what every process reports.

use std::collections::{BTreeMap, BTreeSet};

use coreguard_ledger::{Entry, FinalBlock, Header, Height, Permission};
use coreguard_node::LedgerProbe;
use coreguard_protocol::{Parameters, ValIndex};

use crate::{Violation, observer::Probe};

/// What the processes of one run have reported.
#[derive(Default)]
pub(crate) struct LedgerHistory {
    headers: BTreeMap<Height, Header>,
    /// The indices that have lost a disk since a new height last became final.
    lost_indices: BTreeSet<ValIndex>,
    /// Whether those were ever more than a third, after which the ledger may fork.
    has_exceeded_bound: bool,
}

impl LedgerHistory {
    pub fn record_disk_loss(&mut self, validator: ValIndex, parameters: &Parameters) {
        self.lost_indices.insert(validator);
        self.has_exceeded_bound |= self.lost_indices.len() >= parameters.confirmation_threshold();
    }

    /// Returns whether `header` may be final.
    fn record_header(&mut self, header: Header) -> bool {
        if !self.headers.contains_key(&header.height) {
            self.lost_indices.clear();
        }
        *self.headers.entry(header.height).or_insert(header) == header || self.has_exceeded_bound
    }
}

impl LedgerProbe for Probe {
    fn uses_bls_key(&self) -> bool {
        self.uses_bls_key
    }

    fn observe_block(&self, block: &FinalBlock) {
        let header = block.block.block.header;
        if !self.observer.ledger.lock().record_header(header) {
            self.observer.report(Violation::LedgerFork { host: self.host, height: header.height });
        }
    }

    fn observe_assurance(&self, _: Entry, _: Permission) {}
}
