//! Ties a package's imports and prerequisites to guarantees that this validator verified itself.

use std::collections::BTreeMap;

use bytes::Bytes;
use coreguard_coding::get_segment_proof_len;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Hash, Mappings, Package, Reason, Refusal, SEGMENT_LEN, VerifiedGuarantee, codec,
    messages::GuaranteeKey,
};
use coreguard_recovery::{FetchOptions, SegmentSelection, Source};
use coreguard_runtime::{Pool, run_blocking};

use crate::{ImportPath, context::Context};

/// What a package determines about its bundle, before any imported data is fetched.
pub struct ResolvedImports {
    pub mappings: Mappings,
    pub bundle_len: usize,
    /// One per root or package imported from.
    selections: Vec<SegmentSelection>,
    /// For each import, its selection and its position there.
    positions: Vec<(usize, usize)>,
}

impl ResolvedImports {
    pub async fn resolve(context: &Context, package: &Package) -> Result<Self, Reason> {
        let mut indices_by_key: BTreeMap<GuaranteeKey, Vec<u16>> = BTreeMap::new();
        let import_keys: Vec<(GuaranteeKey, usize)> = (package.contents().import_specs())
            .map(|import| {
                let indices = indices_by_key.entry(import.root.into()).or_default();
                indices.push(import.index);
                (import.root.into(), indices.len() - 1)
            })
            .collect();
        let prerequisites =
            package.contents().context.prerequisites.iter().copied().map(GuaranteeKey::Package);
        let keys: Vec<GuaranteeKey> = indices_by_key.keys().copied().chain(prerequisites).collect();
        let mut guarantees_by_key = find_retained_guarantees(context, &keys).await?;
        guarantees_by_key.truncate(indices_by_key.len());

        let mut resolved = Self {
            mappings: Mappings::new(),
            bundle_len: package.encoded().len() + package.extrinsics_len(),
            selections: Vec::new(),
            positions: (import_keys.iter())
                .map(|(key, position)| {
                    (keys[..indices_by_key.len()].partition_point(|other| other < key), *position)
                })
                .collect(),
        };
        for ((key, indices), mut guarantees) in indices_by_key.into_iter().zip(guarantees_by_key) {
            guarantees
                .retain(|guarantee| indices.iter().all(|&index| index < guarantee.export_count()));
            let exporter = guarantees.first().ok_or(Reason::IndexOutOfRange)?;
            if let GuaranteeKey::Package(package_hash) = key {
                resolved.mappings.insert(package_hash, exporter.segments_root());
            }
            let proof_len =
                1 + size_of::<Hash>() * get_segment_proof_len(exporter.export_count().into());
            resolved.bundle_len += indices.len() * (SEGMENT_LEN + proof_len);
            resolved.selections.push(SegmentSelection { guarantees, indices });
        }
        Ok(resolved)
    }

    /// Fetches the imports, and returns the bundle's last two parts: segments, then proofs.
    pub async fn fetch(self, context: &Context) -> Result<[Bytes; 2], Reason> {
        if self.positions.is_empty() {
            return Ok(Default::default());
        }
        let options = FetchOptions {
            source: match context.settings.import_path {
                ImportPath::Any => Source::Any,
                ImportPath::Shards => Source::Shards,
            },
            class: TrafficClass::Critical,
            timeout: context.parameters().slot_duration() * 2,
        };
        let segments =
            context.recovery.fetch_segments(&self.selections, options).await.map_err(|error| {
                tracing::warn!(%error, "cannot fetch a package's imports");
                Refusal::from(error).reason
            })?;
        let concatenate = move || {
            let imports =
                self.positions.iter().map(|&(selection, position)| &segments[selection][position]);
            let data: Vec<&[u8]> = imports.clone().map(|segment| &segment.data()[..]).collect();
            [data.concat().into(), codec::encode_sequence(imports.map(|segment| segment.proof()))]
        };
        Ok(run_blocking(Pool::Short, concatenate).await)
    }
}

/// Returns, for each key, at least one guarantee that is inside retention.
async fn find_retained_guarantees(
    context: &Context,
    keys: &[GuaranteeKey],
) -> Result<Vec<Vec<VerifiedGuarantee>>, Reason> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let found = context.recovery.find_guarantees(keys, TrafficClass::Critical).await;
    let slot = context.get_current_slot();
    (keys.iter().zip(found.map_err(|_| Reason::NotSynced)?))
        .map(|(key, mut guarantees)| {
            let first_report = guarantees.first().ok_or(Reason::UnknownRoot)?.report_hash();
            if matches!(key, GuaranteeKey::Package(_))
                && guarantees.iter().any(|guarantee| guarantee.report_hash() != first_report)
            {
                return Err(Reason::Disputed);
            }
            guarantees.retain(|guarantee| !guarantee.is_expired(context.parameters(), slot));
            if guarantees.is_empty() { Err(Reason::Expired) } else { Ok(guarantees) }
        })
        .collect()
}
