//! Ties a package's imports and prerequisites to guarantees that this validator verified itself.

use std::collections::BTreeMap;

use coreguard_coding::get_segment_proof_len;
use coreguard_network::TrafficClass;
use coreguard_protocol::{
    Hash, Mappings, Package, Reason, Refusal, SEGMENT_LEN, VerifiedGuarantee,
    codec::Encode,
    messages::{GuaranteeKey, MAX_GUARANTEES_PER_KEY},
};
use coreguard_recovery::{FetchOptions, ProvenSegment, SegmentId, SegmentSelection, Source};
use futures::future::try_join_all;
use tokio::sync::watch;

use super::feed::{FeedWriter, PART_LEN};
use crate::{ImportPath, guarantor::Guarantor};

const SEGMENTS_PER_PART: usize = PART_LEN / SEGMENT_LEN;

/// What a package determines about its bundle, before any imported data is fetched.
pub struct ResolvedImports {
    pub mappings: Mappings,
    /// One per root or package imported from, in the order of their first imports.
    selections: Vec<SegmentSelection>,
    /// The imports, in the bundle's order.
    segment_ids: Vec<SegmentId>,
}

/// The imported segments that have arrived.
pub type ArrivedSegments = watch::Sender<BTreeMap<SegmentId, ProvenSegment>>;

impl ResolvedImports {
    pub async fn resolve(guarantor: &Guarantor, package: &Package) -> Result<Self, Reason> {
        let mut indices_by_key: BTreeMap<GuaranteeKey, Vec<u16>> = BTreeMap::new();
        for import in package.contents().import_specs() {
            indices_by_key.entry(import.root.into()).or_default().push(import.index);
        }
        let prerequisites =
            package.contents().context.prerequisites.iter().copied().map(GuaranteeKey::Package);
        let keys: Vec<GuaranteeKey> = indices_by_key.keys().copied().chain(prerequisites).collect();
        let mut guarantees_by_key = find_retained_guarantees(guarantor, &keys).await?;
        guarantees_by_key.truncate(indices_by_key.len());

        let mut resolved =
            Self { mappings: Mappings::new(), selections: Vec::new(), segment_ids: Vec::new() };
        let (mut roots, mut selections) = (BTreeMap::new(), BTreeMap::new());
        for ((key, indices), guarantees) in indices_by_key.into_iter().zip(guarantees_by_key) {
            let exporter = &guarantees[0];
            if get_export_count(&guarantees)
                .is_some_and(|count| indices.iter().any(|&index| index >= count))
            {
                return Err(Reason::IndexOutOfRange);
            }
            if let GuaranteeKey::Package(package_hash) = key {
                resolved.mappings.insert(package_hash, exporter.segments_root());
            }
            roots.insert(key, exporter.segments_root());
            selections.insert(key, SegmentSelection { guarantees, indices });
        }
        for import in package.contents().import_specs() {
            let key = import.root.into();
            resolved.segment_ids.push((roots[&key], import.index));
            resolved.selections.extend(selections.remove(&key));
        }
        Ok(resolved)
    }

    /// Returns the length of the imported segments and their proofs in the bundle.
    pub async fn get_len(&self, guarantor: &Guarantor) -> Result<usize, Reason> {
        let lens =
            self.selections.iter().map(|SegmentSelection { guarantees, indices }| async move {
                let hash_count = match get_export_count(guarantees) {
                    Some(count) => get_segment_proof_len(count.into()),
                    // Only a proof that verifies shows the depth of the tree.
                    None => {
                        let first = [SegmentSelection {
                            guarantees: guarantees.clone(),
                            indices: vec![indices[0]],
                        }];
                        let fetch =
                            guarantor.recovery.fetch_segments(&first, get_fetch_options(guarantor));
                        Box::pin(fetch).await.map_err(to_reason)?[0][0].proof().len()
                    }
                };
                Ok::<_, Reason>(indices.len() * (SEGMENT_LEN + 1 + hash_count * size_of::<Hash>()))
            });
        Ok(try_join_all(lens).await?.into_iter().sum())
    }

