//! Reads segments with their import proofs.

use coreguard_protocol::{ProvenSegment, VerifiedGuarantee};
use coreguard_recovery::{SegmentSelection, Source};

use crate::{Client, Error};

impl Client {
    /// As [`Self::fetch_segments`], with each segment's proof.
    pub async fn fetch_proven_segments(
        &self,
        guarantee: &VerifiedGuarantee,
        indices: &[u16],
        source: Source,
    ) -> Result<Vec<ProvenSegment>, Error> {
        let selections =
            &[SegmentSelection { guarantees: vec![guarantee.clone()], indices: indices.into() }];
        self.run_with_clock_sync(|| async move {
            let options = self.prepare_read([guarantee], source).await?;
            Ok(self.recovery.fetch_segments(selections, options).await?.concat())
        })
        .await
    }
}
