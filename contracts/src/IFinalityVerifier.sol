// SPDX-License-Identifier: Apache-2.0
pragma solidity ^0.8.0;

/// A report that the ledger has certified, so its package can be rebuilt during retention.
struct Certification {
    uint16 core;
    uint32 anchorSlot;
    bytes32 reportHash;
    bytes32 packageHash;
    bytes32 segmentsRoot;
    /// The block that has certified it. The final order is by `height` and then by `index`.
    uint64 height;
    uint32 index;
    /// That block's time, in milliseconds since the Unix epoch.
    uint64 timeMs;
}

/// What a rollup's contract calls.
interface IFinalityVerifier {
    /// Returns what `proof` shows, or reverts. A revert does not show that a package is uncertified.
    function verifyProof(bytes calldata proof) external view returns (Certification memory);
}
