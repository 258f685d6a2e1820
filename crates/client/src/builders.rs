//! What only a package says, and its report does not: the builder's key and the imports.

use std::{collections::BTreeMap, time::Duration};

use coreguard_protocol::{AuthorizerHash, ImportSpec, Package, Public, VerifiedGuarantee};
use coreguard_recovery::Source;
use coreguard_refine::BuilderAuthorizer;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{Client, Error, authority::ProgramId};

/// A description does without the package after this time.
const PACKAGE_TIMEOUT: Duration = Duration::from_secs(3);
/// Colluding guarantors can sign packages of any number of keys.
const MAX_CACHED_BUILDERS: usize = 4_096;

/// The builder key of each authorizer hash that was looked up.
pub(crate) type BuilderCache = Mutex<BTreeMap<AuthorizerHash, Public>>;

/// Who submitted a package, and what it ran. A field is `None` if the package did not arrive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// The key that signed the package.
    pub builder: Option<Public>,
    /// The program of each work item.
    pub programs: Vec<ProgramId>,
    /// The result of each work item: `Ok`, or the name of its error.
    pub results: Vec<String>,
    /// The imports of all work items.
    pub imports: Option<Vec<ImportSpec>>,
}

impl Client {
    /// Describes `guarantee`. It fetches the package only for imports or a builder that is new.
    pub async fn describe_package(&self, guarantee: &VerifiedGuarantee) -> Description {
        let imports = match guarantee.count_imports() {
            0 => Some(Vec::new()),
            _ => (self.find_package(guarantee).await)
                .map(|package| package.contents().import_specs().cloned().collect()),
        };
        let digests = guarantee.report().results.iter();
        Description {
            builder: self.find_builder(guarantee).await,
            programs: digests.map(|digest| ProgramId(digest.code_hash)).collect(),
            results: guarantee.format_results(),
            imports,
        }
    }

    /// Returns the work package of `guarantee` without its data, from a guarantor or from shards.
    pub async fn fetch_package(&self, guarantee: &VerifiedGuarantee) -> Result<Package, Error> {
        self.run_with_clock_sync(|| async move {
            let options = self.prepare_read([guarantee], Source::Any).await?;
            Ok(Box::pin(self.recovery.fetch_package_header(guarantee, options)).await?)
        })
        .await
    }

    /// As [`Self::fetch_package`], in one attempt of at most 3 s. Only an archive has an expired package.
    pub async fn find_package(&self, guarantee: &VerifiedGuarantee) -> Option<Package> {
        if self.archive.is_some() && self.recovery.may_be_expired(guarantee) {
            let read = Box::pin(self.read_archived_header(guarantee));
            if let Ok(Ok(package)) = timeout(PACKAGE_TIMEOUT, read).await {
                return Some(package);
            }
        }
        // The first check needs no request, and the second has the head that `prepare_read` fetches.
        self.recovery.check_retention(guarantee).ok()?;
        let options = self.prepare_read([guarantee], Source::Any).await.ok()?;
        self.recovery.check_retention(guarantee).ok()?;
        let permit = self.recovery.acquire_request_permit(1).await;
        let fetch = Box::pin(self.recovery.fetch_package_header(guarantee, options));
        permit.run_operation(timeout(PACKAGE_TIMEOUT, fetch)).await.ok()?.ok()
    }

    /// Returns the builder key of `guarantee`. It fetches one package per builder and core.
    pub async fn find_builder(&self, guarantee: &VerifiedGuarantee) -> Option<Public> {
        let hash = guarantee.report().authorizer_hash;
        if let Some(&builder) = self.builders.lock().get(&hash) {
            return Some(builder);
        }
        let authorizer =
            BuilderAuthorizer::parse(self.find_package(guarantee).await?.contents()).ok()?;
        let mut builders = self.builders.lock();
        if builders.len() == MAX_CACHED_BUILDERS {
            builders.clear();
        }
        builders.insert(authorizer.hash(), authorizer.builder);
        builders.get(&hash).copied()
    }
}
