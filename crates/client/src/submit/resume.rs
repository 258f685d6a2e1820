//! Submissions that resume after a crash, in place of publishing their work twice.

use std::collections::BTreeMap;

use coreguard_protocol::{CoreIndex, SigningKey, VerifiedReceipt};
use futures::{StreamExt, stream::FuturesUnordered};

use super::{
    Journal, JournalError, SubmitError, SubmitOptions, issuer::Issuer, observer::Observer,
    submission::Submission,
};
use crate::{Client, SignedPackage, Work};

impl Client {
    /// As [`submit_work`](Self::submit_work), but each package is in `journal` before it is sent.
    ///
    /// After a crash or an error, call it again with the same work, key and journal. It continues
    /// with the recorded packages, and issues a new one only if none of them can get a receipt.
    pub async fn submit_resumable(
        &self,
        work: &Work,
        key: &SigningKey,
        core: CoreIndex,
        fallback_cores: &[CoreIndex],
        journal: &Journal,
        options: SubmitOptions,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let observer = &Observer::new(&options);
        // A core gets a further package only once its previous one is abandoned.
        let mut latest_by_core = BTreeMap::new();
        for entry in journal.list_entries() {
            let package = (work.restore_package(self.network(), entry, key))
                .ok_or_else(|| JournalError::OtherWork(journal.path().into()))?;
            latest_by_core.insert(entry.core, package);
        }
        let mut resumed: FuturesUnordered<_> = (latest_by_core.into_values())
            .map(|package| self.resume_package(package, observer))
            .collect();
        let submissions = async {
            let mut undecided = None;
            while let Some(result) = resumed.next().await {
                match result {
                    Ok(_) | Err(SubmitError::ReportMismatch(_)) => return result,
                    Err(error) if error.is_final() => {}
                    Err(error) => undecided = Some(error),
                }
            }
            if let Some(error) = undecided {
                return Err(error);
            }
            observer.reset();
            let issuer = Issuer { client: self, work, key, journal: Some(journal), observer };
            issuer.run(core, fallback_cores).await
        };
        observer.run(self, core, submissions).await
    }

    /// The lookup finds a certified package even while its current guarantors cannot sign.
    async fn resume_package(
        &self,
        package: SignedPackage,
        observer: &Observer<'_>,
    ) -> Result<VerifiedReceipt, SubmitError> {
        let find_receipt =
            async { self.collect_receipt(&self.look_up_package(&package).await?).await.ok() };
        let submission = async {
            tokio::select! {
                biased;
                Some(receipt) = find_receipt => Ok(receipt),
                result = Submission::new(self, &package, observer).run() => result,
            }
        };
        self.check_report_during(&package, observer, submission).await
    }
}
