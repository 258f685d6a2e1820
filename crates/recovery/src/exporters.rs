//! Enumerates the packages that share a segments root.

use std::ops::ControlFlow;

use coreguard_protocol::{SegmentTreeRoot, VerifiedGuarantee, messages::GuaranteeKey};

use crate::{Error, FetchOptions, Recovery, holder_query::HolderQuery, recovery::Fetch};

impl Recovery {
    /// Passes each guarantee with segments root `root` that may have R holders to `visit`, until
    /// that breaks.
    pub async fn visit_exporters<B>(
        &self,
        root: SegmentTreeRoot,
        options: FetchOptions,
        mut visit: impl FnMut(VerifiedGuarantee) -> ControlFlow<B>,
    ) -> Result<ControlFlow<B>, Error> {
        let mut survey =
            HolderQuery::new(self, GuaranteeKey::SegmentsRoot(root), 0, &Fetch::start(options));
        while let Some(page) = survey.fetch_next_page().await? {
            let flow = page.into_iter().try_for_each(|(guarantee, _)| visit(guarantee));
            if flow.is_break() {
                return Ok(flow);
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
