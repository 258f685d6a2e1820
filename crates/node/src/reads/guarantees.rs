//! Reports, guarantees and listings.

use coreguard_network::IncomingCall;
use coreguard_protocol::{
    Package, Reason, Refusal, Slot,
    codec::{self, Encode},
    messages::{
        GuaranteeKey, GuaranteeLookup, ListPosition, ListRequest, ListResponse, MAX_EXPIRED_KEYS,
        MAX_GUARANTEE_KEYS, PackageRequest, ShardRequest,
    },
};
use coreguard_recovery::LocalSource;
use coreguard_request::methods::{
    CheckRepeatedHashes, FindDeletedExporter, FindExpiredRoots, FindGuarantees, GetPackage,
    GetReport, ListGuarantees, SurveyKey,
};

use super::{LOOKUPS_PER_JOB, Reads};
use crate::{
    custody::Custody,
    request::{Call, RequestError},
};

/// A job ends early once its messages are this long, so that they need no memory reservation.
const MAX_BATCH_LEN: usize = 64 << 10;

impl Reads {
    /// Serves CE 136.
    pub async fn serve_report(&self, mut call: Call<'_, GetReport>) -> Result<(), RequestError> {
        let key = GuaranteeKey::Report(call.receive().await?);
        let read = self.start_read(call);
        let report = read.run_job(move |catalog| {
            let guarantee = catalog.find_guarantees(key)?.pop().ok_or(Reason::NotFound)?;
            Ok(guarantee.report().clone())
        });
        let report = report.await?;
        read.reply(&report).await
    }

    /// Serves CE 247, from the cache, the bundle's first shard or the kept parents.
    pub async fn serve_package(&self, mut call: Call<'_, GetPackage>) -> Result<(), RequestError> {
        let PackageRequest { package_hash, erasure_root } = call.receive().await?;
        let read = self.start_read(call);
        if let Some(refined) = self.custody.cache.get_package(package_hash) {
            return read.reply(refined.package.encoded()).await;
        }
        let package = read.run_job(move |catalog| {
            let read_first_shard = || -> Result<Package, RequestError> {
                let record = catalog.find_shard(ShardRequest { erasure_root, shard_index: 0 })?;
                let package =
                    Package::decode_from_bundle(&catalog.read_bundle_shard(&record)?.0).ok();
                Ok(package
                    .filter(|package| package.hash() == package_hash)
                    .ok_or(Reason::NotFound)?)
            };
            read_first_shard().or_else(|error| {
                catalog.find_parent(package_hash).map(|(_, package)| package).ok_or(error)
            })
        });
        let package = package.await?;
        read.reply(package.encoded()).await
    }

    /// Serves CE 205. Each batch is sent before the next is read.
    pub async fn serve_guarantees(
        &self,
        mut call: Call<'_, FindGuarantees>,
    ) -> Result<(), RequestError> {
        let keys = call.receive().await?;
        if keys.len() > MAX_GUARANTEE_KEYS {
            return Err(Reason::Oversize.into());
        }
        let (mut read, mut remaining_keys) = (self.start_read(call), &keys[..]);
        while !remaining_keys.is_empty() {
            let batch = remaining_keys.iter().copied().take(LOOKUPS_PER_JOB);
            // Both precede the lookup, during which a report may be admitted.
            let is_synced = read.is_synced()
                && (read.call.request.is_validator
                    || !self.custody.may_lack_predecessor_reports(0..Slot::MAX));
            let batch = Vec::from_iter(
                batch.map(|key| (key, is_synced && !self.custody.candidates.has_key(key))),
            );
            let custody = self.custody.clone();
            let lookups = read.run_job(move |_| look_up_keys(&custody, batch)).await?;
            remaining_keys = &remaining_keys[lookups.len()..];
            read.call.send_all(&lookups).await?;
        }
        read.call.finish();
        Ok(())
    }

    /// Serves a call of CE 205 from memory. After a refusal, the caller uses a stream.
    pub fn handle_guarantee_call(&self, call: IncomingCall) {
        let Custody { catalog, candidates, .. } = &*self.custody;
        let has_no_other = |&(key, position): &(GuaranteeKey, ListPosition)| {
            let GuaranteeKey::Package(hash) = key else { return false };
            let can_deny = self.custody.is_synced() && !candidates.has_key(key);
            catalog.list_recent_reports(position.anchor_slot, hash).is_some_and(|reports| {
                reports == [position.report_hash] || reports.is_empty() && can_deny
            })
        };
        let known: Option<Vec<_>> =
            call.split_messages().and_then(|[request]| codec::decode_sequence(&request).ok());
        let refusal = match known {
            None => Reason::Malformed,
            Some(known) if !known.iter().all(has_no_other) => Reason::NotFound,
            Some(_) => {
                call.reply(codec::encode(&GuaranteeLookup::Unknown));
                return;
            }
        };
        call.refuse(Refusal::from(refusal).to_stream_code());
    }

