//! Confirms that a key or a segment does not exist, for callers to whom "not found" is final.

use std::{collections::BTreeMap, future::ready};

use coreguard_coding::Exports;
use coreguard_protocol::{
    Package, Validator,
    messages::{GuaranteeKey, GuaranteeLookup},
};
use coreguard_request::{Fanout, methods::FindGuarantees};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, StreamExt, stream};

use crate::{Client, Error, SignedPackage, Source};

const MAX_CONCURRENT_LOOKUPS: usize = 16;

impl Client {
    /// Succeeds once a quorum of synced validators says that it retains no guarantee for `key`.
    ///
    /// Any quorum includes an honest assurer of each certified package. [`Error::NotFound`] rests on
    /// two thirds of the validators, and an expiry on the local clock if no quorum answers.
    pub async fn confirm_absence(&self, key: GuaranteeKey) -> Result<(), Error> {
        let (epoch, quorum) = (self.fetch_confirmed_epoch().await?, self.parameters().quorum());
        let validators = epoch.roster().validators.iter();
        let ask =
            |validator| self.is_denied_by(validator, key).map(|is_denied| is_denied.then_some(()));
        let denials = Fanout::all(validators.map(ask)).collect_answers(quorum);
        let actual = self.run_queued(denials).await.len();
        if actual == quorum { Ok(()) } else { Err(Error::TooFewDenials { key, quorum, actual }) }
    }

    /// Returns whether `key` provably has no segment at `index`. Colluding guarantors can understate
    /// a report's export count, so the count comes from the package that a hash names, or from the
    /// exports that give a root.
    pub async fn is_beyond_exports(&self, key: GuaranteeKey, index: u16) -> Result<bool, Error> {
        let guarantee = self.find_guarantee(key).await?;
        if index < guarantee.export_count() {
            return Ok(false);
        }
        if let GuaranteeKey::Package(_) = key {
            let options = self.prepare_read([&guarantee], Source::Any).await?;
            let package = Box::pin(self.recovery.fetch_package_header(&guarantee, options)).await?;
            return Ok(usize::from(index) >= package.export_count());
        }
        let indices = Vec::from_iter(0..guarantee.export_count());
        let segments = self.fetch_segments(&guarantee, &indices, Source::Any).await?;
        let compute_root = || Exports::new(segments).ok().map(|exports| exports.root());
        Ok(run_blocking(Pool::Short, compute_root).await == Some(guarantee.segments_root().0))
    }

    /// Returns whether `package` provably imports a segment that does not exist.
    pub(crate) async fn has_import_beyond_exports(&self, package: &SignedPackage) -> bool {
        let Ok(package) = Package::decode(&package.encoded) else { return false };
        let mut max_indices = BTreeMap::<GuaranteeKey, u16>::new();
        for import in package.contents().import_specs() {
            let max_index = max_indices.entry(import.root.into()).or_default();
            *max_index = import.index.max(*max_index);
        }
        let checks =
            max_indices.into_iter().map(|(key, index)| self.is_beyond_exports(key, index).boxed());
        let checks = Vec::from_iter(checks);
        stream::iter(checks)
            .buffer_unordered(MAX_CONCURRENT_LOOKUPS)
            .any(|result| ready(result.unwrap_or(false)))
            .await
    }

    /// Succeeds once a quorum of synced validators answers.
    pub async fn check_quorum(&self) -> Result<(), Error> {
        match self.confirm_absence(GuaranteeKey::Report(Default::default())).await {
            Err(Error::TooFewDenials { quorum, actual, .. }) => {
                Err(Error::TooFewSynced { quorum, actual })
            }
            result => result,
        }
    }

    async fn is_denied_by(&self, validator: &Validator, key: GuaranteeKey) -> bool {
        match self.call::<FindGuarantees>(validator.to_peer(), &vec![key]).await {
            Ok(GuaranteeLookup::Unknown) => true,
            // A validator keeps an expired guarantee until it deletes the file that holds it.
            Ok(GuaranteeLookup::Found(guarantees)) => {
                let slots = guarantees.iter().map(|found| found.report.context.anchor_slot);
                let Some(anchor_slot) = slots.max() else { return true };
                self.skip_expired_anchors(anchor_slot).await > anchor_slot
            }
            Ok(GuaranteeLookup::NotSynced) | Err(_) => false,
        }
    }
}
