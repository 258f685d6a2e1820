//! Checks the ledger's invariants on what every process reports.

use std::collections::BTreeMap;

use coreguard_ledger::{Entry, FinalBlock, Header, Height, Permission};
use coreguard_node::LedgerProbe;

use crate::{Violation, observer::Probe};

/// What the processes of one run have reported.
#[derive(Default)]
pub(crate) struct LedgerHistory {
    headers: BTreeMap<Height, Header>,
}

impl LedgerProbe for Probe {
    fn uses_bls_key(&self) -> bool {
        self.uses_bls_key
    }

    fn observe_block(&self, block: &FinalBlock) {
        let header = block.block.block.header;
        let first = *self.observer.ledger.lock().headers.entry(header.height).or_insert(header);
        if first != header {
            self.observer.report(Violation::LedgerFork { host: self.host, height: header.height });
        }
    }

    fn observe_assurance(&self, _: Entry, _: Permission) {}
}
