//! Decides whether a package is certified. A guarantee alone does not prove that others can read its data.
//!
//! A report is *certified* if an event says so, or if a quorum of the current validators says over
//! CE 232 that it holds the shard. A replaced key answers for its index while its successor lists
//! the report. CE 251 is an optional shortcut for many packages: after a reply of 0, ask that
//! validator over CE 232.
//!
//! A report is only *guaranteed* if its slot is closed and it is neither certified nor pending, or
//! if two thirds deny its shard before its slot is *settled*. That is from slot `anchor + signing
//! window + 7 + floor(1000 / slot_ms) + 1` on, when no validator accepts a push for it or confirms
//! a pending entry.

use std::{collections::BTreeSet, ops::ControlFlow, time::Duration};

use bytes::Bytes;
use coreguard_protocol::{
    VerifiedGuarantee,
    messages::{GuaranteeKey, ListPosition},
};
use futures::FutureExt;
use parking_lot::Mutex;

use crate::{Client, Error, Source, Verdict, decisions::Decision, holders::PollMode};

const MAX_CACHED_REPORTS: usize = 4_096;

/// The newest reports that the client knows to be certified. That stays true in a later outage.
#[derive(Default)]
pub(crate) struct CertifiedReports(Mutex<BTreeSet<ListPosition>>);

impl CertifiedReports {
    pub fn insert(&self, guarantee: &VerifiedGuarantee) {
        let mut positions = self.0.lock();
        positions.insert(guarantee.into());
        if positions.len() > MAX_CACHED_REPORTS {
            positions.pop_first();
        }
    }

    fn contains(&self, guarantee: &VerifiedGuarantee) -> bool {
        self.0.lock().contains(&guarantee.into())
    }
}

impl Client {
    /// Returns whether each of `guarantees` is certified.
    ///
    /// It is `true` if the ledger proves that, or if a quorum of validators confirms that it holds the
    /// shards. It is `false` if the ledger proves that the report never gets a receipt, or if two
    /// thirds deny shards that are still being distributed. Otherwise it is `None`.
    pub async fn check_certified(
        &self,
        guarantees: &[VerifiedGuarantee],
    ) -> Result<Vec<Option<bool>>, Error> {
        let ask_validators = async {
            let decisions = self.look_up_decisions(guarantees).await;
            let undecided = guarantees.iter().filter(|&each| !decisions.contains_key(&each.into()));
            let held = self.poll_holders(undecided.cloned().collect(), PollMode::Complete).await?;
            Ok::<_, Error>((decisions, held))
        };
        let (decisions, held) = self.run_queued(ask_validators).await?;
        let head_time =
            Duration::from_millis(self.get_ledger_head().map_or(0, |head| head.time_ms));
        let slot = self.get_current_slot().max(self.parameters().get_slot(head_time));
        let settled_end = self.parameters().get_settled_anchor_end(slot);
        let decide = |position: ListPosition| match decisions.get(&position) {
            Some(Decision::Certified(_)) => Some(true),
            Some(Decision::Dropped) => Some(false),
            Some(Decision::Pending) => None,
            None => (held.get(&position).copied())
                .filter(|&is_held| is_held || position.anchor_slot >= settled_end),
        };
        Ok(guarantees.iter().map(ListPosition::from).map(decide).collect())
    }

    /// Returns whether the ledger proves that the package of `guarantee` never gets a receipt.
    /// `false` proves nothing.
    pub async fn is_package_excluded(&self, guarantee: &VerifiedGuarantee) -> Result<bool, Error> {
        let (core, anchor_slot) = (guarantee.core(), guarantee.anchor_slot());
        Ok(self.get_current_slot() >= self.parameters().get_settled_slot(anchor_slot)
            && self.fetch_verdict(core, anchor_slot, guarantee.package_hash()).await?
                == Verdict::Expired)
    }

