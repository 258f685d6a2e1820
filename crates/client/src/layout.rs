//! The two layouts of a published file. The transposed one halves its shards.

use bytes::Bytes;
use coreguard_coding::Code;
use coreguard_protocol::{
    ChainView, CoreBudget, Network, NetworkId, Package, SEGMENT_LEN, SigningKey, Slot,
};
use coreguard_refine::{Program, Transposition, has_overlapping_shards};
use coreguard_runtime::{Pool, run_blocking};

use crate::{Client, JournalEntry, PackageBuilder, SignedPackage, Work};

/// A smaller file stays readable by clients of 0.3.0, and costs little in either layout.
const MIN_TRANSPOSED_LEN: usize = 1 << 20;
/// They fill the widest SIMD lanes. Each one adds 36 bytes to the package, and so to every shard.
const EXTRINSIC_COUNT: usize = 8;

impl Work {
    /// Returns this work as [`Program::PublishTransposed`], if it publishes a large file without imports
    /// and `chain` lists that program in `slot`. Otherwise it returns a clone. Both layouts have the
    /// same exports and output. It takes milliseconds for 12 MB.
    ///
    /// [`Client::submit_work`], [`Client::submit_resumable`] and a
    /// [`ChainSubmitter`](crate::ChainSubmitter) call it, and [`Self::sign`] does not.
    pub fn select_layout(&self, chain: &impl ChainView, slot: Slot) -> Self {
        let epoch = chain.get_latest_epoch(chain.parameters().get_epoch_index(slot));
        let is_listed =
            epoch.roster().code_hashes.contains(&Program::PublishTransposed.code_hash());
        let transposed = is_listed.then(|| self.transpose(chain.parameters().code()));
        // Its bundle is a little longer, and a core's budget counts the exports as well.
        let budget = CoreBudget::new(chain.parameters(), epoch.roster());
        let is_within_budget = |(_, package): &(Self, Package)| {
            let data_len = package.max_bundle_len() + package.export_count() * SEGMENT_LEN;
            // Its report is shorter than the package.
            budget.get_charged_len(data_len, package.encoded().len())
                <= budget.bytes_per_slot as usize
        };
        transposed.flatten().filter(is_within_budget).map_or_else(|| self.clone(), |(work, _)| work)
    }

    /// Returns the package that `entry` names, if `key` has signed it from this work in either layout.
    pub fn restore_package(
        &self,
        network: &Network,
        entry: JournalEntry,
        key: &SigningKey,
    ) -> Option<SignedPackage> {
        let sign = |work: &Self| work.sign(network, entry.core, entry.anchor_slot, key);
        let is_named = |work: &Self| sign(work).hash() == entry.package_hash;
        self.find_layout(network, is_named).as_ref().map(sign)
    }

    /// Returns this work in the first layout that `predicate` accepts.
    pub(crate) fn find_layout(
        &self,
        network: &Network,
        predicate: impl Fn(&Self) -> bool,
    ) -> Option<Self> {
        let transpose = || Some(self.transpose(network.parameters().code())?.0).filter(&predicate);
        Some(self.clone()).filter(&predicate).or_else(transpose)
    }

    /// Returns the length of the file, if this work publishes a large one and does nothing else.
    fn find_large_file_len(&self) -> Option<usize> {
        let item = &self.template.items[0];
        let file_len = item.extrinsic_size() as usize;
        let is_plain = item.code_hash == Program::Publish.code_hash()
            && item.payload.is_empty()
            && item.import_segments.is_empty()
            && usize::from(item.export_count) == file_len.div_ceil(SEGMENT_LEN);
        (is_plain && file_len >= MIN_TRANSPOSED_LEN).then_some(file_len)
    }

    /// Returns the transposed work, and one of its packages.
    fn transpose(&self, code: Code) -> Option<(Self, Package)> {
        let file_len = self.find_large_file_len()?;
        // The package's length depends on neither the payload's content nor that of the extrinsics.
        let (_, placeholder) =
            self.replace_input(&[0; Transposition::PAYLOAD_LEN], Bytes::new())?;
        let package_len = placeholder.encoded().len();
        let layout = Transposition::new(code, file_len, package_len)?;
        let data = layout.transpose_file(&self.extrinsics, package_len);
        let (work, package) = self.replace_input(&layout.to_payload(), data.into())?;
        has_overlapping_shards(&package, code).then_some((work, package))
    }

    /// Returns the transposed work with this input, and one of its packages, unless it exceeds a limit.
    fn replace_input(&self, payload: &[u8], mut data: Bytes) -> Option<(Self, Package)> {
        let item = &self.template.items[0];
        let mut builder = PackageBuilder::new(Program::PublishTransposed.code_hash())
            .payload(payload)
            .export_count(item.export_count.into())
            .refine_gas_limit(item.refine_gas_limit);
        for &package_hash in self.template.context.prerequisites.iter() {
            builder = builder.prerequisite(package_hash);
        }
        for remaining_count in (1..=EXTRINSIC_COUNT).rev() {
            builder = builder.extrinsic(data.split_to(data.len() / remaining_count));
        }
        let work = builder.build().ok()?;
        let package = work.complete_package(NetworkId::default(), 0, 0, &SigningKey::new([0; 32]));
        Some((work, package.ok()?))
    }
}

impl Client {
    /// As [`Work::select_layout`] for the current slot, without blocking.
    pub async fn select_layout(&self, work: &Work) -> Work {
        if work.find_large_file_len().is_none() {
            return work.clone();
        }
        // The submission reports a missing record.
        let _ = self.fetch_epoch(self.get_current_epoch_index()).await;
        let (work, schedule, slot) = (work.clone(), self.schedule.clone(), self.get_current_slot());
        run_blocking(Pool::Short, move || work.select_layout(&*schedule, slot)).await
    }
}
