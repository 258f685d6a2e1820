//! Deploys, feeds and calls `contracts/src/FinalityVerifier.sol` through an EVM node's JSON-RPC.
//! `docs/evm.md` is the manual.

mod abi;
mod account;
mod chain;
mod error;
mod transport;
mod verifier;

pub use abi::hash_keccak;
pub use account::{Account, Address};
pub use chain::{Chain, Receipt};
pub use error::Error;
pub use verifier::{CertifiedReport, Verifier, VerifierStatus};
