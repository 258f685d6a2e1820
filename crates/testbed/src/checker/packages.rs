//! Invariants 3 and 5, and the bytes of reads, for one local package at a time.

use std::{collections::BTreeMap, fs, path::Path};

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use coreguard_coding::Exports;
use coreguard_protocol::{
    ChainView, Mappings, Package, Receipt, RootIdentifier, Schedule, Seed, VerifiedBundle,
    VerifiedGuarantee, WorkPackageHash, codec::Encode, hex::to_hex,
};
use coreguard_refine::{BuiltinRefiner, Program, compute_report};

use crate::{
    cluster::Layout,
    stand_ins::{SYNTHETIC_CODE_HASH, derive_synthetic_exports},
    summary::LocalTallies,
    workload::{
        Content, PackageRecord, ReadDigests, ReadRecord, Rejection, derive_pvm_exports,
        get_blob_hash,
    },
};

/// Checks one package against every guarantee of it that was seen anywhere on this host, and
/// against the reads of it. `parents` are the guarantees of its predecessor in a chain. Its memory is
/// that of one bundle and its shards.
pub fn check_package(
    layout: &Layout,
    record: &PackageRecord,
    guarantees: &[VerifiedGuarantee],
    parents: &[VerifiedGuarantee],
    reads: &[&ReadRecord],
) -> LocalTallies {
    let (mut tallies, outcome) = (LocalTallies::default(), &record.outcome);
    let describe = |error: anyhow::Error| format!("package {}: {error:#}", outcome.id);
    for guarantee in &record.guarantees {
        let result = verify_reported_guarantee(layout, record, guarantee);
        tallies.receipts.record(outcome.due_slot, result.map_err(describe));
    }
    for path in &record.receipt_paths {
        let result = verify_receipt(layout, record, path);
        tallies.receipts.record(outcome.due_slot, result.map_err(describe));
    }
    for rejection in &record.rejections {
        let result =
            check_rejection(rejection, guarantees.iter().map(VerifiedGuarantee::package_hash));
        tallies.receipts.record(outcome.due_slot, result.map_err(describe));
    }

    if let Some(defect) = outcome.defect {
        let message = format!("package {} is guaranteed despite defect {defect:?}", outcome.id);
        let result = if guarantees.is_empty() { Ok(()) } else { Err(message) };
        tallies.reports.record(outcome.due_slot, result);
        return tallies;
    }
    let reports: BTreeMap<_, _> =
        guarantees.iter().map(|guarantee| (guarantee.report_hash(), guarantee)).collect();
    for (report_hash, guarantee) in reports {
        let result =
            recompute_report(layout, record, guarantee, parents).map(|(bundle, exports)| {
                for read in reads.iter().filter(|read| read.report_hash == report_hash) {
                    let Some(digests) = read.digests else { continue };
                    let is_exact =
                        digests == ReadDigests::derive(read.selection, &bundle, &exports);
                    let message =
                        || format!("a read of package {} returned wrong bytes", outcome.id);
                    let result = is_exact.then_some(()).ok_or_else(message);
                    tallies.shards.record(read.outcome.due_slot, result);
                }
            });
        tallies.reports.record(outcome.due_slot, result.map_err(describe));
    }
    tallies
}

fn verify_reported_guarantee(
    layout: &Layout,
    record: &PackageRecord,
    guarantee: &VerifiedGuarantee,
) -> anyhow::Result<()> {
    VerifiedGuarantee::verify(&*layout.schedule, guarantee.guarantee().clone())?;
    check_subject(record, guarantee)
}

fn verify_receipt(layout: &Layout, record: &PackageRecord, path: &Path) -> anyhow::Result<()> {
    let verify = || {
        let receipt = Receipt::from_bytes(&fs::read(path)?)?
            .verify_unconfirmed(&Schedule::new(layout.network().clone()))?;
        check_subject(record, receipt.guarantee())
    };
    verify().with_context(|| format!("receipt {}", path.display()))
}

pub(super) fn check_rejection(
    rejection: &Rejection,
    guaranteed_hashes: impl IntoIterator<Item = WorkPackageHash>,
) -> anyhow::Result<()> {
    for hash in guaranteed_hashes {
        ensure!(
            rejection.package_hash.is_some_and(|rejected| rejected != hash),
            "{} is guaranteed, but its builder was told: {}",
            to_hex(&hash),
            rejection.message
        );
    }
    Ok(())
}

fn check_subject(record: &PackageRecord, guarantee: &VerifiedGuarantee) -> anyhow::Result<()> {
    let hash = guarantee.package_hash();
    ensure!(
        record.outcome.package_hashes.contains(&hash),
        "the builder was given a guarantee of {}, which it did not send",
        to_hex(&hash)
    );
    Ok(())
}

/// Rebuilds the bundle from the seed, refines it and returns it with its exports.
fn recompute_report(
    layout: &Layout,
    record: &PackageRecord,
    guarantee: &VerifiedGuarantee,
    parents: &[VerifiedGuarantee],
) -> anyhow::Result<(Bytes, Exports)> {
    let content = (record.content.resolve_parent(guarantee, parents))
        .context("it is guaranteed, but its parent is not")?;
    let key = Seed::from(layout.rollups[record.outcome.rollup].key_seed).derive_signing_key();
    let work = content.build_work();
    let signed = work.sign(layout.network(), guarantee.core(), guarantee.anchor_slot(), &key);
    let mut encoded = signed.encoded.to_vec();
    signed.extrinsics.iter().for_each(|extrinsic| encoded.extend_from_slice(extrinsic));
    let mappings = append_imports(&content, &mut encoded)?;
    let bundle =
        VerifiedBundle::verify(Package::decode(&signed.encoded)?, mappings, encoded.into())
            .context("its imports do not verify against the guaranteed roots")?;
    let computed = compute_report(&BuiltinRefiner, layout.schedule.parameters().code(), &bundle)?;
    ensure!(
        computed.report == *guarantee.report(),
        "report {} is guaranteed, but the bundle gives report {}",
        to_hex(&guarantee.report_hash()),
        to_hex(&computed.report.hash())
    );
    ensure!(
        guarantee.is_successful(),
        "its work item failed with {:?}",
        guarantee.format_results()
    );
    Ok((bundle.encoded().clone(), computed.exports))
}

/// Appends imported segments and proofs, derived from the outputs in the sources' reports. Each
/// source's own report is recomputed by the host of its builder.
fn append_imports(content: &Content, bundle: &mut Vec<u8>) -> anyhow::Result<Mappings> {
    let (mut mappings, mut proofs) = (Mappings::new(), Vec::new());
    for import in &content.imports {
        let source = &import.source;
        let output = source.report().results[0].result.as_ref();
        let output =
            output.map_err(|error| anyhow!("an imported package failed with {error:?}"))?;
        let derive_exports = match source.report().results[0].code_hash {
            SYNTHETIC_CODE_HASH => derive_synthetic_exports,
            hash if hash == get_blob_hash() => derive_pvm_exports,
            _ => Program::derive_exports,
        };
        let exports = Exports::new(derive_exports(output, source.export_count()).into())?;
        for &index in &import.indices {
            let (segment, proof) =
                (exports.get_segment(index.into()).zip(exports.get_proof(index.into())))
                    .context("an import's index is out of range")?;
            bundle.extend_from_slice(&segment);
            proof.encode_to(&mut proofs);
        }
        if let RootIdentifier::Indirect(package_hash) = import.root {
            mappings.insert(package_hash, source.segments_root());
        }
    }
    bundle.extend(proofs);
    Ok(mappings)
}
