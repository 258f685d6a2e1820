//! Bundles and whole shards, which are verified against the erasure root (CE 137, 138, 147).

use std::{collections::BTreeMap, pin::Pin};

use bytes::Bytes;
use coreguard_coding::{Commitment, Exports, Shard, verify_bundle_shard, verify_encoding};
use coreguard_protocol::{
    SEGMENT_LEN, ValIndex, VerifiedGuarantee,
    messages::{MAX_JUSTIFICATION_LEN, ShardRequest},
};
use coreguard_request::{
    gather::Failure,
    methods::{GetBundle, GetBundleShard, GetShard},
};
use coreguard_runtime::{Pool, run_blocking};
use futures::{FutureExt, future::try_join};
use tokio::time::{Instant, sleep};

use crate::{
    Error, FetchOptions, Recovery, Source, peers::Holder, recovery::Fetch,
    sources::MAX_GUARANTOR_SLOWDOWN,
};

/// The data from two sources, the decoder's output, and all shards of the re-encoding.
const COPY_COUNT: usize = 6;
/// A client downloads the bundle and the exports of a larger package one after the other.
const MAX_CONCURRENT_LEN: usize = 256 << 10;

/// A bundle and exports that re-encode to their erasure root.
pub(crate) struct Rebuilt {
    pub bundle: Bytes,
    exports: Exports,
}

