//! Waits for the receipt of a package of which only the hash is known (CE 201).

use std::{future::ready, time::Duration};

use coreguard_network::TrafficClass;
use coreguard_protocol::{
    CoreIndex, VerifiedReceipt, WorkPackageHash, WorkReport, codec,
    messages::{GuaranteeKey, kind},
};
use futures::future::select_ok;
use tokio::time::sleep;

use super::{
    AttemptError, SubmitError, SubmitOptions, attempt::Update, guarantors::Guarantor,
    observer::Observer,
};
use crate::Client;

/// A watch usually ends sooner, and spares the other validators a lookup.
const LOOKUP_DELAY: Duration = Duration::from_millis(500);
/// The pause before a guarantor that has refused a watch is asked again.
const WATCH_RETRY_DELAY: Duration = Duration::from_millis(250);

impl Client {
    /// Returns the receipt of the package `package_hash`, which was submitted to `core`.
    ///
    /// It watches the current guarantors. They do not know a package of an earlier rotation, so it
    /// also looks the package up. Without the package, it cannot check the report.
    pub async fn wait_for_receipt(
        &self,
        package_hash: WorkPackageHash,
        core: CoreIndex,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, SubmitError> {
        self.check_core(core)?;
        let options = SubmitOptions { timeout, ..SubmitOptions::default() };
        let observer = &Observer::new(&options);
        let watch_group = async {
            let group = self.fetch_guarantors(core, self.get_current_slot()).await.ok()?;
            let watch = |guarantor| async move {
                loop {
                    match self.watch_package(guarantor, package_hash, core, observer).await {
                        Err(AttemptError::Refused(_)) => sleep(WATCH_RETRY_DELAY).await,
                        result => return result,
                    }
                }
            };
            let watches = group.iter().map(|guarantor| Box::pin(watch(guarantor)));
            select_ok(watches).await.ok().map(|(receipt, _)| receipt)
        };
        let look_up = async {
            sleep(LOOKUP_DELAY).await;
            loop {
                if let Ok(found) = self.find_guarantee(GuaranteeKey::Package(package_hash)).await
                    && found.core() == core
                {
                    observer.record_guarantee(found.clone());
                    if let Ok(receipt) = self.collect_receipt(&found).await {
                        return receipt;
                    }
                }
                sleep(self.parameters().slot_duration()).await;
            }
        };
        let wait = async {
            tokio::select! {
                biased;
                Some(receipt) = watch_group => Ok(receipt),
                receipt = look_up => Ok(receipt),
            }
        };
        observer.apply_timeout(Box::pin(wait)).await
    }

    async fn watch_package(
        &self,
        guarantor: &Guarantor,
        package_hash: WorkPackageHash,
        core: CoreIndex,
        observer: &Observer<'_>,
    ) -> Result<VerifiedReceipt, AttemptError> {
        let peer = guarantor.validator.to_peer();
        let stream = self.endpoint.open(&peer, kind::WATCH_PACKAGE, TrafficClass::Critical).await?;
        let (mut sender, receiver) = stream.split();
        sender.send(codec::encode(&package_hash)).await?;
        sender.finish();
        let is_expected = |report: &WorkReport| {
            (report.package_spec.hash, report.core_index) == (package_hash, core)
        };
        let record_guarantee = |update| {
            if let Update::Guaranteed(guarantee) = update {
                observer.record_guarantee(guarantee);
            }
            ready(())
        };
        self.receive_statuses(peer.id, receiver, is_expected, observer, record_guarantee).await
    }
}
