//! Computes a package's report without its guarantors.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Mappings, Package, Refusal, RootIdentifier, VerifiedBundle, WorkReport, codec::Encode,
    messages::GuaranteeKey,
};
use coreguard_recovery::{ProvenSegment, SegmentSelection, Source};
use coreguard_refine::{
    BuiltinRefiner, ItemOutput, RefineControl, RefinedBundle, Refiner, refine_bundle,
};
use coreguard_runtime::{Pool, run_blocking};

use crate::{Client, Error, SignedPackage};

/// The exports of a package that this client has computed, and the name under which they are imported.
pub(crate) type KnownExports = (RootIdentifier, Exports);

impl Client {
    /// Returns whether the known schedule lists the builder and the programs that `package` names.
    pub fn is_authorized(&self, package: &Package) -> bool {
        self.recovery.is_authorized(package)
    }

    /// Fetches the imports of `package`, and returns the only report that honest guarantors sign.
    pub async fn compute_report(
        &self,
        package: &SignedPackage,
        refiner: Arc<dyn Refiner>,
    ) -> Result<WorkReport, Error> {
        Ok(self.compute_package(package, refiner, None).await?.0)
    }

    /// As [`Self::compute_report`], but it fetches nothing of `known`, and also returns the exports.
    pub(crate) async fn compute_package(
        &self,
        package: &SignedPackage,
        refiner: Arc<dyn Refiner>,
        known: Option<KnownExports>,
    ) -> Result<(WorkReport, Exports), Error> {
        let code = self.parameters().code();
        self.use_bundle(package, &refiner.clone(), known, move |bundle, control| {
            let refined = refine_bundle(&*refiner, &bundle, control).map_err(Error::Report)?;
            let computed = refined.encode(code);
            Ok((computed.report, computed.exports))
        })
        .await
    }

    /// As [`Self::compute_report`], from the known `outputs` of the work items. It runs no program.
    pub async fn build_report(
        &self,
        package: &SignedPackage,
        outputs: Vec<ItemOutput>,
    ) -> Result<WorkReport, Error> {
        let (code, refiner): (_, Arc<dyn Refiner>) =
            (self.parameters().code(), Arc::new(BuiltinRefiner));
        self.use_bundle(package, &refiner, None, move |bundle, _| {
            let refined = RefinedBundle::from_outputs(&bundle, outputs.into_iter().map(Ok));
            Ok(refined.map_err(Error::Report)?.encode(code).report)
        })
        .await
    }