    /// Serves CE 225. Readers find data by it, also without a quorum, so it names every stored shard.
    pub async fn serve_survey(&self, mut call: Call<'_, SurveyKey>) -> Result<(), RequestError> {
        let survey = call.receive().await?;
        let read = self.start_read(call);
        let page = read.run_job(move |catalog| catalog.list_holdings(survey)).await?;
        read.reply(&page).await
    }

    /// Serves CE 253.
    pub async fn serve_expired_roots(
        &self,
        mut call: Call<'_, FindExpiredRoots>,
    ) -> Result<(), RequestError> {
        let keys = call.receive().await?;
        if keys.len() > MAX_EXPIRED_KEYS {
            return Err(Reason::Oversize.into());
        }
        let (read, custody, ledger) =
            (self.start_read(call), self.custody.clone(), self.ledger.clone());
        let find_roots = move |key| custody.find_expired_roots(&ledger, key);
        let roots: Vec<_> =
            read.run_job(move |_| keys.into_iter().map(find_roots).collect()).await?;
        read.reply(&roots).await
    }

    /// Serves CE 218.
    pub async fn serve_deleted_exporter(
        &self,
        mut call: Call<'_, FindDeletedExporter>,
    ) -> Result<(), RequestError> {
        let root = call.receive().await?;
        let read = self.start_read(call);
        let anchor_slot = read.run_job(move |catalog| catalog.find_deleted_exporter(root)).await?;
        read.reply(&anchor_slot).await
    }

    /// Serves CE 219.
    pub async fn serve_repetition_check(
        &self,
        mut call: Call<'_, CheckRepeatedHashes>,
    ) -> Result<(), RequestError> {
        let packages = call.receive().await?;
        let (read, mut flags) = (self.start_read(call), Vec::new());
        for batch in packages.chunks(LOOKUPS_PER_JOB) {
            let (batch, chain) = (batch.to_vec(), self.chain.clone());
            let job = read.run_job(move |catalog| {
                // The head may advance during this job.
                let oldest_retained = chain.get_retained_start().saturating_add(1);
                catalog.check_repeated_hashes(&batch, oldest_retained)
            });
            flags.extend(job.await?);
        }
        read.reply(&flags).await
    }

    /// Serves CE 208.
    pub async fn serve_list(&self, mut call: Call<'_, ListGuarantees>) -> Result<(), RequestError> {
        let list_request = call.receive().await?;
        let is_synced = self.check_list_request(list_request)?
            && (call.request.is_validator
                || !self
                    .custody
                    .may_lack_predecessor_reports(list_request.first_slot..list_request.end_slot));
        let read = self.start_read(call);
        let entries = read.run_job(move |catalog| catalog.list(list_request)).await?;
        read.reply(&ListResponse { is_synced, entries }).await
    }

    /// Returns whether the range of `request` is synced. Call it first: a range that becomes synced
    /// during the listing must not be reported as synced.
    fn check_list_request(&self, request: ListRequest) -> Result<bool, Reason> {
        let anchors = request.first_slot..request.end_slot;
        let max_slot_count = ListRequest::get_max_core_slots(self.chain.parameters());
        if request.core.is_some() && anchors.len() > max_slot_count as usize {
            return Err(Reason::Oversize);
        }
        let (progress, slot) = (&self.custody.progress, self.chain.get_current_slot());
        Ok(progress.is_synced(anchors, slot) && self.custody.catalog.check_index().is_ok())
    }
}

/// Returns the [`GuaranteeLookup`] of the first one or more of `keys`, each of which has whether it
/// may be called unknown.
fn look_up_keys(
    custody: &Custody,
    keys: Vec<(GuaranteeKey, bool)>,
) -> Result<Vec<GuaranteeLookup>, RequestError> {
    let (catalog, mut lookups, mut batch_len) = (&custody.catalog, Vec::new(), 0);
    for (key, is_synced) in keys {
        let mut guarantees = catalog.find_guarantees(key)?;
        guarantees.retain(|guarantee| !custody.is_invalidated(guarantee.into()));
        let lookup = match (guarantees.is_empty(), is_synced) {
            (false, _) => {
                GuaranteeLookup::Found(guarantees.iter().map(|g| g.guarantee().clone()).collect())
            }
            (true, true) if catalog.can_deny(key)? => GuaranteeLookup::Unknown,
            (true, _) => GuaranteeLookup::NotSynced,
        };
        batch_len += lookup.encoded_size();
        lookups.push(lookup);
        if batch_len >= MAX_BATCH_LEN {
            break;
        }
    }
    Ok(lookups)
}