impl Recovery {
    /// Returns the bundle of `guarantee`. Every reader gets the same bytes, or every reader gets
    /// [`Error::InvalidEncoding`]. That check needs the exports, so they are downloaded too.
    pub async fn fetch_bundle(
        &self,
        guarantee: &VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<Bytes, Error> {
        Ok(self.fetch_package(guarantee, options).await?.0)
    }

    /// As [`Self::fetch_bundle`], and also returns the exports.
    pub async fn fetch_package(
        &self,
        guarantee: &VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<(Bytes, Exports), Error> {
        self.check_readable(guarantee)?;
        let rebuilt = self.rebuild_package(guarantee, &Fetch::start(options)).await?;
        Ok((rebuilt.bundle, rebuilt.exports))
    }

    /// Returns the verified shard `shard_index` of `guarantee` from another holder of that index or,
    /// if the source allows, a guarantor's cache. Each is asked once.
    pub async fn copy_shard(
        &self,
        guarantee: &VerifiedGuarantee,
        shard_index: u16,
        options: FetchOptions,
    ) -> Result<Shard, Error> {
        self.check_shard_index(shard_index)?;
        let (parameters, fetch) = (self.parameters(), &Fetch::start(options));
        let validator = parameters.get_shard_holder(guarantee.core(), shard_index);
        let mut holders = self.rank_assurers(self.get_guarantee_epoch(guarantee))?;
        holders.retain(|holder| holder.validator == validator);
        if fetch.source == Source::Any {
            let guarantors = self.rank_guarantors(guarantee);
            holders.retain(|holder| guarantors.iter().all(|other| other.id != holder.id));
            holders.extend(guarantors);
        }
        holders.retain(|holder| holder.id != self.inner.endpoint.local_id());
        holders.sort_by_key(|holder| holder.latency);

        let commitment = guarantee.get_commitment(parameters);
        let shard_len = commitment.code.bundle_shard_len(get_data_len(&commitment));
        let _permit = self.reserve_bytes(holders.len() * shard_len, fetch).await?;
        let candidates = self.plan_single_request(holders, shard_len);
        let request = |holder| self.request_shard(holder, commitment, shard_index, fetch);
        let shard =
            self.collect(candidates, fetch.deadline.clone(), request).await.into_values().next();
        let package = guarantee.package_hash();
        shard.ok_or(Error::Unavailable { package, actual: 0, required: 1 })
    }

    fn check_shard_index(&self, index: u16) -> Result<(), Error> {
        let shard_count = self.parameters().validator_count;
        if index >= shard_count {
            return Err(Error::ShardIndexOutOfRange { index, shard_count });
        }
        Ok(())
    }

    /// Boxed, since its future takes tens of kilobytes of each caller's stack frame.
    pub(crate) fn rebuild_package<'a>(
        &'a self,
        guarantee: &'a VerifiedGuarantee,
        fetch: &Fetch,
    ) -> Pin<Box<impl Future<Output = Result<Rebuilt, Error>>>> {
        Box::pin(self.download_and_check(guarantee, fetch))
    }

    async fn download_and_check(
        &self,
        guarantee: &VerifiedGuarantee,
        fetch: &Fetch,
    ) -> Result<Rebuilt, Error> {
        let commitment = guarantee.get_commitment(self.parameters());
        let data_len = get_data_len(&commitment);
        let _permit = self.reserve_memory(data_len, COPY_COUNT, fetch).await?;
        let from_shards = async {
            let bundle = self.decode_bundle(guarantee, fetch);
            Ok((bundle.await?, None))
        };
        let bundle = async {
            if fetch.source == Source::Shards {
                return from_shards.await;
            }
            let guarantors = self.rank_guarantors(guarantee);
            let delay = self.get_fallback_delay(&guarantors)
                + self.get_transfer_time(data_len) * MAX_GUARANTOR_SLOWDOWN;
            let candidates = self.plan_single_request(guarantors, data_len);
            let request = |holder| self.request_bundle(holder, commitment, fetch);
            let from_guarantor = async {
                let replies = self.collect(candidates, fetch.deadline.clone(), request).await;
                replies.into_values().next().map(|(bundle, holder)| (bundle, Some(holder)))
            };
            self.race_sources(data_len, from_guarantor, sleep(delay), from_shards).await
        };
        let exports = self.download_exports(guarantee, fetch);
        // A holder sends one reply at a time, so on a slow link its second would time out.
        let is_sequential = self.downlink.is_some() && data_len > MAX_CONCURRENT_LEN;
        let ((bundle, guarantor), exports) = match is_sequential {
            true => (bundle.await?, exports.await?),
            false => try_join(bundle, exports).await?,
        };

        let result = check_encoding(guarantee, commitment, bundle, exports.clone(), fetch).await;
        let (Err(_), Some(guarantor)) = (&result, guarantor) else { return result };
        // Only verified shards can tell a false bundle from an invalid encoding.
        let bundle = self.decode_bundle(guarantee, fetch).await?;
        let rebuilt = check_encoding(guarantee, commitment, bundle, exports, fetch).await?;
        self.record_bad_reply(guarantor.id);
        Ok(rebuilt)
    }

    /// Decodes the bundle from shards that each verify against the erasure root.
    pub(crate) async fn decode_bundle(
        &self,
        guarantee: &VerifiedGuarantee,
        fetch: &Fetch,
    ) -> Result<Bytes, Error> {
        let Commitment { code, bundle_len, .. } = guarantee.get_commitment(self.parameters());
        let required = code.recovery_threshold();
        let shards = self.collect_bundle_shards(guarantee, required, fetch).boxed().await?;
        if shards.len() < required {
            return Err(self.describe_shortage(guarantee, shards.len()));
        }
        let decode = move || {
            let shards: Vec<_> = shards.values().map(|(index, data)| (*index, &data[..])).collect();
            code.decode(&shards).expect("verified shards have distinct indices and one length")
        };
        let padded_bundle = run_blocking(fetch.select_pool(Pool::Short), decode).await;
        Ok(Bytes::from(padded_bundle).slice(..bundle_len))
    }

    /// Returns whether more than a third of the validators send their verified shard of the bundle.
    pub async fn confirm_shard_holders(
        &self,
        guarantee: &VerifiedGuarantee,
        options: FetchOptions,
    ) -> Result<bool, Error> {
        let (fetch, required) =
            (&Fetch::start(options), self.parameters().confirmation_threshold());
        let bundle_len = guarantee.report().package_spec.len as usize;
        let _permit = self.reserve_memory(bundle_len, 1, fetch).await?;
        let actual = self.collect_bundle_shards(guarantee, required, fetch).boxed().await?.len();
        let busy_count = self.inner.state.lock().history.count_busy(Instant::now());
        if actual < required && actual + busy_count >= required {
            return Err(Error::Busy { package: guarantee.package_hash(), busy_count });
        }
        Ok(actual >= required)
    }

    /// Returns the shard index and the verified bundle shard of up to `required_count` validators.
    async fn collect_bundle_shards(
        &self,
        guarantee: &VerifiedGuarantee,
        required_count: usize,
        fetch: &Fetch,
    ) -> Result<BTreeMap<ValIndex, (u16, Bytes)>, Error> {
        let commitment = guarantee.get_commitment(self.parameters());
        let shard_len = commitment.code.bundle_shard_len(commitment.bundle_len);
        let holders = self.rank_assurers(self.get_guarantee_epoch(guarantee))?;
        let candidates = self.plan_assurer_requests(holders, required_count, shard_len);
        let is_expired = self.check_retention(guarantee).is_err();
        let request = |holder: Holder| async move {
            let index = self.parameters().get_shard_index(guarantee.core(), holder.validator);
            match self.request_bundle_shard(holder, commitment, index, fetch).await {
                // A denial is retried because the shard may be in transfer. An expired one is not.
                Err(Failure::Denied) if is_expired => Err(Failure::Skipped),
                result => result,
            }
        };
        Ok(self.collect(candidates, fetch.deadline.clone(), request).await)
    }

    async fn request_bundle(
        &self,
        holder: Holder,
        commitment: Commitment,
        fetch: &Fetch,
    ) -> Result<(Bytes, Holder), Failure> {
        let (request, len) = (commitment.erasure_root.into(), commitment.bundle_len);
        let bundle = self.call_holder::<GetBundle>(holder, fetch, &request, len).await?;
        if bundle.len() == len { Ok((bundle, holder)) } else { Err(Failure::Invalid) }
    }

    async fn request_bundle_shard(
        &self,
        holder: Holder,
        commitment: Commitment,
        shard_index: u16,
        fetch: &Fetch,
    ) -> Result<(u16, Bytes), Failure> {
        let request = build_request(&commitment, shard_index);
        let max_len =
            commitment.code.bundle_shard_len(commitment.bundle_len).max(MAX_JUSTIFICATION_LEN);
        let (shard, justification) =
            self.call_holder::<GetBundleShard>(holder, fetch, &request, max_len).await?;
        run_blocking(fetch.select_pool(Pool::Short), move || {
            verify_bundle_shard(&commitment, shard_index, &shard, &justification)?;
            Ok((shard_index, shard))
        })
        .await
    }

    async fn request_shard(
        &self,
        holder: Holder,
        commitment: Commitment,
        shard_index: u16,
        fetch: &Fetch,
    ) -> Result<Shard, Failure> {
        let request = build_request(&commitment, shard_index);
        let max_len = commitment.get_shard_len().max(MAX_JUSTIFICATION_LEN);
        let (bundle_shard, segment_shards, justification) =
            self.call_holder::<GetShard>(holder, fetch, &request, max_len).await?;
        let shard = Shard { bundle_shard, segment_shards, justification };
        run_blocking(fetch.select_pool(Pool::Short), move || {
            shard.verify(&commitment, shard_index)?;
            Ok(shard)
        })
        .await
    }
}

/// Runs [`verify_encoding`] on a blocking pool. `exports` must be verified.
async fn check_encoding(
    guarantee: &VerifiedGuarantee,
    commitment: Commitment,
    bundle: Bytes,
    exports: Exports,
    fetch: &Fetch,
) -> Result<Rebuilt, Error> {
    let package = guarantee.package_hash();
    run_blocking(fetch.select_pool(Pool::Long), move || {
        verify_encoding(&commitment, &bundle, &exports)
            .map_err(|_| Error::InvalidEncoding { package })?;
        Ok(Rebuilt { bundle, exports })
    })
    .await
}

fn build_request(commitment: &Commitment, shard_index: u16) -> ShardRequest {
    ShardRequest { erasure_root: commitment.erasure_root.into(), shard_index }
}

/// Returns the length of all that is erasure-coded: the bundle, the exports and their proof pages.
fn get_data_len(commitment: &Commitment) -> usize {
    commitment.bundle_len + commitment.count_segments() * SEGMENT_LEN
}