    /// Fetches the imports into `arrived`.
    pub async fn fetch(
        &self,
        guarantor: &Guarantor,
        arrived: &ArrivedSegments,
    ) -> Result<(), Reason> {
        if self.segment_ids.is_empty() {
            return Ok(());
        }
        let options = get_fetch_options(guarantor);
        let on_progress = |segments: &[(SegmentId, ProvenSegment)]| {
            arrived.send_modify(|arrived| arrived.extend(segments.iter().cloned()))
        };
        let fetch = guarantor.recovery.fetch_segments_with_progress(
            &self.selections,
            options,
            &on_progress,
        );
        let segments = fetch.await.map_err(to_reason)?;
        arrived.send_modify(|arrived| {
            for (selection, segments) in self.selections.iter().zip(segments) {
                let root = selection.guarantees[0].segments_root();
                arrived.extend(selection.indices.iter().map(|&index| (root, index)).zip(segments));
            }
        });
        Ok(())
    }

    /// Appends the bundle's last two parts: the segments, as they arrive, and then their proofs.
    pub async fn append_to(&self, writer: &mut FeedWriter<'_>, arrived: &ArrivedSegments) {
        let (mut receiver, mut proofs) = (arrived.subscribe(), Vec::new());
        for ids in self.segment_ids.chunks(SEGMENTS_PER_PART) {
            let segments =
                receiver.wait_for(|arrived| ids.iter().all(|id| arrived.contains_key(id)));
            let segments = segments.await.expect("`arrived` is the sender");
            let mut part = Vec::with_capacity(ids.len() * SEGMENT_LEN);
            for segment in ids.iter().map(|id| &segments[id]) {
                part.extend_from_slice(segment.data());
                segment.proof().encode_to(&mut proofs);
            }
            writer.append(part.into());
        }
        writer.append(proofs.into());
    }
}

fn get_fetch_options(guarantor: &Guarantor) -> FetchOptions {
    FetchOptions {
        source: match guarantor.settings.import_path {
            ImportPath::Any => Source::Any,
            ImportPath::Shards => Source::Shards,
        },
        class: TrafficClass::Critical,
        timeout: guarantor.chain.parameters().slot_duration() * 2,
    }
}

fn to_reason(error: coreguard_recovery::Error) -> Reason {
    tracing::warn!(%error, "cannot fetch a package's imports");
    Refusal::from(error).reason
}

/// Returns the export count of a root, if `guarantees` are all that have it and they agree.
fn get_export_count(guarantees: &[VerifiedGuarantee]) -> Option<u16> {
    let count = guarantees.first()?.export_count();
    let is_agreed = guarantees.iter().all(|guarantee| guarantee.export_count() == count);
    (is_agreed && guarantees.len() < MAX_GUARANTEES_PER_KEY).then_some(count)
}

/// Returns, for each key, at least one guarantee that is inside retention.
async fn find_retained_guarantees(
    guarantor: &Guarantor,
    keys: &[GuaranteeKey],
) -> Result<Vec<Vec<VerifiedGuarantee>>, Reason> {
    if keys.is_empty() {
        return Ok(Vec::new());
    }
    let found = guarantor.recovery.find_guarantees(keys, TrafficClass::Critical).await;
    let slot = guarantor.chain.get_current_slot();
    (keys.iter().zip(found.map_err(|_| Reason::NotSynced)?))
        .map(|(key, mut guarantees)| {
            match (key, guarantees.len()) {
                (_, 0) => return Err(Reason::UnknownRoot),
                (GuaranteeKey::Package(_), 2..) => return Err(Reason::Disputed),
                _ => {}
            }
            guarantees
                .retain(|guarantee| !guarantee.is_expired(guarantor.chain.parameters(), slot));
            if guarantees.is_empty() { Err(Reason::Expired) } else { Ok(guarantees) }
        })
        .collect()
}
