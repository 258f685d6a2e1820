//! Errors, including those with which the contract reverts.

use jsonrpsee::core::ClientError;

use crate::{
    Address,
    abi::{compute_selector, decode_integer},
};

/// The contract's errors, and what a user should know about each.
const REVERTS: [(&str, &str); 18] = [
    ("AlreadyInitialized()", "it already has its first voters"),
    ("AnchorAfterVoterEpoch()", "the package is anchored after the epoch of the proof's voters"),
    ("InvalidKeyProof()", "a new signer's key has no valid proof of its secret"),
    ("InvalidLength()", "the argument is too short, or is for another number of validators"),
    ("InvalidPath()", "a Merkle path has the wrong length"),
    (
        "InvalidSignature()",
        "the argument is altered, is of another network, or has other voters than the contract; \
         feed the contract, and fetch a new proof",
    ),
    ("InvalidTable()", "a table of keys is missing or has the wrong length"),
    ("InvalidVoterCount()", "the number of voters is out of range"),
    ("NotCertified()", "the event is not a certification"),
    ("NotInitialized()", "its deployment has not finished; feed it, or deploy another"),
    ("PrecompileFailed()", "a point is invalid, or the chain lacks EIP-2537"),
    ("StaleHead()", "it already has that head or a later one"),
    (
        "TooFewKnownSigners(uint256,uint256)",
        "too many voters have new keys since it was fed; if later heads fail too, deploy another",
    ),
    ("TooFewSigners(uint256,uint256)", "fewer than a quorum have signed with BLS keys"),
    ("TrustExpired(uint256)", "it was not fed for its whole trusting period; deploy another"),
    ("UnknownSigner()", "it has no key of a signer; feed it"),
    ("VotersHashMismatch()", "the header names other voters"),
    ("WrongNetwork()", "the header is of another network"),
];

/// Why a call or a transaction has failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    #[error("an address must have 40 hexadecimal digits")]
    Address,
    #[error("an account's key must be a secp256k1 secret of 64 hexadecimal digits")]
    AccountKey,
    #[error("the EVM node's URL must start with http:// or https://")]
    Url(#[source] ClientError),
    #[error("the request {method} to the EVM node has failed")]
    Rpc { method: &'static str, source: ClientError },
    #[error("the EVM node's reply to {0} is malformed")]
    Reply(&'static str),
    #[error("the contract reverts with {name}{arguments:?}: {explanation}")]
    Reverted { name: &'static str, arguments: Vec<u64>, explanation: &'static str },
    #[error("there is no coreguard verifier at {0}")]
    NoVerifier(Address),
    #[error("the verifier at {0} is for another network")]
    WrongNetwork(Address),
    #[error(
        "{count} voters have no listed BLS key, but a verifier can follow only {max_count} new keys \
         at once; deploy it once those validators are upgraded and running"
    )]
    TooManyUnlistedKeys { count: usize, max_count: usize },
    #[error("the head has no BLS aggregate")]
    NoAggregate,
    #[error("the transaction {0} has reverted")]
    TransactionReverted(String),
    #[error("no block has included the transaction {0} in time; it may still be pending")]
    TransactionTimeout(String),
    #[error("the outcome of the transaction {hashes} is unknown")]
    TransactionUnknown { hashes: String, source: Box<Error> },
}

impl Error {
    pub(crate) fn from_request(method: &'static str, source: ClientError) -> Self {
        decode_revert(&source).unwrap_or(Self::Rpc { method, source })
    }
}

fn decode_revert(error: &ClientError) -> Option<Error> {
    let ClientError::Call(error) = error else { return None };
    let text: String = serde_json::from_str(error.data()?.get()).ok()?;
    let data = hex::decode(text.strip_prefix("0x")?).ok()?;
    let (selector, words) = data.split_first_chunk()?;
    let (signature, explanation) =
        REVERTS.into_iter().find(|(signature, _)| compute_selector(signature) == *selector)?;
    let arguments = words.as_chunks().0.iter().map(decode_integer).collect();
    Some(Error::Reverted { name: signature.split('(').next()?, arguments, explanation })
}
