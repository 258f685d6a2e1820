//! The object with a package's contents. It does no I/O.
//!
//! After the event's location, it has each proof page followed by its 64 segments, so one ranged read
//! verifies any segments. The bundle is last. That of a published file repeats the exports, so only
//! its package is stored.

use std::ops::Range;

use bytes::Bytes;
use coreguard_coding::{
    Code, Exports, ProofPage, SEGMENTS_PER_PAGE, SegmentClaim, count_proof_pages, verify_encoding,
    verify_segments,
};
use coreguard_protocol::{Package, Parameters, SEGMENT_LEN, VerifiedGuarantee, codec};
use coreguard_refine::{Program, Transposition};

use super::objects::{LOCATION_LEN, Location};
use crate::read::get_file_len;

const PAGE_DATA_LEN: usize = SEGMENTS_PER_PAGE * SEGMENT_LEN;

/// Returns the offset after the first `segment_count` segments.
pub(super) fn get_segments_end(segment_count: usize) -> u64 {
    LOCATION_LEN + ((segment_count + count_proof_pages(segment_count)) * SEGMENT_LEN) as u64
}

/// Returns the longest range that the bundle can have.
pub(super) fn locate_bundle(guarantee: &VerifiedGuarantee) -> Range<u64> {
    let start = get_segments_end(guarantee.export_count().into());
    start..start + u64::from(guarantee.report().package_spec.len)
}

/// Returns the parts of the object. `bundle` is empty if the package has none that is valid.
pub(super) fn encode_contents(
    code: Code,
    (location, guarantee): (Location, &VerifiedGuarantee),
    bundle: Bytes,
    exports: &Exports,
) -> Vec<Bytes> {
    let (proof_pages, data) = (Bytes::from(exports.encode_proof_pages()), exports.data());
    let pages = proof_pages.chunks(SEGMENT_LEN).zip(data.chunks(PAGE_DATA_LEN));
    let pages =
        pages.flat_map(|(page, segments)| [proof_pages.slice_ref(page), data.slice_ref(segments)]);
    let package =
        Package::decode_from_bundle(&bundle).ok().map(|package| package.encoded().clone());
    let package = package.filter(|package| {
        restore_bundle(code, guarantee, package, data).is_some_and(|restored| restored == bundle)
    });
    [codec::encode(&location)].into_iter().chain(pages).chain([package.unwrap_or(bundle)]).collect()
}

/// Returns the bundle that the stock client builds for the file in `exports`.
fn restore_bundle(
    code: Code,
    guarantee: &VerifiedGuarantee,
    package: &[u8],
    exports: &[u8],
) -> Option<Bytes> {
    let file = exports.get(..get_file_len(guarantee)?)?;
    if guarantee.report().results[0].code_hash != Program::PublishTransposed.code_hash() {
        return Some([package, file].concat().into());
    }
    let layout = Transposition::new(code, file.len(), package.len())?;
    Some([package, &layout.transpose_file(&[file], package.len())].concat().into())
}

/// Returns the exports in `object`, if they have the segments root and their proof pages are intact.
pub(super) fn decode_exports(guarantee: &VerifiedGuarantee, object: &[u8]) -> Option<Exports> {
    let bytes = object.get(LOCATION_LEN as usize..locate_bundle(guarantee).start as usize)?;
    let pages = bytes.chunks(SEGMENT_LEN + PAGE_DATA_LEN).map(|page| page.split_at(SEGMENT_LEN));
    let (proof_pages, segments): (Vec<_>, Vec<_>) = pages.unzip();
    let exports = Exports::new(segments.concat().into()).ok()?;
    let is_valid = exports.root() == guarantee.segments_root().0
        && exports.encode_proof_pages() == proof_pages.concat();
    is_valid.then_some(exports)
}

/// Returns the bundle of which `stored` is the object's part, if it has the erasure root.
pub(super) fn decode_bundle(
    parameters: &Parameters,
    guarantee: &VerifiedGuarantee,
    stored: Bytes,
    exports: &Exports,
) -> Option<Bytes> {
    let commitment = guarantee.get_commitment(parameters);
    let bundle = match stored.len() == commitment.bundle_len {
        true => stored,
        false => {
            let package = Package::decode(&stored).ok()?;
            (package.hash() == guarantee.package_hash()).then_some(())?;
            restore_bundle(commitment.code, guarantee, &stored, exports.data())?
        }
    };
    verify_encoding(&commitment, &bundle, exports).ok().map(|_| bundle)
}

/// Returns the range that has the segments at `indices`, which is not empty, with their proof pages.
pub(super) fn locate_segments(indices: &[u16]) -> Range<u64> {
    let last = indices.iter().copied().max().map_or(0, usize::from);
    get_segments_end(find_first_page(indices) * SEGMENTS_PER_PAGE)..get_segments_end(last + 1)
}

fn find_first_page(indices: &[u16]) -> usize {
    indices.iter().copied().min().map_or(0, usize::from) / SEGMENTS_PER_PAGE
}

/// Returns the verified segments at `indices`, from the `bytes` at [`locate_segments`].
pub(super) fn decode_segments(
    guarantee: &VerifiedGuarantee,
    indices: &[u16],
    bytes: &[u8],
) -> Option<Bytes> {
    let (first_page, root) = (find_first_page(indices), guarantee.segments_root().0);
    let pages = Vec::from_iter(bytes.chunks(SEGMENT_LEN + PAGE_DATA_LEN).map(|page| {
        let (proof_page, segments) = page.split_at_checked(SEGMENT_LEN)?;
        Some((ProofPage::parse(proof_page).ok()?, segments))
    }));
    let find_segment = |&index: &u16| {
        let (page, offset) =
            (usize::from(index) / SEGMENTS_PER_PAGE, usize::from(index) % SEGMENTS_PER_PAGE);
        let (proof_page, segments) = pages.get(page - first_page)?.as_ref()?;
        Some((segments.chunks_exact(SEGMENT_LEN).nth(offset)?, proof_page.get_proof(offset)?))
    };
    let (segments, proofs): (Vec<_>, Vec<_>) =
        indices.iter().map(find_segment).collect::<Option<_>>()?;
    let claims = indices.iter().zip(&segments).zip(&proofs);
    let claims =
        claims.map(|((&index, segment), proof)| SegmentClaim { root, index, segment, proof });
    (!verify_segments(&Vec::from_iter(claims)).contains(&false)).then(|| segments.concat().into())
}
