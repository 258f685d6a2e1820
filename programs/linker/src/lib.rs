//! `polkavm-linker` 0.38 for `cargo-jam-build` 0.1.29, which requires 0.37.
//!
//! Version 0.37 folds a load from read-only data even if a relocation covers it, and so
//! miscompiles a `match` whose jump table has a constant index.

pub use fixed_linker::{
    Config, RustcVersion, TargetInstructionSet, TargetJsonArgs, program_from_elf, target_json_path,
};
// The tool passes this to `jam-program-blob-common`, which expects the type of 0.37.
pub use polkavm_common::program::ProgramParts;