    /// As [`Self::find_guarantee`], but only for a package whose receipt this client has verified, or
    /// that [`Self::check_certified`] confirms. Otherwise it fails with [`Error::UnconfirmedPackage`].
    pub async fn find_certified_guarantee(
        &self,
        key: GuaranteeKey,
    ) -> Result<VerifiedGuarantee, Error> {
        let found = self.find_preferred_guarantees(key).await?;
        let mut certified = self.select_certified(&found).await?;
        // A lookup returns only a few of the packages with one root.
        if let (None, GuaranteeKey::SegmentsRoot(root)) = (&certified, key) {
            let (options, mut others) = (self.prepare_read(&found, Source::Any).await?, Vec::new());
            let is_retained = !self.recovery.may_be_expired(&found[0]);
            let collect = |other: VerifiedGuarantee| {
                let is_new = found.iter().all(|known| known.report_hash() != other.report_hash());
                let is_preferred = !is_retained || !self.recovery.may_be_expired(&other);
                others.extend((is_new && is_preferred).then_some(other));
                ControlFlow::<()>::Continue(())
            };
            _ = self.recovery.visit_exporters(root, options, collect).await?;
            certified = self.select_certified(&others).await?;
        }
        certified.ok_or(Error::UnconfirmedPackage(key))
    }

    /// As [`Self::find_certified_guarantee`], but also for an undecided package that
    /// [`Self::confirm_shard_holders`] accepts. An outage can follow a receipt before the ledger has certified it.
    pub async fn find_durable_guarantee(
        &self,
        key: GuaranteeKey,
    ) -> Result<VerifiedGuarantee, Error> {
        let error = match self.find_certified_guarantee(key).await {
            Err(error @ Error::UnconfirmedPackage(_)) => error,
            result => return result,
        };
        let found = self.find_preferred_guarantees(key).await?;
        for (guarantee, is_certified) in found.iter().zip(self.check_certified(&found).await?) {
            if is_certified != Some(false) && self.confirm_shard_holders(guarantee).await? {
                return Ok(guarantee.clone());
            }
        }
        Err(error)
    }

    /// Returns the exports at `indices` of the package that [`Self::find_durable_guarantee`] finds. That
    /// report can repeat a segments root falsely, so a root's segments come from any of its packages.
    pub async fn fetch_durable_segments(
        &self,
        key: GuaranteeKey,
        indices: &[u16],
    ) -> Result<Bytes, Error> {
        let guarantee = self.find_durable_guarantee(key).boxed().await?;
        match key {
            GuaranteeKey::SegmentsRoot(_) => self.fetch_segments_by_key(key, indices).boxed().await,
            _ => self.fetch_segments(&guarantee, indices, Source::Any).boxed().await,
        }
    }

    /// Returns the retained guarantees of `key`, or else the expired ones, which validators store for longer.
    async fn find_preferred_guarantees(
        &self,
        key: GuaranteeKey,
    ) -> Result<Vec<VerifiedGuarantee>, Error> {
        let (expired, retained): (Vec<_>, Vec<_>) =
            (self.find_guarantees(key).boxed().await?.into_iter())
                .partition(|guarantee| self.recovery.may_be_expired(guarantee));
        Ok(if retained.is_empty() { expired } else { retained })
    }

    /// Returns whether more than a third of the validators send their shard of `guarantee`, which costs
    /// the download of its bundle. While they keep it, the others are too few to let the package expire.
    /// A package with a receipt has that many holders with a third of the validators down.
    pub async fn confirm_shard_holders(
        &self,
        guarantee: &VerifiedGuarantee,
    ) -> Result<bool, Error> {
        let options = self.prepare_read([guarantee], Source::Shards).await?;
        Ok(self.recovery.confirm_shard_holders(guarantee, options).boxed().await?)
    }

    async fn select_certified(
        &self,
        guarantees: &[VerifiedGuarantee],
    ) -> Result<Option<VerifiedGuarantee>, Error> {
        let is_cached = |guarantee: &&VerifiedGuarantee| {
            self.certified_reports.contains(guarantee) && !self.recovery.may_be_expired(guarantee)
        };
        if let Some(cached) = guarantees.iter().find(is_cached) {
            return Ok(Some(cached.clone()));
        }
        let results = guarantees.iter().zip(self.check_certified(guarantees).await?);
        let certified = results.filter(|(_, result)| *result == Some(true));
        let newest =
            certified.map(|(guarantee, _)| guarantee).max_by_key(|each| each.anchor_slot());
        Ok(newest.inspect(|guarantee| self.certified_reports.insert(guarantee)).cloned())
    }
}
