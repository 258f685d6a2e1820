//! `coreguard._native`, the module through which the Python package calls the Rust client.
//!
//! `python/src/coreguard/_native.pyi` has its types. To add a method of the client:
//!
//! 1. Add it to `client`. It returns a `Call`, whose result a function of `values` converts.
//! 2. Declare it in `_native.pyi`.
//! 3. Add a method to `client.py` that awaits `run_call`. For a sequence of results that a
//!    cancellation must not shorten, use `CallSequence`, as `follower.py` does.

// Proving that the future of a submission is `Send` exceeds the default.
#![recursion_limit = "256"]

mod call;
mod chain;
mod client;
mod errors;
mod file;
mod follower;
mod journal;
mod network;
mod package;
mod runtime;
mod values;

#[pyo3::pymodule]
mod _native {
    use coreguard_client::PackageBuilder;
    use coreguard_refine::Program;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::{
        call::Call,
        chain::{ChainSubmitter, PendingBlock},
        client::Client,
        file::verify_file_receipt,
        follower::{Cursor, Follower, LedgerCursor, LedgerFollower},
        journal::Journal,
        network::{Network, Parameters, load_secret_key, verify_receipt},
        package::{build_package, compute_file_root, is_segment_proven, split_extrinsics},
        runtime::{receive_message, start_runtime, take_inherited_descriptors},
    };

    #[pymodule_init]
    fn add_constants(module: &Bound<'_, PyModule>) -> PyResult<()> {
        module.add("MAX_FILE_SIZE", PackageBuilder::max_file_len())?;
        module.add("MAX_REFINE_GAS", jam_types::max_refine_gas())?;
        module.add("PUBLISH_CODE_HASH", Program::Publish.code_hash().0)?;
        module.add("PUBLISH_TRANSPOSED_CODE_HASH", Program::PublishTransposed.code_hash().0)?;
        module.add("SEGMENT_SIZE", coreguard_protocol::SEGMENT_LEN)
    }
}
