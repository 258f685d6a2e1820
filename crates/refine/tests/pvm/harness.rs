//! Assembles programs, builds bundles and compares the two backends.

use std::time::Duration;

use coreguard_protocol::{ImportSpec, Mappings, Package, SigningKey, VerifiedBundle, WorkPackage};
use coreguard_refine::{
    BuilderAuthorizer, ItemOutput, Pvm, PvmConfig, PvmMode, PvmRun, RefineControl,
};
use jam_program_blob_common::ProgramBlob;
use jam_std_common::{ImportData, build_encoded_bundle, hash_raw, import_proofs};
use jam_types::{
    Authorizer, ExtrinsicSpec, PAGE_SIZE, RefineContext, SEGMENT_LEN, Segment, WorkItem,
};
use polkavm::{
    ProgramParts,
    program::{InstructionSetKind, assemble},
};

pub const CORE: u16 = 1;
pub const SERVICE: u32 = 300;
pub const GAS_LIMIT: u64 = 400_000_000;

/// A work item. `blob` follows its `extrinsics`, and `imports` is split into segments.
#[derive(Clone, Default)]
pub struct Item {
    pub blob: Vec<u8>,
    pub payload: Vec<u8>,
    pub extrinsics: Vec<Vec<u8>>,
    pub imports: Vec<u8>,
    pub export_count: u16,
    pub gas_limit: u64,
}

impl Item {
    pub fn new(blob: &[u8]) -> Self {
        Self { blob: blob.into(), gas_limit: GAS_LIMIT, ..Self::default() }
    }

    pub fn from_parts(parts: &ProgramParts) -> Self {
        let mut ro_data = parts.ro_data.to_vec();
        ro_data.resize(parts.ro_data_size as usize, 0);
        let [page_count, initialized_count] =
            [parts.rw_data_size, parts.rw_data.len() as u32].map(|len| len.div_ceil(PAGE_SIZE));
        let blob = ProgramBlob {
            metadata: Default::default(),
            ro_data: ro_data.into(),
            rw_data: parts.rw_data[..].into(),
            code_blob: parts.code_and_jump_table[..].into(),
            rw_data_padding_pages: (page_count - initialized_count).try_into().unwrap(),
            stack_size: parts.stack_size,
        };
        Self::new(&blob.to_vec().unwrap())
    }

    pub fn from_source(source: &str) -> Self {
        Self::from_parts(&assemble_parts(source))
    }

    fn list_extrinsics(&self) -> impl Iterator<Item = &[u8]> {
        self.extrinsics.iter().chain([&self.blob]).map(Vec::as_slice)
    }
}

/// Assembles `source`, in which a semicolon also ends a line.
pub fn assemble_parts(source: &str) -> ProgramParts {
    let bytes = assemble(Some(InstructionSetKind::JamV1), &source.replace(';', "\n")).unwrap();
    ProgramParts::from_bytes(bytes.into()).unwrap()
}

/// Returns the code of an inner machine.
pub fn assemble_code(source: &str) -> Vec<u8> {
    assemble_parts(source).code_and_jump_table.to_vec()
}

fn build_work_item(item: &Item) -> (WorkItem, Vec<ImportData>) {
    let segments = Vec::from_iter(item.imports.chunks(SEGMENT_LEN).map(Segment::padded));
    let (proofs, root) = import_proofs(&segments);
    let specs = (0..segments.len() as u16).map(|index| ImportSpec { root: root.into(), index });
    let extrinsics = (item.list_extrinsics())
        .map(|bytes| ExtrinsicSpec { hash: hash_raw(bytes).into(), len: bytes.len() as u32 });
    let work_item = WorkItem {
        service: SERVICE,
        code_hash: hash_raw(&item.blob).into(),
        refine_gas_limit: item.gas_limit,
        accumulate_gas_limit: 0,
        export_count: item.export_count,
        payload: item.payload.clone().into(),
        import_segments: Vec::from_iter(specs).try_into().unwrap(),
        extrinsics: Vec::from_iter(extrinsics).try_into().unwrap(),
    };
    let imports = (segments.iter().zip(proofs))
        .map(|(segment, proof)| ImportData { segment: segment.to_vec(), proof });
    (work_item, imports.collect())
}

pub fn build_bundle(items: &[Item]) -> VerifiedBundle {
    let (work_items, imports): (Vec<_>, Vec<_>) = items.iter().map(build_work_item).unzip();
    let mut package = WorkPackage {
        authorization: Default::default(),
        auth_code_host: 0,
        authorizer: Authorizer::any(),
        context: RefineContext { prerequisites: Default::default(), ..RefineContext::largest() },
        items: work_items.try_into().unwrap(),
    };
    BuilderAuthorizer::sign(&mut package, CORE, &SigningKey::new([7; 32]));
    let extrinsics = Vec::from_iter(items.iter().flat_map(Item::list_extrinsics));
    let (_, encoded) = build_encoded_bundle(&package, extrinsics, &imports);
    VerifiedBundle::verify(Package::new(package).unwrap(), Mappings::new(), encoded.into()).unwrap()
}

pub fn run_in_mode(bundle: &VerifiedBundle, item_index: usize, mode: PvmMode) -> (PvmRun, Vec<u8>) {
    let config = PvmConfig { mode, timeout: Duration::MAX, ..Default::default() };
    Pvm::new(bundle, &RefineControl::default(), config).run_item(item_index).unwrap()
}

/// Runs the last of `items` on both backends, which must agree.
pub fn compare_runs(items: &[Item]) -> (PvmRun, Vec<u8>) {
    let bundle = build_bundle(items);
    let [recompiled, interpreted] = [PvmMode::Recompiler, PvmMode::InProcess]
        .map(|mode| run_in_mode(&bundle, items.len() - 1, mode));
    assert_eq!(recompiled.0, interpreted.0);
    assert!(recompiled.1 == interpreted.1);
    recompiled
}

pub fn run_last_item(items: &[Item]) -> ItemOutput {
    let (PvmRun { result, gas_used, .. }, exports) = compare_runs(items);
    let result = result.map_err(|diagnosis| diagnosis.fault.to_work_error());
    ItemOutput { result, exports, gas_used }
}

pub fn run_item(item: Item) -> ItemOutput {
    run_last_item(&[item])
}
