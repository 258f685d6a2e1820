//! Work packages without their extrinsics and imports (CE 247), verified against their hash.

use coreguard_protocol::{Package, VerifiedGuarantee, WorkPackageHash, messages::PackageRequest};
use coreguard_request::{gather::Failure, methods::GetPackage};
use tokio::time::sleep;

use crate::{Error, FetchOptions, Recovery, peers::Holder, race_with_fallback, recovery::Fetch};

/// The parents of two packages that each have the most.
const MAX_RECENT_PACKAGE_COUNT: usize = 16;

impl Recovery {
    /// Returns the work package that `guarantee` names, without its extrinsics and imported data.
    /// It imports nothing, so a validator too tries it after retention.
    pub async fn fetch_package_header(
        &self,
        guarantee: &VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<Package, Error> {
        self.fetch_work_package(guarantee, &Fetch::start(options)).await
    }

    /// Returns the package with `package_hash` from the validators that keep it for its children, or
    /// `None` if none of them supplies it.
    pub async fn fetch_parent_package(
        &self,
        package_hash: WorkPackageHash,
        options: FetchOptions,
    ) -> Result<Option<Package>, Error> {
        let indices = self.parameters().list_parent_holders(package_hash);
        let mut holders = self.rank_validators(&*self.get_latest_epoch()?, indices.into_iter());
        holders.retain(|holder| holder.id != self.inner.endpoint.local_id());
        let request = PackageRequest { package_hash, erasure_root: Default::default() };
        Ok(self.request_package(holders, request, &Fetch::start(options)).await)
    }

    /// As [`Self::fetch_package_header`], but returns `None` where that would decode the bundle.
    pub async fn fetch_cached_package(
        &self,
        guarantee: &VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<Option<Package>, Error> {
        let package_hash = guarantee.package_hash();
        let request = PackageRequest { package_hash, erasure_root: guarantee.erasure_root() };
        let holders = self.rank_package_sources(guarantee)?;
        Ok(self.request_package(holders, request, &Fetch::start(options)).await)
    }

    /// Returns the guarantors, and the holder of the bundle's first shard.
    fn rank_package_sources(&self, guarantee: &VerifiedGuarantee) -> Result<Vec<Holder>, Error> {
        let first_holder = self.parameters().get_shard_holder(guarantee.core(), 0);
        let mut holders = self.rank_guarantors(guarantee);
        holders
            .extend(self.rank_validators(&*self.get_latest_epoch()?, [first_holder].into_iter()));
        holders.sort_by_key(|holder| !holder.is_connected);
        Ok(holders)
    }

    async fn request_package(
        &self,
        holders: Vec<Holder>,
        request: PackageRequest,
        fetch: &Fetch,
    ) -> Option<Package> {
        let (candidates, request) = (self.plan_single_request(holders, 0), &request);
        let ask_holder = |holder| async move {
            let reply = self.call_holder::<GetPackage>(holder, fetch, request, usize::MAX).await?;
            decode_package(&reply, request.package_hash).ok_or(Failure::Invalid)
        };
        self.collect(candidates, fetch.deadline.clone(), ask_holder).await.into_values().next()
    }

    /// Returns the package that `guarantee` names. If neither a guarantor's cache nor the bundle's
    /// first shard has it, the bundle is decoded, and [`Error::InvalidEncoding`] means that it starts
    /// with something else.
    pub(crate) async fn fetch_work_package(
        &self,
        guarantee: &VerifiedGuarantee,
        fetch: &Fetch,
    ) -> Result<Package, Error> {
        let package_hash = guarantee.package_hash();
        if let Some(package) = self.find_local_package(package_hash) {
            return Ok(package);
        }
        let holders = self.rank_package_sources(guarantee)?;
        let fallback_delay = self.get_fallback_delay(&holders);
        let request = PackageRequest { package_hash, erasure_root: guarantee.erasure_root() };
        let from_holder = self.request_package(holders, request, fetch);
        let from_shards = async {
            let bundle_len = guarantee.report().package_spec.len as usize;
            let _permit = self.reserve_memory(bundle_len, 1, fetch).await?;
            let bundle = self.decode_bundle(guarantee, fetch).await?;
            decode_package(&bundle, package_hash)
                .ok_or(Error::InvalidEncoding { package: package_hash })
        };
        let package = race_with_fallback(from_holder, sleep(fallback_delay), from_shards).await?;
        self.cache_package(package.clone());
        Ok(package)
    }

    /// Lets a later [`Self::fetch_work_package`] end at once, if that takes only one small request.
    pub(crate) async fn prefetch_package(
        &self,
        guarantee: VerifiedGuarantee,
        options: FetchOptions,
    ) {
        if self.find_local_package(guarantee.package_hash()).is_none()
            && let Ok(Some(package)) = self.fetch_cached_package(&guarantee, options).await
        {
            self.cache_package(package);
        }
    }

    fn find_local_package(&self, hash: WorkPackageHash) -> Option<Package> {
        self.get_refined_package(hash).map(|refined| refined.package).or_else(|| {
            let packages = &self.inner.state.lock().recent_packages;
            packages.iter().find(|package| package.hash() == hash).cloned()
        })
    }

    fn cache_package(&self, package: Package) {
        let packages = &mut self.inner.state.lock().recent_packages;
        packages.retain(|other| other.hash() != package.hash());
        packages.push_front(package);
        packages.truncate(MAX_RECENT_PACKAGE_COUNT);
    }
}

fn decode_package(bytes: &[u8], package_hash: WorkPackageHash) -> Option<Package> {
    Package::decode_from_bundle(bytes).ok().filter(|package| package.hash() == package_hash)
}
