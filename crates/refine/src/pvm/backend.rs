//! Validates and compiles program blobs.

use jam_program_blob_common::{ProgramBlob as JamBlob, read_metadata_slice};
use jam_types::PAGE_SIZE;
use polkavm::{
    BackendKind, CacheModel, Config, CostModelKind, Engine, GasMeteringKind, Module, ModuleConfig,
    ProgramBlob, ProgramParts, SandboxKind,
    program::{ISA_JamV1, InstructionSetKind},
};

use super::Fault;

/// The recompiler or the interpreter.
pub struct Backend {
    engine: Engine,
    kind: BackendKind,
}

impl Backend {
    /// The recompiler runs native code in this process, so only a confined worker may use it.
    pub fn new(kind: BackendKind) -> Result<Self, polkavm::Error> {
        let mut config = Config::new();
        config.set_backend(Some(kind)).set_sandbox(Some(SandboxKind::Generic));
        config.set_allow_experimental(true);
        config.set_allow_dynamic_paging(true);
        config.set_imperfect_logger_filtering_workaround(true);
        Ok(Self { engine: Engine::new(&config)?, kind })
    }

    pub fn is_recompiler(&self) -> bool {
        self.kind == BackendKind::Compiler
    }

    /// Compiles a validated `blob` with the Gray Paper's gas model.
    pub fn compile_blob(
        &self,
        blob: ProgramBlob,
        config: &mut ModuleConfig,
    ) -> Result<Module, polkavm::Error> {
        config.set_gas_metering(Some(GasMeteringKind::Sync));
        config.set_cost_model(Some(CostModelKind::Full(CacheModel::L2Hit)));
        Ok(Module::from_blob(&self.engine, config, blob)?)
    }
}

/// Parses a `.jam` file.
pub fn parse_program(bytes: &[u8]) -> Result<ProgramBlob, Fault> {
    if bytes.len() > jam_types::max_service_code_size() as usize {
        return Err(Fault::CodeOversize);
    }
    // In the Gray Paper, a preimage without metadata is not code, and malformed code panics.
    read_metadata_slice(&mut &*bytes).ok_or(Fault::NoMetadata)?;
    let blob = JamBlob::from_bytes(bytes).ok_or(Fault::MalformedCode)?;
    let rw_page_count =
        (blob.rw_data.len() as u32).div_ceil(PAGE_SIZE) + u32::from(blob.rw_data_padding_pages);
    let mut parts = ProgramParts::empty(InstructionSetKind::JamV1);
    parts.ro_data_size = blob.ro_data.len() as u32;
    parts.rw_data_size = rw_page_count * PAGE_SIZE;
    parts.stack_size = blob.stack_size;
    parts.ro_data = blob.ro_data.into();
    parts.rw_data = blob.rw_data.into();
    parts.code_and_jump_table = blob.code_blob.into();
    validate_parts(parts).ok_or(Fault::MalformedCode)
}

/// The Gray Paper's `deblob`: parses a jump table, instructions and their bitmask.
pub fn parse_code(code: &[u8]) -> Option<ProgramBlob> {
    let mut parts = ProgramParts::empty(InstructionSetKind::JamV1);
    parts.code_and_jump_table = code.into();
    validate_parts(parts)
}

/// Each backend also validates, with its own code. Only this function's verdict reaches a report.
fn validate_parts(parts: ProgramParts) -> Option<ProgramBlob> {
    ProgramBlob::from_parts(parts)
        .ok()
        .filter(|blob| blob.validate_code_with_isa(ISA_JamV1).is_ok())
}
