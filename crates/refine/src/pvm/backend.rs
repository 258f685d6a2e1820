//! Validates and compiles program blobs, and caches the modules.

use coreguard_protocol::CodeHash;
use jam_program_blob_common::{ProgramBlob as JamBlob, read_metadata_slice};
use jam_types::PAGE_SIZE;
use lru::LruCache;
use parking_lot::Mutex;
use polkavm::{
    BackendKind, CacheModel, Config, CorePinning, CostModelKind, Engine, GasMeteringKind, Module,
    ModuleConfig, ProgramBlob, ProgramParts,
    program::{ISA_JamV1, InstructionSetKind},
};

use crate::{RefineFailure, WorkError};

const CACHE_CAPACITY: usize = 64 << 20;
/// Each of a module's four shared-memory regions is padded to whole pages.
const MODULE_OVERHEAD_LEN: usize = 20 << 10;
const NATIVE_JUMP_TABLE_ENTRY_LEN: usize = 16;
/// The Gray Paper's `Z_I`. It determines the addresses of the arguments and the stack.
const ARGUMENT_REGION_LEN: u32 = 1 << 24;

/// The recompiler or the interpreter.
pub struct Backend {
    engine: Engine,
    cache: Mutex<Cache<Module>>,
}

impl Backend {
    pub fn new(kind: BackendKind) -> Result<Self, RefineFailure> {
        let mut config = Config::new();
        // The calling thread belongs to a pool, so it must not be pinned. The count is per CPU.
        config.set_backend(Some(kind)).set_core_pinning(CorePinning::Disabled).set_worker_count(1);
        config.set_allow_dynamic_paging(kind == BackendKind::Interpreter);
        config.set_imperfect_logger_filtering_workaround(true);
        Ok(Self { engine: Engine::new(&config)?, cache: Mutex::new(Cache::new(CACHE_CAPACITY)) })
    }

    /// Returns the module of a `.jam` file with the hash `code_hash`, or the error for the report.
    pub fn load_program(
        &self,
        code_hash: CodeHash,
        bytes: &[u8],
    ) -> Result<Result<Module, WorkError>, RefineFailure> {
        if let Some(module) = self.cache.lock().get(&code_hash) {
            return Ok(Ok(module));
        }
        let blob = match parse_program(bytes) {
            Ok(blob) => blob,
            Err(error) => return Ok(Err(error)),
        };
        let jump_table_len = blob.jump_table().len() as usize * NATIVE_JUMP_TABLE_ENTRY_LEN;
        let module =
            self.compile_blob(blob, ModuleConfig::new().set_aux_data_size(ARGUMENT_REGION_LEN))?;
        let native_len = module.machine_code().map_or(0, size_of_val)
            + module.program_counter_to_machine_code_offset().map_or(0, size_of_val);
        // The sandbox has a second copy of the data sections.
        let len = MODULE_OVERHEAD_LEN + 2 * bytes.len() + jump_table_len + native_len;
        self.cache.lock().insert(code_hash, module.clone(), len);
        Ok(Ok(module))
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

fn parse_program(bytes: &[u8]) -> Result<ProgramBlob, WorkError> {
    if bytes.len() > jam_types::max_service_code_size() as usize {
        return Err(WorkError::CodeOversize);
    }
    // In the Gray Paper, a preimage without metadata is not code, and malformed code panics.
    read_metadata_slice(&mut &*bytes).ok_or(WorkError::BadCode)?;
    let blob = JamBlob::from_bytes(bytes).ok_or(WorkError::Panic)?;
    let rw_page_count =
        (blob.rw_data.len() as u32).div_ceil(PAGE_SIZE) + u32::from(blob.rw_data_padding_pages);
    let mut parts = ProgramParts::empty(InstructionSetKind::JamV1);
    parts.ro_data_size = blob.ro_data.len() as u32;
    parts.rw_data_size = rw_page_count * PAGE_SIZE;
    parts.stack_size = blob.stack_size;
    parts.ro_data = blob.ro_data.into();
    parts.rw_data = blob.rw_data.into();
    parts.code_and_jump_table = blob.code_blob.into();
    validate_parts(parts).ok_or(WorkError::Panic)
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

/// Evicts the least recently used values once their lengths exceed `capacity` bytes.
struct Cache<T> {
    entries: LruCache<[u8; 32], (T, usize)>,
    total_len: usize,
    capacity: usize,
}

impl<T: Clone> Cache<T> {
    fn new(capacity: usize) -> Self {
        Self { entries: LruCache::unbounded(), total_len: 0, capacity }
    }

    fn get(&mut self, key: &CodeHash) -> Option<T> {
        self.entries.get(&key.0).map(|(value, _)| value.clone())
    }

    fn insert(&mut self, key: CodeHash, value: T, len: usize) {
        if len > self.capacity || self.entries.contains(&key.0) {
            return;
        }
        self.entries.put(key.0, (value, len));
        self.total_len += len;
        while self.total_len > self.capacity
            && let Some((_, (_, evicted_len))) = self.entries.pop_lru()
        {
            self.total_len -= evicted_len;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cache_is_bounded_in_bytes() {
        let mut cache = Cache::new(100);
        for value in [1, 2, 2] {
            cache.insert([value; 32].into(), value, 40);
        }
        assert_eq!(cache.get(&[1; 32].into()), Some(1));
        cache.insert([3; 32].into(), 3, 60);
        cache.insert([4; 32].into(), 4, 101);
        let values = [1, 2, 3, 4].map(|value| cache.get(&[value; 32].into()));
        assert_eq!(values, [Some(1), None, Some(3), None]);
    }
}
