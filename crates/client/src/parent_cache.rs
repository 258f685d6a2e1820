//! What the client has lately verified of the ledger, so that the audits of a chain do not ask for it
//! again for each block's parent.

use std::{collections::VecDeque, sync::Arc};

use coreguard_ledger::CoreEvents;
use coreguard_protocol::{SegmentTreeRoot, messages::GuaranteeKey};
use parking_lot::Mutex;

const MAX_ROOT_COUNT: usize = 1_024;

#[derive(Default)]
pub(crate) struct ParentCache {
    /// Those of the packages that followers of the final order have read, newest first.
    roots: Mutex<VecDeque<SegmentTreeRoot>>,
    /// Newest first. It is held during a fetch, since concurrent audits need the same pages.
    pub pages: tokio::sync::Mutex<VecDeque<Arc<CoreEvents>>>,
}

impl ParentCache {
    /// A verified event must have certified a report with `root`.
    pub fn insert_root(&self, root: SegmentTreeRoot) {
        let mut roots = self.roots.lock();
        roots.truncate(MAX_ROOT_COUNT - 1);
        roots.push_front(root);
    }

    /// Returns whether `key` is a segments root that is known to be certified.
    pub fn has_root(&self, key: GuaranteeKey) -> bool {
        matches!(key, GuaranteeKey::SegmentsRoot(root) if self.roots.lock().contains(&root))
    }
}