    /// Fetches the imports of `package`, and passes its bundle to `task` on a blocking thread.
    pub(crate) async fn use_bundle<T: Send + 'static>(
        &self,
        package: &SignedPackage,
        refiner: &Arc<dyn Refiner>,
        known: Option<KnownExports>,
        task: impl FnOnce(VerifiedBundle, &RefineControl) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let extrinsics = package.extrinsics.clone();
        let package = Package::decode(&package.encoded)
            .map_err(|error| Error::InvalidPackage(Refusal::from(error).reason))?;
        let (mappings, imports) = self.fetch_imports(&package, refiner, known).await?;
        run_cancellable(move |control| {
            task(assemble_bundle(package, &extrinsics, mappings, &imports)?, control)
        })
        .await
    }

    /// Returns the mappings of `package`, and its imported segments in the bundle's order.
    async fn fetch_imports(
        &self,
        package: &Package,
        refiner: &Arc<dyn Refiner>,
        known: Option<KnownExports>,
    ) -> Result<(Mappings, Vec<ProvenSegment>), Error> {
        let mut indices_by_key = BTreeMap::<GuaranteeKey, Vec<u16>>::new();
        for import in package.contents().import_specs() {
            indices_by_key.entry(import.root.into()).or_default().push(import.index);
        }
        let known_indices =
            known.as_ref().and_then(|(root, _)| indices_by_key.remove(&(*root).into()));
        let (mut mappings, mut segments_by_key) =
            self.fetch_exports(indices_by_key, refiner).await?;
        if let Some(((root, exports), indices)) = known.zip(known_indices) {
            if let RootIdentifier::Indirect(hash) = root {
                mappings.insert(hash, exports.root().into());
            }
            segments_by_key
                .insert(root.into(), ProvenSegment::select(&exports, &indices).collect());
        }
        let imports = (package.contents().import_specs())
            .filter_map(|import| segments_by_key.get_mut(&import.root.into())?.pop_front());
        Ok((mappings, imports.collect()))
    }

    /// Returns the mappings of the keys that are package hashes, and the segments of each key.
    async fn fetch_exports(
        &self,
        indices_by_key: BTreeMap<GuaranteeKey, Vec<u16>>,
        refiner: &Arc<dyn Refiner>,
    ) -> Result<(Mappings, BTreeMap<GuaranteeKey, VecDeque<ProvenSegment>>), Error> {
        if indices_by_key.is_empty() {
            return Ok(Default::default());
        }
        self.fetch_latest_epoch().await?;
        let keys = Vec::from_iter(indices_by_key.keys().copied());
        let found = self.recovery.find_guarantees(&keys, TrafficClass::Reads).await?;
        let options = self.prepare_read(&found.concat(), Source::Any).await?;
        let (mut mappings, mut selections) = (Mappings::new(), Vec::new());
        for ((key, indices), mut guarantees) in indices_by_key.into_iter().zip(found) {
            match (key, &guarantees[..]) {
                (_, []) => return Err(Error::NotFound(key)),
                (GuaranteeKey::Package(hash), [exporter]) => {
                    mappings.insert(hash, exporter.segments_root());
                }
                (GuaranteeKey::Package(hash), _) => {
                    let correct = self.recovery.resolve_dispute(&guarantees, refiner).await;
                    guarantees = vec![correct.ok_or(Error::Disputed(hash))?];
                    mappings.insert(hash, guarantees[0].segments_root());
                }
                _ => {}
            }
            selections.push(SegmentSelection { guarantees, indices });
        }
        let fetched = self.recovery.fetch_segments(&selections, options).await?;
        Ok((mappings, keys.into_iter().zip(fetched.into_iter().map(VecDeque::from)).collect()))
    }
}

/// Runs `task` on a blocking thread. Dropping the future cancels its refine, which frees that thread.
pub(crate) async fn run_cancellable<T: Send + 'static>(
    task: impl FnOnce(&RefineControl) -> T + Send + 'static,
) -> T {
    struct CancelOnDrop(RefineControl);
    impl Drop for CancelOnDrop {
        fn drop(&mut self) {
            self.0.cancel();
        }
    }
    let guard = CancelOnDrop(RefineControl::default());
    let control = guard.0.clone();
    run_blocking(Pool::Long, move || task(&control)).await
}

pub(crate) fn assemble_bundle(
    package: Package,
    extrinsics: &[Bytes],
    mappings: Mappings,
    imports: &[ProvenSegment],
) -> Result<VerifiedBundle, Error> {
    let mut encoded = Vec::with_capacity(package.max_bundle_len());
    let parts = [package.encoded()].into_iter().chain(extrinsics);
    for part in parts.chain(imports.iter().map(ProvenSegment::data)) {
        encoded.extend_from_slice(part);
    }
    imports.iter().for_each(|segment| segment.proof().encode_to(&mut encoded));
    VerifiedBundle::verify(package, mappings, encoded.into())
        .map_err(|refusal| Error::InvalidPackage(refusal.reason))
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn dropping_the_future_cancels_its_refine() -> Result<(), oneshot::error::RecvError> {
        let (sender, receiver) = oneshot::channel();
        let (_blocker, blocked) = std::sync::mpsc::channel::<()>();
        let refine = run_cancellable(move |control| (sender.send(control.clone()), blocked.recv()));
        let control = tokio::select! {
            _ = refine => panic!("the task has returned"),
            control = receiver => control?,
        };
        assert!(control.checkpoint().is_err());
        Ok(())
    }
}
