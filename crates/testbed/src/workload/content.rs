//! The bytes of a package, which the builder and the checker both derive from the seed.

use std::time::Duration;

use bytes::Bytes;
use coreguard_client::{PackageBuilder, SignedPackage, Work};
use coreguard_protocol::{
    ImportSpec, SigningKey, VerifiedGuarantee, WorkPackage,
    codec::{self, Decode, Encode},
};
use coreguard_refine::BuilderAuthorizer;
use jam_std_common::{hash_raw, max_import_footprint_in_bundle};
use jam_types::ExtrinsicSpec;

use super::{
    imports::Import,
    plan::PlannedPackage,
    program::{Calibration, get_blob_len, start_package},
};
use crate::scenario::ProgramKind;

/// The round count, the refine time in microseconds and the package ID.
const PAYLOAD_LEN: usize = 16;
/// The authorizer's configuration and token count as input.
const AUTHORIZATION_LEN: usize = 34 + 64;
/// Large inputs are split as `PackageBuilder::publish` splits a file.
const MAX_EXTRINSIC_COUNT: usize = 16;
const MIN_EXTRINSIC_LEN: usize = 16 << 10;

/// Everything that determines a valid package, apart from its core and anchor slot.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct Content {
    pub id: u32,
    /// Derives the extrinsics.
    pub seed: [u8; 32],
    pub program: ProgramKind,
    pub round_count: u64,
    /// The CPU time that `round_count` stands for. The program only absorbs it.
    pub refine_us: u32,
    /// The length of payload and extrinsics, from `clip_input_len`.
    pub input_len: usize,
    pub imports: Vec<Import>,
    /// Present, in place of `imports`, in all but the first package of a chain.
    pub parent: Option<ParentImport>,
    pub export_count: usize,
}

/// The first segments of a package's predecessor. The submitter decides how it names that.
#[derive(Clone, Debug)]
pub struct ParentImport {
    /// Identifies the predecessor.
    pub payload: Vec<u8>,
    /// The number of imported segments.
    pub segment_count: u16,
}

/// Returns the length nearest to `input_len` that fits a package with `import_count` imports and
/// has at least one extrinsic beside that of `program`.
pub fn clip_input_len(program: ProgramKind, input_len: usize, import_count: usize) -> usize {
    let imports_len = import_count * max_import_footprint_in_bundle() as usize;
    let max_len =
        jam_types::max_input() as usize - AUTHORIZATION_LEN - imports_len - get_blob_len(program);
    input_len.clamp(PAYLOAD_LEN + 1, max_len)
}

impl Content {
    /// Returns the content of `planned` with its final payload, before its input is chosen.
    pub(super) fn new(planned: &PlannedPackage, calibration: &Calibration) -> Self {
        Self {
            id: planned.id,
            seed: [0; 32],
            program: planned.program,
            round_count: calibration.count_rounds(planned.program, planned.refine_ms),
            refine_us: (planned.refine_ms * 1e3).ceil() as u32,
            input_len: 0,
            imports: Vec::new(),
            parent: None,
            export_count: planned.export_count,
        }
    }

    /// Returns the payload. It is unique, so its hash in a report identifies the package.
    pub fn get_payload(&self) -> Vec<u8> {
        (self.round_count, self.refine_us, self.id).encode()
    }

    /// Returns the CPU time that the package with `payload` is planned to take.
    pub fn parse_refine_time(mut payload: &[u8]) -> Option<Duration> {
        let (_round_count, refine_us) = <(u64, u32)>::decode(&mut payload).ok()?;
        Some(Duration::from_micros(refine_us.into()))
    }

    /// Returns the number of imported segments.
    pub fn count_imports(&self) -> usize {
        let lens = self.imports.iter().map(|import| import.indices.len());
        lens.sum::<usize>() + usize::from(self.count_parent_imports())
    }

    fn count_parent_imports(&self) -> u16 {
        self.parent.as_ref().map_or(0, |parent| parent.segment_count)
    }

    /// Returns the content of the package of `guarantee`, in which an import of one of `parents`
    /// replaces `parent`. It is `None` if `parents` lacks the one that is imported.
    pub fn resolve_parent(
        &self,
        guarantee: &VerifiedGuarantee,
        parents: &[VerifiedGuarantee],
    ) -> Option<Self> {
        let indices = Vec::from_iter(0..self.count_parent_imports());
        if indices.is_empty() {
            return Some(self.clone());
        }
        let (source, root) = match guarantee.report().sr_lookup.keys().next() {
            Some(&hash) => {
                (parents.iter().find(|parent| parent.package_hash() == hash)?, hash.into())
            }
            None => (parents.first()?, parents.first()?.segments_root().into()),
        };
        let imports = vec![Import { source: source.clone(), root, indices }];
        Some(Self { imports, parent: None, ..self.clone() })
    }

    /// Generates and hashes the extrinsics, which takes about 2 ms per MB.
    pub fn build_work(&self) -> Work {
        let mut builder = start_package(self.program)
            .payload(&self.get_payload())
            .export_count(self.export_count);
        let mut data = generate_bytes(&self.seed, self.input_len - PAYLOAD_LEN);
        let extrinsic_len = data.len().div_ceil(MAX_EXTRINSIC_COUNT).max(MIN_EXTRINSIC_LEN);
        while !data.is_empty() {
            builder = builder.extrinsic(data.split_to(extrinsic_len.min(data.len())));
        }
        for import in &self.imports {
            for &index in &import.indices {
                builder = builder.import(import.root, index);
            }
        }
        builder = (0..self.count_parent_imports()).fold(builder, PackageBuilder::import_parent);
        builder.build().expect("sizes and counts are clipped to the limits")
    }
}

/// The one change that makes a valid package invalid.
#[derive(Clone, Debug)]
pub enum Alteration {
    /// Adds an extrinsic that takes the input one byte past the limit.
    ExceedInputLimit,
    /// Inverts one byte of the last extrinsic.
    CorruptExtrinsic,
    /// Adds an import, for which the package must have room.
    AddImport(ImportSpec),
}

impl Alteration {
    /// Alters `package`, which was built from `content`, and authorizes the result with `key`.
    pub fn apply(self, content: &Content, package: &mut SignedPackage, key: &SigningKey) {
        let mut contents: WorkPackage =
            codec::decode(&package.encoded).expect("the client encoded the package");
        let item = &mut contents.items[0];
        match self {
            Self::ExceedInputLimit => {
                let len = clip_input_len(content.program, usize::MAX, content.count_imports())
                    - content.input_len
                    + 1;
                let data = generate_bytes(&hash_raw(&content.seed), len);
                let spec = ExtrinsicSpec { hash: hash_raw(&data).into(), len: len as u32 };
                // A PVM program must stay the last extrinsic.
                item.extrinsics.try_insert(0, spec).expect("there are at most 18 extrinsics");
                package.extrinsics.insert(0, data);
            }
            Self::CorruptExtrinsic => {
                let extrinsic = package.extrinsics.last_mut().expect("there is an extrinsic");
                let mut data = extrinsic.to_vec();
                data[0] ^= 0xff;
                *extrinsic = data.into();
            }
            Self::AddImport(import) => {
                item.import_segments.try_push(import).expect("the builder left room for an import");
            }
        }
        BuilderAuthorizer::sign(&mut contents, package.core, key);
        package.encoded = codec::encode(&contents);
    }
}

/// Derives `len` incompressible bytes from `seed`.
pub fn generate_bytes(seed: &[u8; 32], len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    blake3::Hasher::new_keyed(seed).finalize_xof().fill(&mut bytes);
    bytes.into()
}
